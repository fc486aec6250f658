//! What a run does, as data.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use tidemark_payments::Workload;
use tidemark_peers::Peer;
use tidemark_s3::Latency;

use crate::constants::LEAST_NODE_MEMORY;
use crate::event::{Action, Event};
use crate::zones::ZoneCount;

const BUILT_IN: &[(&str, &str)] = &[
    ("peak", include_str!("../scenarios/peak.toml")),
    ("spread", include_str!("../scenarios/spread.toml")),
    ("rebalance", include_str!("../scenarios/rebalance.toml")),
    ("failover", include_str!("../scenarios/failover.toml")),
    ("rolling-restart", include_str!("../scenarios/rolling-restart.toml")),
    ("zone-loss", include_str!("../scenarios/zone-loss.toml")),
    ("outage", include_str!("../scenarios/outage.toml")),
    ("compaction-debt", include_str!("../scenarios/compaction-debt.toml")),
    ("deep", include_str!("../scenarios/deep.toml")),
    ("twentieth", include_str!("../scenarios/twentieth.toml")),
    ("twentieth-flat", include_str!("../scenarios/twentieth-flat.toml")),
    ("twentieth-long", include_str!("../scenarios/twentieth-long.toml")),
    ("hot-task", include_str!("../scenarios/hot-task.toml")),
    ("defaults", include_str!("../scenarios/defaults.toml")),
    ("cold-cache", include_str!("../scenarios/cold-cache.toml")),
    ("cold-cache-with-room", include_str!("../scenarios/cold-cache-with-room.toml")),
    ("wipe", include_str!("../scenarios/wipe.toml")),
    ("new-node", include_str!("../scenarios/new-node.toml")),
    ("many", include_str!("../scenarios/many.toml")),
    ("scale-out", include_str!("../scenarios/scale-out.toml")),
    ("overload", include_str!("../scenarios/overload.toml")),
    ("overload-with-standbys", include_str!("../scenarios/overload-with-standbys.toml")),
    ("terabyte", include_str!("../scenarios/terabyte.toml")),
    ("terabyte-peak", include_str!("../scenarios/terabyte-peak.toml")),
    ("demo", include_str!("../scenarios/demo.toml")),
];

/// A load, a cluster, what happens to them, and what counts as good.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub(crate) name: String,
    /// How long the job runs before it is measured.
    #[serde(with = "humantime_serde")]
    pub warm_up: Duration,
    /// How long it is measured.
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
    /// Seconds of stream time that are offered in one second.
    pub(crate) load: f64,
    #[serde(default)]
    pub(crate) zones: ZoneCount,
    pub(crate) workload: Workload,
    pub(crate) workers: Workers,
    pub(crate) nodes: Nodes,
    pub(crate) storage: Storage,
    #[serde(default)]
    pub(crate) events: Vec<Event>,
    /// By the name of a field of the report.
    #[serde(default)]
    pub(crate) targets: BTreeMap<String, Target>,
    #[serde(skip, default = "full_scale")]
    pub(crate) scale: f64,
    #[serde(skip)]
    pub(crate) embedding: Option<PeerConfig>,
}

/// A peer in the workers, in place of the nodes.
#[derive(Clone, Debug)]
pub(crate) struct PeerConfig {
    pub peer: Peer,
    pub settings: String,
    /// Of all workers together.
    pub memory_bytes: u64,
    pub row_cache_share: Option<f64>,
}

/// The keys and values of this many cards and payments, roughly.
pub(crate) fn state_bytes(cards: u64, payments: u64) -> u64 {
    cards * 350 + payments * 250
}

fn full_scale() -> f64 {
    1.0
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Workers {
    pub count: u32,
    /// All tasks of a worker poll their input together, this often.
    #[serde(with = "humantime_serde")]
    pub tick: Duration,
    #[serde(with = "humantime_serde")]
    pub commit_every: Duration,
    pub abort_share: f64,
    /// Of all workers together.
    pub cache: ByteSize,
    /// The most for each task.
    pub tail: ByteSize,
    /// The most cards or payments that all workers together preload in a second.
    pub preload_per_s: Option<NonZero<u64>>,
    /// Before the load starts, tasks that have the same primary are put on the same workers.
    ///
    /// On 6 nodes that gave 1.4 times RocksDB's work for each core, against 0.8. Off since a job
    /// must ask for it. Turn it on to measure a job that does. See journal/assignor.md.
    #[serde(default)]
    pub by_primary: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Nodes {
    pub count: u32,
    /// A lower scale makes the nodes smaller, and not fewer.
    ///
    /// That keeps the number of nodes that a worker talks to; there is no gain to measure. Off
    /// since each node has a fixed cost, which small ones overstate. Turn it on where that number
    /// is the point, as in `spread`. See journal/frames.md.
    #[serde(default)]
    pub keep_count: bool,
    /// All nodes share this many cores, at any scale, and the workers keep to the others.
    pub cores: Option<NonZero<usize>>,
    /// Of all nodes together.
    pub memory: ByteSize,
    /// What each node gets on top, at any scale, for the program itself.
    #[serde(default)]
    pub program_memory: ByteSize,
    /// Of all nodes together.
    pub disk_cache: Option<ByteSize>,
    /// `--storage-get-rate` of all nodes together, if it is not the default.
    pub gets_per_s: Option<u64>,
    pub standby: String,
    #[serde(with = "humantime_serde")]
    pub flush_age: Duration,
    /// The stream time between the preload's flushes, if it is not `flush_age`.
    #[serde(default, with = "humantime_serde")]
    pub preload_flush_age: Option<Duration>,
    /// `--file-size`, if it is not the default.
    pub file_size: Option<ByteSize>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Storage {
    pub latency: Latency,
    /// In one second, for each request.
    pub bandwidth: ByteSize,
    /// In one second and each way, for all requests of all nodes together.
    pub link: Option<ByteSize>,
    /// The same for each node. It takes a `tidemark s3-relay` between the node and storage.
    pub node_link: Option<ByteSize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Target {
    AtLeast(f64),
    AtMost(f64),
}

impl Scenario {
    /// The built-in scenario of this name, or else the one in the file at this path.
    pub fn find(name: &str) -> Result<Self> {
        let text = match BUILT_IN.iter().find(|built_in| built_in.0 == name) {
            Some((_, text)) => (*text).to_owned(),
            None => std::fs::read_to_string(name).with_context(|| {
                let names = BUILT_IN.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(", ");
                format!("{name} is neither a built-in scenario ({names}) nor a readable file")
            })?,
        };
        let scenario: Self = toml::from_str(&text).with_context(|| format!("in {name}"))?;
        scenario.check_sizes().with_context(|| format!("in {name}"))?;
        Ok(scenario)
    }

    /// Multiplies tasks, workers, nodes, data, memory and rate. A task stays the same size.
    pub fn scaled(mut self, scale: f64) -> Result<Self> {
        ensure!(scale > 0.0 && scale <= 1000.0, "the scale must be above 0 and at most 1000");
        let times = |number: u64| ((number as f64 * scale).round() as u64).max(1);
        // Two are the fewest among which anything can move or stand by.
        let count = |count: u32| (times(count.into()) as u32).max(count.min(2));
        // A scenario that loses a node must lose the same share of its cluster at any scale.
        let loses_nodes = self.events.iter().any(|event| event.action.ends_nodes());
        let least_nodes = if loses_nodes || self.nodes.keep_count { self.nodes.count } else { 1 };
        // While one worker is frozen, tasks need two more to move between.
        let pauses = self.events.iter().any(|it| matches!(it.action, Action::PauseWorkers { .. }));
        let least_workers = if pauses { self.workers.count.min(3) } else { 1 };
        let Self { workload, workers, nodes, targets, zones, .. } = &mut self;
        workload.tasks = count(workload.tasks);
        let hot_cards = workload.working_set.map_or(0, |set| set.cards_per_task);
        workload.cards = times(workload.cards).max(hot_cards * u64::from(workload.tasks));
        workload.payments_per_s = times(workload.payments_per_s);
        workers.count = zones.round_up(count(workers.count).max(least_workers));
        workers.cache.0 = times(workers.cache.0);
        nodes.count = zones.round_up(count(nodes.count).max(least_nodes));
        nodes.memory.0 = times(nodes.memory.0);
        nodes.disk_cache = nodes.disk_cache.map(|size| ByteSize(times(size.0)));
        nodes.gets_per_s = nodes.gets_per_s.map(times);
        // Where the GET rate scales, an unscaled limit on GETs could not be missed.
        if let Some(Target::AtMost(limit)) = targets.get_mut("peak_gets_per_s")
            && nodes.gets_per_s.is_some()
        {
            *limit *= scale;
        }
        for event in &mut self.events {
            if let Action::StartJob(job) = &mut event.action {
                job.commit_size.0 = times(job.commit_size.0);
            }
        }
        self.scale *= scale;
        Ok(self)
    }

    /// Offers this many payments a second. Stream time speeds up or slows down to match, so the
    /// state stays the same size.
    pub fn offer(&mut self, payments_per_s: u64) {
        self.load = payments_per_s as f64 / self.workload.payments_per_s as f64;
    }

    /// Gives each of the job's tables a partition of its own.
    pub fn split_family(&mut self) {
        self.workload.no_family = true;
    }

    /// Spreads the same state and rate over this many tasks.
    pub fn spread(&mut self, tasks: u32) {
        self.workload.tasks = tasks;
    }

    /// Spreads the same memory and disk cache over this many nodes.
    pub fn share_among(&mut self, nodes: u32) -> Result<()> {
        self.nodes.count = nodes;
        self.check_sizes()
    }

    /// Limits the link to storage, which all nodes share, to this much a second each way.
    pub fn limit_link(&mut self, size: ByteSize) {
        self.storage.link = Some(size);
    }

    /// Makes the run this long. Events come, and last, for the same parts of it as before.
    pub fn last(&mut self, duration: Duration) {
        let ratio = duration.as_secs_f64() / self.duration.as_secs_f64();
        self.events.iter_mut().for_each(|event| event.stretch(ratio));
        self.duration = duration;
    }

    /// The `--memory` of each node.
    pub(crate) fn node_memory_bytes(&self) -> u64 {
        let Nodes { memory, program_memory, count, .. } = self.nodes;
        (memory.0 / u64::from(count) + program_memory.0).max(LEAST_NODE_MEMORY.0)
    }

    /// How many nodes run.
    pub(crate) fn node_count(&self) -> u32 {
        if self.embedding.is_some() { 0 } else { self.nodes.count }
    }

    /// The keys and values of all rows that are live at one time, roughly.
    pub(crate) fn state_bytes(&self) -> u64 {
        let Workload { cards, payments_per_s, retention, .. } = self.workload;
        state_bytes(cards, payments_per_s * retention.as_secs())
    }

    /// Runs once the scale and the lengths have been set.
    pub(crate) fn check(&self) -> Result<()> {
        self.check_sizes()?;
        self.check_events()
    }

    fn check_sizes(&self) -> Result<()> {
        self.workload.check().map_err(|rule| anyhow!(rule))?;
        let Self { workers, nodes, .. } = self;
        ensure!(self.load > 0.0 && self.load <= 1e6, "the load must be above 0 and at most 1e6");
        let times = [self.warm_up, self.duration, workers.commit_every, nodes.flush_age];
        ensure!(times.iter().all(|time| time.as_secs() <= 86_400), "no time may be over a day");
        ensure!(self.duration.as_secs() >= 1, "the duration must be a second or more");
        ensure!((1..=10_000).contains(&workers.count), "there must be 1 to 10,000 workers");
        ensure!((1..=10_000).contains(&nodes.count), "there must be 1 to 10,000 nodes");
        ensure!(
            (Duration::from_millis(1)..=workers.commit_every).contains(&workers.tick),
            "the tick must be from 1ms up to commit_every"
        );
        ensure!(
            self.zones.0 <= workers.count.min(nodes.count),
            "each zone needs a worker and a node"
        );
        ensure!((0.0..=1.0).contains(&workers.abort_share), "abort_share must be 0 to 1");
        let links = [self.storage.link, self.storage.node_link];
        ensure!(!links.contains(&Some(ByteSize(0))), "the link must be above 0");
        Ok(())
    }

    fn check_events(&self) -> Result<()> {
        ensure!(self.events.is_sorted_by_key(|event| event.at), "events must be in order of time");
        let mut is_zone_lost = false;
        for Event { at, action, .. } in &self.events {
            if let Action::KillZone | Action::RestartZone = action {
                ensure!(self.zones.0 >= 2, "the event at {at:?} needs two zones or more");
                is_zone_lost = !is_zone_lost;
                let is_in_turn = is_zone_lost == (*action == Action::KillZone);
                ensure!(is_in_turn, "kill_zone and restart_zone must take turns, in that order");
            }
            ensure!(*at < self.duration, "the event at {at:?} comes after the end");
            ensure!(action.lasts() < self.duration - *at, "the event at {at:?} outlasts the run");
            let share = action.share().unwrap_or(1.0);
            ensure!(share > 0.0 && share <= 1.0, "a share must be above 0 and at most 1");
            if let Action::StartJob(job) = action {
                job.check()?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_built_in_scenario_is_sound_at_any_scale() {
        for &(name, _) in BUILT_IN {
            for scale in [1e-6, 0.05, 1.0, 10.0] {
                let scenario = Scenario::find(name).unwrap().scaled(scale).unwrap();
                scenario.check().unwrap();
                assert_eq!(scenario.name, name);
            }
        }
    }

    #[test]
    fn a_limit_on_gets_scales_with_the_budget() {
        let limit =
            |name| Scenario::find(name).unwrap().scaled(0.5).unwrap().targets["peak_gets_per_s"];
        assert_eq!(limit("cold-cache"), Target::AtMost(2500.0));
        assert_eq!(limit("failover"), Target::AtMost(2000.0));
    }

    #[test]
    fn spread_is_the_peak_on_twelve_nodes_at_a_lower_scale_too() {
        let [peak, spread] =
            ["peak", "spread"].map(|name| Scenario::find(name).unwrap().scaled(0.25).unwrap());
        assert_eq!((spread.nodes.count, spread.workers.by_primary), (12, false));
        let load = |it: &Scenario| {
            let workers = Workers { by_primary: false, ..it.workers.clone() };
            format!("{:?}", (it.load, &it.workload, workers, it.nodes.flush_age, &it.storage))
        };
        assert_eq!(load(&spread), load(&peak));
    }

    #[test]
    fn scaling_keeps_the_ratio_of_state_to_memory() {
        let small = Scenario::find("peak").unwrap().scaled(0.05).unwrap();
        assert_eq!((small.workload.tasks, small.workers.count, small.nodes.count), (30, 8, 2));
        assert_eq!(small.state_bytes() / 100_000_000, 16);
        assert_eq!(small.nodes.memory.0 * 20, Scenario::find("peak").unwrap().nodes.memory.0);
    }
}
