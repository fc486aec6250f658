//! What it costs to move a task that has its state in RocksDB: a restore from the log.
//!
//! It is the best case. The log is perfectly compacted and on the same machine, and the three
//! stores are restored at once.

use std::fmt;
use std::hash::BuildHasher;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use foldhash::quality::FixedState;
use futures::future::try_join_all;
use tempfile::TempDir;
use tidemark_client::{Changelog, Offset, TaskId};
use tidemark_harness::{Cluster, ClusterSpec};
use tidemark_log::LogClient;
use tidemark_payments::{Input, Table, Workload, compacted_log};
use tidemark_peers::{Database, Peer, Setup, Update};
use tidemark_protocol::{Record, RecordsBuilder, Timestamp};
use tokio::sync::mpsc;

use crate::constants::{RESTORE_BATCH_BYTES, RESTORE_READ_AHEAD};
use crate::deployment::{check_room, is_tmpfs};
use crate::progress::Progress;
use crate::{Scenario, stores};

/// A restore to be timed.
#[derive(Clone, Debug)]
pub struct Restore {
    /// The `tidemark` binary, for the log.
    pub binary: PathBuf,
    /// The task's keys and values, in the proportions of `peak`.
    pub size: ByteSize,
    /// In the form of [`Peer::settings`].
    pub settings: String,
    /// For RocksDB.
    pub memory: ByteSize,
    /// Where RocksDB's files go.
    pub dir: PathBuf,
    /// Where the log's go.
    pub log_dir: PathBuf,
}

/// How it went. It displays as a summary.
pub struct Restored {
    contents: Contents,
    /// From the start until the last record was written.
    replay: Duration,
    /// From the start until no compaction was left.
    settled: Duration,
    cpu: Duration,
    on_tmpfs: bool,
}

/// Stands for a set of rows, in any order.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Contents {
    rows: u64,
    bytes: u64,
    digest: u64,
}

impl Contents {
    fn add(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.rows += 1;
        self.bytes += (key.len() + value.len()) as u64;
        let hash = FixedState::default().hash_one((table as u8, key, value));
        self.digest = self.digest.wrapping_add(hash);
    }
}

impl Restore {
    /// Fills a log, restores from it, and checks every row. It needs a runtime with six threads.
    pub async fn run(&self, on_progress: &(dyn Fn(Progress) + Sync)) -> Result<Restored> {
        Peer::check_built()?;
        let input = self.input()?;
        let folder = |parent: &PathBuf| {
            check_room(parent, self.size.0 * 5 / 4)?;
            TempDir::with_prefix_in("tidemark-bench-", parent).context("cannot make a folder")
        };
        let (dir, log_dir) = (folder(&self.dir)?, folder(&self.log_dir)?);
        let spec = ClusterSpec { node_count: 0, ..ClusterSpec::new(&self.binary, log_dir.path()) };
        let cluster = Cluster::start(spec).await?;
        let log = LogClient::new(cluster.log_addresses().iter().map(ToString::to_string));
        let task = TaskId::new("restore", 0)?;
        let step = |text: &str| on_progress(Progress::Step(text.into()));
        step("Filling the log.");
        let contents = fill(&log, &task, &input).await?;

        step("Restoring.");
        let (began, cpu_before) = (Instant::now(), crate::sampler::process_cpu());
        let setup = Setup {
            peer: Peer::RocksDb,
            settings: self.settings.clone(),
            dir: dir.path().into(),
            buckets: Vec::new(),
            memory_bytes: self.memory.0,
            row_cache_share: None,
        };
        let database = setup.start()?.open(task.index, self.memory.0).await?;
        let start =
            |table| tokio::spawn(replay(log.clone(), task.clone(), table, database.clone()));
        try_join_all(Table::ALL.map(start)).await?.into_iter().collect::<Result<()>>()?;
        let replay = began.elapsed();
        database.flush().await?;
        let (settled, cpu) = (began.elapsed(), crate::sampler::process_cpu() - cpu_before);

        step("Checking every row.");
        let mut found = Contents::default();
        for table in Table::ALL {
            database.scan(table, 0, &mut |key, value| found.add(table, key, value)).await?;
        }
        ensure!(found == contents, "the restored rows are not those of the log");
        Ok(Restored { contents, replay, settled, cpu, on_tmpfs: is_tmpfs(dir.path()) })
    }

    fn input(&self) -> Result<Input> {
        let peak = Scenario::find("peak")?;
        let scale = self.size.0 as f64 / peak.state_bytes() as f64;
        let workload = Workload { tasks: 1, ..peak.scaled(scale)?.workload };
        workload.check().map_err(anyhow::Error::msg)?;
        Ok(workload.inputs(0).remove(0))
    }
}

async fn fill(log: &LogClient, task: &TaskId, input: &Input) -> Result<Contents> {
    let names = Table::ALL.map(|table| stores::partition(task, table).store);
    let mut producer = log.fence(task, &names).await?.producer;
    let (mut logged, mut contents) = (compacted_log(input).peekable(), Contents::default());
    while logged.peek().is_some() {
        let (mut batches, end) =
            (<[RecordsBuilder; 3]>::default(), contents.bytes + RESTORE_BATCH_BYTES as u64);
        while let Some(one) = logged.next_if(|_| contents.bytes < end) {
            contents.add(one.table, &one.key, &one.value);
            let (value, timestamp) = (Some(&one.value[..]), Timestamp(one.time_ms));
            batches[one.table as usize].push(Record { key: &one.key, value, timestamp })?;
        }
        for (store, batch) in batches.into_iter().enumerate().filter(|(_, b)| b.len_bytes() > 0) {
            producer.send(store, batch.finish()).await?;
        }
        producer.commit(contents.rows).await?;
    }
    Ok(contents)
}

async fn replay(
    log: LogClient,
    task: TaskId,
    table: Table,
    database: Arc<dyn Database>,
) -> Result<()> {
    let (sender, mut batches) = mpsc::channel(RESTORE_READ_AHEAD);
    let reader = tokio::spawn(async move {
        let partition = stores::partition(&task, table);
        let (mut offset, end) = (Offset::ZERO, log.extent(&partition).await?.end);
        while offset < end {
            let segment = log.read(&partition, offset, end, RESTORE_BATCH_BYTES).await?;
            offset = segment.end;
            sender.send(segment.records).await.ok().context("the restore has failed")?;
        }
        Ok(())
    });
    while let Some(records) = batches.recv().await {
        let updates = records.iter().map(|Record { key, value, timestamp }| Update {
            table,
            key,
            value: value.unwrap_or_default(),
            time_ms: timestamp.0,
        });
        let mut updates: Vec<_> = updates.collect();
        // Flushes have to sort the memtable, and are what writes wait for. This takes some of it over.
        updates.sort_by_key(|update| update.key);
        database.write(&updates, 0).await?;
    }
    reader.await?
}

impl Restored {
    /// As one flat object.
    pub fn json(&self) -> String {
        let report = serde_json::json!({
            "rows": self.contents.rows,
            "state_bytes": self.contents.bytes,
            "replay_s": self.replay.as_secs_f64(),
            "settled_s": self.settled.as_secs_f64(),
            "cpu_s": self.cpu.as_secs_f64(),
            "on_tmpfs": self.on_tmpfs,
        });
        format!("{report:#}\n")
    }
}

impl fmt::Display for Restored {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Contents { rows, bytes, .. } = self.contents;
        let [replay_s, settled_s, cpu_s] =
            [self.replay, self.settled, self.cpu].map(|time| time.as_secs_f64());
        let [size, rate] =
            [bytes, (bytes as f64 / replay_s) as u64].map(|b| ByteSize(b).display().si());
        let medium = if self.on_tmpfs { "tmpfs" } else { "a disk" };
        writeln!(f, "RocksDB on {medium} restored {size} in {rows} rows, all checked")?;
        writeln!(f, "  replayed   after {replay_s:.1} s, at {rate} a second")?;
        writeln!(f, "  compacted  after {settled_s:.1} s, and {cpu_s:.1} s of CPU")
    }
}
