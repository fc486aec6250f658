//! What a worker's databases share, and how each is opened.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use async_trait::async_trait;
use rust_rocksdb::event_listener::{CompactionJobInfo, EventListener, FlushJobInfo};
use rust_rocksdb::{
    BlockBasedOptions, Cache, ColumnFamilyDescriptor, CompactionDecision, DB, Options,
    WriteBufferManager,
};
use serde::Deserialize;
use tidemark_payments::Table;

use super::{Rocks, table_of};
use crate::read_pool::{ReadPool, Reads};
use crate::row_format::live_value;
use crate::{Database, Host, Setup};

/// The form of `settings/rocksdb.toml`, which explains each field.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    clock_cache: bool,
    write_buffer_limit: f64,
    database: String,
    all_tables: String,
    reads: Reads,
    seen: Family,
    profile: Option<Family>,
    history: Family,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Family {
    write_buffer: f64,
    options: String,
}

pub(crate) struct RocksHost {
    dir: PathBuf,
    settings: Settings,
    cache: Cache,
    write_buffers: WriteBufferManager,
    written: Written,
    threads: Arc<ReadPool>,
}

#[derive(Clone, Default)]
struct Written {
    flushed_bytes: Arc<AtomicU64>,
    compacted_bytes: Arc<AtomicU64>,
}

impl RocksHost {
    pub fn new(setup: &Setup) -> Result<Self> {
        let settings: Settings = toml::from_str(&setup.settings).context("in the settings")?;
        let cache = match settings.clock_cache {
            true => Cache::new_hyper_clock_cache(setup.memory_bytes as usize, 0),
            false => Cache::new_lru_cache(setup.memory_bytes as usize),
        };
        // Memtables, filters and indexes are all charged to the cache, so it is the one budget.
        let limit = (setup.memory_bytes as f64 * settings.write_buffer_limit) as usize;
        let write_buffers =
            WriteBufferManager::new_write_buffer_manager_with_cache(limit, false, cache.clone());
        let (dir, written) = (setup.dir.clone(), Written::default());
        let threads = Arc::new(ReadPool::start(settings.reads)?);
        Ok(Self { dir, settings, cache, write_buffers, written, threads })
    }

    fn family(
        &self,
        (table, family): (Table, &Family),
        memory_bytes: u64,
        oldest_ms: &Arc<AtomicU64>,
    ) -> Result<ColumnFamilyDescriptor> {
        let all_tables = &self.settings.all_tables;
        let (mut options, mut blocks) = (Options::default(), BlockBasedOptions::default());
        blocks.set_block_cache(&self.cache);
        options.set_block_based_table_factory(&blocks);
        let write_buffer = (memory_bytes as f64 * family.write_buffer) as u64;
        options.set_write_buffer_size(write_buffer as usize);
        options.set_max_bytes_for_level_base(write_buffer * 4);
        let mut options = amend(amend(options, all_tables)?, &family.options)?;
        if table != Table::Profile {
            let oldest_ms = oldest_ms.clone();
            options.set_compaction_filter("retention", move |_, key: &[u8], stored: &[u8]| {
                match live_value(table_of(table, key), stored, oldest_ms.load(Ordering::Relaxed)) {
                    Some(_) => CompactionDecision::Keep,
                    None => CompactionDecision::Remove,
                }
            });
        }
        Ok(ColumnFamilyDescriptor::new(table.name(), options))
    }
}

pub(super) fn amend(mut options: Options, text: &str) -> Result<Options> {
    let text: String = text.split_whitespace().collect();
    options.get_options_from_string(text).context("in the settings")
}

#[async_trait]
impl Host for RocksHost {
    async fn open(&self, task: u32, memory_bytes: u64) -> Result<Arc<dyn Database>> {
        let mut options = amend(Options::default(), &self.settings.database)?;
        options.create_if_missing(true);
        options.create_missing_column_families(true);
        options.set_write_buffer_manager(&self.write_buffers);
        options.add_event_listener(self.written.clone());
        let oldest_ms = Arc::<AtomicU64>::default();
        let Settings { seen, profile, history, .. } = &self.settings;
        let families = Table::ALL.into_iter().zip([Some(seen), profile.as_ref(), Some(history)]);
        let families = families.filter_map(|(table, family)| {
            Some(self.family((table, family?), memory_bytes, &oldest_ms))
        });
        let families: Vec<_> = families.collect::<Result<_>>()?;
        let db = DB::open_cf_descriptors(&options, self.dir.join(task.to_string()), families)?;
        Ok(Arc::new(Rocks {
            db: Arc::new(db),
            joins_cards: profile.is_none(),
            threads: self.threads.clone(),
            oldest_ms,
        }))
    }

    fn metrics(&self) -> Vec<(&'static str, u64)> {
        let charged = self.write_buffers.get_dummy_entries_in_cache_usage();
        vec![
            ("cache_bytes", self.cache.get_usage().saturating_sub(charged) as u64),
            ("unflushed_bytes", self.write_buffers.get_usage() as u64),
            ("flushed_bytes", self.written.flushed_bytes.load(Ordering::Relaxed)),
            ("compacted_bytes", self.written.compacted_bytes.load(Ordering::Relaxed)),
        ]
    }
}

impl EventListener for Written {
    fn on_flush_completed(&self, flush: &FlushJobInfo) {
        let file = flush.table_properties();
        let bytes = file.data_size() + file.index_size() + file.filter_size();
        self.flushed_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    fn on_compaction_completed(&self, compaction: &CompactionJobInfo) {
        self.compacted_bytes.fetch_add(compaction.total_output_bytes(), Ordering::Relaxed);
    }
}
