//! The names of one partition's objects in a backup's bucket.
//!
//! A DELETE that has had no answer may land at any time, so its paths can never be used again. A backup that needs
//! such an object puts that partition on its next *shelf*, where all objects have other names.

use tidemark_protocol::{PartitionId, SnapshotId};
use tidemark_tree::{ImageFile, SnapshotImage};

use crate::bucket::job_folder;

#[derive(Clone, Debug)]
pub(crate) struct Shelf {
    pub(crate) partition: PartitionId,
    /// Earlier releases know only shelf 0.
    pub(crate) number: u32,
}

impl Shelf {
    pub(crate) fn folder(&self, kind: &str) -> String {
        let PartitionId { task, store } = &self.partition;
        format!("{}/{store}/{}", job_folder(&task.job, kind), task.index)
    }

    pub(crate) fn file_path(&self, file: &ImageFile) -> String {
        format!("{}/{}", self.folder("files"), on_shelf(file.name(), self.number))
    }

    pub(crate) fn image_path(&self, id: SnapshotId) -> String {
        format!("{}/{}", self.folder("images"), on_shelf(id, self.number))
    }

    /// The paths of an image and its files.
    pub(crate) fn objects(&self, image: &SnapshotImage) -> Vec<String> {
        let files = image.files().into_iter().map(|file| self.file_path(&file));
        files.chain([self.image_path(image.snapshot().id)]).collect()
    }
}

/// The name of an object on the shelf of that number.
pub(crate) fn on_shelf(name: impl std::fmt::Display, number: u32) -> String {
    match number {
        0 => name.to_string(),
        _ => format!("{name}.{number}"),
    }
}
