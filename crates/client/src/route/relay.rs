//! The way round a primary that this client cannot reach, and its standby can.
//!
//! Reads need none, since the standby answers them. Opens, segments, marks and releases are relayed. No task moves for
//! this, since the fault may be the client's own.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::maybe_done;
use tidemark_protocol::wire::{Relay, reply, request};
use tidemark_protocol::{Reason, TaskId};
use tidemark_rpc::{CallError, Lane};
use tokio::sync::watch;

use super::nodes::{Node, Nodes, locate};
use crate::constants::{RELAY_AFTER, RELAYED_LOCATE_TIMEOUT};

/// Whether a client reaches one node by itself.
#[derive(Default)]
pub(super) struct Reach {
    pub(super) is_cut_off: watch::Sender<bool>,
    is_being_checked: AtomicBool,
}

impl Reach {
    pub(super) fn is_cut_off(&self) -> bool {
        *self.is_cut_off.borrow()
    }
}

impl Nodes {
    /// Finds out in the background whether `primary` can be reached only through `standby`, unless that
    /// was done a moment ago.
    pub(super) fn check_reach(
        self: &Arc<Self>,
        task: &TaskId,
        [primary, standby]: [&Arc<Node>; 2],
    ) {
        if primary.reach.is_being_checked.swap(true, Relaxed) {
            return;
        }
        let (nodes, task) = (self.clone(), task.clone());
        let (primary, standby) = (primary.clone(), standby.clone());
        self.env.detach(async move {
            let began = nodes.env.now();
            let is_cut_off = nodes.answers_only_standby(&task, &primary, &standby).await;
            if primary
                .reach
                .is_cut_off
                .send_if_modified(|it| std::mem::replace(it, is_cut_off) != is_cut_off)
                && is_cut_off
            {
                let node = &primary.address;
                tracing::warn!(node, "cannot reach the primary; going through its standbys");
            }
            nodes.env.sleep_until(began + RELAY_AFTER).await;
            primary.reach.is_being_checked.store(false, Relaxed);
        });
    }

    /// It answers the standby while a direct request waits or has failed. So it is neither dead nor paused.
    async fn answers_only_standby(&self, task: &TaskId, primary: &Node, standby: &Node) -> bool {
        let mut direct = pin!(maybe_done(self.ask(primary, task)));
        _ = self.env.timeout(RELAY_AFTER, direct.as_mut()).await;
        let has_failed = |answer: &Result<_, CallError>| {
            matches!(answer, Err(CallError::TimedOut | CallError::Unreachable(_)))
        };
        if direct.as_mut().output_mut().is_some_and(|answer| !has_failed(answer)) {
            return false;
        }
        let relay = Relay::of(locate(task)).expect("a Locate may be relayed");
        let relayed = self.relay(standby, Lane::Quick, relay, RELAYED_LOCATE_TIMEOUT).await;
        direct.as_mut().await;
        matches!(relayed, Ok(reply::Body::Route(route)) if route.primary == primary.address)
            && direct.output_mut().is_some_and(|answer| has_failed(answer))
    }

    /// Sends one request once, by way of `standby`.
    pub(super) async fn relay(
        &self,
        standby: &Node,
        lane: Lane,
        relay: Relay,
        limit: Duration,
    ) -> Result<reply::Body, CallError> {
        match self.call(standby, lane, request::Body::Relay(relay.into()), limit).await {
            // The standby may know no relays, or not know the token yet. So neither answer is final.
            Err(CallError::Refused(refusal))
                if matches!(refusal.reason(), Reason::Invalid | Reason::Denied) =>
            {
                Err(CallError::Unreachable(format!("{} did not relay: {refusal}", standby.address)))
            }
            reply => reply,
        }
    }
}
