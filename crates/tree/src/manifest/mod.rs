//! Which manifest a replica is at, and how the primary changes it.
//!
//! Every replica has a `version_set`. A `claim` makes one the primary, whose `writer` then commits
//! manifests by compare-and-swap, copies each to the `spare`, and announces them in the `update_feed`.

mod claim;
mod fence_writer;
mod fetch;
mod file_copies;
mod missing_files;
mod pending_files;
mod spare;
mod update_feed;
mod version_set;
mod writer;

pub(crate) use self::claim::{Claimed, claim, drop_corrupt, drop_unloaded};
pub(crate) use self::fence_writer::FenceWriter;
pub(crate) use self::fetch::{
    Decoding, decoded_bytes, fetch_manifest, fetch_spare, list_files, read_manifest,
};
pub(crate) use self::missing_files::unlisted;
pub(crate) use self::spare::Spare;
pub use self::update_feed::ManifestUpdate;
pub(crate) use self::update_feed::Upcoming;
pub(crate) use self::version_set::{VersionSet, VersionSets};
pub(crate) use self::writer::{ManifestWriter, uncancelled};
