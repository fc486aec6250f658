//! The bucket as the oracle reads it. Its only bundle has manifests that are decided, and each piece is an object of
//! its own. So neither a fault nor a member's tidying changes what it finds.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tidemark_bundle::{Author, BundleId, Entry, FOLDERS, Index};
use tidemark_protocol::PartitionId;
use tidemark_storage::{Bucket, Condition, Error, Listed, Object, Tag};

use crate::machine::Objects;

const ID: BundleId = BundleId { author: Author { born: 0, random: 0 }, number: 1 };

pub(super) struct Unpacked {
    objects: Arc<Objects>,
    bundle: Bytes,
}

impl Unpacked {
    pub(super) fn new(objects: Arc<Objects>, partition: &PartitionId, manifest: Bytes) -> Self {
        let entry = Entry { manifest, has_objects: true, pieces: Vec::new() };
        let entries = vec![(0, partition.clone(), entry.into())];
        let index = Index { base: ID.number, slot_count: 1, terms: [(0, 1)].into(), entries };
        Self { objects, bundle: index.encode(ID, &[]) }
    }
}

#[async_trait]
impl Bucket for Unpacked {
    async fn get(&self, path: &str, _: Option<&Tag>) -> Result<Object, Error> {
        match BundleId::of_path(path) {
            Some(_) => Ok(Object { bytes: self.bundle.clone(), tag: Tag::default() }),
            None => self.objects.object(path).ok_or(Error::NotFound),
        }
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        let bytes = self.get(path, None).await?.bytes;
        let within = |at: u64| bytes.len().min(at as usize);
        Ok(bytes.slice(within(range.start)..within(range.end)))
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        let folder = FOLDERS.into_iter().find(|it| prefix.starts_with(it));
        let folder = folder.expect("the oracle lists only bundles");
        let path = format!("{folder}/{}/{}-0", ID.author, ID.number);
        Ok(vec![Listed { path, size_bytes: self.bundle.len() as u64, etag: None }])
    }

    async fn put(&self, path: &str, _: Bytes, _: Condition<'_>) -> Result<Tag, Error> {
        unreachable!("the oracle writes {path}")
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        unreachable!("the oracle deletes {paths:?}")
    }
}
