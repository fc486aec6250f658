//! One request from its arrival to its answer: the faults that it meets, and its counting.

use std::io;
use std::sync::Arc;

use hyper::body::Incoming;
use hyper::{Method, Request, StatusCode};
use parking_lot::Mutex;
use serde_json::json;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::api::{Api, Received};
use crate::counts::Kind;
use crate::error::{Code, Result};
use crate::faults::DrawnFault;
use crate::link::Link;
use crate::operation::Operation;
use crate::payload::Payload;
use crate::reply::Reply;
use crate::store::Store;
use crate::throttle::Throttle;
use crate::{Counts, Faults, Listed, Outage, blocking};

pub struct Service {
    api: Api,
    faults: watch::Sender<Faults>,
    throttle: Mutex<Throttle>,
    uplink: Link,
    downlink: Link,
    counts: Mutex<Counts>,
}

impl Service {
    pub fn new(store: Store, faults: Faults) -> Self {
        Self {
            api: Api::new(store),
            faults: watch::Sender::new(faults),
            throttle: Mutex::new(Throttle::new(Instant::now())),
            uplink: Link::default(),
            downlink: Link::default(),
            counts: Mutex::default(),
        }
    }

    /// An error closes the connection without an answer.
    pub async fn serve(self: Arc<Self>, request: Request<Incoming>) -> io::Result<Reply> {
        let (head, body) = request.into_parts();
        let mut payload = Payload::new(body);
        if let Some(path) = head.uri.path().strip_prefix("/_control/") {
            let (path, document) = (path.to_owned(), payload.document().await);
            let reply = blocking(move || self.control(&head.method, &path, &document?));
            return Ok(reply.await.unwrap_or_else(Reply::from));
        }
        let operation = Operation::parse(head);
        let kind = operation.as_ref().map_or(Kind::Other, Operation::kind);
        self.counts.lock().of(kind).requests += 1;
        let (mut faults, mut arrived) = (self.faults.borrow().clone(), Instant::now());
        self.refuse_in_outage(&faults)?;
        let drawn_fault =
            operation.as_ref().map_or(DrawnFault::Served, |op| self.draw(&faults, op));
        let received = match (operation, drawn_fault) {
            (Err(error), _) => Err(error),
            (_, DrawnFault::Throttled) => Err(Code::SlowDown.because("reduce your request rate")),
            (_, DrawnFault::Failed) => Err(Code::InternalError.because("a fault, as asked for")),
            (_, DrawnFault::Denied) => Err(Code::AccessDenied.because("a fault, as asked for")),
            (Ok(operation), _) => self.api.receive(operation, &mut payload).await,
        };
        payload.drain().await;
        self.counts.lock().of(kind).bytes += payload.received_bytes;
        // Only with its body read can a caller be seen to give up, and its connection be closed.
        if faults.outage.is_some() {
            (faults, arrived) = (self.wait_out_outage().await?, Instant::now());
        }

        let total_bytes_per_s = || self.faults.borrow().total_bytes_per_s;
        if total_bytes_per_s().is_some() {
            self.uplink.carry(payload.received_bytes, total_bytes_per_s).await;
            arrived = Instant::now();
        }
        let sent = arrived + faults.travel_time(payload.received_bytes);
        if let DrawnFault::Late(delay) = drawn_fault {
            tokio::spawn(self.carry_out_at(sent + delay, received));
            return Err(hang_up());
        }
        // A request takes effect at any moment of its latency, so that requests pass each other.
        let latency = faults.draw_latency();
        let effect = sent + latency.mul_f64(fastrand::f64());
        let reply = self.clone().carry_out_at(effect, received).await;
        sleep_until(sent + latency + faults.travel_time(reply.size_bytes())).await;
        self.downlink.carry(reply.size_bytes(), total_bytes_per_s).await;
        if drawn_fault == DrawnFault::AnswerLost {
            return Err(hang_up());
        }
        self.counts.lock().of(kind).bytes += reply.size_bytes();
        Ok(reply)
    }

    async fn wait_out_outage(&self) -> io::Result<Faults> {
        let mut faults = self.faults.subscribe();
        let served = faults.wait_for(|faults| faults.outage != Some(Outage::Hang));
        let faults = served.await.expect("we hold the sender").clone();
        self.refuse_in_outage(&faults).map(|()| faults)
    }

    fn refuse_in_outage(&self, faults: &Faults) -> io::Result<()> {
        if faults.outage == Some(Outage::Refuse) {
            self.counts.lock().failed += 1;
            return Err(hang_up());
        }
        Ok(())
    }

    fn draw(&self, faults: &Faults, operation: &Operation) -> DrawnFault {
        let writes = operation.kind().writes();
        let (of_prefix, of_bucket) = match writes {
            true => (faults.prefix_writes_per_s, faults.bucket_writes_per_s),
            false => (faults.prefix_reads_per_s, faults.bucket_reads_per_s),
        };
        let admit = |name, limit| self.throttle.lock().admit(name, writes, limit, Instant::now());
        if !of_prefix.is_none_or(|limit| admit(operation.prefix(), limit))
            || !of_bucket.is_none_or(|limit| admit(operation.bucket.clone(), limit))
        {
            self.counts.lock().throttled += 1;
            return DrawnFault::Throttled;
        }
        let drawn_fault = faults.draw(operation.kind());
        if drawn_fault != DrawnFault::Served {
            self.counts.lock().failed += 1;
        }
        drawn_fault
    }

    async fn carry_out_at(self: Arc<Self>, when: Instant, received: Result<Received>) -> Reply {
        sleep_until(when).await;
        blocking(move || self.api.carry_out(received?)).await.unwrap_or_else(Reply::from)
    }

    fn control(&self, method: &Method, path: &str, document: &str) -> Result<Reply> {
        let store = &self.api.store;
        let answer = match (method.as_str(), path.split_once('/').unwrap_or((path, ""))) {
            ("GET", ("faults", "")) => json!(*self.faults.borrow()),
            ("PUT", ("faults", "")) => {
                let faults = document.parse().map_err(|why| Code::InvalidArgument.because(why))?;
                tracing::info!("the faults are now {document}");
                self.faults.send_replace(faults);
                json!(*self.faults.borrow())
            }
            ("GET", ("counts", "")) => json!(self.counts()),
            ("PUT", ("buckets", name)) => json!(store.create_bucket(name)?),
            ("GET", ("buckets", name)) => {
                let objects = store.bucket(name)?.with_index(Clone::clone).into_iter();
                let listed =
                    objects.map(|(key, object)| Listed { key, size_bytes: object.size_bytes });
                json!(listed.collect::<Vec<_>>())
            }
            _ => return Err(Code::NotImplemented.because("try faults, counts or buckets/NAME")),
        };
        Ok(Reply::text(StatusCode::OK, "application/json", format!("{answer}\n")))
    }

    fn counts(&self) -> Counts {
        let mut counts = *self.counts.lock();
        for (objects, bytes) in self.api.store.buckets().values().map(|bucket| bucket.stored()) {
            counts.stored_objects += objects;
            counts.stored_bytes += bytes;
        }
        counts
    }
}

fn hang_up() -> io::Error {
    io::ErrorKind::ConnectionAborted.into()
}

/// Tokio's own would wait for its next millisecond, even with no latency set.
async fn sleep_until(when: Instant) {
    if when > Instant::now() {
        tokio::time::sleep_until(when).await;
    }
}
