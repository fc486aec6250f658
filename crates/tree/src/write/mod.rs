//! How the primary changes a tree.
//!
//! `claim` makes a [`Writer`]. A `flush` sorts batches into an `output`; a `compaction` reads `input`s
//! into one, when the `policy` says so. Both end in a swap of the manifest, by the `primary`.

mod claim;
mod compaction;
mod fence_writer;
mod flush;
mod input;
mod output;
mod policy;
mod primary;
mod proposal;
mod saver;
mod sweep;
mod traffic;
mod upkeep;
mod writer;

pub(crate) use self::claim::{claim, drop_corrupt};
pub(crate) use self::policy::Shape;
pub use self::writer::{ManifestUpdate, Writer};
