//! Stands in front of a node, and spoils one answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use tidemark_env::{Env, Spawned};
use tidemark_protocol::wire::{Answer, reply, request};
use tidemark_protocol::{Reason, Refusal};
use tidemark_rpc::{CallError, Grpc, Lane, Peers, Service, Session};
use tokio::net::TcpListener;

/// Spoils the answer if it is of the right kind, and says whether it did.
pub type Lie = fn(&mut Answer) -> bool;

struct Liar {
    node: String,
    lie: Lie,
    has_lied: AtomicBool,
}

struct Front(Arc<Liar>);

struct Relay(Arc<Liar>, Peers);

pub fn serve(listener: TcpListener, node: String, lie: Lie) -> Spawned<()> {
    let front = Arc::new(Front(Arc::new(Liar { node, lie, has_lied: AtomicBool::new(false) })));
    let serving = tidemark_rpc::serve(Env::system(), front, listener);
    Env::system().spawn(async { serving.await.unwrap() })
}

impl Service for Front {
    fn session(&self) -> Arc<dyn Session> {
        Arc::new(Relay(self.0.clone(), Peers::new(Env::system(), Arc::new(Grpc))))
    }
}

impl Session for Relay {
    fn answer(
        self: Arc<Self>,
        request: request::Body,
    ) -> BoxFuture<'static, Result<reply::Body, Refusal>> {
        Box::pin(async move {
            let Relay(liar, peers) = &*self;
            match peers.call(&liar.node, Lane::Bulk, request, Duration::from_secs(60)).await {
                Ok(reply::Body::Answers(mut answers)) => {
                    if !liar.has_lied.load(Ordering::Relaxed) {
                        let lied = answers.stores.iter_mut().any(liar.lie);
                        liar.has_lied.store(lied, Ordering::Relaxed);
                    }
                    Ok(reply::Body::Answers(answers))
                }
                Ok(reply) => Ok(reply),
                Err(CallError::Refused(refusal)) => Err(*refusal),
                Err(error) => Err(Refusal::new(Reason::Unavailable, error.to_string())),
            }
        })
    }
}
