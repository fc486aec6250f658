//! Detects the faults that an operator injects by hand, on a cluster that the run did not start.

use std::collections::BTreeSet;

use futures::future::{join_all, select_all};
use tidemark_client::Client;
use tidemark_protocol::wire::NodeStatus;
use tokio::time::{Instant, sleep, timeout};

use crate::constants::{NODE_PROBE_EVERY, NODE_SILENCE};

pub(crate) struct NodeWatcher {
    pub client: Client,
    /// Those that no event has ended.
    pub nodes: Vec<String>,
}

impl NodeWatcher {
    /// Waits until a node falls silent. Gives it, and when it last answered.
    pub async fn silence(&self) -> (String, Instant) {
        let watch = async |node: &String| (node.clone(), self.last_answer(node).await);
        select_all(self.nodes.iter().map(|node| Box::pin(watch(node)))).await.0
    }

    /// Waits until all of `nodes` are silent. Gives when the first of them fell silent.
    pub async fn silence_of_all(&self, nodes: &[String]) -> Option<Instant> {
        join_all(nodes.iter().map(|node| self.last_answer(node))).await.into_iter().min()
    }

    async fn last_answer(&self, node: &str) -> Instant {
        let mut answered = Instant::now();
        while answered.elapsed() < NODE_SILENCE {
            if self.status(node).await.is_some() {
                answered = Instant::now();
            }
            sleep(NODE_PROBE_EVERY).await;
        }
        answered
    }

    /// Waits until one of `nodes` answers, and gives that moment.
    pub async fn first_answer(&self, nodes: &[String]) -> Instant {
        select_all(nodes.iter().map(|node| Box::pin(self.answer(node)))).await;
        Instant::now()
    }

    pub async fn nodes_in(&self, zone: &str) -> Vec<String> {
        let statuses = join_all(self.nodes.iter().map(|node| self.status(node))).await;
        let nodes = self.nodes.iter().zip(statuses);
        nodes.filter_map(|(node, status)| (status?.zone == zone).then(|| node.clone())).collect()
    }

    /// Waits until the node answers.
    pub async fn answer(&self, node: &str) -> NodeStatus {
        loop {
            if let Some(status) = self.status(node).await {
                return status;
            }
            sleep(NODE_PROBE_EVERY).await;
        }
    }

    /// Waits until the cluster has this many members besides those `known`, and gives them.
    pub async fn arrivals(&self, known: &[String], count: usize) -> Vec<String> {
        let mut new = BTreeSet::new();
        while new.len() < count {
            let statuses = join_all(self.nodes.iter().map(|node| self.status(node))).await;
            let members = statuses.into_iter().flatten().flat_map(|status| status.members);
            new.extend(members.filter(|member| !known.contains(member)));
            sleep(NODE_PROBE_EVERY).await;
        }
        new.into_iter().collect()
    }

    /// Waits until every node has joined under a new member id. Gives when the first of them last
    /// served under its old one.
    pub async fn restarts(&self) -> Option<Instant> {
        let watch = async |node: &String| {
            let mut served = Instant::now();
            let before = self.status(node).await.map(|status| status.member);
            loop {
                let status = self.answer(node).await;
                match Some(status.member) == before {
                    true if !status.draining => served = Instant::now(),
                    false if status.lease_running => return served,
                    _ => {}
                }
                sleep(NODE_PROBE_EVERY).await;
            }
        };
        join_all(self.nodes.iter().map(watch)).await.into_iter().min()
    }

    async fn status(&self, node: &str) -> Option<NodeStatus> {
        timeout(NODE_SILENCE, self.client.status(node)).await.ok()?.ok()
    }
}
