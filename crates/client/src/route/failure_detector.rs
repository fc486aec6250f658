//! The one failure detector for reads. It judges each node's silence, so that no read needs a timer.
//!
//! Its timer runs only while reads wait, and is cancelled when the last is answered. So it never wakes
//! a worker whose nodes answer in time.
//!
//! A quiet node may be waiting for object storage, so it is first sent a probe, which it answers from
//! memory. It is suspect if it sends nothing at all for its timeout, and until it answers again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use tokio::sync::Notify;

use super::liveness::Finding;
use super::nodes::{Node, Nodes};
use crate::constants::{TICKS_PER_ROUND, TICKS_PER_TIMEOUT};

#[derive(Default)]
pub(crate) struct FailureDetector {
    /// How many nodes have reads waiting for them.
    busy_nodes: AtomicU32,
    /// That number has left 0, or has come back to it.
    toggled: Notify,
    /// Waiting reads should look again: a verdict has changed, or a round has ended.
    changed: Notify,
    ticks: AtomicU64,
}

/// A read that waits for a node, until this is dropped.
pub(crate) struct WaitingRead<'a>(&'a FailureDetector, &'a Node);

impl Drop for WaitingRead<'_> {
    fn drop(&mut self) {
        let Self(detector, node) = self;
        if node.liveness.end_read() && detector.busy_nodes.fetch_sub(1, Relaxed) == 1 {
            detector.toggled.notify_one();
        }
    }
}

impl FailureDetector {
    pub(crate) fn watch<'a>(&'a self, node: &'a Node) -> WaitingRead<'a> {
        if node.liveness.begin_read() && self.busy_nodes.fetch_add(1, Relaxed) == 0 {
            self.toggled.notify_one();
        }
        WaitingRead(self, node)
    }

    /// Completes once `condition` holds. It is checked at each change of a verdict, and each round.
    pub(crate) async fn until(&self, mut condition: impl FnMut() -> bool) {
        loop {
            let changed = self.changed.notified();
            if condition() {
                return;
            }
            changed.await;
        }
    }

    pub(super) fn set_suspect(&self, node: &Node, is_suspect: bool) {
        if node.liveness.set_suspect(is_suspect) {
            self.changed.notify_waiters();
        }
    }

    async fn until_busy_is(&self, is_busy: bool) {
        while (self.busy_nodes.load(Relaxed) > 0) != is_busy {
            self.toggled.notified().await;
        }
    }

    fn tick(&self, nodes: &Arc<Nodes>) {
        let now = nodes.env.now();
        nodes.for_each(|node| {
            let finding = node.liveness.tick(now);
            if let Finding::Quiet | Finding::Silent = finding {
                nodes.probe(node);
            }
            if finding == Finding::Silent {
                self.set_suspect(node, true);
            }
        });
        if (self.ticks.fetch_add(1, Relaxed) + 1).is_multiple_of(TICKS_PER_ROUND) {
            self.changed.notify_waiters();
        }
    }
}

/// Runs the detector of `nodes`, with this `timeout` for a node that has lost no hedge.
pub(crate) async fn failure_detector_loop(nodes: Arc<Nodes>, timeout: Duration) {
    let detector = &nodes.detector;
    loop {
        detector.until_busy_is(true).await;
        detector.tick(&nodes);
        _ = nodes.env.timeout(timeout / TICKS_PER_TIMEOUT, detector.until_busy_is(false)).await;
    }
}
