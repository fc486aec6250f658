//! Holds the requests to one bucket to what that bucket accepts, while it throttles them or is away.
//!
//! It then sends a quarter more than was answered in the last second, and a few besides. So the rate follows the
//! bucket's limit up and down, and in an outage only those few go out. See journal/storage-limiter.md.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tidemark_limits::TokenBucket;

use crate::constants::{
    LEAST_REQUESTS_PER_S, LIMIT_BURST, LIMIT_HEADROOM, LIMIT_KEPT_FOR, OUTAGE_FAILURES,
    THROTTLED_AT_LEAST,
};

const PERIOD: Duration = Duration::from_secs(1);

/// Buckets limit these separately.
#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Read,
    Write,
}

/// The kinds of request of one direction, which take turns. So no swap waits behind a backlog of uploads, and no
/// read's GET behind those of a takeover.
#[derive(Clone, Copy)]
pub(crate) enum Lane {
    /// Whole objects and swaps: manifests.
    Metadata,
    /// Ranges and plain PUTs: files.
    Data,
    /// Listings and deletes.
    Housekeeping,
}

/// How an attempt has ended.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Outcome {
    Answered,
    Throttled,
    Failed,
}

#[derive(Default)]
pub(crate) struct Limiter {
    state: Mutex<State>,
    queues: [Queue; 2],
}

/// Tokio's locks are first come, first served, so the simulation can replay the order.
#[derive(Default)]
struct Queue {
    lanes: [tokio::sync::Mutex<()>; 3],
    /// The first of each lane waits for this.
    front: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    rates: [Rate; 2],
    failures_in_a_row: u32,
    answers: u64,
}

#[derive(Default)]
struct Rate {
    period_began: Instant,
    /// Of the last period and of this one.
    counts: [Counts; 2],
    limited_until: Instant,
    tokens: TokenBucket,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    sent: u32,
    answered: u32,
    throttled: u32,
}

impl Limiter {
    /// Completes when an attempt may be made. One that is dropped while it waits delays no other.
    pub async fn turn(&self, env: &Env, direction: Direction, lane: Lane) {
        if self.state.lock().interval(direction, env.now()).is_none() {
            return;
        }
        let queue = &self.queues[direction as usize];
        let _first = queue.lanes[lane as usize].lock().await;
        let _front = queue.front.lock().await;
        loop {
            let Some(wait) = self.state.lock().try_take(direction, env.now()) else { return };
            env.sleep(wait).await;
        }
    }

    /// For every attempt, also one that took no turn.
    pub fn note_sent(&self, direction: Direction, now: Instant) {
        self.state.lock().rates[direction as usize].counts_at(now)[1].sent += 1;
    }

    /// For every attempt too.
    pub fn record(&self, direction: Direction, outcome: Outcome, now: Instant) {
        let mut state = self.state.lock();
        state.rates[direction as usize].record(outcome, now);
        match outcome {
            Outcome::Answered => (state.failures_in_a_row, state.answers) = (0, state.answers + 1),
            Outcome::Throttled => {}
            Outcome::Failed => state.failures_in_a_row = state.failures_in_a_row.saturating_add(1),
        }
    }

    /// How many requests have had an answer.
    pub fn answers(&self) -> u64 {
        self.state.lock().answers
    }

    /// Whether an attempt has failed since the last answer.
    pub fn is_failing(&self) -> bool {
        self.state.lock().failures_in_a_row > 0
    }
}

impl State {
    /// The time between two attempts. `None` if there is no limit.
    fn interval(&mut self, direction: Direction, now: Instant) -> Option<Duration> {
        let rate = &mut self.rates[direction as usize];
        (self.failures_in_a_row >= OUTAGE_FAILURES || now < rate.limited_until).then(|| {
            let [last, this] = rate.counts_at(now);
            let answered_per_s = f64::from(last.answered.max(this.answered));
            PERIOD.div_f64(LIMIT_HEADROOM * answered_per_s + LEAST_REQUESTS_PER_S)
        })
    }

    /// Takes the turn, or tells how long it is until the next.
    fn try_take(&mut self, direction: Direction, now: Instant) -> Option<Duration> {
        let interval = self.interval(direction, now)?;
        let tokens = &mut self.rates[direction as usize].tokens;
        let wait = tokens.wait_for(now, Duration::ZERO, LIMIT_BURST);
        if wait.is_zero() {
            tokens.take(now, interval);
        }
        Some(wait).filter(|wait| !wait.is_zero())
    }
}

impl Rate {
    fn counts_at(&mut self, now: Instant) -> &mut [Counts; 2] {
        let age = now - self.period_began;
        if age >= 2 * PERIOD {
            (self.counts, self.period_began) = (Default::default(), now);
        } else if age >= PERIOD {
            self.counts = [self.counts[1], Counts::default()];
            self.period_began = self.period_began + PERIOD;
        }
        &mut self.counts
    }

    fn record(&mut self, outcome: Outcome, now: Instant) {
        let [last, this] = self.counts_at(now);
        this.answered += u32::from(outcome == Outcome::Answered);
        this.throttled += u32::from(outcome == Outcome::Throttled);
        let (throttled, sent) = (last.throttled + this.throttled, last.sent + this.sent);
        let (least, part) = THROTTLED_AT_LEAST;
        if outcome == Outcome::Throttled && throttled >= least.max(sent / part) {
            self.limited_until = now + LIMIT_KEPT_FOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use futures::stream::FuturesUnordered;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn lanes_take_turns_and_each_goes_on_in_the_order_in_which_its_attempts_came() {
        let (env, limiter) = (&Env::seeded(1), &Limiter::default());
        (0..OUTAGE_FAILURES)
            .for_each(|_| limiter.record(Direction::Write, Outcome::Failed, env.now()));
        let turn = async |number| {
            let lane = if number < 5 { Lane::Data } else { Lane::Metadata };
            limiter.turn(env, Direction::Write, lane).await;
            number
        };
        let order: Vec<_> = FuturesUnordered::from_iter((0..8).map(turn)).collect().await;
        assert_eq!(order, [0, 1, 5, 2, 6, 3, 7, 4]);
    }
}
