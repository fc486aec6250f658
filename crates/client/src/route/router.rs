//! Finds one task's primary, and follows it when it moves.

use std::sync::Arc;

use std::time::Duration;

use futures::future::{OptionFuture, ready};
use parking_lot::Mutex;
use tidemark_env::{Backoff, Env, Instant};
use tidemark_limits::SingleFlight;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{Reason, TaskId, Waits};
use tidemark_rpc::{CallError, Lane};

use super::nodes::{Node, Nodes};
use super::wait_clock::WaitClock;
use super::{AdaptiveTimeout, ReadReporter, ReadTimes, Side};
use crate::constants::{READ_ATTEMPT_TIMEOUT, RELOCATE_AFTER, RETRIES, WATCH_WAIT};
use crate::error::{is_final, reason};

#[derive(Default)]
pub(crate) struct Route {
    pub(crate) primary: Option<Arc<Node>>,
    pub(crate) standby: Option<Arc<Node>>,
    /// By lane. They last for as long as the two nodes keep their roles.
    pub(crate) read_times: Arc<[ReadTimes; 2]>,
    cluster: u64,
    version: u64,
}

impl Route {
    pub(crate) fn is_primary(&self, node: &Arc<Node>) -> bool {
        self.primary.as_ref().is_some_and(|primary| Arc::ptr_eq(primary, node))
    }

    pub(crate) fn side(&self, node: &Arc<Node>) -> Side {
        if self.is_primary(node) { Side::Primary } else { Side::Standby }
    }
}

/// What a call does while a node refuses it as busy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IfBusy {
    /// Its timeout starts again with each refusal, so back-pressure blocks a task and never fails it.
    Wait,
    TimeOut,
}

/// What a request does after its backoff, while many others doubt the same primary.
pub(crate) enum Retry {
    /// A caller waits, or the standby may answer.
    AtOnce,
    /// Only when its turn has come, or that node has served another. Unless the task has left the primary of
    /// this route, by which it was sent.
    InTurn(Arc<Route>),
}

pub(crate) struct Router {
    pub(crate) task: TaskId,
    pub(crate) nodes: Arc<Nodes>,
    /// For an attempt at a read, by lane. They outlast an owner that a slow read has failed.
    pub(crate) read_timeouts: [AdaptiveTimeout; 2],
    pub(crate) read_reporter: Arc<ReadReporter>,
    pub(super) wait_clock: Mutex<WaitClock>,
    route: Mutex<Arc<Route>>,
    locating: SingleFlight<Result<(), CallError>>,
    next_background_refresh: Mutex<Instant>,
}

/// How long a primary may keep the request before it answers.
pub(crate) fn expected_wait(body: &request::Body) -> Duration {
    match body {
        request::Body::Watch(watch) => Duration::from_millis(watch.wait_ms.into()),
        _ => Duration::ZERO,
    }
}

impl Router {
    pub(crate) fn new(nodes: Arc<Nodes>, task: TaskId, read_reporter: Arc<ReadReporter>) -> Self {
        Self {
            task,
            nodes,
            read_timeouts: [READ_ATTEMPT_TIMEOUT; 2].map(AdaptiveTimeout::new),
            read_reporter,
            wait_clock: Mutex::default(),
            route: Mutex::default(),
            locating: SingleFlight::default(),
            next_background_refresh: Mutex::default(),
        }
    }

    pub(crate) fn env(&self) -> &Env {
        &self.nodes.env
    }

    pub(crate) fn waits(&self) -> Waits {
        self.wait_clock.lock().total()
    }

    pub(crate) fn route(&self) -> Arc<Route> {
        self.route.lock().clone()
    }

    /// Believes `route` if it is newer, and says whether it was. Versions of two clusters cannot be
    /// compared: any route of the client's cluster is newer than one of another.
    pub(crate) fn learn(&self, route: &wire::Route) -> bool {
        let node = |address: &str| (!address.is_empty()).then(|| self.nodes.node(address));
        let mut known = self.route.lock();
        let cluster = self.nodes.cluster();
        if route.version == 0 || ![cluster, 0].contains(&route.cluster) {
            return false;
        }
        let newer = known.cluster != cluster || route.version > known.version;
        if newer || (route.version == known.version && known.primary.is_none()) {
            let (primary, standby) = (node(&route.primary), node(&route.standby));
            let is_same = |new: &Option<Arc<Node>>, old: &Option<Arc<Node>>| {
                new.as_ref().map(Arc::as_ptr) == old.as_ref().map(Arc::as_ptr)
            };
            let are_same = is_same(&primary, &known.primary) && is_same(&standby, &known.standby);
            let read_times = if are_same { known.read_times.clone() } else { Arc::default() };
            *known =
                Arc::new(Route { primary, standby, read_times, cluster, version: route.version });
        }
        newer
    }

    /// The search runs apart from its callers, since the first may not be polled while others wait.
    pub(super) async fn refresh(self: &Arc<Self>) -> Result<(), CallError> {
        let router = self.clone();
        let locate = async move {
            let primary = router.route().primary.clone();
            let route = Box::pin(router.nodes.locate(&router.task, primary.as_deref())).await;
            route.map(|route| {
                router.learn(&route);
                let known = router.route();
                let left = primary.filter(|primary| !known.is_primary(primary));
                left.inspect(|primary| primary.note_deserted(known.cluster, known.version));
            })
        };
        self.locating.spawn(self.env(), locate).await.unwrap_or(Err(CallError::TimedOut))
    }

    /// Locates the task again without holding up the caller, unless that was done a moment ago.
    pub(crate) fn refresh_in_background(self: &Arc<Self>) {
        let (now, mut next) = (self.env().now(), self.next_background_refresh.lock());
        if now >= *next {
            *next = now + RELOCATE_AFTER;
            let router = self.clone();
            self.env().detach(async move { _ = router.refresh().await });
        }
    }

    /// A node has answered under placement `version`.
    pub(crate) fn note_version(self: &Arc<Self>, version: u64) {
        if self.is_behind(version) {
            self.refresh_in_background();
        }
    }

    /// Whether the task's route is from before that placement of the client's cluster.
    pub(super) fn is_behind(&self, version: u64) -> bool {
        let known = self.route.lock();
        known.cluster != self.nodes.cluster() || known.version < version
    }

    /// Completes once another task has found that it has left `primary`, by a placement that is newer than this one's.
    pub(super) async fn deserted(&self, primary: &Node) {
        primary
            .deserted(|cluster, version| cluster == self.nodes.cluster() && self.is_behind(version))
            .await;
    }

    /// Waits until it is worth asking about `primary`. Its tasks take turns at that, until one of them has news for all.
    async fn until_turn(&self, primary: &Node) {
        let mut way = primary.reach.is_cut_off.subscribe();
        tokio::select! {
            biased;
            () = self.deserted(primary) => {}
            () = primary.turn_to_ask(self.env()) => {}
            _ = way.changed() => {}
        }
    }

    /// Completes once the task's primary is no longer `primary`, looking from `quiet` on.
    pub(crate) async fn moved(self: &Arc<Self>, primary: Option<&Arc<Node>>, quiet: Duration) {
        self.env().sleep(quiet).await;
        self.locate_until(primary, || false).await;
    }

    /// Locates the task again and again, until it has left `primary` or the caller `is_done` for another reason.
    async fn locate_until(
        self: &Arc<Self>,
        primary: Option<&Arc<Node>>,
        is_done: impl Fn() -> bool,
    ) {
        let (env, mut newest) = (self.env(), self.nodes.newest_placement.subscribe());
        let has_moved =
            || self.route().primary.as_ref().map(Arc::as_ptr) != primary.map(Arc::as_ptr);
        while !has_moved() && !is_done() {
            OptionFuture::from(primary.map(|primary| self.until_turn(primary))).await;
            if is_done() {
                return;
            }
            _ = self.refresh().await;
            if !has_moved() {
                _ = env.timeout(env.jitter(RELOCATE_AFTER), newest.changed()).await;
            }
        }
    }

    /// The primary, located first if none is known.
    pub(crate) async fn primary(self: &Arc<Self>, limit: Duration) -> Result<Arc<Node>, CallError> {
        if let Some(primary) = self.route().primary.clone() {
            return Ok(primary);
        }
        self.env().timeout(limit, self.refresh()).await.map_err(|_| CallError::TimedOut)??;
        let unplaced = || CallError::Unreachable(format!("task {} has no primary yet", self.task));
        self.route().primary.clone().ok_or_else(unplaced)
    }

    /// Starts to find out whether the primary can be reached only through the standby.
    fn check_reach(&self) {
        if let Route { primary: Some(primary), standby: Some(standby), .. } = &*self.route() {
            self.nodes.check_reach(&self.task, [primary, standby]);
        }
    }

    /// The standby, if requests for `primary` must go through it.
    pub(crate) fn relay_to(&self, primary: &Arc<Node>) -> Option<Arc<Node>> {
        let route = primary.reach.is_cut_off().then(|| self.route())?;
        self.check_reach();
        route.standby.clone().filter(|_| route.is_primary(primary))
    }

    /// Sends one request to `primary`, once. Gives up `limit` after the answer was due, or sooner if the
    /// task moves or the way to it changes.
    pub(crate) async fn call(
        self: &Arc<Self>,
        primary: &Arc<Node>,
        lane: Lane,
        body: request::Body,
        limit: Duration,
    ) -> Result<reply::Body, CallError> {
        let expected_wait = expected_wait(&body);
        let (limit, relay) = (expected_wait + limit, self.relay_to(primary));
        let send = async {
            let Some(standby) = &relay else {
                return self.nodes.call(primary, lane, body, limit).await;
            };
            // Boxed, to keep the future of the usual case small.
            match wire::Relay::of(body) {
                Ok(relay) => Box::pin(self.nodes.relay(standby, lane, relay, limit)).await,
                Err(body) => {
                    let is_for_any =
                        matches!(*body, request::Body::Peek(_) | request::Body::List(_));
                    let node = if is_for_any { standby } else { primary };
                    Box::pin(self.nodes.call(node, lane, *body, limit)).await
                }
            }
        };
        let is_rerouted = || {
            self.check_reach();
            self.relay_to(primary).as_ref().map(Arc::as_ptr) != relay.as_ref().map(Arc::as_ptr)
        };
        let in_doubt = || Box::pin(self.locate_until(Some(primary), is_rerouted));
        let give_up = async {
            if expected_wait > WATCH_WAIT {
                return Box::pin(self.look_out(primary, async { in_doubt().await })).await;
            }
            self.env().sleep(expected_wait + RELOCATE_AFTER).await;
            in_doubt().await;
        };
        tokio::select! {
            biased;
            reply = send => reply,
            () = give_up => Err(CallError::TimedOut),
        }
    }

    /// Gets ready for another try after `error`: finds the primary if it may have moved, and waits.
    pub(crate) async fn recover(
        self: &Arc<Self>,
        error: &CallError,
        backoff: &mut Backoff,
        retry: Retry,
    ) {
        let may_have_moved = match error {
            CallError::Refused(refusal) if refusal.reason() == Reason::NotPrimary => {
                if refusal.route.as_ref().is_some_and(|route| self.learn(route)) {
                    return;
                }
                true
            }
            CallError::Refused(refusal) => {
                // The standby may have sent a read back to a primary that only this client cannot reach.
                if self.route().primary.as_ref().is_some_and(|primary| primary.is_suspect()) {
                    self.check_reach();
                }
                matches!(
                    refusal.reason(),
                    Reason::Unavailable | Reason::Behind | Reason::WrongCluster
                )
            }
            CallError::Unreachable(_) | CallError::TimedOut => {
                self.check_reach();
                true
            }
        };
        backoff.wait(self.env()).await;
        let primary = self.route().primary.clone();
        let must_ask = match primary {
            _ if !may_have_moved => false,
            Some(primary) if matches!(&retry, Retry::InTurn(sent) if !sent.is_primary(&primary)) => {
                false
            }
            Some(primary) => tokio::select! {
                biased;
                () = self.until_turn(&primary) => true,
                () = primary.served.notified() => false,
                () = ready(()), if matches!(retry, Retry::AtOnce) => false,
            },
            None => true,
        };
        if must_ask {
            _ = self.refresh().await;
        }
    }

    /// Repeats `attempt`, which is told the time left, until it succeeds, is refused for good, or
    /// `timeout` runs out.
    pub(crate) async fn persist<T, F: Future<Output = Result<T, CallError>>>(
        self: &Arc<Self>,
        timeout: Duration,
        if_busy: IfBusy,
        attempt: impl FnMut(Duration) -> F,
    ) -> Result<T, CallError> {
        self.persist_since(self.env().now(), timeout, if_busy, attempt).await
    }

    /// The same, for a first attempt that `began` earlier.
    pub(crate) async fn persist_since<T, F: Future<Output = Result<T, CallError>>>(
        self: &Arc<Self>,
        began: Instant,
        timeout: Duration,
        if_busy: IfBusy,
        mut attempt: impl FnMut(Duration) -> F,
    ) -> Result<T, CallError> {
        let mut deadline = began + timeout;
        let (mut backoff, mut left) = (RETRIES, timeout);
        loop {
            let error = match attempt(left).await {
                Err(error) if !is_final(&error) => error,
                outcome => return outcome,
            };
            let recovery = self.recover(&error, &mut backoff, Retry::AtOnce);
            // Boxed, to keep the future of the usual case small.
            _ = self.env().timeout(deadline - self.env().now(), Box::pin(recovery)).await;
            if if_busy == IfBusy::Wait && reason(&error) == Some(Reason::Busy) {
                deadline = self.env().now() + timeout;
            }
            left = deadline - self.env().now();
            if left.is_zero() {
                return Err(self
                    .nodes
                    .stranded_for(Duration::ZERO)
                    .map_or(error, CallError::Unreachable));
            }
        }
    }

    /// Sends a request to the primary until it is answered, is refused for good, or `timeout` runs out.
    pub(crate) async fn request(
        self: &Arc<Self>,
        body: request::Body,
        timeout: Duration,
        if_busy: IfBusy,
    ) -> Result<reply::Body, CallError> {
        self.persist(timeout, if_busy, |left| {
            let body = body.clone();
            async move { self.call(&self.primary(left).await?, Lane::Bulk, body, left).await }
        })
        .await
    }
}
