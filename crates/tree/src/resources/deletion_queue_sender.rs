//! The sending end of the deletion queue.

use std::time::Duration;

use tidemark_env::{Env, Instant};
use tokio::sync::mpsc;

use crate::constants::{DELETION_QUEUE_FILES, LATE_PUT_WINDOW};

/// A file's path, and the time from which it may be deleted.
pub type Deletion = (Instant, String);

/// Takes files that no manifest will ever name again. If the queue is full, they are left for an
/// orphan scan to find.
pub struct ObsoleteFiles {
    env: Env,
    grace: Duration,
    queue: mpsc::Sender<Deletion>,
}

impl ObsoleteFiles {
    pub fn new(env: Env, grace: Duration) -> (Self, mpsc::Receiver<Deletion>) {
        let (queue, queued) = mpsc::channel(DELETION_QUEUE_FILES);
        (Self { env, grace, queue }, queued)
    }

    /// Deletes the file after the grace period.
    pub fn delete(&self, path: String) {
        let _ = self.queue.try_send((self.env.now() + self.grace, path));
    }

    /// As [`ObsoleteFiles::delete`], and again after [`LATE_PUT_WINDOW`], since the first DELETE may
    /// overtake a PUT that had no response.
    pub fn delete_now_and_after_put_timeout(&self, path: String) {
        self.delete(path.clone());
        let (env, queue) = (self.env.clone(), self.queue.clone());
        self.env.detach(async move {
            env.sleep(LATE_PUT_WINDOW).await;
            let _ = queue.try_send((env.now(), path));
        });
    }
}
