//! Records when a store last caught up with its log, to tell whether it can safely go on.
//!
//! Kafka's log compaction removes a tombstone without a trace, but keeps it for the topic's
//! `delete.retention.ms`. So for that long after a store was empty or had caught up, no tombstone
//! that it needs can be gone. Only half of that time is used, to allow for the replay, for clock skew
//! and for a long pass of the log cleaner.
//!
//! A store that is restored or put back is behind the last checkpoint, so some earlier ones are kept.

use std::time::{Duration, SystemTime};

use tidemark_env::Env;
use tidemark_protocol::{Offset, wire};

use crate::constants::{KEPT_CHECKPOINTS, KEPT_CHECKPOINTS_PER_LIFETIME};

/// One incarnation of a partition, in one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreIdentity {
    /// Rises whenever the partition is made anew.
    pub incarnation: u64,
    /// Random. 0 if an earlier version, which knew no such id, has told it.
    pub store_id: u64,
}

impl From<&wire::Description> for StoreIdentity {
    fn from(description: &wire::Description) -> Self {
        Self { incarnation: description.incarnation, store_id: description.store_id }
    }
}

impl StoreIdentity {
    /// A store that is put back keeps its id in a new incarnation.
    fn shares_id_with(self, other: Self) -> bool {
        self.store_id == other.store_id && self.store_id != 0
    }
}

/// At `time` the log had nothing at or above `offset`, or `store` was empty and `offset` is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// Whom it was saved for.
    pub store: StoreIdentity,
    /// It is saved only once the store is durable up to here.
    pub offset: Offset,
    /// By the wall clock.
    pub time: SystemTime,
    /// The lowest `delete.retention.ms` seen since, if the topic has log compaction. Raising it
    /// brings no tombstone back.
    pub delete_retention: Option<Duration>,
}

impl Checkpoint {
    /// Under the log's present setting, if that is shorter.
    #[must_use]
    pub fn limited_by(self, delete_retention: Duration) -> Self {
        let lowest = self.delete_retention.map_or(delete_retention, |it| it.min(delete_retention));
        Self { delete_retention: Some(lowest), ..self }
    }

    /// As [`Checkpoint::limited_by`]. To turn log compaction off brings no tombstone back either.
    #[must_use]
    pub fn limited_by_any(self, delete_retention: Option<Duration>) -> Self {
        delete_retention.map_or(self, |retention| self.limited_by(retention))
    }

    /// Until when the log may be read on.
    pub fn deadline(&self) -> Option<SystemTime> {
        self.time.checked_add(self.delete_retention? / 2)
    }

    /// Whether `store` may go on from `offset`. A checkpoint from the future tells only that some
    /// clock is wrong.
    pub fn allows_resuming(&self, store: StoreIdentity, offset: Offset, now: SystemTime) -> bool {
        // Where the log ended is true for whoever has come that far. That a store was empty is not.
        let is_for_all = self.store.incarnation == store.incarnation && self.offset > Offset::ZERO;
        (self.store.shares_id_with(store) || is_for_all)
            && self.offset <= offset
            && self.is_recent(now, 1)
    }

    /// The latest of a partition's `saved` ones that [allows](Checkpoint::allows_resuming) it, under the
    /// log's present `delete_retention`.
    pub fn find(
        saved: &[Self],
        delete_retention: Option<Duration>,
        (store, offset): (StoreIdentity, Offset),
        now: SystemTime,
    ) -> Option<Self> {
        let mut limited = saved.iter().rev().map(|it| it.limited_by_any(delete_retention));
        limited.find(|it| it.allows_resuming(store, offset, now))
    }

    /// What a log keeps once this is saved after the `earlier` ones. Both lists have the latest last.
    pub fn saved_after(self, earlier: &[Self]) -> Vec<Self> {
        let mut kept: Vec<Self> = Vec::new();
        for old in earlier.iter().map(|it| it.limited_by_any(self.delete_retention)) {
            let is_replaced =
                old.store == self.store && (old.time > self.time || old.offset >= self.offset);
            let is_close = kept.last().is_some_and(|last| {
                (last.store == old.store && last.offset <= old.offset)
                    && last.is_recent(old.time, KEPT_CHECKPOINTS_PER_LIFETIME)
            });
            if old.is_recent(self.time, 1) && !is_replaced && !is_close {
                kept.push(old);
            }
        }
        kept.push(self);
        kept.split_off(kept.len().saturating_sub(KEPT_CHECKPOINTS))
    }

    /// Whether `now` is within its lifetime, divided by `divisor`.
    fn is_recent(&self, now: SystemTime, divisor: u32) -> bool {
        let age = now.duration_since(self.time).unwrap_or_else(|ahead| ahead.duration());
        self.delete_retention.is_none_or(|delete_retention| age < delete_retention / 2 / divisor)
    }
}

/// The time by which checkpoints go.
pub(crate) fn wall_clock(env: &Env) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(env.wall_clock_ms())
}

#[cfg(test)]
mod tests {
    use super::*;

    const STORE: StoreIdentity = StoreIdentity { incarnation: 2, store_id: 7 };
    const RETENTION: Duration = Duration::from_secs(100);

    fn at(seconds: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
    }

    fn checkpoint(store: StoreIdentity, offset: u64) -> Checkpoint {
        Checkpoint { store, offset: Offset(offset), time: at(1000), delete_retention: None }
            .limited_by(RETENTION)
    }

    #[test]
    fn a_checkpoint_covers_its_own_store_from_its_offset_on_for_half_the_retention() {
        let covers = |incarnation, offset, now| {
            let store = StoreIdentity { incarnation, ..STORE };
            checkpoint(STORE, 10).allows_resuming(store, Offset(offset), at(now))
        };
        assert!(covers(2, 10, 1049) && covers(2, 11, 999));
        assert!(!covers(2, 10, 1050) && !covers(2, 10, 900));
        assert!(!covers(2, 9, 1000));
    }

    #[test]
    fn it_covers_another_incarnation_only_if_that_has_its_random_id() {
        let covers = |saved_id, store_id, offset| {
            let saved = checkpoint(StoreIdentity { store_id: saved_id, ..STORE }, offset);
            saved.allows_resuming(StoreIdentity { incarnation: 3, store_id }, Offset(10), at(1000))
        };
        for offset in [0, 10] {
            assert!(covers(7, 7, offset));
            assert!(!covers(7, 8, offset) && !covers(0, 0, offset));
        }
    }

    #[test]
    fn earlier_checkpoints_are_thinned_out_and_expire_under_the_lowest_retention_since() {
        let at_second = |second| Checkpoint { time: at(second), ..checkpoint(STORE, second) };
        let saved = (1..=100).fold(Vec::new(), |saved, it| at_second(it).saved_after(&saved));
        let found = |saved: &[_], offset| {
            Checkpoint::find(saved, Some(RETENTION), (STORE, Offset(offset)), at(100))
        };
        assert!(saved.len() <= 10);
        assert!((0..=50).all(|offset| found(&saved, offset).is_none()));
        assert!((58..=100).all(|it| found(&saved, it).unwrap().offset > Offset(it - 7)));
        let lowered = at_second(101).limited_by(RETENTION / 2).saved_after(&saved);
        let raised = at_second(102).saved_after(&lowered);
        assert!(found(&raised, 75).is_none() && found(&raised, 90).is_some());
    }

    #[test]
    fn that_one_store_was_empty_says_nothing_of_another_or_of_one_without_an_id() {
        let [other, nameless] = [8, 0].map(|store_id| StoreIdentity { store_id, ..STORE });
        let covers = |saved, offset, store| {
            checkpoint(saved, offset).allows_resuming(store, Offset(10), at(1000))
        };
        assert!(covers(STORE, 0, STORE) && covers(nameless, 10, STORE));
        assert!(!covers(other, 0, STORE) && !covers(nameless, 0, STORE));
        assert!(!covers(nameless, 0, nameless));
    }

    #[test]
    fn a_raised_retention_does_not_revive_a_checkpoint() {
        let checkpoint = checkpoint(STORE, 10);
        assert!(!checkpoint.limited_by(10 * RETENTION).allows_resuming(
            STORE,
            Offset(10),
            at(1100)
        ));
        assert_eq!(checkpoint.limited_by(RETENTION / 10).deadline(), Some(at(1005)));
    }
}
