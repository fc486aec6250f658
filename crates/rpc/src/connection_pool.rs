//! A process's pool of connections: one for each node and lane, shared by all callers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prost::Message;
use tidemark_env::Env;
use tidemark_protocol::wire::{Request, reply, request};
use tidemark_protocol::{
    MAX_ENTRIES_PER_MESSAGE, MAX_MESSAGE_BYTES, Reason, Refusal, TARGET_MESSAGE_BYTES,
};

use crate::client_stream::Connection;
use crate::{Broken, Network};

/// A request must fit a message even behind a nearly full batch.
const MAX_REQUEST_BYTES: usize = MAX_MESSAGE_BYTES - 2 * TARGET_MESSAGE_BYTES;
/// With each entry counted as this large, a message within the limit on bytes is also within the
/// limit on entries.
const ENTRY_BYTES: usize = MAX_MESSAGE_BYTES / MAX_ENTRIES_PER_MESSAGE;

/// Each lane has its own connection, so that a small read never queues behind a large segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Reads that a task is waiting for.
    Quick,
    /// Segments, long scans and everything else.
    Bulk,
}

/// Why a call has no answer.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CallError {
    /// The node refused it, and changed nothing.
    #[error("{0}")]
    Refused(Box<Refusal>),
    /// The stream broke or could not be opened. The request may have been carried out.
    #[error("{0}")]
    Unreachable(String),
    /// The deadline passed. The request may have been carried out, or may yet be.
    #[error("the node did not answer in time")]
    TimedOut,
}

/// A process's connections to nodes, shared by all its callers.
pub struct Peers {
    env: Env,
    network: Arc<dyn Network>,
    lanes: [Mutex<BTreeMap<String, Arc<Connection>>>; 2],
}

impl Peers {
    /// Connects on first use, and again after a stream breaks.
    pub fn new(env: Env, network: Arc<dyn Network>) -> Self {
        Self { env, network, lanes: Default::default() }
    }

    /// Sends one request once, and waits up to `limit` for its reply. Dropping the future cancels
    /// the request if it has not been sent yet.
    pub async fn call(
        &self,
        address: &str,
        lane: Lane,
        body: request::Body,
        limit: Duration,
    ) -> Result<reply::Body, CallError> {
        self.call_member(0, address, lane, body, limit).await
    }

    /// As [`Peers::call`], but a node of any other cluster refuses the request, unless `cluster` is 0.
    pub async fn call_member(
        &self,
        cluster: u64,
        address: &str,
        lane: Lane,
        body: request::Body,
        limit: Duration,
    ) -> Result<reply::Body, CallError> {
        let request = Request { id: 0, body: Some(body), cluster };
        let size_bytes = request.encoded_len() + request.entries() * ENTRY_BYTES;
        if size_bytes > MAX_REQUEST_BYTES {
            let message =
                format!("a request of {size_bytes} bytes is over the limit of {MAX_REQUEST_BYTES}");
            return Err(CallError::Refused(Refusal::new(Reason::Invalid, message).into()));
        }
        let call = self.connection(address, lane).call(request, size_bytes, self.env.now() + limit);
        match call.await {
            Some(Ok(reply::Body::Refusal(refusal))) => Err(CallError::Refused(refusal.into())),
            Some(Ok(body)) => Ok(body),
            Some(Err(Broken::Denied(why))) => {
                let message = format!("cannot call the node at {address}: {why}");
                Err(CallError::Refused(Refusal::new(Reason::Denied, message).into()))
            }
            Some(Err(Broken::Lost(why))) => {
                Err(CallError::Unreachable(format!("cannot reach the node at {address}: {why}")))
            }
            None => Err(CallError::TimedOut),
        }
    }

    fn connection(&self, address: &str, lane: Lane) -> Arc<Connection> {
        let mut connections = self.lanes[lane as usize].lock();
        if let Some(connection) = connections.get(address).filter(|connection| connection.is_open())
        {
            return connection.clone();
        }
        connections.retain(|_, connection| connection.is_open());
        let connection = Arc::new(Connection::open(&self.env, &*self.network, address));
        connections.insert(address.to_owned(), connection.clone());
        connection
    }
}
