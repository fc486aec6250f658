//! A bucket in which what a node has applied takes a while to become durable.

use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tidemark_env::Env;
use tidemark_storage::{Bucket, Cloud, Condition, Error, Listed, Object, Tag};

pub struct SlowPuts {
    pub env: Env,
    pub delay: Duration,
    pub cloud: Cloud,
}

#[async_trait]
impl Bucket for SlowPuts {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        self.cloud.get(path, unless).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.cloud.get_range(path, range).await
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        self.env.sleep(self.delay).await;
        self.cloud.put(path, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        self.cloud.list(prefix).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.cloud.delete(paths).await
    }
}
