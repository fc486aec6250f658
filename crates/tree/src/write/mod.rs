//! How the holder changes a tree.
//!
//! `claim` makes a [`Writer`]. A `flush` sorts batches into an `output`; a `merge` reads `input`s
//! into one, when the `policy` says so. Both end in a swap of the manifest, by the `holder`.

mod claim;
mod fence_writer;
mod flush;
mod holder;
mod input;
mod merge;
mod output;
mod policy;
mod proposal;
mod saver;
mod sweep;
mod traffic;
mod upkeep;
mod writer;

pub(crate) use self::claim::{claim, salvage};
pub(crate) use self::policy::Shape;
pub use self::writer::{News, Writer};
