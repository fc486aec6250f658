//! When a primary's next flush is due: by size, or by age at a random phase. No I/O.

use std::time::Duration;

use tidemark_env::{Env, Instant};

use crate::constants::{
    FAST_WRITER_FLUSH_GAP, MAX_SPILL_AGE, PIPELINED_FLUSH_RATIO, SNAPSHOTS_IN_A_ROW,
};

#[derive(Debug, Default)]
pub(crate) struct FlushSchedule {
    flush_bytes: u64,
    /// If this is larger, it takes the place of `flush_bytes`.
    pub(super) replay_flush_bytes: u64,
    flush_age: Duration,
    /// When the next flush starts. `None` while there is nothing new.
    pub(super) due: Option<Instant>,
    /// When it starts at the latest, for the sake of snapshots that are to be marked or released.
    pub(super) snapshots_due: Option<Instant>,
    /// Applied, and waiting for the next flush.
    pub(super) waiting_bytes: u64,
    /// What the part of that which has not been spilled counts for in memory.
    pub waiting_memory_bytes: u64,
    /// Whether some of it has been spilled.
    has_spills: bool,
    /// What the flushes that are under way hold in memory.
    pub(super) flushing_memory_bytes: u64,
    /// The size of the flushes that are under way.
    pub(super) flushing_bytes: Option<u64>,
    /// When the last flush started.
    began: Option<Instant>,
    /// It started soon after the one before.
    came_fast: bool,
    /// When the owner last asked for a flush although they came fast.
    hurried: Option<Instant>,
    /// When the last snapshot was sealed, and whether that was just after the one before.
    snapshot: Option<(Instant, bool)>,
    /// Where in each period of `flush_age` the partition flushes, from 0 to 1. It is random, so that
    /// partitions do not flush together.
    phase: f64,
}

impl FlushSchedule {
    pub(super) fn new(env: &Env, flush_bytes: u64, flush_age: Duration) -> Self {
        let phase = env.random() as f64 / u64::MAX as f64;
        Self { flush_bytes, flush_age, phase, ..Self::default() }
    }

    /// Notes an applied segment. Returns whether the flush loop must look at the schedule again.
    pub(super) fn add(
        &mut self,
        env: &Env,
        size_bytes: u64,
        memory_bytes: u64,
        has_spills: bool,
    ) -> bool {
        self.waiting_bytes += size_bytes;
        self.waiting_memory_bytes += memory_bytes;
        self.has_spills |= has_spills;
        if self.waiting_bytes >= self.flush_bytes.max(self.replay_flush_bytes) {
            self.make_due();
        } else if has_spills {
            self.note_spill(env.now(), 0);
        } else if self.due.is_none() {
            self.due = Some(self.deadline(env.now(), env.jitter(self.flush_age)));
        } else {
            return false;
        }
        true
    }

    /// Notes that waiting batches have been spilled, which freed `memory_bytes`.
    pub(super) fn note_spill(&mut self, now: Instant, memory_bytes: u64) {
        self.waiting_memory_bytes -= memory_bytes;
        self.has_spills = true;
        let latest = now + MAX_SPILL_AGE.min(self.flush_age);
        self.due = Some(self.due.map_or(latest, |due| due.min(latest)));
    }

    /// Whether it writes so fast that to flush whenever memory is short would make many tiny runs.
    pub(super) fn is_fast(&self, now: Instant) -> bool {
        self.has_spills || self.came_fast && self.began_lately(now)
    }

    fn began_lately(&self, now: Instant) -> bool {
        self.began.is_some_and(|began| now - began < FAST_WRITER_FLUSH_GAP)
    }

    pub(super) fn note_start(&mut self, now: Instant) {
        self.came_fast = self.began_lately(now);
        (self.due, self.began, self.has_spills) = (None, Some(now), false);
        self.snapshots_due = None;
    }

    /// A flush of these sizes is no longer under way.
    pub(super) fn note_end(&mut self, size_bytes: u64, memory_bytes: u64) {
        self.flushing_memory_bytes -= memory_bytes;
        self.flushing_bytes = self.flushing_bytes.map(|all| all - size_bytes).filter(|&it| it > 0);
    }

    pub(super) fn make_due(&mut self) {
        self.due = Some(Instant::default());
    }

    /// When to flush a segment that comes `now`: at the partition's phase, so that partitions spread
    /// out again after an outage. But not within `min_gap` of the last flush, which would make a tiny run.
    fn deadline(&self, now: Instant, min_gap: Duration) -> Instant {
        let age = self.flush_age;
        let periods = (now - Instant::default()).div_duration_f64(age.max(Duration::from_nanos(1)));
        let moment = now + age.mul_f64((self.phase - periods.fract()).rem_euclid(1.0));
        self.began.map_or(moment, |began| moment.max(began + min_gap))
    }

    /// Whether so much is waiting that the next flush should not wait for the running one.
    pub(super) fn wants_pipelining(&self) -> bool {
        let least_bytes = self.flush_bytes.saturating_mul(PIPELINED_FLUSH_RATIO);
        self.waiting_bytes >= least_bytes.max(self.replay_flush_bytes)
    }

    /// Whether a replay has the memory for flushes of the usual size or more, and so needs no spills.
    pub(super) fn has_replay_room(&self) -> bool {
        self.replay_flush_bytes >= self.flush_bytes.saturating_mul(PIPELINED_FLUSH_RATIO)
    }

    pub(super) fn note_owner_request(&mut self, now: Instant) {
        if self.came_fast && self.began_lately(now) {
            self.hurried = Some(now);
        }
    }

    pub(super) fn note_snapshot(&mut self, now: Instant) {
        let follows = self.snapshot.is_some_and(|(last, _)| now - last < SNAPSHOTS_IN_A_ROW);
        self.snapshot = Some((now, follows));
    }

    /// Whether the owner takes them one after another, so that the node's pace of commits would be its own.
    pub(super) fn has_snapshots_in_a_row(&self, now: Instant) -> bool {
        self.snapshot.is_some_and(|(last, follows)| follows && now - last < SNAPSHOTS_IN_A_ROW)
    }

    /// Whether the owner's tail fills even so, and has no room to wait for anything but flushes.
    pub(super) fn is_hurried(&self, now: Instant) -> bool {
        self.hurried.is_some_and(|asked| now - asked < FAST_WRITER_FLUSH_GAP)
    }

    pub fn is_flushing(&self) -> bool {
        self.flushing_bytes.is_some()
    }

    pub(super) fn memory_bytes(&self) -> u64 {
        self.waiting_memory_bytes + self.flushing_memory_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AGE: Duration = Duration::from_secs(60);

    #[tokio::test(start_paused = true)]
    async fn partitions_that_were_flushed_together_spread_out_again() {
        let (env, mut tenths) = (Env::seeded(1), [0; 10]);
        for _ in 0..1000 {
            let (mut schedule, mut now) =
                (FlushSchedule::new(&env, u64::MAX, AGE), Instant::at(AGE));
            for _ in 0..4 {
                schedule.began = Some(now);
                let due = schedule.deadline(now + AGE / 100, env.jitter(AGE));
                assert!((now + AGE / 2..=now + AGE / 100 + AGE).contains(&due));
                now = due;
            }
            tenths[(now - Instant::default()).as_secs() as usize % 60 / 6] += 1;
        }
        assert!(tenths.iter().all(|count| (60..140).contains(count)), "{tenths:?}");
    }

    #[tokio::test]
    async fn a_writer_is_fast_only_while_its_flushes_come_close_together() {
        let mut schedule = FlushSchedule::new(&Env::seeded(1), u64::MAX, AGE);
        let at = |seconds| Instant::at(Duration::from_secs(seconds));
        let is_fast = [10, 15, 16, 17, 22].map(|second| {
            schedule.note_start(at(second));
            [0, 3].map(|later| schedule.is_fast(at(second + later)))
        });
        assert_eq!(is_fast.map(|it| it[0]), [false, false, true, true, false]);
        assert_eq!(is_fast.map(|it| it[1]), [false; 5]);
    }

    #[tokio::test]
    async fn only_an_owner_that_asks_amid_fast_flushes_is_hurried() {
        let mut schedule = FlushSchedule::new(&Env::seeded(1), u64::MAX, AGE);
        let at = |seconds| Instant::at(Duration::from_secs(seconds));
        let is_hurried = [(10, true), (11, false), (12, true), (17, true)].map(|(second, asks)| {
            schedule.note_start(at(second));
            asks.then(|| schedule.note_owner_request(at(second)));
            schedule.is_hurried(at(second + 1))
        });
        assert_eq!(is_hurried, [false, false, true, false]);
    }
}
