//! A partition whose manifest names a file that storage does not have.

use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{PartitionId, Reason};
use tidemark_tree::SnapshotImage;

use crate::{Rig, partition, reason, segment};

impl Rig {
    /// By `Describe` and by `Peek`. A refusal counts as 0.
    pub(super) async fn offsets_to_trim_to(&self) -> [u64; 2] {
        let describe = wire::Describe { partition: partition(), ..Default::default() };
        let described = self.description(request::Body::Describe(describe)).await;
        [described.map_or(0, |it| it.durable), self.offset_by_peek().await]
    }

    pub(super) async fn offset_by_peek(&self) -> u64 {
        let peek = wire::Peek { partition: partition(), snapshots: false };
        self.description(request::Body::Peek(peek)).await.map_or(0, |it| it.durable)
    }
}

#[tokio::test(start_paused = true)]
async fn opens_and_segments_are_refused_until_a_missing_file_is_put_back_or_the_store_is_dropped() {
    for is_put_back in [true, false] {
        let rig = Rig::new().await;
        rig.open(1, 0).await;
        rig.append(segment(1, 0, 1, &["a"], 1)).await;
        rig.open(2, 1).await;
        let path = rig.storage.list("files").await.unwrap().remove(0).path;
        let bytes = rig.storage.get(&path).await.unwrap().bytes;
        rig.storage.delete(std::slice::from_ref(&path)).await.unwrap();
        let rig = rig.crash().await;

        let opened = rig.describe().await.unwrap();
        let mut next = segment(opened.epoch, 1, 2, &["b"], 1);
        let proof = Some(wire::open::Proof::LogEpoch(3));
        let open = wire::Open { partition: partition(), proof, log_end: 1, ..Default::default() };
        for body in [request::Body::Open(open), request::Body::Append(next.clone())] {
            let refusal = rig.call(body).await.unwrap_err();
            assert!(refusal.reason() == Reason::Corrupt && refusal.message.contains(&path));
        }
        if is_put_back {
            rig.storage.put(&path, bytes).await.unwrap();
        } else {
            rig.drop_store(opened.incarnation).await;
            next = segment(rig.open(4, 2).await.epoch, 0, 2, &["a", "b"], 1);
        }
        assert_eq!(rig.append(next).await, None);
        assert_eq!(rig.open(5, 2).await.durable, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_partition_whose_manifest_is_missing_is_listed() {
    let rig = Rig::new().await;
    rig.append(segment(rig.open(1, 0).await.epoch, 0, 1, &["a"], 1)).await;
    rig.open(2, 1).await;
    let rig = rig.crash_and_plant(b"").await;
    let stores =
        vec![wire::ListedStore { job: "job".into(), store: "store".into(), tasks: vec![0] }];
    let listed = rig.call(request::Body::List(wire::List::default())).await;
    assert_eq!(listed, Ok(reply::Body::Listing(wire::Listing { stores })));
    let peek = request::Body::Peek(wire::Peek { partition: partition(), snapshots: false });
    assert_eq!(reason(rig.call(peek).await), Some(Reason::Corrupt));
}

#[tokio::test(start_paused = true)]
async fn no_offset_to_trim_to_is_given_while_a_file_is_missing_or_known_to_be_corrupt() {
    for is_deleted in [true, false] {
        let rig = Rig::new().await;
        rig.append(segment(rig.open(1, 0).await.epoch, 0, 1, &["a"], 1)).await;
        rig.open(2, 1).await;
        let path = rig.file_paths().await.remove(0);
        let bytes = rig.storage.get(&path).await.unwrap().bytes;
        rig.damage(&path, is_deleted).await;
        let rig = rig.crash().await;
        assert_eq!(rig.keys_at(0).await, Err(Reason::Corrupt));

        assert_eq!(rig.offsets_to_trim_to().await, [0, 0]);
        rig.storage.put(&path, bytes).await.unwrap();
        assert_eq!(rig.offsets_to_trim_to().await, [1, 1]);
    }
}

#[tokio::test(start_paused = true)]
async fn no_snapshot_is_taken_of_a_partition_that_is_known_to_lack_a_file() {
    let rig = Rig::new().await.with_named_snapshot(0).await;
    rig.damage(&rig.file_paths().await[0], true).await;
    let label = Some(wire::SnapshotLabel { name: "next".into(), ..Default::default() });
    let step = Some(wire::take_snapshot::Step::At(wire::Accept { epoch: 1, offset: 1 }));
    let take = wire::TakeSnapshot { partition: partition(), id: 1, label, step };
    let outcome = rig.crash().await.call(request::Body::TakeSnapshot(take.into())).await;
    assert_eq!(reason(outcome), Some(Reason::Corrupt));
}

#[tokio::test(start_paused = true)]
async fn a_partition_is_taken_over_while_listings_fail_and_a_missing_file_is_found_all_the_same() {
    for (is_missing, refusal) in [(false, None), (true, Some(Reason::Corrupt))] {
        let rig = Rig::with_faulty_files(|it| it.fails_listings = true).await;
        let rig = rig.with_named_snapshot(0).await;
        let id = PartitionId::from_wire(partition().as_ref()).unwrap();
        let image = SnapshotImage::parse(&id, rig.read_snapshot(None).await).unwrap();
        if is_missing {
            rig.damage(&image.files()[0].path(&id), true).await;
        }
        assert_eq!(rig.crash().await.append(segment(1, 1, 2, &["b"], 1)).await, refusal);
    }
}
