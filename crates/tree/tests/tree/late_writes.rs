//! A manifest write that was on its way lands on a restored manifest, and a delete of its files follows.

use std::time::Duration;

use bytes::Bytes;
use tidemark_protocol::{Epoch, Offset, Timestamp};
use tidemark_storage::Bucket;
use tidemark_tree::{Config, Error, PartitionMeta, Writer};

use crate::restore::{FENCE, at, back_up, flush, node, open, put_back};
use crate::world::{MANIFEST, World, all_rows, numbered, partition};

type Objects = [(String, Bytes)];

/// The files of `late` that are in no `backup`.
fn new_files(late: &Objects, backup: &Objects) -> Vec<String> {
    let new = late.iter().filter(|it| it.0 != MANIFEST && !backup.contains(it));
    let paths = Vec::from_iter(new.map(|it| it.0.clone()));
    assert!(!paths.is_empty());
    paths
}

/// The job goes on, and a node with nothing cached can read all its rows.
async fn expect_no_loss(world: &World, writer: Writer) {
    assert_eq!(flush(&writer, 99).await, Ok(()));
    world.settle().await;
    let view = node(world).refresh().await;
    assert_eq!(all_rows(&view).await.map(|rows| rows.len()), Ok(99));
    assert_eq!(view.verify().await.map(|sound| sound.files), Ok(world.files().await.len() as u64));
}

/// Leaves the late write of a flush in storage, after so many `claims` of another history. Gives its files.
async fn land_a_flush(world: &World, claims: u64) -> Vec<String> {
    let dying = node(world).claim().await;
    flush(&dying, 1).await.unwrap();
    let backup = back_up(world, &dying).await;
    flush(&dying, 2).await.unwrap();
    let late = back_up(world, &dying).await;
    drop(dying);
    put_back(world, &backup).await;
    for claim in 0..claims {
        flush(&node(world).claim().await, 3 + claim).await.unwrap();
    }
    put_back(world, &late).await;
    new_files(&late, &backup)
}

#[tokio::test(start_paused = true)]
async fn a_late_write_is_reported_durable_only_once_a_claim_has_copied_its_files() {
    for claims in [1, 9] {
        let world = World::new(1);
        land_a_flush(&world, claims).await;
        let node = node(&world);
        let offsets = async || {
            let stored = node.forest.describe(partition(), false).await.unwrap();
            (stored.meta.offset, stored.trim_limit)
        };
        assert_eq!(offsets().await, (Offset(2), Offset(1)));
        node.claim().await;
        assert_eq!(offsets().await, (Offset(2), Offset(2)));
    }
}

#[tokio::test(start_paused = true)]
async fn no_row_is_lost_whenever_the_late_delete_lands() {
    for after_ms in (0..300).step_by(10).chain([5000]) {
        let world = World::new(1);
        let (files, node) = (land_a_flush(&world, 1).await, node(&world));
        let delete = async {
            world.env.sleep(Duration::from_millis(after_ms)).await;
            world.cloud.delete(&files).await.unwrap();
        };
        let (writer, ()) = tokio::join!(biased; node.claim(), delete);
        expect_no_loss(&world, writer).await;
    }
}

/// The fence's lineage no longer reaches back to the late write, and the first claim is not used.
#[tokio::test(start_paused = true)]
async fn nor_after_many_claims() {
    let world = World::new(1);
    let files = land_a_flush(&world, 9).await;
    node(&world).claim().await;
    let writer = node(&world).claim().await;
    world.cloud.delete(&files).await.unwrap();
    expect_no_loss(&world, writer).await;
}

#[tokio::test(start_paused = true)]
async fn nor_if_the_copies_take_longer_than_a_claim_may() {
    let world = World::new(1);
    let (files, node) = (land_a_flush(&world, 1).await, node(&world));
    node.link.state.lock().upload_time = Duration::from_millis(1500);
    let mut claimed = None;
    for _ in 0..3 {
        if claimed.is_none() {
            claimed = world.env.timeout(Duration::from_secs(1), node.claim()).await.ok();
        }
    }
    world.cloud.delete(&files).await.unwrap();
    expect_no_loss(&world, claimed.expect("no claim ends")).await;
}

#[tokio::test(start_paused = true)]
async fn nor_if_the_late_write_is_a_compactions() {
    let world = World::new(1);
    let old = node(&world);
    let dying = old.claim().await;
    for offset in 1..=9 {
        flush(&dying, offset).await.unwrap();
    }
    let backup = back_up(&world, &dying).await;
    old.forest.limit_compactions(None);
    world.env.sleep(Duration::from_secs(5)).await;
    let late = back_up(&world, &dying).await;
    drop(dying);
    put_back(&world, &backup).await;
    flush(&node(&world).claim().await, 10).await.unwrap();

    put_back(&world, &late).await;
    let writer = node(&world).claim().await;
    world.cloud.delete(&new_files(&late, &backup)).await.unwrap();
    expect_no_loss(&world, writer).await;
}

/// There has been no other primary. The write was sent again and won, and a compaction dropped its file.
#[tokio::test(start_paused = true)]
async fn nor_if_the_late_write_is_the_first_attempt_of_one_that_won() {
    let world = World::new(1);
    let old = world.node(&Config::default(), None);
    let dying = old.claim().await;
    flush(&dying, 1).await.unwrap();
    let backup = back_up(&world, &dying).await;
    old.link.state.lock().straying = 1;
    flush(&dying, 2).await.unwrap();
    let late = back_up(&world, &dying).await;
    let files = new_files(&late, &backup);
    for offset in 3..20 {
        flush(&dying, offset).await.unwrap();
    }
    assert!(dying.view().unwrap().files().all(|file| file != files[0]));
    drop(dying);

    put_back(&world, &late).await;
    let writer = node(&world).claim().await;
    world.cloud.delete(&files).await.unwrap();
    expect_no_loss(&world, writer).await;
}

/// The primary that overtook the write died before it wrote the fence.
#[tokio::test(start_paused = true)]
async fn nor_if_the_delete_is_that_of_the_primary_whose_write_had_lost() {
    let world = World::new(1);
    let old = node(&world);
    let dying = old.claim().await;
    flush(&dying, 1).await.unwrap();
    let backup = back_up(&world, &dying).await;
    node(&world).claim().await;
    old.link.state.lock().straying = 1;
    assert_eq!(flush(&dying, 2).await, Err(Error::Superseded));
    let mut files = Vec::from_iter(world.files().await.into_iter().map(|file| file.path));
    files.retain(|path| *path != backup[0].0);
    let file = world.read(&files[0]).await;
    drop(dying);
    world.settle().await;
    assert_eq!(world.files().await.len(), 1);

    // As if that delete were still on its way.
    world.write(&files[0], file).await;
    let stray = old.link.state.lock().strays.remove(0);
    world.write(MANIFEST, stray).await;
    let writer = node(&world).claim().await;
    world.cloud.delete(&files).await.unwrap();
    expect_no_loss(&world, writer).await;
}

/// The claim's manifest names copies, which another claim's primary has deleted before a second restore.
#[tokio::test(start_paused = true)]
async fn a_late_claim_whose_copies_are_gone_is_undone() {
    let world = World::new(1);
    let old = node(&world).claim().await;
    flush(&old, 1).await.unwrap();
    let backup = back_up(&world, &old).await;
    drop(old);
    flush(&node(&world).claim().await, 2).await.unwrap();
    put_back(&world, &backup).await;
    let late_generation = node(&world).claim().await.generation();
    let late = world.read(MANIFEST).await;
    put_back(&world, &backup).await;
    let next = node(&world).claim().await;
    assert!(next.generation() > late_generation, "a generation that has published a file is back");
    world.settle().await;
    drop(next);

    put_back(&world, &backup).await;
    world.write(MANIFEST, late).await;
    expect_no_loss(&world, node(&world).claim().await).await;
}

/// Restores the backup of offset 1 and then that of offset 2, whose own file is gone by then. Gives that file.
async fn restore_two_backups(world: &World) -> (String, Bytes) {
    let path = land_a_flush(world, 1).await.remove(0);
    let file = world.read(&path).await;
    world.cloud.delete(std::slice::from_ref(&path)).await.unwrap();
    (path, file)
}

#[tokio::test(start_paused = true)]
async fn an_undone_backup_outlasts_takeovers_and_opens_and_is_restored_once_its_file_is_back() {
    let world = World::new(1);
    let (path, file) = restore_two_backups(&world).await;
    for epoch in 1..4 {
        let writer = node(&world).claim().await;
        let meta = PartitionMeta { epoch: Epoch(epoch), ..at(1) };
        writer.publish(Vec::new(), meta).await.unwrap();
        let error = writer.restore_set_aside().await.unwrap_err();
        assert!(matches!(error, Error::Corrupt { object, .. } if object == path));
    }
    world.write(&path, file).await;
    let old = node(&world).claim().await;
    world.settle().await;
    assert_eq!(old.restore_set_aside().await, Err(Error::Superseded));

    let writer = node(&world).claim().await;
    let view = writer.view().unwrap();
    assert_eq!(view.meta().offset, Offset(2));
    assert!(view.meta().epoch > Epoch(3) && writer.generation() > old.generation());
    assert_eq!(all_rows(&view).await.map(|rows| rows.len()), Ok(2));
    assert_eq!(writer.restore_set_aside().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn an_undone_manifest_and_its_files_go_once_the_offset_is_reached_or_the_store_is_dropped() {
    for is_dropped in [false, true] {
        let world = World::new(1);
        let (path, file) = restore_two_backups(&world).await;
        let writer = node(&world).claim().await;
        world.write(&path, file).await;
        world.env.sleep(Duration::from_secs(100_000)).await;
        assert!(world.files().await.iter().any(|file| file.path == path));
        match is_dropped {
            true => writer.publish(Vec::new(), PartitionMeta { dropped: true, ..at(0) }).await,
            false => flush(&writer, 2).await,
        }
        .unwrap();
        assert_eq!(writer.restore_set_aside().await, Ok(()));
        world.settle().await;
        assert!(world.files().await.iter().all(|file| file.path != path));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_lost_its_lease_copies_nothing() {
    let world = World::new(1);
    land_a_flush(&world, 1).await;
    let before = world.files().await;
    assert!(node(&world).tree.claim(&|| false).await.is_err());
    assert_eq!(world.files().await, before);
}

#[tokio::test(start_paused = true)]
async fn a_usual_claim_copies_nothing() {
    let world = World::new(1);
    let old = node(&world);
    let dying = old.claim().await;
    for offset in 1..4 {
        old.link.state.lock().straying = 1;
        flush(&dying, offset).await.unwrap();
    }
    node(&world).claim().await;
    assert_eq!(world.files().await.len(), 3);
}

/// It froze between an upload and its commit, which is then quick. A later primary has deleted the file.
#[tokio::test(start_paused = true)]
async fn a_primary_that_wakes_before_a_commit_publishes_no_old_file_on_a_restored_manifest() {
    let world = World::new(1);
    let old = node(&world).claim().await;
    flush(&old, 1).await.unwrap();
    let batch = old.batch(numbered(1..2), Timestamp::ZERO);
    let uploaded = old.start_pipelined_flush(vec![batch]).await.unwrap();
    let copy = World::new(2);
    copy.write(MANIFEST, world.read(MANIFEST).await).await;
    open(&node(&copy).claim().await, 0).await;
    world.write(FENCE, copy.read(FENCE).await).await;
    world.env.sleep(Duration::from_secs(30)).await;
    assert_eq!(old.publish(vec![uploaded], at(2)).await, Err(Error::Superseded));
    assert_eq!(node(&world).refresh().await.meta().offset, Offset(1));
}

/// The claim has reserved its generation, in a fence that still has the lineage of the abandoned history.
#[tokio::test(start_paused = true)]
async fn only_the_first_claim_after_a_restore_copies() {
    for seed in 0..8 {
        let world = World::new(seed);
        land_a_flush(&world, 1).await;
        flush(&node(&world).claim().await, 3).await.unwrap();
        let before = world.files().await;
        node(&world).claim().await;
        assert_eq!(world.files().await, before, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_a_claim_with_copies_has_overtaken_is_undone_after_a_second_restore() {
    for seed in 0..8 {
        let world = World::new(seed);
        let old = node(&world).claim().await;
        flush(&old, 1).await.unwrap();
        let first = back_up(&world, &old).await;
        flush(&old, 2).await.unwrap();
        let second = back_up(&world, &old).await;
        flush(&old, 3).await.unwrap();
        let late = world.read(MANIFEST).await;
        drop(old);
        put_back(&world, &first).await;
        open(&node(&world).claim().await, 0).await;
        put_back(&world, &second).await;
        let overtaker = node(&world).claim().await;
        world.settle().await;
        drop(overtaker);

        put_back(&world, &second).await;
        world.write(MANIFEST, late).await;
        expect_no_loss(&world, node(&world).claim().await).await;
    }
}

/// A primary of generation 3 that is not in the fence, and the backup from before it.
async fn primary_that_a_restore_forgets(
    world: &World,
    rows: u64,
) -> (Writer, Vec<(String, Bytes)>) {
    let old = node(world).claim().await;
    flush(&old, rows).await.unwrap();
    let backup = back_up(world, &old).await;
    node(world).claim().await;
    (node(world).claim().await, backup)
}

/// A node that dies deletes nothing.
async fn upload_and_die(dying: Writer) {
    let batch = dying.batch(numbered(1..2), Timestamp::ZERO);
    std::mem::forget(dying.start_pipelined_flush(vec![batch]).await.unwrap());
}

/// Without a fence the claim names copies too.
#[tokio::test(start_paused = true)]
async fn an_orphan_is_deleted_even_if_a_restore_has_taken_its_generation_back() {
    for (rows, has_fence) in [(1, true), (1, false), (0, true)] {
        let world = World::new(1);
        let (dying, backup) = primary_that_a_restore_forgets(&world, rows).await;
        upload_and_die(dying).await;
        put_back(&world, &backup).await;
        if !has_fence {
            world.cloud.delete(&[FENCE.into()]).await.unwrap();
        }
        let writer = node(&world).claim().await;
        world.settle().await;
        assert_eq!(world.files().await.len() as u64, rows, "an orphan stays");
        expect_no_loss(&world, writer).await;
    }
}

#[tokio::test(start_paused = true)]
async fn so_is_one_that_is_uploaded_after_the_claim() {
    let world = World::new(1);
    let (dying, backup) = primary_that_a_restore_forgets(&world, 1).await;
    let last = node(&world).claim().await;
    drop(dying);
    put_back(&world, &backup).await;
    let node = node(&world);
    let writer = node.claim().await;
    upload_and_die(last).await;
    let stepped_down = world.env.timeout(Duration::from_secs(120), writer.superseded()).await;
    assert!(stepped_down.is_ok(), "an orphan stays");
    assert_eq!(world.files().await.len(), 2, "it may be a successor's");
    drop(writer);
    let writer = node.claim().await;
    world.settle().await;
    assert_eq!(world.files().await.len(), 1);
    expect_no_loss(&world, writer).await;
}
