//! Keeps about two seconds' worth of transfers on a link, whatever its speed.
//!
//! With more, they would all crawl and end together: some would time out, and the next step would wait for all.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tokio::sync::Notify;

use crate::constants::{LINK_WINDOW_BASE_BYTES, LINK_WINDOW_TIME, MIN_LINK_TRANSFERS};

/// One direction of a link. Transfers start in the order in which they come.
pub(crate) struct LinkWindow {
    env: Env,
    first_in_line: tokio::sync::Mutex<()>,
    state: Mutex<State>,
    ended: Notify,
}

#[derive(Default)]
struct State {
    running: usize,
    running_bytes: u64,
    /// When transfers have ended lately, and their sizes.
    recent: VecDeque<(Instant, u64)>,
}

/// A transfer counts as running until this is dropped.
pub(crate) struct Transfer<'a>(&'a LinkWindow, u64);

impl LinkWindow {
    pub fn new(env: &Env) -> Self {
        let (first_in_line, state, ended) = Default::default();
        Self { env: env.clone(), first_in_line, state, ended }
    }

    pub async fn start(&self, size_bytes: u64) -> Transfer<'_> {
        let _first = self.first_in_line.lock().await;
        while !self.try_start(size_bytes) {
            self.ended.notified().await;
        }
        Transfer(self, size_bytes)
    }

    fn try_start(&self, size_bytes: u64) -> bool {
        let (now, mut state) = (self.env.now(), self.state.lock());
        state.recent.retain(|&(ended, _)| now - ended < LINK_WINDOW_TIME);
        let window_bytes = LINK_WINDOW_BASE_BYTES + state.recent.iter().map(|it| it.1).sum::<u64>();
        let has_room = state.running < MIN_LINK_TRANSFERS || state.running_bytes < window_bytes;
        if has_room {
            state.running += 1;
            state.running_bytes += size_bytes;
        }
        has_room
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        let (Self(window, size_bytes), mut state) = (&*self, self.0.state.lock());
        state.running -= 1;
        state.running_bytes -= size_bytes;
        state.recent.push_back((window.env.now(), *size_bytes));
        window.ended.notify_one();
    }
}
