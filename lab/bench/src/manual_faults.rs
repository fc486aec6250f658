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
        let watch = async |node: &String| {
            let mut answered = Instant::now();
            while answered.elapsed() < NODE_SILENCE {
                if self.status(node).await.is_some() {
                    answered = Instant::now();
                }
                sleep(NODE_PROBE_EVERY).await;
            }
            (node.clone(), answered)
        };
        select_all(self.nodes.iter().map(|node| Box::pin(watch(node)))).await.0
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

    /// Waits until every node has joined under a new member id.
    pub async fn restarts(&self) {
        let watch = async |node: &String| {
            let before = self.status(node).await.map(|status| status.member);
            loop {
                let status = self.answer(node).await;
                if status.lease_running && Some(status.member) != before {
                    return;
                }
                sleep(NODE_PROBE_EVERY).await;
            }
        };
        join_all(self.nodes.iter().map(watch)).await;
    }

    async fn status(&self, node: &str) -> Option<NodeStatus> {
        timeout(NODE_SILENCE, self.client.status(node)).await.ok()?.ok()
    }
}
