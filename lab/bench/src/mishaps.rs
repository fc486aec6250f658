//! Carries out the events that befall nodes and storage, while the load goes on.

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
use crate::event::Action;
use crate::outside::Lookout;
use crate::progress::{Narrator, Progress};
use crate::site::{Processes, Site, node_spec, storage_faults};
use crate::timeline::Timeline;

const DRAIN_LIMIT: Duration = Duration::from_secs(150);
/// What compactions need is what they did in this many seconds before they are limited.
const NEED_STRETCH_S: usize = 60;

pub(crate) struct Mishaps<'a> {
    scenario: &'a Scenario,
    client: Client,
    busiest: TaskId,
    narrator: Narrator<'a>,
    /// Each gives the number of its event, the start of the load, and how long after that it ended.
    running: JoinSet<Result<(usize, Instant, Duration, Aftermath)>>,
}

/// The part of an event that takes time.
type Course = BoxFuture<'static, Result<Aftermath>>;

#[derive(Default)]
struct Aftermath {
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
    gone: Option<String>,
    joined: Vec<String>,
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
            Action::LimitCompactions { share, duration } => {
                let before = &timeline.seconds[..episode.began.as_secs() as usize];
                let before = &before[before.len().saturating_sub(NEED_STRETCH_S)..];
                let compacted_bytes: u64 =
                    before.iter().map(|one| one.rise("compacted_bytes")).sum();
                let need_bytes_per_s = compacted_bytes as f64 / before.len().max(1) as f64;
                Some(self.limit_compactions(site, share * need_bytes_per_s, duration))
            }
            Action::StopStorage { requests, duration } => {
                Some(self.stop_storage(site, requests, duration).await?)
            }
            action => match &mut site.local {
                Some(processes) => self.act(processes, action).await?,
                None => Some(self.look_out(site, action).await?),
            },
        };
        if let Some(course) = course {
            self.running.spawn(async move {
                course.await.map(|it| (number, origin, origin.elapsed(), it))
            });
        }
        Ok(())
    }

    /// Takes note of the events that have come to their end.
    pub fn collect(&mut self, site: &mut Site, timeline: &mut Timeline) -> Result<()> {
        while let Some(result) = self.running.try_join_next() {
            let (number, origin, ended, Aftermath { back, joined, seen }) = result??;
            let episode = &mut timeline.events[number];
            episode.began = seen.began.map_or(episode.began, |began| began - origin);
            site.nodes.extend(seen.joined);
            if let Some(node) = seen.gone {
                self.say(format!("the node at {node} is gone"));
                site.gone.push(node);
                continue;
            }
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
            Action::JoinNode | Action::DoubleNodes => {
                let Processes { cluster, folders, .. } = &*processes;
                let count =
                    if action == Action::JoinNode { 1 } else { processes.live_nodes().len() };
                let spec = |index| node_spec(cluster, folders, self.scenario, index);
                let specs = (cluster.nodes.len()..).take(count).map(spec);
                let joined = |joined| Aftermath { joined, ..Aftermath::default() };
                try_join_all(specs.map(Process::start)).map_ok(joined).boxed()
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
            other => bail!("{other:?} is done to no process"),
        };
        Ok(Some(course))
    }

    /// Asks for the event, and watches for it.
    async fn look_out(&self, site: &Site, action: Action) -> Result<Course> {
        let primary = self.client.locate(&self.busiest).await?.primary;
        self.say(format!("that is yours to do, now; the busiest task is at {primary}"));
        let lookout = Lookout { client: self.client.clone(), nodes: site.live_nodes() };
        ensure!(!lookout.nodes.is_empty(), "no node is left");
        let known = site.nodes.clone();
        let course = async move {
            let mut seen = Seen::default();
            match action {
                Action::KillNode | Action::DrainNode => {
                    let (node, heard) = lookout.silence().await;
                    (seen.gone, seen.began) = (Some(node), Some(heard));
                }
                Action::StopNode { .. } => {
                    let (node, heard) = lookout.silence().await;
                    lookout.answer(&node).await;
                    seen.began = Some(heard);
                }
                Action::JoinNode => seen.joined = lookout.arrivals(&known, 1).await,
                Action::DoubleNodes => {
                    seen.joined = lookout.arrivals(&known, lookout.nodes.len()).await;
                }
                Action::RestartNodes | Action::WipeNodes => lookout.restarts().await,
                other => bail!("{other:?} is done to no process"),
            }
            Ok(Aftermath { seen, ..Aftermath::default() })
        };
        Ok(course.boxed())
    }

    async fn stop_storage(&self, site: &Site, how: Outage, duration: Duration) -> Result<Course> {
        let control = site.storage.clone().context("the storage is not the stand-in")?;
        control.set_faults(&storage_faults(&self.scenario.storage, Some(how))).await?;
        let healed = storage_faults(&self.scenario.storage, None);
        let course = async move {
            sleep(duration).await;
            control.set_faults(&healed).await.map(|()| Aftermath::default())
        };
        Ok(course.boxed())
    }

    async fn busiest_node(&self, processes: &Processes) -> Result<Process> {
        let primary = self.client.locate(&self.busiest).await?.primary;
        let mut nodes = processes.live_nodes().into_iter();
        let node = nodes.find(|node| node.address().to_string() == primary);
        node.with_context(|| {
            format!("the busiest task is at {primary:?}, which is no running node")
        })
    }

    fn limit_compactions(&self, site: &Site, bytes_per_s: f64, duration: Duration) -> Course {
        let nodes = site.live_nodes();
        self.say(format!("compactions may write {:.1} MB a second", bytes_per_s / 1e6));
        let (client, each) = (self.client.clone(), (bytes_per_s / nodes.len() as f64) as u64);
        let course = async move {
            try_join_all(nodes.iter().map(|node| client.limit_compactions(node, Some(each))))
                .await?;
            sleep(duration).await;
            try_join_all(nodes.iter().map(|node| client.limit_compactions(node, None))).await?;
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
    Ok(Aftermath { back: nodes.iter().map(Process::address).collect(), ..Aftermath::default() })
}

async fn wipe(caches: Vec<PathBuf>, nodes: Vec<Process>) -> Result<Aftermath> {
    join_all(nodes.iter().map(Process::kill)).await;
    let existing = caches.into_iter().filter(|cache| cache.exists());
    try_join_all(existing.map(tokio::fs::remove_dir_all)).await?;
    try_join_all(nodes.iter().map(Process::restart)).await?;
    Ok(Aftermath { back: nodes.iter().map(Process::address).collect(), ..Aftermath::default() })
}
