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

use super::Injection;
use crate::clock::eventually;
use crate::constants::{FAULT_WAIT, FLUSHES_BEFORE_DROP, NODES};
use crate::local_cluster::Node;
use crate::run_context::RunContext;
use crate::target_locks::Target;

const STORE: &str = "rows";

pub(super) async fn drop_before_restart(mut injection: Injection<'_>) -> Result<()> {
    let (context, cluster) = (injection.context, injection.context.cluster()?);
    let _lock =
        eventually(FAULT_WAIT, || async { context.locks.take((0..NODES).map(Target::Node)) })
            .await?;
    let job = format!("dropped-{:08x}", injection.rng.u32(..));
    let partition = PartitionId::new(&job, STORE, 0)?;
    timeout(FAULT_WAIT, fill(context, &partition)).await??;
    context.client.drop_store(&partition).await?;
    context.dropped.lock().push(partition.clone());
    let is_orderly = injection.rng.bool();
    let stop = async |node: &Node| {
        let process = &node.server.process;
        if !is_orderly {
            return context.kill(process).await;
        }
        let status = process.terminate(context.options.timeout).await;
        if !status.success() {
            let what = format!("{}'s drain ended with {status}", process.spec().name);
            context.broken(Promise::Recovers, what).await;
        }
    };
    join_all(cluster.nodes.iter().map(stop)).await;
    let how = if is_orderly { "drained" } else { "killed" };
    injection.note(format_args!("{partition} was dropped, and every node {how}")).await;
    let left = timeout(FAULT_WAIT, files_of(&cluster.control(), &partition)).await;
    if matches!(left, Ok(Ok(files)) if !files.is_empty()) {
        context.reach("dropped_files_outlived_every_node");
    }
    let wiped = cluster.nodes.iter().try_for_each(Node::wipe);
    join_all(cluster.nodes.iter().map(|node| context.restart(&node.server.process))).await;
    Ok(wiped?)
}

async fn fill(context: &RunContext, partition: &PartitionId) -> Result<()> {
    let (log, stores) = (Arc::new(context.log.clone()), [StoreSpec::new(STORE)]);
    let mut task = context.client.open(partition.task.clone(), log, &stores).await?;
    for position in 0..FLUSHES_BEFORE_DROP {
        task.put(Store(0), &position.to_be_bytes(), b"value", Timestamp::ZERO)?;
        task.commit(position).await?;
        task.flush().await?;
    }
    Ok(())
}

/// Waits until the stores that were dropped have no files. It asks only object storage.
pub(crate) async fn dropped_files_go(context: &RunContext, storage: &Control) -> Result<()> {
    let dropped = context.dropped.lock().clone();
    eventually(context.options.timeout, || async {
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
