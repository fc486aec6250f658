//! Checks every read against the model, and the final state against the committed log.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use parking_lot::Mutex;
use tidemark_client::{Changelog, Client, Error, LogError, Offset, Range, TaskId};
use tidemark_log::LogClient;
use tidemark_payments::{Findings, Input, LogChecker, Model, ReadDigest, Table, Verdict};
use tidemark_peers::{Host, oldest_kept_ms, scan};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::constants::{
    FOLLOW_EVERY, LOG_READ_BYTES, PARALLEL_SCANS, PEER_SCAN_BYTES, SCAN_TRIES, SCAN_WAIT,
    WRONG_READS_SHOWN,
};
use crate::message::RunConfig;
use crate::{remote_checker, stores};

/// What all the checks found.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Checked {
    pub reads: ReadCounts,
    pub log: Findings,
    pub state: Findings,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ReadCounts {
    pub checked: u64,
    /// Their read digests came too late for the model.
    pub unchecked: u64,
    /// Counts once for each batch and table.
    pub wrong: u64,
}

/// Checks read digests, from any thread.
pub(crate) struct Models {
    models: Vec<Mutex<Model>>,
    counts: Mutex<ReadCounts>,
}

impl Models {
    /// Takes a while: it goes through the whole preload.
    pub fn new(inputs: Vec<Input>) -> Self {
        let models = inputs.into_iter().map(|input| Mutex::new(Model::new(input))).collect();
        Self { models, counts: Mutex::default() }
    }

    pub fn check(&self, task: u32, digest: &ReadDigest) {
        let verdict = self.models[task as usize].lock().check(digest);
        let reads = u64::from(digest.payments) * Table::ALL.len() as u64;
        let mut counts = self.counts.lock();
        match verdict {
            Verdict::TooLate => counts.unchecked += reads,
            Verdict::Right => counts.checked += reads,
            Verdict::Wrong(tables) => {
                if counts.wrong < WRONG_READS_SHOWN {
                    let ReadDigest { start, payments, .. } = digest;
                    tracing::error!(task, start, payments, "a wrong answer from {tables:?}");
                }
                counts.checked += reads;
                counts.wrong += tables.len() as u64;
            }
        }
    }

    pub fn counts(&self) -> ReadCounts {
        *self.counts.lock()
    }
}

/// Who has the state.
#[derive(Clone)]
pub(crate) enum Backend {
    Nodes(Client),
    /// With the retention. Its databases are opened here once the workers have closed them.
    Peer(Arc<dyn Host>, Duration),
}

/// Follows every task's log from its first record, and trims what is both checked and durable.
pub(crate) struct Followers {
    followers: JoinSet<Result<(Findings, Findings)>>,
    /// Each task's last committed position, once the load is over.
    positions: watch::Sender<Option<Vec<u64>>>,
    followed_bytes: Arc<AtomicU64>,
}

impl Followers {
    pub fn start(backend: &Backend, log: &LogClient, tasks: &[TaskId], inputs: &[Input]) -> Self {
        let (positions, followed_bytes) = (watch::Sender::default(), Arc::<AtomicU64>::default());
        let scans = Arc::new(Semaphore::new(PARALLEL_SCANS));
        let mut followers = JoinSet::new();
        for (turn, (task, input)) in (0..).zip(tasks.iter().zip(inputs)) {
            let follower = Follower {
                backend: backend.clone(),
                log: log.clone(),
                task: task.clone(),
                log_checker: LogChecker::new(input.clone()),
                offsets: Default::default(),
                trimmed: Default::default(),
                latest_ms: [0; 3],
                followed_bytes: followed_bytes.clone(),
            };
            let stagger = FOLLOW_EVERY * turn / tasks.len() as u32;
            followers.spawn(follower.run(stagger, positions.subscribe(), scans.clone()));
        }
        Self { followers, positions, followed_bytes }
    }

    /// Leaves all the following to other processes.
    pub fn delegate(checkers: Vec<TcpStream>, run_config: &RunConfig) -> Self {
        let (positions, followed_bytes) = (watch::Sender::default(), Arc::<AtomicU64>::default());
        let receive = |stream| {
            remote_checker::receive(
                stream,
                run_config.clone(),
                positions.subscribe(),
                followed_bytes.clone(),
            )
        };
        Self { followers: checkers.into_iter().map(receive).collect(), positions, followed_bytes }
    }

    pub fn followed_bytes(&self) -> u64 {
        self.followed_bytes.load(Ordering::Relaxed)
    }

    /// Until the load is over, a follower ends only if it fails.
    pub fn check_alive(&mut self) -> Result<()> {
        self.followers.try_join_next().transpose()?.transpose().map(drop)
    }

    /// Reads the rest of the log and all of the state. Gives the findings of each.
    pub async fn finish(&mut self, positions: Vec<u64>) -> Result<(Findings, Findings)> {
        self.positions.send_replace(Some(positions));
        let (mut log, mut state) = Default::default();
        while let Some(findings) = self.followers.join_next().await {
            let findings = findings??;
            log += findings.0;
            state += findings.1;
        }
        Ok((log, state))
    }
}

struct Follower {
    backend: Backend,
    log: LogClient,
    task: TaskId,
    log_checker: LogChecker,
    offsets: [Offset; 3],
    trimmed: [Offset; 3],
    /// Each table's stream time, by the log.
    latest_ms: [u64; 3],
    followed_bytes: Arc<AtomicU64>,
}

impl Follower {
    async fn run(
        mut self,
        stagger: Duration,
        mut positions: watch::Receiver<Option<Vec<u64>>>,
        scans: Arc<Semaphore>,
    ) -> Result<(Findings, Findings)> {
        sleep(stagger).await;
        while timeout(FOLLOW_EVERY, positions.changed()).await.is_err() {
            for table in Table::ALL {
                match self.catch_up(table).await {
                    Err(LogError::Unavailable(reason)) => {
                        tracing::warn!("the log is away: {reason}")
                    }
                    other => other.with_context(|| format!("cannot follow {}", self.task))?,
                }
                // A primary that is slow or dead only puts the trimming off.
                drop(timeout(FOLLOW_EVERY, self.trim(table)).await);
            }
        }
        let position = positions.borrow().as_ref().map(|all| all[self.task.index as usize]);
        let position = position.context("the run was abandoned")?;
        let _scan = scans.acquire().await?;
        for table in Table::ALL {
            let partition = stores::partition(&self.task, table);
            self.catch_up(table).await.with_context(|| format!("cannot follow {partition}"))?;
        }
        let state = match &self.backend {
            Backend::Nodes(client) => self.audit_nodes(client).await,
            Backend::Peer(host, retention) => self.audit_peer(&**host, *retention).await,
        };
        let state = state.with_context(|| format!("cannot scan {}", self.task))?;
        let log = self.log_checker.findings(position);
        if log.wrong + log.lost + state.wrong + state.lost > 0 {
            tracing::error!("{} is wrong. In the log: {log:?}. In the state: {state:?}", self.task);
        }
        Ok((log, state))
    }

    async fn catch_up(&mut self, table: Table) -> Result<(), LogError> {
        let partition = stores::partition(&self.task, table);
        let end = self.log.extent(&partition).await?.end;
        let offset = &mut self.offsets[table as usize];
        while *offset < end {
            let segment = self.log.read(&partition, *offset, end, LOG_READ_BYTES).await?;
            for record in segment.records.iter() {
                self.log_checker.record(table, record.key, record.value.unwrap_or_default());
            }
            self.followed_bytes.fetch_add(segment.records.bytes().len() as u64, Ordering::Relaxed);
            let latest_ms = &mut self.latest_ms[table as usize];
            *latest_ms = segment.records.latest().0.max(*latest_ms);
            *offset = segment.end;
        }
        Ok(())
    }

    async fn trim(&mut self, table: Table) -> Result<()> {
        let partition = stores::partition(&self.task, table);
        let mut below = self.offsets[table as usize];
        if below == self.trimmed[table as usize] {
            return Ok(());
        }
        if let Backend::Nodes(client) = &self.backend {
            below = below.min(Offset(client.describe(&partition).await?.durable));
        }
        self.log.trim(&partition, below).await?;
        self.trimmed[table as usize] = below;
        Ok(())
    }

    async fn audit_peer(&self, host: &dyn Host, retention: Duration) -> Result<Findings> {
        let database = host.open(self.task.index, PEER_SCAN_BYTES).await?;
        let mut findings = Findings::default();
        for table in Table::ALL {
            let mut audit = self.log_checker.audit(table);
            let oldest_ms = oldest_kept_ms(self.latest_ms[table as usize], retention);
            scan(&*database, table, oldest_ms, |key, value| audit.row(key, value)).await?;
            findings += audit.finish();
        }
        database.close().await?;
        Ok(findings)
    }

    async fn audit_nodes(&self, client: &Client) -> Result<Findings> {
        let mut findings = Findings::default();
        for table in Table::ALL {
            findings += self.audit(client, table).await.context(table.name())?;
        }
        Ok(findings)
    }

    /// Starts over if the task moves to another node on the way.
    async fn audit(&self, client: &Client, table: Table) -> Result<Findings, Error> {
        for _ in 1..SCAN_TRIES {
            match self.scan(client, table).await {
                Err(Error::Retry(reason)) => tracing::warn!("scanning again: {reason}"),
                findings => return findings,
            }
        }
        self.scan(client, table).await
    }

    async fn scan(&self, client: &Client, table: Table) -> Result<Findings, Error> {
        let (partition, end) = (stores::partition(&self.task, table), self.offsets[table as usize]);
        let mut rows = client.reader(partition, end, SCAN_WAIT).scan(Range::all()).await?;
        let mut audit = self.log_checker.audit(table);
        while let Some(row) = rows.value.try_next().await? {
            audit.row(&row.key, &row.value);
        }
        let mut findings = audit.finish();
        findings.wrong += u64::from(rows.offset != end);
        Ok(findings)
    }
}
