//! Every kind of greedy caller at once against a small node, whose resident size the kernel watches.

use std::iter::repeat_n;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use tidemark_access::Credentials;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{
    MAX_ENTRIES_PER_MESSAGE, MAX_VALUE_BYTES, Reason, Record, Records, RecordsBuilder, Timestamp,
};
use tidemark_rpc::{CallError, Lane, Peers};

use crate::raw_grpc::{framed_requests, header};
use crate::raw_stream::Stream;
use crate::{
    STORE, TIMEOUT, Transport, World, eventually, on_each_transport, partition, peers, read, reason,
};

const MEMORY_BYTES: u64 = 256 << 20;
/// More than any segment here has records.
const SEGMENT_OFFSETS: u64 = 1 << 20;
const LARGE_ROWS: u8 = 40;

struct Siege {
    world: World,
    transport: Transport,
    hostile: Credentials,
    honest: Credentials,
}

impl Siege {
    async fn start(transport: Transport) -> Self {
        let world = World::start(1, &format!("--memory {MEMORY_BYTES}")).await;
        let hostile = world.make_token("hostile", "hostile", "write").await;
        let honest = world.token("honest", "honest", "write").await;
        Self { world, transport, hostile, honest }
    }

    /// Opens that many partitions of the hostile job.
    async fn writers(&self, count: u32) -> Vec<Writer> {
        let peers = Arc::new(peers(&self.hostile));
        let open = async |task| {
            let partition = wire::Partition { job: "hostile".into(), store: "rows".into(), task };
            let (peers, address) = (peers.clone(), self.world.address());
            let mut writer = Writer { peers, address, partition, epoch: 0, applied: 0 };
            let open = wire::Open {
                partition: Some(writer.partition.clone()),
                changelog_id: vec![1].into(),
                proof: Some(wire::open::Proof::LogEpoch(1)),
                ..Default::default()
            };
            let reply = writer.persist(request::Body::Open(open)).await;
            let reply::Body::Description(opened) = reply else { panic!("{reply:?}") };
            writer.epoch = opened.epoch;
            writer
        };
        join_all((0..count).map(open)).await
    }

    /// Opens `count` connections, and then sends `bytes` on all at once. None reads a reply.
    async fn flood(&self, what: &str, count: usize, bytes: &[Bytes]) {
        let (address, mut streams) = (self.world.address(), Vec::new());
        for _ in 0..count {
            let stream =
                streams.push_mut(Stream::open(self.transport, &address, &self.hostile).await);
            let _ = stream.admitted().await;
        }
        for stream in &mut streams {
            bytes.iter().for_each(|bytes| stream.send(bytes.clone()));
        }
        for _ in 0..3 {
            self.world.expect_served(&self.honest, "honest").await;
        }
        drop(streams);
        let is_over = async || self.world.metric("connection_buffer_bytes").await < 1 << 20;
        eventually("the connections are closed", is_over).await;
        self.expect_within_memory(what);
    }

    fn expect_within_memory(&self, what: &str) {
        let peak_bytes = self.world.cluster.nodes[0].usage().peak_rss_bytes;
        println!("after {what}: {} MiB", peak_bytes >> 20);
        assert!(peak_bytes <= MEMORY_BYTES, "{what} took the node to {} MiB", peak_bytes >> 20);
    }

    /// Rows of the largest size that do not compress, and transactions of very many tiny ones.
    async fn write_rows(&self) {
        let mut task = self.world.open(&self.hostile, "hostile").await;
        let mut value = vec![0; MAX_VALUE_BYTES];
        for key in 0..LARGE_ROWS {
            fastrand::Rng::with_seed(key.into()).fill(&mut value);
            task.put(STORE, &[key], &value, Timestamp::ZERO).unwrap();
            task.commit(0).await.unwrap();
        }
        task.flush().await.unwrap();
        self.expect_within_memory("large rows");
        for key in 0..3_000_000_u32 {
            task.put(STORE, &key.to_le_bytes()[..3], b"", Timestamp::ZERO).unwrap();
        }
        task.commit(0).await.unwrap();
        task.flush().await.unwrap();
        self.expect_within_memory("tiny rows");
        for number in 0..3_000_000_u32 {
            task.put(STORE, b"hot", &number.to_le_bytes()[..3], Timestamp::ZERO).unwrap();
        }
        task.commit(0).await.unwrap();
        task.flush().await.unwrap();
        let (client, at) = (self.world.client(&self.hostile), task.offsets(STORE).committed);
        let found = client.reader(partition("hostile"), at, TIMEOUT).get(b"hot").await.unwrap();
        assert_eq!(found.value.unwrap(), 2_999_999_u32.to_le_bytes()[..3]);
        self.expect_within_memory("one tiny row, overwritten");
    }
}

/// An owner that writes its own segments, and has no log.
struct Writer {
    peers: Arc<Peers>,
    address: String,
    partition: wire::Partition,
    epoch: u64,
    applied: u64,
}

impl Writer {
    async fn call(&self, body: request::Body) -> Result<reply::Body, CallError> {
        self.peers.call(&self.address, Lane::Bulk, body, TIMEOUT).await
    }

    /// Asks again while the node is busy, or evicts the connection.
    async fn persist(&self, body: request::Body) -> reply::Body {
        let mut answer = None;
        eventually("the node takes a request", async || {
            let reply = self.call(body.clone()).await;
            assert!(!matches!(reason(&reply), Some(Reason::Invalid | Reason::Denied)), "{reply:?}");
            answer = reply.ok();
            answer.is_some()
        })
        .await;
        answer.unwrap()
    }

    fn segment(&self, records: &Records, part: Option<wire::Part>) -> request::Body {
        request::Body::Append(wire::Append {
            partition: Some(self.partition.clone()),
            epoch: self.epoch,
            start: self.applied,
            end: self.applied + SEGMENT_OFFSETS,
            records: records.bytes().clone(),
            checksum: records.checksum(),
            part,
            ..Default::default()
        })
    }
}

fn records<'a>(rows: impl IntoIterator<Item = (&'a [u8], &'a [u8])>) -> Records {
    let mut builder = RecordsBuilder::default();
    for (key, value) in rows {
        builder.push(Record { key, value: Some(value), timestamp: Timestamp::ZERO }).unwrap();
    }
    builder.finish()
}

fn gets(keys: impl IntoIterator<Item = u8>, at_least: u64) -> request::Body {
    let keys = keys.into_iter().map(|key| vec![key].into()).collect();
    read("hostile", wire::StoreRead { keys, at_least, ..Default::default() }, 5000)
}

async fn no_caller_takes_a_node_above_its_memory(transport: Transport) {
    let siege = Siege::start(transport).await;
    siege.write_rows().await;

    let large_reads = framed_requests((0..LARGE_ROWS).map(|key| gets(key..LARGE_ROWS, 0)));
    siege.flood("unread large rows", 60, &[large_reads]).await;
    let ranges = vec![wire::Range::default(); 4000];
    let scan = read("hostile", wire::StoreRead { ranges, ..Default::default() }, 0);
    siege.flood("unread scans", 60, &[framed_requests(repeat_n(scan, 10))]).await;
    let waiting = framed_requests(repeat_n(gets([0], u64::MAX), 10_000));
    siege.flood("waiting reads", 60, &[waiting]).await;

    let most = Bytes::from(vec![0; 15 << 20]);
    let unfinished = [header(most.len() as u32 + 1), most.clone()];
    siege.flood("unfinished messages", 60, &unfinished).await;
    let partition = Some(wire::Partition { job: "hostile".into(), store: "rows".into(), task: 0 });
    let append = wire::Append { partition, records: most, ..Default::default() };
    let segments = vec![framed_requests([request::Body::Append(append)]); 3];
    siege.flood("huge segments", 60, &segments).await;
    let empty = request::Body::Follow(Default::default());
    let dense = framed_requests(repeat_n(empty, MAX_ENTRIES_PER_MESSAGE));
    siege.flood("dense messages", 60, &[dense]).await;
    let stuffing = vec![framed_requests(repeat_n(gets([0], 0), 20_000)); 4];
    siege.flood("many connections", 900, &stuffing).await;

    siege.world.expect_served(&siege.world.admin(), "hostile").await;
}

on_each_transport! {
    no_caller_takes_a_node_above_its_memory,
}

#[tokio::test]
async fn segments_in_parts_keep_a_node_within_its_memory() {
    let siege = Siege::start(Transport::Frames).await;
    let mut writers = siege.writers(150).await;
    let (nothing, large) = (records([]), records([(&b"key"[..], &vec![0; 3 << 20][..])]));
    let part = |index, last| Some(wire::Part { upload: 1, index, last });
    for (what, last) in [("segments that begin empty", true), ("unfinished segments", false)] {
        for writer in &mut writers {
            let _ = writer.call(writer.segment(&nothing, part(0, false))).await;
        }
        for writer in &mut writers {
            let reply = writer.call(writer.segment(&large, part(1, last))).await;
            writer.applied += if reply.is_ok() && last { SEGMENT_OFFSETS } else { 0 };
        }
        siege.world.expect_served(&siege.honest, "honest").await;
        siege.expect_within_memory(what);
    }
}
