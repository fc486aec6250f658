use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt};
use tidemark_env::Pool;
use tidemark_protocol::{KeyRange, compare_keys};

use crate::constants::{
    DISK_CHUNKS_AHEAD, MAX_DISK_CHUNK_BYTES, MAX_LEAN_ROW_BYTES, MIN_CHUNK_GET_BYTES,
    SMALL_READ_BYTES, STORAGE_CHUNKS_AHEAD,
};
use crate::error::Error;
use crate::format::{Block, BlockHandle, MAX_SHARED_BLOCK_BYTES, PackedBlock, abbreviated_key};
use crate::resources::{Filled, Priority};
use crate::sst::Sst;
use crate::version::Run;

/// Adjacent blocks of one SST.
struct Chunk {
    /// The SST's, in `files`.
    position: usize,
    /// Each of the SST's blocks has one row.
    has_single_rows: bool,
    /// Set if it is one row, which is too large to hold until its turn.
    unheld: Option<BlockHandle>,
    blocks: std::vec::IntoIter<(u32, PackedBlock)>,
    _filled: Filled,
}

pub struct InputBlock {
    pub block: Block,
    /// Those within the input's keys. There is at least one.
    pub rows: Range<usize>,
    /// It is in the block cache of a node that has no disk cache.
    pub is_hot: bool,
    /// It is one row that fills a block. Unless it is hot, `block` lacks the value.
    pub is_large_row: bool,
}

/// A run's blocks in order, read ahead in large chunks that bypass the block cache.
pub struct Input {
    files: Vec<Arc<Sst>>,
    keys: KeyRange,
    /// How many of them have been opened or skipped.
    opened: usize,
    /// The blocks of the last file opened that have not been asked for yet.
    unread: VecDeque<BlockHandle>,
    /// Each block of that file has one row.
    has_single_rows: bool,
    reads: VecDeque<BoxFuture<'static, Result<Chunk, Error>>>,
    chunk: Option<Chunk>,
    /// For all chunks together.
    buffer_bytes: u64,
    /// It holds only the key of a huge row, and reads the row again if the output takes it.
    is_lean: bool,
    pool: Pool,
    /// The block that was returned last.
    previous: Option<Block>,
    /// The memory of the one before it, for the next.
    spare: Bytes,
    /// The same, as it is in its file, unless it has to be [reloaded](Input::reload).
    pub packed: Option<PackedBlock>,
    /// The position of that block's SST, if it is the SST's first block.
    fresh: Option<usize>,
}

impl Input {
    /// For the `keys` of the `wanted` files of `run`.
    pub fn new(
        run: &Run,
        keys: &KeyRange,
        wanted: impl Fn(&Sst) -> bool,
        (buffer_bytes, is_lean): (u64, bool),
        pool: Pool,
    ) -> Self {
        let overlaps = |file: &Sst| {
            *abbreviated_key::clip(&keys.start) <= *file.meta.last
                && keys.end.as_ref().is_none_or(|end| *file.meta.first < **end)
        };
        Self {
            files: run.files.iter().filter(|it| wanted(it) && overlaps(it)).cloned().collect(),
            keys: keys.clone(),
            opened: 0,
            unread: VecDeque::new(),
            has_single_rows: false,
            reads: VecDeque::new(),
            chunk: None,
            buffer_bytes,
            is_lean,
            pool,
            previous: None,
            spare: Bytes::new(),
            packed: None,
            fresh: None,
        }
    }

    pub async fn next(&mut self) -> Result<Option<InputBlock>, Error> {
        loop {
            if let Some(Chunk { position, has_single_rows, unheld, blocks, .. }) = &mut self.chunk
                && let Some((number, packed)) = blocks.next()
            {
                let file = &self.files[*position];
                self.fresh = (number == 0).then_some(*position);
                let (resources, size_bytes) =
                    (&file.io.resources, packed.unpacked_bytes() as usize);
                let hot = resources.disk.is_none().then(|| file.hot_block(number)).flatten();
                let is_hot = hot.is_some();
                let is_large_row = size_bytes > MAX_SHARED_BLOCK_BYTES
                    || *has_single_rows && size_bytes >= resources.config.block_bytes;
                let block = match hot {
                    Some(block) => Ok(block),
                    None if is_large_row => packed.unpack_first_key(),
                    None => packed.unpack_in(
                        std::mem::take(&mut self.spare).try_into_mut().unwrap_or_default().into(),
                    ),
                };
                let block = block.map_err(|problem| file.corrupt(problem))?;
                let is_large_row = is_large_row && block.rows() == 1;
                // Otherwise the output's assertion would stop every primary that compacts this SST.
                let previous = self.previous.replace(block.clone());
                let before = previous.as_ref().map(|previous| previous.key(previous.rows() - 1));
                let keys = before.into_iter().chain((0..block.rows()).map(|row| block.key(row)));
                let ends = [0, block.rows() - 1].map(|row| abbreviated_key::clip(block.key(row)));
                let is_within = *file.meta.first <= *ends[0] && *ends[1] <= *file.meta.last;
                let starts_well = number > 0 || *file.meta.first == *ends[0];
                let is_sorted = keys.is_sorted_by(|low, high| compare_keys(low, high).is_lt());
                if !(is_within && starts_well && is_sorted) {
                    return Err(file.corrupt("its rows are out of order"));
                }
                self.spare = previous
                    .map(|it| it.bytes().clone())
                    .filter(|it| it.len() as u64 <= SMALL_READ_BYTES)
                    .unwrap_or_default();
                let rows = rows_within(&block, &self.keys);
                if rows.is_empty() {
                    continue;
                }
                self.packed = Some(packed).filter(|_| unheld.is_none());
                return Ok(Some(InputBlock { block, rows, is_hot, is_large_row }));
            }
            (self.chunk, self.packed) = (None, None);
            self.read_ahead().await?;
            let Some(read) = self.reads.pop_front() else { return Ok(None) };
            self.chunk = Some(read.await?);
        }
    }

    /// Reads the last block again, if it was not held.
    pub async fn reload(&mut self) -> Result<(), Error> {
        if let Some(Chunk { position, unheld: Some(handle), .. }) = self.chunk {
            let blocks = read(&self.files[position], &[handle]).await?;
            self.packed = blocks.into_iter().next().map(|(_, packed)| packed);
        }
        Ok(())
    }

    /// If the last block began an SST, skips that SST and the next ones unread, for as long as they
    /// `can_pass`. Returns them.
    pub fn pass(&mut self, can_pass: impl Fn(&Sst) -> bool) -> &[Arc<Sst>] {
        let Some(first) = self.fresh.take() else { return &[] };
        let end = first + self.files[first..].iter().take_while(|file| can_pass(file)).count();
        if end > first {
            (self.opened, self.chunk) = (end, None);
            self.unread.clear();
            self.reads.clear();
        }
        &self.files[first..end]
    }

    /// If the last block began an SST, that SST and all after it. Releases those before.
    pub fn rest(&mut self) -> Option<&[Arc<Sst>]> {
        let (done, rest) = self.files.split_at_mut(self.fresh?);
        done.fill(rest[0].clone());
        Some(rest)
    }

    /// The size of a chunk of `file`, and how many are read ahead. A read of the disk is quick, and
    /// costs several wake-ups whatever its size. So there a small buffer takes one chunk at a time.
    /// While GETs are used up, more of them are no quicker, so the same buffer is filled with only two.
    fn chunking(&self, file: &Sst) -> (u64, usize) {
        if file.is_on_disk() {
            let chunk_bytes = self.buffer_bytes.min(MAX_DISK_CHUNK_BYTES);
            return (
                chunk_bytes,
                DISK_CHUNKS_AHEAD.min((self.buffer_bytes / chunk_bytes - 1) as usize),
            );
        }
        let chunk_bytes = self.buffer_bytes / (STORAGE_CHUNKS_AHEAD as u64 + 1);
        let chunk_bytes = chunk_bytes.max(MIN_CHUNK_GET_BYTES);
        match file.io.resources.gets.is_used_up() {
            true => (chunk_bytes * (STORAGE_CHUNKS_AHEAD as u64).div_ceil(2), 1),
            false => (chunk_bytes, STORAGE_CHUNKS_AHEAD),
        }
    }

    pub async fn read_ahead(&mut self) -> Result<(), Error> {
        while self.reads.len() <= STORAGE_CHUNKS_AHEAD {
            let Some(next) = self.unread.front() else {
                let Some(file) = self.files.get(self.opened) else { break };
                let index_filter = file
                    .io
                    .retry_until_available(|| file.load_index_filter(Priority::Background))
                    .await?;
                let index = &index_filter.index;
                let first = if self.keys.start.is_empty() {
                    0
                } else {
                    index.block_of(&self.keys.start).number
                };
                let last = index.block_below(self.keys.end.as_deref()).number;
                self.unread.extend(index.handles(first).take_while(|handle| handle.number <= last));
                self.has_single_rows = index_filter.index.blocks() == file.meta.rows;
                self.opened += 1;
                continue;
            };
            let (chunk_bytes, ahead) = self.chunking(&self.files[self.opened - 1]);
            // A block that is larger than a chunk counts as several.
            let chunks = u64::from(next.end - next.start).div_ceil(chunk_bytes) as usize;
            let unheld = Some(*next)
                .filter(|it| self.is_lean && u64::from(it.end - it.start) > MAX_LEAN_ROW_BYTES);
            if self.reads.len() * chunks > ahead || unheld.is_some() && !self.reads.is_empty() {
                break;
            }
            let limit = u64::from(next.start) + if unheld.is_some() { 0 } else { chunk_bytes };
            let count = self.unread.partition_point(|handle| u64::from(handle.end) <= limit).max(1);
            let (position, handles) = (self.opened - 1, Vec::from_iter(self.unread.drain(..count)));
            let (file, has_single_rows) = (self.files[position].clone(), self.has_single_rows);
            let env = file.io.resources.env.clone();
            let chunk = async move {
                let blocks = read(&file, &handles).await?.into_iter();
                let size_bytes = handles[count - 1].end - handles[0].start;
                let held_bytes = if unheld.is_some() { 0 } else { size_bytes.into() };
                let _filled = file.io.resources.memory.filled(held_bytes);
                Ok(Chunk { position, has_single_rows, unheld, blocks, _filled })
            };
            // With nothing to overlap, another task would only cost wake-ups.
            self.reads.push_back(if ahead == 0 {
                chunk.boxed()
            } else {
                env.spawn_on(self.pool, chunk).boxed()
            });
        }
        Ok(())
    }
}

async fn read(file: &Arc<Sst>, handles: &[BlockHandle]) -> Result<Vec<(u32, PackedBlock)>, Error> {
    file.io.retry_until_available(|| file.read_blocks(handles, Priority::Background)).await
}

fn rows_within(block: &Block, keys: &KeyRange) -> Range<usize> {
    let start = if keys.start.is_empty() { 0 } else { block.rows_below(&keys.start) };
    start..keys.end.as_ref().map_or(block.rows(), |end| block.rows_below(end))
}
