//! Runs librdkafka's blocking calls, with deadlines and retries, and classifies their errors.
//!
//! Some of those calls take no timeout, and some overrun the one that they are given, for ever. So
//! each runs on a thread of its own, which neither its caller nor the runtime's shutdown waits for.

use std::mem::replace;
use std::ops::Deref;
use std::sync::mpsc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use rdkafka::client::{Client, ClientContext};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use tidemark_client::LogError;
use tokio::sync::oneshot;

use crate::KafkaConfig;
use crate::constants::{CALL_GRACE, CALL_RETRY_DELAY, CLOSE_TIMEOUT, PRODUCER_POLL_INTERVAL};

pub(crate) fn invalid(error: impl ToString) -> LogError {
    LogError::Invalid(error.to_string())
}

/// What the caller can do about an error of Kafka's.
pub(crate) fn log_error(error: KafkaError) -> LogError {
    let code = match &error {
        KafkaError::Transaction(error) => Some(error.code()),
        error => error.rdkafka_error_code(),
    };
    coded_error(code.unwrap_or(RDKafkaErrorCode::Unknown), error.to_string())
}

pub(crate) fn coded_error(code: RDKafkaErrorCode, message: String) -> LogError {
    use RDKafkaErrorCode as Code;
    match code {
        Code::Fenced | Code::ProducerFenced | Code::InvalidProducerEpoch => LogError::Fenced,
        Code::AutoOffsetReset | Code::OffsetOutOfRange | Code::BadMessage => {
            LogError::Lost(message)
        }
        Code::Authentication
        | Code::SaslAuthenticationFailed
        | Code::ClusterAuthorizationFailed
        | Code::GroupAuthorizationFailed
        | Code::TopicAuthorizationFailed
        | Code::TransactionalIdAuthorizationFailed => LogError::Denied(message),
        Code::InvalidConfig
        | Code::InvalidTransactionTimeout
        | Code::MessageSizeTooLarge
        | Code::PolicyViolation
        | Code::NotImplemented => LogError::Invalid(message),
        _ => LogError::Unavailable(message),
    }
}

/// Calls again while leaders and coordinators move, which the client leaves to its caller.
pub(crate) fn retry_for<T>(
    timeout: Duration,
    call: impl Fn() -> Result<T, KafkaError>,
) -> Result<T, LogError> {
    let since = Instant::now();
    loop {
        match call().map_err(log_error) {
            Err(LogError::Unavailable(_)) if since.elapsed() < timeout => sleep(CALL_RETRY_DELAY),
            outcome => return outcome,
        }
    }
}

/// Repeats a question about `topic` until a broker answers. `ask` is told how long it may wait.
///
/// The client sends it to the broker that it knows as the controller or the leader, and would wait for
/// that one long after its death. It would also believe for minutes that a new topic does not exist. So
/// its metadata is refreshed after each failure.
pub(crate) fn look_up<T>(
    (client, config): (&Client<impl ClientContext>, &KafkaConfig),
    topic: &str,
    ask: impl Fn(Duration) -> Result<T, LogError>,
) -> Result<T, LogError> {
    let (since, limit) = (Instant::now(), config.attempt_timeout());
    let mut pause = Duration::ZERO;
    loop {
        match ask(limit) {
            Err(LogError::Unavailable(_)) if since.elapsed() < config.timeout => {}
            outcome => return outcome,
        }
        sleep(replace(&mut pause, CALL_RETRY_DELAY));
        let left = config.timeout.saturating_sub(since.elapsed());
        retry_for(left, || client.fetch_metadata(Some(topic), limit))?;
    }
}

/// As [`retry_for`], for work of many calls, any of which a broker that has just died may fail.
pub(crate) async fn retry_async<T, F: Future<Output = Result<T, LogError>>>(
    timeout: Duration,
    work: impl Fn() -> F,
) -> Result<T, LogError> {
    let since = Instant::now();
    loop {
        match work().await {
            Err(LogError::Unavailable(_)) if since.elapsed() < timeout => {
                tokio::time::sleep(CALL_RETRY_DELAY).await;
            }
            outcome => return outcome,
        }
    }
}

/// Waits until a producer has no records or events `in_flight`. The wrapper's flush sleeps 100 ms at a time.
pub(crate) fn until_delivered(
    in_flight: impl Fn() -> i32,
    timeout: Duration,
) -> Result<(), KafkaError> {
    let since = Instant::now();
    while in_flight() > 0 {
        if since.elapsed() >= timeout {
            return Err(KafkaError::Flush(RDKafkaErrorCode::OperationTimedOut));
        }
        sleep(PRODUCER_POLL_INTERVAL);
    }
    Ok(())
}

/// Waits for a call of Kafka's client that was given `timeout`, whether or not it keeps to that.
pub(crate) async fn within<T>(
    timeout: Duration,
    call: impl Future<Output = T>,
) -> Result<T, LogError> {
    let silent = |_| LogError::Unavailable(format!("Kafka gave no answer in {timeout:?}"));
    tokio::time::timeout(timeout.saturating_add(CALL_GRACE), call).await.map_err(silent)
}

/// Runs a call of Kafka's client that blocks, and gives it up after `timeout`.
pub(crate) async fn blocking<T: Send + 'static>(
    timeout: Duration,
    call: impl FnOnce() -> Result<T, LogError> + Send + 'static,
) -> Result<T, LogError> {
    let (done, outcome) = oneshot::channel();
    let thread = thread::Builder::new().name("kafka-call".into());
    let started = thread.spawn(move || _ = done.send(call()));
    started.map_err(|error| LogError::Unavailable(format!("cannot start a thread: {error}")))?;
    let panicked = |_| LogError::Unavailable("a call of Kafka's client panicked".into());
    within(timeout, outcome).await?.map_err(panicked)?
}

/// A client of Kafka's. To close one is a blocking call too, so a drop waits for that only briefly.
pub(crate) struct Disposable<T: Send + 'static>(Option<T>);

impl<T: Send + 'static> Disposable<T> {
    pub(crate) fn new(client: T) -> Self {
        Self(Some(client))
    }
}

impl<T: Send + 'static> Deref for Disposable<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_ref().expect("only the drop takes it")
    }
}

impl<T: Send + 'static> Drop for Disposable<T> {
    fn drop(&mut self) {
        let (client, (done, closed)) = (self.0.take(), mpsc::channel());
        _ = thread::Builder::new().name("kafka-close".into()).spawn(move || {
            drop(client);
            _ = done.send(());
        });
        // With no wait at all, the process could exit while that thread still uses OpenSSL.
        _ = closed.recv_timeout(CLOSE_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hang() -> ! {
        loop {
            thread::park();
        }
    }

    fn assert_ends(work: impl FnOnce() + Send + 'static) {
        let (done, ended) = mpsc::channel();
        thread::spawn(move || {
            work();
            done.send(())
        });
        ended.recv_timeout(Duration::from_secs(60)).expect("it has not ended");
    }

    #[test]
    fn a_call_that_never_returns_fails_and_lets_the_runtime_shut_down() {
        assert_ends(|| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
            let outcome = runtime.unwrap().block_on(blocking::<()>(Duration::ZERO, || hang()));
            assert!(matches!(outcome, Err(LogError::Unavailable(_))));
        });
    }

    #[test]
    fn a_client_that_never_closes_can_be_dropped() {
        struct Stuck;
        impl Drop for Stuck {
            fn drop(&mut self) {
                hang()
            }
        }
        assert_ends(|| drop(Disposable::new(Stuck)));
    }
}
