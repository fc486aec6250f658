//! Stream workloads as data, a generator of random ones, and the model that checks them.
//!
//! A [`Workload`] is a TOML file, which a user writes or [`draw`] makes. With a seed it fixes each
//! task's [`Input`]: the reads and writes of every record. [`process`] runs a batch of records
//! against any [`State`], and hashes what they read. The [`Model`] is a `State` too, so the same
//! batches on it give the hashes that are right. It also labels each read warm or cold.

mod constants;
mod generator;
mod input;
mod job;
mod key;
mod model;
mod values;
mod workload;

pub use crate::constants::{TIMED_BYTES, TIMED_ROWS, WARM_FOR};
pub use crate::generator::draw;
pub use crate::input::{Input, Read, Scan};
pub use crate::job::{Answer, Batch, ReadTiming, State, Transactional, process};
pub use crate::key::Key;
pub use crate::model::Model;
pub use crate::values::Value;
pub use crate::workload::{Action, BUILT_IN, Bound, Entity, KeyPart, Step, StoreShape, Workload};
