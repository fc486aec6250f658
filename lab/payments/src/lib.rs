//! Tallyfold's fraud scoring job, its input, and the model that checks it.
//!
//! A [`Workload`] and a seed fix every task's [`Input`]. The [`Job`] runs against any [`State`].
//! A worker sums up what it read in a [`ReadDigest`], which the [`Model`] checks elsewhere. The
//! [`LogChecker`] checks the committed log, and the final state against it.

mod card_popularity;
mod compacted_log;
mod constants;
mod input;
mod job;
mod log_checker;
mod model;
mod preload;
mod random;
mod read_digest;
mod rows;
mod state;
mod workload;

pub use crate::compacted_log::{Logged, compacted_log};
pub use crate::constants::HISTORY_ROWS;
pub use crate::input::{Input, Payment};
pub use crate::job::Job;
pub use crate::log_checker::{Audit, Findings, LogChecker};
pub use crate::model::{Model, Verdict};
pub use crate::preload::Preload;
pub use crate::read_digest::ReadDigest;
pub use crate::rows::{CARD_KEY_BYTES, Table};
pub use crate::state::{Answers, State};
pub use crate::workload::{WorkingSet, Workload};
