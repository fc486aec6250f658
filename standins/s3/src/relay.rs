//! One machine's link to the servers. A server can limit its own bandwidth, but not what one caller
//! gets from all servers together.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};

use crate::Control;
use crate::constants::{RELAY_LIMIT_POLL, RELAY_PIECE_BYTES};
use crate::link::Link;
use crate::server::{accept, listen};

/// Passes connections on to servers, with a port for each. All share one link, whose rate is the
/// first server's [`relay_bytes_per_s`](crate::Faults::relay_bytes_per_s).
pub struct Relay {
    /// Each with its server.
    listeners: Vec<(TcpListener, SocketAddr)>,
}

#[derive(Default)]
struct Links {
    up: Link,
    down: Link,
    bytes_per_s: Mutex<Option<u64>>,
}

impl Relay {
    /// Listens on consecutive ports from `first` on, or on free ones if that has port 0. Call it within
    /// a Tokio runtime.
    pub fn bind(first: SocketAddr, servers: &[SocketAddr]) -> Result<Self> {
        ensure!(!servers.is_empty(), "a relay needs a server");
        let bind = |(index, &server): (usize, _)| {
            let port = if first.port() == 0 { 0 } else { usize::from(first.port()) + index };
            let port = port.try_into().context("too few ports follow the first")?;
            let address = SocketAddr::new(first.ip(), port);
            Ok((listen(address).with_context(|| format!("cannot listen on {address}"))?, server))
        };
        Ok(Self { listeners: servers.iter().enumerate().map(bind).collect::<Result<_>>()? })
    }

    /// Where it listens for each server.
    pub fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        self.listeners.iter().map(|(listener, _)| listener.local_addr()).collect()
    }

    /// Serves for ever.
    pub async fn run(self) -> Infallible {
        let links = Arc::new(Links::default());
        let serve = async |(listener, server): &(TcpListener, SocketAddr)| loop {
            tokio::spawn(links.clone().connect(accept(listener).await, *server));
        };
        let serving = join_all(self.listeners.iter().map(serve));
        tokio::join!(links.follow_limit(self.listeners[0].1), serving).0
    }
}

impl Links {
    /// While the server is away, the last limit stays.
    async fn follow_limit(&self, server: SocketAddr) -> Infallible {
        loop {
            if let Ok(faults) = Control::new([server]).faults().await {
                *self.bytes_per_s.lock() = faults[0].relay_bytes_per_s;
            }
            tokio::time::sleep(RELAY_LIMIT_POLL).await;
        }
    }

    async fn connect(self: Arc<Self>, mut caller: TcpStream, server: SocketAddr) -> io::Result<()> {
        let mut server = TcpStream::connect(server).await?;
        caller.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ((from_caller, to_caller), (from_server, to_server)) = (caller.split(), server.split());
        let up = self.copy(&self.up, from_caller, to_server);
        tokio::try_join!(up, self.copy(&self.down, from_server, to_caller)).map(drop)
    }

    async fn copy(&self, link: &Link, from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        loop {
            from.readable().await?;
            let mut piece = Vec::with_capacity(RELAY_PIECE_BYTES);
            match from.try_read_buf(&mut piece) {
                Ok(0) => return to.shutdown().await,
                Ok(size_bytes) => {
                    link.carry(size_bytes as u64, || *self.bytes_per_s.lock()).await;
                    to.write_all(&piece).await?;
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::AsyncReadExt;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test]
    async fn downloads_from_different_servers_share_the_limit() {
        let links = Arc::new(Links { bytes_per_s: Some(4 << 20).into(), ..Links::default() });
        let download = async |byte: u8| {
            let [server, relay] = [(); 2].map(|()| listen(([127, 0, 0, 1], 0).into()).unwrap());
            let mut caller = TcpStream::connect(relay.local_addr().unwrap()).await.unwrap();
            tokio::spawn(links.clone().connect(accept(&relay).await, server.local_addr().unwrap()));
            tokio::spawn(
                async move { accept(&server).await.write_all(&vec![byte; 1 << 20]).await },
            );
            let mut received = Vec::new();
            caller.read_to_end(&mut received).await.unwrap();
            assert!(received == vec![byte; 1 << 20]);
        };
        let began = Instant::now();
        tokio::join!(download(1), download(2));
        assert!(began.elapsed() >= Duration::from_millis(500));
    }
}
