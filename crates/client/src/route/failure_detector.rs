//! The one failure detector for reads. It judges each node's silence, so that no read needs a timer.
//!
//! It ticks only while reads wait. A quiet node may be waiting for object storage, so it is first sent
//! a probe, which it answers from memory. It is suspect if it sends nothing at all for its timeout, and
//! until it answers again.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::Notify;

use super::liveness::Finding;
use super::nodes::{Node, Nodes};
use crate::constants::{TICKS_PER_ROUND, TICKS_PER_TIMEOUT};

#[derive(Default)]
pub(crate) struct FailureDetector {
    /// A read waits for a node for which none did.
    resumed: Notify,
    /// Waiting reads should look again: a verdict has changed, or a round has ended.
    changed: Notify,
    ticks: AtomicU64,
}

/// A read that waits for a node, until this is dropped.
pub(crate) struct WaitingRead<'a>(&'a Node);

impl Drop for WaitingRead<'_> {
    fn drop(&mut self) {
        self.0.liveness.end_read();
    }
}

impl FailureDetector {
    pub(crate) fn watch<'a>(&self, node: &'a Node) -> WaitingRead<'a> {
        if node.liveness.begin_read() {
            self.resumed.notify_one();
        }
        WaitingRead(node)
    }

    /// A coarse clock for the age of a read.
    pub(crate) fn round(&self) -> u64 {
        self.ticks.load(Relaxed) / TICKS_PER_ROUND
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

    /// Another node has answered a read that was stuck at `node`, so the next may go too.
    pub(crate) fn note_won_stuck_hedge(&self, node: &Node) {
        node.liveness.allow_stuck_hedge();
        self.changed.notify_waiters();
    }

    /// Says whether any read waits.
    fn tick(&self, nodes: &Arc<Nodes>) -> bool {
        let (now, mut is_needed) = (nodes.env.now(), false);
        nodes.for_each(|node| {
            let finding = node.liveness.tick(now);
            is_needed |= finding != Finding::Idle;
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
        is_needed
    }
}

/// Runs the detector of `nodes`, with this `timeout` for a node that has lost no hedge.
pub(crate) async fn failure_detector_loop(nodes: Arc<Nodes>, timeout: Duration) {
    let detector = &nodes.detector;
    loop {
        if !detector.tick(&nodes) {
            detector.resumed.notified().await;
            detector.tick(&nodes);
        }
        nodes.env.sleep(timeout / TICKS_PER_TIMEOUT).await;
    }
}
