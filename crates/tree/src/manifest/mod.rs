//! Which manifest a replica is at, and how the primary changes it.
//!
//! Every replica has a `version_set`, which follows the `stored` manifest. A `claim` makes one the primary, whose
//! `writer` then commits manifests in the node's bundles, and announces them in the `update_feed`.

mod claim;
mod decoding;
mod missing_files;
mod stored;
mod tombstone;
mod update_feed;
mod version_set;
mod writer;

pub(crate) use self::claim::{ClaimFor, Claimed, claim};
pub(crate) use self::decoding::{Decoding, decoded_bytes};
pub(crate) use self::missing_files::{list_files, unlisted};
pub(crate) use self::stored::{are_live, load_manifest, read_manifest};
pub use self::update_feed::ManifestUpdate;
pub(crate) use self::update_feed::Upcoming;
pub(crate) use self::version_set::{VersionSet, VersionSets};
pub(crate) use self::writer::{ManifestWriter, uncancelled};
