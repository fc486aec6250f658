//! An SST's chunks in the disk cache: reading them, and the three ways in which they get there.
//!
//! A new file is written whole. A read that misses fetches its chunks. And a download fetches all that
//! is missing, or only the chunks that are hot on the primary.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::{PartitionIo, Sst, whole};
use crate::constants::COALESCED_GET_BUFFERS_PART;
use crate::error::{Error, Problem};
use crate::format::{IndexFilter, SstMeta};
use crate::resources::{
    CachedFile, ChunkMap, ChunkSet, Counter, DiskRoom, FileCache, FileRead, FileWrite, Grant,
    Priority, Purpose, Rank,
};

/// Hot chunks share a GET unless more than this lies between them. It takes about 10 ms to carry.
const MAX_DOWNLOAD_GAP_BYTES: u64 = 1 << 20;

/// Which of a file's missing chunks to download.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Chunks {
    /// Those that the primary has reported as hot.
    Hot,
    All,
}

/// What an SST keeps about its entry in the disk cache.
pub(super) struct DiskState {
    rank: Mutex<Rank>,
    /// It has been cached whole, or an earlier process has left chunks of it. What it lacks was evicted.
    has_been_filled: AtomicBool,
    reported: Mutex<Option<Box<ReportedHeat>>>,
}

#[derive(Default)]
struct ReportedHeat {
    hot: ChunkSet,
    /// Those that have yet to be downloaded. Each is fetched once, since a disk that is too small for
    /// all would otherwise evict and fetch them for ever.
    unfetched: ChunkSet,
}

impl DiskState {
    /// With the entry, unless the node has no disk cache or the file is a part of a hot set.
    pub fn open(io: &PartitionIo, path: &str, meta: &SstMeta) -> (Self, Option<Arc<CachedFile>>) {
        let (disk, rank) = (io.resources.disk.as_ref(), io.stats.demand.rank());
        let disk = disk.filter(|_| meta.has_blocks());
        let entry = disk.map(|disk| disk.index().open(path, meta.size_bytes(), rank));
        let has_been_filled = entry.as_ref().is_some_and(|it| !it.chunks.is_empty()).into();
        (Self { rank: rank.into(), has_been_filled, reported: Mutex::default() }, entry)
    }
}

impl Sst {
    fn disk(&self) -> Option<(&dyn FileCache, &Arc<CachedFile>)> {
        self.io.resources.disk.as_deref().zip(self.disk_entry.as_ref())
    }

    /// The state of its chunks, if the node has a disk cache.
    #[inline]
    pub fn chunks(&self) -> Option<&ChunkMap> {
        self.disk_entry.as_ref().map(|entry| &entry.chunks)
    }

    /// Whether all of it is in the disk cache.
    pub fn is_on_disk(&self) -> bool {
        self.chunks().is_some_and(ChunkMap::is_whole)
    }

    /// Whether any of it is. If so, that is what reads have wanted.
    #[inline]
    pub fn is_likely_on_disk(&self) -> bool {
        self.chunks().is_some_and(|chunks| !chunks.is_empty())
    }

    #[inline]
    pub fn has_on_disk(&self, range: Range<u64>) -> bool {
        self.chunks().is_some_and(|chunks| chunks.has(&range))
    }

    pub fn has_index_on_disk(&self) -> bool {
        self.has_on_disk(self.meta.index_filter_range())
    }

    /// How much of it is not in the disk cache. 0 if it does not belong there.
    pub fn missing_bytes(&self) -> u64 {
        let chunks = self.chunks().filter(|chunks| !chunks.is_whole());
        chunks.map_or(0, |chunks| chunks.bytes_of(&chunks.missing()))
    }

    pub fn set_rank(&self, rank: Rank) {
        let mut own = self.disk_state.rank.lock();
        if let Some((disk, entry)) = self.disk().filter(|_| *own != rank) {
            disk.index().set_rank(entry.key, rank);
            *own = rank;
        }
    }

    /// Notes that a read has had `range` from the disk cache or the block cache.
    #[inline]
    pub fn note_hit(&self, range: Range<u64>) {
        self.chunks().inspect(|chunks| chunks.note_read(&range));
    }

    /// Notes that a read is about to want `range`. A chunk that it misses stays for less long, unless
    /// it is read again.
    pub(super) fn note_wanted(&self, range: Range<u64>, priority: Priority) {
        match self.chunks().filter(|_| priority.is_read()) {
            Some(chunks) if chunks.has(&range) => chunks.note_read(&range),
            Some(chunks) => chunks.expect(&range),
            None => {}
        }
    }

    /// For [`FileCache::read_batch`].
    pub fn file_read(&self, range: Range<u64>, buffer: Vec<u8>) -> FileRead<'_> {
        let file = self.disk_entry.as_ref().expect("only cached chunks are read in batches");
        FileRead { file, range, buffer, found: None }
    }

    /// Counts a read of the disk cache, and drops the file from there if its bytes were bad.
    pub fn note_disk_read<T>(&self, parsed: Result<T, Problem>) -> Option<T> {
        if let Err(problem) = &parsed
            && let Some((disk, entry)) = self.disk()
        {
            tracing::warn!(file = self.path, problem, "dropping a file from the disk cache");
            disk.index().remove(entry.key);
        }
        let outcome = if parsed.is_ok() { Counter::DiskHits } else { Counter::CorruptDiskReads };
        self.io.stats.count(outcome, 1);
        parsed.ok()
    }

    pub(super) async fn read_disk<T>(
        &self,
        range: Range<u64>,
        parse: impl Fn(Bytes) -> Result<T, Problem>,
    ) -> Option<T> {
        let (disk, entry) = self.disk()?;
        let bytes = disk.read(entry, range.clone()).await?;
        self.note_disk_read(whole(bytes, &range).and_then(parse))
    }

    /// Fetches what is `wanted` for a read that has a GET permit. It takes whole chunks, unless a fill is going to
    /// bring those. Returns their position in the file, and the bytes.
    pub(super) async fn fetch_missed(&self, wanted: Range<u64>) -> Result<(u64, Bytes), Error> {
        let (stats, chunks) = (&self.io.stats, self.chunks().filter(|_| !self.awaits_fill()));
        let range = chunks.map_or(wanted.clone(), |chunks| chunks.widen(&wanted));
        stats.demand.has_hot_chunks.store(false, Relaxed);
        let bytes = self.fetch(range.clone(), Priority::Read).await?;
        if range.start + (bytes.len() as u64) < wanted.end {
            return Err(self.corrupt("it is cut short"));
        }
        stats.warm_up.load().has_missed.store(true, Relaxed);
        chunks.inspect(|_| self.keep_missed(range.start, &bytes));
        Ok((range.start, bytes))
    }

    /// Writes the chunks among `bytes`, which a miss has fetched from `start` on. No read waits for that.
    fn keep_missed(&self, start: u64, bytes: &[u8]) {
        let (resources, size_bytes) = (&self.io.resources, bytes.len() as u64);
        let room_bytes = resources.config.memory_bytes / COALESCED_GET_BUFFERS_PART;
        let has_room = resources.missed_write_bytes.value() < room_bytes;
        let Some(entry) = self.disk_entry.as_ref().filter(|_| has_room) else { return };
        // A response may hold on to its connection's far larger buffer.
        let mut write = FileWrite::new(entry, start, Bytes::copy_from_slice(bytes));
        write.chunks = write.chunks.without(&entry.chunks.cached());
        if write.chunks.is_empty() {
            return;
        }
        let charge = resources.memory.charge(Purpose::Buffers, size_bytes);
        let held = (charge, resources.missed_write_bytes.add(size_bytes));
        let disk = resources.disk.clone().expect("the file has an entry there");
        resources.env.detach(async move {
            disk.write(write).await;
            drop(held);
        });
    }

    /// Offers the whole file to the disk cache.
    pub async fn cache_on_disk(&self, bytes: Bytes) {
        if let Some((disk, entry)) = self.disk() {
            disk.write(FileWrite::new(entry, 0, bytes)).await;
            self.disk_state.has_been_filled.fetch_or(self.is_likely_on_disk(), Relaxed);
        }
    }

    /// Writes it to the disk cache alone. Returns false if that declines it.
    pub async fn spill_to_disk(&self, bytes: Bytes) -> bool {
        self.set_rank(Rank::Spill);
        self.cache_on_disk(bytes).await;
        if !self.is_on_disk() {
            self.set_rank(Rank::Served);
            return false;
        }
        self.local.get_or_init(|| self.io.resources.spills.used_bytes.add(self.meta.size_bytes()));
        self.set_evictable(true);
        self.set_obsolete(false);
        true
    }

    /// Whether all that it lacks may be downloaded, given the `room` of its rank. Evicted chunks come
    /// back only once all files fit, or each would evict another.
    pub fn may_be_filled(&self, room: &DiskRoom) -> bool {
        self.may_be_downloaded()
            && (room.fits_all || !self.disk_state.has_been_filled.load(Relaxed))
    }

    fn may_be_downloaded(&self) -> bool {
        self.chunks().is_some_and(|chunks| !chunks.is_whole())
            && !self.is_corrupt.load(Relaxed)
            && !self.is_local()
    }

    /// Whether all that it lacks should be downloaded. A file that `is_new` to a warm replica may evict
    /// others of its rank, as it does on the primary. Any other needs free room.
    pub fn needs_download(&self, is_new: bool) -> bool {
        self.may_be_downloaded() && {
            let room = self.io.resources.disk_room(*self.disk_state.rank.lock());
            let room_bytes = if is_new { room.share_bytes } else { room.free_bytes };
            self.may_be_filled(&room) && self.missing_bytes() <= room_bytes
        }
    }

    /// Whether a fill of the disk cache is going to bring it. Any other GET then fetches bytes twice.
    pub fn awaits_fill(&self) -> bool {
        self.io.stats.demand.unfilled_bytes.value() > 0 && self.needs_download(false)
    }

    /// Takes the `bitmap` of the chunks that are hot on the primary.
    pub fn set_reported_heat(&self, bitmap: &[u8]) {
        let Some(chunks) = self.chunks() else { return };
        let mut hot = chunks.parse(bitmap);
        if !self.has_filters() && !self.has_room_for_filters() {
            // The primary has these in memory. This replica is going to need them from its disk.
            hot = hot.or(&chunks.within(chunks.widen(&self.meta.index_filter_range())));
        }
        chunks.expect_only(&hot);
        let mut reported = self.disk_state.reported.lock();
        let reported = reported.get_or_insert_default();
        reported.unfetched = hot.without(&reported.hot).or(&reported.unfetched.and(&hot));
        reported.unfetched = reported.unfetched.without(&chunks.cached());
        reported.hot = hot;
    }

    /// Whether it is whole on the disk, or has all the chunks there that the primary has reported as hot.
    pub fn has_hot_chunks(&self) -> bool {
        let has_reported = |chunks: &ChunkMap| {
            let reported = self.disk_state.reported.lock();
            reported.as_ref().is_some_and(|it| it.hot.without(&chunks.cached()).is_empty())
        };
        self.is_on_disk() || self.chunks().is_some_and(has_reported)
    }

    /// The chunks that a download would keep, and the range of each of its GETs.
    fn to_download(&self, which: Chunks) -> (ChunkSet, Vec<Range<u64>>) {
        let Some(chunks) = self.chunks().filter(|_| self.may_be_downloaded()) else {
            return Default::default();
        };
        let (wanted, gap_bytes) = match (which, &*self.disk_state.reported.lock()) {
            (Chunks::All, _) => (chunks.missing(), u64::MAX),
            (Chunks::Hot, Some(it)) => {
                (chunks.missing().and(&it.unfetched), MAX_DOWNLOAD_GAP_BYTES)
            }
            (Chunks::Hot, None) => return Default::default(),
        };
        let ranges = if wanted.is_empty() { Vec::new() } else { chunks.ranges(&wanted, gap_bytes) };
        (wanted, ranges)
    }

    /// How much a download would fetch.
    pub fn download_bytes(&self, which: Chunks) -> u64 {
        match self.chunks() {
            Some(chunks) if which == Chunks::All && chunks.is_empty() => chunks.size_bytes(),
            _ => self.to_download(which).1.iter().map(|range| range.end - range.start).sum(),
        }
    }

    pub fn is_downloading(&self) -> bool {
        self.download.is_in_flight()
    }

    /// Copies chunks to the disk cache. If it fetches the whole file, it caches its index and filters too.
    pub async fn download(
        self: &Arc<Self>,
        which: Chunks,
        grant: Arc<Grant>,
        priority: Priority,
    ) -> Result<(), Error> {
        let file = self.clone();
        let load = async move {
            let ((wanted, ranges), _grant) = (file.to_download(which), grant);
            try_join_all(ranges.into_iter().map(|it| file.download_range(it, &wanted, priority)))
                .await?;
            if let Some(reported) = &mut *file.disk_state.reported.lock() {
                reported.unfetched = reported.unfetched.without(&wanted);
            }
            file.disk_state.has_been_filled.fetch_or(which == Chunks::All, Relaxed);
            Ok(())
        };
        self.download
            .spawn(&self.io.resources.env, load)
            .await
            .unwrap_or_else(|| Err(Error::stopping()))
    }

    async fn download_range(
        &self,
        range: Range<u64>,
        wanted: &ChunkSet,
        priority: Priority,
    ) -> Result<(), Error> {
        self.get_permit(priority).await?;
        let bytes = self.fetch_granted(range.clone(), priority).await?;
        let bytes = whole(bytes, &range).map_err(|problem| self.corrupt(problem))?;
        let _filled = self.io.resources.memory.filled(range.end - range.start);
        if range == (0..self.meta.size_bytes()) && !self.has_filters() {
            let index_filter = IndexFilter::of_file(&self.meta, &bytes);
            let index_filter = index_filter.map_err(|problem| self.corrupt(problem))?;
            // Downloads may come faster than the filters of standbys are evicted to make room.
            match self.io.stats.demand.is_served() {
                true => self.cache_index_filter(index_filter),
                false => self.offer_index_filter(index_filter),
            }
        }
        self.keep_download(range.start, bytes.clone(), wanted).await;
        let missed = self.block_loads.lock().take_within(&range);
        self.deliver(missed, range.start as u32, &Ok(bytes));
        Ok(())
    }

    /// Writes the `wanted` chunks among `bytes`, which begin at `start`.
    pub(super) async fn keep_download(&self, start: u64, bytes: Bytes, wanted: &ChunkSet) {
        let Some((disk, entry)) = self.disk() else { return };
        let _permit = self.io.resources.disk_writes.acquire().await;
        let write = FileWrite::new(entry, start, bytes);
        disk.write(FileWrite { chunks: write.chunks.and(wanted), ..write }).await;
    }

    /// As its last handle is dropped.
    pub(super) fn close_on_disk(&self, is_needless: bool) {
        let Some((disk, entry)) = self.disk() else { return };
        if is_needless {
            disk.index().remove(entry.key);
        }
        disk.index().close(entry.key);
    }
}
