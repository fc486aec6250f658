//! How much of its tail the owner may forget. No I/O.
//!
//! Any durable offset would be safe. Waiting for the standby keeps it able to serve the owner at
//! once, should the holder die. Waiting for the heir does the same for the moment of a move.

use std::time::Duration;

use tidemark_env::Instant;
use tidemark_protocol::Offset;

#[derive(Debug)]
pub(crate) struct Floor {
    offset: Offset,
    durable: Offset,
    /// The owner is waiting to forget this much.
    asked_for: Offset,
    patience: Duration,
    /// For each [`Follower`], unless there is none, or it is slow or silent.
    waits: [Option<Wait>; 2],
}

/// Whom the floor waits for. One node may be both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Follower {
    Standby,
    Heir,
}

#[derive(Clone, Copy, Debug)]
struct Wait {
    /// The floor stays at or below this.
    limit: Offset,
    /// Until when it may load the next. `None` once it has the durable offset.
    deadline: Option<Instant>,
}

impl Follower {
    pub const ALL: [Self; 2] = [Self::Standby, Self::Heir];
}

impl Floor {
    pub fn new(durable: Offset, patience: Duration) -> Self {
        Self { offset: durable, durable, asked_for: Offset::ZERO, patience, waits: [None; 2] }
    }

    pub fn offset(&self) -> Offset {
        self.offset
    }

    pub fn waits_for(&self, follower: Follower) -> bool {
        self.waits[follower as usize].is_some()
    }

    /// When to call [`Floor::give_up_on`] and for whom, unless something else happens first.
    pub fn deadline(&self) -> Option<(Instant, Follower)> {
        let of = |follower| Some((self.waits[follower as usize]?.deadline?, follower));
        Follower::ALL.into_iter().filter_map(of).min_by_key(|&(deadline, _)| deadline)
    }

    /// A manifest was swapped in. After a drop its offset is lower than the last.
    pub fn flushed(&mut self, durable: Offset, now: Instant) {
        for wait in self.waits.iter_mut().flatten() {
            if wait.limit < durable {
                wait.deadline.get_or_insert(now + self.patience);
            } else {
                *wait = Wait { limit: durable, deadline: None };
            }
        }
        self.durable = durable;
        self.settle();
    }

    /// Holds the floor where it is for one that has yet to load as much.
    pub fn wait_for(&mut self, follower: Follower, now: Instant) {
        if !self.waits_for(follower) {
            self.loaded(follower, self.offset, now);
        }
    }

    pub fn loaded(&mut self, follower: Follower, loaded: Offset, now: Instant) {
        let wait = &mut self.waits[follower as usize];
        if loaded >= self.durable {
            *wait = Some(Wait { limit: loaded, deadline: None });
        } else if wait.map_or(loaded >= self.offset, |wait| loaded > wait.limit) {
            *wait = Some(Wait { limit: loaded, deadline: Some(now + self.patience) });
        }
        self.settle();
    }

    pub fn give_up_on(&mut self, follower: Follower) {
        self.waits[follower as usize] = None;
        self.settle();
    }

    /// No heir holds the floor below `offset`, which must be the end of a segment. An heir that is
    /// left behind costs one cold read, and that is less than a full tail would.
    pub fn hurry_to(&mut self, offset: Offset) {
        self.asked_for = offset;
        self.settle();
    }

    fn settle(&mut self) {
        if let Some(heir) = &mut self.waits[Follower::Heir as usize] {
            heir.limit = heir.limit.max(self.asked_for.min(self.durable));
        }
        self.offset = self.waits.iter().flatten().fold(self.durable, |low, it| low.min(it.limit));
    }
}

#[cfg(test)]
mod tests {
    use super::Follower::{Heir, Standby};
    use super::*;

    const NOW: Instant = Instant::at(Duration::ZERO);
    const PATIENCE: Duration = Duration::from_secs(2);

    fn level() -> Floor {
        let mut floor = Floor::new(Offset(10), PATIENCE);
        floor.loaded(Standby, Offset(10), NOW);
        floor
    }

    #[test]
    fn the_floor_waits_for_a_standby_that_keeps_up() {
        let mut floor = level();
        floor.flushed(Offset(20), NOW);
        floor.flushed(Offset(30), NOW);
        assert_eq!(floor.offset(), Offset(10));
        floor.loaded(Standby, Offset(20), NOW);
        assert_eq!(floor.offset(), Offset(20));
        assert!(floor.deadline().is_some());
    }

    #[test]
    fn without_a_standby_it_follows_the_durable_offset() {
        let mut floor = level();
        floor.flushed(Offset(20), NOW);
        floor.give_up_on(Standby);
        floor.flushed(Offset(30), NOW);
        floor.loaded(Standby, Offset(20), NOW);
        assert_eq!((floor.offset(), floor.deadline()), (Offset(30), None));
    }

    #[test]
    fn news_from_before_a_drop_cannot_lift_it_above_the_durable_offset() {
        let mut floor = level();
        floor.flushed(Offset(0), NOW);
        floor.loaded(Standby, Offset(10), NOW);
        assert_eq!(floor.offset(), Offset(0));
    }

    #[test]
    fn it_stays_with_an_heir_that_is_slower_than_the_standby_until_that_is_overdue() {
        let mut floor = level();
        floor.wait_for(Heir, NOW);
        floor.flushed(Offset(20), NOW);
        floor.loaded(Standby, Offset(20), NOW);
        floor.loaded(Heir, Offset(10), NOW + PATIENCE / 2);
        floor.wait_for(Heir, NOW + PATIENCE / 2);
        assert_eq!((floor.offset(), floor.deadline()), (Offset(10), Some((NOW + PATIENCE, Heir))));
        floor.give_up_on(Heir);
        assert_eq!((floor.offset(), floor.deadline()), (Offset(20), None));
    }

    #[test]
    fn an_owner_in_a_hurry_waits_for_the_standby_but_not_for_the_heir() {
        let mut floor = level();
        floor.hurry_to(Offset(15));
        floor.flushed(Offset(20), NOW);
        floor.wait_for(Heir, NOW);
        assert_eq!(floor.offset(), Offset(10));
        floor.loaded(Standby, Offset(20), NOW);
        floor.hurry_to(Offset::ZERO);
        assert_eq!((floor.offset(), floor.deadline()), (Offset(15), Some((NOW + PATIENCE, Heir))));
    }

    #[test]
    fn a_follower_that_is_below_it_cannot_pull_it_down() {
        let mut floor = level();
        floor.flushed(Offset(20), NOW);
        floor.loaded(Heir, Offset(5), NOW);
        assert_eq!((floor.offset(), floor.waits_for(Heir)), (Offset(10), false));
    }
}
