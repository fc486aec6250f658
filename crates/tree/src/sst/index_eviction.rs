//! Evicts filters and indexes when they exceed their share of memory.
//!
//! Filters are most of it. Without them a read only makes needless block reads, which costs
//! far less than reloading them for each read. So filters go before indexes: first a standby's, and then those
//! that no read has used lately. Those in use all lose the same number of bits. Each bit frees about a tenth of
//! them and doubles the needless reads, which start at one in 256. Filters are reloaded only into free memory.

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use tidemark_env::{Env, Spawned, yield_now};

use super::Sst;
use super::partition_io::OpenSsts;
use crate::format::Filter;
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

/// Makes a pass whenever they exceed what standbys may take, or a read meets an SST without filters. While bits
/// are cut, it also looks for room to give them back.
///
/// One round of reloads runs at a time. Reads that still lack filters after it ask for them again.
pub async fn index_eviction_loop(env: Env, memory: Arc<MemoryBudget>, ssts: Arc<OpenSsts>) {
    let mut reloads = None::<Spawned<()>>;
    loop {
        if memory.filter_cut_bits.load(Relaxed) == 0 {
            memory.index_filter_crowded.notified().await;
        }
        let wanted = eviction_pass(&memory, &ssts).await;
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
async fn eviction_pass(memory: &MemoryBudget, ssts: &OpenSsts) -> Vec<Weak<Sst>> {
    let is_over = |is_needed| {
        memory.used_bytes(Purpose::IndexFilter) > memory.index_filter_room_bytes(is_needed)
    };
    let (mut spare, mut stale, mut in_use) = (Vec::new(), Vec::new(), Vec::new());
    for file in ssts.all().into_iter().filter(|file| file.has_index_filter()) {
        let (is_needed, idle) = (file.is_needed(), &file.index_slot.idle_passes);
        let idle = idle.swap(idle.load(Relaxed).saturating_add(1), Relaxed);
        if idle == 0 {
            file.io.drop_tables();
        }
        match is_needed {
            true if idle < STALE_FILTER_PASSES => in_use.push((idle, file)),
            _ if file.loaded_filter_bytes() == 0 => {}
            true => stale.push((idle, file)),
            false => spare.push((idle, file)),
        }
    }
    let filters = spare.iter().chain(&stale).chain(&in_use);
    let filter_bytes = filters.map(|(_, file)| file.loaded_filter_bytes()).sum();
    let index_bytes = memory.used_bytes(Purpose::IndexFilter).saturating_sub(filter_bytes);
    let cut_bits = fitting_cut(memory, index_bytes, &in_use);
    memory.filter_cut_bits.store(cut_bits, Relaxed);
    for (_, file) in &in_use {
        if file.cut_filters(cut_bits) > 0 {
            yield_now().await;
        }
    }
    in_use.retain(|(idle, file)| *idle == 0 && !file.has_filters());
    let wanted_bytes = in_use.iter().map(|(_, file)| file.missing_filter_bytes()).sum();
    if is_over(false) || wanted_bytes > 0 {
        evict(spare, excess_bytes(memory, false, wanted_bytes));
    }
    if is_over(true) || wanted_bytes > 0 {
        evict(stale, excess_bytes(memory, true, wanted_bytes));
    }
    if is_over(true) && cut_bits == Filter::MAX_BITS {
        let files = ssts.all().into_iter();
        let files = files.map(|file| (file.index_slot.idle_passes.load(Relaxed), file));
        evict(files.collect(), excess_bytes(memory, true, 0));
    }
    in_use.iter().map(|(_, file)| Arc::downgrade(file)).collect()
}

/// The fewest bits that the filters `in_use` must lose, to fit beside `index_bytes`. Giving bits back means
/// reloading them all, so that waits until there is room to spare.
fn fitting_cut(memory: &MemoryBudget, index_bytes: u64, in_use: &[(u8, Arc<Sst>)]) -> u8 {
    let present_bits = memory.filter_cut_bits.load(Relaxed);
    let fits = |&cut_bits: &u8| {
        let filter_bytes: u64 = in_use.iter().map(|(_, it)| it.wanted_filter_bytes(cut_bits)).sum();
        let room_bytes = match cut_bits < present_bits {
            true => load_limit_bytes(memory, true),
            false => memory.index_filter_room_bytes(true),
        };
        index_bytes + filter_bytes <= room_bytes
    };
    (0..Filter::MAX_BITS).find(fits).unwrap_or(Filter::MAX_BITS)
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
