//! Iterates over a range in one batch or one run. It never waits: it stalls, and says what to load.

use std::ops::Range;

use tidemark_protocol::Direction;

use super::buffer::{HeldBlock, unpack};
use super::load::{Delivery, Load};
use super::merged_batches::MergedBatches;
use super::range_query::RangeQuery;
use crate::constants::{
    DISK_READ_AHEAD_BYTES, FAR_READ_AHEAD_RATIO, LONG_PAGE_MARGIN, MAX_FAR_READ_AHEAD_BYTES,
    MAX_OVERDRAWN_ROW_BYTES, MAX_READ_AHEAD_BYTES, RANGE_CACHED_BLOCKS, READ_AHEAD_RATIO,
    RESUMED_BLOCKS, SMALL_READ_BYTES, STORAGE_READ_AHEAD_BYTES, STRADDLING_BYTES,
};
use crate::format::{Block, BlockHandle, Entry, Index, PackedBlock};
use crate::resources::{Allowance, Loan};
use crate::sst::{TableFile, TableRun};
use crate::version::MemoryBatch;

/// The result of [`RunIter::seek`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IterState {
    AtRow,
    /// It needs its [`RunIter::load`].
    Stalled,
    Done,
}

/// Whether an iterator has its row's value. A merge holds a row of every run, so when memory is short
/// it keeps only the keys of large ones, and loads a value again when its turn has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Value {
    Held,
    Dropped,
    Wanted,
}

/// What an iterator's rows are in.
enum Rows<'a> {
    Blocks,
    Batch(&'a MemoryBatch),
    Merged(Box<MergedBatches<'a>>),
}

pub struct RunIter<'a> {
    /// What is left of the range in the batch, or in the current block or window.
    rows: Range<usize>,
    kind: Rows<'a>,
    /// Those not finished yet, in key order.
    files: &'a [TableFile],
    /// The next block of the current file, once the index has been searched.
    next: Option<BlockHandle>,
    /// The current block, or the one at `next` if it `is_loaded`.
    block: Option<HeldBlock>,
    is_loaded: bool,
    value: Value,
    /// The current block's number, if more of its file may be in the range.
    unfinished: Option<u32>,
    /// The number of the last block that the range can need of the current file, once that is known.
    last: Option<u32>,
    /// The block at `next`, if it was cached but is too large to take without a loan.
    large: Option<Box<Block>>,
    /// Blocks that were read ahead, the next one last.
    ahead: Vec<PackedBlock>,
    /// For the last large block, and for `ahead`.
    block_loan: Loan,
    ahead_loan: Loan,
    blocks_passed: u32,
    /// How much more of the run a long page is likely to need.
    likely_bytes: u32,
    /// The size of a page if all its rows were of this run, and the run's likely part of that.
    page_bytes: [u32; 2],
    /// A guess at how many rows of the range it has in all.
    pub likely_rows: usize,
}

impl<'a> RunIter<'a> {
    fn empty() -> Self {
        let (next, block, unfinished, large, ahead, block_loan, ahead_loan) = Default::default();
        Self {
            rows: 0..0,
            kind: Rows::Blocks,
            files: &[],
            next,
            block,
            is_loaded: false,
            value: Value::Held,
            unfinished,
            last: None,
            large,
            ahead,
            block_loan,
            ahead_loan,
            blocks_passed: 0,
            likely_bytes: 0,
            page_bytes: [0; 2],
            likely_rows: 0,
        }
    }

    pub fn in_memory(batch: &'a MemoryBatch, query: &RangeQuery<'_>) -> Option<Self> {
        let rows = query.within(batch.sorted_refs().len(), |key| batch.keys_below(key));
        (!rows.is_empty()).then(|| Self { rows, kind: Rows::Batch(batch), ..Self::empty() })
    }

    pub fn in_merged(batches: MergedBatches<'a>) -> Self {
        Self { kind: Rows::Merged(batches.into()), ..Self::empty() }
    }

    /// The range is likely to have one in every `spacing` rows of the tree's `tree_rows`, and a long
    /// page to cover `share` of the run.
    pub fn in_files(
        run: TableRun<'a>,
        query: &RangeQuery<'_>,
        (spacing, tree_rows): (u64, u64),
        (max_rows, share): (usize, f64),
    ) -> Option<Self> {
        let files = Some(run.files_in(query.bounds())).filter(|files| !files.is_empty())?;
        // Where keys rise, all the rows of a page are in one run.
        let page_bytes = (max_rows as u64).saturating_mul(run.size_bytes / run.rows.max(1));
        let own_bytes = page_bytes as f64 * (run.rows as f64 / tree_rows.max(run.rows) as f64);
        let on_disk = [page_bytes as f64, own_bytes * LONG_PAGE_MARGIN].map(|bytes| bytes as u32);
        let page_bytes_on_disk = if max_rows == 1 { [0; 2] } else { on_disk };
        let page_bytes =
            (page_bytes as f64 * LONG_PAGE_MARGIN).min(STORAGE_READ_AHEAD_BYTES.into());
        // A block ends anywhere in a range across prefixes, and the next would take a second GET.
        let may_straddle = query.prefix_hash(&files[0]).is_none() && own_bytes >= STRADDLING_BYTES;
        let is_short =
            max_rows == 1 || page_bytes <= SMALL_READ_BYTES as f64 / 2.0 && !may_straddle;
        let likely_bytes =
            if is_short { 0 } else { page_bytes.max(share * run.size_bytes as f64) as u32 };
        let likely_rows = (run.rows / spacing).max(1) as usize;
        Some(Self {
            files,
            likely_bytes,
            page_bytes: page_bytes_on_disk,
            likely_rows,
            ..Self::empty()
        })
    }

    /// For a range that goes on where a slow one has stopped.
    pub fn resume(&mut self) {
        self.blocks_passed = self.blocks_passed.max(RESUMED_BLOCKS);
    }

    /// Lets go of its blocks and loans.
    pub fn close(&mut self) {
        *self = Self::empty();
    }

    /// The row that it is at.
    #[inline]
    pub fn entry(&self, query: &RangeQuery<'_>) -> Entry<'_> {
        let row = query.first_row(&self.rows);
        match &self.kind {
            Rows::Blocks => self.block().entry(row),
            Rows::Batch(batch) => batch.entry(batch.sorted_refs()[row]),
            Rows::Merged(merged) => merged.window[row],
        }
    }

    #[inline]
    pub fn key(&self, query: &RangeQuery<'_>) -> &[u8] {
        match self.kind {
            Rows::Blocks => self.block().key(query.first_row(&self.rows)),
            _ => self.entry(query).key,
        }
    }

    /// Whether [`RunIter::entry`] has an empty value in place of its own.
    #[inline]
    pub fn lacks_value(&self) -> bool {
        self.value == Value::Dropped
    }

    /// Goes back to before a row that lacks its value, to load it whole.
    #[cold]
    pub fn rewind(&mut self, query: &RangeQuery<'_>) {
        let file = query.first(self.files).expect("a row that ends its block leaves its file open");
        self.next = self.unfinished.take().map(|number| index(file).handle(number));
        (self.rows, self.value) = (0..0, Value::Wanted);
        self.ahead.clear();
    }

    /// Leaves the row, and says whether the next one is at hand.
    #[inline]
    pub fn step(&mut self, query: &RangeQuery<'_>) -> bool {
        match query.direction {
            Direction::Forward => self.rows.start += 1,
            Direction::Reverse => self.rows.end -= 1,
        }
        !self.rows.is_empty()
    }

    /// For one that is at no row: whether its next row may be `key`, or come before it.
    pub fn may_reach(&self, query: &RangeQuery<'_>, key: &[u8]) -> bool {
        // One file's suffixes say nothing about the next file's.
        let [file] = self.files else { return true };
        query.may_reach(file, key)
    }

    /// Whether it begins beyond the file that the `stalled` one is at, and so can wait for that to be
    /// read. Not if that takes a GET: a second would follow if the page goes on.
    pub fn is_after(&self, stalled: &Self, query: &RangeQuery<'_>) -> bool {
        let (Some(own), Some(other)) = (query.first(self.files), query.first(stalled.files)) else {
            return false;
        };
        let is_quick = || other.sst.is_likely_on_disk();
        match query.direction {
            Direction::Forward => other.ends_before(own) && is_quick(),
            Direction::Reverse => own.ends_before(other) && is_quick(),
        }
    }

    /// Whether its rows of the range's prefix all come after those of the `stalled` one, whose file
    /// has twice `rows` of an average prefix. Its own read would then mostly be for nothing.
    pub fn is_needless_after(&self, stalled: &Self, rows: usize, query: &RangeQuery<'_>) -> bool {
        let ([own], [other]) = (self.files, stalled.files) else { return false };
        let prefixes = other.loaded().map_or(0, |loaded| loaded.prefixes.slots());
        let is_later = match query.direction {
            Direction::Forward => own.lowest_suffix >= other.highest_suffix,
            Direction::Reverse => own.highest_suffix <= other.lowest_suffix,
        };
        is_later
            && [own, other].iter().all(|file| query.prefix_hash(file).is_some())
            && (other.sst.meta.rows as usize).checked_div(prefixes).is_some_and(|it| it / 2 >= rows)
    }

    /// Moves to its next row, as far as memory allows.
    pub fn seek(&mut self, query: &RangeQuery<'_>) -> IterState {
        if let Rows::Merged(merged) = &mut self.kind
            && self.rows.is_empty()
            && merged.advance(query)
        {
            self.rows = 0..merged.window.len();
        }
        while self.rows.is_empty() {
            match self.next_block(query) {
                Ok(rows) => self.rows = rows,
                Err(state) => return state,
            }
        }
        IterState::AtRow
    }

    /// For a stalled one: whether it should load alone, since that may spare other runs their
    /// loads. It should if its load is quick, or if GETs are scarce.
    pub fn loads_frugally(&self, query: &RangeQuery<'_>) -> bool {
        let file = query.first(self.files).filter(|file| query.prefix_hash(file).is_some());
        file.is_some_and(|it| it.sst.is_likely_on_disk() || it.sst.io.resources.gets.is_scarce())
    }

    /// Whether its next load would be a small read from a disk that has room.
    pub fn is_cheap_to_load(&self, query: &RangeQuery<'_>) -> bool {
        query.first(self.files).is_some_and(|file| {
            self.likely_bytes == 0
                && file.sst.is_likely_on_disk()
                && file.sst.io.resources.disk.as_ref().is_some_and(|disk| disk.has_room())
        })
    }

    /// What a stalled one lacks. Among many dead rows it reads `far` ahead, with a loan of that.
    pub fn load(&mut self, query: &RangeQuery<'_>, far: Option<Allowance<'_>>) -> Load<'a> {
        let file = query.first(self.files).expect("a stalled iterator has a file");
        let Some(next) = self.next else { return Load::Indexes(vec![file]) };
        (self.block, self.block_loan) = (None, Loan::default());
        if let Some(block) = self.large.take() {
            return Load::Cached(*block);
        }
        if let Some(packed) = self.ahead.pop() {
            return Load::Unpack(file, packed);
        }
        if next.end - next.start > MAX_READ_AHEAD_BYTES {
            return Load::Block(file, next);
        }
        if let Some(allowance) = far.filter(|_| !file.sst.is_likely_on_disk())
            && let Some(load) = self.read_far_ahead(file, next, allowance, query)
        {
            return load;
        }
        let likely = match file.sst.is_likely_on_disk() {
            true => self.likely_blocks_on_disk(file, next, query),
            false => self.likely_blocks(file, next, query),
        };
        match likely {
            0 if self.blocks_passed < RANGE_CACHED_BLOCKS => Load::Block(file, next),
            likely => self.read_ahead(file, next, likely, query),
        }
    }

    /// Takes what its [`RunIter::load`] has brought.
    pub fn deliver(&mut self, delivery: Delivery, query: &RangeQuery<'_>) {
        match delivery {
            Delivery::Block(mut block, mut loan) => {
                let is_large = block.size_bytes() > MAX_OVERDRAWN_ROW_BYTES && block.rows() == 1;
                if is_large && loan.is_overdraft() && self.value != Value::Wanted {
                    (block, loan) = (block.without_value().convert(), Loan::default());
                    self.value = Value::Dropped;
                } else {
                    self.value = Value::Held;
                }
                (self.block, self.is_loaded, self.block_loan) = (Some(block), true, loan);
            }
            Delivery::Blocks(blocks, loan) => {
                (self.ahead, self.ahead_loan) = (blocks, loan);
                if query.direction == Direction::Forward {
                    self.ahead.reverse();
                }
            }
            Delivery::Nothing | Delivery::Room(_) => {}
        }
    }

    #[inline]
    fn block(&self) -> &HeldBlock {
        self.block.as_ref().expect("an iterator at a row has a block")
    }

    /// Takes the next block in hand and returns its rows in the range, which may be none.
    fn next_block(&mut self, query: &RangeQuery<'_>) -> Result<Range<usize>, IterState> {
        let (file, handle) = self.find_next(query)?;
        if !std::mem::take(&mut self.is_loaded) {
            self.block = Some(self.small_block(file, handle).ok_or(IterState::Stalled)?);
            self.value = Value::Held;
        }
        let block = self.block();
        let rows = query.within(block.rows(), |key| block.rows_below(key));
        let goes_on = match query.direction {
            Direction::Forward => rows.end == block.rows(),
            Direction::Reverse => rows.start == 0,
        };
        (self.next, self.blocks_passed) = (None, self.blocks_passed.saturating_add(1));
        if goes_on {
            self.unfinished = Some(handle.number);
        } else {
            self.files = &[];
        }
        Ok(rows)
    }

    /// The block at `handle`, if it is in memory and needs no loan. One that was read ahead and
    /// does not unpack is left for its load to report.
    fn small_block(&mut self, file: &TableFile, handle: BlockHandle) -> Option<HeldBlock> {
        let Some(packed) = self.ahead.last() else {
            let block = file.sst.block(handle.number)?;
            if block.size_bytes() <= SMALL_READ_BYTES {
                return Some(block.convert());
            }
            self.large = Some(block.into());
            return None;
        };
        let payload = packed.payload().ok();
        let block =
            unpack(payload.filter(|it| it.unpacked_bytes() as u64 <= SMALL_READ_BYTES)?).ok()?;
        self.ahead.pop();
        Some(block)
    }

    fn find_next(
        &mut self,
        query: &RangeQuery<'_>,
    ) -> Result<(&'a TableFile, BlockHandle), IterState> {
        loop {
            let file = query.first(self.files).ok_or(IterState::Done)?;
            if self.next.is_none() {
                self.next = match self.unfinished.take() {
                    Some(number) if self.blocks_left(file, number, query) == 0 => None,
                    Some(number) => Some(block_after(file, number, query.direction)),
                    None if may_have_rows(file, query)? => {
                        let (handle, is_only) =
                            index(file).first_block(query.keys, query.direction);
                        self.last = is_only.then_some(handle.number);
                        Some(handle)
                    }
                    None => None,
                };
            }
            if let Some(handle) = self.next {
                return Ok((file, handle));
            }
            match query.direction {
                Direction::Forward => self.files.split_off_first(),
                Direction::Reverse => self.files.split_off_last(),
            };
            self.ahead.clear();
            self.last = None;
        }
    }

    /// How many blocks of `file` the range can need after the one with this `number`.
    fn blocks_left(&mut self, file: &TableFile, number: u32, query: &RangeQuery<'_>) -> u32 {
        let last = *self.last.get_or_insert_with(|| match query.direction {
            Direction::Forward => index(file).block_below(query.keys.end).number,
            Direction::Reverse => index(file).block_of(query.keys.start).number,
        });
        match query.direction {
            Direction::Forward => last.saturating_sub(number),
            Direction::Reverse => number.saturating_sub(last),
        }
    }

    /// How many blocks after `next` it should ask storage for. Each GET is a long wait, and a page
    /// that began with single blocks would take several for each run.
    fn likely_blocks(
        &mut self,
        file: &TableFile,
        next: BlockHandle,
        query: &RangeQuery<'_>,
    ) -> u32 {
        let likely_bytes = match self.likely_bytes {
            0 if self.blocks_passed >= RANGE_CACHED_BLOCKS => {
                let passed_bytes = self.blocks_passed.saturating_mul(next.end - next.start);
                STORAGE_READ_AHEAD_BYTES.max(passed_bytes.saturating_mul(READ_AHEAD_RATIO))
            }
            likely_bytes => likely_bytes,
        };
        if likely_bytes == 0 {
            return 0;
        }
        let left = self.blocks_left(file, next.number, query);
        let block_bytes = (file.sst.meta.blocks_bytes / index(file).blocks()).max(1);
        let is_cached = left < RANGE_CACHED_BLOCKS && query.prefix_hash(file).is_some();
        if is_cached { 0 } else { left.min(likely_bytes / block_bytes + 1) }
    }

    /// The same for the disk cache, where a read costs as much as some tens of kilobytes more in
    /// another. It takes all that is left of the range if a page has room for that.
    fn likely_blocks_on_disk(
        &mut self,
        file: &TableFile,
        next: BlockHandle,
        query: &RangeQuery<'_>,
    ) -> u32 {
        if self.page_bytes[0] == 0 || self.blocks_passed > 0 {
            return 0;
        }
        let (left, block_bytes) =
            (self.blocks_left(file, next.number, query), (next.end - next.start).max(1));
        let [whole, own] = self.page_bytes.map(|bytes| bytes / block_bytes);
        let likely = if left <= whole.saturating_add(1) { left } else { own };
        likely.min(DISK_READ_AHEAD_BYTES / block_bytes)
    }

    /// The block at `next`, with the `likely` ones after it, or else with some more than it has passed.
    fn read_ahead(
        &mut self,
        file: &'a TableFile,
        next: BlockHandle,
        likely: u32,
        query: &RangeQuery<'_>,
    ) -> Load<'a> {
        let left = self.blocks_left(file, next.number, query);
        let more =
            if likely > 0 { likely } else { self.blocks_passed.saturating_mul(READ_AHEAD_RATIO) };
        let more = more.min(left);
        let handles = blocks_from(file, next, (more, MAX_READ_AHEAD_BYTES), query);
        self.ahead_loan = Loan::default();
        self.likely_bytes = self.likely_bytes.saturating_sub(span_bytes(&handles));
        Load::Blocks(file, handles)
    }

    /// Many more blocks than it has passed, if that is more than a usual read-ahead and memory allows it.
    #[cold]
    fn read_far_ahead(
        &mut self,
        file: &'a TableFile,
        next: BlockHandle,
        allowance: Allowance<'_>,
        query: &RangeQuery<'_>,
    ) -> Option<Load<'a>> {
        let left = self.blocks_left(file, next.number, query);
        let more = self.blocks_passed.saturating_mul(FAR_READ_AHEAD_RATIO).min(left);
        let mut max_bytes = MAX_FAR_READ_AHEAD_BYTES;
        self.ahead_loan = Loan::default();
        loop {
            let handles = blocks_from(file, next, (more, max_bytes), query);
            let size_bytes =
                Some(span_bytes(&handles)).filter(|&it| it > STORAGE_READ_AHEAD_BYTES)?;
            if let Some(loan) = allowance.try_borrow(size_bytes.into()) {
                return Some(Load::LentBlocks(file, handles, loan));
            }
            max_bytes = Some(size_bytes / 2).filter(|&it| it > MAX_READ_AHEAD_BYTES)?;
        }
    }
}

/// The block at `next` and up to `more` that the range comes to after it, as far as they span `max_bytes`.
fn blocks_from(
    file: &TableFile,
    next: BlockHandle,
    (more, max_bytes): (u32, u32),
    query: &RangeQuery<'_>,
) -> Vec<BlockHandle> {
    let forward = query.direction == Direction::Forward;
    let first = if forward { next.number } else { next.number - more };
    let is_near = |handle: &BlockHandle| {
        let span_bytes = handle.end.max(next.end) - handle.start.min(next.start);
        *handle == next || span_bytes <= max_bytes
    };
    let handles = index(file).handles(first).take(more as usize + 1);
    let handles: Vec<_> = handles.filter(is_near).collect();
    assert_eq!(query.first(&handles), Some(&next), "blocks are taken in turn from `next` on");
    handles
}

fn span_bytes(handles: &[BlockHandle]) -> u32 {
    handles[handles.len() - 1].end - handles[0].start
}

fn index(file: &TableFile) -> &Index {
    &file.loaded().expect("the file at hand has been searched").index_filter.index
}

fn may_have_rows(file: &TableFile, query: &RangeQuery<'_>) -> Result<bool, IterState> {
    if query.rules_out(file) {
        return Ok(false);
    }
    let loaded = file.loaded().ok_or(IterState::Stalled)?;
    Ok(match query.prefix_hash(file) {
        Some(hash) => loaded.prefixes.may_hold(hash),
        None => loaded.index_filter.overlaps(query.keys),
    })
}

fn block_after(file: &TableFile, number: u32, direction: Direction) -> BlockHandle {
    index(file).handle(if direction == Direction::Forward { number + 1 } else { number - 1 })
}
