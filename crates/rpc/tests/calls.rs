//! Calls over real sockets, to a service that echoes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, StreamExt, stream};
use tidemark_env::Env;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{MAX_MESSAGE_BYTES, Reason, Refusal};
use tidemark_rpc::{CallError, Grpc, Lane, Peers, Service, Session, exchange, serve};
use tokio::net::TcpListener;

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

async fn start() -> (Peers, String) {
    let (env, listener) = (Env::system(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let address = listener.local_addr().unwrap().to_string();
    env.detach(serve(env.clone(), Arc::new(Echo), listener).map(drop));
    (Peers::new(env, Arc::new(Grpc::default())), address)
}

#[tokio::test]
async fn each_of_many_calls_gets_its_own_reply_though_together_they_exceed_a_message() {
    let (peers, address) = start().await;
    let padding = |task| "x".repeat(if task % 1000 == 0 { 9 << 20 } else { 10 });
    let calls = (0..3000)
        .map(|task| peers.call(&address, Lane::Quick, locate(task, padding(task)), TIMEOUT));
    for (task, reply) in (0..).zip(join_all(calls).await) {
        assert!(reply == Ok(route(task, padding(task))), "call {task} got another reply");
    }
}

#[tokio::test]
async fn a_silent_refused_or_oversized_call_harms_no_other() {
    let (peers, address) = start().await;
    let call = |body, limit| peers.call(&address, Lane::Quick, body, limit);
    let reason = |result| match result {
        Err(CallError::Refused(refusal)) => refusal.reason(),
        _ => panic!("not refused"),
    };
    assert_eq!(
        call(locate(SILENT, "".into()), Duration::from_millis(20)).await,
        Err(CallError::TimedOut)
    );
    assert_eq!(reason(call(request::Body::Status(wire::Status {}), TIMEOUT).await), Reason::Busy);
    assert_eq!(
        reason(call(locate(0, "x".repeat(MAX_MESSAGE_BYTES)), TIMEOUT).await),
        Reason::Invalid
    );
    assert_eq!(call(locate(1, "".into()), TIMEOUT).await, Ok(route(1, "".into())));
}

#[tokio::test]
async fn a_bad_address_is_named_in_the_error() {
    let peers = Peers::new(Env::system(), Arc::new(Grpc::default()));
    let error =
        peers.call("not an address", Lane::Bulk, locate(0, "".into()), TIMEOUT).await.unwrap_err();
    assert!(matches!(error, CallError::Unreachable(why) if why.contains("not an address")));
}

#[tokio::test]
async fn reads_of_many_empty_keys_never_add_up_to_a_message_that_the_node_rejects() {
    let (peers, address) = start().await;
    let read = |keys| {
        let store = wire::StoreRead { keys: vec![Default::default(); keys], ..Default::default() };
        let read = wire::Read { stores: vec![store], ..Default::default() };
        peers.call(&address, Lane::Quick, request::Body::Read(read), TIMEOUT)
    };
    for reply in join_all([4096; 100].into_iter().chain([1 << 20]).map(read)).await {
        assert!(matches!(reply, Err(CallError::Refused(_))), "{reply:?}");
    }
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
        let requests = wire::Requests { requests: (1..).zip(tasks).map(read).collect() };
        let mut replies =
            exchange(Env::seeded(1), Arc::new(Reads), stream::iter([requests]).boxed());
        replies.next().await.unwrap().replies.len()
    };
    assert_eq!(first_reply_len([0, 5, 500]).await, 3);
    assert_eq!(first_reply_len([0, 5, SILENT]).await, 2);
}
