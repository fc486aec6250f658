//! Iterates over a range in one batch or one run. It never waits: it stalls, and says what to load.

use std::ops::Range;

use tidemark_protocol::Direction;

use super::buffer::{HeldBlock, hold, unpack};
use super::load::{Delivery, Load};
use super::merged_batches::MergedBatches;
use super::range_query::RangeQuery;
use super::read_size::{Progress, Stall};
use crate::constants::{
    MAX_OVERDRAWN_ROW_BYTES, MAX_READ_AHEAD_BYTES, RESUMED_BLOCKS, SMALL_READ_BYTES,
};
use crate::format::{Block, BlockHandle, Entry, Filter, IndexGroup, PackedBlock};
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
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Value {
    #[default]
    Held,
    Dropped,
    Wanted,
}

/// What an iterator's rows are in.
#[derive(Default)]
enum Rows<'a> {
    #[default]
    Nothing,
    /// The current block, or the one at [`Place::Loaded`].
    Block(HeldBlock),
    Batch(&'a MemoryBatch),
    Merged(Box<MergedBatches<'a>>),
}

/// Where an iterator is in its current file.
#[derive(Clone, Copy, Default)]
enum Place {
    /// It has not looked at the file.
    #[default]
    Unknown,
    /// The file has passed its filter, and the range begins in this part of its index.
    Group(IndexGroup),
    /// It needs this block.
    Before(BlockHandle),
    /// It has been given the block of this number.
    Loaded(u32),
    /// It is in the block of this number, and more of the file may be in the range.
    In(u32),
}

/// What only scans and large rows need.
#[derive(Default)]
struct Large {
    value: Value,
    /// The next block, if it was cached but is too large to take without a loan.
    cached: Option<Block>,
    /// Blocks that were read ahead, the next one last.
    ahead: Vec<PackedBlock>,
    /// For the last large block, and for `ahead`.
    block_loan: Loan,
    ahead_loan: Loan,
}

#[derive(Default)]
pub struct RunIter<'a> {
    /// What is left of the range in the batch, or in the current block or window.
    rows: Range<usize>,
    kind: Rows<'a>,
    /// The [`RangeQuery::rank`] of the row that it is at.
    pub rank: u64,
    /// Those not finished yet, in key order.
    files: &'a [TableFile],
    place: Place,
    /// The number of the last block that the range can need of the current file, once that is known.
    last: Option<u32>,
    progress: Progress,
    large: Option<Box<Large>>,
}

impl<'a> RunIter<'a> {
    pub fn in_memory(batch: &'a MemoryBatch, query: &RangeQuery<'_>) -> Option<Self> {
        let rows = query.within(batch.sorted_refs().len(), |key| batch.keys_below(key));
        (!rows.is_empty()).then(|| Self { rows, kind: Rows::Batch(batch), ..Self::default() })
    }

    pub fn in_merged(batches: MergedBatches<'a>) -> Self {
        Self { kind: Rows::Merged(batches.into()), ..Self::default() }
    }

    /// In some `files` of `run`. For `group`, see [`Candidate`](super::locate::Candidate).
    #[inline]
    pub fn in_files(run: TableRun<'a>, files: &'a [TableFile], group: Option<IndexGroup>) -> Self {
        let place = group.map_or(Place::Unknown, Place::Group);
        Self { files, place, progress: Progress::new(run), ..Self::default() }
    }

    /// For a range that goes on where a slow one has stopped.
    pub fn resume(&mut self) {
        self.progress.blocks_passed = self.progress.blocks_passed.max(RESUMED_BLOCKS);
    }

    /// Lets go of its blocks and loans. It is of no more use.
    #[inline]
    pub fn close(&mut self) {
        (self.kind, self.large) = Default::default();
    }

    /// A guess at its rows in a range that has one in every `spacing` rows of the tree.
    pub fn likely_rows(&self, spacing: u64) -> usize {
        (self.progress.run_rows / spacing).max(1) as usize
    }

    /// The row that it is at.
    #[inline]
    pub fn entry(&self, query: &RangeQuery<'_>) -> Entry<'_> {
        let row = query.first_row(&self.rows);
        match &self.kind {
            Rows::Block(block) => block.entry(row),
            Rows::Batch(batch) => batch.entry(batch.sorted_refs()[row]),
            Rows::Merged(merged) => merged.window[row],
            Rows::Nothing => unreachable!("it is at no row"),
        }
    }

    pub fn key(&self, query: &RangeQuery<'_>) -> &[u8] {
        match &self.kind {
            Rows::Block(block) => block.key(query.first_row(&self.rows)),
            _ => self.entry(query).key,
        }
    }

    /// Whether [`RunIter::entry`] has an empty value in place of its own.
    #[inline]
    pub fn lacks_value(&self) -> bool {
        self.large.as_ref().is_some_and(|large| large.value == Value::Dropped)
    }

    /// Goes back to before a row that lacks its value, to load it whole.
    #[cold]
    pub fn rewind(&mut self, query: &RangeQuery<'_>) {
        let (Some(file), Place::In(number), Some(large)) =
            (query.first(self.files), self.place, &mut self.large)
        else {
            unreachable!("a row that ends its block leaves its file open")
        };
        (self.rows, self.place) = (0..0, Place::Before(file.index().handle(number)));
        large.value = Value::Wanted;
        large.ahead.clear();
    }

    /// Leaves the row, and says whether the next one is at hand.
    #[inline]
    pub fn step(&mut self, query: &RangeQuery<'_>) -> bool {
        match query.direction {
            Direction::Forward => self.rows.start += 1,
            Direction::Reverse => self.rows.end -= 1,
        }
        if !self.rows.is_empty() {
            self.rank = query.rank(self.key(query));
        }
        !self.rows.is_empty()
    }

    /// For one that is at no row: whether its next row may be `key`, or come before it.
    #[inline]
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

    /// Whether its rows of the range's prefix all come after those of the `stalled` one.
    pub fn follows(&self, stalled: &Self, query: &RangeQuery<'_>) -> bool {
        let ([own], [other]) = (self.files, stalled.files) else { return false };
        let (Some([own_lowest, own_highest]), Some([lowest, highest])) =
            (query.suffixes(own), query.suffixes(other))
        else {
            return false;
        };
        match query.direction {
            Direction::Forward => own_lowest >= highest,
            Direction::Reverse => own_highest <= lowest,
        }
    }

    /// Whether it [follows](RunIter::follows) the `stalled` one, whose file has twice `rows` of an average prefix.
    /// Its own read would then mostly be for nothing.
    pub fn is_needless_after(&self, stalled: &Self, rows: usize, query: &RangeQuery<'_>) -> bool {
        let [other] = stalled.files else { return false };
        let prefixes = other.loaded().map_or(0, |loaded| loaded.prefixes.slots());
        self.follows(stalled, query)
            && (other.sst.meta.rows as usize).checked_div(prefixes).is_some_and(|it| it / 2 >= rows)
    }

    /// For one that has yet to begin: how many of `wanted` rows it is going to give, if its filter knows.
    pub fn counted_rows(&self, wanted: usize, query: &RangeQuery<'_>) -> Option<usize> {
        let ([file], 0) = (self.files, self.progress.blocks_passed) else { return None };
        let count = query.counted_rows(file)?;
        (count < Filter::MAX_COUNT || usize::from(count) >= wanted).then_some(count.into())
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
        self.rank = query.rank(self.key(query));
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
            file.sst.io.resources.disk.as_ref().is_some_and(|disk| disk.has_room())
                && file.sst.is_likely_on_disk()
                && self.progress.likely_bytes(file, query) == 0
        })
    }

    /// What a stalled one lacks. Among many dead rows it reads `far` ahead, with a loan of that.
    pub fn load(&mut self, query: &RangeQuery<'_>, far: Option<Allowance<'_>>) -> Load<'a> {
        let file = query.first(self.files).expect("a stalled iterator has a file");
        let Place::Before(next) = self.place else { return Load::Indexes(vec![file]) };
        self.kind = Rows::Nothing;
        let is_huge = next.end - next.start > MAX_READ_AHEAD_BYTES;
        if let Some(large) = &mut self.large {
            large.block_loan = Loan::default();
            if let Some(block) = large.cached.take() {
                return Load::Cached(block);
            }
            if let Some(packed) = large.ahead.pop() {
                return Load::Unpack(file, packed);
            }
            large.ahead_loan = Loan::default();
        }
        if is_huge {
            return Load::Block(file, next);
        }
        let left = self.blocks_left(file, next.number, query);
        let mut stall = Stall { query, progress: &mut self.progress, file, next, left };
        let is_on_disk = file.sst.has_on_disk(next.range());
        if let Some(allowance) = far.filter(|_| !is_on_disk)
            && let Some((handles, loan)) = stall.read_far_ahead(allowance)
        {
            return Load::LentBlocks(file, handles, loan);
        }
        stall.read_ahead(is_on_disk).map_or(Load::Block(file, next), |it| Load::Blocks(file, it))
    }

    /// Takes what its [`RunIter::load`] has brought.
    pub fn deliver(&mut self, delivery: Delivery, query: &RangeQuery<'_>) {
        match (delivery, self.place) {
            (Delivery::Block(mut block, mut loan), Place::Before(handle)) => {
                if loan.is_counted() || self.large.is_some() {
                    let large = self.large.get_or_insert_default();
                    let is_row = block.size_bytes() > MAX_OVERDRAWN_ROW_BYTES && block.rows() == 1;
                    if is_row && loan.is_overdraft() && large.value != Value::Wanted {
                        (block, loan) = (block.without_value().convert(), Loan::default());
                        large.value = Value::Dropped;
                    } else {
                        large.value = Value::Held;
                    }
                    large.block_loan = loan;
                }
                (self.kind, self.place) = (Rows::Block(block), Place::Loaded(handle.number));
            }
            (Delivery::Blocks(mut blocks, loan), _) => {
                if query.direction == Direction::Forward {
                    blocks.reverse();
                }
                let large = self.large.get_or_insert_default();
                (large.ahead, large.ahead_loan) = (blocks, loan);
            }
            _ => {}
        }
    }

    /// Takes the next block in hand and returns its rows in the range, which may be none.
    fn next_block(&mut self, query: &RangeQuery<'_>) -> Result<Range<usize>, IterState> {
        loop {
            let file = query.first(self.files).ok_or(IterState::Done)?;
            let place = self.place;
            self.place = match place {
                Place::Unknown if may_have_rows(file, query)? => {
                    Place::Group(file.index().first_group(query.keys, query.direction))
                }
                Place::Group(group) if query.overlaps(file) => {
                    let (handle, is_only) =
                        file.index().first_block(group, query.keys, query.direction);
                    self.last = is_only.then_some(handle.number);
                    Place::Before(handle)
                }
                Place::Before(handle) => {
                    let block = self.small_block(file, handle).ok_or(IterState::Stalled)?;
                    self.large.iter_mut().for_each(|large| large.value = Value::Held);
                    self.kind = Rows::Block(block);
                    Place::Loaded(handle.number)
                }
                Place::Loaded(number) => return Ok(self.enter_block(number, query)),
                Place::In(number) if self.blocks_left(file, number, query) > 0 => {
                    let is_forward = query.direction == Direction::Forward;
                    let next = if is_forward { number + 1 } else { number - 1 };
                    Place::Before(file.index().handle(next))
                }
                Place::Unknown | Place::Group(_) | Place::In(_) => {
                    query.drop_first(&mut self.files);
                    self.large.iter_mut().for_each(|large| large.ahead.clear());
                    self.last = None;
                    Place::Unknown
                }
            };
        }
    }

    fn enter_block(&mut self, number: u32, query: &RangeQuery<'_>) -> Range<usize> {
        let Rows::Block(block) = &self.kind else { unreachable!("the block is loaded") };
        let rows = query.within(block.rows(), |key| block.rows_below(key));
        let goes_on = match query.direction {
            Direction::Forward => rows.end == block.rows(),
            Direction::Reverse => rows.start == 0,
        };
        self.place = Place::In(number);
        self.progress.blocks_passed = self.progress.blocks_passed.saturating_add(1);
        if !goes_on {
            self.files = &[];
        }
        rows
    }

    /// The block at `handle`, if it is in memory and needs no loan. One that was read ahead and
    /// does not unpack is left for its load to report.
    fn small_block(&mut self, file: &TableFile, handle: BlockHandle) -> Option<HeldBlock> {
        let Some(Large { ahead, .. }) = self.large.as_deref_mut().filter(|it| !it.ahead.is_empty())
        else {
            let block = file.sst.block(handle)?;
            if block.size_bytes() <= SMALL_READ_BYTES {
                return Some(hold(block));
            }
            self.large.get_or_insert_default().cached = Some(block);
            return None;
        };
        let payload = ahead.last()?.payload().ok();
        let block =
            unpack(payload.filter(|it| it.unpacked_bytes() as u64 <= SMALL_READ_BYTES)?).ok()?;
        ahead.pop();
        Some(block)
    }

    /// How many blocks of `file` the range can need after the one with this `number`.
    fn blocks_left(&mut self, file: &TableFile, number: u32, query: &RangeQuery<'_>) -> u32 {
        let last = *self.last.get_or_insert_with(|| match query.direction {
            Direction::Forward => file.index().block_below(query.keys.end).number,
            Direction::Reverse => file.index().block_of(query.keys.start).number,
        });
        match query.direction {
            Direction::Forward => last.saturating_sub(number),
            Direction::Reverse => number.saturating_sub(last),
        }
    }
}

fn may_have_rows(file: &TableFile, query: &RangeQuery<'_>) -> Result<bool, IterState> {
    if query.rules_out(file) {
        return Ok(false);
    }
    let loaded = file.loaded().ok_or(IterState::Stalled)?;
    Ok(query.prefix_hash(file).is_none_or(|hash| loaded.prefixes.may_hold(hash)))
}
