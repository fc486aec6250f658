//! Checks many SSTs in storage for a request, which may have to come again many times before that is done.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tidemark_env::{Pool, Spawned};
use tidemark_protocol::SnapshotId;
use tokio::sync::watch;

use super::{PartitionIo, Sst};
use crate::constants::{FILE_CHECK_TTL, FILES_VERIFIED_AT_ONCE};
use crate::error::Error;
use crate::format::{SstId, SstMeta};

/// The files that are corrupt or missing, and what is wrong with each.
type Damage = BTreeMap<SstId, Error>;

/// What a request that comes again names too: the copy that it offers, if any, and its files.
pub type CheckKey = (Option<SnapshotId>, Vec<SstId>);

/// The checks of one primary that are under way, or whose outcome nobody has taken.
#[derive(Default)]
pub struct FileChecks(Mutex<BTreeMap<CheckKey, Check>>);

struct Check {
    /// It is closed once the outcome is too old to be used.
    stage: watch::Receiver<Stage>,
    _task: Spawned<()>,
}

#[derive(Clone)]
enum Stage {
    Reading,
    /// The last read has failed, and is being repeated.
    Stalled(Error),
    Done(Damage),
}

/// A check that has ended. Until its outcome is taken, a request that comes again finds it too.
pub struct CheckedFiles<'a> {
    checks: &'a FileChecks,
    key: CheckKey,
    damage: Damage,
}

impl FileChecks {
    /// Begins to check `files`, unless a check of this `key` is under way, and waits for `wait` at most. `None` if it goes on: ask again.
    pub async fn poll(
        &self,
        io: &Arc<PartitionIo>,
        key: CheckKey,
        files: Vec<SstMeta>,
        wait: Duration,
    ) -> Result<Option<CheckedFiles<'_>>, Error> {
        let env = &io.resources.env;
        let mut stage = {
            let mut checks = self.0.lock();
            checks.retain(|_, check| check.stage.has_changed().is_ok());
            let begin = || {
                let (sender, stage) = watch::channel(Stage::Reading);
                Check {
                    stage,
                    _task: io.spawn_on(Pool::Compaction, run(io.clone(), files, sender)),
                }
            };
            checks.entry(key.clone()).or_insert_with(begin).stage.clone()
        };
        let done = async { _ = stage.wait_for(|it| matches!(it, Stage::Done(_))).await };
        _ = env.timeout(wait, done).await;
        match stage.borrow().clone() {
            Stage::Reading => Ok(None),
            Stage::Stalled(error) => Err(error),
            Stage::Done(damage) => Ok(Some(CheckedFiles { checks: self, key, damage })),
        }
    }

    pub fn stop(&self) {
        self.0.lock().clear();
    }
}

impl CheckedFiles<'_> {
    /// Takes the outcome, and names the first file that is corrupt or missing.
    pub fn require_sound(self) -> Result<(), Error> {
        self.into_damage().into_values().next().map_or(Ok(()), Err)
    }

    /// Takes the outcome.
    pub(crate) fn into_damage(self) -> Damage {
        self.checks.0.lock().remove(&self.key);
        self.damage
    }
}

async fn run(io: Arc<PartitionIo>, files: Vec<SstMeta>, stage: watch::Sender<Stage>) {
    let mut damage = Damage::new();
    for some in files.chunks(FILES_VERIFIED_AT_ONCE) {
        let outcomes = join_all(some.iter().map(|file| verify(&io, file, &stage))).await;
        damage.extend(
            some.iter().zip(outcomes).filter_map(|(file, it)| Some((file.id(), it.err()?))),
        );
    }
    stage.send_replace(Stage::Done(damage));
    io.resources.env.sleep(FILE_CHECK_TTL).await;
}

/// Outlasts any outage, so it fails only as `Corrupt`.
async fn verify(
    io: &Arc<PartitionIo>,
    meta: &SstMeta,
    stage: &watch::Sender<Stage>,
) -> Result<(), Error> {
    let attempt = || async {
        match Sst::open(io, meta.clone()).verify().await {
            outcome @ (Ok(()) | Err(Error::Corrupt { .. })) => {
                stage.send_replace(Stage::Reading);
                outcome
            }
            Err(error) => {
                stage.send_replace(Stage::Stalled(error.clone()));
                Err(Error::Unavailable(error.to_string()))
            }
        }
    };
    io.retry_until_available(attempt).await
}
