//! Uploads the hot set now and then, while it changes, and drops one that is corrupt or missing.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use tidemark_env::{Pool, Spawned};
use tokio::sync::Notify;

use crate::error::Error;
use crate::manifest::ManifestWriter;
use crate::row_cache::{HotSetDraft, note_hot_set_saved};
use crate::sst::Sst;
use crate::version::{HotSet, Version};

/// How often within `Config::hot_set_age` the uploader checks for those.
const HOT_SET_CHECKS: u32 = 8;
/// A flush may bring a check forward, but by a fast writer's they come no closer than this part of the usual gap.
const MIN_HOT_SET_GAP_PART: u32 = 4;
/// A planned move waits no longer for a new hot set.
const MOVE_HOT_SET_TIMEOUT: Duration = Duration::from_secs(5);

/// One for each tree of which this node is the primary. Its task keeps it alive until it is stopped.
pub struct HotSetUploader {
    manifest: Arc<ManifestWriter>,
    /// Asks for an upload at once, for a move target.
    requested: Notify,
    /// That upload has ended.
    request_done: Notify,
    task: Mutex<Option<Spawned<()>>>,
}

impl HotSetUploader {
    pub fn start(manifest: &Arc<ManifestWriter>) -> Arc<Self> {
        let (requested, request_done, task) = Default::default();
        let uploader = Arc::new(Self { manifest: manifest.clone(), requested, request_done, task });
        *uploader.task.lock() = Some(manifest.io.resources.env.spawn(uploader.clone().run()));
        uploader
    }

    pub fn stop(&self) {
        *self.task.lock() = None;
    }

    /// Leaves the work to the loop, since a commit that is cancelled with its caller would end the
    /// [`ManifestWriter`].
    pub async fn upload_for_move_target(&self) {
        let (resources, done) = (&self.manifest.io.resources, self.request_done.notified());
        if resources.disk.is_none() {
            self.requested.notify_one();
            let _ = resources.env.timeout(MOVE_HOT_SET_TIMEOUT, done).await;
        }
    }

    async fn run(self: Arc<Self>) {
        let _ = join(self.upload_loop(), drop_lost_loop(&self.manifest)).await;
    }

    async fn until_due_now(&self) {
        while !HotSetDraft::is_due_now(&self.manifest.version()) {
            self.manifest.versions.rows().changed.notified().await;
        }
    }

    /// An idle tree has no timer.
    async fn upload_loop(&self) {
        let (versions, resources) = (&self.manifest.versions, &self.manifest.io.resources);
        loop {
            let is_time = async {
                versions.rows().changed.notified().await;
                let step = resources.env.jitter(resources.config.hot_set_age) / HOT_SET_CHECKS;
                for _ in 0..HOT_SET_CHECKS {
                    let least_gap = resources.env.sleep(step / MIN_HOT_SET_GAP_PART);
                    let _ =
                        resources.env.timeout(step, join(least_gap, self.until_due_now())).await;
                    if HotSetDraft::is_due_early(&self.manifest.version()) {
                        return true;
                    }
                }
                false
            };
            let (is_requested, is_urgent) = tokio::select! {
                biased;
                () = self.requested.notified() => (true, true),
                is_early = is_time => (false, is_early),
            };
            // Not at the priority of compactions, since it takes a lock that reads need.
            let upload =
                resources.env.spawn_on(Pool::Flush, upload(self.manifest.clone(), is_urgent));
            if upload.await.is_err() {
                return;
            }
            if is_requested {
                self.request_done.notify_waiters();
                // The request may have interrupted the wait for a change that is still unsaved.
                versions.rows().changed.notify_one();
            }
        }
    }
}

/// Otherwise an idle partition would name the lost files for ever.
async fn drop_lost_loop(manifest: &ManifestWriter) -> Result<(), Error> {
    let mut lost_part = manifest.io.stats.lost_hot_part.subscribe();
    loop {
        let lost = *lost_part.borrow_and_update();
        let change = |base: &Version| {
            let parts = &base.hot_set.as_ref()?.parts;
            let object = &parts.iter().find(|part| Some(part.meta.id()) == lost)?.path;
            tracing::info!(object, "dropping a hot set that is corrupt or missing");
            Some(Version { hot_set: None, ..base.next(base.meta.clone(), base.runs.clone()) })
        };
        if lost.is_some() {
            // Boxed, to keep this rare path out of every primary's task.
            Box::pin(manifest.commit(change)).await?;
        }
        lost_part.changed().await.expect("the manifest's writer keeps the sender alive");
    }
}

async fn upload(manifest: Arc<ManifestWriter>, is_urgent: bool) -> Result<(), Error> {
    let (io, resources) = (&manifest.io, &manifest.io.resources);
    let incarnation = |version: &Version| {
        version.meta.as_ref().filter(|meta| !meta.dropped).map(|meta| meta.incarnation)
    };
    // Before the draft, which keeps alive each span that a flush replaces while it waits.
    let buffer_bytes = HotSetDraft::buffer_bytes(&manifest.version());
    let grant = resources.buffers.hot_set_uploads.acquire(buffer_bytes).await;
    let version = manifest.version();
    let Some(drafted_in) = incarnation(&version) else { return Ok(()) };
    let Some(draft) = HotSetDraft::new(&version, is_urgent) else { return Ok(()) };
    let drafted_bytes = version.run_bytes();
    drop(version);
    let mut hot_set = HotSet { flush_id: draft.flush_id, parts: Vec::new() };
    for part in draft.parts {
        let (meta, bytes) = part.build(io, manifest.generation);
        let part = Sst::open(io, meta);
        part.set_obsolete(true);
        part.upload(bytes).await?;
        hot_set.parts.push(part);
    }
    drop(grant);
    let change = |base: &Version| {
        let next = base.next(base.meta.clone(), base.runs.clone());
        let hot_set = (!hot_set.parts.is_empty()).then(|| hot_set.clone());
        // Its rows may have been deleted and compacted away during the upload.
        let next = Version { hot_set, ..next }.without_outgrown_hot_set(drafted_bytes);
        (incarnation(base) == Some(drafted_in)).then_some(next)
    };
    note_hot_set_saved(&hot_set, &manifest.version()).await;
    manifest.commit(change).await
}
