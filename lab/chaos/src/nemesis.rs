//! Decides when which fault strikes: first one at a time, then several at once.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};

use crate::faults::{FAULTS, Fault, Strike};
use crate::stage::Stage;

/// Each lane runs one fault after another. They join at these shares of the run.
const LANES: [f64; 3] = [0.0, 0.15, 0.4];
/// A fault that finds its target busy, or misses its moment, is tried again for this long.
const PERSISTENCE: Duration = Duration::from_secs(8);
const RETRY_AFTER: Duration = Duration::from_millis(500);

struct Nemesis<'a> {
    stage: &'a Stage,
    faults: Vec<&'static Fault>,
    /// Every fault is drawn once before any is drawn again.
    deck: RefCell<Vec<&'static Fault>>,
    rng: RefCell<Rng>,
    running: Cell<usize>,
    begun: Cell<u64>,
}

/// Returns once the time is up and every fault has been undone.
pub(crate) async fn rage(stage: &Stage) {
    let options = &stage.options;
    let wanted = |fault: &&Fault| match options.faults.is_empty() {
        true => fault.is_possible(stage),
        false => options.faults.iter().any(|name| name == fault.name),
    };
    let nemesis = Nemesis {
        stage,
        faults: FAULTS.iter().filter(wanted).collect(),
        deck: RefCell::default(),
        rng: RefCell::new(Rng::with_seed(options.seed)),
        running: Cell::new(0),
        begun: Cell::new(0),
    };
    let start = Instant::now();
    let lane =
        |share| nemesis.lane(start + options.duration.mul_f64(share), start + options.duration);
    join_all(LANES.map(lane)).await;
}

impl Nemesis<'_> {
    async fn lane(&self, start: Instant, end: Instant) {
        sleep_until(start).await;
        let longest_rest = (self.stage.options.duration / 30).min(Duration::from_secs(6));
        while Instant::now() < end {
            let rest = longest_rest.mul_f64(self.rng.borrow_mut().f64());
            sleep_until(end.min(Instant::now() + rest)).await;
            let Some(fault) = self.draw() else { return sleep_until(end).await };
            let mut rng = self.rng.borrow_mut().fork();
            let last_attempt = end.min(Instant::now() + PERSISTENCE);
            while Instant::now() < last_attempt && !self.strike(fault, rng.fork()).await {
                sleep(RETRY_AFTER).await;
            }
        }
    }

    fn draw(&self) -> Option<&'static Fault> {
        let mut deck = self.deck.borrow_mut();
        if deck.is_empty() {
            deck.clone_from(&self.faults);
            self.rng.borrow_mut().shuffle(&mut deck);
        }
        deck.pop()
    }

    /// Whether the fault really happened.
    async fn strike(&self, fault: &'static Fault, rng: Rng) -> bool {
        let (stage, name) = (self.stage, fault.name);
        let others = self.running.replace(self.running.get() + 1);
        let begun = self.begun.replace(self.begun.get() + 1);
        let result = (fault.strike)(Strike { stage, name, rng }).await;
        self.running.set(self.running.get() - 1);
        match &result {
            Ok(()) => {
                *stage.tally.lock().faults.entry(name).or_default() += 1;
                let alone = others == 0 && self.begun.get() == begun + 1;
                stage.reach(if alone { "fault_alone" } else { "fault_overlapping" });
                stage.remark(format!("{name} is over")).await;
            }
            Err(why) => tracing::info!("{name} is not counted: {why:#}"),
        }
        result.is_ok()
    }
}
