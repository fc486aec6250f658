//! An older manifest is put back in storage.

use std::time::Duration;

use bytes::Bytes;
use tidemark_protocol::{
    Direction, Epoch, KeyRange, LogEpoch, Offset, Prefix, Settings, Timestamp,
};
use tidemark_storage::Bucket;
use tidemark_tree::{Config, Error, PartitionMeta, View, Writer};

use crate::world::{MANIFEST, Node, World, all_rows, head, numbered, put, records};

pub const FENCE: &str = "fences/job/store/1";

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
pub fn node(world: &World) -> Node {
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

pub async fn open(writer: &Writer, epoch: u64) {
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

pub fn at(offset: u64) -> PartitionMeta {
    PartitionMeta { offset: Offset(offset), ..head(Settings::default()) }
}

/// Row `n` is at offset `n`.
pub async fn flush(writer: &Writer, offset: u64) -> Result<(), Error> {
    let rows = writer.view().map_or(0, |view| view.meta().offset.0)..offset;
    writer.publish(vec![writer.batch(numbered(rows), Timestamp::ZERO)], at(offset)).await
}

/// The manifest and its files.
pub async fn back_up(world: &World, writer: &Writer) -> Vec<(String, Bytes)> {
    let (view, mut backup) = (writer.view().unwrap(), Vec::new());
    for path in view.files().chain([MANIFEST]) {
        backup.push((path.to_owned(), world.read(path).await));
    }
    backup
}

pub async fn put_back(world: &World, backup: &[(String, Bytes)]) {
    for (path, bytes) in backup {
        world.write(path, bytes.clone()).await;
    }
}

/// With 8 runs, the late flush has merged some of the backup's.
#[tokio::test(start_paused = true)]
async fn a_write_that_lands_on_a_restored_manifest_is_undone_if_its_files_are_gone() {
    for runs in [1, 8] {
        let world = World::new(1);
        let dying = world.node(&Config::default(), None).claim().await;
        for offset in 1..=runs {
            flush(&dying, offset).await.unwrap();
        }
        let backup = back_up(&world, &dying).await;
        flush(&dying, 20).await.unwrap();
        let late = world.read(MANIFEST).await;
        drop(dying);
        // As if that write were still on its way. The next primary deletes its file as an orphan.
        put_back(&world, &backup).await;
        let node = world.node(&Config::default(), None);
        let next = node.claim().await;
        flush(&next, 30).await.unwrap();
        world.settle().await;
        drop(next);

        put_back(&world, &backup).await;
        world.write(MANIFEST, late).await;
        node.refresh().await;
        let writer = node.claim().await;
        assert_eq!(writer.view().unwrap().meta().offset, Offset(runs));
        flush(&writer, 40).await.unwrap();
        world.settle().await;
        for view in [writer.view().unwrap(), world.node(&Config::default(), None).refresh().await] {
            assert_eq!(all_rows(&view).await.map(|rows| rows.len()), Ok(40));
        }
    }
}

/// The file is lost before the claim, or just after it, as to a delete that was on its way.
#[tokio::test(start_paused = true)]
async fn the_durable_offset_stands_still_while_a_file_is_missing() {
    for is_lost_before in [true, false] {
        let world = World::new(1);
        let old = node(&world).claim().await;
        flush(&old, 1).await.unwrap();
        flush(&old, 2).await.unwrap();
        let backup = back_up(&world, &old).await;
        let (newest, mut writer) = (backup[0].0.clone(), node(&world).claim().await);
        world.cloud.delete(std::slice::from_ref(&newest)).await.unwrap();
        if is_lost_before {
            world.write(MANIFEST, backup[2].1.clone()).await;
            writer = node(&world).claim().await;
        } else {
            world.settle().await;
        }
        let error = flush(&writer, 3).await.unwrap_err();
        assert!(matches!(error, Error::Corrupt { object, .. } if object == newest));

        let writer = node(&world).claim().await;
        assert_eq!(writer.view().unwrap().meta().offset, Offset(2));
        put_back(&world, &backup[..1]).await;
        world.env.sleep(Duration::from_secs(1)).await;
        flush(&writer, 3).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_primary_that_has_yet_to_meet_a_restore_reports_no_file_of_its_own_as_missing() {
    let world = World::new(1);
    let old = node(&world).claim().await;
    flush(&old, 1).await.unwrap();
    let backup = back_up(&world, &old).await;
    flush(&old, 2).await.unwrap();
    let writer = node(&world).claim().await;
    put_back(&world, &backup).await;
    world.cloud.delete(&[old.view().unwrap().files().next().unwrap().into()]).await.unwrap();
    world.settle().await;
    assert_eq!(writer.check_files().await, Err(Error::Superseded));
}

/// Its epochs would be in no fence, so after another restore they could be issued again.
#[tokio::test(start_paused = true)]
async fn a_primary_whose_manifest_is_restored_under_a_later_fence_issues_no_epoch() {
    let world = World::new(1);
    let old = node(&world).claim().await;
    open(&old, 1).await;
    // On S3 a restored manifest has its old ETag. Here the later primary must work on a copy for that.
    let (copy, meta) = (World::new(2), old.view().unwrap().meta().clone());
    copy.write(MANIFEST, world.read(MANIFEST).await).await;
    open(&node(&copy).claim().await, 2).await;
    world.write(FENCE, copy.read(FENCE).await).await;
    let opened = old.publish(Vec::new(), PartitionMeta { epoch: Epoch(3), ..meta }).await;
    assert_eq!(opened, Err(Error::Superseded));
}

/// A claim alone writes no fence, so after a restore the next primary's generation can be the lower.
#[tokio::test(start_paused = true)]
async fn a_primary_of_a_higher_generation_lowers_no_epoch_that_another_history_has_issued() {
    let world = World::new(1);
    open(&node(&world).claim().await, 1).await;
    let copy = World::new(2);
    copy.write(MANIFEST, world.read(MANIFEST).await).await;
    open(&node(&copy).claim().await, 5).await;
    node(&world).claim().await;
    let old = node(&world).claim().await;
    world.write(FENCE, copy.read(FENCE).await).await;
    let meta = PartitionMeta { epoch: Epoch(2), ..old.view().unwrap().meta().clone() };
    assert_eq!(old.publish(Vec::new(), meta).await, Err(Error::Superseded));
    assert!(node(&world).claim().await.view().unwrap().meta().epoch > Epoch(5));
}

#[tokio::test(start_paused = true)]
async fn the_durable_offset_stands_still_if_a_late_writes_file_is_deleted_after_the_claim() {
    let world = World::new(1);
    let dying = node(&world).claim().await;
    flush(&dying, 1).await.unwrap();
    let backup = back_up(&world, &dying).await;
    flush(&dying, 2).await.unwrap();
    let late = back_up(&world, &dying).await;
    drop(dying);
    put_back(&world, &backup).await;
    flush(&node(&world).claim().await, 3).await.unwrap();

    put_back(&world, &late).await;
    let writer = node(&world).claim().await;
    let (orphan, _) = late.iter().find(|file| !backup.contains(file)).unwrap();
    world.cloud.delete(std::slice::from_ref(orphan)).await.unwrap();
    let names_it = writer.view().unwrap().files().any(|file| file == orphan);
    assert!(flush(&writer, 4).await.is_err() || !names_it, "the durable offset has risen");
}

/// The later primary may have deleted the files of its next flush too, and only one write can be undone.
#[tokio::test(start_paused = true)]
async fn a_primary_whose_late_write_has_landed_on_a_restored_manifest_makes_no_other() {
    let world = World::new(1);
    let node = node(&world);
    let old = node.claim().await;
    flush(&old, 1).await.unwrap();
    let (copy, meta) = (World::new(2), old.view().unwrap().meta().clone());
    copy.write(MANIFEST, world.read(MANIFEST).await).await;
    open(&self::node(&copy).claim().await, 2).await;
    world.write(FENCE, copy.read(FENCE).await).await;
    node.link.state.lock().hanging = 1;
    let late = old.publish(Vec::new(), PartitionMeta { offset: Offset(2), ..meta }).await;
    assert_eq!(late, Err(Error::Superseded));
}

#[tokio::test(start_paused = true)]
async fn a_restored_manifest_of_a_higher_generation_is_raised_past_another_historys_epochs() {
    let world = World::new(1);
    open(&node(&world).claim().await, 1).await;
    let copy = World::new(2);
    copy.write(MANIFEST, world.read(MANIFEST).await).await;
    open(&node(&copy).claim().await, 2).await;
    node(&world).claim().await;
    node(&world).claim().await;
    world.write(FENCE, copy.read(FENCE).await).await;
    let last = node(&world);
    last.refresh().await;
    assert_eq!(last.claim().await.view().unwrap().meta().epoch, Epoch(3));
}

/// The manifest descends from the primary that last wrote the fence, but not from the one whose epoch it has.
#[tokio::test(start_paused = true)]
async fn a_claim_heeds_another_historys_epoch_that_its_predecessor_has_kept_in_the_fence() {
    let world = World::new(1);
    open(&node(&world).claim().await, 1).await;
    let copy = World::new(2);
    copy.write(MANIFEST, world.read(MANIFEST).await).await;
    open(&node(&copy).claim().await, 5).await;
    node(&world).claim().await;
    let old = node(&world).claim().await;
    node(&world).claim().await;
    world.write(FENCE, copy.read(FENCE).await).await;
    let meta = PartitionMeta { epoch: Epoch(2), ..old.view().unwrap().meta().clone() };
    assert_eq!(old.publish(Vec::new(), meta).await, Err(Error::Superseded));
    assert_eq!(node(&world).claim().await.view().unwrap().meta().epoch, Epoch(6));
}
