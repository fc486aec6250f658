//! The two empty objects that end a member's commits. They are never deleted, since it may wake at any time.

use bytes::Bytes;
use futures::future::try_join;
use tidemark_storage::{Error, Storage};

use crate::names::Author;

/// From when this has succeeded, `author` confirms no bundle that a later listing could miss.
pub async fn seal(storage: &Storage, author: Author) -> Result<(), Error> {
    let put = async |copy| storage.put(&author.seal(storage, copy), Bytes::new()).await;
    try_join(put(0), put(1)).await.map(drop)
}

/// `SealTwin`: either copy counts.
pub async fn is_sealed(storage: &Storage, author: Author) -> Result<bool, Error> {
    let exists = async |copy| match storage.get(&author.seal(storage, copy)).await {
        Err(Error::NotFound) => Ok(false),
        found => found.map(|_| true),
    };
    try_join(exists(0), exists(1)).await.map(|(first, second)| first || second)
}
