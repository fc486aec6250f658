//! How far a clone is, by its partitions' manifests.

use crate::{ChangelogId, Invalid, Name, PartitionId, SnapshotId};

/// The store whose snapshots have the records that were in flight between a Kafka Streams job's tasks.
pub const IN_FLIGHT_STORE: &str = "tidemark-in-flight";

const RESERVED: &str = "reserved for a clone of ";

/// What a cluster has under the name of a clone. A job has the last of its partitions' stages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CloneStage {
    /// Nothing.
    Absent,
    /// Empty partitions that wait for this snapshot.
    Reserved,
    /// Stores that do not tell whose they are. A clone's are so once its `origin` is deleted.
    OtherStores,
    /// Partitions that have this snapshot as their `origin`.
    Filled,
}

impl CloneStage {
    /// For a name that is neither new nor that of this clone.
    pub fn name_is_taken(job: &Name) -> Invalid {
        Invalid::new(format!(
            "the job {job} exists, or has kept snapshots: give the clone a new name"
        ))
    }
}

impl ChangelogId {
    /// In place of a log's id, while a partition waits for the rows of the snapshot that it is a clone of.
    pub fn reserved_for(snapshot: SnapshotId) -> Self {
        Self::new(format!("{RESERVED}{snapshot}").as_bytes()).expect("it is short")
    }

    /// Whether it is one of [`ChangelogId::reserved_for`].
    pub fn is_reserved(&self) -> bool {
        self.bytes().starts_with(RESERVED.as_bytes())
    }
}

impl PartitionId {
    /// Whether it is of the [`IN_FLIGHT_STORE`]. No task has that, and no changelog.
    pub fn has_records_in_flight(&self) -> bool {
        self.store.as_str() == IN_FLIGHT_STORE
    }
}
