//! The client that operators' commands and the status page call nodes with.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use tidemark_env::Env;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_rpc::{CallError, Lane, Network, Peers};

/// Asks a cluster about itself.
pub struct AdminClient {
    pub(crate) env: Env,
    pub(crate) seeds: Vec<String>,
    peers: Peers,
    /// How long a node has for its report.
    pub(crate) timeout: Duration,
}

impl AdminClient {
    /// `seeds` are the addresses of any nodes. One that takes longer than `timeout` to report
    /// counts as silent.
    pub fn new(env: Env, network: Arc<dyn Network>, seeds: Vec<String>, timeout: Duration) -> Self {
        Self { peers: Peers::new(env.clone(), network), env, seeds, timeout }
    }

    /// Unless `cluster` is 0, only a node of that cluster answers.
    pub(crate) async fn call(
        &self,
        cluster: u64,
        address: &str,
        body: request::Body,
        beyond_timeout: Duration,
    ) -> Result<reply::Body, CallError> {
        let limit = self.timeout + beyond_timeout;
        self.peers.call_member(cluster, address, Lane::Bulk, body, limit).await
    }

    pub(crate) async fn report(
        &self,
        cluster: u64,
        address: &str,
        request: wire::Report,
    ) -> Result<wire::NodeReport, CallError> {
        match self.call(cluster, address, request::Body::Report(request), Duration::ZERO).await? {
            reply::Body::Report(report) => Ok(*report),
            _ => Err(not_a_node(address)),
        }
    }

    /// The first of the seeds to answer.
    pub(crate) async fn any_node(&self, job: &str) -> Result<&str, CallError> {
        if self.seeds.is_empty() {
            return Err(no_address());
        }
        let request = wire::Report { job: job.into(), ..wire::Report::default() };
        let asked = self.seeds.iter().map(|seed| {
            let report = self.report(0, seed, request.clone());
            Box::pin(async move { report.await.map(|_| seed.as_str()) })
        });
        select_ok(asked).await.map(|(seed, _)| seed)
    }
}

pub(crate) fn no_address() -> CallError {
    CallError::Unreachable("no node's address is known".into())
}

pub(crate) fn not_a_node(address: &str) -> CallError {
    CallError::Unreachable(format!("{address} is not a store node"))
}
