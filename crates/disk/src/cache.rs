//! The disk cache's interface: the tree's [`FileCache`], over the index, the reader and the writer.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use tidemark_env::Prefetches;
use tidemark_tree::{CHUNK_BYTES, CacheIndex, FileCache, FileRead, FileWrite, Rank};

use crate::constants::MIN_SHARED_CACHE_BYTES;
use crate::entry::{Entry, Location, name_of, new_entry};
use crate::folder::{Folder, OpenError};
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
    pub index: CacheIndex,
}

impl Shared {
    /// Drops a file that the disk has failed on.
    pub fn forget(&self, entry: &Entry, error: &io::Error) {
        if !entry.chunks.is_empty() {
            self.index.remove(entry.key);
            tracing::warn!(file = %name_of(entry), %error, "dropping a file from the disk cache");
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
        let make_entry = |_: &str, key, chunks| new_entry(key, fastrand::u32(..), chunks);
        let index = CacheIndex::new(capacity_bytes, CHUNK_BYTES, make_entry);
        folder.scan(path, |entry, chunks| index.add_found(entry, chunks))?;
        tracing::info!(?path, ?method, found_bytes = index.cached_bytes(), "opened the disk cache");
        let shared = Arc::new(Shared { folder, index });
        let reader = Reader::start(shared.clone(), method)?;
        let writer = Writer::start(shared.clone(), capacity_bytes)?;
        Ok(Self { shared, reader, writer })
    }
}

/// `None` unless all chunks of `range` are cached.
fn read_of(entry: &Entry, range: Range<u64>) -> Option<Read> {
    entry.chunks.has(&range).then(|| {
        Location::of(entry).reads.fetch_add(1, Relaxed);
        Read { position: 0, entry: entry.clone(), range, memory: Vec::new(), found: None }
    })
}

#[async_trait]
impl FileCache for DiskCache {
    fn index(&self) -> &CacheIndex {
        &self.shared.index
    }

    async fn read(&self, entry: &Entry, range: Range<u64>) -> Option<Bytes> {
        let read = self.reader.read(read_of(entry, range)?).await?;
        Some(Bytes::from(read.memory).slice(read.found?))
    }

    fn read_batch<'a>(&'a self, mut wanted: Vec<FileRead<'a>>) -> BoxFuture<'a, Vec<FileRead<'a>>> {
        let (mut reads, hints) = (Vec::with_capacity(wanted.len()), &mut Prefetches::default());
        for (position, wanted) in wanted.iter_mut().enumerate() {
            if let Some(read) = read_of(wanted.file, wanted.range.clone()) {
                Location::of(wanted.file).prefetch_file(hints);
                wanted.file.chunks.prefetch(wanted.range.start, hints);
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
        let entry = self.shared.index.any()?;
        let start =
            fastrand::u64(fastrand::choice(entry.chunks.ranges(&entry.chunks.cached(), 0))?);
        let read = self.reader.read(read_of(&entry, start..start + 1)?).await;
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
