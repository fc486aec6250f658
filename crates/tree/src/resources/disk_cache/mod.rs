//! The disk cache as the trees see it.
//!
//! A file is cached in `chunks`. The `index` knows which are there, and chooses which to evict. A
//! [`FileCache`] stores their bytes: on a disk, or `in_memory` for tests and the simulation.

mod chunks;
mod in_memory;
mod index;

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, join_all};

pub use self::chunks::{CHUNK_BYTES, ChunkMap, ChunkSet};
pub use self::in_memory::{MemoryCache, MemoryFiles};
pub(crate) use self::index::DiskRoom;
pub use self::index::{CacheIndex, Discard, FileKey, Rank};

/// A file's entry in the disk cache. It lasts while the file is open or has a chunk there.
#[repr(C)]
pub struct CachedFile<T: ?Sized = dyn Any + Send + Sync> {
    /// Names it in the index.
    pub key: FileKey,
    /// Which of its chunks are cached, and which are hot.
    pub chunks: ChunkMap,
    /// What the [`FileCache`] needs to find its bytes.
    pub location: T,
}

/// One read of a [batch](FileCache::read_batch).
pub struct FileRead<'a> {
    /// The file.
    pub file: &'a Arc<CachedFile>,
    /// Which of its bytes to read.
    pub range: Range<u64>,
    /// Of any length. It grows as need be.
    pub buffer: Vec<u8>,
    /// Where in the buffer those bytes are, if they were read. The caller checks them.
    pub found: Option<Range<usize>>,
}

/// Chunks that are offered to the disk cache.
pub struct FileWrite {
    /// The file.
    pub file: Arc<CachedFile>,
    /// Which of its chunks to write. All of them lie within `bytes`.
    pub chunks: ChunkSet,
    /// Where in the file `bytes` begin.
    pub start: u64,
    /// A part of the file, or all of it.
    pub bytes: Bytes,
}

impl FileWrite {
    /// All the chunks that lie within `bytes`, which begin at `start`.
    pub fn new(file: &Arc<CachedFile>, start: u64, bytes: Bytes) -> Self {
        let chunks = file.chunks.within(start..start + bytes.len() as u64);
        Self { file: file.clone(), chunks, start, bytes }
    }

    /// Each stretch of adjacent chunks, with its position in the file.
    pub fn pieces(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.file.chunks.ranges(&self.chunks, 0).into_iter().map(|Range { start, end }| {
            (start, &self.bytes[(start - self.start) as usize..(end - self.start) as usize])
        })
    }
}

/// Stores the chunks of a [`CacheIndex`]. It may lose or corrupt anything, and never makes a caller
/// wait for space.
#[async_trait]
pub trait FileCache: Send + Sync + 'static {
    /// What it holds.
    fn index(&self) -> &CacheIndex;
    /// Part of a file, if all its chunks are cached. The caller checks the bytes.
    async fn read(&self, file: &Arc<CachedFile>, range: Range<u64>) -> Option<Bytes>;
    /// As [`FileCache::read`], for small parts of many files at once. Gives `reads` back in order.
    fn read_batch<'a>(&'a self, reads: Vec<FileRead<'a>>) -> BoxFuture<'a, Vec<FileRead<'a>>> {
        Box::pin(join_all(reads.into_iter().map(async |read| {
            let bytes = self.read(read.file, read.range.clone()).await;
            let found = bytes.as_ref().map(|bytes| 0..bytes.len());
            FileRead { buffer: bytes.map_or(read.buffer, Vec::from), found, ..read }
        })))
    }
    /// Offers chunks, evicting colder ones if need be. Returns once they are readable or declined.
    async fn write(&self, write: FileWrite);
    /// Whether it declines the chunks of that rank for now, so that nobody should download any for it.
    fn declines_writes(&self, _rank: Rank) -> bool {
        false
    }
    /// Whether reads are queueing for it.
    fn is_busy(&self) -> bool {
        false
    }
    /// Whether one more read in a batch costs far less than another batch. Not if the disk has many
    /// reads already, or if the files are in memory.
    fn has_room(&self) -> bool {
        false
    }
    /// Reads a little of some file, and says whether that worked. `None` if there is no file.
    async fn try_read(&self) -> Option<bool> {
        None
    }
}
