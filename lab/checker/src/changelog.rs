//! The committed log of one partition, and the state that it gives at each offset.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use crate::{Key, Query, Row, Value, Write};

/// One version of a row.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RowVersion {
    pub value: Option<Value>,
    /// Stream time when it was written.
    pub written_ms: u64,
}

/// Uncommitted writes, applied on top of the log's state.
#[derive(Default)]
pub(crate) struct Overlay {
    cells: BTreeMap<Key, RowVersion>,
    stream_time_ms: u64,
}

impl Overlay {
    /// `writes` in order, after a state with this stream time.
    pub fn new(stream_time_ms: u64, writes: impl IntoIterator<Item = Write>) -> Self {
        let mut overlay = Self { cells: BTreeMap::new(), stream_time_ms };
        writes.into_iter().for_each(|write| overlay.write(write));
        overlay
    }

    pub fn write(&mut self, write: Write) {
        self.stream_time_ms = self.stream_time_ms.max(write.timestamp_ms);
        self.cells
            .insert(write.key, RowVersion { value: write.value, written_ms: self.stream_time_ms });
    }
}

struct Logged {
    offset: u64,
    write: Write,
    stream_time_ms: u64,
}

#[derive(Default)]
pub(crate) struct Changelog {
    /// Keys take turns at these.
    retentions_ms: Vec<u64>,
    /// State is known at offsets from `horizon` to `end`.
    horizon: u64,
    end: u64,
    stream_time_at_horizon_ms: u64,
    records: VecDeque<Logged>,
    versions: BTreeMap<Key, VecDeque<(u64, RowVersion)>>,
}

impl Changelog {
    pub fn new(retentions_ms: &[u64]) -> Self {
        Self { retentions_ms: retentions_ms.into(), ..Self::default() }
    }

    pub fn horizon(&self) -> u64 {
        self.horizon
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn extend(&mut self, records: &[(u64, Write)], end: u64) {
        let mut stream_time_ms = self.stream_time_ms(self.end);
        for &(offset, write) in records {
            assert!((self.end..end).contains(&offset), "the log must be told in order");
            self.end = offset + 1;
            stream_time_ms = stream_time_ms.max(write.timestamp_ms);
            self.records.push_back(Logged { offset, write, stream_time_ms });
            let version = RowVersion { value: write.value, written_ms: stream_time_ms };
            self.versions.entry(write.key).or_default().push_back((offset, version));
        }
        self.end = self.end.max(end);
    }

    pub fn forget_below(&mut self, horizon: u64) {
        self.horizon = self.horizon.max(horizon.min(self.end));
        while let Some(record) = self.records.pop_front_if(|record| record.offset < self.horizon) {
            self.stream_time_at_horizon_ms = record.stream_time_ms;
            let versions = self.versions.get_mut(&record.write.key).expect("it has a version");
            versions.pop_front_if(|version| version.0 < record.offset);
        }
    }

    /// The committed records of `[start, end)`, with their offsets.
    pub fn between(&self, start: u64, end: u64) -> impl Iterator<Item = (u64, Write)> {
        let records = self.records.range(self.index(start)..self.index(end.max(start)));
        records.map(|record| (record.offset, record.write))
    }

    pub fn stream_time_ms(&self, offset: u64) -> u64 {
        let last = self.index(offset).checked_sub(1);
        last.map_or(self.stream_time_at_horizon_ms, |last| self.records[last].stream_time_ms)
    }

    /// The right answer to `query` at `offset`, with `overlay` on top.
    pub fn answer(&self, offset: u64, overlay: &Overlay, query: Query) -> Vec<Row> {
        let live = |(key, version): (Key, RowVersion)| {
            let age_ms = overlay.stream_time_ms - version.written_ms;
            let retention_ms = self.retentions_ms[key as usize % self.retentions_ms.len()];
            let expired = retention_ms != 0 && age_ms >= retention_ms;
            Some((key, version.value.filter(|_| !expired)?))
        };
        let (keys, reverse, limit) = match query {
            Query::Get(key) => ((Bound::Included(key), Bound::Included(key)), false, 1),
            Query::Range { start, end: Some(end), .. } if end <= start => return Vec::new(),
            Query::Range { start, end, reverse, limit } => {
                let end = end.map_or(Bound::Unbounded, Bound::Excluded);
                ((Bound::Included(start), end), reverse, limit)
            }
        };
        let logged = self.versions.range(keys).filter(|(key, _)| !overlay.cells.contains_key(key));
        let logged = logged.filter_map(|(&key, versions)| {
            let newest = versions.partition_point(|version| version.0 < offset).checked_sub(1)?;
            live((key, versions[newest].1))
        });
        let own = overlay.cells.range(keys).filter_map(|(&key, &version)| live((key, version)));
        let mut rows: Vec<Row> = match reverse {
            false => logged.take(limit).chain(own.take(limit)).collect(),
            true => logged.rev().take(limit).chain(own.rev().take(limit)).collect(),
        };
        rows.sort_by_key(|row| if reverse { !row.0 } else { row.0 });
        rows.truncate(limit);
        rows
    }

    /// Shows where a wrong answer first differs from the right one, and that key's history.
    pub fn explain(
        &self,
        offset: u64,
        overlay: &Overlay,
        right: &[Row],
        got: &[Row],
    ) -> Vec<String> {
        let index = right.iter().zip(got).take_while(|(right, got)| right == got).count();
        let (right_row, got_row) = (right.get(index), got.get(index));
        let mut lines = vec![format!(
            "row {index} should be {right_row:?} of {} rows and was {got_row:?} of {}; \
             stream time {} ms, retention {:?} ms",
            right.len(),
            got.len(),
            overlay.stream_time_ms,
            self.retentions_ms
        )];
        let mut keys: Vec<Key> = right_row.iter().chain(&got_row).map(|row| row.0).collect();
        keys.dedup();
        for key in keys {
            if let Some(versions) = self.versions.get(&key) {
                let next = versions.partition_point(|version| version.0 < offset);
                let near = versions.iter().skip(next.saturating_sub(3)).take(5);
                lines.extend(
                    near.map(|(at, version)| format!("key {key} at offset {at}: {version:?}")),
                );
            }
            let own = overlay.cells.get(&key);
            lines.extend(own.map(|version| format!("key {key} not yet confirmed: {version:?}")));
        }
        lines
    }

    fn index(&self, offset: u64) -> usize {
        self.records.partition_point(|record| record.offset < offset)
    }
}
