//! A real node, fed with mutated requests and with garbage on its socket. A second store in the
//! same task, the bystander, must keep its rows.

use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use fastrand::Rng;
use futures::{FutureExt, StreamExt, stream};
use prost::Message;
use tidemark_env::Env;
use tidemark_node::{Config, Node};
use tidemark_protocol::wire::open::Start;
use tidemark_protocol::wire::request::Body;
use tidemark_protocol::wire::{self, Request, Requests, reply};
use tidemark_protocol::{
    AnswerRef, Entry, Handle, Incarnation, Offset, OwnerFloor, Parcel, PartitionId, QueryRef,
    ReadHeader, Record, Records, RecordsBuilder, ResultRef, Timestamp,
};
use tidemark_rpc::{Frames, Lane, Peers, Service, Session, exchange, serve};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};

use super::{frame, segment};
use crate::memory_bucket::MemoryBucket;
use crate::mutation::{self, noise};
use crate::{Round, protobuf_mutation};

const TARGET: &str = "target";
const BYSTANDER: &str = "bystander";
const BYSTANDER_ROWS: u8 = 40;
/// Longer than any request may take.
const TIMEOUT: Duration = Duration::from_secs(7200);

struct NodeUnderTest {
    env: Env,
    bucket: MemoryBucket,
    node: Arc<Node>,
    session: Arc<dyn Session>,
    /// The last view that a read pinned.
    view: u64,
}

impl NodeUnderTest {
    /// Half of the bystander's rows are flushed, and half are not.
    async fn start(random: &mut Rng) -> Self {
        let (env, bucket) = (Env::seeded(random.u64(..)), MemoryBucket::default());
        // The node may call itself, and a name would go to the system's resolver.
        let mut config = Config::new("127.0.0.1:1".into());
        (config.cluster.slots, config.cluster.lease) = (4, Duration::from_secs(600));
        (config.flush_bytes, config.tree.block_bytes) = (1000, 128);
        let node = Node::start(
            env.clone(),
            bucket.storage(&env),
            None,
            Arc::new(Frames::default()),
            config,
        );
        let node = Arc::new(node.await.unwrap());
        node.joined().await;
        let node = Self { env, bucket, session: node.session(), node, view: 0 };
        for store in [TARGET, BYSTANDER] {
            node.call(Body::Open(open(store, &Default::default()))).await.unwrap();
        }
        for keys in [0..BYSTANDER_ROWS / 2, BYSTANDER_ROWS / 2..BYSTANDER_ROWS] {
            let (mut builder, flush) = (RecordsBuilder::default(), keys.start == 0);
            for key in keys {
                let (key, timestamp) = (&[key], Timestamp(1));
                builder.push(Record { key, value: Some(key), timestamp }).unwrap();
            }
            let append = append(BYSTANDER, &node.describe(BYSTANDER).await, &builder.finish());
            node.call(Body::Append(wire::Append { flush, ..append })).await.unwrap();
            node.env.sleep(Duration::from_secs(1)).await;
        }
        node
    }

    async fn call(&self, body: Body) -> Result<reply::Body, wire::Refusal> {
        self.env.timeout(TIMEOUT, self.session.clone().answer(body)).await.expect("no answer")
    }

    async fn describe(&self, store: &str) -> wire::Description {
        match self
            .call(Body::Describe(wire::Describe {
                partition: partition(store),
                refresh: false,
                from_memory: true,
            }))
            .await
        {
            Ok(reply::Body::Description(description)) => *description,
            _ => wire::Description::default(),
        }
    }

    /// A request that would succeed.
    async fn sample(&self, random: &mut Rng) -> Request {
        let (state, partition) = (self.describe(TARGET).await, partition(TARGET));
        let wire::Description { epoch, incarnation, applied, durable, .. } = state;
        let body = match random.u32(..64) {
            0..4 => sample_open(random, &state),
            4..32 if !state.exists => sample_open(random, &state),
            4..26 => {
                let mut records = segment::sample(random).bytes().to_vec();
                if random.u32(..4) == 0 {
                    mutation::mutate(random, &mut records);
                }
                let mut append = append(TARGET, &state, &Records::default());
                append.checksum = crc_fast::crc32_iscsi(&records);
                (append.records, append.end, append.flush) =
                    (records.into(), applied.wrapping_add(20), random.bool());
                append.snapshot = if random.u32(..3) == 0 { any_snapshot(random) } else { 0 };
                append.previous_snapshot = state.last_snapshot;
                let part = wire::Part { upload: 1, index: random.u32(..2), last: random.bool() };
                Body::Append(wire::Append { part: random.bool().then_some(part), ..append })
            }
            26..30 => {
                let (floor, wait_ms, flush) = (durable, 1, true);
                let backlog = Some(wire::Backlog { committed: applied, blocked: true });
                Body::Watch(wire::Watch {
                    partition,
                    epoch,
                    applied,
                    floor,
                    wait_ms,
                    flush,
                    backlog,
                    last_snapshot: Some(state.last_snapshot),
                })
            }
            30 => Body::DropStore(wire::DropStore {
                partition,
                incarnation,
                ..wire::DropStore::default()
            }),
            31 => Body::Verify(wire::Verify { partition, cache_only: random.bool() }),
            32 => Body::Describe(wire::Describe { partition, refresh: true, from_memory: false }),
            33 => Body::Locate(wire::Locate { job: "job".into(), task: 1 }),
            34 => Body::Unpin(wire::Unpin { view: self.view }),
            35 => Body::Status(wire::Status {}),
            36 => Body::LimitCompactions(wire::LimitCompactions {
                bytes_per_s: random.choice([1, 1 << 20]),
            }),
            37..39 => {
                let objects = self.bucket.0.lock();
                let manifest_update = random.choice(objects.values()).cloned().unwrap_or_default();
                let last = manifest_update.len().is_multiple_of(2);
                Body::Follow(wire::Follow {
                    partition,
                    heat_report: manifest_update.clone(),
                    manifest_update,
                    is_move_target: random.bool(),
                    last,
                })
            }
            39 => Body::Report(wire::Report { job: "job".into(), partitions: true, history: true }),
            40 => Body::List(wire::List { job: "job".into() }),
            41 => Body::Peek(wire::Peek { partition, snapshots: true }),
            54 => self.sample_filter_request(random, incarnation).await,
            55 => Body::WatchReaders(wire::WatchReaders { partition, epoch, wait_ms: 1 }),
            52..54 => update_snapshots(random),
            42..52 => packed(read(self.store_read(random, &state)), random.bool()),
            _ => read(self.store_read(random, &state)),
        };
        Request { id: 1, cluster: 0, body: Some(body) }
    }

    /// For the list of filters, or for a page of one that is in it.
    async fn sample_filter_request(&self, random: &mut Rng, incarnation: u64) -> Body {
        let (partition, max_bytes) = (partition(TARGET), 1 << random.u32(..20));
        let list =
            wire::ListFilters { partition: partition.clone(), incarnation, at_least: 0, max_bytes };
        let runs = match self.call(Body::ListFilters(list.clone())).await {
            Ok(reply::Body::FilterList(list)) => list.runs,
            _ => Vec::new(),
        };
        match runs.into_iter().flat_map(|run| run.files).next() {
            Some(wire::FilterFile { id: file, size_bytes, .. }) => {
                let start = random.u32(..=2 * size_bytes);
                Body::ReadFilter(wire::ReadFilter {
                    partition,
                    incarnation,
                    file,
                    start,
                    of_prefixes: start % 2 == 1,
                })
            }
            None => Body::ListFilters(list),
        }
    }

    /// The entries of a packed frame that would succeed.
    async fn sample_entries(&self, random: &mut Rng) -> Vec<u8> {
        let (state, handle) = (self.describe(TARGET).await, Handle(random.u16(..4)));
        let stores = vec![self.store_read(random, &state)];
        let (mut entries, mut queries) = (Vec::new(), Vec::new());
        wire::Read { stores, ..Default::default() }.listed().for_each(|it| it.pack(&mut queries));
        let (incarnation, at_least) = (Incarnation(state.incarnation), Offset(state.durable));
        let store = (handle, OwnerFloor { incarnation, at_least, ..Default::default() });
        handle.pack_bind(&PartitionId::new("job", TARGET, 1).unwrap(), &mut entries);
        for id in 0..random.u64(1..4) {
            let (skip_cold, max_dead_rows) = (random.bool(), random.u32(..3));
            let header =
                ReadHeader { id, cluster: 0, skip_cold, max_dead_rows, is_cut_off: id % 2 == 0 };
            header.pack([store].into_iter(), &queries, &mut entries);
        }
        handle.pack_free(&mut entries);
        entries
    }

    fn store_read(&self, random: &mut Rng, state: &wire::Description) -> wire::StoreRead {
        let (start, end) =
            (noise(random, 1).into(), random.bool().then(|| noise(random, 2).into()));
        wire::StoreRead {
            members_id: 0,
            store: TARGET.into(),
            at_least: state.durable,
            incarnation: if random.bool() { state.incarnation } else { 0 },
            keys: vec![noise(random, 1).into(), Bytes::new()],
            ranges: vec![wire::Range {
                start,
                end,
                reverse: random.bool(),
                limit: random.u32(..4),
            }],
            pin: random.bool(),
            more_keys: false,
            patient: false,
            snapshot: if random.u32(..8) == 0 { any_snapshot(random) } else { 0 },
            view: if random.u32(..8) == 0 { self.view } else { 0 },
            stream_time_ms: random.u64(..) >> random.u32(..64),
        }
    }
}

fn partition(store: &str) -> Option<wire::Partition> {
    Some(wire::Partition { job: "job".into(), store: store.into(), task: 1 })
}

/// Few ids, so that requests meet.
fn any_snapshot(random: &mut Rng) -> u64 {
    random.u64(1..40)
}

fn update_snapshots(random: &mut Rng) -> Body {
    Body::UpdateSnapshots(wire::UpdateSnapshots {
        partition: partition(TARGET),
        complete: vec![any_snapshot(random)],
        release: (0..8).map(|_| any_snapshot(random)).collect(),
        flush: random.bool(),
        only_without_log: random.bool(),
        by_operator: false,
    })
}

/// A partition that it makes may have no log.
fn sample_open(random: &mut Rng, state: &wire::Description) -> Body {
    let mut open = open(TARGET, state);
    let settings = open.settings.get_or_insert_default();
    settings.without_log |= !state.exists && random.bool();
    let (empty, last) = (Start::Empty(wire::Done {}), Start::Snapshot(state.last_snapshot));
    open.start = settings.without_log.then(|| if random.bool() { empty } else { last });
    Body::Open(open)
}

fn open(store: &str, state: &wire::Description) -> wire::Open {
    let fresh = wire::Settings { retention_ms: 1000, prefix_bytes: 1, ..Default::default() };
    wire::Open {
        ceiling: None,
        partition: partition(store),
        settings: state.settings.clone().filter(|_| state.exists).or(Some(fresh)),
        changelog_id: if state.exists { state.changelog_id.clone() } else { "log".into() },
        log_end: state.applied,
        proof: Some(wire::open::Proof::AfterEpoch(state.epoch)),
        ..wire::Open::default()
    }
}

fn append(store: &str, state: &wire::Description, records: &Records) -> wire::Append {
    wire::Append {
        partition: partition(store),
        epoch: state.epoch,
        start: state.applied,
        end: state.applied.wrapping_add(records.len() as u64),
        records: records.bytes().clone(),
        checksum: records.checksum(),
        ..Default::default()
    }
}

fn read(store: wire::StoreRead) -> Body {
    Body::Read(wire::Read {
        job: "job".into(),
        task: 1,
        stores: vec![store],
        wait_ms: 1,
        ..Default::default()
    })
}

/// The same read, with packed queries.
fn packed(read: Body, skip_cold: bool) -> Body {
    let (Body::Read(mut read), mut queries) = (read, Vec::new()) else { unreachable!() };
    read.listed().for_each(|query| query.pack(&mut queries));
    for store in &mut read.stores {
        (store.keys, store.ranges, store.pin, store.view) = Default::default();
    }
    Body::Read(wire::Read { queries: queries.into(), skip_cold, ..read })
}

fn read_bystander() -> Body {
    let ranges = vec![wire::Range::default()];
    read(wire::StoreRead { store: BYSTANDER.into(), ranges, ..Default::default() })
}

fn check_bystander(reply: reply::Body) {
    let reply::Body::Answers(answers) = reply else { panic!("not an answer") };
    let rows =
        answers.stores[0].pages[0].rows.iter().map(|row| (row.key.to_vec(), row.value.to_vec()));
    assert!(
        rows.eq((0..BYSTANDER_ROWS).map(|key| (vec![key], vec![key]))),
        "the bystander is harmed"
    );
}

/// A drain is no fault, but it would end the round.
fn drains(bytes: &[u8]) -> bool {
    let is_drain = |request: &Request| matches!(request.body, Some(Body::Drain(_)));
    Requests::unpack(bytes).is_ok_and(|batch| batch.requests.iter().any(is_drain))
}

/// Every request gets one reply. An input counts as accepted if one of them is no refusal.
pub async fn requests(round: &mut Round) {
    let mut node = NodeUnderTest::start(&mut round.random).await;
    while round.wants_input() {
        let random = &mut round.random;
        let good = node.sample(random).await.body.unwrap();
        if let Ok(reply::Body::Answers(answers)) = node.call(good).await {
            node.view = Some(answers.stores[0].view).filter(|&it| it != 0).unwrap_or(node.view);
        }
        let mut bytes =
            Requests { requests: vec![node.sample(random).await], ..Default::default() }
                .encode_to_vec();
        protobuf_mutation::mutate(random, &mut bytes);
        let Some(batch) = Requests::unpack(&bytes[..]).ok().filter(|_| !drains(&bytes)) else {
            continue;
        };
        let (env, asked) = (node.env.clone(), batch.requests.len());
        let replies = exchange(env.clone(), node.session.clone(), stream::iter([batch]).boxed());
        let replies = replies.flat_map(|batch| stream::iter(batch.replies));
        let refusals = replies.map(|reply| matches!(reply.body, Some(reply::Body::Refusal(_))));
        let refusals: Vec<_> = env.timeout(TIMEOUT, refusals.collect()).await.expect("no answer");
        assert_eq!(refusals.len(), asked);
        round.note(refusals.contains(&false));
        env.sleep(Duration::from_millis(round.random.u64(..100))).await;
        check_bystander(node.call(read_bystander()).await.unwrap());
    }
}

/// Every read of a well-formed packed frame gets one answer or refusal, and a client's decoders take
/// any mutation of the answers. An input counts as accepted if it has an answer.
pub async fn packed_reads(round: &mut Round) {
    let node = NodeUnderTest::start(&mut round.random).await;
    while round.wants_input() {
        let (env, random) = (&node.env, &mut round.random);
        _ = node.call(node.sample(random).await.body.unwrap()).await;
        let mut entries = node.sample_entries(random).await;
        mutation::mutate(random, &mut entries);
        if Entry::check_all(&entries).is_err() {
            continue;
        }
        let asked = Entry::all(&entries).filter(|entry| matches!(entry, Entry::Read(_))).count();
        let message = Requests { packed: entries.into(), ..Default::default() };
        let replies = exchange(env.clone(), node.session.clone(), stream::iter([message]).boxed());
        let replies: Vec<_> = env.timeout(TIMEOUT, replies.collect()).await.expect("no answer");
        let mut answers: Vec<u8> = replies.iter().flat_map(|it| it.packed.clone()).collect();
        let refused: usize = replies.iter().map(|it| it.replies.len()).sum();
        assert_eq!(AnswerRef::all(&answers).count() + refused, asked);
        mutation::mutate(random, &mut answers);
        for AnswerRef { mut results, .. } in AnswerRef::all(&answers) {
            let results = std::iter::from_fn(|| ResultRef::take(&mut results));
            results.for_each(|result| _ = result.fits(QueryRef::Get(0, &[])));
        }
        round.note(refused < asked);
        check_bystander(node.call(read_bystander()).await.unwrap());
    }
}

/// HTTP/2 and gRPC.
pub async fn grpc_socket(round: &mut Round) {
    socket(round, mutated_connection, holds_data).await;
}

/// Plain frames.
pub async fn frame_socket(round: &mut Round) {
    socket(round, mutated_frames, |answer| frame::split(answer).0.iter().any(|it| it.0 == 0)).await;
}

/// Sockets do not replay exactly. An input counts as accepted if the node sent a reply to it.
async fn socket(
    round: &mut Round,
    mutated: fn(&mut Rng, Vec<u8>) -> Vec<u8>,
    holds_reply: fn(&[u8]) -> bool,
) {
    let node = NodeUnderTest::start(&mut round.random).await;
    tokio::time::resume();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (env, address) = (node.env.clone(), listener.local_addr().unwrap());
    let _server = env.spawn(serve(env.clone(), node.node.clone(), listener).map(drop));
    while round.wants_input() {
        let message =
            Requests { requests: vec![node.sample(&mut round.random).await], ..Default::default() };
        let bytes = mutated(&mut round.random, message.encode_to_vec());
        let mut stream = TcpStream::connect(address).await.unwrap();
        // A reset leaves no port waiting, of which there would be too few.
        stream.set_zero_linger().unwrap();
        let _ = stream.write_all(&bytes).await;
        for _ in 0..16 {
            tokio::task::yield_now().await;
        }
        let mut answer = Vec::with_capacity(4096);
        let _ = stream.try_read_buf(&mut answer);
        round.note(holds_reply(&answer));
    }
    // A mutated frame may have turned into a drain, which is no fault.
    let status = node.call(Body::Status(wire::Status {})).await;
    if !matches!(status, Ok(reply::Body::Status(status)) if status.draining) {
        let (peers, address) = (Peers::new(env, Arc::new(Frames::default())), address.to_string());
        check_bystander(
            peers.call(&address, Lane::Quick, read_bystander(), TIMEOUT).await.unwrap(),
        );
    }
}

/// A hello and one message, with one of their layers mutated.
fn mutated_frames(random: &mut Rng, mut message: Vec<u8>) -> Vec<u8> {
    let layer = random.u32(..10);
    if layer < 2 {
        protobuf_mutation::mutate(random, &mut message);
        message.truncate(if drains(&message) { 0 } else { usize::MAX });
    }
    let mut frames = vec![frame::encode(1, b"Bearer token"), frame::encode(0, &message)];
    match layer {
        2..6 => mutation::mutate(random, &mut frames[layer as usize % 2]),
        6..8 => {
            frames.insert(random.usize(..=2), frame::encode(random.u8(..6), &noise(random, 12)))
        }
        _ => {}
    }
    let mut bytes = [&b"tidemark/1\r\n"[..], &frames.concat()].concat();
    if layer >= 8 {
        mutation::mutate(random, &mut bytes);
    }
    bytes
}

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;

/// One call over HTTP/2, with one of its layers mutated.
fn mutated_connection(random: &mut Rng, mut message: Vec<u8>) -> Vec<u8> {
    const END_HEADERS: u8 = 4;
    let mut headers = Vec::new();
    for (name, value) in [
        (":method", "POST"),
        (":scheme", "http"),
        (":path", "/tidemark.v1.Tidemark/Exchange"),
        ("content-type", "application/grpc"),
        ("grpc-timeout", "10S"),
    ] {
        let texts = [name, value].map(|text| [&[text.len() as u8], text.as_bytes()].concat());
        headers.extend([&[0][..], &texts[0], &texts[1]].concat());
    }
    let layer = random.u32(..10);
    if layer < 2 {
        protobuf_mutation::mutate(random, &mut message);
        message.truncate(if drains(&message) { 0 } else { usize::MAX });
    }
    let mut data = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
    match layer {
        2..4 => mutation::mutate(random, &mut data),
        4..6 => mutation::mutate(random, &mut headers),
        _ => {}
    }
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let mut frames =
        vec![(SETTINGS, 0, 0, vec![]), (HEADERS, END_HEADERS, 1, headers), (DATA, 0, 1, data)];
    if layer == 6 {
        let stray = (random.u8(..10), random.u8(..), random.u32(..4), noise(random, 12));
        frames.insert(random.usize(..=3), stray);
    }
    for (kind, flags, stream, payload) in frames {
        bytes.put_uint(payload.len() as u64, 3);
        bytes.extend([kind, flags]);
        bytes.put_u32(stream);
        bytes.extend(payload);
    }
    match layer {
        7..9 => mutation::mutate(random, &mut bytes),
        9 => bytes = noise(random, 200),
        _ => {}
    }
    bytes
}

fn holds_data(mut frames: &[u8]) -> bool {
    while let [high, middle, low, kind, ..] = *frames {
        if kind == DATA {
            return true;
        }
        frames =
            frames.get(9 + u32::from_be_bytes([0, high, middle, low]) as usize..).unwrap_or(&[]);
    }
    false
}
