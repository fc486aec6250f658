//! Carries out the events that befall nodes and storage, while the load goes on.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use futures::future::{BoxFuture, join_all, try_join_all};
use tidemark_client::{Client, TaskId};
use tidemark_harness::Process;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::Scenario;
use crate::event::Action;
use crate::progress::{Narrator, Progress};
use crate::site::{Processes, Site, node_spec, storage_faults};
use crate::timeline::Timeline;

const DRAIN_LIMIT: Duration = Duration::from_secs(150);
/// What merges need is what they did in this many seconds before they are limited.
const NEED_STRETCH_S: usize = 60;

pub(crate) struct Mishaps<'a> {
    scenario: &'a Scenario,
    client: Client,
    busiest: TaskId,
    narrator: Narrator<'a>,
    /// Each gives the number of its event, and when it ended.
    running: JoinSet<Result<(usize, Duration, Aftermath)>>,
}

/// The part of an event that takes time.
type Course = BoxFuture<'static, Result<Aftermath>>;

#[derive(Default)]
struct Aftermath {
    /// Nodes that were down, and run again.
    back: Vec<SocketAddr>,
    joined: Option<Process>,
}

impl<'a> Mishaps<'a> {
    pub fn new(
        scenario: &'a Scenario,
        client: Client,
        busiest: TaskId,
        narrator: Narrator<'a>,
    ) -> Self {
        Self { scenario, client, busiest, narrator, running: JoinSet::new() }
    }

    /// Sets off the timeline's last event.
    pub async fn begin(
        &mut self,
        site: &mut Site,
        timeline: &Timeline,
        origin: Instant,
    ) -> Result<()> {
        let number = timeline.events.len() - 1;
        let episode = &timeline.events[number];
        let course = match episode.action {
            Action::LimitMerges { share, duration } => {
                let before = &timeline.seconds[..episode.began.as_secs() as usize];
                let before = &before[before.len().saturating_sub(NEED_STRETCH_S)..];
                let merged_bytes: u64 = before.iter().map(|one| one.rise("merged_bytes")).sum();
                let need_bytes_per_s = merged_bytes as f64 / before.len().max(1) as f64;
                Some(self.limit_merges(site, share * need_bytes_per_s, duration))
            }
            action => {
                self.act(site.local.as_mut().context("the processes are not ours")?, action).await?
            }
        };
        if let Some(course) = course {
            self.running
                .spawn(async move { course.await.map(|it| (number, origin.elapsed(), it)) });
        }
        Ok(())
    }

    /// Takes note of the events that have come to their end.
    pub fn collect(&mut self, site: &mut Site, timeline: &mut Timeline) -> Result<()> {
        while let Some(result) = self.running.try_join_next() {
            let (number, ended, Aftermath { back, joined }) = result??;
            let episode = &mut timeline.events[number];
            episode.ended = Some(ended);
            self.say(format!("over after {:.1?}", ended - episode.began));
            if let Some(processes) = &mut site.local {
                processes.down.retain(|address| !back.contains(address));
                site.nodes.extend(joined.iter().map(|node| node.address().to_string()));
                processes.cluster.nodes.extend(joined);
            }
        }
        Ok(())
    }

    pub fn are_over(&self) -> bool {
        self.running.is_empty()
    }

    async fn act(&self, processes: &mut Processes, action: Action) -> Result<Option<Course>> {
        let course = match action {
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
            Action::JoinNode => {
                let Processes { cluster, folders, .. } = &*processes;
                let spec = node_spec(cluster, folders, self.scenario, cluster.nodes.len());
                let joined = |node| Aftermath { joined: Some(node), ..Aftermath::default() };
                async move { Process::start(spec).await.map(joined) }.boxed()
            }
            Action::DrainNode => {
                let node = self.busiest_node(processes).await?;
                processes.down.push(node.address());
                let cache = processes.folders.cache_of(node.spec());
                let course = async move {
                    drain(&node).await?;
                    drop(tokio::fs::remove_dir_all(cache).await);
                    Ok(Aftermath::default())
                };
                course.boxed()
            }
            Action::RestartNodes => restart(take_down(processes)).boxed(),
            Action::WipeNodes => {
                let nodes = take_down(processes);
                let caches = nodes.iter().map(|node| processes.folders.cache_of(node.spec()));
                wipe(caches.collect(), nodes).boxed()
            }
            Action::StopStorage { requests, duration } => {
                let (control, storage) = (processes.cluster.control(), &self.scenario.storage);
                control.set_faults(&storage_faults(storage, Some(requests))).await?;
                let healed = storage_faults(storage, None);
                let course = async move {
                    sleep(duration).await;
                    control.set_faults(&healed).await.map(|()| Aftermath::default())
                };
                course.boxed()
            }
            other => bail!("{other:?} is done to no process"),
        };
        Ok(Some(course))
    }

    async fn busiest_node(&self, processes: &Processes) -> Result<Process> {
        let holder = self.client.locate(&self.busiest).await?.holder;
        let mut nodes = processes.live_nodes().into_iter();
        let node = nodes.find(|node| node.address().to_string() == holder);
        node.with_context(|| format!("the busiest task is at {holder:?}, which is no running node"))
    }

    fn limit_merges(&self, site: &Site, bytes_per_s: f64, duration: Duration) -> Course {
        let nodes = site.local.as_ref().map_or(site.nodes.clone(), |processes| {
            processes.live_nodes().iter().map(|node| node.address().to_string()).collect()
        });
        self.say(format!("merges may write {:.1} MB a second", bytes_per_s / 1e6));
        let (client, each) = (self.client.clone(), (bytes_per_s / nodes.len() as f64) as u64);
        let course = async move {
            try_join_all(nodes.iter().map(|node| client.limit_merges(node, Some(each)))).await?;
            sleep(duration).await;
            try_join_all(nodes.iter().map(|node| client.limit_merges(node, None))).await?;
            Ok(Aftermath::default())
        };
        course.boxed()
    }

    fn say(&self, outcome: String) {
        (self.narrator)(Progress::Outcome(outcome));
    }
}

/// Marks all running nodes as down, and gives them.
fn take_down(processes: &mut Processes) -> Vec<Process> {
    let nodes = processes.live_nodes();
    processes.down.extend(nodes.iter().map(Process::address));
    nodes
}

async fn stop(node: Process, duration: Duration) -> Result<Aftermath> {
    node.pause();
    sleep(duration).await;
    node.resume();
    Ok(Aftermath::default())
}

async fn drain(node: &Process) -> Result<()> {
    let (status, name) = (node.terminate(DRAIN_LIMIT).await, &node.spec().name);
    ensure!(status.success(), "{name} did not drain ({status}). Its log:\n{}", node.log_end());
    Ok(())
}

async fn restart(nodes: Vec<Process>) -> Result<Aftermath> {
    for node in &nodes {
        drain(node).await?;
        node.restart().await?;
    }
    Ok(Aftermath { back: nodes.iter().map(Process::address).collect(), joined: None })
}

async fn wipe(caches: Vec<PathBuf>, nodes: Vec<Process>) -> Result<Aftermath> {
    join_all(nodes.iter().map(Process::kill)).await;
    let existing = caches.into_iter().filter(|cache| cache.exists());
    try_join_all(existing.map(tokio::fs::remove_dir_all)).await?;
    try_join_all(nodes.iter().map(Process::restart)).await?;
    Ok(Aftermath { back: nodes.iter().map(Process::address).collect(), joined: None })
}
