//! The real network.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt, future};
use tidemark_env::Env;
use tidemark_protocol::MAX_MESSAGE_BYTES;
use tidemark_protocol::wire::tidemark_client::TidemarkClient;
use tidemark_protocol::wire::tidemark_server::{Tidemark, TidemarkServer};
use tidemark_protocol::wire::{Replies, Reply, Request, Requests};
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Endpoint, Server};
use tonic::{Response, Status, Streaming};

use crate::exchange::{answer, exchange, reply};
use crate::{Network, Service};

const CONNECT_LIMIT: Duration = Duration::from_secs(2);
/// A silent peer is pinged after this long, and given up after [`PING_LIMIT`] more.
const PING_AFTER: Duration = Duration::from_secs(2);
const PING_LIMIT: Duration = Duration::from_secs(5);
/// A node is patient with its callers, which may be pausing to collect garbage.
const CALLER_PING: Duration = Duration::from_secs(30);
const WINDOW_BYTES: u32 = 4 << 20;
const FRAME_BYTES: u32 = 1 << 20;

/// gRPC over TCP. It needs a Tokio runtime.
#[derive(Clone, Copy, Debug, Default)]
pub struct Grpc;

impl Network for Grpc {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, String>> {
        let uri = format!("http://{address}");
        let open = async move {
            let endpoint = Endpoint::from_shared(uri)
                .map_err(|_| "an address is written host:port".to_owned())?
                .connect_timeout(CONNECT_LIMIT)
                .http2_keep_alive_interval(PING_AFTER)
                .keep_alive_timeout(PING_LIMIT)
                .initial_stream_window_size(WINDOW_BYTES)
                .initial_connection_window_size(WINDOW_BYTES)
                .max_frame_size(FRAME_BYTES);
            let channel = endpoint.connect().await.map_err(|error| root_cause(&error))?;
            let mut client =
                TidemarkClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
            let replies =
                client.exchange(Outgoing(requests)).await.map_err(|status| root_cause(&status))?;
            Ok(replies.into_inner().map_err(|status| root_cause(&status)))
        };
        open.boxed().try_flatten_stream().boxed()
    }
}

/// Hides the trait object, whose lifetime the compiler cannot follow through tonic's futures.
struct Outgoing(BoxStream<'static, Requests>);

impl Stream for Outgoing {
    type Item = Requests;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Requests>> {
        self.0.poll_next_unpin(cx)
    }
}

fn root_cause(mut error: &dyn std::error::Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}

/// Serves `service` on `listener` until the future is dropped.
pub async fn serve(
    env: Env,
    service: Arc<dyn Service>,
    listener: TcpListener,
) -> Result<(), tonic::transport::Error> {
    Server::builder()
        .http2_keepalive_interval(Some(CALLER_PING))
        .http2_keepalive_timeout(Some(CALLER_PING))
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .serve_with_incoming(
            TidemarkServer::new(Adapter { env, service })
                .max_decoding_message_size(MAX_MESSAGE_BYTES),
            TcpIncoming::from(listener).with_nodelay(Some(true)),
        )
        .await
}

struct Adapter {
    env: Env,
    service: Arc<dyn Service>,
}

#[tonic::async_trait]
impl Tidemark for Adapter {
    type ExchangeStream = BoxStream<'static, Result<Replies, Status>>;

    async fn exchange(
        &self,
        call: tonic::Request<Streaming<Requests>>,
    ) -> Result<Response<Self::ExchangeStream>, Status> {
        // A malformed frame ends the requests. Its error follows the replies to those before it.
        let (fail, failure) = oneshot::channel();
        let requests = call.into_inner().scan(Some(fail), |fail, batch| {
            future::ready(batch.map_err(|status| fail.take().map(|fail| fail.send(status))).ok())
        });
        let replies = exchange(self.env.clone(), self.service.session(), requests.boxed());
        let failure =
            stream::once(failure).filter_map(|status| future::ready(status.ok().map(Err)));
        Ok(Response::new(replies.map(Ok).chain(failure).boxed()))
    }

    async fn call(&self, call: tonic::Request<Request>) -> Result<Response<Reply>, Status> {
        let request = call.into_inner();
        let (id, (finish, finished)) = (request.id, oneshot::channel());
        self.env.detach(
            answer(self.service.session(), request).map(|answer| drop(finish.send(answer))),
        );
        let answer = finished.await.map_err(|_| Status::unavailable("the node is stopping"))?;
        Ok(Response::new(reply(id, answer)))
    }
}
