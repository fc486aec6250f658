//! Overlaps the cache misses with which the reads of several tasks begin.

use tidemark_env::prefetch;

use crate::constants::STAGED_STORES;
use crate::owner_state::Owner;
use crate::partition::{prefetch_heads, prefetch_partitions, prefetch_written_buckets};

/// Each step follows the pointers that the one before has prefetched. Take it for all tasks before the next.
pub(crate) const OWNER_PREFETCHES: [fn(&Owner); 4] = [
    |owner| prefetch(owner),
    |owner| {
        prefetch(&*owner.router);
        prefetch_partitions(&owner.state().partitions);
    },
    |owner| {
        owner.router.with_route(prefetch);
        prefetch_heads(&owner.state().partitions);
    },
    |owner| {
        owner.router.with_route(|route| prefetch(&*route.read_times));
        owner.state().partitions.iter().for_each(prefetch_written_buckets);
        for (store, handle) in owner.stores.iter().zip(&owner.handles).take(STAGED_STORES) {
            prefetch(&store.epoch);
            prefetch(&store.incarnation);
            prefetch(&store.settings);
            prefetch(handle);
        }
    },
];
