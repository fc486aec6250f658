//! The gRPC server: HTTP/2 settings, authentication of each call, and the limits on callers.

use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hyper::body::Incoming;
use hyper::header::AUTHORIZATION;
use hyper::rt::Executor;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use tidemark_access::{
    Authenticator, ConnectionHandle, ConnectionLimiter, ConnectionLimits, Rejected, Socket,
};
use tidemark_env::Env;
use tokio::net::TcpListener;
use tonic::Status;
use tonic::body::Body;
use tonic::service::Routes;
use tower::ServiceExt;

use crate::Service;
use crate::body_buffer_limit::{Inbound, Outbound};
use crate::constants::{
    CALL_BYTES, FRAME_BYTES, MAX_CALLS_PER_CONNECTION, MIN_WINDOW_BYTES, SEND_BUFFER_BYTES,
    SERVER_KEEPALIVE, WINDOW_BUDGET_BYTES, WINDOW_BYTES,
};
use crate::grpc_services::{HEALTH_PATH, routes};
use crate::principal::{PrincipalStream, Refusals};
use crate::quota::Pool;
use crate::serving_threads::Threads;

/// A node's limits, over all its callers.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Authenticated connections. A quarter as many unauthenticated ones are allowed on top.
    pub connections: usize,
    /// Half is for the buffers of connections, and half for requests and replies that wait.
    pub memory_bytes: u64,
    /// Threads that serve them. No more are used than the load needs. Without any, they are served on
    /// the present runtime.
    pub threads: Option<NonZeroUsize>,
}

impl Default for Limits {
    fn default() -> Self {
        Self { connections: 4096, memory_bytes: 1 << 30, threads: None }
    }
}

/// A node's gRPC port. Clones share it.
#[derive(Clone)]
pub struct Server {
    env: Env,
    auth: Authenticator,
    limiter: ConnectionLimiter,
    waiting: Arc<Pool>,
    refusals: Arc<Refusals>,
    threads: Option<Arc<Threads>>,
}

/// Keeps a connection's streams on its thread.
#[derive(Clone)]
struct SameThreadExecutor(Env);

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for SameThreadExecutor {
    fn execute(&self, stream: F) {
        self.0.detach(stream);
    }
}

impl Server {
    /// Serves nothing yet.
    ///
    /// # Panics
    /// If the system refuses to start threads.
    pub fn new(env: Env, auth: Authenticator, limits: Limits) -> Self {
        let Limits { connections, memory_bytes, threads } = limits;
        let threads = threads.map(|count| Threads::start(&env, count).map(Arc::new));
        let threads = threads.transpose().expect("the system refused to start threads");
        let unauthenticated = connections.div_ceil(4);
        let capacity =
            ConnectionLimits { connections, unauthenticated, buffer_bytes: memory_bytes / 2 };
        let (limiter, waiting) =
            (ConnectionLimiter::new(auth.clone(), capacity), Pool::new(memory_bytes / 2));
        Self { env, auth, limiter, waiting, refusals: Arc::default(), threads }
    }

    /// Serves `service` on `listener`. Dropping the future stops new connections.
    pub async fn serve(self, service: Arc<dyn Service>, listener: TcpListener) -> Infallible {
        let (env, limiter, routes) =
            (self.env.clone(), self.limiter.clone(), routes(&self.env, service));
        let on_accept = move |socket, connection| {
            let (server, routes) = (self.clone(), routes.clone());
            let serve = |env| Self { env, ..server }.serve_connection(routes, socket, connection);
            match &self.threads {
                Some(threads) => threads.run(serve),
                None => self.env.spawn(serve(self.env.clone())),
            }
        };
        limiter.run(env, listener, on_accept).await
    }

    /// Counters and gauges, the limiter's and the authenticator's too, each name ending in its
    /// unit.
    pub fn metrics(&self) -> Vec<(&'static str, u64)> {
        let own = vec![
            ("denied_requests", self.refusals.denied.load(Relaxed)),
            ("rejected_requests.request_memory", self.refusals.over_quota.load(Relaxed)),
            ("busy_threads", self.threads.as_ref().map_or(0, |threads| threads.in_use())),
            ("waiting_request_bytes", self.waiting.used_bytes()),
        ];
        [own, self.limiter.metrics(), self.auth.metrics()].concat()
    }

    async fn serve_connection(self, routes: Routes, socket: Socket, connection: ConnectionHandle) {
        let window_bytes = WINDOW_BUDGET_BYTES / self.limiter.connections().max(1) as u32;
        let window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, WINDOW_BYTES);
        let executor = SameThreadExecutor(self.env.clone());
        let call = move |call| self.clone().call(routes.clone(), connection.clone(), call);
        let served = http2::Builder::new(executor)
            .timer(TokioTimer::new())
            .keep_alive_interval(SERVER_KEEPALIVE)
            .keep_alive_timeout(SERVER_KEEPALIVE)
            .initial_stream_window_size(window_bytes)
            .initial_connection_window_size(window_bytes)
            .max_frame_size(FRAME_BYTES.min(window_bytes / 4))
            .max_send_buf_size(SEND_BUFFER_BYTES.min(window_bytes / 2) as usize)
            .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
            .serve_connection(TokioIo::new(socket), service_fn(call));
        if let Err(error) = served.await {
            tracing::debug!("a connection has ended: {error}");
        }
    }

    /// Authenticates every call of every service. Only a health check needs no token.
    async fn call(
        self,
        routes: Routes,
        connection: ConnectionHandle,
        mut call: Request<Incoming>,
    ) -> Result<Response<Body>, Infallible> {
        let authorization = call.headers_mut().remove(AUTHORIZATION);
        if authorization.is_none() && call.uri().path().starts_with(HEALTH_PATH) {
            let Some(anonymous_call) = connection.anonymous_call() else {
                return Ok(Status::resource_exhausted("too many health checks at once").into_http());
            };
            call.extensions_mut().insert(Arc::new(anonymous_call));
            return routes.oneshot(call).await;
        }
        let login = match connection.admit(authorization.as_ref().map(|value| value.as_bytes())) {
            Ok(login) => login,
            Err(why @ Rejected::TooManyConnections) => {
                return Ok(Status::resource_exhausted(why.to_string()).into_http());
            }
            Err(why) => return Ok(Status::unauthenticated(why.to_string()).into_http()),
        };
        let (buffer, revoked) =
            (connection.buffer(CALL_BYTES), self.env.spawn(login.clone().revoked()));
        let (share, refusals) = (self.waiting.share(connection.principal(&login)), self.refusals);
        let (env, (message_bytes, was_denied)) = (self.env, Default::default());
        let inbound = connection.buffer(0);
        let caller = Arc::new(PrincipalStream {
            env,
            connection,
            login,
            share,
            refusals,
            message_bytes,
            was_denied,
        });
        call.extensions_mut().insert(caller.clone());
        let call = call.map(|body| Inbound::new(body, caller, inbound));
        let response = routes.oneshot(call).await?;
        Ok(response.map(|body| Body::new(Outbound::new(body, buffer, revoked))))
    }
}

/// Serves `service` on `listener` to anyone, without TLS.
pub async fn serve(env: Env, service: Arc<dyn Service>, listener: TcpListener) -> Infallible {
    Server::new(env, Authenticator::default(), Limits::default()).serve(service, listener).await
}
