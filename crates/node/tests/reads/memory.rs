//! What reads allocate on a node of 128 MiB, however many there are.

use std::iter::once;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use tidemark_protocol::wire::{self, request};
use tidemark_protocol::{MAX_VALUE_BYTES, Parcel, Reason, Records};
use tidemark_storage::Bucket;

use super::Store;
use super::allocations::{expect_within, peak_mib};
use super::manifests::{checksummed, field, follow, leave_free};
use crate::{partition, reason};

/// An external read, which waits for up to 10 s.
fn external(stores: impl IntoIterator<Item = wire::StoreRead>) -> wire::Read {
    let stores = stores.into_iter().map(|it| wire::StoreRead { store: "store".into(), ..it });
    let stores = stores.collect();
    wire::Read { job: "job".into(), stores, wait_ms: 10_000, ..Default::default() }
}

fn gets<const N: usize>(keys: [u32; N]) -> wire::StoreRead {
    let keys = keys.map(|key| Bytes::copy_from_slice(&key.to_be_bytes())).to_vec();
    wire::StoreRead { keys, ..Default::default() }
}

/// Each has one row. A read has sorted them all.
async fn with_unflushed_segments(count: u32, key: impl Fn(u32) -> u32) -> Store {
    let store = Store::new().await;
    for number in 0..count {
        store.write(once(key(number)), Some(1)).await;
    }
    store.read(external([gets([u32::MAX])])).await.unwrap();
    assert_eq!(store.rig.describe().await.unwrap().durable, 0);
    store
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_named_many_times_has_one_list_of_its_segments() {
    let store = with_unflushed_segments(10_000, |number| number).await;
    let read = external(vec![gets([9999]); 256]);
    expect_within(2, store.read(read).map(Result::unwrap)).await;
}

#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_an_offset_hold_no_list_of_segments() {
    let store = with_unflushed_segments(10_000, |number| number).await;
    let never = wire::StoreRead { at_least: u64::MAX, ..gets([0]) };
    let read = async |_| {
        let stores = vec![gets([]); 15].into_iter().chain([never.clone()]);
        store.write(once(0), Some(1)).await;
        assert_eq!(reason(store.read(external(stores)).await), Some(Reason::Behind));
    };
    expect_within(4, join_all((0..100).map(read))).await;
}

#[tokio::test(start_paused = true)]
async fn views_that_are_pinned_between_segments_share_the_list_of_those() {
    let store = with_unflushed_segments(20_000, |_| 0).await;
    store.write(1..3, Some(1 << 20)).await;
    let pin = async {
        for _ in 0..100 {
            store.write(once(0), Some(1)).await;
            let ranges = vec![wire::Range { start: vec![0, 0, 0, 1].into(), ..Default::default() }];
            let read = external([wire::StoreRead { ranges, pin: true, ..Default::default() }]);
            assert_ne!(store.read(read).await.unwrap().stores[0].view, 0);
        }
    };
    expect_within(8, pin).await;
}

#[tokio::test(start_paused = true)]
async fn a_range_has_no_iterator_for_each_of_very_many_segments() {
    let store = with_unflushed_segments(30_000, |number| number * 7919 % 5000).await;
    store.write((0..5000).filter(|key| key % 3 != 0), None).await;
    for reverse in [false, true] {
        let ranges = vec![wire::Range { reverse, ..Default::default() }];
        let read = external([wire::StoreRead { ranges, ..Default::default() }]);
        let check = async {
            let answers = store.read(read).await.unwrap();
            let keys = answers.stores[0].pages[0].rows.iter().map(|row| &row.key[..]);
            let mut live = Vec::from_iter((0..5000).step_by(3).map(u32::to_be_bytes));
            if reverse {
                live.reverse();
            }
            assert!(keys.eq(&live));
        };
        expect_within(1, check).await;
    }
}

/// Reads may hold an eighth of the memory in large rows, and one lookup more.
#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_storage_count_the_unflushed_rows_that_they_have_copied() {
    let store = Store::new().await;
    store.write(1..20_000, Some(400)).await;
    store.flush().await;
    let store = store.cold().await;
    store.write(once(0), Some(2 << 20)).await;
    store.bucket.latency_ms.store(200, Relaxed);
    let read = async |number: u32| {
        let keys = if number.is_multiple_of(2) { [0, number * 100] } else { [number * 100, 0] };
        assert!(!store.read(external([gets(keys)])).await.unwrap().stores[0].lookups.is_empty());
    };
    expect_within(40, join_all((1..100).map(read))).await;
}

#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_storage_count_the_cached_rows_that_they_have_copied() {
    let store = Store::new().await;
    store.write(once(0), Some(512 << 10)).await;
    store.write(1..20_000, Some(400)).await;
    store.flush().await;
    let store = store.cold().await;
    store.read(store.ranges(once(0), 1)).await.unwrap();
    store.bucket.latency_ms.store(200, Relaxed);
    let read = |number: u32| match number % 2 {
        0 => store.read(store.ranges([number * 50, 0].into_iter(), 1)).map(drop),
        _ => store.read(external([gets([number * 50, 0])])).map(drop),
    };
    expect_within(40, join_all((1..300).map(read))).await;
}

#[tokio::test(start_paused = true)]
async fn reads_count_the_small_results_that_they_keep_between_waves() {
    let store = Store::new().await;
    store.write(0..20_000, Some(400)).await;
    store.flush().await;
    store.disk.latency_ms.store(1, Relaxed);
    let read = async |task: u32| {
        let starts = (0..100).map(|number| (task * 100 + number) * 7919 % 19_000);
        assert!(!store.read(store.ranges(starts, 30)).await.unwrap().results.is_empty());
    };
    expect_within(32, futures::stream::iter(0..300).for_each_concurrent(None, read)).await;
}

#[tokio::test(start_paused = true)]
async fn read_aheads_that_outlive_their_requests_are_few() {
    let store = Store::new().await;
    // The tiny row is the last of its block.
    for key in 0..900 {
        store.write(once(key), Some([4200, 4070, 0][key as usize % 3])).await;
    }
    store.flush().await;
    let store = store.cold().await;
    store.read(store.ranges(once(200), 1)).await.unwrap();
    store.bucket.latency_ms.store(60_000, Relaxed);
    let reads = async {
        store.read(store.ranges([200; 4096].into_iter(), 2)).await.unwrap();
        store.rig.env.sleep(Duration::from_secs(1)).await;
    };
    expect_within(8, reads).await;
}

/// In memory its index would take nearly three times its own size, once a read has sorted it.
#[tokio::test(start_paused = true)]
async fn a_dense_segment_that_is_beyond_its_share_is_spilled_though_it_came_whole() {
    const COUNT: u32 = 2_600_000;
    let store = Store::new().await.cold().await;
    let record = |key: u32| [3, 1, 0, (key >> 16) as u8, (key >> 8) as u8, key as u8];
    let records = Records::parse((0..COUNT).flat_map(record).collect()).unwrap();
    let append = wire::Append {
        partition: partition(),
        epoch: store.opened.epoch,
        end: COUNT.into(),
        checksum: records.checksum(),
        records: records.into(),
        ..Default::default()
    };
    assert_eq!(store.rig.append(append).await, None);
    let get = async {
        let keys = vec![vec![0; 3].into()];
        let read = external([wire::StoreRead { keys, ..Default::default() }]);
        assert!(store.read(read).await.unwrap().stores[0].lookups[0].value.is_some());
    };
    expect_within(24, get).await;
}

/// 200,000 rows that are no neighbours, so that each is a span of its own.
async fn with_hot_rows() -> Store {
    let store = Store::new().await;
    store.write(0..400_000, Some(100)).await;
    store.flush().await;
    let store = store.cold().await;
    for first in (0..400_000).step_by(4000).flat_map(|first| [first; 3]) {
        let keys: [u32; 2000] = std::array::from_fn(|index| first + 2 * index as u32);
        let mut rest = wire::StoreRead { incarnation: store.opened.incarnation, ..gets(keys) };
        while !rest.keys.is_empty() {
            let answers = store.read(external([rest.clone()])).await.unwrap();
            rest.keys.drain(..answers.stores[0].lookups.len());
        }
    }
    store
}

#[tokio::test(start_paused = true)]
async fn verifies_of_a_full_row_cache_copy_little_of_it_at_a_time() {
    let store = with_hot_rows().await;
    let verify = request::Body::Verify(wire::Verify { partition: partition(), cache_only: true });
    let verifies = (0..4).map(|_| store.rig.call(verify.clone()).map(Result::unwrap));
    store.bucket.latency_ms.store(1, Relaxed);
    expect_within(16, join_all(verifies)).await;
}

#[tokio::test(start_paused = true)]
async fn an_image_of_very_many_rows_is_saved_a_part_at_a_time() {
    let store = with_hot_rows().await;
    let stored_mib = async || {
        let files = store.bucket.cloud.list("files").await.unwrap();
        files.iter().map(|file| file.size_bytes as isize).sum::<isize>() >> 20
    };
    let before_mib = stored_mib().await;
    let mib = peak_mib(store.rig.env.sleep(Duration::from_secs(900))).await;
    // The bucket is in this process's memory too.
    let image_mib = stored_mib().await - before_mib;
    assert!(image_mib >= 16 && mib <= image_mib + 8, "{mib} MiB for an image of {image_mib}");
}

#[tokio::test]
async fn a_dense_message_that_is_malformed_only_at_its_end_is_not_decoded() {
    let message = [field(1, Vec::new()).repeat(100_000), vec![0xff]].concat();
    expect_within(1, async { assert!(wire::Requests::unpack(&message[..]).is_err()) }).await;
}

#[tokio::test(start_paused = true)]
async fn a_manifest_update_is_not_decoded_unless_there_is_memory_for_its_files() {
    let empty = |tag| field(tag, Vec::new()).repeat(300_000);
    let (runs, hot_parts, claims) = (empty(7), field(9, empty(2)), empty(11));
    let (files, kept_files) = (field(7, empty(1)), field(13, field(2, empty(1))));
    let manifests = [runs, hot_parts, claims, files, kept_files];
    let updates = manifests.map(|it| field(1, checksummed(it, b"mani")));
    let store = Store::new().await;
    store.rig.ledger.take(store.rig.ledger.free_bytes() as u64 - (64 << 20));
    for update in updates.into_iter().chain([empty(2)]) {
        let manifest_update = checksummed(update, b"news").into();
        let follow = wire::Follow { partition: partition(), manifest_update, ..Default::default() };
        let call = store.rig.call(request::Body::Follow(follow));
        expect_within(1, call.map(|reply| assert_eq!(reason(reply), Some(Reason::Busy)))).await;
    }
}

/// A node that works keeps its caches full, so a standby that waited for free memory would never load.
#[tokio::test(start_paused = true)]
async fn the_caches_give_way_to_a_large_manifest_update() {
    let store = with_hot_rows().await;
    let (rig, taken_bytes) = (&store.rig, store.rig.ledger.free_bytes() as u64 - (1 << 20));
    rig.ledger.take(taken_bytes);
    let measure = async {
        rig.env.sleep(Duration::from_millis(100)).await;
        rig.ledger.give_back(taken_bytes);
        rig.node.fit_memory();
    };
    let (reply, ()) = futures::join!(rig.call(follow(4000, 8)), measure);
    assert_eq!(reason(reply), None);
}

/// Its block, its page and the reply each have the row. The caches have no room for it.
#[tokio::test(start_paused = true)]
async fn a_range_holds_the_largest_row_only_twice_at_once() {
    let store = Store::new().await;
    store.write(once(0), Some(MAX_VALUE_BYTES)).await;
    store.flush().await;
    let store = store.cold().await;
    store.rig.env.sleep(Duration::from_secs(60)).await;
    leave_free(&store.rig, 0);
    store.rig.node.fit_memory();
    let read = store.read(store.ranges(once(0), 1));
    expect_within(16, read.map(|it| assert!(it.unwrap().results.len() > MAX_VALUE_BYTES))).await;
}
