//! The state that the nemesis, the faults and the observer share.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tidemark_checker::{Entry, Event, Micros, NodeCall, Observation, Promise};
use tidemark_client::{Client, PartitionId};
use tidemark_harness::Process;
use tidemark_log::LogClient;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_rpc::{CallError, Lane, Peers};
use tidemark_s3::Control;
use tokio::sync::mpsc;

use crate::Options;
use crate::clock::{Clock, eventually};
use crate::constants::{CALL_TIMEOUT, MAX_RUNS};
use crate::local_cluster::LocalCluster;
use crate::row_encoding::{self, STORES};
use crate::target_locks::TargetLocks;
use crate::worker_pool::WorkerPool;

pub(crate) struct RunContext {
    pub options: Options,
    pub clock: Clock,
    pub pool: WorkerPool,
    /// The cluster, unless it was started by hand.
    pub cluster: Option<LocalCluster>,
    pub storage: Option<Control>,
    pub client: Client,
    pub peers: Peers,
    pub log: LogClient,
    pub locks: TargetLocks,
    pub coverage: Mutex<Coverage>,
    /// The stores of other jobs that were dropped for good.
    pub dropped: Mutex<Vec<PartitionId>>,
    /// For each task and store that was dropped, when it was seen to exist again.
    pub gone_until: Mutex<BTreeMap<(u32, usize), Micros>>,
    pub record: mpsc::Sender<Vec<Entry>>,
}

#[derive(Clone, Default)]
pub(crate) struct Coverage {
    pub faults: BTreeMap<&'static str, u64>,
    pub reached: BTreeMap<&'static str, u64>,
}

impl RunContext {
    pub fn cluster(&self) -> Result<&LocalCluster> {
        self.cluster.as_ref().context("the cluster was started by hand")
    }

    pub fn partition(&self, task: u32, store: usize) -> PartitionId {
        row_encoding::partition(&self.options.job, task, store)
    }

    /// Each task with each of its stores.
    pub fn partitions(&self) -> impl Iterator<Item = (u32, usize)> + use<> {
        (0..self.options.tasks).flat_map(|task| (0..STORES.len()).map(move |store| (task, store)))
    }

    pub async fn record(&self, events: impl IntoIterator<Item = Event>) {
        let at = self.clock.now();
        let entries = events.into_iter().map(|event| Entry { at, event }).collect();
        drop(self.record.send(entries).await);
    }

    pub async fn record_call(&self, task: u32, store: usize, sent: Micros, node_call: NodeCall) {
        self.record([Event::Partition { task, store, sent, node_call }]).await;
    }

    pub async fn note(&self, note: String) {
        tracing::info!("[{:.3}s] {note}", self.clock.now() as f64 / 1e6);
        self.record([Event::Note(note)]).await;
    }

    pub async fn broken(&self, promise: Promise, what: String) {
        self.record([Event::Broken(promise, what)]).await;
    }

    pub fn reach(&self, situation: &'static str) {
        *self.coverage.lock().reached.entry(situation).or_default() += 1;
    }

    /// For a situation that is a peak, and not a count.
    pub fn reach_at_least(&self, situation: &'static str, level: u64) {
        let reached = &mut self.coverage.lock().reached;
        reached.insert(situation, level.max(reached.get(situation).copied().unwrap_or(0)));
    }

    /// Describes a partition that exists, and records what it hears.
    pub async fn describe(&self, task: u32, store: usize) -> Result<wire::Description> {
        let (sent, partition) = (self.clock.now(), self.partition(task, store));
        let description = self.client.describe_from_memory(&partition).await?;
        let wire::Description { exists: true, incarnation, applied, durable, .. } = description
        else {
            bail!("{partition} does not exist")
        };
        let stream_time_ms = Some(description.stream_time_ms);
        let state = Observation { incarnation, applied, durable, stream_time_ms };
        self.record_call(task, store, sent, NodeCall::Offsets(state)).await;
        if description.runs > MAX_RUNS {
            let what = format!("{partition} has {} runs", description.runs);
            self.broken(Promise::Recovers, what).await;
        }
        Ok(description)
    }

    /// The address that the task's primary advertises.
    pub async fn primary(&self, task: u32) -> Result<String> {
        Ok(self.client.locate(&row_encoding::task_id(&self.options.job, task)).await?.primary)
    }

    pub async fn call(&self, address: &str, body: request::Body) -> Result<reply::Body, CallError> {
        self.peers.call(address, Lane::Bulk, body, CALL_TIMEOUT).await
    }

    /// Calls once with a timeout of 1 s, so that a paused node does not block the caller.
    pub async fn call_briefly(&self, address: &str, body: request::Body) -> Result<reply::Body> {
        Ok(self.peers.call(address, Lane::Quick, body, Duration::from_secs(1)).await?)
    }

    pub async fn status(&self, address: &str) -> Result<wire::NodeStatus> {
        match self.call_briefly(address, request::Body::Status(wire::Status {})).await? {
            reply::Body::Status(status) => Ok(status),
            _ => bail!("the answer is no status"),
        }
    }

    /// Reports a process that has exited by itself.
    pub async fn expect_alive(&self, process: &Process) {
        if let Some(status) = process.exit_status() {
            let what =
                format!("{} ended with {status}:\n{}", process.spec().name, process.log_end());
            self.broken(Promise::Recovers, what).await;
        }
    }

    pub async fn kill(&self, process: &Process) {
        self.expect_alive(process).await;
        process.kill().await;
    }

    /// A node may refuse to start while another fault keeps it from its storage, but not for ever.
    pub async fn restart(&self, process: &Process) {
        if let Err(error) = eventually(self.options.timeout, || process.restart()).await {
            self.broken(Promise::Recovers, format!("{error:#}")).await;
        }
    }
}
