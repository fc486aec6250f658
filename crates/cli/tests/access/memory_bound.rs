//! Every kind of greedy caller at once against a small node, whose resident size the kernel watches.

mod full_node;

use std::iter::repeat_n;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tidemark_access::Credentials;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{
    MAX_ENTRIES_PER_MESSAGE, MAX_MESSAGE_BYTES, MAX_VALUE_BYTES, Reason, Record, Records,
    RecordsBuilder, Timestamp,
};
use tidemark_rpc::{CallError, Lane, Peers};

use crate::raw_grpc::{framed_requests, header};
use crate::raw_stream::Stream;
use crate::{
    STORE, TIMEOUT, Transport, World, eventually, on_each_transport, partition, peers, read, reason,
};

const MEMORY_BYTES: u64 = 256 << 20;
/// The least that a node accepts.
const LEAST_MEMORY_BYTES: u64 = 128 << 20;
/// Room for just over a thousand replicas.
const THOUSAND_REPLICAS_BYTES: u64 = 160 << 20;
/// More than any segment here has records.
const SEGMENT_OFFSETS: u64 = 1 << 20;
const WITH_DISK: &str = "--cache-dir {dir} --cache-size 2GB";
const LARGE_ROWS: u8 = 40;

struct Siege {
    world: World,
    memory_bytes: u64,
    transport: Transport,
    hostile: Credentials,
    honest: Credentials,
}

impl Siege {
    async fn start(transport: Transport, memory_bytes: u64, node_args: &str) -> Self {
        let world = World::start(1, &format!("--memory {memory_bytes} {node_args}")).await;
        let hostile = world.make_token("hostile", "hostile", "write").await;
        let honest = world.token("honest", "honest", "write").await;
        Self { world, memory_bytes, transport, hostile, honest }
    }

    /// Opens that many partitions of the hostile job.
    async fn writers(&self, count: u32) -> Vec<Writer> {
        let peers = Arc::new(peers(&self.hostile));
        join_all((0..count).map(|task| self.writer(peers.clone(), "hostile", task))).await
    }

    async fn writer(&self, peers: Arc<Peers>, job: &str, task: u32) -> Writer {
        let partition = wire::Partition { job: job.into(), ..rows_of(task) };
        let request::Body::Open(open) = open(task) else { unreachable!() };
        let open = wire::Open { partition: Some(partition.clone()), ..open };
        let writer =
            Writer { peers, address: self.world.address(), partition, epoch: 0, applied: 0 };
        let reply = writer.persist(request::Body::Open(open)).await;
        let reply::Body::Description(opened) = reply else { panic!("{reply:?}") };
        Writer { epoch: opened.epoch, ..writer }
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
        assert!(
            peak_bytes <= self.memory_bytes,
            "{what} took the node to {} MiB",
            peak_bytes >> 20
        );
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
#[derive(Clone)]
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

    /// Makes a run of `records`.
    async fn flush(&mut self, records: &Records) {
        self.persist(self.segment(records, None)).await;
        self.until_durable().await;
    }

    /// Call it once a segment has been taken.
    async fn until_durable(&mut self) {
        self.applied += SEGMENT_OFFSETS;
        let watch = wire::Watch {
            last_snapshot: None,
            partition: Some(self.partition.clone()),
            epoch: self.epoch,
            applied: self.applied,
            floor: self.applied - 1,
            wait_ms: 1000,
            flush: true,
            backlog: None,
        };
        eventually("the segment is durable", async || {
            let reply = self.persist(request::Body::Watch(watch.clone())).await;
            matches!(reply, reply::Body::Progress(it) if it.durable == self.applied)
        })
        .await;
    }
}

fn rows_of(task: u32) -> wire::Partition {
    wire::Partition { job: "hostile".into(), store: "rows".into(), task }
}

fn open(task: u32) -> request::Body {
    request::Body::Open(wire::Open {
        partition: Some(rows_of(task)),
        changelog_id: vec![1].into(),
        proof: Some(wire::open::Proof::LogEpoch(1)),
        ..Default::default()
    })
}

fn records<'a>(rows: impl IntoIterator<Item = (&'a [u8], &'a [u8])>) -> Records {
    let mut builder = RecordsBuilder::default();
    for (key, value) in rows {
        builder.push(Record { key, value: Some(value), timestamp: Timestamp::ZERO }).unwrap();
    }
    builder.finish()
}

fn noise(seed: u64, size_bytes: usize) -> Vec<u8> {
    let mut value = vec![0; size_bytes];
    fastrand::Rng::with_seed(seed).fill(&mut value);
    value
}

fn gets(keys: impl IntoIterator<Item = u8>, at_least: u64) -> request::Body {
    let keys = keys.into_iter().map(|key| vec![key].into()).collect();
    read("hostile", wire::StoreRead { keys, at_least, ..Default::default() }, 5000)
}

async fn no_caller_takes_a_node_above_its_memory(transport: Transport) {
    besiege(Siege::start(transport, MEMORY_BYTES, "").await).await;
}

async fn no_caller_takes_the_smallest_node_with_a_disk_above_its_memory(transport: Transport) {
    besiege(Siege::start(transport, LEAST_MEMORY_BYTES, WITH_DISK).await).await;
}

async fn besiege(siege: Siege) {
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
    let append = wire::Append { partition: Some(rows_of(0)), records: most, ..Default::default() };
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
    no_caller_takes_the_smallest_node_with_a_disk_above_its_memory,
}

#[tokio::test]
async fn segments_in_parts_keep_a_node_within_its_memory() {
    let siege = Siege::start(Transport::Frames, LEAST_MEMORY_BYTES, "").await;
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

/// Each run begins with a row of the largest size, which no mean over its rows shows. So a merge
/// meets one in every input at once.
#[tokio::test]
async fn large_rows_in_every_run_keep_a_node_within_its_memory() {
    for (what, is_random) in [("rows that compress", false), ("rows that do not", true)] {
        let siege = Siege::start(Transport::Frames, LEAST_MEMORY_BYTES, "").await;
        let admin = siege.world.client(&siege.world.admin());
        let (mut writers, mut value) = (siege.writers(3).await, vec![0; MAX_VALUE_BYTES]);
        if is_random {
            fastrand::Rng::with_seed(1).fill(&mut value);
        }
        let small_keys = Vec::from_iter((0..1000_u16).map(|it| [255, (it >> 8) as u8, it as u8]));
        admin.limit_compactions(&siege.world.address(), Some(1)).await.unwrap();
        for run in 0..12 {
            let (key, small) = ([run], small_keys.iter().map(|key| (&key[..], &[][..])));
            let records = records([(&key[..], &value[..])].into_iter().chain(small));
            join_all(writers.iter_mut().map(|writer| writer.flush(&records))).await;
        }
        siege.expect_within_memory(&format!("flushes of {what}"));
        let ranges = vec![wire::Range::default()];
        let scan = read("hostile", wire::StoreRead { ranges, ..Default::default() }, 0);
        writers[0].persist(scan).await;
        siege.expect_within_memory(&format!("a range of {what}"));
        admin.limit_compactions(&siege.world.address(), None).await.unwrap();
        eventually("compactions end", async || siege.world.metric("max_runs").await <= 8).await;
        siege.world.expect_served(&siege.honest, "honest").await;
        siege.expect_within_memory(&format!("compactions of {what}"));
    }
}

/// Each file takes a few kilobytes, and 8 MiB while its block is unpacked.
#[tokio::test]
async fn verifies_of_large_rows_that_compress_keep_a_node_within_its_memory() {
    let siege = Siege::start(Transport::Frames, LEAST_MEMORY_BYTES, "").await;
    let mut writer = siege.writers(1).await.remove(0);
    for key in 0..4 {
        writer.flush(&records([(&[key][..], &vec![0; MAX_VALUE_BYTES][..])])).await;
    }
    let verify = wire::Verify { partition: Some(rows_of(0)), cache_only: false };
    let (admin, address) = (peers(&siege.world.admin()), siege.world.address());
    let verify =
        || admin.call(&address, Lane::Bulk, request::Body::Verify(verify.clone()), TIMEOUT);
    let replies = join_all((0..64).map(|_| verify())).await;
    siege.expect_within_memory("verifies");
    assert!(replies.iter().all(Result::is_ok), "{replies:?}");
}

/// Each range holds a block of every run, while it waits for the disk or for object storage.
#[tokio::test]
async fn very_many_small_reads_keep_a_node_within_its_memory() {
    for node_args in [WITH_DISK, ""] {
        let siege = Siege::start(Transport::Frames, LEAST_MEMORY_BYTES, node_args).await;
        let (admin, mut writers) =
            (siege.world.client(&siege.world.admin()), siege.writers(1).await);
        let (mut random, value) = (fastrand::Rng::with_seed(1), [0; 7000]);
        admin.limit_compactions(&siege.world.address(), Some(1)).await.unwrap();
        for _ in 0..12 {
            let keys = Vec::from_iter((0..2000).map(|_| random.u32(..).to_be_bytes()));
            writers[0].flush(&records(keys.iter().map(|key| (&key[..], &value[..])))).await;
        }
        siege.expect_within_memory("large segments that compress");
        for lookups in [1, 40, 250] {
            let mut range = || {
                let start = random.u32(..).to_be_bytes().to_vec().into();
                wire::Range { start, limit: 1, ..Default::default() }
            };
            let mut request = || {
                let ranges = Vec::from_iter((0..lookups).map(|_| range()));
                read("hostile", wire::StoreRead { ranges, ..Default::default() }, 0)
            };
            let requests = framed_requests((0..20_000 / lookups).map(|_| request()));
            siege.flood(&format!("reads of {lookups} ranges"), 8, &[requests]).await;
        }
    }
}

#[tokio::test]
async fn a_node_refuses_more_partitions_before_they_pass_its_memory() {
    flood_with_partitions(THOUSAND_REPLICAS_BYTES, 400).await;
}

#[tokio::test]
async fn so_does_the_smallest_node() {
    flood_with_partitions(LEAST_MEMORY_BYTES, 120).await;
}

/// Another job's `share` is two fifths of the replicas that the node keeps.
async fn flood_with_partitions(memory_bytes: u64, share: u32) {
    let siege = Siege::start(Transport::Frames, memory_bytes, WITH_DISK).await;
    let (peers, address) = (peers(&siege.hostile), siege.world.address());
    for first in (0..).step_by(2000) {
        let open = |task| peers.call(&address, Lane::Bulk, open(task), TIMEOUT);
        let replies = join_all((first..first + 2000).map(open)).await;
        siege.expect_within_memory("many partitions");
        if replies.iter().all(|reply| reason(reply) == Some(Reason::Busy)) {
            break;
        }
    }
    another_job_gets_its_share(&siege, share).await;
}

/// Of a node that is full of the hostile job's partitions, while that job goes on opening more.
async fn another_job_gets_its_share(siege: &Siege, share: u32) {
    let (hostile, address) = (peers(&siege.hostile), siege.world.address());
    let open_more = async |first: u32| {
        let open = |task| hostile.call(&address, Lane::Bulk, open(task), TIMEOUT);
        let replies = join_all((first..first + 200).map(open)).await;
        tokio::time::sleep(Duration::from_millis(50)).await;
        replies.iter().filter(|reply| reply.is_ok()).count()
    };
    // New partitions reserve more than they take, until the node counts them again after 3 s.
    let mut batches = (1_000_000..).step_by(200);
    loop {
        let mut opened = 0;
        for first in batches.by_ref().take(70) {
            opened += open_more(first).await;
        }
        if opened < 50 {
            break;
        }
    }
    let flood = async {
        for first in batches {
            open_more(first).await;
        }
    };
    let peers = Arc::new(peers(&siege.honest));
    let open_honestly = |task| siege.writer(peers.clone(), "honest", task);
    let honest = async {
        for first in (0..share).step_by(100) {
            join_all((first..share.min(first + 100)).map(open_honestly)).await;
        }
    };
    tokio::select! {
        () = flood => {}
        () = honest => {}
    }
    siege.expect_within_memory("the partitions of two jobs");
}

#[tokio::test]
async fn ranges_of_the_largest_rows_keep_a_node_that_is_full_of_partitions_within_its_memory() {
    let siege = Siege::start(Transport::Frames, LEAST_MEMORY_BYTES, "").await;
    let (mut writer, mut value) = (siege.writers(1).await.remove(0), vec![0; MAX_VALUE_BYTES]);
    for key in 0..4 {
        fastrand::Rng::with_seed(key.into()).fill(&mut value);
        writer.flush(&records([(&[key][..], &value[..])])).await;
    }
    // New partitions reserve more than they take, until the node counts them again after 3 s.
    let (mut batches, mut refused_batches) = ((1..).step_by(200), 0);
    while refused_batches < 80 {
        let first = batches.next().unwrap();
        let replies = join_all((first..first + 200).map(|task| writer.call(open(task)))).await;
        refused_batches = if replies.iter().any(Result::is_ok) { 0 } else { refused_batches + 1 };
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let scan = async |key: u8| {
        let ranges = vec![wire::Range { start: vec![key % 4].into(), ..Default::default() }];
        writer.persist(read("hostile", wire::StoreRead { ranges, ..Default::default() }, 0)).await
    };
    for _ in 0..3 {
        join_all((0..8).map(scan)).await;
    }
    siege.world.expect_served(&siege.honest, "honest").await;
    siege.expect_within_memory("ranges on a full node");
}

#[tokio::test]
async fn ranges_of_the_largest_rows_are_right_and_within_memory_on_a_node_that_is_full_of_files() {
    scan_a_node_full_of_files(THOUSAND_REPLICAS_BYTES, 1000, 5000).await;
}

#[tokio::test]
async fn so_they_are_on_the_smallest_node() {
    scan_a_node_full_of_files(LEAST_MEMORY_BYTES, 300, 2500).await;
}

/// Everything that can be neither evicted nor flushed is at its limit, and a replay keeps a second list of files.
async fn scan_a_node_full_of_files(memory_bytes: u64, partitions: u32, least_files: u32) {
    let args = "--file-size 4KiB --storage-get-rate 20000";
    let siege = Siege::start(Transport::Frames, memory_bytes, args).await;
    let mut writers = siege.writers(partitions).await;
    for key in 0..4 {
        writers[0].flush(&records([(&[key][..], &noise(key.into(), MAX_VALUE_BYTES)[..])])).await;
    }
    let one_row = records([(&b"key"[..], &b"value"[..])]);
    for some in writers[2..].chunks_mut(50) {
        join_all(some.iter_mut().map(|writer| writer.flush(&one_row))).await;
    }
    // Each row fills a file.
    let files_at = |offset: u64| {
        let numbers = (0..250).map(|index| offset + index);
        let rows = Vec::from_iter(numbers.map(|it| (it.to_be_bytes(), noise(it, 4200))));
        records(rows.iter().map(|(key, value)| (&key[..], &value[..])))
    };
    let (large, mut files) = (&mut writers[1], 0);
    loop {
        match large.call(large.segment(&files_at(large.applied), None)).await {
            Ok(_) => large.until_durable().await,
            Err(error) if error.to_string().contains("no memory for more files") => break,
            Err(_) => continue,
        }
        files += 250;
        assert!(files < 20_000, "writes are never refused");
    }
    assert!(files >= least_files, "it takes only {files} files");

    let (partition, log_end) = (Some(rows_of(1)), large.applied);
    let drop = wire::DropStore {
        partition,
        owner_epoch: Some(large.epoch),
        log_start: Some(0),
        ..Default::default()
    };
    let admin = peers(&siege.world.admin());
    admin.call(&large.address, Lane::Bulk, request::Body::DropStore(drop), TIMEOUT).await.unwrap();
    let request::Body::Open(open) = open(1) else { unreachable!() };
    let open = wire::Open { proof: Some(wire::open::Proof::LogEpoch(2)), log_end, ..open };
    let reply = large.persist(request::Body::Open(open)).await;
    let reply::Body::Description(opened) = reply else { panic!("{reply:?}") };
    (large.epoch, large.applied) = (opened.epoch, 0);
    while large.applied < log_end - SEGMENT_OFFSETS {
        large.flush(&files_at(large.applied)).await;
    }

    let scan = async |key: u8| {
        let ranges = vec![wire::Range { start: vec![key % 4].into(), ..Default::default() }];
        let scan = read("hostile", wire::StoreRead { ranges, ..Default::default() }, 0);
        let reply::Body::Answers(answers) = writers[0].persist(scan).await else { panic!() };
        let row = &answers.stores[0].pages[0].rows[0];
        assert!(row.key == [key % 4][..] && row.value == noise((key % 4).into(), MAX_VALUE_BYTES));
    };
    for _ in 0..3 {
        join_all((0..8).map(scan)).await;
    }
    siege.world.expect_served(&siege.honest, "honest").await;
    siege.expect_within_memory("ranges on a node that is full of files");
}

/// Such a record takes 3 bytes as it comes, and 80 while it is sorted.
#[tokio::test]
async fn one_segment_of_millions_of_records_and_a_get_keep_a_node_within_its_memory() {
    const COUNT: usize = 3_000_000;
    let siege = Siege::start(Transport::Frames, LEAST_MEMORY_BYTES, "").await;
    let writer = siege.writers(1).await.remove(0);
    let mut segment = writer.segment(&records(repeat_n((&[][..], &[][..]), COUNT)), None);
    if let request::Body::Append(append) = &mut segment {
        append.end = COUNT as u64;
    }
    writer.persist(segment).await;
    writer.persist(gets([0], COUNT as u64)).await;
    siege.expect_within_memory("a dense segment");
}

#[tokio::test]
async fn flushes_of_tiny_records_keep_a_node_without_a_disk_within_its_memory() {
    let siege = Siege::start(Transport::Frames, LEAST_MEMORY_BYTES, "--cache-dir none").await;
    let mut writer = siege.writers(1).await.remove(0);
    let keys = Vec::from_iter((0..=u8::MAX).map(|key| [key]));
    let tiny = records(keys.iter().cycle().take(1_000_000).map(|key| (&key[..], &[][..])));
    writer.flush(&tiny).await;
    writer.persist(gets([0], 0)).await;
    for _ in 0..2 {
        for _ in 0..2 {
            writer.persist(writer.segment(&tiny, None)).await;
            writer.applied += SEGMENT_OFFSETS;
        }
        writer.flush(&tiny).await;
    }
    siege.expect_within_memory("flushes of tiny records");
}
