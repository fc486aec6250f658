//! Stands in front of a node, and spoils answers.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tidemark_env::{Env, Spawned};
use tidemark_protocol::wire::{Answer, Lookup, reply, request};
use tidemark_protocol::{QueryRef, Reason, Record, Refusal, ResultRef};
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
        let mut queries = Bytes::new();
        if let request::Body::Read(read) = &mut request {
            // Rows that come apart are easier to lie about.
            (read.packed, queries) = (false, read.queries.clone());
        }
        Box::pin(async move {
            let Relay(proxy, peers) = &*self;
            match peers.call(&proxy.node, Lane::Bulk, request, Duration::from_secs(60)).await {
                Ok(reply::Body::Answers(mut answers)) => {
                    let lie = &mut *proxy.lie.lock().unwrap();
                    answers.stores.iter_mut().for_each(&mut *lie);
                    answers.results = with_lies_about_gets(&queries, &answers.results, lie).into();
                    Ok(reply::Body::Answers(answers))
                }
                Ok(reply) => Ok(reply),
                Err(CallError::Refused(refusal)) => Err(*refusal),
                Err(error) => Err(Refusal::new(Reason::Unavailable, error.to_string())),
            }
        })
    }
}

/// Shows `lie` each row that a packed get has found, as an answer of its own.
fn with_lies_about_gets(queries: &[u8], mut results: &[u8], lie: &mut Lie) -> Vec<u8> {
    let (queries, mut spoiled): (Vec<_>, _) = (QueryRef::all(queries).collect(), Vec::new());
    while let Some(result) = ResultRef::take(&mut results) {
        let (QueryRef::Get(..), Some(row)) = (queries[result.query], result.records().next())
        else {
            result.pack(&mut spoiled);
            continue;
        };
        let lookup = Lookup { value: row.value.map(Bytes::copy_from_slice), written_ms: 0 };
        let mut answer = Answer { lookups: vec![lookup], ..Default::default() };
        lie(&mut answer);
        let value = answer.lookups[0].value.as_deref();
        ResultRef::pack_row(result.query, Record { value, ..row }, &mut spoiled);
    }
    spoiled
}
