//! An operator lists and drops a partition that has more files than its node can load.

use tidemark_protocol::Reason;
use tidemark_protocol::wire::{self, request};

use super::manifests::{checksummed, field, leave_free, manifest};
use super::many_files::{SMALL_LIMIT_BYTES, start, wait};
use crate::bucket::{empty_storage, plant};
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
async fn node_with(manifest: Vec<u8>) -> Rig {
    let (env, storage) = empty_storage();
    plant(&env, &storage, [("job/store/0".into(), manifest)]).await;
    let rig = start((env, storage), "node", SMALL_LIMIT_BYTES).await;
    wait(&rig, 10).await;
    leave_free(&rig, 50 << 20);
    rig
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

async fn list_and_drop(manifest: Vec<u8>) -> Option<Reason> {
    let rig = node_with(manifest).await;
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
    assert_eq!(list_and_drop(manifest).await, None);
}

/// See journal/bugs/huge-partition-cannot-be-dropped-on-a-small-node.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "76000 files cannot be listed")]
async fn so_is_one_that_has_a_snapshot() {
    for files in [1000, 76_000] {
        let manifest = stored(1, files, &[1]);
        let refused = list_and_drop(manifest).await;
        assert_eq!(refused, None, "{files} files cannot be listed");
    }
}

#[tokio::test(start_paused = true)]
async fn a_drop_that_would_lose_its_snapshots_is_refused() {
    assert_eq!(drop_rows(&node_with(stored(1, 76_000, &[1])).await).await, Some(Reason::Busy));
}
