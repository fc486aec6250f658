use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use crate::actors::{Nodes, Operator, Workers};
use crate::constants::{
    FIRST_BACKUP_SEED, FIRST_FAMILY_SEED, FIRST_FILTER_SEED, FIRST_HALF_WORKING_SEED,
    FIRST_SLOW_STORAGE_SEED, FIRST_SNAPSHOT_SEED, FIRST_STREAM_SEED, FIRST_TRIM_SEED,
    FIRST_UPGRADE_SEED, MAX_DEAD_ROWS, PIECE_BYTES,
};
use crate::failpoints::Failpoints;
use crate::faults::ActiveFaults;
use crate::machine::{Clock, Executor, Host, Listeners, Log, Objects, Outages, Process};
use crate::oracle::AllFacts;
use crate::oracle::bundles::BundleFacts;
use crate::oracle::placements::GivenTerms;
use crate::oracle::snapshots::AllSnapshotFacts;
use crate::oracle::uploads::Uploads;
use crate::plan::Plan;
use crate::rng::SeededRng;
use crate::trace::{Trace, Violation};

/// The state that all parts of one run share.
pub(crate) struct World {
    pub(crate) plan: Plan,
    pub(crate) rng: SeededRng,
    pub(crate) trace: Trace,
    run_verbosely: bool,

    pub(crate) executor: Arc<Executor>,
    pub(crate) simulator: Process,
    pub(crate) listeners: Listeners,
    pub(crate) objects: Arc<Objects>,
    pub(crate) log: Log,

    pub(crate) nodes: Nodes,
    pub(crate) workers: Workers,
    pub(crate) operator: Operator,

    pub(crate) active: ActiveFaults,
    pub(crate) outages: Outages,
    pub(crate) failpoints: Failpoints,
    pub(crate) facts: AllFacts,
    pub(crate) uploads: Uploads,
    pub(crate) bundles: BundleFacts,
    pub(crate) given_terms: GivenTerms,
    pub(crate) snapshots: AllSnapshotFacts,
}

impl World {
    pub(crate) fn new(seed: u64, trace: Trace, run_verbosely: bool) -> Arc<Self> {
        let rng = SeededRng::new(seed);
        let mut plan = Plan::draw(&rng);
        plan.node.tree.piece_bytes = rng.pick(&PIECE_BYTES);
        let plan = match seed {
            ..FIRST_STREAM_SEED => plan,
            FIRST_SLOW_STORAGE_SEED.. => {
                Plan { slows_only_storage: true, ..plan.with_half_working_nodes() }
            }
            FIRST_HALF_WORKING_SEED.. => plan.with_half_working_nodes(),
            FIRST_UPGRADE_SEED.. if seed % 4 == 1 => plan.for_streams(&rng).with_upgrade(),
            FIRST_UPGRADE_SEED.. if seed % 4 == 2 => plan.for_backups().with_upgrade(),
            FIRST_UPGRADE_SEED.. => plan.with_upgrade(),
            FIRST_FAMILY_SEED.. => match seed % 8 {
                0 | 4 => plan,
                2 => plan.for_backups(),
                6 => plan.for_filters(&rng),
                _ => plan.for_streams(&rng),
            }
            .with_family(&rng),
            FIRST_FILTER_SEED.. if seed % 4 == 1 => plan.for_streams(&rng).for_filters(&rng),
            FIRST_FILTER_SEED.. => plan.for_filters(&rng),
            FIRST_BACKUP_SEED.. if seed % 4 == 1 => plan.for_streams(&rng).for_backups(),
            FIRST_BACKUP_SEED.. => plan.for_backups(),
            FIRST_STREAM_SEED..FIRST_TRIM_SEED => plan.for_streams(&rng),
            FIRST_SNAPSHOT_SEED.. if seed % 4 == 1 => plan.for_streams(&rng),
            FIRST_SNAPSHOT_SEED.. if seed % 4 != 3 => plan,
            FIRST_SNAPSHOT_SEED.. => plan.for_trimmed_replays(),
            _ if seed.is_multiple_of(2) => plan.for_trimmed_replays(),
            _ => plan.for_streams(&rng).for_trimmed_replays(),
        };
        let max_dead_rows = MAX_DEAD_ROWS[seed as usize % MAX_DEAD_ROWS.len()];
        let plan = Plan { max_dead_rows, takes_snapshots: seed >= FIRST_SNAPSHOT_SEED, ..plan };
        let executor = Executor::new(rng.bits(), plan.stall);
        Arc::new(Self {
            simulator: Process::start(&executor, Host::Simulator, Clock::TRUE),
            listeners: Listeners::default(),
            objects: Arc::default(),
            log: Log::new(&plan),
            nodes: Nodes::default(),
            workers: Workers::new(&plan),
            operator: Operator::default(),
            active: ActiveFaults::default(),
            outages: Outages::default(),
            failpoints: Failpoints::default(),
            facts: AllFacts::new(&plan),
            uploads: Uploads::default(),
            bundles: BundleFacts::default(),
            given_terms: GivenTerms::default(),
            snapshots: AllSnapshotFacts::default(),
            plan,
            rng,
            trace,
            run_verbosely,
            executor,
        })
    }

    /// Starts a process with a clock of its own.
    pub(crate) fn start(&self, host: Host) -> Process {
        let drift_ppm = self.plan.drift_ppm;
        let rate_ppm = self.rng.within(1_000_000 - drift_ppm..1_000_001 + drift_ppm);
        let clock = Clock::new(self.rng.millis(0..1_000_000_000), rate_ppm);
        let process = Process::start(&self.executor, host, clock);
        self.note(format_args!("{process:?} starts"));
        process
    }

    /// Waits in true time.
    pub(crate) async fn sleep(&self, duration: Duration) {
        self.simulator.sleep(duration).await;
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
        if self.run_verbosely {
            println!("{:11.6} {event}", self.executor.now().as_secs_f64());
        }
    }

    /// Ends the run as a failure.
    pub(crate) fn violate(&self, kind: &'static str, detail: String) {
        self.note(format_args!("VIOLATION {kind}: {detail}"));
        self.trace.violate(Violation { kind, detail, at: self.executor.now() });
    }
}
