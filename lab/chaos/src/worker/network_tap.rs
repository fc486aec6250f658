//! Stands between a worker's client and the nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc;
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use tidemark_checker::{Digest, Event, Forgery, Micros, Observation, Reply, Sighting};
use tidemark_protocol::wire::{self, Replies, Requests, reply, request};
use tidemark_protocol::{Reason, Records};
use tidemark_rpc::{Broken, CallError, Grpc, Lane, Network, Peers};

use super::Worker;
use crate::message::{News, Trap};
use crate::rows::{self, STORES};

const DELIVERY_LIMIT: Duration = Duration::from_secs(10);

pub(super) struct NetworkTap {
    worker: Arc<Worker>,
    grpc: Grpc,
}

/// A request that a trap has kept from leaving.
pub(super) struct HeldRequest {
    address: String,
    place: Place,
    body: request::Body,
}

/// An answer that a trap has kept from arriving.
pub(super) struct HeldAnswer {
    /// The lowest offset at which it was read.
    pub offset: u64,
    reply: wire::Reply,
    stream: mpsc::UnboundedSender<Replies>,
}

#[derive(Clone, Copy)]
struct Place {
    task: u32,
    store: usize,
}

/// What must be remembered of a request in order to record its reply.
enum Call {
    Read { task: u32 },
    Open { place: Place, log_end: u64 },
    Watch { place: Place, epoch: u64 },
    Append { place: Place, epoch: u64, start: u64, end: u64, digest: Option<Digest> },
}

struct Stream {
    worker: Arc<Worker>,
    address: String,
    calls: Mutex<BTreeMap<u64, (Micros, Call)>>,
    late: mpsc::UnboundedSender<Replies>,
}

impl NetworkTap {
    pub fn new(worker: Arc<Worker>, grpc: Grpc) -> Self {
        Self { worker, grpc }
    }
}

impl Network for NetworkTap {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        let (late, late_replies) = mpsc::unbounded();
        let (worker, calls) = (self.worker.clone(), Mutex::default());
        let outward = Arc::new(Stream { worker, address: address.into(), calls, late });
        let inward = outward.clone();
        let requests = requests.map(move |mut batch| {
            batch.requests.retain(|request| outward.lets_out(request));
            batch
        });
        let route = self.worker.briefing.nodes.get(address).map_or(address, String::as_str);
        let replies = self.grpc.connect(route, requests.boxed()).map(move |batch| {
            let replies = batch?.replies.into_iter().filter_map(|reply| inward.let_in(reply));
            Ok(Replies { replies: replies.collect() })
        });
        let ended = stream::iter([Err(Broken::Lost("the stream ended".into()))]);
        stream::select(replies.chain(ended), late_replies.map(Ok)).boxed()
    }
}

impl Stream {
    fn lets_out(&self, request: &wire::Request) -> bool {
        let Some(body) = &request.body else { return true };
        let Some(call) = Call::of(body) else { return true };
        let trap = match call {
            Call::Open { place, .. } => Some((Trap::Open, place)),
            Call::Append { place, digest: Some(_), .. } => Some((Trap::Segment, place)),
            _ => None,
        };
        if let Some((trap, place)) = trap {
            let mut desk = self.worker.desk(place.task);
            if desk.armed.contains(&trap) {
                desk.held_requests.entry(trap).or_insert_with(|| {
                    self.worker.tell(News::Sprung(place.task, trap));
                    HeldRequest { address: self.address.clone(), place, body: body.clone() }
                });
                return false;
            }
        }
        self.calls.lock().insert(request.id, (self.worker.briefing.clock.now(), call));
        true
    }

    fn let_in(&self, reply: wire::Reply) -> Option<wire::Reply> {
        let call = self.calls.lock().remove(&reply.id);
        match (call, &reply.body) {
            (Some((_, Call::Read { task })), Some(reply::Body::Answers(answers))) => {
                if let Some(held) = &mut self.worker.desk(task).held_answers {
                    let offset = answers.stores.iter().map(|answer| answer.offset).min()?;
                    held.push(HeldAnswer { offset, reply, stream: self.late.clone() });
                    return None;
                }
            }
            (Some((sent, call)), Some(body)) => self.record(sent, call, body),
            _ => {}
        }
        Some(reply)
    }

    fn record(&self, sent: Micros, call: Call, body: &reply::Body) {
        let worker = &self.worker;
        if let Call::Append { place, epoch, start, end, digest } = call {
            let reply = match body {
                reply::Body::Refusal(refusal) => refused(refusal),
                _ => Reply::Accepted,
            };
            worker
                .record(place.event(sent, Sighting::Segment { epoch, start, end, digest, reply }));
        }
        match (call, body) {
            (Call::Open { place, log_end }, reply::Body::Description(description)) => {
                let &wire::Description { epoch, incarnation, applied, durable, .. } = description;
                let stream_time_ms = Some(description.stream_time_ms);
                let state = Observation { incarnation, applied, durable, stream_time_ms };
                worker.desk(place.task).incarnations.insert((place.store, epoch), incarnation);
                worker.record(place.event(sent, Sighting::Granted { epoch, log_end, state }));
            }
            (
                Call::Watch { place, epoch } | Call::Append { place, epoch, .. },
                &reply::Body::Progress(wire::Progress { applied, durable, .. }),
            ) => {
                let incarnation = worker.desk(place.task).incarnations[&(place.store, epoch)];
                let state = Observation { incarnation, applied, durable, stream_time_ms: None };
                worker.record(place.event(sent, Sighting::Offsets(state)));
            }
            _ => {}
        }
    }
}

impl Call {
    fn of(body: &request::Body) -> Option<Self> {
        Some(match body {
            request::Body::Read(read) => Self::Read { task: rows::task_of(read.task) },
            request::Body::Open(open) => {
                Self::Open { place: Place::of(&open.partition)?, log_end: open.log_end }
            }
            request::Body::Watch(watch) => {
                Self::Watch { place: Place::of(&watch.partition)?, epoch: watch.epoch }
            }
            // A part before the last changes nothing.
            request::Body::Append(append) if append.part.is_none_or(|part| part.last) => {
                let records = Records::parse(append.records.clone()).expect("a malformed segment");
                let whole = append.part.is_none();
                let digest = whole.then(|| records.iter().map(rows::parse_record).collect());
                let &wire::Append { epoch, start, end, .. } = append;
                Self::Append { place: Place::of(&append.partition)?, epoch, start, end, digest }
            }
            _ => return None,
        })
    }
}

impl Place {
    fn of(partition: &Option<wire::Partition>) -> Option<Self> {
        let partition = partition.as_ref()?;
        let store = STORES.iter().position(|&name| name == partition.store)?;
        Some(Self { task: rows::task_of(partition.task), store })
    }

    fn event(self, sent: Micros, sighting: Sighting) -> Event {
        Event::Partition { task: self.task, store: self.store, sent, sighting }
    }
}

impl HeldRequest {
    /// Sends it at last, now that a newer owner has opened.
    pub async fn deliver(self, worker: Arc<Worker>, peers: Arc<Peers>) {
        let sent = worker.briefing.clock.now();
        let call = || peers.call(&self.address, Lane::Bulk, self.body.clone(), DELIVERY_LIMIT);
        let Some(reply) = reply_of(&call().await) else { return };
        // The tap has recorded a segment. It cannot know that an open is too late.
        if matches!(self.body, request::Body::Open(_)) {
            worker.record(self.place.event(sent, Sighting::Forged(Forgery::LateOpen, reply)));
        }
        worker.tell(News::Delivered(self.place.task));
    }
}

impl HeldAnswer {
    /// Whether its stream was still there to take it.
    pub fn deliver(self) -> bool {
        self.stream.unbounded_send(Replies { replies: vec![self.reply] }).is_ok()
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
