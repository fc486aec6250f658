//! An address for a server that starts later, or that restarts.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::{fs, io};

use tokio::net::TcpSocket;

/// A port on loopback, which is kept for its server until this is dropped.
pub struct Port {
    /// Where the server is to listen.
    pub address: SocketAddr,
    /// Bound but never listening. Linux lets the server bind beside it, and while the server is
    /// down gives the port to nobody else and refuses connections.
    _reservation: Option<TcpSocket>,
}

impl Port {
    /// Takes a free one.
    pub fn reserve() -> io::Result<Self> {
        Self::bind(0)
    }

    /// Takes the one that `file` names if it can, or else a free one, and writes its number there.
    pub(crate) fn reserve_again(file: &Path) -> io::Result<Self> {
        let last = fs::read_to_string(file).ok().and_then(|text| text.trim().parse().ok());
        let port = Self::bind(last.unwrap_or(0)).or_else(|_| Self::reserve())?;
        fs::write(file, format!("{}\n", port.address.port()))?;
        Ok(port)
    }

    fn bind(number: u16) -> io::Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, number).into())?;
        let address = socket.local_addr()?;
        Ok(Self { address, _reservation: cfg!(target_os = "linux").then_some(socket) })
    }
}
