use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tidemark_limits::MemoryLedger;
use tidemark_node::Node;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_rpc::Service;
use tidemark_storage::{ProbeError, Storage};
use tidemark_tree::FileCache;

use crate::constants::MAX_NODES;
use crate::constants::ZONES;
use crate::faults::Fault;
use crate::machine::{BucketClient, Disk, DiskCache, Host, Process, Socket, serve};
use crate::plan::address;
use crate::world::World;

/// A node's metric, and the situation in which it rises.
const CACHE_METRICS: [(&str, &str); 16] = [
    ("spilled_bytes", "spill to disk"),
    ("overlapped_flushes", "flush beside another"),
    ("hedged_gets", "GET hedged"),
    ("hot_sets_loaded", "hot set loaded"),
    ("young_run_bytes", "young run in memory"),
    ("evicted_filter_bytes", "primary without its filters"),
    ("standbys_without_disk_cache", "standby without a disk cache"),
    ("disk_pressure_compactions", "disk pressure compaction"),
    ("idle_partitions_not_prewarmed", "idle task not prewarmed"),
    ("late_probes", "primary slow but alive"),
    ("trouble.unreachable", "node found unreachable"),
    ("trouble.storage_fails", "node's storage found failing"),
    ("trouble.uploads_fail", "node's uploads found failing"),
    ("trouble.slow_answers", "node found slow"),
    ("trouble.slow_disk", "node's disk found slow"),
    ("trouble.slow_storage", "node's storage found slow"),
];

/// The machines that nodes may run on.
#[derive(Default)]
pub(crate) struct Nodes([Mutex<Machine>; MAX_NODES]);

#[derive(Default)]
struct Machine {
    process: Option<Process>,
    /// Taken once the process has been asked to drain.
    drain: Option<oneshot::Sender<fn(&Node)>>,
    disk: Disk,
    /// The operator has stopped all nodes, and nothing may start one.
    stopped: bool,
}

impl Nodes {
    pub(crate) fn alive(&self) -> Vec<Process> {
        self.0.iter().filter_map(|machine| machine.lock().alive()).collect()
    }

    pub(crate) fn disk(&self, node: usize) -> MappedMutexGuard<'_, Disk> {
        MutexGuard::map(self.0[node].lock(), |machine| &mut machine.disk)
    }

    /// Asks a node to hand everything over and exit.
    pub(crate) fn drain(&self, node: usize) {
        if let Some(drain) = self.0[node].lock().drain.take() {
            let _ = drain.send(Node::drain);
        }
    }

    /// The same, as SIGTERM does it.
    pub(crate) fn drain_to_restart(&self, node: usize) -> Option<Process> {
        let mut machine = self.0[node].lock();
        machine.drain.take()?.send(Node::drain_to_restart).ok()?;
        machine.alive()
    }

    /// Kills all nodes, and lets none start. `None` if that was done already.
    pub(crate) fn stop_all(&self) -> Option<()> {
        self.forbid_starts().map(|()| self.alive().iter().for_each(Process::kill))
    }

    pub(crate) fn forbid_starts(&self) -> Option<()> {
        if self.0[0].lock().stopped {
            return None;
        }
        self.0.iter().for_each(|machine| machine.lock().stopped = true);
        Some(())
    }

    pub(crate) fn allow_starts(&self) {
        self.0.iter().for_each(|machine| machine.lock().stopped = false);
    }

    /// A node that was asked to drain and has not exited.
    pub(crate) fn draining(&self) -> Option<Process> {
        let draining = |machine: &Machine| machine.alive().filter(|_| machine.drain.is_none());
        self.0.iter().find_map(|machine| draining(&machine.lock()))
    }
}

impl Machine {
    fn alive(&self) -> Option<Process> {
        self.process.clone().filter(Process::is_alive)
    }
}

pub(super) fn start(world: &Arc<World>, node: usize) {
    let mut machine = world.nodes.0[node].lock();
    if machine.alive().is_none() && !machine.stopped {
        let (process, (drain, asked_to_drain)) =
            (world.start(Host::Node(node)), oneshot::channel());
        process.detach(run(world.clone(), process.clone(), node, asked_to_drain));
        (machine.process, machine.drain) = (Some(process), Some(drain));
    }
}

async fn run(
    world: Arc<World>,
    process: Process,
    index: usize,
    asked_to_drain: oneshot::Receiver<fn(&Node)>,
) {
    let memory_bytes = world.plan.node.tree.memory_bytes;
    let ledger = match world.plan.squeezes_memory {
        true => MemoryLedger::new(memory_bytes * 2, memory_bytes / 8),
        false => MemoryLedger::default(),
    };
    let node = loop {
        match boot(&world, &process, index, &ledger).await {
            Ok(node) => break Arc::new(node),
            Err(ProbeError::Storage(_)) => process.sleep(Duration::from_secs(1)).await,
            Err(error) => return world.violate("false alarm", error.to_string()),
        }
    };
    process.detach(serve(world.clone(), process.clone(), address(index), node.clone()));
    process.detach(watch_caches(world.clone(), process.clone(), node.clone()));
    if world.plan.squeezes_memory {
        process.detach(squeeze(world.clone(), process.clone(), node.clone(), ledger));
    }
    asked_to_drain.await.unwrap_or(Node::drain)(&node);
    node.drained().await;
    world.trace.count("drain finished");
    world.note(format_args!("{process:?} has drained"));
    process.kill();
    if world.nodes.alive().is_empty() {
        start(&world, index);
    }
}

/// Takes part of the ledger for a while, or all of it and more, as a measurement of the process might.
async fn squeeze(world: Arc<World>, process: Process, node: Arc<Node>, ledger: MemoryLedger) {
    let (rng, mut taken_bytes) = (&world.rng, 0);
    loop {
        let is_over = world.executor.now() >= world.plan.active;
        let eighths = if is_over { 0 } else { rng.pick(&[0, 0, 10, 13, 15, 16, 24]) };
        let bytes = world.plan.node.tree.memory_bytes * eighths / 8;
        ledger.recharge(std::mem::replace(&mut taken_bytes, bytes), bytes);
        world.trace.add("memory ledger overdrawn", u64::from(ledger.free_bytes() < 0));
        for _ in 0..rng.pick(&[1, 10, 40]) {
            node.fit_memory();
            process.sleep(Duration::from_millis(200)).await;
        }
    }
}

/// Counts the situations that show only in a node's metrics.
async fn watch_caches(world: Arc<World>, process: Process, node: Arc<Node>) {
    let mut counts = [0; CACHE_METRICS.len()];
    loop {
        process.sleep(Duration::from_secs(2)).await;
        let status = node.session().answer(request::Body::Status(wire::Status::default())).await;
        let Ok(reply::Body::Status(status)) = status else { continue };
        for ((metric, situation), count) in CACHE_METRICS.into_iter().zip(&mut counts) {
            if std::mem::replace(count, status.metrics[metric]) < *count {
                world.trace.count(situation);
            }
        }
    }
}

async fn boot(
    world: &Arc<World>,
    process: &Process,
    node: usize,
    ledger: &MemoryLedger,
) -> Result<Node, ProbeError> {
    let bucket = BucketClient { world: world.clone(), node: process.clone() };
    let storage = Storage::new(process.env(), Arc::new(bucket));
    let disk = world.plan.disk_bytes.map(|capacity_bytes| -> Arc<dyn FileCache> {
        Arc::new(DiskCache::open(world, node, capacity_bytes))
    });
    let network = Arc::new(Socket { world: world.clone(), caller: process.clone() });
    let mut config = world.plan.node.clone();
    (config.cluster.address, config.tree.ledger) = (address(node), ledger.clone());
    if world.plan.faults.contains(&Fault::LoseZone) {
        config.cluster.zone = format!("zone-{}", node % ZONES);
    }
    if disk.is_some() {
        config.cluster.restart_timeout = Duration::from_secs(20);
    }
    Node::start(process.env(), storage, disk, network, config).await
}
