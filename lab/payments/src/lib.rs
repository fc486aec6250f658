//! Tallyfold's fraud scoring job, its input, and the model that checks it.
//!
//! A [`Workload`] and a seed fix every task's [`Input`]. The [`Job`] runs against any [`State`].
//! A worker sums up what it read in a [`Receipt`], which the [`Model`] checks elsewhere. The
//! [`Ledger`] checks the committed log, and the final state against it.

mod compacted;
mod input;
mod job;
mod ledger;
mod model;
mod popularity;
mod preload;
mod random;
mod receipt;
mod rows;
mod state;
mod workload;

pub use crate::compacted::{Logged, compacted_log};
pub use crate::input::{Input, Payment};
pub use crate::job::Job;
pub use crate::ledger::{Audit, Findings, Ledger};
pub use crate::model::{Model, Verdict};
pub use crate::preload::Preload;
pub use crate::receipt::Receipt;
pub use crate::rows::{CARD_KEY_BYTES, HISTORY_ROWS, Table};
pub use crate::state::{Answers, State};
pub use crate::workload::{WorkingSet, Workload};
