//! Keeps each partition's [`Checkpoint`] as a committed offset of the group `JOB-tidemark-import`,
//! where any machine finds it. Imports, Rust owners and the Java client all share them.
//!
//! The offset's metadata is `INCARNATION TIME_MS DELETE_RETENTION_MS STORE_ID`. Earlier versions
//! wrote only the first two or three numbers. Each earlier checkpoint that is kept follows, oldest first,
//! as its offset and those four.

use std::time::{Duration, SystemTime};

use rdkafka::TopicPartitionList;
use rdkafka::consumer::{BaseConsumer, CommitMode, Consumer};
use tidemark_client::{Checkpoint, LogError, StoreIdentity};
use tidemark_protocol::Offset;

use crate::connection::blocking_calls::{log_error, retry_for};
use crate::connection::group_offsets::{add_offset, committed};

/// The retention of a topic that keeps its deletes. Java's numbers are signed.
const FOR_EVER_MS: u64 = i64::MAX.cast_unsigned();

pub(crate) fn load(
    group: &BaseConsumer,
    (topic, partition): (&str, i32),
    timeout: Duration,
) -> Result<Vec<Checkpoint>, LogError> {
    let found = committed(group, &[topic.into()], partition, timeout)?.pop();
    Ok(found.and_then(|(_, offset, text)| parse(Offset(offset), &text)).unwrap_or_default())
}

/// Of two that save at once, one's may be lost. Those that stay are true all the same.
pub(crate) fn save(
    group: &BaseConsumer,
    partition: (&str, i32),
    checkpoint: Checkpoint,
    timeout: Duration,
) -> Result<(), LogError> {
    let text = text(&checkpoint.saved_after(&load(group, partition, timeout)?));
    let mut list = TopicPartitionList::new();
    add_offset(&mut list, partition, checkpoint.offset.0, &text).map_err(log_error)?;
    retry_for(timeout, || group.commit(&list, CommitMode::Sync))
}

fn parse(offset: Offset, text: &str) -> Option<Vec<Checkpoint>> {
    let numbers: Vec<u64> = text.split(' ').map(|word| word.parse().ok()).collect::<Option<_>>()?;
    let (last, earlier) = numbers.split_at(numbers.len().min(4));
    let earlier = earlier.chunks_exact(5).map(|it| parse_one(Offset(it[0]), &it[1..]));
    earlier.chain([parse_one(offset, last)]).collect()
}

fn parse_one(offset: Offset, numbers: &[u64]) -> Option<Checkpoint> {
    let mut numbers = numbers.iter().copied();
    let incarnation = numbers.next()?;
    let time = SystemTime::UNIX_EPOCH.checked_add(Duration::from_millis(numbers.next()?))?;
    let delete_retention =
        numbers.next().filter(|&ms| ms != FOR_EVER_MS).map(Duration::from_millis);
    let store = StoreIdentity { incarnation, store_id: numbers.next().unwrap_or(0) };
    Some(Checkpoint { store, offset, time, delete_retention })
}

fn text(checkpoints: &[Checkpoint]) -> String {
    let Some((last, earlier)) = checkpoints.split_last() else { return String::new() };
    earlier
        .iter()
        .fold(text_of_one(last), |text, it| format!("{text} {} {}", it.offset, text_of_one(it)))
}

fn text_of_one(Checkpoint { store, time, delete_retention, .. }: &Checkpoint) -> String {
    let time_ms = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis();
    let retention_ms = delete_retention.map_or(FOR_EVER_MS.into(), |it| it.as_millis());
    format!("{} {time_ms} {retention_ms} {}", store.incarnation, store.store_id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_is_read_back_and_so_is_one_of_an_earlier_version() {
        let read_back = |written| text(&parse(Offset(4), written).unwrap());
        assert_eq!(read_back("3 5 6 7"), "3 5 6 7");
        assert_eq!(read_back("3 5 6"), "3 5 6 0");
        assert_eq!(read_back("3 5"), "3 5 9223372036854775807 0");
        assert_eq!(parse(Offset(4), &read_back("3 5")).unwrap()[0].delete_retention, None);
        let with_earlier = "3 5 6 7 0 1 2 6 8 2 3 4 6 7";
        assert_eq!(read_back(with_earlier), with_earlier);
        let offsets = parse(Offset(4), with_earlier).unwrap().into_iter().map(|it| it.offset.0);
        assert_eq!(Vec::from_iter(offsets), [0, 2, 4]);
    }
}
