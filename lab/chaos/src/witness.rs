//! Records what can be seen from outside the tasks: the log, external reads, offsets and crashes.

use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use futures::TryStreamExt;
use futures::future::{join, join_all};
use tidemark_checker::{Event, Micros, Promise, Query, Sighting};
use tidemark_client::{Error, LogError, Offset};
use tidemark_log::Span;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::claims::Thing;
use crate::rows::{self, EVERYTHING, STORES};
use crate::stage::Stage;

const FOLLOW_EVERY: Duration = Duration::from_millis(100);
const FOLLOW_BYTES: usize = 1 << 20;
const READ_EVERY: Duration = Duration::from_millis(25);
const READ_WAIT: Duration = Duration::from_millis(500);
/// A node's metric, and what the report calls a second in which it rose.
const CACHE_COUNTERS: [(&str, &str); 11] = [
    ("row_hits", "node_seconds_with_row_cache_hits"),
    ("disk_hits", "node_seconds_with_disk_hits"),
    ("hot_sets_saved", "node_seconds_with_a_hot_set_saved"),
    ("hot_sets_loaded", "node_seconds_with_a_hot_set_loaded"),
    ("hedged_gets", "node_seconds_with_a_hedged_get"),
    ("index_filter_evictions", "node_seconds_with_filters_evicted"),
    ("standbys_without_disk_cache", "node_seconds_with_a_standby_losing_its_place"),
    ("disk_pressure_compactions", "node_seconds_with_a_compaction_for_room"),
    ("compaction_stages", "node_seconds_with_a_compaction_half_done"),
    ("overlapped_flushes", "node_seconds_with_a_flush_beside_another"),
    ("late_probes", "node_seconds_with_a_slow_primary"),
];

/// Copies the committed log into the record.
pub(crate) struct Follower<'a> {
    stage: &'a Stage,
    /// Each partition, and how far it has been recorded.
    cursors: Vec<(u32, usize, Mutex<Offset>)>,
}

impl<'a> Follower<'a> {
    pub fn new(stage: &'a Stage) -> Self {
        let cursors = stage.places().map(|(task, store)| (task, store, Mutex::default()));
        Self { stage, cursors: cursors.collect() }
    }

    pub async fn follow(&self) {
        loop {
            if let Err(error @ LogError::Lost(_)) = self.catch_up().await {
                self.stage.broken(Promise::Saved, error.to_string()).await;
            }
            sleep(FOLLOW_EVERY).await;
        }
    }

    /// Has some tasks' logs forget all that a node calls durable, as soon as it is recorded.
    pub async fn trim(&self) {
        let trimmed = self.cursors.iter().filter(|(task, ..)| rows::is_trimmed(*task));
        let each = trimmed.map(|(task, store, cursor)| async move {
            let (stage, mut start) = (self.stage, 0);
            loop {
                sleep(FOLLOW_EVERY).await;
                if stage.crew.post(*task).unwatched {
                    continue;
                }
                let Ok(description) = stage.describe(*task, *store).await else { continue };
                let below = description.durable.min(cursor.lock().await.0);
                let partition = stage.partition(*task, *store);
                if below > start && stage.log.trim(&partition, Offset(below)).await.is_ok() {
                    start = below;
                    stage.reach("log_trimmed");
                }
            }
        });
        join_all(each).await;
    }

    /// Records all that is decided by now.
    pub async fn catch_up(&self) -> Result<(), LogError> {
        let each =
            self.cursors.iter().map(|(task, store, cursor)| self.copy(*task, *store, cursor));
        join_all(each).await.into_iter().collect()
    }

    async fn copy(&self, task: u32, store: usize, cursor: &Mutex<Offset>) -> Result<(), LogError> {
        let (partition, mut cursor) = (self.stage.partition(task, store), cursor.lock().await);
        loop {
            let history =
                self.stage.log.history(&partition, *cursor, Offset(u64::MAX), FOLLOW_BYTES);
            let history = history.await?;
            if history.end <= *cursor {
                return Ok(());
            }
            let mut records = Vec::new();
            for span in &history.spans {
                match span {
                    Span::Committed { offset, records: packed } => {
                        records.extend((offset.0..).zip(packed.iter().map(rows::parse_record)));
                    }
                    Span::Aborted { .. } => self.stage.reach("aborted_records_in_the_log"),
                    Span::Marker { .. } => {}
                }
            }
            self.stage.record([Event::Log { task, store, records, end: history.end.0 }]).await;
            *cursor = history.end;
        }
    }
}

/// Reads one task's stores from outside, for ever.
pub(crate) async fn read_outside(stage: &Stage, task: u32) {
    let mut rng = Rng::with_seed(stage.options.seed ^ u64::from(task) << 8);
    loop {
        sleep(READ_EVERY).await;
        if stage.crew.post(task).unwatched {
            continue;
        }
        let store = rng.usize(..STORES.len());
        let committed = stage.crew.post(task).ends[store];
        // Any state will do, or the last commit, or one that is yet to come.
        let at_least = [0, committed, committed, committed + rng.u64(..50)][rng.usize(..4)];
        let sent = stage.clock.now();
        let result = match rng.u32(..1000) {
            0 => scan(stage, task, store, at_least, EVERYTHING).await,
            1..100 => stage.describe(task, store).await.map(drop).or(Ok(())),
            100..500 => scan(stage, task, store, at_least, rows::random_range(&mut rng)).await,
            _ => get(stage, task, store, at_least, &mut rng).await,
        };
        expect_sound(stage, task, store, sent, &result).await;
    }
}

/// Whether it was answered.
pub(crate) async fn read_everything(stage: &Stage, task: u32, store: usize, at_least: u64) -> bool {
    let sent = stage.clock.now();
    let result = scan(stage, task, store, at_least, EVERYTHING).await;
    expect_sound(stage, task, store, sent, &result).await;
    result.is_ok()
}

async fn expect_sound(
    stage: &Stage,
    task: u32,
    store: usize,
    sent: Micros,
    result: &Result<(), Error>,
) {
    if let Err(error @ Error::Corrupt(_)) = result {
        let what = format!("an external read of task {task}: {error}");
        match rows::store_named_in(&what, &stage.options.job, task) == Some(store) {
            true => stage.sight(task, store, sent, Sighting::Corrupt(what)).await,
            false => stage.broken(Promise::Recovers, what).await,
        }
    }
}

async fn get(
    stage: &Stage,
    task: u32,
    store: usize,
    at_least: u64,
    rng: &mut Rng,
) -> Result<(), Error> {
    let is_large = rng.u16(..500) == 0;
    let count = if is_large { rows::large_count(rng) } else { rng.usize(1..24) };
    let keys: Vec<_> = (0..count).map(|_| rows::random_key(rng)).collect();
    let bytes: Vec<_> = keys.iter().map(|&key| rows::key_bytes(key)).collect();
    let reader = stage.client.reader(stage.partition(task, store), Offset(at_least), READ_WAIT);
    let sent = stage.clock.now();
    let answer = reader.multi_get(&bytes).await?;
    assert_eq!(answer.value.len(), keys.len(), "each key has one answer");
    if is_large {
        stage.reach("large_external_read");
    }
    let event = |(key, value)| {
        let (offset, rows) = (answer.offset.0, rows::parse_lookup(key, value));
        let sighting = Sighting::Read { at_least, offset, query: Query::Get(key), rows };
        Event::Partition { task, store, sent, sighting }
    };
    stage.record(keys.into_iter().zip(answer.value).map(event).collect::<Vec<_>>()).await;
    Ok(())
}

pub(crate) async fn scan(
    stage: &Stage,
    task: u32,
    store: usize,
    at_least: u64,
    query: Query,
) -> Result<(), Error> {
    let reader = stage.client.reader(stage.partition(task, store), Offset(at_least), READ_WAIT);
    let sent = stage.clock.now();
    let answer = reader.scan(rows::range(query)).await?;
    let rows = answer.value.map_ok(|row| rows::parse_row(&row)).try_collect().await?;
    let sighting = Sighting::Read { at_least, offset: answer.offset.0, query, rows };
    stage.sight(task, store, sent, sighting).await;
    Ok(())
}

/// Counts the seconds in which a node has more state than its caches can hold, or uses them.
pub(crate) async fn watch_caches(stage: &Stage) {
    let nodes = stage.site.iter().flat_map(|site| &site.nodes);
    let each = nodes.map(|node| async move {
        let mut counts = [0; CACHE_COUNTERS.len()];
        loop {
            sleep(Duration::from_secs(1)).await;
            let Ok(status) = stage.status(&node.direct()).await else { continue };
            for ((metric, situation), count) in CACHE_COUNTERS.into_iter().zip(&mut counts) {
                let now = status.metrics.get(metric).copied().unwrap_or(0);
                if std::mem::replace(count, now) < now {
                    stage.reach(situation);
                }
            }
            let stored_mib = status.metrics.get("stored_bytes").map_or(0, |bytes| bytes >> 20);
            if stored_mib >= 8 * node.build.memory_mib {
                stage.reach("node_seconds_with_state_8_times_memory");
            }
            if node.build.disk_mib.is_some_and(|disk_mib| stored_mib > disk_mib) {
                stage.reach("node_seconds_with_state_beyond_the_disk");
            }
        }
    });
    join_all(each).await;
}

/// Reports and restarts any process that ends while no fault is at work on it.
pub(crate) async fn watch_for_crashes(stage: &Stage) {
    let workers = stage.crew.members.iter().enumerate().map(|(worker, member)| async move {
        loop {
            sleep(FOLLOW_EVERY).await;
            if member.process.exit_status().is_some()
                && let Ok(_claim) = stage.claims.take([Thing::Worker(worker)])
            {
                stage.expect_alive(&member.process).await;
                drop(stage.crew.restart(worker).await);
            }
        }
    });
    let servers = stage.site.iter().flat_map(|site| {
        let nodes =
            site.nodes.iter().enumerate().map(|(index, node)| (Thing::Node(index), &node.server));
        nodes.chain([(Thing::Log, &site.log), (Thing::Storage, &site.storage)])
    });
    let servers = servers.map(|(thing, server)| async move {
        loop {
            sleep(FOLLOW_EVERY).await;
            if server.process.exit_status().is_some()
                && let Ok(_claim) = stage.claims.take([thing])
            {
                stage.expect_alive(&server.process).await;
                stage.restart(&server.process).await;
            }
        }
    });
    join(join_all(workers), join_all(servers)).await;
}
