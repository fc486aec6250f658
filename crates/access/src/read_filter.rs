//! A socket whose reads pass through a filter, and whose writes go straight on.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::Duplex;

/// Buffers, delays or watches what is read from a socket.
pub trait ReadFilter: Send + Unpin {
    /// As [`AsyncRead::poll_read`] on `socket`.
    fn poll_read(
        &mut self,
        socket: Pin<&mut impl AsyncRead>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>>;
}

/// A socket with a [`ReadFilter`].
pub struct Filtered<S, F> {
    socket: S,
    filter: F,
}

impl<S, F> Filtered<S, F> {
    /// All further reads of `socket` pass through `filter`.
    pub fn new(socket: S, filter: F) -> Self {
        Self { socket, filter }
    }
}

impl<S: Duplex, F: ReadFilter> Duplex for Filtered<S, F> {
    fn unread_bytes(&self) -> u64 {
        self.socket.unread_bytes()
    }
}

impl<S: Duplex, F: ReadFilter> AsyncRead for Filtered<S, F> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, filter } = self.get_mut();
        filter.poll_read(Pin::new(socket), cx, buffer)
    }
}

impl<S: Duplex, F: ReadFilter> AsyncWrite for Filtered<S, F> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
