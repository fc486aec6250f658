//! The first copy of every bundle is corrupt or missing, and then every node loses its memory and its disk.

use anyhow::Result;
use futures::future::try_join_all;
use tidemark_bundle::FOLDERS;
use tidemark_harness::BUCKET;
use tidemark_storage::Error;

use super::new_cluster::bucket;
use super::{Injection, wipe_every_node};
use crate::clock::eventually;
use crate::constants::{FAULT_WAIT, NODES};
use crate::target_locks::Target;

/// It never touches a twin, so it excuses no error.
pub(super) async fn damage_first_copies(mut injection: Injection<'_>) -> Result<()> {
    let (context, cluster) = (injection.context, injection.context.cluster()?);
    let targets = (0..NODES).map(Target::Node).chain([Target::Storage]);
    let _lock = eventually(FAULT_WAIT, || async { context.locks.take(targets.clone()) }).await?;
    let storage = bucket(cluster, BUCKET)?;
    let paths = Vec::from_iter(storage.list(FOLDERS[0]).await?.into_iter().map(|it| it.path));
    let (corrupt, missing): (Vec<_>, Vec<_>) =
        paths.into_iter().partition(|_| injection.rng.bool());
    let invert = async |path: &String| match storage.get(path).await {
        Ok(object) => {
            storage.put(path, object.bytes.iter().map(|it| !it).collect()).await.map(drop)
        }
        Err(Error::NotFound) => Ok(()),
        Err(error) => Err(error),
    };
    try_join_all(corrupt.iter().map(invert)).await?;
    storage.delete(&missing).await?;
    injection.note(format_args!("{} are corrupt, {} missing", corrupt.len(), missing.len())).await;
    wipe_every_node(context, cluster).await
}
