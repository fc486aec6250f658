//! What the tasks of one worker share.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tidemark_payments::ReadDigest;
use tokio::sync::{Mutex, SetOnce};
use tokio::time::{Instant, sleep, sleep_until};

use crate::constants::{DIGESTS_EVERY, MACHINE_SAMPLE_EVERY, MAX_DIGESTS};
use crate::machines::Counters;
use crate::message::{RunConfig, WorkerMessage};
use crate::schedule::Ticker;
use crate::timeline::Work;
use crate::transport::Outbox;

/// What the tasks of a worker share: the clock, the counters and the connection to the coordinator.
pub(super) struct Shared {
    pub run_config: RunConfig,
    /// Since the last second ended.
    pub work: RefCell<Work>,
    pub finishing: Cell<bool>,
    digests: RefCell<Vec<(u32, ReadDigest)>>,
    moved: RefCell<BTreeSet<u32>>,
    origin: SetOnce<Instant>,
    /// Each task's, when the load started.
    first_positions: RefCell<Vec<u64>>,
    outbox: Mutex<Outbox<WorkerMessage>>,
}

impl Shared {
    pub fn new(run_config: RunConfig, outbox: Outbox<WorkerMessage>) -> Self {
        Self {
            run_config,
            work: RefCell::default(),
            finishing: Cell::new(false),
            digests: RefCell::default(),
            moved: RefCell::default(),
            origin: SetOnce::new(),
            first_positions: RefCell::default(),
            outbox: Mutex::new(outbox),
        }
    }

    pub fn note_arrival(&self, task: u32) {
        if self.has_started() {
            self.moved.borrow_mut().insert(task);
        }
    }

    /// Whether the task came here after the load had started.
    pub fn has_moved(&self, task: u32) -> bool {
        self.moved.borrow().contains(&task)
    }

    pub fn first_position(&self, task: u32) -> u64 {
        self.first_positions.borrow()[task as usize]
    }

    pub fn has_started(&self) -> bool {
        self.origin.initialized()
    }

    pub fn start(&self, ago: Duration, positions: Vec<u64>) {
        self.first_positions.replace(positions);
        self.origin.set(Instant::now() - ago).expect("the load starts once");
    }

    pub async fn started(&self) {
        self.origin.wait().await;
    }

    pub fn origin(&self) -> Instant {
        *self.origin.get().expect("the load has started")
    }

    /// The time since the load started.
    pub fn now(&self) -> Duration {
        self.origin().elapsed()
    }

    pub async fn sleep_until(&self, moment: Duration) {
        sleep_until(self.origin() + moment).await;
    }

    /// A ticker that all tasks of this worker share, and that other workers do not.
    pub fn ticker(&self, period: Duration) -> Ticker {
        Ticker::staggered(period, self.run_config.worker, self.run_config.workers.count)
    }

    pub fn queue_digest(&self, task: u32, digest: ReadDigest) {
        self.digests.borrow_mut().push((task, digest));
    }

    /// If so, a task sends them before it goes on.
    pub fn has_too_many_digests(&self) -> bool {
        self.digests.borrow().len() >= MAX_DIGESTS
    }

    pub async fn forward_digests(self: Rc<Self>) {
        self.started().await;
        loop {
            self.sleep_until(self.ticker(DIGESTS_EVERY).after(self.now())).await;
            self.send_digests().await;
        }
    }

    pub async fn report_machine(self: Rc<Self>) {
        loop {
            sleep(MACHINE_SAMPLE_EVERY).await;
            self.send(WorkerMessage::Machine(Counters::read())).await;
        }
    }

    pub async fn send_digests(self: &Rc<Self>) {
        self.send(WorkerMessage::ReadDigests(self.digests.take())).await;
    }

    /// Sends all of it, even if the caller is dropped on the way.
    pub async fn send(self: &Rc<Self>, message: WorkerMessage) {
        let shared = self.clone();
        let sending = async move { shared.outbox.lock().await.send(&message).await };
        // If the connection is broken, the reader of commands finds out too, and ends the process.
        let _ = tokio::task::spawn_local(sending).await;
    }
}
