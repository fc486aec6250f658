//! Length-prefixed frames, and their decoder. `crates/protocol/frames.md` describes the format.

use std::io;
use std::pin::pin;
use std::task::{Context, Poll};

use bytes::{Buf, BufMut, Bytes};
use tidemark_access::SpareBuffer;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::constants::{LARGE_FRAME_BYTES, READ_BUFFER_BYTES};

/// What a client sends before its first frame. HTTP/2 starts with another letter, and an HTTP/1
/// server rejects the line at once.
pub(crate) const PREFACE: &[u8] = b"tidemark/1\r\n";
/// The kind, and the length of the payload in four bytes, big-endian.
pub(crate) const HEADER_BYTES: usize = 5;

thread_local! {
    static SPARE: SpareBuffer = SpareBuffer::default();
}

/// What a frame's payload is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    /// `Requests` from a client, `Replies` from a node.
    Message = 0,
    /// Each side's first frame. The client's holds its `authorization`, if it has a token.
    Hello = 1,
    /// Says that the sender is alive.
    Heartbeat = 2,
    /// A node's last frame: a gRPC status code in one byte, and a text.
    Close = 3,
    /// The field `packed` of a message, without protobuf around it.
    Packed = 4,
}

/// Why a connection has no further frame.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// The other side has closed it.
    #[error("it closed the connection")]
    Closed,
    /// It broke.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The frame's kind is unknown, or not allowed here.
    #[error("unexpected frame of kind {0}")]
    Unexpected(u8),
    /// The frame is longer than is allowed here.
    #[error("a frame of {0} bytes is over the limit")]
    TooLong(usize),
}

/// Decodes frames, with one read for all that have arrived.
///
/// Each payload is copied to an allocation of its own size, so a request that waits keeps only its
/// own message in memory, and the read buffer is always reused. While nothing arrives, the thread's
/// other connections have it.
#[derive(Default)]
pub struct FrameReader {
    buffer: Vec<u8>,
    /// How much of the buffer has been decoded.
    decoded_bytes: usize,
    partial: Option<PartialFrame>,
    arrived_bytes: u64,
    /// If it lends its buffers, the last that it has lent.
    lent: Option<Bytes>,
}

struct PartialFrame {
    kind: FrameKind,
    len: usize,
    payload: Vec<u8>,
}

impl FrameReader {
    /// From now on, a packed frame that ends the read buffer takes that along, in place of a copy. The buffer is
    /// used again once the frame is dropped. This is for a client, whose reads drop their answers at once.
    pub(crate) fn lend_buffers(&mut self) {
        self.lent = Some(Bytes::new());
    }

    /// Gives the read buffer from `start` on, and goes on with the one that was lent before, if that is back.
    fn lend(&mut self, start: usize) -> Bytes {
        let mut next = self.lent.take().filter(Bytes::is_unique).map(Vec::from).unwrap_or_default();
        next.clear();
        self.decoded_bytes = 0;
        self.lent.insert(std::mem::replace(&mut self.buffer, next).into()).slice(start..)
    }

    /// The next frame, whose payload may have `max_bytes`. After an error the reader is of no more use.
    pub fn poll_frame(
        &mut self,
        cx: &mut Context<'_>,
        socket: &mut (impl AsyncRead + Unpin),
        max_bytes: usize,
    ) -> Poll<Result<(FrameKind, Bytes), FrameError>> {
        loop {
            let had_partial = self.partial.is_some();
            if let Some(frame) = self.decode(max_bytes)? {
                return Poll::Ready(Ok(frame));
            }
            // So that a large frame can be charged before it is read, however fast it comes.
            if !had_partial && self.partial_bytes() > LARGE_FRAME_BYTES {
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            if let Some(PartialFrame { len, payload, .. }) = &mut self.partial {
                payload.reserve_exact(*len - payload.len());
            }
            self.buffer.drain(..std::mem::take(&mut self.decoded_bytes));
            let (target, room_bytes) = match &mut self.partial {
                Some(PartialFrame { len, payload, .. })
                    if *len - payload.len() >= READ_BUFFER_BYTES =>
                {
                    let missing_bytes = *len - payload.len();
                    (payload, missing_bytes)
                }
                _ => {
                    if self.buffer.capacity() < READ_BUFFER_BYTES {
                        let header =
                            std::mem::replace(&mut self.buffer, SPARE.with(SpareBuffer::take));
                        self.buffer.extend(header);
                    }
                    let room_bytes = READ_BUFFER_BYTES - self.buffer.len();
                    self.buffer.reserve_exact(room_bytes);
                    (&mut self.buffer, room_bytes)
                }
            };
            let Poll::Ready(read) = pin!(socket.read_buf(&mut target.limit(room_bytes))).poll(cx)
            else {
                self.release_buffer();
                return Poll::Pending;
            };
            match read? {
                0 => return Poll::Ready(Err(FrameError::Closed)),
                read_bytes => self.arrived_bytes += read_bytes as u64,
            }
        }
    }

    /// How much has been read from the socket.
    pub fn arrived_bytes(&self) -> u64 {
        self.arrived_bytes
    }

    /// How much of that is in no frame yet.
    pub(crate) fn undecoded_bytes(&self) -> usize {
        self.buffer.len() - self.decoded_bytes
    }

    /// The memory of the frame that has partly arrived.
    pub fn partial_bytes(&self) -> usize {
        self.partial.as_ref().map_or(0, |partial| partial.len)
    }

    /// The memory of its read buffer, which it has only while it has not read all that has arrived.
    pub fn buffer_bytes(&self) -> usize {
        self.buffer.capacity()
    }

    /// Keeps only what has come of a header.
    fn release_buffer(&mut self) {
        if self.buffer.capacity() >= READ_BUFFER_BYTES {
            let header = self.buffer.clone();
            SPARE.with(|spare| spare.put_back(&mut self.buffer));
            self.buffer = header;
        }
    }

    fn decode(&mut self, max_bytes: usize) -> Result<Option<(FrameKind, Bytes)>, FrameError> {
        let mut rest = &self.buffer[self.decoded_bytes..];
        let partial = match &mut self.partial {
            Some(partial) => partial,
            None if rest.len() < HEADER_BYTES => return Ok(None),
            None => {
                let (kind, len) = (kind(rest.get_u8())?, rest.get_u32() as usize);
                if len > max_bytes {
                    return Err(FrameError::TooLong(len));
                }
                if self.lent.is_some() && kind == FrameKind::Packed && len == rest.len() {
                    return Ok(Some((kind, self.lend(self.buffer.len() - len))));
                }
                self.partial.insert(PartialFrame {
                    kind,
                    len,
                    payload: Vec::with_capacity(len.min(LARGE_FRAME_BYTES)),
                })
            }
        };
        let (taken, rest) = rest.split_at(rest.len().min(partial.len - partial.payload.len()));
        partial.payload.extend_from_slice(taken);
        self.decoded_bytes = self.buffer.len() - rest.len();
        let whole = self.partial.take_if(|partial| partial.payload.len() == partial.len);
        Ok(whole.map(|frame| (frame.kind, frame.payload.into())))
    }
}

fn kind(byte: u8) -> Result<FrameKind, FrameError> {
    use FrameKind::*;
    let known =
        [Message, Hello, Heartbeat, Close, Packed].into_iter().find(|&kind| kind as u8 == byte);
    known.ok_or(FrameError::Unexpected(byte))
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[test]
    fn a_lent_buffer_is_used_again_only_once_its_frame_is_dropped() {
        let mut reader = FrameReader::default();
        reader.lend_buffers();
        let mut receive = |byte| {
            let frame = [FrameKind::Packed as u8, 0, 0, 0, 1, byte];
            match reader.poll_frame(&mut Context::from_waker(Waker::noop()), &mut &frame[..], 1) {
                Poll::Ready(Ok((_, payload))) => payload,
                other => panic!("{other:?}"),
            }
        };
        let held = [1, 2, 3].map(&mut receive);
        let dropped = [4, 5, 6].map(|byte| receive(byte).as_ptr());
        assert_eq!(held.concat(), [1, 2, 3]);
        assert_eq!(dropped[0], dropped[2]);
    }

    #[test]
    fn a_large_frame_can_be_charged_before_it_is_read_though_all_of_it_has_come() {
        const LEN: usize = 8 << 20;
        let bytes = [&[0], &(LEN as u32).to_be_bytes()[..], &vec![7; LEN]].concat();
        let (mut reader, mut socket) = (FrameReader::default(), &bytes[..]);
        let cx = &mut Context::from_waker(Waker::noop());
        assert!(reader.poll_frame(cx, &mut socket, LEN).is_pending());
        assert_eq!(reader.partial_bytes(), LEN);
        assert!(reader.arrived_bytes() <= READ_BUFFER_BYTES as u64);
        let Poll::Ready(Ok((_, payload))) = reader.poll_frame(cx, &mut socket, LEN) else {
            panic!()
        };
        assert!(payload == bytes[HEADER_BYTES..]);
    }
}
