use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_env::{Pool, Spawned};

use crate::Error;
use crate::file::File;
use crate::forest::Urgency;
use crate::format::{Block, Packed, Place, key};
use crate::version::Run;

/// How many chunks are on their way while one is compacted, from the disk cache and from storage.
const CHUNKS_AHEAD: usize = 2;
const FAR_CHUNKS_AHEAD: usize = 5;

/// GETs are scarce, so from storage a chunk is never smaller.
const SMALLEST_GET_BYTES: u64 = 512 << 10;

/// A file's position in `files`, and some of its blocks.
type Chunk = (usize, std::vec::IntoIter<(u32, Packed)>);

/// A run's blocks in order, read ahead in large chunks and past the memory cache.
pub struct Input {
    files: Vec<Arc<File>>,
    /// How many of them have been opened or passed.
    opened: usize,
    /// The blocks of the last file opened that have not been asked for yet.
    unread: VecDeque<Place>,
    reads: VecDeque<Spawned<Result<Chunk, Error>>>,
    chunk: Option<Chunk>,
    chunk_bytes: u64,
    pool: Pool,
    /// The block that was given out last.
    previous: Option<Block>,
    /// The position of that block's file, if it is the first block.
    fresh: Option<usize>,
}

impl Input {
    pub fn new(run: &Run, wanted: impl Fn(&File) -> bool, chunk_bytes: u64, pool: Pool) -> Self {
        Self {
            files: run.files.iter().filter(|file| wanted(file)).cloned().collect(),
            opened: 0,
            unread: VecDeque::new(),
            reads: VecDeque::new(),
            chunk: None,
            chunk_bytes,
            pool,
            previous: None,
            fresh: None,
        }
    }

    /// The next block, and whether reads have it in memory where nothing else is near at hand.
    pub async fn next(&mut self) -> Result<Option<(Block, bool)>, Error> {
        loop {
            if let Some((position, blocks)) = &mut self.chunk
                && let Some((number, packed)) = blocks.next()
            {
                let file = &self.files[*position];
                self.fresh = (number == 0).then_some(*position);
                let block = packed.unpack().map_err(|problem| file.corrupt(problem))?;
                // Left to the output's assertion, this would bring down one primary after another.
                let previous = self.previous.replace(block.clone());
                let before = previous.as_ref().map(|previous| previous.key(previous.rows() - 1));
                let keys = before.into_iter().chain((0..block.rows()).map(|row| block.key(row)));
                let ends = [0, block.rows() - 1].map(|row| key::clip(block.key(row)));
                let is_within = *file.info.first <= *ends[0] && *ends[1] <= *file.info.last;
                let starts_well = number > 0 || *file.info.first == *ends[0];
                if !(is_within && starts_well && keys.is_sorted_by(|low, high| low < high)) {
                    return Err(file.corrupt("its rows are out of order"));
                }
                return Ok(Some((block, file.home.forest.disk.is_none() && file.is_hot(number))));
            }
            self.chunk = None;
            self.read_ahead().await?;
            let Some(read) = self.reads.pop_front() else { return Ok(None) };
            self.chunk = Some(read.await?);
        }
    }

    /// If the last block began a file, gives up that file and the next ones unread, for as long as
    /// they `can_pass`.
    pub fn pass(&mut self, can_pass: impl Fn(&File) -> bool) -> &[Arc<File>] {
        let Some(first) = self.fresh.take() else { return &[] };
        let end = first + self.files[first..].iter().take_while(|file| can_pass(file)).count();
        if end > first {
            (self.opened, self.chunk) = (end, None);
            self.unread.clear();
            self.reads.clear();
        }
        &self.files[first..end]
    }

    /// If the last block began a file, that file and all after it. Lets go of those before.
    pub fn rest(&mut self) -> Option<&[Arc<File>]> {
        let (done, rest) = self.files.split_at_mut(self.fresh?);
        done.fill(rest[0].clone());
        Some(rest)
    }

    pub async fn read_ahead(&mut self) -> Result<(), Error> {
        while self.reads.len() <= FAR_CHUNKS_AHEAD {
            let Some(next) = self.unread.front() else {
                let Some(file) = self.files.get(self.opened) else { break };
                let metadata =
                    file.home.persist(|| file.load_metadata(Urgency::Background)).await?;
                self.unread.extend(metadata.index.places(0));
                self.opened += 1;
                continue;
            };
            let is_near = self.files[self.opened - 1].is_on_disk();
            if is_near && self.reads.len() > CHUNKS_AHEAD {
                break;
            }
            let least_bytes = if is_near { 0 } else { SMALLEST_GET_BYTES };
            let limit = u64::from(next.start) + self.chunk_bytes.max(least_bytes);
            let count = self.unread.partition_point(|place| u64::from(place.start) < limit);
            let (position, places) = (self.opened - 1, Vec::from_iter(self.unread.drain(..count)));
            let file = self.files[position].clone();
            let env = file.home.forest.env.clone();
            self.reads.push_back(env.spawn_on(self.pool, async move {
                let blocks =
                    file.home.persist(|| file.read_blocks(&places, Urgency::Background)).await?;
                Ok((position, blocks.into_iter()))
            }));
        }
        Ok(())
    }
}
