//! Makes one cut of a job from those of its tasks, or finds the *obstacle* to a clone of it.
//!
//! Each task takes its snapshot at a commit of its own. Together those are a consistent cut of the job only if all
//! logged state is in the snapshot, every input has a position, and each record on its way between tasks is
//! known. Whatever cannot be told is an obstacle.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_client::{Client, Error, LogError};
use tidemark_protocol::wire::{self, InputOffset};
use tidemark_protocol::{Name, PartitionId};

use crate::connection::group_offsets::{Offsets, by_place, place};
use crate::cut::job_inputs::changelog_of;
use crate::cut::job_topology::JobTopology;
use crate::cut::standstill::Standstill;
use crate::{KafkaLog, StoreFormat};

pub(crate) type Parts = BTreeMap<PartitionId, wire::Snapshot>;
type Obstacle = Option<String>;

/// A Kafka Streams job's snapshot, with what is known of the job.
struct StreamsCut<'a> {
    log: &'a KafkaLog,
    parts: &'a mut Parts,
    topology: JobTopology,
    /// The offsets of its inputs from before the snapshot, and from after it.
    before: Offsets,
    after: Offsets,
}

/// How the obstacle begins that is looked for last. Snapshots keep it, and a split goes by these words.
pub(crate) const RECORDS_BETWEEN_TASKS: &str = "records may have been on their way through";

impl KafkaLog {
    /// Completes the cuts of a job's snapshot, with the offsets of the tasks that have no store, and with any reason
    /// why it cannot be cloned. `before` are the [job's inputs](Self::job_inputs) and
    /// [global ends](Self::global_ends) from before it was taken. If the job has stood `still` since, it is no
    /// obstacle that records were in flight.
    pub async fn complete_cuts(
        &self,
        client: &Client,
        before: Vec<InputOffset>,
        still: Option<&Standstill>,
        parts: &mut Parts,
    ) -> Result<(), Error> {
        let Some(first) = parts.keys().next().cloned() else { return Ok(()) };
        let obstacle = match self.topic(&first).await?.format {
            StoreFormat::Plain => self.lacking_rust_store(&first.task.job, parts).await?,
            _ => {
                StreamsCut::new(self, client, by_place(before), parts)
                    .await?
                    .complete(still)
                    .await?
            }
        };
        if let Some(obstacle) = obstacle {
            cuts_mut(parts).for_each(|cut| cut.obstacle.clone_from(&obstacle));
        }
        Ok(())
    }

    /// A Rust task's position names the changelogs that it goes with.
    async fn lacking_rust_store(&self, job: &Name, parts: &Parts) -> Result<Obstacle, LogError> {
        let topic = |it: &PartitionId| StoreFormat::Plain.topic(job, it.store.as_str());
        let taken = BTreeSet::from_iter(parts.keys().map(|it| (topic(it), it.task.index)));
        let saved = self.saved_positions(job).await?;
        let named = saved
            .into_iter()
            .filter(|(_, it)| !it.starts_over)
            .flat_map(|(task, it)| it.changelogs.into_iter().map(move |(topic, _)| (topic, task)));
        for (topic, task) in Vec::from_iter(named.filter(|it| !taken.contains(it))) {
            if self.find(&topic).await?.is_some() {
                return Ok(Some(format!(
                    "it lacks the store of {topic} in task {task}. Let the job open that task \
                     first, or delete the topic if the job has given that store up"
                )));
            }
        }
        Ok(None)
    }
}

impl<'a> StreamsCut<'a> {
    async fn new(
        log: &'a KafkaLog,
        client: &Client,
        mut before: Offsets,
        parts: &'a mut Parts,
    ) -> Result<Self, Error> {
        let stores = Vec::from_iter(parts.keys().cloned());
        let mut after = log.group_offsets(stores[0].task.job.as_str()).await?;
        let read = log.topics_read_by(&stores[0].task.job, &after).await?;
        let topology = match JobTopology::declared(parts.values().map(|it| &*it.topology), &read) {
            Some(declared) => declared,
            None => log.undeclared_topology(client, &stores, read).await?,
        };
        let global = topology.written_global_inputs();
        let ends = Vec::from_iter(before.values().filter(|it| global.contains(&it.topic)).cloned());
        // Kafka keeps the offsets of a former input for a week.
        let inputs = topology.topics(|it| &it.inputs);
        for offsets in [&mut before, &mut after] {
            offsets.retain(|(topic, _), _| inputs.contains(topic));
        }
        cuts_mut(parts).for_each(|cut| cut.inputs.retain(|it| inputs.contains(&it.topic)));
        cuts_mut(parts).take(1).for_each(|cut| cut.inputs.extend(ends.clone()));
        Ok(Self { log, parts, topology, before, after })
    }

    async fn complete(mut self, still: Option<&Standstill>) -> Result<Obstacle, LogError> {
        let ends = still.filter(|_| self.topology.is_transactional).map(|it| it.ends.keys());
        let watched =
            BTreeSet::from_iter(ends.into_iter().flatten().map(|(topic, _)| topic.clone()));
        let mut obstacle = self.lacking_store().await?.or_else(|| self.first_commit());
        if obstacle.is_none() {
            obstacle = self.add_other_inputs(&watched).await?;
        }
        if obstacle.is_none() {
            obstacle = self.records_between_tasks(&watched).await?;
        }
        let advice = match self.topology.declarations {
            0 => {
                ". That goes by the topics' names. A job tells which are its own once it restarts with \
                 the present client, on a cluster of format 3"
            }
            1 => "",
            _ => {
                ". Different versions of the job have opened its stores: finish the deploy, and drop \
                 any store that it no longer has"
            }
        };
        Ok(obstacle.map(|it| it + advice))
    }

    /// Tells of a changelog whose store the snapshot does not have in full.
    async fn lacking_store(&self) -> Result<Obstacle, LogError> {
        // An import also fills stores that the job then keeps local.
        let use_of = |part: &wire::Snapshot| (!part.topology.is_empty(), part.owned);
        let (most, mut counts) = (self.parts.values().map(use_of).max(), BTreeMap::new());
        let used = self.parts.iter().filter(|(_, it)| Some(use_of(it)) == most);
        let used = BTreeSet::from_iter(used.map(|(partition, _)| &partition.store));
        for partition in self.parts.keys().filter(|it| used.contains(&it.store)) {
            *counts.entry(changelog_of(partition)).or_insert(0) += 1;
        }
        let job =
            self.parts.keys().next().map(|it| format!("{}-", it.task.job)).unwrap_or_default();
        for name in self.topology.topics(|it| &it.changelogs) {
            let Some(topic) = self.log.find(&name).await? else { continue };
            let store = name.strip_prefix(&job).and_then(|it| it.strip_suffix("-changelog"));
            return Ok(Some(match (counts.get(&name), store) {
                (Some(&count), _) if count >= topic.partitions => continue,
                (Some(count), _) => {
                    format!("it has {count} of the {} partitions of {name}", topic.partitions)
                }
                (None, Some(store)) => {
                    format!("the store {store} stays local, or the job has yet to open it")
                }
                (None, None) => format!("a table that stays local has {name} as its changelog"),
            }));
        }
        Ok(None)
    }

    /// A cut that was read from the log has the offsets of other owners too. If such an owner had none at its own
    /// snapshot, that one would stand for it.
    fn first_commit(&self) -> Obstacle {
        let of_owners = cuts(self.parts).filter(|(_, cut)| cut.request != 0);
        let told = BTreeSet::from_iter(of_owners.flat_map(|(_, cut)| &cut.inputs).map(place));
        let is_new = |it: &&(String, u32)| !self.before.contains_key(it) && !told.contains(it);
        let (topic, _) = self.after.keys().find(is_new)?;
        Some(format!("the job began to read a partition of {topic} while it was taken"))
    }

    /// Gives every partition of every input a position, and each that is not internal its topic's id. The
    /// snapshot takes all that is unread in the `watched` topics.
    async fn add_other_inputs(&mut self, watched: &BTreeSet<String>) -> Result<Obstacle, LogError> {
        let known = BTreeSet::from_iter(cuts(self.parts).flat_map(|it| &it.1.inputs).map(place));
        let internal = self.topology.topics(|it| &it.internal_inputs);
        let (mut others, mut ids) = (Vec::new(), BTreeMap::new());
        for name in self.topology.topics(|it| &it.inputs) {
            let topic = match self.log.find(&name).await? {
                Some(topic) => topic,
                None if self.topology.reads_by_pattern => continue,
                None => return Ok(Some(format!("the job's input {name} does not exist"))),
            };
            for partition in
                (0..topic.partitions).filter(|&it| !known.contains(&(name.clone(), it)))
            {
                let position = match self.before.get(&(name.clone(), partition)) {
                    Some(committed) => Some(committed.clone()),
                    None if watched.contains(&name) => {
                        Some(InputOffset { topic: name.clone(), partition, ..Default::default() })
                    }
                    None => self.log.start_if_empty(&topic, partition).await?,
                };
                let Some(position) = position else {
                    return Ok(Some(format!(
                        "partition {partition} of {name} has records, and the job has no offset for \
                         it. Take a snapshot once the job has read from there"
                    )));
                };
                others.push(position);
            }
            let id = if internal.contains(&name) { Vec::new() } else { topic.id.to_vec() };
            ids.insert(name, id);
        }
        let mut cuts = Vec::from_iter(cuts_mut(self.parts));
        // They are dealt out, so that no manifest grows much.
        for (input, turn) in others.into_iter().zip((0..cuts.len()).cycle()) {
            cuts[turn].inputs.push(input);
        }
        for input in cuts.into_iter().flat_map(|cut| &mut cut.inputs) {
            if let Some(id) = ids.get(&input.topic) {
                input.topic_id = id.clone().into();
            }
        }
        Ok(None)
    }

    async fn records_between_tasks(
        &self,
        watched: &BTreeSet<String>,
    ) -> Result<Obstacle, LogError> {
        for writer in &self.topology.subtopologies {
            let mut topics = &self.topology.inputs_written_by(writer) - watched;
            let Some(link) = topics.first().cloned() else { continue };
            // Without transactions, the next task may have committed a record whose source is not committed.
            if !self.topology.is_transactional {
                topics.extend(writer.inputs.iter().cloned());
            }
            // In this order, since a job that has read a repartition topic purges it.
            if self.log.has_unread(topics, None, &self.before).await? || self.has_moved().await? {
                return Ok(Some(format!(
                    "{RECORDS_BETWEEN_TASKS} {link}. Take a snapshot once the job has read all of \
                     that, and has no input"
                )));
            }
        }
        Ok(None)
    }

    /// Whether the job has committed other offsets since before the snapshot.
    async fn has_moved(&self) -> Result<bool, LogError> {
        let job = &self.parts.keys().next().expect("it has a part").task.job;
        let (mut now, inputs) =
            (self.log.group_offsets(job.as_str()).await?, self.topology.topics(|it| &it.inputs));
        now.retain(|(topic, _), _| inputs.contains(topic));
        Ok(now != self.before || self.after != self.before)
    }
}

/// Those of owners come last, and so win. One that was read from the log has the inputs of the other subtopologies too.
pub(crate) fn cuts(parts: &Parts) -> impl Iterator<Item = (&PartitionId, &wire::Cut)> {
    let mut cuts =
        Vec::from_iter(parts.iter().filter_map(|(partition, it)| Some((partition, it.cut()?))));
    cuts.sort_by_key(|(_, cut)| cut.request != 0);
    cuts.into_iter()
}

fn cuts_mut(parts: &mut Parts) -> impl Iterator<Item = &mut wire::Cut> {
    parts.values_mut().filter_map(|it| it.label.as_mut()?.cut.as_mut())
}
