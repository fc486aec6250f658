use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rdkafka::ClientConfig;
use rdkafka::admin::AdminClient;
use rdkafka::client::DefaultClientContext;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::consumer::BaseConsumer;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::{ProducerContext, ThreadedProducer};
use tidemark_client::LogError;

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// What the user's properties may change. Each keeps a reader from idling, or bounds its memory.
const CONSUMER_DEFAULTS: [(&str, &str); 3] = [
    ("fetch.queue.backoff.ms", "5"),
    ("fetch.wait.max.ms", "20"),
    ("queued.max.messages.kbytes", "16384"),
];

/// The largest row fits, if the topic's `max.message.bytes` lets it.
const PRODUCER_DEFAULTS: [(&str, &str); 2] = [("linger.ms", "1"), ("message.max.bytes", "9000000")];

const READ_COMMITTED: (&str, &str) = ("isolation.level", "read_committed");
/// What the promises rest on.
const CONSUMER_FIXED: [(&str, &str); 6] = [
    ("auto.offset.reset", "error"),
    ("check.crcs", "true"),
    ("enable.auto.commit", "false"),
    ("enable.auto.offset.store", "false"),
    ("enable.partition.eof", "true"),
    READ_COMMITTED,
];

/// How to reach Kafka. It is not `Debug`, since the properties may hold passwords.
#[derive(Clone)]
pub struct KafkaConfig {
    /// Passed to every client as they are: see librdkafka's `CONFIGURATION.md`.
    pub properties: BTreeMap<String, String>,
    /// A call gives up with [`LogError::Unavailable`] after this long.
    pub patience: Duration,
}

impl KafkaConfig {
    /// For the brokers at `servers`, which has commas between them.
    pub fn new(servers: &str) -> Self {
        let properties = [("bootstrap.servers".into(), servers.into())].into();
        Self { properties, patience: Duration::from_secs(30) }
    }

    fn between(&self, defaults: &[(&str, &str)], fixed: &[(&str, &str)]) -> ClientConfig {
        let given = self.properties.iter().map(|(name, value)| (&name[..], &value[..]));
        let mut config = ClientConfig::new();
        config.set("client.id", "tidemark").set("allow.auto.create.topics", "false");
        // Otherwise it spins while all brokers are down. Its errors are logged by the wrapper too.
        config.set("metadata.recovery.strategy", "none").set_log_level(RDKafkaLogLevel::Critical);
        for (name, value) in defaults.iter().copied().chain(given).chain(fixed.iter().copied()) {
            config.set(name, value);
        }
        config
    }

    /// It never joins `group`.
    pub(crate) fn consumer(&self, group: &str) -> Result<BaseConsumer, LogError> {
        self.between(&CONSUMER_DEFAULTS, &CONSUMER_FIXED)
            .set("group.id", group)
            .create()
            .map_err(refusal)
    }

    pub(crate) fn admin(&self) -> Result<AdminClient<DefaultClientContext>, LogError> {
        self.between(&[], &[READ_COMMITTED]).create().map_err(refusal)
    }

    pub(crate) fn producer<C: ProducerContext>(
        &self,
        transactional_id: &str,
        context: C,
    ) -> Result<ThreadedProducer<C>, LogError> {
        let fixed =
            [("transactional.id", transactional_id), ("delivery.report.only.error", "false")];
        self.between(&PRODUCER_DEFAULTS, &fixed).create_with_context(context).map_err(refusal)
    }
}

fn refusal(error: KafkaError) -> LogError {
    LogError::Invalid(match error {
        // Its own message would show the value.
        KafkaError::ClientConfig(_, why, name, _) => format!("the property {name} is wrong: {why}"),
        error => error.to_string(),
    })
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
pub(crate) fn persist<T>(
    patience: Duration,
    call: impl Fn() -> Result<T, KafkaError>,
) -> Result<T, LogError> {
    let since = Instant::now();
    loop {
        match call().map_err(log_error) {
            Err(LogError::Unavailable(_)) if since.elapsed() < patience => sleep(RETRY_PAUSE),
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
