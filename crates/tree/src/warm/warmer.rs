//! Decides what one replica should load, and runs that in the background.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tidemark_env::{Instant, Spawned};

use super::disk_admission::DiskAdmission;
use super::preload_ssts::{
    downgrade, prefetch_compaction_output, warm_files, warm_move_target, warm_new_files,
    warm_standby,
};
use crate::config::Warmth;
use crate::constants::{CATCH_UP_TIMEOUT, FULL_DISK_WAIT};
use crate::error::Error;
use crate::format::StoredManifestUpdate;
use crate::manifest::VersionSet;
use crate::resources::Priority;
use crate::sst::Sst;
use crate::version::Version;

pub struct Warmer {
    state: Mutex<State>,
    versions: Arc<VersionSet>,
    admission: Arc<DiskAdmission>,
    /// It is kept as warm as a primary, since reads go to it or are about to.
    is_awake: AtomicBool,
}

#[derive(Default)]
struct State {
    task: Option<Spawned<()>>,
    /// When a primary last asked, it had all the SSTs that it is going to download.
    has_files: bool,
    /// Since when the disk cache has lacked some of its SSTs.
    lacks_since: Option<Instant>,
}

/// Whether warming goes by [`warm_files`] or by the slower [`warm_standby`].
#[derive(Clone, Copy)]
enum WarmFor {
    Reads,
    Standby,
}

impl Warmer {
    pub fn new(versions: Arc<VersionSet>, admission: Arc<DiskAdmission>) -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::default(),
            versions,
            admission,
            is_awake: AtomicBool::default(),
        })
    }

    pub fn is_awake(&self) -> bool {
        self.is_awake.load(Relaxed)
    }

    pub fn has_files(&self) -> bool {
        self.versions.io.stats.demand.is_admitted() && self.state.lock().has_files
    }

    /// Whether it has all the SSTs of its manifest that it is going to download.
    pub fn is_warm(&self) -> bool {
        let resources = &self.versions.io.resources;
        let downloads = self.is_awake() || resources.config.warmth == Warmth::Everything;
        let version = self.versions.current().filter(|_| downloads && resources.disk.is_some());
        let files = version.iter().flat_map(|version| version.files());
        let mut missing = files.filter(|it| it.meta.has_blocks() && !it.is_on_disk()).peekable();
        let (now, mut state) = (resources.env.now(), self.state.lock());
        state.has_files = missing.peek().is_none();
        if state.has_files {
            state.lacks_since = None;
            return true;
        }
        now - *state.lacks_since.get_or_insert(now) >= FULL_DISK_WAIT
            && !missing.any(|file| file.needs_download())
    }

    /// Loads what this replica needs of `version`, which came in `update`, and switches to it.
    pub async fn reconcile(
        &self,
        version: Version,
        update: StoredManifestUpdate,
        is_move_target: bool,
    ) -> Result<(), Error> {
        let (versions, io) = (&self.versions, &self.versions.io);
        io.stats.demand.set_heat(update.heat, io.resources.env.now());
        self.set_served(is_move_target);
        if versions.current().is_none() {
            self.admission.next_review(&io.resources).await;
            if versions.is_past(&version) {
                return Ok(());
            }
        }
        let warmth = if is_move_target { Warmth::Everything } else { io.resources.config.warmth };
        let warm_at = versions.current().filter(|_| !is_move_target || self.is_awake());
        let upcoming: Vec<_> =
            update.upcoming.into_iter().map(|meta| Sst::open(io, meta)).collect();
        let known = versions.expected_ids();
        let unknown = upcoming.iter().filter(|file| !known.contains(&file.meta.id()));
        prefetch_compaction_output(io, downgrade(unknown));
        let files: Vec<_> = version.files().cloned().chain(upcoming).collect();
        if warmth != Warmth::None {
            versions.expect(files.clone());
            match &warm_at {
                Some(current) => warm_new_files(io, version.files_not_in(current), warmth).await?,
                None if is_move_target => warm_move_target(io, &downgrade(version.files())).await?,
                None => warm_standby(io, &downgrade(version.files())).await?,
            }
        }
        let Some(version) = versions.switch(&version) else { return Ok(()) };
        if needs_hot_set(&version, warmth) {
            versions.start_row_catch_up(Priority::Background);
        } else {
            versions.stop_row_catch_up();
            version.rows.cool(version.flush_id);
        }
        if warmth != Warmth::None {
            self.warm(&files, if is_move_target { WarmFor::Reads } else { WarmFor::Standby });
            let filled = version.rows.warm_up.filled();
            match warm_at {
                Some(_) => _ = io.resources.env.timeout(CATCH_UP_TIMEOUT, filled).await,
                None => filled.await,
            }
        }
        // The replica may have become the primary meanwhile.
        if !versions.is_past(&version) {
            self.is_awake.store(is_move_target, Relaxed);
            self.set_served(is_move_target);
        }
        Ok(())
    }

    /// For a standby that has to answer reads.
    pub fn wake_standby(&self) {
        if !self.is_awake.swap(true, Relaxed) {
            self.set_served(true);
            self.versions.current().inspect(|version| self.warm_for_reads(version));
        }
    }

    /// For a replica that has just claimed `version`.
    pub fn wake_primary(&self, version: &Version) {
        self.is_awake.store(true, Relaxed);
        self.set_served(true);
        self.warm_for_reads(version);
    }

    /// For the primary. A busy disk cache declines SSTs, and may accept them by now.
    pub fn after_commit(&self, version: &Version) {
        self.set_served(true);
        if version.io.resources.disk.is_some() && !version.files().all(|file| file.is_on_disk()) {
            self.warm(version.files(), WarmFor::Reads);
        }
    }

    pub fn warm_for_reads(&self, version: &Version) {
        if self.is_awake() {
            self.versions.start_row_catch_up(Priority::Warming);
        }
        self.warm(version.files(), WarmFor::Reads);
    }

    fn set_served(&self, is_served: bool) {
        let io = &self.versions.io;
        if io.stats.demand.set_served(is_served) && is_served && !self.has_files() {
            self.admission.review(&io.resources);
        }
    }

    /// Warms `files` in the background, in place of those that it was warming.
    fn warm<'a>(&self, files: impl IntoIterator<Item = &'a Arc<Sst>>, purpose: WarmFor) {
        let (io, files) = (self.versions.io.clone(), downgrade(files));
        let priority = if self.is_awake() { Priority::Warming } else { Priority::Background };
        self.state.lock().task = Some(self.versions.io.resources.env.spawn(async move {
            // Without a disk to fill, the row cache comes first. Catching it up also loads the indexes and
            // filters of the youngest runs.
            if io.resources.disk.is_none() || priority == Priority::Background {
                io.stats.warm_up.load_full().filled().await;
            }
            let _ = match purpose {
                WarmFor::Reads => {
                    io.retry_until_available(|| warm_files(&io, &files, priority)).await
                }
                WarmFor::Standby => io.retry_until_available(|| warm_standby(&io, &files)).await,
            };
        }));
    }
}

/// A standby has no use for the hot set if its disk cache is going to have every SST.
fn needs_hot_set(version: &Version, warmth: Warmth) -> bool {
    match (warmth, &version.io.resources.disk) {
        (Warmth::None, _) => false,
        (Warmth::Everything, Some(disk)) => {
            let missing = version.files().filter(|file| !file.is_on_disk());
            !version.io.stats.demand.is_admitted()
                || missing.map(|file| file.meta.size_bytes()).sum::<u64>() > disk.free_bytes()
        }
        _ => true,
    }
}
