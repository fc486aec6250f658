//! Which tasks stay behind when their slot moves.
//!
//! Tasks that share a slot move together, and a slot moves for the sake of its busy ones. To warm
//! and claim the others too would cost requests for state that nobody is reading. So a task that
//! has long been unused, in a slot that is in use, is dormant: it follows once it is asked for.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::Partition;
use crate::context::{Context, Life};

/// A task has long been unused after this many times the flush age.
const FLUSH_AGES: u32 = 6;

/// Marks the dormant ones among `partitions`, which are all of the node's, in order of their tasks.
pub(crate) fn review_dormancy(context: &Context, partitions: &[Arc<Partition>]) {
    let (now, limit) = (context.env.now(), context.config.flush_age.saturating_mul(FLUSH_AGES));
    // A node that leaves takes its copies along, so it hands them all over.
    let stays = *context.life.borrow() == Life::Serving;
    let is_unused = |partition: &Arc<Partition>| now - *partition.last_used.lock() >= limit;
    let tasks = partitions.chunk_by(|one, other| one.id.task == other.id.task);
    let tasks: Vec<_> = tasks
        .map(|task| (task, context.member.slot(&task[0].id.task), task.iter().all(is_unused)))
        .collect();
    let in_use: BTreeSet<_> = tasks.iter().filter(|it| !it.2).map(|it| it.1).collect();
    for (task, slot, is_unused) in tasks {
        let is_dormant = stays && is_unused && in_use.contains(&slot);
        task.iter().for_each(|partition| partition.dormant.store(is_dormant, Relaxed));
    }
}
