//! Loads and caches an SST's index and filters. Where the filters do not fit, it keeps fewer of their
//! bits, or only the index.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::{ArcSwapOption, Guard};
use tidemark_limits::SingleFlight;
use tokio::sync::Notify;

use super::Sst;
use super::index_eviction::excess_bytes;
use crate::error::Error;
use crate::format::{Filter, IndexFilter};
use crate::resources::{Charge, Counter, Priority, Purpose};

/// An index with its filters, and their charge to the memory budget.
pub struct LoadedIndex {
    index_filter: IndexFilter,
    /// How many bits its filters lack. With [`Filter::MAX_BITS`] it is only the index.
    cut_bits: u8,
    _charge: Charge,
}

impl Deref for LoadedIndex {
    type Target = IndexFilter;

    fn deref(&self) -> &IndexFilter {
        &self.index_filter
    }
}

pub(super) struct IndexSlot {
    loaded: ArcSwapOption<LoadedIndex>,
    /// Zero from a use until the next eviction pass.
    pub idle_passes: AtomicU8,
    /// Held by the one read that queues for a GET permit on behalf of all that want the index.
    first_read: tokio::sync::Mutex<()>,
    /// The index has been loaded, or its load has started.
    coming: Notify,
    load: SingleFlight<Result<Arc<LoadedIndex>, Error>>,
}

impl Default for IndexSlot {
    fn default() -> Self {
        let (loaded, first_read, coming, load) = Default::default();
        Self { loaded, idle_passes: 1.into(), first_read, coming, load }
    }
}

impl Sst {
    /// Whether at least its index is in memory.
    pub fn has_index_filter(&self) -> bool {
        self.index_slot.loaded.load().is_some()
    }

    /// Its index, with as much of its filters as is in memory. This counts as no use.
    pub fn loaded_index(&self) -> Option<Arc<LoadedIndex>> {
        self.index_slot.loaded.load_full()
    }

    /// The same, if no bits have been cut.
    pub fn with_filters(&self) -> Option<Arc<LoadedIndex>> {
        self.loaded_index().filter(|loaded| loaded.cut_bits == 0)
    }

    /// Whether it has those that its tree's reads need, with as many bits as memory allows.
    pub fn has_filters(&self) -> bool {
        self.index_slot.loaded.load().as_ref().is_some_and(|loaded| {
            loaded.cut_bits <= self.cut_bits() && !(loaded.lacks_keys && self.keeps_keys(loaded))
        })
    }

    fn cut_bits(&self) -> u8 {
        self.io.resources.memory.filter_cut_bits.load(Relaxed)
    }

    fn keeps_keys(&self, index_filter: &IndexFilter) -> bool {
        !index_filter.keys_are_spare || self.io.stats.key_filters.are_needed()
    }

    /// A get has searched one of its blocks, without having had its filter of keys.
    #[inline]
    pub fn note_unfiltered_get(&self, has_key: bool) {
        if self.io.stats.key_filters.note_block(has_key) {
            self.io.resources.memory.index_filter_crowded.notify_one();
        }
    }

    /// What the filters that its tree's reads need would take without `cut_bits`. 0 unless its index is in memory.
    pub(super) fn wanted_filter_bytes(&self, cut_bits: u8) -> u64 {
        let loaded = self.index_slot.loaded.load();
        loaded.as_ref().map_or(0, |it| it.cut_filter_bytes(cut_bits, self.keeps_keys(it)))
    }

    pub(super) fn loaded_filter_bytes(&self) -> u64 {
        self.index_slot.loaded.load().as_ref().map_or(0, |it| it.filter_bytes())
    }

    /// How much of those filters is not in memory.
    pub fn evicted_filter_bytes(&self) -> u64 {
        self.wanted_filter_bytes(0).saturating_sub(self.loaded_filter_bytes())
    }

    /// What it would take to load its filters.
    pub(super) fn missing_filter_bytes(&self) -> u64 {
        if !self.has_index_filter() {
            return self.meta.index_filter_bytes.into();
        }
        self.wanted_filter_bytes(self.cut_bits()).saturating_sub(self.loaded_filter_bytes())
    }

    /// Whether its index has been unused since the last eviction pass.
    pub fn is_idle(&self) -> bool {
        self.index_slot.idle_passes.load(Relaxed) != 0
    }

    /// Its index and filters, if at least the index is in memory.
    pub fn index_filter(&self) -> Guard<Option<Arc<LoadedIndex>>> {
        if self.is_idle() {
            self.note_use();
        }
        self.index_slot.loaded.load()
    }

    /// Has the next eviction pass reload evicted filters.
    #[cold]
    fn note_use(&self) {
        self.index_slot.idle_passes.store(0, Relaxed);
        if self.has_index_filter() && !self.has_filters() {
            self.io.resources.memory.index_filter_crowded.notify_one();
        }
    }

    /// Loads its index, and its filters if they fit.
    pub async fn load_index_filter(
        self: &Arc<Self>,
        priority: Priority,
    ) -> Result<Arc<LoadedIndex>, Error> {
        // The permit is awaited outside the single flight, so that no caller waits at another's
        // priority.
        let has_permit = !self.has_index_on_disk() && self.index_filter_permit(priority).await?;
        if let Some(index_filter) = self.index_slot.loaded.load_full() {
            return Ok(index_filter);
        }
        // Very many reads may be waiting above, so their futures must be small.
        Box::pin(self.fetch_index_filter(priority, has_permit)).await
    }

    async fn fetch_index_filter(
        self: &Arc<Self>,
        priority: Priority,
        has_permit: bool,
    ) -> Result<Arc<LoadedIndex>, Error> {
        self.note_wanted(self.meta.index_filter_range(), priority);
        let file = self.clone();
        let load = async move {
            file.index_slot.coming.notify_waiters();
            if let Some(index_filter) = file.index_slot.loaded.load_full() {
                return Ok(index_filter);
            }
            let (range, parse) =
                (file.meta.index_filter_range(), |bytes| IndexFilter::parse(&file.meta, &bytes));
            let index_filter = match has_permit {
                true => file.read_storage(range, priority, parse).await?,
                false => file.read(range, priority, parse).await?,
            };
            Ok(file.cache_what_fits(index_filter))
        };
        self.index_slot
            .load
            .spawn(&self.io.resources.env, load)
            .await
            .unwrap_or_else(|| Err(Error::stopping()))
    }

    /// For one that may have only its index.
    pub async fn load_filters(self: &Arc<Self>, priority: Priority) -> Result<(), Error> {
        if !self.has_index_filter() || self.has_filters() {
            return self.load_index_filter(priority).await.map(drop);
        }
        let file = self.clone();
        let load = async move { Ok(file.cache_what_fits(file.read_index_filter(priority).await?)) };
        self.index_slot
            .load
            .spawn(&self.io.resources.env, load)
            .await
            .ok_or_else(Error::stopping)?
            .map(drop)
    }

    /// Reads its index and filters, and does not cache them.
    pub async fn read_index_filter(
        self: &Arc<Self>,
        priority: Priority,
    ) -> Result<IndexFilter, Error> {
        let parse = |bytes| IndexFilter::parse(&self.meta, &bytes);
        self.read(self.meta.index_filter_range(), priority, parse).await
    }

    /// Waits for a GET permit. Returns false if another caller loads the index first.
    async fn index_filter_permit(&self, priority: Priority) -> Result<bool, Error> {
        let IndexSlot { first_read, coming, load, .. } = &self.index_slot;
        let _first = if priority.is_read() { Some(first_read.lock().await) } else { None };
        let coming = coming.notified();
        if self.has_index_filter() || load.is_in_flight() {
            return Ok(false);
        }
        tokio::select! {
            biased;
            () = coming => Ok(false),
            permit = Box::pin(self.get_permit(priority)) => permit.map(|()| true),
        }
    }

    pub fn has_room_for_filters(&self) -> bool {
        let (memory, size_bytes) = (&self.io.resources.memory, self.missing_filter_bytes());
        match self.is_needed() {
            // The cut was chosen so that these fit in all of the share.
            true if self.has_index_filter() => {
                memory.used_bytes(Purpose::IndexFilter) + size_bytes
                    <= memory.index_filter_room_bytes(true)
            }
            is_needed => excess_bytes(memory, is_needed, size_bytes) == 0,
        }
    }

    /// Any index, even a standby's, may use the share of memory that is for a primary's filters.
    pub fn has_room_for_index(&self) -> bool {
        excess_bytes(&self.io.resources.memory, true, 0) == 0
    }

    /// Whether reads come to it, or are about to.
    pub(super) fn is_needed(&self) -> bool {
        self.io.stats.demand.is_served() || !self.is_idle()
    }

    /// Caches an index and filters that came with the whole SST, as far as there is room.
    pub fn offer_index_filter(&self, index_filter: IndexFilter) {
        if !self.has_filters() && self.has_room_for_index() {
            self.cache_what_fits(index_filter);
        }
    }

    /// Caches them even without room, which the next eviction pass makes.
    pub fn cache_index_filter(&self, index_filter: IndexFilter) {
        self.cache(index_filter, self.cut_bits());
    }

    fn cache_what_fits(&self, index_filter: IndexFilter) -> Arc<LoadedIndex> {
        if self.has_room_for_filters() {
            return self.cache(index_filter, self.cut_bits());
        }
        self.note_shortage();
        self.cache(index_filter, Filter::MAX_BITS)
    }

    fn cache(&self, index_filter: IndexFilter, cut_bits: u8) -> Arc<LoadedIndex> {
        let keeps_keys = self.keeps_keys(&index_filter);
        let index_filter = index_filter.cut(cut_bits, keeps_keys);
        let charge =
            self.io.resources.memory.charge(Purpose::IndexFilter, index_filter.size_bytes());
        let words = index_filter.index.blocks().div_ceil(u64::BITS);
        self.cached.get_or_init(|| (0..words).map(|_| Default::default()).collect());
        let loaded = Arc::new(LoadedIndex { index_filter, cut_bits, _charge: charge });
        if self.index_slot.loaded.swap(Some(loaded.clone())).is_some() {
            self.io.drop_tables();
        }
        self.index_slot.coming.notify_waiters();
        loaded
    }

    /// Takes bits off its filters until they lack `cut_bits`. Returns how much that frees.
    pub(super) fn cut_filters(&self, cut_bits: u8) -> u64 {
        let Some(loaded) = self.loaded_index().filter(|it| it.cut_bits < cut_bits) else {
            return 0;
        };
        self.note_shortage();
        loaded.size_bytes() - self.cache(loaded.index_filter.clone(), cut_bits).size_bytes()
    }

    /// Drops its filters, or else its index. Returns how much that frees.
    pub(super) fn evict(&self) -> u64 {
        let Some(loaded) = self.loaded_index() else { return 0 };
        if loaded.cut_bits < Filter::MAX_BITS {
            return self.cut_filters(Filter::MAX_BITS);
        }
        self.note_shortage();
        self.index_slot.loaded.store(None);
        self.io.drop_tables();
        loaded.size_bytes()
    }

    fn note_shortage(&self) {
        if !self.is_needed() {
            return;
        }
        if self.io.stats.counters.total(Counter::IndexFilterEvictions) == 0 {
            tracing::warn!(
                "the filters of what this node holds do not fit in --memory, so reads will be slower"
            );
        }
        self.io.stats.count(Counter::IndexFilterEvictions, 1);
    }
}
