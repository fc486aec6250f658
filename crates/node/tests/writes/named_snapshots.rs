//! Named snapshots, their copies, and restores.

use bytes::Bytes;
use tidemark_protocol::wire::{self, add_snapshot, reply, request, take_snapshot};
use tidemark_protocol::{Reason, Record, RecordsBuilder, Refusal, Timestamp};

use crate::{Rig, partition, reason, segment};

pub(super) const ID: u64 = 7;
const COPY: u64 = 8;

impl Rig {
    /// Gives the store the row `a`, and a named snapshot of that.
    pub(super) async fn with_named_snapshot(self, lifetime_ms: u64) -> Self {
        self.open(1, 0).await;
        self.append(segment(1, 0, 1, &["a"], 1)).await;
        let label =
            Some(wire::SnapshotLabel { name: "name".into(), lifetime_ms, ..Default::default() });
        let at = take_snapshot::Step::At(wire::Accept { epoch: 1, offset: 1 });
        for step in [at, take_snapshot::Step::Complete(wire::Done {})].map(Some) {
            let take =
                wire::TakeSnapshot { partition: partition(), id: ID, label: label.clone(), step };
            self.call(request::Body::TakeSnapshot(take.into())).await.unwrap();
        }
        self
    }

    pub(super) async fn read_snapshot(&self, file: Option<u32>) -> Bytes {
        let read = wire::ReadSnapshot { partition: partition(), id: ID, file, offset: 0 };
        match self.call(request::Body::ReadSnapshot(read)).await {
            Ok(reply::Body::SnapshotBytes(bytes)) => bytes,
            other => panic!("{other:?}"),
        }
    }

    async fn add(&self, step: add_snapshot::Step) -> Result<Vec<u32>, Refusal> {
        let add = wire::AddSnapshot { partition: partition(), id: COPY, step: Some(step) };
        match self.call(request::Body::AddSnapshot(add.into())).await? {
            reply::Body::SnapshotState(state) => Ok(state.missing_files),
            other => panic!("{other:?}"),
        }
    }

    /// Offers the snapshot to its own partition, and gives the files that are missing.
    async fn offer(&self) -> Vec<u32> {
        let image = self.read_snapshot(None).await;
        let offer = wire::SnapshotOffer { source: partition(), image, ..Default::default() };
        self.add(add_snapshot::Step::Offer(offer)).await.unwrap()
    }

    /// Sends the first piece twice.
    async fn send_file(&self, file: Bytes) -> Option<Reason> {
        let send = |offset, bytes| {
            self.add(add_snapshot::Step::Piece(wire::FilePiece { file: 0, offset, bytes }))
        };
        for bytes in [Bytes::new(), file.slice(..9), file.slice(..9)] {
            send(0, bytes).await.unwrap();
        }
        reason(send(9, file.slice(9..)).await)
    }

    pub(super) async fn restore(&self, id: u64, after_epoch: u64) -> Option<Reason> {
        reason(
            self.call(request::Body::Restore(wire::Restore {
                partition: partition(),
                id,
                after_epoch,
                undo: false,
            }))
            .await,
        )
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_of_a_dropped_store_expires_though_the_node_that_took_it_is_gone() {
    let rig = Rig::new().await.with_named_snapshot(3_600_000).await;
    rig.drop_store(1).await;
    let rig = rig.crash().await;
    rig.sleep(3500).await;
    assert_eq!((rig.stored_ids().await, rig.file_paths().await.len()), (vec![ID], 1));
    rig.sleep(300).await;
    assert_eq!((rig.stored_ids().await, rig.file_paths().await.len()), (vec![], 0));
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_nobody_wants_leaves_no_snapshot_and_does_not_fail_its_owner() {
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    let cut = Some(wire::Cut { request: 5, ..Default::default() }.into());
    assert_eq!(
        rig.append(wire::Append { snapshot: ID, cut, ..segment(1, 0, 0, &[], 0) }).await,
        None
    );
    assert_eq!((rig.describe().await.unwrap().last_snapshot, rig.stored_ids().await), (ID, vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_copy_takes_only_sound_files_and_one_that_stops_leaves_none() {
    let rig = Rig::new().await.with_named_snapshot(0).await;
    let (file, original) = (rig.read_snapshot(Some(0)).await, rig.file_paths().await);
    assert_eq!(rig.offer().await, [0]);
    assert_eq!(rig.send_file(vec![1; file.len()].into()).await, Some(Reason::Corrupt));
    assert_eq!(rig.offer().await, [0]);
    assert_eq!(rig.send_file(file.clone()).await, None);
    assert_eq!(rig.file_paths().await.len(), 2);
    rig.sleep(600).await;
    assert_eq!(rig.file_paths().await, original);

    assert_eq!(rig.offer().await, [0]);
    assert_eq!(rig.send_file(file).await, None);
    assert!(rig.offer().await.is_empty());
    rig.storage.delete(&original).await.unwrap();
    rig.sleep(600).await;
    let rig = rig.crash().await;
    assert_eq!(rig.restore(COPY, 1).await, None);
    assert_eq!(rig.keys_at(0).await, Ok("a".into()));
}

#[tokio::test(start_paused = true)]
async fn a_restore_looks_like_no_drop_and_neither_the_owner_nor_a_late_request_follows_it() {
    let rig = Rig::with_slow_manifests().await.with_named_snapshot(0).await;
    rig.append(segment(1, 1, 2, &["b"], 1)).await;
    let read_during_the_write = async {
        rig.env.sleep(std::time::Duration::from_nanos(1)).await;
        let stores = vec![wire::StoreRead {
            store: "store".into(),
            keys: vec!["a".into()],
            ..Default::default()
        }];
        let read = wire::Read { job: "job".into(), stores, wait_ms: 900, ..Default::default() };
        reason(rig.call(request::Body::Read(read)).await)
    };
    let restore_and_read = tokio::join!(biased; rig.restore(ID, 1), read_during_the_write);
    assert_eq!(restore_and_read, (None, Some(Reason::Unavailable)));
    assert_eq!(rig.keys_at(0).await, Ok("a".into()));
    assert_eq!(rig.append(segment(1, 1, 2, &["b"], 1)).await, Some(Reason::Fenced));
    assert_eq!(rig.restore(ID, 1).await, Some(Reason::Fenced));
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_restored_empty_can_have_a_snapshot_before_its_first_record() {
    let rig = Rig::new().await;
    let take =
        |epoch, snapshot| rig.append(wire::Append { snapshot, ..segment(epoch, 0, 0, &[], 0) });
    assert_eq!(take(rig.open(1, 0).await.epoch, ID).await, None);
    assert_eq!(rig.restore(ID, 1).await, None);
    assert_eq!(take(rig.open(2, 0).await.epoch, COPY).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_repeated_after_its_answer_gets_no_second_snapshot() {
    let rig = Rig::new().await;
    for (log_epoch, snapshot, previous_snapshot) in [(1, ID, 0), (2, COPY, ID)] {
        let epoch = rig.open(log_epoch, 0).await.epoch;
        let label = Some(wire::SnapshotLabel { name: "name".into(), ..Default::default() });
        let step = Some(take_snapshot::Step::AskOwnerMs(0));
        let ask = wire::TakeSnapshot { partition: partition(), id: 5, label, step };
        rig.call(request::Body::TakeSnapshot(ask.into())).await.unwrap();
        let cut = Some(wire::Cut { request: 5, ..Default::default() }.into());
        let answer =
            wire::Append { snapshot, previous_snapshot, cut, ..segment(epoch, 0, 0, &[], 0) };
        assert_eq!(rig.append(answer).await, None);
    }
    assert_eq!(rig.stored_ids().await, [ID]);
}

#[tokio::test(start_paused = true)]
async fn no_request_queues_for_long_behind_a_stopped_copy_and_the_next_offer_frees_its_memory() {
    let (rig, mut records) = (Rig::new().await, RecordsBuilder::default());
    let noise = Vec::from_iter((0..7 << 17).flat_map(|_| rig.env.random().to_le_bytes()));
    records.push(Record { key: b"a", value: Some(&noise), timestamp: Timestamp(1) }).unwrap();
    let (records, epoch) = (records.finish(), rig.open(1, 0).await.epoch);
    let (checksum, records) = (records.checksum(), records.bytes().clone());
    assert_eq!(
        rig.append(wire::Append { records, checksum, ..segment(epoch, 0, 1, &[], 0) }).await,
        None
    );
    assert_eq!(
        rig.append(wire::Append { snapshot: ID, ..segment(epoch, 1, 1, &[], 0) }).await,
        None
    );

    assert_eq!(rig.offer().await, [0]);
    rig.add(add_snapshot::Step::Piece(wire::FilePiece::default())).await.unwrap();
    let read = wire::ReadSnapshot { partition: partition(), id: ID, file: Some(0), offset: 0 };
    assert_eq!(reason(rig.call(request::Body::ReadSnapshot(read)).await), Some(Reason::Busy));
    assert_eq!(rig.offer().await, [0]);
    assert!(!rig.read_snapshot(Some(0)).await.is_empty());
}
