//! Batched calls to nodes, over gRPC or any other network.
//!
//! A caller's [`Peers`] keeps a few streams to each node and packs whatever calls are waiting into
//! one message. The node's side of a stream is an [`exchange()`]. Between the two lies a [`Network`]:
//! [`Grpc`] in production, something crueller in the simulation. A [`Server`] learns who is calling
//! once for each stream, and keeps what its callers hold within [`Limits`].
//!
//! - The caller's side: `peers` has a `connection` for each node and lane, which `grpc` carries.
//! - The node's side: `server` takes a call to one of the `services`. An `exchange` starts each
//!   request, and gathers the replies in an `outbox`.
//! - What a `caller` holds is counted: its buffers in `bodies`, and what waits in its `share`.
//! - Connections run on `threads`, as `packing` deals them out.

mod bodies;
mod caller;
mod connection;
mod exchange;
mod grpc;
mod outbox;
mod packing;
mod peers;
mod server;
mod services;
mod share;
mod threads;

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use tidemark_protocol::Refusal;
use tidemark_protocol::wire::{Replies, Requests, reply, request};

pub use crate::exchange::exchange;
pub use crate::grpc::Grpc;
pub use crate::peers::{CallError, Lane, Peers};
pub use crate::server::{Limits, Server, serve};

/// Why a stream has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Broken {
    /// It broke, or could not be opened.
    Lost(String),
    /// The node refused the token, and carried out nothing.
    Denied(String),
}

/// Carries ordered streams of messages to nodes and back.
pub trait Network: Send + Sync + 'static {
    /// Opens a stream to the node at `address`. The replies end, or end in an error, once the
    /// stream is broken; that includes a node that has been silent for some seconds.
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>>;
}

/// What answers requests.
pub trait Service: Send + Sync + 'static {
    /// The state of one new stream.
    fn session(&self) -> Arc<dyn Session>;

    /// What a health check is told.
    fn is_ready(&self) -> bool {
        true
    }
}

/// Answers the requests of one stream.
pub trait Session: Send + Sync + 'static {
    /// Refuses a request that is meant for another cluster than the node's.
    fn check_cluster(&self, _cluster: u64) -> Result<(), Refusal> {
        Ok(())
    }

    /// Answers one request. The future is always run to its end, so it must have a deadline.
    fn answer(
        self: Arc<Self>,
        request: request::Body,
    ) -> BoxFuture<'static, Result<reply::Body, Refusal>>;
}
