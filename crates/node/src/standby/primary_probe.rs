//! A liveness probe of another node, with a longer timeout for one that has lately been slow.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tidemark_protocol::TaskId;
use tidemark_protocol::wire::{Locate, request};
use tidemark_rpc::Lane;

use crate::constants::{READ_PROBE_TIMEOUT, SLOW_PRIMARY_TIMEOUT_FACTOR, SLOW_PRIMARY_TTL};
use crate::counters::Counters;
use crate::membership::Membership;

/// A probe of a slow primary waits this many times as long as its slowest recent answer took.
const SLOWEST_ANSWER_FACTOR: u32 = 4;

pub(crate) struct PrimaryProbe {
    env: Env,
    member: Arc<Membership>,
    counters: Arc<Counters>,
    /// By their addresses.
    slow: Mutex<BTreeMap<String, SlowPrimary>>,
}

#[derive(Clone, Copy, Default)]
struct SlowPrimary {
    /// It counts as slow until then.
    until: Instant,
    slowest_answer: Duration,
}

impl SlowPrimary {
    fn timeout(self) -> Duration {
        let least = READ_PROBE_TIMEOUT * SLOW_PRIMARY_TIMEOUT_FACTOR;
        (self.slowest_answer * SLOWEST_ANSWER_FACTOR).max(least)
    }
}

impl PrimaryProbe {
    pub fn new(env: Env, member: Arc<Membership>, counters: Arc<Counters>) -> Self {
        Self { env, member, counters, slow: Mutex::default() }
    }

    /// Whether `primary` answers in time. The probe outlives `timeout`, to learn if it is merely slow.
    pub async fn is_alive(
        self: &Arc<Self>,
        primary: &str,
        task: &TaskId,
        timeout: Duration,
    ) -> bool {
        let (sent, long_timeout) = (self.env.now(), timeout * SLOW_PRIMARY_TIMEOUT_FACTOR);
        let slow = self.slow.lock().get(primary).copied().filter(|slow| sent < slow.until);
        let timeout = slow.map_or(timeout, |slow| slow.timeout().min(long_timeout));
        let locate =
            request::Body::Locate(Locate { job: task.job.as_str().into(), task: task.index });
        let (probe, primary, (tell, answered)) =
            (self.clone(), primary.to_owned(), oneshot::channel());
        self.env.detach(async move {
            if probe.member.call(&primary, Lane::Quick, locate, long_timeout).await.is_err() {
                return;
            }
            let (now, mut slow) = (probe.env.now(), probe.slow.lock());
            if now - sent > READ_PROBE_TIMEOUT / 2 {
                probe.counters.late_probes.add(1);
                slow.retain(|_, slow| now < slow.until);
                let slow = slow.entry(primary).or_default();
                slow.until = now + SLOW_PRIMARY_TTL;
                slow.slowest_answer = slow.slowest_answer.max(now - sent);
            }
            let _ = tell.send(());
        });
        self.env.timeout(timeout, answered).await == Ok(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_primary_that_was_only_a_little_late_counts_as_silent_within_a_second() {
        let timeouts_ms = [60, 1000].map(|ms| {
            let slowest_answer = Duration::from_millis(ms);
            SlowPrimary { slowest_answer, ..SlowPrimary::default() }.timeout().as_millis()
        });
        assert_eq!(timeouts_ms, [800, 4000]);
    }
}
