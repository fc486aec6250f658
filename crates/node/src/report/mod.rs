//! What a node tells an operator.
//!
//! The `reporter` joins each partition's health to the node's `metrics` and the `history` of its
//! activity, with each job's `read_times` and a `ranking` of the worst stores and tasks. `list_stores` tells what is in the bucket.
//! The same samples tell the planner whether the node has `headroom`.

mod headroom;
mod history;
mod list_stores;
mod metrics;
mod ranking;
mod read_times;
mod reporter;
mod sample_choice;

pub(crate) use self::history::{History, Sampler};
pub(crate) use self::list_stores::StoreLister;
pub(crate) use self::metrics::Metrics;
pub(crate) use self::reporter::Reporter;
