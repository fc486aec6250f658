//! Cooperative preemption: a scheduler says when the present turn on a thread ends, and long work asks.

use std::cell::Cell;

use crate::{Env, Instant, yield_now};

/// How urgent work is, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Small requests of tasks that are within their shares.
    Light,
    /// Flushes, compactions, and all else that has no other class.
    Upkeep,
    /// The reads of tasks that are behind.
    Backlog,
}

thread_local! {
    static CLASS: Cell<Class> = const { Cell::new(Class::Upkeep) };
    static TURN_ENDS: Cell<Option<Instant>> = const { Cell::new(None) };
}

impl Class {
    /// That of the present turn on this thread.
    pub fn current() -> Self {
        CLASS.get()
    }
}

/// Runs `work` of `class` as a turn that should last until `end`.
pub fn run_turn<T>(class: Class, end: Instant, work: impl FnOnce() -> T) -> T {
    let outer = (CLASS.replace(class), TURN_ENDS.replace(Some(end)));
    let outcome = work();
    CLASS.set(outer.0);
    TURN_ENDS.set(outer.1);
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
