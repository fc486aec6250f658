//! The keys of [`Workload::Streams`](crate::Workload): an entity and a time, so that tasks and nodes
//! guess a prefix. Their layout changes as events go by, which makes earlier guesses wrong.
//!
//! An event's key follows from its number. Numbers wrap round, which bounds the state.

use fastrand::Rng;
use tidemark_checker::{Key, Query};

const EVENTS_PER_LAYOUT: u32 = 1 << 13;
pub(crate) const EVENTS: u32 = 4 * EVENTS_PER_LAYOUT;

/// Keys from this one on have their time first, as in a queue.
const QUEUE: Key = 0xc000_0000;

/// A key is `base` plus a time, shifted by `time_shift` bits.
struct Entity {
    base: Key,
    time_shift: u32,
}

impl Entity {
    fn of(event: u32) -> Self {
        let number =
            event.wrapping_mul(0x9e37_79b9).rotate_left(13).wrapping_mul(0x85eb_ca6b) >> 16;
        let (base, time_shift) = match event / EVENTS_PER_LAYOUT {
            // Entities of one byte, and of two: a few with many blocks each, and many small ones.
            0 => ((0x10 + number % 48) << 24, 8),
            1 => ((0x80fc + number % 8) << 16, 0),
            2 => ((0x8000 + number % 1000) << 16, 0),
            _ => (QUEUE + number % 256, 8),
        };
        Self { base, time_shift }
    }

    fn at(&self, event: u32) -> Key {
        self.base + (event.min(0xffff) << self.time_shift)
    }
}

pub(crate) fn key(event: u32) -> Key {
    Entity::of(event).at(event)
}

/// Mostly one that came shortly before `next`.
pub(crate) fn past_event(rng: &mut Rng, next: u32) -> u32 {
    let most = [20, 500, EVENTS][rng.usize(..3)];
    (next + EVENTS - rng.u32(..most)) % EVENTS
}

pub(crate) fn random_range(rng: &mut Rng, event: u32) -> Query {
    let entity = Entity::of(event);
    let limit = [1, 2, rng.usize(1..12), rng.usize(1..200)][rng.usize(..4)];
    let (start, end, limit) = match rng.u8(..10) {
        0..4 => (entity.at(0), entity.at(u32::MAX), limit),
        4..6 => (key(event), entity.at(u32::MAX), limit),
        6 => (entity.at(0), key(event) + 1, limit),
        7 | 8 => (key(event), entity.at(event + rng.u32(..600)), usize::MAX),
        _ => (key(event), Key::MAX, limit),
    };
    Query::Range { start, end: Some(end), reverse: rng.bool(), limit }
}

pub(crate) fn queue_head(limit: usize) -> Query {
    Query::Range { start: QUEUE, end: None, reverse: false, limit }
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::Prefix;

    use super::*;
    use crate::row_encoding::key_bytes;

    #[test]
    fn the_layouts_lead_to_different_guesses() {
        let guess = |layout| {
            let events = (layout * EVENTS_PER_LAYOUT..).take(1000);
            let keys: Vec<_> = events.map(|event| key_bytes(key(event))).collect();
            Prefix::guess(keys.len(), |index| Some(&keys[index][..]))
        };
        assert_eq!([0, 1, 2, 3].map(guess), [1, 2, 2, 0].map(|bytes| Some(Prefix::Bytes(bytes))));
    }
}
