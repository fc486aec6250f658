//! The properties of the consumers, producers and administrators that we make.

use std::collections::BTreeMap;
use std::time::Duration;

use rdkafka::ClientConfig;
use rdkafka::admin::{AdminClient, AdminOptions};
use rdkafka::client::DefaultClientContext;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::consumer::{BaseConsumer, ConsumerContext};
use rdkafka::error::KafkaError;
use rdkafka::producer::{FutureProducer, ProducerContext, ThreadedProducer};
use rdkafka::types::RDKafkaConfRes;
use tidemark_client::LogError;

use crate::connection::blocking_calls::Disposable;
use crate::connection::librdkafka_ffi::LOG_EVENTS;
use crate::connection::property_names::{check_aliases, usual_name};
use crate::constants::{FETCH_WAIT, LOOKUP_ATTEMPTS};

/// Defaults that the user's properties may override. Each keeps a reader from idling, or bounds its
/// memory.
const CONSUMER_DEFAULTS: [(&str, &str); 2] =
    [("fetch.queue.backoff.ms", "5"), ("queued.max.messages.kbytes", "16384")];

/// The largest row fits, if the topic's `max.message.bytes` lets it. The queue is short, so that a
/// commit need not wait for all of a large transaction within one timeout.
const PRODUCER_DEFAULTS: [(&str, &str); 3] =
    [("linger.ms", "1"), LARGEST_RECORD, ("queue.buffering.max.kbytes", "10240")];
const LARGEST_RECORD: (&str, &str) = ("message.max.bytes", "9000000");

const READ_COMMITTED: (&str, &str) = ("isolation.level", "read_committed");
/// For those that are asked where a partition ends, open transactions included.
const READ_UNCOMMITTED: (&str, &str) = ("isolation.level", "read_uncommitted");
/// What the promises rest on, so the user's properties cannot change it.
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
    /// A call gives up with [`LogError::Unavailable`] after this long. A broker that is asked about a
    /// topic has a fifth of it to answer.
    pub timeout: Duration,
}

/// Whether a consumer also gets aborted records, and those of open transactions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Isolation {
    Committed,
    Uncommitted,
}

impl KafkaConfig {
    /// For the brokers at `servers`, which has commas between them.
    pub fn new(servers: &str) -> Self {
        let properties = [("bootstrap.servers".into(), servers.into())].into();
        Self { properties, timeout: Duration::from_secs(30) }
    }

    /// Adds those of the `properties` that it does not have, under any of their names.
    pub fn add_defaults(&mut self, mut properties: BTreeMap<String, String>) {
        let has = |name: &str| self.properties.keys().any(|it| usual_name(it) == usual_name(name));
        properties.retain(|name, _| !has(name));
        self.properties.extend(properties);
    }

    /// The user's properties come over `defaults`, and `fixed` over those.
    fn layered(&self, defaults: &[(&str, &str)], fixed: &[(&str, &str)]) -> ClientConfig {
        let given = self.properties.iter().map(|(name, value)| (usual_name(name), &value[..]));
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
    pub(crate) fn consumer(&self, group: &str) -> Result<Disposable<BaseConsumer>, LogError> {
        self.consumer_with_wait(group, FETCH_WAIT, Isolation::Committed)
    }

    /// The same, whose fetches a broker may hold for `fetch_wait`, unless the user has set that.
    pub(crate) fn consumer_with_wait(
        &self,
        group: &str,
        fetch_wait: Duration,
        isolation: Isolation,
    ) -> Result<Disposable<BaseConsumer>, LogError> {
        let wait_ms = fetch_wait.as_millis().to_string();
        let defaults = [&CONSUMER_DEFAULTS[..], &[("fetch.wait.max.ms", &wait_ms)]].concat();
        let isolation = match isolation {
            Isolation::Committed => READ_COMMITTED,
            Isolation::Uncommitted => READ_UNCOMMITTED,
        };
        self.layered(&defaults, &[&CONSUMER_FIXED[..], &[isolation]].concat())
            .set("group.id", group)
            .create()
            .map(Disposable::new)
            .map_err(refusal)
    }

    /// A consumer that gets aborted records too, and often gives its statistics to `context`.
    pub(crate) fn counting_consumer<C: ConsumerContext + 'static>(
        &self,
        group: &str,
        context: C,
    ) -> Result<Disposable<BaseConsumer<C>>, LogError> {
        let own =
            [READ_UNCOMMITTED, ("enable.partition.eof", "false"), ("statistics.interval.ms", "20")];
        self.layered(&CONSUMER_DEFAULTS, &[&CONSUMER_FIXED[..], &own].concat())
            .set("group.id", group)
            .create_with_context(context)
            .map(Disposable::new)
            .map_err(refusal)
    }

    /// Its log is queued, and tells why connections fail.
    pub(crate) fn admin(&self) -> Result<Disposable<AdminClient<DefaultClientContext>>, LogError> {
        self.check_values()?;
        self.check_mechanism()?;
        check_aliases(&self.properties)?;
        let mut config = self.admin_config(READ_COMMITTED);
        config.set("enabled_events", LOG_EVENTS.to_string()).set_log_level(RDKafkaLogLevel::Info);
        config.create().map(Disposable::new).map_err(refusal)
    }

    pub(crate) fn uncommitted_admin(
        &self,
    ) -> Result<Disposable<AdminClient<DefaultClientContext>>, LogError> {
        self.admin_config(READ_UNCOMMITTED).create().map(Disposable::new).map_err(refusal)
    }

    /// With several properties on one line, a password is part of a value that brokers and librdkafka quote.
    fn check_values(&self) -> Result<(), LogError> {
        let is_login = |it: &str| it.starts_with("sasl.") || it.starts_with("ssl.");
        for (name, value) in &self.properties {
            let mut before_signs = value.rsplit('=').skip(1).map(str::trim_end);
            if before_signs.any(|it| it.rsplit([' ', '\t', ',', ';']).next().is_some_and(is_login))
            {
                let why = "its value holds another property; give each a line of its own";
                return Err(LogError::Invalid(format!("the property {name} is wrong: {why}")));
            }
        }
        Ok(())
    }

    /// librdkafka takes OAUTHBEARER, and then waits for ever for a token that nobody gives it.
    fn check_mechanism(&self) -> Result<(), LogError> {
        let is = |name: &str, value| {
            self.properties.get(name).is_some_and(|it| it.eq_ignore_ascii_case(value))
        };
        let wants_token =
            is("sasl.mechanism", "OAUTHBEARER") || is("sasl.mechanisms", "OAUTHBEARER");
        if wants_token && !is("enable.sasl.oauthbearer.unsecure.jwt", "true") {
            let why = "the login by OAUTHBEARER is not built in: sasl.mechanism may be PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512";
            return Err(LogError::Denied(why.into()));
        }
        Ok(())
    }

    fn admin_config(&self, isolation: (&str, &str)) -> ClientConfig {
        // The client goes on asking a broker that is frozen until this closes their connection.
        let silence_ms = self.attempt_timeout().as_millis().clamp(1_000, 60_000).to_string();
        // It also asks about topics that do not exist.
        let fixed = [isolation, ("allow.auto.create.topics", "false")];
        self.layered(&[("socket.timeout.ms", &silence_ms)], &fixed)
    }

    /// If the user has set it.
    pub(crate) fn transaction_timeout(&self) -> Option<Duration> {
        let ms = self.properties.get("transaction.timeout.ms")?;
        ms.trim().parse().ok().map(Duration::from_millis)
    }

    /// How long a lookup waits for one broker.
    pub(crate) fn attempt_timeout(&self) -> Duration {
        self.timeout / LOOKUP_ATTEMPTS
    }

    pub(crate) fn admin_options(&self) -> AdminOptions {
        AdminOptions::new().request_timeout(Some(self.attempt_timeout()))
    }

    /// Without transactions.
    pub(crate) fn plain_producer(&self) -> Result<Disposable<FutureProducer>, LogError> {
        let timeout_ms = self.timeout.as_millis().to_string();
        let fixed = [("enable.idempotence", "true"), ("message.timeout.ms", &timeout_ms)];
        self.layered(&[], &fixed).create().map(Disposable::new).map_err(refusal)
    }

    /// For many rows at a time, in transactions.
    pub(crate) fn bulk_producer(
        &self,
        transactional_id: &str,
        batch_bytes: u64,
    ) -> Result<Disposable<FutureProducer>, LogError> {
        let fixed = [("transactional.id", transactional_id)];
        let batch_bytes = batch_bytes.to_string();
        // Its callers bound what they send, and a read of small records may give many.
        let queue = ("queue.buffering.max.messages", "1000000");
        let defaults =
            [LARGEST_RECORD, queue, ("compression.type", "lz4"), ("batch.size", &batch_bytes)];
        self.layered(&defaults, &fixed).create().map(Disposable::new).map_err(refusal)
    }

    pub(crate) fn producer<C: ProducerContext>(
        &self,
        transactional_id: &str,
        batch_bytes: u64,
        context: C,
    ) -> Result<Disposable<ThreadedProducer<C>>, LogError> {
        let fixed = [
            ("transactional.id", transactional_id),
            ("delivery.report.only.error", "false"),
            READ_UNCOMMITTED,
            // `context` counts requests by this log.
            ("debug", "protocol"),
        ];
        let batch_bytes = batch_bytes.to_string();
        let defaults = [&PRODUCER_DEFAULTS[..], &[("batch.size", &batch_bytes)]].concat();
        let mut config = self.layered(&defaults, &fixed);
        config.set_log_level(RDKafkaLogLevel::Debug);
        config.create_with_context(context).map(Disposable::new).map_err(refusal)
    }
}

fn refusal(error: KafkaError) -> LogError {
    LogError::Invalid(match error {
        // Its reason quotes the value, in which more than one word may be a secret.
        KafkaError::ClientConfig(code, why, name, value) => {
            let is_one_word =
                value.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it));
            let is_unknown = code == RDKafkaConfRes::RD_KAFKA_CONF_UNKNOWN;
            let why = if is_one_word || is_unknown { &why } else { "librdkafka refuses its value" };
            format!("the property {name} is wrong: {why}")
        }
        error => error.to_string(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_alias_competes_with_the_brokers_or_with_a_fixed_property() {
        let mut config = KafkaConfig::new("127.0.0.1:1");
        let file = [("metadata.broker.list", "127.0.0.1:2"), ("topic.auto.offset.reset", "end")];
        config.add_defaults(file.map(|(name, value)| (name.into(), value.into())).into());
        let client = config.layered(&[], &CONSUMER_FIXED);
        assert_eq!(file.map(|(name, _)| client.get(name)), [None, None]);
        assert_eq!(client.get("bootstrap.servers"), Some("127.0.0.1:1"));
        assert_eq!(client.get("auto.offset.reset"), Some("error"));

        config.properties.insert(file[0].0.into(), file[0].1.into());
        assert!(config.admin().is_err_and(|it| it.to_string().contains("are one property")));
    }
}
