//! How many blocks a range asks for at once. Each read is a wait, and each block too many a waste.

use tidemark_protocol::Direction;

use super::range_query::RangeQuery;
use crate::constants::{
    DISK_READ_AHEAD_BYTES, FAR_READ_AHEAD_RATIO, LONG_PAGE_MARGIN, LONG_PAGE_ROWS,
    MAX_FAR_READ_AHEAD_BYTES, MAX_READ_AHEAD_BYTES, RANGE_CACHED_BLOCKS, READ_AHEAD_RATIO,
    SMALL_READ_BYTES, STORAGE_READ_AHEAD_BYTES, STRADDLING_BYTES,
};
use crate::format::BlockHandle;
use crate::resources::{Allowance, Loan};
use crate::sst::{TableFile, TableRun};

/// How far a range has come in one run.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub run_rows: u64,
    run_bytes: u64,
    pub blocks_passed: u32,
    read_ahead_bytes: u32,
}

/// A range that needs the block `next` of `file`.
pub struct Stall<'s, 'a> {
    pub query: &'s RangeQuery<'s>,
    pub progress: &'s mut Progress,
    pub file: &'a TableFile,
    pub next: BlockHandle,
    /// How many blocks of the file it can need after that one.
    pub left: u32,
}

impl Progress {
    pub fn new(run: TableRun<'_>) -> Self {
        Self { run_rows: run.rows, run_bytes: run.size_bytes, ..Self::default() }
    }

    /// The size of a page if all its rows were of this run, as they are where keys rise. And the run's
    /// part of that, where they do not.
    fn page_bytes(&self, query: &RangeQuery<'_>) -> [f64; 2] {
        let row_bytes = self.run_bytes / self.run_rows.max(1);
        let whole_bytes = (query.max_rows as u64).saturating_mul(row_bytes) as f64;
        let tree_rows = query.source.table.rows().max(self.run_rows);
        [whole_bytes, whole_bytes * (self.run_rows as f64 / tree_rows as f64)]
    }

    /// How much more of the run a long page is likely to need. 0 for a short one.
    pub fn likely_bytes(&self, file: &TableFile, query: &RangeQuery<'_>) -> u32 {
        let [whole_bytes, own_bytes] = self.page_bytes(query);
        let page_bytes = (whole_bytes * LONG_PAGE_MARGIN).min(STORAGE_READ_AHEAD_BYTES.into());
        // A block ends anywhere in a range across prefixes, and the next would take a second GET.
        let may_straddle = query.prefix_hash(file).is_none() && own_bytes >= STRADDLING_BYTES;
        if query.max_rows == 1 || page_bytes <= SMALL_READ_BYTES as f64 / 2.0 && !may_straddle {
            return 0;
        }
        let likely_bytes = page_bytes.max(page_share(query) * self.run_bytes as f64) as u32;
        likely_bytes.saturating_sub(self.read_ahead_bytes)
    }
}

/// The share of the tree that a long page is likely to cover.
fn page_share(query: &RangeQuery<'_>) -> f64 {
    if query.max_rows < LONG_PAGE_ROWS {
        return 0.0;
    }
    let table = &query.source.table;
    let by_rows = query.max_rows as f64 / table.rows() as f64;
    let size_bytes: u64 = table.runs().map(|run| run.size_bytes).sum();
    by_rows.min(query.max_bytes as f64 / size_bytes as f64) * LONG_PAGE_MARGIN
}

impl Stall<'_, '_> {
    /// The block with those after it that the page is likely to need, or else with some more than the
    /// range has passed. `None` if it should be read alone, through the block cache.
    pub fn read_ahead(&mut self, is_on_disk: bool) -> Option<Vec<BlockHandle>> {
        let likely = if is_on_disk { self.likely_on_disk() } else { self.likely_in_storage() };
        let more = match (likely, self.progress.blocks_passed) {
            (0, ..RANGE_CACHED_BLOCKS) => return None,
            (0, passed) => passed.saturating_mul(READ_AHEAD_RATIO),
            _ => likely,
        };
        let more = more.min(self.left);
        let handles = self.blocks(more, MAX_READ_AHEAD_BYTES);
        let read_bytes = &mut self.progress.read_ahead_bytes;
        *read_bytes = read_bytes.saturating_add(span_bytes(&handles));
        Some(handles)
    }

    /// Many more blocks than the range has passed, if that is more than a usual read-ahead and memory allows it.
    #[cold]
    pub fn read_far_ahead(&self, allowance: Allowance<'_>) -> Option<(Vec<BlockHandle>, Loan)> {
        let more = self.progress.blocks_passed.saturating_mul(FAR_READ_AHEAD_RATIO).min(self.left);
        let mut max_bytes = MAX_FAR_READ_AHEAD_BYTES;
        loop {
            let handles = self.blocks(more, max_bytes);
            let size_bytes =
                Some(span_bytes(&handles)).filter(|&it| it > STORAGE_READ_AHEAD_BYTES)?;
            if let Some(loan) = allowance.try_borrow(size_bytes.into()) {
                return Some((handles, loan));
            }
            max_bytes = Some(size_bytes / 2).filter(|&it| it > MAX_READ_AHEAD_BYTES)?;
        }
    }

    /// How many more blocks to ask storage for. Each GET is a long wait, and a page that began with
    /// single blocks would take several for each run.
    fn likely_in_storage(&self) -> u32 {
        let &Self { query, ref progress, file, next, left } = self;
        let likely_bytes = match progress.likely_bytes(file, query) {
            0 if progress.blocks_passed >= RANGE_CACHED_BLOCKS => {
                let passed_bytes = progress.blocks_passed.saturating_mul(next.end - next.start);
                STORAGE_READ_AHEAD_BYTES.max(passed_bytes.saturating_mul(READ_AHEAD_RATIO))
            }
            0 => return 0,
            likely_bytes => likely_bytes,
        };
        let block_bytes = (file.sst.meta.blocks_bytes / file.index().blocks()).max(1);
        let is_cached = left < RANGE_CACHED_BLOCKS && query.prefix_hash(file).is_some();
        if is_cached { 0 } else { left.min(likely_bytes / block_bytes + 1) }
    }

    /// The same for the disk cache, where a read costs as much as some tens of kilobytes more in
    /// another. It takes all that is left of the range if a page has room for that.
    fn likely_on_disk(&self) -> u32 {
        let &Self { query, ref progress, next, left, .. } = self;
        if left == 0 || query.max_rows == 1 || progress.blocks_passed > 0 {
            return 0;
        }
        let [whole_bytes, own_bytes] = progress.page_bytes(query);
        let blocks = |bytes: u32| bytes / (next.end - next.start).max(1);
        let likely = match left <= blocks(whole_bytes as u32).saturating_add(1) {
            true => left,
            false => blocks((own_bytes * LONG_PAGE_MARGIN) as u32),
        };
        likely.min(blocks(DISK_READ_AHEAD_BYTES))
    }

    /// The block and up to `more` that the range comes to after it, as far as they span `max_bytes`.
    fn blocks(&self, more: u32, max_bytes: u32) -> Vec<BlockHandle> {
        let &Self { query, file, next, .. } = self;
        let forward = query.direction == Direction::Forward;
        let first = if forward { next.number } else { next.number - more };
        let is_near = |handle: &BlockHandle| {
            let span_bytes = handle.end.max(next.end) - handle.start.min(next.start);
            *handle == next || span_bytes <= max_bytes
        };
        let handles = file.index().handles(first).take(more as usize + 1);
        let handles: Vec<_> = handles.filter(is_near).collect();
        assert_eq!(query.first(&handles), Some(&next), "blocks are taken in turn from `next` on");
        handles
    }
}

fn span_bytes(handles: &[BlockHandle]) -> u32 {
    handles[handles.len() - 1].end - handles[0].start
}
