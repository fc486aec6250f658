//! A stream by hand on either transport, so that one test covers both. A message has the same
//! header in each.

use bytes::Bytes;
use prost::Message;
use tidemark_access::Credentials;
use tidemark_protocol::wire::{Replies, request};
use tonic::Code;

use crate::raw_grpc::{self, EXCHANGE};
use crate::{TIMEOUT, Transport, raw_frames};

pub enum Stream {
    Frames(raw_frames::Connection),
    Grpc { call: raw_grpc::Call, _connection: raw_grpc::Connection },
}

impl Stream {
    /// On a connection of its own.
    pub async fn open(transport: Transport, address: &str, credentials: &Credentials) -> Self {
        match transport {
            Transport::Frames => {
                Self::Frames(raw_frames::Connection::open(address, credentials).await)
            }
            Transport::Grpc => {
                let connection = raw_grpc::Connection::open(address, credentials).await;
                Self::Grpc { call: connection.start(EXCHANGE).await, _connection: connection }
            }
        }
    }

    /// The node may have ended the stream, which shows when it is read.
    pub fn send(&mut self, bytes: Bytes) {
        match self {
            Self::Frames(connection) => connection.send(bytes),
            Self::Grpc { call, .. } => call.send(bytes),
        }
    }

    pub fn send_all(&mut self, bodies: impl IntoIterator<Item = request::Body>) {
        self.send(raw_grpc::framed_requests(bodies));
    }

    /// Waits until the node has let the stream in, or says why it has not.
    pub async fn admitted(&mut self) -> Result<(), Code> {
        match self {
            Self::Frames(connection) => connection.admitted().await,
            Self::Grpc { call, .. } => call.admitted().await.map(drop),
        }
    }

    /// The next message, or how the stream ended. A broken connection is `Unavailable`.
    pub async fn next(&mut self) -> Result<Replies, Code> {
        match self {
            Self::Frames(connection) => {
                let message = tokio::time::timeout(TIMEOUT, connection.message()).await;
                Ok(Replies::decode(&message.expect("the node says nothing")?[..]).unwrap())
            }
            Self::Grpc { call, .. } => call.next().await,
        }
    }
}
