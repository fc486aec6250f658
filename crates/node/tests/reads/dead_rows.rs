//! Ranges that have to pass more dead rows than one request has time for.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{Direction, KeyRange, Page, QueryRef, RangeRef, ResultRef};

use super::Store;

const ROWS: u32 = 9000;
/// This many at each end are deleted.
const DEAD: u32 = 3000;
/// After this long an owner gives a request up, and sends it again.
const ATTEMPT: Duration = Duration::from_secs(5);
const DIRECTIONS: [(Direction, u32); 2] =
    [(Direction::Forward, DEAD), (Direction::Reverse, ROWS - DEAD - 1)];

/// Each end has 12 MB of dead rows, and each read of the disk takes half a second.
async fn queue_on_a_slow_disk() -> Store {
    let store = queue().await;
    store.disk.latency_ms.store(500, Relaxed);
    store
}

async fn queue() -> Store {
    let store = Store::new().await;
    for first in (0..ROWS).step_by(1000) {
        store.write(first..first + 1000, Some(4000)).await;
    }
    store.flush().await;
    store.write((0..DEAD).chain(ROWS - DEAD..ROWS), None).await;
    store.flush().await;
    store
}

fn number(key: &[u8]) -> u32 {
    u32::from_be_bytes(key.try_into().unwrap())
}

/// The owner's read of the first row.
fn packed(store: &Store, keys: &KeyRange, direction: Direction, max_dead_rows: u32) -> wire::Read {
    let mut queries = Vec::new();
    QueryRef::Range(0, RangeRef { keys: keys.into(), direction, limit: 1 }).pack(&mut queries);
    wire::Read { queries: queries.into(), max_dead_rows, ..store.ranges([].into_iter(), 1) }
}

/// An external read of the first row.
fn listed(keys: &KeyRange, direction: Direction, view: u64) -> wire::Read {
    let (KeyRange { start, end }, reverse) = (keys.clone(), direction == Direction::Reverse);
    let ranges = vec![wire::Range { start, end, reverse, limit: 1 }];
    let store =
        wire::StoreRead { store: "store".into(), ranges, pin: true, view, ..Default::default() };
    wire::Read { job: "job".into(), stores: vec![store], ..Default::default() }
}

/// The only record of a result that has more, and whether it is a live row.
fn only_record(results: &[u8]) -> (Bytes, bool) {
    let result = ResultRef::take(&mut &results[..]).unwrap();
    let [record] = Vec::from_iter(result.records())[..] else { panic!("{result:?}") };
    assert!(result.more);
    (Bytes::copy_from_slice(record.key), record.value.is_some())
}

/// The first live key, and how many requests that took. Each must end within an attempt.
async fn first_key(store: &Store, direction: Direction, max_dead_rows: u32) -> (u32, usize) {
    let mut keys = KeyRange::all();
    for requests in 1..1000 {
        let read = store.read(packed(store, &keys, direction, max_dead_rows));
        let answers = store.rig.env.timeout(ATTEMPT, read).await.expect("it was not answered");
        match only_record(&answers.unwrap().results) {
            (key, true) => return (number(&key), requests),
            (key, false) => keys = keys.after(&key, direction),
        }
    }
    panic!("it never came to a live row");
}

#[tokio::test(start_paused = true)]
async fn each_request_ends_in_time_with_a_key_to_go_on_from() {
    let store = queue_on_a_slow_disk().await;
    for (direction, first) in DIRECTIONS {
        let (key, requests) = first_key(&store, direction, u32::MAX).await;
        assert!(key == first && requests > 1, "{key} after {requests} requests");
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_ends_after_as_many_dead_rows_as_its_caller_allows() {
    let store = queue().await;
    for (direction, first) in DIRECTIONS {
        assert_eq!(first_key(&store, direction, DEAD / 3).await, (first, 4));
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_has_passed_only_dead_rows_is_pinned() {
    let (store, mut keys, mut view) = (queue().await, KeyRange::all(), 0);
    for last in [999, 1999, 2999, DEAD] {
        let read = listed(&keys, Direction::Forward, view);
        let read = wire::Read { packed: true, max_dead_rows: 1000, ..read };
        let mut answer = store.read(read).await.unwrap().stores.remove(0);
        let page = Page::from_wire(answer.pages.remove(0)).unwrap();
        let rows = Vec::from_iter(page.rows.iter().map(|it| (number(it.key), it.value.is_some())));
        assert_eq!((rows, page.more), (vec![(last, last == DEAD)], true));
        (keys, view) = (keys.after(&last.to_be_bytes(), Direction::Forward), answer.view);
        store.write(1500..3500, Some(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_without_a_limit_is_pinned_too() {
    let store = queue().await;
    for (direction, _) in DIRECTIONS {
        let read = listed(&KeyRange::all(), direction, 0);
        let mut read = wire::Read { packed: true, max_dead_rows: 1000, ..read };
        read.stores[0].ranges[0].limit = 0;
        assert_ne!(store.read(read).await.unwrap().stores[0].view, 0, "it is not pinned");
    }
}

/// Gives each request up after [`ATTEMPT`], which here cancels it, and sends it again.
async fn ask_until_answered(store: &Store, read: wire::Read) -> wire::Answers {
    for _ in 0..100 {
        let call = store.rig.call(request::Body::Read(read.clone()));
        if let Ok(Ok(reply::Body::Answers(answers))) = store.rig.env.timeout(ATTEMPT, call).await {
            return answers;
        }
    }
    panic!("it was never answered");
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_knows_no_such_page_gets_its_row_by_asking_again() {
    let store = queue_on_a_slow_disk().await;
    for (direction, first) in DIRECTIONS {
        let owners =
            ask_until_answered(&store, packed(&store, &KeyRange::all(), direction, 0)).await;
        assert_eq!(only_record(&owners.results), (first.to_be_bytes().to_vec().into(), true));
        // Only the packed form of a page can have a delete.
        let read = wire::Read { max_dead_rows: 1, ..listed(&KeyRange::all(), direction, 0) };
        let external = ask_until_answered(&store, read).await;
        assert_eq!(number(&external.stores[0].pages[0].rows[0].key), first);
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_node_remembers_for_such_a_caller_hides_no_later_row() {
    let store = queue_on_a_slow_disk().await;
    let owners = packed(&store, &KeyRange::all(), Direction::Forward, 0);
    let external = listed(&KeyRange::all(), Direction::Forward, 0);
    for first in [DEAD, 1500, 7] {
        store.write(first..first + 1, Some(1)).await;
        let answers = ask_until_answered(&store, external.clone()).await;
        assert_eq!(number(&answers.stores[0].pages[0].rows[0].key), first);
        store.flush().await;
        let answers = ask_until_answered(&store, owners.clone()).await;
        assert_eq!(number(&only_record(&answers.results).0), first);
    }
}

#[tokio::test(start_paused = true)]
async fn without_a_disk_dead_rows_are_read_in_large_gets_and_passed_once() {
    let store = queue().await.cold().await;
    store.bucket.latency_ms.store(200, Relaxed);
    for (direction, first) in DIRECTIONS {
        store.bucket.largest_bytes.store(0, Relaxed);
        assert_eq!(first_key(&store, direction, u32::MAX).await.0, first);
        assert!(store.bucket.largest_bytes.load(Relaxed) > 1 << 20);
    }
    let store = store.cold().await;
    for (direction, first) in DIRECTIONS {
        assert_eq!(first_key(&store, direction, DEAD / 3).await, (first, 4));
        assert_eq!(first_key(&store, direction, DEAD / 3).await, (first, 1));
    }
}

/// One large read-ahead then takes longer than an attempt.
#[tokio::test(start_paused = true)]
async fn on_a_slow_link_a_page_does_not_wait_for_its_read_ahead() {
    for (latency_ms, ms_per_mib) in [(20, 3000), (900, 3000), (2500, 0)] {
        let store = queue().await.cold().await;
        store.bucket.latency_ms.store(latency_ms, Relaxed);
        store.bucket.ms_per_mib.store(ms_per_mib, Relaxed);
        for (direction, first) in DIRECTIONS {
            let mut keys = KeyRange::all();
            let found = loop {
                let read = packed(&store, &keys, direction, u32::MAX);
                match only_record(&ask_until_answered(&store, read).await.results) {
                    (key, true) => break number(&key),
                    (key, false) => keys = keys.after(&key, direction),
                }
            };
            assert_eq!(found, first);
        }
    }
}
