//! Which thread serves each connection. No I/O.
//!
//! A thread that is busy finds its next request waiting, and sends many disk reads at once. One that
//! mostly sleeps pays for a wake-up and cold caches each time. So connections share as few threads as
//! leave room for a burst: see `journal/serving-threads.md`.

/// A thread that is busier than this sheds connections, until it is down to [`FULL`].
const CROWDED: f64 = 0.6;
/// A thread takes on connections up to this share of its time.
const FULL: f64 = 0.45;

/// A connection's thread, and the share of that thread's time which it takes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Seat {
    pub thread: usize,
    pub load: f64,
}

/// Moves connections off crowded threads, and from later threads to earlier ones that have room.
pub(crate) fn pack(seats: &mut [Seat], threads: usize) {
    let mut loads = vec![0.0; threads];
    seats.iter().for_each(|seat| loads[seat.thread] += seat.load);
    let is_crowded: Vec<_> = loads.iter().map(|&load| load > CROWDED).collect();
    let mut heaviest_first: Vec<_> = seats.iter_mut().collect();
    heaviest_first.sort_by(|left, right| right.load.total_cmp(&left.load));
    for seat in heaviest_first {
        let sheds = is_crowded[seat.thread] && loads[seat.thread] > FULL;
        let with_room = loads.iter().position(|load| load + seat.load <= FULL);
        let idlest = (0..threads).min_by(|&left, &right| loads[left].total_cmp(&loads[right]));
        let target = match with_room {
            Some(thread) if sheds || thread < seat.thread => thread,
            // Without a margin, connections would go back and forth among threads that are all full.
            _ => idlest
                .filter(|&idlest| sheds && loads[idlest] + 1.1 * seat.load < loads[seat.thread])
                .unwrap_or(seat.thread),
        };
        loads[seat.thread] -= seat.load;
        loads[target] += seat.load;
        seat.thread = target;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The load of each thread, in hundredths, once nothing moves any more.
    fn settled(connections: &[(usize, usize, f64)], threads: usize) -> Vec<u32> {
        let seats = |&(count, thread, load)| vec![Seat { thread, load }; count];
        let mut seats: Vec<_> = connections.iter().flat_map(seats).collect();
        (0..3).for_each(|_| pack(&mut seats, threads));
        let before = seats.clone();
        pack(&mut seats, threads);
        assert_eq!(seats, before);
        let on = |thread| seats.iter().filter(move |seat| seat.thread == thread);
        let load = |thread| on(thread).map(|seat| seat.load * 100.0).sum::<f64>().round() as u32;
        (0..threads).map(load).collect()
    }

    #[test]
    fn light_connections_gather_on_the_first_thread() {
        assert_eq!(settled(&[(5, 1, 0.02), (5, 3, 0.02)], 4), [20, 0, 0, 0]);
    }

    #[test]
    fn a_crowded_thread_sheds_to_as_few_others_as_it_must() {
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
