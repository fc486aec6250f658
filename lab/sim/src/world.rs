use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use crate::actors::{Nodes, Office, Workers};
use crate::ambush::Ambushes;
use crate::dice::Dice;
use crate::faults::Storm;
use crate::machine::{Clock, Executor, Host, Listeners, Log, Objects, Process, Troubles};
use crate::oracle::Ledgers;
use crate::plan::Plan;
use crate::trace::{Trace, Violation};

/// The state that all parts of one run share.
pub(crate) struct World {
    pub(crate) plan: Plan,
    pub(crate) dice: Dice,
    pub(crate) trace: Trace,
    narrate: bool,

    pub(crate) executor: Arc<Executor>,
    pub(crate) nature: Process,
    pub(crate) listeners: Listeners,
    pub(crate) objects: Arc<Objects>,
    pub(crate) log: Log,

    pub(crate) nodes: Nodes,
    pub(crate) workers: Workers,
    pub(crate) office: Office,

    pub(crate) storm: Storm,
    pub(crate) troubles: Troubles,
    pub(crate) ambushes: Ambushes,
    pub(crate) ledgers: Ledgers,
}

impl World {
    pub(crate) fn new(seed: u64, trace: Trace, narrate: bool) -> Arc<Self> {
        let dice = Dice::new(seed);
        let plan = Plan::draw(&dice);
        let executor = Executor::new(dice.bits(), plan.stall);
        Arc::new(Self {
            nature: Process::start(&executor, Host::Nature, Clock::TRUE),
            listeners: Listeners::default(),
            objects: Arc::default(),
            log: Log::new(&plan),
            nodes: Nodes::default(),
            workers: Workers::new(&plan),
            office: Office::default(),
            storm: Storm::default(),
            troubles: Troubles::default(),
            ambushes: Ambushes::default(),
            ledgers: Ledgers::new(&plan),
            plan,
            dice,
            trace,
            narrate,
            executor,
        })
    }

    /// Starts a process with a clock of its own.
    pub(crate) fn start(&self, host: Host) -> Process {
        let drift_ppm = self.plan.drift_ppm;
        let rate_ppm = self.dice.within(1_000_000 - drift_ppm..1_000_001 + drift_ppm);
        let clock = Clock::new(self.dice.millis(0..1_000_000_000), rate_ppm);
        let process = Process::start(&self.executor, host, clock);
        self.note(format_args!("{process:?} starts"));
        process
    }

    /// Waits in true time.
    pub(crate) async fn sleep(&self, duration: Duration) {
        self.nature.sleep(duration).await;
    }

    /// Waits up to `limit` for `condition`, and says whether it came.
    pub(crate) async fn until(&self, limit: Duration, condition: impl Fn() -> bool) -> bool {
        let deadline = self.executor.now() + limit;
        while !condition() {
            if self.executor.now() >= deadline {
                return false;
            }
            self.sleep(Duration::from_millis(250)).await;
        }
        true
    }

    /// Tells whoever is replaying this seed.
    pub(crate) fn note(&self, event: fmt::Arguments<'_>) {
        if self.narrate {
            println!("{:11.6} {event}", self.executor.now().as_secs_f64());
        }
    }

    /// Ends the run as a failure.
    pub(crate) fn violate(&self, kind: &'static str, detail: String) {
        self.note(format_args!("VIOLATION {kind}: {detail}"));
        self.trace.violate(Violation { kind, detail, at: self.executor.now() });
    }
}
