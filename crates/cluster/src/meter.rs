//! From a node's reports on its tasks to what its lease says of its slots. No I/O.
//!
//! Primaries do all the smoothing and all the waiting, so that a planner needs no memory.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_env::Instant;
use tidemark_protocol::TaskId;

use crate::TaskReport;
use crate::placement::{Move, Placement, Slot};

/// The load of a task that does nothing, in work a second. So idle tasks spread out too.
pub(crate) const TASK_LOAD: u64 = 10;
const SMOOTHING: Duration = Duration::from_secs(10);
const SHORTEST_SPAN: Duration = Duration::from_millis(100);
/// A slot keeps its load this long with no task loaded. Otherwise a new primary would call it unused
/// before its owners have come back, and it would be moved off the node that is warm for it.
const LINGER: Duration = Duration::from_secs(30);
/// A slot is steady once its load has not grown by this factor for [`STEADY_AFTER`]. Members report
/// at different moments, so while load climbs everywhere the latest to report looks the heaviest.
const CLIMB: f64 = 1.25;
const STEADY_AFTER: Duration = Duration::from_secs(5);
/// A member is strained once its GETs have waited in line for this long, until they have not for
/// [`STEADY_AFTER`]. The warm-up for a few moves is over sooner.
const STRAINED_AFTER: Duration = Duration::from_secs(2);
/// A move goes ahead after this long, warm or not.
const WARMING_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(crate) struct Meter {
    measured: Instant,
    /// Each task's count of work at that time.
    work: BTreeMap<TaskId, u64>,
    gauges: BTreeMap<u32, Gauge>,
    last_without_waiting_gets: Instant,
    strained_until: Instant,
}

/// What is known of one slot.
#[derive(Clone, Copy)]
struct Gauge {
    tenure: u64,
    load: f64,
    size: u64,
    /// Most of `load` is [`TASK_LOAD`], and not work.
    idle: bool,
    /// The span over which `load` is the mean. It grows from nothing to [`SMOOTHING`]: if it began
    /// there, a new slot's constant work would look like a climb for twice that long.
    past: Duration,
    last_loaded: Instant,
    last_climbed: Instant,
    /// The lowest load since then.
    lowest: f64,
    /// The slot's move, and when it was first seen.
    moving: Option<(Move, Instant)>,
    warm: bool,
}

impl Meter {
    pub fn measure(
        &mut self,
        now: Instant,
        placement: &Placement,
        seat: u32,
        tasks: Vec<TaskReport>,
    ) {
        let elapsed = now - std::mem::replace(&mut self.measured, now);
        if !tasks.iter().any(|report| report.gets_wait) {
            self.last_without_waiting_gets = now;
        } else if now - self.last_without_waiting_gets >= STRAINED_AFTER || self.is_strained() {
            self.strained_until = now + STEADY_AFTER;
        }
        let mut by_slot = BTreeMap::<_, Vec<_>>::new();
        for report in &tasks {
            by_slot.entry(placement.slot_number(&report.task)).or_default().push(report);
        }
        let measure = |(number, slot): (u32, &Slot)| {
            let known = self.gauges.get(&number).filter(|gauge| gauge.tenure == slot.since);
            let mut gauge = known.copied().unwrap_or_else(|| Gauge::new(now, slot));
            let tasks = by_slot.get(&Some(number)).map_or(&[][..], Vec::as_slice);
            let work = tasks.iter().map(|report| self.new_work(report) as f64).sum();
            gauge.weigh(now, elapsed, tasks.len(), work);
            gauge.measure_size(elapsed, tasks.iter().map(|report| report.size).sum());
            gauge.watch_move(now, slot.moving, |target| {
                let address = placement.address(target);
                tasks.iter().all(|report| report.warm_on.iter().any(|warm| warm == address))
            });
            (number, gauge)
        };
        self.gauges = placement.held_by(seat).map(measure).collect();
        self.work = tasks.into_iter().map(|report| (report.task, report.work)).collect();
    }

    fn new_work(&self, report: &TaskReport) -> u64 {
        let before = self.work.get(&report.task).copied().unwrap_or(0);
        report.work.checked_sub(before).unwrap_or(report.work)
    }

    pub fn loads(&self) -> BTreeMap<u32, u64> {
        let in_use = self.gauges.iter().filter(|(_, gauge)| gauge.load > 0.0);
        in_use.map(|(&number, gauge)| (number, gauge.load.ceil() as u64)).collect()
    }

    pub fn sizes(&self) -> BTreeMap<u32, u64> {
        let in_use = self.gauges.iter().filter(|(_, gauge)| gauge.load > 0.0 && gauge.size > 0);
        in_use.map(|(&number, gauge)| (number, gauge.size)).collect()
    }

    pub fn is_strained(&self) -> bool {
        self.measured < self.strained_until
    }

    pub fn idle(&self) -> Vec<u32> {
        self.slots(|gauge| gauge.load > 0.0 && gauge.idle)
    }

    pub fn warm(&self) -> Vec<u32> {
        self.slots(|gauge| gauge.warm)
    }

    pub fn moving(&self) -> Vec<u32> {
        self.slots(|gauge| gauge.moving.is_some())
    }

    pub fn unsteady(&self) -> Vec<u32> {
        self.slots(|gauge| gauge.load > 0.0 && self.measured - gauge.last_climbed < STEADY_AFTER)
    }

    fn slots(&self, wanted: impl Fn(&Gauge) -> bool) -> Vec<u32> {
        self.gauges.iter().filter(|(_, gauge)| wanted(gauge)).map(|(&number, _)| number).collect()
    }
}

impl Gauge {
    fn new(now: Instant, slot: &Slot) -> Self {
        let load = slot.load as f64;
        Self {
            tenure: slot.since,
            load,
            size: slot.size,
            idle: false,
            past: if slot.load > 0 { SMOOTHING } else { Duration::ZERO },
            last_loaded: now,
            last_climbed: now,
            lowest: load,
            moving: None,
            warm: false,
        }
    }

    fn weigh(&mut self, now: Instant, elapsed: Duration, tasks: usize, work: f64) {
        if tasks > 0 {
            let floor = (tasks as u64 * TASK_LOAD) as f64;
            // A slot's first tasks came at some time within the span, so it tells nothing.
            let (work, elapsed) =
                if self.load > 0.0 { (work, elapsed) } else { Default::default() };
            let work = (self.load - floor).max(0.0) * self.past.as_secs_f64() + work;
            let span = self.past + elapsed;
            let rate = work / span.max(SHORTEST_SPAN).as_secs_f64();
            (self.load, self.past, self.last_loaded) = (floor + rate, span.min(SMOOTHING), now);
            self.idle = rate < floor;
        } else if now - self.last_loaded > LINGER {
            (self.load, self.past) = Default::default();
        }
        self.lowest = self.lowest.min(self.load);
        if self.load > self.lowest * CLIMB {
            (self.last_climbed, self.lowest) = (now, self.load);
        }
    }

    /// It falls slowly, since a new primary loads its tasks one by one.
    fn measure_size(&mut self, elapsed: Duration, size: u64) {
        let kept = 1.0 - elapsed.div_duration_f64(LINGER);
        self.size = size.max((self.size as f64 * kept) as u64);
    }

    fn watch_move(&mut self, now: Instant, moving: Option<Move>, is_warm: impl Fn(u32) -> bool) {
        let known = self.moving.filter(|&(known, _)| Some(known) == moving);
        self.moving = known.or(moving.map(|moving| (moving, now)));
        self.warm = self
            .moving
            .is_some_and(|(moving, began)| is_warm(moving.to) || now - began > WARMING_TIMEOUT);
    }
}
