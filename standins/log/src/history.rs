//! A partition as a checker sees it: what became of every offset.

use tidemark_protocol::{LogEpoch, Offset, Records};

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

/// One offset or several in a row that share a fate.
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
