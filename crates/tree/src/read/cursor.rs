//! Walks a range in one batch or one run. Nothing here waits but [`Cursor::load`].

use std::ops::Range;
use std::sync::Arc;

use tidemark_protocol::{Direction, KeyRange, Settings, Timestamp};

use crate::Error;
use crate::batch::Held;
use crate::file::{File, Resident};
use crate::forest::{Allowance, Loan, SMALL_BYTES, Urgency};
use crate::format::{Block, Entry, FileInfo, Packed, Place, key};
use crate::version::Run;

/// A cursor's first blocks enter the memory cache. After them it is a scan, which must not.
const CACHED_BLOCKS: u32 = 2;
/// A scan reads this many times as many blocks as it has passed, up to a size.
const AHEAD_RATIO: u32 = 3;
const MAX_AHEAD_BYTES: u32 = 1 << 20;
/// A page of this many rows or more asks storage at once for its part of each run, and for this
/// much more, since keys are not spread quite evenly.
const LONG_PAGE_ROWS: usize = 256;
const LONG_PAGE_MARGIN: f64 = 1.25;

/// What a page asks of every cursor.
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
        let (prefix_hash, prefix_bytes) = (prefix.map(key::hash), prefix.map_or(0, <[u8]>::len));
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
    pub fn prefix_in(&self, info: &FileInfo) -> Option<u64> {
        self.prefix_hash.filter(|_| info.prefix() == self.settings.prefix)
    }

    /// Whether the manifest alone shows that the file has nothing for this query.
    fn rules_out(&self, info: &FileInfo) -> bool {
        let length = self.prefix_bytes;
        let outside_suffixes = || {
            let prefix = &self.range.start[..length];
            let end = self.range.end.as_ref().filter(|end| end.starts_with(prefix));
            info.highest_suffix < key::suffix(&self.range.start, length)
                || end.is_some_and(|end| info.lowest_suffix > key::suffix(end, length))
        };
        info.expired(self.settings, self.now)
            || self.prefix_in(info).is_some() && outside_suffixes()
    }

    /// Whether the file may hold `key`, which is in the range, or a key that comes before it.
    fn may_reach(&self, info: &FileInfo, key: &[u8]) -> bool {
        let suffix = self.prefix_in(info).map(|_| key::suffix(key, self.prefix_bytes));
        match self.direction {
            Direction::Forward => {
                suffix.is_none_or(|suffix| info.lowest_suffix <= suffix) && *info.first <= *key
            }
            Direction::Reverse => {
                suffix.is_none_or(|suffix| info.highest_suffix >= suffix)
                    && *info.last >= *key::clip(key)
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

/// Where a cursor stands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stand {
    AtRow,
    /// It needs [`Cursor::load`].
    Stalled,
    Done,
}

pub struct Cursor<'a> {
    /// What is left of the range in the batch, or in the block at hand.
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
    Memory(&'a Held),
    Files(Files<'a>),
}

struct Files<'a> {
    /// Those not finished yet, in key order.
    files: &'a [Arc<File>],
    /// Of the file at hand.
    metadata: Option<Arc<Resident>>,
    /// The next block of the file at hand, once the index has been searched.
    next: Option<Place>,
    /// The block at hand, and its number if more of its file may be in the range.
    block: Option<Block>,
    unfinished: Option<u32>,
    /// The block at `next`, once it has been loaded.
    loaded: Option<Block>,
    /// The block at `next`, if it was cached but is too large to take without a loan.
    large: Option<Block>,
    /// Blocks that were read ahead, the next one last.
    ahead: Vec<(u32, Packed)>,
    /// For the last large block, and for `ahead`.
    block_loan: Loan,
    ahead_loan: Loan,
    blocks_passed: u32,
    /// How much more of the run a long page is likely to need.
    likely_bytes: u32,
}

impl<'a> Cursor<'a> {
    pub fn in_memory(held: &'a Held, query: &Query<'_>) -> Option<Self> {
        let rows = query.within(held.slots().len(), |key| held.slots_below(key));
        (!rows.is_empty()).then_some(Self { rows, source: Source::Memory(held), likely_rows: 0 })
    }

    /// The range is likely to have one in every `spacing` rows.
    pub fn in_files(run: &'a Run, query: &Query<'_>, spacing: u64) -> Option<Self> {
        let files = Some(run.files_in(query.range)).filter(|files| !files.is_empty())?;
        let source = Source::Files(Files {
            files,
            metadata: None,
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
            Source::Memory(held) => held.entry(held.slots()[row]),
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
        query.may_reach(&file.info, key)
    }

    /// Moves to its next row, as far as memory allows.
    pub fn seek(&mut self, query: &Query<'_>) -> Stand {
        while self.rows.is_empty() {
            let Source::Files(files) = &mut self.source else { return Stand::Done };
            match files.next_block(query) {
                Ok(rows) => self.rows = rows,
                Err(stand) => return stand,
            }
        }
        Stand::AtRow
    }

    /// For a stalled one: whether it should load alone, since that may spare older runs their loads.
    /// It should if its load is quick, or if GETs are scarce.
    pub fn loads_frugally(&self, query: &Query<'_>) -> bool {
        let Source::Files(files) = &self.source else { return false };
        let file = files.file(query).filter(|file| query.prefix_in(&file.info).is_some());
        file.is_some_and(|file| file.is_on_disk() || file.home.forest.gets.is_scarce())
    }

    /// Fetches what a stalled one lacks.
    pub async fn load(&mut self, query: &Query<'_>) -> Result<(), Error> {
        let Source::Files(files) = &mut self.source else { return Ok(()) };
        let file = files.file(query).expect("a stalled cursor has a file");
        let Some(place) = files.next else {
            files.metadata = Some(Box::pin(file.load_metadata(Urgency::Read)).await?);
            return Ok(());
        };
        (files.block, files.block_loan) = (None, Loan::default());
        let (block, loan) = if let Some(block) = files.large.take() {
            query.allowance.borrow(block.size_bytes()).await.map(|loan| (block, loan))?
        } else if files.ahead.is_empty()
            && files.blocks_passed < CACHED_BLOCKS
            && files.likely_blocks(file, place, query) == 0
        {
            file.load_block(place, query.allowance).await?
        } else {
            Box::pin(files.load_ahead(file, place, query)).await?
        };
        (files.loaded, files.block_loan) = (Some(block), loan);
        Ok(())
    }
}

impl<'a> Files<'a> {
    fn block(&self) -> &Block {
        self.block.as_ref().expect("a cursor at a row has a block")
    }

    fn file(&self, query: &Query<'_>) -> Option<&'a Arc<File>> {
        if query.direction == Direction::Forward { self.files.first() } else { self.files.last() }
    }

    fn leave_file(&mut self, query: &Query<'_>) {
        match query.direction {
            Direction::Forward => self.files.split_off_first(),
            Direction::Reverse => self.files.split_off_last(),
        };
        self.metadata = None;
        self.ahead.clear();
    }

    /// Takes the next block in hand and returns its rows in the range, which may be none.
    fn next_block(&mut self, query: &Query<'_>) -> Result<Range<usize>, Stand> {
        let (file, place) = self.find_next(query)?;
        let block = self.loaded.take().or_else(|| self.small_block(file, place));
        let block = block.ok_or(Stand::Stalled)?;
        let rows = query.within(block.rows(), |key| block.rows_below(key));
        let goes_on = match query.direction {
            Direction::Forward => rows.end == block.rows(),
            Direction::Reverse => rows.start == 0,
        };
        (self.block, self.next) = (Some(block), None);
        self.blocks_passed = self.blocks_passed.saturating_add(1);
        if goes_on {
            self.unfinished = Some(place.number);
        } else {
            self.files = &[];
        }
        Ok(rows)
    }

    /// The block at `place`, if it is in memory and needs no loan. One that was read ahead and does
    /// not unpack is left for `load` to report.
    fn small_block(&mut self, file: &File, place: Place) -> Option<Block> {
        let Some((_, packed)) = self.ahead.last() else {
            self.large = file.block(place.number);
            return self.large.take_if(|block| block.size_bytes() <= SMALL_BYTES);
        };
        let block = (packed.unpacked_bytes() <= SMALL_BYTES).then(|| packed.unpack())?.ok()?;
        self.ahead.pop();
        Some(block)
    }

    fn find_next(&mut self, query: &Query<'_>) -> Result<(&'a Arc<File>, Place), Stand> {
        loop {
            let file = self.file(query).ok_or(Stand::Done)?;
            if self.next.is_none() {
                self.next = match self.unfinished.take() {
                    Some(number) => self.block_after(number, query),
                    None => self.first_block(file, query)?,
                };
            }
            match self.next {
                Some(place) => return Ok((file, place)),
                None => self.leave_file(query),
            }
        }
    }

    fn first_block(&mut self, file: &File, query: &Query<'_>) -> Result<Option<Place>, Stand> {
        if query.rules_out(&file.info) {
            return Ok(None);
        }
        let resident = file.metadata();
        let metadata = resident.as_ref().or(self.metadata.as_ref()).ok_or(Stand::Stalled)?;
        let may_have_rows = match query.prefix_in(&file.info) {
            Some(hash) => metadata.may_hold_prefix(hash),
            None => metadata.overlaps(query.range),
        };
        if !may_have_rows {
            return Ok(None);
        }
        let place = match query.direction {
            Direction::Forward => metadata.index.block_of(&query.range.start),
            Direction::Reverse => metadata.index.block_below(query.range.end.as_deref()),
        };
        self.metadata = Some(metadata.clone());
        Ok(Some(place))
    }

    fn metadata(&self) -> &Resident {
        self.metadata.as_ref().expect("the file at hand has been searched")
    }

    /// The number of the last block that the query can need of the file at hand.
    fn final_block(&self, query: &Query<'_>) -> u32 {
        let index = &self.metadata().index;
        match query.direction {
            Direction::Forward => index.block_below(query.range.end.as_deref()).number,
            Direction::Reverse => index.block_of(&query.range.start).number,
        }
    }

    fn block_after(&self, number: u32, query: &Query<'_>) -> Option<Place> {
        let last = self.final_block(query);
        let next = match query.direction {
            Direction::Forward => (number < last).then(|| number + 1),
            Direction::Reverse => (number > last).then(|| number - 1),
        };
        next.map(|number| self.metadata().index.place(number))
    }

    /// How many blocks after `next` a long page should ask storage for. Each GET is a long wait, and
    /// a page that began with single blocks would take several for each run.
    fn likely_blocks(&self, file: &File, next: Place, query: &Query<'_>) -> u32 {
        if self.likely_bytes == 0 || file.is_on_disk() {
            return 0;
        }
        let left = next.number.abs_diff(self.final_block(query));
        let block_bytes = (file.info.blocks_bytes / self.metadata().index.blocks()).max(1);
        if left < CACHED_BLOCKS { 0 } else { left.min(self.likely_bytes / block_bytes + 1) }
    }

    /// The block at `next`, which is read together with the following ones unless it has been.
    async fn load_ahead(
        &mut self,
        file: &Arc<File>,
        next: Place,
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
        file: &Arc<File>,
        next: Place,
        query: &Query<'_>,
    ) -> Result<(), Error> {
        let left = next.number.abs_diff(self.final_block(query));
        let more = left.min(self.blocks_passed.saturating_mul(AHEAD_RATIO));
        let likely = self.likely_blocks(file, next, query);
        let more = if likely > 0 { likely } else { more };
        let forward = query.direction == Direction::Forward;
        let first = if forward { next.number } else { next.number.saturating_sub(more) };
        let is_near = |place: &Place| {
            let span_bytes = place.end.max(next.end) - place.start.min(next.start);
            *place == next || span_bytes <= MAX_AHEAD_BYTES
        };
        let places = self.metadata().index.places(first).take(more as usize + 1);
        let places: Vec<_> = places.filter(is_near).collect();
        let read_bytes = places[places.len() - 1].end - places[0].start;
        self.ahead_loan = Loan::default();
        self.ahead_loan = query.allowance.borrow(read_bytes.into()).await?;
        self.ahead = file.read_blocks(&places, Urgency::Read).await?;
        self.likely_bytes = self.likely_bytes.saturating_sub(read_bytes);
        if forward {
            self.ahead.reverse();
        }
        Ok(())
    }
}
