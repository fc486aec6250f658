//! The Rust tasks whose input positions do not keep their stream times: see `last_deletes`.

use tidemark_client::{Changelog, Client, Doubt, Error, StoreTime};
use tidemark_protocol::{PartitionId, Settings, TaskId};

use crate::log::kafka_log::Topic;
use crate::positions::saved::{Found, SavedPosition};
use crate::{JobPositions, KafkaLog, StoreFormat};

impl JobPositions {
    /// The task's partitions that have [`Doubt::StreamTime`].
    pub async fn stream_times_in_doubt(
        &self,
        client: &Client,
        index: u32,
    ) -> Result<Vec<PartitionId>, Error> {
        if without_stream_times(&self.load(index).await?).is_none() {
            return Ok(Vec::new());
        }
        let times = self.store_times(client, index).await?.into_iter();
        Ok(times.filter(|(.., time)| time.is_in_doubt).map(|(partition, ..)| partition).collect())
    }

    /// An operator's word that the task's stores have their stream times, as far as they exist. It
    /// fences the task, and saves those times with its position.
    pub async fn accept_stream_times(&self, client: &Client, index: u32) -> Result<(), Error> {
        let with_times = async |found: &Found| {
            let Some(mut saved) = without_stream_times(found).cloned() else { return Ok(None) };
            let last_deletes = saved.last_deletes.insert(Default::default());
            for (_, topic, time) in self.store_times(client, index).await? {
                if let Some((end, time)) = time.reached {
                    last_deletes.raise(topic, end, time);
                }
            }
            Ok(Some(saved))
        };
        self.rewrite(index, with_times).await.map(drop)
    }

    async fn store_times(
        &self,
        client: &Client,
        index: u32,
    ) -> Result<Vec<(PartitionId, &Topic, StoreTime)>, Error> {
        let (task, mut times) = (TaskId { job: self.job.clone(), index }, Vec::new());
        for (store, topic) in self.changelogs.iter().filter(|(_, topic)| index < topic.partitions) {
            let partition = task.partition(store.clone());
            let time = client.store_time(&partition, &self.log, None).await?;
            times.push((partition, topic, time));
        }
        Ok(times)
    }
}

impl KafkaLog {
    /// Refuses to rebuild a partition whose stream time may be known to it alone.
    pub(crate) async fn check_stream_time_kept(
        &self,
        client: &Client,
        partition: &PartitionId,
        settings: Option<Settings>,
    ) -> Result<(), Error> {
        let TaskId { job, index } = &partition.task;
        if self.topic(partition).await?.format != StoreFormat::Plain {
            return Ok(());
        }
        let Some(positions) = self.positions(job).await? else { return Ok(()) };
        if without_stream_times(&positions.load(*index).await?).is_none() {
            return Ok(());
        }
        let time = client.store_time(partition, self, settings).await?;
        if time.is_in_doubt {
            return Err(Doubt::StreamTime.error(partition));
        }
        if time.reached.is_some() && self.delete_retention(partition).await?.is_some() {
            return Err(Error::Invalid(format!(
                "only {partition} may know its stream time, since an earlier version has logged its \
                 deletes: let this version open the task once, and then rebuild it"
            )));
        }
        Ok(())
    }
}

fn without_stream_times(found: &Found) -> Option<&SavedPosition> {
    let Found::Saved(saved) = found else { return None };
    (saved.last_deletes.is_none() && !saved.starts_over).then_some(saved)
}
