//! The [`Bucket`] trait: single attempts at GET, PUT, LIST and DELETE, and their types.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;

/// Names one version of an object.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tag {
    /// The ETag, by which S3 and Azure compare.
    pub etag: Option<String>,
    /// The generation number, by which GCS compares.
    pub version: Option<String>,
}

/// An object's bytes and their version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    /// The contents.
    pub bytes: Bytes,
    /// The version.
    pub tag: Tag,
}

/// An object that was not fetched, for its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TooLarge {
    /// The object's size.
    pub size_bytes: u64,
}

/// One line of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The whole path.
    pub path: String,
    /// The object's size.
    pub size_bytes: u64,
    /// Changes whenever the contents do. It may lack the quotes that a [`Tag`] has.
    pub etag: Option<String>,
}

/// Is shown the paths of a listing.
pub type Visitor = Arc<dyn Fn(&str) + Send + Sync>;

/// What must hold for a write to happen.
#[derive(Clone, Copy, Debug)]
pub enum Condition<'a> {
    /// Nothing.
    None,
    /// There is no such object.
    Absent,
    /// The object is at this version.
    Is(&'a Tag),
}

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// There is no such object.
    #[error("no such object")]
    NotFound,
    /// The request's condition did not hold.
    #[error("the condition did not hold")]
    ConditionFailed,
    /// There was no good answer. A write may have been applied, or may yet be.
    #[error("object storage is unavailable: {0}")]
    Unavailable(String),
    /// As [`Error::Unavailable`], and storage asks for fewer requests.
    #[error("object storage is throttling requests: {0}")]
    Throttled(String),
    /// As [`Error::Unavailable`], but waiting will not help: the address, the credentials, the region
    /// or a right is wrong. A running node goes on trying, since those can be put right meanwhile.
    #[error("cannot use this object storage: {0}")]
    Refused(String),
}

impl Error {
    /// Whether the request has failed, rather than learned something about its object.
    pub fn is_failure(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::Throttled(_) | Self::Refused(_))
    }
}

/// Called as memory is allocated for a response's body. What it gives is dropped when the attempt ends.
pub type OnBody = Arc<dyn Fn() -> Box<dyn Send> + Send + Sync>;

/// Single attempts at requests to object storage. Paths are relative, with `/` between steps.
#[async_trait]
pub trait Bucket: Send + Sync + 'static {
    /// A whole object; [`Error::ConditionFailed`] if it has the tag `unless`.
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error>;
    /// A whole object. A bucket that learns its size first does not fetch one of over `max_bytes`.
    async fn get_within(
        &self,
        path: &str,
        _max_bytes: u64,
    ) -> Result<Result<Object, TooLarge>, Error> {
        self.get(path, None).await.map(Ok)
    }

    /// Part of an object; short or empty if the object ends first.
    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error>;
    /// As [`Bucket::get_range`]. A bucket that allocates the result long before it returns calls `on_body` then.
    async fn download(&self, path: &str, range: Range<u64>, _: OnBody) -> Result<Bytes, Error> {
        self.get_range(path, range).await
    }
    /// Writes an object, atomically with checking `condition`.
    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error>;
    /// Every object under the folder `prefix`, at any depth, in order.
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error>;
    /// As [`Bucket::list`], for a folder whose objects are all in that stripe.
    async fn list_stripe(&self, prefix: &str, _stripe: usize) -> Result<Vec<Listed>, Error> {
        self.list(prefix).await
    }
    /// As [`Bucket::list`], in any order, for a folder whose listing may not fit in memory.
    async fn walk(&self, prefix: &str, visit: Visitor) -> Result<(), Error> {
        self.list(prefix).await.map(|listed| listed.iter().for_each(|object| visit(&object.path)))
    }
    /// Deletes those of `paths` that exist. An error for one does not stop the others.
    async fn delete(&self, paths: &[String]) -> Result<(), Error>;
    /// How many buckets its objects are spread over. Each can fail by itself.
    fn stripe_count(&self) -> usize {
        1
    }
    /// The least time that it wants between two writes of one object.
    fn write_interval(&self) -> Duration {
        Duration::ZERO
    }
}
