//! The corrupt objects that requests have met lately, kept for operators to see.

use std::collections::BTreeMap;
use std::sync::Weak;

use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tidemark_protocol::{PartitionId, Refusal};
use tidemark_tree::Error;

use crate::constants::{CORRUPTION_TTL, MAX_CORRUPT_PARTITIONS};
use crate::membership::Membership;
use crate::refusals::refusal;

pub(crate) struct CorruptionLog {
    env: Env,
    member: Weak<Membership>,
    /// Each partition's latest corrupt object, and when it was met.
    latest: Mutex<BTreeMap<PartitionId, (Instant, String)>>,
}

impl CorruptionLog {
    pub fn new(env: Env, member: Weak<Membership>) -> Self {
        Self { env, member, latest: Mutex::default() }
    }

    /// As [`refusal`], and records the object if it is corrupt.
    pub fn refuse(&self, error: Error) -> Refusal {
        self.note(&error);
        refusal(error)
    }

    /// Records the object if it is corrupt, unless this node would not hear of its repair: `verify` tells
    /// only the nodes of the task's route.
    pub fn note(&self, error: &Error) {
        if let Error::Corrupt { object, problem } = error
            && let Some(partition) = tidemark_tree::partition_of(object)
            && self.member.upgrade().is_some_and(|member| member.is_in_route(&partition.task))
        {
            let (now, mut latest) = (self.env.now(), self.latest.lock());
            latest.retain(|_, (met, _)| now - *met < CORRUPTION_TTL);
            if (latest.len() < MAX_CORRUPT_PARTITIONS || latest.contains_key(&partition))
                && latest.insert(partition, (now, object.clone())).is_none()
            {
                tracing::error!(object, problem, "an object is corrupt");
            }
        }
    }

    pub fn forget(&self, partition: &PartitionId) {
        self.latest.lock().remove(partition);
    }

    pub fn object_of(&self, partition: &PartitionId) -> Option<String> {
        let (met, object) = self.latest.lock().get(partition).cloned()?;
        (self.env.now() - met < CORRUPTION_TTL).then_some(object)
    }

    pub fn recent_objects(&self) -> Vec<String> {
        let (now, latest) = (self.env.now(), self.latest.lock());
        let recent = latest.values().filter(|(met, _)| now - *met < CORRUPTION_TTL);
        recent.map(|(_, object)| object.clone()).collect()
    }
}
