//! How far ranges have come through dead rows, for callers that cannot be told.
//!
//! A page that ends in a delete lets its caller go on from there. One that has not asked for that form
//! gets no answer before a live row is found, and gives up and asks again. So the node remembers.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_env::Instant;
use tidemark_protocol::{Direction, KeyRange, QueryRef, RangeRef};

use super::request::{ReadRequest, StoreRequest};
use super::source::Source;
use crate::constants::{DEAD_ROW_PROGRESS_BYTES, DEAD_ROW_PROGRESS_TTL};

#[derive(Default)]
pub(crate) struct DeadRowProgress(Mutex<BTreeMap<Search, Passed>>);

/// One range in one state of a partition. What is dead in that stays dead, wherever its rows are kept.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Search {
    partition: (String, String, u32),
    /// The state's generation, epoch, incarnation and offset, and what the caller has said of itself.
    state: [u64; 7],
    keys: (Bytes, Option<Bytes>),
    is_reverse: bool,
}

/// The range has no live row up to `key`, which is included.
struct Passed {
    key: Bytes,
    noted_at: Instant,
}

/// A read's first query, if that is a range. Only that is sure of a result.
#[derive(Clone, Copy)]
pub(super) struct FirstRange<'a> {
    task: (&'a str, u32),
    asked: &'a StoreRequest<'a>,
    source: &'a Source,
    store: usize,
    range: RangeRef<'a>,
}

impl<'a> FirstRange<'a> {
    pub fn of(read: &'a ReadRequest<'_>, sources: &'a [Source]) -> Option<Self> {
        let QueryRef::Range(store, range) = QueryRef::all(&read.queries).next()? else {
            return None;
        };
        let (task, asked) = ((read.job, read.task), &read.stores[store]);
        Some(Self { task, asked, source: &sources[store], store, range })
    }

    /// The packed query for what is left of it after `key`.
    pub fn after(self, key: &[u8]) -> Bytes {
        let (keys, mut packed) =
            (KeyRange::from(self.range.keys).after(key, self.range.direction), Vec::new());
        let range = RangeRef { keys: (&keys).into(), ..self.range };
        QueryRef::Range(self.store, range).pack(&mut packed);
        packed.into()
    }

    fn search(self) -> Search {
        let (Source { view, offset, epoch, .. }, store) = (self.source, self.asked);
        let KeyRange { start, end } = self.range.keys.into();
        let (generation, incarnation) = (view.generation().0, view.meta().incarnation.0);
        // An owner may have rows left out that have expired by its own stream time.
        let (owner, pinned, time) =
            (store.floor.incarnation.0, store.view, store.floor.stream_time.0);
        Search {
            partition: (self.task.0.into(), store.name.into(), self.task.1),
            state: [generation, epoch.0, incarnation, offset.0, owner, pinned, time],
            keys: (start, end),
            is_reverse: self.range.direction == Direction::Reverse,
        }
    }
}

impl DeadRowProgress {
    /// The key up to which `range` is known to have no live row.
    pub(super) fn passed(&self, range: FirstRange<'_>, now: Instant) -> Option<Bytes> {
        let mut all = self.0.lock();
        if all.values().all(|it| now - it.noted_at >= DEAD_ROW_PROGRESS_TTL) {
            all.clear();
            return None;
        }
        all.get(&range.search()).map(|passed| passed.key.clone())
    }

    /// Notes that `range` has no live row up to `key`. Returns that, or a later key that another
    /// request has come to.
    pub(super) fn note(&self, range: FirstRange<'_>, key: Bytes, now: Instant) -> Bytes {
        let (search, mut all) = (range.search(), self.0.lock());
        let is_later = |other: &Bytes| range.range.direction.order(other, &key).is_gt();
        let key = all.remove(&search).map(|it| it.key).filter(is_later).unwrap_or(key);
        while all.iter().map(size_bytes).sum::<usize>() > DEAD_ROW_PROGRESS_BYTES {
            let oldest = all.iter().min_by_key(|(_, it)| it.noted_at).map(|it| it.0.clone());
            oldest.inspect(|oldest| _ = all.remove(oldest));
        }
        all.insert(search, Passed { key: key.clone(), noted_at: now });
        key
    }
}

fn size_bytes((search, passed): (&Search, &Passed)) -> usize {
    let Search { partition: (job, store, _), keys: (start, end), .. } = search;
    let keys = start.len() + end.as_ref().map_or(0, Bytes::len) + passed.key.len();
    2 * size_of::<(Search, Passed)>() + job.len() + store.len() + keys
}
