//! The gRPC client: a [`Network`] over HTTP/2, with TLS and a bearer token.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt, future};
use hyper_util::rt::TokioIo;
use tidemark_access::{Alpn, Credentials, DialError, Dialer, Socket, Token};
use tidemark_env::Env;
use tidemark_protocol::MAX_MESSAGE_BYTES;
use tidemark_protocol::wire::tidemark_client::TidemarkClient;
use tidemark_protocol::wire::{Replies, Requests};
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Status};

use crate::constants::{
    CLIENT_KEEPALIVE_INTERVAL, CLIENT_KEEPALIVE_TIMEOUT, CONNECT_TIMEOUT, FRAME_BYTES, WINDOW_BYTES,
};
use crate::{Broken, Network};

/// gRPC over TCP. It needs a Tokio runtime. The default has no token and no TLS.
#[derive(Clone, Default)]
pub struct Grpc(Arc<Dialer>);

impl Grpc {
    /// Sends `credentials` on each stream.
    pub fn new(credentials: Credentials) -> Self {
        Self(Arc::new(Dialer::new(credentials)))
    }

    pub(crate) async fn dial(
        &self,
        address: &str,
        alpn: Alpn,
    ) -> Result<(Socket, Option<Token>), Broken> {
        let dialled = Env::system().timeout(CONNECT_TIMEOUT, self.0.dial(address, alpn)).await;
        let dialled = dialled.map_err(|_| Broken::Lost("timed out while connecting".into()))?;
        dialled.map_err(|error| match error {
            DialError::Unencrypted => Broken::Denied(error.to_string()),
            DialError::Io(error) => lost(&error),
        })
    }

    async fn open(
        self,
        address: String,
        requests: Outgoing,
    ) -> Result<impl Stream<Item = Result<Replies, Broken>>, Broken> {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))
            .map_err(|_| Broken::Lost("an address is written host:port".into()))?;
        let (socket, token) = self.dial(&address, Alpn::Http2).await?;
        let channel = channel(endpoint, socket).await.map_err(|why| self.hinted(why))?;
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
            Code::Unauthenticated => self.denied(token.as_ref(), status.message().into()).await,
            Code::ResourceExhausted => failed(&status),
            _ => self.hinted(failed(&status)),
        })
    }

    /// That is not final if `token` was replaced, and then revoked, while the stream was being opened.
    pub(crate) async fn denied(&self, token: Option<&Token>, why: String) -> Broken {
        if self.0.has_replaced(token).await { Broken::Lost(why) } else { Broken::Denied(why) }
    }

    /// Adds a hint about TLS: a plaintext client of a TLS port sees only a protocol error.
    fn hinted(&self, broken: Broken) -> Broken {
        match broken {
            Broken::Lost(why) if !self.0.has_tls() => {
                Broken::Lost(format!("{why} (if it uses TLS, give its certificate authority)"))
            }
            other => other,
        }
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

pub(crate) fn lost(mut error: &(dyn std::error::Error + 'static)) -> Broken {
    while let Some(source) = error.source() {
        error = source;
    }
    Broken::Lost(error.to_string())
}
