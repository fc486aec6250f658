//! Which manifest a replica is at, and how it switches to another.

use std::sync::Arc;

use arc_swap::{ArcSwapOption, Guard};
use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_env::{Pool, Prefetches, Spawned};
use tidemark_protocol::Generation;

use super::decoding::Decoding;
use super::stored::load_manifest;
use crate::constants::FEW_FILES_BYTES;
use crate::error::Error;
use crate::format::{Manifest, SstId};
use crate::resources::{Charge, FileListCharge, Need, Priority, Watched, WeakRegistry};
use crate::row_cache::{RowCache, RowCaches, SuperVersion, catch_up_loop};
use crate::sst::{PartitionIo, Sst};
use crate::version::Version;

/// Those of all replicas on a node.
pub type VersionSets = WeakRegistry<u64, VersionSet>;

/// One replica's current version. It moves to later manifests of the same history, or starts over
/// if storage has one of another history, as after the drop of a lost one.
pub struct VersionSet {
    pub io: Arc<PartitionIo>,
    registry: Arc<VersionSets>,
    serial: u64,
    current: ArcSwapOption<SuperVersion>,
    /// The row cache of the current history.
    rows: Watched<Arc<RowCache>>,
    row_caches: Arc<RowCaches>,
    /// Held while `current` or `rows` changes.
    state: Mutex<State>,
    /// For the files of the current version, or of a larger one that is being loaded.
    file_list: Mutex<FileListCharge>,
    /// The highest generation that a listing has shown above that of the primary or its claim.
    pub(super) listed_generation: Mutex<Generation>,
}

#[derive(Default)]
struct State {
    /// The files of the primary's last manifest update. Holding them keeps what they have loaded,
    /// even if the standby's caller gives up.
    expected: Vec<Arc<Sst>>,
    /// Runs [`catch_up_loop`] for the current history.
    catch_up: Option<Spawned<()>>,
}

impl VersionSet {
    pub fn new(
        io: Arc<PartitionIo>,
        row_caches: &Arc<RowCaches>,
        registry: &Arc<VersionSets>,
    ) -> Arc<Self> {
        let rows = Watched::new(new_row_cache(&io, row_caches));
        let serial = io.resources.memory.serial();
        let file_list = io.resources.file_lists.charge(&io.paths.partition.task.job, 0).into();
        registry.get_or_insert(serial, || Self {
            file_list,
            io,
            registry: registry.clone(),
            serial,
            current: ArcSwapOption::empty(),
            rows,
            row_caches: row_caches.clone(),
            state: Mutex::default(),
            listed_generation: Mutex::default(),
        })
    }

    pub fn current(&self) -> Option<Arc<SuperVersion>> {
        self.current.load_full()
    }

    /// The same, without touching it. For a moment only.
    pub fn peek(&self) -> Guard<Option<Arc<SuperVersion>>> {
        self.current.load()
    }

    #[inline]
    pub fn prefetch(&self, hints: &mut Prefetches) {
        hints.add(&self.current);
    }

    /// The row cache of the current history.
    pub fn rows(&self) -> Arc<RowCache> {
        self.rows.borrow().clone()
    }

    /// An empty one, for a state that is of no history.
    pub fn separate_rows(&self) -> Arc<RowCache> {
        RowCache::new(&self.row_caches, &self.io)
    }

    /// Completes once the replica is in another history than that of `version`.
    pub fn left_history_of(&self, version: &SuperVersion) -> impl Future<Output = ()> + use<'_> {
        let own = version.rows.clone();
        self.rows.wait_for(move |rows| !Arc::ptr_eq(rows, &own))
    }

    /// Whether one of the `listed` files is of a generation above `own`. If so, later claims go past it.
    ///
    /// It is a successor's, or that of a primary whose manifest is lost. Only a higher one may delete it.
    pub fn note_later_files(&self, listed: &[SstId], own: Generation) -> bool {
        let later = listed.iter().map(|id| id.generation).max().filter(|&highest| highest > own);
        later.inspect(|&generation| self.note_generation(generation)).is_some()
    }

    /// Later claims go past it.
    pub fn note_generation(&self, generation: Generation) {
        let mut noted = self.listed_generation.lock();
        *noted = generation.max(*noted);
    }

    /// As [`load_manifest`], but a manifest that this replica has seen must still be there.
    ///
    /// It fails unless there is room for its files. Many new ones come with a charge, to be kept until they are open.
    pub async fn fetch_manifest(&self) -> Result<Option<(Bytes, Option<Charge>)>, Error> {
        let (io, open_bytes) = (&self.io, self.current().map(|it| it.file_list_bytes()));
        match load_manifest(&io.resources, &io.paths, Decoding::Whole).await? {
            Some((bytes, decoding)) => {
                let charge = self.admit(&bytes, open_bytes, decoding).await?;
                Ok(Some((bytes, charge)))
            }
            None if open_bytes.is_some() => Err(Error::missing(&io.paths.manifest)),
            None => Ok(None),
        }
    }

    /// Makes room for the files of a `manifest`, of which `open_bytes` are open. Many new ones come with a charge.
    pub(super) async fn admit(
        &self,
        manifest: &[u8],
        open_bytes: Option<u64>,
        decoding: Option<Charge>,
    ) -> Result<Option<Charge>, Error> {
        // The caller reports one that is corrupt.
        let size_bytes = match self.io.paths.parse_manifest(manifest) {
            Ok(manifest) => self.make_room_for(&manifest, Need::Serving)?,
            Err(_) => 0,
        };
        drop(decoding);
        match size_bytes.saturating_sub(open_bytes.unwrap_or(0)) {
            ..=FEW_FILES_BYTES => Ok(None),
            new_bytes => self.io.resources.manifests.charge(new_bytes, true).await.map(Some),
        }
    }

    /// Counts the files of a manifest that this replica is about to load, and returns their count in bytes.
    pub fn make_room_for(&self, manifest: &Manifest, need: Need) -> Result<u64, Error> {
        let (budget, partition) = (&self.io.resources.file_lists, &self.io.paths.partition);
        let size_bytes = budget.manifest_bytes(partition, manifest);
        self.file_list.lock().raise(size_bytes, need).map(|()| size_bytes)
    }

    /// What its files count for.
    pub fn file_list_bytes(&self) -> u64 {
        self.file_list.lock().bytes()
    }

    /// Whether the replica is past `version`, or in another history.
    pub fn is_past(&self, version: &Version) -> bool {
        self.current().is_some_and(|current| !version.descends_from(&current))
    }

    /// Moves to `version`, if that descends from the current one.
    pub fn switch(&self, version: &Version) -> Option<Arc<SuperVersion>> {
        let _switching = self.state.lock();
        (!self.is_past(version)).then(|| self.install(version.clone()))
    }

    /// Moves to `version`, which was read from storage after this replica had `known`, and returns
    /// whether it moved. If `version` is of another history, it gets a new row cache. Cached blocks and
    /// files stay, since their names are never used twice.
    pub fn switch_to_stored(
        &self,
        version: Version,
        known: Option<&Version>,
    ) -> (Arc<SuperVersion>, bool) {
        let mut state = self.state.lock();
        let Some(current) = self.current() else { return (self.install(version), true) };
        // The replica may have moved on while the manifest was being read.
        if current.descends_from(&version) && known.is_none_or(|known| version.descends_from(known))
        {
            return (Arc::new(SuperVersion::new(version, current.rows.clone())), false);
        }
        if !version.descends_from(&current) {
            let partition = &self.io.paths.partition;
            tracing::info!(%partition, "the manifest does not follow the last one; dropping the cached rows");
            state.catch_up = None;
            self.rows.replace(new_row_cache(&self.io, &self.row_caches));
            version.objects().for_each(|file| file.set_obsolete(false));
        }
        (self.install(version), true)
    }

    /// The caller holds `state`.
    fn install(&self, version: Version) -> Arc<SuperVersion> {
        let version = Arc::new(SuperVersion::new(version, self.rows()));
        if let Some(current) = self.current() {
            current.files_not_in(&version).iter().for_each(|file| file.set_evictable(true));
        }
        version.files().for_each(|file| file.set_evictable(false));
        self.file_list.lock().set(version.file_list_bytes());
        self.current.store(Some(version.clone()));
        version
    }

    /// Keeps `files` open in place of those that were expected before.
    pub fn expect(&self, files: Vec<Arc<Sst>>) {
        let mut state = self.state.lock();
        let current = self.current().map(|version| version.file_ids()).unwrap_or_default();
        for file in state.expected.iter().filter(|file| !current.contains(&file.meta.id())) {
            file.set_evictable(true);
        }
        files.iter().for_each(|file| file.set_evictable(false));
        state.expected = files;
    }

    pub fn expected(&self) -> Vec<Arc<Sst>> {
        self.state.lock().expected.clone()
    }

    /// The expected files, and those of the current version.
    pub fn files(&self) -> Vec<Arc<Sst>> {
        let mut files = self.expected();
        files.extend(self.current().iter().flat_map(|version| version.objects()).cloned());
        files
    }

    /// Starts to load the hot set and to bring the row cache up to date, unless that is under way.
    pub fn start_row_catch_up(self: &Arc<Self>, priority: Priority) {
        let mut state = self.state.lock();
        if let Some(filling) = self.rows().warm_up.start_filling() {
            let versions = Arc::downgrade(self);
            let catch_up = catch_up_loop(move || versions.upgrade()?.current(), filling, priority);
            state.catch_up = Some(self.io.resources.env.spawn_on(Pool::Flush, catch_up));
        }
    }

    pub fn stop_row_catch_up(&self) {
        self.state.lock().catch_up = None;
    }
}

impl Drop for VersionSet {
    fn drop(&mut self) {
        self.registry.forget(&self.serial);
    }
}

/// An empty cache, to which the partition's SSTs report from now on.
fn new_row_cache(io: &Arc<PartitionIo>, row_caches: &Arc<RowCaches>) -> Arc<RowCache> {
    let rows = RowCache::new(row_caches, io);
    io.stats.warm_up.store(rows.warm_up.clone());
    rows
}
