//! Segments and replies that share a slow link all arrive, and few are sent twice.

#[expect(dead_code, reason = "these tests write rows of their own")]
mod fixture;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use prost::Message;
use tidemark_client::{Client, Config, Store, StoreSpec, Task};
use tidemark_env::Env;
use tidemark_protocol::wire::{Replies, Requests, request};
use tidemark_protocol::{LogEpoch, Offset, PartitionId, Timestamp};
use tidemark_rpc::{Broken, Network};
use tidemark_storage::{Cloud, Storage};
use tokio::sync::mpsc;

use self::fixture::PerfectNetwork;

const NODE: &str = "node";
const ROW_BYTES: usize = 100_000;
const ROWS: u8 = 30;
const SEGMENT_BYTES: u64 = ROWS as u64 * ROW_BYTES as u64;
/// As a kernel does, the link takes this many messages before they leave. None can be cancelled.
const BUFFERED_MESSAGES: usize = 2;

struct Link {
    env: Env,
    network: Arc<PerfectNetwork>,
    bytes_per_second: u64,
    sent_bytes: Arc<AtomicU64>,
}

/// Slow with replies only. The kernel takes any number of reads, which are small.
struct Downlink(Env, Arc<PerfectNetwork>);

impl Network for Downlink {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        let (env, (buffer, buffered)) = (self.0.clone(), futures::channel::mpsc::unbounded());
        env.detach(requests.map(Ok).forward(buffer).map(drop));
        let arriving = self.1.connect(address, buffered.boxed()).then(move |message| {
            let size_bytes = message.as_ref().map_or(0, Message::encoded_len) as u64;
            env.sleep(Duration::from_millis(size_bytes / 200)).map(|()| message)
        });
        arriving.boxed()
    }
}

impl Network for Link {
    fn connect(
        &self,
        address: &str,
        mut requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        let (buffer, mut buffered) = mpsc::channel(BUFFERED_MESSAGES);
        self.env.detach(async move {
            while let Ok(room) = buffer.reserve().await
                && let Some(message) = requests.next().await
            {
                room.send(message);
            }
        });
        let (env, rate, sent) = (self.env.clone(), self.bytes_per_second, self.sent_bytes.clone());
        let arriving = stream::poll_fn(move |cx| buffered.poll_recv(cx)).then(move |message| {
            let sizes = message.requests.iter().map(|request| match &request.body {
                Some(request::Body::Append(append)) => append.records.len() as u64,
                _ => 0,
            });
            let size_bytes: u64 = sizes.sum();
            sent.fetch_add(size_bytes, Relaxed);
            env.sleep(Duration::from_millis(size_bytes * 1000 / rate)).map(|()| message)
        });
        self.network.connect(address, arriving.boxed())
    }
}

/// Each of `count` tasks has just committed one segment of three parts.
async fn committed(count: u32, bytes_per_second: u64) -> (Arc<Link>, Client, Vec<Task>) {
    let env = Env::seeded(1);
    let mut network = PerfectNetwork::new(&env, 1);
    Arc::get_mut(&mut network).unwrap().config.tree.memory_bytes = 1 << 30;
    let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
    network.start(NODE, &storage).await;
    let link = Link { env: env.clone(), network, bytes_per_second, sent_bytes: Arc::default() };
    let link = Arc::new(link);
    let (client, mut tasks) = (Client::on(env, link.clone(), Config::new([NODE])), Vec::new());
    for index in 0..count {
        tasks.push(fixture::open(&client, "job", index, LogEpoch(1)).await);
    }
    for task in &mut tasks {
        for key in 0..ROWS {
            task.put(Store(0), &[key], &vec![key; ROW_BYTES], Timestamp(1)).unwrap();
        }
        task.commit(1).await.unwrap();
    }
    (link, client, tasks)
}

/// Fails once the link has carried `most_bytes`.
async fn until_applied(link: &Link, count: u32, most_bytes: u64) {
    let observer = Client::on(link.env.clone(), link.network.clone(), Config::new([NODE]));
    for index in 0..count {
        let partition = PartitionId::new("job", "store", index).unwrap();
        while observer.describe(&partition).await.unwrap().applied < ROWS.into() {
            let sent_bytes = link.sent_bytes.load(Relaxed);
            assert!(sent_bytes < most_bytes, "{partition} waits after {sent_bytes} bytes");
            link.env.sleep(Duration::from_secs(1)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn segments_arrive_although_one_part_of_each_outlasts_the_timeouts() {
    let (link, _client, _tasks) = committed(24, 500_000).await;
    until_applied(&link, 24, 24 * SEGMENT_BYTES * 5 / 4).await;
}

#[tokio::test(start_paused = true)]
async fn a_segment_arrives_although_each_of_its_parts_outlasts_them() {
    let (link, _client, _tasks) = committed(1, 15_000).await;
    until_applied(&link, 1, 5 * SEGMENT_BYTES).await;
}

#[tokio::test(start_paused = true)]
async fn a_task_opens_ahead_of_the_segments_that_wait() {
    let (link, client, _tasks) = committed(24, 500_000).await;
    link.env.sleep(Duration::from_secs(1)).await;
    fixture::open(&client, "other", 0, LogEpoch(1)).await;
    assert!(link.sent_bytes.load(Relaxed) < 6 * SEGMENT_BYTES);
}

/// A row for each of the tasks takes the link 12 s, and an attempt at a read has 5.
#[tokio::test(start_paused = true)]
async fn large_replies_do_not_time_each_other_out() {
    let (link, _client, mut writers) = committed(24, u64::MAX).await;
    for task in &mut writers {
        task.flush().await.unwrap();
    }
    let downlink = Arc::new(Downlink(link.env.clone(), link.network.clone()));
    let client = Client::on(link.env.clone(), downlink, Config::new([NODE]));
    let read = async |index| {
        let (store, end) = (StoreSpec::new("store"), Offset(ROWS.into()));
        let mut task = fixture::open_at(&client, "job", index, &store, end, LogEpoch(2)).await;
        let mut failures = 0;
        // Downwards, so that nothing is read ahead.
        for key in (0..ROWS).rev() {
            while let Err(error) = task.get(Store(0), &[key]).await {
                failures += 1;
                assert!(failures <= 1, "task {index} at row {key}: {error}");
            }
        }
    };
    join_all((0..24).map(read)).await;
}
