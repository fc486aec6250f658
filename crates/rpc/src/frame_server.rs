//! Serves a connection of frames. It is one stream, and one task reads, answers and writes.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::Buf;
use futures::FutureExt;
use prost::Message;
use tidemark_access::{Buffer, Socket};
use tidemark_env::Spawned;
use tidemark_protocol::Entry;
use tidemark_protocol::wire::{Replies, Requests};
use tokio::io::AsyncReadExt;
use tonic::Status;

use crate::constants::{
    IDLE_CONNECTION_BYTES, NODE_SILENT_INTERVALS, SMALL_MESSAGE_BYTES, STALLED_TLS_BYTES,
};
use crate::frame::{FrameError, FrameKind, PREFACE};
use crate::frame_socket::FrameSocket;
use crate::principal::{Admission, PrincipalStream, no_memory, revoked};
use crate::reply_batcher::ReplyBatch;
use crate::server_stream::Exchange;
use crate::{Service, Session};

/// The first byte of the preface has been read. The connection limiter bounds the wait for the rest,
/// and for the token.
pub(crate) async fn serve(
    admission: Admission,
    service: Arc<dyn Service>,
    mut socket: Socket,
) -> Result<(), FrameError> {
    let mut preface = [PREFACE[0]; PREFACE.len()];
    socket.read_exact(&mut preface[1..]).await?;
    if preface != PREFACE {
        return Err(FrameError::Closed);
    }
    let mut socket = FrameSocket::new(admission.env.clone(), socket, &[]);
    let admitted = match socket.first_frame().await? {
        (FrameKind::Hello, token) => admission.admit((!token.is_empty()).then_some(&token)),
        (kind, _) => return Err(FrameError::Unexpected(kind as u8)),
    };
    let caller = match admitted {
        Ok(caller) => caller,
        Err(why) => return close(socket, &why).await,
    };
    socket.send(FrameKind::Hello, &[]);
    let session = service.session();
    let mut stream = OpenStream {
        exchange: Exchange::new(caller.env.clone(), session.clone(), Some(caller.clone())),
        revoked: caller.env.spawn(caller.login.clone().revoked()),
        buffer: caller.connection.buffer(0),
        inbound: Inbound { socket, caller, session, failure: None },
    };
    let why = poll_fn(|cx| stream.poll(cx)).await?;
    let OpenStream { inbound, exchange, buffer: _buffer, .. } = stream;
    drop(exchange);
    close(inbound.socket, &why).await
}

/// Tells the caller why, if it takes that before it would count as silent.
async fn close(mut socket: FrameSocket, why: &Status) -> Result<(), FrameError> {
    socket.send(FrameKind::Close, &[&[why.code() as u8], why.message().as_bytes()].concat());
    poll_fn(|cx| match socket.poll_flush(cx) {
        Poll::Pending => socket.poll_silence(cx, NODE_SILENT_INTERVALS).map(Ok),
        flushed => flushed.map_err(Into::into),
    })
    .await
}

struct OpenStream {
    inbound: Inbound,
    exchange: Exchange,
    revoked: Spawned<()>,
    /// Counts the connection's memory.
    buffer: Buffer,
}

impl OpenStream {
    /// Completes with what to tell the caller, or with an error if it cannot be told anything.
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Result<Status, FrameError>> {
        let ended = self.poll_exchange(cx);
        self.charge(0);
        ended
    }

    /// Counts what the connection holds, and `more_bytes` that it is about to.
    fn charge(&mut self, more_bytes: u64) {
        let Inbound { socket, caller, .. } = &self.inbound;
        let message_bytes =
            if self.exchange.has_unread() { caller.message_bytes.load(Relaxed) } else { 0 };
        let tls_bytes = if socket.has_output() { STALLED_TLS_BYTES } else { 0 };
        let held_bytes = IDLE_CONNECTION_BYTES + tls_bytes + socket.held_bytes() + message_bytes;
        self.buffer.resize(held_bytes + more_bytes);
    }

    fn poll_exchange(&mut self, cx: &mut Context<'_>) -> Poll<Result<Status, FrameError>> {
        if self.inbound.socket.poll_silence(cx, NODE_SILENT_INTERVALS).is_ready() {
            return Poll::Ready(Err(FrameError::Io(std::io::ErrorKind::TimedOut.into())));
        }
        if self.revoked.poll_unpin(cx).is_ready() {
            return Poll::Ready(Ok(revoked()));
        }
        loop {
            let Self { inbound, exchange, .. } = self;
            // Back-pressure: requests are read only while replies are taken.
            ready!(inbound.socket.poll_flush(cx))?;
            inbound.socket.shrink();
            let replies = exchange.poll_replies(cx, |cx| inbound.poll_requests(cx));
            if let Some(broken) = inbound.failure.take_if(|failure| failure.is_err()) {
                return Poll::Ready(broken);
            }
            // The error for a malformed frame follows the replies to those before it.
            let Some((ReplyBatch { replies, packed, is_held_back }, _charge)) = ready!(replies)
            else {
                return Poll::Ready(inbound.failure.take().expect("only a failure ends requests"));
            };
            // The socket is going to hold them. If that evicts the connection, it is not even begun.
            let replies = Replies { replies, is_held_back, ..Default::default() };
            let encoded_bytes = (packed.remaining() + replies.encoded_len()) as u64;
            if encoded_bytes > SMALL_MESSAGE_BYTES {
                self.charge(encoded_bytes);
                if self.inbound.caller.connection.is_closed() {
                    return Poll::Ready(Ok(no_memory()));
                }
            }
            self.inbound.socket.send_answers(packed);
            self.inbound.socket.send_message(&[], &replies);
            drop(replies);
            // A caller that takes a long run of replies slowly is alive, though nothing is read.
            self.inbound.socket.note_life();
        }
    }
}

struct Inbound {
    socket: FrameSocket,
    caller: Arc<PrincipalStream>,
    session: Arc<dyn Session>,
    /// Why the requests have ended: a malformed frame, or a broken connection.
    failure: Option<Result<Status, FrameError>>,
}

impl Inbound {
    fn poll_requests(&mut self, cx: &mut Context<'_>) -> Poll<Option<Requests>> {
        let invalid = |why: &dyn ToString| Ok(Status::invalid_argument(why.to_string()));
        let frame = ready!(self.socket.poll_frame(cx));
        if self.socket.begins_backlog() {
            self.session.note_arrival(self.caller.ready_at());
        }
        self.failure = Some(match frame {
            Ok((FrameKind::Message, payload)) => {
                self.caller.message_bytes.store(payload.len() as u64, Relaxed);
                match self.caller.unpack(payload) {
                    Ok(requests) => return Poll::Ready(Some(requests)),
                    Err(why) => Ok(why),
                }
            }
            Ok((FrameKind::Packed, packed)) => {
                self.caller.message_bytes.store(packed.len() as u64, Relaxed);
                match Entry::check_all(&packed) {
                    Ok(()) => return Poll::Ready(Some(Requests { packed, ..Default::default() })),
                    Err(why) => invalid(&why),
                }
            }
            Ok((kind, _)) => invalid(&FrameError::Unexpected(kind as u8)),
            Err(why @ FrameError::Unexpected(_)) => invalid(&why),
            Err(why @ FrameError::TooLong(_)) => Ok(Status::out_of_range(why.to_string())),
            Err(broken) => Err(broken),
        });
        Poll::Ready(None)
    }
}
