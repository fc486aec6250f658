//! Which node an owner's read goes to. Any replica at or above the floor will do, so the standby
//! answers for a primary that is dead or stalled.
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
use crate::constants::{
    LONGEST_LOST_HEDGE, LOST_HEDGE_RATIO, PROBE_PAUSE, RELOCATE_AFTER, SLOW_ROUNDS,
};
use crate::error::{is_final, reason};
use crate::route::{Node, Route, Router};

/// A permit for one of the [`MAX_SLOW_HEDGES`].
struct SlowHedge<'a> {
    env: &'a Env,
    began: Instant,
    /// `None` once the hedge has brought the answer.
    permit: Option<OwnedSemaphorePermit>,
}

impl Drop for SlowHedge<'_> {
    fn drop(&mut self) {
        let Some(permit) = self.permit.take() else { return };
        let rest = ((self.env.now() - self.began) * LOST_HEDGE_RATIO).min(LONGEST_LOST_HEDGE);
        self.env.detach(self.env.sleep(rest).map(|()| drop(permit)));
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
            (None, None) => return Err(CallError::Unreachable("the task has no primary".into())),
        };
        // What follows a delay is boxed, to keep the future of the usual case small.
        let late = self.client.env.sleep(self.client.config.hedge_after / 2);
        let seen = first.replies();
        let waited = AtomicU32::new(0);
        let late = late.then(|()| Box::pin(self.hedge(&route, first, seen, second, &waited)));
        let error = tokio::select! {
            biased;
            reply = self.ask(&route, first) => match reply {
                Ok(reply) => {
                    if let factor @ 1.. = waited.load(Relaxed) {
                        first.hedge_delay.lock().double(factor, self.client.env.now());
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
                _ = self.overdue(second, second.replies(), self.delay_factor(second)) => Err(CallError::TimedOut),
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
    /// delay factor that `first` had.
    async fn hedge(
        &self,
        route: &Route,
        first: &Arc<Node>,
        seen: u64,
        second: Option<&Arc<Node>>,
        waited: &AtomicU32,
    ) -> Result<reply::Body, CallError> {
        let ask_second = async {
            let second = second?;
            let factor = self.delay_factor(first);
            let turn = async {
                let permit = self.overdue(first, seen, factor).await;
                waited.store(if permit.is_none() { factor } else { 0 }, Relaxed);
                permit
            };
            let permit = tokio::select! {
                biased;
                permit = turn => permit,
                () = self.primary_is_back(route, second) => None,
            };
            self.client.metrics.hedged_reads.add(1);
            let env = &self.client.env;
            let mut slow = SlowHedge { env, began: env.now(), permit };
            self.ask(route, second).await.ok().inspect(|_| slow.permit = None)
        };
        tokio::select! {
            biased;
            Some(reply) = ask_second => Ok(reply),
            () = self.router.moved(route.primary.as_ref(), RELOCATE_AFTER) => Err(CallError::TimedOut),
        }
    }

    fn delay_factor(&self, node: &Node) -> u32 {
        node.hedge_delay.lock().factor(self.client.env.now())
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
    /// it was asked. Gives a permit if the node is alive and merely slow.
    async fn overdue(
        &self,
        node: &Arc<Node>,
        mut seen: u64,
        factor: u32,
    ) -> Option<OwnedSemaphorePermit> {
        let (env, hedge_after) = (&self.client.env, self.client.config.hedge_after);
        let mut rounds = 0;
        loop {
            if node.replies() == seen {
                self.probe(node);
                env.sleep(hedge_after.saturating_mul(factor) - hedge_after / 2).await;
                if node.replies() == seen {
                    node.suspect();
                    return None;
                }
            }
            rounds += 1;
            if rounds > SLOW_ROUNDS
                && let Ok(permit) = self.client.slow_hedges.clone().try_acquire_owned()
            {
                return Some(permit);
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
