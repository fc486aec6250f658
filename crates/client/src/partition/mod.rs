//! What the owner knows of one store. No I/O.
//!
//! A write is packed once, into the `overlay`, where the `index` finds it, and is applied to the
//! known ranges of the [`cache`](crate::cache). Once the log confirms it, the `tail` has the same bytes
//! for the primary. When they are below the floor they leave both.
//!
//! A read of known ranges needs nothing else. Any other lays the overlay over a node's answer.

mod index;
mod overlay;
mod tail;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_protocol::{
    Invalid, Offset, Page, Record, Records, Settings, TARGET_MESSAGE_BYTES, Timestamp, lay_over,
    wire,
};

use self::overlay::Overlay;
pub(crate) use self::overlay::warm;
pub use self::tail::Offsets;
use self::tail::Tail;
pub(crate) use self::tail::{Action, Outgoing};
use crate::cache::{Budget, Cause, Expiry, Learned, Miss, SequenceDetector, StoreCache};
use crate::rows::USUAL_ROWS;
use crate::{Error, Range, Rows};

pub(crate) struct Partition {
    pub(crate) overlay: Overlay,
    pub(crate) tail: Tail,
    pub(crate) sequence: SequenceDetector,
    cache: StoreCache,
    settings: Settings,
}

impl Partition {
    /// For a store that was opened at offset `durable` and stream time `time`.
    pub(crate) fn new(
        settings: Settings,
        durable: Offset,
        time: Timestamp,
        budget: Arc<Budget>,
        seed: u64,
    ) -> Self {
        Self {
            overlay: Overlay::new(settings, time, seed),
            tail: Tail::new(durable),
            sequence: SequenceDetector::default(),
            cache: StoreCache::new(budget, settings.prefix, durable == Offset::ZERO, seed),
            settings,
        }
    }

    /// Adds a record to the open transaction, and gives the size of the batch that it joined.
    pub(crate) fn write(&mut self, record: Record<'_>) -> Result<usize, Invalid> {
        let batch_bytes = self.overlay.write(record)?;
        self.cache.write(Record { timestamp: self.overlay.time(), ..record });
        Ok(batch_bytes)
    }

    /// Discards the open transaction. What its keys were before is not kept, so it is read again.
    pub(crate) fn abort(&mut self) {
        self.overlay.abort(|mut keys| self.cache.forget(&mut keys));
    }

    /// Takes in the committed records up to `end`, read back from the log.
    pub(crate) fn replay(&mut self, end: Offset, mut records: Records) -> Result<(), Error> {
        let mut batches = Vec::new();
        while !records.is_empty() {
            batches.push(records.split_front(TARGET_MESSAGE_BYTES));
        }
        self.tail.confirm(end, batches.clone())?;
        batches.iter().for_each(|batch| self.overlay.replay(batch, |row| self.cache.write(row)));
        Ok(())
    }

    /// Takes in the primary's report, and says whether that leaves more to [`Overlay::trim`].
    /// Records below the floor do no harm meanwhile: the overlay has each key's newest.
    pub(crate) fn progress(&mut self, progress: &wire::Progress) -> Result<bool, Error> {
        let count = self.tail.progress(progress)?;
        self.overlay.release(count);
        Ok(count > 0)
    }

    fn expiry(&self) -> Expiry {
        let (now, settled) = (self.overlay.time(), self.overlay.settled_time());
        Expiry { settings: self.settings, now, settled }
    }

    /// The key's value or its absence, if that needs no node.
    pub(crate) fn get(&mut self, key: &[u8]) -> Option<Option<Bytes>> {
        let expiry = self.expiry();
        self.cache.get(key, expiry).or_else(|| {
            let row = self.overlay.get(key)?;
            self.cache.learn_row(row);
            Some(row.value.filter(|_| expiry.is_live(&row)).map(Bytes::copy_from_slice))
        })
    }

    /// Adds to `rows` the first rows of `range`, as far as that needs no node. Gives what is left.
    pub(crate) fn read(&mut self, range: &Range, rows: &mut Rows) -> Option<Miss> {
        if range.is_empty() { None } else { self.cache.read(range, self.expiry(), rows) }
    }

    /// The value now of a key that the overlay does not hold, given its row at the floor or above.
    pub(crate) fn value(&self, lookup: wire::Lookup) -> Option<Bytes> {
        let written = Timestamp(lookup.written_ms);
        lookup.value.filter(|_| !self.settings.expired(written, self.overlay.time()))
    }

    /// Offers the cache the row, at the floor or above, of a key that the overlay does not hold.
    pub(crate) fn learn_row(&mut self, key: &[u8], lookup: &wire::Lookup) {
        let stored =
            Record { key, value: lookup.value.as_deref(), timestamp: Timestamp(lookup.written_ms) };
        self.cache.learn_row(stored);
    }

    /// Lays the overlay over the first `page` of `asked`, read at the floor or above, and offers the
    /// result to the cache if there is a `cause`. `read` is a read that starts where `asked` does,
    /// with its rows so far. Gives what is left of that.
    pub(crate) fn take_page(
        &mut self,
        asked: &Range,
        page: &Page,
        cause: Option<Cause>,
        read: Option<(&Range, &mut Rows)>,
    ) -> Option<Range> {
        let expiry = self.expiry();
        let (mut rows, mut live_rows, mut dead_rows) = (SmallVec::<[_; USUAL_ROWS]>::new(), 0, 0);
        let mut last = None;
        for row in lay_over(self.overlay.range(asked), page.rows.iter(), page.more, asked.direction)
        {
            last = Some(row.key);
            if expiry.is_dead(&row) {
                dead_rows += 1;
                continue;
            }
            rows.push(row);
            live_rows += usize::from(expiry.is_live(&row));
            if live_rows == asked.limit {
                break;
            }
        }
        let edge = last.filter(|_| page.more || live_rows == asked.limit);
        if let Some(cause) = cause {
            let page_rows = page.rows.len();
            self.cache.learn_range(Learned {
                asked,
                cause,
                rows: &rows,
                edge,
                page_rows,
                dead_rows,
            });
        }
        let (range, answer) = read?;
        let live = rows.iter().filter(|row| expiry.is_live(row));
        answer.extend(live.filter_map(|row| Some((row.key, row.value?))).take(range.limit));
        range.beyond(asked, edge, live_rows)
    }
}
