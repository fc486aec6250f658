use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Input;
use crate::card_popularity::Popularity;

/// The size and shape of the whole job's input. Times are stream time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// How many tasks share the input.
    pub tasks: u32,
    /// Cards, split evenly among the tasks.
    pub cards: u64,
    /// Payments in one second of stream time, all tasks together.
    pub payments_per_s: u64,
    /// How long ids and events are kept.
    #[serde(with = "humantime_serde")]
    pub retention: Duration,
    /// The share of payments that repeat an earlier one.
    pub repeat_share: f64,
    /// The exponent of Zipf's law for a task's cards.
    pub zipf: f64,
    /// This often, one rank in a hundred goes to another card.
    #[serde(with = "humantime_serde")]
    pub drift_every: Duration,
    /// The busiest task's load over the mean. No task gets more than a third of all the load.
    pub busiest: f64,
    /// This share of the tasks, the last ones, get no input after the preload.
    #[serde(default)]
    pub idle_share: f64,
    /// Keeps nearly all reads to a small part of the state.
    #[serde(default)]
    pub working_set: Option<WorkingSet>,
    /// In Tidemark, `profile` and `history` are stores of their own, and no family. That about doubles the disk
    /// reads, so it is off. Turn it on to compare, or for nodes below format 4. See journal/families.md.
    #[serde(default)]
    pub no_family: bool,
}

/// The rows that nearly all payments read. Its cards are scattered among the others in key order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkingSet {
    /// How many of each task's cards are in use. Zipf's law and the drift apply among these.
    pub cards_per_task: u64,
    /// A repeat comes at most this long after its first payment.
    #[serde(with = "humantime_serde")]
    pub repeat_age: Duration,
    /// The share of payments that use any of the task's other cards.
    pub stray_share: f64,
}

impl Workload {
    /// Says what is wrong with a workload that came from outside.
    pub fn check(&self) -> Result<(), &'static str> {
        let rules = [
            ((1..=1_000_000).contains(&self.tasks), "tasks must be 1 to 1,000,000"),
            (
                (1..=u64::from(self.tasks) << 31).contains(&self.cards),
                "a task must have 1 to 2^31 cards",
            ),
            ((1..=1 << 30).contains(&self.payments_per_s), "payments_per_s must be 1 to 2^30"),
            (self.retention >= Duration::from_secs(1), "retention must be a second or more"),
            ((0.0..=0.5).contains(&self.repeat_share), "repeat_share must be 0 to 0.5"),
            ((0.0..=4.0).contains(&self.zipf), "zipf must be 0 to 4"),
            (self.drift_every >= Duration::from_millis(1), "drift_every must be 1ms or more"),
            ((0.0..1.0).contains(&self.idle_share), "idle_share must be from 0 to below 1"),
            (self.busiest >= 1.0, "busiest must be 1 or more"),
            (
                self.working_set.is_none_or(|set| (0.0..=1.0).contains(&set.stray_share)),
                "stray_share must be 0 to 1",
            ),
            (
                self.working_set.is_none_or(|set| {
                    (1..=self.cards / u64::from(self.tasks.max(1))).contains(&set.cards_per_task)
                }),
                "a working set must have from one of a task's cards to all",
            ),
        ];
        rules.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, rule)| Err(rule))?;
        // The checks keep a task's positions in 32 bits.
        let fits = |rate: u64| self.retention.as_secs().saturating_mul(rate) <= 1 << 31;
        self.rates().all(fits).then_some(()).ok_or("a task must retain at most 2^31 payments")
    }

    /// Every task's input, the busiest first.
    pub fn inputs(&self, seed: u64) -> Vec<Input> {
        let in_use = self.working_set.map_or(self.cards_per_task(), |set| set.cards_per_task);
        let popularity = Arc::new(Popularity::new(in_use, self.zipf));
        let input = |(task, rate)| Input::new(self, seed, task, rate, popularity.clone());
        (0..).zip(self.rates()).map(input).collect()
    }

    /// How many tasks are not idle. They come first.
    pub fn busy_tasks(&self) -> u32 {
        let idle = (f64::from(self.tasks) * self.idle_share).round() as u32;
        self.tasks.saturating_sub(idle).max(1)
    }

    pub(crate) fn cards_per_task(&self) -> u64 {
        self.cards.div_ceil(self.tasks.into())
    }

    /// Load falls by a power law, just steep enough to give the first task its share. An idle
    /// task's past had one payment a second.
    fn rates(&self) -> impl Iterator<Item = u64> {
        let busy = self.busy_tasks();
        let first_share = (self.busiest / f64::from(busy)).min(1.0 / 3.0);
        let weights = |slope: f64| (1..=busy).map(move |rank| f64::from(rank).powf(-slope));
        let (mut flatter, mut steeper) = (0.0, 4.0);
        for _ in 0..40 {
            let slope = f64::midpoint(flatter, steeper);
            if 1.0 / weights(slope).sum::<f64>() < first_share {
                flatter = slope;
            } else {
                steeper = slope;
            }
        }
        let unit = self.payments_per_s as f64 / weights(flatter).sum::<f64>();
        let rates = weights(flatter).map(move |weight| (weight * unit).round().max(1.0) as u64);
        rates.chain((busy..self.tasks).map(|_| 1))
    }
}

#[cfg(test)]
impl Workload {
    pub(crate) fn peak() -> Self {
        Self {
            tasks: 600,
            cards: 20_000_000,
            payments_per_s: 505_100,
            retention: Duration::from_secs(200),
            repeat_share: 0.01,
            zipf: 0.99,
            drift_every: Duration::from_secs(10),
            busiest: 10.0,
            idle_share: 0.0,
            working_set: None,
            no_family: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_task_has_ten_times_the_mean_load() {
        let rates: Vec<_> = Workload::peak().rates().collect();
        assert_eq!(rates[0], 8418);
        assert!(rates.iter().sum::<u64>().abs_diff(505_100) < 50);
    }

    #[test]
    fn the_limit_on_retained_payments_is_for_each_task() {
        let day = Workload { retention: Duration::from_secs(86_400), ..Workload::peak() };
        assert_eq!(day.check(), Ok(()));
        assert!(Workload { tasks: 6, ..day }.check().is_err());
    }

    #[test]
    fn among_few_tasks_the_busiest_has_a_third_of_the_load() {
        let few = |tasks| Workload { tasks, payments_per_s: 3000, ..Workload::peak() };
        assert_eq!(few(8).rates().next(), Some(1000));
        assert!(few(2).rates().eq([1500, 1500]));
    }
}
