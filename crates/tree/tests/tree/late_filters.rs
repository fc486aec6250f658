//! Another thread may load a filter at any moment of a merge. Here it does so as the merge starts an SST.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidemark_env::{Env, Instant, Platform, Pool};
use tidemark_protocol::{Incarnation, PartitionId, Record, RecordsBuilder, Timestamp};
use tidemark_storage::{Bucket, Cloud, Condition, Error, Listed, Object, Storage, Tag};
use tidemark_tree::{Config, Forest, PartitionMeta, Writer};
use tokio::sync::watch;

/// The real machine, but the thread that next draws a random number first runs `interruption`.
struct Interrupted {
    env: Env,
    interruption: Mutex<Option<Box<dyn FnOnce() + Send>>>,
}

impl Platform for Interrupted {
    fn now(&self) -> Instant {
        self.env.now()
    }

    fn wall_clock_ms(&self) -> u64 {
        self.env.wall_clock_ms()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(self.env.sleep(duration))
    }

    fn spawn(&self, _: Pool, task: BoxFuture<'static, ()>) {
        self.env.detach_on(Pool::Flush, task);
    }

    fn random(&self) -> u64 {
        let interruption = self.interruption.lock().take();
        interruption.into_iter().for_each(|run| tokio::task::block_in_place(run));
        self.env.random()
    }
}

/// Holds back the GETs of one file.
struct Gated {
    cloud: Cloud,
    held: watch::Sender<String>,
}

#[async_trait]
impl Bucket for Gated {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        self.cloud.get(path, unless).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.held.subscribe().wait_for(|held| held != path).await.map(drop).unwrap();
        self.cloud.get_range(path, range).await
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        self.cloud.put(path, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        self.cloud.list(prefix).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.cloud.delete(paths).await
    }
}

async fn publish(writer: &Writer, keys: impl Iterator<Item = u64>, is_delete: bool) {
    let mut records = RecordsBuilder::default();
    for key in keys {
        let value = fastrand::Rng::with_seed(key).u128(..).to_le_bytes();
        let value = (!is_delete).then_some(&value[..]);
        records
            .push(Record { key: &key.to_be_bytes(), value, timestamp: Timestamp::ZERO })
            .unwrap();
    }
    let meta = PartitionMeta { incarnation: Incarnation(1), ..PartitionMeta::default() };
    writer.publish(vec![writer.batch(records.finish(), Timestamp::ZERO)], meta).await.unwrap();
}

/// A new primary flushes deletes of absent keys while it still loads the filter of its oldest run.
#[tokio::test]
async fn a_filter_may_arrive_in_a_merge() {
    let platform = Arc::new(Interrupted { env: Env::system(), interruption: Mutex::default() });
    let env = Env::new(platform.clone());
    let cloud = Cloud::in_memory(env.clone());
    let bucket = Arc::new(Gated { cloud, held: watch::Sender::default() });
    let claim = async || {
        let storage = Storage::new(env.clone(), bucket.clone());
        let forest = Forest::new(env.clone(), storage, None, Config::default());
        let tree = forest.tree(PartitionId::new("job", "store", 0).unwrap());
        tree.claim(&|| true).await.unwrap()
    };
    let first = claim().await;
    publish(&first, (0..20_000).map(|it| 2 * it), false).await;
    bucket.held.send_replace(first.view().unwrap().files().next().unwrap().into());
    drop(first);

    let writer = claim().await;
    for run in 1..8 {
        publish(&writer, [2 * run + 1].into_iter(), true).await;
    }
    assert_eq!(writer.view().unwrap().runs(), 8);
    env.sleep(Duration::from_millis(100)).await;
    #[expect(clippy::disallowed_methods, reason = "it holds the thread of the merge")]
    let load_filter = move || {
        bucket.held.send_replace(String::new());
        std::thread::sleep(Duration::from_millis(500));
    };
    *platform.interruption.lock() = Some(Box::new(load_filter));
    let merged = env.timeout(Duration::from_secs(120), publish(&writer, [101].into_iter(), true));
    assert!(merged.await.is_ok(), "the flush has panicked, which aborts a node");
    assert!(writer.view().unwrap().runs() <= 8);
}
