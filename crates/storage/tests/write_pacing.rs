//! Writes to storage that takes one write a second to an object.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tidemark_storage::{Bucket, Condition, Error, Listed, Object, Storage, Tag};

const INTERVAL: Duration = Duration::from_millis(1100);

/// Notes when each write comes, and refuses those of the object `busy`.
struct Limited(Env, Mutex<Vec<Instant>>);

#[async_trait]
impl Bucket for Limited {
    async fn put(&self, path: &str, _: Bytes, _: Condition<'_>) -> Result<Tag, Error> {
        self.1.lock().push(self.0.now());
        if path == "busy" { Err(Error::Unavailable("429".into())) } else { Ok(Tag::default()) }
    }

    async fn get(&self, _: &str, _: Option<&Tag>) -> Result<Object, Error> {
        Err(Error::NotFound)
    }

    async fn get_range(&self, _: &str, _: Range<u64>) -> Result<Bytes, Error> {
        Err(Error::NotFound)
    }

    async fn list(&self, _: &str) -> Result<Vec<Listed>, Error> {
        Ok(Vec::new())
    }

    async fn delete(&self, _: &[String]) -> Result<(), Error> {
        Ok(())
    }

    fn write_interval(&self) -> Duration {
        INTERVAL
    }
}

/// The times between the writes that `work` makes.
async fn gaps(work: impl AsyncFnOnce(&Env, Storage)) -> Vec<Duration> {
    let env = Env::seeded(1);
    let bucket = Arc::new(Limited(env.clone(), Mutex::default()));
    work(
        &env,
        Storage::new(env.clone(), bucket.clone()).metered(|_| None, ["manifests", "spares"]).0,
    )
    .await;
    bucket.1.lock().windows(2).map(|pair| pair[1] - pair[0]).collect()
}

#[tokio::test(start_paused = true)]
async fn writes_of_one_object_and_their_retries_are_over_a_second_apart() {
    let gaps = gaps(async |_, storage| {
        let bulk = storage.with_limiter();
        let both = join(storage.swap("busy", None, "a".into()), bulk.put("busy", "b".into()));
        assert!(matches!(both.await, (Err(_), Err(_))));
    });
    assert_eq!(gaps.await, [INTERVAL; 7]);
}

#[tokio::test(start_paused = true)]
async fn neither_another_object_nor_an_abandoned_write_delays_a_write() {
    let gaps = gaps(async |env, storage| {
        let write = |path| storage.swap(path, None, "a".into());
        assert!(join_all(["a", "b"].map(write)).await.iter().all(Result::is_ok));
        env.timeout(INTERVAL / 2, write("a")).await.unwrap_err();
        write("a").await.unwrap();
    });
    assert_eq!(gaps.await, [Duration::ZERO, INTERVAL]);
}
