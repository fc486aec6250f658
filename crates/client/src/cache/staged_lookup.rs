//! Software prefetching for lookups in hash tables.
//!
//! A lookup is a chain of cache misses. Each step is taken for all keys before the next, so that their
//! misses overlap. These are only hints: the lookups themselves follow.

use hashbrown::HashTable;
use tidemark_env::Prefetches;

/// What is prefetched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Step {
    /// The table's control bytes, and the bucket in which the entry most likely is.
    Bucket,
    /// What the entry points to.
    Entry,
    /// What that points to.
    Row,
}

impl Step {
    pub(crate) const ALL: [Self; 3] = [Self::Bucket, Self::Entry, Self::Row];
}

/// A table takes its bucket from the low bits, and a tag from the high ones.
pub(super) fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

/// Takes the first step. At the later ones, gives the entry that is most likely to have `hash`.
#[inline]
pub(super) fn prefetch_bucket<'a, T>(
    table: &'a HashTable<T>,
    hash: u32,
    step: Step,
    hints: &mut Prefetches,
) -> Option<&'a T> {
    if step != Step::Bucket {
        return table.iter_hash(widen(hash)).next();
    }
    // The table hands out no address of its control bytes, so they are loaded. Which address is then
    // prefetched takes no branch.
    let home = table.get_bucket(hash as usize & (table.num_buckets() - 1));
    let home = home.map_or(std::ptr::from_ref(table).cast(), |it| std::ptr::from_ref(it).cast());
    hints.add_bytes(home, size_of::<T>());
    None
}
