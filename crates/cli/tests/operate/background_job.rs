//! A job that keeps counting payments, and checks every answer. Any error fails the test.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::join_all;
use tidemark_client::{Client, Config, PartitionId, Range, Store, Task, Timestamp};
use tokio::task::JoinHandle;

use crate::{CARD, TIMEOUT, World, eventually};

pub const JOB: &str = "fraud";
const STORE: &str = "cards";
const CARDS: u64 = 64;

pub struct Load {
    stopping: Arc<AtomicBool>,
    /// Each task, and how many payments it has committed.
    tasks: Vec<(JoinHandle<()>, Arc<AtomicU64>)>,
}

pub fn key(card: u64) -> Bytes {
    format!("{CARD}-{card:03}").into()
}

/// What the card's row holds once `payments` are committed.
fn row(card: u64, payments: u64) -> Option<Bytes> {
    let count = payments.saturating_sub(card).div_ceil(CARDS);
    (count > 0).then(|| format!("{CARD} has paid {count} times").into())
}

impl Load {
    /// With no cache, so that reads reach the nodes.
    pub async fn start(world: &World, tasks: u32, config: Config) -> Self {
        let (client, stopping) = (Client::new(Config { cache_bytes: 0, ..config }), Arc::default());
        let start = async |index| {
            let (task, paid) = (world.open(&client, JOB, index, &[STORE]).await, Arc::default());
            let id = PartitionId::new(JOB, STORE, index).unwrap();
            let work = pay(client.clone(), id, task, Arc::clone(&paid), Arc::clone(&stopping));
            (tokio::spawn(work), paid)
        };
        let tasks = join_all((0..tasks).map(start)).await;
        Self { stopping, tasks }
    }

    /// Waits until every task has committed some more.
    pub async fn progress(&self) {
        for (task, paid) in &self.tasks {
            let goal = paid.load(SeqCst) + 20;
            eventually("the task goes on", async || {
                assert!(!task.is_finished(), "a task has failed");
                if paid.load(SeqCst) >= goal { Ok(()) } else { Err(paid) }
            })
            .await;
        }
    }

    pub async fn stop(self) {
        self.progress().await;
        self.stopping.store(true, SeqCst);
        for (task, _) in self.tasks {
            task.await.unwrap();
        }
    }
}

async fn pay(
    client: Client,
    id: PartitionId,
    mut task: Task,
    paid: Arc<AtomicU64>,
    stopping: Arc<AtomicBool>,
) {
    let mut payments = 0;
    while !stopping.load(SeqCst) {
        let card = payments % CARDS;
        assert_eq!(task.get(Store(0), &key(card)).await.unwrap(), row(card, payments));
        assert_eq!(task.get(Store(0), &key(CARDS + card)).await.unwrap(), None);
        payments += 1;
        task.put(Store(0), &key(card), &row(card, payments).unwrap(), Timestamp::ZERO).unwrap();
        task.commit(payments).await.unwrap();
        paid.store(payments, SeqCst);
        // Only now and then, since an external reader waits out an outage, and the task need not.
        if payments % 1000 == 10 || stopping.load(SeqCst) {
            let reader = client.reader(id.clone(), task.offsets(Store(0)).committed, TIMEOUT);
            let rows = reader.scan(Range::all()).await.unwrap().value;
            let values: Vec<_> = rows.map_ok(|row| row.value).try_collect().await.unwrap();
            assert_eq!(values, Vec::from_iter((0..CARDS).filter_map(|card| row(card, payments))));
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
