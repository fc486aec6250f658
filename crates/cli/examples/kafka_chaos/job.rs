//! A job whose state follows from its input position, so that it can check every answer itself.
//! A changelog would be no judge: it agrees with an input that was counted twice.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, SystemTime};

use fastrand::Rng;
use parking_lot::Mutex;
use tidemark_client::{Client, Config, Error, Range, Store, StoreSpec, Task, TaskId, Timestamp};
use tidemark_kafka::{KafkaConfig, KafkaLog};
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::count;

pub const JOB: &str = "job";
/// In the order in which a task opens them.
pub const STORES: [&str; 2] = ["accounts", "queue"];
const ACCOUNTS: usize = 0;
const QUEUE: usize = 1;
const ACCOUNT_KEYS: u64 = 20_000;
/// This often the queue loses nearly all its rows, so that its head is behind ever more deletes.
const DRAIN_EVERY: u64 = 5000;
const MOST_INPUTS_PER_COMMIT: u64 = 200;
const BETWEEN_COMMITS: Duration = Duration::from_millis(50);
/// Far less than the state, so that most reads go to a node.
const CACHE_BYTES: u64 = 128 << 10;
/// The one `Corrupt` error that a fault may cause: see docs/reference/rust-client.md.
const SLOW_REPLAY: &str = "has taken longer than its log keeps deletes";

#[derive(Clone, Copy, Debug)]
enum Call {
    Get(usize, u64),
    Head(usize, usize),
    Write(usize, u64, Option<u64>),
}

/// The stores as they must be after the first `position` inputs.
#[derive(Default)]
struct Model {
    position: u64,
    rows: [BTreeMap<u64, u64>; STORES.len()],
}

impl Model {
    /// The calls for the next input. It pays into an account or closes it, and joins the queue.
    fn next_calls(&self, seed: u64) -> Vec<Call> {
        let mut rng = Rng::with_seed(seed ^ self.position.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let (account, amount) = (rng.u64(..ACCOUNT_KEYS), rng.u64(..1 << 32));
        let sum = self.rows[ACCOUNTS].get(&account).unwrap_or(&0) + amount;
        let mut calls = vec![
            Call::Write(ACCOUNTS, account, (rng.u8(..3) > 0).then_some(sum)),
            Call::Write(QUEUE, self.position, Some(amount)),
        ];
        match rng.u8(..50) {
            0 => calls.insert(0, Call::Head(QUEUE, 3)),
            1..10 => calls.insert(0, Call::Get(ACCOUNTS, account)),
            _ => {}
        }
        if self.position.is_multiple_of(DRAIN_EVERY) {
            let old = self.rows[QUEUE].keys().rev().skip(10);
            calls.extend(old.map(|&key| Call::Write(QUEUE, key, None)));
        }
        calls
    }

    /// Returns the rows that the call must find.
    fn make(&mut self, call: Call) -> Vec<(u64, u64)> {
        let copy = |(&key, &value): (&u64, &u64)| (key, value);
        match call {
            Call::Get(store, key) => return self.rows[store].range(key..=key).map(copy).collect(),
            Call::Head(store, limit) => {
                return self.rows[store].iter().take(limit).map(copy).collect();
            }
            Call::Write(store, key, Some(value)) => self.rows[store].insert(key, value),
            Call::Write(store, key, None) => self.rows[store].remove(&key),
        };
        Vec::new()
    }
}

/// How an owner's time ends.
#[derive(Clone, Copy, Debug)]
pub enum Ending {
    /// It makes all its commits durable first.
    Leave,
    /// It is dropped with a transaction open.
    Crash,
    /// It sleeps with a transaction open while another opens the task, and then goes on.
    Zombie(Duration),
}

/// One task, through all its owners.
pub struct Worker {
    pub index: u32,
    pub seed: u64,
    pub nodes: Vec<String>,
    pub brokers: String,
    /// What the nemesis wants of the owner.
    pub ending: Mutex<Option<Ending>>,
    /// The inputs of each commit that was confirmed, as the first one and the position after it.
    pub confirmed: Mutex<BTreeMap<u64, u64>>,
    /// The highest position that a commit was begun with.
    pub tried: AtomicU64,
}

impl Worker {
    pub fn saved(&self) -> u64 {
        self.confirmed.lock().last_key_value().map_or(0, |(_, &position)| position)
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            if let Err(error) = self.clone().own().await {
                self.allow(&error);
                sleep(Duration::from_millis(200)).await;
            }
        }
    }

    /// Only the errors that ask for another open are allowed.
    fn allow(&self, error: &Error) {
        tracing::info!(task = self.index, "{error}");
        match error {
            Error::Fenced(_) => count("errors: fenced", 1),
            Error::Reopen(_) | Error::Retry(_) => count("errors: open or try again", 1),
            Error::Corrupt(why) if why.contains(SLOW_REPLAY) => count("errors: slow replay", 1),
            _ => panic!("task {}: {error}", self.index),
        }
    }

    async fn own(self: Arc<Self>) -> Result<(), Error> {
        let mut owner = Owner::open(self.clone()).await?;
        loop {
            owner.process().await?;
            let ending = self.ending.lock().take();
            match ending {
                None => owner.commit().await?,
                Some(Ending::Crash) => return Ok(()),
                Some(Ending::Leave) => {
                    owner.commit().await?;
                    return owner.task.flush().await;
                }
                Some(Ending::Zombie(pause)) => {
                    tokio::spawn(async move { self.allow(&owner.wake_after(pause).await) });
                    return Ok(());
                }
            }
        }
    }
}

struct Owner {
    worker: Arc<Worker>,
    task: Task,
    model: Model,
    committed: u64,
}

impl Owner {
    /// With clients of its own, as in another process. Checks the position, and all the rows.
    async fn open(worker: Arc<Worker>) -> Result<Self, Error> {
        let client = Client::new(Config { cache_bytes: CACHE_BYTES, ..Config::new(&worker.nodes) });
        let log = Arc::new(KafkaLog::new(KafkaConfig::new(&worker.brokers))?);
        let (index, saved) = (worker.index, worker.saved());
        let task = client.open(TaskId::new(JOB, index)?, log, &STORES.map(StoreSpec::new)).await?;
        let (position, possible) =
            (task.position().unwrap_or(0), saved..=worker.tried.load(SeqCst));
        assert!(possible.contains(&position), "task {index} is at {position}, not {possible:?}");
        let mut model = Model::default();
        block_in_place(|| {
            while model.position < position {
                model.next_calls(worker.seed).into_iter().for_each(|call| drop(model.make(call)));
                model.position += 1;
            }
        });
        let mut owner = Self { worker, task, model, committed: position };
        for store in 0..STORES.len() {
            owner.make(Call::Head(store, usize::MAX)).await?;
        }
        count("opens", 1);
        Ok(owner)
    }

    async fn process(&mut self) -> Result<(), Error> {
        sleep(BETWEEN_COMMITS).await;
        for _ in 0..fastrand::u64(1..=MOST_INPUTS_PER_COMMIT) {
            for call in self.model.next_calls(self.worker.seed) {
                self.make(call).await?;
            }
            self.model.position += 1;
        }
        Ok(())
    }

    async fn commit(&mut self) -> Result<(), Error> {
        let (first, position, index) = (self.committed, self.model.position, self.worker.index);
        self.worker.tried.fetch_max(position, SeqCst);
        self.task.commit(position).await?;
        let mut confirmed = self.worker.confirmed.lock();
        let other = confirmed.range(..position).next_back().filter(|&(_, &end)| end > first);
        assert!(other.is_none(), "task {index} committed {first} to {position}, and {other:?}");
        confirmed.insert(first, position);
        self.committed = position;
        count("commits", 1);
        Ok(())
    }

    /// Goes on until it gets an error.
    async fn wake_after(mut self, pause: Duration) -> Error {
        sleep(pause).await;
        loop {
            if let Err(error) = self.process().await {
                return error;
            }
            if let Err(error) = self.commit().await {
                return error;
            }
        }
    }

    async fn make(&mut self, call: Call) -> Result<(), Error> {
        let now = Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
        let mut got = Vec::new();
        match call {
            Call::Get(store, key) => {
                let value = self.task.get(Store(store), &key.to_be_bytes()).await?;
                got.extend(value.map(|value| (key, number(&value))));
            }
            Call::Head(store, limit) => {
                let rows = self.task.range(Store(store), Range::all().limit(limit)).await?;
                got.extend(rows.iter().map(|row| (number(&row.key), number(&row.value))));
            }
            Call::Write(store, key, Some(value)) => {
                self.task.put(Store(store), &key.to_be_bytes(), &value.to_be_bytes(), now)?
            }
            Call::Write(store, key, None) => {
                self.task.delete(Store(store), &key.to_be_bytes(), now)?
            }
        }
        let (due, index, position) =
            (self.model.make(call), self.worker.index, self.model.position);
        if let Some(at) = (0..got.len().max(due.len())).find(|&at| got.get(at) != due.get(at)) {
            let (got, due) = (got.get(at), due.get(at));
            panic!("task {index} at {position}: row {at} of {call:?} is {got:?}, not {due:?}");
        }
        count(if matches!(call, Call::Write(..)) { "writes" } else { "reads" }, 1);
        Ok(())
    }
}

fn number(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(bytes.try_into().expect("keys and values have 8 bytes"))
}
