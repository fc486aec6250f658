//! An owner's long polls, which share their messages with its segments.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, pending, ready};
use tidemark_access::Authenticator;
use tidemark_env::Env;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{PartitionId, Refusal};
use tidemark_rpc::{Frames, Lane, Limits, Peers, Server, Service, Session};
use tokio::net::TcpListener;

const LONG: Duration = Duration::from_secs(60);

/// It takes each segment at once, and answers no poll.
struct Primary;

impl Service for Primary {
    fn session(&self) -> Arc<dyn Session> {
        Arc::new(Self)
    }
}

impl Session for Primary {
    fn answer(
        self: Arc<Self>,
        body: request::Body,
    ) -> BoxFuture<'static, Result<reply::Body, Refusal>> {
        match body {
            request::Body::Append(_) => ready(Ok(reply::Body::Done(wire::Done {}))).boxed(),
            _ => pending().boxed(),
        }
    }
}

#[tokio::test]
async fn polls_do_not_fill_the_quota_with_the_segments_that_came_beside_them() {
    let (env, listener) = (Env::system(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let address = listener.local_addr().unwrap().to_string();
    let limits = Limits { memory_bytes: 16 << 20, ..Limits::default() };
    let server = Server::new(env.clone(), Authenticator::default(), limits);
    env.detach(server.serve(Arc::new(Primary), listener).map(drop));
    let peers = Peers::new(env, Arc::new(Frames::default()));
    let call = |body| peers.call(&address, Lane::Bulk, body, LONG);
    let mut polls = Vec::new();
    for task in 0..64 {
        let partition = Some(PartitionId::new("job", "store", task).unwrap().to_wire());
        let records = vec![0; 512 << 10].into();
        let append = wire::Append { partition: partition.clone(), records, ..Default::default() };
        let poll = match task % 2 {
            0 => request::Body::Watch(wire::Watch { partition, ..Default::default() }),
            _ => {
                request::Body::WatchReaders(wire::WatchReaders { partition, ..Default::default() })
            }
        };
        let poll = polls.push_mut(Box::pin(call(poll)));
        tokio::select! {
            biased;
            answer = poll => panic!("poll {task} got {answer:?}"),
            answer = call(request::Body::Append(append)) => drop(answer.unwrap()),
        }
    }
}
