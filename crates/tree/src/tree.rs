//! One node's copy of one partition.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_env::{Instant, Pool, Spawned};
use tidemark_storage::Object;

use crate::file::File;
use crate::forest::{Urgency, await_places, review_places};
use crate::format::{Fence, StoredManifestUpdate};
use crate::home::Home;
use crate::rows::{RowCache, keep_rows};
use crate::version::Version;
use crate::warmer::{CATCH_UP_LIMIT, Pace};
use crate::{Error, Hits, View, Warmth, Writer, warmer, write};

/// A full disk cache is given this long to be rid of the copies that have moved away.
const ROOM_WAIT: Duration = Duration::from_secs(4);

/// One node's copy of one partition. It moves to newer manifests, or starts over if storage has one
/// of another history.
#[derive(Clone)]
pub struct Tree(Arc<Local>);

pub(crate) struct Local {
    pub home: Arc<Home>,
    serial: u64,
    current: ArcSwapOption<Version>,
    /// Held while `current` changes.
    warming: Mutex<Warming>,
    /// The highest fence of the histories that it has left.
    abandoned: Mutex<Fence>,
    /// It is the copy that reads go to, or is about to be.
    is_awake: AtomicBool,
    refreshes_started: AtomicU64,
    /// The number and the outcome of the last refresh that ended.
    last_refresh: tokio::sync::Mutex<(u64, Result<(), Error>)>,
}

#[derive(Default)]
struct Warming {
    /// The files of the primary's last news. What they have loaded outlives a cancelled `follow`.
    expected: Vec<Arc<File>>,
    task: Option<Spawned<()>>,
    /// When a primary last asked, it had all the files that it is going to download.
    has_files: bool,
    /// Since when the disk cache has lacked some of its files.
    lacks_since: Option<Instant>,
    rows_task: Option<Spawned<()>>,
}

impl Tree {
    pub(crate) fn new(home: Arc<Home>) -> Self {
        let (forest, serial) = (home.forest.clone(), home.forest.memory.serial());
        Self(forest.trees.get_or_insert(serial, || Local {
            home,
            serial,
            current: ArcSwapOption::empty(),
            warming: Mutex::default(),
            abandoned: Mutex::default(),
            is_awake: AtomicBool::default(),
            refreshes_started: AtomicU64::default(),
            last_refresh: tokio::sync::Mutex::new((0, Ok(()))),
        }))
    }

    /// The copy that `version` came from, or a new one if that is gone.
    pub(crate) fn of(version: &Version) -> Self {
        version.tree.upgrade().map_or_else(|| Self::new(version.home.clone()), Self)
    }

    /// The newest manifest that this copy has switched to, if any. Cheap: it is on every read's path.
    pub fn view(&self) -> Option<View> {
        View::of(self.0.version()?)
    }

    /// Switches to the manifest in storage at once, without warming first: a reader is waiting.
    /// `None` if the partition never existed. Concurrent callers share GETs, but never one that
    /// started before their call.
    pub async fn refresh(&self) -> Result<Option<View>, Error> {
        let started_before = self.0.refreshes_started.load(SeqCst);
        let mut last = self.0.last_refresh.lock().await;
        if last.0 <= started_before {
            let number = self.0.refreshes_started.fetch_add(1, SeqCst) + 1;
            *last = (number, self.0.reload().await);
        }
        last.1.clone().map(|()| self.view())
    }

    /// As a standby: warms the caches for the primary's [`ManifestUpdate`](crate::ManifestUpdate), then switches to its
    /// manifest. The bytes came off the network.
    pub async fn follow(&self, manifest_update: Bytes) -> Result<(), Error> {
        self.follow_with(manifest_update, false).await
    }

    /// As [`Tree::follow`], for a copy that is about to become the primary. Whatever standbys are
    /// told to load, it returns once it is as warm as can be.
    pub async fn follow_as_move_target(&self, manifest_update: Bytes) -> Result<(), Error> {
        self.follow_with(manifest_update, true).await
    }

    /// As [`Tree::follow_as_move_target`], for the last news of a primary that has released. Segments wait
    /// meanwhile, so it warms up only as briefly as a claim does, and switches in any case.
    pub async fn follow_handover(&self, manifest_update: Bytes) -> Result<(), Error> {
        let (local, home) = (&self.0, &self.0.home);
        let manifest =
            home.parse_manifest(&self.parse_manifest_update(&manifest_update)?.manifest)?;
        let version = Version::load(local, manifest);
        if let Some(current) = local.version() {
            warmer::before_claim(home, version.files_not_in(&current)).await;
        }
        if let Some(version) = local.switch(&version) {
            local.warm_for_reads(&version);
        }
        Ok(())
    }

    /// What reads have found so far, in all of its job's trees on this node.
    pub fn job_hits(&self) -> Hits {
        self.0.home.counters.hits()
    }

    /// Whether it is kept as warm as a primary.
    pub fn is_awake(&self) -> bool {
        self.0.is_awake.load(Relaxed)
    }

    /// False for a standby that the disk cache has no place for, or that has files to download yet.
    pub fn has_files(&self) -> bool {
        self.0.has_files()
    }

    /// Whether the node's GET budget is used up at this moment.
    pub fn gets_are_queued(&self) -> bool {
        self.0.home.forest.gets.has_line()
    }

    /// Starts to warm it as a claim would, since reads have no other copy to go to. This lasts until
    /// a primary is heard from.
    pub fn wake(&self) {
        if !self.0.is_awake.swap(true, Relaxed) {
            self.0.set_served(true);
            self.0.version().inspect(|version| self.0.warm_for_reads(version));
        }
    }

    fn parse_manifest_update(
        &self,
        manifest_update: &Bytes,
    ) -> Result<StoredManifestUpdate, Error> {
        let corrupt =
            |problem| Error::corrupt(&format!("news of {}", self.0.home.partition), problem);
        StoredManifestUpdate::parse(manifest_update).map_err(corrupt)
    }

    async fn follow_with(&self, manifest_update: Bytes, is_move_target: bool) -> Result<(), Error> {
        if manifest_update.is_empty() {
            return Ok(());
        }
        let (local, home) = (&self.0, &self.0.home);
        let bulletin = self.parse_manifest_update(&manifest_update)?;
        let version = Version::load(local, home.parse_manifest(&bulletin.manifest)?);
        // The copy may also become the primary while it loads.
        let is_overtaken = || local.version().is_some_and(|it| !version.descends_from(&it));
        // Of two histories, only storage can say which is the present one.
        if is_overtaken() && local.version().is_some_and(|it| !it.descends_from(&version)) {
            self.refresh().await?;
        }
        if is_overtaken() {
            return Ok(());
        }
        home.standing.set_heat(bulletin.heat, home.forest.env.now());
        local.set_served(is_move_target);
        if local.version().is_none() {
            await_places(&home.forest).await;
            if is_overtaken() {
                return Ok(());
            }
        }
        let current = local.version();
        let warmth = if is_move_target { Warmth::Everything } else { home.forest.config.warmth };
        let is_warm = current.filter(|_| !is_move_target || self.is_awake());
        let upcoming = bulletin.upcoming.into_iter().map(|info| File::open(home, info));
        let upcoming: Vec<_> = upcoming.collect();
        warmer::fetch_ahead(home, local.unexpected(&upcoming));
        let files: Vec<_> = version.files().cloned().chain(upcoming).collect();
        if warmth != Warmth::None {
            local.expect(files.clone());
            match &is_warm {
                Some(current) => {
                    warmer::catch_up(home, version.files_not_in(current), warmth).await?
                }
                None if is_move_target => {
                    warmer::inherit(home, &warmer::handles(version.files())).await?
                }
                None => warmer::recruit(home, &warmer::handles(version.files())).await?,
            }
        }
        let Some(version) = local.switch(&version) else { return Ok(()) };
        if local.needs_rows(&version, warmth) {
            local.keep_rows(Urgency::Background);
        } else {
            local.warming.lock().rows_task = None;
            version.rows.cool(version.edition);
        }
        if warmth != Warmth::None {
            local.warm(&files, if is_move_target { Pace::Reads } else { Pace::Standby });
            match is_warm {
                Some(_) => _ = home.forest.env.timeout(CATCH_UP_LIMIT, version.rows.filled()).await,
                None => version.rows.filled().await,
            }
        }
        if !is_overtaken() {
            local.is_awake.store(is_move_target, Relaxed);
            local.set_served(is_move_target);
        }
        Ok(())
    }

    /// Whether it has all the files of its manifest that a standby is going to download.
    pub fn is_warm(&self) -> bool {
        let forest = &self.0.home.forest;
        let downloads = self.is_awake() || forest.config.warmth == Warmth::Everything;
        let version = self.0.version().filter(|_| downloads && forest.disk.is_some());
        let files = version.iter().flat_map(|version| version.files());
        let mut missing = files.filter(|it| it.info.has_blocks() && !it.is_on_disk()).peekable();
        let (now, mut warming) = (forest.env.now(), self.0.warming.lock());
        warming.has_files = missing.peek().is_none();
        if warming.has_files {
            warming.lacks_since = None;
            return true;
        }
        now - *warming.lacks_since.get_or_insert(now) >= ROOM_WAIT
            && !missing.any(|file| warmer::is_due(file))
    }

    /// Becomes the primary: raises the manifest's generation, which fences earlier primaries.
    /// `permit` is asked after each read of the manifest and before the swap. Where there is no
    /// manifest nothing is written until the first publish; but files without one are `Corrupt`.
    /// Waits only briefly for files, so that a corrupt tree can still be dropped.
    pub async fn claim(&self, permit: &(dyn Fn() -> bool + Sync)) -> Result<Writer, Error> {
        write::claim(&self.0, permit).await
    }

    /// As [`Tree::claim`], for a tree whose manifest is corrupt or missing: replaces it with a
    /// tombstone. The old counters are unknown, so all of them restart from `leap`, which the
    /// caller promises to be above them.
    pub async fn drop_corrupt(
        &self,
        leap: u64,
        permit: &(dyn Fn() -> bool + Sync),
    ) -> Result<Writer, Error> {
        write::drop_corrupt(&self.0, leap, permit).await
    }
}

impl Local {
    pub fn version(&self) -> Option<Arc<Version>> {
        self.current.load_full()
    }

    /// As [`Home::fetch_manifest`], but a manifest that this copy has seen has to be there.
    pub async fn fetch_manifest(&self) -> Result<Option<Object>, Error> {
        let existed = self.version().is_some();
        match self.home.fetch_manifest().await? {
            None if existed => Err(Error::corrupt(&self.home.manifest_path, "it is missing")),
            found => Ok(found),
        }
    }

    async fn reload(self: &Arc<Self>) -> Result<(), Error> {
        let known = self.version();
        if let Some(object) = self.fetch_manifest().await? {
            let version = Version::load(self, self.home.parse_manifest(&object.bytes)?);
            if let (version, true) = self.switch_to_stored(version, known.as_deref()) {
                self.warm_for_reads(&version);
            }
        }
        Ok(())
    }

    /// The highest that this copy has seen.
    pub fn fence(&self) -> Fence {
        let current = self.version().map(|version| version.fence()).unwrap_or_default();
        current.max(self.abandoned.lock().clone())
    }

    /// Moves to `version`, if that descends from the current one.
    fn switch(&self, version: &Version) -> Option<Arc<Version>> {
        let _switching = self.warming.lock();
        let follows = self.version().is_none_or(|current| version.descends_from(&current));
        follows.then(|| self.install(version.clone()))
    }

    /// Moves to `version`, which was in storage after this copy had `known`, and says whether that
    /// was a step. If it is of another history, as after a restore, the cached rows are dropped.
    /// Blocks and files stay: their names are never used twice.
    pub fn switch_to_stored(
        &self,
        version: Version,
        known: Option<&Version>,
    ) -> (Arc<Version>, bool) {
        let mut warming = self.warming.lock();
        let Some(current) = self.version() else { return (self.install(version), true) };
        // The copy may have moved on while storage answered.
        if current.descends_from(&version) && known.is_none_or(|known| version.descends_from(known))
        {
            return (Arc::new(Version { rows: current.rows.clone(), ..version }), false);
        }
        if !version.descends_from(&current) {
            let partition = &self.home.partition;
            tracing::info!(%partition, "the manifest does not follow the last one; dropping the cached rows");
            let highest = self.fence();
            *self.abandoned.lock() = highest;
            warming.rows_task = None;
            self.home.rows.send_replace(RowCache::new(&self.home.forest.rows));
            version.objects().for_each(|file| file.set_doomed(false));
        }
        (self.install(version), true)
    }

    /// The caller holds `warming`.
    fn install(&self, version: Version) -> Arc<Version> {
        let version = Arc::new(Version { rows: self.home.rows(), ..version });
        if let Some(current) = self.version() {
            current.files_not_in(&version).iter().for_each(|file| file.set_dead(true));
        }
        version.files().for_each(|file| file.set_dead(false));
        self.current.store(Some(version.clone()));
        version
    }

    /// Those of `files` that the last news did not name.
    fn unexpected(&self, files: &[Arc<File>]) -> Vec<Weak<File>> {
        let known: BTreeSet<_> =
            self.warming.lock().expected.iter().map(|it| it.info.id()).collect();
        warmer::handles(files.iter().filter(|file| !known.contains(&file.info.id())))
    }

    /// Holds on to `files` in place of those that were expected before.
    pub fn expect(&self, files: Vec<Arc<File>>) {
        let mut warming = self.warming.lock();
        let current = self.version().map(|version| version.file_ids()).unwrap_or_default();
        for file in warming.expected.iter().filter(|file| !current.contains(&file.info.id())) {
            file.set_dead(true);
        }
        files.iter().for_each(|file| file.set_dead(false));
        warming.expected = files;
    }

    /// A standby has no use for the hot set if its disk cache is going to hold every file.
    fn needs_rows(&self, version: &Version, warmth: Warmth) -> bool {
        match (warmth, &self.home.forest.disk) {
            (Warmth::None, _) => false,
            (Warmth::Everything, Some(disk)) => {
                let missing = version.files().filter(|file| !file.is_on_disk());
                !self.home.standing.has_place()
                    || missing.map(|file| file.info.size_bytes()).sum::<u64>() > disk.free_bytes()
            }
            _ => true,
        }
    }

    /// For the primary.
    pub fn wake(self: &Arc<Self>, version: &Version) {
        self.is_awake.store(true, Relaxed);
        self.set_served(true);
        self.warm_for_reads(version);
    }

    pub fn set_served(&self, is_served: bool) {
        if self.home.standing.set_served(is_served) && is_served && !self.has_files() {
            review_places(&self.home.forest);
        }
    }

    fn has_files(&self) -> bool {
        self.home.standing.has_place() && self.warming.lock().has_files
    }

    /// Those of its manifest, and those that it expects.
    pub fn files(&self) -> Vec<Arc<File>> {
        let mut files = self.warming.lock().expected.clone();
        files.extend(self.version().iter().flat_map(|version| version.objects()).cloned());
        files
    }

    fn warm_for_reads(self: &Arc<Self>, version: &Version) {
        if self.is_awake.load(Relaxed) {
            self.keep_rows(Urgency::Warming);
        }
        self.warm(version.files(), Pace::Reads);
    }

    /// Starts to load the hot set and to bring cached rows up to date, unless that is under way.
    pub fn keep_rows(self: &Arc<Self>, urgency: Urgency) {
        let mut warming = self.warming.lock();
        if let Some(filling) = self.home.rows().fill() {
            let keep = keep_rows(Arc::downgrade(self), filling, urgency);
            warming.rows_task = Some(self.home.forest.env.spawn_on(Pool::Flush, keep));
        }
    }

    /// Warms `files` in the background, in place of those that it was warming.
    pub fn warm<'a>(&self, files: impl IntoIterator<Item = &'a Arc<File>>, pace: Pace) {
        let (home, files) = (self.home.clone(), warmer::handles(files));
        let urgency =
            if self.is_awake.load(Relaxed) { Urgency::Warming } else { Urgency::Background };
        self.warming.lock().task = Some(self.home.forest.env.spawn(async move {
            // Without a disk to fill, rows come first. They bring the youngest runs' metadata along.
            if home.forest.disk.is_none() || urgency == Urgency::Background {
                home.rows().filled().await;
            }
            let _ = match pace {
                Pace::Reads => home.persist(|| warmer::warm(&home, &files, urgency)).await,
                Pace::Standby => home.persist(|| warmer::recruit(&home, &files)).await,
            };
        }));
    }
}

impl Drop for Local {
    fn drop(&mut self) {
        self.home.forest.trees.forget(&self.serial);
    }
}
