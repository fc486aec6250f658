//! Packed reads, on one stream.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::stream::BoxStream;
use tidemark_protocol::wire::{Replies, Requests, reply};
use tidemark_protocol::{
    AnswerRef, Handle, Incarnation, OwnerFloor, PartitionId, ReadHeader, Reason,
};
use tidemark_rpc::{Service, exchange};

use super::{Store, allocations};

const BOUND: Handle = Handle(7);

struct Stream<'a> {
    store: &'a Store,
    entries: Vec<u8>,
    requests: UnboundedSender<Requests>,
    replies: BoxStream<'static, Replies>,
}

impl<'a> Stream<'a> {
    fn open(store: &'a Store) -> Self {
        let (requests, arriving) = unbounded();
        let replies = exchange(store.rig.env.clone(), store.rig.node.session(), arriving.boxed());
        let mut stream = Self { store, entries: Vec::new(), requests, replies };
        stream.bind(BOUND, "store", 0);
        stream
    }

    fn bind(&mut self, handle: Handle, store: &str, task: u32) {
        handle.pack_bind(&PartitionId::new("job", store, task).unwrap(), &mut self.entries);
    }

    /// Adds a read of the row of `key`, in the first of the stores.
    fn read(&mut self, id: u64, handles: &[Handle], key: u32) {
        let incarnation = Incarnation(self.store.opened.incarnation);
        let stores =
            handles.iter().map(|&it| (it, OwnerFloor { incarnation, ..Default::default() }));
        let queries = self.store.ranges([key].into_iter(), 1).queries;
        let header = ReadHeader { id, max_dead_rows: 100, ..Default::default() };
        header.pack(stores, &queries, &mut self.entries);
    }

    /// Sends the entries so far, and gives the first message that comes back.
    async fn send(&mut self) -> Replies {
        let packed = std::mem::take(&mut self.entries).into();
        self.requests.unbounded_send(Requests { packed, ..Default::default() }).unwrap();
        self.replies.next().await.unwrap()
    }
}

async fn store_of(rows: u32) -> Store {
    let store = Store::new().await;
    store.write(0..rows, Some(700)).await;
    store.flush().await;
    store
}

fn answered(replies: &Replies) -> Vec<u64> {
    AnswerRef::all(&replies.packed).map(|answer| answer.id).collect()
}

fn refused(replies: &Replies) -> Vec<(u64, Reason)> {
    let reason = |body: &Option<reply::Body>| match body {
        Some(reply::Body::Refusal(refusal)) => refusal.reason(),
        other => panic!("{other:?}"),
    };
    replies.replies.iter().map(|reply| (reply.id, reason(&reply.body))).collect()
}

#[tokio::test(start_paused = true)]
async fn a_packed_read_finds_what_the_same_protobuf_read_does() {
    let store = store_of(10).await;
    let expected = store.read(store.ranges([3].into_iter(), 1)).await.unwrap();
    let mut stream = Stream::open(&store);
    stream.read(1, &[BOUND], 3);
    let replies = stream.send().await;
    let answer = AnswerRef::all(&replies.packed).next().unwrap();
    let at: Vec<_> = answer.stores().map(|at| (at.offset.0, at.epoch.0)).collect();
    assert_eq!(at, [(10, store.opened.epoch)]);
    assert!(answer.results.len() > 700 && answer.results == expected.results);
}

#[tokio::test(start_paused = true)]
async fn a_handle_means_what_it_was_last_bound_to_and_a_bad_read_harms_no_other() {
    let store = store_of(10).await;
    let (mut stream, other) = (Stream::open(&store), Handle(u16::MAX));
    stream.read(1, &[other], 0);
    stream.bind(other, "store", 0);
    stream.read(2, &[other, BOUND], 0);
    stream.bind(other, "store", 1);
    stream.read(3, &[BOUND, other], 0);
    stream.read(4, &[], 0);
    stream.read(5, &[BOUND], 0);
    BOUND.pack_free(&mut stream.entries);
    stream.read(6, &[BOUND], 0);
    let replies = stream.send().await;
    assert_eq!(answered(&replies), [2, 5]);
    assert_eq!(refused(&replies), [1, 3, 4, 6].map(|id| (id, Reason::Invalid)));

    stream.bind(BOUND, "never-opened", 0);
    stream.read(7, &[BOUND], 0);
    assert_eq!(refused(&stream.send().await), [(7, Reason::UnknownStore)]);
}

#[tokio::test(start_paused = true)]
async fn a_read_that_waits_for_object_storage_holds_back_no_other_of_its_frame() {
    let store = store_of(100_000).await.cold().await;
    let (mut stream, env) = (Stream::open(&store), &store.rig.env);
    store.read(store.ranges([5].into_iter(), 1)).await.unwrap();
    store.bucket.latency_ms.store(500, Relaxed);
    stream.read(1, &[BOUND], 50_000);
    stream.read(2, &[BOUND], 5);
    BOUND.pack_free(&mut stream.entries);
    let began = env.now();
    assert_eq!(answered(&stream.send().await), [2]);
    assert!(env.now() - began <= Duration::from_millis(2));
    assert_eq!(answered(&stream.replies.next().await.unwrap()), [1]);
}

#[tokio::test(start_paused = true)]
async fn a_frame_of_twenty_reads_allocates_no_more_often_than_a_frame_of_one() {
    let store = store_of(10).await;
    let (mut stream, mut counts) = (Stream::open(&store), Vec::new());
    for reads in [20, 1, 20] {
        (0..reads).for_each(|id| stream.read(id, &[BOUND], 10));
        let before = allocations::count();
        let replies = stream.send().await;
        counts.push(allocations::count() - before);
        assert_eq!(answered(&replies).len() as u64, reads);
    }
    assert!(counts[2] <= counts[1], "{counts:?}");
}
