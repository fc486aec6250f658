use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tidemark_payments::Receipt;
use tokio::sync::{Mutex, SetOnce};
use tokio::time::{Instant, sleep_until};

use crate::link::Outbox;
use crate::message::{Briefing, News};
use crate::pace::Beat;
use crate::timeline::Work;

const RECEIPTS_EVERY: Duration = Duration::from_millis(200);
/// Beyond this many, tasks wait for the checker rather than leave reads unchecked.
const MAX_RECEIPTS: usize = 1 << 16;

/// What the tasks of a worker share: the clock, the counts and the line to the coordinator.
pub(super) struct Desk {
    pub briefing: Briefing,
    /// Since the last second ended.
    pub work: RefCell<Work>,
    pub finishing: Cell<bool>,
    receipts: RefCell<Vec<(u32, Receipt)>>,
    origin: SetOnce<Instant>,
    outbox: Mutex<Outbox<News>>,
}

impl Desk {
    pub fn new(briefing: Briefing, outbox: Outbox<News>) -> Self {
        Self {
            briefing,
            work: RefCell::default(),
            finishing: Cell::new(false),
            receipts: RefCell::default(),
            origin: SetOnce::new(),
            outbox: Mutex::new(outbox),
        }
    }

    pub fn start(&self) {
        self.origin.set(Instant::now()).expect("the load starts once");
    }

    pub async fn started(&self) {
        self.origin.wait().await;
    }

    /// The time since the load started.
    pub fn now(&self) -> Duration {
        self.origin().elapsed()
    }

    pub async fn sleep_until(&self, moment: Duration) {
        sleep_until(self.origin() + moment).await;
    }

    /// A beat that all tasks of this worker share, and that other workers do not.
    pub fn beat(&self, period: Duration) -> Beat {
        Beat::staggered(period, self.briefing.worker, self.briefing.workers.count)
    }

    pub async fn file(self: &Rc<Self>, task: u32, receipt: Receipt) {
        self.receipts.borrow_mut().push((task, receipt));
        if self.receipts.borrow().len() >= MAX_RECEIPTS {
            self.send_receipts().await;
        }
    }

    pub async fn forward_receipts(self: Rc<Self>) {
        self.started().await;
        loop {
            self.sleep_until(self.beat(RECEIPTS_EVERY).after(self.now())).await;
            self.send_receipts().await;
        }
    }

    pub async fn send_receipts(self: &Rc<Self>) {
        self.send(News::Receipts(self.receipts.take())).await;
    }

    /// Sends all of it, even if the caller is dropped on the way.
    pub async fn send(self: &Rc<Self>, news: News) {
        let desk = self.clone();
        let sending = async move { desk.outbox.lock().await.send(&news).await };
        // If the link is broken, the reader of orders finds out too, and ends the process.
        let _ = tokio::task::spawn_local(sending).await;
    }

    fn origin(&self) -> Instant {
        *self.origin.get().expect("the load has started")
    }
}
