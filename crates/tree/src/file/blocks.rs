//! A file's blocks: those in memory, and how the others get there.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use tidemark_env::yield_now;

use super::File;
use crate::Error;
use crate::forest::{Allowance, Counter, Loan, Purpose, SMALL_BYTES, Urgency};
use crate::format::{Block, Metadata, Packed, Place};

/// What one GET for several misses may span, and the part of memory that all of those may take.
const MAX_SPAN_BYTES: u64 = 1 << 20;
const SPANS_PART: u64 = 16;
/// Keeping a block costs about as much as reading it from disk again, and most are not read again.
/// So few are kept, and a hot one soon has its turn.
const DISK_READS_PER_KEPT_BLOCK: u64 = 8;

impl File {
    /// A block, if it is in memory.
    pub fn block(&self, number: u32) -> Option<Block> {
        // Most blocks never have been, which the bit shows without a visit to the shared cache.
        let bits = self.cached.get().map(|it| it[(number / u64::BITS) as usize].load(Relaxed));
        let has_been = bits.is_some_and(|bits| (bits >> (number % u64::BITS)) & 1 == 1);
        let block = has_been.then(|| self.home.forest.memory.blocks.get(&(self.serial, number)));
        let block = block.flatten();
        self.home.count(if block.is_some() { Counter::CacheHits } else { Counter::CacheMisses }, 1);
        block
    }

    /// Whether a block is in memory. Asking does not keep it there.
    pub fn is_hot(&self, number: u32) -> bool {
        self.home.forest.memory.blocks.contains_key(&(self.serial, number))
    }

    pub fn keep_block(&self, number: u32, block: Block) {
        let cached = self.cached.get().expect("blocks are found through metadata");
        cached[(number / u64::BITS) as usize].fetch_or(1 << (number % u64::BITS), Relaxed);
        self.home.forest.memory.blocks.insert((self.serial, number), block);
    }

    /// Brings a block into memory, for a read. It comes with the loan that counts it.
    pub async fn load_block(
        self: &Arc<Self>,
        place: Place,
        allowance: Allowance<'_>,
    ) -> Result<(Block, Loan), Error> {
        // Enough for it packed and unpacked, unless it compresses.
        let packed_bytes = u64::from(place.end - place.start);
        let loan = allowance.borrow(2 * packed_bytes).await?;
        let parse = |sealed| Packed::check(sealed, self.info.id().seed(place.start));
        let (packed, keeps) = match self.read_disk(place.range(), parse).await {
            Some(packed) => {
                let reads = self.disk_reads.fetch_add(1, Relaxed);
                let keeps = reads.is_multiple_of(DISK_READS_PER_KEPT_BLOCK);
                if keeps {
                    self.home.standing.note_reads(DISK_READS_PER_KEPT_BLOCK);
                }
                (packed, keeps)
            }
            None => {
                let packed = self.miss(place, loan.clone()).await?;
                let is_cached = packed.unpacked_bytes() <= SMALL_BYTES;
                (packed, !is_cached)
            }
        };
        let loan = match packed.unpacked_bytes() {
            bytes if bytes <= loan.bytes() => loan,
            bytes => allowance.borrow(packed_bytes + bytes).await?,
        };
        let block = packed.unpack().map_err(|problem| self.corrupt(problem))?;
        if keeps {
            self.keep_block(place.number, block.clone());
        }
        Ok((block, loan))
    }

    async fn miss(self: &Arc<Self>, place: Place, loan: Loan) -> Result<Packed, Error> {
        self.home.standing.note_reads(1);
        let (waiter, packed) = oneshot::channel();
        if self.block_loads.lock().want(place, waiter, loan) {
            self.home.forest.env.detach(self.clone().stand_in_line());
        }
        packed.await.unwrap_or_else(|_| Err(Error::Unavailable("the node is stopping".into())))
    }

    /// The block at `place`, out of `bytes`, which begin at `start`.
    pub fn cut_block(&self, place: Place, bytes: &Bytes, start: u32) -> Result<Block, Error> {
        let block = Packed::cut(&self.info, place, bytes, start).and_then(|it| it.unpack());
        block.map_err(|problem| self.corrupt(problem))
    }

    /// Holds the file's place in the line for GETs, for as long as reads want blocks of it.
    async fn stand_in_line(self: Arc<Self>) {
        let forest = &self.home.forest;
        loop {
            let turn = self.turn(Urgency::Read).await;
            let room_bytes = forest.config.memory_bytes / SPANS_PART;
            let span_bytes =
                room_bytes.saturating_sub(forest.span_bytes.value()).min(MAX_SPAN_BYTES);
            let (places, wants_more) = self.block_loads.lock().take_turn(span_bytes as u32);
            if let Some((first, last)) = places.first().zip(places.last()) {
                let span = forest.span_bytes.add((last.end - first.start).into());
                let fetch = self.clone().fetch_blocks(places, turn);
                forest.env.detach(fetch.map(|()| drop(span)));
            } else if turn.is_ok() {
                forest.gets.refund();
            }
            if !wants_more {
                return;
            }
        }
    }

    /// A task of its own, so that a read that gives up harms nobody.
    async fn fetch_blocks(self: Arc<Self>, places: Vec<Place>, turn: Result<(), Error>) {
        let (start, end) = (places[0].start, places[places.len() - 1].end);
        let _buffer = self.home.forest.memory.charge(Purpose::Buffers, (end - start).into());
        let bytes = match turn {
            Ok(()) => self.read_storage(start.into()..end.into(), Urgency::Read, Ok).await,
            Err(error) => Err(error),
        };
        self.answer(places, start, &bytes);
    }

    /// Gives reads the blocks that they wait for, out of `bytes`, which begin at `start`. Small ones
    /// are cached even if their reads have given up. To unpack a large one takes a read's loan.
    pub(super) fn answer(&self, places: Vec<Place>, start: u32, bytes: &Result<Bytes, Error>) {
        for place in places {
            let cut = |bytes| Packed::cut(&self.info, place, &bytes, start);
            let packed = bytes.clone().and_then(|it| cut(it).map_err(|why| self.corrupt(why)));
            let small = packed.iter().filter(|packed| packed.unpacked_bytes() <= SMALL_BYTES);
            small.flat_map(Packed::unpack).for_each(|block| self.keep_block(place.number, block));
            self.block_loads.lock().answer(place, &packed);
        }
    }

    /// Brings its metadata and all its blocks into memory, with one request.
    pub async fn load_all_blocks(self: &Arc<Self>) -> Result<(), Error> {
        let _buffer = self.home.forest.memory.charge(Purpose::Buffers, self.info.size_bytes());
        let parse = |all: Bytes| Ok((Metadata::of_file(&self.info, &all)?, all));
        let (metadata, bytes) = self.read_whole(Urgency::Background, parse).await?;
        let places: Vec<_> = metadata.index.places(0).collect();
        self.keep_metadata(metadata);
        for place in places {
            self.keep_block(place.number, self.cut_block(place, &bytes, 0)?);
            yield_now().await;
        }
        Ok(())
    }

    /// Reads adjacent blocks in one request, past the memory cache.
    pub async fn read_blocks(
        self: &Arc<Self>,
        places: &[Place],
        urgency: Urgency,
    ) -> Result<Vec<(u32, Packed)>, Error> {
        let (start, end) = (places[0].start, places[places.len() - 1].end);
        let parse = |bytes: Bytes| {
            let check =
                |place: &Place| Ok((place.number, Packed::cut(&self.info, *place, &bytes, start)?));
            places.iter().map(check).collect()
        };
        self.read(start.into()..end.into(), urgency, parse).await
    }

    pub(super) fn forget_blocks(&mut self) {
        if let Some(cached) = self.cached.take() {
            self.home.forest.janitor.forget(self.serial, cached);
        }
    }
}
