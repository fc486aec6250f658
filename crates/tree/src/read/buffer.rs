//! Buffers for blocks and pages. Each thread reuses its own, last in first out, so they are in the
//! processor's cache and need not be zeroed.

use std::cell::RefCell;
use std::ops::Deref;

use bytes::Bytes;
use tidemark_env::prefetch;

use crate::constants::{MAX_PREFETCHED_BLOCK_BYTES, SPARE_BUFFER_BYTES, SPARE_BUFFERS};
use crate::error::Problem;
use crate::format::{Block, Payload};

thread_local! {
    static SPARE: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// It goes back to its thread's spare ones when it is dropped.
#[derive(Default)]
pub struct Buffer(pub Vec<u8>);

impl Buffer {
    /// With whatever its last user left in it.
    pub fn take() -> Self {
        let new = || Vec::with_capacity(SPARE_BUFFER_BYTES);
        Self(SPARE.with_borrow_mut(Vec::pop).unwrap_or_else(new))
    }

    fn take_at_least(size_bytes: usize) -> Self {
        let mut buffer = Self::take();
        buffer.0.resize(size_bytes.max(buffer.0.len()), 0);
        buffer
    }

    pub fn take_empty() -> Self {
        let mut buffer = Self::take();
        buffer.0.clear();
        buffer
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if self.0.capacity() == SPARE_BUFFER_BYTES {
            _ = SPARE.try_with(|spare| {
                let mut spare = spare.borrow_mut();
                if spare.len() < SPARE_BUFFERS {
                    spare.push(std::mem::take(&mut self.0));
                }
            });
        }
    }
}

/// The bytes of a block that a lookup holds.
pub enum BlockBytes {
    /// Perhaps with the block cache.
    Shared(Bytes),
    /// The first so many bytes.
    Own(Buffer, usize),
}

pub type HeldBlock = Block<BlockBytes>;

impl BlockBytes {
    pub fn shared(&self) -> Option<&Bytes> {
        let Self::Shared(bytes) = self else { return None };
        Some(bytes)
    }
}

impl Deref for BlockBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Shared(bytes) => bytes,
            Self::Own(buffer, len) => &buffer.0[..*len],
        }
    }
}

impl From<Bytes> for BlockBytes {
    fn from(bytes: Bytes) -> Self {
        Self::Shared(bytes)
    }
}

impl AsRef<[u8]> for BlockBytes {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

/// For several lookups to share. Its buffer becomes a spare one again after the last.
impl From<BlockBytes> for Bytes {
    fn from(bytes: BlockBytes) -> Self {
        Self::from_owner(bytes)
    }
}

/// Takes a block from the block cache. Each step of a search in it would wait for memory, so a usual one is prefetched whole.
pub fn hold(block: Block) -> HeldBlock {
    if block.bytes().len() <= MAX_PREFETCHED_BLOCK_BYTES {
        prefetch(&block.bytes()[..]);
    }
    block.convert()
}

/// Unpacks a small block into a spare buffer.
pub fn unpack(payload: Payload<'_>) -> Result<HeldBlock, Problem> {
    let size_bytes = payload.unpacked_bytes();
    let mut buffer = Buffer::take_at_least(size_bytes);
    payload.unpack_into(&mut buffer.0[..size_bytes])?;
    Block::parse(BlockBytes::Own(buffer, size_bytes))
}
