//! How the stores of Kafka Streams are named and laid out: see `docs/internals/kafka-rows.md`.

use crate::KeyRange;

const TIME_BYTES: usize = 8;
/// Ends an escaped key. Rows below it are the client's own index.
const KEY_END: [u8; 2] = [0x00, 0x01];

/// The kinds of store that Kafka Streams has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamsStore {
    /// A row for each key.
    KeyValue,
    /// A row for each key and window, or several with duplicates.
    Window,
    /// A row for each key and session.
    Session,
    /// A row for each key that `suppress()` holds back.
    Buffer,
}

/// A row as its job sees it. Times are milliseconds since 1970.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JobRow {
    /// As the job's serde wrote it.
    pub key: Vec<u8>,
    /// Of its window or session.
    pub start_ms: Option<i64>,
    /// Of its session.
    pub end_ms: Option<i64>,
    /// Of the record that wrote it.
    pub timestamp_ms: Option<i64>,
    /// As the job's serde wrote it.
    pub value: Vec<u8>,
}

impl StreamsStore {
    /// Every kind.
    pub const ALL: [Self; 4] = [Self::KeyValue, Self::Window, Self::Session, Self::Buffer];

    /// The name in Tidemark of the store that has this name in the job. No two stores share one.
    pub fn store_name(self, name: &str) -> String {
        let stem = name.trim_end_matches(".kv");
        let ending = match self {
            Self::KeyValue if Self::of_store(stem) == Self::KeyValue => "",
            Self::KeyValue => ".kv",
            Self::Window => ".window",
            Self::Session => ".session",
            Self::Buffer => ".suppress-buffer",
        };
        format!("{name}{ending}")
    }

    /// The kind of the store that has this name in Tidemark, if it is one of Kafka Streams.
    pub fn of_store(store: &str) -> Self {
        match store.rsplit_once('.') {
            Some((_, "window")) => Self::Window,
            Some((_, "session")) => Self::Session,
            Some((_, "suppress-buffer")) => Self::Buffer,
            _ => Self::KeyValue,
        }
    }

    /// The length of the numbers with which a key ends.
    pub const fn key_suffix_bytes(self) -> usize {
        match self {
            Self::KeyValue | Self::Buffer => 0,
            Self::Window => TIME_BYTES + 4,
            Self::Session => 2 * TIME_BYTES,
        }
    }

    /// Appends what the keys of all windows or sessions of `key` begin with.
    pub fn put_prefix(key: &[u8], row_key: &mut Vec<u8>) {
        row_key.extend(escaped(key).chain(KEY_END));
    }

    /// The rows of the job's `keys`.
    pub fn row_keys(self, keys: &KeyRange) -> KeyRange {
        if self == Self::KeyValue {
            return keys.clone();
        }
        let start = Vec::from_iter(escaped(&keys.start)).max(KEY_END.into());
        KeyRange { start: start.into(), end: keys.end.as_ref().map(|end| escaped(end).collect()) }
    }

    /// `None` if no store of this kind has such a row.
    pub fn job_row(self, key: &[u8], value: &[u8]) -> Option<JobRow> {
        let (key, suffix) = key.split_at(key.len().checked_sub(self.key_suffix_bytes())?);
        let time = |bytes: &[u8]| bytes.first_chunk().copied().map(i64::from_be_bytes);
        let (key, start_ms, end_ms) = match self {
            Self::KeyValue => (key.into(), None, None),
            Self::Buffer => (unescaped(key)?, None, None),
            Self::Window => (unescaped(key)?, time(suffix), None),
            Self::Session => (unescaped(key)?, time(&suffix[TIME_BYTES..]), time(suffix)),
        };
        let (timestamp_ms, value) = (time(value), value.get(TIME_BYTES..)?.into());
        Some(JobRow { key, start_ms, end_ms, timestamp_ms, value })
    }
}

fn escaped(key: &[u8]) -> impl Iterator<Item = u8> {
    key.iter().flat_map(|&byte| [byte, 0xff].into_iter().take(1 + usize::from(byte == 0)))
}

fn unescaped(prefix: &[u8]) -> Option<Vec<u8>> {
    let (mut bytes, mut key) = (prefix.strip_suffix(&KEY_END)?.iter(), Vec::new());
    while let Some(&byte) = bytes.next() {
        if byte == 0 && bytes.next() != Some(&0xff) {
            return None;
        }
        key.push(byte);
    }
    Some(key)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bytes(hex: &str) -> Vec<u8> {
        let byte = |at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
        (0..).step_by(2).map_while(byte).collect()
    }

    #[test]
    fn each_row_of_the_shared_examples_gives_back_its_record() {
        let lines = include_str!("../vectors/kafka-rows.txt").lines();
        let puts =
            lines.filter(|it| !["#", "none", "invalid"].iter().any(|word| it.contains(word)));
        assert!(puts.clone().count() >= 12);
        for words in puts.map(|line| Vec::from_iter(line.split(' '))) {
            let kind = StreamsStore::of_store(&format!(
                "a.{}",
                words[0].replace("buffer", "suppress-buffer")
            ));
            let row = kind.job_row(&bytes(words[5]), &bytes(words[6])).unwrap();
            let times = row.end_ms.into_iter().chain(row.start_ms).flat_map(i64::to_be_bytes);
            let mut logged_key = bytes(words[1]);
            logged_key.truncate(logged_key.len() - kind.key_suffix_bytes() % TIME_BYTES);
            assert_eq!(Vec::from_iter(row.key.into_iter().chain(times)), logged_key);
            assert_eq!((row.value, row.timestamp_ms), (bytes(words[2]), words[3].parse().ok()));
        }
    }

    #[test]
    fn a_range_has_the_windows_of_exactly_its_keys_and_none_of_the_index() {
        let keys: [&[u8]; 8] = [b"", b"\0", b"\0\0", b"\0\x01", b"\x01", b"a", b"a\0", b"a\xff"];
        for (start, end) in keys.iter().flat_map(|&start| keys.map(|end| (start, end))) {
            let range = KeyRange { start: start.into(), end: Some(end.into()) };
            let rows = StreamsStore::Window.row_keys(&range);
            assert!(!rows.contains(b"\0\0index"));
            for key in keys {
                let mut row_key = Vec::new();
                StreamsStore::put_prefix(key, &mut row_key);
                row_key.extend([0xff; 12]);
                assert_eq!(rows.contains(&row_key), range.contains(key), "{key:?} in {range:?}");
            }
        }
    }
}
