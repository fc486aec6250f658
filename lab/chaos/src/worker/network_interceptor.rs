//! Intercepts a worker's calls to the nodes, to record them and to trigger failpoints.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::channel::mpsc;
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use tidemark_checker::{Digest, Event, Forgery, Micros, NodeCall, Observation, Reply};
use tidemark_protocol::wire::{self, Replies, Requests, reply, request};
use tidemark_protocol::{AnswerRef, Entry, Handle, Reason, Records};
use tidemark_rpc::{Broken, CallError, Frames, Lane, Network, Peers};

use super::Worker;
use crate::constants::DELIVERY_TIMEOUT;
use crate::row_encoding::{self, STORES};
use crate::worker_protocol::{Failpoint, WorkerEvent};

pub(super) struct NetworkInterceptor {
    worker: Arc<Worker>,
    frames: Frames,
}

/// A request that a failpoint has delayed.
pub(super) struct DelayedRequest {
    address: String,
    store_ref: StoreRef,
    body: request::Body,
}

/// An answer that a failpoint has delayed.
pub(super) struct DelayedAnswer {
    /// The lowest offset at which it was read.
    pub offset: u64,
    packed: Vec<u8>,
    stream: mpsc::UnboundedSender<Replies>,
}

#[derive(Clone, Copy)]
struct StoreRef {
    task: u32,
    store: usize,
}

/// What must be remembered of a request in order to record its reply.
enum Call {
    Read { task: u32 },
    Open { store_ref: StoreRef, log_end: u64 },
    Watch { store_ref: StoreRef, epoch: u64 },
    Append { store_ref: StoreRef, epoch: u64, start: u64, end: u64, digest: Option<Digest> },
}

struct Stream {
    worker: Arc<Worker>,
    address: String,
    calls: Mutex<BTreeMap<u64, (Micros, Call)>>,
    /// The task that each handle is bound to.
    tasks: Mutex<BTreeMap<Handle, u32>>,
    late: mpsc::UnboundedSender<Replies>,
}

impl NetworkInterceptor {
    pub fn new(worker: Arc<Worker>, frames: Frames) -> Self {
        Self { worker, frames }
    }
}

impl Network for NetworkInterceptor {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        let (late, late_replies) = mpsc::unbounded();
        let (worker, (calls, tasks)) = (self.worker.clone(), Default::default());
        let outward = Arc::new(Stream { worker, address: address.into(), calls, tasks, late });
        let inward = outward.clone();
        let requests = requests.map(move |mut batch| {
            batch.requests.retain(|request| outward.lets_out(request));
            Entry::all(&batch.packed).for_each(|entry| outward.note(entry));
            batch
        });
        let route = self.worker.worker_config.nodes.get(address).map_or(address, String::as_str);
        let replies = self.frames.connect(route, requests.boxed()).map(move |batch| {
            let (Replies { replies, packed, is_held_back }, mut let_in) = (batch?, Vec::new());
            replies.iter().for_each(|reply| inward.note_reply(reply));
            let answers = AnswerRef::all(&packed).filter(|&answer| inward.lets_in(answer));
            answers.for_each(|answer| answer.pack(&mut let_in));
            Ok(Replies { replies, packed: let_in.into(), is_held_back })
        });
        let ended = stream::iter([Err(Broken::Lost("the stream ended".into()))]);
        stream::select(replies.chain(ended), late_replies.map(Ok)).boxed()
    }
}

impl Stream {
    fn lets_out(&self, request: &wire::Request) -> bool {
        let Some(body) = &request.body else { return true };
        let Some(call) = Call::of(body) else { return true };
        let failpoint = match call {
            Call::Open { store_ref, .. } => Some((Failpoint::Open, store_ref)),
            Call::Append { store_ref, digest: Some(_), .. } => {
                Some((Failpoint::Segment, store_ref))
            }
            _ => None,
        };
        if let Some((failpoint, store_ref)) = failpoint {
            let mut control = self.worker.control(store_ref.task);
            if control.armed.contains(&failpoint) {
                control.delayed_requests.entry(failpoint).or_insert_with(|| {
                    self.worker.tell(WorkerEvent::Triggered(store_ref.task, failpoint));
                    DelayedRequest { address: self.address.clone(), store_ref, body: body.clone() }
                });
                return false;
            }
        }
        self.calls.lock().insert(request.id, (self.worker.worker_config.clock.now(), call));
        true
    }

    fn note(&self, entry: Entry<'_>) {
        match entry {
            Entry::Bind(handle, partition) => {
                self.tasks.lock().insert(handle, row_encoding::task_of(partition.task));
            }
            Entry::Free(_) => {}
            Entry::Read(read) => {
                let (handle, _) = read.stores().next().expect("a read has a store");
                let call = Call::Read { task: self.tasks.lock()[&handle] };
                let now = self.worker.worker_config.clock.now();
                self.calls.lock().insert(read.header.id, (now, call));
            }
        }
    }

    fn lets_in(&self, answer: AnswerRef<'_>) -> bool {
        let call = self.calls.lock().remove(&answer.id);
        let Some((_, Call::Read { task })) = call else { return true };
        let Some(delayed) = &mut self.worker.control(task).delayed_answers else { return true };
        let (offset, mut packed) = (answer.stores().map(|at| at.offset.0).min(), Vec::new());
        answer.pack(&mut packed);
        let offset = offset.expect("an answer has a store");
        delayed.push(DelayedAnswer { offset, packed, stream: self.late.clone() });
        false
    }

    fn note_reply(&self, reply: &wire::Reply) {
        let call = self.calls.lock().remove(&reply.id);
        if let (Some((sent, call)), Some(body)) = (call, &reply.body) {
            self.record(sent, call, body);
        }
    }

    fn record(&self, sent: Micros, call: Call, body: &reply::Body) {
        let worker = &self.worker;
        if let Call::Append { store_ref, epoch, start, end, digest } = call {
            let reply = match body {
                reply::Body::Refusal(refusal) => refused(refusal),
                _ => Reply::Accepted,
            };
            worker.record(
                store_ref.event(sent, NodeCall::Segment { epoch, start, end, digest, reply }),
            );
        }
        match (call, body) {
            (Call::Open { store_ref, log_end }, reply::Body::Description(description)) => {
                let wire::Description { epoch, incarnation, applied, durable, .. } = **description;
                let stream_time_ms = Some(description.stream_time_ms);
                let state = Observation { incarnation, applied, durable, stream_time_ms };
                worker
                    .control(store_ref.task)
                    .incarnations
                    .insert((store_ref.store, epoch), incarnation);
                worker.record(store_ref.event(sent, NodeCall::Granted { epoch, log_end, state }));
            }
            (
                Call::Watch { store_ref, epoch } | Call::Append { store_ref, epoch, .. },
                &reply::Body::Progress(wire::Progress { applied, durable, .. }),
            ) => {
                let incarnation =
                    worker.control(store_ref.task).incarnations[&(store_ref.store, epoch)];
                let state = Observation { incarnation, applied, durable, stream_time_ms: None };
                worker.record(store_ref.event(sent, NodeCall::Offsets(state)));
            }
            _ => {}
        }
    }
}

impl Call {
    fn of(body: &request::Body) -> Option<Self> {
        Some(match body {
            request::Body::Relay(relay) => return Self::of(&relay.clone().into_request()?),
            request::Body::Open(open) => {
                Self::Open { store_ref: StoreRef::of(&open.partition)?, log_end: open.log_end }
            }
            request::Body::Watch(watch) => {
                Self::Watch { store_ref: StoreRef::of(&watch.partition)?, epoch: watch.epoch }
            }
            // A part before the last changes nothing.
            request::Body::Append(append) if append.part.is_none_or(|part| part.last) => {
                let records = Records::parse(append.records.clone()).expect("a malformed segment");
                let whole = append.part.is_none();
                let digest =
                    whole.then(|| records.iter().map(row_encoding::parse_record).collect());
                let &wire::Append { epoch, start, end, .. } = append;
                Self::Append {
                    store_ref: StoreRef::of(&append.partition)?,
                    epoch,
                    start,
                    end,
                    digest,
                }
            }
            _ => return None,
        })
    }
}

impl StoreRef {
    fn of(partition: &Option<wire::Partition>) -> Option<Self> {
        let partition = partition.as_ref()?;
        let store = STORES.iter().position(|&name| name == partition.store)?;
        Some(Self { task: row_encoding::task_of(partition.task), store })
    }

    fn event(self, sent: Micros, node_call: NodeCall) -> Event {
        Event::Partition { task: self.task, store: self.store, sent, node_call }
    }
}

impl DelayedRequest {
    /// Sends it at last, now that a newer owner has opened.
    pub async fn deliver(self, worker: Arc<Worker>, peers: Arc<Peers>) {
        let sent = worker.worker_config.clock.now();
        let call = || peers.call(&self.address, Lane::Bulk, self.body.clone(), DELIVERY_TIMEOUT);
        let Some(reply) = reply_of(&call().await) else { return };
        // The interceptor records a segment by itself, but cannot know that an open is stale.
        if matches!(self.body, request::Body::Open(_)) {
            worker.record(self.store_ref.event(sent, NodeCall::Forged(Forgery::LateOpen, reply)));
        }
        worker.tell(WorkerEvent::Delivered(self.store_ref.task));
    }
}

impl DelayedAnswer {
    /// Whether its stream was still there to take it.
    pub fn deliver(self) -> bool {
        let message = Replies { packed: self.packed.into(), ..Default::default() };
        self.stream.unbounded_send(message).is_ok()
    }
}

/// What the node said, if it said anything.
pub(crate) fn reply_of(result: &Result<reply::Body, CallError>) -> Option<Reply> {
    match result {
        Ok(_) => Some(Reply::Accepted),
        Err(CallError::Refused(refusal)) => Some(refused(refusal)),
        Err(CallError::Unreachable(_) | CallError::TimedOut) => None,
    }
}

fn refused(refusal: &wire::Refusal) -> Reply {
    match refusal.reason() {
        Reason::Fenced => Reply::Fenced,
        Reason::WrongOffset => Reply::WrongOffset,
        Reason::NotPrimary => Reply::NotPrimary,
        _ => Reply::Refused,
    }
}
