//! A process's pool of connections: one for each node and lane, shared by all callers.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use tidemark_env::{Env, Instant};
use tidemark_protocol::wire::{Request, reply, request};
use tidemark_protocol::{
    MAX_ENTRIES_PER_MESSAGE, MAX_MESSAGE_BYTES, PartitionId, Reason, Refusal, TARGET_MESSAGE_BYTES,
};

use crate::client_stream::{Call, Connection, Outcome, Received};
use crate::packed_reads::{HandleIssuer, PackedRead, StoreHandle};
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
    handles: HandleIssuer,
}

/// A node that is read from often. It remembers its connections, so use it with only one [`Peers`].
pub struct Peer {
    address: String,
    lanes: [Mutex<Option<Arc<Connection>>>; 2],
}

impl Peer {
    /// The node at `address`.
    pub fn new(address: &str) -> Self {
        Self { address: address.into(), lanes: Default::default() }
    }

    /// When the node last said that it has a queue of reads, and takes no requests on [`Lane::Quick`] for now.
    pub fn held_back_at(&self) -> Option<Instant> {
        self.lanes[Lane::Quick as usize].lock().as_ref()?.held_back_at()
    }
}

/// A packed read under way. It gives one whole [`AnswerRef`](tidemark_protocol::AnswerRef).
pub struct ReadCall<'a> {
    call: Call,
    address: &'a str,
}

impl Future for ReadCall<'_> {
    type Output = Result<Bytes, CallError>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.call).poll(cx).map(|outcome| match received(self.address, outcome)? {
            Received::Packed(answer) => Ok(answer),
            Received::Reply(_) => Err(mismatched(self.address)),
        })
    }
}

impl Peers {
    /// Connects on first use, and again after a stream breaks.
    pub fn new(env: Env, network: Arc<dyn Network>) -> Self {
        Self { env, network, lanes: Default::default(), handles: HandleIssuer::default() }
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
        match received(address, call.await)? {
            Received::Reply(body) => Ok(*body),
            Received::Packed(_) => Err(mismatched(address)),
        }
    }

    /// A handle for reads of `partition` through these connections.
    pub fn handle(&self, partition: PartitionId) -> StoreHandle {
        self.handles.issue(partition)
    }

    /// Queues one packed read at once. Dropping the future cancels it, on the node too.
    pub fn read<'a>(
        &self,
        peer: &'a Peer,
        lane: Lane,
        read: PackedRead<'_>,
        deadline: Instant,
    ) -> ReadCall<'a> {
        let (address, mut known) = (&peer.address, peer.lanes[lane as usize].lock());
        known.take_if(|connection| !connection.is_open());
        let connection = known.get_or_insert_with(|| self.connection(address, lane));
        ReadCall { call: connection.read(read, deadline), address }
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

fn received(address: &str, outcome: Outcome) -> Result<Received, CallError> {
    match outcome.ok_or(CallError::TimedOut)? {
        Ok(Received::Reply(body)) => match *body {
            reply::Body::Refusal(refusal) => Err(CallError::Refused(refusal.into())),
            _ => Ok(Received::Reply(body)),
        },
        Ok(packed) => Ok(packed),
        Err(Broken::Denied(why)) => {
            let message = format!("cannot call the node at {address}: {why}");
            Err(CallError::Refused(Refusal::new(Reason::Denied, message).into()))
        }
        Err(Broken::Lost(why)) => {
            Err(CallError::Unreachable(format!("cannot reach the node at {address}: {why}")))
        }
    }
}

fn mismatched(address: &str) -> CallError {
    CallError::Unreachable(format!("the node at {address} has sent a reply of the wrong kind"))
}
