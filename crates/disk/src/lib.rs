//! The disk cache: whole files in a local folder, read past the page cache.
//!
//! The `index` knows what is cached and chooses what to evict. The `folder` is the only part that
//! touches files. One `writer` thread adds and deletes them. The `reader` answers on the caller's
//! thread if the folder is in memory, and through a `uring` or a pool of threads if it is not. A
//! `watchdog` on each side turns a disk that hangs into misses.

mod aligned_buffer;
mod cache;
mod direct_io;
mod file_name;
mod folder;
mod index;
mod reader;
#[cfg(target_os = "linux")]
mod uring;
mod watchdog;
mod writer;

pub use crate::cache::DiskCache;
pub use crate::folder::OpenError;
