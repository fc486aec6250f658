//! An operator saves a manifest with its files, and later puts them back, with the nodes running.
//!
//! Requests that are on their way cannot know of it. A delete may remove a file that the restored
//! manifest names, and a manifest write from the time of that manifest may land on it, since it has its old tag
//! again. `verify` then names a missing file, and the operator puts that back too. The oracle does so
//! at once, for the files of those two manifests, and only if the delete was decided before.

use std::sync::Arc;

use crate::faults::{Fault, a_while};
use crate::plan::Partition;
use crate::world::World;

pub(crate) async fn restore_manifest(world: &Arc<World>, partition: Partition) -> Option<()> {
    // The owner replays from the saved offset, so the log must still have that.
    if [Fault::TrimLog, Fault::CompactLog].iter().any(|fault| world.plan.faults.contains(fault)) {
        return None;
    }
    let saved = world.facts.of(partition).manifest.clone()?;
    let corrupt = world.facts.of(partition).corrupt.clone();
    let copy = |path: &String| {
        Some((path.clone(), world.objects.object(path).filter(|_| !corrupt.contains(path))?))
    };
    let backup: Vec<_> = saved.paths().map(copy).collect::<Option<_>>()?;
    world.sleep(a_while(&world.rng)).await;
    world.note(format_args!("{} is restored to {:?}", partition.id(), saved.head));
    backup.iter().for_each(|(path, object)| world.objects.tamper(path, Some(object.clone())));
    let mut facts = world.facts.of(partition);
    if saved.head.epoch < facts.answered_epoch {
        world.trace.count("manifest restored to an earlier epoch");
    }
    facts.restore(saved);
    Some(())
}
