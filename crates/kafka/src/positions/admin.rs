//! Shows a Rust job's input positions to an operator, and writes their answers.

use std::sync::Arc;

use tidemark_client::LogError;
use tidemark_protocol::{Name, Offset, TaskId};

use crate::connection::blocking_calls::invalid;
use crate::log::kafka_log::Topic;
use crate::positions::earlier::EarlierPositions;
use crate::positions::producer::KafkaProducer;
use crate::positions::saved::{Found, SavedPosition, positions_name};
use crate::{KafkaLog, StoreFormat};

/// What an operator says of a task's input position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PositionAnswer {
    /// It goes with the changelogs that the job has now. This takes a `StartOver` back.
    Keep,
    /// As `Keep`, with another number.
    Set(u64),
    /// It has ended. The task opens once its changelogs have no record.
    StartOver,
}

/// A task's input position.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TaskPosition {
    /// `None` before the first commit, and if it is lost.
    pub position: Option<u64>,
    /// The task has run, and Kafka no longer has its position.
    pub is_lost: bool,
    /// An operator has ended it, and the task has not opened since.
    pub starts_over: bool,
    /// The topics that it goes with.
    pub changelogs: Vec<(String, ChangelogState)>,
}

/// What has become of a changelog since a position was saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangelogState {
    /// It is the same topic.
    Same,
    /// Another topic has its name.
    MadeAnew,
    /// No topic has its name.
    Deleted,
}

/// The input positions of one Rust job, with its topics as they were when this was made.
pub struct JobPositions {
    pub(crate) log: KafkaLog,
    pub(crate) job: Name,
    /// By store.
    pub(crate) changelogs: Vec<(Name, Topic)>,
    positions: Option<Topic>,
    earlier: Arc<EarlierPositions>,
}

impl KafkaLog {
    /// `None` if Kafka has no topic of a Rust job with that name.
    pub async fn positions(&self, job: &Name) -> Result<Option<JobPositions>, LogError> {
        let stores = self.stores(job, StoreFormat::Plain).await?;
        let (log, job) = (self.clone(), job.clone());
        self.call(move |shared| {
            let mut changelogs = Vec::new();
            for store in stores.iter().filter_map(|(store, _)| Name::new(store).ok()) {
                let name = StoreFormat::Plain.topic(&job, store.as_str());
                changelogs.extend(shared.describe(name, StoreFormat::Plain)?.map(|it| (store, it)));
            }
            let positions = shared.describe(positions_name(&job), StoreFormat::Plain)?;
            if changelogs.is_empty() && positions.is_none() {
                return Ok(None);
            }
            let earlier = Arc::new(EarlierPositions::new(shared, &job)?);
            Ok(Some(JobPositions { log, job, changelogs, positions, earlier }))
        })
        .await
    }
}

impl JobPositions {
    /// How many tasks the job has.
    pub fn tasks(&self) -> u32 {
        let of_changelogs = self.changelogs.iter().map(|(_, topic)| topic.partitions).max();
        self.positions.as_ref().map(|topic| topic.partitions).max(of_changelogs).unwrap_or(0)
    }

    /// The task's last committed position. It fences nobody.
    pub async fn show(&self, index: u32) -> Result<TaskPosition, LogError> {
        let (found, _) = self.find(self.positions.clone(), index, Offset::ZERO).await?;
        Ok(self.summary(&found))
    }

    /// Fences the task, so that no running owner overwrites the answer, and then writes it. Gives the
    /// position before and after.
    pub async fn answer(
        &self,
        index: u32,
        answer: PositionAnswer,
    ) -> Result<[TaskPosition; 2], LogError> {
        let changelogs = self.changelogs_of(index);
        if self.changelogs.is_empty() && answer != PositionAnswer::StartOver {
            return Err(invalid(format!("{} has no changelog: make its topics first", self.job)));
        }
        let change = |found: &Found| {
            let saved =
                if let Found::Saved(saved) = found { saved.clone() } else { Default::default() };
            // The operator knows better, should Kafka have lost records or torn a transaction.
            let (ends, linked_from) = Default::default();
            let saved = SavedPosition { ends, linked_from, ..saved };
            match answer {
                // The job has fewer tasks than it once had.
                PositionAnswer::Keep | PositionAnswer::Set(_) if changelogs.is_empty() => None,
                PositionAnswer::Keep => {
                    saved.position.is_some().then(|| saved.tied_to(&changelogs))
                }
                PositionAnswer::Set(position) => {
                    Some(SavedPosition { position: Some(position), ..saved.tied_to(&changelogs) })
                }
                PositionAnswer::StartOver => Some(SavedPosition { starts_over: true, ..saved }),
            }
        };
        Ok(self
            .rewrite(index, async |found| Ok(change(found)))
            .await?
            .each_ref()
            .map(|it| self.summary(it)))
    }

    /// Fences the task, and saves what `change` makes of its position, if anything. Gives the position
    /// before and after.
    pub(crate) async fn rewrite<E: From<LogError>>(
        &self,
        index: u32,
        change: impl AsyncFnOnce(&Found) -> Result<Option<SavedPosition>, E>,
    ) -> Result<[Found; 2], E> {
        let (log, changelogs) = (&self.log, self.changelogs_of(index));
        let positions = match (&self.positions, changelogs.first()) {
            (Some(topic), _) if index < topic.partitions => topic.clone(),
            (_, Some(model)) => log.positions_topic(&self.job, index, model).await?,
            (_, None) => return Err(invalid(format!("{} has no task {index}", self.job)).into()),
        };
        let task = TaskId { job: self.job.clone(), index };
        let producer = KafkaProducer::start(log, &task, (&[], Vec::new()), &positions).await?;
        let (before, is_first) = self.find(Some(positions), index, producer.first_probe).await?;
        let after = change(&before).await?;
        if let Some(after) = &after {
            let marks = is_first && !changelogs.is_empty();
            let group = if marks { Some((self.earlier.group()?, changelogs)) } else { None };
            producer.save_position(after.clone(), group).await?;
        }
        // To close a producer blocks for about 100 ms, which would hold up the other tasks' answers.
        _ = tokio::task::spawn_blocking(move || drop(producer)).await;
        Ok([before.clone(), after.map_or(before, Found::Saved)])
    }

    /// As [`JobPositions::show`], with all that is saved.
    pub(crate) async fn load(&self, index: u32) -> Result<Found, LogError> {
        Ok(self.find(self.positions.clone(), index, Offset::ZERO).await?.0)
    }

    /// The task's position, and whether `positions` has yet to get a record of it.
    async fn find(
        &self,
        positions: Option<Topic>,
        index: u32,
        own: Offset,
    ) -> Result<(Found, bool), LogError> {
        let (changelogs, earlier) = (self.changelogs_of(index), self.earlier.clone());
        self.log
            .call(move |shared| {
                if let Some(topic) = positions.filter(|topic| index < topic.partitions) {
                    match SavedPosition::load_below(shared, &topic, index, own)? {
                        Found::Nothing => {}
                        found => return Ok((found, false)),
                    }
                }
                let names = Vec::from_iter(changelogs.iter().map(|topic| topic.name.clone()));
                if !names.is_empty()
                    && let Some(saved) = earlier.load(shared, &names, index)?
                {
                    return Ok((Found::Saved(saved), true));
                }
                for topic in &changelogs {
                    if shared.bounds(topic, index)?.1 > Offset::ZERO {
                        return Ok((Found::Lost, true));
                    }
                }
                Ok((Found::Nothing, true))
            })
            .await
    }

    fn changelogs_of(&self, index: u32) -> Vec<Topic> {
        let topics = self.changelogs.iter().map(|(_, topic)| topic);
        topics.filter(|topic| index < topic.partitions).cloned().collect()
    }

    fn summary(&self, found: &Found) -> TaskPosition {
        let Found::Saved(saved) = found else {
            return TaskPosition { is_lost: matches!(found, Found::Lost), ..Default::default() };
        };
        let state = |name: &str| match self.changelogs.iter().find(|(_, it)| it.name == name) {
            Some((_, topic)) if saved.names(topic) => ChangelogState::Same,
            Some(_) => ChangelogState::MadeAnew,
            None => ChangelogState::Deleted,
        };
        TaskPosition {
            position: saved.position,
            is_lost: false,
            starts_over: saved.starts_over,
            changelogs: saved.changelogs.iter().map(|(it, _)| (it.clone(), state(it))).collect(),
        }
    }
}
