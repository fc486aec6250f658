//! Calls over real sockets, to a service that echoes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, stream};
use tidemark_access::Authenticator;
use tidemark_env::Env;
use tidemark_limits::MemoryLedger;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{MAX_MESSAGE_BYTES, Reason, Refusal};
use tidemark_rpc::{
    Broken, CallError, Frames, Grpc, Lane, Limits, Network, Peers, Server, Service, Session,
    exchange, serve,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};

const TIMEOUT: Duration = Duration::from_secs(60);
/// The service never answers a call for this task.
const SILENT: u32 = u32::MAX;

struct Echo;

impl Service for Echo {
    fn session(&self) -> Arc<dyn Session> {
        Arc::new(Self)
    }
}

impl Session for Echo {
    fn answer(
        self: Arc<Self>,
        body: request::Body,
    ) -> BoxFuture<'static, Result<reply::Body, Refusal>> {
        async move {
            let request::Body::Locate(locate) = body else {
                return Err(Refusal::new(Reason::Busy, "no"));
            };
            match locate.task {
                SILENT => std::future::pending().await,
                odd if odd % 2 == 1 => tidemark_env::yield_now().await,
                _ => {}
            }
            Ok(route(locate.task, locate.job))
        }
        .boxed()
    }
}

fn locate(task: u32, job: String) -> request::Body {
    request::Body::Locate(wire::Locate { job, task })
}

fn route(task: u32, primary: String) -> reply::Body {
    reply::Body::Route(wire::Route { primary, version: task.into(), ..Default::default() })
}

async fn start() -> String {
    let (env, listener) = (Env::system(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let address = listener.local_addr().unwrap().to_string();
    env.detach(serve(env.clone(), Arc::new(Echo), listener).map(drop));
    address
}

fn each_transport() -> [Peers; 2] {
    [frames(), Peers::new(Env::system(), Arc::new(Grpc::default()))]
}

fn frames() -> Peers {
    Peers::new(Env::system(), Arc::new(Frames::default()))
}

#[tokio::test]
async fn each_of_many_calls_gets_its_own_reply_though_together_they_exceed_a_message() {
    let address = start().await;
    for peers in each_transport() {
        let padding = |task| "x".repeat(if task % 1000 == 0 { 9 << 20 } else { 10 });
        let calls = (0..3000)
            .map(|task| peers.call(&address, Lane::Quick, locate(task, padding(task)), TIMEOUT));
        for (task, reply) in (0..).zip(join_all(calls).await) {
            assert!(reply == Ok(route(task, padding(task))), "call {task} got another reply");
        }
    }
}

#[tokio::test]
async fn a_silent_refused_or_oversized_call_harms_no_other() {
    let address = start().await;
    for peers in each_transport() {
        let call = |body, limit| peers.call(&address, Lane::Quick, body, limit);
        let reason = |result| match result {
            Err(CallError::Refused(refusal)) => refusal.reason(),
            _ => panic!("not refused"),
        };
        assert_eq!(
            call(locate(SILENT, "".into()), Duration::from_millis(20)).await,
            Err(CallError::TimedOut)
        );
        assert_eq!(
            reason(call(request::Body::Status(wire::Status {}), TIMEOUT).await),
            Reason::Busy
        );
        assert_eq!(
            reason(call(locate(0, "x".repeat(MAX_MESSAGE_BYTES)), TIMEOUT).await),
            Reason::Invalid
        );
        assert_eq!(call(locate(1, "".into()), TIMEOUT).await, Ok(route(1, "".into())));
    }
}

#[tokio::test]
async fn a_bad_address_is_named_in_the_error() {
    for peers in each_transport() {
        let error = peers
            .call("not an address", Lane::Bulk, locate(0, "".into()), TIMEOUT)
            .await
            .unwrap_err();
        assert!(matches!(error, CallError::Unreachable(why) if why.contains("not an address")));
    }
}

#[tokio::test]
async fn reads_of_many_empty_keys_never_add_up_to_a_message_that_the_node_rejects() {
    let address = start().await;
    for peers in each_transport() {
        let read = |keys| {
            let store =
                wire::StoreRead { keys: vec![Default::default(); keys], ..Default::default() };
            let read = wire::Read { stores: vec![store], ..Default::default() };
            peers.call(&address, Lane::Quick, request::Body::Read(read), TIMEOUT)
        };
        for reply in join_all([4096; 100].into_iter().chain([1 << 20]).map(read)).await {
            assert!(matches!(reply, Err(CallError::Refused(_))), "{reply:?}");
        }
    }
}

/// Passes connections on to `node`, and tells the first byte of each.
///
/// The node is made to take every connection for HTTP/2, as a proxy for gRPC would.
async fn proxy(node: String) -> (String, mpsc::UnboundedReceiver<u8>) {
    let (env, listener) = (Env::system(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (address, (tell, told)) = (listener.local_addr().unwrap(), mpsc::unbounded_channel());
    env.clone().detach(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (first, mut far) =
                (near.read_u8().await.unwrap(), TcpStream::connect(&node).await.unwrap());
            tell.send(first).unwrap();
            far.write_u8(first.to_ascii_uppercase()).await.unwrap();
            env.detach(async move { _ = tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    (address.to_string(), told)
}

#[tokio::test]
async fn a_proxy_that_knows_only_http2_gets_a_clear_error_and_no_second_connection() {
    let (address, mut told) = proxy(start().await).await;
    let error = frames().call(&address, Lane::Quick, locate(0, "".into()), TIMEOUT).await;
    let error = error.unwrap_err().to_string();
    assert!(error.contains("a proxy must pass TCP through"), "{error}");
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| told.try_recv().ok())), b"t");
}

/// A client's ping would wait behind its message, and time out.
#[tokio::test]
async fn a_node_shows_that_it_is_alive_while_a_grpc_message_arrives_slowly() {
    let (env, listener) = (Env::system(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (address, node) = (listener.local_addr().unwrap().to_string(), start().await);
    let slow_link = async {
        let (mut from_client, mut to_client) = listener.accept().await?.0.into_split();
        let (mut from_node, mut to_node) = TcpStream::connect(&node).await?.into_split();
        env.detach(async move { _ = tokio::io::copy(&mut from_node, &mut to_client).await });
        let mut chunk = vec![0; 8 << 10];
        while let count @ 1.. = from_client.read(&mut chunk).await? {
            to_node.write_all(&chunk[..count]).await?;
            env.sleep(Duration::from_millis(50)).await;
        }
        std::io::Result::Ok(())
    };
    let request = wire::Request { body: Some(locate(0, "x".repeat(8 << 20))), id: 1, cluster: 0 };
    let requests = stream::iter([wire::Requests { requests: vec![request], ..Default::default() }]);
    let mut replies = Grpc::default().connect(&address, requests.boxed());
    tokio::select! {
        biased;
        first = replies.next() => assert_eq!(first.unwrap().unwrap().replies.len(), 0),
        ended = slow_link => panic!("the link has ended: {ended:?}"),
    }
}

const HELLO: [u8; 5] = [1, 0, 0, 0, 0];
const HOUR: Duration = Duration::from_secs(3600);

#[tokio::test(start_paused = true)]
async fn heartbeats_keep_a_quiet_stream_open() {
    let (address, peers) = (start().await, frames());
    let reply = peers.call(&address, Lane::Quick, locate(SILENT, "".into()), 3 * TIMEOUT).await;
    assert_eq!(reply, Err(CallError::TimedOut));
}

#[tokio::test(start_paused = true)]
async fn a_client_gives_up_on_a_node_that_is_silent_before_or_after_its_hello() {
    for said in [&[][..], &HELLO] {
        let (listener, peers) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), frames());
        let address = listener.local_addr().unwrap().to_string();
        let node = async {
            let (mut socket, _) = listener.accept().await.unwrap();
            socket.write_all(said).await.unwrap();
            socket
        };
        let call = peers.call(&address, Lane::Quick, locate(0, "".into()), TIMEOUT);
        let (reply, _socket) = futures::join!(call, node);
        assert!(matches!(reply, Err(CallError::Unreachable(why)) if why.contains("silent")));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_gives_up_on_a_silent_client() {
    let mut socket = TcpStream::connect(start().await).await.unwrap();
    socket.write_all(&[b"tidemark/1\r\n", &HELLO[..]].concat()).await.unwrap();
    let mut heard = Vec::new();
    Env::system().timeout(HOUR, socket.read_to_end(&mut heard)).await.unwrap().unwrap();
    assert!(heard.starts_with(&HELLO) && heard.ends_with(&[2, 0, 0, 0, 0]));
}

/// Answers a read after giving way as often as its task's number says.
struct Reads;

impl Session for Reads {
    fn answer(
        self: Arc<Self>,
        body: request::Body,
    ) -> BoxFuture<'static, Result<reply::Body, Refusal>> {
        let request::Body::Read(read) = body else { panic!("only reads are sent") };
        async move {
            match read.task {
                SILENT => std::future::pending().await,
                turns => {
                    for _ in 0..turns {
                        tidemark_env::yield_now().await;
                    }
                }
            }
            Ok(reply::Body::Answers(wire::Answers::default()))
        }
        .boxed()
    }
}

#[tokio::test(start_paused = true)]
async fn reads_that_came_together_leave_together_unless_one_is_slow() {
    let first_reply_len = async |tasks: [u32; 3]| {
        let read = |(id, task)| {
            let body = request::Body::Read(wire::Read { task, ..Default::default() });
            wire::Request { id, cluster: 0, body: Some(body) }
        };
        let requests =
            wire::Requests { requests: (1..).zip(tasks).map(read).collect(), ..Default::default() };
        let mut replies =
            exchange(Env::seeded(1), Arc::new(Reads), stream::iter([requests]).boxed());
        replies.next().await.unwrap().replies.len()
    };
    assert_eq!(first_reply_len([0, 5, 500]).await, 3);
    assert_eq!(first_reply_len([0, 5, SILENT]).await, 2);
}

/// A node that the test plays by hand.
struct Manual(
    parking_lot::Mutex<Option<(oneshot::Sender<Sent>, mpsc::UnboundedReceiver<wire::Replies>)>>,
);

type Sent = BoxStream<'static, wire::Requests>;

impl Network for Manual {
    fn connect(
        &self,
        _: &str,
        requests: Sent,
    ) -> BoxStream<'static, Result<wire::Replies, Broken>> {
        let (tell, mut replies) = self.0.lock().take().expect("it connects once");
        drop(tell.send(requests));
        stream::poll_fn(move |cx| replies.poll_recv(cx)).map(Ok).boxed()
    }
}

fn manual() -> (Env, Peers, oneshot::Receiver<Sent>, mpsc::UnboundedSender<wire::Replies>) {
    let (env, (tell, sent), (reply, replies)) =
        (Env::seeded(1), oneshot::channel(), mpsc::unbounded_channel());
    let network = Manual(Some((tell, replies)).into());
    (env.clone(), Peers::new(env, Arc::new(network)), sent, reply)
}

#[tokio::test(start_paused = true)]
async fn each_call_times_out_at_its_own_deadline() {
    let (env, peers, _sent, _reply) = manual();
    let began = env.now();
    let call = async |(after_s, limit_s)| {
        env.sleep(Duration::from_secs(after_s)).await;
        let reply =
            peers.call("node", Lane::Quick, locate(0, "".into()), Duration::from_secs(limit_s));
        assert_eq!(reply.await, Err(CallError::TimedOut));
        (env.now() - began).as_secs()
    };
    let ended_s = join_all([(0, 30), (1, 5), (2, 1), (4, 40), (50, 2)].map(call)).await;
    assert_eq!(ended_s, [30, 6, 3, 44, 52]);
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_call_is_not_sent_and_a_late_reply_reaches_no_other() {
    let (_, peers, sent, reply) = manual();
    let call = |task| peers.call("node", Lane::Quick, locate(task, "".into()), TIMEOUT).boxed();
    let (mut first, mut cancelled) = (call(1), call(2));
    assert!((&mut first).now_or_never().is_none() && (&mut cancelled).now_or_never().is_none());
    drop(cancelled);
    let mut sent = sent.await.unwrap();
    let [late] = &sent.next().await.unwrap().requests[..] else { panic!("not one request") };
    drop(first);

    let mut next = call(3);
    assert!((&mut next).now_or_never().is_none());
    let id = sent.next().await.unwrap().requests[0].id;
    let replies = [(late.id, 1), (id + 7, 7), (id, 3), (id, 4)];
    let replies = replies.map(|(id, task)| wire::Reply { id, body: Some(route(task, "".into())) });
    reply.send(wire::Replies { replies: replies.into(), ..Default::default() }).unwrap();
    assert_eq!(next.await, Ok(route(3, "".into())));
}

/// Answers with how much of the ledger was taken as the request began, in a reply of `padding_bytes`.
#[derive(Clone)]
struct Accountant {
    ledger: MemoryLedger,
    padding_bytes: usize,
}

impl Service for Accountant {
    fn session(&self) -> Arc<dyn Session> {
        Arc::new(self.clone())
    }
}

impl Session for Accountant {
    fn answer(
        self: Arc<Self>,
        _: request::Body,
    ) -> BoxFuture<'static, Result<reply::Body, Refusal>> {
        let taken_bytes = MemoryLedger::default().free_bytes() - self.ledger.free_bytes();
        std::future::ready(Ok(route(taken_bytes as u32, "x".repeat(self.padding_bytes)))).boxed()
    }
}

async fn start_accountant(memory_bytes: u64, padding_bytes: usize) -> String {
    let (env, listener) = (Env::system(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (address, limits) =
        (listener.local_addr().unwrap().to_string(), Limits { memory_bytes, ..Limits::default() });
    let service = Arc::new(Accountant { ledger: limits.ledger.clone(), padding_bytes });
    let server = Server::new(env.clone(), Authenticator::default(), limits);
    env.detach(server.serve(service, listener).map(drop));
    address
}

#[tokio::test]
async fn the_copy_of_a_segment_is_charged_beside_its_message_before_it_is_made() {
    let (address, records) = (start_accountant(1 << 30, 0).await, vec![0; 4 << 20].into());
    let append = request::Body::Append(wire::Append { records, ..Default::default() });
    for peers in each_transport() {
        let reply = peers.call(&address, Lane::Bulk, append.clone(), TIMEOUT).await;
        let Ok(reply::Body::Route(route)) = reply else { panic!("{reply:?}") };
        assert!(route.version >= 8 << 20, "only {} bytes were charged", route.version);
    }
}

/// If it were charged only afterwards, the socket would have been given its first bytes.
#[tokio::test]
async fn a_reply_that_there_is_no_memory_for_is_not_encoded() {
    let mut socket = TcpStream::connect(start_accountant(4 << 20, 15 << 20).await).await.unwrap();
    let (hello, message) = (b"tidemark/1\r\n\x01\0\0\0\0", b"\0\0\0\0\x04\x0a\x02\x32\0");
    socket.write_all(&[&hello[..], message].concat()).await.unwrap();
    let mut received = Vec::new();
    drop(socket.take(1000).read_to_end(&mut received).await);
    assert!(received.len() < 1000);
}

/// Gives replies of 8 MiB. As each is dropped, which follows its encoding, it says how much of the ledger is taken.
#[derive(Clone)]
struct Witness(MemoryLedger, mpsc::UnboundedSender<i64>);

struct WitnessedBytes(Witness, Vec<u8>);

impl AsRef<[u8]> for WitnessedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.1
    }
}

impl Drop for WitnessedBytes {
    fn drop(&mut self) {
        let Witness(ledger, taken) = &self.0;
        let _ = taken.send(MemoryLedger::default().free_bytes() - ledger.free_bytes());
    }
}

impl Service for Witness {
    fn session(&self) -> Arc<dyn Session> {
        Arc::new(self.clone())
    }
}

impl Session for Witness {
    fn answer(
        self: Arc<Self>,
        _: request::Body,
    ) -> BoxFuture<'static, Result<reply::Body, Refusal>> {
        let results = bytes::Bytes::from_owner(WitnessedBytes((*self).clone(), vec![0; 8 << 20]));
        let answers = wire::Answers { results, ..Default::default() };
        std::future::ready(Ok(reply::Body::Answers(answers))).boxed()
    }
}

async fn start_witness(memory_bytes: u64) -> (String, MemoryLedger, mpsc::UnboundedReceiver<i64>) {
    let (env, listener) = (Env::system(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (address, limits) =
        (listener.local_addr().unwrap().to_string(), Limits { memory_bytes, ..Limits::default() });
    let (ledger, (sender, taken)) = (limits.ledger.clone(), mpsc::unbounded_channel());
    let server = Server::new(env.clone(), Authenticator::default(), limits);
    env.detach(server.serve(Arc::new(Witness(ledger.clone(), sender)), listener).map(drop));
    (address, ledger, taken)
}

#[tokio::test]
async fn a_reply_and_its_copy_both_count_while_it_is_encoded() {
    for peers in each_transport() {
        let (address, _, mut taken) = start_witness(1 << 30).await;
        peers.call(&address, Lane::Quick, locate(0, "".into()), TIMEOUT).await.unwrap();
        let taken_bytes = taken.recv().await.unwrap();
        assert!(taken_bytes >= 16 << 20, "only {taken_bytes} bytes were charged");
    }
}

/// HTTP/2 has one reply queued, and the next in hand.
#[tokio::test]
async fn each_unread_reply_of_a_grpc_call_counts() {
    let (address, ledger, mut taken) = start_witness(1 << 30).await;
    let request = |id| wire::Request { id, cluster: 0, body: Some(locate(0, "".into())) };
    let message = wire::Requests { requests: (1..10).map(request).collect(), ..Default::default() };
    let requests = stream::iter([message]).chain(stream::pending()).boxed();
    let mut replies = Grpc::default().connect(&address, requests);
    // The third is encoded once the first has left, and the second cannot leave unless it is read.
    replies.next().await.unwrap().unwrap();
    for _ in 0..3 {
        taken.recv().await.unwrap();
    }
    let taken_bytes = MemoryLedger::default().free_bytes() - ledger.free_bytes();
    assert!(taken_bytes >= 16 << 20, "only {taken_bytes} bytes are charged");
}

/// The message is small, and so is decoded before it is charged.
#[tokio::test]
async fn a_connection_that_its_requests_evict_lets_go_of_them_at_once() {
    let (address, _, mut taken) = start_witness(4 << 20).await;
    let mut requests = vec![wire::Request::default(); 8000];
    requests[0].body = Some(locate(0, "".into()));
    let messages =
        stream::iter([wire::Requests { requests, ..Default::default() }]).chain(stream::pending());
    assert!(!matches!(
        Frames::default().connect(&address, messages.boxed()).next().await,
        Some(Ok(_))
    ));
    let taken_bytes = taken.recv().await.unwrap();
    assert!(taken_bytes < 1 << 20, "{taken_bytes} bytes were still held");
}

/// The test's own thread, which has accepted the connection, is blocked meanwhile.
#[tokio::test]
async fn an_evicted_connection_is_dropped_by_the_thread_that_serves_it() {
    use std::io::{Read, Write};
    let (env, listener) = (Env::system(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let limits = Limits { memory_bytes: 4 << 20, threads: 1.try_into().ok(), ..Limits::default() };
    let server = Server::new(env.clone(), Authenticator::default(), limits);
    env.detach(server.serve(Arc::new(Echo), listener).map(drop));
    socket.write_all(b"tidemark/1\r\n\x01\0\0\0\0").await.unwrap();
    socket.read_exact(&mut [0; 5]).await.unwrap();
    let mut socket = socket.into_std().unwrap();
    socket.set_nonblocking(false).unwrap();
    socket.write_all(b"\0\0\xf0\0\0").unwrap();
    // Only heartbeats would come, of 5 bytes in 2 s.
    assert!(socket.take(100).read_to_end(&mut Vec::new()).unwrap_or(0) < 100, "it is still open");
}

#[tokio::test]
async fn a_node_that_rests_in_its_reserve_takes_the_largest_row() {
    let (env, listener) = (Env::system(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let address = listener.local_addr().unwrap().to_string();
    let limits = Limits { ledger: MemoryLedger::new(16 << 20, 24 << 20), ..Limits::default() };
    let server = Server::new(env.clone(), Authenticator::default(), limits);
    env.detach(server.serve(Arc::new(Echo), listener).map(drop));
    for mib in [4, 8] {
        let append = wire::Append { records: vec![0; mib << 20].into(), ..Default::default() };
        let reply =
            frames().call(&address, Lane::Bulk, request::Body::Append(append), TIMEOUT).await;
        let has_arrived = matches!(&reply, Err(CallError::Refused(it)) if it.message == "no");
        assert!(has_arrived, "a row of {mib} MiB does not arrive: {reply:?}");
    }
}
