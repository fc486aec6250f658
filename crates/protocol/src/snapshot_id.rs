//! The name of a snapshot.

use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;

use crate::{Invalid, wire};

/// Names a snapshot within its partition, and is written as 16 hex digits. The snapshots that a job takes
/// together may share one.
///
/// Draw it at random. A release may arrive late or twice, and would remove a later snapshot of the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SnapshotId(NonZeroU64);

impl SnapshotId {
    /// `None` for 0, which stands for no snapshot where an id is sent or stored.
    pub fn new(number: u64) -> Option<Self> {
        NonZeroU64::new(number).map(Self)
    }

    /// As it is sent and stored.
    pub fn number(self) -> u64 {
        self.0.get()
    }

    /// The inverse of [`SnapshotId::new`].
    pub fn number_or_zero(id: Option<Self>) -> u64 {
        id.map_or(0, Self::number)
    }
}

impl wire::Snapshot {
    /// What commands call it: the name in its label, or else its id.
    pub fn name(&self) -> String {
        self.label.as_ref().map_or_else(|| format!("{:016x}", self.id), |label| label.name.clone())
    }

    /// Whether `text` is its [name](Self::name). A name counts once the snapshot is complete, and an id may lack its leading zeros.
    pub fn is_named(&self, text: &str) -> bool {
        match &self.label {
            Some(label) => label.name == text && self.is_complete,
            None => text.parse().is_ok_and(|id: SnapshotId| id.number() == self.id),
        }
    }

    /// That of its label.
    pub fn cut(&self) -> Option<&wire::Cut> {
        self.label.as_ref()?.cut.as_ref()
    }
}

impl FromStr for SnapshotId {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let id = u64::from_str_radix(text, 16).ok().and_then(Self::new);
        id.ok_or_else(|| Invalid::new("a snapshot's id is up to 16 hex digits, and not 0"))
    }
}

impl fmt::Display for SnapshotId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl serde::Serialize for SnapshotId {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
