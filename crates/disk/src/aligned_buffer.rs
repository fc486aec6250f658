//! Buffers for direct I/O, whose address, file offset and length must be aligned.

use std::ops::Range;

/// Suits every device.
pub(crate) const PAGE_BYTES: usize = 4096;

/// Memory for the aligned range of a file that covers a wanted range.
#[derive(Default)]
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
        Self::reusing(Vec::new(), range, alignment)
    }

    /// As [`Buffer::covering`], in `memory` if that is long enough.
    pub fn reusing(mut memory: Vec<u8>, range: Range<u64>, alignment: usize) -> Self {
        let offset = range.start - range.start % alignment as u64;
        let wanted = (range.start - offset) as usize..(range.end - offset) as usize;
        let length = wanted.end.next_multiple_of(alignment);
        if memory.len() < length + alignment - 1 {
            memory.resize(length + alignment - 1, 0);
        }
        let skip = memory.as_ptr().align_offset(alignment);
        Self { memory, offset, aligned: skip..skip + length, wanted, alignment }
    }

    pub fn aligned(&mut self) -> &mut [u8] {
        &mut self.memory[self.aligned.clone()]
    }

    /// Its memory, and where the wanted range is in that, if it lies within the first `filled` bytes
    /// of the aligned one.
    pub fn into_wanted(self, filled: usize) -> (Vec<u8>, Option<Range<usize>>) {
        let (skip, Range { start, end }) = (self.aligned.start, self.wanted);
        (self.memory, (filled >= end).then_some(skip + start..skip + end))
    }
}
