//! An operator drops a store, and every node restarts before its files are deleted.
//!
//! The store is of a job of its own. Nobody opens or reads it again, so no request leads a node to it.

use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::future::join_all;
use tidemark_checker::Promise;
use tidemark_client::{PartitionId, Store, StoreSpec, Timestamp};
use tidemark_harness::BUCKET;
use tidemark_s3::Control;
use tokio::time::timeout;

use super::{Strike, WAIT};
use crate::claims::Thing;
use crate::clock::eventually;
use crate::site::{NODES, Node};
use crate::stage::Stage;

const STORE: &str = "rows";
const FLUSHES: u64 = 3;

pub(super) async fn drop_before_restart(mut strike: Strike<'_>) -> Result<()> {
    let (stage, site) = (strike.stage, strike.stage.site()?);
    let _claim =
        eventually(WAIT, || async { stage.claims.take((0..NODES).map(Thing::Node)) }).await?;
    let job = format!("dropped-{:08x}", strike.rng.u32(..));
    let partition = PartitionId::new(&job, STORE, 0)?;
    timeout(WAIT, fill(stage, &partition)).await??;
    stage.client.drop_store(&partition).await?;
    stage.dropped.lock().push(partition.clone());
    let is_orderly = strike.rng.bool();
    let stop = async |node: &Node| {
        let process = &node.server.process;
        if !is_orderly {
            return stage.kill(process).await;
        }
        let status = process.terminate(stage.options.timeout).await;
        if !status.success() {
            let what = format!("{}'s drain ended with {status}", process.spec().name);
            stage.broken(Promise::Recovers, what).await;
        }
    };
    join_all(site.nodes.iter().map(stop)).await;
    let how = if is_orderly { "drained" } else { "killed" };
    strike.remark(format_args!("{partition} was dropped, and every node {how}")).await;
    let left = timeout(WAIT, files_of(&site.control(), &partition)).await;
    if matches!(left, Ok(Ok(files)) if !files.is_empty()) {
        stage.reach("dropped_files_outlived_every_node");
    }
    let wiped = site.nodes.iter().try_for_each(Node::wipe);
    join_all(site.nodes.iter().map(|node| stage.restart(&node.server.process))).await;
    Ok(wiped?)
}

async fn fill(stage: &Stage, partition: &PartitionId) -> Result<()> {
    let (log, stores) = (Arc::new(stage.log.clone()), [StoreSpec::new(STORE)]);
    let mut task = stage.client.open(partition.task.clone(), log, &stores).await?;
    for position in 0..FLUSHES {
        task.put(Store(0), &position.to_be_bytes(), b"value", Timestamp::ZERO)?;
        task.commit(position).await?;
        task.flush().await?;
    }
    Ok(())
}

/// Waits until the stores that were dropped have no files. It asks only object storage.
pub(crate) async fn dropped_files_go(stage: &Stage, storage: &Control) -> Result<()> {
    let dropped = stage.dropped.lock().clone();
    eventually(stage.options.timeout, || async {
        for partition in &dropped {
            let files = files_of(storage, partition).await?;
            ensure!(files.is_empty(), "{partition} was dropped, and storage holds {files:?}");
        }
        Ok(())
    })
    .await
}

async fn files_of(storage: &Control, partition: &PartitionId) -> Result<Vec<String>> {
    let folder = format!("/{partition}/");
    let keys = storage.list(BUCKET).await?.into_iter().map(|object| object.key);
    Ok(keys.filter(|key| key.starts_with("files/") && key.contains(&folder)).collect())
}
