//! Becoming the holder.

use std::sync::Arc;

use tidemark_protocol::{Epoch, Generation, Incarnation};
use tidemark_storage::{Error as StorageError, Object, Swap};

use super::holder::Holder;
use crate::format::{Edition, Manifest};
use crate::tree::Local;
use crate::version::Version;
use crate::{Error, Head, Writer, warmer};

type Permit<'a> = &'a (dyn Fn() -> bool + Sync);

pub async fn claim(tree: &Arc<Local>, permit: Permit<'_>) -> Result<Writer, Error> {
    let home = &tree.home;
    let Some(found) = tree.fetch_manifest().await? else {
        if !permit() {
            return Err(Error::Superseded);
        }
        let blank = Manifest { generation: Generation(1), ..Manifest::default() };
        return Ok(Writer::start(Holder::new(tree, Version::load(tree, blank), None)));
    };
    // Keeps what is loaded for its files until the claim has them.
    let last = Version::load(tree, home.parse_manifest(&found.bytes)?);
    if let Some(current) = tree.version() {
        warmer::before_claim(home, last.files_not_in(&current)).await;
    }
    take_over(tree, Some(found), permit, |found| {
        let found = found.ok_or_else(|| Error::damaged(&home.manifest_path, "it is missing"))?;
        let old = home.parse_manifest(&found.bytes)?;
        let (generation, version) = (old.generation.next(), old.version.saturating_add(1));
        Ok(Manifest { generation, version, ..old })
    })
    .await
}

pub async fn salvage(tree: &Arc<Local>, leap: u64, permit: Permit<'_>) -> Result<Writer, Error> {
    let home = &tree.home;
    let found = match home.forest.storage.get(&home.manifest_path).await {
        Err(StorageError::NotFound) => None,
        other => Some(other.map_err(|error| Error::from_storage(&home.manifest_path, error))?),
    };
    take_over(tree, found, permit, |found| {
        // A rival may have salvaged it first, with the same leap or a higher one.
        let old = found.and_then(|found| home.parse_manifest(&found.bytes).ok());
        let (generation, version, head) =
            old.map(|old| (old.generation, old.version, old.head)).unwrap_or_default();
        let old = head.unwrap_or_default();
        let head = Head {
            incarnation: old.incarnation.max(Incarnation(leap)),
            epoch: old.epoch.max(Epoch(leap)),
            log_epoch: old.log_epoch,
            dropped: true,
            ..Head::default()
        };
        let version = version.saturating_add(1).max(leap);
        Ok(Manifest {
            generation: generation.next().max(Generation(leap)),
            version,
            head: Some(head),
            edition: Edition(version),
            ..Manifest::default()
        })
    })
    .await
}

/// Swaps in the `successor` of whatever is there, until that wins.
///
/// A swap that ends in doubt is given up. Should it land later, it is a claim that nobody uses,
/// and it cannot land on top of another.
async fn take_over(
    tree: &Arc<Local>,
    mut found: Option<Object>,
    permit: Permit<'_>,
    successor: impl Fn(Option<&Object>) -> Result<Manifest, Error>,
) -> Result<Writer, Error> {
    let (home, forest) = (&tree.home, &tree.home.forest);
    loop {
        let version = Version::load(tree, successor(found.as_ref())?);
        // A file that is open already keeps its bounds, whatever a forged manifest says of it.
        let manifest = version.to_manifest();
        manifest.check().map_err(|problem| Error::damaged(&home.manifest_path, problem))?;
        let bytes = manifest.encode(&home.partition, forest.env.random());
        if !permit() {
            return Err(Error::Superseded);
        }
        let expected = found.as_ref().map(|object| &object.tag);
        let swap = forest.storage.swap(&home.manifest_path, expected, bytes.clone()).await;
        match swap.map_err(|error| Error::Unavailable(error.to_string()))? {
            Swap::Won(tag) => {
                return Ok(Writer::start(Holder::new(tree, version, Some(Object { bytes, tag }))));
            }
            Swap::Lost(other) => found = other,
        }
    }
}
