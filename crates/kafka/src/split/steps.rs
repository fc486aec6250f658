//! What a split has done, as offsets of the group `NEW-tidemark-import`. Each is committed with the work that it
//! stands for.
//!
//! A parent's step is under its own changelog, and the last step under the job's first input. Each names the
//! id of a new changelog, so what an abandoned split has left counts for nothing.

use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use rdkafka::TopicPartitionList;
use tidemark_client::LogError;
use tidemark_protocol::Offset;
use tidemark_protocol::wire::InputOffset;

use crate::connection::blocking_calls::log_error;
use crate::connection::group_offsets::add_offset;
use crate::log::kafka_log::Topic;

/// A longer key is cut, so that the step fits an offset's metadata. Its rows are then written again.
const MAX_KEY_BYTES: usize = 512;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Step {
    /// The children have the snapshot's rows below this key.
    Rows(Vec<u8>),
    /// They have all rows, and the records below this offset. All later ones were decided after this time.
    Log(Offset, SystemTime),
    /// The new job has its offsets.
    Switched,
}

impl Step {
    /// `None` unless it was recorded for this `target`.
    pub(super) fn parse(recorded: &InputOffset, target: &Topic) -> Option<Self> {
        let text = recorded.metadata.strip_prefix(&header(target))?;
        Some(match text.split_once(' ')? {
            ("rows", key) => Self::Rows(BASE64_STANDARD.decode(key).ok()?),
            ("log", time_ms) => {
                let time = SystemTime::UNIX_EPOCH
                    .checked_add(Duration::from_millis(time_ms.parse().ok()?));
                Self::Log(Offset(recorded.offset), time?)
            }
            ("switched", _) => Self::Switched,
            _ => return None,
        })
    }

    /// Adds it to the offsets that are to be committed.
    pub(super) fn add_to(
        &self,
        list: &mut TopicPartitionList,
        (topic, index): (&Topic, u32),
        target: &Topic,
    ) -> Result<(), LogError> {
        let (offset, text) = self.recorded(target);
        add_offset(list, (&topic.name, index.cast_signed()), offset, &text).map_err(log_error)
    }

    fn recorded(&self, target: &Topic) -> (u64, String) {
        let (offset, text) = match self {
            Self::Rows(key) => (
                0,
                format!("rows {}", BASE64_STANDARD.encode(&key[..key.len().min(MAX_KEY_BYTES)])),
            ),
            Self::Log(offset, time) => {
                let time = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
                (offset.0, format!("log {}", time.as_millis()))
            }
            Self::Switched => (0, "switched ".into()),
        };
        (offset, header(target) + &text)
    }
}

fn header(target: &Topic) -> String {
    format!("split {:032x} ", u128::from_be_bytes(target.id))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StoreFormat;

    #[test]
    fn a_step_is_read_back_only_for_the_topic_that_it_was_recorded_for() {
        let topic =
            |id| Topic { name: "a".into(), format: StoreFormat::KeyValue, id, partitions: 2 };
        let read_back = |step: &Step, id| {
            let (offset, metadata) = step.recorded(&topic([1; 16]));
            Step::parse(&InputOffset { offset, metadata, ..Default::default() }, &topic(id))
        };
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(5);
        for step in [
            Step::Rows(vec![]),
            Step::Rows(vec![0, 32]),
            Step::Log(Offset(7), time),
            Step::Switched,
        ] {
            assert_eq!(read_back(&step, [1; 16]), Some(step.clone()));
            assert_eq!(read_back(&step, [2; 16]), None);
        }
        assert_eq!(read_back(&Step::Rows(vec![9; 600]), [1; 16]), Some(Step::Rows(vec![9; 512])));
    }
}
