//! Keeps the [`Fence`] in storage up to date with the manifest.

use tidemark_protocol::Generation;
use tidemark_storage::{Error as StorageError, Object, Swap, Tag};

use crate::error::Error;
use crate::format::{Fence, Paths};
use crate::resources::{Priority, Resources};
use crate::sst::PartitionIo;
use crate::version::Version;

/// What is known of the fence in storage. One that is corrupt counts as the lowest, and is
/// replaced.
#[derive(Default)]
pub struct FenceWriter {
    pub stored: Fence,
    /// `None` if there is no object.
    tag: Option<Tag>,
}

impl FenceWriter {
    pub async fn fetch(io: &PartitionIo) -> Result<Self, Error> {
        Self::fetch_from(&io.resources, &io.paths, Priority::Read).await
    }

    /// The partition need not be loaded.
    pub async fn fetch_from(
        resources: &Resources,
        paths: &Paths,
        priority: Priority,
    ) -> Result<Self, Error> {
        let acquire = || resources.gets.acquire(&paths.partition.task.job, priority);
        acquire().await?;
        let permit = || async { acquire().await.is_ok() };
        Self::fetched(resources.storage.get_with_permit(&paths.fence(), permit).await)
    }

    /// For a commit, which must not wait behind reads. Such GETs are about as few as the commits' PUTs.
    pub async fn fetch_at_once(io: &PartitionIo) -> Result<Self, Error> {
        Self::fetched(io.resources.storage.get(&io.paths.fence()).await)
    }

    fn fetched(outcome: Result<Object, StorageError>) -> Result<Self, Error> {
        match outcome {
            Ok(object) => Ok(Self::of(object)),
            Err(StorageError::NotFound) => Ok(Self::default()),
            Err(error) => Err(Error::Unavailable(error.to_string())),
        }
    }

    fn of(object: Object) -> Self {
        Self { stored: Fence::parse(&object.bytes).unwrap_or_default(), tag: Some(object.tag) }
    }

    /// Writes the fence of `version`, unless that or a later primary's is there. Outlasts any
    /// outage.
    pub async fn save(&mut self, version: &Version) -> Result<(), Error> {
        self.write(&version.io, version.fence()).await
    }

    /// As [`FenceWriter::save`], for a commit that may yet fail. So it does not tell of a partition's first rows.
    pub async fn save_ahead(&mut self, base: &Version, next: &Version) -> Result<(), Error> {
        let mut own = next.fence();
        own.rows_from = own.rows_from.filter(|_| base.has_had_rows());
        self.write(&next.io, own).await
    }

    /// As [`FenceWriter::save`], and notes that `version` has been committed.
    pub async fn save_committed(&mut self, version: &Version) -> Result<(), Error> {
        let mut own = version.fence();
        own.version = version.number;
        self.write(&version.io, own).await
    }

    /// Raises the generation alone, for a claim that has yet to win. Returns false if the fence had changed.
    pub async fn reserve(
        &mut self,
        io: &PartitionIo,
        generation: Generation,
    ) -> Result<bool, Error> {
        let mut fence = self.stored.clone();
        fence.generation = generation;
        let (path, bytes) = (io.paths.fence(), fence.encode(io.resources.env.random()));
        let swap = io.resources.storage.swap(&path, self.tag.as_ref(), bytes).await;
        let swap = swap.map_err(|error| Error::Unavailable(error.to_string()))?;
        let has_won = matches!(swap, Swap::Won(_));
        self.note(fence, swap);
        Ok(has_won)
    }

    fn note(&mut self, sent: Fence, outcome: Swap) {
        *self = match outcome {
            Swap::Won(tag) => Self { stored: sent, tag: Some(tag) },
            Swap::Lost(found) => found.map(Self::of).unwrap_or_default(),
        };
    }

    async fn write(&mut self, io: &PartitionIo, own: Fence) -> Result<(), Error> {
        while self.stored.is_behind(&own) {
            let fence = self.stored.replaced_by(own.clone());
            let (path, bytes) = (io.paths.fence(), fence.encode(io.resources.env.random()));
            let attempt = || async {
                let swap = io.resources.storage.swap(&path, self.tag.as_ref(), bytes.clone());
                swap.await.map_err(|error| Error::Unavailable(error.to_string()))
            };
            let outcome = io.retry_until_available(attempt).await?;
            self.note(fence, outcome);
        }
        Ok(())
    }
}
