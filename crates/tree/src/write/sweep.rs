//! Finds the files that a crash or a fenced holder left behind.

use std::sync::Arc;
use std::time::Duration;

use tidemark_env::{Instant, Spawned};

use super::holder::Holder;
use crate::format::FileId;
use crate::home::Home;
use crate::version::Version;

const SHORTEST_INTERVAL: Duration = Duration::from_secs(1);
const LONGEST_INTERVAL: Duration = Duration::from_secs(3600);

/// An old holder may wake and upload at any time, though less likely as time passes. So a tree that
/// is being written is swept again and again, ever more rarely.
pub struct Sweeps {
    due: Instant,
    interval: Duration,
    pub task: Option<Spawned<()>>,
}

impl Sweeps {
    pub fn new(home: &Home) -> Self {
        let interval = (2 * home.forest.config.delete_grace).max(SHORTEST_INTERVAL);
        Self { due: home.forest.env.now() + interval, interval, task: None }
    }
}

impl Holder {
    pub fn sweep_if_due(self: &Arc<Self>) {
        let env = &self.home.forest.env;
        let mut upkeep = self.upkeep.lock();
        let sweeps = &mut upkeep.sweeps;
        if env.now() >= sweeps.due {
            sweeps.interval = (2 * sweeps.interval).min(LONGEST_INTERVAL);
            sweeps.due = env.now() + env.jitter(sweeps.interval);
            drop(upkeep);
            self.sweep_after(Duration::ZERO);
        }
    }

    pub fn sweep_after(self: &Arc<Self>, wait: Duration) {
        let (holder, env) = (self.clone(), &self.home.forest.env);
        let mut upkeep = self.upkeep.lock();
        if upkeep.is_stopped() {
            return;
        }
        upkeep.sweeps.task = Some(env.spawn(async move {
            let home = &holder.home;
            home.forest.env.sleep(wait).await;
            if let Ok(listed) = home.persist(|| home.list_files()).await {
                holder.when_settled(|version| holder.doom_orphans(version, listed)).await;
            }
        }));
    }

    /// Every later manifest is made of `version`'s files, of this holder's uploads, to which it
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
