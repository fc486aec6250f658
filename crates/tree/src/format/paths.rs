//! The paths of a partition's objects in the bucket.

use tidemark_bundle::FileId;
use tidemark_protocol::PartitionId;

use super::abbreviated_key;
use super::manifest::{Manifest, UNKNOWN_FORMAT};
use super::manifest_outline::Outline;
use super::sst_meta::SstId;
use crate::error::{Error, Problem};

/// No object is there from format 4 on, but errors name a manifest by its path in this folder.
const MANIFESTS: &str = "manifests";

/// The names of one partition's manifest and files.
pub struct Paths {
    pub partition: PartitionId,
    /// Of the partition's name.
    pub hash: u64,
    pub manifest: String,
    /// The folder of its files. It starts with a hash, since object storage limits the request rate
    /// for each prefix.
    pub folder: String,
}

impl Paths {
    pub fn new(partition: PartitionId) -> Self {
        let hash = abbreviated_key::hash(partition.to_string().as_bytes());
        let manifest = manifest_path(&partition);
        let folder = format!("files/{:03x}/{partition}", hash >> 52);
        Self { partition, hash, manifest, folder }
    }

    /// It has no spare capacity, since each open file keeps its path, and so does each that waits to be deleted.
    pub fn file(&self, id: SstId) -> String {
        [self.folder.as_str(), &id.to_string()].join("/")
    }

    /// The inverse of [`Paths::file`].
    pub fn file_id(&self, path: &str) -> Option<SstId> {
        SstId::parse(path.strip_prefix(&self.folder)?.strip_prefix('/')?)
    }

    /// Parses this partition's manifest. An error names its path.
    pub fn parse_manifest(&self, bytes: &[u8]) -> Result<Manifest, Error> {
        Manifest::parse(bytes, &self.partition).map_err(|problem| self.name_manifest(problem))
    }

    /// As [`Paths::parse_manifest`].
    pub fn parse_outline(&self, bytes: &[u8]) -> Result<Outline, Error> {
        Outline::parse(bytes, &self.partition).map_err(|problem| self.name_manifest(problem))
    }

    fn name_manifest(&self, problem: Problem) -> Error {
        match problem {
            UNKNOWN_FORMAT => Error::UnknownFormat(self.manifest.clone()),
            _ => Error::corrupt(&self.manifest, problem),
        }
    }
}

/// The name of the partition's manifest.
pub fn manifest_path(partition: &PartitionId) -> String {
    format!("{MANIFESTS}/{partition}")
}

/// The name of one of the partition's files, by its generation and its nonce.
pub fn file_path(partition: &PartitionId, file: FileId) -> String {
    Paths::new(partition.clone()).file(file.into())
}

/// What follows the folders in the path of a manifest, a file or a folder of either: `JOB/...`.
fn owned_part(path: &str) -> Option<&str> {
    match path.split_once('/')? {
        (MANIFESTS, rest) => Some(rest),
        ("files", rest) => Some(rest.split_once('/')?.1),
        _ => None,
    }
}

/// The job that the object or folder at `path` belongs to.
pub fn job_of(path: &str) -> Option<&str> {
    owned_part(path)?.split('/').next()
}

/// The partition that the manifest or file at `path` belongs to.
pub fn partition_of(path: &str) -> Option<PartitionId> {
    let mut steps = owned_part(path)?.split('/');
    PartitionId::new(steps.next()?, steps.next()?, steps.next()?.parse().ok()?).ok()
}
