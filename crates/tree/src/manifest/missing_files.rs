//! The SSTs that a primary's manifest names, and that storage does not have, or has yet to list.
//!
//! While there are any, the durable offset stands still. The log may be trimmed up to it, and may have
//! the only copy of their rows.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use futures::future::try_join_all;
use tokio::sync::Mutex;

use crate::constants::{CLAIM_LISTING_TIMEOUT, FILES_FOUND_AT_ONCE};
use crate::error::Error;
use crate::format::{Paths, SstId, SstMeta};
use crate::resources::{Priority, Resources};
use crate::row_cache::SuperVersion;
use crate::sst::PartitionIo;

#[derive(Default)]
pub struct MissingFiles {
    /// Changes only under `ids`.
    has_any: AtomicBool,
    ids: Mutex<BTreeSet<SstId>>,
}

impl MissingFiles {
    pub fn new(ids: BTreeSet<SstId>) -> Self {
        Self { has_any: (!ids.is_empty()).into(), ids: ids.into() }
    }

    pub fn has_any(&self) -> bool {
        self.has_any.load(SeqCst)
    }

    /// Takes in what a scan has `listed`, and the `more` that it has missed.
    pub async fn update(&self, listed: &[SstId], more: BTreeSet<SstId>) {
        let mut ids = self.ids.lock().await;
        listed.iter().for_each(|id| _ = ids.remove(id));
        ids.extend(more);
        self.has_any.store(!ids.is_empty(), SeqCst);
    }

    /// Looks for them again, and fails if the `current` version still names one. That is read under the
    /// lock, since an older one may lack the files that were noted last.
    pub async fn check(&self, current: impl FnOnce() -> Arc<SuperVersion>) -> Result<(), Error> {
        let (mut ids, version) = (self.ids.lock().await, current());
        let io = &version.io;
        // A piece is there for as long as the primary has it open, although the next manifest may not name it.
        let objects = version.objects().filter(|file| !file.is_piece());
        *ids = &*ids & &objects.map(|file| file.meta.id()).collect();
        if !ids.is_empty() {
            let listing = list_files(&io.resources, &io.paths);
            match io.resources.env.timeout(CLAIM_LISTING_TIMEOUT, listing).await {
                Ok(Ok(listed)) => listed.iter().for_each(|id| _ = ids.remove(id)),
                _ => remove_readable(io, &mut ids).await?,
            }
        }
        self.has_any.store(!ids.is_empty(), SeqCst);
        ids.first().map_or(Ok(()), |&id| Err(Error::missing(&io.paths.file(id))))
    }
}

/// Does without a listing, at a GET for each file. It stops at the first that is missing.
async fn remove_readable(io: &PartitionIo, ids: &mut BTreeSet<SstId>) -> Result<(), Error> {
    let find = async |id: SstId| {
        io.get_permit(Priority::Warming).await?;
        let path = io.paths.file(id);
        let first_byte = io.resources.storage.get_range(&path, 0..1, || async { true }).await;
        first_byte.map(|_| id).map_err(|error| Error::from_storage(&path, error))
    };
    while !ids.is_empty() {
        let some = Vec::from_iter(ids.iter().take(FILES_FOUND_AT_ONCE).map(|&id| find(id)));
        try_join_all(some).await?.iter().for_each(|id| _ = ids.remove(id));
    }
    Ok(())
}

/// All the partition's files in the bucket, whether the manifest names them or not.
pub async fn list_files(resources: &Resources, paths: &Paths) -> Result<Vec<SstId>, Error> {
    let entry = resources.bundles.read_nearby(&paths.partition).await?.unwrap_or_default();
    let mut files = Vec::from_iter(entry.pieces.iter().map(|&(file, _)| file.into()));
    if entry.has_objects {
        let listed = resources.storage.list(&paths.folder).await;
        let listed = listed.map_err(|error| Error::Unavailable(error.to_string()))?;
        files.extend(listed.iter().filter_map(|object| paths.file_id(&object.path)));
    }
    Ok(files)
}

/// Listings may fail, and a folder full of orphans may take longer than a claim has, though only a primary can
/// empty it. Its SSTs then count as missing until they are found.
pub(super) async fn list_files_for_claim(io: &PartitionIo) -> Vec<SstId> {
    let listing = list_files(&io.resources, &io.paths);
    let listed = io.resources.env.timeout(CLAIM_LISTING_TIMEOUT, listing).await;
    listed.ok().and_then(Result::ok).unwrap_or_default()
}

/// Those of `files` that are not `listed`.
pub fn unlisted<'a>(files: impl Iterator<Item = &'a SstMeta>, listed: &[SstId]) -> BTreeSet<SstId> {
    let mut ids: BTreeSet<_> = files.map(SstMeta::id).collect();
    listed.iter().for_each(|id| _ = ids.remove(id));
    ids
}
