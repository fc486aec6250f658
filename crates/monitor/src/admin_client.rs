//! The client that operators' commands and the status page call nodes with.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_env::Env;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{Reason, Refusal};
use tidemark_rpc::{CallError, Lane, Network, Peers};

use crate::collect_reports::{cluster, members};
use crate::constants::OTHER_SEEDS_PATIENCE;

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

    /// A node that can speak for the bucket. Any other may be too old to read it, or have another. A seed
    /// that answers may be about to join, so it is waited for.
    pub(crate) async fn any_member(&self, job: &str) -> Result<MemberAddress<'_>, CallError> {
        let began = self.env.now();
        loop {
            match self.member_among_seeds(job).await {
                Err(CallError::Refused(it))
                    if it.reason() == Reason::Unavailable
                        && self.env.now() - began < self.timeout =>
                {
                    self.env.sleep(OTHER_SEEDS_PATIENCE).await;
                }
                found => return found,
            }
        }
    }

    async fn member_among_seeds(&self, job: &str) -> Result<MemberAddress<'_>, CallError> {
        let request = wire::Report { job: job.into(), ..wire::Report::default() };
        let ask = async |address| (address, self.report(0, address, request.clone()).await);
        let asked: FuturesUnordered<_> = self.seeds.iter().map(String::as_str).map(ask).collect();
        let mut failures = Vec::new();
        let mut members = asked.filter_map(|(address, report)| {
            let member = report.and_then(|report| MemberAddress::of(address, &report));
            ready(member.map_err(|error| failures.push(error)).ok())
        });
        let Some(first) = members.next().await else { return Err(most_telling(failures)) };
        let others = members.take_until(self.env.sleep(OTHER_SEEDS_PATIENCE));
        let others: Vec<_> = others.collect().await;
        match others.iter().find(|other| other.cluster != first.cluster) {
            None => Ok(first),
            Some(other) => {
                let (one, other) = (first.address, other.address);
                let why =
                    format!("{one} and {other} are of different clusters; name the nodes of one");
                Err(CallError::Refused(Refusal::new(Reason::Invalid, why).into()))
            }
        }
    }
}

/// A seed that has joined a cluster.
#[derive(Clone, Copy)]
pub(crate) struct MemberAddress<'a> {
    pub cluster: u64,
    pub address: &'a str,
}

impl<'a> MemberAddress<'a> {
    /// A node that is too old for the cluster's format takes the placement for lost, and its lease ends.
    fn of(address: &'a str, report: &wire::NodeReport) -> Result<Self, CallError> {
        let has_lease = report.status.as_ref().is_some_and(|status| status.lease_running);
        if has_lease && members(report).any(|member| *member == report.address) {
            return Ok(Self { cluster: cluster(report), address });
        }
        let why = format!("{address} is not a member of its cluster now; see `tidemark status`");
        Err(CallError::Refused(Refusal::new(Reason::Unavailable, why).into()))
    }
}

/// A refusal says more than a seed that is down.
pub(crate) fn most_telling(failures: impl IntoIterator<Item = CallError>) -> CallError {
    let telling = failures.into_iter().max_by_key(|it| matches!(it, CallError::Refused(_)));
    telling.unwrap_or_else(no_address)
}

pub(crate) fn no_address() -> CallError {
    CallError::Unreachable("no node's address is known".into())
}

pub(crate) fn not_a_node(address: &str) -> CallError {
    CallError::Unreachable(format!("{address} is not a store node"))
}
