//! What a parked lookup waits for, and what it is then given.

use super::buffer::HeldBlock;
use crate::constants::{MAX_READ_AHEAD_BYTES, SMALL_READ_BYTES};
use crate::format::{Block, BlockHandle, PackedBlock};
use crate::resources::Loan;
use crate::sst::TableFile;

pub enum Load<'a> {
    /// The index and filters of the first. Those of the others are likely to be needed next.
    Indexes(Vec<&'a TableFile>),
    /// One block, from the disk cache or from object storage.
    Block(&'a TableFile, BlockHandle),
    /// Adjacent blocks, for a scan.
    Blocks(&'a TableFile, Vec<BlockHandle>),
    /// The same, with the loan that counts them.
    LentBlocks(&'a TableFile, Vec<BlockHandle>, Loan),
    /// A loan for a large block that is in the block cache, which may evict it while it is in use.
    Cached(Block),
    /// A large block that was read ahead.
    Unpack(&'a TableFile, PackedBlock),
    /// A loan for a page, or for the copy of a row, of this size.
    Room(u64),
}

impl Load<'_> {
    pub fn reads_a_file(&self) -> bool {
        !matches!(self, Self::Cached(_) | Self::Unpack(..) | Self::Room(_))
    }

    /// Whether it is one row that is larger than any read-ahead.
    pub fn is_huge(&self) -> bool {
        matches!(self, Self::Block(_, handle) if handle.end - handle.start > MAX_READ_AHEAD_BYTES)
    }
}

pub enum Delivery {
    /// What the lookup needs is in its table or in the row cache now.
    Nothing,
    Block(HeldBlock, Loan),
    /// In their order in the file.
    Blocks(Vec<PackedBlock>, Loan),
    Room(Loan),
}

/// Who waits for a load: a lookup, and one of its iterators if it is a range.
#[derive(Clone, Copy)]
pub struct Waiter {
    pub lookup: u32,
    pub iter: u32,
}

impl Load<'_> {
    /// For a large block in the disk cache, a guess at its unpacked size. One from object storage is not
    /// read in vain even if its reply is full, since it enters the block cache.
    pub fn large_row_bytes(&self) -> Option<usize> {
        let Self::Block(file, handle) = self else { return None };
        let size_bytes = 2 * u64::from(handle.end - handle.start);
        (size_bytes > SMALL_READ_BYTES && file.sst.has_on_disk(handle.range()))
            .then_some(size_bytes as usize)
    }
}
