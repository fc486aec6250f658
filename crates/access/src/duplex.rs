//! A connection, with TLS or without.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::{client, server};

use crate::constants::TLS_READ_BYTES;
use crate::{Filtered, ReadFilter, SpareBuffer};

thread_local! {
    static SPARE: SpareBuffer = SpareBuffer::default();
}

/// A connection, with TLS or without.
pub type Socket = Box<dyn Duplex>;

/// Bytes both ways.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {
    /// How much has arrived, and waits in the kernel to be read.
    fn unread_bytes(&self) -> u64;
}

/// What TLS reads from. By itself it would make a system call for each 4 KiB.
pub(crate) fn buffered<T: Duplex>(socket: T) -> Filtered<T, ReadAhead> {
    Filtered::new(socket, ReadAhead::default())
}

/// It has a buffer only while that holds something.
#[derive(Default)]
pub(crate) struct ReadAhead {
    buffer: Vec<u8>,
    taken_bytes: usize,
}

impl ReadFilter for ReadAhead {
    fn poll_read(
        &mut self,
        mut socket: Pin<&mut impl AsyncRead>,
        cx: &mut Context<'_>,
        target: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut read = Poll::Ready(Ok(()));
        if self.buffer.is_empty() {
            (self.buffer, self.taken_bytes) = (SPARE.with(SpareBuffer::take), 0);
            self.buffer.reserve_exact(TLS_READ_BYTES);
            read = pin!(socket.read_buf(&mut self.buffer)).poll(cx).map_ok(drop);
        }
        let rest = &self.buffer[self.taken_bytes..];
        let given = &rest[..rest.len().min(target.remaining())];
        target.put_slice(given);
        self.taken_bytes += given.len();
        if self.taken_bytes == self.buffer.len() {
            SPARE.with(|spare| spare.put_back(&mut self.buffer));
        }
        read
    }
}

impl Duplex for Socket {
    fn unread_bytes(&self) -> u64 {
        (**self).unread_bytes()
    }
}

impl Duplex for TcpStream {
    fn unread_bytes(&self) -> u64 {
        rustix::io::ioctl_fionread(self).unwrap_or(0)
    }
}

impl<T: Duplex> Duplex for client::TlsStream<T> {
    fn unread_bytes(&self) -> u64 {
        self.get_ref().0.unread_bytes()
    }
}

impl<T: Duplex> Duplex for server::TlsStream<T> {
    fn unread_bytes(&self) -> u64 {
        self.get_ref().0.unread_bytes()
    }
}
