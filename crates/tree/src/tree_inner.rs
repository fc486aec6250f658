//! What a tree shares with its writer and its views: its versions, its warmer, and the refresh of
//! its manifest.

use std::pin::pin;
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use tidemark_env::Prefetches;
use tidemark_limits::SingleFlight;
use tidemark_protocol::SnapshotId;

use crate::error::Error;
use crate::manifest::{VersionSet, read_manifest};
use crate::open_snapshots::OpenSnapshots;
use crate::read::{OutdatedCheck, View};
use crate::row_cache::SuperVersion;
use crate::version::Version;
use crate::warm::{Lanes, Role, Warmer, Warmers};

pub struct TreeInner {
    pub warmer: Arc<Warmer>,
    pub versions: Arc<VersionSet>,
    /// A weak reference to itself, for its views.
    outdated: Arc<dyn OutdatedCheck>,
    refreshes: SingleFlight<Result<(), Error>>,
    open_snapshots: OpenSnapshots,
}

impl TreeInner {
    pub fn new(versions: Arc<VersionSet>, warmers: &Arc<Warmers>, lanes: Lanes) -> Arc<Self> {
        Arc::new_cyclic(|tree: &Weak<Self>| Self {
            warmer: Warmer::new(versions.clone(), warmers, lanes),
            outdated: Arc::new(NewestManifest { tree: tree.clone() }),
            versions,
            refreshes: SingleFlight::default(),
            open_snapshots: OpenSnapshots::default(),
        })
    }

    /// Prefetches what a read needs to get a view.
    #[inline]
    pub fn prefetch(&self, hints: &mut Prefetches) {
        hints.add(&*self.warmer);
        hints.add_shared(&self.outdated);
        self.versions.prefetch(hints);
    }

    /// `None` if nothing has been published in `version`.
    pub fn view_of(&self, version: Arc<SuperVersion>) -> Option<View> {
        View::of(version, &self.outdated)
    }

    pub fn at_snapshot(&self, view: &View, id: SnapshotId) -> Option<View> {
        self.view_of(self.open_snapshots.open(&self.versions, view.version(), id)?)
    }

    /// Switches to the manifest in storage. Callers share a GET only if it started after their call.
    pub async fn refresh(&self) -> Result<(), Error> {
        self.refreshes.run_fresh(pin!(self.reload())).await
    }

    async fn reload(&self) -> Result<(), Error> {
        let (io, known) = (&self.versions.io, self.versions.current());
        if let Some((bytes, _charge)) = self.versions.fetch_manifest().await? {
            let version = Version::load(io, io.paths.parse_manifest(&bytes)?);
            let known = known.as_ref().map(|known| &known.version);
            if let (_, true) = self.versions.switch_to_stored(version, known) {
                self.warmer.promote(Role::Hurried);
            }
        }
        Ok(())
    }
}

/// A view may outlive its tree. Otherwise the tree is refreshed, so that a retry gets a newer view.
struct NewestManifest {
    tree: Weak<TreeInner>,
}

#[async_trait]
impl OutdatedCheck for NewestManifest {
    async fn is_outdated(&self, version: &Version, path: &str) -> Result<bool, Error> {
        let needs_it = |newest: &Version| match version.is_snapshot {
            true => {
                let id = version.io.paths.file_id(path);
                newest.kept.snapshots.ssts().iter().any(|file| Some(file.id()) == id)
            }
            false => newest.files().any(|file| file.path == path),
        };
        let outdates = |newest: &Version| {
            newest.meta.is_some()
                && (newest.generation, newest.number) != (version.generation, version.number)
                && !needs_it(newest)
        };
        let Some(tree) = self.tree.upgrade() else {
            let io = &version.io;
            let stored = read_manifest(&io.resources, &io.paths).await?;
            return Ok(stored.is_some_and(|manifest| outdates(&Version::load(io, manifest))));
        };
        tree.refresh().await?;
        let is_outdated = tree.versions.current().is_some_and(|newest| outdates(&newest));
        if is_outdated && version.is_snapshot {
            tree.open_snapshots.close_all();
        }
        Ok(is_outdated)
    }
}
