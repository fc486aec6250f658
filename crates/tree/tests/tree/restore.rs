//! An older manifest is put back in storage.

use std::time::Duration;

use bytes::Bytes;
use tidemark_protocol::{Direction, Epoch, KeyRange, LogEpoch, Prefix, Settings, Timestamp};
use tidemark_storage::Bucket;
use tidemark_tree::{Config, Error, PartitionMeta, View, Writer};

use crate::world::{MANIFEST, Node, World, all_rows, head, put, records};

const FENCE: &str = "fences/job/store/1";

fn settings() -> Settings {
    Settings { retention_ms: 0, prefix: Prefix::from_fields(1, false) }
}

async fn write(writer: &Writer, value: &str) {
    let batch = writer.batch(records([(b"key".into(), Some(value.into()), 0)]), Timestamp::ZERO);
    writer.publish(vec![batch], head(settings())).await.unwrap();
}

/// By a get and by a range, both of which are cached.
async fn expect(view: &View, value: &str) {
    let row = view.get(&Bytes::from("key")).await.unwrap().unwrap();
    let page = view.page(&KeyRange::prefix(b"k"), Direction::Forward, 9, 999).await.unwrap();
    assert_eq!((&row.value[..], page.rows.at(0).value), (value.as_bytes(), Some(value.as_bytes())));
}

/// No file is compacted away.
fn node(world: &World) -> Node {
    let node = world.node(&Config::default(), None);
    node.forest.limit_compactions(Some(0));
    node
}

async fn follow(standby: &Node, writer: &Writer) -> View {
    let manifest_update = writer.manifest_update().borrow().bytes.clone();
    standby.tree.follow(manifest_update).await.unwrap();
    standby.tree.view().unwrap()
}

/// The standby may miss any number of the new history's versions, so that no counter gives it away.
#[tokio::test(start_paused = true)]
async fn a_standby_drops_its_cached_rows_for_a_manifest_of_another_history() {
    for (missed, fence_is_restored) in (0..8).flat_map(|missed| [(missed, false), (missed, true)]) {
        let world = World::new(1);
        let (standby, old) = (node(&world), node(&world).claim().await);
        write(&old, "saved").await;
        let saved = world.read(MANIFEST).await;
        let old = node(&world).claim().await;
        for _ in 0..3 {
            write(&old, "old").await;
            expect(&follow(&standby, &old).await, "old").await;
        }
        let pinned = standby.tree.view().unwrap();
        world.write(MANIFEST, saved).await;
        if fence_is_restored {
            world.cloud.delete(&[FENCE.into()]).await.unwrap();
        }
        let new = node(&world).claim().await;
        for _ in 0..missed {
            write(&new, "new").await;
        }
        let value = if missed == 0 { "saved" } else { "new" };
        expect(&follow(&standby, &new).await, value).await;
        // Neither a view of the old history nor a late manifest update brings its rows back.
        expect(&pinned, "old").await;
        expect(&follow(&standby, &old).await, value).await;
        write(&new, "last").await;
        expect(&follow(&standby, &new).await, "last").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_primary_ends_once_its_replica_meets_the_restored_manifest() {
    let world = World::new(1);
    let node = node(&world);
    let writer = node.claim().await;
    write(&writer, "saved").await;
    let saved = world.read(MANIFEST).await;
    write(&writer, "lost").await;
    expect(&node.refresh().await, "lost").await;
    world.write(MANIFEST, saved).await;
    expect(&node.refresh().await, "saved").await;
    assert!(futures::FutureExt::now_or_never(writer.superseded()).is_some());
}

#[tokio::test(start_paused = true)]
async fn claims_in_the_usual_way_keep_the_cached_rows() {
    let world = World::new(1);
    let (standby, writer) = (node(&world), node(&world).claim().await);
    write(&writer, "value").await;
    expect(&follow(&standby, &writer).await, "value").await;
    let _unused = node(&world).claim().await;
    let (writer, hits) = (standby.claim().await, standby.metric("row_hits"));
    expect(&writer.view().unwrap(), "value").await;
    assert_eq!(standby.metric("row_hits"), hits + 2);
}

async fn open(writer: &Writer, epoch: u64) {
    let (epoch, log_epoch) = (Epoch(epoch), Some(LogEpoch(10 * epoch)));
    let head = PartitionMeta { epoch, log_epoch, owned: true, ..head(settings()) };
    writer.publish(Vec::new(), head).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn no_generation_or_epoch_comes_again_if_the_fence_or_a_replica_remembers_it() {
    for (keeps_fence, keeps_manifest) in [(true, true), (false, true), (true, false)] {
        let world = World::new(1);
        open(&node(&world).claim().await, 1).await;
        let (saved, last) = (world.read(MANIFEST).await, node(&world));
        open(&node(&world).claim().await, 2).await;
        let old = last.claim().await;
        open(&old, 3).await;
        match keeps_manifest {
            true => world.write(MANIFEST, saved).await,
            false => world.cloud.delete(&[MANIFEST.into()]).await.unwrap(),
        }
        if !keeps_fence {
            world.write(FENCE, "corrupt").await;
        }
        let new = if keeps_fence { node(&world).claim().await } else { last.claim().await };
        let head = new.view().unwrap().meta().clone();
        assert!(new.generation() > old.generation() && head.epoch > Epoch(3), "{head:?}");
        assert_eq!(head.exists(), keeps_manifest);
        assert_eq!(head.log_epoch, Some(LogEpoch(if keeps_manifest { 30 } else { 29 })));
    }
}

#[tokio::test(start_paused = true)]
async fn the_files_that_a_restored_manifest_names_are_not_deleted() {
    for is_met in [false, true] {
        let world = World::new(1);
        let node = world.node(&Config::default(), None);
        let writer = node.claim().await;
        put(&writer, 0..5).await.unwrap();
        let saved = world.read(MANIFEST).await;
        let first = world.files().await.remove(0).path;
        for number in 1..9 {
            put(&writer, 5 * number..5 * number + 5).await.unwrap();
        }
        world.env.sleep(Config::default().delete_grace / 2).await;
        assert!(writer.view().unwrap().files().all(|path| path != first));
        world.write(MANIFEST, saved).await;
        if is_met {
            node.refresh().await;
        }
        world.settle().await;
        let rows = all_rows(&world.node(&Config::default(), None).refresh().await).await;
        assert_eq!(rows.map(|rows| rows.len()), Ok::<_, Error>(5));
    }
}

/// The primary dies while its write of the fence keeps failing.
#[tokio::test(start_paused = true)]
async fn a_generation_that_has_published_a_file_does_not_come_again() {
    let world = World::new(1);
    write(&node(&world).claim().await, "saved").await;
    let (saved, dying) = (world.read(MANIFEST).await, node(&world));
    dying.link.state.lock().locked.insert(FENCE.into());
    let old = dying.claim().await;
    assert!(world.env.timeout(Duration::from_secs(5), write(&old, "lost")).await.is_err());
    dying.set_down(true);
    let has_published = node(&world).refresh().await.runs() > 1;
    world.write(MANIFEST, saved).await;
    assert!(!has_published || node(&world).claim().await.generation() > old.generation());
}
