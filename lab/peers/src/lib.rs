//! The payments job's state in an embedded engine, to compare Tidemark with.
//!
//! A [`Peer`] starts one [`Host`] in each worker, which holds what its tasks share. The host opens a
//! [`Database`] for each task. [`Embedded`] adds transactions and the log, in the same way for any
//! engine. [`EmbeddedStores`] does the same for the workloads of `bench shapes`. The engines are
//! built only with the feature `engines`.

mod answers;
mod constants;
mod database;
mod embedded;
mod peer;
#[cfg(feature = "engines")]
mod read_pool;
#[cfg(feature = "engines")]
mod rocksdb;
mod row_cache;
#[cfg(feature = "engines")]
mod row_format;
mod scan;
mod shapes;
#[cfg(feature = "engines")]
mod slatedb;
mod transaction;

pub use crate::answers::{Rows, Tables};
pub use crate::database::{Database, Host, Lookup, Update, Visitor, oldest_kept_ms};
pub use crate::embedded::Embedded;
pub use crate::peer::{Peer, RESTORE_SETTINGS, Setup};
pub use crate::scan::scan;
pub use crate::shapes::{EmbeddedStores, OpenStores, Stores, start_rocksdb};
