//! What objects say of themselves, for operators. It loads no tree, and tells no key or value.

use std::collections::BTreeSet;

use tidemark_protocol::{Generation, Name, PartitionId, Timestamp};

use crate::format::{FileInfo, Manifest, verify_file};
use crate::home::{Home, MANIFESTS, partition_of};
use crate::{Error, Forest, PartitionMeta};

/// A manifest.
#[derive(Clone, Debug, Default)]
pub struct ManifestSummary {
    /// The primary that wrote it.
    pub generation: Generation,
    /// Rises with every swap.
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

impl Forest {
    /// The partitions of one job, or of all, that have a manifest. Dropped ones keep theirs.
    pub async fn partitions(&self, job: Option<&Name>) -> Result<Vec<PartitionId>, Error> {
        let folder = job.map_or(MANIFESTS.into(), |job| format!("{MANIFESTS}/{job}"));
        let listed = self.0.storage.list(&folder).await;
        let listed = listed.map_err(|error| Error::Unavailable(error.to_string()))?;
        Ok(listed.iter().filter_map(|object| partition_of(&object.path)).collect())
    }

    /// The manifest that is in storage, unless the partition never had one.
    pub async fn inspect(&self, partition: PartitionId) -> Result<Option<ManifestSummary>, Error> {
        let home = Home::new(self.0.clone(), partition);
        let Some(manifest) = manifest(&home).await? else { return Ok(None) };
        let outlines = |files: &[FileInfo]| files.iter().map(|it| outline(&home, it)).collect();
        Ok(Some(ManifestSummary {
            generation: manifest.generation,
            version: manifest.version,
            runs: manifest.runs.iter().map(|run| outlines(&run.files)).collect(),
            hot_set: manifest.hot_set.map(|set| outlines(&set.parts)).unwrap_or_default(),
            meta: manifest.head,
        }))
    }

    /// Whether it has files that its manifest does not name. They may be uploads that a primary is
    /// about to publish, so only a [`Writer::scan_for_orphans`](crate::Writer::scan_for_orphans) may delete any.
    pub async fn has_orphans(&self, partition: PartitionId) -> Result<bool, Error> {
        let home = Home::new(self.0.clone(), partition);
        let listed = home.list_files().await?;
        if listed.is_empty() {
            return Ok(false);
        }
        let Some(manifest) = manifest(&home).await? else { return Ok(false) };
        let named: BTreeSet<_> = manifest.files().map(|info| info.id()).collect();
        Ok(listed.iter().any(|id| !named.contains(id)))
    }

    /// Reads a whole file and checks it against its manifest. `None` if that does not name it.
    pub async fn check_file(&self, path: &str) -> Result<Option<FileSummary>, Error> {
        let Some(partition) = partition_of(path) else { return Ok(None) };
        let home = Home::new(self.0.clone(), partition);
        let Some(manifest) = manifest(&home).await? else { return Ok(None) };
        let Some(info) = manifest.files().find(|info| home.file_path(info.id()) == path) else {
            return Ok(None);
        };
        // One byte more shows an object that is too long.
        let read = self.0.storage.get_range(path, 0..info.size_bytes() + 1, || async { true });
        let bytes = read.await.map_err(|error| Error::from_storage(path, error))?;
        verify_file(info, &bytes).map_err(|problem| Error::corrupt(path, problem))?;
        Ok(Some(outline(&home, info)))
    }
}

async fn manifest(home: &Home) -> Result<Option<Manifest>, Error> {
    home.fetch_manifest().await?.map(|object| home.parse_manifest(&object.bytes)).transpose()
}

fn outline(home: &Home, info: &FileInfo) -> FileSummary {
    FileSummary {
        path: home.file_path(info.id()),
        size_bytes: info.size_bytes(),
        index_filter_bytes: info.index_filter_bytes.into(),
        rows: info.rows.into(),
        tombstones: info.tombstones.into(),
        written: (Timestamp(info.oldest), Timestamp(info.newest)),
    }
}
