//! Injects the faults of nodes and storage that a scenario lists, while the load goes on.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{BoxFuture, join_all, try_join_all};
use futures::{FutureExt, TryFutureExt};
use tidemark_client::{Client, TaskId};
use tidemark_harness::Process;
use tidemark_s3::Outage;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::Scenario;
use crate::constants::{COMPACTION_NEED_WINDOW_S, DRAIN_TIMEOUT};
use crate::deployment::{Deployment, Processes, node_spec, set_storage_faults};
use crate::event::Action;
use crate::manual_faults::NodeWatcher;
use crate::progress::{Progress, ProgressSink};
use crate::timeline::Timeline;

pub(crate) struct FaultInjector<'a> {
    scenario: &'a Scenario,
    client: Client,
    busiest: TaskId,
    /// The nodes of the zone that someone else was asked to kill.
    last_zone: Vec<String>,
    on_progress: ProgressSink<'a>,
    /// Each gives the number of its event, the start of the load, and how long after that it ended.
    running: JoinSet<Result<(usize, Instant, Duration, FaultResult)>>,
}

/// The part of an event that takes time.
type FaultFuture = BoxFuture<'static, Result<FaultResult>>;

#[derive(Default)]
struct FaultResult {
    /// Nodes that were down, and run again.
    back: Vec<SocketAddr>,
    joined: Vec<Process>,
    seen: Seen,
}

/// What someone else was seen to do.
#[derive(Default)]
struct Seen {
    /// If it was not when it was asked for.
    began: Option<Instant>,
    gone: Vec<String>,
    back: Vec<String>,
    joined: Vec<String>,
}

impl<'a> FaultInjector<'a> {
    pub fn new(
        scenario: &'a Scenario,
        client: Client,
        busiest: TaskId,
        on_progress: ProgressSink<'a>,
    ) -> Self {
        Self {
            scenario,
            client,
            busiest,
            last_zone: Vec::new(),
            on_progress,
            running: JoinSet::new(),
        }
    }

    /// Sets off the timeline's last event.
    pub async fn begin(
        &mut self,
        deployment: &mut Deployment,
        timeline: &Timeline,
        origin: Instant,
    ) -> Result<()> {
        let number = timeline.events.len() - 1;
        let span = &timeline.events[number];
        let fault = match span.action {
            Action::LimitCompactions { share, duration } => {
                let before = &timeline.seconds[..span.began.as_secs() as usize];
                let before = &before[before.len().saturating_sub(COMPACTION_NEED_WINDOW_S)..];
                let compacted_bytes: u64 =
                    before.iter().map(|one| one.rise("compacted_bytes")).sum();
                let need_bytes_per_s = compacted_bytes as f64 / before.len().max(1) as f64;
                Some(self.limit_compactions(deployment, share * need_bytes_per_s, duration))
            }
            Action::StopStorage { requests, duration } => {
                Some(self.stop_storage(deployment, requests, duration).await?)
            }
            action => match &mut deployment.local {
                Some(processes) => self.act(processes, action).await?,
                None => Some(self.await_manual_fault(deployment, action).await?),
            },
        };
        if let Some(fault) = fault {
            self.running
                .spawn(async move { fault.await.map(|it| (number, origin, origin.elapsed(), it)) });
        }
        Ok(())
    }

    /// Takes note of the events that have come to their end, and gives their actions.
    pub fn collect(
        &mut self,
        deployment: &mut Deployment,
        timeline: &mut Timeline,
    ) -> Result<Vec<Action>> {
        let mut actions = Vec::new();
        while let Some(result) = self.running.try_join_next() {
            let (number, origin, ended, FaultResult { back, joined, seen }) = result??;
            let span = &mut timeline.events[number];
            span.began = seen.began.map_or(span.began, |began| began - origin);
            deployment.nodes.extend(seen.joined);
            deployment.gone.retain(|node| !seen.back.contains(node));
            actions.push(span.action);
            if !seen.gone.is_empty() {
                seen.gone.iter().for_each(|node| self.say(format!("the node at {node} is gone")));
                deployment.gone.extend(seen.gone);
                continue;
            }
            span.ended = Some(ended);
            self.say(format!("over after {:.1?}", ended - span.began));
            if let Some(processes) = &mut deployment.local {
                processes.down.retain(|address| !back.contains(address));
                deployment.nodes.extend(joined.iter().map(|node| node.address().to_string()));
                processes.cluster.nodes.extend(joined);
            }
        }
        Ok(actions)
    }

    /// Gives up on the events that someone else has yet to finish.
    pub fn stop_watching(&mut self) {
        if !std::mem::take(&mut self.running).is_empty() {
            self.say("the load ends before an event has".into());
        }
    }

    pub fn are_over(&self) -> bool {
        self.running.is_empty()
    }

    async fn act(&self, processes: &mut Processes, action: Action) -> Result<Option<FaultFuture>> {
        let fault = match action {
            Action::KillNode => {
                let node = self.busiest_node(processes).await?;
                processes.down.push(node.address());
                node.kill().await;
                self.say(format!("killed the node at {}", node.address()));
                // The survivors are about to need the room, and they share one machine with it.
                tokio::spawn(tokio::fs::remove_dir_all(processes.folders.cache_of(node.spec())));
                return Ok(None);
            }
            Action::StopNode { duration } => {
                stop(self.busiest_node(processes).await?, duration).boxed()
            }
            Action::JoinNode | Action::DoubleNodes => {
                let Processes { cluster, folders, node_cores, .. } = &*processes;
                let count =
                    if action == Action::JoinNode { 1 } else { processes.live_nodes().len() };
                let spec = |index| node_spec(cluster, folders, self.scenario, node_cores, index);
                let specs = (cluster.nodes.len()..).take(count).map(spec);
                let joined = |joined| FaultResult { joined, ..FaultResult::default() };
                try_join_all(specs.map(Process::start)).map_ok(joined).boxed()
            }
            Action::DrainNode => {
                let node = self.busiest_node(processes).await?;
                processes.down.push(node.address());
                let cache = processes.folders.cache_of(node.spec());
                let client = self.client.clone();
                let fault = async move {
                    // A signal alone would tell the node that it restarts.
                    client.drain(&node.address().to_string()).await?;
                    drain(&node).await?;
                    drop(tokio::fs::remove_dir_all(cache).await);
                    Ok(FaultResult::default())
                };
                fault.boxed()
            }
            Action::KillZone => {
                let nodes = self.last_zones_nodes(processes);
                processes.down.extend(nodes.iter().map(Process::address));
                processes.has_lost_workers = true;
                join_all(nodes.iter().map(Process::kill)).await;
                return Ok(None);
            }
            Action::RestartZone => start_again(self.last_zones_nodes(processes)).boxed(),
            Action::RestartNodes => restart(take_down(processes)).boxed(),
            Action::WipeNodes => {
                let nodes = take_down(processes);
                let caches = nodes.iter().map(|node| processes.folders.cache_of(node.spec()));
                wipe(caches.collect(), nodes).boxed()
            }
            other => bail!("{other:?} is done to no process"),
        };
        Ok(Some(fault))
    }

    /// Asks for the event, and watches for it.
    async fn await_manual_fault(
        &mut self,
        deployment: &Deployment,
        action: Action,
    ) -> Result<FaultFuture> {
        let watcher = NodeWatcher { client: self.client.clone(), nodes: deployment.live_nodes() };
        ensure!(!watcher.nodes.is_empty(), "no node is left");
        if action == Action::KillZone {
            let name = self.scenario.zones.last();
            self.last_zone = watcher.nodes_in(&name).await;
            ensure!(!self.last_zone.is_empty(), "no node has --zone={name}");
        }
        let primary = self.client.locate(&self.busiest).await?.primary;
        self.say(format!("that is yours to do, now; the busiest task is at {primary}"));
        let (known, zone) = (deployment.nodes.clone(), self.last_zone.clone());
        let fault = async move {
            let mut seen = Seen::default();
            match action {
                Action::KillNode | Action::DrainNode => {
                    let (node, heard) = watcher.silence().await;
                    (seen.gone, seen.began) = (vec![node], Some(heard));
                }
                Action::KillZone => {
                    (seen.began, seen.gone) = (watcher.silence_of_all(&zone).await, zone);
                }
                Action::RestartZone => {
                    seen.began = Some(watcher.first_answer(&zone).await);
                    join_all(zone.iter().map(|node| watcher.answer(node))).await;
                    seen.back = zone;
                }
                Action::StopNode { .. } => {
                    let (node, heard) = watcher.silence().await;
                    watcher.answer(&node).await;
                    seen.began = Some(heard);
                }
                Action::JoinNode => seen.joined = watcher.arrivals(&known, 1).await,
                Action::DoubleNodes => {
                    seen.joined = watcher.arrivals(&known, watcher.nodes.len()).await;
                }
                Action::RestartNodes | Action::WipeNodes => seen.began = watcher.restarts().await,
                other => bail!("{other:?} is done to no process"),
            }
            Ok(FaultResult { seen, ..FaultResult::default() })
        };
        Ok(fault.boxed())
    }

    async fn stop_storage(
        &self,
        deployment: &Deployment,
        how: Outage,
        duration: Duration,
    ) -> Result<FaultFuture> {
        let control = deployment.storage.clone().context("the storage is not the stand-in")?;
        let storage = self.scenario.storage.clone();
        set_storage_faults(&control, &storage, Some(how)).await?;
        let fault = async move {
            sleep(duration).await;
            set_storage_faults(&control, &storage, None).await.map(|()| FaultResult::default())
        };
        Ok(fault.boxed())
    }

    async fn busiest_node(&self, processes: &Processes) -> Result<Process> {
        let primary = self.client.locate(&self.busiest).await?.primary;
        let mut nodes = processes.live_nodes().into_iter();
        let node = nodes.find(|node| node.address().to_string() == primary);
        node.with_context(|| {
            format!("the busiest task is at {primary:?}, which is no running node")
        })
    }

    fn last_zones_nodes(&self, processes: &Processes) -> Vec<Process> {
        let (zones, nodes) = (self.scenario.zones, processes.cluster.nodes.iter().enumerate());
        nodes
            .filter(|(at, _)| zones.of_node(*at) == zones.last())
            .map(|(_, it)| it.clone())
            .collect()
    }

    fn limit_compactions(
        &self,
        deployment: &Deployment,
        bytes_per_s: f64,
        duration: Duration,
    ) -> FaultFuture {
        let nodes = deployment.live_nodes();
        self.say(format!("compactions may write {:.1} MB a second", bytes_per_s / 1e6));
        let (client, each) = (self.client.clone(), (bytes_per_s / nodes.len() as f64) as u64);
        let fault = async move {
            try_join_all(nodes.iter().map(|node| client.limit_compactions(node, Some(each))))
                .await?;
            sleep(duration).await;
            try_join_all(nodes.iter().map(|node| client.limit_compactions(node, None))).await?;
            Ok(FaultResult::default())
        };
        fault.boxed()
    }

    fn say(&self, outcome: String) {
        (self.on_progress)(Progress::Outcome(outcome));
    }
}

/// Marks all running nodes as down, and gives them.
fn take_down(processes: &mut Processes) -> Vec<Process> {
    let nodes = processes.live_nodes();
    processes.down.extend(nodes.iter().map(Process::address));
    nodes
}

async fn stop(node: Process, duration: Duration) -> Result<FaultResult> {
    node.pause();
    sleep(duration).await;
    node.resume();
    Ok(FaultResult::default())
}

async fn drain(node: &Process) -> Result<()> {
    let (status, name) = (node.terminate(DRAIN_TIMEOUT).await, &node.spec().name);
    ensure!(status.success(), "{name} did not drain ({status}). Its log:\n{}", node.log_end());
    Ok(())
}

async fn restart(nodes: Vec<Process>) -> Result<FaultResult> {
    for node in &nodes {
        drain(node).await?;
        node.restart().await?;
    }
    Ok(FaultResult { back: nodes.iter().map(Process::address).collect(), ..FaultResult::default() })
}

async fn wipe(caches: Vec<PathBuf>, nodes: Vec<Process>) -> Result<FaultResult> {
    join_all(nodes.iter().map(Process::kill)).await;
    let existing = caches.into_iter().filter(|cache| cache.exists());
    try_join_all(existing.map(tokio::fs::remove_dir_all)).await?;
    start_again(nodes).await
}

async fn start_again(nodes: Vec<Process>) -> Result<FaultResult> {
    try_join_all(nodes.iter().map(Process::restart)).await?;
    Ok(FaultResult { back: nodes.iter().map(Process::address).collect(), ..FaultResult::default() })
}
