//! Links each transaction of a Rust task to the one before, so that `torn_transactions` can tell which
//! records its owner has committed, whatever Kafka's markers say.

use std::ffi::CStr;
use std::ops::Range;

use tidemark_protocol::Offset;

use crate::connection::librdkafka_ffi::Polled;

/// The header of a changelog's record that holds a [`Link`]. Earlier versions ignore it.
pub(crate) const LINK_HEADER: &CStr = c"tidemark-after";
/// The header of a position's record that says where the links of each changelog begin.
pub(crate) const LINKED_HEADER: &CStr = c"tidemark-linked-from";

/// A transaction's first record in each changelog has one. So has the last of each batch, since log compaction
/// may remove the first in favour of a later record of the same transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Link {
    /// The changelog's end in the position that the transaction began with. It rises with each commit that
    /// writes there, and lies within or just after that commit's records.
    pub(crate) after: Offset,
    pub(crate) is_first: bool,
}

impl Link {
    /// The offset in 8 bytes, big-endian, and then 1 for a first record or else 0.
    pub(crate) fn encode(self) -> [u8; 9] {
        let mut bytes = [u8::from(self.is_first); 9];
        bytes[..8].copy_from_slice(&self.after.0.to_be_bytes());
        bytes
    }

    pub(crate) fn of(record: &Polled<'_>) -> Option<Self> {
        let (after, rest) = record.header(LINK_HEADER)?.split_first_chunk()?;
        Some(Self { after: Offset(u64::from_be_bytes(*after)), is_first: rest == [1] })
    }
}

/// Follows the committed records of one changelog, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Chain {
    /// The offset after the last record.
    next: Offset,
    /// The last first record's offset, and its [`Link::after`].
    last_first: Option<(Offset, Offset)>,
    /// The last offsets that show no record, though a commit has written there. They are aborted, unless log
    /// compaction has emptied them. If it has, it has removed all earlier aborted records too.
    pub(crate) missing: Option<Range<Offset>>,
    /// The first record of a transaction that shows, though the next one does not follow it.
    pub(crate) revived: Option<Offset>,
}

impl Chain {
    pub(crate) fn starting_at(next: Offset) -> Self {
        Self { next, ..Self::default() }
    }

    pub(crate) fn follow(&mut self, offset: Offset, link: Option<Link>) {
        match link {
            // Whatever lies between the last commit and this record was aborted on purpose.
            Some(Link { after, is_first: true }) => {
                self.expect_up_to(after);
                let earlier = self.last_first.replace((offset, after));
                let revived = earlier.filter(|&(_, earlier)| earlier == after);
                self.revived = self.revived.or(revived.map(|(offset, _)| offset));
            }
            // Aborted records would end in a marker. One alone is harmless.
            _ => self.expect_up_to(Offset(offset.0.saturating_sub(1))),
        }
        self.next = offset.next();
    }

    /// A commit has written a record just below `end`.
    pub(crate) fn expect_up_to(&mut self, end: Offset) {
        if self.next < end {
            self.missing = Some(self.next..end);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each record is its offset, and what it follows if it is a first one.
    fn follow(records: &[(u64, Option<u64>)]) -> (Option<Range<u64>>, Option<u64>) {
        let mut chain = Chain::starting_at(Offset::ZERO);
        for &(offset, after) in records {
            let link = after.map(|after| Link { after: Offset(after), is_first: true });
            chain.follow(Offset(offset), link);
        }
        (chain.missing.map(|it| it.start.0..it.end.0), chain.revived.map(|it| it.0))
    }

    #[test]
    fn aborts_and_repeated_markers_break_no_chain() {
        let records = [(0, Some(0)), (1, None), (9, Some(2)), (11, None), (14, Some(11))];
        assert_eq!(follow(&records), (None, None));
    }

    #[test]
    fn a_commit_that_is_missing_in_whole_or_in_part_breaks_it() {
        assert_eq!(follow(&[(0, Some(0)), (5, Some(4))]), (Some(1..4), None));
        assert_eq!(follow(&[(0, Some(0)), (4, None), (6, Some(4))]), (Some(1..3), None));
    }

    #[test]
    fn so_does_an_abort_that_shows() {
        assert_eq!(follow(&[(0, Some(0)), (2, Some(1)), (3, Some(1))]), (None, Some(2)));
    }
}
