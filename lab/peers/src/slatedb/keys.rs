//! A key is its table's index, and then the stored key.

use slatedb::{PrefixExtractor, PrefixTarget};
use tidemark_payments::{CARD_KEY_BYTES, Table};

pub(super) fn join(table: Table, key: &[u8]) -> Vec<u8> {
    [&[table as u8], key].concat()
}

pub(super) fn table(key: &[u8]) -> Option<Table> {
    Table::ALL.get(usize::from(*key.first()?)).copied()
}

/// What filters hold: all of an id, and the card of a profile or an event.
pub(super) struct FilterPrefix;

/// Gives each table a tree of its own.
pub(super) struct TablePrefix;

impl PrefixExtractor for FilterPrefix {
    fn name(&self) -> &str {
        "id-or-card"
    }

    fn prefix_len(&self, target: &PrefixTarget) -> Option<usize> {
        let (PrefixTarget::Point(key) | PrefixTarget::Prefix(key)) = target;
        let len = 1 + if table(key)? == Table::Seen { 16 } else { CARD_KEY_BYTES };
        (key.len() >= len).then_some(len)
    }
}

impl PrefixExtractor for TablePrefix {
    fn name(&self) -> &str {
        "table"
    }

    fn prefix_len(&self, target: &PrefixTarget) -> Option<usize> {
        let (PrefixTarget::Point(key) | PrefixTarget::Prefix(key)) = target;
        table(key).map(|_| 1)
    }
}
