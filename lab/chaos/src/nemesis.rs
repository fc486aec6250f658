//! Schedules the faults: first one at a time, then up to three at once.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};

use crate::constants::{FAULT_RETRY_AFTER, FAULT_RETRY_FOR};
use crate::faults::{FAULTS, Fault, Injection};
use crate::run_context::RunContext;

/// When each of three concurrent injectors starts, as a share of the run.
const INJECTOR_STARTS: [f64; 3] = [0.0, 0.15, 0.4];

struct Nemesis<'a> {
    context: &'a RunContext,
    faults: Vec<&'static Fault>,
    /// Faults are drawn without replacement, and this is refilled when it is empty.
    undrawn: RefCell<Vec<&'static Fault>>,
    rng: RefCell<Rng>,
    running: Cell<usize>,
    begun: Cell<u64>,
}

/// Returns once the time is up and every fault has been undone.
pub(crate) async fn run(context: &RunContext) {
    let options = &context.options;
    let wanted = |fault: &&Fault| match options.faults.is_empty() {
        true => fault.is_possible(context),
        false => options.faults.iter().any(|name| name == fault.name),
    };
    let nemesis = Nemesis {
        context,
        faults: FAULTS.iter().filter(wanted).collect(),
        undrawn: RefCell::default(),
        rng: RefCell::new(Rng::with_seed(options.seed)),
        running: Cell::new(0),
        begun: Cell::new(0),
    };
    let start = Instant::now();
    let injector =
        |share| nemesis.injector(start + options.duration.mul_f64(share), start + options.duration);
    join_all(INJECTOR_STARTS.map(injector)).await;
}

impl Nemesis<'_> {
    async fn injector(&self, start: Instant, end: Instant) {
        sleep_until(start).await;
        let longest_rest = (self.context.options.duration / 30).min(Duration::from_secs(6));
        while Instant::now() < end {
            let rest = longest_rest.mul_f64(self.rng.borrow_mut().f64());
            sleep_until(end.min(Instant::now() + rest)).await;
            let Some(fault) = self.draw() else { return sleep_until(end).await };
            let mut rng = self.rng.borrow_mut().fork();
            let last_attempt = end.min(Instant::now() + FAULT_RETRY_FOR);
            while Instant::now() < last_attempt && !self.inject(fault, rng.fork()).await {
                sleep(FAULT_RETRY_AFTER).await;
            }
        }
    }

    fn draw(&self) -> Option<&'static Fault> {
        let mut undrawn = self.undrawn.borrow_mut();
        if undrawn.is_empty() {
            undrawn.clone_from(&self.faults);
            self.rng.borrow_mut().shuffle(&mut undrawn);
        }
        undrawn.pop()
    }

    /// Whether the fault took effect.
    async fn inject(&self, fault: &'static Fault, rng: Rng) -> bool {
        let (context, name) = (self.context, fault.name);
        let others = self.running.replace(self.running.get() + 1);
        let begun = self.begun.replace(self.begun.get() + 1);
        let result = (fault.inject)(Injection { context, name, rng }).await;
        self.running.set(self.running.get() - 1);
        match &result {
            Ok(()) => {
                *context.coverage.lock().faults.entry(name).or_default() += 1;
                let alone = others == 0 && self.begun.get() == begun + 1;
                context.reach(if alone { "fault_alone" } else { "fault_overlapping" });
                context.note(format!("{name} is over")).await;
            }
            Err(why) => tracing::info!("{name} is not counted: {why:#}"),
        }
        result.is_ok()
    }
}
