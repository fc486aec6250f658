//! Callers that are slow, greedy or malicious. In each test an honest job is served meanwhile.

use std::iter::repeat_n;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tidemark_access::{Alpn, Credentials, Dialer};
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{MAX_MESSAGE_BYTES, Reason};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::Code;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use crate::raw_frames::{self, CLOSE, HEARTBEAT, HELLO, MESSAGE, PACKED, PREFACE, frame};
use crate::raw_grpc::{Call, Connection, framed, header};
use crate::raw_stream::Stream;
use crate::{STORE, TIMEOUT, Transport, World, eventually, on_each_transport, read, write};

/// Each half of what callers may have of the node's memory.
const HALF_BYTES: u64 = 64 << 20;
const VALUE_BYTES: usize = 1 << 20;

/// One node, with the jobs `hostile` and `honest`.
struct Attack {
    world: World,
    transport: Transport,
    hostile: Credentials,
    honest: Credentials,
}

impl Attack {
    async fn start(transport: Transport, node_args: &str) -> Self {
        let world = World::start(1, &format!("--memory 512MiB {node_args}")).await;
        let hostile = world.make_token("hostile", "hostile", "write").await;
        let honest = world.token("honest", "honest", "write").await;
        Self { world, transport, hostile, honest }
    }

    async fn stream(&self) -> Stream {
        Stream::open(self.transport, &self.world.address(), &self.hostile).await
    }

    async fn expect_honest_job_served(&self) {
        self.world.expect_served(&self.honest, "honest").await;
    }

    async fn until(&self, metric: &str, holds: impl Fn(u64) -> bool) {
        eventually(metric, async || holds(self.world.metric(metric).await)).await;
    }

    /// Gives a stream whose waiting reads fill the quota of the job `hostile`. It takes the refusals:
    /// about 800 fill the window of HTTP/2, and then the node starts no further request.
    /// It asks for no status meanwhile. That waits in the same pool, and would leave room when it ends.
    async fn overfill_quota(&self, credentials: &Credentials) -> Stream {
        let mut flood = Stream::open(self.transport, &self.world.address(), credentials).await;
        let last = request::Body::Unpin(Default::default());
        flood.send_all(repeat_n(get("key", u64::MAX), 16_000).chain([last]));
        let mut replies = Vec::<wire::Reply>::new();
        while replies.last().is_none_or(|it| it.id <= 16_000) {
            replies.extend(flood.next().await.unwrap().replies);
        }
        assert!(replies.len() > 1001 && replies.iter().all(is_busy), "{:?}", replies[0]);
        flood
    }

    /// The node has let go of all but what this very question needs.
    async fn until_all_is_freed(&self) {
        self.until("connection_buffer_bytes", |bytes| bytes < 1 << 20).await;
        self.until("waiting_request_bytes", |bytes| bytes == 0).await;
    }
}

async fn closed(mut socket: impl AsyncRead + Unpin) {
    let ended = tokio::time::timeout(TIMEOUT, socket.read_to_end(&mut Vec::new())).await.is_ok();
    assert!(ended, "the node kept the connection");
}

/// Reads this many replies, and counts those that say the node is busy.
async fn count_busy(call: &mut Stream, mut count: usize) -> usize {
    let mut busy = 0;
    while count > 0 {
        for reply in call.next().await.unwrap().replies {
            (count, busy) = (count - 1, busy + usize::from(is_busy(&reply)));
        }
    }
    busy
}

fn is_busy(reply: &wire::Reply) -> bool {
    matches!(&reply.body, Some(reply::Body::Refusal(it)) if it.reason() == Reason::Busy)
}

fn get(key: &'static str, at_least: u64) -> request::Body {
    let store = wire::StoreRead { keys: vec![key.into()], at_least, ..Default::default() };
    read("hostile", store, 60_000)
}

#[tokio::test]
async fn connections_that_never_show_a_token_are_few_and_do_not_last() {
    let attack = Attack::start(Transport::Frames, "--max-connections 64").await;
    let (address, anonymous) = (attack.world.address(), attack.world.showing(None));
    let mut task = attack.world.open(&attack.honest, "honest").await;
    let mut sockets = Vec::<tidemark_access::Socket>::new();
    for _ in 0..50 {
        // One is silent, one stops within its handshake, and one after it.
        sockets.push(Box::new(TcpStream::connect(&address).await.unwrap()));
        sockets.push(Box::new(TcpStream::connect(&address).await.unwrap()));
        sockets.last_mut().unwrap().write_all(&[0x16, 3, 1, 2, 0, 1]).await.unwrap();
        sockets.push(Dialer::new(anonymous.clone()).dial(&address, Alpn::Http2).await.unwrap().0);
        // Two more speak frames, and stop within the preface and within the hello.
        for start in [&PREFACE[..4], &[PREFACE, &[HELLO, 0, 0, 0, 80, b'B']].concat()] {
            let (socket, _) =
                Dialer::new(anonymous.clone()).dial(&address, Alpn::None).await.unwrap();
            let socket = sockets.push_mut(socket);
            socket.write_all(start).await.unwrap();
            socket.flush().await.unwrap();
        }
    }
    assert!(attack.world.metric("unauthenticated_connections").await <= 16);
    write(&mut task, b"key", b"value").await;
    attack.expect_honest_job_served().await;

    let watcher = Connection::open(&address, &anonymous).await;
    let mut watches = Vec::new();
    for _ in 0..20 {
        let watch = watches.push_mut(watcher.start("/grpc.health.v1.Health/Watch").await);
        watch.sending.send_data(framed(&HealthCheckRequest::default()), true).unwrap();
    }
    let answers = join_all(watches.iter_mut().map(Call::next::<HealthCheckResponse>)).await;
    assert_eq!(answers.iter().filter(|answer| answer.is_ok()).count(), 4);
    join_all(sockets.into_iter().map(closed)).await;
    tokio::time::timeout(TIMEOUT, watcher.ended).await.expect("the node kept the connection");
    assert_eq!(attack.world.metric("unauthenticated_connections").await, 0);
}

async fn a_token_that_has_taken_every_connection_gives_way_to_another(transport: Transport) {
    let attack = Attack::start(transport, "--max-connections 32").await;
    attack.until("open_connections", |open| open == 1).await;
    let (mut streams, mut refused) = (Vec::new(), 0);
    for _ in 0..100 {
        let call = streams.push_mut(attack.stream().await);
        refused += usize::from(call.admitted().await.err() == Some(Code::ResourceExhausted));
    }
    assert!(refused >= 100 - 32, "{refused}");
    attack.expect_honest_job_served().await;
    let metrics = attack.world.metrics().await;
    assert!(metrics["open_connections"] <= 32 && metrics["evicted_connections"] > 0);
}

async fn huge_messages_are_refused_and_unfinished_ones_cost_their_sender_its_connections(
    transport: Transport,
) {
    let attack = Attack::start(transport, "").await;
    for len in [MAX_MESSAGE_BYTES as u32 + 1, u32::MAX] {
        let mut call = attack.stream().await;
        call.send(header(len));
        assert_eq!(call.next().await, Err(Code::OutOfRange));
    }
    let mut task = attack.world.open(&attack.honest, "honest").await;
    let (mut streams, most) = (Vec::new(), Bytes::from(vec![0; 15 << 20]));
    for _ in 0..20 {
        let call = streams.push_mut(attack.stream().await);
        call.send(header(most.len() as u32 + 1));
        call.send(most.clone());
    }
    // Four of them fit.
    attack.until("evicted_connections", |count| count >= 16).await;
    write(&mut task, b"key", &[1; VALUE_BYTES]).await;
    assert!(attack.world.metric("connection_buffer_bytes").await <= HALF_BYTES);
    assert!(attack.world.metric("evicted_connections").await <= 17);
    drop((streams, task));
    attack.until_all_is_freed().await;
}

async fn replies_that_are_never_read_do_not_pile_up(transport: Transport) {
    let attack = Attack::start(transport, "").await;
    let mut task = attack.world.open(&attack.hostile, "hostile").await;
    write(&mut task, b"big", &[1; VALUE_BYTES]).await;
    let (next, before) = (task.offsets(STORE).committed.0 + 1, attack.world.metrics().await);
    // These wait for an offset, and are then all answered at once: 2 GB of replies.
    let mut call = attack.stream().await;
    call.send_all(repeat_n(get("big", next), 2000));
    attack.until("reads", |reads| reads == before["reads"] + 2000).await;
    // These would be answered at once: 100 GB.
    let mut streams = Vec::new();
    for _ in 0..10 {
        let call = streams.push_mut(attack.stream().await);
        call.send_all(repeat_n(get("big", 0), 10_000));
    }
    attack.until("reads", |reads| reads >= before["reads"] + 2010).await;
    task.put(STORE, b"small", b"value", Default::default()).unwrap();
    task.commit(0).await.unwrap();
    attack.until("rejected_requests.request_memory", |count| count >= 1900).await;

    attack.expect_honest_job_served().await;
    let after = attack.world.metrics().await;
    assert!(after["waiting_request_bytes"] <= HALF_BYTES, "{after:?}");
    assert!(after["reads"] < before["reads"] + 2100, "{after:?}");
    let grown_bytes = after.get("rss_bytes").map(|now| now.saturating_sub(before["rss_bytes"]));
    assert!(grown_bytes < Some(500 << 20), "{grown_bytes:?}");
    drop((streams, task));
    assert!((1900..2000).contains(&count_busy(&mut call, 2000).await));
}

async fn small_messages_of_many_requests_count_for_what_they_take_in_memory(transport: Transport) {
    let attack = Attack::start(transport, "").await;
    // Each is 130 kB on the wire and 10 MB decoded, and stays, since its replies are not read.
    let mut streams = Vec::new();
    for _ in 0..20 {
        let call = streams.push_mut(attack.stream().await);
        call.send_all(repeat_n(request::Body::Follow(Default::default()), 25_000));
    }
    attack.until("evicted_connections", |count| count >= 14).await;
    attack.expect_honest_job_served().await;
    drop(streams);
    attack.until_all_is_freed().await;
}

async fn reads_that_wait_are_bounded_however_often_their_caller_comes_back(transport: Transport) {
    let attack = Attack::start(transport, "").await;
    let mut task = attack.world.open(&attack.hostile, "hostile").await;
    let next = task.offsets(STORE).committed.0 + 1;
    for _ in 0..4 {
        let mut call = attack.stream().await;
        // The last is answered at once, after the node has taken in the others.
        let last = request::Body::Unpin(Default::default());
        call.send_all(repeat_n(get("key", next), 10_000).chain([last]));
        while call.next().await.unwrap().replies.iter().all(|it| it.id <= 10_000) {}
    }
    let metrics = attack.world.metrics().await;
    assert!(metrics["waiting_request_bytes"] <= HALF_BYTES, "{metrics:?}");
    assert!(metrics["rejected_requests.request_memory"] > 20_000, "{metrics:?}");
    attack.expect_honest_job_served().await;

    // The job's own token is locked out by now, and another ends the wait.
    task.put(STORE, b"key", b"value", Default::default()).unwrap();
    task.commit(0).await.unwrap();
    drop(task);
    attack.world.expect_served(&attack.world.admin(), "hostile").await;
    attack.until_all_is_freed().await;
    attack.world.expect_served(&attack.hostile, "hostile").await;
}

async fn a_token_that_is_over_its_quota_still_gets_the_nodes_status(transport: Transport) {
    let attack = Attack::start(transport, "").await;
    let admin = attack.world.admin();
    let mut task = attack.world.open(&admin, "hostile").await;
    write(&mut task, b"key", b"value").await;
    let _flood = attack.overfill_quota(&admin).await;
    // A stream has the quota of the job that it has named last.
    let mut other = Stream::open(transport, &attack.world.address(), &admin).await;
    other.send_all([get("key", 0), request::Body::Status(Default::default())]);
    assert_eq!(count_busy(&mut other, 2).await, 1);
    assert!(attack.world.metric("rejected_requests.request_memory").await > 1000);
}

async fn jobs_that_share_a_token_do_not_fill_each_others_quota(transport: Transport) {
    let attack = Attack::start(transport, "").await;
    let admin = attack.world.admin();
    let _tasks =
        tokio::join!(attack.world.open(&admin, "hostile"), attack.world.open(&admin, "honest"));
    let _flood = attack.overfill_quota(&admin).await;
    let mut call = Stream::open(transport, &attack.world.address(), &admin).await;
    let store = wire::StoreRead { keys: vec!["key".into()], ..Default::default() };
    call.send_all(repeat_n(read("honest", store, 0), 10));
    assert_eq!(count_busy(&mut call, 10).await, 0);
    assert!(attack.world.metric("rejected_requests.request_memory").await > 1000);
}

async fn open_scans_are_bounded_for_each_stream_and_leave_room_for_other_jobs(
    transport: Transport,
) {
    let attack = Attack::start(transport, "").await;
    // With this many ranges the pages are small, so each read leaves something out.
    let empty = wire::Range { end: Some(Bytes::new()), ..Default::default() };
    let ranges: Vec<_> = repeat_n(empty, 31).chain([wire::Range::default()]).collect();
    let store = wire::StoreRead { ranges, pin: true, ..Default::default() };
    let mut tasks = Vec::new();
    for job in ["hostile", "honest"] {
        let task = tasks.push_mut(attack.world.open(&attack.world.admin(), job).await);
        write(task, b"a", &[1; 33 << 10]).await;
        write(task, b"b", b"value").await;
    }
    let (mut streams, mut pinned) = (Vec::new(), Vec::new());
    for _ in 0..5 {
        let call = streams.push_mut(attack.stream().await);
        call.send_all(repeat_n(read("hostile", store.clone(), 0), 300));
        pinned.push(300 - count_busy(call, 300).await);
    }
    assert_eq!(pinned, [256, 256, 256, 0, 0]);
    assert_eq!(attack.world.metric("pinned_views").await, 768);

    let mut call = Stream::open(transport, &attack.world.address(), &attack.honest).await;
    call.send_all(repeat_n(read("honest", store, 0), 100));
    assert_eq!(count_busy(&mut call, 100).await, 0);
    drop((streams, call));
    attack.until("pinned_views", |count| count == 0).await;
}

async fn asking_about_countless_names_does_not_fill_a_node(transport: Transport) {
    let attack = Attack::start(transport, "").await;
    let mut call = attack.stream().await;
    // These are turned down as soon as the name is noted. Asking again keeps it from being forgotten.
    let ask = |task| {
        let store = wire::StoreRead { store: "rows".into(), view: 1, ..Default::default() };
        let read =
            wire::Read { job: "hostile".into(), task, stores: vec![store], ..Default::default() };
        request::Body::Read(read)
    };
    eventually("names are refused", async || {
        call.send_all((0..40_000).map(ask));
        count_busy(&mut call, 40_000).await > 0
    })
    .await;
    assert!(attack.world.metric("loaded_partitions").await <= 16_384);
    attack.expect_honest_job_served().await;
    attack.until("loaded_partitions", |count| count <= 1).await;
}

async fn a_malformed_message_ends_its_stream_after_the_replies_to_those_before(
    transport: Transport,
) {
    let attack = Attack::start(transport, "").await;
    let mut call = attack.stream().await;
    call.send_all([request::Body::Unpin(Default::default())]);
    call.send(frame(MESSAGE, &[0xff; 3]));
    assert_eq!(call.next().await.unwrap().replies.len(), 1);
    assert_eq!(call.next().await, Err(Code::InvalidArgument));
    attack.expect_honest_job_served().await;
}

#[tokio::test]
async fn frames_out_of_place_end_their_connection() {
    let attack = Attack::start(Transport::Frames, "").await;
    let (address, token) =
        (attack.world.address(), attack.hostile.current_token().unwrap().unwrap());
    let bearer = format!("Bearer {}", token.reveal());
    let hello = frame(HELLO, bearer.as_bytes());
    let padded = frame(HELLO, format!("{bearer:1025}").as_bytes());
    for start in [
        [PREFACE, &frame(MESSAGE, bearer.as_bytes()), &hello].concat(),
        [PREFACE, &frame(HEARTBEAT, &[]), &hello].concat(),
        [PREFACE, &padded].concat(),
        [b"tidemark/2\r\n", &hello[..]].concat(),
    ] {
        let mut connection = raw_frames::Connection::dial(&address, &attack.hostile).await;
        connection.send(start.into());
        assert_eq!(connection.admitted().await, Err(Code::Unavailable));
    }
    for later in [hello, frame(CLOSE, &[0]), frame(PACKED, &[9]), frame(5, &[])] {
        let mut call = attack.stream().await;
        call.send(later);
        assert_eq!(call.next().await, Err(Code::InvalidArgument));
    }
    attack.expect_honest_job_served().await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn frames_that_wait_in_the_kernel_count_as_buffers() {
    let attack = Attack::start(Transport::Frames, "").await;
    let mut task = attack.world.open(&attack.hostile, "hostile").await;
    write(&mut task, b"big", &[1; VALUE_BYTES]).await;
    // Replies that are not read stop the node from reading.
    let (mut call, reads) = (attack.stream().await, attack.world.metric("reads").await);
    call.send_all(repeat_n(get("big", 0), 100));
    attack.until("reads", |now| now > reads).await;
    // Long enough for the write buffer to have its last size.
    tokio::time::sleep(Duration::from_secs(5)).await;
    let before = attack.world.metric("connection_buffer_bytes").await;
    call.send(frame(HEARTBEAT, &[0; 1 << 20]));
    attack.until("connection_buffer_bytes", |bytes| bytes > before + (32 << 10)).await;
}

on_each_transport! {
    a_token_that_has_taken_every_connection_gives_way_to_another,
    huge_messages_are_refused_and_unfinished_ones_cost_their_sender_its_connections,
    replies_that_are_never_read_do_not_pile_up,
    small_messages_of_many_requests_count_for_what_they_take_in_memory,
    reads_that_wait_are_bounded_however_often_their_caller_comes_back,
    a_token_that_is_over_its_quota_still_gets_the_nodes_status,
    jobs_that_share_a_token_do_not_fill_each_others_quota,
    open_scans_are_bounded_for_each_stream_and_leave_room_for_other_jobs,
    asking_about_countless_names_does_not_fill_a_node,
    a_malformed_message_ends_its_stream_after_the_replies_to_those_before,
}
