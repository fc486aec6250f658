//! Evicts filters and indexes when they exceed their share of memory.
//!
//! Filters are nine tenths of it. Without them a read only makes needless block reads, which costs
//! far less than reloading them for each read. So filters go before indexes, and a standby's before
//! a primary's. They are reloaded only into free memory.

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use tidemark_env::{Env, Spawned};

use super::Sst;
use super::partition_io::OpenSsts;
use crate::resources::{MemoryBudget, Priority, Purpose};

/// Eviction of filters goes on until this part of their share is free, and loading stops there.
const INDEX_EVICTION_SLACK_PART: u64 = 10;
/// The least time between two eviction passes, each of which visits every open SST.
const INDEX_EVICTION_INTERVAL: Duration = Duration::from_millis(250);
/// Filters that were unused for this many passes make way for those that reads want.
const STALE_FILTER_PASSES: u8 = 40;
/// How many SSTs have their evicted filters reloaded at once.
const FILTER_RELOADS_AT_ONCE: usize = 32;

/// Loading stops once indexes and filters take this much.
fn load_limit_bytes(memory: &MemoryBudget, is_needed: bool) -> u64 {
    let room_bytes = memory.index_filter_room_bytes(is_needed);
    room_bytes - room_bytes / INDEX_EVICTION_SLACK_PART
}

/// How much more may be loaded.
pub fn spare_index_filter_bytes(memory: &MemoryBudget, is_needed: bool) -> u64 {
    load_limit_bytes(memory, is_needed).saturating_sub(memory.used_bytes(Purpose::IndexFilter))
}

/// How far `more_bytes` would take indexes and filters past the point at which loading stops.
pub(super) fn excess_bytes(memory: &MemoryBudget, is_needed: bool, more_bytes: u64) -> u64 {
    let used_bytes = memory.used_bytes(Purpose::IndexFilter) + more_bytes;
    used_bytes.saturating_sub(load_limit_bytes(memory, is_needed))
}

/// Makes a pass whenever they exceed what standbys may take, or a read meets an SST without filters.
///
/// One round of reloads runs at a time. Reads that still lack filters after it ask for them again.
pub async fn index_eviction_loop(env: Env, memory: Arc<MemoryBudget>, ssts: Arc<OpenSsts>) {
    let mut reloads = None::<Spawned<()>>;
    loop {
        memory.index_filter_crowded.notified().await;
        let wanted = eviction_pass(&memory, &ssts);
        reloads.take_if(|round| round.now_or_never().is_some());
        if reloads.is_none() && !wanted.is_empty() {
            let wanted = futures::stream::iter(wanted);
            reloads = Some(env.spawn(wanted.for_each_concurrent(FILTER_RELOADS_AT_ONCE, reload)));
        }
        env.sleep(INDEX_EVICTION_INTERVAL).await;
    }
}

/// The handle is weak while it waits, so that an obsolete SST can be deleted.
async fn reload(handle: Weak<Sst>) {
    let due = || handle.upgrade().filter(|file| !file.has_filters() && file.has_room_for_filters());
    let Some((io, size_bytes)) = due().map(|it| (it.io.clone(), it.meta.index_filter_bytes)) else {
        return;
    };
    let _grant = io.resources.buffers.reloads.acquire(size_bytes.into()).await;
    if let Some(file) = due() {
        // After a failure, the next read asks again.
        let _ = file.load_filters(Priority::Warming).await;
    }
}

/// Returns the SSTs that reads have met without their filters since the last pass.
fn eviction_pass(memory: &MemoryBudget, ssts: &OpenSsts) -> Vec<Weak<Sst>> {
    let is_over = |is_needed| {
        memory.used_bytes(Purpose::IndexFilter) > memory.index_filter_room_bytes(is_needed)
    };
    let (mut spare, mut needed, mut wanted) = (Vec::new(), Vec::new(), Vec::new());
    for file in ssts.all().into_iter().filter(|file| file.has_index_filter()) {
        let (is_needed, idle) = (file.is_needed(), &file.index_slot.idle_passes);
        let idle = idle.swap(idle.load(Relaxed).saturating_add(1), Relaxed);
        if idle == 0 {
            file.io.drop_tables();
        }
        match (file.has_filters(), is_needed) {
            (true, true) => needed.push((idle, file)),
            (true, false) => spare.push((idle, file)),
            (false, _) if idle == 0 => wanted.push(file),
            (false, _) => {}
        }
    }
    let wanted_bytes = wanted.iter().map(|file| u64::from(file.meta.index_filter_bytes)).sum();
    if is_over(false) {
        evict(spare, excess_bytes(memory, false, 0));
    }
    if is_over(true) {
        evict(needed, excess_bytes(memory, true, 0));
    } else if wanted_bytes > 0 {
        needed.retain(|(idle, _)| *idle >= STALE_FILTER_PASSES);
        evict(needed, excess_bytes(memory, true, wanted_bytes));
    }
    if is_over(true) {
        let files = ssts.all().into_iter();
        let files = files.map(|file| (file.index_slot.idle_passes.load(Relaxed), file));
        evict(files.collect(), excess_bytes(memory, true, 0));
    }
    wanted.iter().map(Arc::downgrade).collect()
}

/// The longest unused go first, and of those the largest: a small file is a young run's, which
/// every read probes.
fn evict(mut files: Vec<(u8, Arc<Sst>)>, mut excess_bytes: u64) {
    files.sort_by_key(|(idle, file)| Reverse((*idle, file.meta.index_filter_bytes)));
    for (_, file) in files {
        if excess_bytes == 0 {
            break;
        }
        excess_bytes = excess_bytes.saturating_sub(file.evict());
    }
}
