//! A partition for as long as this node is its primary, under one generation.
//!
//! `term` starts a `partition` and runs its loops. A segment comes in through `ingest`, perhaps as an
//! `upload` of several parts, is checked against the `offsets`, and goes to the tree through `flush` when the `flush_schedule` says so. Then
//! `followers` tells the standby, and the `tail_floor` rises. `open_and_drop` follows the
//! `open_rules`, and `restore` the `restore_rules`. Changes to the `snapshots` go with flushes, and operators ask for `named_snapshots`.
//! Each new one passes the `snapshot_gate`. After a release, `handover` brings the next primary up to date. The owner hears of
//! `external_readers`, so that it holds no commits back while there are any.

mod external_readers;
mod flush;
mod flush_schedule;
mod followers;
mod handover;
mod ingest;
mod named_snapshots;
mod offsets;
pub(crate) mod open_and_drop;
mod open_rules;
mod partition;
mod restore;
mod restore_rules;
mod snapshot_gate;
mod snapshots;
mod tail_floor;
mod term;
mod upload;

pub(crate) use self::ingest::{CheckedAppend, Ingest, MemoryPressure};
pub(crate) use self::named_snapshots::check_label;
pub(crate) use self::open_rules::{CheckedDrop, CheckedOpen};
pub(crate) use self::partition::{PrimaryPartition, State};
pub(crate) use self::restore::{restore, undo_restore};
pub(crate) use self::snapshots::CheckedUpdate;
pub(crate) use self::term::TermRunner;
pub(crate) use self::upload::spill_unfinished;
