//! Limits a node's GETs by a token bucket, and queues them by priority and by job.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tidemark_limits::TokenBucket;
use tidemark_protocol::Name;

use super::metrics::Gauge;
use crate::constants::{BACKGROUND_QUEUE_POLL, USED_UP_AFTER};
use crate::error::Error;

/// The token bucket saves up unused GETs for this long.
const GET_BURST: Duration = Duration::from_millis(25);
/// Queued background work may use only this much of the burst, which leaves the rest to reads.
const BACKGROUND_GET_BURST: Duration = Duration::from_millis(5);
/// The budget holds in any stretch of this length.
const GET_WINDOW: Duration = Duration::from_secs(1);
/// A takeover may spend this much of the budget at once, as far as the last [`GET_WINDOW`] has left it unused.
const SPRINT: Duration = Duration::from_millis(500);
/// It takes this many times as long to save that up again, since other GETs are held back after it.
const SPRINT_REST: u32 = 20;
/// A job's reads are refused once its queue would take this many seconds at the node's whole rate.
const MAX_GET_QUEUE_S: usize = 5;
/// A compaction that waits for the background queue to empty starts anyway after this long.
const BACKGROUND_QUEUE_TIMEOUT: Duration = Duration::from_secs(20);
/// Flushes that memory forces may come at this part of the rate of GETs, and at the second while reads
/// are short of those. Each takes a GET or two when it is merged, however small it is.
const FLUSH_GETS_PARTS: (u32, u32) = (3, 4);
/// They may be this far ahead of that rate.
const FLUSH_BURST: Duration = Duration::from_millis(250);
/// About how long a flush holds its memory: for its run, its image and its commit.
const FLUSH_TIME: Duration = Duration::from_secs(1);

/// Young runs are worth keeping in memory once a GET for each would take this part of the budget.
const YOUNG_RUN_GETS_PART: u32 = 16;
/// That is measured over this long, since trees that began together flush together.
const YOUNG_RUN_WINDOW: Duration = Duration::from_secs(5);

/// Highest first. A permit goes to the priority that [`RESERVED`] names, or else to the highest
/// that has a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    Read,
    /// The warm-up of a tree that reads are waiting for. One such GET saves very many.
    Warming,
    /// A read that a warm-up or a download may answer first.
    ColdRead,
    Background,
}

/// Weighted round robin, 4:2:1:1, so that no priority starves.
const RESERVED: [Priority; 8] = {
    use Priority::{Background, ColdRead, Read, Warming};
    [Read, Warming, Read, ColdRead, Read, Warming, Read, Background]
};

/// 2:1:1:4, while a compaction is overdue. Its tree's flushes then wait for background GETs, and each
/// miss costs more. With an eighth, the reads of tasks that are behind would keep it so for good.
const RESERVED_WHILE_OVERDUE: [Priority; 8] = {
    use Priority::{Background, ColdRead, Read, Warming};
    [Read, Background, Warming, Background, Read, Background, ColdRead, Background]
};

impl Priority {
    pub fn is_read(self) -> bool {
        matches!(self, Self::Read | Self::ColdRead)
    }
}

#[derive(Clone)]
pub struct GetScheduler {
    env: Env,
    interval: Duration,
    max_queued_reads: usize,
    state: Arc<Mutex<State>>,
    /// The compactions of trees that have no free run slot, on a node without a disk cache.
    pub overdue_compactions: Gauge,
}

#[derive(Default)]
struct State {
    bucket: TokenBucket,
    sprints: TokenBucket,
    /// When the permits of the last [`GET_WINDOW`] were granted.
    recent: VecDeque<Instant>,
    flushes: TokenBucket,
    young_runs: TokenBucket,
    /// In the order of [`Priority`].
    queues: [Queue; 4],
    permits: usize,
    /// How many reads have bypassed the queues since those last moved.
    bypasses: usize,
    /// A task grants permits for as long as anything is queued.
    is_serving: bool,
    /// When a GET last found the queues empty.
    empty_at: Instant,
    /// When reads last waited while the budget was used up, or were refused.
    starved_at: Option<Instant>,
}

/// Round robin among jobs, however many GETs each of them wants.
#[derive(Default)]
struct Queue {
    jobs: VecDeque<Name>,
    waiting: BTreeMap<Name, VecDeque<oneshot::Sender<()>>>,
}

impl GetScheduler {
    pub fn new(env: Env, gets_per_s: u32) -> Self {
        let interval = Duration::from_secs(1) / gets_per_s.max(1);
        let max_queued_reads = gets_per_s.max(1) as usize * MAX_GET_QUEUE_S;
        Self {
            env,
            interval,
            max_queued_reads,
            state: Arc::default(),
            overdue_compactions: Gauge::default(),
        }
    }

    /// Waits until one GET may be sent. A caller who gives up uses no permit. Only reads are ever
    /// refused: all other work is bounded by its buffer limit.
    pub async fn acquire(&self, job: &Name, priority: Priority) -> Result<(), Error> {
        let (sender, permit) = oneshot::channel();
        let was_serving = {
            let (now, mut state) = (self.env.now(), self.state.lock());
            if !state.is_serving {
                state.empty_at = now;
            }
            let may_bypass = priority == Priority::Read
                && !state.is_scarce()
                && state.bypasses + 1 < RESERVED.len();
            let has_room = state.wait_for_window(now, self.interval).is_zero();
            if has_room && (!state.is_serving || may_bypass) && state.bucket.debt(now) <= GET_BURST
            {
                state.bypasses = if state.is_serving { state.bypasses + 1 } else { 0 };
                state.bucket.take(now, self.interval);
                state.recent.push_back(now);
                return Ok(());
            }
            let queue = &mut state.queues[priority as usize];
            if priority.is_read() && queue.len_of(job) >= self.max_queued_reads {
                let problem = "too many of the job's reads are waiting for object storage";
                return Err(Error::Unavailable(problem.into()));
            }
            queue.push(job, sender);
            std::mem::replace(&mut state.is_serving, true)
        };
        if !was_serving {
            self.env.detach(self.clone().serve());
        }
        permit.await.map_err(|_| Error::stopping())
    }

    /// Takes a permit ahead of the pace, for a takeover's images.
    pub fn try_sprint(&self) -> bool {
        let (now, mut state) = (self.env.now(), self.state.lock());
        let may_sprint = state.wait_for_window(now, self.interval).is_zero()
            && state.sprints.try_take(now, self.interval * SPRINT_REST, SPRINT * SPRINT_REST);
        state.recent.extend(may_sprint.then_some(now));
        may_sprint
    }

    /// Whether a queue of the job's reads is half full, so that a long scan would soon meet a refusal.
    pub fn may_refuse_soon(&self, job: &Name) -> bool {
        let state = self.state.lock();
        let is_long =
            |it: Priority| 2 * state.queues[it as usize].len_of(job) >= self.max_queued_reads;
        is_long(Priority::Read) || is_long(Priority::ColdRead)
    }

    /// The time between two GETs at the full rate.
    pub fn interval(&self) -> Duration {
        self.interval
    }

    /// Counts one more flush, which takes `memory_share` of the room for unflushed batches, unless the budget could
    /// not pay for merging so many. Larger ones go first, up to the size that keeps that room in use at this rate.
    /// Otherwise a busy partition would get no more flushes than a quiet one, and a quiet one its turns by luck.
    pub fn try_count_flush(&self, memory_share: f64) -> bool {
        let (usual, starved) = FLUSH_GETS_PARTS;
        let part = if self.has_starved_reads(USED_UP_AFTER) { starved } else { usual };
        let cost = self.interval * part;
        let size = (memory_share / cost.div_duration_f64(FLUSH_TIME)).min(1.0);
        let burst = cost + FLUSH_BURST + (FLUSH_TIME - FLUSH_BURST).mul_f64(size);
        self.state.lock().flushes.try_take(self.env.now(), cost, burst)
    }

    /// Counts the run of a small flush. Returns whether a GET for each would be much of the budget.
    pub fn count_young_run(&self) -> bool {
        let (now, runs) = (self.env.now(), &mut self.state.lock().young_runs);
        let are_many = runs.debt(now) > YOUNG_RUN_WINDOW;
        runs.try_take(now, self.interval * YOUNG_RUN_GETS_PART, 3 * YOUNG_RUN_WINDOW);
        are_many
    }

    pub fn has_queue(&self) -> bool {
        self.state.lock().is_serving
    }

    /// Whether the queues have not been empty for [`USED_UP_AFTER`]. That something is queued says
    /// little, since any compaction asks for several GETs at once.
    pub fn is_used_up(&self) -> bool {
        let state = self.state.lock();
        state.is_serving && self.env.now() - state.empty_at >= USED_UP_AFTER
    }

    /// Notes that a read has waited in vain to ask for its GETs.
    pub fn note_refused_read(&self) {
        self.state.lock().starved_at = Some(self.env.now());
    }

    /// Whether reads have been refused, or have waited for a budget that was used up, within the last `time`.
    pub fn has_starved_reads(&self, time: Duration) -> bool {
        self.state.lock().starved_at.is_some_and(|at| self.env.now() - at < time)
    }

    /// Whether reads or their warm-up are waiting, so that a needless GET would be at their cost.
    pub fn is_scarce(&self) -> bool {
        self.state.lock().is_scarce()
    }

    /// Waits until no background work is queued, or for [`BACKGROUND_QUEUE_TIMEOUT`]. More of it
    /// would only take memory while it waits. But once a compaction is overdue, none waits here.
    pub async fn wait_for_background_queue(&self) {
        let is_behind = || !self.state.lock().queues[Priority::Background as usize].jobs.is_empty();
        let give_up = self.env.now() + BACKGROUND_QUEUE_TIMEOUT;
        while is_behind() && !self.is_overdue() && self.env.now() < give_up {
            self.env.sleep(self.env.jitter(BACKGROUND_QUEUE_POLL)).await;
        }
    }

    /// Gives back a permit that was not used.
    pub fn refund(&self) {
        let mut state = self.state.lock();
        state.bucket.refund(self.interval);
        state.recent.pop_back();
    }

    fn is_overdue(&self) -> bool {
        self.overdue_compactions.value() > 0
    }

    async fn serve(self) {
        loop {
            let wait = {
                let (now, mut state) = (self.env.now(), self.state.lock());
                if now - state.empty_at >= USED_UP_AFTER && state.is_scarce() {
                    state.starved_at = Some(now);
                }
                let reserved = if self.is_overdue() { &RESERVED_WHILE_OVERDUE } else { &RESERVED };
                while state.wait(now, self.interval).is_zero() {
                    if !state.grant_next(reserved) {
                        state.is_serving = false;
                        return;
                    }
                    state.bucket.take(now, self.interval);
                    state.recent.push_back(now);
                }
                // A read that is queued meanwhile may be due sooner.
                state.wait(now, self.interval).min(self.interval.max(BACKGROUND_GET_BURST))
            };
            self.env.sleep(wait).await;
        }
    }
}

impl State {
    fn is_scarce(&self) -> bool {
        self.queues[..Priority::Background as usize].iter().any(|queue| !queue.jobs.is_empty())
    }

    /// Until the next permit for a queue.
    fn wait(&mut self, now: Instant, interval: Duration) -> Duration {
        self.bucket.debt(now).saturating_sub(self.burst()).max(self.wait_for_window(now, interval))
    }

    /// Until one more GET fits into the window. Only a sprint can fill that, since it has room for a burst.
    fn wait_for_window(&mut self, now: Instant, interval: Duration) -> Duration {
        while self.recent.pop_front_if(|at| now - *at >= GET_WINDOW).is_some() {}
        let is_full = interval * self.recent.len() as u32 > GET_WINDOW + GET_BURST;
        if is_full { GET_WINDOW - (now - self.recent[0]) } else { Duration::ZERO }
    }

    fn burst(&self) -> Duration {
        let has_background = !self.queues[Priority::Background as usize].jobs.is_empty();
        if has_background && !self.is_scarce() { BACKGROUND_GET_BURST } else { GET_BURST }
    }

    /// Returns whether anybody was waiting.
    fn grant_next(&mut self, reserved: &[Priority]) -> bool {
        (self.permits, self.bypasses) = ((self.permits + 1) % reserved.len(), 0);
        self.queues[reserved[self.permits] as usize].grant_next()
            || self.queues.iter_mut().any(Queue::grant_next)
    }
}

impl Queue {
    fn len_of(&self, job: &Name) -> usize {
        self.waiting.get(job).map_or(0, VecDeque::len)
    }

    fn push(&mut self, job: &Name, sender: oneshot::Sender<()>) {
        if self.len_of(job) == 0 {
            self.jobs.push_back(job.clone());
        }
        self.waiting.entry(job.clone()).or_default().push_back(sender);
    }

    fn grant_next(&mut self) -> bool {
        while let Some(job) = self.jobs.pop_front() {
            let waiting = self.waiting.get_mut(&job).expect("a job in line has a queue");
            let granted = std::iter::from_fn(|| waiting.pop_front()).any(|it| it.send(()).is_ok());
            if waiting.is_empty() {
                self.waiting.remove(&job);
            } else {
                self.jobs.push_back(job);
            }
            if granted {
                return true;
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};

    use super::Priority::{Background, ColdRead, Read, Warming};
    use super::*;

    /// Each kind asks for 400 permits at once. Counts how many of the first 400 it gets.
    async fn shares<const N: usize>(kinds: [(&str, Priority); N]) -> [usize; N] {
        let (scheduler, mut shares) = (&GetScheduler::new(Env::seeded(1), 200), [0; N]);
        while scheduler.state.lock().bucket.debt(scheduler.env.now()) <= GET_BURST {
            scheduler.acquire(&Name::new("first").unwrap(), Read).await.unwrap();
        }
        let ask = |kind: usize| async move {
            scheduler.acquire(&Name::new(kinds[kind].0).unwrap(), kinds[kind].1).await.unwrap();
            kind
        };
        let permits: FuturesUnordered<_> = (0..N * 400).map(|index| ask(index / 400)).collect();
        permits.take(400).collect::<Vec<_>>().await.into_iter().for_each(|kind| shares[kind] += 1);
        shares
    }

    #[tokio::test(start_paused = true)]
    async fn jobs_share_alike_whoever_asked_first_or_most() {
        assert_eq!(shares([("a", Read), ("a", Read), ("b", Read)]).await, [200, 0, 200]);
    }

    #[tokio::test(start_paused = true)]
    async fn reads_go_first_and_nobody_starves() {
        assert_eq!(shares([("a", Background), ("b", Read)]).await, [50, 350]);
        assert_eq!(shares([("a", ColdRead), ("a", Warming)]).await, [50, 350]);
        let all = [Background, ColdRead, Warming, Read].map(|priority| ("a", priority));
        assert_eq!(shares(all).await, [50, 50, 100, 200]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_takeover_spends_what_is_unused_at_once_and_no_second_passes_the_budget() {
        for (usual_per_s, at_once) in [(20, 50..=53), (77, 25..=28)] {
            let (scheduler, job) =
                (GetScheduler::new(Env::seeded(1), 100), Name::new("job").unwrap());
            let (env, mut times) = (&scheduler.env, Vec::new());
            let get = async |priority| match priority == Warming && scheduler.try_sprint() {
                true => Ok(env.now()),
                false => scheduler.acquire(&job, priority).await.map(|()| env.now()),
            };
            for _ in 0..2 * usual_per_s {
                times.push(get(Background).await.unwrap());
                env.sleep(GET_WINDOW / usual_per_s).await;
            }
            let began = env.now();
            times.extend(
                futures::future::try_join_all((0..400).map(|_| get(Warming))).await.unwrap(),
            );
            let count =
                |from, within| times.iter().filter(|&&at| at >= from && at - from < within).count();
            assert!(at_once.contains(&count(began, Duration::from_millis(1))));
            assert!(times.iter().all(|&from| count(from, GET_WINDOW) <= 103));
            assert!(env.now() - began < Duration::from_millis(4100));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_reads_do_not_wait_however_much_background_work_does() {
        let (scheduler, job) = (GetScheduler::new(Env::seeded(1), 200), Name::new("job").unwrap());
        let background =
            futures::future::join_all((0..400).map(|_| scheduler.acquire(&job, Background)));
        let reads = async {
            scheduler.env.sleep(Duration::from_millis(501)).await;
            (0..3).all(|_| scheduler.acquire(&job, Read).now_or_never().is_some())
        };
        assert!(tokio::join!(biased; background, reads).1);
    }

    #[tokio::test(start_paused = true)]
    async fn the_budget_is_used_up_by_a_queue_that_lasts_and_not_by_bursts() {
        let (scheduler, job) = (GetScheduler::new(Env::seeded(1), 100), Name::new("job").unwrap());
        let burst = async |gets| {
            let permits = (0..gets).map(|_| scheduler.acquire(&job, Background));
            let halfway = async {
                scheduler.env.sleep(scheduler.interval * gets / 2).await;
                scheduler.is_used_up()
            };
            let (_, is_used_up) = tokio::join!(biased; futures::future::join_all(permits), halfway);
            scheduler.env.sleep(Duration::from_millis(100)).await;
            is_used_up
        };
        for _ in 0..10 {
            assert!(!burst(40).await);
        }
        assert!(burst(400).await && !scheduler.is_used_up());
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_refused_only_for_its_own_job() {
        let scheduler = GetScheduler::new(Env::seeded(1), 10);
        let [flood, calm] = ["flood", "calm"].map(|job| Name::new(job).unwrap());
        let permits =
            (0..100).map(|_| &flood).chain([&calm]).map(|job| scheduler.acquire(job, Read));
        let permits = futures::future::join_all(permits).await;
        assert_eq!(permits.iter().filter(|permit| permit.is_ok()).count(), 1 + 50 + 1);
        assert!(permits[100].is_ok());
    }
}
