//! Finds the files that a crash or a fenced primary left behind.

use std::sync::Arc;
use std::time::Duration;

use tidemark_env::{Instant, Spawned};

use super::primary::ManifestWriter;
use crate::forest::LATE_PUT_WINDOW;
use crate::format::FileId;
use crate::home::Home;
use crate::rows::HotSet;
use crate::version::Version;

const SHORTEST_INTERVAL: Duration = Duration::from_secs(1);
const LONGEST_INTERVAL: Duration = Duration::from_secs(3600);

/// An old primary may wake and upload at any time, though less likely as time passes. So a tree is
/// swept again and again, ever more rarely: for [`LATE_PUT_WINDOW`] after a claim, and then while it is
/// being written.
pub struct Sweeps {
    due: Instant,
    interval: Duration,
    after_claim: Option<Spawned<()>>,
    after_flush: Option<Spawned<()>>,
}

impl Sweeps {
    pub fn new(home: &Home) -> Self {
        let interval = first_interval(home);
        let due = home.forest.env.now() + interval;
        Self { due, interval, after_claim: None, after_flush: None }
    }

    pub fn stop(&mut self) {
        (self.after_claim, self.after_flush) = (None, None);
    }
}

fn first_interval(home: &Home) -> Duration {
    (2 * home.forest.config.delete_grace).max(SHORTEST_INTERVAL)
}

impl ManifestWriter {
    pub fn sweep_after_claim(self: &Arc<Self>) {
        let primary = self.clone();
        self.upkeep.lock().sweeps.after_claim = Some(self.home.forest.env.spawn(async move {
            let forest = &primary.home.forest;
            let mut wait = forest.config.delete_grace;
            let (mut waited, mut interval) = (Duration::ZERO, first_interval(&primary.home));
            while waited < LATE_PUT_WINDOW {
                forest.env.sleep(wait).await;
                primary.sweep().await;
                waited += wait;
                (wait, interval) =
                    (interval.min(LATE_PUT_WINDOW.saturating_sub(waited)), 2 * interval);
            }
        }));
    }

    pub fn sweep_if_due(self: &Arc<Self>) {
        let (primary, env) = (self.clone(), &self.home.forest.env);
        let mut upkeep = self.upkeep.lock();
        if upkeep.is_stopped() || env.now() < upkeep.sweeps.due {
            return;
        }
        let sweeps = &mut upkeep.sweeps;
        sweeps.interval = (2 * sweeps.interval).min(LONGEST_INTERVAL);
        sweeps.due = env.now() + env.jitter(sweeps.interval);
        sweeps.after_flush = Some(env.spawn(async move { _ = primary.sweep().await }));
    }

    /// Whether it took place.
    pub async fn sweep(&self) -> bool {
        let mut is_swept = false;
        // Taken before the listing, so that all of them had been uploaded by then.
        let hot_parts = self.version().hot_set.as_ref().map(HotSet::to_info).unwrap_or_default();
        if let Ok(listed) = self.home.persist(|| self.home.list_files()).await {
            let mut hot_parts = hot_parts.parts.iter().map(|part| part.id());
            if let Some(missing) = hot_parts.find(|id| !listed.contains(id)) {
                self.home.lost_hot_part.send_replace(Some(missing));
            }
            self.when_settled(|version| {
                self.doom_orphans(version, listed);
                is_swept = true;
            })
            .await;
        }
        is_swept
    }

    /// Every later manifest is made of `version`'s files, of this primary's uploads, to which it
    /// has handles, and of files of later generations. So this is safe even long after a takeover.
    fn doom_orphans(&self, version: &Version, listed: Vec<FileId>) {
        let (forest, named) = (&self.home.forest, version.file_ids());
        for id in listed {
            if id.generation > self.generation || named.contains(&id) {
                continue;
            }
            match forest.files.get(&(self.home.hash, id)) {
                Some(_) if id.generation == self.generation => {}
                Some(file) => file.set_doomed(true),
                None => {
                    let path = self.home.file_path(id);
                    forest.disk.iter().for_each(|disk| disk.remove(&path));
                    forest.reaper.doom(path);
                }
            }
        }
    }
}
