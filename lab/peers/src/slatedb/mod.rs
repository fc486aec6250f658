//! SlateDB: a database for each task, with a byte before each key for its table.

mod direct_io;
mod host;
mod keys;
mod retention;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, bail};
use async_trait::async_trait;
use slatedb::config::{FlushOptions, FlushType, ScanOptions};
use slatedb::{Db, ValueDeletable, WriteBatch};
use tidemark_payments::Table;

pub(crate) use self::host::SlateHost;
use crate::read_pool::ReadPool;
use crate::row_format::{StoredKey, live_row, live_value, pack_value};
use crate::{Database, Lookup, Rows, Tables, Update, Visitor};

struct Slate {
    db: Db,
    threads: Arc<ReadPool>,
    /// What the compaction filter goes by.
    oldest_ms: Arc<AtomicU64>,
}

impl Slate {
    async fn read_here(&self, lookups: &[Lookup], oldest_ms: u64) -> Result<Tables> {
        let mut found = Tables::for_payments(lookups.len());
        for lookup in lookups {
            let id = self.db.get(keys::join(Table::Seen, &lookup.id)).await?;
            let id = id.as_ref().and_then(|stored| live_value(Table::Seen, stored, oldest_ms));
            found[Table::Seen].push_get(id);
            let profile = match lookup.profile {
                true => self.db.get(keys::join(Table::Profile, &lookup.card)).await?,
                false => None,
            };
            found[Table::Profile].push_get(profile.as_deref());
            if lookup.events > 0 {
                self.newest_events(lookup, oldest_ms, &mut found[Table::History]).await?;
            }
            found[Table::History].end_answer();
        }
        Ok(found)
    }

    /// Events are written once and in order. So it can go through the runs from the newest, with no
    /// compacting, and never open the older ones.
    async fn newest_events(&self, lookup: &Lookup, oldest_ms: u64, found: &mut Rows) -> Result<()> {
        let prefix = keys::join(Table::History, &lookup.card);
        let options = ScanOptions::new().with_cache_blocks(true);
        let mut events = self.db.scan_prefix_by_recency_with_options(prefix, &options).await?;
        for _ in 0..lookup.events {
            let Some(event) = events.next_entry().await? else { break };
            let ValueDeletable::Value(stored) = &event.value else { bail!("an event is deleted") };
            let Some((value, time_ms)) = live_row(stored, oldest_ms) else { break };
            found.push(&StoredKey::new(Table::History, &event.key[1..]), value, time_ms);
        }
        Ok(())
    }
}

#[async_trait]
impl Database for Slate {
    async fn read(self: Arc<Self>, lookups: Vec<Lookup>, oldest_ms: u64) -> Result<Tables> {
        let read = |part: Vec<Lookup>| {
            let slate = self.clone();
            async move { slate.read_here(&part, oldest_ms).await }
        };
        self.threads.read(lookups, read).await
    }

    async fn write(&self, updates: &[Update<'_>], oldest_ms: u64) -> Result<()> {
        if updates.is_empty() {
            return Ok(());
        }
        let mut batch = WriteBatch::new();
        for update in updates {
            let mut value = Vec::with_capacity(update.value.len() + size_of::<u64>());
            pack_value(update, &mut value);
            batch.put_bytes(
                keys::join(update.table, &StoredKey::new(update.table, update.key)).into(),
                value.into(),
            );
        }
        self.db.write(batch).await?;
        self.oldest_ms.store(oldest_ms, Ordering::Relaxed);
        Ok(())
    }

    async fn flush(&self) -> Result<()> {
        Ok(self.db.flush_with_options(FlushOptions { flush_type: FlushType::MemTable }).await?)
    }

    async fn scan(&self, table: Table, oldest_ms: u64, visit: Visitor<'_>) -> Result<()> {
        let options = ScanOptions::new().with_read_ahead_bytes(1 << 20);
        let mut rows = self.db.scan_prefix_with_options([table as u8], .., &options).await?;
        while let Some(row) = rows.next().await? {
            if let Some(value) = live_value(table, &row.value, oldest_ms) {
                visit(&StoredKey::new(table, &row.key[1..]), value);
            }
        }
        Ok(())
    }

    async fn close(&self) -> Result<()> {
        Ok(self.db.close().await?)
    }
}
