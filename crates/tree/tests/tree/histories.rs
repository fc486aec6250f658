//! What a new primary or a standby makes of a manifest that is not the one it knew, or that lacks a file.

use std::time::Duration;

use bytes::Bytes;
use tidemark_protocol::{Direction, KeyRange, Offset, Prefix, Settings, Timestamp};
use tidemark_storage::Bucket;
use tidemark_tree::{Config, Error, PartitionMeta, View, Writer};

use crate::world::{Node, World, head, numbered, records};

fn settings() -> Settings {
    Settings::new(0, Prefix::from_fields(1, false))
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

/// The bucket has gone back to a copy. The standby may miss any number of the new history's versions, so that no
/// counter gives it away.
#[tokio::test(start_paused = true)]
async fn a_standby_drops_its_cached_rows_for_a_manifest_of_another_history() {
    for missed in 0..8 {
        let world = World::new(1);
        let (standby, old) = (node(&world), node(&world).claim().await);
        write(&old, "saved").await;
        let saved = world.manifest().await;
        let old = node(&world).claim().await;
        for _ in 0..3 {
            write(&old, "old").await;
            expect(&follow(&standby, &old).await, "old").await;
        }
        let pinned = standby.tree.view().unwrap();
        world.plant(saved).await;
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

fn at(offset: u64) -> PartitionMeta {
    PartitionMeta { offset: Offset(offset), ..head(Settings::default()) }
}

/// Row `n` is at offset `n`.
async fn flush(writer: &Writer, offset: u64) -> Result<(), Error> {
    let rows = writer.view().map_or(0, |view| view.meta().offset.0)..offset;
    writer.publish(vec![writer.batch(numbered(rows), Timestamp::ZERO)], at(offset)).await
}

/// The file is lost before the claim, or just after it.
#[tokio::test(start_paused = true)]
async fn the_durable_offset_stands_still_while_a_file_is_missing() {
    for is_lost_before in [true, false] {
        let world = World::new(1);
        let old = node(&world).claim().await;
        flush(&old, 1).await.unwrap();
        flush(&old, 2).await.unwrap();
        let newest = old.view().unwrap().files().next().unwrap().to_owned();
        let (bytes, mut writer) = (world.read(&newest).await, node(&world).claim().await);
        world.cloud.delete(std::slice::from_ref(&newest)).await.unwrap();
        if is_lost_before {
            writer = node(&world).claim().await;
        } else {
            world.settle().await;
        }
        let error = flush(&writer, 3).await.unwrap_err();
        assert!(matches!(error, Error::Corrupt { object, .. } if object == newest));

        let writer = node(&world).claim().await;
        assert_eq!(writer.view().unwrap().meta().offset, Offset(2));
        world.write(&newest, bytes).await;
        world.env.sleep(Duration::from_secs(1)).await;
        flush(&writer, 3).await.unwrap();
    }
}
