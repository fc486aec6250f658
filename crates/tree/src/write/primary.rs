//! The swap of the manifest, and what it means for files.
//!
//! An upload is doomed from its start, so whatever abandons it deletes it. It is spared just before
//! a swap that names it, since from then on a manifest may. A file is doomed again only on proof
//! that no manifest will name it: our swap dropped it, or a manifest that came after ours lacks it.

use std::sync::Arc;

use arc_swap::ArcSwap;
use bytes::Bytes;
use futures::future::try_join;
use parking_lot::Mutex;
use tidemark_protocol::{Generation, Incarnation, Offset};
use tidemark_storage::{Object, Swap, Tag};
use tokio::sync::{Notify, watch};

use super::fence_writer::FenceWriter;
use super::proposal::Proposal;
use super::upkeep::Upkeep;
use crate::format::StoredManifestUpdate;
use crate::home::Home;
use crate::tree::Local;
use crate::version::Version;
use crate::warmer::Pace;
use crate::{Error, ManifestUpdate};

/// What a [`Writer`](crate::Writer) shares with its tasks.
pub struct ManifestWriter {
    pub home: Arc<Home>,
    pub generation: Generation,
    pub tree: Arc<Local>,
    /// Changes only under `seat`.
    current: ArcSwap<Version>,
    seat: tokio::sync::Mutex<Seat>,
    /// Locked after `seat`.
    fence: tokio::sync::Mutex<FenceWriter>,
    pub upkeep: Mutex<Upkeep>,
    /// Where the last manifest stands, and its bytes. Locked before `upkeep`.
    announced: Mutex<(Incarnation, Offset, Bytes)>,
    pub manifest_update: watch::Sender<ManifestUpdate>,
    pub superseded: watch::Sender<bool>,
    /// Asks the saver for a new hot set, and tells that it is done.
    pub move_target_waits: Notify,
    pub saved_for_move_target: Notify,
}

/// What is known of the manifest in storage.
enum Seat {
    /// There was none at the claim.
    Empty,
    /// Unless another primary has claimed it, it is the current version.
    Ours(Tag),
    /// A swap was lost, or was abandoned and may yet land.
    InDoubt,
}

impl ManifestWriter {
    pub fn new(
        tree: &Arc<Local>,
        version: Version,
        object: Option<Object>,
        fence: FenceWriter,
    ) -> Arc<Self> {
        let seat = object.as_ref().map_or(Seat::Empty, |object| Seat::Ours(object.tag.clone()));
        let primary = Arc::new(Self {
            home: tree.home.clone(),
            generation: version.generation,
            tree: tree.clone(),
            current: Arc::new(version.clone()).into(),
            seat: seat.into(),
            fence: fence.into(),
            upkeep: Upkeep::new(&tree.home).into(),
            announced: Mutex::default(),
            manifest_update: watch::Sender::default(),
            superseded: watch::Sender::default(),
            move_target_waits: Notify::new(),
            saved_for_move_target: Notify::new(),
        });
        if let Some(object) = object {
            primary.adopt(version, object.bytes);
            tree.expect(Vec::new());
            primary.sweep_after_claim();
        }
        tree.wake(&primary.version());
        primary.upkeep.lock().saver =
            Some(tree.home.forest.env.spawn(primary.clone().keep_hot_set()));
        primary
    }

    pub fn version(&self) -> Arc<Version> {
        self.current.load_full()
    }

    /// Makes sure that there is a manifest, since files without one are taken for damage.
    pub async fn prepare_for_uploads(&self) -> Result<(), Error> {
        if self.version().number > 0 {
            return Ok(());
        }
        self.swap(|base| (base.number == 0).then(|| base.next(None, Vec::new()))).await
    }

    /// Swaps in what `change` makes of the current version, if anything. Outlasts any outage.
    pub async fn swap(
        &self,
        change: impl FnOnce(&Version) -> Option<Version>,
    ) -> Result<(), Error> {
        let (home, forest) = (&self.home, &self.home.forest);
        let mut seat = self.seat.lock().await;
        let expected = match &*seat {
            Seat::Empty => None,
            Seat::Ours(tag) => Some(tag.clone()),
            Seat::InDoubt => return Err(self.give_up()),
        };
        let base = self.version();
        let Some(next) = change(&base) else { return Ok(()) };
        let bytes = next.to_manifest().encode(&home.partition, forest.env.random());
        *seat = Seat::InDoubt;
        let proposal = Proposal::new(&self.tree, &base, &next);
        let attempt = || async {
            let swap = forest.storage.swap(&home.manifest_path, expected.as_ref(), bytes.clone());
            swap.await.map_err(|error| Error::Unavailable(error.to_string()))
        };
        // Beside the swap, so that an open takes no longer. Two rivals for the very first manifest
        // have the same generation, so the fence waits until it is known who won.
        let fence = async {
            if expected.is_some() { self.fence.lock().await.save(&next).await } else { Ok(()) }
        };
        match try_join(home.persist(attempt), fence).await?.0 {
            Swap::Won(tag) => {
                proposal.won();
                base.files_not_in(&next).iter().for_each(|file| file.set_doomed(true));
                let next = self.adopt(next, bytes);
                // A busy disk cache declines files, and may have time for them by now.
                if forest.disk.is_some() && !next.files().all(|file| file.is_on_disk()) {
                    self.tree.warm(next.files(), Pace::Reads);
                }
                *seat = Seat::Ours(tag);
                Ok(())
            }
            Swap::Lost(found) => {
                proposal.lost_to(found);
                Err(self.give_up())
            }
        }
    }

    /// Calls `look` between swaps, unless the last one left a doubt about what the manifest names. By
    /// then the fence has this generation, so every later primary's is higher.
    pub async fn when_settled(&self, look: impl FnOnce(&Version)) {
        let (seat, version) = (self.seat.lock().await, self.version());
        if matches!(*seat, Seat::Ours(_)) && self.fence.lock().await.save(&version).await.is_ok() {
            look(&version);
        }
    }

    /// A later primary deletes files as it likes, so a bad file is damage only if there is none.
    pub async fn explain(&self, error: Error) -> Error {
        let Error::Corrupt { .. } = error else { return error };
        let found = self.home.persist(|| self.home.fetch_manifest()).await.ok().flatten();
        let found = found.and_then(|object| self.home.parse_manifest(&object.bytes).ok());
        if found.is_some_and(|found| found.generation > self.generation) {
            return self.give_up();
        }
        error
    }

    fn give_up(&self) -> Error {
        self.superseded.send_replace(true);
        Error::Superseded
    }

    fn adopt(&self, version: Version, bytes: Bytes) -> Arc<Version> {
        let (version, _) = self.tree.switch_to_stored(version, None);
        let position = version.head.as_ref().map(|head| (head.incarnation, head.offset));
        self.current.store(version.clone());
        self.tree.set_served(true);
        if let Some((incarnation, offset)) = position {
            *self.announced.lock() = (incarnation, offset, bytes);
            self.announce();
        }
        version
    }

    /// Tells standbys of the manifest, and of the files that compactions have written so far.
    pub fn announce(&self) {
        let announced = self.announced.lock();
        let (incarnation, offset, manifest) = announced.clone();
        let upcoming = self.upkeep.lock().upcoming();
        let heat = self.home.standing.measure_heat(self.home.forest.env.now());
        let bytes = StoredManifestUpdate { manifest, upcoming, heat }.to_bytes();
        self.manifest_update.send_replace(ManifestUpdate { incarnation, offset, bytes });
    }
}
