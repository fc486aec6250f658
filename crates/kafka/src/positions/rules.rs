//! When an open takes a task's input position.
//!
//! A reset and a change of stores can leave the same topics, so an open never infers which it was. It
//! takes the position if that goes with one of the task's changelogs, and none of them was made anew.
//! Otherwise it stops, and an operator answers with `tidemark position`.

use rdkafka::consumer::ConsumerGroupMetadata;
use tidemark_client::{Extent, LogError};
use tidemark_protocol::{Name, Offset, TaskId};

use crate::log::kafka_log::Topic;
use crate::positions::earlier::EarlierPositions;
use crate::positions::last_deletes::LastDeletes;
use crate::positions::producer::KafkaProducer;
use crate::positions::saved::{Found, SavedPosition};
use crate::positions::torn_transactions::OpenedLogs;
use crate::{KafkaLog, StoreFormat};

/// What a saved position means for a task that opens with certain changelogs.
enum Verdict {
    Take,
    /// The task starts from no position, provided that its changelogs have no record.
    StartOver,
    /// Only an operator can tell. It has the reason.
    Ask(String),
}

fn judge(saved: &SavedPosition, own: &[Topic]) -> Verdict {
    let made_anew = own.iter().find(|topic| saved.was_made_anew(topic));
    let is_tied = made_anew.is_none() && own.iter().any(|topic| saved.names(topic));
    let was_written_by_hand = saved.changelogs.is_empty();
    match (saved.position, made_anew) {
        _ if saved.starts_over => Verdict::StartOver,
        _ if is_tied => Verdict::Take,
        (None, _) => Verdict::StartOver,
        (Some(_), _) if was_written_by_hand => Verdict::Take,
        (Some(position), Some(Topic { name, .. })) => {
            Verdict::Ask(format!("has input position {position}, but {name} was made anew since"))
        }
        (Some(position), None) => Verdict::Ask(format!(
            "has input position {position}, but has committed that with none of these stores"
        )),
    }
}

/// The position of a task that `producer` has just fenced. From now on the task has a record in
/// `positions` that names its changelogs, so a missing one has been lost.
pub(crate) async fn resume(
    log: &KafkaLog,
    producer: &KafkaProducer,
    (task, stores): (&TaskId, &[Name]),
    (own, extents): (&[Topic], &[Extent]),
    positions: &Topic,
) -> Result<SavedPosition, LogError> {
    let (topic, index, probe) = (positions.clone(), task.index, producer.first_probe);
    let load = move |shared: &_| SavedPosition::load_below(shared, &topic, index, probe);
    let found = log.call(load).await?;
    let (saved, group) = match found {
        Found::Saved(saved) => (Some(saved), None),
        Found::Lost => (None, None),
        Found::Nothing => {
            let (saved, group) = earlier_position(log, task).await?;
            let is_new = extents.iter().all(|extent| extent.end == Offset::ZERO);
            (saved.or(is_new.then(SavedPosition::default)), Some(group))
        }
    };
    let command = log.position_command(&task.job);
    let next = match saved.as_ref().map(|saved| (judge(saved, own), saved)) {
        Some((Verdict::Take, saved)) => {
            let logs = OpenedLogs { log, index, changelogs: own, extents };
            position_of_rows(logs, task, positions, saved).await?
        }
        Some((Verdict::StartOver, _)) if !has_had_records(log, task, stores, extents).await? => {
            Ok(SavedPosition { last_deletes: Some(LastDeletes::default()), ..Default::default() })
        }
        Some((Verdict::StartOver, saved)) => Err(format!(
            "is to start from no input position, but its changelogs have records. To start over, \
             delete them, make them anew and run `tidemark drop {}`. To go on, run `{command} {}`",
            task.job,
            match saved.position {
                Some(_) => "--keep".into(),
                None => format!("--task {index} --set POSITION"),
            }
        )),
        Some((Verdict::Ask(why), _)) => Err(format!(
            "{why}. To go on from there, run `{command} --keep`. To start the job over, run \
             `{command} --start-over`"
        )),
        None => Err(format!(
            "has run before, but its input position is gone. Find out how far it had come, and run \
             `{command} --task {index} --set POSITION`"
        )),
    };
    let mut next = match next {
        Ok(next) => next,
        Err(why) => {
            // A newer owner would explain it.
            producer.confirm_owner().await?;
            return Err(LogError::Lost(format!("task {index} of {} {why}", task.job)));
        }
    };
    let mut is_news = saved.as_ref() != Some(&next);
    for (topic, extent) in own.iter().zip(extents) {
        is_news |= next.begin_links(topic, extent.end) || !next.names(topic);
    }
    if group.is_some() || is_news {
        let group = group.map(|group| (group, own.to_vec()));
        producer.save_position(next.clone().tied_to(own), group).await?;
    }
    Ok(next)
}

/// `saved`, unless Kafka has aborted a later position and committed its rows. The inner error is for an operator.
async fn position_of_rows(
    logs: OpenedLogs<'_>,
    task: &TaskId,
    positions: &Topic,
    saved: &SavedPosition,
) -> Result<Result<SavedPosition, String>, LogError> {
    let Some(ahead) = logs.ahead_of(saved).await? else { return Ok(Ok(saved.clone())) };
    if let Some(aborted) = logs.aborted_position(positions, saved).await? {
        let (job, task) = (&task.job, task.index);
        tracing::warn!(%job, task, "Kafka has torn a transaction: taking the position of its rows");
        return Ok(Ok(aborted));
    }
    Ok(Err(format!(
        "has rows of input beyond its position {}, at {ahead}: Kafka has torn a transaction. Start the \
         job over, or accept those rows with `{} --task {} --set POSITION`. At the same position \
         their input counts twice",
        saved.position.unwrap_or_default(),
        logs.log.position_command(&task.job),
        task.index
    )))
}

/// It may be under a store that the task no longer has.
async fn earlier_position(
    log: &KafkaLog,
    task: &TaskId,
) -> Result<(Option<SavedPosition>, ConsumerGroupMetadata), LogError> {
    let (job, index, mut topics) = (task.job.clone(), task.index, Vec::new());
    for (store, partitions) in log.stores(&job, StoreFormat::Plain).await? {
        topics.extend((index < partitions).then(|| StoreFormat::Plain.topic(&job, &store)));
    }
    log.call(move |shared| {
        let earlier = EarlierPositions::new(shared, &job)?;
        Ok((earlier.load(shared, &topics, index)?, earlier.group()?))
    })
    .await
}

/// A topic that was made anew may have no record and yet not be empty: the marker of a transaction
/// goes to it by its name.
async fn has_had_records(
    log: &KafkaLog,
    task: &TaskId,
    stores: &[Name],
    extents: &[Extent],
) -> Result<bool, LogError> {
    for (store, extent) in stores.iter().zip(extents) {
        let (partition, start) = (task.partition(store.clone()), extent.start());
        if start > Offset::ZERO || log.has_record(&partition, start..extent.end).await? {
            return Ok(true);
        }
    }
    Ok(false)
}
