//! The version of what a cluster writes to its bucket.

use std::fmt;

use crate::{Reason, Refusal};

/// Says which fields the objects in a cluster's bucket may have. It only rises. A node does not join
/// a cluster whose format is above [`Format::NEWEST`] of its own release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub struct Format(u32);

impl Format {
    /// That of release 0.1.0.
    pub const V1: Self = Self(1);
    /// Manifests may have snapshots, and every other field that release 0.1.0 would drop.
    pub const V2: Self = Self(2);
    /// Manifests may have what a job declares of itself, and the ids of a snapshot's input topics. Each has a spare.
    pub const V3: Self = Self(3);
    /// Nodes commit in bundles. Filters may have any number of bits for each key, and a partition may be a family.
    pub const V4: Self = Self(4);
    /// The highest that this release can read, and the only one that it writes.
    pub const NEWEST: Self = Self::V4;

    /// Release 0.1.0 sends and stores no number, so 0 is format 1.
    pub fn new(number: u32) -> Self {
        Self(number.max(1))
    }

    /// As it is sent and stored.
    pub fn number(self) -> u32 {
        self.0
    }

    /// Refuses to use `feature` in a cluster of this format, unless that is at least `needed`.
    pub fn require(self, needed: Self, feature: &str) -> Result<(), Refusal> {
        if self >= needed {
            return Ok(());
        }
        let message = format!(
            "{feature} needs format {needed}, and the cluster has format {self}. Upgrade its \
             nodes, as docs/upgrading.md tells"
        );
        Err(Refusal::new(Reason::OldFormat, message))
    }
}

impl Default for Format {
    fn default() -> Self {
        Self::V1
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
