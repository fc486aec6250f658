//! Packed reads over real sockets, to a service that is busy with them.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, pending};
use tidemark_access::Authenticator;
use tidemark_env::{Env, yield_now};
use tidemark_protocol::wire::{reply, request};
use tidemark_protocol::{Incarnation, OwnerFloor, PartitionId, QueryRef, Refusal};
use tidemark_rpc::{
    CallError, Frames, Lane, Limits, PackedRead, Peer, Peers, ReadCall, Server, Service, Session,
};
use tokio::net::TcpListener;
use tokio::sync::watch;

const LONG: Duration = Duration::from_secs(60);
const THREADS: usize = 3;

/// It answers nothing.
#[derive(Clone, Default)]
struct Stuck {
    /// The task of each read that it works on.
    running: watch::Sender<Vec<u32>>,
    holds_back: bool,
}

/// A read of this task, until it is dropped.
struct Running(Arc<Stuck>, u32);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.running.send_modify(|running| running.retain(|&task| task != self.1));
    }
}

impl Service for Stuck {
    fn session(&self) -> Arc<dyn Session> {
        Arc::new(self.clone())
    }
}

impl Session for Stuck {
    fn poll_ready(&self, _: &mut Context<'_>) -> Poll<()> {
        if self.holds_back { Poll::Pending } else { Poll::Ready(()) }
    }

    fn answer(
        self: Arc<Self>,
        body: request::Body,
    ) -> BoxFuture<'static, Result<reply::Body, Refusal>> {
        let request::Body::Read(read) = body else { unreachable!("only reads are sent") };
        async move {
            yield_now().await;
            self.running.send_modify(|it| it.push(read.task));
            let _running = Running(self, read.task);
            pending().await
        }
        .boxed()
    }
}

struct Caller(Peers, Peer);

impl Stuck {
    async fn start(&self) -> Caller {
        let (env, listener) = (Env::system(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let peer = Peer::new(&listener.local_addr().unwrap().to_string());
        let limits = Limits { threads: THREADS.try_into().ok(), ..Limits::default() };
        let server = Server::new(env.clone(), Authenticator::default(), limits);
        env.detach(server.serve(Arc::new(self.clone()), listener).map(drop));
        Caller(Peers::new(env, Arc::new(Frames::default())), peer)
    }

    /// Waits until it works on the reads of just these tasks.
    async fn until_running(&self, tasks: &[u32]) {
        let are_these = |running: &Vec<u32>| {
            running.len() == tasks.len() && running.iter().all(|task| tasks.contains(task))
        };
        let mut running = self.running.subscribe();
        Env::system().timeout(LONG, running.wait_for(are_these)).await.unwrap().unwrap();
    }
}

impl Caller {
    fn read(&self, task: u32, gets: usize, limit: Duration) -> ReadCall<'_> {
        let handle = self.0.handle(PartitionId::new("job", "store", task).unwrap());
        let floor = OwnerFloor { incarnation: Incarnation(1), ..Default::default() };
        let (header, mut queries) = (Default::default(), Vec::new());
        (0..gets).for_each(|_| QueryRef::Get(0, b"key").pack(&mut queries));
        let read = PackedRead { header, stores: &[(&handle, floor)], queries: &queries };
        self.0.read(&self.1, Lane::Quick, read, Env::system().now() + limit)
    }
}

#[tokio::test]
async fn a_node_ends_a_read_that_is_dropped_and_all_reads_of_a_caller_that_leaves() {
    for gets in [1, 64] {
        let node = Stuck::default();
        let caller = node.start().await;
        let [first, second] = [1, 2].map(|task| caller.read(task, gets, LONG));
        node.until_running(&[1, 2]).await;
        drop(first);
        node.until_running(&[2]).await;
        std::mem::forget(second);
        drop(caller);
        node.until_running(&[]).await;
    }
}

/// Its retry will need the blocks that it is loading.
#[tokio::test]
async fn a_read_that_has_timed_out_goes_on() {
    let node = Stuck::default();
    let caller = node.start().await;
    let first = caller.read(1, 1, Duration::from_millis(1));
    node.until_running(&[1]).await;
    assert_eq!(first.await, Err(CallError::TimedOut));
    let second = caller.read(2, 1, LONG);
    node.until_running(&[1, 2]).await;
    drop(second);
    node.until_running(&[1]).await;
}

#[tokio::test]
async fn a_caller_whose_stream_is_held_back_is_told_so_again_and_again() {
    let (env, node) = (Env::system(), Stuck { holds_back: true, ..Stuck::default() });
    let caller = node.start().await;
    let _read = caller.read(1, 1, LONG);
    let notice = async || {
        let before = caller.1.held_back_at();
        while caller.1.held_back_at() == before {
            env.sleep(Duration::from_millis(1)).await;
        }
    };
    for _ in 0..3 {
        env.timeout(LONG, notice()).await.unwrap();
    }
}
