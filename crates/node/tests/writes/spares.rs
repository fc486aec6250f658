//! A manifest that is corrupt, lost or copied back by hand, while its spare is sound.

use bytes::Bytes;
use tidemark_protocol::Reason;
use tidemark_protocol::wire::open::Start;
use tidemark_protocol::wire::request::Body;
use tidemark_protocol::wire::take_snapshot::Step;
use tidemark_protocol::wire::{self};

use super::named_snapshots::ID;
use super::snapshots::{EMPTY, MANIFEST};
use crate::{Rig, partition, reason, segment};

const SPARE: &str = "spares/job/store/0";

impl Rig {
    /// Makes one more record durable.
    async fn save(&self, key: &str) {
        let wire::Description { epoch, durable, .. } = self.describe().await.unwrap();
        assert_eq!(self.append(segment(epoch, durable, durable + 1, &[key], 1)).await, None);
        self.open(durable + 2, durable + 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_without_a_log_goes_on_from_its_snapshot_though_its_manifest_is_corrupt_or_missing() {
    for (is_deleted, crashes) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut rig = Rig::new().await;
        let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
        owner.snapshot("a", 1, 1).await;
        owner.snapshot("b", 1, 2).await;
        rig.release(1, true).await;
        rig.damage(MANIFEST, is_deleted).await;
        if crashes {
            rig = rig.crash().await;
        }
        assert_eq!(rig.stored_ids().await, [2]);
        assert_eq!(rig.open_at(Start::Snapshot(2), 0).await.unwrap().keys().await.unwrap(), "ab");
    }
}

#[tokio::test(start_paused = true)]
async fn a_partition_that_loses_its_manifest_and_all_its_files_does_not_look_dropped() {
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    rig.save("a").await;
    rig.storage.delete(&rig.file_paths().await).await.unwrap();
    rig.damage(MANIFEST, true).await;
    assert_eq!(rig.crash().await.keys_at(0).await, Err(Reason::Corrupt));
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_is_copied_back_keeps_the_later_snapshots() {
    let rig = Rig::new().await;
    let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
    owner.snapshot("a", 1, 1).await;
    let copy = rig.storage.get(MANIFEST).await.unwrap().bytes;
    owner.snapshot("b", 1, 2).await;
    rig.storage.put(MANIFEST, copy).await.unwrap();
    let rig = rig.crash().await;
    rig.sleep(600).await;
    assert_eq!(rig.stored_ids().await, [1, 2]);
    assert_eq!(rig.open_at(Start::Snapshot(2), 0).await.unwrap().keys().await.unwrap(), "ab");
}

#[tokio::test(start_paused = true)]
async fn it_keeps_the_later_rows_through_a_second_copy_unless_they_lack_a_file() {
    for lacks_a_file in [false, true] {
        let mut rig = Rig::new().await;
        rig.open(1, 0).await;
        rig.save("a").await;
        let (copy, early) =
            (rig.storage.get(MANIFEST).await.unwrap().bytes, rig.file_paths().await);
        rig.save("b").await;
        let later = rig.file_paths().await.into_iter().filter(|it| !early.contains(it));
        rig.storage.delete(&Vec::from_iter(later.filter(|_| lacks_a_file))).await.unwrap();
        for _ in 0..2 {
            rig.storage.put(MANIFEST, copy.clone()).await.unwrap();
            rig = rig.crash().await;
            rig.sleep(600).await;
        }
        let trimmed = wire::Open { log_start: 2, log_end: 2, ..Default::default() };
        let refusal = reason(rig.open_with(9, trimmed).await);
        rig.sleep(1).await;
        let expected = if lacks_a_file { (None, "a") } else { (Some(Reason::Unavailable), "ab") };
        assert_eq!((refusal, &*rig.keys_at(0).await.unwrap()), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn but_a_file_that_the_copy_needs_too_may_be_put_back_after_it() {
    let mut rig = Rig::new().await;
    rig.open(1, 0).await;
    rig.save("a").await;
    let (copy, path) =
        (rig.storage.get(MANIFEST).await.unwrap().bytes, rig.file_paths().await.remove(0));
    let file = rig.storage.get(&path).await.unwrap().bytes;
    rig.save("b").await;
    let epoch = rig.describe().await.unwrap().epoch;
    let snapshot = wire::Append { snapshot: 1, ..segment(epoch, 2, 2, &[], 0) };
    assert_eq!(rig.append(snapshot).await, None);
    rig.sleep(1).await;
    rig.damage(&path, true).await;
    for _ in 0..2 {
        rig.storage.put(MANIFEST, copy.clone()).await.unwrap();
        rig = rig.crash().await;
        assert_eq!(rig.keys_at(0).await, Err(Reason::Corrupt));
        rig.sleep(600).await;
    }
    rig.storage.put(&path, file).await.unwrap();
    assert_eq!(rig.stored_ids().await, [1]);
    let trimmed = wire::Open { log_start: 2, log_end: 2, ..Default::default() };
    assert_eq!(reason(rig.open_with(9, trimmed).await), Some(Reason::Unavailable));
    rig.sleep(1).await;
    assert_eq!(rig.crash().await.keys_at(0).await.as_deref(), Ok("ab"));
}

#[tokio::test(start_paused = true)]
async fn the_log_may_be_trimmed_only_as_far_as_the_spare_has_come() {
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    rig.save("a").await;
    let behind = rig.storage.get(SPARE).await.unwrap().bytes;
    rig.save("b").await;
    // As if its primary had died between the two writes.
    rig.storage.put(SPARE, behind).await.unwrap();
    assert_eq!(rig.offsets_to_trim_to().await[1], 1);
    assert_eq!(rig.crash().await.offsets_to_trim_to().await, [2, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_a_later_primary_has_left_behind_replaces_no_manifest() {
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    rig.save("a").await;
    rig.sleep(1).await;
    let stale = rig.storage.get(SPARE).await.unwrap().bytes;
    let rig = rig.crash().await;
    rig.save("b").await;
    rig.sleep(1).await;
    rig.storage.put(SPARE, stale).await.unwrap();
    rig.damage(MANIFEST, false).await;
    assert_eq!(rig.crash().await.keys_at(0).await, Err(Reason::Corrupt));
}

#[tokio::test(start_paused = true)]
async fn later_rows_are_kept_though_the_copy_is_from_before_a_change_of_retention() {
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    rig.save("a").await;
    let copy = rig.storage.get(MANIFEST).await.unwrap().bytes;
    rig.drop_store(1).await;
    let settings = Some(wire::Settings { retention_ms: 1000, ..Default::default() });
    let open = |log_start| wire::Open {
        settings: settings.clone(),
        log_start,
        log_end: 2,
        ..Default::default()
    };
    let epoch = rig.open_with(3, open(0)).await.unwrap().epoch;
    rig.append(segment(epoch, 0, 2, &["a", "b"], 1)).await;
    rig.open_with(4, open(0)).await.unwrap();
    rig.sleep(1).await;
    rig.storage.put(MANIFEST, copy).await.unwrap();
    let rig = rig.crash().await;
    rig.sleep(600).await;
    assert_eq!(reason(rig.open_with(5, open(2)).await), Some(Reason::Unavailable));
    rig.sleep(1).await;
    assert_eq!(rig.open_with(5, open(2)).await.unwrap().durable, 2);
    assert_eq!(rig.keys_at(0).await.unwrap(), "ab");
}

#[tokio::test(start_paused = true)]
async fn a_copy_brings_no_snapshot_back_whose_name_has_been_used_again() {
    let rig = Rig::new().await.with_named_snapshot(0).await;
    let copy = rig.storage.get(MANIFEST).await.unwrap().bytes;
    let label = rig.stored_snapshots().await.remove(0).label;
    rig.release(ID, true).await;
    for step in [Step::At(wire::Accept { epoch: 1, offset: 1 }), Step::Complete(wire::Done {})] {
        let take = wire::TakeSnapshot {
            partition: partition(),
            id: ID + 1,
            label: label.clone(),
            step: Some(step),
        };
        rig.call(Body::TakeSnapshot(take.into())).await.unwrap();
    }
    rig.storage.put(MANIFEST, copy).await.unwrap();
    assert_eq!(rig.crash().await.stored_ids().await, [ID + 1]);
}

/// Its store has had the row `a` from the changelog `old`, and then `b` and `c` from `new`. Gives a manifest of the first.
async fn with_a_changelog_made_anew() -> (Rig, Bytes) {
    let rig = Rig::new().await;
    let epoch = rig.open_with(8, open_of("old", 0)).await.unwrap().epoch;
    rig.append(segment(epoch, 0, 3, &["a"], 1)).await;
    rig.open_with(9, open_of("old", 0)).await.unwrap();
    let copy = rig.storage.get(MANIFEST).await.unwrap().bytes;
    rig.drop_store(1).await;
    let epoch = rig.open_with(1, open_of("new", 0)).await.unwrap().epoch;
    rig.append(segment(epoch, 0, 2, &["b", "c"], 1)).await;
    rig.open_with(2, open_of("new", 0)).await.unwrap();
    rig.sleep(1).await;
    (rig, copy)
}

fn open_of(changelog: &'static str, log_start: u64) -> wire::Open {
    wire::Open { changelog_id: changelog.into(), log_start, log_end: 2, ..Default::default() }
}

#[tokio::test(start_paused = true)]
async fn a_copy_from_an_earlier_changelog_costs_no_later_row() {
    for crashes in [false, true] {
        let (mut rig, copy) = with_a_changelog_made_anew().await;
        rig.storage.put(MANIFEST, copy).await.unwrap();
        if crashes {
            rig = rig.crash().await;
        }
        assert_eq!(rig.offset_by_peek().await, 2, "that is no offset of this changelog");
        rig.sleep(600).await;
        assert_eq!(reason(rig.open_with(1, open_of("new", 2)).await), Some(Reason::Fenced));
        assert_eq!(rig.open_with(3, open_of("new", 2)).await.unwrap().durable, 2);
        assert_eq!(rig.keys_at(0).await.unwrap(), "bc");
    }
}

#[tokio::test(start_paused = true)]
async fn but_after_a_drop_that_copy_stands() {
    let (rig, copy) = with_a_changelog_made_anew().await;
    rig.drop_store(rig.describe().await.unwrap().incarnation).await;
    rig.storage.put(MANIFEST, copy).await.unwrap();
    let rig = rig.crash().await;
    assert_eq!(rig.open_with(10, open_of("old", 0)).await.unwrap().durable, 3);
    assert_eq!(rig.keys_at(0).await.unwrap(), "a");
}

#[tokio::test(start_paused = true)]
async fn a_copy_from_before_a_ceiling_gets_it_or_is_undone() {
    // The copy's one record has timestamp 1.
    for (max_timestamp_ms, keys) in [(0, "bc"), (1, "a")] {
        let rig = Rig::new().await;
        rig.append(segment(rig.open(1, 0).await.epoch, 0, 1, &["a"], 1)).await;
        rig.sleep(600).await;
        let (copy, path) =
            (rig.storage.get(MANIFEST).await.unwrap().bytes, rig.file_paths().await.remove(0));
        let file = rig.storage.get(&path).await.unwrap().bytes;
        let ceiling = Some(wire::Ceiling { max_timestamp_ms, end: 2 });
        rig.rebuild(&["b", "c"], ceiling).await;
        rig.sleep(600).await;
        rig.storage.put(&path, file).await.unwrap();
        rig.storage.put(MANIFEST, copy).await.unwrap();
        let rig = rig.crash().await;
        assert_eq!(rig.keys_at(0).await.unwrap(), keys);
        assert_eq!(rig.describe().await.unwrap().ceiling, ceiling);
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_snapshot_is_listed_right_after_a_copy() {
    let rig = Rig::new().await;
    let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
    owner.snapshot("a", 1, 1).await;
    let copy = rig.storage.get(MANIFEST).await.unwrap().bytes;
    owner.snapshot("b", 1, 2).await;
    rig.storage.put(MANIFEST, copy).await.unwrap();
    assert_eq!(rig.stored_ids().await, [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_a_listing_lacks_does_not_come_back_with_the_spare() {
    let rig = Rig::new().await;
    rig.open_at(EMPTY, 0).await.unwrap().snapshot("a", 1, 1).await;
    let behind = rig.storage.get(SPARE).await.unwrap().bytes;
    rig.release(1, true).await;
    // As if the spare of the release had not been written.
    rig.storage.put(SPARE, behind).await.unwrap();
    assert!(rig.stored_ids().await.is_empty());
    rig.damage(MANIFEST, false).await;
    assert!(rig.crash().await.stored_ids().await.is_empty(), "the snapshot is back");
}

#[tokio::test(start_paused = true)]
async fn verify_mends_a_spare() {
    for is_deleted in [false, true] {
        let rig = Rig::new().await;
        rig.open(1, 0).await;
        rig.save("a").await;
        rig.sleep(1).await;
        rig.damage(SPARE, is_deleted).await;
        let verify = wire::Verify { partition: partition(), ..Default::default() };
        rig.call(Body::Verify(verify)).await.unwrap();
        rig.damage(MANIFEST, false).await;
        assert_eq!(rig.crash().await.keys_at(0).await.as_deref(), Ok("a"));
    }
}

/// A claim of a copy can land on a second one at any time, just as if it were copied back itself. This one has kept
/// rows and a snapshot whose files are gone by then. Gives the files from before it landed.
async fn after_a_late_claim() -> (Rig, Vec<String>) {
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    rig.save("a").await;
    let copy = rig.storage.get(MANIFEST).await.unwrap().bytes;
    rig.save("b").await;
    let epoch = rig.describe().await.unwrap().epoch;
    let snapshot = wire::Append { snapshot: 1, ..segment(epoch, 2, 2, &[], 0) };
    assert_eq!(rig.append(snapshot).await, None);
    rig.sleep(1).await;
    let early = rig.file_paths().await;
    rig.storage.put(MANIFEST, copy).await.unwrap();
    let rig = rig.crash().await;
    assert_eq!(rig.stored_ids().await, [1]);
    let claim = rig.storage.get(MANIFEST).await.unwrap().bytes;

    // The replay writes the same rows to another file.
    let epoch = rig.open(8, 2).await.epoch;
    assert_eq!(rig.append(segment(epoch, 1, 2, &["b"], 1)).await, None);
    rig.release(1, true).await;
    rig.sleep(600).await;
    let now = rig.file_paths().await;
    assert!(!early.iter().all(|it| now.contains(it)));
    rig.storage.put(MANIFEST, claim).await.unwrap();
    let rig = rig.crash().await;
    rig.sleep(600).await;
    (rig, now)
}

#[tokio::test(start_paused = true)]
async fn what_a_late_claim_has_kept_gives_way_to_the_spare_once_its_files_are_gone() {
    let (rig, files) = after_a_late_claim().await;
    assert_eq!(rig.file_paths().await, files, "the later rows are deleted");
}

/// See journal/bugs/released-snapshot-is-back-after-a-manifest-is-copied.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the released snapshot is back")]
async fn and_a_snapshot_that_was_released_since_stays_away() {
    let (rig, _) = after_a_late_claim().await;
    assert!(rig.stored_ids().await.is_empty(), "the released snapshot is back");
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_is_copied_back_waits_for_its_files() {
    let rig = Rig::new().await;
    let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
    owner.snapshot("a", 1, 1).await;
    let (copy, path) =
        (rig.storage.get(MANIFEST).await.unwrap().bytes, rig.file_paths().await.remove(0));
    let file = rig.storage.get(&path).await.unwrap().bytes;
    rig.release(1, true).await;
    rig.drop_store(rig.describe().await.unwrap().incarnation).await;
    rig.sleep(600).await;
    assert_eq!(rig.file_paths().await, [""; 0]);
    rig.storage.put(MANIFEST, copy).await.unwrap();
    let rig = rig.crash().await;
    rig.sleep(60).await;
    assert_eq!(rig.stored_ids().await, [1]);
    rig.storage.put(&path, file).await.unwrap();
    let rig = rig.crash().await;
    assert_eq!(rig.open_at(Start::Snapshot(1), 0).await.unwrap().keys().await.unwrap(), "a");
}

#[tokio::test(start_paused = true)]
async fn a_copy_from_before_a_compaction_gives_way_to_the_later_files_if_it_lacks_one() {
    let upload_delay = std::time::Duration::from_millis(200);
    let rig = Rig::with_faulty_files(|it| it.upload_delay = upload_delay).await;
    rig.open(1, 0).await;
    let mut end = 0;
    let copy = loop {
        end += 1;
        assert!(end < 60, "each compaction was part of a flush");
        // So much that does not compress that a flush does not merge it all.
        let noise = || String::from_iter((0..500).map(|_| format!("{:x}", rig.env.random())));
        let keys = Vec::from_iter((0..400).map(|_| noise()));
        let keys = Vec::from_iter(keys.iter().map(String::as_str));
        let epoch = rig.describe().await.unwrap().epoch;
        let rows = segment(epoch, (end - 1) * 400, end * 400, &keys, 1);
        assert_eq!(rig.append(wire::Append { flush: true, flush_next: true, ..rows }).await, None);
        while rig.describe().await.unwrap().durable < end * 400 {
            rig.env.sleep(upload_delay / 10).await;
        }
        let copy = rig.storage.get(MANIFEST).await.unwrap().bytes;
        rig.sleep(10).await;
        if copy != rig.storage.get(MANIFEST).await.unwrap().bytes {
            break copy;
        }
    };
    rig.sleep(600).await;
    let keys = rig.keys_at(0).await.unwrap();
    rig.storage.put(MANIFEST, copy).await.unwrap();
    let rig = rig.crash().await;
    assert_eq!(rig.keys_at(0).await.as_ref(), Ok(&keys));
    rig.sleep(600).await;
    let rig = rig.crash().await;
    assert_eq!(
        (rig.keys_at(0).await, rig.describe().await.unwrap().durable),
        (Ok(keys), end * 400)
    );
}

#[tokio::test(start_paused = true)]
async fn but_not_to_those_of_a_store_that_was_dropped_and_replayed_since() {
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    rig.save("a").await;
    rig.open(5, 1).await;
    let (copy, path) =
        (rig.storage.get(MANIFEST).await.unwrap().bytes, rig.file_paths().await.remove(0));
    let file = rig.storage.get(&path).await.unwrap().bytes;
    rig.drop_store(rig.describe().await.unwrap().incarnation).await;
    let epoch = rig.open(7, 0).await.epoch;
    assert_eq!(rig.append(segment(epoch, 0, 1, &["z"], 1)).await, None);
    rig.open(8, 1).await;
    rig.sleep(600).await;
    rig.storage.put(MANIFEST, copy).await.unwrap();
    let rig = rig.crash().await;
    assert_eq!(rig.keys_at(0).await, Err(Reason::Corrupt));
    rig.storage.put(&path, file).await.unwrap();
    assert_eq!(rig.crash().await.keys_at(0).await.unwrap(), "a");
}
