//! Spaces the writes of each object, on storage that takes only one a second.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidemark_env::Instant;

use crate::Storage;

/// When each recently written object may be written again.
#[derive(Default)]
pub(crate) struct WritePacer(Mutex<BTreeMap<String, Instant>>);

impl WritePacer {
    /// Completes when a write of `path` may start. One that is dropped while it waits delays no other.
    pub async fn turn(&self, storage: &Storage, path: &str) {
        while let Some(due) = self.try_take(storage, path) {
            storage.env.sleep_until(due).await;
        }
    }

    /// Takes the turn, or tells when the next one is due.
    fn try_take(&self, storage: &Storage, path: &str) -> Option<Instant> {
        let interval = Some(storage.write_interval()).filter(|interval| !interval.is_zero())?;
        let (now, mut due) = (storage.env.now(), self.0.lock());
        due.retain(|_, at| now < *at);
        let wait = due.get(path).copied();
        due.entry(path.into()).or_insert(now + interval);
        wait
    }
}
