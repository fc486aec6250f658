//! Serves a connection of gRPC: HTTP/2 settings, and authentication of each call.

use std::convert::Infallible;
use std::sync::Arc;

use hyper::body::Incoming;
use hyper::header::AUTHORIZATION;
use hyper::rt::Executor;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use tidemark_env::Env;
use tonic::Status;
use tonic::body::Body;
use tonic::service::Routes;
use tower::ServiceExt;

use crate::body_buffer_limit::{Inbound, Outbound};
use crate::constants::{
    CALL_BYTES, FRAME_BYTES, MAX_CALLS_PER_CONNECTION, MIN_WINDOW_BYTES, SEND_BUFFER_BYTES,
    SERVER_KEEPALIVE, WINDOW_BYTES, WINDOW_PART,
};
use crate::grpc_services::HEALTH_PATH;
use crate::principal::Admission;
use crate::rewound::Rewound;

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
    socket: Rewound,
    share_bytes: u64,
) -> hyper::Result<()> {
    let window_bytes =
        (share_bytes / WINDOW_PART).clamp(MIN_WINDOW_BYTES.into(), WINDOW_BYTES.into()) as u32;
    let executor = SameThreadExecutor(admission.env.clone());
    let call = move |request| call(admission.clone(), routes.clone(), request);
    http2::Builder::new(executor)
        .timer(TokioTimer::new())
        .keep_alive_interval(SERVER_KEEPALIVE)
        .keep_alive_timeout(SERVER_KEEPALIVE)
        .initial_stream_window_size(window_bytes)
        .initial_connection_window_size(window_bytes)
        .max_frame_size(FRAME_BYTES.min(window_bytes / 4))
        .max_send_buf_size(SEND_BUFFER_BYTES.min(window_bytes / 2) as usize)
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        .serve_connection(TokioIo::new(socket), service_fn(call))
        .await
}

/// Authenticates every call of every service. Only a health check needs no token.
async fn call(
    admission: Admission,
    routes: Routes,
    mut call: Request<Incoming>,
) -> Result<Response<Body>, Infallible> {
    let Admission { env, connection, .. } = &admission;
    let authorization = call.headers_mut().remove(AUTHORIZATION);
    if authorization.is_none() && call.uri().path().starts_with(HEALTH_PATH) {
        let Some(anonymous_call) = connection.anonymous_call() else {
            return Ok(Status::resource_exhausted("too many health checks at once").into_http());
        };
        call.extensions_mut().insert(Arc::new(anonymous_call));
        return routes.oneshot(call).await;
    }
    let caller = match admission.admit(authorization.as_ref().map(|value| value.as_bytes())) {
        Ok(caller) => caller,
        Err(why) => return Ok(why.into_http()),
    };
    let (buffer, revoked) =
        (connection.buffer(CALL_BYTES), env.spawn(caller.login.clone().revoked()));
    call.extensions_mut().insert(caller.clone());
    let call = call.map(|body| Inbound::new(body, caller, connection.buffer(0)));
    let response = routes.oneshot(call).await?;
    Ok(response.map(|body| Body::new(Outbound::new(body, buffer, revoked))))
}
