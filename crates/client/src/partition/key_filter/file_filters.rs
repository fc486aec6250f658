//! The owner's copy of the filters that nodes keep for a store's files.
//!
//! A get probes three bytes in each run, and finds none of them in the processor's cache. So all that leads to
//! them lies in one array, with a cache line for each file, and they can be prefetched together.

use std::collections::BTreeMap;

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_env::prefetch;
use tidemark_protocol::{FilterLayout, Timestamp, clip_key, wire};

use crate::Error;
use crate::cache::Expiry;
use crate::constants::USUAL_RUNS;

/// The files of one manifest.
#[derive(Default)]
pub(super) struct FileFilters {
    /// Run by run, and each run in the order of keys.
    files: Vec<File>,
    run_lengths: SmallVec<[u32; USUAL_RUNS]>,
}

#[repr(align(64))]
struct File {
    /// The [`lead`] of its first key and of its last.
    leads: [u64; 2],
    newest: Timestamp,
    layout: FilterLayout,
    /// Empty until its first page has come, or if the file has no filter of keys.
    fingerprints: Box<[u8]>,
    listed: Box<Listed>,
}

/// What most probes do not need of a file.
struct Listed {
    id: Box<[u8]>,
    first: Box<[u8]>,
    last: Box<[u8]>,
    size_bytes: usize,
    /// `None` until its first page has come.
    loaded_bytes: Option<usize>,
}

/// A key's first 8 bytes as a number, which settles most comparisons.
fn lead(key: &[u8]) -> u64 {
    let padded = || std::array::from_fn(|index| key.get(index).copied().unwrap_or(0));
    u64::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded))
}

impl File {
    /// It copies what it keeps, which frees the reply.
    fn new(file: &wire::FilterFile) -> Self {
        let [id, first, last] = [&file.id, &file.first, &file.last].map(|it| it[..].into());
        let size_bytes = file.size_bytes as usize;
        Self {
            leads: [lead(&file.first), lead(&file.last)],
            newest: Timestamp(file.newest_ms),
            layout: FilterLayout::default(),
            fingerprints: Box::default(),
            listed: Listed { id, first, last, size_bytes, loaded_bytes: None }.into(),
        }
    }

    fn is_loaded(&self) -> bool {
        self.listed.loaded_bytes == Some(self.fingerprints.len())
    }
}

impl FileFilters {
    /// Files never change, so what has come of those that are `earlier` too is kept.
    pub(super) fn new(runs: &[wire::FilterRun], earlier: Self) -> Result<Self, Error> {
        let is_sorted = |run: &wire::FilterRun| {
            run.files.iter().flat_map(|file| [&file.first, &file.last]).is_sorted()
        };
        if !runs.iter().all(is_sorted) {
            return Err(Error::malformed("a run's files are out of order"));
        }
        let earlier = earlier.files.into_iter().map(|file| (file.listed.id.clone(), file));
        let mut earlier = BTreeMap::from_iter(earlier);
        let file =
            |it: &wire::FilterFile| earlier.remove(&it.id[..]).unwrap_or_else(|| File::new(it));
        Ok(Self {
            files: runs.iter().flat_map(|run| &run.files).map(file).collect(),
            run_lengths: runs.iter().map(|run| run.files.len() as u32).collect(),
        })
    }

    /// Once all are loaded.
    pub(super) fn size_bytes(&self) -> usize {
        let size_bytes = |Listed { id, first, last, size_bytes, .. }: &Listed| {
            size_of::<(File, Listed)>() + id.len() + first.len() + last.len() + size_bytes
        };
        self.files.iter().map(|file| size_bytes(&file.listed)).sum()
    }

    /// The next page to ask for: a file's id, and where to start.
    pub(super) fn next_page(&self) -> Option<(Bytes, u32)> {
        let Listed { id, loaded_bytes, .. } =
            &*self.files.iter().find(|it| !it.is_loaded())?.listed;
        Some((Bytes::copy_from_slice(id), loaded_bytes.unwrap_or(0) as u32))
    }

    /// Takes the reply for [`FileFilters::next_page`].
    pub(super) fn take_page(&mut self, page: &wire::FilterPage) -> Result<(), Error> {
        let file = self.files.iter_mut().find(|it| !it.is_loaded()).expect("a page was asked for");
        let misfit = || Error::malformed("a page does not fit its filter");
        let layout = FilterLayout::new(page.seed, page.segment_length, page.size_bytes);
        if file.listed.loaded_bytes.is_none() {
            file.listed.loaded_bytes = Some(0);
            // A filter that is larger than was listed has no room, and counts as none.
            if !(1..=file.listed.size_bytes).contains(&(page.size_bytes as usize)) {
                return Ok(());
            }
            file.fingerprints = vec![0; page.size_bytes as usize].into();
            file.layout = layout.ok_or_else(misfit)?;
        }
        let start = file.listed.loaded_bytes.unwrap_or(0);
        let end = start + page.fingerprints.len();
        let room = file.fingerprints.get_mut(start..end);
        let room = room.filter(|room| !room.is_empty() && layout == Some(file.layout));
        room.ok_or_else(misfit)?.copy_from_slice(&page.fingerprints);
        file.listed.loaded_bytes = Some(end);
        Ok(())
    }

    /// Prefetches the array, unless it is so long that a search touches only a part of it.
    pub(super) fn prefetch_files(&self) {
        prefetch(&self.files[..self.files.len().min(2 * USUAL_RUNS)]);
    }

    /// Prefetches what [`FileFilters::may_hold`] will read.
    pub(super) fn prefetch(&self, key: &[u8], hash: u64, expiry: Expiry<'_>) {
        self.for_each_candidate(key, expiry, |File { layout, fingerprints, .. }| {
            for slot in layout.slots_of(layout.mix(hash)) {
                prefetch(fingerprints.get(slot).unwrap_or(&0));
            }
        });
    }

    /// Whether a file may have a live row of `key`, whose hash is `hash`. All must be loaded.
    pub(super) fn may_hold(&self, key: &[u8], hash: u64, expiry: Expiry<'_>) -> bool {
        let mut passes = false;
        // It does not stop at the first, so that no probe waits for the one before.
        self.for_each_candidate(key, expiry, |File { layout, fingerprints, .. }| {
            passes |= fingerprints.is_empty() || layout.may_hold(fingerprints, hash);
        });
        passes
    }

    /// Visits the files whose bounds include `key`, and whose rows have not all expired.
    #[inline]
    fn for_each_candidate(&self, key: &[u8], expiry: Expiry<'_>, mut visit: impl FnMut(&File)) {
        let (lead, key, mut rest) = (lead(key), clip_key(key), &self.files[..]);
        let is_below =
            |it: &File| it.leads[1].cmp(&lead).then_with(|| (*it.listed.last).cmp(key)).is_lt();
        let is_above =
            |it: &File| it.leads[0].cmp(&lead).then_with(|| (*it.listed.first).cmp(key)).is_gt();
        for &length in &self.run_lengths {
            let run = rest.split_off(..length as usize).expect("the runs have all files");
            let first = if length == 1 {
                usize::from(is_below(&run[0]))
            } else {
                run.partition_point(is_below)
            };
            // Neighbours share a bound if their keys differ only beyond what is kept of it.
            for file in run[first..].iter().take_while(|it| !is_above(it)) {
                if !expiry.hides_all_for_good(file.newest) {
                    visit(file);
                }
            }
        }
    }
}
