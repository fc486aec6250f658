//! Lists a partition's folder to find the files that a crashed or fenced primary left behind.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::{Instant, Spawned};

use crate::constants::{LATE_PUT_WINDOW, MAX_ORPHAN_SCAN_INTERVAL, MIN_ORPHAN_SCAN_INTERVAL};
use crate::format::{SstId, SstMeta, live_files};
use crate::manifest::{ManifestWriter, list_files, unlisted};
use crate::resources::Resources;
use crate::version::Version;

/// An old primary may wake and upload at any time, though that gets less likely. So scans repeat at
/// doubling intervals: for [`LATE_PUT_WINDOW`] after a claim, and then while the tree is written.
pub struct OrphanScanner {
    manifest: Arc<ManifestWriter>,
    /// `None` once it has been stopped.
    schedule: Mutex<Option<Schedule>>,
}

struct Schedule {
    due: Instant,
    interval: Duration,
    after_claim: Option<Spawned<()>>,
    after_flush: Option<Spawned<()>>,
}

impl OrphanScanner {
    pub fn start(manifest: &Arc<ManifestWriter>) -> Self {
        let Resources { env, config, .. } = &*manifest.io.resources;
        let interval = (2 * config.delete_grace).max(MIN_ORPHAN_SCAN_INTERVAL);
        let has_manifest = manifest.version().number > 0;
        let after_claim =
            has_manifest.then(|| env.spawn(scan_after_claim(manifest.clone(), interval)));
        let schedule =
            Schedule { due: env.now() + interval, interval, after_claim, after_flush: None };
        Self { manifest: manifest.clone(), schedule: Some(schedule).into() }
    }

    pub fn stop(&self) {
        *self.schedule.lock() = None;
    }

    /// Whether a scan is under way, or is still to follow the claim.
    pub fn is_busy(&self) -> bool {
        self.schedule.lock().as_mut().is_some_and(|schedule| {
            schedule
                .after_claim
                .iter_mut()
                .chain(&mut schedule.after_flush)
                .any(Spawned::is_running)
        })
    }

    /// Call it after each flush.
    pub fn scan_if_due(&self) {
        let (manifest, env) = (self.manifest.clone(), &self.manifest.io.resources.env);
        let mut schedule = self.schedule.lock();
        let Some(schedule) = schedule.as_mut().filter(|it| env.now() >= it.due) else { return };
        schedule.interval = (2 * schedule.interval).min(MAX_ORPHAN_SCAN_INTERVAL);
        schedule.due = env.now() + env.jitter(schedule.interval);
        schedule.after_flush =
            Some(env.spawn(async move { _ = scan_for_orphans(&manifest).await }));
    }
}

async fn scan_after_claim(manifest: Arc<ManifestWriter>, mut interval: Duration) {
    let Resources { env, config, .. } = &*manifest.io.resources;
    let (mut wait, mut waited) = (config.delete_grace, Duration::ZERO);
    while waited < LATE_PUT_WINDOW {
        env.sleep(wait).await;
        scan_for_orphans(&manifest).await;
        waited += wait;
        (wait, interval) = (interval.min(LATE_PUT_WINDOW.saturating_sub(waited)), 2 * interval);
    }
}

/// Returns false if it could not scan, since it is unknown what the manifest names.
pub async fn scan_for_orphans(manifest: &Arc<ManifestWriter>) -> bool {
    let (io, mut is_done) = (&manifest.io, false);
    // Taken before the listing, so that all of them had been uploaded by then.
    let before = manifest.version().to_manifest();
    if let Ok(listed) = io.retry_until_available(|| list_files(&io.resources, &io.paths)).await {
        manifest.missing.update(&listed, unlisted(before.ssts(), &listed)).await;
        let mut hot_parts = before.hot_set.iter().flat_map(|it| &it.parts).map(|part| part.id());
        if let Some(missing) = hot_parts.find(|id| !listed.contains(id)) {
            io.stats.lost_hot_part.replace(Some(missing));
        }
        let delete = |version: &Version| {
            delete_orphans(version, &listed);
            is_done = true;
        };
        manifest.when_settled(delete).await;
        manifest.give_way_to_later_files(&listed);
    }
    Box::pin(mark_lost_pieces(manifest)).await;
    is_done
}

/// No listing shows that a piece is lost. A new primary finds that out as it copies them all.
async fn mark_lost_pieces(manifest: &Arc<ManifestWriter>) {
    let io = &manifest.io;
    let entry = io.resources.bundles.at_hand(&io.paths.partition).unwrap_or_default();
    for &(file, _) in entry.pieces.iter().filter(|(_, piece)| piece.is_lost()) {
        let _ = manifest.check_file(&io.paths.file(file.into())).await;
    }
}

/// Every later manifest is made of `version`'s live files, of this primary's uploads, which it has open,
/// and of files of later generations. So this is safe even long after a takeover.
fn delete_orphans(version: &Version, listed: &[SstId]) {
    let (io, live) = (&version.io, live_files(version));
    for &id in listed {
        let is_own_upload = id.generation == version.generation && io.open_sst(id).is_some();
        if id.generation <= version.generation && !is_own_upload && !live.contains(&id) {
            io.delete_once_unused(&SstMeta::of_id(id));
        }
    }
}
