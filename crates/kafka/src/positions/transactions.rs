//! A task's transactions as blocking calls of librdkafka, and the offsets that they come to.

use std::ffi::CStr;
use std::time::{Duration, Instant};

use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{BaseRecord, Producer as _, ThreadedProducer};
use tidemark_client::LogError;
use tidemark_protocol::{Name, Offset, Records, Timestamp};

use crate::KafkaLog;
use crate::connection::blocking_calls::{
    Disposable, coded_error, invalid, log_error, until_delivered,
};
use crate::constants::{LAST_EVENT_TIMEOUT, PRODUCER_POLL_INTERVAL};
use crate::log::headers::TIME_HEADER;
use crate::log::kafka_log::Topic;
use crate::positions::commit_links::{LINK_HEADER, LINKED_HEADER, Link};
use crate::positions::last_deletes::LAST_DELETES_HEADER;
use crate::positions::producer_events::ProducerEvents;
use crate::positions::saved::{OwnPositions, POSITION_KEY, SavedPosition};
use crate::positions::skipped_records::ENDS_HEADER;

/// The key of a record that only tests whether its writer is fenced.
const PROBE_KEY: &[u8] = b"probe";

pub(crate) struct Transactions {
    pub producer: Disposable<ThreadedProducer<ProducerEvents>>,
    pub log: KafkaLog,
    pub timeout: Duration,
    pub stores: Vec<Name>,
    pub changelogs: Vec<Topic>,
    pub positions: Topic,
    pub partition: i32,
    pub ends: Vec<Offset>,
    /// What the open transaction has for each store, if there is one.
    pub written: Option<Vec<Written>>,
    /// It has begun no transaction, since a request may still be on its way.
    pub has_declined: bool,
    /// A transaction that has only a probe is still open.
    pub has_unfinished_probe: bool,
    /// As of the last commit.
    pub saved: SavedPosition,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Written {
    pub records: u64,
    pub last_delete: Option<(Offset, Timestamp)>,
}

impl Transactions {
    pub(crate) fn explain(&self, error: KafkaError) -> LogError {
        let events = self.producer.context();
        if let Some((code, why)) = self.producer.client().fatal_error() {
            coded_error(code, why)
        } else if let Some(topic) = &*events.too_small.lock() {
            invalid(format!("a row is too large for {topic}: raise its max.message.bytes"))
        } else if self.written.is_none() && events.has_unanswered_step() {
            let why = "a request about a transaction had no answer, and may yet act on another";
            LogError::Unavailable(format!("{why}: {error}"))
        } else {
            log_error(error)
        }
    }

    /// Only a new open's epoch makes a request harmless that may still be on its way.
    fn check_steps_answered(&self) -> Result<(), KafkaError> {
        self.until_delivered()?;
        // The queue of events is empty, but the last of them may still be in hand.
        let since = Instant::now();
        while self.producer.context().has_unanswered_step() {
            if since.elapsed() >= LAST_EVENT_TIMEOUT {
                return Err(KafkaError::MessageProduction(RDKafkaErrorCode::RequestTimedOut));
            }
            std::thread::sleep(PRODUCER_POLL_INTERVAL);
        }
        Ok(())
    }

    pub(crate) fn begin(&mut self) -> Result<&mut [Written], KafkaError> {
        if self.written.is_none() {
            self.check_steps_answered().inspect_err(|_| self.has_declined = true)?;
        }
        self.begin_unchecked()
    }

    fn begin_unchecked(&mut self) -> Result<&mut [Written], KafkaError> {
        if self.written.is_none() {
            self.producer.begin_transaction()?;
        }
        Ok(self.written.get_or_insert(vec![Written::default(); self.changelogs.len()]))
    }

    pub(crate) fn send(&mut self, store: usize, records: &Records) -> Result<(), KafkaError> {
        let (start, written) = (self.ends[store], &mut self.begin()?[store]);
        let is_first_batch = written.records == 0;
        for record in records.iter() {
            if record.value.is_none() {
                written.last_delete = Some((Offset(start.0 + written.records), record.timestamp));
            }
            written.records += 1;
        }
        let topic = &self.changelogs[store];
        let after = self.saved.linked_end(topic).expect("an open begins the links");
        for (index, record) in records.iter().enumerate() {
            let time = record.timestamp.0.to_be_bytes();
            let mut headers = with_header(OwnedHeaders::new(), TIME_HEADER, &time);
            let is_first = is_first_batch && index == 0;
            if is_first || index + 1 == records.len() {
                headers = with_header(headers, LINK_HEADER, &Link { after, is_first }.encode());
            }
            let mut message =
                BaseRecord::with_opaque_to(&topic.name, store).key(record.key).headers(headers);
            message.payload = record.value;
            self.enqueue(message)?;
        }
        Ok(())
    }

    fn enqueue(&self, message: BaseRecord<'_, [u8], [u8], usize>) -> Result<(), KafkaError> {
        let (mut message, since) = (message.partition(self.partition), Instant::now());
        while let Err((error, again)) = self.producer.send(message) {
            let is_full = error.rdkafka_error_code() == Some(RDKafkaErrorCode::QueueFull);
            if !is_full || since.elapsed() >= self.timeout {
                return Err(error);
            }
            std::thread::sleep(PRODUCER_POLL_INTERVAL);
            message = again;
        }
        Ok(())
    }

    fn send_to_positions(
        &mut self,
        key: &[u8],
        value: &[u8],
        headers: OwnedHeaders,
    ) -> Result<(), KafkaError> {
        self.begin()?;
        let message = BaseRecord::with_opaque_to(&self.positions.name, self.changelogs.len());
        self.enqueue(message.key(key).payload(value).headers(headers))
    }

    pub(crate) fn commit(&mut self) -> Result<Vec<Offset>, KafkaError> {
        let acknowledged = self.producer.context().acknowledged.lock().clone();
        for (store, written) in self.written.iter().flatten().enumerate() {
            if written.records > 0 {
                // Its last records may still be on their way.
                let least = Offset(self.ends[store].0 + written.records);
                let end = acknowledged[store].map_or(least, |end| end.max(least));
                self.saved.ends.insert(&self.changelogs[store], end);
            }
        }
        let mut headers = with_header(OwnedHeaders::new(), ENDS_HEADER, &self.saved.ends.encode());
        headers = with_header(headers, LINKED_HEADER, &self.saved.linked_from.encode());
        if let Some(last_deletes) = &mut self.saved.last_deletes {
            for (topic, written) in self.changelogs.iter().zip(self.written.iter().flatten()) {
                if let Some((offset, timestamp)) = written.last_delete {
                    last_deletes.insert(topic, offset, timestamp);
                }
            }
            headers = with_header(headers, LAST_DELETES_HEADER, &last_deletes.encode());
        }
        self.send_to_positions(POSITION_KEY, self.saved.encode().as_bytes(), headers)?;
        self.end(true)
    }

    pub(crate) fn keep_stream_times(
        &mut self,
        times: &[(Name, Offset, Timestamp)],
    ) -> Result<(), KafkaError> {
        let mut has_news = self.saved.last_deletes.is_none();
        let last_deletes = self.saved.last_deletes.get_or_insert_default();
        for (store, topic) in self.stores.iter().zip(&self.changelogs) {
            if let Some(&(_, end, time)) = times.iter().find(|(name, ..)| name == store) {
                has_news |= last_deletes.raise(topic, end, time);
            }
        }
        if has_news {
            self.commit()?;
        }
        Ok(())
    }

    /// Kafka takes a record only from the owner, so to have one acknowledged proves that we still are.
    pub(crate) fn confirm(&mut self) -> Result<(), KafkaError> {
        self.finish_probe()?;
        let (was_open, before) = (self.written.is_some(), self.positions_end());
        // A late request can do no harm to a transaction that has only this.
        self.begin_unchecked()?;
        self.has_unfinished_probe = !was_open;
        self.send_to_positions(PROBE_KEY, b"", OwnedHeaders::new())?;
        if !was_open {
            return self.finish_probe();
        }
        self.until_delivered()?;
        let unknown = KafkaError::MessageProduction(RDKafkaErrorCode::NoOffset);
        if self.positions_end() > before { Ok(()) } else { Err(unknown) }
    }

    /// Commits the transaction of a [`Self::confirm`] that an outage has cut short. librdkafka takes up the call
    /// that had no answer, unless the probe has expired meanwhile.
    fn finish_probe(&mut self) -> Result<(), KafkaError> {
        if self.has_unfinished_probe {
            self.written = Some(vec![Written::default(); self.changelogs.len()]);
            self.end(true)?;
            self.has_unfinished_probe = false;
        }
        Ok(())
    }

    /// The offset after this producer's last record in the topic of positions.
    pub(crate) fn positions_end(&self) -> Option<Offset> {
        self.producer.context().acknowledged.lock()[self.changelogs.len()]
    }

    pub(crate) fn own_positions(&self) -> Option<OwnPositions> {
        let (log, topic, index) = (self.log.clone(), self.positions.clone(), self.partition);
        Some(OwnPositions { log, topic, index: index.cast_unsigned(), end: self.positions_end()? })
    }

    pub(crate) fn until_delivered(&self) -> Result<(), KafkaError> {
        until_delivered(|| self.producer.in_flight_count(), self.timeout)
    }

    /// Only this producer writes the partitions, so a marker follows its last record in each.
    pub(crate) fn end(&mut self, commits: bool) -> Result<Vec<Offset>, KafkaError> {
        let Some(written) = self.written.take() else { return Ok(self.ends.clone()) };
        // An abort would not wait by itself.
        self.until_delivered()?;
        match commits {
            true => self.producer.commit_transaction(self.timeout)?,
            false => self.producer.abort_transaction(self.timeout)?,
        }
        let mut acknowledged = self.producer.context().acknowledged.lock();
        let has_records = |(store, _): &(usize, _)| written[*store].records > 0;
        for (store, end) in self.ends.iter_mut().enumerate().filter(has_records) {
            let unknown = KafkaError::MessageProduction(RDKafkaErrorCode::NoOffset);
            *end = acknowledged[store].take().ok_or(unknown)?.next();
        }
        Ok(self.ends.clone())
    }
}

fn with_header(headers: OwnedHeaders, name: &CStr, value: &[u8]) -> OwnedHeaders {
    let key = name.to_str().expect("it is ASCII");
    headers.insert(Header { key, value: Some(value) })
}
