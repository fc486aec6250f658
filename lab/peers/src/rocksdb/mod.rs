//! RocksDB: a database for each task, with a column family for each table, or one for both of a card's.

mod host;
mod shapes;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use async_trait::async_trait;
use rust_rocksdb::{
    ColumnFamily, DB, FlushOptions, ReadOptions, WaitForCompactOptions, WriteBatch, WriteOptions,
};
use tidemark_payments::{CARD_KEY_BYTES, Table};
use tokio::task::{block_in_place, spawn_blocking};

pub(crate) use self::host::RocksHost;
pub(crate) use self::shapes::ShapesHost;
use crate::read_pool::ReadPool;
use crate::row_format::{StoredKey, live_row, live_value, pack_value};
use crate::{Database, Lookup, Rows, Tables, Update, Visitor};

struct Rocks {
    db: Arc<DB>,
    /// A card's profile lies in `history`, just before its newest event.
    joins_cards: bool,
    threads: Arc<ReadPool>,
    /// What the compaction filters go by.
    oldest_ms: Arc<AtomicU64>,
}

impl Rocks {
    fn read_here(&self, lookups: &[Lookup], oldest_ms: u64) -> Result<Tables> {
        let mut found = Tables::for_payments(lookups.len());
        let ids = lookups.iter().map(|lookup| Some(&lookup.id[..]));
        self.get(Table::Seen, ids, oldest_ms, &mut found[Table::Seen])?;
        if !self.joins_cards {
            let cards = lookups.iter().map(|lookup| lookup.profile.then_some(&lookup.card[..]));
            self.get(Table::Profile, cards, oldest_ms, &mut found[Table::Profile])?;
        }
        self.seek_cards(lookups, oldest_ms, &mut found)?;
        Ok(found)
    }

    fn get<'a>(
        &self,
        table: Table,
        keys: impl Iterator<Item = Option<&'a [u8]>> + Clone,
        oldest_ms: u64,
        found: &mut Rows,
    ) -> Result<()> {
        let (family, wanted) = (family(&self.db, table), keys.clone().flatten());
        let options = ReadOptions::default();
        let values =
            self.db.batched_multi_get_pinned_batch_cf_opt(family, wanted, false, &options)?;
        let mut values = values.iter();
        for key in keys {
            let stored = key.and_then(|_| values.next()).transpose()?.flatten();
            found.push_get(stored.and_then(|stored| live_value(table, stored, oldest_ms)));
        }
        Ok(())
    }

    /// Reads the newest events, and the profiles if those lie with them. One iterator serves the whole batch.
    fn seek_cards(&self, lookups: &[Lookup], oldest_ms: u64, found: &mut Tables) -> Result<()> {
        let mut options = ReadOptions::default();
        options.set_prefix_same_as_start(true);
        let mut events = self.db.raw_iterator_cf_opt(family(&self.db, Table::History), options);
        for lookup in lookups {
            let is_wanted = lookup.events > 0 || self.joins_cards && lookup.profile;
            if is_wanted {
                events.seek(lookup.card);
            }
            let is_at_profile = is_wanted && events.key() == Some(&lookup.card[..]);
            if self.joins_cards {
                found[Table::Profile]
                    .push_get(events.value().filter(|_| is_at_profile && lookup.profile));
            }
            for index in 0..lookup.events {
                if index > 0 || is_at_profile {
                    events.next();
                }
                let Some((key, stored)) = events.item() else { break };
                let Some((value, time_ms)) = live_row(stored, oldest_ms) else { break };
                found[Table::History].push(&StoredKey::new(Table::History, key), value, time_ms);
            }
            events.status()?;
            found[Table::History].end_answer();
        }
        Ok(())
    }
}

#[async_trait]
impl Database for Rocks {
    async fn read(self: Arc<Self>, lookups: Vec<Lookup>, oldest_ms: u64) -> Result<Tables> {
        let read = |part: Vec<Lookup>| {
            let rocks = self.clone();
            async move { rocks.read_here(&part, oldest_ms) }
        };
        self.threads.read(lookups, read).await
    }

    async fn write(&self, updates: &[Update<'_>], oldest_ms: u64) -> Result<()> {
        let families = Table::ALL.map(|table| family(&self.db, table));
        let bytes = updates.iter().map(|update| update.key.len() + update.value.len() + 16).sum();
        let (mut batch, mut value) = (WriteBatch::with_capacity_bytes(bytes), Vec::new());
        for update in updates {
            pack_value(update, &mut value);
            let key = StoredKey::new(update.table, update.key);
            batch.put_cf(families[update.table as usize], &*key, &value);
        }
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        self.db.write_opt(&batch, &options)?;
        self.oldest_ms.store(oldest_ms, Ordering::Relaxed);
        Ok(())
    }

    async fn flush(&self) -> Result<()> {
        let db = self.db.clone();
        let flush = move || {
            let families =
                Vec::from_iter(Table::ALL.iter().filter_map(|it| db.cf_handle(it.name())));
            db.flush_cfs_opt(&families, &FlushOptions::default())?;
            db.wait_for_compact(&WaitForCompactOptions::default())
        };
        Ok(spawn_blocking(flush).await??)
    }

    async fn scan(&self, table: Table, oldest_ms: u64, visit: Visitor<'_>) -> Result<()> {
        let mut options = ReadOptions::default();
        options.set_total_order_seek(true);
        options.set_readahead_size(1 << 20);
        options.fill_cache(false);
        let mut rows = self.db.raw_iterator_cf_opt(family(&self.db, table), options);
        block_in_place(|| {
            rows.seek_to_first();
            while let Some((key, stored)) = rows.item() {
                let is_own = table == Table::Seen || table_of(Table::History, key) == table;
                if is_own && let Some(value) = live_value(table, stored, oldest_ms) {
                    visit(&StoredKey::new(table, key), value);
                }
                rows.next();
            }
        });
        Ok(rows.status()?)
    }

    /// Dropping the database does the rest.
    async fn close(&self) -> Result<()> {
        self.flush().await
    }
}

fn family(db: &DB, table: Table) -> &ColumnFamily {
    let own = db.cf_handle(table.name());
    own.or_else(|| db.cf_handle(Table::History.name())).expect("only `profile` may have none")
}

/// The table of a key in the column family of `table`.
fn table_of(table: Table, key: &[u8]) -> Table {
    if key.len() == CARD_KEY_BYTES { Table::Profile } else { table }
}
