//! The nodes that a client knows of, and which of them it suspects.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidemark_env::Env;
use tidemark_protocol::TaskId;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_rpc::{CallError, Lane, Network, Peers};

use super::trust::Trust;
use crate::metrics::Metric;

/// A node that has not said where a task lives by then is joined by the next one.
const LOCATE_STAGGER: Duration = Duration::from_millis(50);
pub(crate) const LOCATE_LIMIT: Duration = Duration::from_secs(2);
const MAX_MEMBERS: usize = 16;

pub(crate) struct Node {
    pub(crate) address: String,
    /// It was silent or unreachable, and has answered nothing since.
    suspect: AtomicBool,
    /// How many replies have come over the quick lane.
    replies: AtomicU64,
    /// A request is out only to see whether it answers.
    pub(crate) probed: AtomicBool,
    pub(crate) trust: Mutex<Trust>,
}

impl Node {
    pub(crate) fn is_suspect(&self) -> bool {
        self.suspect.load(Relaxed)
    }

    pub(crate) fn suspect(&self) {
        self.suspect.store(true, Relaxed);
    }

    pub(crate) fn replies(&self) -> u64 {
        self.replies.load(Relaxed)
    }
}

pub(crate) struct Nodes {
    pub(crate) env: Env,
    peers: Peers,
    seeds: Vec<String>,
    known: Mutex<Known>,
    pub(crate) requests: Metric,
}

#[derive(Default)]
struct Known {
    /// From the last reply that named any.
    members: Vec<Arc<Node>>,
    by_address: BTreeMap<String, Arc<Node>>,
}

impl Nodes {
    pub(crate) fn new(env: Env, network: Arc<dyn Network>, seeds: Vec<String>) -> Self {
        Self {
            peers: Peers::new(env.clone(), network),
            env,
            seeds,
            known: Mutex::default(),
            requests: Metric::default(),
        }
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
            suspect: AtomicBool::new(false),
            replies: AtomicU64::new(0),
            probed: AtomicBool::new(false),
            trust: Mutex::default(),
        });
        by_address.insert(address.into(), node.clone());
        node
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
        let reply = self.peers.call(&node.address, lane, body, limit).await;
        match reply {
            Ok(_) | Err(CallError::Refused(_)) if lane == Lane::Quick => {
                node.replies.fetch_add(1, Relaxed);
                node.suspect.store(false, Relaxed);
            }
            Err(CallError::Unreachable(_)) => node.suspect(),
            _ => {}
        }
        reply
    }

    /// Asks one node where `task` lives.
    pub(crate) async fn ask(&self, node: &Node, task: &TaskId) -> Result<wire::Route, CallError> {
        let locate = wire::Locate { job: task.job.as_str().into(), task: task.index };
        let reply =
            self.call(node, Lane::Quick, request::Body::Locate(locate), LOCATE_LIMIT).await?;
        let reply::Body::Route(route) = reply else {
            return Err(CallError::Unreachable(format!("{} is not a store node", node.address)));
        };
        if !route.members.is_empty() {
            let members = route.members.iter().take(MAX_MEMBERS);
            let members = members.map(|address| self.node(address)).collect();
            self.known.lock().members = members;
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
        let mut nodes = self.known.lock().members.clone();
        nodes.extend(self.seeds.iter().map(|address| self.node(address)));
        nodes.sort_by(|left, right| left.address.cmp(&right.address));
        nodes.dedup_by(|left, right| left.address == right.address);
        nodes.sort_by_cached_key(|node| {
            let is_doubted = doubted.is_some_and(|doubted| doubted.address == node.address);
            (node.is_suspect(), is_doubted, self.env.random())
        });
        let (mut unasked, mut asked) = (nodes.iter(), FuturesUnordered::new());
        let mut failure = CallError::Unreachable("no node's address is known".into());
        loop {
            asked.extend(unasked.next().map(|node| self.ask(node, task)));
            let wait = if unasked.len() == 0 { LOCATE_LIMIT } else { LOCATE_STAGGER };
            match self.env.timeout(wait, asked.next()).await {
                Ok(Some(Ok(route))) => return Ok(route),
                Ok(Some(Err(error))) => failure = error,
                Ok(None) => return Err(failure),
                Err(_) => {}
            }
        }
    }
}
