//! Pauses a machine. What has waited for it goes on in an order that follows from the world's seed.
//!
//! Tokio's `watch` would wake them in an order that differs from run to run.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;

/// The machine dies when this is dropped.
pub struct Pause(Gate);

/// What the machine's tasks, and the probes that are sent to it, must pass.
#[derive(Clone)]
pub struct Gate(Arc<Mutex<State>>);

struct State {
    is_paused: bool,
    is_dead: bool,
    waiting: Vec<Waker>,
    order: fastrand::Rng,
}

impl Pause {
    pub fn new(seed: u64) -> Self {
        let order = fastrand::Rng::with_seed(seed);
        let state = State { is_paused: false, is_dead: false, waiting: Vec::new(), order };
        Self(Gate(Arc::new(Mutex::new(state))))
    }

    pub fn gate(&self) -> Gate {
        self.0.clone()
    }

    pub fn set(&self, is_paused: bool) {
        let State { is_paused: present, waiting, order, .. } = &mut *self.0.0.lock();
        *present = is_paused;
        order.shuffle(waiting);
        waiting.drain(..).for_each(Waker::wake);
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        self.0.0.lock().is_dead = true;
        self.set(false);
    }
}

impl Gate {
    /// Pending while the machine is paused. Then it says whether the machine lives.
    pub fn poll(&self, context: &Context<'_>) -> Poll<bool> {
        let mut state = self.0.lock();
        if !state.is_paused {
            return Poll::Ready(!state.is_dead);
        }
        if !state.waiting.iter().any(|waker| waker.will_wake(context.waker())) {
            state.waiting.push(context.waker().clone());
        }
        Poll::Pending
    }
}
