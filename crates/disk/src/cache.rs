//! The disk cache's interface: the tree's [`FileCache`], over the index, the reader and the writer.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use tidemark_env::Prefetches;
use tidemark_tree::{CHUNK_BYTES, CacheIndex, CachedFile, FileCache, FileRead, FileWrite, Rank};

use crate::constants::MIN_SHARED_CACHE_BYTES;
use crate::entry::{Entry, new_entry};
use crate::folder::{Folder, OpenError};
use crate::reader::{Read, ReadMethod, Reader};
use crate::slabs::Slabs;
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
    pub slabs: Slabs,
    pub index: CacheIndex,
}

impl Shared {
    /// Drops a file that the disk has failed on.
    pub fn forget(&self, entry: &CachedFile, error: &io::Error) {
        if !entry.chunks.is_empty() {
            self.index.remove(entry.key);
            tracing::warn!(%error, "dropping a file from the disk cache");
        }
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
        match cache.index().capacity_bytes() >= capacity_bytes.min(MIN_SHARED_CACHE_BYTES) {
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
        let make_entry = |_: &str, key, chunks| new_entry(key, chunks, None);
        let index = CacheIndex::new(capacity_bytes, CHUNK_BYTES, make_entry);
        let shared = Arc::new(Shared { slabs: Slabs::open(&folder), folder, index });
        let reader = Reader::start(shared.clone(), method)?;
        let writer = Writer::start(shared.clone(), capacity_bytes)?;
        let found_bytes = shared.index.cached_bytes();
        tracing::info!(?path, ?method, found_bytes, "opened the disk cache");
        Ok(Self { shared, reader, writer })
    }
}

#[async_trait]
impl FileCache for DiskCache {
    fn index(&self) -> &CacheIndex {
        &self.shared.index
    }

    async fn read(&self, entry: &Entry, range: Range<u64>) -> Option<Bytes> {
        let read = self.reader.read(Read::new(entry.clone(), range)?).await?;
        Some(Bytes::from(read.memory).slice(read.found?))
    }

    fn read_batch<'a>(&'a self, mut wanted: Vec<FileRead<'a>>) -> BoxFuture<'a, Vec<FileRead<'a>>> {
        Prefetches::default()
            .stage(&wanted, |hints, it| it.file.chunks.prefetch(it.range.start, hints));
        if self.reader.is_inline() {
            for wanted in &mut wanted {
                if let Some(mut read) = Read::new(&**wanted.file, wanted.range.clone()) {
                    read.memory = std::mem::take(&mut wanted.buffer);
                    self.reader.read_inline(&mut read);
                    (wanted.buffer, wanted.found) = (read.memory, read.found);
                }
            }
            return Box::pin(std::future::ready(wanted));
        }
        let mut reads = Vec::with_capacity(wanted.len());
        for (position, wanted) in wanted.iter_mut().enumerate() {
            if let Some(read) = Read::new(wanted.file.clone(), wanted.range.clone()) {
                reads.push(Read { position, memory: std::mem::take(&mut wanted.buffer), ..read });
            }
        }
        Box::pin(async move {
            for Read { position, memory, found, .. } in self.reader.read_all(reads).await {
                (wanted[position].buffer, wanted[position].found) = (memory, found);
            }
            wanted
        })
    }

    async fn write(&self, write: FileWrite) {
        self.writer.offer(write).await;
    }

    fn declines_writes(&self, rank: Rank) -> bool {
        self.writer.declines(rank)
    }

    fn is_busy(&self) -> bool {
        self.reader.is_busy()
    }

    fn has_room(&self) -> bool {
        self.reader.has_room()
    }

    async fn try_read(&self) -> Option<bool> {
        let cached = self.shared.index.any().and_then(|entry| {
            let range = fastrand::choice(entry.chunks.ranges(&entry.chunks.cached(), 0))?;
            Some((entry, fastrand::u64(range)))
        });
        // A hung disk takes no new files, so compactions soon leave it with none.
        let Some((entry, start)) = cached else {
            return self.writer.has_stalled().then_some(false);
        };
        let read = self.reader.read(Read::new(entry.clone(), start..start + 1)?).await;
        Some(
            read.is_some_and(|read| read.found.is_some()) || !entry.chunks.has(&(start..start + 1)),
        )
    }
}

/// The thread is never joined, since a hung disk may hold it for ever. It ends when its queue closes.
pub(crate) fn start_thread(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    std::thread::Builder::new().name(name.into()).spawn(work).map(drop)
}

#[cfg(test)]
mod tests;
