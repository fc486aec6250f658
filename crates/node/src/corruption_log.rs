//! The corrupt objects that requests have met lately, kept for operators to see, and for their primaries to check.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Weak;

use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tidemark_protocol::{PartitionId, Refusal};
use tidemark_tree::{Error, Writer, manifest_path};
use tokio::sync::Notify;

use crate::constants::{
    CLAIM_TIMEOUT, CORRUPTION_TTL, MAX_CORRUPT_OBJECTS, MAX_CORRUPT_PARTITIONS,
};
use crate::membership::Membership;
use crate::refusals::refusal;

pub(crate) struct CorruptionLog {
    env: Env,
    member: Weak<Membership>,
    /// Each partition's corrupt objects, the latest last, and when that was met.
    latest: Mutex<BTreeMap<PartitionId, (Instant, Vec<String>)>>,
    /// Those of them that their primaries have yet to check.
    unchecked: Mutex<BTreeSet<String>>,
    has_unchecked: Notify,
}

impl CorruptionLog {
    pub fn new(env: Env, member: Weak<Membership>) -> Self {
        let (latest, unchecked, has_unchecked) = Default::default();
        Self { env, member, latest, unchecked, has_unchecked }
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
            if latest.len() < MAX_CORRUPT_PARTITIONS || latest.contains_key(&partition) {
                let (met, objects) = latest.entry(partition).or_insert_with(|| {
                    tracing::error!(object, problem, "an object is corrupt");
                    (now, Vec::new())
                });
                *met = now;
                if !objects.contains(object) {
                    self.queue_check(object.clone());
                }
                objects.retain(|it| it != object);
                objects.truncate(MAX_CORRUPT_OBJECTS - 1);
                objects.push(object.clone());
            } else if *object != manifest_path(&partition) {
                self.queue_check(object.clone());
            }
        }
    }

    /// As [`CorruptionLog::note`], and waits until the manifest says so. An operator may restart the node next.
    pub async fn note_durably(&self, writer: &Writer, error: &Error) {
        if let Error::Corrupt { object, .. } = error {
            _ = Box::pin(self.env.timeout(CLAIM_TIMEOUT, writer.check_file(object))).await;
        }
        self.note(error);
    }

    pub fn queue_check(&self, object: String) {
        let mut unchecked = self.unchecked.lock();
        if unchecked.len() < MAX_CORRUPT_PARTITIONS * MAX_CORRUPT_OBJECTS {
            unchecked.insert(object);
            self.has_unchecked.notify_one();
        }
    }

    /// Waits until there may be any.
    pub async fn take_unchecked(&self) -> BTreeSet<String> {
        self.has_unchecked.notified().await;
        std::mem::take(&mut self.unchecked.lock())
    }

    pub fn forget(&self, partition: &PartitionId) {
        self.latest.lock().remove(partition);
    }

    /// For one that has been found sound again.
    pub fn forget_object(&self, object: &str) {
        self.latest.lock().retain(|_, (_, objects)| {
            objects.retain(|it| it != object);
            !objects.is_empty()
        });
    }

    pub fn objects_of(&self, partition: &PartitionId) -> Vec<String> {
        let found = self.latest.lock().get(partition).cloned();
        found.filter(|(met, _)| self.env.now() - *met < CORRUPTION_TTL).unwrap_or_default().1
    }

    /// The latest of each partition.
    pub fn recent_objects(&self) -> Vec<String> {
        let (now, latest) = (self.env.now(), self.latest.lock());
        let recent = latest.values().filter(|(met, _)| now - *met < CORRUPTION_TTL);
        recent.filter_map(|(_, objects)| objects.last().cloned()).collect()
    }
}
