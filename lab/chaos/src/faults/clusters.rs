//! An operator's steps that make a new cluster: on a copy of the bucket, or in place of the old one.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join, join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_checker::Promise;
use tidemark_client::{Client, Config};
use tidemark_env::Env;
use tidemark_harness::{BUCKET, Port, Process};
use tidemark_protocol::{PartitionId, Settings};
use tidemark_storage::{Cloud, Error, Storage};
use tokio::time::sleep;

use super::{Strike, WAIT};
use crate::claims::Thing;
use crate::clock::eventually;
use crate::rows::{self, STORES};
use crate::site::{LEASE, NODES, Site};
use crate::stage::Stage;

const COPIES_AT_ONCE: usize = 16;
/// Time for the last requests of the dead nodes to pass their links.
pub(super) const REQUESTS_LAND: Duration = Duration::from_millis(500);

/// Starts a node on a copy of the live bucket, and at once drops and fills a store through it.
pub(super) async fn copy_bucket(mut strike: Strike<'_>) -> Result<()> {
    let (stage, (task, _task)) = (strike.stage, strike.task()?);
    ensure!(!rows::is_trimmed(task), "the log no longer covers task {task}");
    let (site, _claim) = (stage.site()?, stage.claims.take([Thing::Storage, Thing::Tokens])?);
    let store = strike.rng.usize(..STORES.len());
    let (partition, before) = (stage.partition(task, store), stage.describe(task, store).await?);
    let name = format!("copy-{}", strike.rng.u32(..));
    site.control().create_bucket(&name).await?;
    let (original, copy) = (bucket(site, BUCKET)?, bucket(site, &name)?);
    let changed = async {
        for folder in ["stripes", "manifests", "files", "cluster"] {
            sync(&original, &copy, folder).await?;
        }
        strike.remark(format_args!("{partition} is dropped and filled in {name}")).await;
        change_copy(stage, &name, &partition, before.settings.map(Into::into)).await
    };
    let changed = changed.await;
    delete(&copy, "").await?;
    if eventually(WAIT, || stage.describe(task, store)).await?.incarnation != before.incarnation {
        let what = format!("a drop in a copy of the bucket took the original's {partition}");
        stage.broken(Promise::Saved, what).await;
    }
    changed
}

/// The node's port is open long before it says that it has joined, so the client does not wait.
async fn change_copy(
    stage: &Stage,
    name: &str,
    partition: &PartitionId,
    settings: Option<Settings>,
) -> Result<()> {
    let (site, port) = (stage.site()?, Port::reserve()?);
    let mut spec = site.spec.clone();
    spec.node_args = vec![format!("--lease={LEASE:?}"), format!("--listen={}", port.address)];
    let mut node = spec.node(NODES, &url(site, name));
    node.server = false;
    let node = Process::start(node).await?;
    let mut config = Config::new([port.address.to_string()]);
    (config.timeout, config.credentials) = (WAIT, spec.credentials());
    let client = Client::new(config);
    let change = async {
        client.drop_store(partition).await?;
        client.rebuild(partition, &stage.log, settings, None).await?;
        anyhow::Ok(())
    };
    let (changed, route) = join(change, client.locate(&partition.task)).await;
    stage.kill(&node).await;
    if let Some(member) = route?.members.iter().find(|it| **it != port.address.to_string()) {
        let what = format!("the node on a copy of the bucket routes to {member}");
        stage.broken(Promise::Saved, what).await;
    }
    changed
}

/// Kills every node, deletes `cluster/`, and starts them again. The workers keep running.
pub(super) async fn recreate_cluster(strike: Strike<'_>) -> Result<()> {
    let (stage, site) = (strike.stage, strike.stage.site()?);
    let nodes = (0..NODES).flat_map(|node| [Thing::Node(node), Thing::NodeLinks(node)]);
    let things = nodes.chain([Thing::Storage]);
    let _claim = eventually(WAIT, || async { stage.claims.take(things.clone()) }).await?;
    let storage = bucket(site, BUCKET)?;
    strike.remark("now").await;
    join_all(site.nodes.iter().map(|node| stage.kill(&node.server.process))).await;
    sleep(REQUESTS_LAND).await;
    let deleted = eventually(stage.options.timeout, || delete(&storage, "cluster")).await;
    join_all(site.nodes.iter().map(|node| stage.restart(&node.server.process))).await;
    deleted
}

fn url(site: &Site, name: &str) -> String {
    format!("http://{}/{name}", site.storage.process.address())
}

pub(super) fn bucket(site: &Site, name: &str) -> Result<Storage> {
    Ok(Storage::new(Env::system(), Arc::new(Cloud::open(&url(site, name), Env::system())?)))
}

/// As any tool would: object by object, while the nodes write and delete.
async fn sync(from: &Storage, to: &Storage, folder: &str) -> Result<()> {
    let copy = async |path: String| match from.get(&path).await {
        Ok(object) => to.put(&path, object.bytes).await.map(drop),
        Err(Error::NotFound) => Ok(()),
        Err(error) => Err(error),
    };
    let paths = from.list(folder).await?.into_iter().map(|object| object.path);
    Ok(stream::iter(paths).map(copy).buffered(COPIES_AT_ONCE).try_collect().await?)
}

async fn delete(storage: &Storage, folder: &str) -> Result<()> {
    let paths: Vec<_> = storage.list(folder).await?.into_iter().map(|object| object.path).collect();
    Ok(storage.delete(&paths).await?)
}
