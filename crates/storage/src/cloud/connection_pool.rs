//! Pools of HTTP connections, which are replaced when their connections have gone silent.
//!
//! A NAT gateway or a firewall that forgets its connections closes none of them. Each of a pool's
//! hundreds would then cost a request its timeout, although a new connection works at once.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, ReqwestConnector,
};
use parking_lot::Mutex;
use tidemark_env::{Env, Instant};

use crate::constants::{SILENT_CONNECTION_AFTER, SLOWEST_BYTES_PER_S, TIMEOUT_MARGIN};

/// What all the pools of one bucket have seen of the network.
#[derive(Debug, Default)]
pub(super) struct Liveness {
    /// When the latest request was sent that has stayed unanswered for too long.
    silent_since: Instant,
    /// How long the last answer took to begin. Storage that is only slow keeps its connections.
    latency: Duration,
}

#[derive(Debug)]
pub(super) struct ConnectionPool {
    env: Env,
    options: ClientOptions,
    liveness: Arc<Mutex<Liveness>>,
    current: Mutex<Arc<Connections>>,
}

#[derive(Debug)]
struct Connections {
    client: HttpClient,
    /// Without any, no connection is idle.
    last_answer: Mutex<Option<Instant>>,
}

impl Connections {
    fn new(options: &ClientOptions) -> object_store::Result<Arc<Self>> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(Arc::new(Self { client, last_answer: Mutex::default() }))
    }
}

impl ConnectionPool {
    pub fn new(
        env: Env,
        options: ClientOptions,
        liveness: Arc<Mutex<Liveness>>,
    ) -> object_store::Result<Self> {
        let current = Connections::new(&options)?.into();
        Ok(Self { env, options, liveness, current })
    }

    /// A silent request is not given up here: its caller has the timeout, and makes the retries.
    pub async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (connections, sent) = (self.connections(), self.env.now());
        let upload = request.body().content_length() as f64 / SLOWEST_BYTES_PER_S;
        let upload = Duration::from_secs_f64(upload);
        let usual = self.liveness.lock().latency.mul_f64(TIMEOUT_MARGIN);
        let patience =
            upload + usual.clamp(SILENT_CONNECTION_AFTER.start, SILENT_CONNECTION_AFTER.end);
        let mut response = pin!(connections.client.execute(request));
        let response = match self.env.timeout(patience, &mut response).await {
            Ok(response) => response,
            Err(_) => {
                self.note_silence(sent);
                response.await
            }
        }?;
        let now = self.env.now();
        *connections.last_answer.lock() = Some(now);
        self.liveness.lock().latency = (now - sent).saturating_sub(upload);
        Ok(response)
    }

    fn note_silence(&self, sent: Instant) {
        let mut liveness = self.liveness.lock();
        liveness.silent_since = liveness.silent_since.max(sent);
    }

    /// New ones, if none has answered since a request went silent in this pool or another.
    fn connections(&self) -> Arc<Connections> {
        let silent_since = self.liveness.lock().silent_since;
        let mut current = self.current.lock();
        let is_suspect = current.last_answer.lock().is_some_and(|at| at < silent_since);
        // It fails only for lack of file descriptors, and then no new connection would open either.
        if is_suspect && let Ok(new) = Connections::new(&self.options) {
            *current = new;
        }
        current.clone()
    }
}
