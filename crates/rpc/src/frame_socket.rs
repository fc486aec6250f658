//! A connection that carries frames, with heartbeats. Clients and nodes use the same.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, Bytes};
use futures::FutureExt;
use futures::future::BoxFuture;
use prost::Message;
use tidemark_access::{Socket, SpareBuffer};
use tidemark_env::Env;
use tidemark_protocol::{MAX_MESSAGE_BYTES, Rope};
use tokio::io::AsyncWrite;
use tokio_util::io::poll_write_buf;

use crate::constants::{
    HEARTBEAT_INTERVAL, KEPT_WRITE_BUFFER_BYTES, LONG_READ_BYTES, MAX_HELLO_BYTES,
};
use crate::frame::{FrameError, FrameKind, FrameReader, HEADER_BYTES};

thread_local! {
    static SPARE: SpareBuffer = SpareBuffer::default();
}

/// One task drives it in both directions.
pub(crate) struct FrameSocket {
    env: Env,
    socket: Socket,
    reader: FrameReader,
    /// Long answers, which are written from where they are. They go before `output`.
    pieces: Rope,
    output: Vec<u8>,
    has_output: bool,
    written_bytes: usize,
    interval: BoxFuture<'static, ()>,
    /// The most that `output` has held in the present interval.
    most_output_bytes: usize,
    /// How many intervals have ended since the last sign of life. Counting them, and not the time,
    /// keeps a process that was paused from blaming the other side.
    silent_intervals: u32,
    /// Whether all that had arrived was read in the present interval.
    was_drained: bool,
    /// What the kernel held at the end of the last interval, if it was not drained.
    unread_bytes: u64,
    /// How much had reached the kernel when a backlog last began.
    backlog_end: u64,
}

impl FrameSocket {
    /// `preface` goes before the first frame.
    pub fn new(env: Env, socket: Socket, preface: &[u8]) -> Self {
        Self {
            interval: env.sleep(HEARTBEAT_INTERVAL),
            env,
            socket,
            reader: FrameReader::default(),
            pieces: Rope::default(),
            output: preface.into(),
            has_output: !preface.is_empty(),
            written_bytes: 0,
            most_output_bytes: 0,
            silent_intervals: 0,
            was_drained: false,
            unread_bytes: 0,
            backlog_end: 0,
        }
    }

    /// See [`FrameReader::lend_buffers`].
    pub fn lend_buffers(&mut self) {
        self.reader.lend_buffers();
    }

    /// The memory that it holds.
    pub fn held_bytes(&self) -> u64 {
        let input_bytes = self.reader.buffer_bytes() + self.reader.partial_bytes();
        (input_bytes + self.pieces.capacity_bytes() + self.output.capacity()) as u64
            + self.unread_bytes
    }

    /// Whether something has yet to be written or flushed.
    pub fn has_output(&self) -> bool {
        self.has_output
    }

    /// Queues a frame, for [`FrameSocket::poll_flush`] to write.
    pub fn send(&mut self, kind: FrameKind, payload: &[u8]) {
        self.start_frame(kind, payload.len()).extend_from_slice(payload);
    }

    /// Queues a frame for each of the two that is not empty. `packed` was taken out of `message`.
    pub fn send_message(&mut self, packed: &[u8], message: &impl Message) {
        if !packed.is_empty() {
            self.send(FrameKind::Packed, packed);
        }
        if let len @ 1.. = message.encoded_len() {
            message.encode_raw(self.start_frame(FrameKind::Message, len));
        }
    }

    /// Queues a frame of packed `answers`, if there are any. Long ones are not copied.
    pub fn send_answers(&mut self, answers: Rope) {
        match answers.as_small() {
            Some([]) => {}
            Some(small) => self.send(FrameKind::Packed, small),
            None => {
                let header = header(FrameKind::Packed, answers.remaining());
                let earlier = &self.output[std::mem::take(&mut self.written_bytes)..];
                self.pieces.share([earlier, &header].concat().into());
                self.pieces.append(answers);
                self.output.clear();
                (self.has_output, self.most_output_bytes) =
                    (true, self.most_output_bytes.max(HEADER_BYTES));
            }
        }
    }

    /// Gives the buffer to put the payload in. It grows once and exactly: doubling would copy a
    /// large message, and take twice its size.
    fn start_frame(&mut self, kind: FrameKind, len: usize) -> &mut Vec<u8> {
        if self.output.capacity() == 0 {
            self.output = SPARE.with(SpareBuffer::take);
        }
        self.output.reserve_exact(HEADER_BYTES + len);
        self.output.put_slice(&header(kind, len));
        self.has_output = true;
        self.most_output_bytes = self.most_output_bytes.max(self.output.len() + len);
        &mut self.output
    }

    pub fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.has_output {
            return Poll::Ready(Ok(()));
        }
        while self.pieces.has_remaining() {
            if ready!(poll_write_buf(Pin::new(&mut self.socket), cx, &mut self.pieces))? == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
        }
        while let rest @ [_, ..] = &self.output[self.written_bytes..] {
            match ready!(Pin::new(&mut self.socket).poll_write(cx, rest))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written_bytes => self.written_bytes += written_bytes,
            }
        }
        ready!(Pin::new(&mut self.socket).poll_flush(cx))?;
        (self.written_bytes, self.has_output) = (0, false);
        self.output.clear();
        Poll::Ready(Ok(()))
    }

    /// Gives back the write buffer once all has been written. A node does so at once. A client
    /// waits for an interval that has needed under half of it, since the system's allocator would map fresh pages for each segment.
    pub fn shrink(&mut self) {
        if self.output.is_empty() {
            self.output.shrink_to(KEPT_WRITE_BUFFER_BYTES);
            SPARE.with(|spare| spare.put_back(&mut self.output));
        }
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        poll_fn(|cx| self.poll_flush(cx)).await
    }

    /// The other side's first frame, which must be small.
    pub async fn first_frame(&mut self) -> Result<(FrameKind, Bytes), FrameError> {
        poll_fn(|cx| self.reader.poll_frame(cx, &mut self.socket, MAX_HELLO_BYTES)).await
    }

    /// The next frame that is no heartbeat.
    pub fn poll_frame(
        &mut self,
        cx: &mut Context<'_>,
    ) -> Poll<Result<(FrameKind, Bytes), FrameError>> {
        loop {
            let before = self.reader.arrived_bytes();
            let frame = self.reader.poll_frame(cx, &mut self.socket, MAX_MESSAGE_BYTES);
            if self.reader.arrived_bytes() != before {
                self.note_life();
            }
            if frame.is_pending() {
                self.was_drained = true;
                // The kernel counts the headers of TLS too.
                self.backlog_end = self.backlog_end.min(self.reader.arrived_bytes());
            }
            if !matches!(frame, Poll::Ready(Ok((FrameKind::Heartbeat, _)))) {
                return frame;
            }
        }
    }

    /// Whether the last frame was not yet there when this last said so. Otherwise it has waited since then.
    /// The kernel is asked only after a long read, so a caller that is served promptly costs no system call.
    pub fn begins_backlog(&mut self) -> bool {
        let (arrived, buffered) = (self.reader.arrived_bytes(), self.reader.undecoded_bytes());
        let begins = arrived - buffered as u64 > self.backlog_end;
        if begins {
            let is_long = arrived - self.backlog_end >= LONG_READ_BYTES;
            self.backlog_end = arrived + if is_long { self.socket.unread_bytes() } else { 0 };
        }
        begins
    }

    /// The other side has shown that it is alive.
    pub fn note_life(&mut self) {
        self.silent_intervals = 0;
    }

    /// Queues a heartbeat after each interval in which nothing was sent. Completes once the other
    /// side has been silent for `limit` whole intervals.
    pub fn poll_silence(&mut self, cx: &mut Context<'_>, limit: u32) -> Poll<()> {
        while self.silent_intervals <= limit {
            ready!(self.interval.poll_unpin(cx));
            self.interval = self.env.sleep(HEARTBEAT_INTERVAL);
            if self.most_output_bytes < self.output.capacity() / 2 {
                self.shrink();
            }
            if self.most_output_bytes == 0 && !self.has_output {
                self.send(FrameKind::Heartbeat, &[]);
            }
            self.unread_bytes = if self.was_drained { 0 } else { self.socket.unread_bytes() };
            (self.most_output_bytes, self.was_drained) = (0, false);
            self.silent_intervals += 1;
        }
        Poll::Ready(())
    }
}

fn header(kind: FrameKind, len: usize) -> [u8; HEADER_BYTES] {
    let len = u32::try_from(len).expect("a message is far below 4 GiB");
    let mut header = [kind as u8; HEADER_BYTES];
    header[1..].copy_from_slice(&len.to_be_bytes());
    header
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::wire::{Replies, Reply, Route, reply};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn a_large_message_takes_its_own_size_and_no_more() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut socket = FrameSocket::new(Env::system(), Box::new(socket), &[]);
        let route = Route { primary: "x".repeat(8 << 20), version: 1, ..Default::default() };
        let reply = Reply { id: 1, body: Some(reply::Body::Route(route)) };
        let message = Replies { replies: vec![reply], ..Default::default() };
        socket.send_message(&[], &message);
        assert_eq!(socket.held_bytes(), (HEADER_BYTES + message.encoded_len()) as u64);
    }
}
