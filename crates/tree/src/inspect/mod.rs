//! Summaries of manifests and files, for operators. It loads no tree, and shows no key or value.

mod listing;
mod loss;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_protocol::{Generation, Name, PartitionId, TaskId, Timestamp, wire};

pub use self::listing::{StoredPartition, describe, find_damaged_file};
pub use self::loss::{lost_manifest, partitions_with_objects};
use crate::constants::{LISTED_BYTES, PARTITION_LIST_BYTES};
use crate::error::Error;
use crate::format::{
    Manifest, NamesFiles, PartitionMeta, Paths, Snapshot, SstMeta, live_files, partition_of,
    verify_file,
};
use crate::manifest::{Decoding, list_files, load_manifest, read_manifest};
use crate::resources::{Priority, Resources};
use crate::sst::{PartitionIo, Sst};

/// A manifest.
#[derive(Clone, Debug, Default)]
pub struct ManifestSummary {
    /// The primary that wrote it.
    pub generation: Generation,
    /// Rises with every commit.
    pub version: u64,
    /// `None` if nothing has been published yet.
    pub meta: Option<PartitionMeta>,
    /// Oldest first.
    pub runs: Vec<Vec<FileSummary>>,
    /// The parts of the hot set.
    pub hot_set: Vec<FileSummary>,
    /// In the order in which they were taken.
    pub snapshots: Vec<wire::Snapshot>,
}

/// What a manifest says about a file.
#[derive(Clone, Debug)]
pub struct FileSummary {
    /// Where it is in the bucket.
    pub path: String,
    /// Its whole size.
    pub size_bytes: u64,
    /// The size of its index and filters.
    pub index_filter_bytes: u64,
    /// Tombstones included.
    pub rows: u64,
    /// The rows that are deletes.
    pub tombstones: u64,
    /// The stream times at which its oldest and its newest row were written.
    pub written: (Timestamp, Timestamp),
}

impl ManifestSummary {
    /// The files of its runs, and then the parts of its hot set.
    pub fn files(&self) -> impl Iterator<Item = &FileSummary> {
        self.runs.iter().flatten().chain(&self.hot_set)
    }
}

/// A place in the order of partitions: by job, store and task.
pub type ListPosition = ((Name, Name), u32);

/// As many of the bucket's partitions as the node has room for.
#[derive(Debug, Default)]
pub struct PartitionList {
    /// The tasks of each job and store.
    pub stores: BTreeMap<(Name, Name), BTreeSet<u32>>,
    /// The first that is left out.
    pub next: Option<ListPosition>,
    size_bytes: u64,
}

impl PartitionList {
    /// In order.
    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.stores.iter().flat_map(|((job, store), tasks)| {
            tasks.iter().map(|&index| TaskId { job: job.clone(), index }.partition(store.clone()))
        })
    }

    /// Keeps the first `max_bytes`, in whatever order they come and however often.
    fn add(&mut self, position: ListPosition, max_bytes: u64) {
        if self.next.as_ref().is_some_and(|next| position >= *next) {
            return;
        }
        let (for_store, for_task) = LISTED_BYTES;
        let size = |(job, store): &(Name, Name)| {
            for_store + (job.as_str().len() + store.as_str().len()) as u64
        };
        let (store, task) = position;
        let tasks = self.stores.entry(store).or_insert_with_key(|store| {
            self.size_bytes += size(store);
            BTreeSet::new()
        });
        self.size_bytes += u64::from(tasks.insert(task)) * for_task;
        while self.size_bytes > max_bytes
            && let Some(mut last) = self.stores.last_entry()
        {
            self.next = last.get_mut().pop_last().map(|task| (last.key().clone(), task));
            self.size_bytes -= for_task;
            if last.get().is_empty() {
                self.size_bytes -= size(&last.remove_entry().0);
            }
        }
    }
}

/// The first partitions at or after `from`, of one `job` or of all, and of those `slots` or of all.
pub async fn list_partitions(
    resources: &Resources,
    (job, slots): (Option<&Name>, Option<&BTreeSet<u32>>),
    from: Option<ListPosition>,
) -> Result<PartitionList, Error> {
    let (part, most_bytes) = PARTITION_LIST_BYTES;
    let max_bytes = (resources.config.memory_bytes / part).clamp(4 * LISTED_BYTES.0, most_bytes);
    let list = Mutex::new(PartitionList::default());
    let visit = |id: &PartitionId| {
        let position = ((id.task.job.clone(), id.store.clone()), id.task.index);
        if job.is_none_or(|job| id.task.job == *job) && Some(&position) >= from.as_ref() {
            list.lock().add(position, max_bytes);
        }
    };
    resources.bundles.partitions(slots, visit).await?;
    Ok(list.into_inner())
}

/// See [`Forest::inspect`](crate::Forest::inspect).
pub async fn summarize_manifest(
    resources: &Resources,
    paths: &Paths,
) -> Result<Option<ManifestSummary>, Error> {
    with_manifest(resources, paths, |manifest| summary_of(paths, manifest)).await
}

/// See [`Forest::peek`](crate::Forest::peek).
pub async fn peek(resources: &Resources, paths: &Paths) -> Option<PartitionMeta> {
    let manifest = &resources.bundles.peek(&paths.partition).await?.manifest;
    let _charge = Decoding::Outline.charge(resources, manifest).await.ok()?;
    paths.parse_outline(manifest).ok()?.head.meta
}

/// See [`Forest::kept_files`](crate::Forest::kept_files).
pub async fn kept_files(resources: &Resources, paths: &Paths) -> Result<Vec<FileSummary>, Error> {
    let list = |manifest: Manifest| {
        let mut seen = BTreeSet::from_iter(manifest.current_files().map(SstMeta::id));
        let kept = manifest.kept.ssts().filter(|file| seen.insert(file.id()));
        kept.map(|file| summarize(paths, file)).collect()
    };
    Ok(with_manifest(resources, paths, list).await?.unwrap_or_default())
}

async fn with_manifest<T>(
    resources: &Resources,
    paths: &Paths,
    look: impl FnOnce(Manifest) -> T,
) -> Result<Option<T>, Error> {
    let (bytes, _charge) = load_manifest(resources, paths, Decoding::Whole).await?.unzip();
    Ok(bytes.map(|bytes| paths.parse_manifest(&bytes)).transpose()?.map(look))
}

fn summary_of(paths: &Paths, manifest: Manifest) -> ManifestSummary {
    let summaries = |files: &[SstMeta]| files.iter().map(|it| summarize(paths, it)).collect();
    ManifestSummary {
        generation: manifest.generation,
        version: manifest.version,
        snapshots: summarize_snapshots(&manifest),
        runs: manifest.runs.iter().map(|run| summaries(&run.files)).collect(),
        hot_set: manifest.hot_set.map(|set| summaries(&set.parts)).unwrap_or_default(),
        meta: manifest.meta,
    }
}

fn summarize_snapshots(manifest: &Manifest) -> Vec<wire::Snapshot> {
    let snapshots = &manifest.kept.snapshots;
    let summarize = |(snapshot, own_bytes): (&Snapshot, u64)| wire::Snapshot {
        stored_bytes: snapshots.ssts_of(snapshot).map(SstMeta::size_bytes).sum(),
        own_bytes,
        ..snapshot.to_wire()
    };
    let predecessors = manifest.kept.predecessor.iter().flat_map(|it| it.ssts());
    let others = manifest.ssts().chain(predecessors).map(SstMeta::id).collect();
    snapshots.list().iter().zip(snapshots.own_bytes(&others)).map(summarize).collect()
}

/// What a partition has that is to be deleted, now or later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Garbage {
    /// It has files that its manifest does not name. They may be uploads that a primary is about to publish, so
    /// only [`Writer::scan_for_orphans`](crate::Writer::scan_for_orphans) may delete any.
    pub has_orphans: bool,
    /// When the first of its snapshots expires, in milliseconds since 1970.
    pub first_expiry_ms: Option<u64>,
}

/// See [`Forest::find_garbage`](crate::Forest::find_garbage).
pub async fn find_garbage(resources: &Resources, paths: &Paths) -> Result<Garbage, Error> {
    // A partition of pieces has no orphans, and its primary knows of the snapshots that have come since.
    let at_hand = resources.bundles.at_hand(&paths.partition);
    let (listed, manifest) = match at_hand.filter(|entry| !entry.has_objects) {
        Some(entry) => (Vec::new(), Some(paths.parse_manifest(&entry.manifest)?)),
        None => (list_files(resources, paths).await?, read_manifest(resources, paths).await?),
    };
    let Some(manifest) = manifest else { return Ok(Garbage::default()) };
    let (live, snapshots) = (live_files(&manifest), manifest.kept.snapshots.list());
    Ok(Garbage {
        has_orphans: listed.iter().any(|id| !live.contains(id)),
        first_expiry_ms: snapshots.iter().filter_map(Snapshot::expires_ms).min(),
    })
}

/// See [`Forest::check_file`](crate::Forest::check_file).
pub async fn check_file(
    resources: &Arc<Resources>,
    path: &str,
) -> Result<Option<FileSummary>, Error> {
    let Some(paths) = partition_of(path).map(Paths::new) else { return Ok(None) };
    let manifest = read_manifest(resources, &paths).await?;
    let mut files = manifest.iter().flat_map(Manifest::named_files);
    let Some(meta) = files.find(|meta| paths.file(meta.id()) == path) else { return Ok(None) };
    let io =
        PartitionIo::new(resources.clone(), Arc::default(), Paths::new(paths.partition.clone()));
    let bytes = Sst::open(&io, meta.clone()).fetch_to_verify(Priority::Background).await?;
    verify_file(meta, &bytes).map_err(|problem| Error::corrupt(path, problem))?;
    Ok(Some(summarize(&paths, meta)))
}

fn summarize(paths: &Paths, meta: &SstMeta) -> FileSummary {
    FileSummary {
        path: paths.file(meta.id()),
        size_bytes: meta.size_bytes(),
        index_filter_bytes: meta.index_filter_bytes.into(),
        rows: meta.rows.into(),
        tombstones: meta.tombstones.into(),
        written: (Timestamp(meta.oldest), Timestamp(meta.newest)),
    }
}
