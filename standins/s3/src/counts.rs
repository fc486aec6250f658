//! What the server has been asked, and what it holds.

use serde::{Deserialize, Serialize};

/// Requests of one kind, whether they succeeded or not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    /// How many arrived.
    pub requests: u64,
    /// The bytes of their bodies and of their answers' bodies.
    pub bytes: u64,
}

/// Requests since the server started, and what it holds now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// GETs of whole objects.
    pub get: Count,
    /// GETs of ranges.
    pub ranged_get: Count,
    /// PUTs of objects, and the steps of multipart uploads.
    pub put: Count,
    /// HEADs of objects.
    pub head: Count,
    /// Pages of listings.
    pub list: Count,
    /// DELETEs; one in bulk counts once.
    pub delete: Count,
    /// Requests about buckets, and those that make no sense.
    pub other: Count,
    /// Requests that got 503 SlowDown.
    pub throttled: u64,
    /// Requests that any other fault made fail.
    pub failed: u64,
    /// The objects held now.
    pub stored_objects: u64,
    /// Their size.
    pub stored_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Get,
    RangedGet,
    Put,
    Head,
    List,
    Delete,
    Other,
}

impl Kind {
    pub fn writes(self) -> bool {
        matches!(self, Self::Put | Self::Delete)
    }
}

impl Counts {
    /// The requests made since `earlier`, and what is held now.
    pub fn since(&self, earlier: &Self) -> Self {
        let Self { stored_objects, stored_bytes, .. } = *self;
        Self { stored_objects, stored_bytes, ..self.combine(earlier, u64::saturating_sub) }
    }

    pub(crate) fn of(&mut self, kind: Kind) -> &mut Count {
        match kind {
            Kind::Get => &mut self.get,
            Kind::RangedGet => &mut self.ranged_get,
            Kind::Put => &mut self.put,
            Kind::Head => &mut self.head,
            Kind::List => &mut self.list,
            Kind::Delete => &mut self.delete,
            Kind::Other => &mut self.other,
        }
    }

    pub(crate) fn combine(&self, other: &Self, with: fn(u64, u64) -> u64) -> Self {
        let count = |a: Count, b: Count| Count {
            requests: with(a.requests, b.requests),
            bytes: with(a.bytes, b.bytes),
        };
        Self {
            get: count(self.get, other.get),
            ranged_get: count(self.ranged_get, other.ranged_get),
            put: count(self.put, other.put),
            head: count(self.head, other.head),
            list: count(self.list, other.list),
            delete: count(self.delete, other.delete),
            other: count(self.other, other.other),
            throttled: with(self.throttled, other.throttled),
            failed: with(self.failed, other.failed),
            stored_objects: with(self.stored_objects, other.stored_objects),
            stored_bytes: with(self.stored_bytes, other.stored_bytes),
        }
    }
}
