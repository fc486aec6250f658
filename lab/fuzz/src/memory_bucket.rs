//! In-memory object storage, whose objects a target can modify directly.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_env::Env;
use tidemark_storage::{Bucket, Condition, Error, Listed, Object, Storage, Tag};
use xxhash_rust::xxh3::xxh3_64;

pub type Objects = BTreeMap<String, Bytes>;

/// Clones share the objects.
#[derive(Clone, Default)]
pub struct MemoryBucket(pub Arc<Mutex<Objects>>);

impl MemoryBucket {
    pub fn storage(&self, env: &Env) -> Storage {
        Storage::new(env.clone(), Arc::new(self.clone()))
    }

    fn find(&self, path: &str) -> Result<Bytes, Error> {
        self.0.lock().get(path).cloned().ok_or(Error::NotFound)
    }
}

fn tag(bytes: &[u8]) -> Tag {
    Tag { etag: Some(xxh3_64(bytes).to_string()), version: None }
}

#[async_trait]
impl Bucket for MemoryBucket {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        let bytes = self.find(path)?;
        let tag = tag(&bytes);
        if unless == Some(&tag) { Err(Error::ConditionFailed) } else { Ok(Object { bytes, tag }) }
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        let bytes = self.find(path)?;
        let end = bytes.len().min(range.end as usize);
        Ok(bytes.slice(end.min(range.start as usize)..end))
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        let mut objects = self.0.lock();
        let holds = match condition {
            Condition::None => true,
            Condition::Absent => !objects.contains_key(path),
            Condition::Is(expected) => objects.get(path).is_some_and(|old| tag(old) == *expected),
        };
        if !holds {
            return Err(Error::ConditionFailed);
        }
        objects.insert(path.into(), bytes.clone());
        Ok(tag(&bytes))
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        let (objects, folder) = (self.0.lock(), format!("{}/", prefix.trim_end_matches('/')));
        let inside =
            objects.range(folder.clone()..).take_while(|(path, _)| path.starts_with(&folder));
        let line = |(path, bytes): (&String, &Bytes)| Listed {
            path: path.clone(),
            size_bytes: bytes.len() as u64,
            etag: tag(bytes).etag,
        };
        Ok(inside.map(line).collect())
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.0.lock().retain(|path, _| !paths.contains(path));
        Ok(())
    }
}
