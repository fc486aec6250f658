//! The reference model: state as a function of the log, written as plainly as possible.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_client::{Answer, Query, Range, Row};
use tidemark_protocol::{Direction, Offset, Record, Settings, Tag, Timestamp};

/// A record that owns its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Update {
    pub(crate) key: Bytes,
    pub(crate) value: Option<Bytes>,
    pub(crate) timestamp: Timestamp,
}

impl Update {
    pub(crate) fn record(&self) -> Record<'_> {
        Record { key: &self.key, value: self.value.as_deref(), timestamp: self.timestamp }
    }
}

impl From<Record<'_>> for Update {
    fn from(Record { key, value, timestamp }: Record<'_>) -> Self {
        Self {
            key: Bytes::copy_from_slice(key),
            value: value.map(Bytes::copy_from_slice),
            timestamp,
        }
    }
}

/// A value or a delete, and the stream time at which it was written.
type Version = (Option<Bytes>, Timestamp);

/// Every committed record of one partition.
#[derive(Default)]
pub(crate) struct History {
    versions: BTreeMap<Bytes, Vec<(Offset, Version)>>,
    stream_times: Vec<(Offset, Timestamp)>,
}

impl History {
    pub(crate) fn push(&mut self, at: Offset, update: &Update) {
        let before = self.stream_times.last().map_or(Timestamp::ZERO, |(_, time)| *time);
        let written = before.max(update.timestamp);
        self.stream_times.push((at, written));
        self.versions
            .entry(update.key.clone())
            .or_default()
            .push((at, (update.value.clone(), written)));
    }

    /// The offset of the last record for `key` below `offset`.
    pub(crate) fn last_write(&self, key: &[u8], offset: Offset) -> Option<Offset> {
        last_below(self.versions.get(key)?, offset).map(|(at, _)| *at)
    }

    pub(crate) fn state(&self, offset: Offset, settings: Settings) -> State {
        let row = |(key, versions): (&Bytes, &Vec<(Offset, Version)>)| {
            Some((key.clone(), last_below(versions, offset)?.1.clone()))
        };
        let stream_time =
            last_below(&self.stream_times, offset).map_or(Timestamp::ZERO, |last| last.1);
        State {
            rows: self.versions.iter().filter_map(row).collect(),
            stream_time,
            retention_ms: settings.retention_ms,
            member_retentions_ms: settings
                .members()
                .iter()
                .map(|it| (it.tag.bytes(), it.retention_ms))
                .collect(),
            tag_at: settings.prefix.to_fields().0 as usize,
        }
    }
}

fn last_below<T>(entries: &[(Offset, T)], offset: Offset) -> Option<&(Offset, T)> {
    entries[..entries.partition_point(|(at, _)| *at < offset)].last()
}

/// What a store must hold.
#[derive(Clone)]
pub(crate) struct State {
    rows: BTreeMap<Bytes, Version>,
    pub(crate) stream_time: Timestamp,
    retention_ms: u64,
    /// Of a family, by the bytes of a key that begin at `tag_at`. `retention_ms` then means nothing.
    member_retentions_ms: BTreeMap<[u8; Tag::BYTES], u64>,
    tag_at: usize,
}

impl State {
    /// The key that the family has for one of a member's.
    pub(crate) fn tagged(&self, key: &[u8], tag: Tag) -> Bytes {
        [&key[..self.tag_at], &tag.bytes(), &key[self.tag_at..]].concat().into()
    }

    /// The member with this `tag` as a store of its own, or else the whole store.
    pub(crate) fn member(&self, tag: Option<Tag>) -> Cow<'_, Self> {
        let Some(tag) = tag else { return Cow::Borrowed(self) };
        let own = self.rows.iter().filter(|(key, _)| key[self.tag_at..].starts_with(&tag.bytes()));
        let untagged =
            |key: &[u8]| [&key[..self.tag_at], &key[self.tag_at + Tag::BYTES..]].concat().into();
        Cow::Owned(Self {
            rows: own.map(|(key, row)| (untagged(key), row.clone())).collect(),
            retention_ms: self.member_retentions_ms[&tag.bytes()],
            member_retentions_ms: BTreeMap::new(),
            ..*self
        })
    }

    pub(crate) fn apply(&mut self, update: &Update) {
        self.stream_time = self.stream_time.max(update.timestamp);
        self.rows.insert(update.key.clone(), (update.value.clone(), self.stream_time));
    }

    /// That of the member with this `tag`, or else of the store.
    pub(crate) fn retention_ms(&self, tag: Option<Tag>) -> u64 {
        tag.map_or(self.retention_ms, |tag| self.member_retentions_ms[&tag.bytes()])
    }

    /// What has expired stays so.
    pub(crate) fn change_retention(&mut self, tag: Option<Tag>, retention_ms: u64) {
        let before = self.clone();
        self.rows.retain(|key, row| before.live(key, row).is_some());
        match tag {
            Some(tag) => _ = self.member_retentions_ms.insert(tag.bytes(), retention_ms),
            None => self.retention_ms = retention_ms,
        }
    }

    /// Says how `answer` differs from the right one, if it does.
    pub(crate) fn mismatch(&self, query: &Query, answer: &Answer) -> Option<String> {
        let right = match query {
            Query::Get(_, key) => {
                Answer::Get(self.rows.get(key).and_then(|row| self.live(key, row)))
            }
            Query::Range(_, range) => Answer::Range(self.range(range).into()),
        };
        (*answer != right).then(|| format!("{query:?} gave {}", difference(answer, &right)))
    }

    pub(crate) fn range(&self, range: &Range) -> Vec<Row> {
        let inside = self.rows.iter().filter(|(key, _)| range.keys.contains(key));
        let mut rows: Vec<_> = inside
            .filter_map(|(key, row)| Some(Row { key: key.clone(), value: self.live(key, row)? }))
            .collect();
        if range.direction == Direction::Reverse {
            rows.reverse();
        }
        rows.truncate(range.limit);
        rows
    }

    fn live(&self, key: &[u8], (value, written): &Version) -> Option<Bytes> {
        let retention_ms = match self.member_retentions_ms.is_empty() {
            true => self.retention_ms,
            false => self.member_retentions_ms[&key[self.tag_at..][..Tag::BYTES]],
        };
        let expired = retention_ms != 0 && written.0 + retention_ms <= self.stream_time.0;
        if expired { None } else { value.clone() }
    }
}

fn difference(answer: &Answer, right: &Answer) -> String {
    let short = |text: String| text.chars().take(90).collect::<String>();
    match (answer, right) {
        (Answer::Range(rows), Answer::Range(right)) => {
            let (rows, right) = (&Vec::from(rows.clone()), &Vec::from(right.clone()));
            let index = rows.iter().zip(right).take_while(|(row, right)| row == right).count();
            let show = |rows: &[Row]| short(format!("{:?}", rows.get(index)));
            format!("as row {index} {}, not {}", show(rows), show(right))
        }
        _ => format!("{}, not {}", short(format!("{answer:?}")), short(format!("{right:?}"))),
    }
}
