//! Records what can be seen from outside the tasks: the log, external reads, offsets and crashes.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use fastrand::Rng;
use futures::TryStreamExt;
use futures::future::{join, join_all};
use tidemark_checker::{Event, Key, Micros, NodeCall, Promise, Query};
use tidemark_client::{Error, KeyRange, LogError, Offset};
use tidemark_log::Span;
use tidemark_protocol::MAX_READS_PER_REQUEST;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::constants::{FOLLOW_BYTES, FOLLOW_EVERY, READ_EVERY, READ_WAIT};
use crate::family::{self, FAMILY};
use crate::row_encoding::{self, EVERYTHING, STORES};
use crate::run_context::RunContext;
use crate::stream_keys::{self, EVENTS};
use crate::target_locks::Target;
use crate::{Workload, large_state};

/// A node's metric, and what the report calls a second in which it rose.
const CACHE_COUNTERS: [(&str, &str); 11] = [
    ("row_hits", "node_seconds_with_row_cache_hits"),
    ("disk_hits", "node_seconds_with_disk_hits"),
    ("hot_sets_saved", "node_seconds_with_a_hot_set_saved"),
    ("hot_sets_loaded", "node_seconds_with_a_hot_set_loaded"),
    ("hedged_gets", "node_seconds_with_a_hedged_get"),
    ("index_filter_evictions", "node_seconds_with_filters_evicted"),
    ("standbys_without_disk_cache", "node_seconds_with_a_standby_without_disk_cache"),
    ("disk_pressure_compactions", "node_seconds_with_a_disk_pressure_compaction"),
    ("compaction_stages", "node_seconds_with_a_compaction_half_done"),
    ("overlapped_flushes", "node_seconds_with_a_flush_beside_another"),
    ("late_probes", "node_seconds_with_a_slow_primary"),
];

/// Copies the committed log into the history.
pub(crate) struct Follower<'a> {
    context: &'a RunContext,
    /// Each partition, and how far it has been recorded.
    cursors: Vec<(u32, usize, Mutex<Offset>)>,
}

impl<'a> Follower<'a> {
    pub fn new(context: &'a RunContext) -> Self {
        let cursors = context.partitions().map(|(task, store)| (task, store, Mutex::default()));
        Self { context, cursors: cursors.collect() }
    }

    pub async fn follow(&self) {
        loop {
            if let Err(error @ LogError::Lost(_)) = self.catch_up().await {
                self.context.broken(Promise::Saved, error.to_string()).await;
            }
            sleep(FOLLOW_EVERY).await;
        }
    }

    /// Trims some tasks' logs to the durable offset, once that part is recorded.
    pub async fn trim(&self) {
        let trimmed =
            self.cursors.iter().filter(|(task, ..)| self.context.options.is_trimmed(*task));
        let each = trimmed.map(|(task, store, cursor)| async move {
            let (context, mut start) = (self.context, 0);
            loop {
                sleep(FOLLOW_EVERY).await;
                if context.pool.task_state(*task).unwatched {
                    continue;
                }
                let Ok(description) = context.describe(*task, *store).await else { continue };
                let below = description.durable.min(cursor.lock().await.0);
                let partition = context.partition(*task, *store);
                if below > start && context.log.trim(&partition, Offset(below)).await.is_ok() {
                    start = below;
                    context.reach("log_trimmed");
                }
            }
        });
        join_all(each).await;
    }

    /// Records the log up to its last stable offset.
    pub async fn catch_up(&self) -> Result<(), LogError> {
        let each =
            self.cursors.iter().map(|(task, store, cursor)| self.copy(*task, *store, cursor));
        join_all(each).await.into_iter().collect()
    }

    async fn copy(&self, task: u32, store: usize, cursor: &Mutex<Offset>) -> Result<(), LogError> {
        let (partition, mut cursor) = (self.context.partition(task, store), cursor.lock().await);
        loop {
            let history =
                self.context.log.history(&partition, *cursor, Offset(u64::MAX), FOLLOW_BYTES);
            let history = history.await?;
            if history.end <= *cursor {
                return Ok(());
            }
            let mut records = Vec::new();
            for span in &history.spans {
                match span {
                    Span::Committed { offset, records: packed } => {
                        records.extend(
                            (offset.0..).zip(packed.iter().map(row_encoding::parse_record)),
                        );
                    }
                    Span::Aborted { .. } => self.context.reach("aborted_records_in_the_log"),
                    Span::Marker { .. } => {}
                }
            }
            self.context.record([Event::Log { task, store, records, end: history.end.0 }]).await;
            *cursor = history.end;
        }
    }
}

/// Makes external reads of one task's stores, for ever.
pub(crate) async fn read_externally(context: &RunContext, task: u32) {
    let mut rng = Rng::with_seed(context.options.seed ^ u64::from(task) << 8);
    loop {
        sleep(READ_EVERY).await;
        if context.pool.task_state(task).unwatched {
            continue;
        }
        let store = rng.usize(..STORES.len());
        let committed = context.pool.task_state(task).ends[store];
        // Names no offset, or the last commit, or one that is yet to come.
        let at_least = [0, committed, committed, committed + rng.u64(..50)][rng.usize(..4)];
        let (sent, is_open) = (context.clock.now(), context.pool.task_state(task).commits > 0);
        let result = match rng.u32(..1000) {
            0 if !matches!(context.options.workload, Workload::Large) || rng.u8(..32) == 0 => {
                scan(context, task, store, at_least, EVERYTHING).await
            }
            0..100 => context.describe(task, store).await.map(drop).or(Ok(())),
            100..500 => scan(context, task, store, at_least, random_range(context, &mut rng)).await,
            _ => get(context, task, store, at_least, &mut rng).await,
        };
        if is_open || !matches!(result, Err(Error::Invalid(_))) {
            expect_sound(context, task, store, sent, &result).await;
        }
    }
}

/// A key or a bound, as the partition of `store` has it.
fn stored(context: &RunContext, store: usize, key: Bytes) -> Bytes {
    match context.options.workload {
        Workload::Family if store == FAMILY => family::tagged(key),
        _ => key,
    }
}

fn random_key(context: &RunContext, rng: &mut Rng) -> Key {
    match context.options.workload {
        Workload::Mixed | Workload::Family => row_encoding::random_key(rng),
        Workload::Large => large_state::key_to_read(rng),
        Workload::Streams => stream_keys::key(rng.u32(..EVENTS)),
    }
}

fn random_range(context: &RunContext, rng: &mut Rng) -> Query {
    match context.options.workload {
        Workload::Mixed | Workload::Family => row_encoding::random_range(rng),
        Workload::Large => large_state::random_range(rng),
        Workload::Streams => {
            let event = rng.u32(..EVENTS);
            stream_keys::random_range(rng, event)
        }
    }
}

/// Whether it was answered.
pub(crate) async fn read_everything(
    context: &RunContext,
    task: u32,
    store: usize,
    at_least: u64,
) -> bool {
    let sent = context.clock.now();
    let result = scan(context, task, store, at_least, EVERYTHING).await;
    expect_sound(context, task, store, sent, &result).await;
    result.is_ok()
}

async fn expect_sound(
    context: &RunContext,
    task: u32,
    store: usize,
    sent: Micros,
    result: &Result<(), Error>,
) {
    let Err(error) = result else { return };
    let what = format!("an external read of task {task}: {error}");
    let named = row_encoding::store_named_in(&what, &context.options.job, task);
    let was_gone = context.gone_until.lock().get(&(task, store)).is_some_and(|&at| at >= sent);
    match error {
        Error::Corrupt(_) if named == Some(store) => {
            context.record_call(task, store, sent, NodeCall::Corrupt(what)).await
        }
        Error::Invalid(_) if was_gone => {}
        Error::Corrupt(_) | Error::Invalid(_) | Error::Denied(_) => {
            context.broken(Promise::Recovers, what).await
        }
        Error::Retry(_) | Error::Reopen(_) | Error::Fenced(_) => {}
    }
}

async fn get(
    context: &RunContext,
    task: u32,
    store: usize,
    at_least: u64,
    rng: &mut Rng,
) -> Result<(), Error> {
    let is_large = rng.u16(..500) == 0;
    let count = if is_large { row_encoding::large_count(rng) } else { rng.usize(1..24) };
    let keys: Vec<_> = (0..count).map(|_| random_key(context, rng)).collect();
    let bytes: Vec<_> =
        keys.iter().map(|&key| stored(context, store, row_encoding::key_bytes(key))).collect();
    let reader = context.client.reader(context.partition(task, store), Offset(at_least), READ_WAIT);
    let sent = context.clock.now();
    let answer = match reader.multi_get(&bytes).await {
        // The client refuses more than one request may ask for, as it documents.
        Err(Error::Invalid(_)) if keys.len() > MAX_READS_PER_REQUEST => return Ok(()),
        other => other?,
    };
    assert_eq!(answer.value.len(), keys.len(), "each key has one answer");
    if is_large {
        context.reach("large_external_read");
    }
    let event = |(key, value)| {
        let (offset, rows) = (answer.offset.0, row_encoding::parse_lookup(key, value));
        let node_call = NodeCall::Read { at_least, offset, query: Query::Get(key), rows };
        Event::Partition { task, store, sent, node_call }
    };
    context.record(keys.into_iter().zip(answer.value).map(event).collect::<Vec<_>>()).await;
    Ok(())
}

pub(crate) async fn scan(
    context: &RunContext,
    task: u32,
    store: usize,
    at_least: u64,
    query: Query,
) -> Result<(), Error> {
    let reader = context.client.reader(context.partition(task, store), Offset(at_least), READ_WAIT);
    let sent = context.clock.now();
    let (mut range, stored) = (row_encoding::range(query), |key| stored(context, store, key));
    range.keys = KeyRange { start: stored(range.keys.start), end: range.keys.end.map(stored) };
    let answer = reader.scan(range).await?;
    let rows = answer.value.map_ok(|row| row_encoding::parse_row(&row)).try_collect().await?;
    let node_call = NodeCall::Read { at_least, offset: answer.offset.0, query, rows };
    context.record_call(task, store, sent, node_call).await;
    Ok(())
}

/// Counts the seconds in which a node's state exceeds its caches, or a cache counter rises.
pub(crate) async fn watch_caches(context: &RunContext) {
    let nodes = context.cluster.iter().flat_map(|cluster| &cluster.nodes);
    let each = nodes.map(|node| async move {
        let mut counts = [0; CACHE_COUNTERS.len()];
        loop {
            sleep(Duration::from_secs(1)).await;
            let Ok(status) = context.status(&node.direct()).await else { continue };
            for ((metric, situation), count) in CACHE_COUNTERS.into_iter().zip(&mut counts) {
                let now = status.metrics.get(metric).copied().unwrap_or(0);
                if std::mem::replace(count, now) < now {
                    context.reach(situation);
                }
            }
            let stored_mib = status.metrics.get("stored_bytes").map_or(0, |bytes| bytes >> 20);
            context.reach_at_least("most_mib_stored_on_one_node", stored_mib);
            if stored_mib >= 8 * node.build.memory_mib {
                context.reach("node_seconds_with_state_8_times_memory");
            }
            if node.build.disk_mib.is_some_and(|disk_mib| stored_mib > disk_mib) {
                context.reach("node_seconds_with_state_beyond_the_disk");
            }
        }
    });
    join_all(each).await;
}

/// Reports and restarts any process that exits while no fault has it locked.
pub(crate) async fn watch_for_crashes(context: &RunContext) {
    let workers = context.pool.members.iter().enumerate().map(|(worker, member)| async move {
        loop {
            sleep(FOLLOW_EVERY).await;
            if member.process.exit_status().is_some()
                && let Ok(_lock) = context.locks.take([Target::Worker(worker)])
            {
                context.expect_alive(&member.process).await;
                drop(context.pool.restart(worker).await);
            }
        }
    });
    let servers = context.cluster.iter().flat_map(|cluster| {
        let nodes = cluster
            .nodes
            .iter()
            .enumerate()
            .map(|(index, node)| (Target::Node(index), &node.server));
        nodes.chain([(Target::Log, &cluster.log), (Target::Storage, &cluster.storage)])
    });
    let servers = servers.map(|(target, server)| async move {
        loop {
            sleep(FOLLOW_EVERY).await;
            if server.process.exit_status().is_some()
                && let Ok(_lock) = context.locks.take([target])
            {
                context.expect_alive(&server.process).await;
                context.restart(&server.process).await;
            }
        }
    });
    join(join_all(workers), join_all(servers)).await;
}
