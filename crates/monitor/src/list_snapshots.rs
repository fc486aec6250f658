//! Lists the snapshots in the bucket, from the manifests.

use std::collections::BTreeMap;

use serde::{Serialize, Serializer};
use tidemark_protocol::{Name, PartitionId, wire};
use tidemark_rpc::CallError;

use crate::AdminClient;
use crate::list_stores::Peeked;

/// The snapshots of some partitions.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SnapshotListing {
    /// By job, oldest first.
    pub snapshots: Vec<SnapshotSummary>,
    /// The partitions whose manifest is corrupt, so that their snapshots are unknown.
    #[serde(serialize_with = "names")]
    pub corrupt: Vec<PartitionId>,
}

/// The snapshots of one name in the partitions of one job.
#[derive(Clone, Debug, Serialize)]
pub struct SnapshotSummary {
    /// Their name, or their id if they have none.
    pub id: String,
    /// Their job.
    pub job: Name,
    /// The partitions that have one, dropped ones too.
    #[serde(serialize_with = "names")]
    pub partitions: Vec<PartitionId>,
    /// Each of them, with its partition. An unfinished command may have left several in one.
    #[serde(skip)]
    pub parts: Vec<(PartitionId, u64)>,
    /// When the first was taken, in milliseconds since 1970, by its node's clock.
    pub created_ms: u64,
    /// How long ago that is, by the local clock.
    pub age_s: u64,
    /// In how long the first of them expires.
    pub expires_in_s: Option<u64>,
    /// How many partitions took it, if it has a label.
    #[serde(skip)]
    taken_in: u32,
    /// Whether all are marked complete. In a listing of whole jobs, none may have been lost either.
    pub is_complete: bool,
    /// The size of their files.
    pub stored_bytes: u64,
    /// The size of those that nothing else needs, which a release would delete.
    pub own_bytes: u64,
}

/// As commands take them.
fn names<S: Serializer>(partitions: &[PartitionId], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(partitions.iter().map(ToString::to_string))
}

impl AdminClient {
    /// The snapshots of one job or of all, or of just one store. `progress` is as for [`AdminClient::stores`].
    pub async fn snapshots(
        &self,
        job: Option<&Name>,
        store: Option<&Name>,
        progress: impl Fn(usize, usize),
    ) -> Result<SnapshotListing, CallError> {
        let peeked = self
            .peek_all((job, |it| store.is_none_or(|store| store.as_str() == it)), true, progress)
            .await?;
        let mut listing = SnapshotListing::new(peeked, self.env.wall_clock_ms());
        for snapshot in listing.snapshots.iter_mut().filter(|_| store.is_none()) {
            snapshot.is_complete &= snapshot.partitions.len() >= snapshot.taken_in as usize;
        }
        Ok(listing)
    }

    /// The snapshots of one partition.
    pub async fn snapshots_of(
        &self,
        partition: &PartitionId,
    ) -> Result<SnapshotListing, CallError> {
        let node = self.any_member(partition.task.job.as_str()).await?;
        let peeked = self.peek(node, partition.clone(), true).await?;
        Ok(SnapshotListing::new(vec![peeked], self.env.wall_clock_ms()))
    }
}

impl SnapshotListing {
    fn new(peeked: Vec<Peeked>, now_ms: u64) -> Self {
        let (mut by_id, mut corrupt) = (BTreeMap::new(), Vec::new());
        for (partition, description) in peeked {
            let Some(description) = description else {
                corrupt.push(partition);
                continue;
            };
            for snapshot in description.snapshots {
                let (job, id, empty) =
                    (partition.task.job.clone(), snapshot.name(), SnapshotSummary::empty);
                let summary =
                    by_id.entry((job.clone(), id.clone())).or_insert_with(|| empty(job, id));
                summary.add(partition.clone(), &snapshot, now_ms);
            }
        }
        let mut snapshots = Vec::from_iter(by_id.into_values());
        snapshots.sort_by(|a, b| (&a.job, a.created_ms).cmp(&(&b.job, b.created_ms)));
        Self { snapshots, corrupt }
    }
}

impl SnapshotSummary {
    fn empty(job: Name, id: String) -> Self {
        let (partitions, parts, expires_in_s, age_s, stored_bytes, own_bytes) = Default::default();
        let (created_ms, is_complete) = (u64::MAX, true);
        Self {
            id,
            job,
            partitions,
            parts,
            taken_in: 0,
            expires_in_s,
            created_ms,
            age_s,
            is_complete,
            stored_bytes,
            own_bytes,
        }
    }

    fn add(&mut self, partition: PartitionId, snapshot: &wire::Snapshot, now_ms: u64) {
        self.parts.push((partition.clone(), snapshot.id));
        if self.partitions.last() != Some(&partition) {
            self.partitions.push(partition);
        }
        if let Some(label) = snapshot.label.as_ref().filter(|label| label.lifetime_ms > 0) {
            let left_s =
                snapshot.created_ms.saturating_add(label.lifetime_ms).saturating_sub(now_ms) / 1000;
            self.expires_in_s = Some(self.expires_in_s.map_or(left_s, |it| it.min(left_s)));
        }
        self.taken_in = self.taken_in.max(snapshot.label.as_ref().map_or(0, |it| it.partitions));
        self.created_ms = self.created_ms.min(snapshot.created_ms);
        self.age_s = now_ms.saturating_sub(self.created_ms) / 1000;
        self.is_complete &= snapshot.is_complete;
        self.stored_bytes = self.stored_bytes.saturating_add(snapshot.stored_bytes);
        self.own_bytes = self.own_bytes.saturating_add(snapshot.own_bytes);
    }
}
