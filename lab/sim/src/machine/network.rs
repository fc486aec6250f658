//! Ordered streams between processes, with gRPC's ways of failing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::future;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt};
use parking_lot::Mutex;
use prost::Message;
use tidemark_protocol::MAX_MESSAGE_BYTES;
use tidemark_protocol::wire::{Replies, Requests};
use tidemark_rpc::{Broken, Network, Service, exchange};

use crate::constants::{MISSED_PINGS, PING_EVERY, RESEND_EVERY};
use crate::machine::{Host, Outage, Process};
use crate::oracle::CheckedSession;
use crate::world::World;

/// The process that last listened at each address.
#[derive(Default)]
pub(crate) struct Listeners(Mutex<BTreeMap<String, (Process, UnboundedSender<Incoming>)>>);

struct Incoming {
    caller: Process,
    requests: UnboundedReceiver<Requests>,
    replies: UnboundedSender<Replies>,
}

/// Serves `service` at `address` for as long as `node` lives.
pub(crate) async fn serve(
    world: Arc<World>,
    node: Process,
    address: String,
    service: Arc<dyn Service>,
) {
    let (sender, mut incoming) = unbounded();
    world.listeners.0.lock().insert(address, (node.clone(), sender));
    while let Some(Incoming { caller, requests, replies }) = incoming.next().await {
        let session = match node.host {
            // The oracle knows only the original bucket.
            Host::Copy => service.session(),
            _ => Arc::new(CheckedSession::new(
                world.clone(),
                caller,
                node.clone(),
                service.session(),
            )),
        };
        node.detach(pump(exchange(node.env(), session, requests.boxed()), replies));
    }
}

/// The network as one process reaches it.
pub(crate) struct Socket {
    pub(crate) world: Arc<World>,
    pub(crate) caller: Process,
}

impl Network for Socket {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        let (world, caller) = (self.world.clone(), self.caller.clone());
        open(world, caller, address.to_owned(), requests).flatten_stream().boxed()
    }
}

async fn open(
    world: Arc<World>,
    caller: Process,
    address: String,
    requests: BoxStream<'static, Requests>,
) -> BoxStream<'static, Result<Replies, Broken>> {
    let failure = |why: &str| stream::once(future::ready(Err(Broken::Lost(why.into())))).boxed();
    world.sleep(world.rng.latency(world.plan.network_latency * 2)).await;
    let listener = world.listeners.0.lock().get(&address).cloned();
    let Some((node, listener)) = listener else { return failure("connection refused") };
    if (caller.host == Host::Copy) != (node.host == Host::Copy) {
        world.violate("call between a copy and the original", format!("{caller:?} to {node:?}"));
    }
    if is_cut(&world, caller.host, node.host) {
        caller.sleep(Duration::from_secs(2)).await;
        return failure("timed out while connecting");
    }
    let (to_node, arriving) = wire(&world, caller.host, node.host);
    let (to_caller, replies) = wire(&world, node.host, caller.host);
    let incoming = Incoming { caller: caller.clone(), requests: arriving, replies: to_caller };
    if listener.unbounded_send(incoming).is_err() {
        return failure("connection refused");
    }
    // What has left already still arrives after the caller gives up, as it would from a socket's buffer.
    let sending = caller.env().spawn(pump(requests, to_node));
    let broken = caller.env().spawn(keep_alive(world, caller.clone(), node));
    let ended = async move {
        let _sending = sending;
        broken.await;
    };
    replies.map(Ok).take_until(ended).chain(failure("the stream broke")).boxed()
}

async fn pump<T>(messages: impl Stream<Item = T>, wire: UnboundedSender<T>) {
    let _ = messages.map(Ok).forward(wire).await;
}

/// Completes when the caller finds the stream broken.
async fn keep_alive(world: Arc<World>, caller: Process, node: Process) {
    let mut missed = 0;
    while missed < MISSED_PINGS {
        caller.sleep(PING_EVERY).await;
        let silent = !node.is_running() || is_cut(&world, caller.host, node.host);
        missed = if silent { missed + 1 } else { 0 };
    }
    world.trace.count("silent stream given up");
}

fn is_cut(world: &World, one: Host, other: Host) -> bool {
    world.outages.has(Outage::Cut(one, other)) || world.outages.has(Outage::Cut(other, one))
}

/// One direction of a stream. Its end arrives in order too.
fn wire<T: Message + 'static>(
    world: &Arc<World>,
    from: Host,
    to: Host,
) -> (UnboundedSender<T>, UnboundedReceiver<T>) {
    let ((entry, sent), (arrived, exit)) = (unbounded(), unbounded());
    let shared = world.clone();
    world.simulator.detach(async move { carry(&shared, (from, to), sent, arrived).await });
    (entry, exit)
}

async fn carry<T: Message>(
    world: &World,
    (from, to): (Host, Host),
    mut sent: UnboundedReceiver<T>,
    arrived: UnboundedSender<T>,
) {
    let strikes = |outage, times| world.outages.has(outage) && world.rng.one_in(times);
    loop {
        let mut flight: Vec<T> = sent.next().await.into_iter().collect();
        flight.extend(std::iter::from_fn(|| sent.next().now_or_never().flatten()));
        world.sleep(world.rng.latency(world.plan.network_latency)).await;
        if strikes(Outage::DelayedMessages, 12) {
            let _active = world.active.add_one();
            world.sleep(world.rng.millis(100..8_000)).await;
        }
        while world.outages.has(Outage::Cut(from, to)) {
            world.sleep(RESEND_EVERY).await;
        }
        if flight.is_empty() || strikes(Outage::Resets, 15) {
            return;
        }
        for message in flight {
            let bytes = message.encode_to_vec();
            world.trace.absorb(&bytes);
            if bytes.len() > MAX_MESSAGE_BYTES {
                world.violate("oversized message", format!("{from:?} sent {} bytes", bytes.len()));
            }
            if arrived.unbounded_send(message).is_err() {
                return;
            }
        }
    }
}
