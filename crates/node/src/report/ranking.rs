//! Finds the stores that have missed every cache most often in the last few seconds, or the tasks that have waited
//! longest. No I/O.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::AddAssign;

use tidemark_protocol::{Name, Waits};

use crate::constants::RECENT_S;

/// What a ranking adds up. The more it weighs, the worse it is.
pub(crate) trait Score: AddAssign + Copy + Default {
    fn weight(&self) -> u128;
}

impl Score for u64 {
    fn weight(&self) -> u128 {
        (*self).into()
    }
}

impl Score for Waits {
    fn weight(&self) -> u128 {
        self.total().as_micros()
    }
}

/// How many entries are named.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub all: usize,
    pub of_one_job: usize,
}

/// By job, and by store or task. What has no score has no entry, so a healthy node keeps nothing.
pub(super) type Scores<K, S> = BTreeMap<(Name, K), S>;

/// A sliding window of one sample a second, oldest first.
pub(crate) struct Ranking<K, S>(VecDeque<(u64, Scores<K, S>)>);

impl<K, S> Default for Ranking<K, S> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K: Ord, S: Score> Ranking<K, S> {
    pub(super) fn push(&mut self, second: u64, sample: Scores<K, S>) {
        while self.0.pop_front_if(|(old, _)| *old + RECENT_S <= second).is_some() {}
        self.0.push_back((second, sample));
    }

    /// The worst first, among the jobs that `is_asked` for.
    pub(super) fn worst(
        &self,
        limits: Limits,
        is_asked: impl Fn(&str) -> bool,
    ) -> Vec<(&(Name, K), S)> {
        let mut totals = BTreeMap::<&(Name, K), S>::new();
        for (key, &score) in self.0.iter().flat_map(|(_, sample)| sample) {
            *totals.entry(key).or_default() += score;
        }
        let mut totals = Vec::from_iter(totals);
        totals.sort_by_key(|(_, score)| Reverse(score.weight()));
        let mut worst = Vec::<(&(Name, K), S)>::new();
        for entry @ ((job, _), _) in totals {
            let of_job = worst.iter().filter(|((other, _), _)| other == job).count();
            if is_asked(job.as_str()) && of_job < limits.of_one_job {
                worst.push(entry);
            }
            if worst.len() == limits.all {
                break;
            }
        }
        worst
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: Limits = Limits { all: 16, of_one_job: 3 };

    fn sample(stores: impl IntoIterator<Item = (u64, u64, u64)>) -> BTreeMap<(Name, Name), u64> {
        let name = |number: u64| Name::new(&number.to_string()).unwrap();
        stores.into_iter().map(|(job, store, misses)| ((name(job), name(store)), misses)).collect()
    }

    fn names(worst: &[(&(Name, Name), u64)]) -> Vec<String> {
        worst.iter().map(|((job, store), misses)| format!("{job}/{store}: {misses}")).collect()
    }

    #[test]
    fn misses_add_up_within_the_window_and_are_then_forgotten() {
        let mut window = Ranking::default();
        window.push(1, sample([(0, 0, 5), (0, 1, 7)]));
        window.push(RECENT_S, sample([(0, 0, 4)]));
        assert_eq!(names(&window.worst(LIMITS, |_| true)), ["0/0: 9", "0/1: 7"]);
        window.push(RECENT_S + 1, sample([]));
        assert_eq!(names(&window.worst(LIMITS, |_| true)), ["0/0: 4"]);
    }

    #[test]
    fn the_list_is_bounded_and_a_job_with_many_cold_stores_leaves_room_for_others() {
        let mut window = Ranking::default();
        let stores = (0..100).flat_map(|job| (0..100).map(move |store| (job, store)));
        window.push(1, sample(stores.map(|(job, store)| (job, store, 1 + 100 * job + store))));
        let worst = names(&window.worst(LIMITS, |_| true));
        assert_eq!(worst.len(), LIMITS.all);
        assert_eq!(worst[..4], ["99/99: 10000", "99/98: 9999", "99/97: 9998", "98/99: 9900"]);
        assert_eq!(
            names(&window.worst(LIMITS, |job| job == "0")),
            ["0/99: 100", "0/98: 99", "0/97: 98"]
        );
    }
}
