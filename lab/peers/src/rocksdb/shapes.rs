//! Any workload's stores in RocksDB: a database for each task, and a column family for each store.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use rust_rocksdb::{
    BlockBasedOptions, Cache, ColumnFamily, ColumnFamilyDescriptor, CompactionDecision, DB,
    FlushOptions, Options, ReadOptions, Snapshot, WaitForCompactOptions, WriteBatch,
    WriteBufferManager, WriteOptions,
};
use serde::Deserialize;
use tidemark_protocol::Record;
use tidemark_shapes::{Action, Answer, Key, Scan, StoreShape, Workload};

use super::host::amend;
use crate::Stores;
use crate::constants::LARGE_VALUE_BYTES;

/// The form of `settings/rocksdb-shapes.toml`, which explains each field.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    write_buffer_limit: f64,
    write_buffers: f64,
    database: String,
    all_stores: String,
    with_gets: String,
    without_gets: String,
    with_ranges: String,
    with_prefix: String,
    with_ranges_and_deletes: String,
    with_large_values: String,
}

/// What a worker's databases share.
pub(crate) struct ShapesHost {
    settings: Settings,
    workload: Workload,
    task_bytes: u64,
    cache: Cache,
    write_buffers: WriteBufferManager,
}

struct RocksStores {
    /// Leaked, so that the snapshot can borrow it. It lasts as long as its process anyway.
    db: &'static DB,
    families: Vec<Family>,
    /// Of the last checkpoint, if the workload can abort.
    snapshot: Option<Snapshot<'static>>,
    read_options: ReadOptions,
    write_options: WriteOptions,
    batch: WriteBatch,
    buffer: Vec<u8>,
}

struct Family {
    handle: &'static ColumnFamily,
    has_prefix: bool,
    /// If there is one, each stored value ends with the time at which it was written.
    retention_ms: Option<u64>,
    time_ms: u64,
    /// What the compaction filter goes by.
    committed_time_ms: Arc<AtomicU64>,
}

fn live_value(stored: &[u8], retention_ms: Option<u64>, now_ms: u64) -> Option<&[u8]> {
    let Some(retention_ms) = retention_ms else { return Some(stored) };
    let (value, written) = stored.split_last_chunk()?;
    (now_ms.saturating_sub(u64::from_le_bytes(*written)) < retention_ms).then_some(value)
}

fn retention_ms(shape: &StoreShape) -> Option<u64> {
    shape.retention.map(|retention| retention.as_millis() as u64)
}

impl ShapesHost {
    pub fn new(workload: &Workload, memory_bytes: u64, tasks: u32) -> Result<Self> {
        let settings: Settings =
            toml::from_str(include_str!("../../settings/rocksdb-shapes.toml"))?;
        // Memtables, filters and indexes are all charged to the cache, so it is the one budget.
        let cache = Cache::new_hyper_clock_cache(memory_bytes as usize, 0);
        let limit = (memory_bytes as f64 * settings.write_buffer_limit) as usize;
        let write_buffers =
            WriteBufferManager::new_write_buffer_manager_with_cache(limit, false, cache.clone());
        let task_bytes = memory_bytes / u64::from(tasks);
        Ok(Self { settings, workload: workload.clone(), task_bytes, cache, write_buffers })
    }

    pub fn open(&self, dir: &Path) -> Result<Box<dyn Stores>> {
        let mut options = amend(Options::default(), &self.settings.database)?;
        options.create_if_missing(true);
        options.create_missing_column_families(true);
        options.set_write_buffer_manager(&self.write_buffers);
        let shapes = &self.workload.stores;
        let clocks: Vec<Arc<AtomicU64>> = shapes.iter().map(|_| Arc::default()).collect();
        let families = shapes.iter().zip(&clocks).map(|(shape, clock)| self.family(shape, clock));
        let db = DB::open_cf_descriptors(&options, dir, families.collect::<Result<Vec<_>>>()?)?;
        let db: &DB = Box::leak(Box::new(db));
        let families = shapes.iter().zip(clocks).map(|(shape, committed_time_ms)| Family {
            handle: db.cf_handle(&shape.name).expect("it was opened with all of them"),
            has_prefix: shape.declare_prefix,
            retention_ms: retention_ms(shape),
            time_ms: 0,
            committed_time_ms,
        });
        let mut write_options = WriteOptions::default();
        write_options.disable_wal(true);
        Ok(Box::new(RocksStores {
            db,
            families: families.collect(),
            snapshot: (self.workload.abort_share > 0.0).then(|| db.snapshot()),
            read_options: ReadOptions::default(),
            write_options,
            batch: WriteBatch::default(),
            buffer: Vec::new(),
        }))
    }

    fn family(&self, shape: &StoreShape, clock: &Arc<AtomicU64>) -> Result<ColumnFamilyDescriptor> {
        let (settings, stores) = (&self.settings, &self.workload.stores);
        let (mut options, mut blocks) = (Options::default(), BlockBasedOptions::default());
        blocks.set_block_cache(&self.cache);
        options.set_block_based_table_factory(&blocks);
        options.set_blob_cache(&self.cache);
        // Half of the room is shared evenly, and half by what each store is written.
        let all_bytes = stores.iter().map(bytes_per_record).sum::<f64>().max(1.0);
        let share = (1.0 / stores.len() as f64 + bytes_per_record(shape) / all_bytes) / 2.0;
        let write_buffer = (self.task_bytes as f64 * settings.write_buffers * share) as u64;
        options.set_write_buffer_size(write_buffer as usize);
        options.set_max_bytes_for_level_base(write_buffer * 4);
        let has_gets = shape.steps.iter().any(|step| step.action == Action::Get);
        let deletes = shape.steps.iter().any(|it| it.action == Action::Delete || it.delete_found);
        let is_large = shape.value_bytes[1] >= LARGE_VALUE_BYTES && shape.retention.is_none();
        let groups = [
            (true, &settings.all_stores),
            (has_gets, &settings.with_gets),
            (!has_gets, &settings.without_gets),
            (shape.has_ranges(), &settings.with_ranges),
            (shape.declare_prefix, &settings.with_prefix),
            (shape.has_ranges() && deletes, &settings.with_ranges_and_deletes),
            (is_large, &settings.with_large_values),
        ];
        for (_, text) in groups.into_iter().filter(|(applies, _)| *applies) {
            options = amend(options, text)?;
        }
        if shape.has_ranges() && deletes {
            options.add_compact_on_deletion_collector_factory(1000, 500, 0.5);
        }
        if shape.retention.is_some() {
            let (retention_ms, clock) = (retention_ms(shape), clock.clone());
            options.set_compaction_filter("retention", move |_, _: &[u8], stored: &[u8]| {
                match live_value(stored, retention_ms, clock.load(Ordering::Relaxed)) {
                    Some(_) => CompactionDecision::Keep,
                    None => CompactionDecision::Remove,
                }
            });
        }
        Ok(ColumnFamilyDescriptor::new(&shape.name, options))
    }
}

/// Without bursts.
fn bytes_per_record(shape: &StoreShape) -> f64 {
    let puts = shape.steps.iter().filter(|it| it.action == Action::Put && it.every.is_none());
    let puts = puts.map(|put| put.share.unwrap_or(1.0) * f64::from(put.times.unwrap_or(1)));
    puts.sum::<f64>() * f64::from(shape.value_bytes.iter().sum::<u32>() / 2 + 32)
}

impl Family {
    fn live<'a>(&self, stored: &'a [u8]) -> Option<&'a [u8]> {
        live_value(stored, self.retention_ms, self.time_ms)
    }
}

impl RocksStores {
    fn write_batch(&mut self) -> Result<()> {
        self.db.write_opt(&self.batch, &self.write_options)?;
        self.batch.clear();
        Ok(())
    }
}

impl Stores for RocksStores {
    fn get(&self, store: usize, keys: &[Key], found: &mut dyn FnMut(Option<&[u8]>)) -> Result<()> {
        let (family, options) = (&self.families[store], &self.read_options);
        if let [key] = keys {
            let stored = self.db.get_pinned_cf_opt(family.handle, key.bytes(), options)?;
            found(stored.as_deref().and_then(|stored| family.live(stored)));
            return Ok(());
        }
        let keys = keys.iter().map(Key::bytes);
        let all =
            self.db.batched_multi_get_pinned_batch_cf_opt(family.handle, keys, false, options)?;
        for stored in all.iter() {
            found(stored?.and_then(|stored| family.live(stored)));
        }
        Ok(())
    }

    fn scan(&self, store: usize, scan: &Scan, answer: &mut Answer) -> Result<()> {
        let (family, mut options) = (&self.families[store], ReadOptions::default());
        let by_prefix = family.has_prefix && scan.within_entity;
        options.set_total_order_seek(!by_prefix);
        options.set_prefix_same_as_start(by_prefix);
        options.set_iterate_lower_bound(scan.start.bytes());
        scan.end.inspect(|end| options.set_iterate_upper_bound(end.bytes()));
        let mut rows = self.db.raw_iterator_cf_opt(family.handle, options);
        match scan.end {
            _ if !scan.reverse => rows.seek(scan.start.bytes()),
            // The end of an entity's rows has the next prefix, which the filters would not find.
            Some(end) if by_prefix && end.bytes().len() == 8 => {
                rows.seek_for_prev([&scan.start.bytes()[..8], &[u8::MAX; 32]].concat());
            }
            Some(end) => rows.seek_for_prev(end.bytes()),
            None => rows.seek_to_last(),
        }
        while let Some((key, stored)) = rows.item() {
            family.live(stored).inspect(|value| answer.row(key, value));
            match scan.reverse {
                _ if scan.limit.map(u64::from) == Some(answer.rows) => break,
                true => rows.prev(),
                false => rows.next(),
            }
        }
        Ok(rows.status()?)
    }

    fn write(&mut self, store: usize, records: &mut dyn Iterator<Item = Record<'_>>) -> Result<()> {
        let Family { handle, retention_ms, .. } = self.families[store];
        for Record { key, value, timestamp } in records {
            match value {
                None => self.batch.delete_cf(handle, key),
                Some(value) if retention_ms.is_none() => self.batch.put_cf(handle, key, value),
                Some(value) => {
                    value.clone_into(&mut self.buffer);
                    self.buffer.extend(timestamp.0.to_le_bytes());
                    self.batch.put_cf(handle, key, &self.buffer);
                }
            }
        }
        self.write_batch()
    }

    fn set_time(&mut self, store: usize, time_ms: u64) {
        self.families[store].time_ms = time_ms;
    }

    fn checkpoint(&mut self) {
        self.snapshot = self.snapshot.take().map(|_| self.db.snapshot());
        for family in &self.families {
            family.committed_time_ms.store(family.time_ms, Ordering::Relaxed);
        }
    }

    fn roll_back(&mut self, store: usize, keys: &mut dyn Iterator<Item = &[u8]>) -> Result<()> {
        let (family, snapshot) = (&mut self.families[store], self.snapshot.as_ref());
        family.time_ms = family.committed_time_ms.load(Ordering::Relaxed);
        for key in keys {
            match snapshot.expect("the workload can abort").get_cf(family.handle, key)? {
                Some(stored) => self.batch.put_cf(family.handle, key, stored),
                None => self.batch.delete_cf(family.handle, key),
            }
        }
        self.write_batch()
    }

    fn flush(&self) -> Result<()> {
        let handles: Vec<_> = self.families.iter().map(|family| family.handle).collect();
        self.db.flush_cfs_opt(&handles, &FlushOptions::default())?;
        Ok(self.db.wait_for_compact(&WaitForCompactOptions::default())?)
    }
}
