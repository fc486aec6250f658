//! Serves a connection of gRPC: HTTP/2 settings, and authentication of each call.

use std::convert::Infallible;
use std::future::ready;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use hyper::body::Incoming;
use hyper::header::AUTHORIZATION;
use hyper::http::request::Parts;
use hyper::rt::Executor;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use tidemark_access::{HTTP2_FRAME_BYTES, HTTP2_TABLE_BYTES, HttpMemory, HttpSocket, Socket};
use tidemark_env::Env;
use tonic::Status;
use tonic::body::Body;
use tonic::service::Routes;
use tower::ServiceExt;

use crate::body_buffer_limit::{Anonymous, Encoded, Outbound, Queued};
use crate::constants::{
    CALL_BYTES, MAX_CALLS_PER_CONNECTION, MAX_HEADER_BYTES, MIN_WINDOW_BYTES,
    REFLECTION_CALL_BYTES, SEND_BUFFER_BYTES, SERVER_KEEPALIVE, WINDOW_BYTES, WINDOW_PART,
};
use crate::grpc_services::{
    HEALTH_PATH, REFLECTION_PATH, TIDEMARK_PATH, own_replies, with_own_messages,
};
use crate::principal::{Admission, no_memory};

const ENCODING: &str = "grpc-encoding";

/// Keeps a connection's streams on its thread.
#[derive(Clone)]
struct SameThreadExecutor(Env);

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for SameThreadExecutor {
    fn execute(&self, stream: F) {
        self.0.detach(stream);
    }
}

/// `share_bytes` is its even share of the memory for connections' buffers.
pub(crate) async fn serve(
    admission: Admission,
    routes: Routes,
    socket: Socket,
    share_bytes: u64,
) -> hyper::Result<()> {
    let window_bytes =
        (share_bytes / WINDOW_PART).clamp(MIN_WINDOW_BYTES.into(), WINDOW_BYTES.into()) as u32;
    let executor = SameThreadExecutor(admission.env.clone());
    let (socket, memory) =
        HttpSocket::wrap(admission.env.clone(), socket, admission.connection.clone());
    let call = move |request| call(&admission, &memory, &routes, request);
    http2::Builder::new(executor)
        .timer(TokioTimer::new())
        .keep_alive_interval(SERVER_KEEPALIVE)
        .keep_alive_timeout(SERVER_KEEPALIVE)
        .initial_stream_window_size(window_bytes)
        .initial_connection_window_size(window_bytes)
        .max_frame_size(HTTP2_FRAME_BYTES)
        .header_table_size(HTTP2_TABLE_BYTES)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_send_buf_size(SEND_BUFFER_BYTES.min(window_bytes / 2) as usize)
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        .serve_connection(TokioIo::new(socket), service_fn(call))
        .await
}

/// Authenticates every call of every service. Only a health check needs no token.
///
/// All of that is done before the connection reads on, so a call that is refused holds nothing.
fn call(
    admission: &Admission,
    memory: &HttpMemory,
    routes: &Routes,
    call: Request<Incoming>,
) -> BoxFuture<'static, Result<Response<Body>, Infallible>> {
    let Admission { env, connection, .. } = admission;
    let refuse = |why: Status| ready(Ok(why.into_http())).boxed();
    let (head, body) = call.into_parts();
    let authorization = head.headers.get(AUTHORIZATION).map(|value| value.as_bytes());
    let is_anonymous = authorization.is_none() && head.uri.path().starts_with(HEALTH_PATH);
    let caller = (!is_anonymous).then(|| admission.admit(authorization)).transpose();
    let call = without_headers(&head, Queued::new(body, memory.request_body()));
    let caller = match caller {
        Ok(Some(caller)) => caller,
        Ok(None) => {
            let Some(permit) = connection.anonymous_call().map(Arc::new) else {
                return refuse(Status::resource_exhausted("too many health checks at once"));
            };
            let keep = |it: Response<_>| it.map(|body| Body::new(Anonymous { body, permit }));
            return routes.clone().oneshot(call).map_ok(keep).boxed();
        }
        Err(why) => return refuse(why),
    };
    let buffer = match head.uri.path().starts_with(REFLECTION_PATH) {
        true => connection.reserve(REFLECTION_CALL_BYTES),
        false => connection.buffer(CALL_BYTES),
    };
    if connection.is_closed() {
        return refuse(no_memory());
    }
    let revoked = env.spawn(caller.login.clone().revoked());
    let call = match head.uri.path().starts_with(TIDEMARK_PATH) {
        true => with_own_messages(call, caller),
        false => call.map(Body::new),
    };
    let (response, connection) = (routes.clone().oneshot(call), connection.clone());
    Box::pin(async move {
        let mut response = response.await?;
        let own = own_replies(&mut response);
        Ok(response.map(|body| {
            let replies = own.unwrap_or(Encoded::Library(body));
            Body::new(Outbound::new(replies, connection, buffer, revoked))
        }))
    })
}

/// Decoded headers take many times their size, and the path keeps the buffer that it was read into.
/// The services need only a copy of that, and to know whether messages are compressed.
fn without_headers<B>(head: &Parts, body: B) -> Request<B> {
    let mut call = Request::new(body);
    (*call.method_mut(), *call.version_mut()) = (head.method.clone(), head.version);
    *call.uri_mut() = head.uri.path().parse().unwrap_or_default();
    if let Some(encoding) = head.headers.get(ENCODING) {
        call.headers_mut().insert(ENCODING, encoding.clone());
    }
    call
}
