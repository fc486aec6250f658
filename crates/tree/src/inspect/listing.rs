//! What a listing says of a partition, and how far its log may be trimmed. It goes by the manifest's [`Outline`].

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_protocol::{Generation, Offset, wire};

use super::summarize_snapshots;
use crate::error::Error;
use crate::format::{PartitionMeta, Paths, SstId};
use crate::manifest::{Decoding, load_manifest};
use crate::resources::Resources;

/// A partition as storage has it. All is empty if it never had a manifest.
#[derive(Debug, Default)]
pub struct StoredPartition {
    /// The primary that wrote its manifest.
    pub generation: Generation,
    /// What that says beside its files.
    pub meta: PartitionMeta,
    /// How many sorted runs it has.
    pub runs: usize,
    /// The size of its runs and its hot set.
    pub stored_bytes: u64,
    /// How many snapshots it has.
    pub snapshot_count: usize,
    /// In the order in which they were taken, if they were asked for.
    pub snapshots: Vec<wire::Snapshot>,
    /// How far its log may be trimmed, unless [a file is damaged](crate::Forest::find_damaged_file). Zero if
    /// snapshots were asked for.
    pub trim_limit: Offset,
    /// The path of a file of its runs that is marked as corrupt.
    pub corrupt_file: Option<String>,
    ssts: Vec<SstId>,
}

/// See [`Forest::describe`](crate::Forest::describe).
pub async fn describe(
    resources: &Resources,
    paths: &Paths,
    with_snapshots: bool,
) -> Result<StoredPartition, Error> {
    let decoding = if with_snapshots { Decoding::Snapshots } else { Decoding::Outline };
    let found = resources.bundles.read(&paths.partition).await?;
    let Some(entry) = &found.entry else { return Ok(StoredPartition::default()) };
    let _charge = decoding.charge(resources, &entry.manifest).await?;
    let own = paths.parse_outline(&entry.manifest)?;
    let certain = own.head.meta.as_ref().filter(|_| !found.is_in_doubt && !with_snapshots);
    let snapshots = match decoding.is_whole(&entry.manifest) {
        true => summarize_snapshots(&paths.parse_manifest(&entry.manifest)?),
        false => Vec::new(),
    };
    let corrupt = own.ssts.iter().find(|id| own.head.corrupt_files.contains(&id.nonce));
    Ok(StoredPartition {
        trim_limit: certain.map_or(Offset::ZERO, PartitionMeta::trim_limit),
        corrupt_file: corrupt.map(|&id| paths.file(id)),
        generation: own.head.generation,
        meta: own.head.meta.unwrap_or_default(),
        runs: own.runs,
        stored_bytes: own.stored_bytes,
        snapshot_count: own.snapshot_ids.len(),
        snapshots,
        ssts: own.ssts,
    })
}

/// See [`Forest::find_damaged_file`](crate::Forest::find_damaged_file).
pub async fn find_damaged_file(
    resources: &Resources,
    paths: Paths,
    StoredPartition { ssts, corrupt_file, .. }: StoredPartition,
    reported: Vec<String>,
) -> Result<Option<String>, Error> {
    let mut ssts = BTreeSet::from_iter(ssts);
    let has_rows = |path: &String| paths.file_id(path).is_some_and(|id| ssts.contains(&id));
    let known = reported.into_iter().find(has_rows).or(corrupt_file);
    let entry = resources.bundles.at_hand(&paths.partition).unwrap_or_default();
    ssts.retain(|&id| entry.piece(id.into()).is_none());
    if known.is_some() || ssts.is_empty() {
        return Ok(known);
    }
    let (unlisted, paths) = (Arc::new(Mutex::new(ssts)), Arc::new(paths));
    let shared = (unlisted.clone(), paths.clone());
    let visit = move |path: &str| _ = shared.1.file_id(path).map(|id| shared.0.lock().remove(&id));
    let walked = resources.storage.walk(&paths.folder, Arc::new(visit)).await;
    walked.map_err(|error| Error::Unavailable(error.to_string()))?;
    let mut unlisted = std::mem::take(&mut *unlisted.lock());
    if !unlisted.is_empty() {
        let entry = resources.bundles.read(&paths.partition).await?.entry.unwrap_or_default();
        unlisted.retain(|&id| entry.piece(id.into()).is_none());
    }
    if unlisted.is_empty() {
        return Ok(None);
    }
    // A compaction may have replaced them since the manifest was read.
    let fetched = load_manifest(resources, &paths, Decoding::Outline).await?;
    let Some((bytes, _charge)) = fetched else { return Ok(None) };
    let named = paths.parse_outline(&bytes)?.ssts;
    Ok(named.into_iter().find(|id| unlisted.contains(id)).map(|id| paths.file(id)))
}
