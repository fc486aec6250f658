//! Takes a tree's table to a later edition: from the batches of a flush, or else from the runs.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::stream::{self, Stream, StreamExt};
use tidemark_env::{Pool, yield_now};
use tidemark_protocol::{Settings, Timestamp};
use tokio::sync::OwnedSemaphorePermit;

use super::RowCache;
use super::cache::Filling;
use crate::batch::{Contents, latest_by_key};
use crate::error::Problem;
use crate::file::File;
use crate::forest::{Charge, Counter, Purpose, Urgency};
use crate::format::{Edition, Entry, FileInfo, Metadata};
use crate::home::Home;
use crate::tree::Local;
use crate::version::Version;
use crate::{Error, UnflushedBatch};

/// Answers are given up if the runs that they lack are more than this many times as large.
const MAX_BEHIND_RATIO: u64 = 256;
const FILES_AT_ONCE: usize = 8;
/// The table's lock is held for this many changes at most.
const CHANGES_PER_TURN: usize = 256;
/// A flush up to this size is absorbed on the spot, before any read can find the table behind.
const SMALL_FLUSH_BYTES: u64 = 256 << 10;

/// Whether `size_bytes` of answers as of `edition` are worth reading the runs that they lack.
pub(super) fn is_worth_catching_up(version: &Version, edition: Edition, size_bytes: u64) -> bool {
    let file_bytes = version.home.forest.config.file_bytes as u64;
    size_bytes > 0 && version.bytes_after(edition) <= file_bytes.max(MAX_BEHIND_RATIO * size_bytes)
}

/// A table on its way to its target. If it never gets there, it is emptied.
struct Move<'a> {
    rows: &'a RowCache,
    settings: Settings,
}

impl<'a> Move<'a> {
    fn to(version: &'a Version) -> Self {
        version.rows.with_table(|table| table.target = version.edition);
        Self { rows: &version.rows, settings: version.settings() }
    }

    fn apply(&self, changes: &[Entry<'_>], adds_rows: bool) {
        self.rows.with_table(|table| table.apply(changes, self.settings, adds_rows));
    }

    fn arrive(self) {
        self.rows.with_table(|table| table.through = table.target);
    }
}

impl Drop for Move<'_> {
    fn drop(&mut self) {
        let (through, target) = self.rows.with_table(|table| (table.through, table.target));
        if through != target {
            self.rows.start_over(target);
        }
    }
}

/// Applies the `batches` that made `version` out of the edition `before`. Says whether it could.
pub async fn absorb(version: Arc<Version>, before: Edition, batches: Vec<UnflushedBatch>) -> bool {
    let env = version.home.forest.env.clone();
    let is_small = batches.iter().map(UnflushedBatch::size_bytes).sum::<u64>() <= SMALL_FLUSH_BYTES;
    let Some(filling) = version.rows.fill() else { return false };
    let absorb = async move {
        let (_filling, forest, rows) = (filling, &version.home.forest, &version.rows);
        let _keeping = rows.keeping.lock().await;
        rows.has_missed.store(false, Relaxed);
        let through = rows.with_table(|table| table.through);
        // With a disk cache, a row that was just written is cheap to read when it is wanted.
        let adds_rows = forest.disk.is_none() && rows.has_gets.load(Relaxed);
        if through != before {
            return through == version.edition;
        }
        let moving = Move::to(&version);
        if adds_rows || rows.with_table(|table| table.size_bytes()) > 0 {
            let mut entries = Vec::new();
            for batch in &batches {
                let Contents::Held(held) = &*batch.0 else { return false };
                entries.extend(held.entries().map(|(_, entry)| entry));
            }
            let changes: Vec<_> = latest_by_key(&entries).map(|index| entries[index]).collect();
            for some in changes.chunks(CHANGES_PER_TURN) {
                moving.apply(some, adds_rows && forest.rows.has_room());
                if !is_small {
                    yield_now().await;
                }
            }
        }
        moving.arrive();
        true
    };
    if is_small { absorb.await } else { env.spawn_on(Pool::Flush, absorb).await }
}

/// Loads the tree's hot set if that is news, and brings the table up to the tree's version.
pub async fn keep_rows(tree: Weak<Local>, filling: Filling, urgency: Urgency) {
    let newest = || tree.upgrade()?.version().filter(|version| version.head.is_some());
    let mut filling = Some(filling);
    while let Some(version) = newest().filter(|_| filling.is_some()) {
        let rows = &version.rows;
        let mut known = rows.keeping.lock().await;
        if let Some(hot_set) = version.hot_set.as_ref().filter(|it| Some(it.id()) != *known) {
            // What the disk cache has is warm enough.
            if hot_set.is_usable(&version) && !version.files().all(|file| file.is_on_disk()) {
                let loaded = hot_set.load(&version, urgency).await;
                report(
                    &version.home,
                    loaded.map(|()| version.home.count(Counter::HotSetsLoaded, 1)),
                );
            }
            *known = Some(hot_set.id());
        }
        report(&version.home, catch_up(&version, urgency).await);
        drop((known, filling.take()));
        // A flush that came meanwhile has left its edition to this task.
        if newest().is_some_and(|newest| newest.edition != version.edition) {
            filling = rows.fill();
        }
    }
}

fn report(home: &Home, outcome: Result<(), Error>) {
    let partition = &home.partition;
    match outcome {
        Ok(()) => {}
        // It has almost surely been compacted away. If it is lost, a read that needs it will say so.
        Err(error) if error.is_missing() => {
            tracing::debug!(%partition, "a file was gone before it could warm the cache");
        }
        Err(error) => tracing::info!(%partition, "cannot warm the cache: {error}"),
    }
}

async fn catch_up(version: &Version, urgency: Urgency) -> Result<(), Error> {
    let home = &version.home;
    let (through, size_bytes) =
        version.rows.with_table(|table| (table.through, table.size_bytes()));
    if through >= version.edition {
        return Ok(());
    }
    let moving = Move::to(version);
    if !is_worth_catching_up(version, through, size_bytes) {
        return Ok(());
    }
    let runs = version.runs_after(through);
    let newest_older = version.files_up_to(through).map(|file| Timestamp(file.info.newest)).max();
    if newest_older.is_none() || version.purged > through {
        version.rows.with_table(|table| table.doubt_rows_from(newest_older));
    }
    let parse =
        |info: &FileInfo, bytes: &Bytes| Ok((Metadata::of_file(info, bytes)?, bytes.clone()));
    let files = runs.iter().flat_map(|run| &run.files).cloned().collect();
    let mut reads = pin!(read_in_order(files, urgency, parse));
    while let Some((file, read, _room)) = reads.next().await {
        let (metadata, bytes) = read?;
        let places: Vec<_> = metadata.index.places(0).collect();
        file.offer_metadata(metadata);
        for place in places {
            let block = file.cut_block(place, &bytes, 0)?;
            moving.apply(&(0..block.rows()).map(|row| block.entry(row)).collect::<Vec<_>>(), false);
            // They hold what has become hot since the answers were saved.
            if home.forest.disk.is_none() && home.standing.is_served() && file.has_metadata() {
                file.keep_block(place.number, block);
            }
            yield_now().await;
        }
    }
    moving.arrive();
    Ok(())
}

/// Reads whole files, a few at a time. Each comes with the room that it takes.
pub(super) fn read_in_order<T: Send>(
    files: Vec<Arc<File>>,
    urgency: Urgency,
    parse: fn(&FileInfo, &Bytes) -> Result<T, Problem>,
) -> impl Stream<Item = (Arc<File>, Result<T, Error>, (OwnedSemaphorePermit, Charge))> {
    let read = move |file: Arc<File>| async move {
        let (forest, size_bytes) = (&file.home.forest, file.info.size_bytes());
        let room = forest.warming.rows.enter(size_bytes).await;
        let buffer = forest.memory.charge(Purpose::Buffers, size_bytes);
        let attempt = || file.read_whole(urgency, |bytes| parse(&file.info, &bytes));
        let read = file.home.persist(attempt).await;
        (file, read, (room, buffer))
    };
    stream::iter(files).map(read).buffered(FILES_AT_ONCE)
}
