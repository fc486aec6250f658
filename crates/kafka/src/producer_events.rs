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
    unanswered_ends: AtomicI64,
}

impl ProducerEvents {
    pub(crate) fn new(stores: usize) -> Self {
        Self {
            acknowledged: Mutex::new(vec![None; stores + 1]),
            too_small: Mutex::default(),
            unanswered_ends: AtomicI64::new(0),
        }
    }

    /// Whether a request to end a transaction was sent and never answered. librdkafka then sends
    /// another, and reports its outcome. But it keeps one epoch for all transactions, so the first
    /// would end whichever is open when it arrives.
    pub(crate) fn has_unanswered_end(&self) -> bool {
        self.unanswered_ends.load(SeqCst) != 0
    }
}

impl ClientContext for ProducerEvents {
    /// Only its `protocol` log tells of retries as they happen.
    fn log(&self, level: RDKafkaLogLevel, facility: &str, line: &str) {
        use RDKafkaLogLevel::{Alert, Critical, Emerg};
        match facility {
            "SEND" if line.contains("Sent EndTxnRequest") => {
                self.unanswered_ends.fetch_add(1, SeqCst);
            }
            "RECV" if line.contains("Received EndTxnResponse") => {
                self.unanswered_ends.fetch_sub(1, SeqCst);
            }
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
