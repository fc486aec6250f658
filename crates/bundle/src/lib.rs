//! A node commits all its partitions together.
//!
//! Each member of a cluster writes numbered objects that never change: *bundles*. One has the manifests that have
//! changed since the last, or all of them if it is a *base*, and small files as *pieces*. Each has two copies. A
//! member's highest bundle is its *head*. The member looks for its *seal* after each bundle, and a planner writes that
//! before it names a successor, who then lists the bundles. So one of the two sees the other's write.
//!
//! This crate knows no tree: a manifest is bytes. Its modules, each of which imports only those before it:
//!
//! - `constants`, `error`, `names`, `roster`: the numbers, the objects' paths, and what the placement says.
//! - `piece`, `entry`, `index`: what a bundle has, and its bytes.
//! - `retry`, `memory`, `seal`, `folder`: requests about one member's objects.
//! - `mirror`, `windows`: what has been read of other members' bundles.
//! - `retention`, `ledger`: the writer's decisions, without I/O.
//! - `migration`: the slots whose manifests are still those of an earlier format.
//! - `scrub`, `loss`: finding a damaged copy, and going on once both are.
//! - `writer`: the loops that commit, take slots over, copy pieces and delete.
//! - `standalone`: how tests and benchmarks do without a planner.
//! - `bundles`: a node's handle.
//!
//! A name such as `Twin` in a comment is a rule of the model in `lab/bundles`. See journal/bundles.md.

mod bundles;
mod constants;
mod entry;
mod error;
mod folder;
mod index;
mod ledger;
mod loss;
mod memory;
mod migration;
mod mirror;
mod names;
mod piece;
mod retention;
mod retry;
mod roster;
mod scrub;
mod seal;
mod standalone;
mod windows;
mod writer;

pub use crate::bundles::{Bundles, Found, RefreshRoster};
pub use crate::entry::{Entry, FileId};
pub use crate::error::Error;
pub use crate::folder::{Head, Outline, authors, paths_of, register};
pub use crate::index::{Index, StoredPiece};
pub use crate::ledger::Report;
pub use crate::loss::{Assessment, Loss, assess};
pub use crate::memory::{Charge, TakeMemory};
pub use crate::migration::OldManifests;
pub use crate::names::{Author, BundleId, FOLDERS, SEALS};
pub use crate::piece::{Piece, Place};
pub use crate::roster::{Assignment, MAX_SLOTS, Roster, Source, slot_of};
pub use crate::seal::{is_sealed, seal};
pub use crate::writer::{Claim, Commit};
