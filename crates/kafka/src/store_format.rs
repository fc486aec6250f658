//! How a changelog's records become rows: see `docs/internals/kafka-rows.md`. No I/O.

use std::fmt;
use std::time::Duration;

use tidemark_client::KeyTime;
use tidemark_protocol::{Invalid, Name, Prefix, Record, Settings, StreamsStore, Timestamp};

/// Milliseconds since 1970 stay below this for some thousand years.
const MAX_LIKELY_TIME: i64 = 1 << 47;
/// Kafka's own stores drop expired rows in segments of half their retention, or this if it is more.
const MIN_SEGMENT_MS: u64 = 60_000;

/// What wrote a changelog.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreFormat {
    /// The Rust client. Its records are the rows.
    Plain,
    /// A key-value store of Kafka Streams.
    KeyValue,
    /// A window store of Kafka Streams, with or without duplicates.
    Window,
    /// A session store of Kafka Streams.
    Session,
    /// The buffer of a `suppress()` of Kafka Streams.
    Buffer,
}

/// Room for a row's key and value.
#[derive(Default)]
pub(crate) struct Scratch {
    key: Vec<u8>,
    value: Vec<u8>,
}

impl StoreFormat {
    pub(crate) const ALL: [Self; 5] =
        [Self::Plain, Self::KeyValue, Self::Window, Self::Session, Self::Buffer];

    /// The name in Tidemark of the store that has this name in the job. No two stores share one.
    pub(crate) fn store_name(self, name: &str) -> String {
        self.streams().map_or_else(|| name.into(), |kind| kind.store_name(name))
    }

    fn streams(self) -> Option<StreamsStore> {
        match self {
            Self::Plain => None,
            Self::KeyValue => Some(StreamsStore::KeyValue),
            Self::Window => Some(StreamsStore::Window),
            Self::Session => Some(StreamsStore::Session),
            Self::Buffer => Some(StreamsStore::Buffer),
        }
    }

    /// The inverse of [`Self::store_name`], if a store of this format can have that name.
    pub(crate) fn name_in_job(self, store: &str) -> Option<&str> {
        let stem = store.rsplit_once('.').map(|(stem, _)| stem);
        stem.into_iter().chain([store]).find(|name| self.store_name(name) == store)
    }

    /// The same for a store whose format is not known. That is the name which its topic has.
    pub fn name_in_any_job(store: &Name) -> &str {
        let (store, formats) =
            (store.as_str(), [Self::Window, Self::Session, Self::Buffer, Self::KeyValue]);
        formats.into_iter().find_map(|format| format.name_in_job(store)).unwrap_or(store)
    }

    pub(crate) fn topic_ending(self) -> &'static str {
        if self == Self::Plain { "-tidemark" } else { "-changelog" }
    }

    /// The changelog of the store that has this name in the job.
    pub(crate) fn topic(self, job: &Name, store: &str) -> String {
        format!("{job}-{store}{}", self.topic_ending())
    }

    /// What the Java client would give a new store with this retention. `None`: rows never expire.
    pub(crate) fn settings(self, retention: Option<Duration>) -> Settings {
        let retention_ms = retention.and_then(|time| time.as_millis().try_into().ok());
        match self.key_suffix_bytes() {
            0 => Settings::default(),
            _ => Settings::new(retention_ms.map_or(0, with_segment), Prefix::Escaped),
        }
    }

    /// The same for a changelog with this retention, which is a day more than its store's. Windows
    /// need no further margin, and with one they would outlive the records to verify them by.
    pub(crate) fn settings_by_topic(self, retention: Duration) -> Settings {
        let settings = self.settings(Some(retention));
        match u64::try_from(retention.as_millis()) {
            Ok(ms) if self == Self::Window => {
                Settings { retention_ms: ms.saturating_add(1), ..settings }
            }
            _ => settings,
        }
    }

    /// The length of the numbers with which a key ends. The first of them is the row's timestamp.
    pub(crate) fn key_suffix_bytes(self) -> usize {
        self.streams().map_or(0, StreamsStore::key_suffix_bytes)
    }

    fn escapes_keys(self) -> bool {
        !matches!(self, Self::Plain | Self::KeyValue)
    }

    /// The time in a record's or a row's key, if it has one.
    fn time(self, key: &[u8]) -> Option<i64> {
        let suffix = &key[key.len().checked_sub(self.key_suffix_bytes())?..];
        suffix.first_chunk().copied().map(i64::from_be_bytes)
    }

    /// Reads the timestamp from a row's key, if this format has it there.
    pub(crate) fn key_time(self) -> Option<KeyTime> {
        match self {
            Self::Plain | Self::KeyValue | Self::Buffer => None,
            Self::Window => Some(|key| timestamp(Self::Window.time(key).unwrap_or(0))),
            Self::Session => Some(|key| timestamp(Self::Session.time(key).unwrap_or(0))),
        }
    }

    /// The keys of the rows that records stand for. The Java client's index by time lies below the escaped ones.
    pub(crate) fn logged_keys(self) -> tidemark_protocol::KeyRange {
        let start: &[u8] = if self.escapes_keys() { &[0x00, 0x01] } else { &[] };
        tidemark_protocol::KeyRange { start: start.into(), end: None }
    }

    /// The formats, of window and session, under which all of `keys` hold plausible timestamps.
    pub(crate) fn candidates_for(keys: &[Vec<u8>]) -> Vec<Self> {
        let is_date = |time: Option<i64>| time.is_some_and(|ms| (0..MAX_LIKELY_TIME).contains(&ms));
        let is_window = |key: &Vec<u8>| is_date(Self::Window.time(key));
        let is_session = |key: &Vec<u8>| {
            let start = key.last_chunk().copied().map(i64::from_be_bytes);
            is_date(start) && is_date(Self::Session.time(key)) && start <= Self::Session.time(key)
        };
        let window = keys.iter().all(is_window).then_some(Self::Window);
        window.into_iter().chain(keys.iter().all(is_session).then_some(Self::Session)).collect()
    }

    /// The row that a record of Kafka Streams stands for.
    pub(crate) fn row<'a>(
        self,
        (key, value, mut time): (&'a [u8], Option<&[u8]>, i64),
        scratch: &'a mut Scratch,
    ) -> Result<Record<'a>, Invalid> {
        scratch.value.clear();
        scratch.value.extend(time.to_be_bytes());
        scratch.value.extend(value.unwrap_or_default());
        let value = value.map(|_| &scratch.value[..]);
        if !self.escapes_keys() {
            return Ok(Record { key, value, timestamp: timestamp(time) });
        }
        if self != Self::Buffer {
            time = self
                .time(key)
                .ok_or_else(|| Invalid::new("a key is too short for its kind of store"))?;
        }
        let (own, suffix) = key.split_at(key.len() - self.key_suffix_bytes());
        scratch.key.clear();
        StreamsStore::put_prefix(own, &mut scratch.key);
        scratch.key.extend(suffix);
        Ok(Record { key: &scratch.key, value, timestamp: timestamp(time) })
    }

    /// The inverse of [`Self::row`]: the record's key, value and time.
    pub(crate) fn record<'a>(
        self,
        key: &[u8],
        value: &'a [u8],
    ) -> Result<(Vec<u8>, &'a [u8], i64), Invalid> {
        let (time, value) = value.split_first_chunk().ok_or_else(foreign_row)?;
        Ok((self.record_key(key)?, value, i64::from_be_bytes(*time)))
    }

    /// The same for the key alone.
    pub(crate) fn record_key(self, key: &[u8]) -> Result<Vec<u8>, Invalid> {
        if !self.escapes_keys() {
            return Ok(key.to_vec());
        }
        let own_bytes = key.len().checked_sub(self.key_suffix_bytes()).ok_or_else(foreign_row)?;
        let (escaped, suffix) = key.split_at(own_bytes);
        let escaped = escaped.strip_suffix(&[0x00, 0x01]).ok_or_else(foreign_row)?;
        let with_previous = escaped.iter().zip([&1].into_iter().chain(escaped));
        let own = with_previous.filter(|(_, previous)| **previous != 0).map(|(byte, _)| byte);
        Ok(own.chain(suffix).copied().collect())
    }
}

fn foreign_row() -> Invalid {
    Invalid::new("a row is not one of Kafka Streams")
}

impl fmt::Display for StoreFormat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Plain => "plain",
            Self::KeyValue => "key-value",
            Self::Window => "window",
            Self::Session => "session",
            Self::Buffer => "buffer",
        })
    }
}

fn with_segment(retention_ms: u64) -> u64 {
    retention_ms.saturating_add((retention_ms / 2).max(MIN_SEGMENT_MS))
}

/// The settings with which an import goes on in a store that has `found`. Earlier builds kept
/// windows for only 1 ms beyond their retention, which is no reason to start over.
pub(crate) fn settings_to_resume(wanted: Settings, found: Option<Settings>) -> Settings {
    let today = |found: &Settings| {
        let retention_ms = with_segment(found.retention_ms.checked_sub(1)?);
        Some(Settings { retention_ms, ..found.clone() })
    };
    found.filter(|found| today(found) == Some(wanted.clone())).unwrap_or(wanted)
}

fn timestamp(time: i64) -> Timestamp {
    Timestamp(time.try_into().unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bytes(word: &str) -> Option<Vec<u8>> {
        let hex = if word == "empty" { "" } else { word };
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        (word != "none").then(|| (0..hex.len()).step_by(2).map(byte).collect())
    }

    #[test]
    fn records_become_rows_as_the_shared_vectors_say() {
        let vectors = include_str!("../../protocol/vectors/kafka-rows.txt");
        for line in vectors.lines().filter(|line| !line.starts_with('#')) {
            let words: Vec<_> = line.split(' ').collect();
            let [format, key, value, time, "->", expected @ ..] = &words[..] else {
                panic!("{line}")
            };
            let format = match *format {
                "key-value" => StoreFormat::KeyValue,
                "window" => StoreFormat::Window,
                "buffer" => StoreFormat::Buffer,
                _ => StoreFormat::Session,
            };
            let (key, value, mut scratch) = (bytes(key).unwrap(), bytes(value), Scratch::default());
            let time = time.parse().unwrap();
            let row = format.row((&key, value.as_deref(), time), &mut scratch);
            if let (Ok(row), Some(value)) = (&row, &value) {
                let record = format.record(row.key, row.value.unwrap()).unwrap();
                assert_eq!(record, (key.clone(), &value[..], time), "{line}");
            }
            let [key, value, time] = expected else {
                assert!(row.is_err(), "{line}");
                continue;
            };
            let (key, value) = (&bytes(key).unwrap()[..], bytes(value));
            let timestamp = Timestamp(time.parse().unwrap());
            assert_eq!(row.unwrap(), Record { key, value: value.as_deref(), timestamp }, "{line}");
            assert_eq!(format.key_time().map_or(timestamp, |time| time(key)), timestamp);
        }
    }

    #[test]
    fn a_name_in_tidemark_stands_for_one_store_of_a_job() {
        let formats = [StoreFormat::KeyValue, StoreFormat::Window, StoreFormat::Session];
        for name in ["a", "a.kv", "a.window", "a.session", "a.window.kv", "a.session.kv.kv"] {
            for format in formats {
                let store = format.store_name(name);
                let found = formats.map(|other| other.name_in_job(&store));
                assert_eq!(found, formats.map(|other| (other == format).then_some(name)));
            }
        }
    }

    #[test]
    fn windows_are_told_from_sessions_unless_the_keys_could_be_either() {
        let (now, zero) = (1_800_000_000_000i64.to_be_bytes(), [0; 8]);
        let key = |parts: &[&[u8]]| [&b"card"[..], &parts.concat()].concat();
        assert_eq!(
            StoreFormat::candidates_for(&[key(&[&now, &[0, 0, 0, 7]])]),
            [StoreFormat::Window]
        );
        assert_eq!(StoreFormat::candidates_for(&[key(&[&now, &now])]), [StoreFormat::Session]);
        assert_eq!(
            StoreFormat::candidates_for(&[key(&[&zero, &zero])]),
            [StoreFormat::Window, StoreFormat::Session]
        );
        assert_eq!(StoreFormat::candidates_for(&[key(&[&now, &now]), key(&[])]), []);
    }

    #[test]
    fn an_import_goes_on_in_a_window_store_of_an_earlier_build() {
        let wanted = StoreFormat::Window.settings(Some(Duration::from_secs(600)));
        let kept_for = |retention_ms| Settings { retention_ms, ..wanted.clone() };
        assert_eq!(wanted, kept_for(900_000));
        assert_eq!(settings_to_resume(wanted.clone(), Some(kept_for(600_001))), kept_for(600_001));
        for other in [None, Some(kept_for(0)), Some(kept_for(500_001))] {
            assert_eq!(settings_to_resume(wanted.clone(), other), wanted);
        }
    }
}
