//! Decides when a store's commits leave: together, once in `segment_delay`, unless the store has external readers.
//!
//! The owner reads its commits from its overlay, and the log has them, so only an external reader can see
//! the delay. Commits are therefore held only while a long poll is open at the primary, which that answers
//! when a reader comes. A primary that refuses the poll, or does not know it, gets each commit at once.
//! See journal/fewer-segments.md.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::Instant;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_rpc::Lane;
use tokio::sync::Notify;

use crate::constants::{MAX_SEGMENT_DELAY, READERS_PAUSE, READERS_WAIT, SEND_TIMEOUT};
use crate::owner_state::Owner;
use crate::route::Node;

pub(super) struct SegmentPacer {
    period: Duration,
    /// Where in each period the task sends. Its stores share a message, and tasks do not send together.
    phase: u64,
    /// The first of those moments since the last segment left.
    due: Mutex<Instant>,
    /// The node at which the long poll is open.
    polled: Mutex<Option<Arc<Node>>>,
    /// A commit has come before it was due, so it is worth polling.
    wanted: Notify,
}

impl SegmentPacer {
    pub(super) fn new(segment_delay: Duration, phase: u64) -> Self {
        let (period, (due, polled, wanted)) =
            (segment_delay.min(MAX_SEGMENT_DELAY), Default::default());
        Self { period, phase, due, polled, wanted }
    }

    pub(super) fn note_segment(&self, now: Instant) {
        let elapsed_ns = (now - Instant::default()).as_nanos() + u128::from(self.phase);
        let into_period_ns = elapsed_ns.checked_rem(self.period.as_nanos()).unwrap_or(0);
        *self.due.lock() = now + (self.period - Duration::from_nanos(into_period_ns as u64));
    }

    /// Until when to hold the commits that the primary lacks, if at all, and which primary that is.
    pub(super) fn hold_until(&self, owner: &Owner) -> Option<(Instant, Arc<Node>)> {
        let due = Some(*self.due.lock()).filter(|&due| owner.client.env.now() < due)?;
        self.wanted.notify_one();
        let polled = self.polled.lock().clone()?;
        owner.router.route().is_primary(&polled).then_some((due, polled))
    }

    /// Keeps the long poll open while commits come fast and the store has no readers. It never returns.
    pub(super) async fn poll_loop<T>(&self, owner: &Owner, store: usize) -> T {
        loop {
            self.wanted.notified().await;
            // An owner without a tail is silent.
            let has_tail = || owner.state().partitions[store].tail.size_bytes() > 0;
            let Some(primary) = owner.router.route().primary.clone().filter(|_| has_tail()) else {
                continue;
            };
            // The first question is answered at once, so a store that has readers never holds a commit.
            let mut is_unread = is_unread_for(owner, store, &primary, Duration::ZERO).await;
            if is_unread {
                *self.polled.lock() = Some(primary.clone());
                is_unread = is_unread_for(owner, store, &primary, READERS_WAIT).await;
                *self.polled.lock() = None;
                // The poll also ends when the floor rises. The reply to a segment then shortens the tail.
                *self.due.lock() = Instant::default();
                owner.stores[store].work.notify_one();
            }
            if !is_unread {
                owner.client.env.sleep(READERS_PAUSE).await;
            }
        }
    }
}

/// Whether `primary` says that no external reader has come lately, nor within `wait`. Errors are left
/// to the sender, whose next segment meets them too.
async fn is_unread_for(owner: &Owner, store: usize, primary: &Arc<Node>, wait: Duration) -> bool {
    let opened = &owner.stores[store];
    let body = request::Body::WatchReaders(wire::WatchReaders {
        partition: Some(opened.id.to_wire()),
        epoch: opened.epoch.0,
        wait_ms: wait.as_millis() as u32,
    });
    let reply = Box::pin(owner.router.nodes.call(primary, Lane::Bulk, body, wait + SEND_TIMEOUT));
    matches!(reply.await, Ok(reply::Body::Readers(wire::Readers { has_readers: false })))
}
