//! What a Kafka Streams job reads, writes and logs.
//!
//! Each owner declares that for the whole job when it opens a store, so a snapshot has it even if the job is down.
//! Without a declaration, as after an import, every topic that is named as one of the job's counts as such.

use std::collections::BTreeSet;

use prost::Message;
use tidemark_client::LogError;
use tidemark_protocol::wire::{Subtopology, Topology};
use tidemark_protocol::{Name, Offset, PartitionId};

use crate::group_offsets::Offsets;
use crate::{KafkaLog, StoreFormat};

/// How the names end of the topics through which Kafka Streams sends records from task to task.
const INTERNAL_TOPICS: [&str; 3] =
    ["-repartition", "-subscription-registration-topic", "-subscription-response-topic"];
/// The same for a join on a foreign key that has no name.
const UNNAMED_JOIN: &str = "-KTABLE-FK-JOIN-SUBSCRIPTION-";

/// Whether `topic` is named as one through which `job` sends records from task to task.
pub(crate) fn is_named_internal(job: &Name, topic: &str) -> bool {
    topic.starts_with(&format!("{job}-"))
        && (topic.contains(UNNAMED_JOIN) || INTERNAL_TOPICS.iter().any(|it| topic.ends_with(it)))
}

pub(crate) struct JobTopology {
    pub(crate) subtopologies: Vec<Subtopology>,
    pub(crate) is_transactional: bool,
    pub(crate) reads_by_pattern: bool,
    /// How many different declarations it has. They differ during a deploy, and for a store that was given up.
    pub(crate) declarations: usize,
}

impl JobTopology {
    /// All that any of the `declarations` says, or `None` if there is none. The job has committed the `offsets`.
    pub(crate) fn declared<'a>(
        declarations: impl Iterator<Item = &'a [u8]>,
        offsets: &Offsets,
    ) -> Option<Self> {
        let distinct = BTreeSet::from_iter(declarations.filter(|it| !it.is_empty()));
        let all = Vec::from_iter(distinct.into_iter().filter_map(|it| Topology::decode(it).ok()));
        let mut joined = Self {
            is_transactional: all.iter().all(|it| it.is_transactional),
            reads_by_pattern: all.iter().any(|it| it.reads_by_pattern),
            declarations: all.len(),
            subtopologies: all.into_iter().flat_map(|it| it.subtopologies).collect(),
        };
        if joined.reads_by_pattern {
            // These have matched since the last open, and any subtopology may read them.
            let later = &topics_of(offsets) - &joined.topics(|it| &it.inputs);
            joined.subtopologies.iter_mut().for_each(|it| it.inputs.extend(later.clone()));
        }
        (joined.declarations > 0).then_some(joined)
    }

    /// Those of one kind, in all subtopologies.
    pub(crate) fn topics(&self, kind: impl Fn(&Subtopology) -> &[String]) -> BTreeSet<String> {
        self.subtopologies.iter().flat_map(kind).cloned().collect()
    }

    /// The job's inputs that `subtopology` may write to.
    pub(crate) fn inputs_written_by(&self, subtopology: &Subtopology) -> BTreeSet<String> {
        let mut inputs = self.topics(|it| &it.inputs);
        inputs.retain(|it| subtopology.chooses_outputs || subtopology.outputs.contains(it));
        inputs
    }
}

fn topics_of(offsets: &Offsets) -> BTreeSet<String> {
    offsets.values().map(|it| it.topic.clone()).collect()
}

impl KafkaLog {
    /// For a job that has declared nothing: the worst that its `offsets`, its `stores` and the topics' names allow.
    pub(crate) async fn undeclared_topology(
        &self,
        stores: &[PartitionId],
        offsets: &Offsets,
    ) -> Result<JobTopology, LogError> {
        let job = &stores[0].task.job;
        let named = self.topics_of(job).await?.into_iter().map(|(it, _)| format!("{job}-{it}"));
        let (internal, mut changelogs): (Vec<_>, _) =
            named.partition(|it| is_named_internal(job, it));
        changelogs.retain(|it| it.ends_with(StoreFormat::KeyValue.topic_ending()));
        let mut inputs = topics_of(offsets);
        for input in &inputs {
            // It may be the changelog of a table that stays local.
            if self.find(input).await?.is_some() && self.settings(input).await?.is_compacted() {
                changelogs.push(input.clone());
            }
        }
        inputs.extend(internal.clone());
        let only = Subtopology {
            changelogs,
            inputs: Vec::from_iter(inputs),
            internal_inputs: internal.clone(),
            outputs: internal,
            chooses_outputs: false,
        };
        let is_transactional = !self.has_plain_last_record(stores).await?;
        let subtopologies = vec![only];
        Ok(JobTopology {
            subtopologies,
            is_transactional,
            reads_by_pattern: false,
            declarations: 0,
        })
    }

    /// Whether any of these changelogs ends with a record. With transactions, a marker comes last.
    pub(crate) async fn has_plain_last_record(
        &self,
        stores: &[PartitionId],
    ) -> Result<bool, LogError> {
        self.any(stores.to_vec(), |shared, store| {
            let (topic, index) = (shared.topic(&store, false)?, store.task.index);
            let (start, end) = shared.bounds(&topic, index)?;
            let last = start.max(Offset(end.0.saturating_sub(1)))..end;
            Ok(shared.first_record(&topic, index, last, |_| ())?.is_some())
        })
        .await
    }
}
