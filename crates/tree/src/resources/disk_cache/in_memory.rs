//! A disk cache that keeps its bytes in memory, for tests and the simulation. It has the real index.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use super::{
    CHUNK_BYTES, CacheIndex, CachedFile, ChunkMap, ChunkSet, Discard, FileCache, FileKey, FileWrite,
};

/// The files of a [`MemoryCache`], by their paths. A chunk that is not cached is all zeros.
pub type MemoryFiles = BTreeMap<String, Bytes>;

/// A [`FileCache`] in memory, which answers at once.
pub struct MemoryCache {
    pub(super) index: CacheIndex,
    files: Arc<Mutex<MemoryFiles>>,
}

fn entry(path: &str, key: FileKey, chunks: ChunkMap) -> Arc<CachedFile> {
    Arc::new(CachedFile { key, chunks, location: path.to_owned() })
}

fn path_of(file: &CachedFile) -> &String {
    file.location.downcast_ref().expect("the entry is of this cache")
}

fn edit(bytes: &mut Bytes, file: &CachedFile, edit: impl FnOnce(&mut [u8])) {
    let mut edited = Vec::from(std::mem::take(bytes));
    edited.resize(file.chunks.size_bytes() as usize, 0);
    edit(&mut edited);
    *bytes = edited.into();
}

impl MemoryCache {
    /// An empty one.
    pub fn new(capacity_bytes: u64) -> Self {
        Self::with_files(capacity_bytes, CHUNK_BYTES, Arc::default())
    }

    /// One that starts with the `files` that an earlier one has left.
    pub fn with_files(
        capacity_bytes: u64,
        chunk_bytes: u64,
        files: Arc<Mutex<MemoryFiles>>,
    ) -> Self {
        let index = CacheIndex::new(capacity_bytes, chunk_bytes, entry);
        files.lock().retain(|path, bytes| {
            let map = ChunkMap::new(bytes.len() as u64, chunk_bytes);
            let found = (0..).step_by(chunk_bytes as usize).zip(bytes.chunks(chunk_bytes as usize));
            let found = found.filter(|(_, chunk)| chunk.iter().any(|&byte| byte != 0));
            let chunks = found.fold(ChunkSet::default(), |chunks, (start, _)| {
                chunks.or(&map.within(start..start + chunk_bytes))
            });
            index.add_found(entry(path, FileKey::of(path), map), &chunks);
            !chunks.is_empty()
        });
        Self { index, files }
    }

    /// What it stores. A change to that is a fault of the disk: the index does not know of it.
    pub fn files(&self) -> MutexGuard<'_, MemoryFiles> {
        let mut files = self.files.lock();
        self.free_discards(&mut files);
        files
    }

    fn free_discards(&self, files: &mut MemoryFiles) {
        for discard in self.index.take_discards() {
            match discard {
                Discard::File(file) => drop(files.remove(path_of(&file))),
                Discard::Ranges(file, ranges) => {
                    let Some(bytes) = files.get_mut(path_of(&file)) else { continue };
                    for Range { start, end } in ranges {
                        edit(bytes, &file, |all| all[start as usize..end as usize].fill(0));
                    }
                }
            }
        }
    }

    pub(super) fn write_now(&self, mut write: FileWrite) {
        let mut files = self.files.lock();
        let Some(removals) = self.index.make_room(&mut write) else { return };
        self.free_discards(&mut files);
        edit(files.entry(path_of(&write.file).clone()).or_default(), &write.file, |all| {
            for (start, piece) in write.pieces() {
                all[start as usize..][..piece.len()].copy_from_slice(piece);
            }
        });
        self.index.commit(&write, removals);
    }
}

#[async_trait]
impl FileCache for MemoryCache {
    fn index(&self) -> &CacheIndex {
        &self.index
    }

    async fn read(&self, file: &Arc<CachedFile>, range: Range<u64>) -> Option<Bytes> {
        file.chunks.has(&range).then_some(())?;
        let Some(bytes) = self.files().get(path_of(file)).cloned() else {
            self.index.remove(file.key);
            return None;
        };
        let within = |position: u64| bytes.len().min(position as usize);
        Some(bytes.slice(within(range.start)..within(range.end)))
    }

    async fn write(&self, write: FileWrite) {
        self.write_now(write);
    }
}
