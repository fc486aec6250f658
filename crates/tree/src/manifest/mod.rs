//! Which manifest a replica is at, and how the primary changes it.
//!
//! Every replica has a `version_set`. A claim in the node's `store` makes one the primary, whose `writer` then
//! commits manifests there, and announces them in the `update_feed`. The store is `bundled` or `per_partition`.

mod bundled;
mod decoding;
mod missing_files;
pub(crate) mod per_partition;
mod store;
mod tombstone;
mod update_feed;
mod version_set;
mod writer;

pub(crate) use self::bundled::Bundled;
pub(crate) use self::decoding::{Decoding, decoded_bytes};
pub(crate) use self::missing_files::{list_files, unlisted};
pub use self::store::Unsettled;
pub(crate) use self::store::{ClaimFor, Claimed, Described, ManifestStore, Scope};
pub use self::update_feed::ManifestUpdate;
pub(crate) use self::update_feed::Upcoming;
pub(crate) use self::version_set::{VersionSet, VersionSets};
pub(crate) use self::writer::{ManifestWriter, uncancelled};
