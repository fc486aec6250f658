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
use super::operation::{Operation, status_if_unmet};
use super::providers::Provider;
use super::redaction::redact;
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
        let (operation, status_if_unmet) = (Operation::of(&request), status_if_unmet(&request));
        let verb = if operation == Operation::List { "LIST" } else { method.as_str() };
        let request_line = || redact(&format!("{verb} {uri}"));
        let fail = |error| HttpError::new(HttpErrorKind::Unknown, error);
        let unanswered = |error| fail(diagnosis::of_no_answer(&request_line(), &error));
        let response = self.pool.send(request).await.map_err(unanswered)?;
        let status = response.status().as_u16();
        let is_success = response.status().is_success();
        // An object is streamed, since its reader may find it too large.
        let is_object =
            operation == Operation::Read && operation.is_confirmed_by(response.headers(), "");
        if (is_success && is_object) || Some(status) == status_if_unmet {
            return Ok(response);
        }
        if status == 429 && method == "PUT" {
            *write_limit_ends.lock() = env.now() + WRITE_LIMIT_REMEMBERED;
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await.map_err(unanswered)?;
        let (headers, text) = (&head.headers, &*String::from_utf8_lossy(&body));
        let answer = Answer { provider: *provider, operation, status, headers, body: text };
        let is_confirmed = is_success && operation.is_confirmed_by(headers, text);
        let failure = if is_confirmed { None } else { answer.diagnose(request_line) };
        match failure {
            Some(error) => Err(fail(error)),
            None => Ok(HttpResponse::from_parts(head, body.into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use object_store::client::HttpRequestBody;

    use super::*;

    /// `object_store` sends this request to AWS whatever the endpoint is, so no test may set `AWS_S3_EXPRESS`.
    async fn create_session(answer: &'static str) -> Result<HttpResponse, HttpError> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.uri_mut() =
            format!("http://{}?session", listener.local_addr().unwrap()).parse().unwrap();
        tokio::task::spawn_blocking(move || {
            let mut socket = listener.accept().unwrap().0;
            BufReader::new(&socket).lines().find(|line| line.as_ref().unwrap().is_empty());
            let head = "HTTP/1.1 200 OK\r\nx-amz-request-id: 1\r\ncontent-type: application/xml";
            write!(socket, "{head}\r\ncontent-length: {}\r\n\r\n{answer}", answer.len()).unwrap();
        });
        let options = ClientOptions::new().with_allow_http(true);
        Http::new(Env::seeded(1), Provider::S3).connect(&options).unwrap().execute(request).await
    }

    #[tokio::test]
    async fn a_session_of_s3_express_is_passed_on_although_it_has_no_etag() {
        let keys = "<CreateSessionResult><Credentials><SessionToken>dummy</SessionToken>\
            </Credentials></CreateSessionResult>";
        assert_eq!(create_session(keys).await.unwrap().into_body().bytes().await.unwrap(), keys);
    }

    #[tokio::test]
    async fn an_answer_without_a_session_is_an_outage_and_is_not_quoted() {
        let error = create_session("<SecretAccessKey>s3cret").await.unwrap_err().to_string();
        assert!(error.contains("not from storage") && !error.contains("s3cret"), "{error}");
    }

    #[tokio::test]
    async fn only_gcs_has_its_writes_spaced_from_the_start() {
        let interval = |provider| Http::new(Env::seeded(1), provider).write_interval();
        assert!(interval(Provider::Gcs) > Duration::from_secs(1));
        assert_eq!([Provider::S3, Provider::Azure].map(interval), [Duration::ZERO; 2]);
    }
}
