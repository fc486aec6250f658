//! The disk cache's interface: the tree's [`FileCache`], over the index, the reader and the writer.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::RwLock;
use tidemark_env::Prefetches;
use tidemark_tree::{FileCache, FileRead};

use crate::constants::MIN_SHARED_CACHE_BYTES;
use crate::file_name::Key;
use crate::folder::{Folder, OpenError};
use crate::index::{Entry, Index};
use crate::reader::{Read, ReadMethod, Reader};
use crate::writer::Writer;

/// A [`FileCache`] in a local folder. Whatever happens to the disk, callers only see misses. They
/// must be on a Tokio runtime that has timers and does I/O.
pub struct DiskCache {
    shared: Arc<Shared>,
    reader: Reader,
    writer: Writer,
}

/// What the reader and the writer share.
pub(crate) struct Shared {
    pub folder: Folder,
    pub index: RwLock<Index>,
}

impl Shared {
    /// Removes this copy of a file, and no later one. False if it was gone already.
    pub fn forget(&self, entry: &Entry) -> bool {
        let mut index = self.index.write();
        let is_cached = !entry.removed.load(SeqCst);
        if is_cached {
            index.remove(entry.name.key);
        }
        is_cached
    }
}

impl DiskCache {
    /// Locks the folder at `path`, making it if need be, and takes in what an earlier run left
    /// there. Other files in it are left alone. This blocks.
    pub fn open(path: &Path, capacity_bytes: u64) -> Result<Self, OpenError> {
        let folder = Folder::lock(path)?;
        let method = ReadMethod::for_folder(&folder);
        Ok(Self::start(folder, path, capacity_bytes, method)?)
    }

    /// As [`open`](Self::open), on a disk that was not set aside for the cache. It takes the folder
    /// `name` in `parent`, or a numbered one if another node is using that. It refuses a tmpfs, and
    /// evicts files as need be to leave a tenth of the disk free, up to 10 GiB.
    pub fn open_on_shared_disk(parent: &Path, name: &str, capacity_bytes: u64) -> io::Result<Self> {
        let (folder, path) = Folder::lock_on_shared_disk(parent, name)?;
        let method = ReadMethod::for_folder(&folder);
        let cache = Self::start(folder, &path, capacity_bytes, method)?;
        match cache.capacity_bytes() >= capacity_bytes.min(MIN_SHARED_CACHE_BYTES) {
            true => Ok(cache),
            false => Err(io::Error::other("the disk is nearly full")),
        }
    }

    /// Deletes every cached file, and caches no more. Other files are left alone. This blocks.
    pub fn erase(&self) -> io::Result<()> {
        self.shared.folder.erase()
    }

    fn start(
        folder: Folder,
        path: &Path,
        capacity_bytes: u64,
        method: ReadMethod,
    ) -> io::Result<Self> {
        let mut index = Index::default();
        for name in folder.scan(path)? {
            index.add(name);
            index.set_wanted(name.key, false);
        }
        tracing::info!(?path, ?method, found_bytes = index.used_bytes, "opened the disk cache");
        let shared = Arc::new(Shared { folder, index: index.into() });
        let reader = Reader::start(shared.clone(), method)?;
        let writer = Writer::start(shared.clone(), capacity_bytes)?;
        Ok(Self { shared, reader, writer })
    }

    /// The file's entry: by its hint, unless that copy has been removed.
    fn entry(&self, read: &FileRead<'_>) -> Option<Arc<Entry>> {
        let mut hint = read.hint.0.lock();
        let hinted = hint.clone().and_then(|hint| hint.downcast::<Entry>().ok());
        hinted.filter(|entry| !entry.removed.load(Relaxed)).or_else(|| {
            let entry = self.shared.index.read().get(Key::of(read.path))?.clone();
            *hint = Some(entry.clone());
            Some(entry)
        })
    }
}

/// Counts a read of `entry`. `None` if it is beyond the file.
fn read_of(entry: Arc<Entry>, range: Range<u64>) -> Option<Read> {
    if range.start > range.end || range.end > entry.name.size_bytes {
        return None;
    }
    entry.reads.fetch_add(1, Relaxed);
    Some(Read { position: 0, entry, range, memory: Vec::new(), found: None })
}

#[async_trait]
impl FileCache for DiskCache {
    async fn read(&self, path: &str, range: Range<u64>) -> Option<Bytes> {
        let entry = self.shared.index.read().get(Key::of(path))?.clone();
        let read = self.reader.read(read_of(entry, range)?).await?;
        Some(Bytes::from(read.memory).slice(read.found?))
    }

    fn read_batch<'a>(&'a self, mut wanted: Vec<FileRead<'a>>) -> BoxFuture<'a, Vec<FileRead<'a>>> {
        let (mut reads, hints) = (Vec::with_capacity(wanted.len()), &mut Prefetches::default());
        for (position, wanted) in wanted.iter_mut().enumerate() {
            if let Some(read) = self.entry(wanted).and_then(|it| read_of(it, wanted.range.clone()))
            {
                read.entry.prefetch_file(hints);
                reads.push(Read { position, memory: std::mem::take(&mut wanted.buffer), ..read });
            }
        }
        hints.issue();
        let finish = |wanted: &mut [FileRead<'_>], Read { position, memory, found, .. }| {
            (wanted[position].buffer, wanted[position].found) = (memory, found);
        };
        if self.reader.is_inline() {
            for mut read in reads {
                self.reader.read_inline(&mut read);
                finish(&mut wanted, read);
            }
            return Box::pin(std::future::ready(wanted));
        }
        Box::pin(async move {
            for read in self.reader.read_all(reads).await {
                finish(&mut wanted, read);
            }
            wanted
        })
    }

    async fn insert(&self, path: &str, bytes: Bytes) {
        if !self.contains(path) {
            self.writer.offer(Key::of(path), bytes).await;
        }
    }

    fn contains(&self, path: &str) -> bool {
        self.shared.index.read().get(Key::of(path)).is_some()
    }

    fn is_busy(&self) -> bool {
        self.reader.is_busy()
    }

    fn has_room(&self) -> bool {
        self.reader.has_room()
    }

    async fn try_read(&self) -> Option<bool> {
        let entry = self.shared.index.read().any()?.clone();
        let size_bytes = entry.name.size_bytes;
        let start = fastrand::u64(..size_bytes.max(1));
        // It does not count among the file's reads, which keep it in the cache.
        let range = start..size_bytes.min(start + 1);
        let read =
            Read { position: 0, entry: entry.clone(), range, memory: Vec::new(), found: None };
        let is_read = self.reader.read(read).await.is_some_and(|read| read.found.is_some());
        Some(is_read || entry.removed.load(Relaxed))
    }

    fn capacity_bytes(&self) -> u64 {
        self.writer.limit_bytes()
    }

    fn free_bytes(&self) -> u64 {
        self.writer.free_bytes()
    }

    fn set_wanted(&self, path: &str, wanted: bool) {
        self.shared.index.write().set_wanted(Key::of(path), wanted);
    }

    fn remove(&self, path: &str) {
        self.shared.index.write().remove(Key::of(path));
    }
}

/// The thread is never joined, since a hung disk may hold it for ever. It ends when its queue closes.
pub(crate) fn start_thread(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    std::thread::Builder::new().name(name.into()).spawn(work).map(drop)
}

#[cfg(test)]
mod tests;
