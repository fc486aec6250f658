//! What the owner knows of one store. No I/O.
//!
//! A write is packed once, into the `overlay`, where the `index` finds it. Once the log confirms it,
//! the `tail` has the same bytes for the primary. When they are below the floor they leave both, and
//! update the `cache` on their way out. A read lays the overlay over the cache, or a node's answer.

mod admission;
mod cache;
mod index;
mod overlay;
mod span;
mod tail;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::Bytes;
use tidemark_protocol::{
    Offset, Page, Record, Records, Settings, TARGET_MESSAGE_BYTES, Timestamp, lay_over, wire,
};

pub(crate) use self::cache::Cache;
use self::cache::StoreCache;
use self::overlay::Overlay;
pub use self::tail::Offsets;
use self::tail::Tail;
pub(crate) use self::tail::{Action, Outgoing};
use crate::{Answer, Error, Query, Range, Rows};

pub(crate) struct Partition {
    pub(crate) overlay: Overlay,
    pub(crate) tail: Tail,
    pub(crate) cache: StoreCache,
    settings: Settings,
}

impl Partition {
    /// For a store that was opened at offset `durable` and stream time `time`.
    pub(crate) fn new(
        settings: Settings,
        durable: Offset,
        time: Timestamp,
        cache: Arc<Cache>,
        seed: u64,
    ) -> Self {
        Self {
            overlay: Overlay::new(settings, time, seed),
            tail: Tail::new(durable),
            cache: StoreCache::new(cache, settings),
            settings,
        }
    }

    /// Takes in the committed records up to `end`, read back from the log.
    pub(crate) fn replay(&mut self, end: Offset, mut records: Records) -> Result<(), Error> {
        let mut batches = Vec::new();
        while !records.is_empty() {
            batches.push(records.split_front(TARGET_MESSAGE_BYTES));
        }
        self.tail.confirm(end, batches.clone())?;
        batches.iter().for_each(|batch| self.overlay.replay(batch));
        Ok(())
    }

    /// Takes in the primary's report, and says whether that leaves more to [`Partition::trim`].
    pub(crate) fn progress(&mut self, progress: &wire::Progress) -> Result<bool, Error> {
        let count = self.tail.progress(progress)?;
        self.overlay.release(count);
        Ok(count > 0)
    }

    /// Moves about this many `records` that are below the floor from the overlay to the cache, and
    /// says whether any are left. Those do no harm: the overlay answers with a key's newest record,
    /// wherever the floor is.
    pub(crate) fn trim(&mut self, records: usize) -> bool {
        let time = self.overlay.settled_time();
        self.overlay.trim(records, |slots, batches| self.cache.absorb(slots, batches, time))
    }

    /// The whole answer, if it needs no node.
    pub(crate) fn answer(&mut self, query: &Query) -> Option<Answer> {
        match query {
            Query::Get(_, key) => self.get(key).map(Answer::Get),
            Query::Range(_, range) => self.range(range).map(Answer::Range),
        }
    }

    pub(crate) fn get(&mut self, key: &[u8]) -> Option<Option<Bytes>> {
        let time = self.overlay.time();
        if let Some(row) = self.overlay.get(key) {
            let expired = self.settings.expired(row.timestamp, time);
            return Some(row.value.filter(|_| !expired).map(Bytes::copy_from_slice));
        }
        let lookup = self.cache.row(key)?;
        Some(self.value(lookup))
    }

    fn range(&mut self, range: &Range) -> Option<Rows> {
        if range.is_empty() {
            return Some(Rows::default());
        }
        self.cache.span(range, |span| {
            let ((cached, more), mut rows) = (span.page(range)?, Rows::default());
            collect(&mut self.overlay, self.settings, range, (cached, more), &mut rows);
            (!more || rows.len() == range.limit).then_some(rows)
        })
    }

    /// The value now of a key that the overlay does not hold, given its row at the floor or above.
    pub(crate) fn value(&self, lookup: wire::Lookup) -> Option<Bytes> {
        let written = Timestamp(lookup.written_ms);
        lookup.value.filter(|_| !self.settings.expired(written, self.overlay.time()))
    }

    /// Adds to `rows` what `range` holds now, as far as `page` reaches, which was read at the floor
    /// or above. Gives what is left to read.
    pub(crate) fn read_page(
        &mut self,
        range: &Range,
        page: &Page,
        rows: &mut Rows,
    ) -> Option<Range> {
        let len_before = rows.len();
        collect(&mut self.overlay, self.settings, range, (page.rows.iter(), page.more), rows);
        range.after(page, rows.len() - len_before)
    }
}

/// Adds to `rows` the live rows of `range`: those of `overlay`, laid over `stored`.
fn collect<'a>(
    overlay: &'a mut Overlay,
    settings: Settings,
    range: &Range,
    (stored, more): (impl Iterator<Item = Record<'a>>, bool),
    rows: &mut Rows,
) {
    let time = overlay.time();
    let live = lay_over(overlay.range(range), stored, more, range.direction)
        .filter(|row| !settings.expired(row.timestamp, time));
    rows.extend(live.filter_map(|row| Some((row.key, row.value?))).take(range.limit));
}
