//! Becoming the primary.

use std::sync::Arc;

use futures::future::try_join;
use tidemark_protocol::{Epoch, Generation, Incarnation};
use tidemark_storage::{Error as StorageError, Object, Swap};

use super::fence_writer::FenceWriter;
use super::primary::ManifestWriter;
use crate::format::{Edition, Manifest};
use crate::tree::Local;
use crate::version::Version;
use crate::{Error, PartitionMeta, Writer, warmer};

type Permit<'a> = &'a (dyn Fn() -> bool + Sync);

pub async fn claim(tree: &Arc<Local>, permit: Permit<'_>) -> Result<Writer, Error> {
    let home = &tree.home;
    let (found, fence) = try_join(tree.fetch_manifest(), FenceWriter::fetch(home)).await?;
    let is_new = found.is_none();
    if is_new && fence.stored.generation == Generation::ZERO {
        if !permit() {
            return Err(Error::Superseded);
        }
        let blank = Version::load(tree, claimed(tree, Manifest::default(), &fence, 0));
        return Ok(Writer::start(ManifestWriter::new(tree, blank, None, fence)));
    }
    // Keeps what is loaded for its files until the claim has them.
    let last = found.as_ref().map(|found| home.parse_manifest(&found.bytes)).transpose()?;
    let last = last.map(|manifest| Version::load(tree, manifest));
    if let (Some(last), Some(current)) = (&last, tree.version()) {
        warmer::before_claim(home, last.files_not_in(&current)).await;
    }
    take_over(tree, found, fence, permit, |found| match found {
        Some(found) => home.parse_manifest(&found.bytes),
        None if is_new => Ok(Manifest::default()),
        None => Err(Error::corrupt(&home.manifest_path, "it is missing")),
    })
    .await
}

pub async fn drop_corrupt(
    tree: &Arc<Local>,
    leap: u64,
    permit: Permit<'_>,
) -> Result<Writer, Error> {
    let home = &tree.home;
    let found = match home.forest.storage.get(&home.manifest_path).await {
        Err(StorageError::NotFound) => None,
        other => Some(other.map_err(|error| Error::from_storage(&home.manifest_path, error))?),
    };
    let fence = FenceWriter::fetch(home).await?;
    let highest = fence.stored.clone().max(tree.fence());
    take_over(tree, found, fence, permit, |found| {
        // A rival may have salvaged it first, with the same leap or a higher one.
        let old = found.and_then(|found| home.parse_manifest(&found.bytes).ok());
        let (generation, version, head) =
            old.map(|old| (old.generation, old.version, old.head)).unwrap_or_default();
        let old = highest.raise(generation, head).unwrap_or_default();
        let head = PartitionMeta {
            incarnation: old.incarnation.max(Incarnation(leap)),
            epoch: old.epoch.max(Epoch(leap)),
            log_epoch: old.log_epoch,
            changelog: old.changelog,
            dropped: true,
            ..PartitionMeta::default()
        };
        let version = version.max(leap);
        Ok(Manifest {
            // The claim adds one.
            generation: generation.max(Generation(leap.saturating_sub(1))),
            version,
            head: Some(head),
            edition: Edition(version.saturating_add(1)),
            ..Manifest::default()
        })
    })
    .await
}

/// `old` under a new claim, whose generation and epoch are past all that the partition is known to
/// have had: by its fence in storage, or by this copy.
fn claimed(tree: &Local, old: Manifest, fence: &FenceWriter, version: u64) -> Manifest {
    let highest = fence.stored.clone().max(tree.fence());
    Manifest {
        generation: old.generation.max(highest.generation).next(),
        version,
        lineage: old.lineage.claimed(tree.home.forest.env.random(), version),
        head: highest.raise(old.generation, old.head),
        ..old
    }
}

/// Claims what `read` makes of whatever is there, until that swap wins.
///
/// A swap that ends in doubt is given up. Should it land later, it is a claim that nobody uses,
/// and it cannot land on top of another.
async fn take_over(
    tree: &Arc<Local>,
    mut found: Option<Object>,
    mut fence: FenceWriter,
    permit: Permit<'_>,
    read: impl Fn(Option<&Object>) -> Result<Manifest, Error>,
) -> Result<Writer, Error> {
    let (home, forest) = (&tree.home, &tree.home.forest);
    loop {
        let old = read(found.as_ref())?;
        let number = old.version.saturating_add(1);
        let version = Version::load(tree, claimed(tree, old, &fence, number));
        // A file that is open already keeps its bounds, whatever a forged manifest says of it.
        let manifest = version.to_manifest();
        manifest.check().map_err(|problem| Error::corrupt(&home.manifest_path, problem))?;
        let bytes = manifest.encode(&home.partition, forest.env.random());
        if !permit() {
            return Err(Error::Superseded);
        }
        let expected = found.as_ref().map(|object| &object.tag);
        let swap = forest.storage.swap(&home.manifest_path, expected, bytes.clone()).await;
        match swap.map_err(|error| Error::Unavailable(error.to_string()))? {
            Swap::Won(tag) => {
                // An open that is sent again may be told this epoch, with no further swap.
                if fence.stored.epoch < version.fence().epoch {
                    fence.save(&version).await?;
                }
                let object = Some(Object { bytes, tag });
                return Ok(Writer::start(ManifestWriter::new(tree, version, object, fence)));
            }
            Swap::Lost(other) => found = other,
        }
    }
}
