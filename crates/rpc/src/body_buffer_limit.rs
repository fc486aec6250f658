//! Wraps the HTTP bodies of a gRPC call, to count their buffers against the connection's limit and
//! to end the call when its token is revoked.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use hyper::HeaderMap;
use hyper::body::{Body, Bytes, Frame, Incoming};
use parking_lot::Mutex;
use tidemark_access::{Buffer, ConnectionHandle, RequestBody, keeping};
use tidemark_env::Spawned;
use tidemark_protocol::MAX_MESSAGE_BYTES;
use tokio::sync::OwnedSemaphorePermit;
use tonic::Status;

use crate::constants::SEND_BUFFER_BYTES;
use crate::principal::{self, PrincipalStream};
use crate::quota::Charge;

/// A flag, and the length of the message that follows.
const HEADER_BYTES: usize = 5;

/// What HTTP/2 has queued for a call. It counts until it is taken.
pub(crate) struct Queued {
    body: Incoming,
    counted: RequestBody,
}

impl Queued {
    pub fn new(body: Incoming, counted: RequestBody) -> Self {
        Self { body, counted }
    }
}

impl Body for Queued {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, hyper::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx)).transpose()?;
        // Trailers mean nothing in a request, and the decoder would keep them.
        let data = frame.and_then(|frame| frame.into_data().ok());
        if data.as_ref().is_some_and(|data| !data.is_empty()) {
            self.counted.note_frame();
        }
        Poll::Ready(data.map(|data| Ok(Frame::data(data))))
    }
}

/// Requests. The decoder keeps the last message, and makes room for the next when it sees its length.
pub(crate) struct Inbound {
    body: Queued,
    caller: Arc<PrincipalStream>,
    buffer: Buffer,
    framing: Framing,
}

impl Inbound {
    pub fn new(body: Queued, caller: Arc<PrincipalStream>, buffer: Buffer) -> Self {
        Self { body, caller, buffer, framing: Framing::default() }
    }
}

impl Body for Inbound {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, hyper::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx));
        if let Some(data) = frame.as_ref().and_then(|frame| frame.as_ref().ok()?.data_ref()) {
            if let whole_bytes @ 1.. = self.framing.take(data) {
                self.caller.message_bytes.store(whole_bytes as u64, Relaxed);
            }
            // One that is too long ends the call instead.
            let next_bytes = Some(self.framing.len).filter(|&len| len <= MAX_MESSAGE_BYTES);
            let held_bytes =
                self.caller.message_bytes.load(Relaxed) + next_bytes.unwrap_or(0) as u64;
            self.buffer.resize(held_bytes);
        }
        Poll::Ready(frame)
    }
}

/// Follows where gRPC messages begin and end.
#[derive(Default)]
struct Framing {
    /// How much has come of the present message, its header included.
    seen: usize,
    /// Its length, or the first bytes of that.
    len: usize,
}

impl Framing {
    /// Returns the size of the messages that `data` completes.
    fn take(&mut self, mut data: &[u8]) -> usize {
        let mut whole_bytes = 0;
        while let Some(&byte) = data.first() {
            let step = if self.seen < HEADER_BYTES {
                self.len = if self.seen == 0 { 0 } else { self.len << 8 | usize::from(byte) };
                1
            } else {
                data.len().min(HEADER_BYTES + self.len - self.seen)
            };
            (self.seen, data) = (self.seen + step, &data[step..]);
            if self.seen == HEADER_BYTES + self.len {
                whole_bytes += std::mem::take(self).seen;
            }
        }
        whole_bytes
    }
}

/// Replies. The encoder keeps room for the largest that it has made.
pub(crate) struct Outbound {
    /// `None` once the token has been revoked.
    body: Option<tonic::body::Body>,
    connection: ConnectionHandle,
    /// Shared with what HTTP/2 has queued, which outlasts a call that has ended.
    buffer: Arc<Mutex<Buffer>>,
    /// Counts the one reply of a unary call, until it is encoded.
    unencoded: Option<Arc<Charge>>,
    revoked: Spawned<()>,
}

impl Outbound {
    pub fn new(
        body: tonic::body::Body,
        connection: ConnectionHandle,
        buffer: Buffer,
        unencoded: Option<Arc<Charge>>,
        revoked: Spawned<()>,
    ) -> Self {
        Self { body: Some(body), connection, buffer: Arc::new(buffer.into()), unencoded, revoked }
    }
}

impl Body for Outbound {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let Self { body, connection, buffer, unencoded, revoked } = self.get_mut();
        let Some(replies) = body else { return Poll::Ready(None) };
        // Requests are read only as replies are asked for, so none is carried out after this.
        if revoked.poll_unpin(cx).is_ready() {
            let mut trailers = HeaderMap::new();
            let status = principal::revoked();
            *body = None;
            return Poll::Ready(Some(
                status.add_header(&mut trailers).map(|()| Frame::trailers(trailers)),
            ));
        }
        let frame = ready!(Pin::new(replies).poll_frame(cx));
        *unencoded = None;
        let count = |data: Bytes| {
            let mut largest = buffer.lock();
            let largest_bytes = largest.bytes().max(data.len() as u64);
            largest.resize(largest_bytes);
            // HTTP/2 queues many small ones for a caller that does not read, but only one large one.
            let is_small = data.len() < SEND_BUFFER_BYTES as usize;
            let queued = is_small.then(|| connection.buffer(data.len() as u64));
            keeping(data, (buffer.clone(), queued))
        };
        Poll::Ready(frame.map(|frame| frame.map(|frame| frame.map_data(count))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.as_ref().is_none_or(Body::is_end_stream)
    }
}

/// Replies to a call with no token, which keep its permit until they have been sent.
pub(crate) struct Anonymous {
    pub body: tonic::body::Body,
    pub permit: Arc<OwnedSemaphorePermit>,
}

impl Body for Anonymous {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let frame = Pin::new(&mut self.body).poll_frame(cx);
        frame.map_ok(|frame| frame.map_data(|data| keeping(data, self.permit.clone())))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_are_measured_wherever_the_bytes_are_cut() {
        let message = |len: u32| [&[0], &len.to_be_bytes()[..], &vec![7; len as usize]].concat();
        let bytes = [message(300), message(0), message(2), message(70_000)[..99].into()].concat();
        for cut in 1..bytes.len() {
            let mut framing = Framing::default();
            let whole_bytes: usize = bytes.chunks(cut).map(|data| framing.take(data)).sum();
            assert_eq!((whole_bytes, framing.len), (317, 70_000));
        }
    }
}
