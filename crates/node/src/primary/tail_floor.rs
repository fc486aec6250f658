//! The floor: the offset below which the owner may drop its tail. No I/O.
//!
//! Any durable offset would be safe. Waiting for the standby keeps it able to serve the owner at
//! once, should the primary die.

use std::time::Duration;

use tidemark_env::Instant;
use tidemark_protocol::Offset;

#[derive(Debug)]
pub(crate) struct Floor {
    offset: Offset,
    durable: Offset,
    timeout: Duration,
    standby: Standby,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standby {
    /// It has loaded the durable offset.
    CaughtUp,
    /// It has until then to load the next.
    Loading(Instant),
    /// There is none, or it is slow or silent.
    Lost,
}

impl Floor {
    pub fn new(durable: Offset, timeout: Duration) -> Self {
        Self { offset: durable, durable, timeout, standby: Standby::Lost }
    }

    pub fn offset(&self) -> Offset {
        self.offset
    }

    pub fn standby_keeps_up(&self) -> bool {
        self.standby != Standby::Lost
    }

    /// When to call [`Floor::standby_lost`], unless something else happens first.
    pub fn deadline(&self) -> Option<Instant> {
        match self.standby {
            Standby::Loading(deadline) => Some(deadline),
            Standby::CaughtUp | Standby::Lost => None,
        }
    }

    /// A manifest was committed. After a drop its offset is lower than the last.
    pub fn flushed(&mut self, durable: Offset, now: Instant) {
        self.durable = durable;
        if self.standby == Standby::Lost || durable < self.offset {
            self.offset = durable;
        } else if self.standby == Standby::CaughtUp && durable > self.offset {
            self.standby = Standby::Loading(now + self.timeout);
        }
    }

    pub fn standby_loaded(&mut self, loaded: Offset, now: Instant) {
        if loaded >= self.durable {
            (self.offset, self.standby) = (self.durable, Standby::CaughtUp);
        } else if loaded > self.offset {
            (self.offset, self.standby) = (loaded, Standby::Loading(now + self.timeout));
        }
    }

    pub fn standby_lost(&mut self) {
        (self.offset, self.standby) = (self.durable, Standby::Lost);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant::at(Duration::ZERO);

    fn caught_up() -> Floor {
        let mut floor = Floor::new(Offset(10), Duration::from_secs(2));
        floor.standby_loaded(Offset(10), NOW);
        floor
    }

    #[test]
    fn the_floor_waits_for_a_standby_that_keeps_up() {
        let mut floor = caught_up();
        floor.flushed(Offset(20), NOW);
        floor.flushed(Offset(30), NOW);
        assert_eq!(floor.offset(), Offset(10));
        floor.standby_loaded(Offset(20), NOW);
        assert_eq!(floor.offset(), Offset(20));
        assert!(floor.deadline().is_some());
    }

    #[test]
    fn without_a_standby_it_follows_the_durable_offset() {
        let mut floor = caught_up();
        floor.flushed(Offset(20), NOW);
        floor.standby_lost();
        floor.flushed(Offset(30), NOW);
        floor.standby_loaded(Offset(20), NOW);
        assert_eq!((floor.offset(), floor.deadline()), (Offset(30), None));
    }

    #[test]
    fn a_manifest_update_from_before_a_drop_cannot_lift_it_above_the_durable_offset() {
        let mut floor = caught_up();
        floor.flushed(Offset(0), NOW);
        floor.standby_loaded(Offset(10), NOW);
        assert_eq!(floor.offset(), Offset(0));
    }

    #[test]
    fn a_standby_that_is_below_it_cannot_pull_it_down() {
        let mut floor = caught_up();
        floor.flushed(Offset(20), NOW);
        floor.standby_loaded(Offset(5), NOW);
        assert_eq!(floor.offset(), Offset(10));
    }
}
