//! What connections and their replies cost the smallest node, whose resident size the kernel watches.
//! HTTP/2 is spoken by hand here, to make its library keep as much as it can.

use std::iter::repeat_n;

use futures::future::join_all;
use tidemark_access::{Alpn, Credentials, Dialer, Socket};
use tidemark_protocol::wire::{self, request};
use tidemark_rpc::Lane;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::raw_grpc::{CALL, Connection, EXCHANGE, framed, framed_requests, header};
use crate::raw_stream::Stream;
use crate::{TIMEOUT, Transport, World, eventually, on_each_transport, peers, read, write};

const MEMORY_BYTES: u64 = 128 << 20;
/// What an attack sends in all.
const SENT_BYTES: usize = 200 << 20;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const UNKNOWN: u8 = 0xee;
const ACK: u8 = 1;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
/// HPACK's update of its table's size to zero.
const EMPTY_TABLE: u8 = 0x20;

/// A connection of HTTP/2 whose calls have no window for their replies. It has not acknowledged the
/// node's settings.
struct Http2 {
    socket: Socket,
    authorization: Option<String>,
    /// The largest that the node takes.
    frame_bytes: usize,
}

impl Http2 {
    async fn open(address: &str, credentials: &Credentials) -> Self {
        const MAX_FRAME_SIZE: [u8; 2] = [0, 5];
        let (mut socket, token) =
            Dialer::new(credentials.clone()).dial(address, Alpn::Http2).await.unwrap();
        let no_window = frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]);
        let start = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &no_window[..]].concat();
        socket.write_all(&start).await.unwrap();
        socket.flush().await.unwrap();
        let authorization = token.map(|token| format!("Bearer {}", token.reveal()));
        let mut connection = Self { socket, authorization, frame_bytes: 0 };
        let settings = connection.receive(SETTINGS).await;
        let size = settings.chunks(6).find_map(|it| it.strip_prefix(&MAX_FRAME_SIZE)).unwrap();
        connection.frame_bytes = u32::from_be_bytes(size.try_into().unwrap()) as usize;
        connection
    }

    /// The payload of the next frame of this kind.
    async fn receive(&mut self, kind: u8) -> Vec<u8> {
        loop {
            let mut header = [0; 9];
            self.socket.read_exact(&mut header).await.unwrap();
            let mut payload =
                vec![0; u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize];
            self.socket.read_exact(&mut payload).await.unwrap();
            if header[3] == kind {
                return payload;
            }
        }
    }

    /// Whether the connection is still open.
    async fn send(&mut self, bytes: &[u8]) -> bool {
        self.socket.write_all(bytes).await.is_ok() && self.socket.flush().await.is_ok()
    }

    /// As literals, which no table keeps.
    fn headers(&self, method: &str, path: &str) -> Vec<u8> {
        let fields = [(":method", method), (":scheme", "https"), (":path", path)].into_iter();
        let token = self.authorization.iter().map(|it| ("authorization", it.as_str()));
        fields.chain(token).flat_map(|(name, value)| literal(name, value)).collect()
    }
}

fn literal(name: &str, value: &str) -> Vec<u8> {
    [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let len = (payload.len() as u32).to_be_bytes();
    [&len[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

async fn smallest_node() -> World {
    World::start(1, &format!("--memory {MEMORY_BYTES} --max-connections 100000")).await
}

/// Counting must do it, without the backstop.
async fn expect_within_memory(world: &World, what: &str) {
    let check = || {
        let peak_bytes = world.cluster.nodes[0].usage().peak_rss_bytes;
        assert!(peak_bytes <= MEMORY_BYTES, "{what} took the node to {} MiB", peak_bytes >> 20);
        peak_bytes
    };
    check();
    world.expect_served(&world.admin(), "honest").await;
    println!("after {what}: {} MiB", check() >> 20);
    assert_eq!(world.metrics().await.get("shed_callers").unwrap_or(&0), &0, "after {what}");
}

/// Each call's headers fill a frame with updates of the size of HPACK's table, and add a tiny path to it.
async fn fill_header_tables(address: &str, credentials: &Credentials) -> Vec<Http2> {
    let (mut connections, mut sent_bytes) = (Vec::new(), 0);
    while sent_bytes < SENT_BYTES && connections.len() < 60 {
        let connection = connections.push_mut(Http2::open(address, credentials).await);
        let login = frame(HEADERS, END_HEADERS | END_STREAM, 1, &connection.headers("GET", "/x"));
        connection.send(&login).await;
        connection.receive(HEADERS).await;
        sent_bytes += 100 * connection.frame_bytes;
    }
    let fill = async |connection: &mut Http2| {
        let updates = b"\x3f\xe1\x9f\x80\x00".repeat(connection.frame_bytes / 5 - 9);
        let block = [&updates[..], b"\x83\x87\x44\x02/x"].concat();
        for stream in (3..200).step_by(2) {
            connection.send(&frame(HEADERS, END_HEADERS | END_STREAM, stream, &block)).await;
        }
    };
    join_all(connections.iter_mut().map(fill)).await;
    connections
}

#[tokio::test]
async fn tables_of_headers_keep_a_node_within_its_memory_on_both_ports_with_a_token_or_none() {
    let world = smallest_node().await;
    let page = world.cluster.pages().await.unwrap().remove(0);
    let http = page.trim_start_matches("https://").trim_end_matches('/');
    let token = world.token("hostile", "hostile", "monitor").await;
    for (who, credentials) in [("no token", world.showing(None)), ("a token", token)] {
        for (port, address) in [("gRPC", &world.address()[..]), ("HTTP", http)] {
            let _connections = fill_header_tables(address, &credentials).await;
            expect_within_memory(&world, &format!("headers for {port} with {who}")).await;
        }
    }
}

#[tokio::test]
async fn a_connection_that_sends_much_and_shows_no_token_is_closed() {
    let world = smallest_node().await;
    let mut connection = Http2::open(&world.address(), &world.showing(None)).await;
    let (junk, mut sent_bytes) = (frame(UNKNOWN, 0, 0, &[0; 16_000]), 0);
    while connection.send(&junk).await {
        sent_bytes += junk.len();
        // The kernels' buffers take some.
        assert!(sent_bytes < 64 << 20, "the node goes on reading");
    }
}

#[tokio::test]
async fn health_watches_with_many_headers_keep_a_node_within_its_memory() {
    let (world, mut connections) = (smallest_node().await, Vec::new());
    for _ in 0..800 {
        let connection = Http2::open(&world.address(), &world.showing(None)).await;
        let connection = connections.push_mut(connection);
        let mut headers = connection.headers("POST", "/grpc.health.v1.Health/Watch");
        headers.extend((0..220).flat_map(|number| literal(&format!("{number:x}"), "")));
        let watch =
            |id| [frame(HEADERS, END_HEADERS, id, &headers), frame(DATA, END_STREAM, id, &[0; 5])];
        connection.send(&[1, 3, 5, 7].map(watch).as_flattened().concat()).await;
        connection.receive(HEADERS).await;
    }
    expect_within_memory(&world, "health watches").await;
}

/// The node stops taking a call's data once a reply has to wait.
#[tokio::test]
async fn small_frames_that_wait_between_large_ones_keep_a_node_within_its_memory() {
    let world = smallest_node().await;
    let token = world.token("hostile", "hostile", "monitor").await;
    let message = framed_requests(repeat_n(request::Body::Unpin(Default::default()), 30));
    let pair = [frame(DATA, 0, 1, &message), frame(UNKNOWN, 0, 0, &[0; 8000])].concat();
    let attack = async |_| {
        let mut connection = Http2::open(&world.address(), &token).await;
        let call = frame(HEADERS, END_HEADERS, 1, &connection.headers("POST", EXCHANGE));
        connection.send(&[frame(SETTINGS, ACK, 0, &[]), call].concat()).await;
        connection.receive(HEADERS).await;
        for _ in 0..SENT_BYTES / 4 / pair.len() {
            connection.send(&pair).await;
        }
        connection
    };
    let _connections = join_all((0..4).map(attack)).await;
    expect_within_memory(&world, "small frames").await;
}

#[tokio::test]
async fn unread_replies_of_single_calls_keep_a_node_within_its_memory() {
    let world = smallest_node().await;
    let token = world.token("hostile", "hostile", "write").await;
    write(&mut world.open(&token, "hostile").await, b"big", &[1; 3 << 20]).await;
    let get =
        read("hostile", wire::StoreRead { keys: vec!["big".into()], ..Default::default() }, 0);
    let request = framed(&wire::Request { id: 1, cluster: 0, body: Some(get) });
    let (mut connections, mut calls) = (Vec::new(), Vec::new());
    for _ in 0..80 {
        let connection = connections.push_mut(Connection::open(&world.address(), &token).await);
        let call = calls.push_mut(connection.start(CALL).await);
        let _ = call.sending.send_data(request.clone(), true);
        let _ = call.admitted().await;
    }
    expect_within_memory(&world, "unread replies").await;
}

/// Each reply is the whole schema.
#[tokio::test]
async fn unread_replies_of_reflection_keep_a_node_within_its_memory() {
    const REFLECTION: &str = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
    let world = smallest_node().await;
    let token = world.token("hostile", "hostile", "monitor").await;
    let file_with_symbol = [&[0x22, 20], &b"tidemark.v1.Tidemark"[..]].concat();
    let asks = [&header(22)[..], &file_with_symbol].concat().repeat(10);
    let mut connections = Vec::new();
    for _ in 0..20 {
        connections.push(Http2::open(&world.address(), &token).await);
    }
    let attack = async |connection: &mut Http2| {
        let headers = connection.headers("POST", REFLECTION);
        let call = |id| [frame(HEADERS, END_HEADERS, id, &headers), frame(DATA, 0, id, &asks)];
        let first = [&[EMPTY_TABLE], &headers[..]].concat();
        let start = [frame(SETTINGS, ACK, 0, &[]), frame(HEADERS, END_HEADERS, 1, &first)];
        let calls = Vec::from_iter(start.into_iter().chain((3..250).step_by(2).flat_map(call)));
        connection.send(&calls.concat()).await;
    };
    join_all(connections.iter_mut().map(attack)).await;
    let are_evicted = async || world.metric("evicted_connections").await >= 10;
    eventually("the calls have come", are_evicted).await;
    expect_within_memory(&world, "reflection").await;
}

/// The first of the small messages shares a DATA frame with the end of the large one.
#[tokio::test]
async fn calls_that_once_had_a_large_message_keep_a_node_within_its_memory() {
    let world = smallest_node().await;
    let token = world.token("hostile", "hostile", "monitor").await;
    let append = wire::Append { records: vec![0; 4 << 20].into(), ..Default::default() };
    let (large, small) = (request::Body::Append(append), request::Body::Unpin(Default::default()));
    let both = [framed_requests([large]), framed_requests([small.clone()])].concat();
    let (connection, mut calls) = (Connection::open(&world.address(), &token).await, Vec::new());
    for _ in 0..SENT_BYTES / both.len() {
        let call = calls.push_mut(connection.start(EXCHANGE).await);
        call.send(both.clone().into());
        let mut replies = 0;
        while replies < 3 {
            replies += call.next::<wire::Replies>().await.expect("it was closed").replies.len();
            if replies == 2 {
                call.send_all([small.clone()]);
            }
        }
    }
    expect_within_memory(&world, "large messages").await;
}

async fn unread_reports_keep_a_node_within_its_memory(transport: Transport) {
    let world = smallest_node().await;
    let (admin, address) = (peers(&world.admin()), world.address());
    for task in 0..300 {
        let open = request::Body::Open(wire::Open {
            partition: Some(wire::Partition { job: "hostile".into(), store: "rows".into(), task }),
            proof: Some(wire::open::Proof::LogEpoch(1)),
            ..Default::default()
        });
        let is_open =
            async || admin.call(&address, Lane::Bulk, open.clone(), TIMEOUT).await.is_ok();
        eventually("a partition is open", is_open).await;
    }
    let token = world.token("hostile", "hostile", "monitor").await;
    let report = wire::Report { job: "hostile".into(), partitions: true, history: true };
    let (report, mut streams) = (request::Body::Report(report), Vec::new());
    // On a busy core the first reports may be ready at once. Their replies then stop the stream before
    // any request waits, so it takes another stream.
    let have_come = async || {
        let stream = streams.push_mut(Stream::open(transport, &address, &token).await);
        stream.send_all(repeat_n(report.clone(), 2000));
        world.metric("waiting_request_bytes").await > 1 << 20
    };
    eventually("the requests have come", have_come).await;
    // Reports are made in turn.
    admin.call(&address, Lane::Quick, report, TIMEOUT).await.unwrap();
    expect_within_memory(&world, "unread reports").await;
}

on_each_transport! {
    unread_reports_keep_a_node_within_its_memory,
}

/// A default node has four times the memory for buffers, and so room for over 4,096.
#[tokio::test]
async fn the_smallest_node_keeps_many_idle_connections() {
    let (world, mut streams) = (smallest_node().await, Vec::new());
    for _ in 0..800 {
        let stream = Stream::open(Transport::Frames, &world.address(), &world.admin()).await;
        let stream = streams.push_mut(stream);
        // Its reply makes the write buffer grow.
        stream.send_all(repeat_n(request::Body::Locate(Default::default()), 300));
        stream.next().await.unwrap();
    }
    let metrics = world.metrics().await;
    assert!(
        metrics["open_connections"] >= 800 && metrics["evicted_connections"] == 0,
        "{metrics:?}"
    );
    expect_within_memory(&world, "idle connections").await;
}
