use std::time::Duration;

use tidemark_env::{Backoff, Env, Instant, Spawned};
use tidemark_storage::Storage;
use tokio::sync::mpsc;

/// How long a write that had no answer is taken to be able to land all the same.
pub const LANDING: Duration = Duration::from_secs(45);
/// As many as S3 deletes in one request.
const BATCH_FILES: usize = 1000;
/// Beyond this many, files are left for a sweep to find.
const QUEUE_FILES: usize = 1 << 18;

/// Deletes dead files from object storage once their grace period is over.
pub struct Reaper {
    env: Env,
    grace: Duration,
    queue: mpsc::Sender<(Instant, String)>,
    _task: Spawned<()>,
}

impl Reaper {
    pub fn new(env: Env, storage: Storage, grace: Duration) -> Self {
        let (queue, doomed) = mpsc::channel(QUEUE_FILES);
        Self { _task: env.spawn(reap(env.clone(), storage, doomed, grace / 8)), env, grace, queue }
    }

    /// The caller knows that no manifest will ever name `path` again.
    pub fn doom(&self, path: String) {
        let _ = self.queue.try_send((self.env.now() + self.grace, path));
    }

    /// As [`Reaper::doom`], and once more later, since the DELETE may overtake a PUT that had no
    /// answer.
    pub fn doom_twice(&self, path: String) {
        self.doom(path.clone());
        let (env, queue) = (self.env.clone(), self.queue.clone());
        self.env.detach(async move {
            env.sleep(LANDING).await;
            let _ = queue.try_send((env.now(), path));
        });
    }
}

/// Lingers beyond the first file's time, so that more share its request.
async fn reap(
    env: Env,
    storage: Storage,
    mut doomed: mpsc::Receiver<(Instant, String)>,
    linger: Duration,
) {
    let mut next = doomed.recv().await;
    while let Some((due, _)) = next {
        env.sleep_until(due + linger).await;
        let (mut paths, now) = (Vec::new(), env.now());
        while let Some((_, path)) =
            next.take_if(|(due, _)| *due <= now && paths.len() < BATCH_FILES)
        {
            paths.push(path);
            next = doomed.try_recv().ok();
        }
        let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(10));
        while let Err(error) = storage.delete(&paths).await {
            tracing::debug!(%error, "cannot delete dead files yet");
            backoff.wait(&env).await;
        }
        if next.is_none() {
            next = doomed.recv().await;
        }
    }
}
