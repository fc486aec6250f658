//! Wraps the HTTP bodies of a gRPC call, to count their buffers against the connection's limit and
//! to end the call when its token is revoked.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::BufMut;
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt};
use hyper::HeaderMap;
use hyper::body::{Body, Bytes, Frame, Incoming};
use prost::Message;
use tidemark_access::{Buffer, ConnectionHandle, HTTP2_FRAME_BYTES, RequestBody, keeping};
use tidemark_env::{Instant, Spawned};
use tidemark_protocol::MAX_MESSAGE_BYTES;
use tokio::sync::OwnedSemaphorePermit;
use tonic::Status;

use crate::constants::{QUEUED_MESSAGE_BYTES, SLOW_MESSAGE_INTERVAL};
use crate::principal::{self, PrincipalStream};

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

/// The messages of a call, each in an allocation of its own size.
///
/// The library's decoder has one buffer for all. That stays as large as the largest message, and any
/// slice of a later one keeps all of it.
pub(crate) struct Inbound {
    body: Queued,
    caller: Arc<PrincipalStream>,
    /// Counts the last message until the next is asked for, and then that one.
    buffer: Buffer,
    /// What is left of the last DATA frame.
    data: Bytes,
    framing: Framing,
    /// Set after each [`SLOW_MESSAGE_INTERVAL`] in which only a part of a message has come.
    pub is_heartbeat_due: Arc<AtomicBool>,
    /// When that interval ends.
    next_heartbeat: Option<Instant>,
}

impl Inbound {
    pub fn new(body: Queued, caller: Arc<PrincipalStream>) -> Self {
        let (buffer, (data, framing)) = (caller.connection.buffer(0), Default::default());
        Self {
            body,
            caller,
            buffer,
            data,
            framing,
            is_heartbeat_due: Arc::default(),
            next_heartbeat: None,
        }
    }

    /// The one message of a unary call, once that has ended.
    pub async fn only(mut self) -> Result<Bytes, Status> {
        let first = self.next().await.transpose()?;
        let _first_buffer = std::mem::replace(&mut self.buffer, self.caller.connection.buffer(0));
        match (first, self.next().await.transpose()?) {
            (Some(message), None) => Ok(message),
            _ => Err(Status::internal("the call must have one request")),
        }
    }

    fn note_unfinished_message(&mut self) {
        let now = self.caller.env.now();
        if self.next_heartbeat.take_if(|due| *due <= now).is_some() {
            self.is_heartbeat_due.store(true, Relaxed);
        }
        self.next_heartbeat.get_or_insert(now + SLOW_MESSAGE_INTERVAL);
    }

    fn charge(&mut self, message_bytes: usize) {
        let mut frame_bytes = 2 * HTTP2_FRAME_BYTES;
        // Even an empty slice may keep its buffer.
        if self.data.is_empty() {
            (self.data, frame_bytes) = Default::default();
        }
        self.buffer.resize(message_bytes as u64 + u64::from(frame_bytes));
    }
}

impl Stream for Inbound {
    type Item = Result<Bytes, Status>;

    fn poll_next(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let this = self.get_mut();
        loop {
            let len = this.framing.take_header(&mut this.data)?;
            this.charge(len.unwrap_or(0));
            if this.caller.connection.is_closed() {
                return Poll::Ready(Some(Err(principal::no_memory())));
            }
            let message = len.and_then(|len| this.framing.take_message(&mut this.data, len));
            this.charge(len.unwrap_or(0));
            if let Some(message) = message {
                this.caller.message_bytes.store(message.len() as u64, Relaxed);
                this.next_heartbeat = None;
                return Poll::Ready(Some(Ok(message)));
            }
            match ready!(Pin::new(&mut this.body).poll_frame(cx)) {
                Some(Ok(frame)) => {
                    this.data = frame.into_data().unwrap_or_default();
                    if len.is_some() {
                        this.note_unfinished_message();
                    }
                }
                Some(Err(error)) => {
                    return Poll::Ready(Some(Err(Status::from_error(error.into()))));
                }
                None if this.framing.header.is_empty() => return Poll::Ready(None),
                None => return Poll::Ready(Some(Err(Status::internal("a message is cut short")))),
            }
        }
    }
}

/// What has come of a gRPC message.
#[derive(Default)]
struct Framing {
    header: Vec<u8>,
    payload: Vec<u8>,
}

impl Framing {
    /// Returns the message's length, once its header is whole.
    fn take_header(&mut self, data: &mut Bytes) -> Result<Option<usize>, Status> {
        let missing_bytes = HEADER_BYTES - self.header.len();
        self.header.extend(data.split_to(missing_bytes.min(data.len())));
        let [flag, a, b, c, d] = self.header[..] else { return Ok(None) };
        match (flag, u32::from_be_bytes([a, b, c, d]) as usize) {
            (0, len @ ..=MAX_MESSAGE_BYTES) => Ok(Some(len)),
            (0, len) => {
                Err(Status::out_of_range(format!("a message of {len} bytes is over the limit")))
            }
            _ => Err(Status::internal("a node takes no compressed messages")),
        }
    }

    /// Returns the message, once all its `len` bytes have come.
    fn take_message(&mut self, data: &mut Bytes, len: usize) -> Option<Bytes> {
        let missing_bytes = len - self.payload.len();
        self.payload.reserve_exact(missing_bytes);
        self.payload.extend_from_slice(&data.split_to(missing_bytes.min(data.len())));
        (self.payload.len() == len).then(|| {
            self.header.clear();
            std::mem::take(&mut self.payload).into()
        })
    }
}

/// A message with its header, in an allocation of its own size, which counts until it has been sent.
///
/// The library's encoder cannot be charged beforehand, and keeps room for its largest message.
pub(crate) fn encode(
    connection: &ConnectionHandle,
    message: &impl Message,
) -> Result<Bytes, Status> {
    let len = message.encoded_len();
    let buffer = connection.buffer(len as u64 + QUEUED_MESSAGE_BYTES);
    if connection.is_closed() {
        return Err(principal::no_memory());
    }
    let mut encoded = Vec::with_capacity(HEADER_BYTES + len);
    encoded.put_u8(0);
    encoded.put_u32(len.try_into().expect("a message is far below 4 GiB"));
    message.encode_raw(&mut encoded);
    Ok(keeping(encoded.into(), buffer))
}

/// Where a call's replies come from.
pub(crate) enum Encoded {
    /// From [`encode`], up to the first error.
    Own(BoxStream<'static, Result<Bytes, Status>>),
    /// Those of health and reflection, which are small.
    Library(tonic::body::Body),
}

/// Replies, and then the status.
pub(crate) struct Outbound {
    /// `None` once it has given the status itself.
    replies: Option<Encoded>,
    /// Counts the call. Shared with what HTTP/2 has queued, which outlasts a call that has ended.
    buffer: Arc<Buffer>,
    connection: ConnectionHandle,
    revoked: Spawned<()>,
}

impl Outbound {
    pub fn new(
        replies: Encoded,
        connection: ConnectionHandle,
        buffer: Buffer,
        revoked: Spawned<()>,
    ) -> Self {
        Self { replies: Some(replies), buffer: buffer.into(), connection, revoked }
    }
}

impl Body for Outbound {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let Self { replies, buffer, connection, revoked } = self.get_mut();
        let status = match replies {
            None => return Poll::Ready(None),
            // Requests are read only as replies are asked for, so none is carried out after this.
            Some(_) if revoked.poll_unpin(cx).is_ready() => principal::revoked(),
            Some(Encoded::Own(messages)) => match ready!(messages.poll_next_unpin(cx)) {
                Some(Ok(message)) => {
                    return Poll::Ready(Some(Ok(Frame::data(keeping(message, buffer.clone())))));
                }
                Some(Err(status)) => status,
                None => Status::ok(""),
            },
            Some(Encoded::Library(body)) => {
                let count = |data: Bytes| {
                    let queued = connection.buffer(data.len() as u64 + QUEUED_MESSAGE_BYTES);
                    keeping(data, (buffer.clone(), queued))
                };
                return Pin::new(body).poll_frame(cx).map_ok(|frame| frame.map_data(count));
            }
        };
        *replies = None;
        let mut trailers = HeaderMap::new();
        Poll::Ready(Some(status.add_header(&mut trailers).map(|()| Frame::trailers(trailers))))
    }

    fn is_end_stream(&self) -> bool {
        match &self.replies {
            Some(Encoded::Own(_)) => false,
            Some(Encoded::Library(body)) => body.is_end_stream(),
            None => true,
        }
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
            let (mut framing, mut whole) = (Framing::default(), Vec::new());
            for mut data in bytes.chunks(cut).map(Bytes::copy_from_slice) {
                while let Some(len) = framing.take_header(&mut data).unwrap()
                    && let Some(message) = framing.take_message(&mut data, len)
                {
                    whole.push(message);
                }
            }
            assert_eq!(whole, [vec![7; 300], vec![], vec![7; 2]]);
            assert_eq!(framing.take_header(&mut Bytes::new()).unwrap(), Some(70_000));
        }
    }
}
