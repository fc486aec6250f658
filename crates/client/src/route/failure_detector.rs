//! The one failure detector for reads. It judges each node's silence, so that no read needs a timer.
//!
//! Its timer runs only while reads wait, and is cancelled when the last is answered. So it never wakes
//! a worker whose nodes answer in time.
//!
//! A quiet node may be waiting for object storage, so it is first sent a probe, which it answers from
//! memory. It is suspect if it sends nothing at all for its timeout, and until it answers again.
//! A node that has just said that it holds requests back is neither probed nor suspected.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::task::{Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::task::AtomicWaker;
use tidemark_env::Instant;
use tokio::sync::Notify;
use tokio::sync::futures::Notified;

use super::liveness::Finding;
use super::nodes::{Node, Nodes};
use crate::constants::{HOLD_NOTICE_LIFE, TICKS_PER_ROUND, TICKS_PER_TIMEOUT};

#[derive(Default)]
pub(crate) struct FailureDetector {
    /// How many nodes have reads waiting for them.
    busy_nodes: AtomicU32,
    /// Woken when that number leaves 0, or comes back to it.
    toggled: AtomicWaker,
    /// The timer runs.
    is_ticking: AtomicBool,
    /// Waiting reads should look again: a verdict has changed, or a round has ended.
    changed: Notify,
    /// The same, and at each tick.
    ticked: Notify,
    ticks: AtomicU64,
}

/// A read that waits for a node, until this is dropped.
pub(crate) struct WaitingRead<'a>(&'a FailureDetector, &'a Node);

impl Drop for WaitingRead<'_> {
    fn drop(&mut self) {
        let Self(detector, node) = self;
        if node.liveness.end_read() && detector.busy_nodes.fetch_sub(1, Relaxed) == 1 {
            detector.toggled.wake();
        }
    }
}

impl FailureDetector {
    pub(crate) fn watch<'a>(&'a self, node: &'a Node, now: Instant) -> WaitingRead<'a> {
        if node.liveness.begin_read() {
            // The timer is about to start, and its first period is a whole tick of this node's.
            if !self.is_ticking.load(Relaxed) {
                node.liveness.tick(now);
            }
            if self.busy_nodes.fetch_add(1, Relaxed) == 0 {
                self.toggled.wake();
            }
        }
        WaitingRead(self, node)
    }

    /// Completes at the first change of a verdict after this call, or at the end of the round. For a read that
    /// `is_impatient`, each tick ends one.
    pub(crate) fn changed(&self, is_impatient: bool) -> Notified<'_> {
        if is_impatient { &self.ticked } else { &self.changed }.notified()
    }

    /// Completes once `condition` holds. It is checked at each change of a verdict, and each round.
    pub(crate) async fn until(&self, is_impatient: bool, mut condition: impl FnMut() -> bool) {
        loop {
            let changed = self.changed(is_impatient);
            if condition() {
                return;
            }
            changed.await;
        }
    }

    pub(super) fn set_suspect(&self, node: &Node, is_suspect: bool) {
        if node.liveness.set_suspect(is_suspect) {
            self.changed.notify_waiters();
            self.ticked.notify_waiters();
        }
    }

    fn tick(&self, nodes: &Arc<Nodes>) {
        let now = nodes.env.now();
        nodes.for_each(|node| {
            let finding = node.liveness.tick(now);
            if node.peer.held_back_at().is_some_and(|at| now - at < HOLD_NOTICE_LIFE) {
                return self.set_suspect(node, false);
            }
            if let Finding::Quiet | Finding::Silent = finding {
                nodes.probe(node);
            }
            if finding == Finding::Silent {
                self.set_suspect(node, true);
            }
        });
        self.ticked.notify_waiters();
        if (self.ticks.fetch_add(1, Relaxed) + 1).is_multiple_of(TICKS_PER_ROUND) {
            self.changed.notify_waiters();
        }
    }
}

/// Runs the detector of `nodes`, with this `timeout` for a node that has lost no hedge.
pub(crate) async fn failure_detector_loop(nodes: Arc<Nodes>, timeout: Duration) {
    let (detector, mut timer) = (&nodes.detector, None);
    poll_fn(|cx| {
        detector.toggled.register(cx.waker());
        while detector.busy_nodes.load(Relaxed) > 0 {
            detector.is_ticking.store(true, Relaxed);
            let period = timer.get_or_insert_with(|| nodes.env.sleep(timeout / TICKS_PER_TIMEOUT));
            ready!(period.poll_unpin(cx));
            timer = None;
            detector.tick(&nodes);
        }
        timer = None;
        detector.is_ticking.store(false, Relaxed);
        Poll::Pending
    })
    .await
}
