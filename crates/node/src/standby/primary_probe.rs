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

pub(crate) struct PrimaryProbe {
    env: Env,
    member: Arc<Membership>,
    counters: Arc<Counters>,
    /// Until when each primary counts as slow, by its address.
    slow_until: Mutex<BTreeMap<String, Instant>>,
}

impl PrimaryProbe {
    pub fn new(env: Env, member: Arc<Membership>, counters: Arc<Counters>) -> Self {
        Self { env, member, counters, slow_until: Mutex::default() }
    }

    /// Whether `primary` answers in time. The probe outlives `timeout`, to learn if it is merely slow.
    pub async fn is_alive(
        self: &Arc<Self>,
        primary: &str,
        task: &TaskId,
        timeout: Duration,
    ) -> bool {
        let (sent, long_timeout) = (self.env.now(), timeout * SLOW_PRIMARY_TIMEOUT_FACTOR);
        let is_slow = self.slow_until.lock().get(primary).is_some_and(|until| sent < *until);
        let locate =
            request::Body::Locate(Locate { job: task.job.as_str().into(), task: task.index });
        let (probe, primary, (tell, answered)) =
            (self.clone(), primary.to_owned(), oneshot::channel());
        self.env.detach(async move {
            if probe.member.call(&primary, Lane::Quick, locate, long_timeout).await.is_err() {
                return;
            }
            let (now, mut slow_until) = (probe.env.now(), probe.slow_until.lock());
            if now - sent > READ_PROBE_TIMEOUT / 2 {
                probe.counters.late_probes.add(1);
                slow_until.retain(|_, until| now < *until);
                slow_until.insert(primary, now + SLOW_PRIMARY_TTL);
            }
            let _ = tell.send(());
        });
        self.env.timeout(if is_slow { long_timeout } else { timeout }, answered).await == Ok(Ok(()))
    }
}
