//! The bucket as the oracle reads it: each manifest and piece of a bundle is an object of its own.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tidemark_storage::{Bucket, Condition, Error, Listed, Object, Tag};

use crate::machine::Objects;

pub(super) struct Unpacked(pub(super) Arc<Objects>);

#[async_trait]
impl Bucket for Unpacked {
    async fn get(&self, path: &str, _: Option<&Tag>) -> Result<Object, Error> {
        self.0.object(path).ok_or(Error::NotFound)
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        let bytes = self.get(path, None).await?.bytes;
        let within = |at: u64| bytes.len().min(at as usize);
        Ok(bytes.slice(within(range.start)..within(range.end)))
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        let (mut listed, folder) = (self.0.list(prefix).await?, format!("{prefix}/"));
        let unpacked = self.0.unpacked.lock();
        let inside = unpacked.iter().filter(|(path, _)| path.starts_with(&folder));
        listed.extend(inside.map(|(path, bytes)| Listed {
            path: path.clone(),
            size_bytes: bytes.len() as u64,
            etag: None,
        }));
        Ok(listed)
    }

    async fn put(&self, path: &str, _: Bytes, _: Condition<'_>) -> Result<Tag, Error> {
        unreachable!("the oracle writes {path}")
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        unreachable!("the oracle deletes {paths:?}")
    }
}
