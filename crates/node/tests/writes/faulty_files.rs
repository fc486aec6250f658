//! A bucket in which only requests for SSTs are slow or fail, so that the node keeps its lease.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_env::Env;
use tidemark_storage::{Bucket, Cloud, Condition, Error, Listed, Object, Storage, Tag};

use crate::Rig;

pub struct FaultyFiles {
    env: Env,
    cloud: Cloud,
    pub read_delay: Duration,
    pub upload_delay: Duration,
    pub fails_listings: bool,
}

#[async_trait::async_trait]
impl Bucket for FaultyFiles {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        self.cloud.get(path, unless).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        if path.starts_with("files") {
            self.env.sleep(self.read_delay).await;
        }
        self.cloud.get_range(path, range).await
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        if path.starts_with("files") && !self.upload_delay.is_zero() {
            self.env.sleep(self.upload_delay).await;
        }
        self.cloud.put(path, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        if self.fails_listings && prefix.starts_with("files") {
            return Err(Error::Unavailable("listings fail".into()));
        }
        self.cloud.list(prefix).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.cloud.delete(paths).await
    }
}

impl Rig {
    pub(super) async fn with_faulty_files(set_faults: impl FnOnce(&mut FaultyFiles)) -> Self {
        let (env, read_delay) = (Env::seeded(1), Duration::ZERO);
        let mut bucket = FaultyFiles {
            env: env.clone(),
            cloud: Cloud::in_memory(env.clone()),
            read_delay,
            upload_delay: Duration::ZERO,
            fails_listings: false,
        };
        set_faults(&mut bucket);
        Self::start(env.clone(), Storage::new(env, Arc::new(bucket))).await
    }
}
