//! Stands in front of a node, and spoils answers.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::BoxFuture;
use tidemark_env::{Env, Spawned};
use tidemark_protocol::wire::{Answer, reply, request};
use tidemark_protocol::{Reason, Refusal};
use tidemark_rpc::{CallError, Frames, Lane, Peers, Service, Session};
use tokio::net::TcpListener;

/// Sees every answer, and may spoil it.
pub type Lie = Box<dyn FnMut(&mut Answer) + Send>;

struct CorruptingProxy {
    node: String,
    lie: Mutex<Lie>,
}

struct Front(Arc<CorruptingProxy>);

struct Relay(Arc<CorruptingProxy>, Peers);

pub fn serve(listener: TcpListener, node: String, lie: Lie) -> Spawned<()> {
    let front = Arc::new(Front(Arc::new(CorruptingProxy { node, lie: Mutex::new(lie) })));
    let serving = tidemark_rpc::serve(Env::system(), front, listener);
    Env::system().spawn(async { match serving.await {} })
}

impl Service for Front {
    fn session(&self) -> Arc<dyn Session> {
        Arc::new(Relay(self.0.clone(), Peers::new(Env::system(), Arc::new(Frames::default()))))
    }
}

impl Session for Relay {
    fn answer(
        self: Arc<Self>,
        mut request: request::Body,
    ) -> BoxFuture<'static, Result<reply::Body, Refusal>> {
        if let request::Body::Read(read) = &mut request {
            // Rows that come apart are easier to lie about.
            read.packed = false;
        }
        Box::pin(async move {
            let Relay(proxy, peers) = &*self;
            match peers.call(&proxy.node, Lane::Bulk, request, Duration::from_secs(60)).await {
                Ok(reply::Body::Answers(mut answers)) => {
                    answers.stores.iter_mut().for_each(&mut *proxy.lie.lock().unwrap());
                    Ok(reply::Body::Answers(answers))
                }
                Ok(reply) => Ok(reply),
                Err(CallError::Refused(refusal)) => Err(*refusal),
                Err(error) => Err(Refusal::new(Reason::Unavailable, error.to_string())),
            }
        })
    }
}
