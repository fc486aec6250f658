//! Which node an owner's read goes to. Any copy at or above the floor will do, so the standby
//! stands in for a primary that is dead or stalled.
//!
//! A slow read alone proves little: it may be waiting for object storage, as the standby's would.
//! So a late node is first probed, and is passed over only if it answers nothing at all.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use tidemark_env::{Env, Instant};
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{Reason, Refusal};
use tidemark_rpc::{CallError, Lane};
use tokio::sync::OwnedSemaphorePermit;

use crate::client::Shared;
use crate::error::{is_final, reason};
use crate::route::{DOUBT_AFTER, Node, Route, Router};

/// A read that a live node has left unanswered for this many rounds of probing is hedged after all.
const SLOW_ROUNDS: u32 = 12;
/// The most such hedges that a client has under way.
pub(crate) const MAX_SLOW_HEDGES: usize = 2;
/// A hedge that lost still counts as under way, for this many times as long as it ran, up to a limit.
/// Nodes that are slow from overload would otherwise get each large read twice.
const VAIN_HEDGE_RATIO: u32 = 16;
const LONGEST_VAIN_HEDGE: Duration = Duration::from_secs(8);
/// How long a node that failed a probe is left alone.
const PROBE_PAUSE: Duration = Duration::from_millis(200);

/// A place among the [`MAX_SLOW_HEDGES`].
struct SlowHedge<'a> {
    env: &'a Env,
    began: Instant,
    /// `None` once the hedge has brought the answer.
    place: Option<OwnedSemaphorePermit>,
}

impl Drop for SlowHedge<'_> {
    fn drop(&mut self) {
        let Some(place) = self.place.take() else { return };
        let rest = ((self.env.now() - self.began) * VAIN_HEDGE_RATIO).min(LONGEST_VAIN_HEDGE);
        self.env.detach(self.env.sleep(rest).map(|()| drop(place)));
    }
}

/// One try at one read.
pub(crate) struct Attempt<'a, R> {
    pub(crate) client: &'a Shared,
    pub(crate) router: &'a Arc<Router>,
    pub(crate) lane: Lane,
    /// Makes the request, with the floors as they are at that moment.
    pub(crate) request: &'a R,
    pub(crate) limit: Duration,
}

impl<R: Fn() -> wire::Read + Sync> Attempt<'_, R> {
    pub(crate) async fn run(self) -> Result<reply::Body, CallError> {
        let route = self.router.route();
        let (first, second) = match (&route.primary, &route.standby) {
            (Some(primary), Some(standby)) if primary.is_suspect() && !standby.is_suspect() => {
                self.client.metrics.standby_reads.add(1);
                self.probe(primary);
                self.router.refresh_in_background();
                (standby, Some(primary))
            }
            (Some(primary), standby) => (primary, standby.as_ref()),
            (None, Some(standby)) => {
                self.router.refresh_in_background();
                (standby, None)
            }
            (None, None) => return Err(CallError::Unreachable("no node holds the task".into())),
        };
        // What follows a delay is boxed, to keep the future of the usual case small.
        let late = self.client.env.sleep(self.client.config.hedge_after / 2);
        let seen = first.replies();
        let waited = AtomicU32::new(0);
        let late = late.then(|()| Box::pin(self.stand_in(&route, first, seen, second, &waited)));
        let error = tokio::select! {
            biased;
            reply = self.ask(&route, first) => match reply {
                Ok(reply) => {
                    if let factor @ 1.. = waited.load(Relaxed) {
                        first.trust.lock().vindicate(factor, self.client.env.now());
                    }
                    return Ok(reply);
                }
                Err(error) => error,
            },
            reply = late => return reply,
        };
        let curable = !is_final(&error) || reason(&error) == Some(Reason::Corrupt);
        let Some(second) = second.filter(|second| curable && !second.is_suspect()) else {
            return Err(error);
        };
        self.router.refresh_in_background();
        self.client.metrics.hedged_reads.add(1);
        let reply = Box::pin(async {
            tokio::select! {
                biased;
                reply = self.ask(&route, second) => reply,
                _ = self.overdue(second, second.replies(), self.trust(second)) => Err(CallError::TimedOut),
            }
        });
        reply.await.map_err(|other| if is_final(&other) { other } else { error })
    }

    async fn ask(&self, route: &Route, node: &Arc<Node>) -> Result<reply::Body, CallError> {
        let body = request::Body::Read((self.request)());
        let reply = self.router.nodes.call(node, self.lane, body, self.limit).await;
        let is_primary = route.primary.as_ref().is_some_and(|primary| Arc::ptr_eq(primary, node));
        reply.map_err(|error| match reason(&error) {
            // Only the primary's word on the store's fate, or the token's, is final.
            Some(Reason::UnknownStore | Reason::Corrupt | Reason::Denied) if !is_primary => {
                CallError::Refused(Refusal::new(Reason::Unavailable, error.to_string()).into())
            }
            _ => error,
        })
    }

    /// Runs beside a request that `first` is late with. Completes with an answer from `second`, or
    /// when the task has moved. If it passes `first` over for its silence, it sets `waited` to the
    /// trust that `first` had.
    async fn stand_in(
        &self,
        route: &Route,
        first: &Arc<Node>,
        seen: u64,
        second: Option<&Arc<Node>>,
        waited: &AtomicU32,
    ) -> Result<reply::Body, CallError> {
        let hedge = async {
            let second = second?;
            let trust = self.trust(first);
            let turn = async {
                let place = self.overdue(first, seen, trust).await;
                waited.store(if place.is_none() { trust } else { 0 }, Relaxed);
                place
            };
            let place = tokio::select! {
                biased;
                place = turn => place,
                () = self.primary_is_back(route, second) => None,
            };
            self.client.metrics.hedged_reads.add(1);
            let env = &self.client.env;
            let mut slow = SlowHedge { env, began: env.now(), place };
            self.ask(route, second).await.ok().inspect(|_| slow.place = None)
        };
        tokio::select! {
            biased;
            Some(reply) = hedge => Ok(reply),
            () = self.router.moved(route.primary.as_ref(), DOUBT_AFTER) => Err(CallError::TimedOut),
        }
    }

    fn trust(&self, node: &Node) -> u32 {
        node.trust.lock().factor(self.client.env.now())
    }

    /// Completes if `second` is the primary, and is no longer suspect. The standby may be a new one
    /// that is still cold, so a read that it is late with does not wait for it.
    async fn primary_is_back(&self, route: &Route, second: &Arc<Node>) {
        if !route.primary.as_ref().is_some_and(|primary| Arc::ptr_eq(primary, second)) {
            return std::future::pending().await;
        }
        while second.is_suspect() {
            self.client.env.sleep(self.client.config.hedge_after / 2).await;
        }
    }

    /// Completes once it is time to turn from `node`, whose count of replies stood at `seen` when
    /// it was asked. Gives a place if the node is alive and merely slow.
    async fn overdue(
        &self,
        node: &Arc<Node>,
        mut seen: u64,
        trust: u32,
    ) -> Option<OwnedSemaphorePermit> {
        let (env, hedge_after) = (&self.client.env, self.client.config.hedge_after);
        let mut rounds = 0;
        loop {
            if node.replies() == seen {
                self.probe(node);
                env.sleep(hedge_after.saturating_mul(trust) - hedge_after / 2).await;
                if node.replies() == seen {
                    node.suspect();
                    return None;
                }
            }
            rounds += 1;
            if rounds > SLOW_ROUNDS
                && let Ok(place) = self.client.slow_hedges.clone().try_acquire_owned()
            {
                return Some(place);
            }
            seen = node.replies();
            env.sleep(hedge_after.saturating_mul(rounds.min(4))).await;
        }
    }

    /// Asks `node` something that it answers from memory, unless that is under way.
    fn probe(&self, node: &Arc<Node>) {
        if node.probed.swap(true, Relaxed) {
            return;
        }
        let (router, node) = (self.router.clone(), node.clone());
        self.client.env.detach(async move {
            match router.nodes.ask(&node, &router.task).await {
                Ok(route) => _ = router.learn(&route),
                Err(_) => router.env().sleep(PROBE_PAUSE).await,
            }
            node.probed.store(false, Relaxed);
        });
    }
}
