//! A stand-in for S3, with faults that can be set while it runs.

mod control;
mod counts;
mod faults;

pub use crate::control::{Control, Listed};
pub use crate::counts::{Count, Counts};
pub use crate::faults::{Faults, Latency, Outage};
