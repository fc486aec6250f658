//! Assigns connections to threads by first-fit decreasing bin packing. No I/O.
//!
//! A thread that is busy finds its next request waiting, and sends many disk reads at once. One that
//! mostly sleeps pays for a wake-up and cold caches each time. So connections share as few threads as
//! leave room for a burst: see `journal/serving-threads.md`.

use crate::constants::{SHED_UTILIZATION, TARGET_UTILIZATION};

/// A connection's thread, and the share of that thread's time which it takes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Assignment {
    pub thread: usize,
    pub load: f64,
}

pub(crate) fn thread_loads(assignments: &[Assignment], threads: usize) -> Vec<f64> {
    let mut loads = vec![0.0; threads];
    assignments.iter().for_each(|assignment| loads[assignment.thread] += assignment.load);
    loads
}

/// Moves connections off overloaded threads, and from later threads to earlier ones that have room.
pub(crate) fn rebalance(assignments: &mut [Assignment], threads: usize) {
    let mut loads = thread_loads(assignments, threads);
    let is_overloaded: Vec<_> = loads.iter().map(|&load| load > SHED_UTILIZATION).collect();
    let mut heaviest_first: Vec<_> = assignments.iter_mut().collect();
    heaviest_first.sort_by(|left, right| right.load.total_cmp(&left.load));
    for assignment in heaviest_first {
        let sheds =
            is_overloaded[assignment.thread] && loads[assignment.thread] > TARGET_UTILIZATION;
        let first_fit = loads.iter().position(|load| load + assignment.load <= TARGET_UTILIZATION);
        let idlest = (0..threads).min_by(|&left, &right| loads[left].total_cmp(&loads[right]));
        let target = match first_fit {
            Some(thread) if sheds || thread < assignment.thread => thread,
            // Without a margin, connections would go back and forth among threads that are all full.
            _ => idlest
                .filter(|&idlest| {
                    sheds && loads[idlest] + 1.1 * assignment.load < loads[assignment.thread]
                })
                .unwrap_or(assignment.thread),
        };
        loads[assignment.thread] -= assignment.load;
        loads[target] += assignment.load;
        assignment.thread = target;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The load of each thread, in hundredths, once nothing moves any more.
    fn settled(connections: &[(usize, usize, f64)], threads: usize) -> Vec<u32> {
        let assignments = |&(count, thread, load)| vec![Assignment { thread, load }; count];
        let mut assignments: Vec<_> = connections.iter().flat_map(assignments).collect();
        (0..3).for_each(|_| rebalance(&mut assignments, threads));
        let before = assignments.clone();
        rebalance(&mut assignments, threads);
        assert_eq!(assignments, before);
        let on = |thread| assignments.iter().filter(move |assignment| assignment.thread == thread);
        let load = |thread| {
            on(thread).map(|assignment| assignment.load * 100.0).sum::<f64>().round() as u32
        };
        (0..threads).map(load).collect()
    }

    #[test]
    fn light_connections_gather_on_the_first_thread() {
        assert_eq!(settled(&[(5, 1, 0.02), (5, 3, 0.02)], 4), [20, 0, 0, 0]);
    }

    #[test]
    fn an_overloaded_thread_sheds_to_as_few_others_as_it_must() {
        assert_eq!(settled(&[(25, 0, 0.04)], 4), [44, 44, 12, 0]);
    }

    #[test]
    fn when_all_threads_are_needed_they_share_alike() {
        assert_eq!(settled(&[(40, 0, 0.04)], 2), [80, 80]);
    }

    #[test]
    fn a_heavy_connection_gets_a_thread_to_itself() {
        let mut loads = settled(&[(1, 0, 0.9), (10, 0, 0.01)], 3);
        loads.sort_unstable();
        assert_eq!(loads, [0, 10, 90]);
    }
}
