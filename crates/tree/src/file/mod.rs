//! A file as a node sees it: read from memory, then the disk cache, then object storage.
//!
//! A read needs its `metadata`, and then one of its `blocks`. Those that are on no disk wait as
//! `misses` for one `get`.

mod blocks;
mod flight;
mod get;
mod metadata;
mod misses;

use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use self::flight::Flight;
use self::metadata::Residence;
pub use self::metadata::{Resident, keep_metadata_room};
use self::misses::Misses;
use crate::error::Problem;
use crate::forest::{Counter, Part, Purpose, Urgency};
use crate::format::{FileInfo, Metadata, verify_file};
use crate::home::Home;
use crate::{Error, warmer};

/// A file is downloaded whole once reads have sent a GET for each this much of it.
const BYTES_PER_MISS: u64 = 256 << 10;
const FEWEST_MISSES: u64 = 4;
/// A file takes a whole number of these on a disk.
const PAGE_BYTES: u64 = 4 << 10;

/// One object. Dropping the last handle removes it from wherever it is no longer needed.
pub struct File {
    pub info: FileInfo,
    pub path: String,
    pub home: Arc<Home>,
    /// Names it in the cache of blocks.
    serial: u64,
    /// Counts it toward what the disk cache would have to hold.
    _footprint: [Part; 2],
    residence: Residence,
    /// A bit for each block that has been in the memory cache.
    cached: OnceLock<Box<[AtomicU64]>>,
    misses: AtomicU64,
    disk_reads: AtomicU64,
    /// A download found it corrupt or missing, so warming passes it over.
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

    pub fn corrupt(&self, problem: Problem) -> Error {
        Error::corrupt(&self.path, problem)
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

    /// Waits until the node's budget allows for one GET. A read's goes behind downloads if the file
    /// is due for one, which ends all its misses for the same turn.
    async fn turn(&self, urgency: Urgency) -> Result<(), Error> {
        let is_cold = urgency == Urgency::Read && warmer::is_due(self);
        self.home.turn(if is_cold { Urgency::ColdRead } else { urgency }).await
    }

    /// Reads the whole object in one request, past the memory cache.
    pub async fn read_whole<T>(
        self: &Arc<Self>,
        urgency: Urgency,
        parse: impl Fn(Bytes) -> Result<T, Problem>,
    ) -> Result<T, Error> {
        self.read(0..self.info.size_bytes(), urgency, parse).await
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
                return Err(file.corrupt("it is cut short"));
            }
            if !file.has_filters() {
                let metadata = Metadata::of_file(info, &bytes);
                let metadata = metadata.map_err(|problem| file.corrupt(problem))?;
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
        verify_file(&self.info, &bytes).map_err(|problem| self.corrupt(problem))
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
        let outcome = if parsed.is_ok() { Counter::DiskHits } else { Counter::CorruptDiskReads };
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
            whole(bytes, &range).and_then(parse).map_err(|problem| self.corrupt(problem))?;
        if urgency == Urgency::Read {
            self.note_miss();
        }
        Ok(parsed)
    }

    /// A file that misses often enters the disk cache, even at the cost of another.
    fn note_miss(self: &Arc<Self>) {
        self.home.rows().has_missed.store(true, Relaxed);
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
        self.home.forest.files.forget(&(self.home.hash, self.info.id()));
        self.forget_blocks();
        let (forest, doomed) = (&self.home.forest, *self.doomed.get_mut());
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
