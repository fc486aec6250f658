//! Keeps about a second's worth of transfers on a link, whatever its speed.
//!
//! With more, they would all crawl and end together: some would time out, and the next step would wait for all.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tokio::sync::Notify;

use crate::constants::{LINK_WINDOW_BASE_BYTES, LINK_WINDOW_BEST_TIMES, LINK_WINDOW_TIME};

/// One direction of a link. Transfers start in the order in which they come.
pub(crate) struct LinkWindow {
    env: Env,
    first_in_line: tokio::sync::Mutex<()>,
    state: Mutex<State>,
    ended: Notify,
}

#[derive(Default)]
struct State {
    running_bytes: u64,
    recent: Vec<Ended>,
    /// Of the fastest transfer so far.
    best_bytes_per_s: f64,
}

struct Ended {
    at: Instant,
    took: Duration,
    size_bytes: u64,
}

impl Ended {
    fn bytes_per_s(&self) -> f64 {
        self.size_bytes as f64 / self.took.as_secs_f64()
    }

    /// The part of it that moved within the window's time. If all of it counted, transfers that end
    /// together would be replaced by more, however long they had taken.
    fn recent_bytes(&self, now: Instant, best_bytes_per_s: f64) -> u64 {
        let best_s = self.size_bytes as f64 / best_bytes_per_s;
        let window_s = LINK_WINDOW_TIME.as_secs_f64().max(LINK_WINDOW_BEST_TIMES * best_s);
        let within_s =
            (window_s - (now - self.at).as_secs_f64()).clamp(0.0, self.took.as_secs_f64());
        (self.bytes_per_s() * within_s) as u64
    }
}

/// A transfer counts as running until this is dropped.
pub(crate) struct Transfer<'a> {
    window: &'a LinkWindow,
    began: Instant,
    size_bytes: u64,
}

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
        Transfer { window: self, began: self.env.now(), size_bytes }
    }

    fn try_start(&self, size_bytes: u64) -> bool {
        let (now, mut state) = (self.env.now(), self.state.lock());
        let best_bytes_per_s = state.best_bytes_per_s;
        let recent_bytes = |it: &Ended| it.recent_bytes(now, best_bytes_per_s);
        state.recent.retain(|it| recent_bytes(it) > 0);
        let window_bytes =
            LINK_WINDOW_BASE_BYTES + state.recent.iter().map(recent_bytes).sum::<u64>();
        let has_room = state.running_bytes < window_bytes;
        if has_room {
            state.running_bytes += size_bytes;
        }
        has_room
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        let Self { window, began, size_bytes } = *self;
        let (at, mut state) = (window.env.now(), window.state.lock());
        let ended = Ended { at, took: (at - began).max(Duration::from_micros(1)), size_bytes };
        state.running_bytes -= size_bytes;
        state.best_bytes_per_s = state.best_bytes_per_s.max(ended.bytes_per_s());
        state.recent.push(ended);
        window.ended.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// Moves `count` files of `megabytes` over a link that they share alike. A megabyte takes `link_ms` of the link,
    /// and `connection_ms` of its own connection. Gives the link's use, and the longest transfer.
    async fn transfer(
        count: u32,
        megabytes: u32,
        link_ms: u64,
        connection_ms: u64,
    ) -> (f64, Duration) {
        let [on_link, on_connection] = [link_ms, connection_ms].map(Duration::from_millis);
        let env = Env::seeded(1);
        let (window, link, start) = (LinkWindow::new(&env), tokio::sync::Mutex::new(()), env.now());
        let one = async |_| {
            let _transfer = window.start(u64::from(megabytes) * 1_000_000).await;
            let began = env.now();
            for _ in 0..megabytes {
                let _turn = link.lock().await;
                env.sleep(on_link).await;
            }
            env.sleep_until(began + on_connection * megabytes).await;
            env.now() - began
        };
        let longest = join_all((0..count).map(one)).await.into_iter().max().unwrap();
        let used = (on_link * count * megabytes).div_duration_f64(env.now() - start);
        (used, longest)
    }

    #[tokio::test(start_paused = true)]
    async fn transfers_that_end_together_do_not_become_ever_more() {
        for megabytes in [1, 10, 32] {
            let (used, longest) = transfer(200, megabytes, 20, 0).await;
            assert!(used > 0.95 && longest < 3 * LINK_WINDOW_TIME, "{used} {longest:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_connections_fill_a_fast_link() {
        let (used, _) = transfer(1000, 32, 5, 100).await;
        assert!(used > 0.8, "{used}");
    }
}
