//! The sending end of the deletion queue.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tidemark_protocol::PartitionId;
use tokio::sync::mpsc;

use crate::constants::{DELETION_QUEUE_FILES, LATE_PUT_DELETES};
use crate::format::partition_of;

/// A file's path, and the time from which it may be deleted.
pub type Deletion = (Instant, String);

/// Takes files that no manifest will ever name again. If the queue is full, they are left for an
/// orphan scan to find.
pub struct ObsoleteFiles {
    env: Env,
    grace: Duration,
    queue: mpsc::Sender<Deletion>,
    late_puts: Mutex<BTreeSet<PartitionId>>,
}

impl ObsoleteFiles {
    pub fn new(env: Env, grace: Duration) -> (Self, mpsc::Receiver<Deletion>) {
        let (queue, queued) = mpsc::channel(DELETION_QUEUE_FILES);
        (Self { env, grace, queue, late_puts: Mutex::default() }, queued)
    }

    /// Deletes the file after the grace period.
    pub fn delete(&self, path: String) {
        let _ = self.queue.try_send((self.env.now() + self.grace, path));
    }

    /// As [`ObsoleteFiles::delete`], and again after each of [`LATE_PUT_DELETES`], since a DELETE may
    /// overtake a PUT that had no response.
    pub fn delete_now_and_after_put_timeout(&self, path: String) {
        self.delete(path.clone());
        self.note_late_put(&path);
        self.delete_after_put_timeout(path);
    }

    /// Only the later ones of those deletes. The file may be live, but only if a manifest has named it already:
    /// the queue then passes it over, unless it has become obsolete for good.
    pub fn delete_after_put_timeout(&self, path: String) {
        let (env, queue) = (self.env.clone(), self.queue.clone());
        self.env.detach(async move {
            let began = env.now();
            for delay in LATE_PUT_DELETES {
                env.sleep_until(began + delay).await;
                let _ = queue.try_send((env.now(), path.clone()));
            }
        });
    }

    /// A PUT of this file may still land, at any time.
    pub fn note_late_put(&self, path: &str) {
        self.late_puts.lock().extend(partition_of(path));
    }

    /// The partitions of the files that were noted since the last call.
    pub fn take_late_puts(&self) -> BTreeSet<PartitionId> {
        std::mem::take(&mut self.late_puts.lock())
    }
}
