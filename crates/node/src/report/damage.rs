//! Corrupt objects that requests have met, kept for operators to see.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::Instant;
use tidemark_protocol::{PartitionId, Refusal};
use tidemark_tree::Error;

use crate::context::{Context, refusal};

const MAX_CORRUPT: usize = 64;
/// Damage that no request has met for this long may have been repaired by hand.
const DAMAGE_KEPT: Duration = Duration::from_secs(900);

/// The partitions in which requests have met corrupt objects, with the last of these.
#[derive(Default)]
pub(crate) struct Damage(Mutex<BTreeMap<PartitionId, (Instant, String)>>);

impl Damage {
    pub fn forget(&self, partition: &PartitionId) {
        self.0.lock().remove(partition);
    }

    /// The corrupt objects that requests have lately met.
    pub fn objects(&self, now: Instant) -> Vec<String> {
        let corrupt = self.0.lock();
        let recent = corrupt.values().filter(|(met, _)| now - *met < DAMAGE_KEPT);
        recent.map(|(_, object)| object.clone()).collect()
    }
}

impl Context {
    /// As [`refusal`], and keeps any damage for the next reports.
    pub fn refuse(&self, error: Error) -> Refusal {
        if let Error::Corrupt { object, problem } = &error
            && let Some(partition) = tidemark_tree::partition_of(object)
        {
            let (now, mut corrupt) = (self.env.now(), self.damage.0.lock());
            corrupt.retain(|_, (met, _)| now - *met < DAMAGE_KEPT);
            if (corrupt.len() < MAX_CORRUPT || corrupt.contains_key(&partition))
                && corrupt.insert(partition, (now, object.clone())).is_none()
            {
                tracing::error!(object, problem, "an object is corrupt");
            }
        }
        refusal(error)
    }
}
