//! What a listing says of a partition, and how far its log may be trimmed. It goes by the manifest's [`Outline`].

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_protocol::{Generation, Offset, wire};

use super::summarize_snapshots;
use crate::error::Error;
use crate::format::{Fence, Outline, PartitionMeta, Paths, SstId};
use crate::manifest::per_partition::{FenceWriter, fetch_spare};
use crate::manifest::{Decoding, ManifestStore};
use crate::resources::{Priority, Resources};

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
    /// What its primary has yet to settle with its spare.
    pub unsettled: Unsettled,
    ssts: Vec<SstId>,
}

/// What a spare has that its manifest lacks: that was copied back by hand, or has a release that is not confirmed yet.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Unsettled {
    /// A listing can go by the manifest.
    #[default]
    Nothing,
    /// Later rows of a store that the listing shows anyway.
    Rows,
    /// Snapshots that were asked for, or the store itself. A listing would leave them out.
    Entries,
}

/// See [`Forest::describe`](crate::Forest::describe).
pub async fn describe(
    store: &dyn ManifestStore,
    resources: &Resources,
    paths: &Paths,
    with_snapshots: bool,
) -> Result<StoredPartition, Error> {
    // Both come first. If they were newer than the manifest, that would look like a restore.
    let fence = match with_snapshots {
        true => None,
        false => Some(FenceWriter::fetch_from(resources, paths, Priority::Read).await?.stored),
    };
    let limit = (&resources.manifests.summaries, 0);
    let spare = fetch_spare(resources, paths, Priority::Read, limit).await?;
    let spare = spare.and_then(|it| paths.parse_outline(&it.bytes).ok());
    let spare = spare.map(|it| Outline { ssts: Vec::new(), ..it });
    let decoding = if with_snapshots { Decoding::Snapshots } else { Decoding::Outline };
    let fetched = store.load(resources, paths, Priority::Read, limit, decoding).await?;
    let Some((object, _charge)) = fetched else { return Ok(StoredPartition::default()) };
    let own = paths.parse_outline(&object.bytes)?;
    let snapshots = match decoding.is_whole(&object.bytes) {
        true => summarize_snapshots(&paths.parse_manifest(&object.bytes)?),
        false => Vec::new(),
    };
    let corrupt = own.ssts.iter().find(|id| own.head.corrupt_files.contains(&id.nonce));
    Ok(StoredPartition {
        trim_limit: fence.map_or(Offset::ZERO, |it| trim_limit(&own, spare.as_ref(), &it)),
        unsettled: spare.map(|it| unsettled(&own, &it, with_snapshots)).unwrap_or_default(),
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

fn unsettled(manifest: &Outline, spare: &Outline, with_snapshots: bool) -> Unsettled {
    let spared = if with_snapshots { &spare.snapshot_ids[..] } else { &[] };
    let exists = manifest.head.meta.as_ref().is_some_and(PartitionMeta::exists);
    match spare.stamp.is_later_than(manifest.stamp) {
        true if exists && spared.is_empty() => Unsettled::Rows,
        false if spared.iter().all(|id| manifest.snapshot_ids.contains(id)) => Unsettled::Nothing,
        _ => Unsettled::Entries,
    }
}

fn trim_limit(manifest: &Outline, spare: Option<&Outline>, fence: &Fence) -> Offset {
    // After a restore by hand, the manifest may be a late write whose files are about to be deleted. Until a
    // claim has copied those, the log must keep their records.
    let durable = match fence.shows_restore(&manifest.head) {
        true => manifest.offset_if_undone,
        false => manifest.head.offset(),
    };
    let meta = manifest.head.meta.clone().unwrap_or_default();
    let confirmed = spare.map_or(durable, |spare| {
        let spared = spare.head.meta.clone().unwrap_or_default();
        match spare.stamp.is_later_than(manifest.stamp) {
            // It was copied back. Its offsets may be those of an earlier changelog.
            true if spared.changelog == meta.changelog => durable,
            // Until the spare has them too, the last rows are not confirmed.
            false if spared.incarnation == meta.incarnation => spared.trim_limit(),
            _ => Offset::ZERO,
        }
    });
    durable.min(confirmed).min(meta.trim_limit())
}

/// See [`Forest::find_damaged_file`](crate::Forest::find_damaged_file).
pub async fn find_damaged_file(
    store: &dyn ManifestStore,
    resources: &Resources,
    paths: Paths,
    StoredPartition { ssts, corrupt_file, .. }: StoredPartition,
    reported: Vec<String>,
) -> Result<Option<String>, Error> {
    let ssts = BTreeSet::from_iter(ssts);
    let has_rows = |path: &String| paths.file_id(path).is_some_and(|id| ssts.contains(&id));
    let known = reported.into_iter().find(has_rows).or(corrupt_file);
    if known.is_some() || ssts.is_empty() {
        return Ok(known);
    }
    let (unlisted, paths) = (Arc::new(Mutex::new(ssts)), Arc::new(paths));
    let shared = (unlisted.clone(), paths.clone());
    let visit = move |path: &str| _ = shared.1.file_id(path).map(|id| shared.0.lock().remove(&id));
    let walked = resources.storage.walk(&paths.folder, Arc::new(visit)).await;
    walked.map_err(|error| Error::Unavailable(error.to_string()))?;
    let unlisted = std::mem::take(&mut *unlisted.lock());
    if unlisted.is_empty() {
        return Ok(None);
    }
    // A compaction may have replaced them since the manifest was read.
    let limit = (&resources.manifests.summaries, 0);
    let fetched = store.load(resources, &paths, Priority::Read, limit, Decoding::Outline).await?;
    let Some((object, _charge)) = fetched else { return Ok(None) };
    let named = paths.parse_outline(&object.bytes)?.ssts;
    Ok(named.into_iter().find(|id| unlisted.contains(id)).map(|id| paths.file(id)))
}
