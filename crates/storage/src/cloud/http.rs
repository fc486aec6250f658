//! The HTTP client that `object_store` is given. Only here can a failure's headers be seen.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use parking_lot::Mutex;
use tidemark_env::{Env, Instant};

use super::connection_pool::{ConnectionPool, Liveness};
use super::diagnosis::{self, Answer};
use super::providers::Provider;
use crate::constants::{WRITE_INTERVAL, WRITE_LIMIT_REMEMBERED};

/// Makes the HTTP clients of one bucket.
#[derive(Clone, Debug)]
pub(super) struct Http {
    env: Env,
    provider: Provider,
    liveness: Arc<Mutex<Liveness>>,
    /// Until then the bucket is taken to limit the writes of each object.
    write_limit_ends: Arc<Mutex<Instant>>,
}

#[derive(Debug)]
struct Service {
    http: Http,
    pool: ConnectionPool,
}

impl Http {
    pub fn new(env: Env, provider: Provider) -> Self {
        let (liveness, write_limit_ends) = Default::default();
        Self { env, provider, liveness, write_limit_ends }
    }

    /// GCS always has the limit. Through S3's protocol it shows itself by a 429, as R2's does.
    pub fn write_interval(&self) -> Duration {
        let is_limited =
            self.provider == Provider::Gcs || self.env.now() < *self.write_limit_ends.lock();
        if is_limited { WRITE_INTERVAL } else { Duration::ZERO }
    }
}

impl HttpConnector for Http {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let pool = ConnectionPool::new(self.env.clone(), options.clone(), self.liveness.clone())?;
        Ok(HttpClient::new(Service { http: self.clone(), pool }))
    }
}

#[async_trait]
impl HttpService for Service {
    /// The source of each error is an [`Error`](crate::Error).
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Http { env, provider, write_limit_ends, .. } = &self.http;
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let request_line = || {
            let is_listing = uri.query().is_some_and(|query| query.contains("list"));
            let verb = if is_listing { "LIST" } else { method.as_str() };
            // No query, since it may hold a signature.
            let (scheme, host) = (uri.scheme_str().unwrap_or_default(), uri.authority());
            format!("{verb} {scheme}://{}{}", host.map_or("", |host| host.as_str()), uri.path())
        };
        let fail = |error| HttpError::new(HttpErrorKind::Unknown, error);
        let unanswered = |error| fail(diagnosis::of_no_answer(&request_line(), &error));
        let response = self.pool.send(request).await.map_err(unanswered)?;
        let status = response.status().as_u16();
        if diagnosis::is_ordinary(status, response.headers()) {
            return Ok(response);
        }
        if status == 429 && method == "PUT" {
            *write_limit_ends.lock() = env.now() + WRITE_LIMIT_REMEMBERED;
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await.map_err(unanswered)?;
        let (headers, text) = (&head.headers, &*String::from_utf8_lossy(&body));
        let answer = Answer { provider: *provider, status, headers, body: text };
        match answer.diagnose(request_line) {
            Some(error) => Err(fail(error)),
            None => Ok(HttpResponse::from_parts(head, body.into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_gcs_has_its_writes_spaced_from_the_start() {
        let interval = |provider| Http::new(Env::seeded(1), provider).write_interval();
        assert!(interval(Provider::Gcs) > Duration::from_secs(1));
        assert_eq!([Provider::S3, Provider::Azure].map(interval), [Duration::ZERO; 2]);
    }
}
