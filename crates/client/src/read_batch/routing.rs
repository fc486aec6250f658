//! A batch in a task that has a family: its queries go to the partitions, and tags are taken out of its answers.

use smallvec::SmallVec;
use tidemark_protocol::{Invalid, KeyRangeRef, QueryRef, RangeRef, check_bound, check_key};

use super::ReadBatch;
use crate::family::{Home, Member};
use crate::{Range, Store};

/// Packs `query` for the partition of its store, whose `home` that is. Says whether it has: a member's range across
/// prefixes has other members' rows among its own, and must be scanned.
#[inline]
pub(crate) fn route(
    home: Home,
    query: QueryRef<'_>,
    packed: &mut Vec<u8>,
) -> Result<bool, Invalid> {
    match (query, home.member) {
        (QueryRef::Get(_, key), None) => QueryRef::Get(home.partition, key).pack(packed),
        (QueryRef::Range(_, range), None) => QueryRef::Range(home.partition, range).pack(packed),
        (QueryRef::Get(_, key), Some(member)) => {
            let key = member.key(key)?;
            check_key(&key)?;
            QueryRef::Get(home.partition, &key).pack(packed);
        }
        (QueryRef::Range(_, range), Some(member)) => {
            let Some((start, end)) = member.bounds_in_prefix(range.keys) else { return Ok(false) };
            check_bound(&start).and_then(|()| check_bound(&end))?;
            let keys = KeyRangeRef { start: &start, end: Some(&end) };
            QueryRef::Range(home.partition, RangeRef { keys, ..range }).pack(packed);
        }
    }
    Ok(true)
}

/// A batch whose queries are those for the partitions. Once this is dropped, it has the members' own keys in the
/// answers that came meanwhile, even if the read was dropped too.
pub(crate) struct Routed<'a> {
    pub(crate) batch: &'a mut ReadBatch,
    /// The members' ranges within a prefix that had no answer, by their numbers.
    ranges: SmallVec<[(u32, Member); 16]>,
    /// The others, which must be answered before the batch is read.
    pub(crate) scans: Vec<(usize, Store, Range)>,
}

impl<'a> Routed<'a> {
    /// Each query's store has one of `homes`.
    pub(crate) fn new(batch: &'a mut ReadBatch, homes: &[Home]) -> Result<Self, Invalid> {
        let mut routed = Self { batch, ranges: SmallVec::new(), scans: Vec::new() };
        let Self { batch, ranges, scans } = &mut routed;
        for (number, query) in QueryRef::all(&batch.queries).enumerate() {
            let (home, is_open) = (homes[query.store()], !batch.answers.has(number));
            let is_packed = route(home, query, &mut batch.routed)?;
            let (QueryRef::Range(store, range), Some(member)) = (query, home.member) else {
                continue;
            };
            if is_packed {
                ranges.extend(is_open.then_some((number as u32, member)));
                continue;
            }
            // It only keeps the place.
            QueryRef::Get(home.partition, &[]).pack(&mut batch.routed);
            let RangeRef { keys, direction, limit } = range;
            scans
                .extend(is_open.then(|| {
                    (number, Store(store), Range { keys: keys.into(), direction, limit })
                }));
        }
        Ok(routed)
    }
}

impl Drop for Routed<'_> {
    fn drop(&mut self) {
        let ReadBatch { routed, answers, member_keys, member_key_starts, .. } = self.batch;
        routed.clear();
        member_key_starts.resize(answers.len(), None);
        for &(number, member) in &self.ranges {
            let Some(place) = answers.places[number as usize] else { continue };
            member_key_starts[number as usize] = Some(member_keys.len());
            for (key, _) in answers.rows.between(place) {
                let [prefix, suffix] =
                    member.parts(key).expect("its range has no other member's rows");
                member_keys.extend_from_slice(prefix);
                member_keys.extend_from_slice(suffix);
            }
        }
    }
}
