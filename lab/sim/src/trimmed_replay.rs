//! Seeds in which a log is trimmed while its store is replayed. The others never both drop and trim.
//!
//! The log forgets only what the bucket has had, so no row may be lost. The model does not change,
//! and every task must come to commit again.

use std::sync::Arc;

use futures::future::{join, select};
use tidemark_protocol::Offset;

use crate::faults::{a_while, rebuild};
use crate::plan::Partition;
use crate::world::World;

/// A rebuild, which may die half way, and a trim soon after its drop.
pub(crate) async fn trim_during_rebuild(world: &Arc<World>, partition: Partition) {
    let (rng, plan) = (&world.rng, &world.plan);
    let round_trip = plan.bucket_latency + plan.log_latency + plan.network_latency;
    let soon_after_drop = async |round_trips| {
        let deadline = world.executor.now() + a_while(rng);
        while !has_predecessor(world, partition) && world.executor.now() < deadline {
            world.sleep(round_trip / 2).await;
        }
        world.sleep(rng.up_to(round_trip * round_trips)).await;
    };
    let rebuild_or_die = async {
        if rng.one_in(2) {
            return rebuild(world, partition).await;
        }
        select(Box::pin(rebuild(world, partition)), Box::pin(soon_after_drop(20))).await;
    };
    let trim_soon = async {
        soon_after_drop(rng.pick(&[1, 10, 100])).await;
        trim(world, partition);
    };
    join(rebuild_or_die, trim_soon).await;
}

/// Often only a little, so that the log may still cover the store.
pub(crate) fn trim(world: &World, partition: Partition) -> Option<()> {
    let (rng, facts) = (&world.rng, world.facts.of(partition));
    let saved = facts.manifest.as_ref()?.saved_offset();
    let log = &mut world.log.task(partition.task).stores[partition.store];
    if facts.is_given_up || saved <= log.start {
        return None;
    }
    let most = (saved.0 - log.start.0).min(rng.pick(&[2, 20, u64::MAX]));
    log.trim(Offset(log.start.0 + rng.within(1..most + 1)));
    world.note(format_args!("the log of {} is trimmed below {}", partition.id(), log.start));
    if log.start > facts.durable() {
        world.trace.count("log trimmed ahead of a replay");
    }
    Some(())
}

/// An operator's drop keeps nothing. So it comes only while the log is whole, and that then stays so.
pub(crate) fn may_give_up(world: &World, partition: Partition) -> bool {
    let is_whole = world.log.start(partition) == Offset::ZERO;
    world.facts.of(partition).is_given_up |= is_whole;
    is_whole
}

fn has_predecessor(world: &World, partition: Partition) -> bool {
    world.facts.of(partition).manifest.as_ref().is_some_and(|it| it.head.replay.is_some())
}
