//! A manifest that is corrupt, lost or copied back by hand, while its spare is sound.

use tidemark_protocol::Reason;
use tidemark_protocol::wire::open::Start;
use tidemark_protocol::wire::request::Body;
use tidemark_protocol::wire::take_snapshot::Step;
use tidemark_protocol::wire::{self};

use super::named_snapshots::ID;
use super::snapshots::{EMPTY, MANIFEST, of_format_1};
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
async fn no_spare_is_written_while_an_earlier_release_may_write_the_manifest() {
    let rig = of_format_1().await;
    rig.open(1, 0).await;
    rig.save("a").await;
    assert_eq!(rig.storage.list("spares").await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn an_idle_partition_gets_its_spare_when_the_format_is_raised() {
    let rig = of_format_1().await;
    rig.open(1, 0).await;
    rig.save("a").await;
    // The requests of `tidemark raise-format`.
    rig.call(Body::RaiseFormat(wire::RaiseFormat { format: 3 })).await.unwrap();
    let check = wire::CheckObject { partition: partition(), path: MANIFEST.into() };
    rig.call(Body::CheckObject(check)).await.unwrap();
    rig.damage(MANIFEST, false).await;
    assert_eq!(rig.crash().await.keys_at(0).await.unwrap(), "a");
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
    let open = |log_start| wire::Open { settings, log_start, log_end: 2, ..Default::default() };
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
