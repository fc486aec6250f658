use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use tidemark_env::Prefetches;

/// One read of a [batch](FileCache::read_batch).
pub struct FileRead<'a> {
    /// The file.
    pub path: &'a str,
    /// The same for every read of that file.
    pub hint: &'a FileHint,
    /// Which of its bytes to read.
    pub range: Range<u64>,
    /// Of any length. It grows as need be.
    pub buffer: Vec<u8>,
    /// Where in the buffer those bytes are, if they were read. The caller checks them.
    pub found: Option<Range<usize>>,
}

/// A place beside a file's handle, in which a [`FileCache`] keeps what spares it a lookup by path.
#[derive(Default)]
pub struct FileHint(pub Mutex<Option<Arc<dyn Any + Send + Sync>>>);

impl FileHint {
    #[inline]
    pub(crate) fn prefetch(&self, hints: &mut Prefetches) {
        self.0.lock().as_deref().inspect(|hint| hints.add(*hint));
    }
}

/// The disk cache: whole files on a local disk. It may lose or corrupt anything, and never makes a
/// caller wait for space.
#[async_trait]
pub trait FileCache: Send + Sync + 'static {
    /// Part of a file, if it is cached. The caller checks the bytes.
    async fn read(&self, path: &str, range: Range<u64>) -> Option<Bytes>;
    /// As [`FileCache::read`], for small parts of many files at once. Gives `reads` back in order.
    fn read_batch<'a>(&'a self, reads: Vec<FileRead<'a>>) -> BoxFuture<'a, Vec<FileRead<'a>>> {
        Box::pin(join_all(reads.into_iter().map(async |read| {
            let bytes = self.read(read.path, read.range.clone()).await;
            let found = bytes.as_ref().map(|bytes| 0..bytes.len());
            FileRead { buffer: bytes.map_or(read.buffer, Vec::from), found, ..read }
        })))
    }
    /// Offers a file, evicting colder ones if need be. Returns once it is readable or declined.
    async fn insert(&self, path: &str, bytes: Bytes);
    /// Whether the file is cached.
    fn contains(&self, path: &str) -> bool;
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
    /// How much fits in all.
    fn capacity_bytes(&self) -> u64;
    /// How much more fits without evicting a file that is wanted.
    fn free_bytes(&self) -> u64;
    /// A hint that a file should be evicted first, or not: when no tree has it open, or its tree is
    /// not admitted. New files are wanted; those left by an earlier process are not.
    fn set_wanted(&self, _path: &str, _wanted: bool) {}
    /// Removes a file that is no longer needed, or corrupt.
    fn remove(&self, path: &str);
}
