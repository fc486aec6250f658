use std::ops::Deref;
use std::sync::Arc;

use super::cache::RowCache;
use crate::version::Version;

/// A version that a replica has switched to, with the row cache that goes with it.
///
/// Flush ids mean nothing outside one history of manifests, so each history has its own cache. A
/// version gets one only when it is installed, under the lock that decides which history it is of.
pub struct SuperVersion {
    pub version: Version,
    pub rows: Arc<RowCache>,
}

impl Deref for SuperVersion {
    type Target = Version;

    fn deref(&self) -> &Version {
        &self.version
    }
}
