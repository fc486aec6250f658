//! A connection, with TLS or without.

use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::{client, server};

use crate::constants::TLS_READ_BYTES;

/// A connection, with TLS or without.
pub type Socket = Box<dyn Duplex>;

/// Bytes both ways.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {
    /// How much has arrived, and waits in the kernel to be read.
    fn unread_bytes(&self) -> u64;
}

/// What TLS reads from. By itself it would make a system call for each 4 KiB.
pub(crate) fn buffered<T: Duplex>(socket: T) -> BufReader<T> {
    BufReader::with_capacity(TLS_READ_BYTES, socket)
}

impl Duplex for TcpStream {
    fn unread_bytes(&self) -> u64 {
        rustix::io::ioctl_fionread(self).unwrap_or(0)
    }
}

impl<T: Duplex> Duplex for client::TlsStream<BufReader<T>> {
    fn unread_bytes(&self) -> u64 {
        self.get_ref().0.get_ref().unread_bytes()
    }
}

impl<T: Duplex> Duplex for server::TlsStream<BufReader<T>> {
    fn unread_bytes(&self) -> u64 {
        self.get_ref().0.get_ref().unread_bytes()
    }
}
