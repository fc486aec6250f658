//! Decides which trees may use the disk cache.
//!
//! Trees that serve reads always may. Standbys share the rest, each with all its SSTs or with none:
//! if all of them lacked a few, none would be warm, and they would evict each other's. Before it
//! comes to that, disk pressure makes compactions drop dead rows sooner.

use std::cmp::Reverse;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::constants::{ADMISSION_HYSTERESIS, ADMISSION_INTERVAL, DISK_SLACK_PART};
use crate::manifest::VersionSets;
use crate::resources::{DiskDemand, Resources};

/// One for each node.
pub struct DiskAdmission {
    replicas: Arc<VersionSets>,
    /// How many trees the last review rejected. Held during a review.
    rejected: Mutex<u64>,
    reviewed: Notify,
}

impl DiskAdmission {
    pub fn new(replicas: Arc<VersionSets>) -> Arc<Self> {
        Arc::new(Self { replicas, rejected: Mutex::default(), reviewed: Notify::new() })
    }

    pub fn rejected_trees(&self) -> u64 {
        *self.rejected.lock()
    }

    /// Reviews whenever `changed` says that SSTs were opened, and for as long as a tree is
    /// rejected.
    pub async fn review_loop(self: Arc<Self>, resources: Weak<Resources>, changed: Arc<Notify>) {
        loop {
            changed.notified().await;
            let Some(resources) = resources.upgrade().filter(|it| it.disk.is_some()) else {
                return;
            };
            self.review(&resources);
            self.reviewed.notify_waiters();
            let pause = resources.env.sleep(ADMISSION_INTERVAL);
            drop(resources);
            pause.await;
        }
    }

    /// Completes once all current trees are admitted or rejected. After a node dies thousands are
    /// new at once, and a review for each would delay reads.
    pub async fn next_review(&self, resources: &Resources) {
        if self.contested_bytes(resources).is_some() {
            let reviewed = self.reviewed.notified();
            resources.disk_usage.changed.notify_one();
            reviewed.await;
        }
    }

    pub fn review(&self, resources: &Resources) {
        let Some((disk, room_bytes)) = resources.disk.as_ref().zip(self.contested_bytes(resources))
        else {
            return;
        };
        let mut rejected = self.rejected.lock();
        let trees = self.replicas.all();
        let candidates: Vec<_> =
            trees.iter().map(|tree| Candidate::of(&tree.io.stats.demand)).collect();
        let admitted = admit(&candidates, room_bytes);
        for (tree, &is_admitted) in trees.iter().zip(&admitted) {
            if tree.io.stats.demand.set_admitted(is_admitted) {
                tree.files().iter().for_each(|file| disk.set_wanted(&file.path, is_admitted));
            }
        }
        let count = admitted.iter().filter(|&&is_admitted| !is_admitted).count() as u64;
        if count > 0 {
            resources.disk_usage.changed.notify_one();
        }
        if std::mem::replace(&mut *rejected, count) == 0 && count > 0 {
            tracing::warn!(
                "not all standbys fit in --cache-size, so a failover would be partly cold"
            );
        }
    }

    /// The room to share out, unless all trees are admitted and still fit.
    fn contested_bytes(&self, resources: &Resources) -> Option<u64> {
        let capacity_bytes = resources.disk.as_ref()?.capacity_bytes();
        let room_bytes = capacity_bytes - capacity_bytes / DISK_SLACK_PART;
        let is_full = resources.disk_usage.size_bytes.value() > room_bytes;
        (is_full || self.rejected_trees() > 0).then_some(room_bytes)
    }
}

#[derive(Clone, Copy)]
struct Candidate {
    is_served: bool,
    is_admitted: bool,
    size_bytes: u64,
    heat: u64,
}

impl Candidate {
    fn of(demand: &DiskDemand) -> Self {
        let (is_served, is_admitted) = (demand.is_served(), demand.is_admitted());
        Self { is_served, is_admitted, size_bytes: demand.size_bytes(), heat: demand.heat() }
    }
}

/// Admits the trees that serve reads, and then the standbys that are read most for each byte.
fn admit(candidates: &[Candidate], room_bytes: u64) -> Vec<bool> {
    let value = |candidate: &Candidate| {
        let handicap = if candidate.is_admitted { 1 } else { ADMISSION_HYSTERESIS };
        let value = (candidate.heat as f64 + 1.0) / (candidate.size_bytes * handicap + 1) as f64;
        // The bits of positive floats order as the floats do.
        (candidate.is_served, value.to_bits())
    };
    let mut order: Vec<_> = (0..candidates.len()).collect();
    order.sort_by_cached_key(|&index| Reverse(value(&candidates[index])));
    let (mut admitted, mut left_bytes) = (vec![false; candidates.len()], room_bytes);
    for index in order {
        let Candidate { is_served, is_admitted, size_bytes, .. } = candidates[index];
        // One that only just fits would be rejected again at the next compaction.
        let margin_bytes = if is_admitted { 0 } else { room_bytes / DISK_SLACK_PART };
        admitted[index] = is_served || size_bytes + margin_bytes <= left_bytes;
        if admitted[index] {
            left_bytes = left_bytes.saturating_sub(size_bytes);
        }
    }
    admitted
}

#[cfg(test)]
mod tests {

    use super::*;

    const STANDBY: Candidate =
        Candidate { is_served: false, is_admitted: true, size_bytes: 400, heat: 100 };

    #[test]
    fn what_is_served_comes_first_and_then_what_is_read_most() {
        let (served, hot) =
            (Candidate { is_served: true, heat: 0, ..STANDBY }, Candidate { heat: 101, ..STANDBY });
        assert_eq!(admit(&[STANDBY, hot, served], 1000), [false, true, true]);
        assert_eq!(admit(&[served, hot, served], 500), [true, false, true]);
    }

    #[test]
    fn an_admitted_standby_is_replaced_only_for_a_clear_gain() {
        let rival = |heat| Candidate { is_admitted: false, heat, ..STANDBY };
        assert_eq!(admit(&[rival(200), STANDBY], 500), [false, true]);
        assert_eq!(admit(&[rival(400), STANDBY], 500), [true, false]);
    }
}
