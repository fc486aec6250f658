//! Advances a tree's row cache to a later flush: from that flush's batches, or else from the runs.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::stream::{self, Stream, StreamExt};
use tidemark_env::{Pool, yield_now};
use tidemark_protocol::{Settings, Timestamp};

use super::cache::RowCache;
use super::hot_set::load_hot_set;
use super::version_with_cache::SuperVersion;
use crate::constants::{
    CATCH_UP_FILES_AT_ONCE, CHANGES_PER_LOCK, MAX_CATCH_UP_RATIO, SMALL_FLUSH_BYTES,
};
use crate::error::{Error, Problem};
use crate::format::{Entry, FlushId, IndexFilter, SstMeta};
use crate::resources::{Counter, FillGuard, Grant, Priority};
use crate::sst::{PartitionIo, Sst};
use crate::version::{Contents, UnflushedBatch, Version, latest_by_key};

/// Whether `size_bytes` of entries as of `flush_id` are worth reading the runs that they lack.
fn is_worth_catching_up(version: &Version, flush_id: FlushId, size_bytes: u64) -> bool {
    let file_bytes = version.io.resources.config.file_bytes as u64;
    size_bytes > 0
        && version.bytes_after(flush_id) <= file_bytes.max(MAX_CATCH_UP_RATIO * size_bytes)
}

/// A table on its way to its target. If it never gets there, it is emptied.
struct Advance<'a> {
    rows: &'a RowCache,
    settings: Settings,
}

impl<'a> Advance<'a> {
    fn to(version: &'a SuperVersion) -> Self {
        version.rows.with_table(|table| table.target = version.flush_id);
        Self { rows: &version.rows, settings: version.settings() }
    }

    fn apply(&self, changes: &[Entry<'_>], adds_rows: bool) {
        self.rows.with_table(|table| table.apply(changes, self.settings, adds_rows));
    }

    fn arrive(self) {
        self.rows.with_table(|table| table.through = table.target);
    }
}

impl Drop for Advance<'_> {
    fn drop(&mut self) {
        let (through, target) = self.rows.with_table(|table| (table.through, table.target));
        if through != target {
            self.rows.start_over(target);
        }
    }
}

/// Applies the `batches` that made `version` out of the flush `before`. Returns whether it could.
pub async fn apply_flush(
    version: Arc<SuperVersion>,
    before: FlushId,
    batches: Vec<UnflushedBatch>,
) -> bool {
    let env = version.io.resources.env.clone();
    let is_small = batches.iter().map(UnflushedBatch::size_bytes).sum::<u64>() <= SMALL_FLUSH_BYTES;
    let Some(filling) = version.rows.warm_up.start_filling() else { return false };
    let apply_flush = async move {
        let (_filling, resources, rows) = (filling, &version.io.resources, &version.rows);
        let _catch_up_lock = rows.catch_up_lock.lock().await;
        rows.warm_up.has_missed.store(false, Relaxed);
        let through = rows.with_table(|table| table.through);
        // With a disk cache, a row that was just written is cheap to read when it is wanted.
        let adds_rows = resources.disk.is_none() && rows.has_gets.load(Relaxed);
        if through != before {
            return through == version.flush_id;
        }
        let advance = Advance::to(&version);
        if adds_rows || rows.with_table(|table| table.size_bytes()) > 0 {
            let mut entries = Vec::new();
            for batch in &batches {
                let Contents::InMemory(unflushed) = &*batch.0 else { return false };
                entries.extend(unflushed.entries().map(|(_, entry)| entry));
            }
            let changes: Vec<_> = latest_by_key(&entries).map(|index| entries[index]).collect();
            for some in changes.chunks(CHANGES_PER_LOCK) {
                advance.apply(some, adds_rows && version.rows.all.has_room());
                if !is_small {
                    yield_now().await;
                }
            }
        }
        advance.arrive();
        true
    };
    if is_small { apply_flush.await } else { env.spawn_on(Pool::Flush, apply_flush).await }
}

/// Loads the tree's hot set if it is a new one, and brings the table up to the current version.
pub async fn catch_up_loop(
    current: impl Fn() -> Option<Arc<SuperVersion>>,
    filling: FillGuard,
    priority: Priority,
) {
    let newest = || current().filter(|version| version.meta.is_some());
    let mut filling = Some(filling);
    while let Some(version) = newest().filter(|_| filling.is_some()) {
        let rows = &version.rows;
        let mut known = rows.catch_up_lock.lock().await;
        if let Some(hot_set) = version.hot_set.as_ref().filter(|it| Some(it.id()) != *known) {
            // What the disk cache has is warm enough.
            if is_worth_catching_up(&version, hot_set.flush_id, hot_set.size_bytes())
                && !version.files().all(|file| file.is_on_disk())
            {
                let loaded = load_hot_set(hot_set, &version, priority).await;
                log_failure(
                    &version.io,
                    loaded.map(|()| version.io.stats.count(Counter::HotSetsLoaded, 1)),
                );
            }
            *known = Some(hot_set.id());
        }
        log_failure(&version.io, apply_runs(&version, priority).await);
        drop((known, filling.take()));
        // A flush that came meanwhile has left its changes to this task.
        if newest().is_some_and(|newest| newest.flush_id != version.flush_id) {
            filling = rows.warm_up.start_filling();
        }
    }
}

fn log_failure(io: &PartitionIo, outcome: Result<(), Error>) {
    let partition = &io.paths.partition;
    match outcome {
        Ok(()) => {}
        // It has almost surely been compacted away. If it is lost, a read that needs it will say
        // so.
        Err(error) if error.is_missing() => {
            tracing::debug!(%partition, "a file was gone before it could warm the cache");
        }
        Err(error) => tracing::info!(%partition, "cannot warm the cache: {error}"),
    }
}

async fn apply_runs(version: &SuperVersion, priority: Priority) -> Result<(), Error> {
    let io = &version.io;
    let (through, size_bytes) =
        version.rows.with_table(|table| (table.through, table.size_bytes()));
    if through >= version.flush_id {
        return Ok(());
    }
    let advance = Advance::to(version);
    if !is_worth_catching_up(version, through, size_bytes) {
        return Ok(());
    }
    let runs = version.runs_after(through);
    let newest_older = version.files_up_to(through).map(|file| Timestamp(file.meta.newest)).max();
    if newest_older.is_none() || version.purged > through {
        version.rows.with_table(|table| table.doubt_rows_from(newest_older));
    }
    let parse =
        |meta: &SstMeta, bytes: &Bytes| Ok((IndexFilter::of_file(meta, bytes)?, bytes.clone()));
    let files = runs.iter().flat_map(|run| &run.files).cloned().collect();
    let mut reads = pin!(read_in_order(files, priority, parse));
    while let Some((file, read, _permit)) = reads.next().await {
        let (index_filter, bytes) = read?;
        let handles: Vec<_> = index_filter.index.handles(0).collect();
        file.offer_index_filter(index_filter);
        for handle in handles {
            let block = file.cut_block(handle, &bytes, 0)?;
            advance
                .apply(&(0..block.rows()).map(|row| block.entry(row)).collect::<Vec<_>>(), false);
            // They hold what has become hot since the entries were saved.
            if io.resources.disk.is_none() && io.stats.demand.is_served() && file.has_index_filter()
            {
                file.cache_block(handle.number, block);
            }
            yield_now().await;
        }
    }
    advance.arrive();
    Ok(())
}

/// Reads whole files, a few at a time. Each comes with the grant for its buffer.
pub(super) fn read_in_order<T: Send>(
    files: Vec<Arc<Sst>>,
    priority: Priority,
    parse: fn(&SstMeta, &Bytes) -> Result<T, Problem>,
) -> impl Stream<Item = (Arc<Sst>, Result<T, Error>, Grant)> {
    let read = move |file: Arc<Sst>| async move {
        let (resources, size_bytes) = (&file.io.resources, file.meta.size_bytes());
        let grant = resources.buffers.row_cache_loads.acquire(size_bytes).await;
        let attempt = || file.read_whole(priority, |bytes| parse(&file.meta, &bytes));
        let read = file.io.retry_until_available(attempt).await;
        (file, read, grant)
    };
    stream::iter(files).map(read).buffered(CATCH_UP_FILES_AT_ONCE)
}
