//! What librdkafka tells of a producer's requests, on the thread that polls it.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::error::RDKafkaErrorCode;
use rdkafka::producer::{DeliveryResult, ProducerContext};
use rdkafka::{ClientContext, Message};
use tidemark_protocol::Offset;

pub(crate) struct ProducerEvents {
    /// For each store and then for the positions, the offset after the last record that Kafka has
    /// acknowledged, if any has been since the transaction began.
    pub(crate) acknowledged: Mutex<Vec<Option<Offset>>>,
    /// The first topic that has refused a record for its size.
    pub(crate) too_small: Mutex<Option<String>>,
    unanswered_steps: AtomicI64,
    unanswered_inits: AtomicI64,
}

/// The requests that begin, extend or end a transaction at its coordinator.
const STEPS: [&str; 3] = ["AddOffsetsToTxn", "AddPartitionsToTxn", "EndTxn"];

impl ProducerEvents {
    pub(crate) fn new(stores: usize) -> Self {
        Self {
            acknowledged: Mutex::new(vec![None; stores + 1]),
            too_small: Mutex::default(),
            unanswered_steps: AtomicI64::new(0),
            unanswered_inits: AtomicI64::new(0),
        }
    }

    /// Whether one of [`STEPS`] was sent and never answered. librdkafka then sends another, and
    /// reports its outcome. But it keeps one epoch for all transactions, so the first would end
    /// whichever is open when it arrives, or begin one that times out.
    pub(crate) fn has_unanswered_step(&self) -> bool {
        self.unanswered_steps.load(SeqCst) != 0
    }

    /// The same for the request for an epoch. The first would fence the producer that has sent it.
    pub(crate) fn has_unanswered_init(&self) -> bool {
        self.unanswered_inits.load(SeqCst) != 0
    }

    /// `name` begins with that of a request or a response.
    fn count(&self, name: &str, change: i64) {
        if STEPS.iter().any(|step| name.starts_with(step)) {
            self.unanswered_steps.fetch_add(change, SeqCst);
        } else if name.starts_with("InitProducerId") {
            self.unanswered_inits.fetch_add(change, SeqCst);
        }
    }
}

impl ClientContext for ProducerEvents {
    /// Only its `protocol` log tells of retries as they happen.
    fn log(&self, level: RDKafkaLogLevel, facility: &str, line: &str) {
        use RDKafkaLogLevel::{Alert, Critical, Emerg};
        let after = |verb| line.split_once(verb).map_or("", |(_, rest)| rest);
        match facility {
            "SEND" => self.count(after(": Sent "), 1),
            "RECV" => self.count(after(": Received "), -1),
            _ if matches!(level, Emerg | Alert | Critical) => {
                tracing::error!("librdkafka: {facility} {line}");
            }
            _ => {}
        }
    }
}

impl ProducerContext for ProducerEvents {
    type DeliveryOpaque = usize;

    fn delivery(&self, result: &DeliveryResult<'_>, store: usize) {
        if let Err((error, message)) = result
            && error.rdkafka_error_code() == Some(RDKafkaErrorCode::MessageSizeTooLarge)
        {
            self.too_small.lock().get_or_insert_with(|| message.topic().into());
        }
        let offset = result.as_ref().ok().and_then(|message| message.offset().try_into().ok());
        let end = &mut self.acknowledged.lock()[store];
        *end = offset.map(|offset| Offset(offset).next()).max(*end);
    }
}
