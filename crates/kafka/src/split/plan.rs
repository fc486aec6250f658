//! What a split is to make, and all that can be checked before it changes anything.
//!
//! The plan is a function of the snapshot, which has the job's declaration. So the marks record it, by naming that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_client::{Changelog, Client, Error, LogError, Range, Row};
use tidemark_protocol::wire::split_rule::Kind;
use tidemark_protocol::wire::{self, Subtopology};
use tidemark_protocol::{ChangelogId, Name, Offset, PartitionId, Settings, SnapshotId};

use super::rules::Divider;
use super::share::Share;
use crate::clone::topics::ClonedLog;
use crate::connection::blocking_calls::invalid;
use crate::constants::{MAX_CONCURRENT_POSITION_READS, SPLIT_ROWS_WAIT, SPLIT_SAMPLE_ROWS};
use crate::cut::job_cut::{Parts, RECORDS_BETWEEN_TASKS, cuts};
use crate::cut::job_topology::JobTopology;
use crate::log::kafka_log::Topic;
use crate::{KafkaLog, StoreFormat};

/// A split that nothing in the snapshot or in its job stands against.
pub struct SplitPlan {
    pub(super) log: KafkaLog,
    pub(super) client: Client,
    pub(super) job: Name,
    pub(super) new: Name,
    /// Without one, this command does all the work.
    pub share: Option<Share>,
    pub(super) stores: Vec<Arc<DividedStore>>,
    /// The partitions of all stores, store by store.
    pub(super) parents: Vec<Parent>,
    /// The job's own inputs, with the partitions that they had at the snapshot.
    pub(super) inputs: Vec<Topic>,
    /// Its repartition topics.
    pub(super) links: Vec<Topic>,
    pub(super) subtopologies: Vec<Subtopology>,
}

pub(super) struct DividedStore {
    pub(super) source: Topic,
    pub(super) target: ClonedLog,
    pub(super) divider: Divider,
    pub(super) settings: Settings,
}

/// One partition of the snapshot.
pub(super) struct Parent {
    pub(super) id: PartitionId,
    /// Its place among the plan's.
    pub(super) store: usize,
    snapshot: SnapshotId,
    /// Where its changelog goes on, and since when log compaction may have worked on that.
    pub(super) offset: Offset,
    pub(super) taken: SystemTime,
}

/// The same topic with twice the partitions.
pub(super) fn doubled(topic: &Topic) -> Topic {
    Topic { partitions: 2 * topic.partitions, ..topic.clone() }
}

impl KafkaLog {
    /// For a snapshot whose `parts` were built from these `changelogs`. It changes nothing.
    pub async fn plan_split(
        &self,
        client: &Client,
        new: &Name,
        parts: &Parts,
        changelogs: &BTreeMap<PartitionId, ChangelogId>,
    ) -> Result<SplitPlan, Error> {
        let stores = parts.iter().filter(|(it, _)| !it.has_records_in_flight());
        let job = parts.keys().next().expect("it has a part").task.job.clone();
        check_cuts(&job, parts)?;
        let topology = declared(&job, parts)?;
        let (log, client, new) = (self.clone(), client.clone(), new.clone());
        let (inputs, links) = self.inputs_and_links(parts, &topology).await?;
        let subtopologies = topology.subtopologies;
        let mut plan = SplitPlan {
            log,
            client,
            job,
            new,
            share: None,
            stores: Vec::new(),
            parents: Vec::new(),
            inputs,
            links,
            subtopologies,
        };
        let mut by_store = BTreeMap::<_, Vec<_>>::new();
        stores.for_each(|it| by_store.entry(&it.0.store).or_default().push(it));
        for partitions in by_store.values() {
            plan.add_store(partitions, changelogs).await?;
        }
        plan.check_rules_are_known()?;
        plan.discount_early_growth(parts)?;
        Ok(plan)
    }

    async fn inputs_and_links(
        &self,
        parts: &Parts,
        topology: &JobTopology,
    ) -> Result<(Vec<Topic>, Vec<Topic>), LogError> {
        let (internal, mut inputs, mut links) =
            (topology.topics(|it| &it.internal_inputs), Vec::new(), Vec::new());
        for name in topology.topics(|it| &it.inputs) {
            let known = cuts(parts).flat_map(|(_, cut)| &cut.inputs).filter(|it| it.topic == name);
            let (last, topic) = (known.max_by_key(|it| it.partition), self.find(&name).await?);
            let is_same = |topic: &Topic| last.is_some_and(|it| it.topic_id == topic.id[..]);
            match topic.zip(last) {
                Some((topic, _)) if internal.contains(&name) => links.push(topic),
                Some((topic, last)) if is_same(&topic) => {
                    inputs.push(Topic { partitions: last.partition + 1, ..topic });
                }
                _ => {
                    return Err(invalid(format!(
                        "{name} was made anew since the snapshot, or is gone"
                    )));
                }
            }
        }
        Ok((inputs, links))
    }
}

/// The tasks' commits need not fit together, as a clone's must, since each changelog is followed from its own.
fn check_cuts(job: &Name, parts: &Parts) -> Result<(), LogError> {
    for part in parts.values() {
        let why =
            part.cut().map_or("`tidemark snapshot create` did not take it", |it| &it.obstacle);
        if !why.is_empty() && !why.starts_with(RECORDS_BETWEEN_TASKS) {
            return Err(invalid(format!("this snapshot of {job} cannot be split: {why}")));
        }
    }
    Ok(())
}

fn declared(job: &Name, parts: &Parts) -> Result<JobTopology, LogError> {
    let declared = JobTopology::declared(parts.values().map(|it| &*it.topology), &BTreeSet::new());
    let has_rules = |it: &Subtopology| it.split_rules.len() == it.changelogs.len();
    let why = match declared.filter(|it| it.subtopologies.iter().all(has_rules)) {
        None => {
            "only a Kafka Streams job can be, once it has declared its stores. Start it with the \
             present client, and take another snapshot"
        }
        Some(it) if it.declarations > 1 => {
            "different versions of it have opened its stores. Finish the deploy, drop any store that \
             it no longer has, and take another snapshot"
        }
        Some(it) if !it.is_transactional => "it needs processing.guarantee=exactly_once_v2",
        Some(it) if it.reads_by_pattern => "it reads by a pattern. Have it name its topics",
        Some(topology) => return Ok(topology),
    };
    Err(invalid(format!("{job} cannot be split: {why}")))
}

impl SplitPlan {
    async fn add_store(
        &mut self,
        partitions: &[(&PartitionId, &wire::Snapshot)],
        changelogs: &BTreeMap<PartitionId, ChangelogId>,
    ) -> Result<(), Error> {
        let (first, part) = partitions[0];
        let (source, found) =
            (self.log.topic(first).await?, self.client.describe_from_memory(first).await?);
        let is_of_source = |(it, _): &(&PartitionId, _)| changelogs[*it].bytes() == &source.id[..];
        if partitions.len() != source.partitions as usize || !partitions.iter().all(is_of_source) {
            let why = format!("{} was made anew or has grown since the snapshot", source.name);
            return Err(Error::Invalid(why));
        }
        let settings = found.settings.clone().filter(|_| found.exists);
        let settings = settings.ok_or_else(|| Error::absent(first, &found))?.into();
        for &(id, part) in partitions {
            self.parents.push(Parent {
                id: id.clone(),
                store: self.stores.len(),
                snapshot: SnapshotId::new(part.id).expect("no snapshot has the id 0"),
                offset: Offset(part.offset),
                taken: SystemTime::UNIX_EPOCH + Duration::from_millis(part.created_ms),
            });
        }
        let target = ClonedLog::of_split(&self.new, first, part.id, doubled(&source));
        let divider = self.divider(&source)?;
        self.stores.push(DividedStore { source, target, divider, settings }.into());
        Ok(())
    }

    fn divider(&self, source: &Topic) -> Result<Divider, LogError> {
        let declared = self.subtopologies.iter().find_map(|it| {
            Some((it, it.split_rules[it.changelogs.iter().position(|it| *it == source.name)?]))
        });
        let given_up =
            || invalid(format!("the job no longer logs to {}: drop that store", source.name));
        let (subtopology, mut rule) = declared.ok_or_else(given_up)?;
        // With one partition every rule fits every row, and such a store may have a window in its keys.
        if source.partitions == 1
            && source.format == StoreFormat::KeyValue
            && (rule.kind(), rule.key_start, rule.is_named) == (Kind::Key, 0, false)
        {
            rule.set_kind(Kind::Unknown);
        }
        let primary_partitions = self.primary_partitions(subtopology);
        if rule.kind() == Kind::Subscription && primary_partitions.is_none() {
            return Err(invalid(format!(
                "{} cannot be split: its task joins tables of different numbers of partitions by \
                 foreign keys",
                source.name
            )));
        }
        Ok(Divider {
            rule,
            partitions: source.partitions,
            primary_partitions: primary_partitions.unwrap_or(1),
            window_bytes: source.format.key_suffix_bytes(),
        })
    }

    /// Those of the tables to which a `subtopology` answers subscriptions, if they all have the same.
    pub(super) fn primary_partitions(&self, subtopology: &Subtopology) -> Option<u32> {
        let written = self.links.iter().filter(|it| subtopology.outputs.contains(&it.name));
        let responses =
            written.filter(|it| it.name.to_lowercase().contains("-subscription-response-"));
        let counts = BTreeSet::from_iter(responses.map(|it| it.partitions));
        counts.first().copied().filter(|_| counts.len() == 1)
    }

    /// An input may have grown before the snapshot. It then has more partitions than its readers have tasks.
    fn discount_early_growth(&mut self, parts: &Parts) -> Result<(), LogError> {
        let known = Vec::from_iter(cuts(parts).flat_map(|(_, cut)| &cut.inputs));
        for input in &mut self.inputs {
            let Some(reader) = self.subtopologies.iter().find(|it| it.inputs.contains(&input.name))
            else {
                continue;
            };
            let changelogs = self.stores.iter().map(|it| &it.source);
            let tasks = changelogs
                .filter(|it| reader.changelogs.contains(&it.name))
                .map(|it| it.partitions)
                .max();
            // Only its outputs tell the tasks of a subtopology without stores, unless the job has named their number.
            let outputs = self.links.iter().filter(|it| reader.outputs.contains(&it.name));
            let half = input.partitions / 2;
            let has_read_upper_half = known.iter().any(|it| {
                it.topic == input.name && it.partition >= half && !it.metadata.is_empty()
            });
            let likely = tasks.or(outputs.map(|it| it.partitions).max());
            if likely.map(|it| 2 * it) == Some(input.partitions) && !has_read_upper_half {
                input.partitions = half;
            } else if let Some(tasks) = tasks.filter(|&it| it < input.partitions) {
                return Err(invalid(format!(
                    "{} has grown to {} partitions, and a split of {tasks} tasks needs twice their number",
                    input.name, input.partitions
                )));
            }
        }
        Ok(())
    }

    fn check_rules_are_known(&self) -> Result<(), LogError> {
        let unknown =
            self.parents.iter().filter(|it| self.store(it).divider.rule.kind() == Kind::Unknown);
        let names =
            BTreeSet::from_iter(unknown.map(|it| StoreFormat::name_in_any_job(&it.id.store)));
        if names.is_empty() {
            return Ok(());
        }
        Err(invalid(format!(
            "only the job knows where the rows of {} belong. {HOW_TO_NAME}",
            Vec::from_iter(names).join(", ")
        )))
    }

    pub(super) fn store(&self, parent: &Parent) -> &DividedStore {
        &self.stores[parent.store]
    }

    /// The snapshot's rows of `parent`, from the key `from` on.
    pub(super) async fn rows(
        &self,
        parent: &Parent,
        from: &[u8],
        limit: usize,
    ) -> Result<BoxStream<'static, Result<Row, Error>>, Error> {
        let mut keys = self.store(parent).source.format.logged_keys();
        keys.start = keys.start.max(from.to_vec().into());
        let reader = self.client.reader(parent.id.clone(), Offset::ZERO, SPLIT_ROWS_WAIT);
        Ok(reader.at_snapshot(parent.snapshot).scan(Range::from(keys).limit(limit)).await?.value)
    }

    /// Holds the first rows of each partition against its rule. The copy does so with all.
    pub(super) async fn check_samples(&self) -> Result<(), Error> {
        let check = async |parent: &Parent| {
            if self.log.high_watermark(&parent.id).await? > parent.offset.next() {
                self.check_deletes_are_kept(parent, parent.taken).await?;
            }
            let (store, mut rows) =
                (self.store(parent), self.rows(parent, &[], SPLIT_SAMPLE_ROWS).await?);
            while let Some(row) = rows.try_next().await? {
                let (key, value, _) = store.source.format.record(&row.key, &row.value)?;
                let children = store.divider.children(parent.id.task.index, &key);
                children.and(store.divider.value(value)).ok_or_else(|| misplaced(&parent.id))?;
            }
            Ok(())
        };
        self.for_each_parent(check).await
    }

    /// Fails if log compaction may have removed a delete that was decided `since` that time.
    pub(super) async fn check_deletes_are_kept(
        &self,
        parent: &Parent,
        since: SystemTime,
    ) -> Result<(), Error> {
        let retention = self.log.delete_retention(&parent.id).await?;
        if retention.is_some_and(|it| since.elapsed().is_ok_and(|age| age > it / 2)) {
            let why = "it is behind by over half of delete.retention.ms";
            return Err(too_late(&self.store(parent).source, why));
        }
        Ok(())
    }

    /// Fails if the job is no longer as the snapshot has it.
    pub(super) async fn check_job(&self) -> Result<(), Error> {
        for topic in self.stores.iter().map(|it| &it.source).chain(&self.inputs) {
            if self.log.find(&topic.name).await?.is_none_or(|now| now.id != topic.id) {
                return Err(invalid(format!("{} was made anew, or is gone", topic.name)).into());
            }
        }
        let check = async |parent: &Parent| {
            let found = self.client.describe_from_memory(&parent.id).await?;
            let now = JobTopology::declared([&*found.topology].into_iter(), &BTreeSet::new());
            let why = if now
                .is_some_and(|it| it.subtopologies != self.subtopologies || !it.is_transactional)
            {
                "its job has other stores, topics or rules than at the snapshot. Take another, and split \
                 that under a new name"
            } else if found.ceiling.is_some() && self.store(parent).settings.expires() {
                "it has a timestamp ceiling, which the new stores would lack"
            } else {
                return Ok(());
            };
            Err(Error::Invalid(format!("{} cannot be split: {why}", parent.id)))
        };
        self.for_each_parent(check).await
    }

    async fn for_each_parent(
        &self,
        check: impl AsyncFn(&Parent) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let checks = stream::iter(&self.parents).map(|it| check(it));
        checks.buffer_unordered(MAX_CONCURRENT_POSITION_READS).try_collect().await
    }
}

const HOW_TO_NAME: &str = "Give each such store a rule in the job's tidemark.split.rules, as STORE=key, \
    STORE=key[FROM:TO], STORE=both or STORE=one. Then restart the job, and take another snapshot";

/// For a row that its rule does not explain.
pub(super) fn misplaced(parent: &PartitionId) -> Error {
    Error::Invalid(format!(
        "{parent} has a row that Kafka's default partitioner would not have sent there. A job whose \
         producers use another cannot be split. Or the store's keys are not its records'. {HOW_TO_NAME}"
    ))
}

pub(super) fn too_late(changelog: &Topic, why: &str) -> Error {
    Error::Invalid(format!(
        "{} may have lost records that the split needs: {why}. Take another snapshot, and split that \
         under a new name",
        changelog.name
    ))
}
