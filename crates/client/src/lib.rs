//! What a task links to keep its state in Tidemark.
//!
//! A [`Client`] opens a [`Task`], which reads, writes and commits. A [`Reader`] reads from outside.
//!
//! A write is packed once, into the `overlay`. The `committer` takes those bytes to the log; once
//! the log confirms them they join the `tail`, and the `sender` takes them to the holder. When they
//! are durable there they leave the overlay, and update the `cache` on their way out.
//!
//! A read looks in the overlay, then in the cache, and then asks a node (`fetch`, `hedge`). Whatever
//! the cache or a node says, the overlay is laid over it (`partition`).

mod admission;
mod cache;
mod changelog;
mod client;
mod committer;
mod config;
mod error;
mod fetch;
mod hedge;
mod import;
mod index;
mod metrics;
mod nodes;
mod open;
mod overlay;
mod owner;
mod partition;
mod prefetch;
mod query;
mod read;
mod reader;
mod rebuild;
mod router;
mod rows;
mod sender;
mod span;
mod tail;
mod task;
mod trust;
mod verify;
mod version;

pub use tidemark_access::{ClientTls, Credentials, Identity, Token};
pub use tidemark_protocol::{
    Direction, Epoch, KeyRange, Offset, PartitionId, Prefix, Settings, TaskId, Timestamp,
};

pub use crate::changelog::{Changelog, Extent, KeyTime, LogError, Ownership, Producer};
pub use crate::client::Client;
pub use crate::config::{Config, StoreSpec};
pub use crate::error::Error;
pub use crate::import::Import;
pub use crate::query::{Answer, Query, Range, Store};
pub use crate::reader::{At, Reader};
pub use crate::rows::{Row, Rows};
pub use crate::tail::Offsets;
pub use crate::task::{PendingCommit, Task};
pub use crate::verify::Verified;
