//! A file as a node sees it: read from memory, then the disk cache, then object storage.

mod get;
mod metadata;

use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use parking_lot::Mutex;
use tidemark_env::yield_now;
use tokio::sync::OwnedSemaphorePermit;

use self::metadata::Residence;
pub use self::metadata::{Resident, keep_metadata_room};
use crate::error::Problem;
use crate::flight::Flight;
use crate::forest::{Counter, Part, Purpose, Urgency};
use crate::format::{Block, FileInfo, Metadata, Packed, Place};
use crate::home::Home;
use crate::misses::Misses;
use crate::{Error, warmer};

/// A file is downloaded whole once reads have sent a GET for each this much of it.
const BYTES_PER_MISS: u64 = 256 << 10;
const FEWEST_MISSES: u64 = 4;
/// What one GET for several misses may span, and the part of memory that all of those may take.
const MAX_SPAN_BYTES: u64 = 1 << 20;
const SPANS_PART: u64 = 16;
/// Keeping a block costs about as much as reading it from disk again, and most are not read again.
/// So few are kept, and a hot one soon has its turn.
const DISK_READS_PER_KEPT_BLOCK: u64 = 8;
/// A file takes a whole number of these on a disk.
const PAGE_BYTES: u64 = 4 << 10;

/// One object. Dropping the last handle removes it from wherever it is no longer needed.
pub struct File {
    pub info: FileInfo,
    pub path: String,
    pub home: Arc<Home>,
    serial: u64,
    _footprint: [Part; 2],
    residence: Residence,
    /// A bit for each block that has been in the memory cache.
    cached: OnceLock<Box<[AtomicU64]>>,
    misses: AtomicU64,
    disk_reads: AtomicU64,
    /// A download found it damaged or missing, so warming passes it over.
    pub unsound: AtomicBool,
    /// No copy on this node is going to read it again.
    dead: AtomicBool,
    /// No manifest can name it from now on, and it is for this node to delete.
    doomed: AtomicBool,
    /// A PUT of it has had no answer, and may yet land.
    in_doubt: AtomicBool,
    block_loads: Mutex<Misses>,
    download: Flight<()>,
}

impl File {
    pub fn open(home: &Arc<Home>, info: FileInfo) -> Arc<Self> {
        let (forest, size_bytes) = (&home.forest, info.size_bytes().next_multiple_of(PAGE_BYTES));
        let wanted = |path: String| {
            forest.disk.iter().for_each(|disk| disk.set_wanted(&path, home.standing.has_place()));
            path
        };
        forest.files.get_or_insert((home.hash, info.id()), || Self {
            path: wanted(home.file_path(info.id())),
            _footprint: forest.disk_room.add(&home.standing, size_bytes),
            info,
            home: home.clone(),
            serial: home.forest.memory.serial(),
            residence: Residence::default(),
            cached: OnceLock::new(),
            misses: AtomicU64::default(),
            disk_reads: AtomicU64::default(),
            unsound: AtomicBool::default(),
            dead: AtomicBool::default(),
            doomed: AtomicBool::default(),
            in_doubt: AtomicBool::default(),
            block_loads: Mutex::default(),
            download: Flight::default(),
        })
    }

    pub fn set_dead(&self, dead: bool) {
        self.dead.store(dead, Relaxed);
    }

    pub fn set_doomed(&self, doomed: bool) {
        self.doomed.store(doomed, SeqCst);
    }

    /// Writes the object, however long storage is away.
    pub async fn upload(&self, bytes: Bytes) -> Result<(), Error> {
        let put = || async {
            let was_in_doubt = self.in_doubt.swap(true, Relaxed);
            let put = self.home.forest.storage.put(&self.path, bytes.clone()).await;
            let attempts = put.map_err(|error| Error::Unavailable(error.to_string()))?;
            self.in_doubt.store(was_in_doubt || attempts > 1, Relaxed);
            Ok(())
        };
        self.home.persist(put).await
    }

    pub fn damaged(&self, problem: Problem) -> Error {
        Error::damaged(&self.path, problem)
    }

    pub fn is_on_disk(&self) -> bool {
        self.home.forest.disk.as_ref().is_some_and(|disk| disk.contains(&self.path))
    }

    /// Offers the file to the disk cache.
    pub async fn keep_on_disk(&self, bytes: Bytes) {
        let Some(disk) = &self.home.forest.disk else { return };
        disk.insert(&self.path, bytes).await;
        if !self.home.standing.has_place() {
            disk.set_wanted(&self.path, false);
        }
    }

    /// A block, if it is in memory.
    pub fn block(&self, number: u32) -> Option<Block> {
        // Most blocks never have been, which the bit shows without a visit to the shared cache.
        let bits = self.cached.get().map(|it| it[(number / u64::BITS) as usize].load(Relaxed));
        let has_been = bits.is_some_and(|bits| (bits >> (number % u64::BITS)) & 1 == 1);
        let block = has_been.then(|| self.home.forest.memory.blocks.get(&(self.serial, number)));
        let block = block.flatten();
        self.home.count(if block.is_some() { Counter::CacheHits } else { Counter::CacheMisses }, 1);
        block
    }

    /// Whether a block is in memory. Asking does not keep it there.
    pub fn is_hot(&self, number: u32) -> bool {
        self.home.forest.memory.blocks.contains_key(&(self.serial, number))
    }

    pub fn keep_block(&self, number: u32, block: Block) {
        let cached = self.cached.get().expect("blocks are found through metadata");
        cached[(number / u64::BITS) as usize].fetch_or(1 << (number % u64::BITS), Relaxed);
        self.home.forest.memory.blocks.insert((self.serial, number), block);
    }

    /// Brings a block into memory, for a read.
    pub async fn load_block(self: &Arc<Self>, place: Place) -> Result<Block, Error> {
        let parse = |bytes| self.unpack(place, bytes);
        if let Some(block) = self.read_disk(place.range(), parse).await {
            if self.disk_reads.fetch_add(1, Relaxed).is_multiple_of(DISK_READS_PER_KEPT_BLOCK) {
                self.home.standing.note_reads(DISK_READS_PER_KEPT_BLOCK);
                self.keep_block(place.number, block.clone());
            }
            return Ok(block);
        }
        self.home.standing.note_reads(1);
        let (waiter, block) = oneshot::channel();
        if self.block_loads.lock().want(place, waiter) {
            self.home.forest.env.detach(self.clone().stand_in_line());
        }
        block.await.unwrap_or_else(|_| Err(Error::Unavailable("the node is stopping".into())))
    }

    pub fn unpack(&self, place: Place, sealed: Bytes) -> Result<Block, Problem> {
        Packed::check(sealed, self.info.id().seed(place.start))?.unpack()
    }

    /// Waits until the node's budget allows for one GET. A read's goes behind downloads if the file
    /// is due for one, which ends all its misses for the same turn.
    async fn turn(&self, urgency: Urgency) -> Result<(), Error> {
        let is_cold = urgency == Urgency::Read && warmer::is_due(self);
        self.home.turn(if is_cold { Urgency::ColdRead } else { urgency }).await
    }

    async fn stand_in_line(self: Arc<Self>) {
        let forest = &self.home.forest;
        loop {
            let turn = self.turn(Urgency::Read).await;
            let room_bytes = forest.config.memory_bytes / SPANS_PART;
            let span_bytes =
                room_bytes.saturating_sub(forest.span_bytes.value()).min(MAX_SPAN_BYTES);
            let (places, wants_more) = self.block_loads.lock().take_turn(span_bytes as u32);
            if let Some((first, last)) = places.first().zip(places.last()) {
                let span = forest.span_bytes.add((last.end - first.start).into());
                let fetch = self.clone().fetch_blocks(places, turn);
                forest.env.detach(fetch.map(|()| drop(span)));
            } else if turn.is_ok() {
                forest.gets.refund();
            }
            if !wants_more {
                return;
            }
        }
    }

    /// A task of its own, so that a read that gives up harms nobody.
    async fn fetch_blocks(self: Arc<Self>, places: Vec<Place>, turn: Result<(), Error>) {
        let (start, end) = (places[0].start, places[places.len() - 1].end);
        let _buffer = self.home.forest.memory.charge(Purpose::Buffers, (end - start).into());
        let bytes = match turn {
            Ok(()) => self.read_storage(start.into()..end.into(), Urgency::Read, Ok).await,
            Err(error) => Err(error),
        };
        self.answer(places, start, &bytes);
    }

    /// Gives reads the blocks that they wait for, out of `bytes`, which begin at `start`.
    fn answer(&self, places: Vec<Place>, start: u32, bytes: &Result<Bytes, Error>) {
        for place in places {
            let block = bytes.clone().and_then(|bytes| {
                let sealed =
                    bytes.slice((place.start - start) as usize..(place.end - start) as usize);
                self.unpack(place, sealed).map_err(|problem| self.damaged(problem))
            });
            block.iter().for_each(|block| self.keep_block(place.number, block.clone()));
            self.block_loads.lock().answer(place, &block);
        }
    }

    /// Reads the whole object in one request, past the memory cache.
    pub async fn read_whole<T>(
        self: &Arc<Self>,
        urgency: Urgency,
        parse: impl Fn(Bytes) -> Result<T, Problem>,
    ) -> Result<T, Error> {
        self.read(0..self.info.size_bytes(), urgency, parse).await
    }

    /// Brings its metadata and all its blocks into memory, with one request.
    pub async fn load_all_blocks(self: &Arc<Self>) -> Result<(), Error> {
        let _buffer = self.home.forest.memory.charge(Purpose::Buffers, self.info.size_bytes());
        let blocks_bytes = self.info.blocks_bytes as usize;
        let parse =
            |all: Bytes| Ok((Metadata::parse(&self.info, &all.slice(blocks_bytes..))?, all));
        let (metadata, bytes) = self.read_whole(Urgency::Background, parse).await?;
        let places: Vec<_> = metadata.index.places(0).collect();
        self.keep_metadata(metadata);
        for place in places {
            let block = self.unpack(place, bytes.slice(place.start as usize..place.end as usize));
            self.keep_block(place.number, block.map_err(|problem| self.damaged(problem))?);
            yield_now().await;
        }
        Ok(())
    }

    /// Reads adjacent blocks in one request, past the memory cache.
    pub async fn read_blocks(
        self: &Arc<Self>,
        places: &[Place],
        urgency: Urgency,
    ) -> Result<Vec<(u32, Packed)>, Error> {
        let (start, end) = (places[0].start, places[places.len() - 1].end);
        let parse = |bytes: Bytes| {
            let check = |place: &Place| {
                let sealed =
                    bytes.slice((place.start - start) as usize..(place.end - start) as usize);
                Ok((place.number, Packed::check(sealed, self.info.id().seed(place.start))?))
            };
            places.iter().map(check).collect()
        };
        self.read(start.into()..end.into(), urgency, parse).await
    }

    /// Copies the file to the disk cache, and keeps its metadata if there is room.
    pub async fn download(
        self: &Arc<Self>,
        room: OwnedSemaphorePermit,
        urgency: Urgency,
    ) -> Result<(), Error> {
        let file = self.clone();
        let load = async move {
            let (forest, info, _room) = (&file.home.forest, &file.info, room);
            if forest.disk.is_none() || file.is_on_disk() {
                return Ok(());
            }
            let _buffer = forest.memory.charge(Purpose::Buffers, info.size_bytes());
            file.home.turn(urgency).await?;
            let bytes = file.get(0..info.size_bytes(), urgency).await?;
            if bytes.len() as u64 != info.size_bytes() {
                return Err(file.damaged("it is cut short"));
            }
            if !file.has_filters() {
                let metadata = Metadata::parse(info, &bytes.slice(info.blocks_bytes as usize..));
                let metadata = metadata.map_err(|problem| file.damaged(problem))?;
                // It may come faster than the filters of standbys are swept out of its way.
                match file.home.standing.is_served() {
                    true => file.keep_metadata(metadata),
                    false => file.offer_metadata(metadata),
                }
            }
            file.keep_on_disk(bytes.clone()).await;
            let missed = file.block_loads.lock().take_all();
            file.answer(missed, 0, &Ok(bytes));
            Ok(())
        };
        self.download.join(&self.home.forest.env, load).await
    }

    /// Checks the whole object, as it is in storage.
    pub async fn verify(&self) -> Result<(), Error> {
        let size_bytes = self.info.size_bytes();
        let _buffer = self.home.forest.memory.charge(Purpose::Buffers, size_bytes);
        self.home.turn(Urgency::Background).await?;
        // One byte more shows an object that is too long.
        let bytes = self.get(0..size_bytes + 1, Urgency::Background).await?;
        Metadata::verify(&self.info, &bytes).map_err(|problem| self.damaged(problem))
    }

    async fn read<T>(
        self: &Arc<Self>,
        range: Range<u64>,
        urgency: Urgency,
        parse: impl Fn(Bytes) -> Result<T, Problem>,
    ) -> Result<T, Error> {
        if let Some(parsed) = self.read_disk(range.clone(), &parse).await {
            return Ok(parsed);
        }
        self.turn(urgency).await?;
        self.read_storage(range, urgency, parse).await
    }

    async fn read_disk<T>(
        &self,
        range: Range<u64>,
        parse: impl Fn(Bytes) -> Result<T, Problem>,
    ) -> Option<T> {
        let disk = self.home.forest.disk.as_ref()?;
        let bytes = disk.read(&self.path, range.clone()).await?;
        let parsed = whole(bytes, &range).and_then(parse).inspect_err(|problem| {
            tracing::warn!(file = self.path, problem, "dropping a file from the disk cache");
            disk.remove(&self.path);
        });
        let outcome = if parsed.is_ok() { Counter::DiskHits } else { Counter::DamagedDiskReads };
        self.home.count(outcome, 1);
        parsed.ok()
    }

    /// The caller has waited for its turn.
    async fn read_storage<T>(
        self: &Arc<Self>,
        range: Range<u64>,
        urgency: Urgency,
        parse: impl Fn(Bytes) -> Result<T, Problem>,
    ) -> Result<T, Error> {
        let bytes = self.get(range.clone(), urgency).await?;
        let parsed =
            whole(bytes, &range).and_then(parse).map_err(|problem| self.damaged(problem))?;
        if urgency == Urgency::Read {
            self.note_miss();
        }
        Ok(parsed)
    }

    /// A file that misses often enters the disk cache, even at the cost of another.
    fn note_miss(self: &Arc<Self>) {
        self.home.rows.has_missed.store(true, Relaxed);
        let (forest, size_bytes) = (&self.home.forest, self.info.size_bytes());
        let enough = (size_bytes / BYTES_PER_MISS).max(FEWEST_MISSES);
        if forest.disk.is_none() || self.misses.fetch_add(1, Relaxed) + 1 != enough {
            return;
        }
        let (file, home) = (Arc::downgrade(self), self.home.clone());
        forest.env.detach(async move {
            let room = home.forest.warming.wanted.enter(size_bytes).await;
            if let Some(file) = file.upgrade() {
                // After a failure, further misses bring another attempt.
                let _ = file.download(room, Urgency::Warming).await;
                file.misses.store(0, Relaxed);
            }
        });
    }
}

fn whole(bytes: Bytes, range: &Range<u64>) -> Result<Bytes, Problem> {
    (bytes.len() as u64 == range.end - range.start).then_some(bytes).ok_or("it is cut short")
}

impl Drop for File {
    fn drop(&mut self) {
        let (forest, doomed) = (&self.home.forest, *self.doomed.get_mut());
        forest.files.forget(&(self.home.hash, self.info.id()));
        for (word, bits) in (0..).zip(self.cached.take().unwrap_or_default()) {
            let bits = bits.into_inner();
            for bit in (0..u64::BITS).filter(|bit| (bits >> bit) & 1 == 1) {
                forest.memory.blocks.remove(&(self.serial, word * u64::BITS + bit));
            }
        }
        match &forest.disk {
            Some(disk) if doomed || *self.dead.get_mut() => disk.remove(&self.path),
            Some(disk) => disk.set_wanted(&self.path, false),
            None => {}
        }
        match (doomed, *self.in_doubt.get_mut()) {
            (true, true) => forest.reaper.doom_twice(std::mem::take(&mut self.path)),
            (true, false) => forest.reaper.doom(std::mem::take(&mut self.path)),
            (false, _) => {}
        }
    }
}
