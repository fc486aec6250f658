//! Iterates over a range in one batch or one run. Only [`RunIter::load`] waits.

use std::ops::Range;
use std::sync::Arc;

use tidemark_protocol::{Direction, KeyRange, Settings, Timestamp};

use crate::constants::{
    LONG_PAGE_MARGIN, LONG_PAGE_ROWS, MAX_READ_AHEAD_BYTES, RANGE_CACHED_BLOCKS, READ_AHEAD_RATIO,
    SMALL_READ_BYTES,
};
use crate::error::Error;
use crate::format::{Block, BlockHandle, Entry, PackedBlock, SstMeta, abbreviated_key};
use crate::resources::{Allowance, Loan, Priority};
use crate::sst::{LoadedIndex, Sst};
use crate::version::{MemoryBatch, Run};

/// What a page asks of every iterator.
pub struct Query<'a> {
    range: &'a KeyRange,
    pub direction: Direction,
    pub settings: Settings,
    pub now: Timestamp,
    pub allowance: Allowance<'a>,
    /// The hash of the prefix that the whole range shares, if it does.
    prefix_hash: Option<u64>,
    /// The share of the tree that a long page is likely to cover.
    share: f64,
    prefix_bytes: usize,
}

impl<'a> Query<'a> {
    pub fn new(
        range: &'a KeyRange,
        direction: Direction,
        settings: Settings,
        now: Timestamp,
        allowance: Allowance<'a>,
    ) -> Self {
        let prefix = settings.prefix.of_range(range);
        let (prefix_hash, prefix_bytes) =
            (prefix.map(abbreviated_key::hash), prefix.map_or(0, <[u8]>::len));
        Self { range, direction, settings, now, allowance, prefix_hash, prefix_bytes, share: 0.0 }
    }

    /// For a page of `runs` that ends at these limits.
    pub fn limited(self, runs: &[Arc<Run>], max_rows: usize, max_bytes: usize) -> Self {
        if max_rows < LONG_PAGE_ROWS {
            return self;
        }
        let total = |of: fn(&Run) -> u64| runs.iter().map(|run| of(run)).sum::<u64>() as f64;
        let by_rows = max_rows as f64 / total(|run| run.shape.rows);
        let by_bytes = max_bytes as f64 / total(|run| run.shape.bytes);
        Self { share: by_rows.min(by_bytes) * LONG_PAGE_MARGIN, ..self }
    }

    /// The hash of the range's prefix, if the file knows prefixes of that kind.
    pub fn prefix_in(&self, meta: &SstMeta) -> Option<u64> {
        self.prefix_hash.filter(|_| meta.prefix() == self.settings.prefix)
    }

    /// Whether the manifest alone shows that the file has nothing for this query.
    fn rules_out(&self, meta: &SstMeta) -> bool {
        let length = self.prefix_bytes;
        let outside_suffixes = || {
            let prefix = &self.range.start[..length];
            let end = self.range.end.as_ref().filter(|end| end.starts_with(prefix));
            meta.highest_suffix < abbreviated_key::suffix(&self.range.start, length)
                || end.is_some_and(|end| meta.lowest_suffix > abbreviated_key::suffix(end, length))
        };
        meta.expired(self.settings, self.now)
            || self.prefix_in(meta).is_some() && outside_suffixes()
    }

    /// Whether the file may contain `key`, which is in the range, or a key that comes before it.
    fn may_reach(&self, meta: &SstMeta, key: &[u8]) -> bool {
        let suffix = self.prefix_in(meta).map(|_| abbreviated_key::suffix(key, self.prefix_bytes));
        match self.direction {
            Direction::Forward => {
                suffix.is_none_or(|suffix| meta.lowest_suffix <= suffix) && *meta.first <= *key
            }
            Direction::Reverse => {
                suffix.is_none_or(|suffix| meta.highest_suffix >= suffix)
                    && *meta.last >= *abbreviated_key::clip(key)
            }
        }
    }

    fn first(&self, rows: &Range<usize>) -> usize {
        if self.direction == Direction::Forward { rows.start } else { rows.end - 1 }
    }

    /// Those of `count` rows in key order that are in the range.
    fn within(&self, count: usize, below: impl Fn(&[u8]) -> usize) -> Range<usize> {
        below(&self.range.start)..self.range.end.as_ref().map_or(count, |end| below(end))
    }
}

/// The result of [`RunIter::seek`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IterState {
    AtRow,
    /// It needs [`RunIter::load`].
    Stalled,
    Done,
}

pub struct RunIter<'a> {
    /// What is left of the range in the batch, or in the current block.
    rows: Range<usize>,
    source: Source<'a>,
    /// A guess at how many rows of the range it has in all.
    pub likely_rows: usize,
}

#[expect(
    clippy::large_enum_variant,
    reason = "a box would cost each range an allocation for each run"
)]
enum Source<'a> {
    Memory(&'a MemoryBatch),
    Files(Files<'a>),
}

struct Files<'a> {
    /// Those not finished yet, in key order.
    files: &'a [Arc<Sst>],
    /// Of the current file.
    index_filter: Option<Arc<LoadedIndex>>,
    /// The next block of the current file, once the index has been searched.
    next: Option<BlockHandle>,
    /// The current block, and its number if more of its file may be in the range.
    block: Option<Block>,
    unfinished: Option<u32>,
    /// The block at `next`, once it has been loaded.
    loaded: Option<Block>,
    /// The block at `next`, if it was cached but is too large to take without a loan.
    large: Option<Block>,
    /// Blocks that were read ahead, the next one last.
    ahead: Vec<(u32, PackedBlock)>,
    /// For the last large block, and for `ahead`.
    block_loan: Loan,
    ahead_loan: Loan,
    blocks_passed: u32,
    /// How much more of the run a long page is likely to need.
    likely_bytes: u32,
}

impl<'a> RunIter<'a> {
    pub fn in_memory(batch: &'a MemoryBatch, query: &Query<'_>) -> Option<Self> {
        let rows = query.within(batch.sorted_refs().len(), |key| batch.keys_below(key));
        (!rows.is_empty()).then_some(Self { rows, source: Source::Memory(batch), likely_rows: 0 })
    }

    /// The range is likely to have one in every `spacing` rows.
    pub fn in_files(run: &'a Run, query: &Query<'_>, spacing: u64) -> Option<Self> {
        let files = Some(run.files_in(query.range)).filter(|files| !files.is_empty())?;
        let source = Source::Files(Files {
            files,
            index_filter: None,
            next: None,
            block: None,
            unfinished: None,
            loaded: None,
            large: None,
            ahead: Vec::new(),
            block_loan: Loan::default(),
            ahead_loan: Loan::default(),
            blocks_passed: 0,
            likely_bytes: (query.share * run.shape.bytes as f64) as u32,
        });
        Some(Self { rows: 0..0, source, likely_rows: (run.shape.rows / spacing).max(1) as usize })
    }

    /// The row that it is at.
    pub fn entry(&self, query: &Query<'_>) -> Entry<'_> {
        let row = query.first(&self.rows);
        match &self.source {
            Source::Memory(batch) => batch.entry(batch.sorted_refs()[row]),
            Source::Files(files) => files.block().entry(row),
        }
    }

    pub fn key(&self, query: &Query<'_>) -> &[u8] {
        match &self.source {
            Source::Memory(_) => self.entry(query).key,
            Source::Files(files) => files.block().key(query.first(&self.rows)),
        }
    }

    /// Leaves the row, and says whether the next one is at hand.
    pub fn step(&mut self, query: &Query<'_>) -> bool {
        match query.direction {
            Direction::Forward => self.rows.start += 1,
            Direction::Reverse => self.rows.end -= 1,
        }
        !self.rows.is_empty()
    }

    /// For one that is at no row: whether its next row may be `key`, or come before it.
    pub fn may_reach(&self, query: &Query<'_>, key: &[u8]) -> bool {
        let Source::Files(files) = &self.source else { return true };
        // One file's suffixes say nothing about the next file's.
        let [file] = files.files else { return true };
        query.may_reach(&file.meta, key)
    }

    /// Moves to its next row, as far as memory allows.
    pub fn seek(&mut self, query: &Query<'_>) -> IterState {
        while self.rows.is_empty() {
            let Source::Files(files) = &mut self.source else { return IterState::Done };
            match files.next_block(query) {
                Ok(rows) => self.rows = rows,
                Err(state) => return state,
            }
        }
        IterState::AtRow
    }

    /// For a stalled one: whether it should load alone, since that may spare older runs their
    /// loads. It should if its load is quick, or if GETs are scarce.
    pub fn loads_frugally(&self, query: &Query<'_>) -> bool {
        let Source::Files(files) = &self.source else { return false };
        let file = files.file(query).filter(|file| query.prefix_in(&file.meta).is_some());
        file.is_some_and(|file| file.is_on_disk() || file.io.resources.gets.is_scarce())
    }

    /// Fetches what a stalled one lacks.
    pub async fn load(&mut self, query: &Query<'_>) -> Result<(), Error> {
        let Source::Files(files) = &mut self.source else { return Ok(()) };
        let file = files.file(query).expect("a stalled cursor has a file");
        let Some(handle) = files.next else {
            files.index_filter = Some(Box::pin(file.load_index_filter(Priority::Read)).await?);
            return Ok(());
        };
        (files.block, files.block_loan) = (None, Loan::default());
        let (block, loan) = if let Some(block) = files.large.take() {
            query.allowance.borrow(block.size_bytes()).await.map(|loan| (block, loan))?
        } else if files.ahead.is_empty()
            && files.blocks_passed < RANGE_CACHED_BLOCKS
            && files.likely_blocks(file, handle, query) == 0
        {
            file.load_block(handle, query.allowance).await?
        } else {
            Box::pin(files.load_ahead(file, handle, query)).await?
        };
        (files.loaded, files.block_loan) = (Some(block), loan);
        Ok(())
    }
}

impl<'a> Files<'a> {
    fn block(&self) -> &Block {
        self.block.as_ref().expect("a cursor at a row has a block")
    }

    fn file(&self, query: &Query<'_>) -> Option<&'a Arc<Sst>> {
        if query.direction == Direction::Forward { self.files.first() } else { self.files.last() }
    }

    fn leave_file(&mut self, query: &Query<'_>) {
        match query.direction {
            Direction::Forward => self.files.split_off_first(),
            Direction::Reverse => self.files.split_off_last(),
        };
        self.index_filter = None;
        self.ahead.clear();
    }

    /// Takes the next block in hand and returns its rows in the range, which may be none.
    fn next_block(&mut self, query: &Query<'_>) -> Result<Range<usize>, IterState> {
        let (file, handle) = self.find_next(query)?;
        let block = self.loaded.take().or_else(|| self.small_block(file, handle));
        let block = block.ok_or(IterState::Stalled)?;
        let rows = query.within(block.rows(), |key| block.rows_below(key));
        let goes_on = match query.direction {
            Direction::Forward => rows.end == block.rows(),
            Direction::Reverse => rows.start == 0,
        };
        (self.block, self.next) = (Some(block), None);
        self.blocks_passed = self.blocks_passed.saturating_add(1);
        if goes_on {
            self.unfinished = Some(handle.number);
        } else {
            self.files = &[];
        }
        Ok(rows)
    }

    /// The block at `handle`, if it is in memory and needs no loan. One that was read ahead and
    /// does not unpack is left for `load` to report.
    fn small_block(&mut self, file: &Sst, handle: BlockHandle) -> Option<Block> {
        let Some((_, packed)) = self.ahead.last() else {
            self.large = file.block(handle.number);
            return self.large.take_if(|block| block.size_bytes() <= SMALL_READ_BYTES);
        };
        let block = (packed.unpacked_bytes() <= SMALL_READ_BYTES).then(|| packed.unpack())?.ok()?;
        self.ahead.pop();
        Some(block)
    }

    fn find_next(&mut self, query: &Query<'_>) -> Result<(&'a Arc<Sst>, BlockHandle), IterState> {
        loop {
            let file = self.file(query).ok_or(IterState::Done)?;
            if self.next.is_none() {
                self.next = match self.unfinished.take() {
                    Some(number) => self.block_after(number, query),
                    None => self.first_block(file, query)?,
                };
            }
            match self.next {
                Some(handle) => return Ok((file, handle)),
                None => self.leave_file(query),
            }
        }
    }

    fn first_block(
        &mut self,
        file: &Sst,
        query: &Query<'_>,
    ) -> Result<Option<BlockHandle>, IterState> {
        if query.rules_out(&file.meta) {
            return Ok(None);
        }
        let loaded = file.index_filter();
        let index_filter =
            loaded.as_ref().or(self.index_filter.as_ref()).ok_or(IterState::Stalled)?;
        let may_have_rows = match query.prefix_in(&file.meta) {
            Some(hash) => index_filter.may_hold_prefix(hash),
            None => index_filter.overlaps(query.range),
        };
        if !may_have_rows {
            return Ok(None);
        }
        let handle = match query.direction {
            Direction::Forward => index_filter.index.block_of(&query.range.start),
            Direction::Reverse => index_filter.index.block_below(query.range.end.as_deref()),
        };
        self.index_filter = Some(index_filter.clone());
        Ok(Some(handle))
    }

    fn index_filter(&self) -> &LoadedIndex {
        self.index_filter.as_ref().expect("the file at hand has been searched")
    }

    /// The number of the last block that the query can need of the current file.
    fn final_block(&self, query: &Query<'_>) -> u32 {
        let index = &self.index_filter().index;
        match query.direction {
            Direction::Forward => index.block_below(query.range.end.as_deref()).number,
            Direction::Reverse => index.block_of(&query.range.start).number,
        }
    }

    fn block_after(&self, number: u32, query: &Query<'_>) -> Option<BlockHandle> {
        let last = self.final_block(query);
        let next = match query.direction {
            Direction::Forward => (number < last).then(|| number + 1),
            Direction::Reverse => (number > last).then(|| number - 1),
        };
        next.map(|number| self.index_filter().index.handle(number))
    }

    /// How many blocks after `next` a long page should ask storage for. Each GET is a long wait,
    /// and a page that began with single blocks would take several for each run.
    fn likely_blocks(&self, file: &Sst, next: BlockHandle, query: &Query<'_>) -> u32 {
        if self.likely_bytes == 0 || file.is_on_disk() {
            return 0;
        }
        let left = next.number.abs_diff(self.final_block(query));
        let block_bytes = (file.meta.blocks_bytes / self.index_filter().index.blocks()).max(1);
        if left < RANGE_CACHED_BLOCKS { 0 } else { left.min(self.likely_bytes / block_bytes + 1) }
    }

    /// The block at `next`, which is read together with the following ones unless it has been.
    async fn load_ahead(
        &mut self,
        file: &Arc<Sst>,
        next: BlockHandle,
        query: &Query<'_>,
    ) -> Result<(Block, Loan), Error> {
        if self.ahead.is_empty() {
            self.read_ahead(file, next, query).await?;
        }
        let (_, packed) = self.ahead.pop().expect("the next block was read");
        let loan = query.allowance.borrow(packed.unpacked_bytes()).await?;
        Ok((packed.unpack().map_err(|problem| file.corrupt(problem))?, loan))
    }

    async fn read_ahead(
        &mut self,
        file: &Arc<Sst>,
        next: BlockHandle,
        query: &Query<'_>,
    ) -> Result<(), Error> {
        let left = next.number.abs_diff(self.final_block(query));
        let more = left.min(self.blocks_passed.saturating_mul(READ_AHEAD_RATIO));
        let likely = self.likely_blocks(file, next, query);
        let more = if likely > 0 { likely } else { more };
        let forward = query.direction == Direction::Forward;
        let first = if forward { next.number } else { next.number.saturating_sub(more) };
        let is_near = |handle: &BlockHandle| {
            let span_bytes = handle.end.max(next.end) - handle.start.min(next.start);
            *handle == next || span_bytes <= MAX_READ_AHEAD_BYTES
        };
        let handles = self.index_filter().index.handles(first).take(more as usize + 1);
        let handles: Vec<_> = handles.filter(is_near).collect();
        let read_bytes = handles[handles.len() - 1].end - handles[0].start;
        self.ahead_loan = Loan::default();
        self.ahead_loan = query.allowance.borrow(read_bytes.into()).await?;
        self.ahead = file.read_blocks(&handles, Priority::Read).await?;
        self.likely_bytes = self.likely_bytes.saturating_sub(read_bytes);
        if forward {
            self.ahead.reverse();
        }
        Ok(())
    }
}
