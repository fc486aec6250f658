//! Overlaps the cache misses of a batch's queries, and of the writes before them.
//!
//! A lookup is a chain of misses: the partition, a table's bucket, the entry. Each step is prefetched for all
//! keys before the next. Those are only hints, and the lookups themselves follow.

use smallvec::SmallVec;
use tidemark_env::prefetch;
use tidemark_protocol::QueryRef;

use super::{Lookup, Partition};
use crate::cache::Access;
use crate::constants::{STAGED_KEYS, STAGED_STORES, WARMED_ROW_BYTES};

/// Each with its query as it is packed.
pub(crate) type Staged<'a> = SmallVec<[(&'a [u8], Lookup<'a>); STAGED_KEYS]>;

/// Replaces `staged` with the next of `queries`. If those are several, prefetches for them and indexes all writes.
pub(crate) fn stage<'a>(
    partitions: &mut [Partition],
    queries: &mut impl Iterator<Item = (&'a [u8], QueryRef<'a>)>,
    staged: &mut Staged<'a>,
) {
    staged.clear();
    for (packed, query) in queries.take(STAGED_KEYS) {
        if staged.len() == 1 {
            prefetch(first_stores(partitions));
        }
        staged.push((packed, partitions[query.store()].lookup(query)));
    }
    if staged.len() < 2 {
        return;
    }
    for Partition { overlay, filter, .. } in first_stores(partitions) {
        prefetch(&overlay.unindexed[..]);
        overlay.index.prefetch_end(overlay.unindexed.len());
        filter.prefetch_table();
    }
    for (_, lookup) in staged.iter() {
        prefetch_buckets(&partitions[lookup.query.store()], lookup);
    }
    partitions.iter().for_each(prefetch_written_buckets);
    partitions.iter().for_each(prefetch_written_entries);
    for (_, lookup) in staged.iter() {
        let partition @ Partition { cache, overlay, filter, .. } =
            &partitions[lookup.query.store()];
        let start = lookup.query.key();
        let is_prefix = cache.hasher().prefix.of(start).is_some_and(|it| it.len() == start.len());
        let access = if is_prefix { Access::Slots } else { Access::Search };
        if !cache.prefetch_entries(lookup.key_hash(), lookup.hashes.prefix, access) {
            overlay.index.prefetch_link(lookup.hashes.chain());
            lookup
                .key_hash()
                .inspect(|_| filter.prefetch(start, partition.overlay.expiry(&partition.settings)));
        }
    }
    partitions.iter_mut().for_each(Partition::apply_writes);
}

/// Prefetches for a node's answers to `queries`, and for the writes that are likely to follow them.
pub(crate) fn stage_answers<'a>(
    partitions: &[Partition],
    queries: impl Iterator<Item = QueryRef<'a>>,
) {
    prefetch(first_stores(partitions));
    first_stores(partitions).iter().for_each(|partition| partition.overlay.prefetch_end());
    for query in queries.take(STAGED_KEYS) {
        let (partition, lookup) =
            (&partitions[query.store()], partitions[query.store()].lookup(query));
        partition.overlay.index.prefetch_bucket(lookup.hashes.chain());
        partition.cache.prefetch_admission(lookup.key_hash().unwrap_or(lookup.hashes.chain()));
    }
}

fn first_stores(partitions: &[Partition]) -> &[Partition] {
    &partitions[..partitions.len().min(STAGED_STORES)]
}

fn prefetch_buckets(Partition { overlay, cache, .. }: &Partition, lookup: &Lookup<'_>) {
    overlay.index.prefetch_bucket(lookup.hashes.chain());
    cache.prefetch_buckets(lookup.key_hash(), lookup.hashes.prefix);
}

/// Prefetches where the latest writes will be looked up.
pub(super) fn prefetch_written_buckets(Partition { overlay, cache, filter, .. }: &Partition) {
    filter.prefetch_files();
    for record in &overlay.unindexed {
        overlay.index.prefetch_bucket(record.hashes.chain());
        filter.prefetch_written(record.filter_hash);
        cache.prefetch_buckets(Some(record.hashes.key), record.hashes.prefix);
    }
}

pub(super) fn prefetch_written_entries(Partition { overlay, cache, .. }: &Partition) {
    for it in &overlay.unindexed {
        if cache.prefetch_entries(
            Some(it.hashes.key),
            it.hashes.prefix,
            Access::Write(it.size_bytes),
        ) {
            overlay.batches.prefetch(it.handle, WARMED_ROW_BYTES.min(it.size_bytes as usize));
        }
    }
}
