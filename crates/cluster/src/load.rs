//! Turns a node's reports on its tasks into the loads and sizes of its slots, for its lease. No I/O.
//! Primaries average their own loads and time their own moves, so a new planner can act at once.

use std::collections::{BTreeMap, BTreeSet};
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
    /// When any slots were last measured, and when all were.
    last_call: Instant,
    measured: Instant,
    task_count: usize,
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
    measured: Instant,
    /// Each task's count of work at that time.
    counts: BTreeMap<TaskId, u64>,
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
    /// The slots that a measurement at this time needs the tasks of. To visit thousands takes long, so a renewal then
    /// mostly repeats the last loads, but for the slots that are changing.
    pub fn due_slots(&self, now: Instant, placement: &Placement, member: u32) -> BTreeSet<u32> {
        let is_settled = |number, slot: &Slot| {
            self.slots.get(&number).is_some_and(|known| {
                (known.term, known.unfilled_percent) == (slot.since, 0)
                    && known.load > 0.0
                    && known.moving.is_none()
                    && slot.moving.is_none()
            })
        };
        let (are_all_due, own) = (self.are_all_due(now), placement.primary_slots(member));
        own.filter(|&(number, slot)| are_all_due || !is_settled(number, slot))
            .map(|(number, _)| number)
            .collect()
    }

    fn are_all_due(&self, now: Instant) -> bool {
        let pause = Duration::from_secs((self.task_count / MEASURED_TASKS_PER_S) as u64);
        now - self.measured >= pause.min(LOAD_WINDOW / 4) || self.is_throttled()
    }

    /// `tasks` has at least those of the [`LoadTracker::due_slots`].
    pub fn measure(
        &mut self,
        now: Instant,
        placement: &Placement,
        member: u32,
        tasks: Vec<TaskReport>,
        is_in_trouble: bool,
    ) {
        let (due, last) = (self.due_slots(now, placement, member), self.last_call);
        self.last_call = now;
        if self.are_all_due(now) {
            self.measured = now;
            if !tasks.iter().any(|report| report.storage_gets_queued) {
                self.last_without_queued_gets = now;
            } else if now - self.last_without_queued_gets >= THROTTLED_AFTER || self.is_throttled()
            {
                self.throttled_until = now + THROTTLED_FOR;
            }
        }
        let mut by_slot = BTreeMap::<_, Vec<_>>::new();
        for report in &tasks {
            by_slot.entry(placement.slot_number(&report.task)).or_default().push(report);
        }
        let mut known = std::mem::take(&mut self.slots);
        let measure = |(number, slot): (u32, &Slot)| {
            let known = known.remove(&number).filter(|slot_load| slot_load.term == slot.since);
            let mut slot_load =
                known.unwrap_or_else(|| SlotLoad { measured: last, ..SlotLoad::new(now, slot) });
            if !due.contains(&number) {
                return (number, slot_load);
            }
            let elapsed = now - std::mem::replace(&mut slot_load.measured, now);
            let tasks = by_slot.get(&Some(number)).map_or(&[][..], Vec::as_slice);
            let work = slot_load.take_work(tasks) as f64;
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
        self.task_count = self.slots.values().map(|slot_load| slot_load.counts.len()).sum();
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
            measured: now,
            counts: BTreeMap::new(),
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

    /// What its `tasks` have done since the last call.
    fn take_work(&mut self, tasks: &[&TaskReport]) -> u64 {
        let counts = tasks.iter().map(|report| (report.task.clone(), report.work)).collect();
        let before = std::mem::replace(&mut self.counts, counts);
        let new_work = |report: &&TaskReport| {
            report
                .work
                .checked_sub(before.get(&report.task).copied().unwrap_or(0))
                .unwrap_or(report.work)
        };
        tasks.iter().map(new_work).fold(0, u64::saturating_add)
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
    fn thousands_of_tasks_are_measured_rarely_but_for_the_slots_that_move_or_change_hands() {
        let (members, slots) = (vec![MemberEntry::default(); 2], vec![Slot::default(); 3]);
        let mut placement = Placement { members, slots, ..Placement::default() };
        let at = |seconds| Instant::at(Duration::from_secs(seconds));
        let due = |tracker: &LoadTracker, seconds, placement: &Placement| {
            Vec::from_iter(tracker.due_slots(at(seconds), placement, 0))
        };
        assert_eq!(due(&measured(&placement, 999), 0, &placement), [0, 1, 2]);
        let mut many = measured(&placement, 5000);
        assert_eq!([4, 5].map(|second| due(&many, second, &placement).len()), [0, 3]);
        placement.version = 1;
        placement.slots[0].moving = Some(Move::new(1, Phase::Releasing, 1));
        placement.slots[2].since = 1;
        assert_eq!(due(&many, 0, &placement), [0, 2]);
        assert_eq!(due(&measured(&placement, 5000), 0, &placement), [0]);
        let load = many.loads()[&1];
        many.measure(at(1), &placement, 0, Vec::new(), false);
        assert_eq!((many.loads()[&1], many.warm()), (load, vec![0]));
    }
}
