//! Follows the frames that an HTTP/2 connection receives, to bound what the library keeps of them.
//!
//! `h2` copies nothing. A queued DATA frame and an entry of HPACK's table are both slices, and each
//! keeps the whole buffer that it was read into, however small it is. Neither flow control nor the
//! table's size counts that, and the library does not tell it.

use crate::constants::MIN_HTTP2_BUFFER_BYTES;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// The length in three bytes, the type, the flags, and the stream in four.
const HEADER_BYTES: usize = 9;
/// A HEADERS frame's length of padding, its priority, and the first byte of its block.
const PEEKED_BYTES: usize = 7;

// Frame types and flags, from RFC 9113, section 6.
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
const CONTINUATION: u8 = 9;
const ACK: u8 = 0x1;
const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;
/// HPACK's update of the table's size to zero, from RFC 7541, section 6.3.
const EMPTY_TABLE: u8 = 0x20;

#[derive(Default)]
pub(crate) struct Http2Frames {
    preface_bytes: usize,
    is_http1: bool,
    /// What has come of the next frame's header, and of the first bytes after it.
    head: Vec<u8>,
    /// What is left of the present frame.
    skipped_bytes: usize,
    largest_frame_bytes: u64,
    /// From then on the library refuses to let the table grow beyond the size that was asked for.
    has_acknowledged_settings: bool,
    /// A peer must empty the table with its next headers. One that does not is charged for them all.
    is_table_empty: bool,
    table_bytes: u64,
    /// The buffers of a block of headers that has not ended.
    open_block_bytes: u64,
    /// DATA frames that no call has taken. Those that the library has discarded count too.
    queued_frames: u64,
    /// What has been read since there were none.
    backlog_bytes: u64,
}

impl Http2Frames {
    /// The most that the buffers take which the library may be keeping.
    pub fn kept_bytes(&self) -> u64 {
        let buffer_bytes = self.buffer_bytes();
        let queued_bytes =
            (self.queued_frames * buffer_bytes).min(2 * self.backlog_bytes + buffer_bytes);
        queued_bytes + self.table_bytes + self.open_block_bytes
    }

    /// Notes that a call has taken this many DATA frames.
    pub fn note_taken(&mut self, frames: u64) {
        self.queued_frames = self.queued_frames.saturating_sub(frames);
        if self.queued_frames == 0 {
            self.backlog_bytes = 0;
        }
    }

    pub fn note_read(&mut self, mut bytes: &[u8]) {
        let read_bytes = bytes.len() as u64;
        let preface = take(&mut bytes, PREFACE.len() - self.preface_bytes);
        self.is_http1 |= !PREFACE[self.preface_bytes..].starts_with(preface);
        self.preface_bytes += preface.len();
        while !self.is_http1 && !bytes.is_empty() {
            self.skipped_bytes -= take(&mut bytes, self.skipped_bytes).len();
            self.head.extend(take(&mut bytes, HEADER_BYTES.saturating_sub(self.head.len())));
            let [high, middle, low, ..] = self.head[..] else { break };
            let len = u32::from_be_bytes([0, high, middle, low]) as usize;
            let head_bytes = HEADER_BYTES + len.min(PEEKED_BYTES);
            self.head.extend(take(&mut bytes, head_bytes - self.head.len()));
            if self.head.len() == head_bytes {
                self.note_frame(len as u64);
                self.skipped_bytes = len.saturating_sub(PEEKED_BYTES);
                self.head.clear();
            }
        }
        if self.queued_frames > 0 {
            self.backlog_bytes += read_bytes;
        }
    }

    fn buffer_bytes(&self) -> u64 {
        let most_bytes = 2 * u64::from(crate::HTTP2_FRAME_BYTES);
        (2 * self.largest_frame_bytes).clamp(MIN_HTTP2_BUFFER_BYTES, most_bytes)
    }

    fn note_frame(&mut self, len: u64) {
        let (kind, flags) = (self.head[3], self.head[4]);
        self.largest_frame_bytes = self.largest_frame_bytes.max(len);
        match kind {
            DATA => self.queued_frames += u64::from(len > 0),
            SETTINGS => self.has_acknowledged_settings |= flags & ACK != 0,
            HEADERS | PUSH_PROMISE | CONTINUATION => {
                self.is_table_empty |= kind == HEADERS
                    && self.has_acknowledged_settings
                    && self.first_byte_of_block() == Some(EMPTY_TABLE);
                let buffer_bytes = self.buffer_bytes();
                self.table_bytes =
                    if self.is_table_empty { 0 } else { self.table_bytes + buffer_bytes };
                let is_open = flags & END_HEADERS == 0;
                self.open_block_bytes =
                    if is_open { self.open_block_bytes + buffer_bytes } else { 0 };
            }
            _ => {}
        }
    }

    /// Of a HEADERS frame. `None` if there may be none, or the library would not decode it.
    fn first_byte_of_block(&self) -> Option<u8> {
        let (header, payload) = self.head.split_at(HEADER_BYTES);
        let stream = |bytes: &[u8]| Some(u32::from_be_bytes(*bytes.first_chunk()?) << 1);
        let start = usize::from(header[4] & PADDED != 0);
        let padding_bytes = usize::from(*payload[..start.min(payload.len())].first().unwrap_or(&0));
        let has_priority = header[4] & PRIORITY != 0;
        // A stream that depends on itself is reset unread.
        if has_priority && stream(payload.get(start..)?) == stream(&header[5..]) {
            return None;
        }
        let start = start + if has_priority { 5 } else { 0 };
        let len = u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize;
        payload.get(start).copied().filter(|_| start + padding_bytes < len)
    }
}

/// Up to `len` of `bytes`.
fn take<'a>(bytes: &mut &'a [u8], len: usize) -> &'a [u8] {
    let taken;
    (taken, *bytes) = bytes.split_at(len.min(bytes.len()));
    taken
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
        let len = (payload.len() as u32).to_be_bytes();
        [&len[1..], &[kind, flags, 0, 0, 0, 1], payload].concat()
    }

    /// In buffers, which must be the same wherever the bytes are cut.
    fn kept_after(frames: &[Vec<u8>]) -> u64 {
        let bytes = [PREFACE, &frames.concat()].concat();
        let kept = |cut| {
            let mut frames = Http2Frames::default();
            bytes.chunks(cut).for_each(|bytes| frames.note_read(bytes));
            frames.kept_bytes() / MIN_HTTP2_BUFFER_BYTES
        };
        assert!((1..bytes.len()).all(|cut| kept(cut) == kept(bytes.len())));
        kept(bytes.len())
    }

    #[test]
    fn headers_count_until_the_table_is_known_to_be_empty() {
        let (ack, plain) = (frame(SETTINGS, ACK, &[]), frame(HEADERS, END_HEADERS, &[0x83; 20]));
        let after = |flags, payload: &[u8]| {
            let second = frame(HEADERS, END_HEADERS | flags, payload);
            kept_after(&[plain.clone(), ack.clone(), second, plain.clone()])
        };
        assert_eq!(after(0, &[EMPTY_TABLE, 0x83]), 0);
        assert_eq!(after(PADDED | PRIORITY, &[1, 0, 0, 0, 0, 16, EMPTY_TABLE, 0]), 0);
        assert_eq!(after(0, &[0x83]), 3);
        assert_eq!(after(PADDED, &[1, EMPTY_TABLE]), 3);
        assert_eq!(after(PADDED | PRIORITY, &[]), 3);
        assert_eq!(after(PRIORITY, &[0x80, 0, 0, 1, 16, EMPTY_TABLE]), 3);
        assert_eq!(kept_after(&[frame(HEADERS, END_HEADERS, &[EMPTY_TABLE]), ack, plain]), 2);
    }

    #[test]
    fn queued_frames_count_for_the_buffers_that_they_are_spread_over() {
        let (mut frames, tiny) = (Http2Frames::default(), frame(DATA, 0, &[1]));
        frames.note_read(&[PREFACE, &tiny.repeat(100)].concat());
        assert!(frames.kept_bytes() < 2 * MIN_HTTP2_BUFFER_BYTES);
        frames.note_taken(100);
        frames.note_read(&[tiny, frame(0xee, 0, &[0; 16_000])].concat().repeat(100));
        assert_eq!(frames.kept_bytes(), 100 * 32_000);
        frames.note_taken(100);
        assert_eq!(frames.kept_bytes(), 0);
    }
}
