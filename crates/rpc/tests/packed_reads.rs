//! Packed reads over real sockets, to a service that answers them with their own queries.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all, pending, ready, select_all};
use tidemark_access::Authenticator;
use tidemark_env::Env;
use tidemark_limits::MemoryLedger;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{AnswerRef, Incarnation, OwnerFloor, PartitionId, Reason, Refusal};
use tidemark_rpc::{
    CallError, Frames, Grpc, Lane, Limits, Network, PackedRead, Peer, Peers, ReadCall, Server,
    Service, Session,
};
use tokio::net::TcpListener;

/// The service never answers a read of this task.
const SILENT: u32 = 0;

/// Repeats a read's queries as often as the number of its task says. It answers nothing else.
struct Repeat;

impl Service for Repeat {
    fn session(&self) -> Arc<dyn Session> {
        Arc::new(Self)
    }
}

impl Session for Repeat {
    fn answer(
        self: Arc<Self>,
        body: request::Body,
    ) -> BoxFuture<'static, Result<reply::Body, Refusal>> {
        let request::Body::Read(read) = body else { return pending().boxed() };
        let results = read.queries.repeat(read.task as usize).into();
        let answers = reply::Body::Answers(wire::Answers { results, ..Default::default() });
        if read.task == SILENT { pending().boxed() } else { ready(Ok(answers)).boxed() }
    }
}

/// With the server, and its address.
struct Caller(Peers, Peer, String);

impl Caller {
    /// One for each transport, each with a server of its own.
    async fn all(limits: Limits) -> Vec<Self> {
        let start = async |network: Arc<dyn Network>| {
            let (env, listener) = (Env::system(), TcpListener::bind("127.0.0.1:0").await.unwrap());
            let address = listener.local_addr().unwrap().to_string();
            let server = Server::new(env.clone(), Authenticator::default(), limits.clone());
            env.detach(server.serve(Arc::new(Repeat), listener).map(drop));
            Self(Peers::new(env, network), Peer::new(&address), address)
        };
        vec![start(Arc::new(Frames::default())).await, start(Arc::new(Grpc::default())).await]
    }

    /// Its handle is dropped at once, so the next read binds the same number to another task.
    fn read(&self, task: u32, queries: &[u8]) -> ReadCall<'_> {
        let handle = self.0.handle(PartitionId::new("job", "store", task).unwrap());
        let floor = OwnerFloor { incarnation: Incarnation(1), ..Default::default() };
        let read = PackedRead { header: Default::default(), stores: &[(&handle, floor)], queries };
        self.0.read(&self.1, Lane::Quick, read, Env::system().now() + Duration::from_secs(60))
    }
}

#[tokio::test]
async fn each_packed_read_gets_its_own_answer_though_small_and_large_ones_share_messages() {
    for caller in Caller::all(Limits::default()).await {
        let task = |number: u32| if number % 1000 == 7 { 2 << 20 } else { 1 + number % 3000 };
        let reads = (0..5000).map(|number| caller.read(task(number), &number.to_le_bytes()));
        for (number, answer) in (0u32..).zip(join_all(reads).await) {
            let answer: Bytes = answer.unwrap();
            let results = AnswerRef::take(&mut &answer[..]).unwrap().results;
            assert!(results == number.to_le_bytes().repeat(task(number) as usize), "read {number}");
        }
    }
}

#[tokio::test]
async fn packed_reads_that_wait_count_against_their_callers_quota() {
    for caller in Caller::all(Limits { memory_bytes: 16 << 20, ..Limits::default() }).await {
        let (first, number, _) = select_all((0..4000).map(|_| caller.read(SILENT, b"key"))).await;
        assert!(matches!(first, Err(CallError::Refused(it)) if it.reason() == Reason::Busy));
        assert!(number > 500, "only {number} were let wait");
    }
}

#[tokio::test]
async fn reads_are_answered_while_waiting_segments_fill_their_callers_quota() {
    let ledger = MemoryLedger::new(1 << 30, 16 << 20);
    for caller in Caller::all(Limits { memory_bytes: 16 << 20, ledger, ..Limits::default() }).await
    {
        let append = wire::Append { records: vec![0; 20_000].into(), ..Default::default() };
        let (body, limit) = (request::Body::Append(append), Duration::from_secs(60));
        let send = |_| caller.0.call(&caller.2, Lane::Bulk, body.clone(), limit).boxed();
        let (refused, _, _waiting) = select_all((0..500).map(send)).await;
        assert!(matches!(refused, Err(CallError::Refused(it)) if it.reason() == Reason::Busy));
        caller.read(1, b"key").await.unwrap();

        let (refused, ..) = select_all((0..400).map(|_| caller.read(SILENT, b"key"))).await;
        assert!(matches!(refused, Err(CallError::Refused(it)) if it.reason() == Reason::Busy));
    }
}

/// To decode and refuse them back to back would take a whole thread from other callers.
#[tokio::test]
async fn large_reads_are_refused_only_slowly_while_their_callers_quota_is_full() {
    for caller in Caller::all(Limits { memory_bytes: 16 << 20, ..Limits::default() }).await {
        let (_, _, _waiting) = select_all((0..4000).map(|_| caller.read(SILENT, b"key"))).await;
        let (env, large) = (Env::system(), vec![0; 20_000]);
        let began = env.now();
        for _ in 0..5 {
            let refused = caller.read(SILENT, &large).await;
            assert!(matches!(refused, Err(CallError::Refused(it)) if it.reason() == Reason::Busy));
        }
        assert!(env.now() - began >= 4 * Duration::from_millis(50));
    }
}
