//! Damaged objects that requests have met, kept for operators to see.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::Instant;
use tidemark_protocol::{PartitionId, Refusal};
use tidemark_tree::Error;

use crate::context::{Context, refusal};

const MAX_DAMAGED: usize = 64;
/// Damage that no request has met for this long may have been repaired by hand.
const DAMAGE_KEPT: Duration = Duration::from_secs(900);

/// The partitions in which requests have met damaged objects, with the last of these.
#[derive(Default)]
pub(crate) struct Damage(Mutex<BTreeMap<PartitionId, (Instant, String)>>);

impl Damage {
    pub fn forget(&self, partition: &PartitionId) {
        self.0.lock().remove(partition);
    }

    /// The damaged objects that requests have lately met.
    pub fn objects(&self, now: Instant) -> Vec<String> {
        let damaged = self.0.lock();
        let recent = damaged.values().filter(|(met, _)| now - *met < DAMAGE_KEPT);
        recent.map(|(_, object)| object.clone()).collect()
    }
}

impl Context {
    /// As [`refusal`], and keeps any damage for the next reports.
    pub fn refuse(&self, error: Error) -> Refusal {
        if let Error::Damaged { object, problem } = &error
            && let Some(partition) = tidemark_tree::partition_of(object)
        {
            let (now, mut damaged) = (self.env.now(), self.damage.0.lock());
            damaged.retain(|_, (met, _)| now - *met < DAMAGE_KEPT);
            if (damaged.len() < MAX_DAMAGED || damaged.contains_key(&partition))
                && damaged.insert(partition, (now, object.clone())).is_none()
            {
                tracing::error!(object, problem, "an object is damaged");
            }
        }
        refusal(error)
    }
}
