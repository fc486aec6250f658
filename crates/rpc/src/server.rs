//! A node's port: the limits on its callers, and telling frames from gRPC by a connection's first byte.

use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_access::{
    Authenticator, ConnectionHandle, ConnectionLimiter, ConnectionLimits, Socket, rewound,
};
use tidemark_env::Env;
use tidemark_limits::MemoryLedger;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tonic::service::Routes;

use crate::backstop::Backstop;
use crate::constants::UNAUTHENTICATED_CONNECTION_BYTES;
use crate::frame::PREFACE;
use crate::grpc_services::routes;
use crate::principal::{Admission, Refusals};
use crate::quota::Pool;
use crate::serving_threads::Threads;
use crate::turns::Seat;
use crate::{Service, frame_server, grpc_server};

/// A node's limits, over all its callers.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Authenticated connections. A quarter as many unauthenticated ones are allowed on top, as far as
    /// `memory_bytes` goes.
    pub connections: usize,
    /// Half is for the buffers of connections, and half for requests and replies that wait.
    pub memory_bytes: u64,
    /// The memory of the whole process. Callers get no more than is free there.
    pub ledger: MemoryLedger,
    /// Threads that serve them. No more are used than the load needs. Without any, they are served on
    /// the present runtime.
    pub threads: Option<NonZeroUsize>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 4096,
            memory_bytes: 1 << 30,
            ledger: MemoryLedger::default(),
            threads: None,
        }
    }
}

/// A node's port. Clones share it.
#[derive(Clone)]
pub struct Server {
    env: Env,
    auth: Authenticator,
    limiter: ConnectionLimiter,
    waiting: Arc<Pool>,
    backstop: Arc<Backstop>,
    refusals: Arc<Refusals>,
    threads: Option<Arc<Threads>>,
}

impl Server {
    /// Serves nothing yet.
    ///
    /// # Panics
    /// If the system refuses to start threads.
    pub fn new(env: Env, auth: Authenticator, limits: Limits) -> Self {
        let Limits { connections, memory_bytes, ledger, threads } = limits;
        let threads = threads.map(|count| Threads::start(&env, count).map(Arc::new));
        let threads = threads.transpose().expect("the system refused to start threads");
        let fitting = (memory_bytes / 2).div_ceil(UNAUTHENTICATED_CONNECTION_BYTES);
        let unauthenticated = connections.div_ceil(4).min(fitting as usize);
        let capacity =
            ConnectionLimits { connections, unauthenticated, buffer_bytes: memory_bytes / 2 };
        let limiter = ConnectionLimiter::new(auth.clone(), capacity, ledger.clone());
        let waiting = Pool::new(memory_bytes / 2, ledger.clone());
        let backstop = Backstop::new(env.clone(), ledger, limiter.clone(), waiting.clone()).into();
        Self { env, auth, limiter, waiting, backstop, refusals: Arc::default(), threads }
    }

    /// Serves `service` on `listener`. Dropping the future stops new connections.
    pub async fn serve(self, service: Arc<dyn Service>, listener: TcpListener) -> Infallible {
        let (env, limiter) = (self.env.clone(), self.limiter.clone());
        let routes = routes(&env, service.clone());
        let _reviewing = env.spawn(self.backstop.clone().review_loop());
        let on_accept = move |socket, connection: ConnectionHandle| {
            let (server, services) = (self.clone(), (service.clone(), routes.clone()));
            let serve = |env, seat| async move {
                let served = Self { env, ..server }.serve_connection(
                    services,
                    socket,
                    connection.clone(),
                    seat,
                );
                connection.until_closed(served).await;
            };
            match &self.threads {
                Some(threads) => threads.run(|env, seat| serve(env, Some(seat))),
                None => self.env.spawn(serve(self.env.clone(), None)),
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
            ("shed_callers", self.backstop.shed_callers()),
            ("busy_threads", self.threads.as_ref().map_or(0, |threads| threads.in_use())),
            ("waiting_request_bytes", self.waiting.used_bytes()),
        ];
        [own, self.limiter.metrics(), self.auth.metrics()].concat()
    }

    async fn serve_connection(
        self,
        (service, routes): (Arc<dyn Service>, Routes),
        mut socket: Socket,
        connection: ConnectionHandle,
        seat: Option<Arc<Seat>>,
    ) {
        let Ok(first) = socket.read_u8().await else { return };
        let Self { env, limiter, waiting, backstop, refusals, .. } = self;
        let socket = backstop.guard(socket, connection.clone());
        let admission = Admission { env, seat, connection, waiting, backstop, refusals };
        let failure = if first == PREFACE[0] {
            frame_server::serve(admission, service, socket).await.err().map(|it| it.to_string())
        } else {
            let socket = rewound(&[first], socket);
            let served = grpc_server::serve(admission, routes, socket, limiter.even_share_bytes());
            served.await.err().map(|it| it.to_string())
        };
        failure.inspect(|why| tracing::debug!("a connection has ended: {why}"));
    }
}

/// Serves `service` on `listener` to anyone, without TLS.
pub async fn serve(env: Env, service: Arc<dyn Service>, listener: TcpListener) -> Infallible {
    Server::new(env, Authenticator::default(), Limits::default()).serve(service, listener).await
}
