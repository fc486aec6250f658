//! Takes the snapshot of a job on Kafka as one cut of all its tasks.

use std::time::{Duration, Instant};

use tidemark_backup::{JobSnapshot, SnapshotTaker};
use tidemark_client::{Error, PartitionId};
use tidemark_kafka::{KafkaLog, Standstill, TaskLinks};
use tidemark_protocol::wire::InputOffset;

use crate::constants::{PAUSE_SHARE_OF_TIMEOUT, REST_BETWEEN_PAUSES};

pub struct KafkaCut<'a> {
    pub taker: &'a SnapshotTaker<'a>,
    pub log: &'a KafkaLog,
    /// Any partition of the job.
    pub first: &'a PartitionId,
    pub may_pause: bool,
}

/// The snapshots of all tasks.
struct Attempt {
    snapshot: JobSnapshot,
    /// The job's offsets, and the ends of its global tables, from before them.
    before: Vec<InputOffset>,
    /// Where the job stood all the while, if it did.
    still: Option<Standstill>,
}

impl KafkaCut<'_> {
    /// `take_tasks` takes the snapshots of all tasks. It is called again if a paused job has moved meanwhile.
    pub async fn take(
        &self,
        take_tasks: impl AsyncFn() -> Result<JobSnapshot, Error>,
    ) -> Result<JobSnapshot, Error> {
        let declared = self.taker.client.describe_from_memory(self.first).await?.topology;
        let links = self.log.task_links(&self.first.task.job, &declared).await?;
        let attempt = |limit| self.attempt(&declared, links.as_ref(), limit, &take_tasks);
        let Some(paused) = links.as_ref().filter(|it| self.may_pause && it.can_pause()) else {
            return self.finish(attempt(Duration::ZERO).await?, links.as_ref()).await;
        };
        let (since, limit) = (Instant::now(), self.taker.timeout / PAUSE_SHARE_OF_TIMEOUT);
        loop {
            let taken = paused.while_paused(limit, attempt(limit)).await?;
            if taken.still.is_some() || since.elapsed() >= self.taker.timeout {
                return paused.while_kept(self.finish(taken, Some(paused))).await;
            }
            tokio::time::sleep(REST_BETWEEN_PAUSES).await;
        }
    }

    /// It first waits up to `limit` for the job to stand still.
    async fn attempt(
        &self,
        declared: &[u8],
        links: Option<&TaskLinks>,
        limit: Duration,
        take_tasks: &impl AsyncFn() -> Result<JobSnapshot, Error>,
    ) -> Result<Attempt, Error> {
        let mut still = match links {
            Some(links) => links.until_still(limit).await?,
            None => None,
        };
        let mut before = match &still {
            Some(at) => at.inputs(),
            None => self.log.job_inputs(self.first).await?,
        };
        before.extend(self.log.global_ends(declared).await?);
        let snapshot = take_tasks().await?;
        if let Some((links, at)) = links.zip(still.as_ref())
            && !links.is_still(at).await?
        {
            still = None;
        }
        Ok(Attempt { snapshot, before, still })
    }

    async fn finish(
        &self,
        taken: Attempt,
        links: Option<&TaskLinks>,
    ) -> Result<JobSnapshot, Error> {
        let Attempt { mut snapshot, before, still } = taken;
        self.log
            .complete_cuts(self.taker.client, before, still.as_ref(), &mut snapshot.parts)
            .await?;
        if let (Some(links), Some(at), Ok(())) = (links, &still, snapshot.check_cut()) {
            match self.taker.add_in_flight(&mut snapshot, links.records_in_flight(at)).await {
                // It is still good for a backup.
                Err(Error::Invalid(why)) => snapshot.set_obstacle(&why),
                Err(Error::Corrupt(_)) => {
                    snapshot.set_obstacle(
                        "the job purged records in flight before they were read. Take another",
                    );
                }
                outcome => outcome?,
            }
        }
        Ok(snapshot)
    }
}
