//! Streams that send reads without waiting for their answers.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tidemark_protocol::PartitionId;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_rpc::{Service, exchange};

use super::Store;

const ROWS: u32 = 8000;

impl Store {
    /// With 3 MB of rows, on a disk that takes a while.
    async fn for_scans() -> Self {
        let store = Self::new().await;
        store.write(0..ROWS, Some(400)).await;
        store.flush().await;
        store.disk.latency_ms.store(1, Relaxed);
        store
    }

    /// Each fills a reply.
    fn scans(&self, count: usize) -> Vec<request::Body> {
        vec![request::Body::Read(self.ranges(0..1, ROWS as usize)); count]
    }

    /// For an empty partition of another task.
    async fn light_read_of(&self, job: &str) -> wire::Read {
        let partition = Some(PartitionId::new(job, "store", 1).unwrap().to_wire());
        let proof = Some(wire::open::Proof::LogEpoch(1));
        let open = request::Body::Open(wire::Open { partition, proof, ..Default::default() });
        let mut read = wire::Read { job: job.into(), task: 1, ..self.ranges(0..1, 1) };
        read.stores[0].incarnation = self.rig.description(open).await.unwrap().incarnation;
        read
    }

    /// The replies of a new stream. `taken` counts the requests that the node has read.
    fn stream(
        &self,
        requests: Vec<request::Body>,
        taken: Arc<AtomicUsize>,
    ) -> BoxStream<'static, reply::Body> {
        let message = move |body| {
            taken.fetch_add(1, Relaxed);
            let request = wire::Request { body: Some(body), ..Default::default() };
            wire::Requests { requests: vec![request], ..Default::default() }
        };
        let messages = stream::iter(requests).map(message).boxed();
        let replies = exchange(self.rig.env.clone(), self.rig.node.session(), messages);
        replies.flat_map(|it| stream::iter(it.replies)).map(|it| it.body.unwrap()).boxed()
    }
}

fn is_light(reply: reply::Body) -> bool {
    matches!(reply, reply::Body::Answers(it) if it.results.len() < 100)
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_scans_over_many_streams_is_read_only_as_fast_as_it_is_answered() {
    const STREAMS: usize = 16;
    let (store, taken) = (Store::for_scans().await, Arc::<AtomicUsize>::default());
    let streams = (0..STREAMS).map(|_| store.stream(store.scans(10), taken.clone()));
    let under_way = stream::select_all(streams).enumerate().map(|(answered, reply)| {
        assert!(matches!(reply, reply::Body::Answers(_)), "{reply:?}");
        taken.load(Relaxed) - answered
    });
    let under_way: Vec<_> = under_way.collect().await;
    assert_eq!(under_way.len(), 10 * STREAMS);
    assert!(under_way.iter().all(|&reads| reads <= 2 * STREAMS + 4), "{under_way:?}");
}

#[tokio::test(start_paused = true)]
async fn streams_whose_callers_are_paused_hold_up_no_other_of_their_job() {
    let store = Store::for_scans().await;
    let stream = |_| store.stream(store.scans(20), Arc::default());
    let mut paused: Vec<_> = (0..16).map(stream).collect();
    assert!(paused.iter_mut().all(|replies| replies.next().now_or_never().is_none()));
    assert_eq!(store.rig.env.timeout(Duration::from_secs(5), stream(16).count()).await, Ok(20));
}

#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_object_storage_do_not_stop_their_stream() {
    let store = Store::for_scans().await;
    store.bucket.latency_ms.store(5000, Relaxed);
    let store = store.cold().await;
    let locate = request::Body::Locate(wire::Locate { job: "job".into(), task: 0 });
    let mut replies = store.stream([store.scans(100), vec![locate]].concat(), Arc::default());
    let first = store.rig.env.timeout(Duration::from_millis(10), replies.next()).await;
    assert!(matches!(first, Ok(Some(reply::Body::Route(_)))));
}

#[tokio::test(start_paused = true)]
async fn a_light_read_passes_the_backlog_of_another_task_that_is_before_it_in_its_stream() {
    let store = Store::for_scans().await;
    let light = store.light_read_of("job").await;
    let large = |part: u32| store.ranges((0..100).map(|it| (part * 100 + it) * 7919 % ROWS), 10);
    let reads = (0..24).map(large).chain([light]).map(request::Body::Read).collect();
    let replies: Vec<_> = store.stream(reads, Arc::default()).map(is_light).collect().await;
    assert_eq!(replies, [&[true][..], &[false; 24]].concat());
}

/// How long another job's light read takes, if it is sent right after a flood of scans.
async fn time_beside_a_flood(shares_stream: bool) -> Duration {
    let store = Store::for_scans().await;
    let light = vec![request::Body::Read(store.light_read_of("other").await)];
    let streams = [store.scans(100), light];
    let streams = if shares_stream { vec![streams.concat()] } else { streams.into() };
    let replies =
        stream::select_all(streams.into_iter().map(|it| store.stream(it, Arc::default())));
    let began = store.rig.env.now();
    assert!(replies.any(|reply| ready(is_light(reply))).await);
    store.rig.env.now() - began
}

#[tokio::test(start_paused = true)]
async fn a_flood_does_not_delay_another_job() {
    let took = time_beside_a_flood(false).await;
    assert!(took < Duration::from_millis(10), "the other job waited {took:?}");
}

/// Expected to fail: see docs/known-issues.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the other job waited")]
async fn nor_one_that_shares_its_connection() {
    let took = time_beside_a_flood(true).await;
    assert!(took < Duration::from_millis(10), "the other job waited {took:?}");
}
