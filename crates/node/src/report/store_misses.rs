//! Finds the stores whose reads have missed every cache most often in the last few seconds. No I/O.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use tidemark_protocol::{Name, wire};

use crate::constants::{MAX_MISSING_STORES, MAX_MISSING_STORES_PER_JOB, RECENT_S};

/// By job and store. A store with no misses has no entry, so a warm node keeps nothing.
pub(super) type MissesByStore = BTreeMap<(Name, Name), u64>;

/// A sliding window of one sample a second, oldest first.
#[derive(Default)]
pub(crate) struct StoreMisses(VecDeque<(u64, MissesByStore)>);

impl StoreMisses {
    pub(super) fn push(&mut self, second: u64, sample: MissesByStore) {
        while self.0.pop_front_if(|(old, _)| *old + RECENT_S <= second).is_some() {}
        self.0.push_back((second, sample));
    }

    /// The worst first, among the jobs that `is_asked` for.
    pub(super) fn worst(&self, is_asked: impl Fn(&str) -> bool) -> Vec<wire::StoreMisses> {
        let mut totals = BTreeMap::<&(Name, Name), u64>::new();
        for (store, misses) in self.0.iter().flat_map(|(_, sample)| sample) {
            *totals.entry(store).or_default() += misses;
        }
        let mut totals = Vec::from_iter(totals);
        totals.sort_by_key(|&(_, misses)| Reverse(misses));
        let mut worst = Vec::<wire::StoreMisses>::new();
        for ((job, store), misses) in totals {
            let (job, store) = (job.as_str(), store.as_str());
            let of_job = worst.iter().filter(|it| it.job == job).count();
            if is_asked(job) && of_job < MAX_MISSING_STORES_PER_JOB {
                worst.push(wire::StoreMisses { job: job.into(), store: store.into(), misses });
            }
            if worst.len() == MAX_MISSING_STORES {
                break;
            }
        }
        worst
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(stores: impl IntoIterator<Item = (u64, u64, u64)>) -> MissesByStore {
        let name = |number: u64| Name::new(&number.to_string()).unwrap();
        stores.into_iter().map(|(job, store, misses)| ((name(job), name(store)), misses)).collect()
    }

    fn names(worst: &[wire::StoreMisses]) -> Vec<String> {
        worst.iter().map(|it| format!("{}/{}: {}", it.job, it.store, it.misses)).collect()
    }

    #[test]
    fn misses_add_up_within_the_window_and_are_then_forgotten() {
        let mut window = StoreMisses::default();
        window.push(1, sample([(0, 0, 5), (0, 1, 7)]));
        window.push(RECENT_S, sample([(0, 0, 4)]));
        assert_eq!(names(&window.worst(|_| true)), ["0/0: 9", "0/1: 7"]);
        window.push(RECENT_S + 1, sample([]));
        assert_eq!(names(&window.worst(|_| true)), ["0/0: 4"]);
    }

    #[test]
    fn the_list_is_bounded_and_a_job_with_many_cold_stores_leaves_room_for_others() {
        let mut window = StoreMisses::default();
        let stores = (0..100).flat_map(|job| (0..100).map(move |store| (job, store)));
        window.push(1, sample(stores.map(|(job, store)| (job, store, 1 + 100 * job + store))));
        let worst = names(&window.worst(|_| true));
        assert_eq!(worst.len(), MAX_MISSING_STORES);
        assert_eq!(worst[..4], ["99/99: 10000", "99/98: 9999", "99/97: 9998", "98/99: 9900"]);
        assert_eq!(names(&window.worst(|job| job == "0")), ["0/99: 100", "0/98: 99", "0/97: 98"]);
    }
}
