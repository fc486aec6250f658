//! The last defence of a node's memory, against whatever nobody has counted.
//!
//! What is counted stops short of the ledger's limit, and the caches shrink as other things grow. So a
//! process that is measured to be beyond it has nothing left to give. Then the principal that holds
//! most is no longer read from, and its requests are refused. If that does not help, its connections
//! are closed and its waiting reads dropped. What is not counted mostly grows with what is, but the
//! first guess may be wrong, so the next principals follow.
//!
//! Each is closed only once, unless the process goes on growing. So a node whose memory is not held
//! by any caller goes back to serving them all.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidemark_access::{
    ConnectionHandle, ConnectionLimiter, Filtered, Principal, ReadFilter, Socket,
};
use tidemark_env::{Env, Instant};
use tidemark_limits::MemoryLedger;
use tokio::io::{AsyncRead, ReadBuf};

use crate::constants::{
    BACKSTOP_GROWTH_BYTES, BACKSTOP_POLL_INTERVAL, BACKSTOP_STEP, BACKSTOP_URGENT_PART,
};
use crate::quota::Pool;

pub(crate) struct Backstop {
    env: Env,
    ledger: MemoryLedger,
    limiter: ConnectionLimiter,
    waiting: Arc<Pool>,
    emergency: Mutex<Option<Emergency>>,
    /// Whether there is one, so that requests need no lock otherwise.
    has_emergency: AtomicBool,
    shed_callers: AtomicU64,
}

impl Backstop {
    pub fn new(
        env: Env,
        ledger: MemoryLedger,
        limiter: ConnectionLimiter,
        waiting: Arc<Pool>,
    ) -> Self {
        let (emergency, has_emergency, shed_callers) = Default::default();
        Self { env, ledger, limiter, waiting, emergency, has_emergency, shed_callers }
    }

    /// How often it has closed a principal's connections.
    pub fn shed_callers(&self) -> u64 {
        self.shed_callers.load(Relaxed)
    }

    /// Goes on with an emergency while nobody is read from, and ends it.
    pub async fn review_loop(self: Arc<Self>) -> Infallible {
        loop {
            self.env.sleep(BACKSTOP_POLL_INTERVAL).await;
            self.review(&mut self.emergency.lock());
        }
    }

    /// Whether `principal` must wait. The thread that is about to allocate decides that itself, since
    /// on a busy machine any other may run too late.
    pub fn has_stopped(&self, principal: &Principal) -> bool {
        (self.ledger.excess_bytes() > 0 || self.has_emergency.load(Relaxed)) && {
            let mut emergency = self.emergency.lock();
            self.review(&mut emergency);
            emergency.as_ref().is_some_and(|it| it.stopped.contains(principal))
        }
    }

    /// Nothing is read from the result while the connection's principal is stopped.
    pub fn guard(self: &Arc<Self>, socket: Socket, connection: ConnectionHandle) -> Socket {
        Box::new(Filtered::new(socket, Guard { backstop: self.clone(), connection, pause: None }))
    }

    fn review(&self, emergency: &mut Option<Emergency>) {
        let (excess_bytes, now) = (self.ledger.excess_bytes(), self.env.now());
        self.has_emergency.store(excess_bytes > 0, Relaxed);
        if excess_bytes == 0 {
            *emergency = None;
            return;
        }
        let urgent_bytes = self.ledger.reserve_bytes() / BACKSTOP_URGENT_PART;
        let emergency = emergency.get_or_insert_with(|| Emergency::new(now, urgent_bytes));
        for principal in emergency.review(now, excess_bytes, || self.heaviest_first()) {
            tracing::warn!(
                ?principal,
                "the node is out of memory; closing this caller's connections"
            );
            self.shed_callers.fetch_add(1, Relaxed);
            self.limiter.evict(&principal);
            self.waiting.shed(&principal);
        }
    }

    fn heaviest_first(&self) -> Vec<Principal> {
        let mut held: BTreeMap<_, _> = self.limiter.buffer_bytes();
        for (principal, bytes) in self.waiting.used_by_principal() {
            *held.entry(principal).or_default() += bytes;
        }
        let mut held = Vec::from_iter(held);
        held.sort_by_key(|(_, bytes)| std::cmp::Reverse(*bytes));
        held.into_iter().map(|(principal, _)| principal).collect()
    }
}

/// Decides whom to stop and whom to close, for as long as there is an excess.
struct Emergency {
    urgent_bytes: u64,
    /// More principals are stopped once the excess is above this.
    tolerated_bytes: u64,
    /// When it began, or last closed anyone.
    last_step: Instant,
    /// Heaviest first.
    stopped: Vec<Principal>,
    closed: BTreeSet<Principal>,
}

impl Emergency {
    fn new(now: Instant, urgent_bytes: u64) -> Self {
        let (stopped, closed) = Default::default();
        Self { urgent_bytes, tolerated_bytes: 0, last_step: now, stopped, closed }
    }

    /// Returns those to close now. Each round takes as many as all before, so that many principals
    /// need few rounds.
    fn review(
        &mut self,
        now: Instant,
        excess_bytes: u64,
        heaviest_first: impl FnOnce() -> Vec<Principal>,
    ) -> Vec<Principal> {
        let has_grown = excess_bytes > self.tolerated_bytes;
        let waited = now - self.last_step;
        let is_urgent = excess_bytes > self.urgent_bytes
            && has_grown
            && (self.closed.is_empty() || waited >= BACKSTOP_POLL_INTERVAL);
        let is_due = is_urgent || waited >= BACKSTOP_STEP;
        if !has_grown && !is_due {
            return Vec::new();
        }
        let mut closing = Vec::new();
        if is_due {
            let count = self.closed.len().max(1).min(self.stopped.len());
            closing.extend(self.stopped.drain(..count));
            self.closed.extend(closing.iter().cloned());
            self.last_step = now;
        }
        // What they hold is freed only a moment later.
        if !has_grown && !closing.is_empty() {
            return closing;
        }
        let mut others = heaviest_first();
        others.retain(|it| !self.stopped.contains(it) && !closing.contains(it));
        if has_grown {
            self.tolerated_bytes = excess_bytes + BACKSTOP_GROWTH_BYTES;
            others.truncate((self.stopped.len() + closing.len()).max(1));
        } else {
            others.retain(|it| !self.closed.contains(it));
            others.truncate(self.closed.len().max(1).saturating_sub(self.stopped.len()));
        }
        self.stopped.extend(others);
        closing
    }
}

struct Guard {
    backstop: Arc<Backstop>,
    connection: ConnectionHandle,
    pause: Option<BoxFuture<'static, ()>>,
}

impl ReadFilter for Guard {
    fn poll_read(
        &mut self,
        socket: Pin<&mut impl AsyncRead>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { backstop, connection, pause } = self;
        while connection.owner().is_some_and(|owner| backstop.has_stopped(owner)) {
            let sleep = || backstop.env.sleep(BACKSTOP_POLL_INTERVAL);
            ready!(pause.get_or_insert_with(sleep).poll_unpin(cx));
            *pause = None;
        }
        socket.poll_read(cx, buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn hosts(numbers: impl IntoIterator<Item = u8>) -> Vec<Principal> {
        numbers.into_iter().map(|number| Principal::Host([number; 4].into())).collect()
    }

    #[test]
    fn growth_stops_more_callers_and_much_growth_closes_the_first_at_once() {
        let now = Instant::default();
        let mut emergency = Emergency::new(now, 6 * MIB);
        for (excess_bytes, stopped) in [(1, 1), (MIB, 1), (2 * MIB, 2), (4 * MIB, 4)] {
            assert_eq!(emergency.review(now, excess_bytes, || hosts(0..20)), []);
            assert_eq!(emergency.stopped, hosts(0..stopped));
        }
        assert_eq!(emergency.review(now, 7 * MIB, || hosts(0..20)), hosts(0..1));
        assert_eq!(emergency.review(now, 9 * MIB, || hosts(1..20)), []);
        let later = now + BACKSTOP_POLL_INTERVAL;
        assert_eq!(emergency.review(later, 11 * MIB, || hosts(1..20)), hosts(1..2));
    }

    #[test]
    fn an_excess_that_no_caller_holds_costs_each_its_connections_once() {
        let mut now = Instant::default();
        let (mut emergency, mut closed) = (Emergency::new(now, 6 * MIB), Vec::new());
        for _ in 0..20 {
            closed.extend(emergency.review(now, MIB, || hosts(0..20)));
            now = now + BACKSTOP_STEP;
        }
        assert_eq!((closed, emergency.stopped), (hosts(0..20), Vec::new()));
    }
}
