//! Summaries of manifests and files, for operators. It loads no tree, and shows no key or value.

use std::collections::BTreeSet;

use tidemark_protocol::{Generation, Name, PartitionId, Timestamp};

use crate::error::Error;
use crate::format::{
    MANIFESTS, Manifest, PartitionMeta, Paths, SstMeta, partition_of, verify_file,
};
use crate::manifest::{list_files, read_manifest};
use crate::resources::{Priority, Resources};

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

/// See [`Forest::partitions`](crate::Forest::partitions).
pub async fn list_partitions(
    resources: &Resources,
    job: Option<&Name>,
) -> Result<Vec<PartitionId>, Error> {
    let folder = job.map_or(MANIFESTS.into(), |job| format!("{MANIFESTS}/{job}"));
    let listed = resources.storage.list(&folder).await;
    let listed = listed.map_err(|error| Error::Unavailable(error.to_string()))?;
    Ok(listed.iter().filter_map(|object| partition_of(&object.path)).collect())
}

/// See [`Forest::inspect`](crate::Forest::inspect).
pub async fn summarize_manifest(
    resources: &Resources,
    paths: &Paths,
) -> Result<Option<ManifestSummary>, Error> {
    let manifest = read_manifest(resources, paths, Priority::Read).await?;
    let summaries = |files: &[SstMeta]| files.iter().map(|it| summarize(paths, it)).collect();
    Ok(manifest.map(|manifest| ManifestSummary {
        generation: manifest.generation,
        version: manifest.version,
        runs: manifest.runs.iter().map(|run| summaries(&run.files)).collect(),
        hot_set: manifest.hot_set.map(|set| summaries(&set.parts)).unwrap_or_default(),
        meta: manifest.meta,
    }))
}

/// See [`Forest::has_orphans`](crate::Forest::has_orphans).
pub async fn has_orphans(resources: &Resources, paths: &Paths) -> Result<bool, Error> {
    let listed = list_files(resources, paths).await?;
    if listed.is_empty() {
        return Ok(false);
    }
    let Some(manifest) = read_manifest(resources, paths, Priority::Read).await? else {
        return Ok(false);
    };
    let named: BTreeSet<_> = manifest.files().map(|meta| meta.id()).collect();
    Ok(listed.iter().any(|id| !named.contains(id)))
}

/// See [`Forest::check_file`](crate::Forest::check_file).
pub async fn check_file(resources: &Resources, path: &str) -> Result<Option<FileSummary>, Error> {
    let Some(paths) = partition_of(path).map(Paths::new) else { return Ok(None) };
    let manifest = read_manifest(resources, &paths, Priority::Read).await?;
    let mut files = manifest.iter().flat_map(Manifest::files);
    let Some(meta) = files.find(|meta| paths.file(meta.id()) == path) else { return Ok(None) };
    // One byte more shows an object that is too long.
    let read = resources.storage.get_range(path, 0..meta.size_bytes() + 1, || async { true });
    let bytes = read.await.map_err(|error| Error::from_storage(path, error))?;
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
