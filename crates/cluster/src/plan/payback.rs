//! For how long a move for balance must have been worth making.
//!
//! The more data the nodes hold, the more bytes it takes to shift a given share of their load, so the
//! longer an imbalance must have lasted. A planner that has not watched for that long waits. On nearly
//! empty nodes the recent samples decide alone.

use super::History;
use crate::NODE_CAPACITY;
use crate::constants::{HISTORY_INTERVAL, HISTORY_SAMPLES, LONGEST_PAYBACK};

/// Each is a number of the latest samples, or `None` if the history is too short.
#[derive(Clone, Copy)]
pub(super) struct Payback {
    /// For a copy that evens out loads.
    pub long: Option<usize>,
    /// For a swap of roles, which copies nothing, and for a copy that frees capacity, which cannot wait.
    pub short: Option<usize>,
}

impl Payback {
    pub fn new(history: &History, mean_size: u64) -> Self {
        let long = LONGEST_PAYBACK.mul_f64((mean_size as f64 / NODE_CAPACITY as f64).min(1.0));
        let short = long.min(HISTORY_INTERVAL * (HISTORY_SAMPLES as u32 - 1));
        Self { long: history.covering(long), short: history.covering(short) }
    }
}
