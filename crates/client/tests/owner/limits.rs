//! The sizes of what a task asks for, and of what it keeps.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_client::{Direction, Error, Query, Range};
use tidemark_protocol::wire::request::Body;
use tidemark_protocol::wire::{self, reply};
use tidemark_protocol::{MAX_KEY_BYTES, QueryRef, Record, ResultRef};

use crate::nodes::{Cue, FIRST};
use crate::{STORE, World, get, is_read, once, save};

#[tokio::test(start_paused = true)]
async fn a_range_goes_on_after_a_key_of_the_largest_size() {
    let world = World::new(|config| config.cache_bytes = 1 << 20);
    let (mut task, longest) = (world.open().await.unwrap(), "a".repeat(MAX_KEY_BYTES));
    save(&mut task, &longest, "1").await;
    save(&mut task, "b", "2").await;
    task.flush().await.unwrap();
    let mut task = world.open().await.unwrap();
    let keys = Range::all().keys.after(longest.as_bytes(), Direction::Forward);
    let rest = task.range(STORE, Range { keys: keys.clone(), ..Range::all() }).await.unwrap();
    assert_eq!(Vec::from_iter(rest.iter().map(|row| &row.value)), ["2"]);
    let too_long = task.get(STORE, &keys.start).await;
    assert!(matches!(too_long, Err(Error::Invalid(_))));
}

#[tokio::test(start_paused = true)]
async fn a_prefetched_answer_does_not_keep_the_rest_of_its_reply() {
    struct Buffer(Arc<[u8]>);
    impl AsRef<[u8]> for Buffer {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    let world = World::new(|_| {});
    let (mut task, mut results) = (world.open().await.unwrap(), Vec::new());
    for (query, key) in [&b"read"[..], b"unread"].into_iter().enumerate() {
        let row = Record { key, value: Some(key), timestamp: Default::default() };
        ResultRef::pack_row(query, row, &mut results);
    }
    let buffer = Arc::<[u8]>::from(results);
    let answers = wire::Answers {
        stores: vec![wire::Answer::default()],
        results: Bytes::from_owner(Buffer(buffer.clone())),
        ..Default::default()
    };
    world.nodes.script(once(is_read, Cue::Reply(reply::Body::Answers(answers))));
    task.prefetch(&["read", "unread"].map(|key| Query::Get(STORE, key.into())));
    assert_eq!(get(&mut task, "read").await.unwrap(), "read");
    assert_eq!(Arc::strong_count(&buffer), 1);
    assert_eq!(get(&mut task, "unread").await.unwrap(), "unread");
    assert_eq!(world.nodes.reads(FIRST), 1);
}

/// A node without a disk cuts a page where its cached rows end, and keeps as many as it is asked for.
#[tokio::test(start_paused = true)]
async fn after_a_page_that_was_cut_short_a_range_asks_for_no_more_than_it_lacks() {
    let world = World::new(|_| {});
    let (mut task, mut rows, mut results) = (world.open().await.unwrap(), Vec::new(), Vec::new());
    for key in 0..8 {
        Record { key: &[key], value: Some(b""), timestamp: Default::default() }.pack(&mut rows);
    }
    ResultRef { query: 0, rows: &rows, more: true }.pack(&mut results);
    let stores = vec![wire::Answer::default()];
    let answers = wire::Answers { stores, results: results.into(), ..Default::default() };
    world.nodes.script(once(is_read, Cue::Reply(reply::Body::Answers(answers))));
    assert_eq!(task.range(STORE, Range::all().limit(10)).await.unwrap().len(), 8);
    let limit = |(_, body): &(String, Body)| match body {
        Body::Read(read) => match QueryRef::all(&read.queries).next()? {
            QueryRef::Range(_, range) => Some(range.limit),
            QueryRef::Get(..) => None,
        },
        _ => None,
    };
    assert_eq!(Vec::from_iter(world.nodes.state.lock().requests.iter().filter_map(limit)), [10, 2]);
}

#[tokio::test(start_paused = true)]
async fn the_cache_stays_within_its_size_and_a_busy_task_takes_it_from_an_idle_one() {
    let world = World::new(|config| config.cache_bytes = 100_000);
    let (mut idle, key) = (world.open().await.unwrap(), |it: u32| it.reverse_bits().to_string());
    for number in 0..300 {
        save(&mut idle, &key(number), &"v".repeat(1000)).await;
        get(&mut idle, &key(number)).await;
        assert!(world.metric("cache_bytes") <= 100_000);
    }
    idle.flush().await.unwrap();
    assert!(world.metric("cache_bytes") > 50_000);
    let (mut busy, mut node_reads) = (world.open().await.unwrap(), 0);
    for _ in 0..30 {
        node_reads = busy.node_reads();
        for number in 0..70 {
            get(&mut busy, &key(number)).await;
            assert!(world.metric("cache_bytes") <= 100_000);
        }
    }
    assert!(busy.node_reads() - node_reads < 20, "{}", busy.node_reads() - node_reads);
}
