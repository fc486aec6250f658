//! A node's HTTP port: the status page, metrics, liveness and readiness. Nothing here changes anything.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::http::request::Parts;
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use serde::Serialize;
use tidemark_access::{
    Authenticator, ConnectionHandle, ConnectionLimiter, HTTP2_FRAME_BYTES, HTTP2_TABLE_BYTES,
    HttpSocket, Jobs, Login, Rejected, Socket, rewound,
};
use tidemark_env::{Env, Instant, Pool};
use tidemark_limits::MemoryLedger;
use tidemark_node::Node;
use tidemark_protocol::{Name, wire};
use tidemark_rpc::{Network, Service};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

use crate::constants::{
    HTTP_IDLE_TIMEOUT, HTTP_LIMITS, MAX_CACHED_STATUSES, MAX_HEADER_BYTES, MAX_HTTP2_STREAMS,
    MAX_PARTITIONS_ON_PAGE, REPORT_TIMEOUT, STATUS_CACHE_TTL,
};
use crate::metrics::Labels;
use crate::{AdminClient, Detail, Overview};

/// The browser enforces that the page fetches nothing from elsewhere.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; base-uri 'none'";
/// HTTP/2's preface begins with a method that HTTP/1 does not have.
const HTTP2_START: [u8; 3] = *b"PRI";
const TEXT: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 7] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../page/style.css")),
    ("/main.js", SCRIPT, include_str!("../page/main.js")),
    ("/map.js", SCRIPT, include_str!("../page/map.js")),
    ("/plots.js", SCRIPT, include_str!("../page/plots.js")),
    ("/text.js", SCRIPT, include_str!("../page/text.js")),
];

type Response = hyper::Response<Full<Bytes>>;
type Content = (&'static str, Bytes);
type Failure = (StatusCode, String);
type Json = Shared<BoxFuture<'static, Result<Bytes, String>>>;

/// A node's HTTP port. It answers from before the node has started, so that a node that waits for
/// its storage is seen to be alive. Clones share it.
#[derive(Clone)]
pub struct HttpServer(Arc<Inner>);

struct Inner {
    env: Env,
    admin: AdminClient,
    node: OnceLock<Arc<Node>>,
    labels: Mutex<Labels>,
    cached_status: Mutex<BTreeMap<Option<Name>, (Instant, Json)>>,
}

/// A copy of what matters in a request's head.
struct Asked {
    is_read: bool,
    path: String,
    query: Option<String>,
    authorization: Option<Vec<u8>>,
}

impl Asked {
    fn new(head: &Parts) -> Self {
        Self {
            is_read: [Method::GET, Method::HEAD].contains(&head.method),
            path: head.uri.path().into(),
            query: head.uri.query().map(String::from),
            authorization: head.headers.get(header::AUTHORIZATION).map(|it| it.as_bytes().into()),
        }
    }
}

/// What the page polls.
#[derive(Serialize)]
struct Status {
    served_by: String,
    #[serde(flatten)]
    overview: Overview,
}

impl HttpServer {
    /// It reaches the other nodes through `network`.
    pub fn new(env: Env, network: Arc<dyn Network>) -> Self {
        let admin = AdminClient::new(env.clone(), network, Vec::new(), REPORT_TIMEOUT);
        let (node, labels, cached_status) = Default::default();
        Self(Arc::new(Inner { env, admin, node, labels, cached_status }))
    }

    /// From now on it serves the status and the metrics of `node`.
    pub fn attach(&self, node: Arc<Node>) {
        assert!(self.0.node.set(node).is_ok(), "a port has one node");
    }

    /// Serves on `listener` behind `auth`, with its buffers entered in `ledger`. Dropping the future
    /// stops new connections.
    pub async fn serve(
        self,
        auth: Authenticator,
        ledger: MemoryLedger,
        listener: TcpListener,
    ) -> Infallible {
        let env = self.0.env.clone();
        let on_accept = move |socket, connection| self.clone().connection(socket, connection);
        ConnectionLimiter::new(auth, HTTP_LIMITS, ledger).run(env, listener, on_accept).await
    }

    async fn connection(self, mut socket: Socket, connection: ConnectionHandle) {
        let mut first = [0; HTTP2_START.len()];
        let Ok(_) = socket.read_exact(&mut first).await else { return };
        let socket = rewound(&first, socket);
        let (socket, memory) = HttpSocket::wrap(self.0.env.clone(), socket, connection.clone());
        let answer = service_fn(|request: Request<Incoming>| {
            // Both are dropped at once: no page takes a body, and the rest of a head may be large.
            let ((head, _), _body) = (request.into_parts(), memory.request_body());
            let (server, connection, asked) = (self.clone(), connection.clone(), Asked::new(&head));
            async move {
                let answer = server.answer(&connection, &asked).await;
                let count = |(kind, body)| match connection.owner() {
                    Some(_) => (kind, connection.counted(body)),
                    None => (kind, body),
                };
                Ok::<_, Infallible>(response(answer.map(count)))
            }
        });
        let served = if first == HTTP2_START {
            http2::Builder::new(TokioExecutor::new())
                .timer(TokioTimer::new())
                .keep_alive_interval(HTTP_IDLE_TIMEOUT)
                .max_frame_size(HTTP2_FRAME_BYTES)
                .header_table_size(HTTP2_TABLE_BYTES)
                .max_concurrent_streams(MAX_HTTP2_STREAMS)
                .max_header_list_size(MAX_HEADER_BYTES as u32)
                .serve_connection(TokioIo::new(socket), answer)
                .await
        } else {
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(HTTP_IDLE_TIMEOUT)
                .max_buf_size(MAX_HEADER_BYTES)
                .serve_connection(TokioIo::new(socket), answer)
                .await
        };
        if let Err(error) = served {
            tracing::debug!("an HTTP connection has ended: {error}");
        }
    }

    async fn answer(
        &self,
        connection: &ConnectionHandle,
        asked: &Asked,
    ) -> Result<Content, Failure> {
        let (path, node) = (asked.path.as_str(), self.0.node.get());
        let unavailable = |why: &str| (StatusCode::SERVICE_UNAVAILABLE, why.into());
        if !asked.is_read {
            return Err((StatusCode::METHOD_NOT_ALLOWED, "this port is read-only".into()));
        }
        match path {
            "/live" => return Ok((TEXT, "alive\n".into())),
            "/ready" => {
                return match node.filter(|node| node.is_ready()).map(|it| it.has_warmed_up()) {
                    Some(true) => Ok((TEXT, "ready\n".into())),
                    Some(false) => Err(unavailable("the node is warming up")),
                    None => Err(unavailable("the node is starting, draining or unreachable")),
                };
            }
            _ => {}
        }
        let login = connection.admit(asked.authorization.as_deref()).map_err(|why| match why {
            Rejected::TooManyConnections => (StatusCode::TOO_MANY_REQUESTS, why.to_string()),
            Rejected::Unauthenticated(_) => (StatusCode::UNAUTHORIZED, why.to_string()),
        })?;
        if let Some((_, kind, text)) = FILES.iter().find(|(name, ..)| *name == path) {
            return Ok((kind, Bytes::from_static(text.as_bytes())));
        }
        let node =
            || node.cloned().ok_or_else(|| unavailable("the node is waiting for its storage"));
        let audited = |failure: Failure| {
            if failure.0 == StatusCode::FORBIDDEN {
                connection.log_denial(&login, &failure.1);
            }
            failure
        };
        match path {
            "/metrics" if login.may_monitor() => Ok((OPEN_METRICS, self.metrics(node()?).await)),
            "/metrics" => {
                Err(audited((StatusCode::FORBIDDEN, "metrics need a token for all jobs".into())))
            }
            "/status.json" => {
                let job = job(&login, asked.query.as_deref()).map_err(audited)?;
                let status = self.status(node()?, job).await;
                Ok(("application/json", status.map_err(|why| unavailable(&why))?))
            }
            _ => Err((StatusCode::NOT_FOUND, "there is no such page".into())),
        }
    }

    async fn metrics(&self, node: Arc<Node>) -> Bytes {
        let inner = self.0.clone();
        let expose = async move {
            let report = node.report(&wire::Report::default());
            inner.labels.lock().expose(report)
        };
        self.0.env.spawn_on(Pool::Flush, expose).await.into()
    }

    fn status(&self, node: Arc<Node>, job: Option<Name>) -> Json {
        let (inner, now) = (self.0.clone(), self.0.env.now());
        let detail = Detail { job: job.clone(), partitions: MAX_PARTITIONS_ON_PAGE, history: true };
        let mut cached_status = self.0.cached_status.lock();
        cached_status.retain(|_, (began, _)| now - *began < STATUS_CACHE_TTL);
        if cached_status.len() >= MAX_CACHED_STATUSES && !cached_status.contains_key(&job) {
            cached_status.pop_last();
        }
        // Off the threads that answer reads, since a large cluster's overview takes milliseconds.
        let start =
            || self.0.env.spawn_on(Pool::Flush, inner.status(node, detail)).boxed().shared();
        cached_status.entry(job).or_insert_with(|| (now, start())).1.clone()
    }
}

impl Inner {
    async fn status(self: Arc<Self>, node: Arc<Node>, detail: Detail) -> Result<Bytes, String> {
        let request = detail.to_wire();
        let own = node.report(&request);
        let served_by = own.address.clone();
        let collected =
            self.admin.collect_reports(&request, Some(own)).await.map_err(|it| it.to_string())?;
        let status = Status { served_by, overview: Overview::new(&collected, &detail) };
        serde_json::to_vec(&status).map(Bytes::from).map_err(|error| error.to_string())
    }
}

/// The job to show: the one in `?job=`, or the only one that the token is for.
fn job(login: &Login, query: Option<&str>) -> Result<Option<Name>, Failure> {
    let asked = query.and_then(|query| query.split('&').find_map(|pair| pair.strip_prefix("job=")));
    let asked = asked.map(Name::new).transpose();
    let asked = asked.map_err(|invalid| (StatusCode::BAD_REQUEST, invalid.to_string()))?;
    match login.grant().map(|grant| &grant.jobs) {
        None | Some(Jobs::All) => Ok(asked),
        Some(Jobs::One(own)) if asked.as_ref().is_none_or(|job| job == own) => {
            Ok(Some(own.clone()))
        }
        Some(Jobs::One(own)) => Err((StatusCode::FORBIDDEN, format!("the token is for job {own}"))),
    }
}

fn response(answer: Result<Content, Failure>) -> Response {
    let (status, (kind, body)) = match answer {
        Ok(content) => (StatusCode::OK, content),
        Err((status, why)) => (status, (TEXT, format!("{why}\n").into())),
    };
    let mut response = Response::new(Full::new(body));
    *response.status_mut() = status;
    let challenge =
        (header::WWW_AUTHENTICATE, "Basic realm=\"Tidemark: the token is the password\"");
    let headers = [
        (header::CONTENT_TYPE, kind),
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    let headers =
        headers.into_iter().chain((status == StatusCode::UNAUTHORIZED).then_some(challenge));
    response
        .headers_mut()
        .extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}
