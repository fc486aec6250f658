//! The nemesis and its faults. They start at random times, overlap, and each heals itself in the
//! end.

use std::sync::Arc;
use std::time::Duration;

use tidemark_protocol::Offset;

use crate::actors::ensure_running;
use crate::bundle_faults;
use crate::constants::{FAILPOINT_TIMEOUT, MAX_NODES, ZONES};
use crate::failpoints::{Failpoint, Paused};
use crate::machine::{Disk, Host, Outage, Process};
use crate::new_cluster::{copy_bucket, recreate_cluster};
use crate::oracle::manifests;
use crate::plan::Partition;
use crate::rng::SeededRng;
use crate::trimmed_replay::{may_give_up, trim, trim_during_rebuild};
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    KillWorker,
    KillNode,
    KillAllNodes,
    Pause,
    Stutter,
    JumpClock,
    MoveTask,
    Drain,
    Join,
    Cut,
    Isolate,
    BadNetwork,
    BadBucket,
    BadLog,
    BadDisk,
    TimeOutTransaction,
    CompactLog,
    TrimLog,
    DropStore,
    CorruptObject,
    DieAfterCommit,
    StaleOwner,
    StaleOwnerAndPrimary,
    LateOpen,
    StalePrimary,
    CopyBucket,
    RecreateCluster,
    RestoreOldCopies,
    Restart,
    LoseZone,
}

use Fault::*;

const FAULTS: [(Fault, &str); 30] = [
    (KillWorker, "fault: worker killed"),
    (KillNode, "fault: node killed"),
    (KillAllNodes, "fault: all nodes killed and wiped"),
    (Pause, "fault: process paused"),
    (Stutter, "fault: process stuttered"),
    (JumpClock, "fault: clock jumped"),
    (MoveTask, "fault: task moved"),
    (Drain, "fault: node drained"),
    (Join, "fault: node joined"),
    (Cut, "fault: link cut"),
    (Isolate, "fault: host isolated"),
    (BadNetwork, "fault: bad network"),
    (BadBucket, "fault: bad bucket"),
    (BadLog, "fault: bad log"),
    (BadDisk, "fault: bad disk"),
    (TimeOutTransaction, "fault: transaction timed out"),
    (CompactLog, "fault: log compacted"),
    (TrimLog, "fault: log trimmed"),
    (DropStore, "fault: store dropped"),
    (CorruptObject, "fault: object corrupt"),
    (DieAfterCommit, "fault: worker killed between commit and segment"),
    (StaleOwner, "fault: stale owner woke"),
    (StaleOwnerAndPrimary, "fault: stale owner and primary woke together"),
    (LateOpen, "fault: stale owner opened late"),
    (StalePrimary, "fault: stale primary woke"),
    (CopyBucket, "fault: bucket copied"),
    (RecreateCluster, "fault: cluster recreated"),
    (RestoreOldCopies, "fault: old copies restored"),
    (Restart, "fault: node restarted in place"),
    (LoseZone, "fault: zone lost"),
];

/// The situation under which each kind of fault is counted.
pub fn fault_names() -> impl Iterator<Item = &'static str> {
    FAULTS.iter().map(|(_, name)| *name)
}

impl Fault {
    /// Swarm testing: a few kinds of fault reach deeper than all at once, which mostly keep the
    /// cluster down.
    pub(crate) fn draw(rng: &SeededRng) -> Vec<Self> {
        let rarity = rng.pick(&[1, 2, 4, 8]);
        let mut faults: Vec<_> =
            FAULTS.iter().map(|it| it.0).filter(|_| rng.one_in(rarity)).collect();
        // A dropped store cannot be made again from a trimmed log.
        if faults.contains(&DropStore) && faults.contains(&TrimLog) {
            let excluded = rng.pick(&[DropStore, TrimLog, TrimLog]);
            faults.retain(|fault| *fault != excluded);
        }
        faults
    }
}

/// Counts the faults that are still active.
#[derive(Default)]
pub(crate) struct ActiveFaults(Arc<()>);

impl ActiveFaults {
    /// Counts as an active fault while the result lives.
    pub(crate) fn add_one(&self) -> Arc<()> {
        self.0.clone()
    }

    fn is_over(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }
}

/// Injects the plan's faults, and returns once the last has healed.
pub(crate) async fn run_nemesis(world: &Arc<World>) {
    if [KillNode, StalePrimary].iter().any(|fault| world.plan.faults.contains(fault)) {
        world.simulator.detach(cut_compactions_short(world.clone(), world.active.add_one()));
    }
    if world.rng.one_in(2) {
        world.simulator.detach(crate::bad_takeovers::run(world.clone(), world.active.add_one()));
    }
    while world.executor.now() < world.plan.active {
        world.sleep(world.rng.up_to(world.plan.fault_gap)).await;
        let chosen = FAULTS.iter().filter(|(fault, _)| world.plan.faults.contains(fault));
        let Some(&(fault, name)) = world.rng.any(chosen) else { continue };
        let (shared, active) = (world.clone(), world.active.add_one());
        world.simulator.detach(async move {
            shared.note(format_args!("FAULT {fault:?}"));
            if inject(&shared, fault).await.is_some() {
                shared.trace.count(name);
            }
            drop(active);
        });
    }
    let over = world.until(Duration::from_secs(600), || world.active.is_over()).await;
    assert!(over, "every fault heals itself");
    world.note(format_args!("the faults have stopped"));
}

/// `None` if the fault found no target.
async fn inject(world: &Arc<World>, fault: Fault) -> Option<()> {
    let rng = &world.rng;
    let partition = world.plan.any_partition(rng);
    match fault {
        KillWorker => crash(world, rng.any(world.workers.alive())?).await,
        KillNode => crash(world, rng.any(world.nodes.alive())?).await,
        KillAllNodes => {
            let nodes = world.nodes.alive();
            (0..MAX_NODES).for_each(|node| world.nodes.disk(node).replace(&Disk::default()));
            futures::future::join_all(nodes.into_iter().map(|node| crash(world, node))).await;
        }
        Pause => {
            let _paused = pause(world, any_process(world)?, partition.task);
            world.sleep(a_while(rng)).await;
        }
        Stutter => stutter(world, any_process(world)?, partition.task).await,
        JumpClock => {
            let (process, forward) = (any_process(world)?, a_while(rng) * rng.pick(&[1, 1, 1_000]));
            world.note(format_args!("the clock of {process:?} jumps {forward:?}"));
            process.jump(forward);
        }
        MoveTask => world.workers.move_task(partition.task, Host::Simulator),
        Drain => world.nodes.drain(rng.below(MAX_NODES)),
        Restart => restart(world, rng.below(MAX_NODES)).await?,
        LoseZone => {
            let zone = rng.below(ZONES);
            let is_there = |it: &Process| matches!(it.host, Host::Node(at) | Host::Worker(at) if at % ZONES == zone);
            let lost =
                world.nodes.alive().into_iter().chain(world.workers.alive()).filter(is_there);
            futures::future::join_all(lost.map(|process| crash(world, process))).await;
        }
        Join => ensure_running(world, Host::Node(rng.below(MAX_NODES))),
        Cut | Isolate | BadNetwork | BadBucket | BadLog => {
            suffer_outages(world, &outages(world, fault)?).await
        }
        BadDisk => break_disk(world, rng.any(world.nodes.alive())?).await,
        TimeOutTransaction => world.log.task(partition.task).fence(),
        TrimLog if world.plan.trims_replays && rng.one_in(4) => trim(world, partition)?,
        TrimLog if world.plan.trims_replays => trim_during_rebuild(world, partition).await,
        CompactLog | TrimLog => forget(world, partition, fault).await?,
        DropStore if world.plan.trims_replays && !rng.one_in(4) => {
            trim_during_rebuild(world, partition).await
        }
        DropStore if rng.one_in(2) => drop_store(world, partition).await,
        DropStore => rebuild(world, partition).await,

        CorruptObject => corrupt(world, partition).await?,
        DieAfterCommit => {
            let owner = armed(world, Failpoint::Committed, None).await?;
            crash(world, owner.process.clone()).await;
        }
        StaleOwner => stale_owner(world, Failpoint::Committed).await?,
        LateOpen => {
            world.workers.move_task(partition.task, Host::Simulator);
            stale_owner(
                world,
                rng.pick(&[Failpoint::Opening, Failpoint::Opening, Failpoint::Opened]),
            )
            .await?;
        }
        StaleOwnerAndPrimary => stale_owner_and_primary(world).await?,
        StalePrimary => stale_primary(world).await?,
        CopyBucket => copy_bucket(world, partition).await,
        RecreateCluster => recreate_cluster(world).await?,

        RestoreOldCopies => bundle_faults::restore_old_copies(world).await?,
    }
    Some(())
}

/// Well within a lease, about as long as one, or far longer.
pub(crate) fn a_while(rng: &SeededRng) -> Duration {
    rng.millis(rng.pick(&[1..1_000, 1_000..8_000, 1_000..8_000, 8_000..35_000]))
}

fn any_process(world: &World) -> Option<Process> {
    world.rng.any(world.nodes.alive().into_iter().chain(world.workers.alive()))
}

fn pause(world: &World, process: Process, task: usize) -> Paused {
    world.note(format_args!("{process:?} is paused"));
    Paused::new(process, task)
}

/// Runs only for moments, between pauses about as long as a lease.
async fn stutter(world: &World, process: Process, task: usize) {
    for _ in 0..8 {
        let paused = pause(world, process.clone(), task);
        world.sleep(world.rng.up_to(world.plan.node.cluster.lease * 3 / 2)).await;
        drop(paused);
        world.sleep(world.rng.up_to(world.plan.bucket_latency * 5)).await;
    }
}

async fn restart(world: &Arc<World>, node: usize) -> Option<()> {
    let process = world.nodes.drain_to_restart(node)?;
    world.until(Duration::from_secs(60), || !process.is_alive()).await.then_some(())?;
    world.sleep(a_while(&world.rng)).await;
    ensure_running(world, process.host);
    Some(())
}

pub(crate) async fn crash(world: &Arc<World>, process: Process) {
    world.note(format_args!("{process:?} is killed"));
    process.kill();
    if matches!(process.host, Host::Worker(_)) && world.rng.one_in(2) {
        (0..world.plan.tasks).for_each(|task| world.workers.move_task(task, process.host));
    }
    world.sleep(a_while(&world.rng)).await;
    ensure_running(world, process.host);
}

fn outages(world: &World, fault: Fault) -> Option<Vec<Outage>> {
    use Outage::{DelayedMessages, Down, Flaky, Late, LosingAnswers, Resets, Slow, Throttling};
    let rng = &world.rng;
    let host = any_process(world)?.host;
    let service = if matches!(host, Host::Node(_)) { Host::Bucket } else { Host::Log };
    let peers = (0..MAX_NODES).map(Host::Node).chain((0..world.plan.workers).map(Host::Worker));
    let both_ways = |other| [Outage::Cut(host, other), Outage::Cut(other, host)];
    Some(match fault {
        Cut => {
            let other = rng.pick(&[service, rng.any(world.nodes.alive())?.host]);
            both_ways(other)[rng.pick(&[0..1, 1..2, 0..2])].to_vec()
        }
        Isolate => peers.chain(rng.one_in(2).then_some(service)).flat_map(both_ways).collect(),
        BadNetwork => vec![rng.pick(&[Resets, DelayedMessages, DelayedMessages])],
        _ => {
            let service = if fault == BadLog { Host::Log } else { Host::Bucket };
            let kinds = [Down, Throttling, Flaky, Slow, LosingAnswers, LosingAnswers, Late, Late];
            vec![rng.pick(&kinds)(service)]
        }
    })
}

async fn suffer_outages(world: &World, outages: &[Outage]) {
    world.note(format_args!("{outages:?} begins"));
    outages.iter().for_each(|outage| world.outages.begin(*outage));
    world.sleep(a_while(&world.rng)).await;
    outages.iter().for_each(|outage| world.outages.end(*outage));
    world.note(format_args!("{outages:?} ends"));
}

async fn break_disk(world: &Arc<World>, process: Process) {
    let Host::Node(node) = process.host else { unreachable!("only nodes have disks") };
    match world.rng.below(4) {
        0 => world.nodes.disk(node).corrupt(&world.rng),
        1 => world.nodes.disk(node).replace(&Disk::default()),
        2 => {
            world.nodes.disk(node).full = true;
            world.sleep(a_while(&world.rng)).await;
            world.nodes.disk(node).full = false;
        }
        _ => {
            let mut old = world.nodes.disk(node).copy();
            world.sleep(a_while(&world.rng)).await;
            if world.rng.one_in(2) {
                old.corrupt(&world.rng);
            }
            world.nodes.disk(node).replace(&old);
            crash(world, process).await;
        }
    }
}

/// For a while, trims or compacts the log up to the store's durable offset.
async fn forget(world: &World, partition: Partition, fault: Fault) -> Option<()> {
    // Log compaction would change stream time, and with it the age of rows.
    if fault == CompactLog && world.plan.stores[partition.store].expires() {
        return None;
    }
    let (end, mut forgotten) = (world.executor.now() + a_while(&world.rng), Offset::ZERO);
    while world.executor.now() < end {
        let durable = world.facts.of(partition).durable();
        if std::mem::replace(&mut forgotten, durable) < durable {
            world.note(format_args!("{fault:?} of {} below {durable}", partition.id()));
            let log = &mut world.log.task(partition.task).stores[partition.store];
            if fault == TrimLog { log.trim(durable) } else { log.compact(durable) }
        }
        world.sleep(world.rng.millis(1..100)).await;
    }
    Some(())
}

async fn drop_store(world: &World, partition: Partition) {
    if !world.plan.trims_replays || may_give_up(world, partition) {
        world.operator.drop_store(world, partition).await;
    }
}

/// Mostly while the job stands still, since its owner would take the replay over at once.
pub(crate) async fn rebuild(world: &Arc<World>, partition: Partition) {
    let workers = world.workers.alive().into_iter().filter(|_| !world.rng.one_in(4));
    let _paused: Vec<_> = workers.map(|worker| pause(world, worker, partition.task)).collect();
    world.operator.rebuild(world, partition).await;
}

/// Corrupts or removes a live object. Later it is restored as from a backup, unless a rebuild has
/// made that needless.
async fn corrupt(world: &Arc<World>, partition: Partition) -> Option<()> {
    if world.rng.one_in(2) {
        return bundle_faults::damage(world).await;
    }
    let path = manifests::any_live_file(world, partition)?;
    if world.facts.of(partition).corrupt.contains(&path) {
        return None;
    }
    let whole = world.objects.stored(&path)?;
    let is_removed = world.rng.one_in(3);
    let mut corrupt = (!is_removed).then(|| whole.clone());
    corrupt.iter_mut().for_each(|object| object.bytes = world.rng.corrupt(&object.bytes));
    world.note(format_args!("{path} is {}", if corrupt.is_some() { "corrupt" } else { "removed" }));
    world.facts.of(partition).corrupt.push(path.clone());
    world.objects.tamper(&path, corrupt.clone());
    world.sleep(a_while(&world.rng)).await;
    if world.plan.faults.contains(&DropStore) && world.rng.one_in(2) {
        rebuild(world, partition).await;
    }
    if world.objects.object(&path) == corrupt && manifests::is_live(world, partition, &path) {
        world.note(format_args!("{path} is restored"));
        world.objects.tamper(&path, Some(whole));
    }
    Some(())
}

pub(crate) async fn armed(world: &World, point: Failpoint, task: Option<usize>) -> Option<Paused> {
    let paused = world.failpoints.arm(point, task);
    let paused = world.simulator.env().timeout(FAILPOINT_TIMEOUT, paused).await.ok()?.ok()?;
    world.note(format_args!("{:?} is paused at {point:?} of task {}", paused.process, paused.task));
    Some(paused)
}

/// The old owner wakes long after its task has moved. Or it wakes between the new owner's open and
/// its replay, when the old one's segment starts at exactly the right offset.
async fn stale_owner(world: &World, point: Failpoint) -> Option<()> {
    let old = armed(world, point, None).await?;
    if world.rng.one_in(2) {
        world.workers.move_task(old.task, old.process.host);
        world.sleep(world.rng.millis(1_000..35_000)).await;
        return Some(());
    }
    world.sleep(a_while(&world.rng)).await;
    world.workers.move_task(old.task, old.process.host);
    let _new = armed(world, Failpoint::Opened, Some(old.task)).await?;
    drop(old);
    world.sleep(world.rng.millis(10..1_000)).await;
    Some(())
}

async fn stale_owner_and_primary(world: &World) -> Option<()> {
    let owner = armed(world, Failpoint::Committed, None).await?;
    let primary = world.facts.of(Partition { task: owner.task, store: 0 }).primary.clone()?;
    let cut = Outage::Cut(primary.host, Host::Bucket);
    let primary = pause(world, primary, owner.task);
    world.workers.move_task(owner.task, owner.process.host);
    world.sleep(world.rng.millis(8_000..35_000)).await;
    drop((owner, primary));
    // Cut off from the bucket, only its own clock can tell it that it is no longer the primary.
    if world.rng.one_in(2) {
        suffer_outages(world, &[cut]).await;
    }
    Some(())
}

/// A primary stops half way through its work, and wakes after a takeover, or even after its store
/// was dropped and made again.
async fn stale_primary(world: &World) -> Option<()> {
    let point =
        world.rng.pick(&[Failpoint::Compacting, Failpoint::WritingManifest, Failpoint::Deleting]);
    let primary = armed(world, point, None).await?;
    world.trace.count(match point {
        Failpoint::Compacting => "primary stopped in a compaction",
        Failpoint::WritingManifest => "primary stopped before a manifest write",
        _ => "primary stopped before a delete",
    });
    world.sleep(world.rng.millis(5_000..20_000)).await;
    if world.plan.faults.contains(&DropStore) && world.rng.one_in(2) {
        let store = world.rng.below(world.plan.stores.len());
        drop_store(world, Partition { task: primary.task, store }).await;
        world.trace.count("store dropped under a stopped primary");
    }
    world.sleep(world.rng.millis(0..15_000)).await;
    Some(())
}

/// Leaves compactions half done for the next primary. They are too rare for an ordinary fault to
/// wait for one.
async fn cut_compactions_short(world: Arc<World>, _active: Arc<()>) {
    while world.executor.now() < world.plan.active {
        let Some(primary) = armed(&world, Failpoint::Staged, None).await else { continue };
        world.trace.count("primary stopped with a compaction half done");
        match world.rng.one_in(2) {
            true => crash(&world, primary.process.clone()).await,
            false => world.sleep(world.rng.millis(5_000..10_000)).await,
        }
    }
}
