use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;

/// The disk cache: whole files on a local disk. It may lose or corrupt anything, and never makes a
/// caller wait for space.
#[async_trait]
pub trait FileCache: Send + Sync + 'static {
    /// Part of a file, if it is cached. The caller checks the bytes.
    async fn read(&self, path: &str, range: Range<u64>) -> Option<Bytes>;
    /// Offers a file, evicting colder ones if need be. Returns once it is readable or declined.
    async fn insert(&self, path: &str, bytes: Bytes);
    /// Whether the file is cached.
    fn contains(&self, path: &str) -> bool;
    /// Whether reads are queueing for it.
    fn is_busy(&self) -> bool {
        false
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
