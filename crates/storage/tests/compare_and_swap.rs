//! Compare-and-swap and the probe, against buckets that misbehave.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tidemark_storage::{
    Bucket, Cloud, Condition, Error, Listed, Object, ProbeError, Storage, Swap, Tag,
};

enum Flaw {
    None,
    LosesFirstAnswer(AtomicBool),
    IgnoresIfMatch,
    IgnoresIfNoneMatch,
    /// Each PUT and GET takes 2 s.
    IsSlow(Env),
    /// PUTs hang until that time. For 2 s after it they conflict with no rival.
    ConflictsAfterAHang(Env, Instant),
    /// As GCS does for each object. It has the time from which the next write is taken.
    TakesOneWriteASecond(Env, Mutex<Instant>),
}

struct Flawed(Cloud, Flaw);

#[async_trait]
impl Bucket for Flawed {
    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        if let Flaw::ConflictsAfterAHang(env, until) = &self.1 {
            env.sleep_until(*until).await;
            if env.now() < *until + Duration::from_secs(2) {
                return Err(Error::ConditionFailed);
            }
        }
        let condition = match (&self.1, condition) {
            (Flaw::IgnoresIfMatch, Condition::Is(_)) => Condition::None,
            (Flaw::IgnoresIfNoneMatch, Condition::Absent) => Condition::None,
            _ => condition,
        };
        match &self.1 {
            Flaw::IsSlow(env) => env.sleep(Duration::from_secs(2)).await,
            Flaw::TakesOneWriteASecond(env, next) if env.now() < *next.lock() => {
                return Err(Error::Unavailable("429 Too Many Requests".into()));
            }
            _ => {}
        }
        let answer = self.0.put(path, bytes, condition).await;
        match &self.1 {
            Flaw::TakesOneWriteASecond(env, next) if answer.is_ok() => {
                *next.lock() = env.now() + Duration::from_secs(1);
                answer
            }
            Flaw::LosesFirstAnswer(lost) if !lost.swap(true, Ordering::SeqCst) => {
                Err(Error::Unavailable("lost".into()))
            }
            _ => answer,
        }
    }

    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        if let Flaw::IsSlow(env) = &self.1 {
            env.sleep(Duration::from_secs(2)).await;
        }
        self.0.get(path, unless).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.0.get_range(path, range).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        self.0.list(prefix).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.0.delete(paths).await
    }
}

fn storage(flaw: Flaw) -> Storage {
    let env = Env::seeded(1);
    Storage::new(env.clone(), Arc::new(Flawed(Cloud::in_memory(env), flaw)))
}

#[tokio::test(start_paused = true)]
async fn a_swap_whose_answer_was_lost_is_still_won() {
    let storage = storage(Flaw::LosesFirstAnswer(AtomicBool::new(false)));
    let swap = storage.swap("a", None, "mine".into()).await.unwrap();
    assert_eq!(swap, Swap::Won(storage.get("a").await.unwrap().tag));
}

#[tokio::test(start_paused = true)]
async fn a_lost_swap_shows_the_winner() {
    let storage = storage(Flaw::None);
    storage.swap("a", None, "theirs".into()).await.unwrap();
    let swap = storage.swap("a", None, "mine".into()).await.unwrap();
    assert_eq!(swap, Swap::Lost(Some(storage.get("a").await.unwrap())));
}

#[tokio::test(start_paused = true)]
async fn a_range_beyond_the_end_is_short_and_no_outage() {
    let storage = storage(Flaw::None);
    storage.put("a", "12345".into()).await.unwrap();
    assert_eq!(storage.get_range("a", 3..9, async || true).await.unwrap(), "45");
    assert_eq!(storage.get_range("a", 7..9, async || true).await.unwrap(), "");
}

#[tokio::test(start_paused = true)]
async fn the_probe_accepts_only_storage_that_honours_both_conditions() {
    let sound = storage(Flaw::None);
    assert_eq!(sound.probe().await, Ok(()));
    assert_eq!(sound.list("probes").await.unwrap(), []);
    for flaw in [Flaw::IgnoresIfMatch, Flaw::IgnoresIfNoneMatch] {
        assert!(matches!(storage(flaw).probe().await, Err(ProbeError::Unsafe(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_conflict_is_read_back_and_the_probe_passes_when_each_request_takes_2_s() {
    let storage = storage(Flaw::IsSlow(Env::seeded(1)));
    for _ in 0..2 {
        assert!(matches!(storage.swap("object", None, "bytes".into()).await, Ok(Swap::Won(_))));
    }
    assert_eq!(storage.probe().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn the_probe_passes_on_a_bucket_that_takes_one_write_a_second() {
    let flaw = Flaw::TakesOneWriteASecond(Env::seeded(1), Mutex::default());
    assert_eq!(storage(flaw).probe().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn conflicts_at_the_end_of_an_outage_are_no_verdict_on_the_storage() {
    for seconds in 1..30 {
        let env = Env::seeded(1);
        let flaw = Flaw::ConflictsAfterAHang(env.clone(), env.now() + Duration::from_secs(seconds));
        assert_ne!(storage(flaw).probe().await, Err(ProbeError::NoSwaps), "after {seconds} s");
    }
}
