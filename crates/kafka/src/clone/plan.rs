//! What `tidemark clone` does in Kafka, and in which order.
//!
//! It checks all that it can before the clone's partitions are reserved. Then come the input positions with the records
//! in flight, the changelogs with their marks, and the rows. So a changelog with marks shows that the positions were set before
//! any task could move them.

use std::collections::BTreeMap;

use futures::Stream;
use futures::future::try_join_all;
use tidemark_client::{Error, LogError, Row};
use tidemark_protocol::{CloneStage, Name, PartitionId, wire};

use crate::clone::inputs::CloneInputs;
use crate::clone::offsets::{CloneOffsets, IfUndeclared};
use crate::clone::positions::ClonePositions;
use crate::clone::producer::CloneProducer;
use crate::clone::topics::{CloneLogs, ClonedLog, Found, not_of_this_clone};
use crate::connection::blocking_calls::{invalid, retry_async};
use crate::{KafkaLog, StoreFormat};

/// A clone that nothing in Kafka stands against.
pub struct ClonePlan {
    log: KafkaLog,
    clone: Name,
    stage: CloneStage,
    changelogs: BTreeMap<Name, ClonedLog>,
    inputs: CloneInputs,
}

impl KafkaLog {
    /// Checks that `clone` is a new job, or this snapshot's clone, and can start from the snapshot's positions. It
    /// changes nothing.
    pub async fn plan_clone(
        &self,
        clone: &Name,
        parts: &BTreeMap<PartitionId, wire::Snapshot>,
        stage: CloneStage,
        if_undeclared: IfUndeclared,
    ) -> Result<ClonePlan, LogError> {
        let mut changelogs = BTreeMap::new();
        for (partition, part) in parts.iter().filter(|(it, _)| !it.has_records_in_flight()) {
            let store = &partition.store;
            if !changelogs.contains_key(store) {
                let model = self.topic(partition).await?;
                let count = parts.keys().filter(|it| it.store == *store).count();
                if count != model.partitions as usize {
                    let why = format!("the snapshot lacks some partitions of {}", model.name);
                    return Err(invalid(why));
                }
                changelogs.insert(store.clone(), ClonedLog::new(clone, partition, part.id, model));
            }
        }
        let largest = changelogs.values().map(|it| &it.model).max_by_key(|it| it.partitions);
        let inputs = match largest.filter(|it| it.format == StoreFormat::Plain) {
            Some(model) => CloneInputs::Rust(ClonePositions::new(parts, model)),
            None => {
                CloneInputs::Streams(CloneOffsets::new(self, clone, parts, if_undeclared).await?)
            }
        };
        let (log, clone) = (self.clone(), clone.clone());
        let mut plan = ClonePlan { log, clone, stage, changelogs, inputs };
        plan.check().await?;
        Ok(plan)
    }
}

impl ClonePlan {
    /// Sets the input positions and makes the changelogs, or what an earlier call has left of that. The clone's
    /// partitions must have been reserved. `in_flight` has the rows of the snapshot's records in flight.
    pub async fn make(
        mut self,
        in_flight: impl Stream<Item = Result<Row, Error>> + Unpin,
    ) -> Result<CloneLogs, Error> {
        let (work, written) =
            (format!("{}-inputs", self.clone), self.inputs.written_models(&self.log));
        let producer = CloneProducer::fence(&self.log, &work, &written.await?).await?;
        self.stage = self.stage.max(CloneStage::Reserved);
        // Again, since another command may have finished before the fence.
        self.check().await?;
        self.inputs.set_lacking(&self.log, &self.clone, &producer, in_flight).await?;
        // And again, since a job that has just started may have taken other positions.
        let has_run = self.check().await?;
        let Self { log, clone, changelogs, inputs, .. } = self;
        let topics = try_join_all(changelogs.values().map(|it| log.make_changelog(it))).await?;
        inputs.tie_to(&log, &clone, &producer, &topics).await?;
        let stores = changelogs.into_iter().zip(topics).map(|((store, a), b)| (store, (a, b)));
        Ok(CloneLogs { stores: stores.collect(), log, clone, inputs, has_run })
    }

    /// Returns whether the clone has run.
    async fn check(&mut self) -> Result<bool, LogError> {
        let has_marks = self.has_marks().await?;
        let Self { log, clone, stage, changelogs, inputs } = &*self;
        if !has_marks && *stage > CloneStage::Reserved {
            return Err(invalid(CloneStage::name_is_taken(clone)));
        }
        let positions = inputs.compare(log, clone).await?;
        if !has_marks && *stage == CloneStage::Absent && positions.exist {
            let why = format!("Kafka has input positions of a job {clone}: choose another name");
            return Err(invalid(why));
        }
        let mut trace = positions.trace_of_a_run;
        for changelog in changelogs.values() {
            if trace.is_none() && log.is_written_by_job(changelog).await? {
                trace = Some(format!("it has written to {}", changelog.name));
            }
        }
        if let Some(trace) = trace.as_ref().filter(|_| !has_marks || positions.are_lacking) {
            return Err(invalid(format!(
                "{clone} cannot get the snapshot's input positions, since it has run: {trace}. Give \
                 the clone a new name"
            )));
        }
        inputs.check_records(log, clone).await?;
        if let (CloneInputs::Streams(offsets), None) = (inputs, &trace) {
            offsets.check_later_work(log).await?;
        }
        Ok(trace.is_some())
    }

    /// Whether an earlier command has come as far as the marks. Fails if a changelog is another job's.
    async fn has_marks(&mut self) -> Result<bool, LogError> {
        let (log, mut has_marks, mut unknown) = (&self.log, false, None);
        let is_ours = matches!(self.stage, CloneStage::Reserved | CloneStage::Filled);
        for changelog in self.changelogs.values_mut() {
            match retry_async(log.shared.config.timeout, || log.find_marks(changelog)).await? {
                Found::Nothing => {}
                Found::OwnMarks { with_rows } => {
                    (has_marks, changelog.takes_rows) = (true, with_rows)
                }
                Found::Trimmed if is_ours => has_marks = true,
                Found::Trimmed => unknown = Some(not_of_this_clone(changelog)),
            }
        }
        unknown.filter(|_| !has_marks).map_or(Ok(has_marks), Err)
    }
}
