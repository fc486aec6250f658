//! Checks the spares of manifests, and the offsets to trim to, which wait for them.

use tidemark_protocol::Offset;
use tidemark_storage::Object;

use crate::oracle::manifests::{Manifest, with_forest};
use crate::plan::Partition;
use crate::world::World;

/// What `tidemark stores` gives for the `manifest` in the bucket, if its files are sound.
pub(super) fn offset_to_trim_to(
    world: &World,
    partition: Partition,
    manifest: &Manifest,
) -> Option<Offset> {
    let listed = with_forest(world, async |forest| forest.describe(partition.id(), false).await);
    let (offset, head) = (listed.ok()?.trim_limit, &manifest.head);
    // The next drop gives up the rows of an unfinished replay. An operator's copy stays.
    if offset > head.offset
        || head.replay.is_some_and(|replay| offset > replay.start.max(head.copied_back_at))
    {
        world.violate("offset to trim to is too high", format!("{offset} of {}", partition.id()));
    }
    Some(offset)
}

/// A node has just written the spare at `path`.
pub(super) fn written(world: &World, partition: Partition, path: &str) {
    let bytes = world.objects.object(path).expect("it has just been written").bytes;
    let mut facts = world.facts.of(partition);
    let index = facts.without_spare.iter().position(|manifest| manifest.bytes == bytes);
    facts.spare = index.map(|index| facts.without_spare.swap_remove(index));
    let files = Vec::from_iter(facts.spare.iter().flat_map(Manifest::paths).cloned());
    facts.spared_files.extend(files);
    let was_restored = facts.was_restored();
    let Some(manifest) = facts.manifest.as_mut().filter(|it| it.bytes == bytes) else { return };
    let Some(offset) = offset_to_trim_to(world, partition, manifest) else { return };
    let head = &manifest.head;
    let is_at_replay = head.replay.is_some_and(|replay| replay.start == offset);
    if offset < head.offset && !is_at_replay && !was_restored {
        world.violate("durable offset held back", partition.id().to_string());
    }
    // Owners hear of a replay's offsets too.
    manifest.reported = if was_restored { manifest.reported.max(offset) } else { head.offset };
}

/// Called as a manifest takes the place of `replaced`. If that was corrupt and its spare is behind, the partition goes
/// back to the spare.
pub(super) fn note_if_mended(world: &World, partition: Partition, replaced: Option<Object>) {
    let mut facts = world.facts.of(partition);
    let Some((last, spare)) = facts.manifest.as_ref().zip(facts.spare.as_ref()) else { return };
    let is = |object: Option<Object>, it: &Manifest| object.is_some_and(|o| o.bytes == it.bytes);
    if is(replaced, last) || !is(world.objects.object(&format!("spares/{}", partition.id())), spare)
    {
        return;
    }
    let new = with_forest(world, async |forest| forest.inspect(partition.id()).await);
    // Its own primary may write over it, since bit rot leaves an object its tag.
    let Ok(Some(new)) = new else { return };
    if new.generation == spare.generation {
        return;
    }
    world.trace.count("manifest replaced by its spare");
    if last.bytes != spare.bytes {
        let spare = spare.clone();
        world.trace.count("manifest replaced by a spare that was behind");
        world.snapshots.of(&partition.id()).go_back_to(spare.snapshots.clone());
        facts.restore(spare);
        facts.restores.by_spare += 1;
    }
}
