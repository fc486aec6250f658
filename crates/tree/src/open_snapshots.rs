//! Keeps the files of a snapshot open while it is being read, so that each read need not load their indexes.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidemark_env::Spawned;
use tidemark_protocol::{Epoch, Offset, SnapshotId};

use crate::constants::{MAX_OPEN_SNAPSHOTS, SNAPSHOT_IDLE_TIMEOUT};
use crate::manifest::VersionSet;
use crate::row_cache::SuperVersion;
use crate::version::Version;

/// Those of one replica, the last one read last.
#[derive(Default)]
pub struct OpenSnapshots(Mutex<VecDeque<OpenSnapshot>>);

struct OpenSnapshot {
    /// An id may have been released and used again.
    key: (SnapshotId, Epoch, Offset),
    version: Weak<SuperVersion>,
    /// Holds the version until it has been idle for a while. Only the last few have one. The others are
    /// listed for as long as scans hold them, so that further scans share them.
    holder: Option<Spawned<()>>,
}

impl OpenSnapshots {
    /// For when one of them has had a damaged file replaced.
    pub fn close_all(&self) {
        self.0.lock().clear();
    }

    /// The snapshot `id` of the manifest `of`, if that has it. It has a row cache of its own.
    pub fn open(
        &self,
        versions: &VersionSet,
        of: &Version,
        id: SnapshotId,
    ) -> Option<Arc<SuperVersion>> {
        let snapshot = of.kept.snapshots.get(id)?;
        let (key, mut open) = ((id, snapshot.meta.epoch, snapshot.meta.offset), self.0.lock());
        let known = open.iter().position(|it| it.key == key).and_then(|index| open.remove(index));
        let load =
            || Arc::new(SuperVersion::new(of.at_snapshot(snapshot), versions.separate_rows()));
        let version = known.as_ref().and_then(|it| it.version.upgrade()).unwrap_or_else(load);
        open.iter_mut().rev().skip(MAX_OPEN_SNAPSHOTS - 1).for_each(|it| it.holder = None);
        open.retain(|it| it.version.strong_count() > 0);
        let (env, held) = (&of.io.resources.env, version.clone());
        let idle = env.sleep(SNAPSHOT_IDLE_TIMEOUT);
        let holder = env.spawn(async move {
            idle.await;
            drop(held);
        });
        open.push_back(OpenSnapshot {
            key,
            version: Arc::downgrade(&version),
            holder: Some(holder),
        });
        Some(version)
    }
}
