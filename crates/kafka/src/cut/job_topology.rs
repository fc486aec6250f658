//! What a Kafka Streams job reads, writes and logs.
//!
//! Each owner declares that for the whole job when it opens a store, so a snapshot has it even if the job is down.
//! Without a declaration, as after an import, every topic that is named as one of the job's counts as such.

use std::collections::BTreeSet;

use prost::Message;
use tidemark_client::{Client, Error, LogError};
use tidemark_protocol::wire::{Subtopology, Topology};
use tidemark_protocol::{Name, Offset, PartitionId};

use crate::connection::group_offsets::topics_of;
use crate::cut::job_inputs::changelog_of;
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
    pub(crate) can_pause: bool,
    global_inputs: BTreeSet<String>,
    /// How many different declarations it has. They differ during a deploy, and for a store that was given up.
    pub(crate) declarations: usize,
}

impl JobTopology {
    /// All that any of the `declarations` says, or `None` if there is none. The job is known to `read` those topics.
    pub(crate) fn declared<'a>(
        declarations: impl Iterator<Item = &'a [u8]>,
        read: &BTreeSet<String>,
    ) -> Option<Self> {
        let distinct = BTreeSet::from_iter(declarations.filter(|it| !it.is_empty()));
        let all = Vec::from_iter(distinct.into_iter().filter_map(|it| Topology::decode(it).ok()));
        let mut joined = Self {
            is_transactional: all.iter().all(|it| it.is_transactional),
            reads_by_pattern: all.iter().any(|it| it.reads_by_pattern),
            can_pause: all.iter().all(|it| it.can_pause),
            global_inputs: all.iter().flat_map(|it| it.global_inputs.clone()).collect(),
            declarations: all.len(),
            subtopologies: all.into_iter().flat_map(|it| it.subtopologies).collect(),
        };
        if joined.reads_by_pattern {
            // These have matched since the last open, and any subtopology may read them.
            let later = read - &joined.topics(|it| &it.inputs);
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
        inputs.retain(|it| may_write(subtopology, it));
        inputs
    }

    /// The topics of its global stores that it may write to. A cut has their ends among its inputs.
    pub(crate) fn written_global_inputs(&self) -> BTreeSet<String> {
        let mut topics = &self.global_inputs - &self.topics(|it| &it.inputs);
        topics.retain(|topic| self.subtopologies.iter().any(|it| may_write(it, topic)));
        topics
    }
}

fn may_write(subtopology: &Subtopology, topic: &String) -> bool {
    subtopology.chooses_outputs || subtopology.outputs.contains(topic)
}

impl KafkaLog {
    /// For a job that has declared nothing: the worst that the topics which it is known to `read`, its `stores` and
    /// the topics' names allow.
    pub(crate) async fn undeclared_topology(
        &self,
        client: &Client,
        stores: &[PartitionId],
        read: BTreeSet<String>,
    ) -> Result<JobTopology, Error> {
        let (job, mut inputs) = (&stores[0].task.job, read);
        let (mut internal, mut changelogs) = (Vec::new(), Vec::new());
        let own = BTreeSet::from_iter(stores.iter().map(changelog_of));
        for topic in self.topics_of(job).await?.into_iter().map(|(it, _)| format!("{job}-{it}")) {
            if is_named_internal(job, &topic) {
                if inputs.contains(&topic) || !self.is_read_by_another(job, &topic).await? {
                    internal.push(topic);
                }
            } else if topic.ends_with(StoreFormat::KeyValue.topic_ending())
                && (own.contains(&topic) || !is_changelog_of_another(client, job, &topic).await?)
            {
                changelogs.push(topic);
            }
        }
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
            ..Subtopology::default()
        };
        let is_transactional = !self.has_plain_last_record(stores).await?;
        let subtopologies = vec![only];
        Ok(JobTopology {
            subtopologies,
            is_transactional,
            reads_by_pattern: false,
            can_pause: false,
            global_inputs: BTreeSet::new(),
            declarations: 0,
        })
    }

    async fn is_read_by_another(&self, job: &Name, topic: &str) -> Result<bool, LogError> {
        for other in longer_names(job, topic) {
            match self.group_offsets(other.as_str()).await {
                Ok(offsets) if topics_of(&offsets).contains(topic) => return Ok(true),
                Ok(_) | Err(LogError::Denied(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(false)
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

/// The other jobs that would name a topic so, as `fraud-eu` beside `fraud`.
fn longer_names(job: &Name, topic: &str) -> Vec<Name> {
    let ends = topic.match_indices('-').map(|(at, _)| at).filter(|&at| at > job.as_str().len());
    ends.filter_map(|end| Name::new(&topic[..end]).ok()).collect()
}

/// Whether such a job has opened a store on it, or is a clone. An import may have taken it by mistake.
async fn is_changelog_of_another(client: &Client, job: &Name, topic: &str) -> Result<bool, Error> {
    for other in longer_names(job, topic) {
        let listed = match client.partitions(&other).await {
            Err(Error::Denied(_)) => continue,
            listed => listed?,
        };
        if let Some(partition) = listed.iter().find(|it| changelog_of(it) == topic) {
            let store = client.peek(partition).await?;
            if store.owned || store.opened_at_snapshot != 0 {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
