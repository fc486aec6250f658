//! Where a Rust job's input positions are: the compacted topic `JOB-tidemark-positions`, with a
//! partition for each task.
//!
//! Each transaction writes one record there. So a position lasts however long a task is idle,
//! however its changelogs are trimmed, and whichever stores it has. `rules` says when an
//! open takes it, and `admin` has what an operator does otherwise.

use rdkafka::admin::{NewPartitions, NewTopic, TopicReplication};
use rdkafka::error::RDKafkaErrorCode;
use tidemark_client::LogError;
use tidemark_protocol::{Name, Offset, TaskId};

use crate::connection::blocking_calls::{coded_error, invalid, log_error, retry_async, within};
use crate::connection::librdkafka_ffi::Polled;
use crate::constants::{CALL_RETRY_DELAY, POSITIONS_SEGMENT_BYTES, SUCCESSOR_TIMEOUT};
use crate::log::kafka_log::{Shared, Topic};
use crate::log::topic_admin::replicas;
use crate::log::topic_settings::UNCLEAN_ELECTIONS;
use crate::positions::commit_links::LINKED_HEADER;
use crate::positions::last_deletes::{LAST_DELETES_HEADER, LastDeletes};
use crate::positions::skipped_records::{CommittedEnds, ENDS_HEADER};
use crate::{KafkaLog, StoreFormat};

/// The key of a [`SavedPosition`].
pub(crate) const POSITION_KEY: &[u8] = b"position";
/// Earlier versions cannot parse it, so they stop too.
const START_OVER: &str = "start-over";

/// A task's input position. As text it is `start-over` if an operator has said so, then a number or
/// `none`, and then `NAME=ID` for each changelog.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct SavedPosition {
    /// `None` until the first commit.
    pub(crate) position: Option<u64>,
    /// The name and the id of each topic that the position goes with.
    pub(crate) changelogs: Vec<(String, u128)>,
    /// An operator has ended it. The rest is kept, so that they can take that back.
    pub(crate) starts_over: bool,
    /// `None` if the changelogs may have had deletes that no position tells of.
    pub(crate) last_deletes: Option<LastDeletes>,
    pub(crate) ends: CommittedEnds,
    /// From where on each changelog's transactions have `commit_links`.
    pub(crate) linked_from: CommittedEnds,
}

impl SavedPosition {
    /// The same position, for `changelogs`.
    pub(crate) fn tied_to(self, changelogs: &[Topic]) -> Self {
        let entry = |topic: &Topic| (topic.name.clone(), u128::from_be_bytes(topic.id));
        Self { changelogs: changelogs.iter().map(entry).collect(), starts_over: false, ..self }
    }

    /// Has the links of `topic` begin at its `end`, unless they have begun. Returns whether that is news.
    pub(crate) fn begin_links(&mut self, topic: &Topic, end: Offset) -> bool {
        let is_news = self.linked_from.get(topic).is_none();
        if is_news {
            self.linked_from.insert(topic, end.max(self.ends.of(topic)));
        }
        is_news
    }

    /// What the next transaction's link in `topic` names, if it has links.
    pub(crate) fn linked_end(&self, topic: &Topic) -> Option<Offset> {
        Some(self.linked_from.get(topic)?.max(self.ends.of(topic)))
    }

    pub(crate) fn encode(&self) -> String {
        let position = self.position.map_or("none".into(), |position| position.to_string());
        let words = self.starts_over.then(|| START_OVER.into()).into_iter().chain([position]);
        let changelogs = self.changelogs.iter().map(|(name, id)| format!("{name}={id:x}"));
        Vec::from_iter(words.chain(changelogs)).join(" ")
    }

    fn decode(value: &[u8]) -> Option<Self> {
        let mut words = str::from_utf8(value).ok()?.split_whitespace().peekable();
        let starts_over = words.next_if_eq(&START_OVER).is_some();
        let position = match words.next()? {
            "none" => None,
            number => Some(number.parse().ok()?),
        };
        let changelogs = words.map(|word| {
            let (name, id) = word.split_once('=')?;
            Some((name.into(), u128::from_str_radix(id, 16).ok()?))
        });
        let changelogs = changelogs.collect::<Option<_>>()?;
        Some(Self { position, changelogs, starts_over, ..Self::default() })
    }

    /// `None` for a record with another key, and `Some(None)` for one that cannot be parsed.
    fn of_record(polled: &Polled<'_>) -> Option<Option<Self>> {
        (polled.key() == Some(POSITION_KEY)).then(|| Self::parse(polled))
    }

    fn parse(polled: &Polled<'_>) -> Option<Self> {
        let last_deletes = polled.header(LAST_DELETES_HEADER).map(LastDeletes::decode);
        let [ends, linked_from] = [ENDS_HEADER, LINKED_HEADER]
            .map(|name| polled.header(name).map(CommittedEnds::decode).unwrap_or_default());
        Some(Self { last_deletes, ends, linked_from, ..Self::decode(polled.value()?)? })
    }

    /// The last one that was written, even if it was aborted.
    pub(crate) fn last_written(
        log: &Shared,
        topic: &Topic,
        index: u32,
    ) -> Result<Option<Self>, LogError> {
        let (start, end) = log.bounds(topic, index)?;
        Ok(log.last_written_record(topic, index, start..end, Self::of_record)?.flatten())
    }

    /// The last one that was committed.
    pub(crate) fn load(log: &Shared, topic: &Topic, index: u32) -> Result<Found, LogError> {
        Self::load_below(log, topic, index, Offset::ZERO)
    }

    /// The same for whoever has written a record at offset `own`, and so knows a deposed leader's answer.
    pub(crate) fn load_below(
        log: &Shared,
        topic: &Topic,
        index: u32,
        own: Offset,
    ) -> Result<Found, LogError> {
        let (start, end) = log.bounds(topic, index)?;
        if end < own {
            return Err(LogError::Unavailable(format!(
                "a broker says that partition {index} of {} ends at offset {end}, but it has reached {own}",
                topic.name
            )));
        }
        let last = log.last_record(topic, index, start..end, Self::of_record)?;
        Ok(match last {
            None if start == Offset::ZERO => Found::Nothing,
            last => last.flatten().map_or(Found::Lost, Found::Saved),
        })
    }

    /// Whether it goes with `topic`.
    pub(crate) fn names(&self, topic: &Topic) -> bool {
        self.changelogs.iter().any(|(_, id)| topic.id == id.to_be_bytes())
    }

    /// Whether it goes with an earlier topic of that name.
    pub(crate) fn was_made_anew(&self, topic: &Topic) -> bool {
        !self.names(topic) && self.changelogs.iter().any(|(name, _)| *name == topic.name)
    }
}

/// What Kafka has of a task's position.
#[derive(Clone)]
pub(crate) enum Found {
    Saved(SavedPosition),
    /// No record was ever written, or the topic was made anew.
    Nothing,
    /// The record was deleted, or cannot be parsed.
    Lost,
}

/// How far a producer has written its task's partition of the topic of positions.
#[derive(Clone)]
pub(crate) struct OwnPositions {
    pub(crate) log: KafkaLog,
    pub(crate) topic: Topic,
    pub(crate) index: u32,
    pub(crate) end: Offset,
}

impl OwnPositions {
    /// As [`Self::have_a_successor`], but it waits for one whose open has just begun.
    pub(crate) async fn get_a_successor(self) -> Result<bool, LogError> {
        let since = std::time::Instant::now();
        while !self.clone().have_a_successor().await? {
            if since.elapsed() >= SUCCESSOR_TIMEOUT {
                return Ok(false);
            }
            tokio::time::sleep(CALL_RETRY_DELAY).await;
        }
        Ok(true)
    }

    /// Whether a newer owner has committed there. This one commits only records that were acknowledged, but its
    /// other records and its markers may take any number of offsets.
    pub(crate) async fn have_a_successor(self) -> Result<bool, LogError> {
        let Self { log, topic, index, end } = self;
        log.call(move |shared| {
            let now = shared.describe(topic.name.clone(), topic.format)?;
            if now.is_none_or(|now| now.id != topic.id) {
                return Ok(false);
            }
            let (start, stable) = shared.bounds(&topic, index)?;
            Ok(shared.first_record(&topic, index, start.max(end)..stable, |_| ())?.is_some())
        })
        .await
    }
}

pub(crate) fn positions_name(job: &Name) -> String {
    format!("{job}-tidemark-positions")
}

impl Shared {
    /// An empty one if the task has none. A position that is gone stops an open, but no other reader of the log.
    pub(crate) fn position_if_any(&self, task: &TaskId) -> Result<SavedPosition, LogError> {
        let topic = self.describe(positions_name(&task.job), StoreFormat::Plain)?;
        let topic = topic.filter(|topic| task.index < topic.partitions);
        Ok(match topic.map(|topic| SavedPosition::load(self, &topic, task.index)).transpose()? {
            Some(Found::Saved(saved)) => saved,
            _ => SavedPosition::default(),
        })
    }
}

impl KafkaLog {
    /// What an operator runs to see the job's positions, and extends to answer for them.
    pub(crate) fn position_command(&self, job: &Name) -> String {
        let servers = self.shared.config.properties.get("bootstrap.servers");
        format!("tidemark position {job} --kafka {}", servers.map_or("ADDR", |it| it))
    }

    /// The job's topic of positions, with a partition for the task `index`. If need be it is made,
    /// or extended, after the model of `changelog`.
    pub(crate) async fn positions_topic(
        &self,
        job: &Name,
        index: u32,
        changelog: &Topic,
    ) -> Result<Topic, LogError> {
        let name = &positions_name(job);
        retry_async(self.shared.config.timeout, || async move {
            let asked = name.clone();
            let found = self.call(|shared| shared.describe(asked, StoreFormat::Plain)).await?;
            match found {
                Some(topic) if index < topic.partitions => {
                    if self.policy(name).await?.expires {
                        return Err(invalid(format!(
                            "the input positions in {name} could expire: set the topic's \
                             cleanup.policy to compact"
                        )));
                    }
                    return Ok(topic);
                }
                found => self.make_positions_topic(name, found.is_some(), changelog).await?,
            }
            Err(LogError::Unavailable(format!("Kafka has yet to show {name}")))
        })
        .await
    }

    async fn make_positions_topic(
        &self,
        name: &str,
        exists: bool,
        changelog: &Topic,
    ) -> Result<(), LogError> {
        let Shared { admin, config, .. } = &*self.shared;
        let outcomes = if exists {
            let more = NewPartitions::new(name, changelog.partitions as usize);
            within(config.timeout, admin.create_partitions([&more], &config.admin_options()))
                .await?
        } else {
            let model = changelog.name.clone();
            let replicas = self.call(move |shared| replicas(shared, &model)).await?;
            let model = self.settings(&changelog.name).await?;
            let segment_bytes = POSITIONS_SEGMENT_BYTES.to_string();
            let partitions = changelog.partitions.cast_signed();
            let mut new = NewTopic::new(name, partitions, TopicReplication::Fixed(replicas))
                .set("cleanup.policy", "compact");
            let wanted = [
                ("min.insync.replicas", None),
                ("segment.bytes", Some(&*segment_bytes)),
                (UNCLEAN_ELECTIONS, Some("false")),
            ];
            // A broker may refuse a setting that it does not have.
            for (setting, value) in wanted {
                if let Some(of_model) = model.get(setting) {
                    new = new.set(setting, value.unwrap_or(of_model));
                }
            }
            within(config.timeout, admin.create_topics([&new], &config.admin_options())).await?
        };
        use RDKafkaErrorCode::{InvalidPartitions, TopicAlreadyExists};
        match outcomes.map_err(log_error)?.pop() {
            // Another task has been first.
            None | Some(Ok(_) | Err((_, TopicAlreadyExists | InvalidPartitions))) => Ok(()),
            Some(Err((_, code))) => Err(coded_error(
                code,
                format!("cannot make {name}, compacted and with a partition for each task: {code}"),
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_is_text_that_is_read_back() {
        let (name, id) = ("job-cards-tidemark".to_owned(), 0xabc_u128.to_be_bytes());
        let topic = Topic { name, format: StoreFormat::Plain, id, partitions: 1 };
        let by_hand = SavedPosition { position: Some(7), ..SavedPosition::default() };
        let tied = by_hand.clone().tied_to(&[topic]);
        let ended = SavedPosition { starts_over: true, ..tied.clone() };
        for (saved, text) in [
            (by_hand, "7\n"),
            (SavedPosition::default(), "none"),
            (tied, "7 job-cards-tidemark=abc"),
            (ended, "start-over 7 job-cards-tidemark=abc"),
        ] {
            assert_eq!(saved.encode(), text.trim());
            assert_eq!(SavedPosition::decode(text.as_bytes()), Some(saved));
        }
        assert_eq!([b"", &b"-1"[..], b"7 8"].map(SavedPosition::decode), [None, None, None]);
    }
}
