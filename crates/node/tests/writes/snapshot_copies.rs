//! Which copies of snapshots a partition takes in, and what they do to its other snapshots.

use bytes::Bytes;
use tidemark_protocol::wire::add_snapshot::Step;
use tidemark_protocol::wire::open::Start;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{MAX_SNAPSHOTS, Reason};

use super::named_snapshots::ID;
use super::snapshots::EMPTY;
use crate::{Rig, partition, reason, segment};

/// Of a snapshot with one file.
struct Backup {
    offer: wire::SnapshotOffer,
    file: Bytes,
}

impl Rig {
    async fn back_up(&self, id: u64) -> Backup {
        let read = async |file| {
            let read = wire::ReadSnapshot { partition: partition(), id, file, offset: 0 };
            match self.call(request::Body::ReadSnapshot(read)).await {
                Ok(reply::Body::SnapshotBytes(bytes)) => bytes,
                other => panic!("{other:?}"),
            }
        };
        let offer = wire::SnapshotOffer {
            source: partition(),
            image: read(None).await,
            ..Default::default()
        };
        Backup { offer, file: read(Some(0)).await }
    }

    /// Gives the number of files that were asked for.
    async fn copy_in(&self, id: u64, backup: &Backup) -> Result<usize, Reason> {
        let add = async |step| {
            let add = wire::AddSnapshot { partition: partition(), id, step: Some(step) };
            match self.call(request::Body::AddSnapshot(add.into())).await {
                Ok(reply::Body::SnapshotState(state)) => Ok(state),
                other => Err(other.unwrap_err().reason()),
            }
        };
        let missing = add(Step::Offer(backup.offer.clone())).await?.missing_files;
        for &file in &missing {
            for bytes in [Bytes::new(), backup.file.clone()] {
                add(Step::Piece(wire::FilePiece { file, offset: 0, bytes })).await?;
            }
        }
        assert!(add(Step::Offer(backup.offer.clone())).await?.snapshot.is_some());
        Ok(missing.len())
    }

    pub(super) async fn mark_complete(&self, id: u64) {
        let update =
            wire::UpdateSnapshots { complete: vec![id], flush: true, ..Default::default() };
        assert_eq!(self.update(update).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_and_the_owner_do_not_both_get_the_last_place() {
    let rig = Rig::with_slow_manifests().await;
    let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
    owner.snapshot("a", 1, 1).await;
    let backup = rig.back_up(1).await;
    let send = async |append: wire::Append| {
        while rig.append(append.clone()).await == Some(Reason::Busy) {
            rig.sleep(1).await;
        }
    };
    // The owner's last ones are not durable yet.
    for id in 2..=MAX_SNAPSHOTS as u64 {
        send(owner.segment("a", 1, id)).await;
    }
    assert_eq!(rig.copy_in(5000, &backup).await, Err(Reason::Busy));

    // Nor is the copy.
    rig.sleep(100).await;
    rig.release(2, true).await;
    let (copied, ()) = tokio::join!(biased; rig.copy_in(5000, &backup), async {
        rig.env.sleep(std::time::Duration::from_millis(500)).await;
        send(owner.segment("a", 1, 6000)).await;
    });
    rig.sleep(100).await;
    assert_eq!((copied, rig.stored_ids().await.len()), (Ok(1), MAX_SNAPSHOTS));
}

#[tokio::test(start_paused = true)]
async fn a_copy_is_refused_if_another_snapshot_has_its_id_or_its_name() {
    let rig = Rig::new().await;
    let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
    owner.snapshot("a", 1, 1).await;
    owner.snapshot("b", 1, 2).await;
    let mut backup = rig.back_up(1).await;
    backup.offer.label =
        Some(wire::SnapshotLabel { name: "origin".into(), partitions: 1, ..Default::default() });
    let mut outcomes = Vec::new();
    for id in [2, 3, 3, 4] {
        outcomes.push(rig.copy_in(id, &backup).await);
    }
    assert_eq!(outcomes, [Err(Reason::Invalid), Ok(1), Ok(0), Err(Reason::Invalid)]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_an_older_snapshot_does_not_take_external_readers_back() {
    let rig = Rig::new().await;
    for (keys, id) in [("a", 1), ("ab", 2), ("abc", 3)] {
        rig.open_at(EMPTY, 0).await.unwrap().snapshot(keys, 1, id).await;
        rig.mark_complete(id.min(2)).await;
    }
    // Each comes back with the mark and the place that it had.
    for id in [2, 1, 3] {
        let backup = rig.back_up(id).await;
        rig.release(id, true).await;
        assert_eq!(
            (rig.copy_in(id, &backup).await, rig.keys_at(0).await),
            (Ok(1), Ok("ab".into()))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_mends_the_rows_of_a_running_job_without_a_log_and_so_its_next_snapshots() {
    for (is_deleted, is_released) in [(false, false), (true, false), (false, true)] {
        let rig = Rig::new().await;
        let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
        owner.snapshot("a", 1, 1).await;
        let backup = rig.back_up(1).await;
        if is_released {
            rig.release(1, true).await;
        }
        rig.damage(&rig.file_paths().await[0], is_deleted).await;
        assert_eq!(rig.copy_in(1, &backup).await, Ok(1));
        rig.sleep(1).await;
        owner.snapshot("", 1, 2).await;
        rig.release(1, true).await;
        rig.sleep(600).await;
        let rig = rig.crash().await;
        assert_eq!(rig.keys_at(2).await.as_deref(), Ok("a"));
        assert_eq!(rig.file_paths().await.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn it_mends_the_later_rows_that_a_restore_keeps_in_case_the_log_is_trimmed() {
    for (is_deleted, was_restored) in [(false, false), (true, false), (false, true), (true, true)] {
        let rig = Rig::new().await.with_named_snapshot(0).await;
        let (mut backup, path) = (rig.back_up(ID).await, rig.file_paths().await.remove(0));
        backup.offer.label =
            Some(wire::SnapshotLabel { name: "being-restored".into(), ..Default::default() });
        assert_eq!(rig.append(segment(1, 1, 2, &["b"], 1)).await, None);
        let epoch = rig.open(2, 2).await.epoch;
        if was_restored {
            assert_eq!(rig.restore(ID, epoch).await, None);
        }
        rig.release(ID, true).await;
        rig.damage(&path, is_deleted).await;
        let rig = rig.crash().await;
        assert_eq!(rig.copy_in(5000, &backup).await, Ok(1));
        rig.sleep(1).await;
        let describe = wire::Describe { partition: partition(), refresh: true, from_memory: false };
        let epoch = rig.description(request::Body::Describe(describe)).await.unwrap().epoch;
        assert_eq!(rig.restore(5000, epoch).await, None);
        rig.release(5000, true).await;
        let trimmed = wire::Open { log_start: 2, log_end: 2, ..Default::default() };
        assert_eq!(reason(rig.open_with(3, trimmed).await), Some(Reason::Unavailable));
        rig.sleep(600).await;
        assert!(!rig.file_paths().await.contains(&path));
        assert_eq!(rig.crash().await.keys_at(0).await.as_deref(), Ok("ab"));
    }
}

#[tokio::test(start_paused = true)]
async fn one_offer_waits_for_a_check_that_takes_seconds() {
    let rig =
        Rig::with_faulty_files(|it| it.read_delay = std::time::Duration::from_millis(1500)).await;
    rig.open_at(EMPTY, 0).await.unwrap().snapshot("a", 1, 1).await;
    assert_eq!(rig.copy_in(2, &rig.back_up(1).await).await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn a_copy_mends_every_snapshot_that_has_one_of_its_files_damaged() {
    for (id, is_deleted) in [(1, true), (1, false), (3, true)] {
        let rig = Rig::new().await;
        let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
        owner.snapshot("a", 1, 1).await;
        let (backup, path) = (rig.back_up(1).await, rig.file_paths().await.remove(0));
        owner.snapshot("", 1, 2).await;
        rig.damage(&path, is_deleted).await;
        let rig = rig.crash().await;
        assert_eq!(rig.keys_at(2).await, Err(Reason::Corrupt));

        assert_eq!(rig.copy_in(id, &backup).await, Ok(1));
        assert_eq!(rig.keys_at(2).await.or(rig.keys_at(2).await), Ok("a".into()));
        assert_eq!(rig.open_at(Start::Snapshot(1), 0).await.unwrap().keys().await, Ok("a".into()));
        let verify = wire::Verify { partition: partition(), cache_only: false };
        rig.call(request::Body::Verify(verify)).await.unwrap();
        rig.sleep(600).await;
        assert_eq!(rig.file_paths().await.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_release_that_is_durable_does_not_remove_a_later_copy_of_the_same_id() {
    let rig = Rig::with_slow_manifests().await;
    let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
    owner.snapshot("a", 1, 1).await;
    let backup = rig.back_up(1).await;
    rig.release(1, false).await;
    for id in 2..10 {
        owner.write("a", 1, id).await;
    }
    rig.release(1, true).await;
    assert_eq!(rig.copy_in(1, &backup).await, Ok(1));
    rig.sleep(60).await;
    assert_eq!(rig.keys_at(1).await, Ok("a".into()));
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_drop_of_all_snapshots_spares_one_that_was_restored_since() {
    let rig = Rig::new().await;
    rig.open_at(EMPTY, 0).await.unwrap().snapshot("a", 1, 1).await;
    let backup = rig.back_up(1).await;
    let wire::Description { incarnation, generation, .. } = rig.describe().await.unwrap();
    rig.drop_store(incarnation).await;
    let drop = request::Body::DropStore(wire::DropStore {
        partition: partition(),
        incarnation,
        generation: Some(generation),
        releases_snapshots: true,
        ..Default::default()
    });
    rig.call(drop.clone()).await.unwrap();
    assert_eq!(rig.copy_in(1, &backup).await, Ok(1));
    rig.call(drop).await.unwrap();
    assert_eq!(rig.stored_ids().await, [1]);
}
