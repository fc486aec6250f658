//! A write-ahead log of placements, outside `cluster/`.
//!
//! Compare-and-swap cannot tell the last placement from an old copy that was put back, and a planner that went on from
//! the copy would miss the primaries since. So each placement is first created as the log's next entry, if that is
//! absent (`LogFirst`). Entries are emptied but never deleted, so no placement ever gets a second successor.
//!
//! A reset is not logged: it gives no member a slot, and the founder that follows it takes the log up at its end.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::join;
use tidemark_storage::Error;

use crate::cluster_state::Shared;
use crate::overlapping_retry::{if_found, retry_until_available};
use crate::placement::Placement;

/// The folder of the log of placements.
pub const PLACEMENTS: &str = "placements";

fn path(serial: u64) -> String {
    format!("{PLACEMENTS}/{serial:012}")
}

/// The placement in an `entry`, if it was planned from `present`. Its planner may not have lived to store it.
fn successor(present: &Placement, entry: &[u8]) -> Option<Placement> {
    Placement::read(entry).ok().filter(|it| it.follows == present.nonce)
}

impl Shared {
    /// Offers `bytes` as the entry `serial`. Gives the successor of `present`, which may be another planner's. `None` if
    /// the log has gone on without `present`.
    pub async fn log(
        &self,
        present: &Placement,
        serial: u64,
        bytes: Bytes,
    ) -> Option<(Placement, Bytes)> {
        let entry = self.swap(&path(serial), None, bytes).await?.bytes;
        Some((successor(present, &entry)?, entry))
    }

    /// Call it once `earlier` has a successor. An entry that this misses only takes room.
    pub fn empty_entry(&self, earlier: &Placement) {
        if earlier.serial > 0 {
            let (storage, path) = (self.storage.with_limiter(), path(earlier.serial));
            self.env.detach(async move { _ = storage.put(&path, Bytes::new()).await });
        }
    }

    /// Whether a planner has gone on from `placement`.
    pub async fn has_successor(&self, placement: &Placement) -> bool {
        self.entry(placement.next_serial()).await.is_some()
    }

    /// Whether the log ends with `placement`.
    pub async fn is_last(&self, placement: &Placement) -> bool {
        if placement.serial == 0 {
            return false;
        }
        let (entry, is_followed) =
            join(self.entry(placement.serial), self.has_successor(placement)).await;
        let logged = entry.and_then(|it| Placement::read(&it).ok());
        !is_followed && logged.is_some_and(|it| it.nonce == placement.nonce)
    }

    /// The entry for a cluster that is founded in place of `present`, which is not the last. Call it before looking for
    /// members to seal: if that entry is still free afterwards, none has been admitted meanwhile. `None` if `present`
    /// has been replaced.
    pub async fn founding_serial(&self, present: &Placement) -> Result<Option<u64>, Error> {
        let last = self.last_serial().await?;
        if last == 0 {
            return Ok(Some(1));
        }
        // Another founder may be about to store it.
        let is_pending = self.entry(last).await.is_some_and(|it| successor(present, &it).is_some());
        let is_stored = self.refresh().await && self.state.read().placement.nonce == present.nonce;
        Ok(is_stored.then_some(last.saturating_add((!is_pending).into())))
    }

    async fn entry(&self, serial: u64) -> Option<Bytes> {
        let get = || async { if_found(self.storage.get(&path(serial)).await) };
        retry_until_available(&self.env, self.config.lease, get).await.map(|it| it.bytes)
    }

    /// 0 if the log is empty.
    async fn last_serial(&self) -> Result<u64, Error> {
        let last = Arc::new(AtomicU64::new(0));
        let seen = last.clone();
        let visit = move |path: &str| {
            let serial = path.split_once('/').and_then(|(_, name)| name.parse().ok());
            seen.fetch_max(serial.unwrap_or(0), Relaxed);
        };
        self.storage.with_limiter().walk(PLACEMENTS, Arc::new(visit)).await?;
        Ok(last.load(Relaxed))
    }
}
