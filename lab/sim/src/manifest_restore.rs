//! An operator saves a manifest with its files, and later puts them back, with the nodes running.
//!
//! Requests that are on their way cannot know of it. A delete may remove a file that the restored
//! manifest names. `verify` then names it, and the operator puts it back. The oracle does so at once, and
//! only if the delete was decided before.
//!
//! A manifest write from the time of that manifest may land on it, since it has its old tag again. If
//! that names files which are gone, no backup has them. Unless a node undoes the write, the operator
//! restores once more, so the log must still reach back to the backup.

use std::sync::Arc;
use std::time::Duration;

use tidemark_storage::Object;

use crate::failpoints::Failpoint;
use crate::faults::{a_while, armed};
use crate::oracle::manifests::Manifest;
use crate::oracle::partition_facts::PartitionFacts;
use crate::plan::Partition;
use crate::world::World;

/// How often the operator looks for missing files after a restore.
const CHECK_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub(crate) struct Backup {
    pub(crate) manifest: Manifest,
    objects: Vec<(String, Object)>,
}

pub(crate) async fn restore_manifest(world: &Arc<World>, partition: Partition) -> Option<()> {
    if world.plan.has_bundles() {
        return crate::bundle_faults::restore_old_copies(world).await;
    }
    // A primary sleeps with its next write unsent, and wakes once this manifest is back.
    let late_writer = match world.rng.one_in(3) {
        true => armed(world, Failpoint::WritingManifest, Some(partition.task)).await,
        false => None,
    };
    let manifest = world.facts.of(partition).manifest.clone()?;
    let corrupt = world.facts.of(partition).corrupt.clone();
    let copy = |path: &String| {
        Some((path.clone(), world.objects.object(path).filter(|_| !corrupt.contains(path))?))
    };
    let objects = manifest.paths().map(copy).collect::<Option<_>>()?;
    let backup = Some(Backup { manifest, objects }).filter(|it| it.is_covered(world, partition))?;
    world.facts.of(partition).waiting_backups += 1;
    let long = late_writer.as_ref().map(|_| world.rng.millis(8_000..35_000));
    world.sleep(long.unwrap_or_else(|| a_while(&world.rng))).await;
    world.facts.of(partition).waiting_backups -= 1;
    if world.facts.of(partition).backup.is_none() {
        world.simulator.detach(restore_again_loop(world.clone(), partition));
    }
    backup.put_back(world, partition);
    Some(())
}

async fn restore_again_loop(world: Arc<World>, partition: Partition) {
    loop {
        world.sleep(CHECK_INTERVAL).await;
        let backup = {
            let facts = world.facts.of(partition);
            facts.backup.clone().filter(|_| facts.names_lost_file())
        };
        let Some(backup) = backup else { continue };
        if !backup.is_covered(&world, partition) {
            return world.violate("rows lost to a late write", partition.id().to_string());
        }
        world.trace.count("manifest restored again");
        backup.put_back(&world, partition);
    }
}

impl Backup {
    /// The owner replays from its offset, so the log must still have that.
    fn is_covered(&self, world: &World, partition: Partition) -> bool {
        let intact_from = world.log.task(partition.task).stores[partition.store].intact_from;
        intact_from <= self.manifest.saved_offset()
    }

    /// Those of its files that are [`PartitionFacts::excused`], and that no fault has taken.
    pub(crate) fn put_back_deleted_files(&self, world: &World, facts: &PartitionFacts) {
        for (path, object) in &self.objects {
            if facts.excused.contains(path) && !facts.corrupt.contains(path) {
                world.objects.tamper(path, Some(object.clone()));
            }
        }
    }

    fn put_back(self, world: &World, partition: Partition) {
        let head = &self.manifest.head;
        world.note(format_args!("{} is restored to {head:?}", partition.id()));
        for (path, object) in &self.objects {
            world.objects.tamper(path, Some(object.clone()));
        }
        let mut facts = world.facts.of(partition);
        if head.epoch < facts.answered_epoch {
            world.trace.count("manifest restored to an earlier epoch");
        }
        facts.restore(self.manifest.clone());
        facts.excused.clear();
        facts.backup = Some(self);
    }
}
