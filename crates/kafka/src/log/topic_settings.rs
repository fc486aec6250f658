//! A topic's settings, and what each means if a broker leaves it out or gives it as -1.
//!
//! Not every broker has all of Apache Kafka's. Redpanda, for one, lists no
//! `unclean.leader.election.enable`, and has a `delete.retention.ms` of -1.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_client::LogError;

use crate::KafkaLog;
use crate::connection::blocking_calls::{invalid, look_up};
use crate::connection::librdkafka_ffi::describe_settings;
use crate::log::kafka_log::Shared;

pub(crate) const UNCLEAN_ELECTIONS: &str = "unclean.leader.election.enable";
/// Apache Kafka's default. To assume that tombstones stay for ever could bring deleted rows back.
const DEFAULT_DELETE_RETENTION: Duration = Duration::from_secs(24 * 3600);

pub(crate) struct TopicSettings {
    topic: String,
    values: BTreeMap<String, String>,
}

/// When Kafka removes a topic's records.
#[derive(Debug, PartialEq)]
pub(crate) struct CleanupPolicy {
    /// `delete.retention.ms`, if log compaction ever removes the topic's tombstones.
    pub(crate) delete_retention: Option<Duration>,
    /// Whether old records are removed, as those of windows and sessions are.
    pub(crate) expires: bool,
    /// At what age, if by their age.
    pub(crate) retention: Option<Duration>,
}

impl TopicSettings {
    /// As the broker gives it.
    pub(crate) fn get(&self, name: &str) -> Option<&str> {
        self.values.get(name).map(|value| value.trim())
    }

    /// A switch that the broker does not have is off.
    fn is_on(&self, name: &str) -> bool {
        self.get(name).is_some_and(|value| value.eq_ignore_ascii_case("true"))
    }

    /// `None` if there is no limit, which a number below zero says.
    fn limit(&self, name: &str, if_absent: Option<u64>) -> Result<Option<u64>, LogError> {
        let Some(text) = self.get(name) else { return Ok(if_absent) };
        let no_number =
            |_| invalid(format!("{name} of {} is \"{text}\", and no number", self.topic));
        Ok(text.parse::<i128>().map_err(no_number)?.try_into().ok())
    }

    pub(crate) fn allows_unclean_elections(&self) -> bool {
        self.is_on(UNCLEAN_ELECTIONS)
    }

    pub(crate) fn is_compacted(&self) -> bool {
        self.get("cleanup.policy").is_some_and(|it| it.contains("compact"))
    }

    /// Whether old records may be in tiered storage.
    fn is_tiered(&self) -> bool {
        self.is_on("remote.storage.enable")
    }

    /// The largest batch of records that it takes.
    pub(crate) fn max_batch_bytes(&self) -> Result<Option<u64>, LogError> {
        self.limit("max.message.bytes", None)
    }

    pub(crate) fn policy(&self) -> Result<CleanupPolicy, LogError> {
        let cleanup = self.get("cleanup.policy").unwrap_or("delete");
        let default_ms = Some(DEFAULT_DELETE_RETENTION.as_millis() as u64);
        let tombstones_ms = self.limit("delete.retention.ms", default_ms)?;
        Ok(CleanupPolicy {
            delete_retention: tombstones_ms
                .filter(|_| self.is_compacted())
                .map(Duration::from_millis),
            expires: cleanup.contains("delete"),
            retention: self.limit("retention.ms", None)?.map(Duration::from_millis),
        })
    }
}

impl Shared {
    /// It blocks.
    pub(crate) fn settings(&self, topic: &str) -> Result<TopicSettings, LogError> {
        let admin = self.admin.inner();
        let ask = |limit| describe_settings(admin, topic, limit);
        let values = look_up((admin, &self.config), topic, ask)?;
        if values.is_empty() {
            return Err(LogError::Unavailable(format!(
                "Kafka did not tell the settings of {topic}"
            )));
        }
        let settings = TopicSettings { topic: topic.into(), values };
        if settings.is_tiered() {
            self.consumers.expect_tiered_storage();
        }
        Ok(settings)
    }
}

impl KafkaLog {
    pub(crate) async fn settings(&self, topic: &str) -> Result<TopicSettings, LogError> {
        let topic = topic.to_owned();
        self.call(move |shared| shared.settings(&topic)).await
    }

    pub(crate) async fn policy(&self, topic: &str) -> Result<CleanupPolicy, LogError> {
        self.settings(topic).await?.policy()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settings(pairs: &[(&str, &str)]) -> TopicSettings {
        let values = pairs.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        TopicSettings { topic: "topic".into(), values }
    }

    #[test]
    fn a_setting_that_is_left_out_is_off_but_tombstones_are_not_taken_to_last() {
        let none = settings(&[]);
        assert!(!none.allows_unclean_elections() && !none.is_tiered());
        assert_eq!(none.max_batch_bytes(), Ok(None));
        assert_eq!(
            none.policy(),
            Ok(CleanupPolicy { delete_retention: None, expires: true, retention: None })
        );
        let compacted = settings(&[("cleanup.policy", "compact")]).policy().unwrap();
        assert_eq!(compacted.delete_retention, Some(DEFAULT_DELETE_RETENTION));
    }

    #[test]
    fn minus_one_is_no_limit_and_a_word_is_refused() {
        let all = |value| {
            let limits = ["delete.retention.ms", "retention.ms", "max.message.bytes"]
                .map(|name| (name, value));
            settings(&[&limits[..], &[("cleanup.policy", "compact,delete")]].concat())
        };
        let policy =
            |time| Ok(CleanupPolicy { delete_retention: time, expires: true, retention: time });
        assert_eq!((all("-1").policy(), all("-1").max_batch_bytes()), (policy(None), Ok(None)));
        assert_eq!(all("0").policy(), policy(Some(Duration::ZERO)));
        assert!(
            all("1d").policy().unwrap_err().to_string().contains("delete.retention.ms of topic")
        );
    }
}
