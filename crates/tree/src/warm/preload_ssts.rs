//! Loads indexes and filters, and downloads SSTs, before reads ask for them.
//!
//! A file that turns out corrupt or missing is skipped: a read that needs it will report that.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};

use crate::config::Warmth;
use crate::constants::{
    CATCH_UP_TIMEOUT, DOWNLOADS_AT_ONCE, INDEX_FILTER_LOADS_AT_ONCE, MOVE_TARGET_BLOCKS_PART,
    NEW_STANDBY_GETS_PART, NEW_STANDBY_TIMEOUT, REFILL_DOWNLOADS_AT_ONCE,
};
use crate::error::Error;
use crate::resources::{BufferLimit, Grant, Priority};
use crate::sst::{PartitionIo, Sst};

/// Warming must not keep a obsolete file from being deleted.
pub fn downgrade<'a>(files: impl IntoIterator<Item = &'a Arc<Sst>>) -> Vec<Weak<Sst>> {
    files.into_iter().map(Arc::downgrade).collect()
}

/// Downloads the SSTs in order and loads all indexes and filters, each as far as there is room.
pub async fn warm_files(
    io: &PartitionIo,
    files: &[Weak<Sst>],
    priority: Priority,
) -> Result<(), Error> {
    // A download includes the index and filters. A read that cannot wait for that loads what it
    // needs.
    let staying =
        files.iter().filter(|file| file.upgrade().is_some_and(|file| !file.needs_download()));
    load_all_index_filter(&staying.cloned().collect::<Vec<_>>(), priority).await?;
    if io.resources.disk.is_none() {
        return Ok(());
    }
    let limits = &io.resources.buffers;
    let (limit, at_once) = match priority {
        Priority::Background => (&limits.background_downloads, DOWNLOADS_AT_ONCE),
        _ => (&limits.refills, REFILL_DOWNLOADS_AT_ONCE),
    };
    run_at_once(files.iter().map(|file| download(file, limit, priority)).collect(), at_once)
        .await?;
    load_all_index_filter(files, priority).await
}

/// As [`warm_files`], for a standby that is new, or lacks files. No read is waiting, so it goes
/// slowly.
pub async fn warm_standby(io: &PartitionIo, files: &[Weak<Sst>]) -> Result<(), Error> {
    let (resources, limits) = (&io.resources, &io.resources.buffers);
    let downloads =
        |file: &Arc<Sst>| resources.config.warmth == Warmth::Everything && file.needs_download();
    let is_lacking = |file: &Arc<Sst>| downloads(file) || lacks_index_filter(file);
    if !files.iter().filter_map(Weak::upgrade).any(|file| is_lacking(&file)) {
        return Ok(());
    }
    let busy = |_| Error::Unavailable("the node is warming up for other trees".into());
    let _slot = resources
        .env
        .timeout(NEW_STANDBY_TIMEOUT, limits.new_standbys.acquire())
        .await
        .map_err(busy)?;
    let pause = Duration::from_secs(1) * NEW_STANDBY_GETS_PART / resources.config.gets_per_s.max(1);
    let load = async |handle: &Weak<Sst>| {
        let Some(file) = handle.upgrade().filter(is_lacking) else { return Ok(()) };
        if !file.is_on_disk() {
            let first = limits.new_standby_download.lock().await;
            resources.env.sleep(pause).await;
            if downloads(&file) {
                let grant = limits.background_downloads.acquire(file.meta.size_bytes()).await;
                drop(first);
                Box::pin(download_now(&file, grant, Priority::Background)).await?;
            }
        }
        load_index_filter(handle, Priority::Background).await
    };
    run_at_once(files.iter().map(&load).collect(), DOWNLOADS_AT_ONCE).await
}

/// Warms the SSTs that a standby's next manifest adds. A download includes the index and filters.
pub async fn warm_new_files(
    io: &PartitionIo,
    files: Vec<Arc<Sst>>,
    warmth: Warmth,
) -> Result<(), Error> {
    let (resources, files) =
        (&io.resources, downgrade(files.iter().filter(|it| it.meta.has_blocks())));
    if warmth == Warmth::Everything {
        let downloads = files
            .iter()
            .map(|file| download(file, &resources.buffers.awaited_downloads, Priority::Background))
            .collect();
        // What is not downloaded in time is left to the background.
        let _ = resources
            .env
            .timeout(CATCH_UP_TIMEOUT, run_at_once(downloads, DOWNLOADS_AT_ONCE))
            .await;
    }
    load_all_index_filter(&files, Priority::Background).await
}

/// As far as there is room.
async fn load_all_index_filter(files: &[Weak<Sst>], priority: Priority) -> Result<(), Error> {
    run_at_once(
        files.iter().map(|file| load_index_filter(file, priority)).collect(),
        INDEX_FILTER_LOADS_AT_ONCE,
    )
    .await
}

/// For a move target: the old primary may have committed files that it never told its standby of.
/// The owner reads the manifest before them until they are warm.
pub async fn warm_before_claim(io: &PartitionIo, files: Vec<Arc<Sst>>) {
    let warmth = io.resources.config.warmth;
    if warmth != Warmth::None {
        let _ = io.resources.env.timeout(CATCH_UP_TIMEOUT, warm_new_files(io, files, warmth)).await;
    }
}

/// As [`warm_files`], for the target of a planned move.
pub async fn warm_move_target(io: &PartitionIo, files: &[Weak<Sst>]) -> Result<(), Error> {
    if io.resources.disk.is_none() {
        load_young_blocks(io, files).await?;
    }
    warm_files(io, files, Priority::Background).await
}

/// A hot set has only what was read twice. So while memory is to spare, the young files come
/// whole.
async fn load_young_blocks(io: &PartitionIo, files: &[Weak<Sst>]) -> Result<(), Error> {
    let memory = &io.resources.memory;
    let mut room_bytes = memory.spare_block_bytes() / MOVE_TARGET_BLOCKS_PART;
    let fitting = files.iter().filter_map(Weak::upgrade).take_while(|file| {
        room_bytes.checked_sub(file.meta.size_bytes()).map(|left| room_bytes = left).is_some()
    });
    let load = async |file: Arc<Sst>| {
        let _grant =
            io.resources.buffers.background_downloads.acquire(file.meta.size_bytes()).await;
        if file.is_hot(0)
            || memory.spare_block_bytes() / MOVE_TARGET_BLOCKS_PART < file.meta.size_bytes()
        {
            return Ok(());
        }
        Box::pin(file.load_all_blocks()).await
    };
    let loads = fitting.map(&load).collect();
    run_at_once(loads, DOWNLOADS_AT_ONCE).await
}

/// Downloads what a running compaction has written. Other warming starts over with each manifest
/// update, and so would never keep up with a fast compaction.
pub fn prefetch_compaction_output(io: &PartitionIo, files: Vec<Weak<Sst>>) {
    let resources = io.resources.clone();
    if resources.config.warmth == Warmth::Everything && !files.is_empty() {
        io.resources.env.detach(async move {
            let downloads = files.iter().map(|file| {
                download(file, &resources.buffers.background_downloads, Priority::Background)
            });
            let _ = run_at_once(downloads.collect(), DOWNLOADS_AT_ONCE).await;
        });
    }
}

async fn run_at_once<F>(loads: Vec<F>, at_once: usize) -> Result<(), Error>
where
    F: Future<Output = Result<(), Error>>,
{
    let mut loads = loads.into_iter();
    let mut running: FuturesUnordered<F> = loads.by_ref().take(at_once).collect();
    while let Some(outcome) = running.next().await {
        if let Err(Error::Unavailable(_)) = outcome {
            return outcome;
        }
        running.extend(loads.next());
    }
    Ok(())
}

async fn load_index_filter(file: &Weak<Sst>, priority: Priority) -> Result<(), Error> {
    let Some(file) = file.upgrade().filter(|file| lacks_index_filter(file)) else { return Ok(()) };
    let _grant =
        file.io.resources.buffers.index_filters.acquire(file.meta.index_filter_bytes.into()).await;
    if lacks_index_filter(&file) {
        Box::pin(file.load_filters(priority)).await?;
    }
    Ok(())
}

/// Whether it lacks filters or an index that there is room for. An index alone is not worth a GET.
fn lacks_index_filter(file: &Sst) -> bool {
    !file.has_filters() && file.has_room_for_filters()
        || !file.has_index_filter() && file.has_room_for_index() && file.is_on_disk()
}

async fn download(file: &Weak<Sst>, limit: &BufferLimit, priority: Priority) -> Result<(), Error> {
    let due = || file.upgrade().filter(|file| file.needs_download());
    let Some(size_bytes) = due().map(|file| file.meta.size_bytes()) else { return Ok(()) };
    let grant = limit.acquire(size_bytes).await;
    let Some(file) = due() else { return Ok(()) };
    Box::pin(download_now(&file, grant, priority)).await
}

async fn download_now(file: &Arc<Sst>, grant: Grant, priority: Priority) -> Result<(), Error> {
    let outcome = file.download(grant, priority).await;
    file.is_corrupt.store(matches!(outcome, Err(Error::Corrupt { .. })), Relaxed);
    outcome
}
