//! The nemesis and its faults. They start at random times, overlap, and each heals itself in the
//! end.

use std::sync::Arc;
use std::time::Duration;

use tidemark_protocol::Offset;

use crate::actors::revive;
use crate::ambush::{Caught, Moment};
use crate::clusters::{copy_bucket, recreate_cluster};
use crate::dice::Dice;
use crate::machine::{Disk, Host, Process, Trouble};
use crate::oracle::manifests;
use crate::plan::{MAX_NODES, Partition};
use crate::restore::restore_manifest;
use crate::world::World;

/// How long an armed failpoint waits to be reached.
const AMBUSH_TIMEOUT: Duration = Duration::from_secs(15);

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
    DamageObject,
    DieAfterCommit,
    StaleOwner,
    StaleOwnerAndPrimary,
    LateOpen,
    StalePrimary,
    CopyBucket,
    RecreateCluster,
    RestoreManifest,
}

use Fault::*;

const FAULTS: [(Fault, &str); 28] = [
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
    (DamageObject, "fault: object corrupt"),
    (DieAfterCommit, "fault: worker killed between commit and segment"),
    (StaleOwner, "fault: stale owner woke"),
    (StaleOwnerAndPrimary, "fault: stale owner and primary woke together"),
    (LateOpen, "fault: stale owner opened late"),
    (StalePrimary, "fault: stale primary woke"),
    (CopyBucket, "fault: bucket copied"),
    (RecreateCluster, "fault: cluster recreated"),
    (RestoreManifest, "fault: manifest restored"),
];

/// The situation under which each kind of fault is counted.
pub fn fault_names() -> impl Iterator<Item = &'static str> {
    FAULTS.iter().map(|(_, name)| *name)
}

impl Fault {
    /// Swarm testing: a few kinds of fault reach deeper than all at once, which mostly keep the
    /// cluster down.
    pub(crate) fn draw(dice: &Dice) -> Vec<Self> {
        let rarity = dice.pick(&[1, 2, 4, 8]);
        let mut faults: Vec<_> =
            FAULTS.iter().map(|it| it.0).filter(|_| dice.one_in(rarity)).collect();
        // A dropped store cannot be made again from a trimmed log.
        if faults.contains(&DropStore) && faults.contains(&TrimLog) {
            let excluded = dice.pick(&[DropStore, TrimLog, TrimLog]);
            faults.retain(|fault| *fault != excluded);
        }
        faults
    }
}

/// Counts the faults that are still active.
#[derive(Default)]
pub(crate) struct Storm(Arc<()>);

impl Storm {
    /// Counts as an active fault while the result lives.
    pub(crate) fn prolong(&self) -> Arc<()> {
        self.0.clone()
    }

    fn is_over(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }
}

/// Injects the plan's faults, and returns once the last has healed.
pub(crate) async fn rage(world: &Arc<World>) {
    if [KillNode, StalePrimary].iter().any(|fault| world.plan.faults.contains(fault)) {
        world.nature.detach(cut_compactions_short(world.clone(), world.storm.prolong()));
    }
    while world.executor.now() < world.plan.storm {
        world.sleep(world.dice.up_to(world.plan.fault_gap)).await;
        let chosen = FAULTS.iter().filter(|(fault, _)| world.plan.faults.contains(fault));
        let Some(&(fault, name)) = world.dice.any(chosen) else { continue };
        let (shared, storm) = (world.clone(), world.storm.prolong());
        world.nature.detach(async move {
            shared.note(format_args!("FAULT {fault:?}"));
            if inject(&shared, fault).await.is_some() {
                shared.trace.count(name);
            }
            drop(storm);
        });
    }
    let over = world.until(Duration::from_secs(600), || world.storm.is_over()).await;
    assert!(over, "every fault mends itself");
    world.note(format_args!("the faults have stopped"));
}

/// `None` if the fault found no target.
async fn inject(world: &Arc<World>, fault: Fault) -> Option<()> {
    let dice = &world.dice;
    let partition = world.plan.any_partition(dice);
    match fault {
        KillWorker => crash(world, dice.any(world.workers.alive())?).await,
        KillNode => crash(world, dice.any(world.nodes.alive())?).await,
        KillAllNodes => {
            let nodes = world.nodes.alive();
            (0..MAX_NODES).for_each(|node| *world.nodes.disk(node) = Disk::default());
            futures::future::join_all(nodes.into_iter().map(|node| crash(world, node))).await;
        }
        Pause => {
            let _paused = pause(world, any_process(world)?, partition.task);
            world.sleep(a_while(dice)).await;
        }
        Stutter => stutter(world, any_process(world)?, partition.task).await,
        JumpClock => {
            let (process, forward) =
                (any_process(world)?, a_while(dice) * dice.pick(&[1, 1, 1_000]));
            world.note(format_args!("the clock of {process:?} jumps {forward:?}"));
            process.jump(forward);
        }
        MoveTask => world.workers.move_task(partition.task, Host::Nature),
        Drain => world.nodes.drain(dice.below(MAX_NODES)),
        Join => revive(world, Host::Node(dice.below(MAX_NODES))),
        Cut | Isolate | BadNetwork | BadBucket | BadLog => {
            suffer(world, &troubles(world, fault)?).await
        }
        BadDisk => spoil_disk(world, dice.any(world.nodes.alive())?).await,
        TimeOutTransaction => world.log.task(partition.task).fence(),
        CompactLog | TrimLog => forget(world, partition, fault).await?,
        DropStore if dice.one_in(2) => world.office.drop_store(world, partition).await,
        DropStore => rebuild(world, partition).await,
        DamageObject => damage(world, partition).await?,
        DieAfterCommit => {
            let owner = ambush(world, Moment::Committed, None).await?;
            crash(world, owner.process.clone()).await;
        }
        StaleOwner => stale_owner(world, Moment::Committed).await?,
        LateOpen => {
            world.workers.move_task(partition.task, Host::Nature);
            stale_owner(world, dice.pick(&[Moment::Opening, Moment::Opening, Moment::Opened]))
                .await?;
        }
        StaleOwnerAndPrimary => stale_owner_and_primary(world).await?,
        StalePrimary => stale_primary(world).await?,
        CopyBucket => copy_bucket(world, partition).await,
        RecreateCluster => recreate_cluster(world).await?,
        RestoreManifest => restore_manifest(world, partition).await?,
    }
    Some(())
}

/// Well within a lease, about as long as one, or far longer.
pub(crate) fn a_while(dice: &Dice) -> Duration {
    dice.millis(dice.pick(&[1..1_000, 1_000..8_000, 1_000..8_000, 8_000..35_000]))
}

fn any_process(world: &World) -> Option<Process> {
    world.dice.any(world.nodes.alive().into_iter().chain(world.workers.alive()))
}

fn pause(world: &World, process: Process, task: usize) -> Caught {
    world.note(format_args!("{process:?} is paused"));
    Caught::new(process, task)
}

/// Runs only for moments, between pauses about as long as a lease.
async fn stutter(world: &World, process: Process, task: usize) {
    for _ in 0..8 {
        let paused = pause(world, process.clone(), task);
        world.sleep(world.dice.up_to(world.plan.node.cluster.lease * 3 / 2)).await;
        drop(paused);
        world.sleep(world.dice.up_to(world.plan.bucket_latency * 5)).await;
    }
}

async fn crash(world: &Arc<World>, process: Process) {
    world.note(format_args!("{process:?} is killed"));
    process.kill();
    if matches!(process.host, Host::Worker(_)) && world.dice.one_in(2) {
        (0..world.plan.tasks).for_each(|task| world.workers.move_task(task, process.host));
    }
    world.sleep(a_while(&world.dice)).await;
    revive(world, process.host);
}

fn troubles(world: &World, fault: Fault) -> Option<Vec<Trouble>> {
    use Trouble::{Down, Flaky, HeldMessages, Late, LosingAnswers, Resets, Slow, Throttling};
    let dice = &world.dice;
    let host = any_process(world)?.host;
    let service = if matches!(host, Host::Node(_)) { Host::Bucket } else { Host::Log };
    let peers = (0..MAX_NODES).map(Host::Node).chain((0..world.plan.workers).map(Host::Worker));
    let both_ways = |other| [Trouble::Cut(host, other), Trouble::Cut(other, host)];
    Some(match fault {
        Cut => {
            let other = dice.pick(&[service, dice.any(world.nodes.alive())?.host]);
            both_ways(other)[dice.pick(&[0..1, 1..2, 0..2])].to_vec()
        }
        Isolate => peers.chain(dice.one_in(2).then_some(service)).flat_map(both_ways).collect(),
        BadNetwork => vec![dice.pick(&[Resets, HeldMessages, HeldMessages])],
        _ => {
            let service = if fault == BadLog { Host::Log } else { Host::Bucket };
            let kinds = [Down, Throttling, Flaky, Slow, LosingAnswers, LosingAnswers, Late, Late];
            vec![dice.pick(&kinds)(service)]
        }
    })
}

async fn suffer(world: &World, troubles: &[Trouble]) {
    world.note(format_args!("{troubles:?} begins"));
    troubles.iter().for_each(|trouble| world.troubles.begin(*trouble));
    world.sleep(a_while(&world.dice)).await;
    troubles.iter().for_each(|trouble| world.troubles.end(*trouble));
    world.note(format_args!("{troubles:?} ends"));
}

async fn spoil_disk(world: &Arc<World>, process: Process) {
    let Host::Node(node) = process.host else { unreachable!("only nodes have disks") };
    match world.dice.below(4) {
        0 => world.nodes.disk(node).damage(&world.dice),
        1 => *world.nodes.disk(node) = Disk::default(),
        2 => {
            world.nodes.disk(node).full = true;
            world.sleep(a_while(&world.dice)).await;
            world.nodes.disk(node).full = false;
        }
        _ => {
            let mut old = world.nodes.disk(node).clone();
            world.sleep(a_while(&world.dice)).await;
            if world.dice.one_in(2) {
                old.damage(&world.dice);
            }
            *world.nodes.disk(node) = old;
            crash(world, process).await;
        }
    }
}

/// For a while, trims or compacts the log up to the store's durable offset.
async fn forget(world: &World, partition: Partition, fault: Fault) -> Option<()> {
    // Log compaction would change stream time, and with it the age of rows.
    if fault == CompactLog && world.plan.stores[partition.store].retention_ms != 0 {
        return None;
    }
    let (end, mut forgotten) = (world.executor.now() + a_while(&world.dice), Offset::ZERO);
    while world.executor.now() < end {
        let durable = world.ledgers.of(partition).durable();
        if std::mem::replace(&mut forgotten, durable) < durable {
            world.note(format_args!("{fault:?} of {} below {durable}", partition.id()));
            let log = &mut world.log.task(partition.task).stores[partition.store];
            if fault == TrimLog { log.trim(durable) } else { log.compact(durable) }
        }
        world.sleep(world.dice.millis(1..100)).await;
    }
    Some(())
}

/// Mostly while the job stands still, since its owner would take the replay over at once.
async fn rebuild(world: &Arc<World>, partition: Partition) {
    let workers = world.workers.alive().into_iter().filter(|_| !world.dice.one_in(4));
    let _paused: Vec<_> = workers.map(|worker| pause(world, worker, partition.task)).collect();
    world.office.rebuild(world, partition).await;
}

/// Corrupts or removes a live object. Later it is restored as from a backup, unless a rebuild has
/// made that needless.
async fn damage(world: &Arc<World>, partition: Partition) -> Option<()> {
    let path = manifests::any_live_object(world, partition)?;
    if world.ledgers.of(partition).corrupt.contains(&path) {
        return None;
    }
    let whole = world.objects.object(&path)?;
    let is_removed = world.dice.one_in(3) && !manifests::is_last_object(world, partition, &path);
    let mut corrupt = (!is_removed).then(|| whole.clone());
    corrupt.iter_mut().for_each(|object| object.bytes = world.dice.damage(&object.bytes));
    world.note(format_args!("{path} is {}", if corrupt.is_some() { "corrupt" } else { "removed" }));
    world.ledgers.of(partition).corrupt.push(path.clone());
    world.objects.tamper(&path, corrupt.clone());
    world.sleep(a_while(&world.dice)).await;
    if world.plan.faults.contains(&DropStore) && world.dice.one_in(2) {
        rebuild(world, partition).await;
    }
    if world.objects.object(&path) == corrupt && manifests::is_live(world, partition, &path) {
        world.note(format_args!("{path} is restored"));
        world.objects.tamper(&path, Some(whole));
    }
    Some(())
}

async fn ambush(world: &World, moment: Moment, task: Option<usize>) -> Option<Caught> {
    let caught = world.ambushes.lay(moment, task);
    let caught = world.nature.env().timeout(AMBUSH_TIMEOUT, caught).await.ok()?.ok()?;
    world
        .note(format_args!("{:?} is paused at {moment:?} of task {}", caught.process, caught.task));
    Some(caught)
}

/// The old owner wakes long after its task has moved. Or it wakes between the new owner's open and
/// its replay, when the old one's segment starts at exactly the right offset.
async fn stale_owner(world: &World, moment: Moment) -> Option<()> {
    let old = ambush(world, moment, None).await?;
    if world.dice.one_in(2) {
        world.workers.move_task(old.task, old.process.host);
        world.sleep(world.dice.millis(1_000..35_000)).await;
        return Some(());
    }
    world.sleep(a_while(&world.dice)).await;
    world.workers.move_task(old.task, old.process.host);
    let _new = ambush(world, Moment::Opened, Some(old.task)).await?;
    drop(old);
    world.sleep(world.dice.millis(10..1_000)).await;
    Some(())
}

async fn stale_owner_and_primary(world: &World) -> Option<()> {
    let owner = ambush(world, Moment::Committed, None).await?;
    let primary = world.ledgers.of(Partition { task: owner.task, store: 0 }).primary.clone()?;
    let cut = Trouble::Cut(primary.host, Host::Bucket);
    let primary = pause(world, primary, owner.task);
    world.workers.move_task(owner.task, owner.process.host);
    world.sleep(world.dice.millis(8_000..35_000)).await;
    drop((owner, primary));
    // Cut off from the bucket, only its own clock can tell it that it is no longer the primary.
    if world.dice.one_in(2) {
        suffer(world, &[cut]).await;
    }
    Some(())
}

/// A primary stops half way through its work, and wakes after a takeover, or even after its store
/// was dropped and made again.
async fn stale_primary(world: &World) -> Option<()> {
    let moment = world.dice.pick(&[Moment::Compacting, Moment::Swapping, Moment::Deleting]);
    let primary = ambush(world, moment, None).await?;
    world.trace.count(match moment {
        Moment::Compacting => "primary stopped in a compaction",
        Moment::Swapping => "primary stopped before a swap",
        _ => "primary stopped before a delete",
    });
    world.sleep(world.dice.millis(5_000..20_000)).await;
    if world.plan.faults.contains(&DropStore) && world.dice.one_in(2) {
        let store = world.dice.below(world.plan.stores.len());
        world.office.drop_store(world, Partition { task: primary.task, store }).await;
        world.trace.count("store dropped under a stopped primary");
    }
    world.sleep(world.dice.millis(0..15_000)).await;
    Some(())
}

/// Leaves compactions half done for the next primary. They are too rare for an ordinary fault to
/// wait for one.
async fn cut_compactions_short(world: Arc<World>, _storm: Arc<()>) {
    while world.executor.now() < world.plan.storm {
        let Some(primary) = ambush(&world, Moment::Staged, None).await else { continue };
        world.trace.count("primary stopped with a compaction half done");
        match world.dice.one_in(2) {
            true => crash(&world, primary.process.clone()).await,
            false => world.sleep(world.dice.millis(5_000..10_000)).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::channel::oneshot;

    use super::*;
    use crate::trace::Trace;

    /// A partition of which nothing is left looks new, and no store could tell.
    #[test]
    fn damage_never_removes_the_last_object_of_a_partition() {
        let world = &World::new(0, Trace::new(oneshot::channel().0), false);
        let partition = Partition { task: 0, store: 0 };
        let story = async {
            (0..world.plan.nodes)
                .map(Host::Node)
                .chain([Host::Worker(0)])
                .for_each(|it| revive(world, it));
            let has_file = || manifests::any_live_object(world, partition).is_some();
            assert!(world.until(Duration::from_secs(600), has_file).await);
            let live = || {
                let mut paths = world.objects.paths();
                paths.retain(|path| manifests::is_live(world, partition, path));
                paths.len()
            };
            assert!(live() > 1);
            for _ in 0..1000 {
                // It is given no time to restore anything.
                _ = damage(world, partition).now_or_never();
                world.ledgers.of(partition).corrupt.clear();
            }
            assert_eq!(live(), 1);
        };
        assert!(world.executor.run(story).is_ok());
        world.executor.shut_down();
    }
}
