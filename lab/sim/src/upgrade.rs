//! All nodes stop, and the bucket becomes what an earlier release would have left of the same state. So the nodes that
//! follow migrate it, under the plan's faults. A model of an old node wakes now and then, and tries one more commit.

use std::sync::Arc;

use bytes::Bytes;
use prost::encoding::uint64;
use tidemark_bundle::{FOLDERS, SEALS};
use tidemark_cluster::PLACEMENTS;
use tidemark_protocol::PartitionId;
use tidemark_storage::{Bucket, Condition, Tag};
use xxhash_rust::xxh3::xxh3_64;

use crate::actors::ensure_running;
use crate::constants::{BEFORE_AN_UPGRADE, REQUESTS_LAND};
use crate::machine::Host;
use crate::world::World;

/// What an old node reads of a manifest or a spare.
#[derive(prost::Message)]
struct Head {
    #[prost(uint32, tag = 1)]
    format: u32,
    #[prost(uint64, tag = 3)]
    generation: u64,
    #[prost(uint64, tag = 4)]
    version: u64,
}

/// The primary of one partition, as it was when it fell asleep.
struct OldPrimary {
    partition: PartitionId,
    manifest: Bytes,
    tag: Tag,
    /// From format 3 on.
    has_spare: bool,
}

/// Before any fault. Returns as the new nodes start.
pub(crate) async fn go_back_to_an_earlier_format(world: &Arc<World>) {
    world.sleep(world.rng.up_to(BEFORE_AN_UPGRADE)).await;
    world.nodes.stop_all().expect("nobody else stops them yet");
    world.sleep(REQUESTS_LAND + world.plan.stall * 2).await;
    let (objects, format) = (&world.objects, world.rng.pick(&[2, 3, 3]));
    world.note(format_args!("the bucket goes back to format {format}"));
    for path in objects.stored_paths() {
        let bytes = objects.stored(&path).expect("it is listed").bytes;
        match path.split('/').next().expect("it has a folder") {
            "cluster" if world.rng.one_in(4) => objects.tamper(&path, None),
            "cluster" if path.contains("leases") => {
                _ = put(world, &path, of_cluster(1, &bytes, 51, 0)).await
            }
            "cluster" => _ = put(world, &path, of_cluster(format, &bytes, 7, format.into())).await,
            it if [FOLDERS[0], FOLDERS[1], SEALS, PLACEMENTS, "formats"].contains(&it) => {
                objects.tamper(&path, None)
            }
            _ => {}
        }
    }
    put(world, &format!("formats/{format}"), Bytes::new()).await;
    let pieces = std::mem::take(&mut *objects.unpacked.lock());
    for (path, bytes) in pieces {
        put(world, &path, bytes).await;
    }
    world.given_terms.forget();
    let manifests = world.bundles.lock().forget_bundles();
    for (partition, manifest) in manifests {
        let (manifest, has_spare) = (with_field(&manifest, 1, format.into()), format == 3);
        let tag = put(world, &format!("manifests/{partition}"), manifest.clone()).await;
        if has_spare {
            put(world, &format!("spares/{partition}"), manifest.clone()).await;
        }
        let old = OldPrimary { partition, manifest, tag, has_spare };
        world.simulator.detach(old.wake(world.clone(), world.active.add_one()));
    }
    world.nodes.allow_starts();
    (0..world.plan.nodes).for_each(|node| ensure_running(world, Host::Node(node)));
}

impl OldPrimary {
    /// Once it has confirmed a commit, it deletes the files that this has replaced.
    async fn wake(self, world: Arc<World>, _active: Arc<()>) {
        let is_migrated = || world.bundles.lock().is_in_a_bundle(&self.partition);
        let [path, spare] = ["manifests", "spares"].map(|it| format!("{it}/{}", self.partition));
        world.sleep(world.rng.millis(0..30_000)).await;
        if self.has_spare && is_migrated() && world.rng.one_in(2) {
            world.trace.count("old manifest copied back");
            put(&world, &path, self.manifest.clone()).await;
        }
        let (own, is_late) = (head(&self.manifest), is_migrated());
        let next = with_field(&self.manifest, 4, own.version + 1);
        if world.objects.put(&path, next.clone(), Condition::Is(&self.tag)).await.is_err() {
            return world.trace.count("old node meets a frozen manifest");
        }
        world.sleep(world.rng.millis(0..3_000)).await;
        if self.has_spare {
            let found = head(&world.objects.stored(&spare).expect("nobody deletes it").bytes);
            // One that it cannot read counts as corrupt, and is replaced.
            if found.format <= 3 && found.generation > own.generation {
                return world.trace.count("old node meets a later spare");
            }
            put(&world, &spare, next).await;
        }
        world.trace.count("old node commits ahead of the migration");
        if is_late {
            world.violate("commit after a takeover", format!("an old node in {}", self.partition));
        }
    }
}

async fn put(world: &World, path: &str, bytes: Bytes) -> Tag {
    world.objects.put(path, bytes, Condition::None).await.expect("it has no condition")
}

fn head(manifest: &[u8]) -> Head {
    prost::Message::decode(&manifest[..manifest.len() - 4]).expect("it is sound")
}

/// The last value of a field counts.
fn with_field(manifest: &[u8], tag: u32, value: u64) -> Bytes {
    let mut bytes = manifest[..manifest.len() - 4].to_vec();
    uint64::encode(tag, &value, &mut bytes);
    bytes.extend((crc_fast::crc32_iscsi(&bytes) ^ u32::from_le_bytes(*b"mani")).to_le_bytes());
    bytes.into()
}

/// The same for a lease or the placement, whose first byte is its `format`.
fn of_cluster(format: u8, object: &[u8], tag: u32, value: u64) -> Bytes {
    let mut bytes = [&[format], &object[1..object.len() - 8]].concat();
    uint64::encode(tag, &value, &mut bytes);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes.into()
}
