//! Bounds what an HTTP server keeps for a connection, on either port.
//!
//! Until the connection has shown a valid token, it may send only so much. From then on it is
//! charged for the buffers that the server may be keeping, as `http2_frames` works them out.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tidemark_env::Env;
use tokio::io::{AsyncRead, ReadBuf};

use crate::constants::{
    HTTP_CONNECTION_BYTES, HTTP_READ_BURST_BYTES, LAST_TOKEN_TIMEOUT, MAX_UNAUTHENTICATED_BYTES,
};
use crate::http2_frames::Http2Frames;
use crate::{Buffer, ConnectionHandle, Filtered, ReadFilter, Socket};

/// What an HTTP server reads from. It must offer [`HTTP2_FRAME_BYTES`](crate::HTTP2_FRAME_BYTES) and
/// [`HTTP2_TABLE_BYTES`](crate::HTTP2_TABLE_BYTES), and make a [`RequestBody`] for each request.
pub struct HttpSocket {
    env: Env,
    memory: HttpMemory,
    unauthenticated_bytes: u64,
    /// Completes with whether the connection was authenticated in time.
    last_chance: Option<Pin<Box<dyn Future<Output = bool> + Send>>>,
    /// What has been read since the server last had to wait.
    burst_bytes: u64,
}

/// The count for one connection. Clones share it.
#[derive(Clone)]
pub struct HttpMemory(Arc<Shared>);

struct Shared {
    connection: ConnectionHandle,
    state: Mutex<State>,
}

struct State {
    frames: Http2Frames,
    open_bodies: usize,
    buffer: Buffer,
}

/// Stands for a request's body, for as long as the server queues data for it.
pub struct RequestBody(HttpMemory);

impl HttpSocket {
    /// Nothing may have been read from `socket` yet.
    pub fn wrap(env: Env, socket: Socket, connection: ConnectionHandle) -> (Socket, HttpMemory) {
        let (frames, buffer) = (Http2Frames::default(), connection.buffer(0));
        let state = Mutex::new(State { frames, open_bodies: 0, buffer });
        let memory = HttpMemory(Arc::new(Shared { connection, state }));
        let filter = Self {
            env,
            memory: memory.clone(),
            unauthenticated_bytes: 0,
            last_chance: None,
            burst_bytes: 0,
        };
        (Box::new(Filtered::new(socket, filter)), memory)
    }

    /// The server reads all that has arrived before it looks at any request. So a token may be among
    /// what was read, with a large message behind it.
    fn poll_allowed(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let connection = &self.memory.0.connection;
        if !connection.may_read() {
            return Poll::Ready(Err(io::Error::other("it was evicted before it showed a token")));
        }
        if self.unauthenticated_bytes < MAX_UNAUTHENTICATED_BYTES || connection.owner().is_some() {
            self.last_chance = None;
            return Poll::Ready(Ok(()));
        }
        let last_chance = self.last_chance.get_or_insert_with(|| {
            let (env, connection) = (self.env.clone(), connection.clone());
            Box::pin(
                async move { env.timeout(LAST_TOKEN_TIMEOUT, connection.admitted()).await.is_ok() },
            )
        });
        let is_admitted = ready!(last_chance.as_mut().poll(cx));
        self.last_chance = None;
        let refused = || io::Error::other("it has sent too much without a valid token");
        Poll::Ready(is_admitted.then_some(()).ok_or_else(refused))
    }
}

impl ReadFilter for HttpSocket {
    fn poll_read(
        &mut self,
        socket: Pin<&mut impl AsyncRead>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (burst_bytes, before) = (std::mem::take(&mut self.burst_bytes), buffer.filled().len());
        if burst_bytes >= HTTP_READ_BURST_BYTES {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        ready!(self.poll_allowed(cx))?;
        ready!(socket.poll_read(cx, buffer))?;
        let read = &buffer.filled()[before..];
        self.burst_bytes = burst_bytes + read.len() as u64;
        self.unauthenticated_bytes += read.len() as u64;
        self.memory.change(|state| state.frames.note_read(read));
        Poll::Ready(Ok(()))
    }
}

impl HttpMemory {
    /// Call it as the server hands over a request, before it reads on.
    pub fn request_body(&self) -> RequestBody {
        self.change(|state| state.open_bodies += 1);
        RequestBody(self.clone())
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.0.state.lock();
        change(&mut state);
        if self.0.connection.owner().is_some() {
            let bytes = HTTP_CONNECTION_BYTES + state.frames.kept_bytes();
            state.buffer.resize(bytes);
        }
    }
}

impl RequestBody {
    /// Call it for each DATA frame that is taken from the body, unless that is empty.
    pub fn note_frame(&self) {
        self.0.change(|state| state.frames.note_taken(1));
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        self.0.change(|state| {
            state.open_bodies -= 1;
            if state.open_bodies == 0 {
                state.frames.note_taken(u64::MAX);
            }
        });
    }
}
