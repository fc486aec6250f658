//! Gives each cached file one extent of the slabs, and takes it back. It blocks, and only the writer uses it.
//!
//! An extent is as long as its whole file, and a chunk that is not cached is a hole in it. A freed extent
//! first stays on the disk as a *spare* one, since overwriting costs the kernel far less than allocating.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use rustix::process::{Resource, getrlimit};
use tidemark_tree::{CHUNK_BYTES, ChunkMap, ChunkSet, FileWrite};

use crate::aligned_buffer::PAGE_BYTES;
use crate::cache::Shared;
use crate::catalog::{Catalog, Record};
use crate::constants::{OWN_FILES_PART, SPARE_AGE, SPARE_PART};
use crate::entry::{Entry, Location, new_entry, place_of};
use crate::free_list::FreeList;
use crate::holes::{data_ranges, punch_hole, reserve};
use crate::slabs::{SLAB_BYTES, Slabs};

pub(crate) struct Space {
    shared: Arc<Shared>,
    catalog: Catalog,
    spare: FreeList,
    /// Free extents that take no room on the disk. The last of each slab is all but endless.
    holes: FreeList,
}

fn extent_at(address: u64, size_bytes: u64) -> Range<u64> {
    address..address + size_bytes.next_multiple_of(PAGE_BYTES as u64)
}

impl Space {
    /// Adds what an earlier process has left to the index, and frees all else in the slabs.
    pub fn recover(shared: Arc<Shared>) -> io::Result<Self> {
        let (mut holes, mut data, now) = (FreeList::default(), Vec::new(), Instant::now());
        for slab in Slabs::extents() {
            let ranges = shared.slabs.at(slab.start).into_iter().flat_map(|it| data_ranges(it.0));
            data.extend(ranges.map(|range| slab.start + range.start..slab.start + range.end));
            holes.add(slab, now);
        }
        let catalog = Catalog::load(&shared.folder, |Record { key, address, size_bytes }| {
            let map = ChunkMap::new(size_bytes.into(), CHUNK_BYTES);
            let chunks = chunks_in(&data, address, &map);
            let is_kept = !chunks.is_empty() && holes.take(&extent_at(address, size_bytes.into()));
            if is_kept {
                let entry = new_entry(key, map, None);
                Location::of(&entry).replace_address(Some(address));
                shared.index.add_found(entry, &chunks);
            }
            is_kept
        });
        let mut space = Self { shared, catalog, spare: FreeList::default(), holes };
        // Up to a slab's end, whatever no file has may still have old bytes.
        for free in Vec::from_iter(space.holes.extents()) {
            let Some((file, position)) = space.shared.slabs.at(free.start) else { continue };
            let rest_bytes = file.metadata()?.len().saturating_sub(position);
            let extent = extent_at(free.start, rest_bytes.min(free.end - free.start));
            if !extent.is_empty() && space.holes.take(&extent) {
                space.spare.add(extent, now);
            }
        }
        space.take_over_own_files()?;
        Ok(space)
    }

    /// Each stays open, so they may take only a part of the process's descriptors.
    fn take_over_own_files(&self) -> io::Result<()> {
        let Shared { folder, index, .. } = &*self.shared;
        let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / OWN_FILES_PART;
        for (count, name) in (0..).zip(folder.list()?.into_iter().filter(|it| it.size_bytes > 0)) {
            let map = ChunkMap::new(name.size_bytes, CHUNK_BYTES);
            let file = folder.open(name).ok().filter(|_| count < allowed);
            match file.map(|file| (chunks_in(&Vec::from_iter(data_ranges(&file)), 0, &map), file)) {
                Some((chunks, file)) if !chunks.is_empty() => {
                    index.add_found(new_entry(name.key, map, Some((name, file))), &chunks);
                }
                _ => folder.delete(name),
            }
        }
        Ok(())
    }

    /// The most that it takes on the disk beside the cached chunks.
    pub fn spare_bytes(&self) -> u64 {
        self.spare.size_bytes()
    }

    /// The index has made room for the chunks. Nothing is synced: readers verify checksums.
    pub fn write(&mut self, write: &FileWrite, on_progress: impl Fn()) -> io::Result<()> {
        let shared = self.shared.clone();
        let (Shared { folder, slabs, .. }, entry) = (&*shared, &write.file);
        let (size_bytes, pieces) = (entry.chunks.size_bytes(), Vec::from_iter(write.pieces()));
        let new_bytes = pieces.iter().map(|(_, bytes)| bytes.len() as u64).sum();
        let write_at = |(file, position): (&File, u64)| {
            let mut pieces = pieces.iter();
            pieces
                .try_for_each(|(at, bytes)| folder.write(file, position + at, bytes, &on_progress))
        };
        if let Some(place) = place_of(entry, slabs) {
            self.trim(new_bytes, &on_progress);
            return write_at(place);
        }
        let record_bytes = size_bytes.try_into().map_err(io::Error::other)?;
        let (extent, was_spare) = self.allocate(size_bytes, new_bytes == size_bytes);
        self.trim(new_bytes, &on_progress);
        let written = slabs.create_at(folder, extent.start).and_then(|(file, position)| {
            if new_bytes == size_bytes && !was_spare {
                reserve(file, extent_at(position, size_bytes));
            }
            write_at((file, position))?;
            let record = Record { key: entry.key, address: extent.start, size_bytes: record_bytes };
            self.catalog.add(folder, record)
        });
        match written {
            Ok(()) => _ = Location::of(entry).replace_address(Some(extent.start)),
            Err(_) => self.spare.add(extent, Instant::now()),
        }
        written
    }

    /// With whether it was spare. Only a file that is written whole may have such an extent, since a
    /// restart takes all that is no hole for cached.
    fn allocate(&mut self, size_bytes: u64, is_whole: bool) -> (Range<u64>, bool) {
        let spare = self.spare.best_fit(size_bytes).filter(|_| is_whole);
        let inner =
            || self.holes.best_fit(size_bytes).filter(|it| it.end - it.start < SLAB_BYTES / 2);
        // The largest hole is the end of the shortest slab.
        let free = spare.clone().or_else(inner).or_else(|| self.holes.largest());
        let extent = extent_at(free.expect("no disk fills a slab").start, size_bytes);
        let is_taken =
            if spare.is_some() { &mut self.spare } else { &mut self.holes }.take(&extent);
        assert!(is_taken, "free extents are whole pages");
        (extent, spare.is_some())
    }

    /// For a file that has left the index.
    pub fn free(&mut self, entry: &Entry) {
        let location = Location::of(entry);
        if let Some(address) = location.replace_address(None) {
            self.catalog.remove(address);
            self.spare.add(extent_at(address, entry.chunks.size_bytes()), Instant::now());
        }
        if let Some((name, file)) = location.own.as_deref() {
            // It stays open for as long as the entry lives.
            let _ = file.set_len(0);
            self.shared.folder.delete(*name);
        }
    }

    /// For chunks that have left the index.
    pub fn free_ranges(&self, entry: &Entry, ranges: &[Range<u64>]) -> io::Result<()> {
        let Some((file, position)) = place_of(entry, &self.shared.slabs) else { return Ok(()) };
        let extent =
            |range: &Range<u64>| extent_at(position + range.start, range.end - range.start);
        ranges.iter().try_for_each(|range| punch_hole(file, extent(range)))
    }

    /// Gives spare extents back to the file system: the old ones, and as many as `new_bytes` more need.
    pub fn trim(&mut self, new_bytes: u64, on_progress: impl Fn()) {
        let (index, now) = (&self.shared.index, Instant::now());
        let used_bytes = index.cached_bytes() + new_bytes.next_multiple_of(PAGE_BYTES as u64);
        let most_bytes =
            index.capacity_bytes().saturating_sub(used_bytes).min(used_bytes / SPARE_PART);
        while let Some((extent, since)) = self.spare.oldest()
            && (self.spare.size_bytes() > most_bytes || now - since > SPARE_AGE)
        {
            if let Some((file, position)) = self.shared.slabs.at(extent.start) {
                // Where the file system has no holes, the old bytes stay until they are overwritten.
                let _ = punch_hole(file, extent_at(position, extent.end - extent.start));
            }
            self.spare.take(&extent);
            self.holes.add(extent, now);
            on_progress();
        }
    }
}

/// The chunks of a file at `start` that lie wholly within `data`, which is in order.
fn chunks_in(data: &[Range<u64>], start: u64, map: &ChunkMap) -> ChunkSet {
    let from_start = data[data.partition_point(|range| range.end <= start)..].iter();
    let ranges = from_start.map(|range| range.start.saturating_sub(start)..range.end - start);
    let ranges = ranges.take_while(|range| range.start < map.size_bytes());
    ranges.fold(ChunkSet::default(), |all, range| all.or(&map.within(range)))
}
