//! Spaces out a node's GETs, and decides whose turn it is.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tidemark_protocol::Name;

use crate::Error;

/// Unused turns are saved up for this long.
const BURST: Duration = Duration::from_millis(25);
/// Background work that is in line may use only this much of the burst, and leaves the rest to reads.
const BACKGROUND_BURST: Duration = Duration::from_millis(5);
/// A job's reads are refused once this many seconds of the whole budget are waiting.
const LONGEST_LINE_S: usize = 5;
const LULL_CHECK: Duration = Duration::from_millis(500);
const LONGEST_LULL_WAIT: Duration = Duration::from_secs(20);

/// Who wants a GET. The first that has any waiting is served, but for the turns in [`RESERVED`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Read,
    /// The warm-up of a tree that reads are waiting for. One such GET answers very many.
    Warming,
    /// A read that a warm-up or a download may answer first.
    ColdRead,
    Background,
}

/// Of every eight turns, who has the first claim to each, so that nobody starves.
const RESERVED: [Urgency; 8] = {
    use Urgency::{Background, ColdRead, Read, Warming};
    [Read, Warming, Read, ColdRead, Read, Warming, Read, Background]
};

impl Urgency {
    pub fn is_read(self) -> bool {
        matches!(self, Self::Read | Self::ColdRead)
    }
}

#[derive(Clone)]
pub struct GetBudget {
    env: Env,
    interval: Duration,
    longest_line: usize,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// The next free turn, plus [`BURST`].
    next: Instant,
    /// In the order of [`Urgency`].
    lines: [Line; 4],
    turns: usize,
    /// How many reads have passed the line since it last moved.
    passes: usize,
    /// A task hands out turns for as long as anybody waits.
    is_serving: bool,
}

/// Jobs take turns, however many GETs each of them wants.
#[derive(Default)]
struct Line {
    jobs: VecDeque<Name>,
    waiting: BTreeMap<Name, VecDeque<oneshot::Sender<()>>>,
}

impl GetBudget {
    pub fn new(env: Env, gets_per_s: u32) -> Self {
        let interval = Duration::from_secs(1) / gets_per_s.max(1);
        let longest_line = gets_per_s.max(1) as usize * LONGEST_LINE_S;
        Self { env, interval, longest_line, state: Arc::default() }
    }

    /// Waits until one GET may be sent. A caller who gives up takes no turn. Only reads are ever
    /// refused: all other work is bounded by its lane.
    pub async fn turn(&self, job: &Name, urgency: Urgency) -> Result<(), Error> {
        let (sender, turn) = oneshot::channel();
        let was_serving = {
            let (now, mut state) = (self.env.now(), self.state.lock());
            let may_pass =
                urgency == Urgency::Read && !state.is_scarce() && state.passes + 1 < RESERVED.len();
            if (!state.is_serving || may_pass) && state.next <= now + BURST {
                state.passes = if state.is_serving { state.passes + 1 } else { 0 };
                state.next = state.next.max(now) + self.interval;
                return Ok(());
            }
            let line = &mut state.lines[urgency as usize];
            if urgency.is_read() && line.len_of(job) >= self.longest_line {
                let problem = "too many of the job's reads are waiting for object storage";
                return Err(Error::Unavailable(problem.into()));
            }
            line.push(job, sender);
            std::mem::replace(&mut state.is_serving, true)
        };
        if !was_serving {
            self.env.detach(self.clone().serve());
        }
        turn.await.map_err(|_| Error::Unavailable("the node is stopping".into()))
    }

    pub fn has_line(&self) -> bool {
        self.state.lock().is_serving
    }

    /// Whether reads or their warm-up are waiting, so that a needless GET would be at their cost.
    pub fn is_scarce(&self) -> bool {
        self.state.lock().is_scarce()
    }

    /// Waits, though not for ever, until no background work is in line. More of it would only hold
    /// memory while it waits.
    pub async fn lull(&self) {
        let is_behind = || !self.state.lock().lines[Urgency::Background as usize].jobs.is_empty();
        let give_up = self.env.now() + LONGEST_LULL_WAIT;
        while is_behind() && self.env.now() < give_up {
            self.env.sleep(self.env.jitter(LULL_CHECK)).await;
        }
    }

    /// Gives back a turn that was not needed after all.
    pub fn refund(&self) {
        let mut state = self.state.lock();
        state.next = Instant::default() + (state.next - (Instant::default() + self.interval));
    }

    async fn serve(self) {
        loop {
            let wait = {
                let (now, mut state) = (self.env.now(), self.state.lock());
                while state.next <= now + state.burst() {
                    if !state.call_next() {
                        state.is_serving = false;
                        return;
                    }
                    state.next = state.next.max(now) + self.interval;
                }
                // A read that joins the line meanwhile may be due sooner.
                (state.next - (now + state.burst())).min(self.interval.max(BACKGROUND_BURST))
            };
            self.env.sleep(wait).await;
        }
    }
}

impl State {
    fn is_scarce(&self) -> bool {
        self.lines[..Urgency::Background as usize].iter().any(|line| !line.jobs.is_empty())
    }

    fn burst(&self) -> Duration {
        let has_background = !self.lines[Urgency::Background as usize].jobs.is_empty();
        if has_background && !self.is_scarce() { BACKGROUND_BURST } else { BURST }
    }

    /// Says whether anybody was waiting.
    fn call_next(&mut self) -> bool {
        (self.turns, self.passes) = ((self.turns + 1) % RESERVED.len(), 0);
        self.lines[RESERVED[self.turns] as usize].call_next()
            || self.lines.iter_mut().any(Line::call_next)
    }
}

impl Line {
    fn len_of(&self, job: &Name) -> usize {
        self.waiting.get(job).map_or(0, VecDeque::len)
    }

    fn push(&mut self, job: &Name, sender: oneshot::Sender<()>) {
        if self.len_of(job) == 0 {
            self.jobs.push_back(job.clone());
        }
        self.waiting.entry(job.clone()).or_default().push_back(sender);
    }

    fn call_next(&mut self) -> bool {
        while let Some(job) = self.jobs.pop_front() {
            let waiting = self.waiting.get_mut(&job).expect("a job in line has a queue");
            let called = std::iter::from_fn(|| waiting.pop_front()).any(|it| it.send(()).is_ok());
            if waiting.is_empty() {
                self.waiting.remove(&job);
            } else {
                self.jobs.push_back(job);
            }
            if called {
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

    use super::Urgency::{Background, ColdRead, Read, Warming};
    use super::*;

    /// Each kind asks for 400 turns at once. Counts how many of the first 400 it gets.
    async fn shares<const N: usize>(kinds: [(&str, Urgency); N]) -> [usize; N] {
        let (budget, mut shares) = (&GetBudget::new(Env::seeded(1), 200), [0; N]);
        while budget.state.lock().next <= budget.env.now() + BURST {
            budget.turn(&Name::new("first").unwrap(), Read).await.unwrap();
        }
        let ask = |kind: usize| async move {
            budget.turn(&Name::new(kinds[kind].0).unwrap(), kinds[kind].1).await.unwrap();
            kind
        };
        let turns: FuturesUnordered<_> = (0..N * 400).map(|index| ask(index / 400)).collect();
        turns.take(400).collect::<Vec<_>>().await.into_iter().for_each(|kind| shares[kind] += 1);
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
        let all = [Background, ColdRead, Warming, Read].map(|urgency| ("a", urgency));
        assert_eq!(shares(all).await, [50, 50, 100, 200]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_reads_do_not_wait_however_much_background_work_does() {
        let (budget, job) = (GetBudget::new(Env::seeded(1), 200), Name::new("job").unwrap());
        let background = futures::future::join_all((0..400).map(|_| budget.turn(&job, Background)));
        let reads = async {
            budget.env.sleep(Duration::from_millis(501)).await;
            (0..3).all(|_| budget.turn(&job, Read).now_or_never().is_some())
        };
        assert!(tokio::join!(biased; background, reads).1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_refused_only_for_its_own_job() {
        let budget = GetBudget::new(Env::seeded(1), 10);
        let [flood, calm] = ["flood", "calm"].map(|job| Name::new(job).unwrap());
        let turns = (0..100).map(|_| &flood).chain([&calm]).map(|job| budget.turn(job, Read));
        let turns = futures::future::join_all(turns).await;
        assert_eq!(turns.iter().filter(|turn| turn.is_ok()).count(), 1 + 50 + 1);
        assert!(turns[100].is_ok());
    }
}
