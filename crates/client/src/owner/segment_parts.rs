//! Cuts a segment into messages, and leaves out large records that a later one overwrites.
//!
//! A segment applies whole, so no reader can tell. A node takes only the highest timestamp so far from
//! each record, so the records that are sent carry that.

use std::iter::Peekable;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use tidemark_protocol::{Record, Records, RecordsBuilder, TARGET_MESSAGE_BYTES, Timestamp};

use crate::constants::{LARGE_RECORD_BYTES, MIN_OVERWRITTEN_PART};

/// The records of each message. There is none for a segment without records.
pub(super) fn segment_parts(
    mut batches: &[Records],
    seed: u64,
) -> Box<dyn Iterator<Item = Records> + Send + '_> {
    match without_overwritten(batches, seed) {
        Some(records) => {
            let mut records = records.into_iter().peekable();
            Box::new(std::iter::from_fn(move || pack_message(&mut records)))
        }
        None => Box::new(std::iter::from_fn(move || take_message(&mut batches))),
    }
}

/// The last record of each key, in log order. `None` unless that saves more than it costs.
fn without_overwritten(batches: &[Records], seed: u64) -> Option<Vec<Record<'_>>> {
    let count: usize = batches.iter().map(Records::len).sum();
    let size_bytes: usize = batches.iter().map(|batch| batch.bytes().len()).sum();
    if count < 2 || size_bytes / count < LARGE_RECORD_BYTES {
        return None;
    }
    let mut positions = HashMap::with_capacity_and_hasher(count, FixedState::with_seed(seed));
    let mut records = Vec::<Option<Record<'_>>>::with_capacity(count);
    let (mut timestamp, mut overwritten_bytes) = (Timestamp::ZERO, 0);
    for record in batches.iter().flat_map(Records::iter) {
        let earlier = positions.insert(record.key, records.len()).and_then(|at| records[at].take());
        overwritten_bytes += earlier.map_or(0, |earlier| earlier.size_bytes());
        timestamp = timestamp.max(record.timestamp);
        records.push(Some(Record { timestamp, ..record }));
    }
    (overwritten_bytes >= size_bytes / MIN_OVERWRITTEN_PART)
        .then(|| records.into_iter().flatten().collect())
}

/// Packs as many of `records` as fit one message, and at least one.
fn pack_message<'a>(records: &mut Peekable<impl Iterator<Item = Record<'a>>>) -> Option<Records> {
    let room_bytes = records.peek()?.size_bytes().max(TARGET_MESSAGE_BYTES);
    let mut message = RecordsBuilder::with_capacity(room_bytes);
    while let Some(record) =
        records.next_if(|it| message.len_bytes() + it.size_bytes() <= room_bytes)
    {
        message.push(record).expect("the record was checked when it was first packed");
    }
    Some(message.finish_loosely())
}

/// Takes as many batches as fit one message, and at least one.
fn take_message(batches: &mut &[Records]) -> Option<Records> {
    let (mut count, mut size_bytes) = (0, 0);
    for batch in *batches {
        if count > 0 && size_bytes + batch.bytes().len() > TARGET_MESSAGE_BYTES {
            break;
        }
        (count, size_bytes) = (count + 1, size_bytes + batch.bytes().len());
    }
    match batches.split_off(..count)? {
        [] => None,
        [only] => Some(only.clone()),
        taken => {
            let mut joined = RecordsBuilder::with_capacity(size_bytes);
            taken.iter().for_each(|batch| joined.extend(batch));
            Some(joined.finish())
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    /// Each key's last value and the stream time of its writing, as a node works them out.
    fn applied(parts: &[Records]) -> BTreeMap<&[u8], (Option<&[u8]>, Timestamp)> {
        let (mut rows, mut time) = (BTreeMap::new(), Timestamp::ZERO);
        for record in parts.iter().flat_map(Records::iter) {
            time = time.max(record.timestamp);
            rows.insert(record.key, (record.value, time));
        }
        rows
    }

    fn batch(records: &[(u8, Option<usize>, u64)]) -> Records {
        let mut builder = RecordsBuilder::default();
        for &(key, len, time) in records {
            let value = len.map(|len| vec![time as u8; len]);
            let (key, value) = (&[key][..], value.as_deref());
            builder.push(Record { key, value, timestamp: Timestamp(time) }).unwrap();
        }
        builder.finish()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn the_parts_leave_the_same_rows_written_at_the_same_times(
            batches in prop::collection::vec(
                prop::collection::vec((0..12u8, prop::option::of(0..300_000usize), 0..99u64), 1..4),
                0..10,
            ),
        ) {
            let batches: Vec<_> = batches.iter().map(|records| batch(records)).collect();
            let parts: Vec<_> = segment_parts(&batches, 1).collect();
            prop_assert!(applied(&parts) == applied(&batches));
            prop_assert!(parts.iter().all(|part| part.bytes().len() <= TARGET_MESSAGE_BYTES));
        }
    }

    #[test]
    fn only_large_records_are_left_out() {
        let sent = |len| {
            let batches = [1, 2, 1, 1].map(|key| batch(&[(key, Some(len), 7)]));
            Vec::from_iter(segment_parts(&batches, 1).map(|part| part.len()))
        };
        assert_eq!([sent(100), sent(10_000), sent(2 << 20)], [vec![4], vec![2], vec![1, 1]]);
    }
}
