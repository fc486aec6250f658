//! Loads metadata and downloads files before reads ask for them.
//!
//! A file that turns out corrupt or missing is skipped: a read that needs it will say so.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

use crate::file::File;
use crate::forest::{Lane, Memory, Urgency};
use crate::home::Home;
use crate::{Error, Warmth};

/// How many of one tree's files are loaded at once.
const METADATA_LOADS: usize = 64;
const DOWNLOADS: usize = 8;
/// Lanes admit in turn. So with this many in line, trees become warm one by one, and not all at the end.
const REFILL_DOWNLOADS: usize = 64;
/// A move target's files may take this part of the block cache's free room, before they are unpacked.
const MOVE_TARGET_PART: u64 = 16;
/// A standby waits no longer for downloads, since the owner's floor waits for the standby.
pub const CATCH_UP_LIMIT: Duration = Duration::from_secs(2);
/// How many trees a node starts to stand by for at once, and how long another waits for its turn.
/// Waiting longer would only have it download files that compactions have replaced meanwhile.
const RECRUITS: usize = 32;
const RECRUIT_WAIT: Duration = Duration::from_secs(1);
/// New standbys get one in this many of the GET budget's turns. After a death there are very many.
const RECRUIT_PART: u32 = 4;

/// Whom warming is for, and so whether it goes by [`warm`] or by [`recruit`].
#[derive(Clone, Copy)]
pub enum Pace {
    Reads,
    Standby,
}

/// Bounds the buffers of a node's warming.
pub struct WarmingLanes {
    pub metadata: Lane,
    /// Downloads that a standby or reads are waiting for.
    pub wanted: Lane,
    /// All the files of trees that reads come to. It is wide, since they wait for little else.
    refill: Lane,
    /// Downloads that only fill the disk cache.
    bulk: Lane,
    /// Hot sets, and the files that bring them up to date.
    pub rows: Lane,
    /// Hot sets on their way to storage.
    pub saving: Lane,
    recruits: Semaphore,
    /// Held by the one download for a new standby that may wait in the bulk lane.
    recruit_turn: Mutex<()>,
}

impl WarmingLanes {
    pub fn new(memory: &Arc<Memory>) -> Self {
        let lane = |part| Lane::new(memory, part);
        Self {
            metadata: lane(32),
            wanted: lane(16),
            refill: lane(4),
            bulk: lane(8),
            rows: lane(16),
            saving: lane(64),
            recruits: Semaphore::new(RECRUITS),
            recruit_turn: Mutex::new(()),
        }
    }
}

/// Warming must not keep a dead file from being deleted.
pub fn handles<'a>(files: impl IntoIterator<Item = &'a Arc<File>>) -> Vec<Weak<File>> {
    files.into_iter().map(Arc::downgrade).collect()
}

/// Downloads the files in order and loads all metadata, each as far as there is room.
pub async fn warm(home: &Home, files: &[Weak<File>], urgency: Urgency) -> Result<(), Error> {
    // A download brings its metadata along. A read that cannot wait for that loads what it needs.
    let staying = files.iter().filter(|file| file.upgrade().is_some_and(|file| !is_due(&file)));
    load_all_metadata(&staying.cloned().collect::<Vec<_>>(), urgency).await?;
    if home.forest.disk.is_none() {
        return Ok(());
    }
    let lanes = &home.forest.warming;
    let (lane, at_once) = match urgency {
        Urgency::Background => (&lanes.bulk, DOWNLOADS),
        _ => (&lanes.refill, REFILL_DOWNLOADS),
    };
    run(files.iter().map(|file| download(file, lane, urgency)).collect(), at_once).await?;
    load_all_metadata(files, urgency).await
}

/// As [`warm`], for a standby that is new, or lacks files. No read is waiting, so it goes slowly.
pub async fn recruit(home: &Home, files: &[Weak<File>]) -> Result<(), Error> {
    let (forest, lanes) = (&home.forest, &home.forest.warming);
    let downloads = |file: &Arc<File>| forest.config.warmth == Warmth::Everything && is_due(file);
    let is_lacking = |file: &Arc<File>| downloads(file) || lacks_metadata(file);
    if !files.iter().filter_map(Weak::upgrade).any(|file| is_lacking(&file)) {
        return Ok(());
    }
    let busy = |_| Error::Unavailable("the node is warming up for other trees".into());
    let _place = forest.env.timeout(RECRUIT_WAIT, lanes.recruits.acquire()).await.map_err(busy)?;
    let pause = Duration::from_secs(1) * RECRUIT_PART / forest.config.gets_per_s.max(1);
    let load = async |handle: &Weak<File>| {
        let Some(file) = handle.upgrade().filter(is_lacking) else { return Ok(()) };
        if !file.is_on_disk() {
            let turn = lanes.recruit_turn.lock().await;
            forest.env.sleep(pause).await;
            if downloads(&file) {
                let room = lanes.bulk.enter(file.info.size_bytes()).await;
                drop(turn);
                Box::pin(fetch(&file, room, Urgency::Background)).await?;
            }
        }
        load_metadata(handle, Urgency::Background).await
    };
    run(files.iter().map(&load).collect(), DOWNLOADS).await
}

/// Warms the files that a standby's next manifest adds. A download brings its metadata along.
pub async fn catch_up(home: &Home, files: Vec<Arc<File>>, warmth: Warmth) -> Result<(), Error> {
    let (forest, files) = (&home.forest, handles(files.iter().filter(|it| it.info.has_blocks())));
    if warmth == Warmth::Everything {
        let downloads = files
            .iter()
            .map(|file| download(file, &forest.warming.wanted, Urgency::Background))
            .collect();
        // What is not downloaded in time is left to the background.
        let _ = forest.env.timeout(CATCH_UP_LIMIT, run(downloads, DOWNLOADS)).await;
    }
    load_all_metadata(&files, Urgency::Background).await
}

/// As far as there is room.
async fn load_all_metadata(files: &[Weak<File>], urgency: Urgency) -> Result<(), Error> {
    run(files.iter().map(|file| load_metadata(file, urgency)).collect(), METADATA_LOADS).await
}

/// For a move target: the old primary may have swapped in files that it never told its standby of. The
/// owner reads the manifest before them until they are warm.
pub async fn before_claim(home: &Home, files: Vec<Arc<File>>) {
    let warmth = home.forest.config.warmth;
    if warmth != Warmth::None {
        let _ = home.forest.env.timeout(CATCH_UP_LIMIT, catch_up(home, files, warmth)).await;
    }
}

/// As [`warm`], for the target of a planned move.
pub async fn inherit(home: &Home, files: &[Weak<File>]) -> Result<(), Error> {
    if home.forest.disk.is_none() {
        load_young_blocks(home, files).await?;
    }
    warm(home, files, Urgency::Background).await
}

/// A hot set has only what was read twice. So while memory is to spare, the young files come
/// whole.
async fn load_young_blocks(home: &Home, files: &[Weak<File>]) -> Result<(), Error> {
    let memory = &home.forest.memory;
    let mut room_bytes = memory.spare_block_bytes() / MOVE_TARGET_PART;
    let fitting = files.iter().filter_map(Weak::upgrade).take_while(|file| {
        room_bytes.checked_sub(file.info.size_bytes()).map(|left| room_bytes = left).is_some()
    });
    let load = async |file: Arc<File>| {
        let _room = home.forest.warming.bulk.enter(file.info.size_bytes()).await;
        if file.is_hot(0) || memory.spare_block_bytes() / MOVE_TARGET_PART < file.info.size_bytes()
        {
            return Ok(());
        }
        Box::pin(file.load_all_blocks()).await
    };
    let loads = fitting.map(&load).collect();
    run(loads, DOWNLOADS).await
}

/// Downloads what a running compaction has written. Other warming starts over with each piece of news,
/// and so would never keep up with a fast compaction.
pub fn fetch_ahead(home: &Home, files: Vec<Weak<File>>) {
    let forest = home.forest.clone();
    if forest.config.warmth == Warmth::Everything && !files.is_empty() {
        home.forest.env.detach(async move {
            let downloads =
                files.iter().map(|file| download(file, &forest.warming.bulk, Urgency::Background));
            let _ = run(downloads.collect(), DOWNLOADS).await;
        });
    }
}

async fn run<F>(loads: Vec<F>, at_once: usize) -> Result<(), Error>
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

async fn load_metadata(file: &Weak<File>, urgency: Urgency) -> Result<(), Error> {
    let Some(file) = file.upgrade().filter(|file| lacks_metadata(file)) else { return Ok(()) };
    let _room = file.home.forest.warming.metadata.enter(file.info.index_filter_bytes.into()).await;
    if lacks_metadata(&file) {
        Box::pin(file.load_filters(urgency)).await?;
    }
    Ok(())
}

/// Whether there is room for more of its metadata than it has. An index alone is not worth a GET.
fn lacks_metadata(file: &File) -> bool {
    !file.has_filters() && file.has_room_for_filters()
        || !file.has_metadata() && file.has_room_for_index() && file.is_on_disk()
}

/// Whether the file should be in the disk cache, and is not.
pub fn is_due(file: &File) -> bool {
    let (disk, size_bytes) = (file.home.forest.disk.as_ref(), file.info.size_bytes());
    disk.is_some_and(|disk| !disk.contains(&file.path) && disk.free_bytes() >= size_bytes)
        && file.home.standing.has_place()
        && !file.unsound.load(Relaxed)
}

async fn download(file: &Weak<File>, lane: &Lane, urgency: Urgency) -> Result<(), Error> {
    let due = || file.upgrade().filter(|file| is_due(file));
    let Some(size_bytes) = due().map(|file| file.info.size_bytes()) else { return Ok(()) };
    let room = lane.enter(size_bytes).await;
    let Some(file) = due() else { return Ok(()) };
    Box::pin(fetch(&file, room, urgency)).await
}

async fn fetch(
    file: &Arc<File>,
    room: OwnedSemaphorePermit,
    urgency: Urgency,
) -> Result<(), Error> {
    let outcome = file.download(room, urgency).await;
    file.unsound.store(matches!(outcome, Err(Error::Corrupt { .. })), Relaxed);
    outcome
}
