//! A partition for as long as this node is its primary, under one generation.
//!
//! `term` starts a `partition` and runs its loops. A segment comes in through `ingest`, is checked
//! against the `offsets`, and goes to the tree through `flush` when the `flush_schedule` says so. Then
//! `followers` tells the standby, and the `floor` rises. `ownership` opens and drops the partition, by
//! the `open_rules`. After a release, `handover` brings the next primary up to date.

mod floor;
mod flush;
mod flush_schedule;
mod followers;
mod handover;
mod ingest;
mod offsets;
mod open_rules;
pub(crate) mod ownership;
mod partition;
mod term;

pub(crate) use self::ingest::{CheckedAppend, Ingest, MemoryPressure};
pub(crate) use self::open_rules::CheckedOpen;
pub(crate) use self::partition::{PrimaryPartition, State};
pub(crate) use self::term::TermRunner;
