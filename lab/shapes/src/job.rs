//! Runs a batch of records against any state, and hashes and times what they read.

use std::ops::Range;
use std::time::Instant;

use anyhow::Result;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::constants::{TIMED_BYTES, TIMED_ROWS};
use crate::input::{Operation, random};
use crate::{Input, Key, Read, Value};

/// One task's stores, each known by its index in the workload.
#[expect(async_fn_in_trait, reason = "a worker has one thread")]
pub trait State {
    /// Says that these reads are coming.
    fn prefetch<'a>(&mut self, _reads: impl Iterator<Item = (usize, &'a Read)>) {}

    /// Gives `answer` each row that is found, in the order asked for. Says whether that took a node.
    async fn read(&mut self, store: usize, read: &Read, answer: &mut Answer) -> Result<bool>;

    /// Writes a row, or deletes it.
    fn write(&mut self, store: usize, key: Key, value: Option<Value>, time_ms: u64) -> Result<()>;
}

/// A state whose writes go to a log.
#[expect(async_fn_in_trait, reason = "a worker has one thread")]
pub trait Transactional: State {
    /// Starts to commit. The future ends when the log has confirmed that.
    async fn commit(
        &mut self,
        position: u64,
    ) -> Result<impl Future<Output = Result<()>> + 'static + use<Self>>;

    /// Discards the writes since the last commit.
    async fn abort(&mut self) -> Result<()>;

    /// Waits until all that is committed is in files.
    async fn flush(&mut self) -> Result<()>;
}

/// Takes in the rows of one read.
#[derive(Debug, Default)]
pub struct Answer {
    /// Of every key and value, in order.
    pub hash: u64,
    /// How many.
    pub rows: u64,
    bytes: u64,
    /// When it reached [`TIMED_ROWS`] or [`TIMED_BYTES`].
    timed_until: Option<Instant>,
    /// Only if they are to be deleted.
    keys: Option<Vec<Key>>,
}

impl Answer {
    /// Takes the next row.
    pub fn row(&mut self, key: &[u8], value: &[u8]) {
        self.hash = xxh3_64_with_seed(value, 0) ^ xxh3_64_with_seed(key, random(self.hash, 0));
        self.rows += 1;
        self.bytes += (key.len() + value.len()) as u64;
        if self.rows >= TIMED_ROWS || self.bytes >= TIMED_BYTES {
            self.timed_until.get_or_insert_with(Instant::now);
        }
        if let Some(keys) = &mut self.keys {
            keys.push(Key::from_bytes(key));
        }
    }
}

/// When one read was answered.
#[derive(Clone, Copy, Debug)]
pub struct ReadTiming {
    /// Its record.
    pub position: u64,
    /// The end of the read that it depends on.
    pub after: Option<Instant>,
    /// Its end, or that of its timed part.
    pub answered: Instant,
    /// It needed a node's answer, prefetched or not.
    pub reached_node: bool,
}

/// What consecutive records read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    /// The records.
    pub positions: Range<u64>,
    /// For each store, a hash of all answers.
    pub hashes: Vec<u64>,
}

/// Takes the records through one store after another, as a pipeline of operators does. In each
/// store they run one by one and see all earlier writes, so how they are batched changes no answer.
pub async fn process(
    input: &Input,
    state: &mut impl State,
    positions: Range<u64>,
    timings: &mut Vec<ReadTiming>,
) -> Result<Batch> {
    let (stores, first) = (&input.workload.stores, positions.start);
    let plan_early = |store: usize| match stores[store].is_dependent() {
        true => Vec::new(),
        false => input.plan(store, positions.clone(), |_| 0),
    };
    let plans: Vec<_> = (0..stores.len()).map(plan_early).collect();
    state.prefetch(plans.iter().enumerate().flat_map(|(store, plan)| to_prefetch(store, plan)));
    // For each record, the hash of its last answer and when that came.
    let mut found = vec![(0, None); positions.clone().count()];
    let mut hashes = vec![0; stores.len()];
    for (store, mut plan) in plans.into_iter().enumerate() {
        let is_dependent = stores[store].is_dependent();
        if is_dependent {
            plan = input.plan(store, positions.clone(), |at| found[(at - first) as usize].0);
            state.prefetch(to_prefetch(store, &plan));
        }
        for (position, operation) in plan {
            let time_ms = input.time_ms(position);
            match operation {
                Operation::Put(key, value) => state.write(store, key, Some(value), time_ms)?,
                Operation::Delete(key) => state.write(store, key, None, time_ms)?,
                Operation::Read { read, delete_found, .. } => {
                    let mut answer =
                        Answer { keys: delete_found.then(Vec::new), ..Answer::default() };
                    let reached_node = state.read(store, &read, &mut answer).await?;
                    let (now, last) = (Instant::now(), &mut found[(position - first) as usize]);
                    let (after, answered) =
                        (last.1.filter(|_| is_dependent), answer.timed_until.unwrap_or(now));
                    timings.push(ReadTiming { position, after, answered, reached_node });
                    // An empty answer names no entity, so the record's position does.
                    *last = (if answer.rows == 0 { position } else { answer.hash }, Some(now));
                    hashes[store] = random(hashes[store], answer.hash);
                    for key in answer.keys.into_iter().flatten() {
                        state.write(store, key, None, time_ms)?;
                    }
                }
            }
        }
    }
    Ok(Batch { positions, hashes })
}

fn to_prefetch(store: usize, plan: &[(u64, Operation)]) -> impl Iterator<Item = (usize, &Read)> {
    plan.iter().filter_map(move |(_, operation)| match operation {
        Operation::Read { read, prefetch: true, .. } => Some((store, read)),
        _ => None,
    })
}
