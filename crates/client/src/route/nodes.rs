//! The nodes that a client knows of, which of them it suspects, and which cluster it uses.
//!
//! Every request names that cluster, since a node of another may come to listen at a known address.
//! The client changes clusters only on the word of a seed, and only if no member of its own answers
//! with a running lease.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tidemark_limits::TokenBucket;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{PartitionId, Reason, TaskId};
use tidemark_rpc::{CallError, Lane, Network, PackedRead, Peer, Peers, ReadCall, StoreHandle};
use tokio::sync::{Notify, watch};

use super::failure_detector::FailureDetector;
use super::liveness::Liveness;
use super::relay::Reach;
use crate::constants::{
    LOCATE_STAGGER, LOCATE_TIMEOUT, MAX_MEMBERS, PROBE_PAUSE, RELOCATE_AFTER, RELOCATES_OF_A_NODE,
};
use crate::error::reason;
use crate::metrics::Metric;

pub(crate) struct Node {
    pub(crate) address: String,
    pub(super) peer: Peer,
    pub(crate) liveness: Liveness,
    pub(super) reach: Reach,
    /// Its last route came with a lapsed lease.
    lapsed: AtomicBool,
    /// A request is out only to see whether it answers.
    probed: AtomicBool,
    /// Held by the one standing watch that asks whether it is well.
    pub(super) lookout: tokio::sync::Mutex<()>,
    /// The tasks that doubt it queue here, to ask whether it still is their primary or to try it again.
    doubts: tokio::sync::Mutex<TokenBucket>,
    /// The cluster and the newest placement in which another node has said that a task has left it.
    deserted: watch::Sender<(u64, u64)>,
    /// Notified when it carries out a request on the bulk lane.
    pub(super) served: Notify,
}

impl Node {
    /// A few are given at once. Those who wait behind the first have no timer.
    pub(super) async fn turn_to_ask(&self, env: &Env) {
        let (mut pace, cost) = (self.doubts.lock().await, RELOCATE_AFTER / RELOCATES_OF_A_NODE);
        while !pace.try_take(env.now(), cost, RELOCATE_AFTER) {
            env.sleep(pace.wait_for(env.now(), cost, RELOCATE_AFTER)).await;
        }
    }

    pub(super) fn note_deserted(&self, cluster: u64, version: u64) {
        self.deserted.send_if_modified(|known| {
            let is_news = known.0 != cluster || known.1 < version;
            is_news.then(|| *known = (cluster, version)).is_some()
        });
    }

    /// Completes once it has lost a task without saying so, by a placement of which `is_news` holds.
    pub(super) async fn deserted(&self, is_news: impl Fn(u64, u64) -> bool) {
        _ = self
            .deserted
            .subscribe()
            .wait_for(|&(cluster, version)| is_news(cluster, version))
            .await;
    }

    pub(crate) fn is_suspect(&self) -> bool {
        self.liveness.is_suspect()
    }
}

pub(crate) struct Nodes {
    pub(crate) env: Env,
    pub(crate) detector: FailureDetector,
    peers: Peers,
    seeds: Vec<String>,
    /// 0 until the first route has come.
    cluster: AtomicU64,
    /// The highest version that a route of that cluster has had.
    pub(super) newest_placement: watch::Sender<u64>,
    known: Mutex<Known>,
    pub(crate) requests: Metric,
}

#[derive(Default)]
struct Known {
    /// From the last reply that named any.
    members: Vec<Arc<Node>>,
    by_address: BTreeMap<String, Arc<Node>>,
    /// The task that was last located. A probe asks for it too, since the token allows that.
    located: Option<TaskId>,
    /// Since when no member has answered, while a node of another cluster answers at this address.
    stranded: Option<(Instant, String)>,
}

impl Nodes {
    pub(crate) fn new(env: Env, network: Arc<dyn Network>, seeds: Vec<String>) -> Self {
        Self {
            peers: Peers::new(env.clone(), network),
            env,
            detector: FailureDetector::default(),
            seeds,
            cluster: AtomicU64::new(0),
            newest_placement: watch::Sender::default(),
            known: Mutex::default(),
            requests: Metric::default(),
        }
    }

    pub(crate) fn cluster(&self) -> u64 {
        self.cluster.load(Relaxed)
    }

    /// Says why, if for `timeout` the only cluster in reach has been one that no seed vouches for.
    pub(crate) fn stranded_for(&self, timeout: Duration) -> Option<String> {
        let known = self.known.lock();
        let (since, address) = known.stranded.as_ref()?;
        (self.env.now() - *since >= timeout).then(|| stranded(address))
    }

    pub(crate) fn node(&self, address: &str) -> Arc<Node> {
        let by_address = &mut self.known.lock().by_address;
        if let Some(node) = by_address.get(address) {
            return node.clone();
        }
        by_address
            .retain(|address, node| Arc::strong_count(node) > 1 || self.seeds.contains(address));
        let node = Arc::new(Node {
            address: address.into(),
            peer: Peer::new(address),
            liveness: Liveness::default(),
            reach: Reach::default(),
            lapsed: AtomicBool::new(false),
            probed: AtomicBool::new(false),
            lookout: tokio::sync::Mutex::default(),
            doubts: tokio::sync::Mutex::default(),
            deserted: watch::Sender::default(),
            served: Notify::new(),
        });
        by_address.insert(address.into(), node.clone());
        node
    }

    pub(super) fn for_each(&self, visit: impl FnMut(&Arc<Node>)) {
        self.known.lock().by_address.values().for_each(visit);
    }

    /// Sends one request once, and notes whether the node is alive.
    pub(crate) async fn call(
        &self,
        node: &Node,
        lane: Lane,
        body: request::Body,
        limit: Duration,
    ) -> Result<reply::Body, CallError> {
        self.requests.add(1);
        let reply = self.peers.call_member(self.cluster(), &node.address, lane, body, limit).await;
        self.note_reply(node, lane, reply.as_ref().err());
        reply
    }

    pub(crate) fn handle(&self, partition: PartitionId) -> StoreHandle {
        self.peers.handle(partition)
    }

    /// Sends one packed read once. Give its outcome to [`Nodes::note_reply`].
    pub(crate) fn read<'a>(
        &self,
        node: &'a Node,
        lane: Lane,
        mut read: PackedRead<'_>,
        deadline: Instant,
    ) -> ReadCall<'a> {
        self.requests.add(1);
        read.header.cluster = self.cluster();
        self.peers.read(&node.peer, lane, read, deadline)
    }

    /// Notes what a reply, or the `error` in its place, says of the node's life.
    pub(crate) fn note_reply(&self, node: &Node, lane: Lane, error: Option<&CallError>) {
        match error {
            Some(error) if reason(error) == Some(Reason::WrongCluster) => {
                self.detector.set_suspect(node, true)
            }
            None | Some(CallError::Refused(_)) if lane == Lane::Quick => {
                node.liveness.note_reply();
                self.detector.set_suspect(node, false);
            }
            None => {
                self.known.lock().stranded = None;
                node.served.notify_waiters();
            }
            Some(CallError::Unreachable(_)) => self.detector.set_suspect(node, true),
            _ => {}
        }
    }

    /// Sends one request once to whichever node listens at `address`, of any cluster.
    pub(crate) async fn call_address(
        &self,
        address: &str,
        lane: Lane,
        body: request::Body,
        limit: Duration,
    ) -> Result<reply::Body, CallError> {
        self.requests.add(1);
        self.peers.call(address, lane, body, limit).await
    }

    /// Asks one node where `task` lives.
    pub(crate) async fn ask(&self, node: &Node, task: &TaskId) -> Result<wire::Route, CallError> {
        let reply = self.call(node, Lane::Quick, locate(task), LOCATE_TIMEOUT).await?;
        let route = route_in(reply, node)?;
        node.lapsed.store(route.lapsed, Relaxed);
        self.accept(0, node, route)
    }

    /// Asks `node` something that it answers from memory, unless that is under way.
    pub(crate) fn probe(self: &Arc<Self>, node: &Arc<Node>) {
        if node.probed.swap(true, Relaxed) {
            return;
        }
        let (nodes, node) = (self.clone(), node.clone());
        self.env.detach(async move {
            let task = nodes.known.lock().located.clone();
            if let Some(task) = task
                && nodes.ask(&node, &task).await.is_err()
            {
                nodes.env.sleep(PROBE_PAUSE).await;
            }
            node.probed.store(false, Relaxed);
        });
    }

    /// Takes the members from a route of the client's cluster. If that still is `replaces`, the
    /// route's takes its place.
    fn accept(
        &self,
        replaces: u64,
        node: &Node,
        route: wire::Route,
    ) -> Result<wire::Route, CallError> {
        let changed = self.cluster.compare_exchange(replaces, route.cluster, Relaxed, Relaxed);
        if changed.is_err_and(|own| ![own, 0].contains(&route.cluster)) {
            return Err(CallError::Unreachable(format!("{} is of another cluster", node.address)));
        }
        self.newest_placement.send_if_modified(|newest| {
            let is_news = route.version > *newest || changed.is_ok_and(|old| old != route.cluster);
            is_news.then(|| *newest = route.version).is_some()
        });
        let members = route.members.iter().take(MAX_MEMBERS);
        let members: Vec<_> = members.map(|address| self.node(address)).collect();
        let mut known = self.known.lock();
        known.stranded = None;
        if !members.is_empty() {
            known.members = members;
        }
        Ok(route)
    }

    /// Asks one node after another where `task` lives, without waiting long for any. `doubted` is
    /// asked last: a node that has lost a task may be the last to know.
    pub(crate) async fn locate(
        &self,
        task: &TaskId,
        doubted: Option<&Node>,
    ) -> Result<wire::Route, CallError> {
        self.known.lock().located = Some(task.clone());
        let (cluster, nodes) = (self.cluster(), self.in_order(doubted));
        let (mut unasked, mut asked) = (nodes.iter(), FuturesUnordered::new());
        let ask = |node| self.ask(node, task).map(move |answer| (node, answer));
        let (mut lapsed, mut foreign) = (None, Vec::<&Node>::new());
        let mut failure = CallError::Unreachable("no node's address is known".into());
        loop {
            asked.extend(unasked.next().map(|node| ask(node)));
            let wait = if unasked.len() == 0 { LOCATE_TIMEOUT } else { LOCATE_STAGGER };
            match self.env.timeout(wait, asked.next()).await {
                Ok(Some((_, Ok(route))))
                    if route.lapsed && foreign.iter().any(|it| self.is_seed(it)) =>
                {
                    lapsed = Some(route)
                }
                Ok(Some((_, Ok(route)))) => return Ok(route),
                Ok(Some((node, Err(error)))) => {
                    foreign.extend((reason(&error) == Some(Reason::WrongCluster)).then_some(node));
                    failure = error;
                }
                Ok(None) => break,
                Err(_) => {}
            }
        }
        for seed in foreign.iter().filter(|node| self.is_seed(node)) {
            if let Some(route) = self.change_cluster(cluster, seed, task).await {
                return Ok(route);
            }
        }
        lapsed.ok_or_else(|| self.note_failure(failure, &foreign))
    }

    fn in_order(&self, doubted: Option<&Node>) -> Vec<Arc<Node>> {
        let mut nodes = self.known.lock().members.clone();
        nodes.extend(self.seeds.iter().map(|address| self.node(address)));
        nodes.sort_by(|left, right| left.address.cmp(&right.address));
        nodes.dedup_by(|left, right| left.address == right.address);
        nodes.sort_by_cached_key(|node| {
            let is_doubted = doubted.is_some_and(|doubted| doubted.address == node.address);
            (node.is_suspect() || node.lapsed.load(Relaxed), is_doubted, self.env.random())
        });
        nodes
    }

    fn is_seed(&self, node: &Node) -> bool {
        self.seeds.contains(&node.address)
    }

    /// Leaves cluster `old` for that of `seed`, if the seed's lease runs.
    async fn change_cluster(&self, old: u64, seed: &Node, task: &TaskId) -> Option<wire::Route> {
        let reply =
            self.call_address(&seed.address, Lane::Quick, locate(task), LOCATE_TIMEOUT).await;
        let route = route_in(reply.ok()?, seed).ok().filter(|route| !route.lapsed)?;
        if self.cluster() == old {
            tracing::warn!(seed = seed.address, "the cluster was replaced; following this seed");
        }
        let route = self.accept(old, seed, route).ok()?;
        // Members of the new cluster were suspected for refusing the old one's requests.
        self.known.lock().members.iter().for_each(|node| self.detector.set_suspect(node, false));
        Some(route)
    }

    /// The error of a search that found no route, and these nodes of other clusters.
    fn note_failure(&self, failure: CallError, foreign: &[&Node]) -> CallError {
        let stranger = foreign.first().filter(|_| !foreign.iter().any(|node| self.is_seed(node)));
        let mut known = self.known.lock();
        let since = known.stranded.take().map_or_else(|| self.env.now(), |(since, _)| since);
        known.stranded = stranger.map(|node| (since, node.address.clone()));
        stranger.map_or(failure, |node| CallError::Unreachable(stranded(&node.address)))
    }
}

pub(super) fn locate(task: &TaskId) -> request::Body {
    request::Body::Locate(wire::Locate { job: task.job.as_str().into(), task: task.index })
}

fn route_in(reply: reply::Body, node: &Node) -> Result<wire::Route, CallError> {
    match reply {
        reply::Body::Route(route) => Ok(route),
        _ => Err(CallError::Unreachable(format!("{} is not a store node", node.address))),
    }
}

fn stranded(address: &str) -> String {
    format!(
        "none of the configured nodes answers, and the node at {address} belongs to another \
         cluster now; to use that cluster, configure the address of one of its nodes"
    )
}
