//! Follows one task's log, trims what is both checked and durable, and at the end scans its state.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use tidemark_client::{Changelog, Client, Error, LogError, Offset, Range, TaskId};
use tidemark_log::LogClient;
use tidemark_payments::{Findings, Input, LogChecker, Table};
use tidemark_peers::{Host, oldest_kept_ms, scan};
use tokio::sync::{Semaphore, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Checked, Tally};
use crate::constants::{
    FOLLOW_EVERY, LOG_READ_BYTES, PEER_SCAN_BYTES, SCAN_PROGRESS_BYTES, SCAN_TRIES, SCAN_WAIT,
};
use crate::stores::Layout;

/// Who has the state.
#[derive(Clone)]
pub(crate) enum Backend {
    Nodes(Client),
    /// With the retention. Its databases are opened here once the workers have closed them.
    Peer(Arc<dyn Host>, Duration),
}

pub(super) struct Follower {
    backend: Backend,
    log: LogClient,
    task: TaskId,
    layout: Layout,
    log_checker: LogChecker,
    /// By the [first table](Layout::first_beside) of each partition.
    offsets: [Offset; 3],
    trimmed: [Offset; 3],
    /// Each table's stream time, by the log.
    latest_ms: [u64; 3],
    tally: Tally,
}

impl Follower {
    /// Begins at the end of the task's log, which is empty unless an earlier run has left the job.
    pub async fn new(
        backend: Backend,
        log: LogClient,
        (task, layout): (TaskId, Layout),
        input: Input,
        tally: Tally,
    ) -> Result<Self> {
        let (position, mut offsets) = (log.position(&task).await?, <[Offset; 3]>::default());
        if position.is_some() {
            for table in layout.firsts() {
                offsets[table as usize] = log.extent(&layout.partition(&task, table)).await?.end;
            }
            ensure!(log.position(&task).await? == position, "another run still has {task}");
        }
        let resume = move || LogChecker::resumed(input, position.unwrap_or(0));
        let (log_checker, trimmed) = (spawn_blocking(resume).await?, Default::default());
        Ok(Self {
            backend,
            log,
            task,
            layout,
            log_checker,
            offsets,
            trimmed,
            latest_ms: [0; 3],
            tally,
        })
    }

    /// Without `scans`, it leaves the state unchecked.
    pub async fn run(
        mut self,
        stagger: Duration,
        mut positions: watch::Receiver<Option<Vec<u64>>>,
        scans: Option<Arc<Semaphore>>,
    ) -> Result<()> {
        sleep(stagger).await;
        while timeout(FOLLOW_EVERY, positions.changed()).await.is_err() {
            for table in self.layout.firsts() {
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
        for table in self.layout.firsts() {
            let partition = self.layout.partition(&self.task, table);
            self.catch_up(table).await.with_context(|| format!("cannot follow {partition}"))?;
        }
        let state = match scans {
            Some(scans) => self.audit_state(&scans).await,
            None => Ok(Findings::default()),
        };
        let state = state.with_context(|| format!("cannot scan {}", self.task))?;
        let log = self.log_checker.findings(position);
        if log.wrong + log.lost + state.wrong + state.lost > 0 {
            tracing::error!("{} is wrong. In the log: {log:?}. In the state: {state:?}", self.task);
        }
        let last_task = Some(self.task.index);
        *self.tally.lock() += Checked { log, state, tasks: 1, last_task, ..Checked::default() };
        Ok(())
    }

    async fn audit_state(&self, scans: &Semaphore) -> Result<Findings> {
        let _scan = scans.acquire().await?;
        match &self.backend {
            Backend::Nodes(client) => self.audit_nodes(client).await,
            Backend::Peer(host, retention) => self.audit_peer(&**host, *retention).await,
        }
    }

    async fn catch_up(&mut self, table: Table) -> Result<(), LogError> {
        let partition = self.layout.partition(&self.task, table);
        let end = self.log.extent(&partition).await?.end;
        let (offset, mut buffer) = (&mut self.offsets[table as usize], Vec::new());
        while *offset < end {
            let segment = self.log.read(&partition, *offset, end, LOG_READ_BYTES).await?;
            for record in segment.records.iter() {
                let (table, key) = self.layout.untag(table, record.key, &mut buffer);
                self.log_checker.record(table, key, record.value.unwrap_or_default());
            }
            self.tally.lock().followed_bytes += segment.records.bytes().len() as u64;
            let latest_ms = &mut self.latest_ms[table as usize];
            *latest_ms = segment.records.latest().0.max(*latest_ms);
            *offset = segment.end;
        }
        Ok(())
    }

    async fn trim(&mut self, table: Table) -> Result<()> {
        let partition = self.layout.partition(&self.task, table);
        let mut below = self.offsets[table as usize];
        if below == self.trimmed[table as usize] {
            return Ok(());
        }
        if let Backend::Nodes(client) = &self.backend {
            below = below.min(Offset(client.describe_from_memory(&partition).await?.durable));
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
        let end = self.offsets[self.layout.first_beside(table) as usize];
        let reader = self.layout.reader(client, (&self.task, table), (end, SCAN_WAIT))?;
        let mut rows = reader.scan(Range::all()).await?;
        let mut audit = self.log_checker.audit(table);
        let mut untold_bytes = 0;
        while let Some(row) = rows.value.try_next().await? {
            audit.row(&row.key, &row.value);
            untold_bytes += (row.key.len() + row.value.len()) as u64;
            if untold_bytes >= SCAN_PROGRESS_BYTES {
                self.tally.lock().scanned_bytes += std::mem::take(&mut untold_bytes);
            }
        }
        let mut findings = audit.finish();
        findings.wrong += u64::from(rows.offset != end);
        Ok(findings)
    }
}
