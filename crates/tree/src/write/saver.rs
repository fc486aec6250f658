//! Saves the hot set now and then, while it changes, and drops one that is corrupt or missing.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use tidemark_env::Pool;

use super::primary::ManifestWriter;
use crate::Error;
use crate::file::File;
use crate::forest::Purpose;
use crate::rows::{Draft, HotSet};
use crate::version::Version;

/// How often in a wait the saver looks whether the hot set has been outgrown.
const STEPS: u32 = 8;
/// A move waits no longer for a new hot set.
const MOVE_TARGET_WAIT: Duration = Duration::from_secs(5);

impl ManifestWriter {
    pub async fn keep_hot_set(self: Arc<Self>) {
        let _ = join(self.save_hot_sets(), self.drop_lost_hot_sets()).await;
    }

    /// Otherwise an idle partition would name the lost files for ever.
    async fn drop_lost_hot_sets(&self) -> Result<(), Error> {
        let mut lost_part = self.home.lost_hot_part.subscribe();
        loop {
            let lost = *lost_part.borrow_and_update();
            let change = |base: &Version| {
                let parts = &base.hot_set.as_ref()?.parts;
                let object = &parts.iter().find(|part| Some(part.info.id()) == lost)?.path;
                tracing::info!(object, "dropping a hot set that is corrupt or missing");
                Some(Version { hot_set: None, ..base.next(base.head.clone(), base.runs.clone()) })
            };
            if lost.is_some() {
                self.swap(change).await?;
            }
            lost_part.changed().await.expect("the sender is a part of self");
        }
    }

    /// An idle tree has no timer.
    async fn save_hot_sets(self: &Arc<Self>) {
        let (home, forest) = (&self.home, &self.home.forest);
        loop {
            let is_time = async {
                home.rows().changed.notified().await;
                let step = forest.env.jitter(forest.config.hot_set_age) / STEPS;
                for _ in 0..STEPS {
                    forest.env.sleep(step).await;
                    if HotSet::is_outgrown(home) {
                        return true;
                    }
                }
                false
            };
            let (is_for_move_target, is_urgent) = tokio::select! {
                biased;
                () = self.move_target_waits.notified() => (true, true),
                is_outgrown = is_time => (false, is_outgrown),
            };
            // Not at the priority of compactions, since it takes a lock that reads need.
            let save = forest.env.spawn_on(Pool::Flush, self.clone().save_hot_set(is_urgent));
            if save.await.is_err() {
                return;
            }
            if is_for_move_target {
                self.saved_for_move_target.notify_waiters();
                // The change that it may have been waiting on can be one that is still unsaved.
                home.rows().changed.notify_one();
            }
        }
    }

    /// The saver does it, since a swap that is given up with its caller would end the primary.
    pub async fn save_for_move_target(&self) {
        let (forest, saved) = (&self.home.forest, self.saved_for_move_target.notified());
        if forest.disk.is_none() {
            self.move_target_waits.notify_one();
            let _ = forest.env.timeout(MOVE_TARGET_WAIT, saved).await;
        }
    }

    async fn save_hot_set(self: Arc<Self>, is_urgent: bool) -> Result<(), Error> {
        let (home, forest) = (&self.home, &self.home.forest);
        let incarnation = |version: &Version| {
            version.head.as_ref().filter(|head| !head.dropped).map(|head| head.incarnation)
        };
        let version = self.version();
        let Some(drafted_in) = incarnation(&version) else { return Ok(()) };
        let Some(draft) = HotSet::draft(&version, is_urgent) else { return Ok(()) };
        drop(version);
        let mut hot_set = HotSet { edition: draft.edition, parts: Vec::new() };
        for answers in draft.parts {
            let size_bytes = answers.iter().map(|answer| answer.size_bytes()).sum();
            let _room = forest.warming.saving.enter(size_bytes).await;
            let _buffer = forest.memory.charge(Purpose::Buffers, size_bytes);
            let (info, bytes) = Draft::build(home, self.generation, &answers);
            let part = File::open(home, info);
            part.set_doomed(true);
            part.upload(bytes).await?;
            hot_set.parts.push(part);
        }
        let change = |base: &Version| {
            let next = base.next(base.head.clone(), base.runs.clone());
            let hot_set = (!hot_set.parts.is_empty()).then(|| hot_set.clone());
            (incarnation(base) == Some(drafted_in)).then_some(Version { hot_set, ..next })
        };
        hot_set.note_saved(&self.version()).await;
        self.swap(change).await
    }
}
