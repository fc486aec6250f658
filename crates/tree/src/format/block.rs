//! A few kilobytes of rows in key order.
//!
//! ```text
//! row:    written u64, key length u16 (top bit: a tombstone), key, value
//! block:  rows, the start of each u16, their count u16
//! packed: the block in lz4 or as it is, its length u32 (0: as it is), checksum
//! ```
//!
//! Keys are whole, so rows are searched, read backwards and handed out without copying. What they
//! have in common is left to lz4.

use std::hint::select_unpredictable;
use std::ops::Deref;

use bytes::Bytes;
use lz4::block::{CompressionMode, compress_bound, compress_to_buffer, decompress_to_buffer};
use tidemark_protocol::{
    MAX_KEY_BYTES, MAX_VALUE_BYTES, TARGET_MESSAGE_BYTES, Timestamp, compare_keys,
};

use super::checksum::{CHECKSUM_BYTES, append_checksum, append_reseeded, verify_checksum};
use super::index::BlockHandle;
use super::lz4_prefix::decompress_prefix;
use super::sst_meta::SstMeta;
use crate::constants::{BLOCKS_PER_LZ4_TRIAL, LZ4_ACCELERATION, LZ4_ACCELERATION_LOSS_PART};
use crate::error::Problem;

/// A block is closed at this size at the latest, so that every row's start fits 16 bits.
pub const MAX_TARGET_BYTES: usize = 60 << 10;
/// A larger block has one row: only its last may pass the target, and a huge value starts a new block.
pub const MAX_SHARED_BLOCK_BYTES: usize = 3 * MAX_TARGET_BYTES + MAX_KEY_BYTES;
const MAX_BLOCK_BYTES: usize = 2 * MAX_TARGET_BYTES + MAX_KEY_BYTES + MAX_VALUE_BYTES;
const HEADER_BYTES: usize = 10;
const TOMBSTONE: u16 = 1 << 15;
const MALFORMED: Problem = "a block is malformed";

/// A row or a tombstone.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
    pub written: Timestamp,
}

/// A well-formed block with at least one row, in a buffer of type `B`.
#[derive(Clone)]
pub struct Block<B = Bytes> {
    bytes: B,
    /// Where the rows end and the table of their starts begins.
    table: usize,
}

impl Block {
    pub fn copy_of(block: &Block<impl Deref<Target = [u8]>>) -> Self {
        Self { bytes: Bytes::copy_from_slice(&block.bytes), table: block.table }
    }
}

impl<B: Deref<Target = [u8]>> Block<B> {
    pub fn parse(bytes: B) -> Result<Self, Problem> {
        let (rest, count) = bytes.split_last_chunk().ok_or(MALFORMED)?;
        let count = usize::from(u16::from_le_bytes(*count));
        let table = rest.len().checked_sub(2 * count).filter(|_| count > 0).ok_or(MALFORMED)?;
        let (block, mut end) = (Block { bytes: &*bytes, table }, table);
        for row in (0..count).rev() {
            let start = block.start(row);
            let row_bytes = end.checked_sub(start + HEADER_BYTES).ok_or(MALFORMED)?;
            let key_bytes = block.key_bytes(start);
            let value_bytes = row_bytes.checked_sub(key_bytes).ok_or(MALFORMED)?;
            if key_bytes > MAX_KEY_BYTES || value_bytes > MAX_VALUE_BYTES {
                return Err(MALFORMED);
            }
            end = start;
        }
        Ok(Self { bytes, table })
    }

    /// The same block in another kind of buffer.
    pub fn convert<C: From<B>>(self) -> Block<C> {
        Block { bytes: self.bytes.into(), table: self.table }
    }

    /// A block of its first row, with an empty value.
    pub fn without_value(&self) -> Block {
        let table = HEADER_BYTES + self.key(0).len();
        let row = &self.bytes[self.start(0)..][..table];
        Block { bytes: [row, &0_u16.to_le_bytes(), &1_u16.to_le_bytes()].concat().into(), table }
    }

    /// What its keys and values are slices of.
    pub fn bytes(&self) -> &B {
        &self.bytes
    }

    pub fn size_bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    #[inline]
    pub fn rows(&self) -> usize {
        (self.bytes.len() - self.table) / 2 - 1
    }

    #[inline]
    pub fn key(&self, row: usize) -> &[u8] {
        let block = self.borrowed();
        let start = block.start(row);
        &block.bytes[start + HEADER_BYTES..][..block.key_bytes(start)]
    }

    #[inline]
    pub fn entry(&self, row: usize) -> Entry<'_> {
        let block = self.borrowed();
        let end = if row + 1 < block.rows() { block.start(row + 1) } else { self.table };
        let (header, rest) = block.bytes[block.start(row)..end]
            .split_first_chunk::<HEADER_BYTES>()
            .expect("the block was checked");
        let [written @ .., low, high] = *header;
        let length = u16::from_le_bytes([low, high]);
        let (key, value) = rest.split_at(usize::from(length & !TOMBSTONE));
        let value = (length & TOMBSTONE == 0).then_some(value);
        Entry { key, value, written: Timestamp(u64::from_le_bytes(written)) }
    }

    /// How many rows have a lower key.
    pub fn rows_below(&self, key: &[u8]) -> usize {
        let block = self.borrowed();
        let (mut low, mut high) = (0, block.rows());
        while low < high {
            let middle = low.midpoint(high);
            let is_below = compare_keys(block.key(middle), key).is_lt();
            (low, high) = select_unpredictable(is_below, (middle + 1, high), (low, middle));
        }
        low
    }

    pub fn find(&self, key: &[u8]) -> Option<Entry<'_>> {
        let row = self.rows_below(key);
        (row < self.rows()).then(|| self.entry(row)).filter(|entry| entry.key == key)
    }

    /// Spares each access the way through its kind of buffer.
    #[inline]
    fn borrowed(&self) -> Block<&[u8]> {
        Block { bytes: &self.bytes, table: self.table }
    }

    #[inline]
    fn start(&self, row: usize) -> usize {
        self.u16_at(self.table + 2 * row).into()
    }

    #[inline]
    fn key_bytes(&self, start: usize) -> usize {
        (self.u16_at(start + HEADER_BYTES - 2) & !TOMBSTONE).into()
    }

    #[inline]
    fn u16_at(&self, position: usize) -> u16 {
        u16::from_le_bytes([self.bytes[position], self.bytes[position + 1]])
    }
}

/// A block as it is in a file, with its checksum checked.
#[derive(Clone)]
pub struct PackedBlock {
    checksummed: Bytes,
    seed: u32,
}

impl PackedBlock {
    pub fn check(checksummed: Bytes, seed: u32) -> Result<Self, Problem> {
        verify_checksum(&checksummed, seed)?;
        Ok(Self { checksummed, seed })
    }

    /// The block at `handle`, out of `bytes`, which begin at `start` in its file and include it.
    pub fn cut(
        meta: &SstMeta,
        handle: BlockHandle,
        bytes: &Bytes,
        start: u32,
    ) -> Result<Self, Problem> {
        let checksummed =
            bytes.slice((handle.start - start) as usize..(handle.end - start) as usize);
        Self::check(checksummed, meta.id().seed(handle.start))
    }

    /// The same, in an allocation of its own. A cut one keeps all the bytes that it was cut from.
    pub fn copied(&self) -> Self {
        Self { checksummed: Bytes::copy_from_slice(&self.checksummed), seed: self.seed }
    }

    /// Appends it to another file, where its checksum has `seed`.
    pub fn append(&self, out: &mut Vec<u8>, seed: u32) {
        make_room(out, self.checksummed.len());
        append_reseeded(out, &self.checksummed, [self.seed, seed]);
    }

    pub fn payload(&self) -> Result<Payload<'_>, Problem> {
        Payload::of(&self.checksummed[..self.checksummed.len() - CHECKSUM_BYTES])
    }

    /// A block of its first row with an empty value, which is all that a merge needs to know of a
    /// block that has no other.
    pub fn unpack_first_key(&self) -> Result<Block, Problem> {
        let payload = self.payload()?;
        let header = payload.first_bytes(HEADER_BYTES)?;
        let key_bytes = Block { bytes: header, table: 0 }.key_bytes(0);
        let mut bytes = payload.first_bytes(HEADER_BYTES + key_bytes)?;
        bytes.extend([0, 1].into_iter().flat_map(u16::to_le_bytes));
        Block::parse(bytes.into())
    }

    /// What [`PackedBlock::unpack`] allocates.
    pub fn unpacked_bytes(&self) -> u64 {
        self.payload().map_or(0, |payload| payload.unpacked_bytes() as u64)
    }

    /// What a read of it allocates. A huge row is unpacked, and then copied whole to the reply.
    pub fn read_bytes(&self) -> u64 {
        let bytes = self.unpacked_bytes();
        if bytes > TARGET_MESSAGE_BYTES as u64 { 2 * bytes } else { bytes }
    }

    /// Always copies, so that a cached block never keeps a larger buffer alive.
    pub fn unpack(&self) -> Result<Block, Problem> {
        self.unpack_in(vec![0; self.unpacked_bytes() as usize])
    }

    /// The same in the memory of `bytes`, whatever they are.
    pub fn unpack_in(&self, mut bytes: Vec<u8>) -> Result<Block, Problem> {
        let payload = self.payload()?;
        bytes.reserve_exact(payload.unpacked_bytes().saturating_sub(bytes.len()));
        bytes.resize(payload.unpacked_bytes(), 0);
        payload.unpack_into(&mut bytes)?;
        Block::parse(bytes.into())
    }
}

/// What a packed block holds: the block in lz4, or as it is.
#[derive(Clone, Copy)]
pub struct Payload<'a> {
    bytes: &'a [u8],
    /// 0 if it is not compressed.
    length: usize,
}

impl<'a> Payload<'a> {
    /// Of a block as it is in a file.
    pub fn check(checksummed: &'a [u8], seed: u32) -> Result<Self, Problem> {
        Self::of(verify_checksum(checksummed, seed)?)
    }

    fn of(packed: &'a [u8]) -> Result<Self, Problem> {
        let (bytes, length) = packed.split_last_chunk().ok_or(MALFORMED)?;
        let length = u32::from_le_bytes(*length) as usize;
        (length <= MAX_BLOCK_BYTES).then_some(Self { bytes, length }).ok_or(MALFORMED)
    }

    pub fn unpacked_bytes(self) -> usize {
        if self.length == 0 { self.bytes.len() } else { self.length }
    }

    fn first_bytes(self, len: usize) -> Result<Vec<u8>, Problem> {
        match self.length {
            0 => self.bytes.get(..len).map(Vec::from).ok_or(MALFORMED),
            _ => decompress_prefix(self.bytes, len).ok_or(MALFORMED),
        }
    }

    /// `block` has [`Payload::unpacked_bytes`].
    pub fn unpack_into(self, block: &mut [u8]) -> Result<(), Problem> {
        if self.length == 0 {
            block.copy_from_slice(self.bytes);
            return Ok(());
        }
        let written = decompress_to_buffer(self.bytes, Some(self.length as i32), block);
        written.is_ok_and(|written| written == self.length).then_some(()).ok_or(MALFORMED)
    }
}

/// Grows a file's buffer for `len` more bytes. A huge last row must not double it.
fn make_room(out: &mut Vec<u8>, len: usize) {
    if out.capacity() - out.len() < len {
        out.reserve_exact(len + out.len() / 8);
    }
}

/// Builds one block after another in the same buffers.
#[derive(Default)]
pub struct BlockBuilder {
    rows: Vec<u8>,
    starts: Vec<u16>,
    compressed: Vec<u8>,
    blocks: u32,
    /// The packed sizes of the blocks that were tried both ways: thoroughly, and accelerated.
    tried_bytes: [usize; 2],
}

impl BlockBuilder {
    #[inline]
    pub fn push(&mut self, entry: Entry<'_>) {
        self.starts.push(u16::try_from(self.rows.len()).expect("a full block was not closed"));
        let length = entry.key.len() as u16 | if entry.value.is_none() { TOMBSTONE } else { 0 };
        let header = u128::from(length) << u64::BITS | u128::from(entry.written.0);
        self.rows.extend_from_slice(&header.to_le_bytes()[..HEADER_BYTES]);
        self.rows.extend_from_slice(entry.key);
        let value = entry.value.unwrap_or_default();
        if value.len() > MAX_TARGET_BYTES {
            // With its table, or that would double the buffer.
            self.rows.reserve_exact(value.len() + 2 * size_of::<u16>());
        }
        self.rows.extend_from_slice(value);
    }

    pub fn size_bytes(&self) -> usize {
        self.rows.len()
    }

    pub fn rows(&self) -> usize {
        self.starts.len()
    }

    /// Appends the packed block to `out` and starts the next. Returns the block too, if `keep`.
    pub fn finish(&mut self, out: &mut Vec<u8>, seed: u32, keep: bool) -> Option<Block> {
        let (table, count) = (self.rows.len(), self.starts.len() as u16);
        self.rows.extend(self.starts.drain(..).chain([count]).flat_map(u16::to_le_bytes));
        let compressed_bytes = self.compress();
        let (payload, length) = if compressed_bytes < self.rows.len() - self.rows.len() / 8 {
            (&self.compressed[..compressed_bytes], self.rows.len() as u32)
        } else {
            (&self.rows[..], 0)
        };
        let start = out.len();
        make_room(out, payload.len() + size_of_val(&length) + CHECKSUM_BYTES);
        out.extend_from_slice(payload);
        out.extend_from_slice(&length.to_le_bytes());
        append_checksum(out, start, seed);
        let block = keep.then(|| Block { bytes: Bytes::copy_from_slice(&self.rows), table });
        self.rows.clear();
        block
    }

    /// Accelerated lz4 looks for fewer matches. That nearly halves its time on values with random
    /// stretches, and would cost text an eighth of its space. So it is used where trials show no loss.
    fn compress(&mut self) -> usize {
        let room = compress_bound(self.rows.len()).expect("a block is a few megabytes at most");
        self.compressed.resize(room.max(self.compressed.len()), 0);
        let mut compress = |acceleration| {
            let mode = Some(CompressionMode::FAST(acceleration));
            compress_to_buffer(&self.rows, mode, false, &mut self.compressed)
                .expect("there is room for the worst case")
        };
        let [thorough_bytes, fast_bytes] = &mut self.tried_bytes;
        self.blocks += 1;
        // A larger block is one huge row, which is too dear to pack twice.
        if self.blocks % BLOCKS_PER_LZ4_TRIAL == 1 && room <= 2 * MAX_TARGET_BYTES {
            *fast_bytes += compress(LZ4_ACCELERATION);
            let size_bytes = compress(1);
            *thorough_bytes += size_bytes;
            return size_bytes;
        }
        let loses = *fast_bytes >= *thorough_bytes + *thorough_bytes / LZ4_ACCELERATION_LOSS_PART;
        compress(if loses { 1 } else { LZ4_ACCELERATION })
    }
}
