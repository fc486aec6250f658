//! An operator lists and drops a partition that has more files than its node can load.

use tidemark_protocol::Reason;
use tidemark_protocol::wire::{self, request};

use super::allocations::expect_within;
use super::manifests::{checksummed, field, leave_free, manifest};
use super::many_files::{SMALL_LIMIT_BYTES, empty_storage, start, wait};
use crate::{Rig, partition, reason};

/// A manifest of that many files. Its snapshots have none.
fn stored(version: u8, files: u64, snapshots: &[u64]) -> Vec<u8> {
    let mut stored = manifest("job/store/0", files, 64);
    stored.truncate(stored.len() - 4);
    // Its nonce is its version.
    stored.extend([4 << 3, version, 5 << 3 | 1]);
    stored.extend(u64::from(version).to_le_bytes());
    for id in snapshots {
        let (id, meta) = ([&[9][..], &id.to_le_bytes()].concat(), field(4, vec![8, 1]));
        stored.extend(field(16, field(2, [id, meta].concat())));
    }
    checksummed(stored, b"mani")
}

/// It has room for the bytes of 76,000 files' manifest, but not to decode them.
async fn node_with(manifest: Vec<u8>, spare: Vec<u8>) -> Rig {
    let rig = start(empty_storage(), "node", SMALL_LIMIT_BYTES).await;
    wait(&rig, 10).await;
    rig.storage.put("manifests/job/store/0", manifest.into()).await.unwrap();
    rig.storage.put("spares/job/store/0", spare.into()).await.unwrap();
    leave_free(&rig, 50 << 20);
    rig
}

async fn list(rig: &Rig, snapshots: bool) -> Result<Vec<u64>, Reason> {
    let peek = request::Body::Peek(wire::Peek { partition: partition(), snapshots });
    let listed = rig.description(peek).await.map_err(|it| it.reason())?;
    Ok(listed.snapshots.iter().map(|it| it.id).collect())
}

/// As `tidemark drop --snapshots keep`.
async fn drop_rows(rig: &Rig) -> Option<Reason> {
    let describe = wire::Describe { partition: partition(), refresh: true, from_memory: false };
    let found = rig.description(request::Body::Describe(describe)).await.unwrap();
    let (incarnation, generation) = (found.incarnation, Some(found.generation));
    let drop =
        wire::DropStore { partition: partition(), incarnation, generation, ..Default::default() };
    reason(rig.call(request::Body::DropStore(drop)).await)
}

async fn list_and_drop(manifest: Vec<u8>, spare: Vec<u8>) -> Option<Reason> {
    let rig = node_with(manifest, spare).await;
    for snapshots in [false, true] {
        let peek = wire::Peek { partition: partition(), snapshots };
        match rig.description(request::Body::Peek(peek)).await {
            Ok(listed) => assert_eq!((listed.exists, listed.runs), (true, 1)),
            refused => return reason(refused),
        }
    }
    assert_eq!(drop_rows(&rig).await, None);
    assert!(!rig.describe().await.unwrap().exists);
    None
}

#[tokio::test(start_paused = true)]
async fn a_partition_is_listed_and_dropped_though_its_files_are_too_many_to_decode() {
    let manifest = stored(1, 76_000, &[]);
    assert_eq!(list_and_drop(manifest.clone(), manifest).await, None);
}

/// See journal/bugs/huge-partition-cannot-be-dropped-on-a-small-node.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "76000 files cannot be listed")]
async fn so_is_one_that_has_a_snapshot() {
    for files in [1000, 76_000] {
        let manifest = stored(1, files, &[1]);
        let refused = list_and_drop(manifest.clone(), manifest).await;
        assert_eq!(refused, None, "{files} files cannot be listed");
    }
}

#[tokio::test(start_paused = true)]
async fn so_is_one_whose_manifest_was_copied_back() {
    for (copied, later) in [(3000, 3000), (76_000, 1), (1, 76_000)] {
        let refused = list_and_drop(stored(1, copied, &[]), stored(2, later, &[])).await;
        assert_eq!(refused, None, "{copied} files, and {later} later");
    }
}

#[tokio::test(start_paused = true)]
async fn neither_a_listing_nor_a_drop_passes_over_the_later_snapshots_of_such_a_copy() {
    let rig = node_with(stored(1, 3000, &[1]), stored(2, 3000, &[1, 2])).await;
    assert_ne!(list(&rig, true).await, Ok(vec![1]));
    assert_eq!(drop_rows(&rig).await, None);
    assert_eq!(list(&rig, true).await, Ok(vec![1, 2]));
}

/// See journal/bugs/huge-partition-cannot-be-dropped-on-a-small-node.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "those of 3000 files cannot be listed")]
async fn and_they_are_listed_before_that_drop() {
    for files in [100, 3000] {
        let rig = node_with(stored(1, files, &[1]), stored(2, files, &[1, 2])).await;
        assert_eq!(list(&rig, false).await, Ok(vec![]));
        let listed = list(&rig, true).await;
        assert_eq!(listed, Ok(vec![1, 2]), "those of {files} files cannot be listed");
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_is_not_decoded_without_the_memory_for_that() {
    for manifest in [stored(1, 1, &[]), b"corrupt".to_vec()] {
        let rig = node_with(manifest, stored(2, 76_000, &[1])).await;
        let claim = async { assert_eq!(reason(rig.describe().await), Some(Reason::Busy)) };
        expect_within(8, claim).await;
    }
}

#[tokio::test(start_paused = true)]
async fn and_a_drop_that_would_lose_its_snapshots_is_refused() {
    let rig = node_with(stored(1, 3000, &[]), stored(2, 76_000, &[1])).await;
    assert_eq!(drop_rows(&rig).await, Some(Reason::Busy));
}
