//! The rows of which a store has the only copy.

use futures::TryStreamExt;
use tidemark_protocol::{Offset, PartitionId, wire};
use xxhash_rust::xxh3::xxh3_128;

use super::verify::check_log;
use crate::constants::COVERAGE_BYTES;
use crate::log_checks::{KeyShare, UnloggedKeys};
use crate::{Changelog, Client, Error, Extent, Row};

impl Client {
    /// Calls `each` with every row that keeps `log` from [covering](Self::check_coverage) the partition. They are
    /// read at the offset that `store` has applied, or later.
    pub async fn for_unlogged_rows(
        &self,
        (partition, store): (&PartitionId, &wire::Description),
        (log, extent): (&dyn Changelog, &Extent),
        mut each: impl AsyncFnMut(Row) -> Result<(), Error>,
    ) -> Result<(), Error> {
        check_log(partition, store, Offset(store.applied), extent)?;
        if log.is_untrimmed(partition, extent).await? {
            return Ok(());
        }
        let (start, next) =
            (extent.intact_from, (store.settings.clone().unwrap_or_default().into(), None));
        let mut search = UnloggedKeys::new(&self.0, log, (partition, store), start, next);
        // The log may have lost the records of rows that are not durable yet.
        search.reader =
            self.reader(partition.clone(), Offset(store.applied), self.0.config.timeout);
        let mut next = Some(KeyShare::first(COVERAGE_BYTES));
        while let Some(mut unlogged) = next {
            search.fill(&mut unlogged).await?;
            if !unlogged.keys.is_empty() {
                let mut rows = search.reader.scan(log.logged_keys(partition).await?).await?.value;
                while let Some(row) = rows.try_next().await? {
                    if unlogged.keys.contains_key(&xxh3_128(&row.key)) {
                        each(row).await?;
                    }
                }
            }
            next = unlogged.next();
        }
        Ok(())
    }
}
