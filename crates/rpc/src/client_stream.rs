//! The client's side of one stream: batches waiting requests, and matches replies by id.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use tidemark_env::{Env, Spawned};
use tidemark_protocol::TARGET_MESSAGE_BYTES;
use tidemark_protocol::wire::{Replies, Request, Requests, reply};
use tokio::sync::oneshot;

use crate::constants::MAX_BATCH_LEN;
use crate::{Broken, Network};

pub(crate) struct Connection {
    calls: Arc<Mutex<Calls>>,
    _receiver: Spawned<()>,
}

/// Holds one entry for each caller that is still waiting, which bounds it.
#[derive(Default)]
struct Calls {
    next_id: u64,
    unsent: BTreeMap<u64, (Request, usize)>,
    waiting: BTreeMap<u64, oneshot::Sender<reply::Body>>,
    sender: Option<Waker>,
    broken: Option<Broken>,
}

impl Connection {
    pub(crate) fn open(env: &Env, network: &dyn Network, address: &str) -> Self {
        let calls = Arc::<Mutex<Calls>>::default();
        let source = calls.clone();
        let requests = stream::poll_fn(move |cx| source.lock().poll_batch(cx));
        let replies = network.connect(address, requests.boxed());
        Self { calls: calls.clone(), _receiver: env.spawn(receive(calls, replies)) }
    }

    pub(crate) fn is_open(&self) -> bool {
        self.calls.lock().broken.is_none()
    }

    pub(crate) async fn call(
        &self,
        mut request: Request,
        size_bytes: usize,
    ) -> Result<reply::Body, Broken> {
        let (sender, reply) = oneshot::channel();
        let (id, waker) = {
            let mut calls = self.calls.lock();
            if let Some(why) = &calls.broken {
                return Err(why.clone());
            }
            calls.next_id += 1;
            let id = calls.next_id;
            request.id = id;
            calls.unsent.insert(id, (request, size_bytes));
            calls.waiting.insert(id, sender);
            (id, calls.sender.take())
        };
        let _cancel = CancelOnDrop { calls: &self.calls, id };
        waker.into_iter().for_each(Waker::wake);
        reply.await.map_err(|_| self.calls.lock().broken.clone().unwrap_or_else(closed))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        close(&self.calls, closed());
    }
}

struct CancelOnDrop<'a> {
    calls: &'a Mutex<Calls>,
    id: u64,
}

impl Drop for CancelOnDrop<'_> {
    fn drop(&mut self) {
        let mut calls = self.calls.lock();
        calls.unsent.remove(&self.id);
        calls.waiting.remove(&self.id);
    }
}

impl Calls {
    fn poll_batch(&mut self, cx: &mut Context<'_>) -> Poll<Option<Requests>> {
        if self.broken.is_some() {
            return Poll::Ready(None);
        }
        let (mut requests, mut batch_bytes) = (Vec::new(), 0);
        while batch_bytes < TARGET_MESSAGE_BYTES
            && requests.len() < MAX_BATCH_LEN
            && let Some((_, (request, size_bytes))) = self.unsent.pop_first()
        {
            requests.push(request);
            batch_bytes += size_bytes;
        }
        if requests.is_empty() {
            self.sender = Some(cx.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(Some(Requests { requests }))
    }
}

async fn receive(
    calls: Arc<Mutex<Calls>>,
    mut replies: BoxStream<'static, Result<Replies, Broken>>,
) {
    let why = loop {
        let batch = match replies.next().await {
            Some(Ok(batch)) => batch,
            Some(Err(why)) => break why,
            None => break Broken::Lost("it closed the stream".into()),
        };
        for reply in batch.replies {
            let caller = calls.lock().waiting.remove(&reply.id);
            if let (Some(caller), Some(body)) = (caller, reply.body) {
                let _ = caller.send(body);
            }
        }
    };
    close(&calls, why);
}

fn closed() -> Broken {
    Broken::Lost("closed".into())
}

fn close(calls: &Mutex<Calls>, why: Broken) {
    let ended =
        std::mem::replace(&mut *calls.lock(), Calls { broken: Some(why), ..Calls::default() });
    ended.sender.into_iter().for_each(Waker::wake);
}
