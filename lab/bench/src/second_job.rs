//! A job beside the payments, with rare, large commits. It runs in the coordinator's process.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use futures::TryStreamExt;
use futures::future::try_join_all;
use serde::Deserialize;
use tidemark_client::{Client, Range, Store, StoreSpec, TaskId, Timestamp};
use tidemark_log::LogClient;
use tidemark_protocol::Name;
use tokio::time::{Instant, sleep_until};

const STORE: &str = "rows";
const KEY_BYTES: usize = size_of::<u64>();
const ROW_BYTES: usize = 200;

/// Each task overwrites all its rows in each commit. The tasks take turns, evenly spaced.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SecondJob {
    pub tasks: u32,
    #[serde(with = "humantime_serde")]
    pub commit_every: Duration,
    /// Of each task.
    pub commit_size: ByteSize,
}

impl SecondJob {
    pub fn check(&self) -> Result<()> {
        ensure!((1..=10_000).contains(&self.tasks), "a second job must have 1 to 10,000 tasks");
        let every_ms = self.commit_every.as_millis();
        ensure!((1..=86_400_000).contains(&every_ms), "its commit_every must be 1ms to a day");
        Ok(())
    }

    /// Commits until `end`, checks every row, and deletes the job. A wrong row is an error.
    pub async fn run(self, client: Client, log: LogClient, end: Instant) -> Result<()> {
        let job = Name::new(&format!("second-{:08x}", fastrand::u32(..)))?;
        let run = |index| self.run_task(&client, &log, TaskId { job: job.clone(), index }, end);
        try_join_all((0..self.tasks).map(run)).await?;
        Ok(log.delete(&job).await?)
    }

    async fn run_task(
        self,
        client: &Client,
        log: &LogClient,
        id: TaskId,
        end: Instant,
    ) -> Result<()> {
        let (partition, store) = (id.partition(Name::new(STORE)?), Store(0));
        let rows = self.commit_size.0.div_ceil(ROW_BYTES as u64);
        let mut due = Instant::now() + self.commit_every * id.index / self.tasks;
        let mut task = client.open(id, Arc::new(log.clone()), &[StoreSpec::new(STORE)]).await?;
        let mut commits = 0;
        while due < end {
            sleep_until(due).await;
            (due, commits) = (due + self.commit_every, commits + 1);
            for row in 0..rows {
                task.put(store, &row.to_be_bytes(), &value(commits, row), Timestamp(commits))?;
                tokio::task::consume_budget().await;
            }
            task.commit(commits).await?;
            log.trim(&partition, task.offsets(store).floor).await?;
        }
        sleep_until(end).await;
        task.flush().await?;
        let (mut scan, mut row) = (task.scan(store, Range::all()), 0u64);
        while let Some(found) = scan.try_next().await? {
            let is_right =
                found.key[..] == row.to_be_bytes() && found.value[..] == value(commits, row);
            ensure!(is_right, "wrong answer: row {row} of {partition}");
            row += 1;
        }
        ensure!(commits == 0 || row == rows, "{partition} has {row} of its {rows} rows");
        drop(scan);
        drop(task);
        client.drop_store(&partition).await?;
        Ok(())
    }
}

/// Half random and half compressible, as the payments' values are.
fn value(commit: u64, row: u64) -> [u8; ROW_BYTES - KEY_BYTES] {
    let mut value = [0; ROW_BYTES - KEY_BYTES];
    fastrand::Rng::with_seed(commit << 40 ^ row).fill(&mut value[..ROW_BYTES / 2]);
    value
}
