//! Cooperative preemption: a scheduler says when the present turn on a thread ends, and long work asks.

use std::cell::Cell;

use crate::{Env, Instant, yield_now};

thread_local! {
    static TURN_ENDS: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Runs `work` as a turn that should last until `end`.
pub fn run_turn<T>(end: Instant, work: impl FnOnce() -> T) -> T {
    TURN_ENDS.set(Some(end));
    let outcome = work();
    TURN_ENDS.set(None);
    outcome
}

impl Env {
    /// Whether the caller is within [`run_turn`], and should yield.
    pub fn turn_is_over(&self) -> bool {
        TURN_ENDS.get().is_some_and(|end| self.now() >= end)
    }

    /// Yields if the turn is over. It costs a reading of the clock.
    pub async fn give_way(&self) {
        if self.turn_is_over() {
            yield_now().await;
        }
    }
}
