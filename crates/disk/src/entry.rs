//! What this cache keeps in each entry of the index: where the file's bytes are.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use tidemark_tree::{CachedFile, ChunkMap, FileKey};

use crate::file_name::Name;
use crate::slabs::Slabs;

pub(crate) type Entry = Arc<CachedFile>;

const NO_ADDRESS: u64 = u64::MAX;

pub(crate) struct Location {
    /// Where its extent begins in the slabs. Only the writer changes that.
    address: AtomicU64,
    /// Release 0.1 gave each file one of its own. That is used for as long as it is cached.
    pub own: Option<Box<(Name, File)>>,
    /// While a test holds this, reads of the file hang.
    #[cfg(test)]
    pub gate: tokio::sync::RwLock<()>,
}

pub(crate) fn new_entry(key: FileKey, chunks: ChunkMap, own: Option<(Name, File)>) -> Entry {
    let location = Location {
        address: NO_ADDRESS.into(),
        own: own.map(Box::new),
        #[cfg(test)]
        gate: Default::default(),
    };
    Arc::new(CachedFile { key, chunks, location })
}

/// The file on the disk that has the bytes of `entry`, and where they begin in it.
#[inline]
pub(crate) fn place_of<'a>(entry: &'a CachedFile, slabs: &'a Slabs) -> Option<(&'a File, u64)> {
    let location = Location::of(entry);
    let own = || location.own.as_ref().filter(|_| entry.chunks.removals() == 0);
    slabs.at(location.address.load(SeqCst)).or_else(|| Some((&own()?.1, 0)))
}

impl Location {
    #[inline]
    pub fn of(entry: &CachedFile) -> &Self {
        entry.location.downcast_ref().expect("the entry is of this cache")
    }

    /// Returns the address that it had.
    pub fn replace_address(&self, address: Option<u64>) -> Option<u64> {
        Some(self.address.swap(address.unwrap_or(NO_ADDRESS), SeqCst))
            .filter(|&it| it != NO_ADDRESS)
    }
}
