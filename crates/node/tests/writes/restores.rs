//! What a restore checks before it gives up the present rows, and what it leaves for the next open.

use std::time::Duration;

use tidemark_protocol::wire::open::{Proof, Start};
use tidemark_protocol::wire::{self, request};
use tidemark_protocol::{Reason, Refusal};

use super::named_snapshots::ID;
use super::snapshots::EMPTY;
use crate::{Rig, partition, reason, segment};

impl Rig {
    pub(super) async fn open_with(
        &self,
        log_epoch: u64,
        open: wire::Open,
    ) -> Result<wire::Description, Refusal> {
        let proof = Some(Proof::LogEpoch(log_epoch));
        self.description(request::Body::Open(wire::Open { partition: partition(), proof, ..open }))
            .await
    }

    /// Makes the store anew, with a durable record for each of `keys`, in files that no snapshot has. Gives its epoch.
    pub(super) async fn rebuild(&self, keys: &[&str], ceiling: Option<wire::Ceiling>) -> u64 {
        self.drop_store(self.describe().await.unwrap().incarnation).await;
        let log_end = keys.len() as u64;
        let opened = self.open_with(2, wire::Open { log_end, ceiling, ..Default::default() }).await;
        assert_eq!(self.append(segment(opened.unwrap().epoch, 0, log_end, keys, 1)).await, None);
        self.open(3, log_end).await.epoch
    }

    async fn drop_for_replay(&self, log_start: u64) -> Option<Reason> {
        let drop = wire::DropStore {
            partition: partition(),
            incarnation: self.describe().await.unwrap().incarnation,
            log_start: Some(log_start),
            ..Default::default()
        };
        reason(self.call(request::Body::DropStore(drop)).await)
    }

    pub(super) async fn damage(&self, path: &str, is_deleted: bool) {
        let mut bytes = self.storage.get(path).await.unwrap().bytes.to_vec();
        bytes[0] ^= 1;
        match is_deleted {
            true => self.storage.delete(&[path.into()]).await.unwrap(),
            false => _ = self.storage.put(path, bytes.into()).await.unwrap(),
        }
    }
}

/// The Kafka Streams client makes its producer's id and epoch of those bits.
#[tokio::test(start_paused = true)]
async fn the_low_bits_of_the_epoch_count_on_through_a_restores_leap() {
    let rig = Rig::new().await.with_named_snapshot(0).await;
    let before = rig.rebuild(&["a"], None).await;
    assert_eq!(rig.restore(ID, before).await, None);
    let leap = rig.describe().await.unwrap().epoch - before;
    assert!(leap > 1 << 21, "{leap}");
    assert_eq!(leap % (1 << 16), 1);
}

#[tokio::test(start_paused = true)]
async fn a_restore_to_a_damaged_snapshot_changes_nothing() {
    for (keys, is_deleted) in [(&["a", "b"][..], false), (&["a", "b"], true), (&["a"], true)] {
        let rig = Rig::new().await.with_named_snapshot(0).await;
        let path = rig.file_paths().await.remove(0);
        let (bytes, epoch) =
            (rig.storage.get(&path).await.unwrap().bytes, rig.rebuild(keys, None).await);
        rig.damage(&path, is_deleted).await;
        assert_eq!(rig.restore(ID, epoch).await, Some(Reason::Corrupt));
        rig.sleep(600).await;
        let rig = rig.crash().await;
        assert_eq!(
            (rig.describe().await.unwrap().epoch, rig.keys_at(0).await),
            (epoch, Ok(keys.concat()))
        );

        rig.storage.put(&path, bytes).await.unwrap();
        assert_eq!((rig.restore(ID, epoch).await, rig.keys_at(0).await), (None, Ok("a".into())));
    }
}

#[tokio::test(start_paused = true)]
async fn the_check_of_a_snapshots_files_outlasts_its_request() {
    let rig = Rig::with_faulty_files(|it| it.read_delay = Duration::from_millis(1500)).await;
    let rig = rig.with_named_snapshot(0).await;
    assert_eq!([rig.restore(ID, 1).await, rig.restore(ID, 1).await], [Some(Reason::Busy), None]);
}

#[tokio::test(start_paused = true)]
async fn an_open_at_a_snapshot_finds_its_file_missing_though_the_last_owner_still_writes() {
    let rig = Rig::with_slow_manifests().await;
    rig.open_at(EMPTY, 0).await.unwrap().snapshot("a", 1, 1).await;
    let mut last = rig.open_at(EMPTY, 0).await.unwrap();
    rig.damage(&rig.file_paths().await[0], true).await;
    let write = async {
        rig.env.sleep(Duration::from_millis(500)).await;
        rig.append(last.segment("b", 1, 0)).await
    };
    let (opened, written) = tokio::join!(biased; rig.open_at(Start::Snapshot(1), 0), write);
    assert_eq!((reason(opened), written), (Some(Reason::Corrupt), Some(Reason::Fenced)));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_is_refused_if_a_later_ceiling_would_have_changed_its_rows() {
    // Its one record has timestamp 1.
    for (max_timestamp_ms, refusal) in [(0, Some(Reason::Mismatch)), (1, None)] {
        let rig = Rig::new().await.with_named_snapshot(0).await;
        let epoch = rig.rebuild(&["a"], Some(wire::Ceiling { max_timestamp_ms, end: 1 })).await;
        assert_eq!(rig.restore(ID, epoch).await, refusal);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_restored_empty_does_not_have_the_id_of_its_later_snapshots() {
    let rig = Rig::new().await;
    let wire::Description { epoch, store_id, .. } = rig.open(1, 0).await;
    rig.append(wire::Append { snapshot: ID, ..segment(epoch, 0, 0, &[], 0) }).await;
    assert_eq!(rig.restore(ID, epoch).await, None);
    assert_ne!(rig.open(2, 0).await.store_id, store_id);
}

#[tokio::test(start_paused = true)]
async fn a_restored_store_that_its_trimmed_log_covers_is_replayed_and_not_put_back() {
    for (log_start, is_put_back) in [(1, false), (2, true)] {
        let rig = Rig::new().await.with_named_snapshot(0).await;
        assert_eq!(rig.restore(ID, rig.rebuild(&["a", "a", "b"], None).await).await, None);
        assert_eq!(rig.drop_for_replay(log_start).await, None);
        _ = rig.open_with(4, wire::Open { log_start, log_end: 3, ..Default::default() }).await;
        rig.sleep(1).await;
        let now = rig.describe().await.unwrap();
        assert_eq!((now.exists, now.is_put_back), (true, is_put_back));
    }
}

#[tokio::test(start_paused = true)]
async fn the_rows_of_an_unfinished_rebuild_are_given_up_only_for_a_sound_predecessor() {
    for is_damaged in [true, false] {
        let rig = Rig::new().await.with_named_snapshot(0).await;
        let of_snapshot = rig.file_paths().await;
        rig.rebuild(&["a", "b", "c"], None).await;
        for path in
            rig.file_paths().await.iter().filter(|it| is_damaged && !of_snapshot.contains(it))
        {
            rig.damage(path, true).await;
        }
        assert_eq!(rig.drop_for_replay(0).await, None);
        rig.append(segment(rig.open(4, 3).await.epoch, 0, 2, &["a", "b"], 1)).await;
        let refusal = rig.restore(ID, rig.open(5, 3).await.epoch).await;
        let expected = if is_damaged { (Some(Reason::Corrupt), 2) } else { (None, 1) };
        assert_eq!((refusal, rig.describe().await.unwrap().durable), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn readers_wait_for_the_replay_after_a_restore_if_the_log_is_compacted() {
    for (is_compacted, refusal) in [(Some(true), Some(Reason::Behind)), (Some(false), None)] {
        let rig = Rig::new().await.with_named_snapshot(0).await;
        assert_eq!(rig.restore(ID, 1).await, None);
        let open = wire::Open { is_compacted, log_end: 3, ..Default::default() };
        let epoch = rig.open_with(2, open).await.unwrap().epoch;
        rig.append(segment(epoch, 1, 2, &[], 0)).await;
        assert_eq!(reason(rig.read_at(2).await), refusal);
        rig.append(segment(epoch, 2, 3, &["a"], 1)).await;
        assert_eq!(reason(rig.read_at(2).await), None);
    }
}

/// How a reader is refused in the middle of a replay that another primary's open has begun.
async fn read_during_replay(rig: Rig, is_compacted: bool) -> Option<Reason> {
    rig.append(segment(rig.open(1, 0).await.epoch, 0, 1, &["a"], 1)).await;
    let open = wire::Open { is_compacted: Some(is_compacted), log_end: 3, ..Default::default() };
    let epoch = rig.open_with(2, open).await.unwrap().epoch;
    let rig = rig.crash().await;
    assert_eq!(reason(rig.read_at(1).await), None);
    assert_eq!(rig.append(segment(epoch, 1, 2, &[], 0)).await, None);
    let refusal = reason(rig.read_at(2).await);
    assert_eq!(rig.append(segment(epoch, 2, 3, &["a"], 1)).await, None);
    assert_eq!(reason(rig.read_at(2).await), None);
    refusal
}

#[tokio::test(start_paused = true)]
async fn so_they_do_once_any_other_replay_has_begun_even_on_another_primary() {
    assert_eq!(read_during_replay(Rig::new().await, true).await, Some(Reason::Behind));
    assert_eq!(read_during_replay(Rig::new().await, false).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_reader_waits_through_a_drop_that_a_replay_follows() {
    let rig = Rig::new().await.with_named_snapshot(0).await;
    let rebuild = async {
        assert_eq!(rig.drop_for_replay(0).await, None);
        rig.append(segment(rig.open(2, 2).await.epoch, 0, 2, &["a", "b"], 1)).await
    };
    assert_eq!(reason(tokio::join!(biased; rig.read_at(2), rebuild).0), None);
}

#[tokio::test(start_paused = true)]
async fn an_import_may_fall_behind_its_log_unless_it_was_restored() {
    for (is_restored, refusal) in [(false, None), (true, Some(Reason::Mismatch))] {
        let (rig, proof) = (Rig::new().await, Some(Proof::Import(wire::Done {})));
        rig.call(request::Body::Open(wire::Open {
            partition: partition(),
            proof,
            ..Default::default()
        }))
        .await
        .unwrap();
        rig.append(segment(0, 0, 1, &["a"], 1)).await;
        let label = Some(wire::SnapshotLabel { name: "name".into(), ..Default::default() });
        let step = Some(wire::take_snapshot::Step::At(wire::Accept { epoch: 0, offset: 1 }));
        let take = wire::TakeSnapshot { partition: partition(), id: ID, label, step };
        rig.call(request::Body::TakeSnapshot(take.into())).await.unwrap();
        if is_restored {
            assert_eq!(rig.restore(ID, 0).await, None);
        }
        assert_eq!(rig.drop_for_replay(5).await, refusal);
    }
}

#[tokio::test(start_paused = true)]
async fn the_log_may_be_trimmed_no_further_until_a_replay_has_ended() {
    let rig = Rig::new().await.with_named_snapshot(0).await;
    rig.rebuild(&["a", "b"], None).await;
    assert_eq!(rig.drop_for_replay(0).await, None);
    for (end, limit) in [(1, 0), (2, 2)] {
        rig.append(segment(rig.open(4 * end, 2).await.epoch, end - 1, end, &["a"], 1)).await;
        assert_eq!(rig.open(4 * end + 1, 2).await.durable, end);
        assert_eq!(rig.offsets_to_trim_to().await, [limit; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn nor_once_a_restore_has_found_a_present_file_corrupt_whatever_is_found_next() {
    let rig = Rig::new().await.with_named_snapshot(0).await;
    let epoch = rig.rebuild(&["a"], None).await;
    rig.append(wire::Append { snapshot: 1, ..segment(epoch, 1, 1, &[], 0) }).await;
    for path in rig.file_paths().await {
        rig.damage(&path, false).await;
    }
    for snapshot in [1, ID] {
        assert_eq!(rig.restore(snapshot, epoch).await, Some(Reason::Corrupt));
        assert_eq!(rig.offsets_to_trim_to().await, [0, 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_file_holds_the_trim_back_through_a_restart() {
    let rig = Rig::new().await.with_named_snapshot(0).await;
    rig.damage(&rig.file_paths().await[0], false).await;
    assert_eq!(rig.restore(ID, 1).await, Some(Reason::Corrupt));
    assert_eq!(rig.crash().await.offsets_to_trim_to().await, [0, 0], "the node has forgotten it");
}

#[tokio::test(start_paused = true)]
async fn whoever_has_found_it_and_until_it_is_found_sound() {
    for finder in ["read", "verify", "backup"] {
        let rig = Rig::new().await.with_named_snapshot(0).await;
        let path = rig.file_paths().await.remove(0);
        let bytes = rig.storage.get(&path).await.unwrap().bytes;
        rig.damage(&path, false).await;
        let rig = rig.crash().await;
        let verify =
            request::Body::Verify(wire::Verify { partition: partition(), cache_only: false });
        let check = wire::CheckObject { partition: partition(), path: path.clone() };
        let refusal = match finder {
            "read" => rig.keys_at(0).await.err(),
            "verify" => reason(rig.call(verify.clone()).await),
            _ => reason(rig.call(request::Body::CheckObject(check)).await),
        };
        assert_eq!(refusal, Some(Reason::Corrupt));
        rig.sleep(1000).await;
        let rig = rig.crash().await;
        assert_eq!(rig.offset_by_peek().await, 0, "{finder}");
        rig.storage.put(&path, bytes).await.unwrap();
        rig.call(verify).await.unwrap();
        assert_eq!(rig.offset_by_peek().await, 1, "{finder}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_from_between_two_ceilings_is_refused() {
    let ceiling = |max_timestamp_ms| Some(wire::Ceiling { max_timestamp_ms, end: 1 });
    let (rig, first) =
        (Rig::new().await, wire::Open { ceiling: ceiling(5), log_end: 1, ..Default::default() });
    let epoch = rig.open_with(1, first).await.unwrap().epoch;
    rig.append(wire::Append { snapshot: ID, ..segment(epoch, 0, 1, &["a"], 1) }).await;
    rig.sleep(1).await;
    assert_eq!(
        rig.restore(ID, rig.rebuild(&["a"], ceiling(6)).await).await,
        Some(Reason::Mismatch)
    );
}

#[tokio::test(start_paused = true)]
async fn a_restore_is_not_undone_for_rows_that_began_further_up_the_log() {
    for (log_start, is_put_back) in [(0, true), (1, false)] {
        let rig = Rig::new().await.with_named_snapshot(0).await;
        rig.drop_store(1).await;
        let opened =
            rig.open_with(2, wire::Open { log_start, log_end: 2, ..Default::default() }).await;
        rig.append(segment(opened.unwrap().epoch, 0, 2, &["b"], 1)).await;
        assert_eq!(rig.restore(ID, rig.open(3, 2).await.epoch).await, None);
        let after_epoch = rig.describe().await.unwrap().epoch;
        let undo = wire::Restore { partition: partition(), id: ID, after_epoch, undo: true };
        let now = rig.description(request::Body::Restore(undo)).await.unwrap();
        assert_eq!(now.is_put_back, is_put_back);
    }
}

#[tokio::test(start_paused = true)]
async fn an_open_does_not_undo_a_restore_for_rows_that_began_further_up_the_log() {
    let rig = Rig::new().await.with_named_snapshot(0).await;
    rig.drop_store(1).await;
    let trimmed = |log_start| wire::Open { log_start, log_end: 2, ..Default::default() };
    let epoch = rig.open_with(2, trimmed(1)).await.unwrap().epoch;
    rig.append(segment(epoch, 0, 2, &["b"], 1)).await;
    assert_eq!(rig.restore(ID, rig.open(3, 2).await.epoch).await, None);
    rig.open_with(4, trimmed(2)).await.unwrap_err();
    rig.sleep(1).await;
    assert!(!rig.describe().await.unwrap().is_put_back, "the restored rows are gone");
    // Only an operator's word does.
    rig.open_with(4, wire::Open { renews_store_id: true, ..trimmed(2) }).await.unwrap_err();
    rig.sleep(1).await;
    assert_eq!(rig.keys_at(0).await.unwrap(), "b");
}

#[tokio::test(start_paused = true)]
async fn a_restore_is_undone_for_rows_that_were_rebuilt_from_a_log_that_covered_them() {
    let rig = Rig::new().await.with_named_snapshot(0).await;
    assert_eq!(rig.drop_for_replay(1).await, None);
    let opened = rig.open_with(2, wire::Open { log_start: 1, log_end: 2, ..Default::default() });
    rig.append(segment(opened.await.unwrap().epoch, 0, 2, &["a"], 1)).await;
    assert_eq!(rig.restore(ID, rig.open(3, 2).await.epoch).await, None);
    let after_epoch = rig.describe().await.unwrap().epoch;
    let undo = wire::Restore { partition: partition(), id: ID, after_epoch, undo: true };
    let now = rig.description(request::Body::Restore(undo)).await.unwrap();
    assert!(now.is_put_back, "the sound rows are not back");
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_with_an_earlier_ceiling_is_restored_if_the_later_one_changes_none_of_its_rows()
{
    let ceiling = |max_timestamp_ms| Some(wire::Ceiling { max_timestamp_ms, end: 1 });
    // Its one row has the time 1.
    for (later, outcome) in [(1, None), (0, Some(Reason::Mismatch))] {
        let (rig, first) = (
            Rig::new().await,
            wire::Open { ceiling: ceiling(5), log_end: 1, ..Default::default() },
        );
        let epoch = rig.open_with(1, first).await.unwrap().epoch;
        rig.append(wire::Append { snapshot: ID, ..segment(epoch, 0, 1, &["a"], 1) }).await;
        rig.sleep(1).await;
        assert_eq!(rig.restore(ID, rig.rebuild(&["a"], ceiling(later)).await).await, outcome);
    }
}
