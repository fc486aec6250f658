//! Keeps the [`Fence`] in storage level with the manifest.

use tidemark_storage::{Error as StorageError, Object, Swap, Tag};

use crate::Error;
use crate::forest::Urgency;
use crate::format::Fence;
use crate::home::Home;
use crate::version::Version;

/// What is known of the fence in storage. One that is corrupt counts as the lowest, and is replaced.
#[derive(Default)]
pub struct FenceWriter {
    pub stored: Fence,
    /// `None` if there is no object.
    tag: Option<Tag>,
}

impl FenceWriter {
    pub async fn fetch(home: &Home) -> Result<Self, Error> {
        home.forest.gets.turn(&home.partition.task.job, Urgency::Read).await?;
        match home.forest.storage.get(&home.fence_path()).await {
            Ok(object) => Ok(Self::of(object)),
            Err(StorageError::NotFound) => Ok(Self::default()),
            Err(error) => Err(Error::Unavailable(error.to_string())),
        }
    }

    fn of(object: Object) -> Self {
        Self { stored: Fence::parse(&object.bytes).unwrap_or_default(), tag: Some(object.tag) }
    }

    /// Writes the fence of `version`, unless that or a later primary's is there. Outlasts any outage.
    pub async fn save(&mut self, version: &Version) -> Result<(), Error> {
        let (home, fence) = (&version.home, version.fence());
        while self.stored < fence {
            let (path, bytes) = (home.fence_path(), fence.encode(home.forest.env.random()));
            let attempt = || async {
                let swap = home.forest.storage.swap(&path, self.tag.as_ref(), bytes.clone());
                swap.await.map_err(|error| Error::Unavailable(error.to_string()))
            };
            *self = match home.persist(attempt).await? {
                Swap::Won(tag) => Self { stored: fence.clone(), tag: Some(tag) },
                Swap::Lost(found) => found.map(Self::of).unwrap_or_default(),
            };
        }
        Ok(())
    }
}
