//! What a primary tells its standbys: its manifest, and the SSTs that compactions have written so
//! far.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_bundle::StoredPiece;
use tidemark_protocol::{Generation, Incarnation, Offset};
use tokio::sync::watch;

use crate::format::{PartitionMeta, SstId, SstMeta, StoredManifestUpdate};

/// What a standby needs to keep up.
#[derive(Clone, Debug, Default)]
pub struct ManifestUpdate {
    /// The incarnation of the manifest in it.
    pub incarnation: Incarnation,
    /// The durable offset of that manifest.
    pub offset: Offset,
    /// Whether that manifest is a tombstone.
    pub dropped: bool,
    /// For [`Tree::follow`](crate::Tree::follow). Empty while there is no manifest.
    pub bytes: Bytes,
    /// Counts this primary's manifests.
    pub manifest_serial: u64,
    /// In place of `bytes`, for a follower that has loaded an update with the same serial.
    pub without_manifest: Bytes,
}

pub struct UpdateFeed {
    state: Mutex<State>,
    updates: watch::Sender<ManifestUpdate>,
}

#[derive(Default)]
struct State {
    incarnation: Incarnation,
    offset: Offset,
    dropped: bool,
    manifest: Bytes,
    pieces: Vec<StoredPiece>,
    manifest_serial: u64,
    generation: Generation,
    /// By the number of their compaction.
    upcoming: BTreeMap<u64, Vec<SstMeta>>,
}

/// Updates list a compaction's SSTs until this is dropped.
pub struct Upcoming {
    feed: Arc<UpdateFeed>,
    compaction: u64,
}

impl UpdateFeed {
    pub(super) fn new() -> Arc<Self> {
        Arc::new(Self { state: Mutex::default(), updates: watch::Sender::default() })
    }

    pub fn subscribe(&self) -> watch::Receiver<ManifestUpdate> {
        self.updates.subscribe()
    }

    pub(super) fn announce_manifest(
        &self,
        meta: &PartitionMeta,
        generation: Generation,
        manifest: Bytes,
        pieces: Vec<StoredPiece>,
    ) {
        let mut state = self.state.lock();
        state.pieces = pieces;
        (state.incarnation, state.offset, state.dropped, state.manifest) =
            (meta.incarnation, meta.offset, meta.dropped, manifest);
        (state.generation, state.manifest_serial) = (generation, state.manifest_serial + 1);
        self.send(&state);
    }

    pub fn start_compaction(self: &Arc<Self>, compaction: u64) -> Upcoming {
        self.state.lock().upcoming.insert(compaction, Vec::new());
        Upcoming { feed: self.clone(), compaction }
    }

    /// Lets standbys download an SST before a manifest names it.
    pub fn announce_upload(&self, compaction: u64, meta: &SstMeta) {
        let mut state = self.state.lock();
        if let Some(uploaded) = state.upcoming.get_mut(&compaction) {
            uploaded.push(meta.clone());
        }
        self.send(&state);
    }

    /// For the SSTs of a compaction's stage, which a manifest names from now on.
    pub fn forget_uploads(&self, compaction: u64, named: &BTreeSet<SstId>) {
        if let Some(uploaded) = self.state.lock().upcoming.get_mut(&compaction) {
            uploaded.retain(|meta| !named.contains(&meta.id()));
        }
    }

    fn send(&self, state: &State) {
        let State { incarnation, offset, dropped, manifest_serial, .. } = *state;
        let upcoming = state.upcoming.values().flatten().cloned().collect();
        let update = StoredManifestUpdate {
            manifest: Bytes::new(),
            upcoming,
            generation: state.generation.0,
            pieces: Vec::new(),
        };
        let without_manifest = update.to_bytes();
        let bytes = StoredManifestUpdate {
            manifest: state.manifest.clone(),
            generation: 0,
            pieces: state.pieces.clone(),
            ..update
        }
        .to_bytes();
        self.updates.send_replace(ManifestUpdate {
            incarnation,
            offset,
            dropped,
            bytes,
            manifest_serial,
            without_manifest,
        });
    }
}

impl Drop for Upcoming {
    fn drop(&mut self) {
        self.feed.state.lock().upcoming.remove(&self.compaction);
    }
}
