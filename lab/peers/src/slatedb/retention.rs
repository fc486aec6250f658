use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use slatedb::{
    CompactionFilter, CompactionFilterDecision, CompactionFilterError, CompactionFilterSupplier,
    CompactionJobContext, RowEntry, ValueDeletable,
};

use super::keys;
use crate::row_format::live_value;

/// Drops the ids and events from before a stream time. SlateDB's own expiry goes by the clock.
#[derive(Clone)]
pub(super) struct Retention {
    pub oldest_ms: Arc<AtomicU64>,
}

#[async_trait]
impl CompactionFilterSupplier for Retention {
    async fn create_compaction_filter(
        &self,
        _: &CompactionJobContext,
    ) -> Result<Box<dyn CompactionFilter>, CompactionFilterError> {
        Ok(Box::new(self.clone()))
    }
}

#[async_trait]
impl CompactionFilter for Retention {
    /// A row needs no tombstone: any older version of it has expired too.
    async fn filter(
        &mut self,
        row: &RowEntry,
    ) -> Result<CompactionFilterDecision, CompactionFilterError> {
        let oldest_ms = self.oldest_ms.load(Ordering::Relaxed);
        Ok(match (keys::table(&row.key), &row.value) {
            (Some(table), ValueDeletable::Value(stored))
                if live_value(table, stored, oldest_ms).is_none() =>
            {
                CompactionFilterDecision::Drop
            }
            _ => CompactionFilterDecision::Keep,
        })
    }

    async fn on_compaction_end(&mut self) -> Result<(), CompactionFilterError> {
        Ok(())
    }
}
