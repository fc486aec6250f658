use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_env::{Pool, Spawned};

use crate::Error;
use crate::file::{File, Urgency};
use crate::format::{Block, Packed, Place};
use crate::version::Run;

/// How many chunks are on their way while one is merged.
const CHUNKS_AHEAD: usize = 2;

type Chunk = (Arc<File>, std::vec::IntoIter<(u32, Packed)>);

/// A run's blocks in order, read ahead in large chunks and past the memory cache.
pub struct Input {
    files: std::vec::IntoIter<Arc<File>>,
    /// The blocks of the last file opened that have not been asked for yet.
    unread: Option<(Arc<File>, VecDeque<Place>)>,
    reads: VecDeque<Spawned<Result<Chunk, Error>>>,
    chunk: Option<Chunk>,
    chunk_bytes: u64,
    pool: Pool,
    /// The block that was given out last.
    previous: Option<Block>,
}

impl Input {
    pub fn new(run: &Run, wanted: impl Fn(&File) -> bool, chunk_bytes: u64, pool: Pool) -> Self {
        let files: Vec<_> = run.files.iter().filter(|file| wanted(file)).cloned().collect();
        let files = files.into_iter();
        Self {
            files,
            unread: None,
            reads: VecDeque::new(),
            chunk: None,
            chunk_bytes,
            pool,
            previous: None,
        }
    }

    /// The next block, and whether reads have it in memory where nothing else is near at hand.
    pub async fn next(&mut self) -> Result<Option<(Block, bool)>, Error> {
        loop {
            if let Some((file, blocks)) = &mut self.chunk
                && let Some((number, packed)) = blocks.next()
            {
                let block = packed.unpack().map_err(|problem| file.damaged(problem))?;
                // Left to the output's assertion, this would bring down one holder after another.
                let previous = self.previous.replace(block.clone());
                let before = previous.as_ref().map(|previous| previous.key(previous.rows() - 1));
                let keys = before.into_iter().chain((0..block.rows()).map(|row| block.key(row)));
                if !keys.is_sorted_by(|low, high| low < high) {
                    return Err(file.damaged("its rows are out of order"));
                }
                return Ok(Some((block, file.home.forest.disk.is_none() && file.is_hot(number))));
            }
            self.chunk = None;
            self.read_ahead().await?;
            let Some(read) = self.reads.pop_front() else { return Ok(None) };
            self.chunk = Some(read.await?);
        }
    }

    pub async fn read_ahead(&mut self) -> Result<(), Error> {
        while self.reads.len() <= CHUNKS_AHEAD {
            let Some((file, unread)) = self.unread.as_mut().filter(|(_, left)| !left.is_empty())
            else {
                let Some(file) = self.files.next() else { break };
                let metadata =
                    file.home.persist(|| file.load_metadata(Urgency::Background)).await?;
                self.unread = Some((file, metadata.index.places(0).collect()));
                continue;
            };
            let limit = u64::from(unread[0].start) + self.chunk_bytes;
            let count = unread.partition_point(|place| u64::from(place.start) < limit);
            let (file, places) = (file.clone(), unread.drain(..count).collect::<Vec<_>>());
            let env = file.home.forest.env.clone();
            self.reads.push_back(env.spawn_on(self.pool, async move {
                let blocks =
                    file.home.persist(|| file.read_blocks(&places, Urgency::Background)).await?;
                Ok((file, blocks.into_iter()))
            }));
        }
        Ok(())
    }
}
