//! Takes snapshots for the owners of both jobs. In the operator's process it reads, marks and releases them,
//! and drops stores of the job without a log.

use std::sync::Arc;
use std::time::Duration;

use tidemark_client::{Client, Error, SnapshotUpdate, Task};
use tidemark_protocol::{Offset, PartitionId, SnapshotId};

use crate::actors::operator::random_read;
use crate::constants::KEPT_SNAPSHOTS;
use crate::machine::Process;
use crate::oracle::manifests::partition_of;
use crate::oracle::snapshots::{self, has_log};
use crate::oracle::{State, allowed_errors};
use crate::world::World;

/// Commits at `position`, and asks for a snapshot in which `partitions` must have `states`. It does not wait for
/// that, so several may be under way.
pub(super) async fn take(
    (world, worker): (&Arc<World>, &Process),
    task: &mut Task,
    position: u64,
    partitions: Vec<PartitionId>,
    states: &[State],
) -> Result<(), Error> {
    let id = SnapshotId::new(world.rng.bits() | 1).expect("it is odd");
    world.note(format_args!("{worker:?} asks for snapshot {id} of {}", partitions[0].task));
    for (partition, state) in partitions.iter().zip(states) {
        world.snapshots.of(partition).expected.insert(id, state.clone());
    }
    let (pending, world) = (task.start_snapshot(position, id).await?, world.clone());
    // The owner's next call meets any error too.
    worker.detach(async move {
        if pending.await.is_ok() {
            partitions.iter().for_each(|partition| snapshots::confirmed(&world, partition, id));
        }
    });
    Ok(())
}

/// Whether `why` says that the partition has no snapshot `id`, and that may be so.
pub(super) fn is_unknown_rightly(
    world: &World,
    partition: &PartitionId,
    id: SnapshotId,
    why: &str,
) -> bool {
    why.contains(&format!("{partition} has no snapshot {id}"))
        && (world.snapshots.of(partition).may_be_released(id))
}

pub(super) async fn run(world: Arc<World>, operator: Process, client: Client) {
    let rng = &world.rng;
    loop {
        world.sleep(rng.up_to(world.plan.pace * 6)).await;
        let partition = rng.any(world.plan.partitions_with_snapshots()).expect("there are some");
        let outcome = match rng.below(400) {
            0..3 if !has_log(&partition) => drop_store(&world, &client, &partition).await,
            3..10 => {
                let (world, client, partition) = (world.clone(), client.clone(), partition.clone());
                operator.detach(async move {
                    check(&world, &partition, update(&world, &client, &partition, true).await);
                });
                Ok(())
            }
            10..200 => update(&world, &client, &partition, false).await,
            200..260 if !has_log(&partition) => {
                read_last_complete(&world, &client, &partition).await
            }
            _ => read(&world, &client, &partition).await,
        };
        check(&world, &partition, outcome);
    }
}

fn check(world: &World, partition: &PartitionId, outcome: Result<(), Error>) {
    if let Err(error) = outcome {
        allowed_errors::check(
            world,
            partition_of(world, &format!("manifests/{partition}")),
            &error,
        );
    }
}

/// Marks one, and releases any but a few.
async fn update(
    world: &World,
    client: &Client,
    partition: &PartitionId,
    may_wait: bool,
) -> Result<(), Error> {
    let rng = &world.rng;
    let update = {
        let mut facts = world.snapshots.of(partition);
        // Named ones mostly stay for long enough to be copied.
        let stored = facts.stored.iter().filter(|it| it.label.is_none() || rng.one_in(50));
        let mut release = Vec::from_iter(stored.map(|snapshot| snapshot.id));
        let complete = rng
            .any(release.clone())
            .filter(|&id| facts.stored(id).is_some_and(|it| it.label.is_none()));
        let complete = Vec::from_iter(complete);
        for _ in 0..rng.pick(&KEPT_SNAPSHOTS).min(release.len()) {
            release.remove(rng.pick(&[0, release.len() - 1, rng.below(release.len())]));
        }
        facts.marked.extend(&complete);
        facts.given_up.extend(&release);
        SnapshotUpdate { complete, release, may_wait }
    };
    world.note(format_args!("the operator asks for {update:?} of {partition}"));
    client.update_snapshots(partition, &update).await?;
    world.trace.add("snapshot update that waited for a flush", may_wait.into());
    let is_undone = |it: &snapshots::Stored| {
        update.release.contains(&it.id) || update.complete.contains(&it.id) && !it.is_complete
    };
    if world.snapshots.of(partition).stored.iter().any(is_undone) {
        world.violate(
            "update confirmed before it was durable",
            format!("{update:?} of {partition}"),
        );
    }
    Ok(())
}

async fn read(world: &World, client: &Client, partition: &PartitionId) -> Result<(), Error> {
    let stored = world.rng.any(&world.snapshots.of(partition).stored).cloned();
    let Some(stored) = stored else { return Ok(()) };
    let reader = client.reader(partition.clone(), Offset::ZERO, Duration::ZERO);
    let (offset, results) = match random_read(world, &reader.at_snapshot(stored.id), 0).await {
        Err(Error::Invalid(why)) if is_unknown_rightly(world, partition, stored.id, &why) => {
            world.trace.count("read of a released snapshot refused");
            return Ok(());
        }
        other => other?,
    };
    world.trace.count("read at a snapshot");
    if offset != stored.offset {
        world.violate("external read at a wrong offset", format!("{offset} for {}", stored.id));
    }
    snapshots::check_read(world, partition, stored.id, &results);
    Ok(())
}

/// A reader that names no snapshot must get one that is complete, and never the present rows. It is the last
/// such one, unless others have been marked or released meanwhile.
async fn read_last_complete(
    world: &World,
    client: &Client,
    partition: &PartitionId,
) -> Result<(), Error> {
    let last_complete = || {
        let facts = world.snapshots.of(partition);
        let last = facts.stored.iter().rfind(|snapshot| snapshot.is_complete);
        last.map(|it| (it.id, it.offset, facts.may_be_released(it.id)))
    };
    // The primary may answer before it has heard that its last write has landed.
    let Some(before @ (id, _, false)) = last_complete() else { return Ok(()) };
    let mark = SnapshotUpdate { complete: vec![id], ..SnapshotUpdate::default() };
    client.update_snapshots(partition, &mark).await?;
    let reader = client.reader(partition.clone(), Offset::ZERO, Duration::ZERO);
    let (offset, results) = match random_read(world, &reader, 0).await {
        Err(Error::Invalid(_)) if world.snapshots.of(partition).was_dropped => return Ok(()),
        other => other?,
    };
    if last_complete() == Some(before) {
        world.trace.count("read at the last complete snapshot");
        if offset != before.1 {
            world.violate("external read at a wrong offset", format!("{offset} for {id}"));
        }
        snapshots::check_read(world, partition, id, &results);
    }
    Ok(())
}

async fn drop_store(world: &World, client: &Client, partition: &PartitionId) -> Result<(), Error> {
    let releases_snapshots = world.rng.one_in(2);
    world
        .note(format_args!("the operator drops {partition}; with snapshots: {releases_snapshots}"));
    let earlier = {
        let mut facts = world.snapshots.of(partition);
        facts.was_dropped = true;
        facts.are_all_given_up |= releases_snapshots;
        facts.stored.clone()
    };
    if !releases_snapshots {
        client.drop_store(partition).await?;
        world.trace.add("snapshot kept through a drop", earlier.len() as u64);
        return Ok(());
    }
    client.drop_store_and_snapshots(partition).await?;
    world.trace.add("snapshot released by a drop", earlier.len() as u64);
    if let Some(left) =
        earlier.iter().find(|it| world.snapshots.of(partition).stored(it.id).is_some())
    {
        world.violate("snapshot outlives its drop", format!("{} of {partition}", left.id));
    }
    Ok(())
}
