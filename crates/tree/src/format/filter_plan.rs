//! Which filters a new SST gets, and with how many bits. See journal/lean-filters.md.

use tidemark_protocol::Prefix;

use super::fuse_filter::{Filter, StoredFilter};

/// The same for all files of a run.
#[derive(Clone, Copy)]
pub struct FilterPlan {
    pub prefix: Prefix,
    /// A tag follows the prefix.
    pub is_family: bool,
    /// The store has declared no prefix. It may be read by gets alone, so their filter is the main one.
    pub is_guessed: bool,
    /// Of the main filter. A second one has the fewest that a file may have.
    pub bits: u8,
    /// The filter of prefixes says how many rows each has, so that a short range knows which runs it needs.
    pub counts_rows: bool,
    /// Reads are expected to do well with a filter of prefixes alone.
    pub keys_are_spare: bool,
}

pub(super) struct Filters {
    pub keys: StoredFilter,
    pub prefixes: StoredFilter,
    pub keys_are_spare: bool,
}

impl FilterPlan {
    /// The bits for a run of `run_bytes` in a tree of `tree_bytes`.
    ///
    /// A read probes a small run as often as a large one, but a bit costs less there. So each halving of a run
    /// earns it one more, as in Monkey (Dayan, Athanassoulis and Idreos, 2017). All runs together then let about
    /// as many absent keys pass as one filter of `tree_bits`.
    pub fn bits_for(tree_bits: u8, run_bytes: u64, tree_bytes: u64) -> u8 {
        let halvings = (tree_bytes as f64 / run_bytes.max(1) as f64).log2().round() as u8;
        tree_bits.saturating_add(halvings).min(Filter::MAX_BITS)
    }

    pub(super) fn build(self, key_hashes: Vec<u64>, prefixes: &[(u64, u8)]) -> Filters {
        let (main, second) = (self.bits, Filter::MIN_STORED_BITS);
        // Where most prefixes have one row, their filter serves gets nearly as well as one of keys.
        let are_few = 2 * prefixes.len() <= key_hashes.len();
        let (key_bits, prefix_bits) = match (self.is_guessed, are_few) {
            _ if prefixes.is_empty() => (Some(main), None),
            (false, true) => (Some(second), Some(main)),
            // Owners copy these filters, and one file that passed every key would make the rest useless.
            (false, false) if self.prefix == Prefix::Escaped => (Some(second), Some(second)),
            (false, false) => (None, Some(main)),
            (true, true) => (Some(main), Some(second)),
            (true, false) => (Some(second), Some(second)),
        };
        let of_prefixes = |bits| match self.counts_rows {
            true => StoredFilter::counting(prefixes, bits),
            false => StoredFilter::new(prefixes.iter().map(|&(hash, _)| hash).collect(), bits),
        };
        Filters {
            keys: key_bits.map(|bits| StoredFilter::new(key_hashes, bits)).unwrap_or_default(),
            prefixes: prefix_bits.map(of_prefixes).unwrap_or_default(),
            keys_are_spare: self.keys_are_spare && key_bits.and(prefix_bits).is_some(),
        }
    }
}
