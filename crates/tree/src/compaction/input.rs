use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_env::{Pool, Spawned};
use tidemark_protocol::compare_keys;

use crate::constants::{
    DISK_CHUNKS_AHEAD, MAX_DISK_CHUNK_BYTES, MIN_CHUNK_GET_BYTES, STORAGE_CHUNKS_AHEAD,
};
use crate::error::Error;
use crate::format::{Block, BlockHandle, PackedBlock, abbreviated_key};
use crate::resources::Priority;
use crate::sst::Sst;
use crate::version::Run;

/// An SST's position in `files`, and some of its blocks.
type Chunk = (usize, std::vec::IntoIter<(u32, PackedBlock)>);

/// A run's blocks in order, read ahead in large chunks that bypass the block cache.
pub struct Input {
    files: Vec<Arc<Sst>>,
    /// How many of them have been opened or skipped.
    opened: usize,
    /// The blocks of the last file opened that have not been asked for yet.
    unread: VecDeque<BlockHandle>,
    reads: VecDeque<Spawned<Result<Chunk, Error>>>,
    chunk: Option<Chunk>,
    chunk_bytes: u64,
    pool: Pool,
    /// The block that was returned last.
    previous: Option<Block>,
    /// The same, as it is in its file.
    pub packed: Option<PackedBlock>,
    /// The position of that block's SST, if it is the SST's first block.
    fresh: Option<usize>,
}

impl Input {
    pub fn new(run: &Run, wanted: impl Fn(&Sst) -> bool, chunk_bytes: u64, pool: Pool) -> Self {
        Self {
            files: run.files.iter().filter(|file| wanted(file)).cloned().collect(),
            opened: 0,
            unread: VecDeque::new(),
            reads: VecDeque::new(),
            chunk: None,
            chunk_bytes,
            pool,
            previous: None,
            packed: None,
            fresh: None,
        }
    }

    /// The next block, and whether it is hot: in the block cache of a node that has no disk cache.
    pub async fn next(&mut self) -> Result<Option<(Block, bool)>, Error> {
        loop {
            if let Some((position, blocks)) = &mut self.chunk
                && let Some((number, packed)) = blocks.next()
            {
                let file = &self.files[*position];
                self.fresh = (number == 0).then_some(*position);
                let block = packed.unpack().map_err(|problem| file.corrupt(problem))?;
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
                self.packed = Some(packed);
                return Ok(Some((block, file.io.resources.disk.is_none() && file.is_hot(number))));
            }
            (self.chunk, self.packed) = (None, None);
            self.read_ahead().await?;
            let Some(read) = self.reads.pop_front() else { return Ok(None) };
            self.chunk = Some(read.await?);
        }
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

    pub async fn read_ahead(&mut self) -> Result<(), Error> {
        while self.reads.len() <= STORAGE_CHUNKS_AHEAD {
            let Some(next) = self.unread.front() else {
                let Some(file) = self.files.get(self.opened) else { break };
                let index_filter = file
                    .io
                    .retry_until_available(|| file.load_index_filter(Priority::Background))
                    .await?;
                self.unread.extend(index_filter.index.handles(0));
                self.opened += 1;
                continue;
            };
            let is_near = self.files[self.opened - 1].is_on_disk();
            let (chunk_bytes, ahead) = match is_near {
                true => (self.chunk_bytes, DISK_CHUNKS_AHEAD),
                false => (self.chunk_bytes.max(MIN_CHUNK_GET_BYTES), STORAGE_CHUNKS_AHEAD),
            };
            // A block that is larger than a chunk counts as several.
            let chunks = u64::from(next.end - next.start).div_ceil(chunk_bytes) as usize;
            if self.reads.len() * chunks > ahead {
                break;
            }
            let chunk_bytes =
                if is_near { chunk_bytes.min(MAX_DISK_CHUNK_BYTES) } else { chunk_bytes };
            let limit = u64::from(next.start) + chunk_bytes;
            let count = self.unread.partition_point(|handle| u64::from(handle.start) < limit);
            let (position, handles) = (self.opened - 1, Vec::from_iter(self.unread.drain(..count)));
            let file = self.files[position].clone();
            let env = file.io.resources.env.clone();
            self.reads.push_back(env.spawn_on(self.pool, async move {
                let blocks = file
                    .io
                    .retry_until_available(|| file.read_blocks(&handles, Priority::Background))
                    .await?;
                Ok((position, blocks.into_iter()))
            }));
        }
        Ok(())
    }
}
