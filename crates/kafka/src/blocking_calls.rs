//! Runs librdkafka's blocking calls, with retries, and classifies their errors.

use std::thread::sleep;
use std::time::{Duration, Instant};

use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use tidemark_client::LogError;

use crate::constants::CALL_RETRY_DELAY;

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
        | Code::GroupAuthorizationFailed
        | Code::TopicAuthorizationFailed
        | Code::TransactionalIdAuthorizationFailed
        | Code::MessageSizeTooLarge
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

/// The same for work of many calls, any of which a broker that has just died may fail.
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

/// Runs a call of Kafka's client, all of which block.
pub(crate) async fn blocking<T: Send + 'static>(
    call: impl FnOnce() -> Result<T, LogError> + Send + 'static,
) -> Result<T, LogError> {
    let outcome = tokio::task::spawn_blocking(call).await;
    outcome.map_err(|error| LogError::Unavailable(error.to_string()))?
}
