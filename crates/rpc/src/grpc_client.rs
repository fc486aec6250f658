//! The gRPC client: a [`Network`] over HTTP/2, with TLS and a bearer token.

use std::pin::Pin;
use std::task::{Context, Poll};

use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt, future};
use hyper_util::rt::TokioIo;
use tidemark_access::{Alpn, Credentials, Socket, Token};
use tidemark_protocol::MAX_MESSAGE_BYTES;
use tidemark_protocol::wire::tidemark_client::TidemarkClient;
use tidemark_protocol::wire::{Replies, Requests};
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Status};

use crate::connector::{Connector, lost};
use crate::constants::{
    CLIENT_KEEPALIVE_INTERVAL, CLIENT_KEEPALIVE_TIMEOUT, FRAME_BYTES, WINDOW_BYTES,
};
use crate::{Broken, Network};

/// gRPC over TCP. It needs a Tokio runtime. The default has no token and no TLS.
#[derive(Clone, Default)]
pub struct Grpc(Connector);

impl Grpc {
    /// Sends `credentials` on each stream.
    pub fn new(credentials: Credentials) -> Self {
        Self(Connector::new(credentials))
    }

    async fn open(
        self,
        address: String,
        requests: Outgoing,
    ) -> Result<impl Stream<Item = Result<Replies, Broken>>, Broken> {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))
            .map_err(|_| Broken::Lost("an address is written host:port".into()))?;
        let (socket, token) = self.0.dial(&address, Alpn::Http2).await?;
        let channel = channel(endpoint, socket).await.map_err(|why| self.0.hinted(why))?;
        let mut client = TidemarkClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let mut call = tonic::Request::new(requests);
        if let Some(bearer) = token.as_ref().and_then(bearer) {
            call.metadata_mut().insert("authorization", bearer);
        }
        let status = match client.exchange(call).await {
            // A token that is revoked later leaves calls under way, and the next stream may have a new one.
            Ok(replies) => return Ok(replies.into_inner().map_err(|status| failed(&status))),
            Err(status) => status,
        };
        Err(match status.code() {
            Code::Unauthenticated => self.0.denied(token.as_ref(), status.message().into()).await,
            Code::ResourceExhausted => failed(&status),
            _ => self.0.hinted(failed(&status)),
        })
    }
}

impl Network for Grpc {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        self.clone().open(address.into(), Outgoing(requests)).boxed().try_flatten_stream().boxed()
    }
}

/// HTTP/2 over this one socket. A stream that breaks is followed by another, on a new one.
async fn channel(endpoint: Endpoint, socket: Socket) -> Result<Channel, Broken> {
    let mut socket = Some(TokioIo::new(socket));
    let once = move |_| future::ready(socket.take().ok_or("the connection has ended"));
    endpoint
        .http2_keep_alive_interval(CLIENT_KEEPALIVE_INTERVAL)
        .keep_alive_timeout(CLIENT_KEEPALIVE_TIMEOUT)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .connect_with_connector(tower::service_fn(once))
        .await
        .map_err(|error| lost(&error))
}

fn bearer(token: &Token) -> Option<AsciiMetadataValue> {
    let mut value = AsciiMetadataValue::try_from(format!("Bearer {}", token.reveal())).ok()?;
    value.set_sensitive(true);
    Some(value)
}

/// Hides the trait object, whose lifetime the compiler cannot follow through tonic's futures.
struct Outgoing(BoxStream<'static, Requests>);

impl Stream for Outgoing {
    type Item = Requests;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Requests>> {
        self.0.poll_next_unpin(cx)
    }
}

fn failed(status: &Status) -> Broken {
    std::error::Error::source(status).map_or_else(|| Broken::Lost(status.message().into()), lost)
}
