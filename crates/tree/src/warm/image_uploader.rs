//! Uploads the image now and then, while it changes, and drops one that is corrupt or missing.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use tidemark_env::{Pool, Spawned};
use tokio::sync::Notify;

use crate::error::Error;
use crate::manifest::ManifestWriter;
use crate::row_cache::{has_image_grown, save_image};
use crate::version::Version;

/// How often within `Config::hot_set_age` the uploader checks for those.
const IMAGE_CHECKS: u32 = 8;
/// A planned move waits no longer for a new image.
const MOVE_IMAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// One for each tree of which this node is the primary. Its task keeps it alive until it is stopped.
pub struct ImageUploader {
    manifest: Arc<ManifestWriter>,
    /// Asks for an upload at once, for a move target.
    requested: Notify,
    /// That upload has ended.
    request_done: Notify,
    task: Mutex<Option<Spawned<()>>>,
}

impl ImageUploader {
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
            let _ = resources.env.timeout(MOVE_IMAGE_TIMEOUT, done).await;
        }
    }

    async fn run(self: Arc<Self>) {
        let _ = join(self.upload_loop(), drop_lost_loop(&self.manifest)).await;
    }

    /// An idle tree has no timer.
    async fn upload_loop(&self) {
        let (versions, resources) = (&self.manifest.versions, &self.manifest.io.resources);
        loop {
            let is_time = async {
                versions.rows().changed.notified().await;
                let step = resources.env.jitter(resources.config.hot_set_age) / IMAGE_CHECKS;
                for _ in 0..IMAGE_CHECKS {
                    resources.env.sleep(step).await;
                    if has_image_grown(&self.manifest.version()) {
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
    let lost_part = &manifest.io.stats.lost_hot_part;
    loop {
        lost_part.wait_for(Option::is_some).await;
        let lost = lost_part.replace(None);
        let change = |base: &Version| {
            let parts = &base.hot_set.as_ref()?.parts;
            let object = &parts.iter().find(|part| Some(part.meta.id()) == lost)?.path;
            tracing::info!(object, "dropping an image that is corrupt or missing");
            Some(Version { hot_set: None, ..base.next(base.meta.clone(), base.runs.clone()) })
        };
        // Boxed, to keep this rare path out of every primary's task.
        Box::pin(manifest.commit(change)).await?;
    }
}

async fn upload(manifest: Arc<ManifestWriter>, is_urgent: bool) -> Result<(), Error> {
    let incarnation = |version: &Version| {
        version.meta.as_ref().filter(|meta| !meta.dropped).map(|meta| meta.incarnation)
    };
    let version = manifest.version();
    let Some(drafted_in) = incarnation(&version) else { return Ok(()) };
    let Some(hot_set) = save_image(&version, is_urgent).await? else { return Ok(()) };
    let drafted_bytes = version.run_bytes();
    drop(version);
    // A flush may have saved a later one meanwhile.
    let is_overtaken =
        |base: &Version| base.hot_set.as_ref().is_some_and(|it| it.flush_id > hot_set.flush_id);
    let change = |base: &Version| {
        let next = base.next(base.meta.clone(), base.runs.clone());
        let hot_set = (!hot_set.parts.is_empty()).then(|| hot_set.clone());
        // Its rows may have been deleted and compacted away during the upload.
        let next = Version { hot_set, ..next }.without_outgrown_hot_set(drafted_bytes);
        (incarnation(base) == Some(drafted_in) && !is_overtaken(base)).then_some(next)
    };
    manifest.commit(change).await
}
