//! What a task's stores must hold, in ordered maps, and whether each read is warm or cold.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;

use anyhow::Result;
use foldhash::HashMap;
use futures::FutureExt;

use crate::constants::{BATCH_RECORDS, TIMED_BYTES, TIMED_ROWS, WARM_FOR};
use crate::input::Operation;
use crate::{Answer, Batch, Input, Key, Read, Scan, State, Value, process};

/// One task's state.
pub struct Model {
    input: Input,
    stores: Stores,
}

struct Stores {
    each: Vec<Store>,
    /// The start of the batch that is running.
    position: u64,
    /// How many records arrive in [`WARM_FOR`].
    warm_records: u64,
    /// For each read so far, whether it was warm.
    labels: Vec<bool>,
    /// The keys and values that were used while they were cold.
    warmed_bytes: u64,
    buffer: Vec<u8>,
}

#[derive(Default)]
struct Store {
    rows: BTreeMap<Key, Row>,
    retention_ms: Option<u64>,
    /// Each write's time and key, oldest first, if rows expire.
    writes: VecDeque<(u64, Key)>,
    /// Where each key that was written and is gone was last used.
    gone: HashMap<Key, Used>,
    /// Where a range of each entity was last read. `None` stands for ranges across entities.
    ranges: HashMap<Option<u64>, Used>,
}

#[derive(Clone, Copy)]
struct Row {
    value: Value,
    time_ms: u64,
    used: Used,
}

/// A position, or `None` for before the history.
type Used = Option<u64>;

impl Model {
    /// The state at the end of the history, for a task that then gets `records_per_s`.
    pub fn new(input: &Input, records_per_s: f64) -> Self {
        let each = input.workload.stores.iter().map(|shape| Store {
            retention_ms: shape.retention.map(|retention| retention.as_millis() as u64),
            ..Store::default()
        });
        let stores = Stores {
            each: each.collect(),
            position: 0,
            warm_records: (records_per_s * WARM_FOR.as_secs_f64()) as u64,
            labels: Vec::new(),
            warmed_bytes: 0,
            buffer: Vec::new(),
        };
        let mut model = Self { input: input.clone(), stores };
        for store in 0..input.workload.stores.len() {
            model.run_history(store);
        }
        model
    }

    /// The live keys and values.
    pub fn state_bytes(&self) -> u64 {
        let rows = self.stores.each.iter().flat_map(|store| &store.rows);
        rows.map(|(key, row)| row_bytes(key, row.value)).sum()
    }

    /// Every row with its store and its time, oldest first. Writing them makes the same state.
    pub fn rows(&self) -> Vec<(usize, Key, Value, u64)> {
        let mut rows = Vec::new();
        for (index, store) in self.stores.each.iter().enumerate() {
            rows.extend(store.rows.iter().map(|(key, row)| (index, *key, row.value, row.time_ms)));
        }
        rows.sort_by_key(|(.., time_ms)| *time_ms);
        rows
    }

    /// Runs the next records. Gives what they must read, and for each read whether it is warm.
    pub fn run(&mut self, positions: Range<u64>) -> (Batch, Vec<bool>) {
        self.stores.position = positions.start;
        let batch =
            process(&self.input, &mut self.stores, positions, &mut Vec::new()).now_or_never();
        let batch = batch.expect("the model never waits").expect("the model never fails");
        (batch, std::mem::take(&mut self.stores.labels))
    }

    /// What a scan of the whole store must give.
    pub fn scan(&mut self, store: usize) -> Answer {
        let mut answer = Answer::default();
        self.stores.range(store, &Scan::default(), &mut answer);
        answer
    }

    /// How many records after the history, up to `most`, use no more than `bytes` of distinct rows.
    pub fn records_within(mut self, bytes: u64, most: u64) -> u64 {
        let rows = self.stores.each.iter_mut().flat_map(|store| store.rows.values_mut());
        rows.for_each(|row| row.used = None);
        (self.stores.warm_records, self.stores.warmed_bytes) = (u64::MAX, 0);
        let first = self.input.history_end();
        let fits = |done: &u64| {
            self.run(first + done..first + done + 1);
            self.stores.warmed_bytes <= bytes
        };
        (0..most).take_while(fits).count() as u64
    }

    /// Only reads that delete are made, and a dependent step takes its entity from its position.
    fn run_history(&mut self, index: usize) {
        let Self { input, stores } = self;
        for (key, value) in input.first_rows(index) {
            stores.each[index].put(key, Row { value, time_ms: 0, used: None });
        }
        let (store, end) = (&mut stores.each[index], input.history_end());
        for start in (0..end).step_by(BATCH_RECORDS) {
            let positions = start..end.min(start + BATCH_RECORDS as u64);
            for (position, operation) in input.plan(index, positions, |position| position) {
                let (time_ms, used) = (input.time_ms(position), Some(position));
                let deleted = match operation {
                    Operation::Put(key, value) => {
                        store.put(key, Row { value, time_ms, used });
                        continue;
                    }
                    Operation::Read { delete_found: false, .. } => continue,
                    Operation::Read { read: Read::Get(keys), .. } => keys,
                    Operation::Read { read: Read::Range(scan), .. } => {
                        store.range(&scan).map(|(key, _)| *key).collect()
                    }
                    Operation::Delete(key) => vec![key],
                };
                deleted.iter().for_each(|key| _ = store.rows.remove(key));
            }
            // Only live rows are preloaded, so the task never writes the others.
            store.gone.clear();
        }
    }
}

fn row_bytes(key: &Key, value: Value) -> u64 {
    key.bytes().len() as u64 + u64::from(value.len)
}

impl Store {
    fn put(&mut self, key: Key, row: Row) -> Option<Row> {
        self.expire(row.time_ms);
        if self.retention_ms.is_some() {
            self.writes.push_back((row.time_ms, key));
        }
        self.rows.insert(key, row)
    }

    /// A store's stream time is that of its last write.
    fn expire(&mut self, now_ms: u64) {
        let Some(last_ms) = self.retention_ms.and_then(|it| now_ms.checked_sub(it)) else { return };
        while let Some((_, key)) = self.writes.pop_front_if(|(time_ms, _)| *time_ms <= last_ms) {
            if let Some(row) = self.rows.get(&key).filter(|row| row.time_ms <= last_ms) {
                self.gone.insert(key, row.used);
                self.rows.remove(&key);
            }
        }
    }

    fn range(&mut self, scan: &Scan) -> impl Iterator<Item = (&Key, &mut Row)> {
        let bounds = (Included(scan.start), scan.end.map_or(Unbounded, Excluded));
        let (mut rows, reverse) = (self.rows.range_mut(bounds), scan.reverse);
        let rows = std::iter::from_fn(move || if reverse { rows.next_back() } else { rows.next() });
        rows.take(scan.limit.map_or(usize::MAX, |limit| limit as usize))
    }
}

impl Stores {
    /// What was used here or later is warm.
    fn warm_from(&self) -> Used {
        Some(self.position.saturating_sub(self.warm_records))
    }

    /// Says whether it is warm.
    fn get(&mut self, store: usize, key: &Key, answer: &mut Answer) -> bool {
        let (warm_from, store) = (self.warm_from(), &mut self.each[store]);
        let Some(row) = store.rows.get_mut(key) else {
            return store.gone.get_mut(key).is_none_or(|it| it.replace(self.position) >= warm_from);
        };
        row.value.write_to(&mut self.buffer);
        answer.row(key.bytes(), &self.buffer);
        let is_warm = row.used.replace(self.position) >= warm_from;
        self.warmed_bytes += if is_warm { 0 } else { row_bytes(key, row.value) };
        is_warm
    }

    /// A range is warm if the rows of its timed part are. If it runs to its bound, it also shows
    /// that there are no more, so the task must have read a range of that entity lately.
    fn range(&mut self, store: usize, scan: &Scan, answer: &mut Answer) -> bool {
        let (warm_from, store) = (self.warm_from(), &mut self.each[store]);
        let (mut all_warm, mut rows, mut bytes) = (true, 0, 0);
        let is_timed = |rows, bytes| rows < TIMED_ROWS && bytes < TIMED_BYTES;
        for (key, row) in store.range(scan) {
            row.value.write_to(&mut self.buffer);
            answer.row(key.bytes(), &self.buffer);
            if row.used.replace(self.position) < warm_from {
                all_warm &= !is_timed(rows, bytes);
                self.warmed_bytes += row_bytes(key, row.value);
            }
            (rows, bytes) = (rows + 1, bytes + row_bytes(key, row.value));
        }
        let entity = scan.within_entity.then(|| scan.start.first_word());
        let was_read = store.ranges.insert(entity, Some(self.position)).flatten() >= warm_from;
        let stops_early = !is_timed(rows, bytes) || scan.limit.map(u64::from) == Some(rows);
        all_warm && (was_read || stops_early)
    }
}

impl State for Stores {
    async fn read(&mut self, store: usize, read: &Read, answer: &mut Answer) -> Result<bool> {
        let is_warm = match read {
            Read::Get(keys) => keys.iter().filter(|key| !self.get(store, key, answer)).count() == 0,
            Read::Range(scan) => self.range(store, scan, answer),
        };
        self.labels.push(is_warm);
        Ok(false)
    }

    fn write(&mut self, store: usize, key: Key, value: Option<Value>, time_ms: u64) -> Result<()> {
        let (warm_from, used) = (self.warm_from(), Some(self.position));
        let store = &mut self.each[store];
        if let Some(value) = value {
            let old = store.put(key, Row { value, time_ms, used });
            if old.is_none_or(|old| old.used < warm_from) {
                self.warmed_bytes += row_bytes(&key, value);
            }
        } else {
            store.expire(time_ms);
            store.rows.remove(&key);
            store.gone.insert(key, used);
        }
        Ok(())
    }
}
