//! The listening socket and its connections.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::TryFutureExt;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::Faults;
use crate::constants::{BACKLOG, BUFFER_BYTES};
use crate::reply::Reply;
use crate::service::Service;
use crate::store::Store;

/// An S3 server over HTTP. It takes any credentials, or none.
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    service: Arc<Service>,
}

impl Server {
    /// Loads what `dir` holds, and listens. Call it within a Tokio runtime.
    pub fn bind(dir: &Path, address: SocketAddr, faults: Faults) -> Result<Self> {
        faults.check()?;
        let store = Store::open(dir).with_context(|| format!("cannot use {}", dir.display()))?;
        let listener = listen(address).with_context(|| format!("cannot listen on {address}"))?;
        let service = Arc::new(Service::new(store, faults));
        Ok(Self { address: listener.local_addr()?, listener, service })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Serves for ever. There is nothing to save at the end, so any signal may stop it.
    pub async fn run(self) -> Infallible {
        loop {
            tokio::spawn(converse(self.service.clone(), accept(&self.listener).await));
        }
    }
}

/// Waits out errors, such as a lack of descriptors.
pub(crate) async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    // Each request in flight has a connection of its own. If this fails we serve fewer.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn converse(service: Arc<Service>, stream: TcpStream) -> Result<()> {
    stream.set_nodelay(true)?;
    let serve = service_fn(|request| service.clone().serve(request).map_ok(Reply::into_response));
    let mut builder = http1::Builder::new();
    Ok(builder.max_buf_size(BUFFER_BYTES).serve_connection(TokioIo::new(stream), serve).await?)
}
