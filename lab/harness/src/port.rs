//! An address for a server that starts later, or that restarts.

use std::net::{Ipv4Addr, SocketAddr};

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
    pub fn reserve() -> std::io::Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let address = socket.local_addr()?;
        Ok(Self { address, _reservation: cfg!(target_os = "linux").then_some(socket) })
    }
}
