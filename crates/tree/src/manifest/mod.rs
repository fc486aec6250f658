//! Which manifest a replica is at, and how the primary changes it.
//!
//! Every replica has a `version_set`. A claim in the node's `store` makes one the primary, whose `writer` then
//! commits manifests there, and announces them in the `update_feed`. The one store is `per_partition`.

mod decoding;
mod missing_files;
pub(crate) mod per_partition;
mod store;
mod update_feed;
mod version_set;
mod writer;

pub(crate) use self::decoding::{Decoding, decoded_bytes};
pub(crate) use self::missing_files::{list_files, unlisted};
pub(crate) use self::store::{ClaimFor, Claimed, ManifestStore};
pub use self::update_feed::ManifestUpdate;
pub(crate) use self::update_feed::Upcoming;
pub(crate) use self::version_set::{VersionSet, VersionSets};
pub(crate) use self::writer::{ManifestWriter, uncancelled};
