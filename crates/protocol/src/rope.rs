//! A byte string in pieces, in which a node builds its answers.
//!
//! Small writes fill buffers that each thread reuses, and a large value joins without a copy. So a
//! long answer is never reallocated, and goes to its socket in a vectored write.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, BufMut, Bytes};

/// Room for a usual tick's answers.
const BUFFER_BYTES: usize = 16 << 10;
/// How many a thread keeps. Each read that waits for the disk may hold one.
const SPARE_BUFFERS: usize = 32;

thread_local! {
    static SPARE: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// It is written at its end, and read from its front as a [`Buf`].
#[derive(Default)]
pub struct Rope {
    /// None is empty.
    pieces: VecDeque<Bytes>,
    pieces_bytes: usize,
    /// The unused room in the buffers that have become pieces.
    slack_bytes: usize,
    /// What follows the pieces.
    end: Buffer,
}

/// It goes back to its thread's spare ones when it is dropped.
#[derive(Default)]
struct Buffer(Vec<u8>);

impl Buffer {
    fn with_room(len: usize) -> Self {
        let spare = (len <= BUFFER_BYTES).then(|| SPARE.with_borrow_mut(Vec::pop)).flatten();
        Self(spare.unwrap_or_else(|| Vec::with_capacity(len.max(BUFFER_BYTES))))
    }

    #[inline]
    fn room_bytes(&self) -> usize {
        self.0.capacity() - self.0.len()
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Buffer {
    #[inline]
    fn drop(&mut self) {
        if self.0.capacity() == BUFFER_BYTES {
            self.0.clear();
            _ = SPARE.try_with(|spare| {
                let mut spare = spare.borrow_mut();
                if spare.len() < SPARE_BUFFERS {
                    spare.push(std::mem::take(&mut self.0));
                }
            });
        }
    }
}

impl Rope {
    /// The buffer at its end, with room to append `len` bytes.
    #[inline]
    pub fn end_with_room(&mut self, len: usize) -> &mut Vec<u8> {
        if self.end.room_bytes() < len {
            self.seal();
            if self.end.room_bytes() < len {
                self.end = Buffer::with_room(len);
            }
        }
        &mut self.end.0
    }

    /// Appends `piece` without a copy.
    pub fn share(&mut self, piece: Bytes) {
        self.seal();
        self.push(piece);
    }

    /// Appends `later`. Only what fits the buffer at the end is copied.
    pub fn append(&mut self, later: Self) {
        self.slack_bytes += later.slack_bytes;
        later.pieces.into_iter().for_each(|piece| self.share(piece));
        if self.end.room_bytes() >= later.end.0.len() {
            self.end.0.extend_from_slice(&later.end.0);
        } else {
            self.seal();
            self.end = later.end;
        }
    }

    /// All of it, if it is in one small buffer.
    pub fn as_small(&self) -> Option<&[u8]> {
        (self.pieces.is_empty() && self.end.0.len() <= BUFFER_BYTES).then_some(&self.end.0)
    }

    /// A copy of all of it.
    pub fn to_vec(&self) -> Vec<u8> {
        let mut whole = Vec::with_capacity(self.remaining());
        self.pieces.iter().for_each(|piece| whole.extend_from_slice(piece));
        whole.extend_from_slice(&self.end.0);
        whole
    }

    /// The memory that it takes. A shared piece counts with its length.
    pub fn capacity_bytes(&self) -> usize {
        self.pieces_bytes + self.slack_bytes + self.end.0.capacity()
    }

    /// For one that may have to wait: gives back its last buffer, if it uses little of that.
    pub fn compact(&mut self) {
        if self.end.room_bytes() > self.end.0.len() {
            self.end = Buffer(self.end.0.clone());
        }
    }

    /// Makes a piece of what is at the end. A buffer that is mostly empty stays for what follows.
    fn seal(&mut self) {
        if self.end.room_bytes() >= self.end.0.len() {
            self.push(Bytes::copy_from_slice(&self.end.0));
            self.end.0.clear();
        } else {
            let full = std::mem::take(&mut self.end);
            self.slack_bytes += full.room_bytes();
            self.push(Bytes::from_owner(full));
        }
    }

    fn push(&mut self, piece: Bytes) {
        if !piece.is_empty() {
            self.pieces_bytes += piece.len();
            self.pieces.push_back(piece);
        }
    }
}

impl Buf for Rope {
    #[inline]
    fn remaining(&self) -> usize {
        self.pieces_bytes + self.end.0.len()
    }

    fn chunk(&self) -> &[u8] {
        self.pieces.front().map_or(&self.end.0, |piece| piece)
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let end = Some(&self.end.0[..]).filter(|end| !end.is_empty());
        let chunks = self.pieces.iter().map(|piece| &piece[..]).chain(end);
        let mut count = 0;
        for (slice, chunk) in slices.iter_mut().zip(chunks) {
            (*slice, count) = (IoSlice::new(chunk), count + 1);
        }
        count
    }

    fn advance(&mut self, mut len: usize) {
        if len == self.remaining() {
            return *self = Self::default();
        }
        self.seal();
        self.pieces_bytes -= len;
        while len >= self.pieces[0].len() {
            len -= self.pieces[0].len();
            self.pieces.pop_front();
        }
        self.pieces[0].advance(len);
    }
}

impl From<Bytes> for Rope {
    fn from(bytes: Bytes) -> Self {
        let mut rope = Self::default();
        rope.push(bytes);
        rope
    }
}

/// Each piece is freed once it has been copied.
impl From<Rope> for Vec<u8> {
    fn from(rope: Rope) -> Self {
        let mut whole = Self::with_capacity(rope.remaining());
        rope.pieces.into_iter().for_each(|piece| whole.put(piece));
        whole.put_slice(&rope.end.0);
        whole
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn reads_give_back_what_was_written_however_both_are_cut(
            parts in prop::collection::vec(
                prop::collection::vec((0..3u8, prop_oneof![0..40usize, 0..40_000usize]), 0..5),
                0..5,
            ),
            step in 500..50_000usize,
        ) {
            let (mut all, mut written) = (Rope::default(), Vec::new());
            for writes in parts {
                let mut part = Rope::default();
                for (kind, len) in writes {
                    let bytes = Vec::from_iter((written.len()..).take(len).map(|at| (at % 251) as u8));
                    written.extend_from_slice(&bytes);
                    match kind {
                        0 => part.share(bytes.into()),
                        _ => part.end_with_room(len).extend_from_slice(&bytes),
                    }
                    if kind == 1 {
                        part.compact();
                    }
                }
                all.append(part);
            }
            prop_assert!(all.to_vec() == written);
            let mut read = Vec::new();
            while all.remaining() > written.len() / 3 {
                prop_assert!(all.capacity_bytes() >= all.remaining());
                let mut slices = [IoSlice::new(&[]); 3];
                let count = all.chunks_vectored(&mut slices);
                let before = read.len();
                read.extend(slices[..count].iter().flat_map(|slice| slice.iter()).take(step));
                all.advance(read.len() - before);
            }
            read.extend(Vec::from(all));
            prop_assert!(read == written);
        }
    }

    #[test]
    fn a_shared_piece_is_not_copied_when_ropes_are_joined() {
        let (value, mut first, mut second) =
            (Bytes::from(vec![7; 50_000]), Rope::default(), Rope::default());
        first.end_with_room(1).push(1);
        second.end_with_room(1).push(2);
        second.share(value.clone());
        first.append(second);
        first.advance(2);
        assert_eq!(first.chunk().as_ptr_range(), value.as_ptr_range());
    }
}
