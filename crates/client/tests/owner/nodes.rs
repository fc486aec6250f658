//! Two nodes that serve one small store, and misbehave on cue.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, pending};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tidemark_protocol::wire::open::Proof;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{QueryRef, Reason, Record, Records, Refusal, ResultRef, Timestamp};
use tidemark_rpc::{Broken, Network, Session, exchange};

pub const FIRST: &str = "first";
pub const SECOND: &str = "second";

/// What becomes of one request.
pub enum Cue {
    Serve,
    /// It is never looked at.
    Ignore,
    /// It is refused, and not carried out.
    Refuse(Reason),
    /// It waits this long before it is looked at.
    ArriveLate(Duration),
    /// It is carried out, and its reply waits this long.
    ReplyLate(Duration),
    /// It is carried out, and this is sent in place of its reply.
    Reply(reply::Body),
}

type Script = Box<dyn FnMut(&str, &request::Body) -> Cue + Send>;

#[derive(Clone)]
pub struct Nodes {
    env: Env,
    pub state: Arc<Mutex<State>>,
}

#[derive(Clone, Default)]
pub struct Rows {
    pub offset: u64,
    pub values: BTreeMap<Vec<u8>, Bytes>,
}

#[derive(Default)]
pub struct State {
    pub applied: Rows,
    pub durable: Rows,
    pub storage_is_down: bool,
    /// The standby reaches the primary, whatever the client's own requests to that meet.
    pub relays: bool,
    /// The first node takes no requests until then, as when it has a long queue.
    pub held_back_until: Instant,
    pub has_readers: bool,
    /// An operator drops the store straight after each open.
    pub drops_after_open: bool,
    /// Every request so far, and the node that it went to.
    pub requests: Vec<(String, request::Body)>,
    script: Option<Script>,
    takeovers: u64,
    pub epoch: u64,
    parts: Vec<Bytes>,
}

impl Nodes {
    pub fn new(env: Env) -> Self {
        Self { env, state: Arc::default() }
    }

    pub fn script(&self, script: impl FnMut(&str, &request::Body) -> Cue + Send + 'static) {
        self.state.lock().script = Some(Box::new(script));
    }

    /// The primary and the standby change places, and what was not durable is gone.
    pub fn take_over(&self) {
        let mut state = self.state.lock();
        state.takeovers += 1;
        state.applied = state.durable.clone();
    }

    /// How many reads `node` has been sent.
    pub fn reads(&self, node: &str) -> usize {
        let requests = &self.state.lock().requests;
        requests
            .iter()
            .filter(|(to, body)| to == node && matches!(body, request::Body::Read(_)))
            .count()
    }
}

impl State {
    fn route(&self) -> wire::Route {
        let (primary, standby) = [(FIRST, SECOND), (SECOND, FIRST)][self.takeovers as usize % 2];
        let members = vec![FIRST.into(), SECOND.into()];
        wire::Route {
            primary: primary.into(),
            standby: standby.into(),
            version: self.takeovers + 1,
            members,
            ..Default::default()
        }
    }

    fn serve(&mut self, node: &str, body: request::Body) -> Result<reply::Body, Refusal> {
        match body {
            request::Body::Locate(_) => Ok(reply::Body::Route(self.route())),
            request::Body::Read(read) => Ok(self.read(&read)),
            request::Body::ReportReads(_) => Ok(reply::Body::Done(wire::Done {})),
            request::Body::Relay(relay) if self.relays => {
                self.serve(&self.route().primary, relay.into_request().unwrap())
            }
            _ if node != self.route().primary => Err(Refusal::new(Reason::NotPrimary, "")),
            request::Body::Describe(_) => Ok(self.description()),
            request::Body::Open(open) => {
                if matches!(open.proof, Some(Proof::AfterEpoch(epoch)) if epoch != self.epoch) {
                    return Err(Refusal::new(Reason::Fenced, ""));
                }
                (self.epoch, self.durable) = (self.epoch + 1, self.applied.clone());
                let description = self.description();
                self.epoch += u64::from(self.drops_after_open);
                Ok(description)
            }
            request::Body::WatchReaders(_) => {
                Ok(reply::Body::Readers(wire::Readers { has_readers: self.has_readers }))
            }
            request::Body::Append(append) => self.append(append),
            request::Body::Watch(watch) => self.progress(watch.epoch, watch.flush),
            _ => Err(Refusal::new(Reason::Invalid, "")),
        }
    }

    fn description(&self) -> reply::Body {
        let (epoch, applied, durable) = (self.epoch, self.applied.offset, self.durable.offset);
        let description = wire::Description {
            epoch,
            incarnation: 1,
            store_id: 7,
            applied,
            durable,
            ..Default::default()
        };
        reply::Body::Description(description.into())
    }

    fn read(&self, read: &wire::Read) -> reply::Body {
        let mut results = Vec::new();
        // Only some of the keys, as a node may do.
        for (query, asked) in QueryRef::all(&read.queries).enumerate().take(100) {
            let key = match asked {
                QueryRef::Get(_, key) => key,
                QueryRef::Range(_, range) => {
                    let (rows, mut page) = (self.durable.values.iter(), Vec::new());
                    let rows = range.direction.arrange(rows).filter(|it| range.keys.contains(it.0));
                    for (key, value) in rows.clone().take(range.limit) {
                        Record { key, value: Some(value), timestamp: Timestamp::ZERO }
                            .pack(&mut page);
                    }
                    let more = rows.count() > range.limit;
                    ResultRef { query, rows: &page, more }.pack(&mut results);
                    continue;
                }
            };
            match self.durable.values.get(key) {
                Some(value) => {
                    let row = Record { key, value: Some(value), timestamp: Timestamp::ZERO };
                    ResultRef::pack_row(query, row, &mut results);
                }
                None => ResultRef { query, rows: &[], more: false }.pack(&mut results),
            }
        }
        let stores = vec![wire::Answer {
            offset: self.durable.offset,
            epoch: self.epoch,
            ..Default::default()
        }];
        reply::Body::Answers(wire::Answers {
            stores,
            results: results.into(),
            ..Default::default()
        })
    }

    fn append(&mut self, append: wire::Append) -> Result<reply::Body, Refusal> {
        self.progress(append.epoch, false)?;
        if append.start != self.applied.offset {
            return Err(Refusal {
                applied: self.applied.offset,
                ..Refusal::new(Reason::WrongOffset, "")
            });
        }
        let part = append.part.unwrap_or(wire::Part { upload: 0, index: 0, last: true });
        self.parts.truncate(part.index as usize);
        self.parts.push(append.records);
        if part.last {
            for record in Records::parse(self.parts.concat().into()).unwrap().iter() {
                self.applied
                    .values
                    .insert(record.key.into(), record.value.unwrap().to_vec().into());
            }
            self.applied.offset = append.end;
        }
        self.progress(append.epoch, append.flush)
    }

    fn progress(&mut self, epoch: u64, flush: bool) -> Result<reply::Body, Refusal> {
        if epoch != self.epoch {
            return Err(Refusal::new(Reason::Fenced, ""));
        }
        if flush && !self.storage_is_down {
            self.durable = self.applied.clone();
        }
        let (applied, durable) = (self.applied.offset, self.durable.offset);
        let placement_version = self.route().version;
        Ok(reply::Body::Progress(wire::Progress {
            wanted_snapshot: 0,
            last_snapshot: 0,
            applied,
            durable,
            floor: durable,
            placement_version,
            file_bounds: None,
        }))
    }
}

struct Stream {
    nodes: Nodes,
    address: String,
}

impl Session for Stream {
    fn poll_ready(&self, cx: &mut Context<'_>) -> Poll<()> {
        let (env, until) = (&self.nodes.env, self.nodes.state.lock().held_back_until);
        if self.address != FIRST || env.now() >= until {
            return Poll::Ready(());
        }
        let waker = cx.waker().clone();
        env.detach(env.sleep_until(until).map(move |()| waker.wake()));
        Poll::Pending
    }

    fn answer(
        self: Arc<Self>,
        body: request::Body,
    ) -> BoxFuture<'static, Result<reply::Body, Refusal>> {
        let cue = {
            let mut state = self.nodes.state.lock();
            state.requests.push((self.address.clone(), body.clone()));
            state.script.as_mut().map_or(Cue::Serve, |script| script(&self.address, &body))
        };
        async move {
            let env = &self.nodes.env;
            match (&cue, &body) {
                (Cue::Ignore, _) => pending().await,
                (Cue::Refuse(reason), _) => return Err(Refusal::new(*reason, "")),
                (Cue::ArriveLate(delay), _) => env.sleep(*delay).await,
                (_, request::Body::Watch(_)) => env.sleep(Duration::from_millis(100)).await,
                (_, request::Body::WatchReaders(watch)) => {
                    let until = env.now() + Duration::from_millis(watch.wait_ms.into());
                    while env.now() < until && !self.nodes.state.lock().has_readers {
                        env.sleep(Duration::from_millis(10)).await;
                    }
                }
                _ => {}
            }
            let reply = self.nodes.state.lock().serve(&self.address, body);
            match cue {
                Cue::ReplyLate(delay) => env.sleep(delay).await,
                Cue::Reply(other) => return Ok(other),
                _ => {}
            }
            reply
        }
        .boxed()
    }
}

impl Network for Nodes {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, wire::Requests>,
    ) -> BoxStream<'static, Result<wire::Replies, Broken>> {
        let session = Arc::new(Stream { nodes: self.clone(), address: address.into() });
        exchange(self.env.clone(), session, requests).map(Ok).boxed()
    }
}
