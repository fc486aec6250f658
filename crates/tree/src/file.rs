//! A file as a node sees it: read from memory, then the disk cache, then object storage.

use std::ops::{Deref, Range};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use arc_swap::{ArcSwapOption, Guard};
use bytes::Bytes;
use tokio::sync::OwnedSemaphorePermit;

use crate::Error;
use crate::error::Problem;
use crate::flights::Flights;
use crate::forest::{Charge, Counter, Purpose};
use crate::format::{Block, FileInfo, Metadata, Packed, Place};
use crate::home::Home;

/// A file is downloaded whole once reads have sent a GET for each this much of it.
const BYTES_PER_MISS: u64 = 256 << 10;
const FEWEST_MISSES: u64 = 4;
/// Eviction goes on until metadata is down to this share of its allowance.
pub const ROOMY_METADATA_SHARE: f64 = 0.9;

/// Who wants a GET.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    Read,
    Background,
    /// Background work that has waited for its turn already, so that no read who joins it has to.
    Admitted,
}

/// Metadata, and the memory that it takes.
pub struct Resident {
    metadata: Metadata,
    _charge: Charge,
}

impl Deref for Resident {
    type Target = Metadata;

    fn deref(&self) -> &Metadata {
        &self.metadata
    }
}

/// One object. Dropping the last handle removes it from wherever it is no longer needed.
pub struct File {
    pub info: FileInfo,
    pub path: String,
    pub home: Arc<Home>,
    serial: u64,
    metadata: ArcSwapOption<Resident>,
    /// Its metadata was used since eviction last came by.
    used: AtomicBool,
    /// A bit for each block that has been in the memory cache.
    cached: OnceLock<Box<[AtomicU64]>>,
    misses: AtomicU64,
    /// No copy on this node is going to read it again.
    dead: AtomicBool,
    /// No manifest can name it from now on, and it is for this node to delete.
    doomed: AtomicBool,
    /// A PUT of it has had no answer, and may yet land.
    in_doubt: AtomicBool,
    block_loads: Flights<u32, Block>,
    metadata_load: Flights<(), Arc<Resident>>,
    download: Flights<(), ()>,
}

impl File {
    pub fn open(home: &Arc<Home>, info: FileInfo) -> Arc<Self> {
        home.forest.files.get_or_insert((home.hash, info.id()), || Self {
            path: home.file_path(info.id()),
            info,
            home: home.clone(),
            serial: home.forest.memory.serial(),
            metadata: ArcSwapOption::empty(),
            used: AtomicBool::default(),
            cached: OnceLock::new(),
            misses: AtomicU64::default(),
            dead: AtomicBool::default(),
            doomed: AtomicBool::default(),
            in_doubt: AtomicBool::default(),
            block_loads: Flights::default(),
            metadata_load: Flights::default(),
            download: Flights::default(),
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

    pub fn has_metadata(&self) -> bool {
        self.metadata.load().is_some()
    }

    /// Its metadata, if that is in memory.
    pub fn metadata(&self) -> Guard<Option<Arc<Resident>>> {
        if !self.used.load(Relaxed) {
            self.used.store(true, Relaxed);
        }
        self.metadata.load()
    }

    pub async fn load_metadata(
        self: &Arc<Self>,
        mut urgency: Urgency,
    ) -> Result<Arc<Resident>, Error> {
        if let Some(metadata) = self.metadata.load_full() {
            return Ok(metadata);
        }
        let (forest, file) = (&self.home.forest, self.clone());
        if urgency == Urgency::Background && !self.is_on_disk() {
            forest.gets.background_turn().await;
            urgency = Urgency::Admitted;
        }
        let load = async move {
            if let Some(metadata) = file.metadata.load_full() {
                return Ok(metadata);
            }
            let parse = |bytes| Metadata::parse(&file.info, &bytes);
            Ok(file.keep_metadata(file.read(file.info.metadata_range(), urgency, parse).await?))
        };
        self.metadata_load.join(&forest.env, (), load).await
    }

    pub fn keep_metadata(&self, metadata: Metadata) -> Arc<Resident> {
        let memory = &self.home.forest.memory;
        let charge = memory.charge(Purpose::Metadata, metadata.size_bytes());
        if memory.metadata_share() > 1.0 {
            self.evict_metadata();
        }
        let words = metadata.index.blocks().div_ceil(u64::BITS);
        self.cached.get_or_init(|| (0..words).map(|_| AtomicU64::default()).collect());
        let resident = Arc::new(Resident { metadata, _charge: charge });
        self.metadata.store(Some(resident.clone()));
        resident
    }

    /// Drops the metadata of the node's files, first of those that have not been read lately.
    fn evict_metadata(&self) {
        let forest = &self.home.forest;
        if forest.counters.total(Counter::MetadataEvictions) == 0 {
            tracing::warn!("indexes and filters do not fit in memory, so reads will be slow");
        }
        let mut files = forest.files.all();
        let start = forest.env.random() as usize % files.len();
        files.rotate_left(start);
        for file in files.iter().chain(&files) {
            if forest.memory.metadata_share() <= ROOMY_METADATA_SHARE {
                break;
            }
            if !file.used.swap(false, Relaxed) && file.metadata.swap(None).is_some() {
                self.home.count(Counter::MetadataEvictions, 1);
            }
        }
    }

    /// A block, if it is in memory.
    pub fn block(&self, number: u32) -> Option<Block> {
        let block = self.home.forest.memory.blocks.get(&(self.serial, number));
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
        let seed = self.info.id().seed(place.start);
        let parse = move |bytes| Packed::check(bytes, seed)?.unpack();
        if let Some(block) = self.read_disk(place.range(), parse).await {
            self.keep_block(place.number, block.clone());
            return Ok(block);
        }
        let file = self.clone();
        let load = async move {
            let block = file.read_storage(place.range(), Urgency::Read, parse).await?;
            file.keep_block(place.number, block.clone());
            Ok(block)
        };
        Box::pin(self.block_loads.join(&self.home.forest.env, place.number, load)).await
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
    pub async fn download(self: &Arc<Self>, room: OwnedSemaphorePermit) -> Result<(), Error> {
        let file = self.clone();
        let load = async move {
            let (forest, info, _room) = (&file.home.forest, &file.info, room);
            let Some(disk) = forest.disk.as_ref().filter(|_| !file.is_on_disk()) else {
                return Ok(());
            };
            let _buffer = forest.memory.charge(Purpose::Buffers, info.size_bytes());
            let bytes = file.get(0..info.size_bytes(), Urgency::Background).await?;
            if bytes.len() as u64 != info.size_bytes() {
                return Err(file.damaged("it is cut short"));
            }
            if !file.has_metadata() && forest.memory.metadata_share() < ROOMY_METADATA_SHARE {
                let metadata = Metadata::parse(info, &bytes.slice(info.blocks_bytes as usize..));
                file.keep_metadata(metadata.map_err(|problem| file.damaged(problem))?);
            }
            disk.insert(&file.path, bytes).await;
            Ok(())
        };
        self.download.join(&self.home.forest.env, (), load).await
    }

    /// Checks the whole object, as it is in storage.
    pub async fn verify(&self) -> Result<(), Error> {
        let size_bytes = self.info.size_bytes();
        let _buffer = self.home.forest.memory.charge(Purpose::Buffers, size_bytes);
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

    async fn get(&self, range: Range<u64>, urgency: Urgency) -> Result<Bytes, Error> {
        let forest = &self.home.forest;
        match urgency {
            Urgency::Read => forest.gets.read_turn().await?,
            Urgency::Background => forest.gets.background_turn().await,
            Urgency::Admitted => {}
        }
        let is_read = urgency == Urgency::Read;
        self.home.count(if is_read { Counter::MissGets } else { Counter::BackgroundGets }, 1);
        let bytes = forest.storage.get_range(&self.path, range).await;
        bytes.map_err(|error| Error::from_storage(&self.path, error))
    }

    /// A file that misses often enters the disk cache, even at the cost of another.
    fn note_miss(self: &Arc<Self>) {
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
                let _ = file.download(room).await;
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
        if let Some(disk) = forest.disk.as_ref().filter(|_| doomed || *self.dead.get_mut()) {
            disk.remove(&self.path);
        }
        match (doomed, *self.in_doubt.get_mut()) {
            (true, true) => forest.reaper.doom_twice(std::mem::take(&mut self.path)),
            (true, false) => forest.reaper.doom(std::mem::take(&mut self.path)),
            (false, _) => {}
        }
    }
}
