//! Liveness checks, after the faults have stopped.

use std::sync::Arc;

use crate::actors::ensure_running;
use crate::constants::{CONVERGENCE_TIMEOUT, ORPHAN_SCAN_TIMEOUT, SILENCE, STOPPED_COPY_KEPT};
use crate::oracle::bundles;
use crate::oracle::{manifests, snapshots};
use crate::plan::Partition;
use crate::world::World;

pub(crate) async fn check(world: &Arc<World>) {
    let orphans = manifests::orphans(world);
    let commits = || (0..world.plan.tasks).map(|task| world.workers.commits(task));
    let before: Vec<_> = commits().collect();
    let dropped = world.plan.partitions().filter(|it| world.facts.of(*it).dropped);
    let ends: Vec<_> = dropped.map(|it| (it, world.log.end(it))).collect();
    expect(world, "a task does not commit again", || {
        commits().zip(&before).position(|(now, before)| now < before + 3)
    })
    .await;
    // Empty commits reach no node, so they would not tell an owner that its store was dropped.
    expect(world, "a dropped partition is not written again", || {
        ends.iter().find(|(partition, before)| world.log.end(*partition) == *before)
    })
    .await;
    expect(world, "a drain does not finish", || world.nodes.draining()).await;
    let stays = || {
        orphans
            .iter()
            .find(|path| world.objects.object(path).is_some() && manifests::is_orphan(world, path))
    };
    world.until(ORPHAN_SCAN_TIMEOUT, || stays().is_none()).await;
    expect(world, "an orphan stays", stays).await;

    world.note(format_args!("owners go idle"));
    world.workers.idle();
    expect(world, "an owner does not come to rest", || world.workers.busy_task()).await;
    if world.rng.one_in(3) {
        restart_a_primary(world).await;
    }
    let is_behind = |it: &Partition| world.facts.of(*it).durable() != world.log.end(*it);
    expect(world, "the durable offset stays behind", || world.plan.partitions().find(is_behind))
        .await;
    for partition in world.plan.partitions() {
        manifests::audit(world, partition);
        if !world.operator.reads_at_the_end(world, partition, CONVERGENCE_TIMEOUT).await {
            world.violate("a reader at the log's end gets no answer", partition.id().to_string());
        }
    }

    world.note(format_args!("readers stop"));
    world.operator.close();
    if world.plan.makes_backups {
        // The small files of a stopped copy are pieces, which keep their bundle.
        let has_none = || {
            manifests::orphans(world).is_empty()
                && snapshots::any_orphan(world).is_none()
                && bundles::any_garbage(world).is_none()
        };
        world.until(STOPPED_COPY_KEPT, has_none).await;
    }
    expect(world, "an orphan stays", || manifests::orphans(world).pop()).await;
    expect(world, "an orphan stays", || snapshots::any_orphan(world)).await;
    expect(world, "a bundle stays", || bundles::any_garbage(world)).await;
    snapshots::audit_all(world);
    falls_silent(world).await;
}

/// Waits until `culprit` finds none.
pub(super) async fn expect<T: std::fmt::Debug>(
    world: &World,
    kind: &'static str,
    culprit: impl Fn() -> Option<T>,
) {
    world.until(CONVERGENCE_TIMEOUT, || culprit().is_none()).await;
    if let Some(culprit) = culprit() {
        world.violate(kind, format!("{culprit:?}"));
    }
}

/// Nobody calls the idle owner, so it must notice by itself that its tail is needed.
async fn restart_a_primary(world: &Arc<World>) {
    let partition = world.plan.any_partition(&world.rng);
    let Some(primary) = world.facts.of(partition).primary.clone() else { return };
    if primary.is_alive() && world.facts.of(partition).durable() < world.log.end(partition) {
        world.trace.count("idle owner lost its primary");
        world.note(format_args!("{primary:?} is killed"));
        primary.kill();
        world.sleep(world.rng.millis(1..8_000)).await;
        ensure_running(world, primary.host);
    }
}

pub(super) async fn falls_silent(world: &World) {
    let requests =
        || ["call", "partition request", "bundle request"].map(|it| world.trace.count_of(it));
    let mut tries = CONVERGENCE_TIMEOUT.as_secs() / SILENCE.as_secs();
    while tries > 0 {
        let (before, second_deletes) = (requests(), world.trace.count_of("second delete"));
        world.sleep(SILENCE).await;
        if requests() == before {
            return;
        }
        // A file whose PUT had no answer is deleted again minutes later. Silence must follow that too.
        tries -= u64::from(world.trace.count_of("second delete") == second_deletes);
    }
    world.violate("idle partitions make requests", format!("still after {CONVERGENCE_TIMEOUT:?}"));
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::channel::oneshot;
    use tidemark_storage::{Bucket, Condition};

    use super::*;
    use crate::machine::{BucketClient, Host};
    use crate::trace::Trace;

    /// Whether it passes while a node deletes a file every 20 s for four minutes.
    fn is_silent_enough(had_no_answer: bool) -> bool {
        let (alarm, mut violated) = oneshot::channel();
        let world = World::new(0, Trace::new(alarm), false);
        let bucket = BucketClient { world: world.clone(), node: world.start(Host::Node(0)) };
        bucket.node.clone().detach(async move {
            for number in 0..12 {
                let path = format!("files/000/other/store/0/1-{number}");
                if had_no_answer {
                    // Given up at once. It lands all the same.
                    _ = bucket.put(&path, "rows".into(), Condition::None).now_or_never();
                }
                bucket.node.sleep(SILENCE * 2 / 3).await;
                _ = bucket.delete(&[path.clone(), path]).await;
            }
        });
        _ = world.executor.run(falls_silent(&world));
        world.executor.shut_down();
        violated.try_recv().ok().flatten().is_none()
    }

    #[test]
    fn only_the_second_deletes_of_uploads_in_doubt_may_break_the_silence() {
        assert!(is_silent_enough(true));
        assert!(!is_silent_enough(false));
    }
}
