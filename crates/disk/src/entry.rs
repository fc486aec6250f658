//! What this cache keeps in each entry of the index: its file's name, and a short cut to its descriptor.

use std::fs::File;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidemark_env::Prefetches;
use tidemark_tree::{CachedFile, ChunkMap, FileKey};

use crate::file_name::Name;

pub(crate) type Entry = Arc<CachedFile>;

pub(crate) struct Location {
    nonce: u32,
    pub reads: AtomicU64,
    /// The file, for as long as the folder keeps it open.
    pub opened: Mutex<Weak<File>>,
}

pub(crate) fn new_entry(key: FileKey, nonce: u32, chunks: ChunkMap) -> Entry {
    let location = Location { nonce, reads: 0.into(), opened: Mutex::default() };
    Arc::new(CachedFile { key, chunks, location })
}

pub(crate) fn name_of(entry: &CachedFile) -> Name {
    Name { key: entry.key, size_bytes: entry.chunks.size_bytes(), nonce: Location::of(entry).nonce }
}

impl Location {
    pub fn of(entry: &CachedFile) -> &Self {
        entry.location.downcast_ref().expect("the entry is of this cache")
    }

    /// Prefetches the descriptor, and the counts of references that lie before it.
    pub fn prefetch_file(&self, hints: &mut Prefetches) {
        let (file, counts_bytes) = (self.opened.lock().as_ptr(), 2 * size_of::<usize>());
        hints.add_bytes(
            file.cast::<u8>().wrapping_sub(counts_bytes),
            counts_bytes + size_of::<File>(),
        );
    }
}
