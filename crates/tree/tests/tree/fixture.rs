//! Objects that an earlier version wrote must stay readable. A new format gets a folder of its own
//! under `fixtures`; the old ones are never changed.

use std::path::Path;
use std::time::Duration;

use tidemark_protocol::{
    ChangelogId, Direction, Epoch, Incarnation, KeyRange, LogEpoch, Offset, Prefix, Settings,
    Timestamp,
};
use tidemark_tree::{Config, PartitionMeta, Writer};

use crate::world::{self, World, all_rows, key, put, records};

fn head() -> PartitionMeta {
    PartitionMeta {
        store_id: 0,
        incarnation: Incarnation(2),
        dropped: false,
        epoch: Epoch(3),
        log_epoch: Some(LogEpoch(4)),
        owned: true,
        changelog: ChangelogId::new(b"log").unwrap(),
        settings: Settings::new(280, Prefix::Bytes(7)),
        offset: Offset(500),
        stream_time: Timestamp(300),
        ready_at: Offset(6),
        ceiling: None,
        ..PartitionMeta::default()
    }
}

/// Row `n` is written at time `n`, and every tenth is deleted by a second run.
fn row(number: u64) -> (Vec<u8>, Vec<u8>) {
    let repeats = if number < 150 { 5 } else { 1 };
    (
        key(number * 16).into(),
        number.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes().repeat(repeats),
    )
}

async fn world_of(fixture: &str) -> World {
    // Not the seed of its writer, or new files would get the names of old ones.
    let world = World::new(2);
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(fixture);
    for entry in folder.read_dir().unwrap().map(Result::unwrap) {
        let bytes = std::fs::read(entry.path()).unwrap();
        match entry.file_name().to_str().unwrap() {
            "manifest" => world.plant(bytes).await,
            name => world.write(&format!("files/b4f/job/store/1/{name}"), bytes).await,
        }
    }
    world
}

#[tokio::test(start_paused = true)]
async fn objects_of_format_1_can_be_read() {
    let world = world_of("1").await;
    let view = world.node(&Config::default(), None).refresh().await;
    assert_eq!((view.meta(), view.runs()), (&head(), 2));
    assert_eq!(view.verify().await.map(|it| it.files), Ok(world.files().await.len() as u64));

    let rows = all_rows(&view).await.unwrap();
    let read = rows.iter().map(|row| (row.written.0, (row.key.to_vec(), row.value.to_vec())));
    assert!(
        read.eq((21..300).filter(|number| number % 10 > 0).map(|number| (number, row(number))))
    );
    assert_eq!(view.get(&rows[99].key).await.unwrap().as_ref(), Some(&rows[99]));
    let range = KeyRange::prefix(&rows[99].key[..7]);
    assert_eq!(view.page(&range, Direction::Reverse, 99, 9999).await.unwrap().rows.len(), 14);
}

async fn count_rows(writer: &Writer, keys: KeyRange) -> usize {
    let view = writer.view().unwrap();
    view.page(&keys, Direction::Forward, 10, usize::MAX).await.unwrap().rows.len()
}

async fn no_row_is_hidden_in(fixture: &str) {
    let world = world_of(fixture).await;
    let writer = world.node(&Config::default(), None).claim().await;
    world.settle().await;
    for user in 0..200 {
        let keys = KeyRange::prefix(format!("user{user:04}").as_bytes());
        assert_eq!(count_rows(&writer, keys).await, 3);
    }
    assert_eq!(world.files().await.len(), writer.view().unwrap().files().count());
}

/// A node of commit e916ed7 took three rows for each of 200 users, and was read by ranges. The store was
/// dropped, and filled again with no prefix setting. Its hot set says that those ranges are empty.
#[tokio::test(start_paused = true)]
async fn an_earlier_builds_hot_set_hides_no_row() {
    no_row_is_hidden_in("e916ed7-stale-hot-set").await;
}

/// A node of commit c677d2f has loaded that hot set, and saved it again in today's format.
#[tokio::test(start_paused = true)]
async fn a_hot_set_that_an_earlier_build_has_passed_on_hides_no_row() {
    no_row_is_hidden_in("c677d2f-stale-hot-set").await;
}

/// Commit e916ed7 flushed rows 0 to 999, and then row 1000 at time 10 and row 301 at time 20, with some
/// deletes. It was stopped once the first stage of their compaction had taken row 301.
#[tokio::test(start_paused = true)]
async fn a_row_stays_deleted_if_an_earlier_build_left_a_run_half_compacted() {
    let world = world_of("e916ed7-half-compacted").await;
    let config = |seconds| Config {
        hot_set_age: Duration::from_secs(seconds),
        block_bytes: 512,
        ..Config::default()
    };
    let last_rows = || KeyRange { start: key(991), end: None };
    let node = world.node(&config(10), None);
    node.forest.limit_compactions(Some(0));
    let writer = node.claim().await;
    for _ in 0..2 {
        assert_eq!(count_rows(&writer, last_rows()).await, 10);
    }
    world.settle().await;
    assert_eq!((node.metric("hot_sets_saved"), node.metric("runs")), (1, 2));
    drop((writer, node));

    // The next primary compacts the young runs alone, and drops the row with its tombstone.
    let writer = world.node(&config(100_000), None).claim().await;
    let delete = writer.batch(records([(key(1000).into(), None, 30)]), Timestamp::ZERO);
    writer.publish(vec![delete], world::head(Settings::default())).await.unwrap();
    for first in 0..10 {
        put(&writer, (400 + first..900).step_by(10)).await.unwrap();
        world.settle().await;
    }
    drop(writer);

    let node = world.node(&config(10), None);
    let writer = node.claim().await;
    world.settle().await;
    assert_eq!((node.metric("hot_sets_loaded"), count_rows(&writer, last_rows()).await), (1, 9));
}
