//! Object storage as Tidemark needs it: deadlines, retries and compare-and-swap.
//!
//! A [`Bucket`] makes single attempts. [`Storage`] is what the rest of the store uses.
//!
//! The buckets are a `cloud`, several of those `striped`, and a `metrics` around either. A node starts
//! with a `conditional_write_probe` of its storage, and the `circuit_breaker` holds requests back while that is away. A cloud's
//! `credential_refresh` are refreshed in the background, and may come from an AWS `aws_profile`.

mod aws_profile;
mod bucket;
mod circuit_breaker;
mod cloud;
mod conditional_write_probe;
mod credential_refresh;
mod metrics;
mod striped;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tidemark_env::{Backoff, Env};

pub use crate::bucket::{Bucket, Condition, Error, Listed, Object, Tag};
use crate::circuit_breaker::CircuitBreaker;
pub use crate::cloud::{Cloud, OpenError};
pub use crate::conditional_write_probe::ProbeError;
pub use crate::metrics::{MeteredBucket, Requests};
pub use crate::striped::Striped;

/// An attempt is given up after this long, plus its size at [`SLOWEST_BYTES_PER_S`].
const ATTEMPT_LIMIT: Duration = Duration::from_secs(3);
const SLOWEST_BYTES_PER_S: f64 = 2e6;
/// Whole objects and listings have no known size; they are taken to be this large.
const UNKNOWN_SIZE_BYTES: u64 = 4 << 20;
const ATTEMPTS: u32 = 4;

/// A bucket with a deadline on every request. [`Error::Unavailable`] comes only after a few
/// attempts; callers that must succeed go on trying.
#[derive(Clone)]
pub struct Storage {
    env: Env,
    bucket: Arc<dyn Bucket>,
    breaker: Arc<CircuitBreaker>,
    uses_breaker: bool,
}

/// What an attempt moves.
#[derive(Clone, Copy)]
enum Load {
    Read(u64),
    Write(u64),
}

/// How a compare-and-swap ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Swap {
    /// The object now holds our bytes, under this tag.
    Won(Tag),
    /// The object holds this instead, or is gone. Our write may have landed before it, but cannot
    /// land after it.
    Lost(Option<Object>),
}

impl Storage {
    /// Wraps a bucket.
    pub fn new(env: Env, bucket: Arc<dyn Bucket>) -> Self {
        Self { env, bucket, breaker: Arc::new(CircuitBreaker::new()), uses_breaker: false }
    }

    /// The same storage, for work that comes in thousands. While storage is away only a few of its
    /// attempts are sent, and the others wait until any request has an answer.
    pub fn with_circuit_breaker(&self) -> Self {
        Self { uses_breaker: true, ..self.clone() }
    }

    /// A whole object.
    pub async fn get(&self, path: &str) -> Result<Object, Error> {
        self.retry(Load::Read(UNKNOWN_SIZE_BYTES), || self.bucket.get(path, None)).await
    }

    /// A whole object, unless it still has the tag `known`.
    pub async fn get_if_changed(&self, path: &str, known: &Tag) -> Result<Option<Object>, Error> {
        match self
            .retry(Load::Read(UNKNOWN_SIZE_BYTES), || self.bucket.get(path, Some(known)))
            .await
        {
            Err(Error::ConditionFailed) => Ok(None),
            other => other.map(Some),
        }
    }

    /// Part of an object. Shorter than asked for if the object ends first. Each attempt but the
    /// first waits for `turn`, and is not made if that gives false.
    pub async fn get_range<F: Future<Output = bool>>(
        &self,
        path: &str,
        range: Range<u64>,
        turn: impl Fn() -> F,
    ) -> Result<Bytes, Error> {
        let load = Load::Read(range.end.saturating_sub(range.start));
        self.retry_in_turn(load, || self.bucket.get_range(path, range.clone()), turn).await
    }

    /// Writes an object whose name is never used for other bytes. Gives the number of attempts that
    /// it took: all but the last may yet land, even after the object has been deleted.
    pub async fn put(&self, path: &str, bytes: Bytes) -> Result<u32, Error> {
        let attempts = AtomicU32::new(0);
        let attempt = || {
            attempts.fetch_add(1, Relaxed);
            self.bucket.put(path, bytes.clone(), Condition::None)
        };
        self.retry(Load::Write(bytes.len() as u64), attempt).await?;
        Ok(attempts.into_inner())
    }

    /// Replaces the object that has the tag `expected`, or creates it if that is `None`.
    ///
    /// A write whose answer was lost looks like a conflict when it is tried again, so every
    /// conflict is read back. For that to tell, `bytes` must differ from every other write to
    /// `path`, past or rival. After an error the write may still land at any time: call again with
    /// the same arguments to find out.
    pub async fn swap(
        &self,
        path: &str,
        expected: Option<&Tag>,
        bytes: Bytes,
    ) -> Result<Swap, Error> {
        let condition = expected.map_or(Condition::Absent, Condition::Is);
        let attempt = || async {
            match self.bucket.put(path, bytes.clone(), condition).await {
                Err(Error::ConditionFailed | Error::NotFound) => {}
                other => return other.map(Swap::Won),
            }
            let found = match self.bucket.get(path, None).await {
                Err(Error::NotFound) => None,
                other => Some(other?),
            };
            match found {
                Some(object) if object.bytes == bytes => Ok(Swap::Won(object.tag)),
                // S3 reports a conflict with a rival write that may itself go on to fail.
                _ if found.as_ref().map(|object| &object.tag) == expected => {
                    Err(Error::Unavailable("a conditional write conflicted with another".into()))
                }
                _ => Ok(Swap::Lost(found)),
            }
        };
        self.retry(Load::Write(bytes.len() as u64), attempt).await
    }

    /// Every object under the folder `prefix`, at any depth, in order.
    pub async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        self.retry(Load::Read(UNKNOWN_SIZE_BYTES * 8), || self.bucket.list(prefix)).await
    }

    /// Deletes objects. One that is gone already is no error.
    pub async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.retry(Load::Write(UNKNOWN_SIZE_BYTES), || self.bucket.delete(paths)).await
    }

    /// As [`Storage::delete`] in one attempt, for a caller that has retries of its own.
    pub async fn delete_once(&self, paths: &[String]) -> Result<(), Error> {
        self.attempt(Load::Write(UNKNOWN_SIZE_BYTES), || self.bucket.delete(paths)).await
    }

    async fn retry<T, F>(&self, load: Load, attempt: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        self.retry_in_turn(load, attempt, || std::future::ready(true)).await
    }

    async fn retry_in_turn<T, F, G>(
        &self,
        load: Load,
        attempt: impl Fn() -> F,
        turn: impl Fn() -> G,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
        G: Future<Output = bool>,
    {
        let mut backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(1));
        let mut attempts_left = ATTEMPTS;
        loop {
            let result = self.attempt(load, &attempt).await;
            attempts_left -= 1;
            if attempts_left == 0 || !matches!(result, Err(Error::Unavailable(_))) {
                return result;
            }
            backoff.wait(&self.env).await;
            if !turn().await {
                return result;
            }
        }
    }

    async fn attempt<T, F>(&self, load: Load, attempt: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (Load::Read(size_bytes) | Load::Write(size_bytes)) = load;
        let limit =
            ATTEMPT_LIMIT + Duration::from_secs_f64(size_bytes as f64 / SLOWEST_BYTES_PER_S);
        let timed_out = |_| Error::Unavailable(format!("no answer in {limit:.0?}"));
        let _place = if self.uses_breaker {
            let pass = self.breaker.pass(matches!(load, Load::Write(_)));
            self.env.timeout(limit, pass).await.map_err(timed_out)?
        } else {
            None
        };
        let result = self.env.timeout(limit, attempt()).await.map_err(timed_out).flatten();
        self.breaker.note(!matches!(result, Err(Error::Unavailable(_))));
        result
    }
}
