//! Buffers for direct I/O, whose address, file offset and length must be aligned.

use std::ops::Range;

use bytes::Bytes;

/// Suits every device.
pub(crate) const PAGE_BYTES: usize = 4096;

/// Memory for the aligned range of a file that covers a wanted range.
pub(crate) struct Buffer {
    memory: Vec<u8>,
    /// Where the aligned range starts in the file.
    pub offset: u64,
    /// Where the aligned range is in `memory`.
    aligned: Range<usize>,
    /// Where the wanted range is in the aligned one.
    wanted: Range<usize>,
    pub alignment: usize,
}

impl Buffer {
    pub fn covering(range: Range<u64>, alignment: usize) -> Self {
        let offset = range.start - range.start % alignment as u64;
        let wanted = (range.start - offset) as usize..(range.end - offset) as usize;
        let length = wanted.end.next_multiple_of(alignment);
        let memory = vec![0; length + alignment - 1];
        let skip = memory.as_ptr().align_offset(alignment);
        Self { memory, offset, aligned: skip..skip + length, wanted, alignment }
    }

    pub fn aligned(&mut self) -> &mut [u8] {
        &mut self.memory[self.aligned.clone()]
    }

    /// The wanted range, if it lies within the first `filled` bytes of the aligned one.
    pub fn into_wanted(self, filled: usize) -> Option<Bytes> {
        let (skip, Range { start, end }) = (self.aligned.start, self.wanted);
        (filled >= end).then(|| Bytes::from(self.memory).slice(skip + start..skip + end))
    }
}
