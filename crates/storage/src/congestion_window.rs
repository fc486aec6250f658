//! Limits how many transfers share the link to storage, as TCP's slow start does for packets.
//!
//! Transfers that all run at once can all time out, and their retries would do the same for ever.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::constants::{MAX_WINDOW, MIN_WINDOW, TIMEOUT_MARGIN};

/// A timeout halves it, and each transfer that ends in the usual time adds one.
pub(crate) struct CongestionWindow {
    free: Semaphore,
    state: Mutex<State>,
}

struct State {
    size: usize,
    /// How many slots must be given up as their transfers end, since it has shrunk.
    excess: usize,
    /// How often it has shrunk.
    round: u64,
    /// By the last transfer, how many times the usual timeout the next one needs.
    stretch: u32,
}

/// One transfer's place in the window.
pub(crate) struct Slot<'a> {
    window: &'a CongestionWindow,
    round: u64,
    pub stretch: u32,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        let state = State { size: MAX_WINDOW, excess: 0, round: 0, stretch: 1 };
        Self { free: Semaphore::new(MAX_WINDOW), state: state.into() }
    }
}

impl CongestionWindow {
    /// First come, first served.
    pub async fn enter(&self) -> Slot<'_> {
        self.free.acquire().await.expect("the semaphore is never closed").forget();
        let State { round, stretch, .. } = *self.state.lock();
        Slot { window: self, round, stretch }
    }

    fn add_slot(&self, state: &mut State) {
        match state.excess.checked_sub(1) {
            Some(less) => state.excess = less,
            None => self.free.add_permits(1),
        }
    }
}

impl Slot<'_> {
    pub fn answered(self, took: Duration, usual_timeout: Duration) {
        let mut state = self.window.state.lock();
        state.stretch = (TIMEOUT_MARGIN * took.div_duration_f64(usual_timeout)) as u32 + 1;
        if took < usual_timeout && state.size < MAX_WINDOW {
            state.size += 1;
            self.window.add_slot(&mut state);
        }
    }

    /// Transfers that ran together halve the window only once.
    pub fn timed_out(self) {
        let (mut state, free) = (self.window.state.lock(), &self.window.free);
        let running = state.size.saturating_sub(free.available_permits());
        if self.round == state.round && running > MIN_WINDOW {
            let cut = state.size - (running / 2).max(MIN_WINDOW);
            state.excess += cut - free.forget_permits(cut);
            state.size -= cut;
            state.round += 1;
        }
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.window.add_slot(&mut self.window.state.lock());
    }
}
