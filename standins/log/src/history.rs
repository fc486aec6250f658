//! A partition as a checker sees it: what became of every offset.

use std::ops::Range;

use bytes::Bytes;
use tidemark_protocol::{LogEpoch, Offset, Records, RecordsBuilder, Segment};

use crate::message::{Outcome, Piece};

/// What lies at the offsets `[start, end)` of a partition. All of it is decided and synced.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// The first offset.
    pub start: Offset,
    /// The first offset beyond it. It may lie inside a transaction.
    pub end: Offset,
    /// In order, and without a gap.
    pub spans: Vec<Span>,
}

/// Consecutive offsets with the same outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Span {
    /// Committed records: the first is at `offset`, and each takes one.
    Committed {
        /// The offset of the first record.
        offset: Offset,
        /// The records.
        records: Records,
    },
    /// Records that were aborted.
    Aborted {
        /// The offset of the first record.
        offset: Offset,
        /// How many there were.
        count: u64,
    },
    /// The marker that ends a transaction. It takes one offset.
    Marker {
        /// The marker's offset.
        offset: Offset,
        /// The owner that wrote the transaction.
        epoch: LogEpoch,
        /// The input position that was committed, or `None` for an abort.
        position: Option<u64>,
    },
}

impl History {
    /// The committed records alone.
    pub fn segment(&self) -> Segment {
        let committed = self.spans.iter().filter_map(|span| match span {
            Span::Committed { records, .. } => Some(records),
            Span::Aborted { .. } | Span::Marker { .. } => None,
        });
        let len_bytes = committed.clone().map(|records| records.bytes().len()).sum();
        let mut builder = RecordsBuilder::with_capacity(len_bytes);
        committed.for_each(|records| builder.extend(records));
        Segment { start: self.start, end: self.end, records: builder.finish() }
    }

    /// Cuts the whole batches that the log sent down to what was asked for. `None` if they leave a
    /// gap or are not as described.
    #[doc(hidden)]
    pub fn cut(
        pieces: &[(Offset, Piece)],
        mut payload: Bytes,
        Range { start, end: until }: Range<Offset>,
        max_bytes: usize,
    ) -> Option<Self> {
        let mut history = Self { start, end: start, spans: Vec::with_capacity(pieces.len()) };
        for &(first, piece) in pieces {
            let offset = history.end;
            let len = match piece {
                Piece::Committed(batch, _) => batch.count.into(),
                Piece::Aborted { count } => count.into(),
                Piece::Marker(..) => 1,
            };
            let skipped = offset.0.checked_sub(first.0)?;
            let count = u64::checked_sub(len, skipped)?.min(until.0.checked_sub(offset.0)?);
            if count == 0 || (skipped > 0 && offset != start) {
                return None;
            }
            let (span, taken) = match piece {
                Piece::Committed(batch, _) => {
                    let mut records = slice(batch.take(&mut payload)?, skipped, count);
                    let records = records.split_front(max_bytes);
                    let taken = records.len() as u64;
                    (Span::Committed { offset, records }, taken)
                }
                Piece::Aborted { .. } => (Span::Aborted { offset, count }, count),
                Piece::Marker(epoch, Outcome::Commit { position }) => {
                    (Span::Marker { offset, epoch, position: Some(position) }, 1)
                }
                Piece::Marker(epoch, Outcome::Abort) => {
                    (Span::Marker { offset, epoch, position: None }, 1)
                }
            };
            history.spans.push(span);
            history.end.0 += taken;
            if taken < count {
                break;
            }
        }
        Some(history)
    }
}

/// `count` records, after the first `skipped`.
fn slice(records: Records, skipped: u64, count: u64) -> Records {
    if count == records.len() as u64 {
        return records;
    }
    let byte = |index: u64| {
        records.positioned().nth(index as usize).map_or(records.bytes().len(), |(byte, _)| byte)
    };
    let bytes = records.bytes().slice(byte(skipped)..byte(skipped + count));
    Records::parse(bytes).expect("cut between records")
}
