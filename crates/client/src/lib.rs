//! What a task links to keep its state in Tidemark.
//!
//! A [`Client`] opens a [`Task`], which reads, writes and commits. A [`Reader`] reads from outside.
//!
//! - `owner`: a write's way, from the task to the log and on to the primary.
//! - `read`: a read's way, from the task to a node and back.
//! - `owner_state`: what both work on, under one lock. `shared` has what all tasks of a client share.
//! - `partition`: a store's overlay and tail. No I/O.
//! - `cache`: the ranges of keys that a task knows, and need not ask a node for. No I/O.
//! - `route`: where tasks live, and which nodes answer.
//! - `future_timestamps`: refuses those that are far ahead of the clock, in writes and in the log.
//! - `checkpoint`: whether a store that is behind may lack a delete that its log has forgotten. No I/O.
//! - `log_reader`, `log_checks`: reading a log, and comparing a store with it.
//! - `assignor`: which worker should run which task, so that it reads from few nodes. No I/O.
//! - `admin`: importing, rebuilding and verifying a partition, whether its log covers it, and its snapshots.

mod admin;
mod assignor;
mod cache;
mod changelog;
mod checkpoint;
mod client;
mod config;
mod constants;
mod error;
mod external_reader;
mod family;
mod future_timestamps;
mod log_checks;
mod log_reader;
mod metrics;
mod owner;
mod owner_state;
mod partition;
mod query_types;
mod read;
mod read_all;
mod read_batch;
mod route;
mod rows;
mod shared;
mod store_spec;
mod task;
mod zone_traffic;

pub use tidemark_access::{ClientTls, Credentials, Identity, Token};
pub use tidemark_protocol::{
    Ceiling, Direction, Epoch, KeyRange, Offset, PartitionId, Prefix, Settings, SnapshotId, TaskId,
    Timestamp, Wait, Waits,
};

pub use crate::admin::{SnapshotUpdate, Verified};
pub use crate::assignor::{TaskLoad, Zones, assign_by_primary, assign_by_zone};
pub use crate::changelog::{Changelog, Extent, KeyTime, LogError, Ownership, Producer};
pub use crate::checkpoint::{Checkpoint, StoreIdentity};
pub use crate::client::Client;
pub use crate::config::Config;
pub use crate::error::Error;
pub use crate::external_reader::{At, Reader};
pub use crate::log_checks::{Doubt, StoreTime};
pub use crate::owner::Import;
pub use crate::partition::Offsets;
pub use crate::query_types::{Answer, Query, Range, Store};
pub use crate::read::Backlog;
pub use crate::read_all::read_all;
pub use crate::read_batch::ReadBatch;
pub use crate::rows::{Row, Rows};
pub use crate::store_spec::StoreSpec;
pub use crate::task::{PendingCommit, Task};
