//! Turns a node's reports on its tasks into the loads and sizes of its slots, for its lease. No I/O.
//! Primaries average their own loads and time their own moves, so a new planner can act at once.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_env::Instant;
use tidemark_protocol::TaskId;

use crate::TaskReport;
use crate::constants::{
    LOAD_WINDOW, MEASURED_TASKS_PER_S, SLOWEST_WARMING_BYTES_PER_S, TASK_LOAD, THROTTLED_AFTER,
    THROTTLED_FOR, TROUBLED_WARMING_TIMEOUT, UNBEGUN_PERCENT, UNLOADED_GRACE, WARMING_TIMEOUT,
};
use crate::placement::{Move, Placement, Slot};
use crate::windowed_mean::WindowedMean;

#[derive(Default)]
pub(crate) struct LoadTracker {
    measured: Instant,
    /// The placement's version at that time.
    version: u64,
    /// Each task's count of work at that time.
    work: BTreeMap<TaskId, u64>,
    slots: BTreeMap<u32, SlotLoad>,
    last_without_queued_gets: Instant,
    throttled_until: Instant,
    /// The node's count, once it has been read.
    refused_segments: Option<u64>,
    stalls_writes_until: Instant,
}

/// What is known of one slot.
struct SlotLoad {
    term: u64,
    /// [`TASK_LOAD`] for each task, and the rate of `work`. 0 while the slot is unused.
    load: f64,
    work: WindowedMean,
    size: u64,
    unfilled_percent: u32,
    /// Most of `load` is [`TASK_LOAD`], and not work.
    idle: bool,

    last_loaded: Instant,

    /// The slot's move, and when it was first seen.
    moving: Option<(Move, Instant)>,
    warm: bool,
    /// The move's target is not warm, and has been waited for long enough.
    overdue: bool,
}

impl LoadTracker {
    /// A measurement visits every task. So with thousands of them, a renewal mostly repeats the last one's loads.
    pub fn is_due(&self, now: Instant, placement: &Placement) -> bool {
        let is_changing = |it: &SlotLoad| it.moving.is_some() || it.unfilled_percent > 0;
        let pause = Duration::from_secs((self.work.len() / MEASURED_TASKS_PER_S) as u64);
        // What a lease says of a move counts for the placement that it names.
        placement.version != self.version
            || now - self.measured >= pause.min(LOAD_WINDOW / 4)
            || self.is_throttled()
            || self.slots.values().any(is_changing)
    }

    pub fn measure(
        &mut self,
        now: Instant,
        placement: &Placement,
        member: u32,
        tasks: Vec<TaskReport>,
        is_in_trouble: bool,
    ) {
        let elapsed = now - std::mem::replace(&mut self.measured, now);
        self.version = placement.version;
        if !tasks.iter().any(|report| report.storage_gets_queued) {
            self.last_without_queued_gets = now;
        } else if now - self.last_without_queued_gets >= THROTTLED_AFTER || self.is_throttled() {
            self.throttled_until = now + THROTTLED_FOR;
        }
        let mut by_slot = BTreeMap::<_, Vec<_>>::new();
        for report in &tasks {
            by_slot.entry(placement.slot_number(&report.task)).or_default().push(report);
        }
        let mut known = std::mem::take(&mut self.slots);
        let measure = |(number, slot): (u32, &Slot)| {
            let known = known.remove(&number).filter(|slot_load| slot_load.term == slot.since);
            let mut slot_load = known.unwrap_or_else(|| SlotLoad::new(now, slot));
            let tasks = by_slot.get(&Some(number)).map_or(&[][..], Vec::as_slice);
            let work = tasks.iter().map(|report| self.new_work(report) as f64).sum();
            slot_load.weigh(now, elapsed, tasks.len(), work);
            slot_load.measure_size(elapsed, tasks.iter().map(|report| report.size).sum());
            slot_load.unfilled_percent = unfilled_percent(tasks);
            // A drain has a limit of its own, which counts only the time without progress.
            let is_draining = |member: u32| placement.members[member as usize].draining;
            let is_drained = is_draining(slot.primary) || slot.standby.is_some_and(is_draining);
            let limit =
                if is_drained { Duration::MAX } else { warming_timeout(tasks, is_in_trouble) };
            slot_load.watch_move(now, slot.moving, limit, |target| {
                let address = placement.address(target);
                tasks.iter().all(|report| report.warm_on.iter().any(|warm| warm == address))
            });
            // The standby is no colder than this, and the fill must pass the slot on before it gets to it.
            let is_swap = slot.moving.is_some() && slot.target() == slot.standby;
            if is_swap && slot_load.unfilled_percent >= UNBEGUN_PERCENT {
                (slot_load.warm, slot_load.overdue) = (true, false);
            }
            // A release cannot be called off, and a member in trouble must be rid of its tasks.
            if slot_load.overdue && (is_in_trouble || slot.release().is_some()) {
                (slot_load.warm, slot_load.overdue) = (true, false);
            }
            (number, slot_load)
        };
        self.slots = placement.primary_slots(member).map(measure).collect();
        self.work = tasks.into_iter().map(|report| (report.task, report.work)).collect();
    }

    fn new_work(&self, report: &TaskReport) -> u64 {
        let before = self.work.get(&report.task).copied().unwrap_or(0);
        report.work.checked_sub(before).unwrap_or(report.work)
    }

    pub fn loads(&self) -> BTreeMap<u32, u64> {
        let in_use = self.slots.iter().filter(|(_, slot_load)| slot_load.load > 0.0);
        in_use.map(|(&number, slot_load)| (number, slot_load.load.ceil() as u64)).collect()
    }

    pub fn sizes(&self) -> BTreeMap<u32, u64> {
        let in_use =
            self.slots.iter().filter(|(_, slot_load)| slot_load.load > 0.0 && slot_load.size > 0);
        in_use.map(|(&number, slot_load)| (number, slot_load.size)).collect()
    }

    pub fn unfilled(&self) -> BTreeMap<u32, u32> {
        let all =
            self.slots.iter().map(|(&number, slot_load)| (number, slot_load.unfilled_percent));
        all.filter(|&(_, percent)| percent > 0).collect()
    }

    pub fn is_throttled(&self) -> bool {
        self.measured < self.throttled_until
    }

    /// Whether the node's count of refused segments has risen within the time that loads are averaged over.
    pub fn stalls_writes(&mut self, now: Instant, refused_segments: u64) -> bool {
        if self.refused_segments.replace(refused_segments).is_some_and(|it| it < refused_segments) {
            self.stalls_writes_until = now + LOAD_WINDOW;
        }
        now < self.stalls_writes_until
    }

    pub fn idle(&self) -> Vec<u32> {
        self.slots_where(|slot_load| slot_load.load > 0.0 && slot_load.idle)
    }

    pub fn warm(&self) -> Vec<u32> {
        self.slots_where(|slot_load| slot_load.warm)
    }

    pub fn overdue(&self) -> Vec<u32> {
        self.slots_where(|slot_load| slot_load.overdue)
    }

    pub fn moving(&self) -> Vec<u32> {
        self.slots_where(|slot_load| slot_load.moving.is_some())
    }

    fn slots_where(&self, wanted: impl Fn(&SlotLoad) -> bool) -> Vec<u32> {
        self.slots
            .iter()
            .filter(|(_, slot_load)| wanted(slot_load))
            .map(|(&number, _)| number)
            .collect()
    }
}

fn unfilled_percent(tasks: &[&TaskReport]) -> u32 {
    let unfilled: u64 = tasks.iter().map(|report| report.unfilled_bytes).sum();
    let stored: u64 = tasks.iter().map(|report| report.stored_bytes).sum();
    (100 * unfilled / stored.max(1)).min(100) as u32
}

/// How long a move of these tasks waits for its target, but for a drain's.
fn warming_timeout(tasks: &[&TaskReport], is_in_trouble: bool) -> Duration {
    let seconds = tasks.iter().map(|report| report.stored_bytes / SLOWEST_WARMING_BYTES_PER_S);
    let least = if is_in_trouble { TROUBLED_WARMING_TIMEOUT } else { WARMING_TIMEOUT };
    least.max(Duration::from_secs(seconds.sum()))
}

impl SlotLoad {
    fn new(now: Instant, slot: &Slot) -> Self {
        let work = match slot.load.checked_sub(TASK_LOAD) {
            Some(per_s) => WindowedMean::starting_at(per_s as f64),
            None => WindowedMean::default(),
        };
        Self {
            term: slot.since,
            load: slot.load as f64,
            work,
            size: slot.size,
            unfilled_percent: 0,
            idle: false,
            last_loaded: now,
            moving: None,
            warm: false,
            overdue: false,
        }
    }

    fn weigh(&mut self, now: Instant, elapsed: Duration, tasks: usize, work: f64) {
        if tasks > 0 {
            // A slot's first tasks came at some time within the span, so it tells nothing.
            if self.load > 0.0 {
                self.work.add(elapsed, work);
            }
            let (base, rate) = ((tasks as u64 * TASK_LOAD) as f64, self.work.per_s());
            (self.load, self.idle, self.last_loaded) = (base + rate, rate < base, now);
        } else if now - self.last_loaded > UNLOADED_GRACE {
            (self.load, self.work) = Default::default();
        }
    }

    /// It falls slowly, since a new primary loads its tasks one by one.
    fn measure_size(&mut self, elapsed: Duration, size: u64) {
        let kept = 1.0 - elapsed.div_duration_f64(UNLOADED_GRACE);
        self.size = size.max((self.size as f64 * kept) as u64);
    }

    fn watch_move(
        &mut self,
        now: Instant,
        moving: Option<Move>,
        limit: Duration,
        is_warm: impl Fn(u32) -> bool,
    ) {
        let known = self.moving.filter(|&(known, _)| Some(known) == moving);
        self.moving = known.or(moving.map(|moving| (moving, now)));
        self.warm = self.moving.is_some_and(|(moving, _)| is_warm(moving.to));
        self.overdue = !self.warm && self.moving.is_some_and(|(_, began)| now - began > limit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::{MemberEntry, Phase};

    fn measured(placement: &Placement, tasks: u32) -> LoadTracker {
        let report = |index| TaskReport {
            task: TaskId::new("job", index).unwrap(),
            work: 0,
            size: 0,
            stored_bytes: 0,
            unfilled_bytes: 0,
            storage_gets_queued: false,
            warm_on: Vec::new(),
        };
        let (mut tracker, reports) = (LoadTracker::default(), (0..tasks).map(report).collect());
        tracker.measure(Instant::default(), placement, 0, reports, false);
        tracker
    }

    #[test]
    fn thousands_of_tasks_are_measured_rarely_unless_the_placement_changes_or_a_slot_moves() {
        let (members, slots) = (vec![MemberEntry::default(); 2], vec![Slot::default()]);
        let mut placement = Placement { members, slots, ..Placement::default() };
        let at = |seconds| Instant::at(Duration::from_secs(seconds));
        assert!(measured(&placement, 999).is_due(at(0), &placement));
        let many = measured(&placement, 5000);
        assert_eq!([4, 5].map(|second| many.is_due(at(second), &placement)), [false, true]);
        (placement.version, placement.slots[0].moving) =
            (1, Some(Move::new(1, Phase::Releasing, 1)));
        assert!(many.is_due(at(0), &placement));
        assert!(measured(&placement, 5000).is_due(at(0), &placement));
    }
}
