//! Which errors a caller may be given.

use tidemark_client::Error;

use crate::plan::Partition;
use crate::world::World;

/// Checks an error from a call that touched `partitions`.
pub(crate) fn check(world: &World, partitions: impl IntoIterator<Item = Partition>, error: &Error) {
    let mut partitions = partitions.into_iter();
    match error {
        Error::Fenced(_) => world.trace.count("owner fenced"),
        Error::Reopen(message) if message.contains("its snapshot was refused") => {
            world.violate("good input refused", message.clone())
        }
        Error::Reopen(_) => world.trace.count("owner told to open again"),
        Error::Retry(_) => world.trace.count("caller told to try again"),
        Error::Invalid(message) | Error::Denied(message) => {
            world.violate("good input refused", message.clone())
        }
        Error::Corrupt(message) => {
            let named = |partition| {
                world.facts.of(partition).corrupt.iter().any(|object| message.contains(object))
            };
            let bundles = world.bundles.lock();
            if bundles.were_unreadable.iter().any(|it| message.contains(it))
                || partitions.any(named)
            {
                world.trace.count("corrupt object named");
            } else {
                world.violate("false alarm", message.clone());
            }
        }
    }
}

/// A replay from empty that stops half way through a compacted log cannot be taken up again, since
/// the log may have forgotten deletes meanwhile. The store must say so, and never skip.
pub(crate) fn is_broken_rebuild(world: &World, partition: Partition, error: &Error) -> bool {
    let Error::Corrupt(message) = error else { return false };
    let compacted = world.log.task(partition.task).stores[partition.store].intact_from.0 > 0;
    let named =
        message.contains(&partition.id().to_string()) && message.contains("whole only from");
    named && compacted && world.facts.of(partition).dropped
}

/// A rebuild may be refused for a trim, and a replay may fail for one. No operator steps in, so the
/// next open must get over it.
pub(crate) fn is_trimmed_replay(world: &World, partition: Partition, error: &Error) -> bool {
    let is_about_it = match error {
        Error::Invalid(message) => message.contains("no longer covers"),
        Error::Corrupt(message) => {
            ["whole only from", "it starts at", "while it was replayed", "ahead of its replay"]
                .iter()
                .any(|words| message.contains(words))
        }
        _ => false,
    };
    let is_trimmed = world.plan.trims_replays && world.log.start(partition).0 > 0;
    let is_named = error.to_string().contains(&partition.id().to_string());
    is_about_it && is_named && is_trimmed && world.facts.of(partition).dropped
}
