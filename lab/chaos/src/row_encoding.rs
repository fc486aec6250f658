//! The workload's stores, and the encoding of the checker's numeric keys and values as bytes.
//!
//! A key is a group and an index in it. A value's bytes follow from its number, so a value that a
//! read returns either identifies its write or is known to be corrupt.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use tidemark_checker::{Key, OwnerId, Query, Row, Value, Write};
use tidemark_client::{Direction, KeyRange, PartitionId, Range, StoreSpec, TaskId};
use tidemark_protocol::Record;

use crate::Workload;
use crate::family::{self, FAMILY};

pub(crate) const STORES: [&str; 3] = ["plain", "grouped", "window"];
pub(crate) const RETENTIONS_MS: [u64; 3] = [0, 0, 8000];
const PREFIX_BYTES: [u32; 3] = [0, 3, 3];
const STREAM_PREFIX_BYTES: [u32; 3] = [0, 2, 0];

/// The default number of slots. Tasks whose numbers differ by it share one.
const SLOTS: u32 = 5040;

const GROUPS: u32 = 1024;
const HOT_GROUPS: u32 = 16;
/// The keys of a group are `GROUP_SPAN` apart from those of the next.
pub(crate) const GROUP_SPAN: u32 = 256;
/// The first key of the group that holds huge values. No other write goes there.
pub(crate) const HUGE_KEYS: Key = GROUPS * GROUP_SPAN;
const HUGE_BYTES: usize = 300 << 10;

pub(crate) const EMPTY: Value = Value(0);
const CORRUPT: Value = Value(u64::MAX);

/// How long a value is, as two bits of its number.
#[derive(Clone, Copy)]
#[repr(u64)]
pub(crate) enum Size {
    Small = 0,
    Wide = 1 << 30,
    Huge = 1 << 31,
    Large = 3 << 30,
}

/// The padding of some keys as it could leak into a log: as text, in hex and as a list of bytes.
pub(crate) const LEAKED_KEY_PATTERNS: [&str; 3] =
    ["kkkkk", "6b6b6b6b6b", "107, 107, 107, 107, 107"];

pub(crate) const EVERYTHING: Query =
    Query::Range { start: 0, end: None, reverse: false, limit: usize::MAX };

pub(crate) fn specs(workload: Workload) -> Vec<StoreSpec> {
    let prefix_bytes = match workload {
        Workload::Mixed | Workload::Large | Workload::Family => PREFIX_BYTES,
        Workload::Streams => STREAM_PREFIX_BYTES,
    };
    let spec = |store: usize| {
        let spec = StoreSpec::new(STORES[store]).prefix_bytes(prefix_bytes[store]);
        match RETENTIONS_MS[store] {
            _ if store == FAMILY && matches!(workload, Workload::Family) => family::spec(),
            0 => spec,
            ms => spec.retention(Duration::from_millis(ms)),
        }
    };
    (0..STORES.len()).map(spec).collect()
}

pub(crate) fn partition(job: &str, task: u32, store: usize) -> PartitionId {
    PartitionId::new(job, STORES[store], number(task)).expect("the job's name was checked")
}

/// The store of this task whose manifest or file `message` names.
pub(crate) fn store_named_in(message: &str, job: &str, task: u32) -> Option<usize> {
    (0..STORES.len()).find(|&store| {
        let path = format!("/{}", partition(job, task, store));
        message.split(&path).skip(1).any(|rest| !rest.starts_with(|it: char| it.is_ascii_digit()))
    })
}

pub(crate) fn task_id(job: &str, task: u32) -> TaskId {
    TaskId::new(job, number(task)).expect("the job's name was checked")
}

/// Whether the task shares the slot of the one before it. Only such a task can be left idle in a
/// busy slot.
pub(crate) fn shares_slot(task: u32) -> bool {
    matches!(task % 5, 2 | 4)
}

/// The task's number in the store and the log. One that shares a slot is a multiple of `SLOTS`
/// above its neighbour.
fn number(task: u32) -> u32 {
    let own = task + task / SLOTS * SLOTS;
    if shares_slot(task) { own - 1 + SLOTS } else { own }
}

pub(crate) fn task_of(number: u32) -> u32 {
    let lap = number / SLOTS;
    lap / 2 * SLOTS + number % SLOTS + lap % 2
}

/// The owner's value number `count`. Processes count from 1, so it is never [`EMPTY`].
pub(crate) fn value(owner: OwnerId, count: u32, size: Size) -> Value {
    let owner = u64::from(owner.process) << 48 | u64::from(owner.open) << 32;
    Value(owner | u64::from(count) | size as u64)
}

/// The first store's cold rows are wide, so that the state soon outgrows the nodes' caches.
pub(crate) fn usual_size(store: usize, key: Key) -> Size {
    if store == 0 && key / GROUP_SPAN >= HOT_GROUPS { Size::Wide } else { Size::Small }
}

/// Half of all keys are drawn from a few groups, so that reads meet recent writes.
pub(crate) fn random_key(rng: &mut Rng) -> Key {
    let groups = if rng.bool() { HOT_GROUPS } else { GROUPS };
    // The indexes wrap round to 255, which is the very last key of its prefix.
    rng.u32(..groups) * GROUP_SPAN + u32::from(rng.u8(..16).wrapping_sub(1))
}

/// How many keys a large read has: enough for the client's bulk path, and at times for two
/// requests.
pub(crate) fn large_count(rng: &mut Rng) -> usize {
    if rng.u8(..8) == 0 { rng.usize(4000..6000) } else { rng.usize(512..1500) }
}

pub(crate) fn random_range(rng: &mut Rng) -> Query {
    let key = random_key(rng);
    let group = key - key % GROUP_SPAN;
    let few = rng.usize(1..12);
    let (start, end, limit) = match rng.u8(..10) {
        0..4 => (group, Some(group + GROUP_SPAN), usize::MAX),
        4..6 => (group, Some(group + GROUP_SPAN), few),
        6..8 => (key, Some(group + rng.u32(..20)), usize::MAX),
        8 => (key, Some(key + rng.u32(..4 * GROUP_SPAN)), usize::MAX),
        _ => (key, Some(HUGE_KEYS), few),
    };
    Query::Range { start, end, reverse: rng.bool(), limit }
}

pub(crate) fn key_bytes(key: Key) -> Bytes {
    let padding = std::iter::repeat_n(b'k', key as usize % 7);
    key.to_be_bytes().into_iter().chain(padding).collect()
}

pub(crate) fn value_bytes(value: Value) -> Vec<u8> {
    if value == EMPTY {
        return Vec::new();
    }
    let mut rng = Rng::with_seed(value.0);
    let len = match rng.u16(..2000) {
        _ if value.0 & Size::Large as u64 == Size::Large as u64 => rng.usize(2000..100_000),
        _ if value.0 & Size::Huge as u64 != 0 => HUGE_BYTES,
        _ if value.0 & Size::Wide as u64 != 0 => rng.usize(8..2000),
        0 => rng.usize(8..20_000),
        _ => rng.usize(8..120),
    };
    // The second half stays zero, so that blocks compress.
    let mut bytes = vec![0; len];
    rng.fill(&mut bytes[..len / 2]);
    bytes[..8].copy_from_slice(&value.0.to_be_bytes());
    bytes
}

/// The keys that a query asks for, as a range.
pub(crate) fn range(query: Query) -> Range {
    let (start, end, reverse, limit) = match query {
        Query::Get(key) => (key, Some(key + 1), false, 1),
        Query::Range { start, end, reverse, limit } => (start, end, reverse, limit),
    };
    let keys = if start % GROUP_SPAN == 0 && end == Some(start + GROUP_SPAN) {
        KeyRange::prefix(&start.to_be_bytes()[..3])
    } else {
        KeyRange { start: key_bytes(start), end: end.map(key_bytes) }
    };
    Range { keys, direction: if reverse { Direction::Reverse } else { Direction::Forward }, limit }
}

pub(crate) fn parse_row(row: &tidemark_client::Row) -> Row {
    (parse_key(&row.key), parse_value(&row.value))
}

pub(crate) fn parse_lookup(key: Key, value: Option<Bytes>) -> Vec<Row> {
    value.map(|value| (key, parse_value(&value))).into_iter().collect()
}

pub(crate) fn parse_record(record: Record<'_>) -> Write {
    let (key, value) = (parse_key(record.key), record.value.map(parse_value));
    Write { key, value, timestamp_ms: record.timestamp.0 }
}

fn parse_key(bytes: &[u8]) -> Key {
    let untagged = family::untagged(bytes);
    let bytes = untagged.as_deref().unwrap_or(bytes);
    let key = bytes.first_chunk().map(|&head| Key::from_be_bytes(head));
    key.filter(|&key| key_bytes(key) == bytes).unwrap_or(Key::MAX)
}

fn parse_value(bytes: &[u8]) -> Value {
    let value = bytes.first_chunk().map_or(EMPTY, |&head| Value(u64::from_be_bytes(head)));
    if value_bytes(value) == bytes { value } else { CORRUPT }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_corrupt_byte_shows() {
        let value = value(OwnerId { process: 1, open: 2 }, 3, Size::Small);
        let bytes = value_bytes(value);
        assert_eq!(parse_value(&bytes), value);
        for index in 0..bytes.len() {
            let mut corrupt = bytes.clone();
            corrupt[index] ^= 1;
            assert_ne!(parse_value(&corrupt), value);
            assert_ne!(parse_value(&bytes[..index]), value);
        }
    }

    #[test]
    fn a_task_that_shares_a_slot_has_a_number_of_its_own() {
        for task in 0..3 * SLOTS {
            assert_eq!(task_of(number(task)), task);
            assert_eq!(number(task) % SLOTS, (task - u32::from(shares_slot(task))) % SLOTS);
        }
    }

    #[test]
    fn a_range_of_bytes_holds_the_keys_of_its_range_of_numbers() {
        let mut rng = Rng::with_seed(1);
        for _ in 0..20_000 {
            let (query, key) = (random_range(&mut rng), random_key(&mut rng));
            let Query::Range { start, end: Some(end), .. } = query else { panic!("{query:?}") };
            assert_eq!(range(query).keys.contains(&key_bytes(key)), (start..end).contains(&key));
        }
    }
}
