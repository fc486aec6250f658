//! The keys of a stream job: an entity and a time, so that tasks and nodes guess a prefix. Their
//! layout changes during a run, which makes earlier guesses wrong.
//!
//! Events are numbered in the order of writing, and an event's key follows from its number.

use bytes::Bytes;
use tidemark_client::Range;
use xxhash_rust::xxh3::xxh3_64;

use crate::rng::SeededRng;
use crate::world::World;

/// The situation that numbers the events.
const EVENT: &str = "stream event";

/// The layouts of one run, which take turns.
#[derive(Debug)]
pub(crate) struct StreamKeys {
    layouts: Vec<Layout>,
    events_per_layout: u64,
}

#[derive(Debug)]
struct Layout {
    entities: u64,
    entity_bytes: usize,
    /// Entities then have any length up to `entity_bytes`.
    has_mixed_entities: bool,
    /// A short time wraps round.
    time_bytes: usize,
    /// By how many events a time may be out of order.
    disorder: u64,
    /// As in a queue of timers.
    has_time_first: bool,
    /// Up to this many bytes follow.
    suffix_bytes: u64,
}

impl StreamKeys {
    pub(crate) fn draw(rng: &SeededRng) -> Self {
        let layout = |_| Layout {
            entities: rng.pick(&[1, 3, 12, 12, 100, 5_000]),
            entity_bytes: rng.pick(&[1, 2, 2, 7, 8, 9, 20, 70]),
            has_mixed_entities: rng.one_in(6),
            time_bytes: rng.pick(&[1, 2, 2, 4, 8, 8, 8]),
            disorder: rng.pick(&[1, 1, 1, 4, 200]),
            has_time_first: rng.one_in(6),
            suffix_bytes: rng.pick(&[0, 0, 3, 12]),
        };
        Self {
            layouts: (0..rng.pick(&[1, 2, 2, 3])).map(layout).collect(),
            events_per_layout: rng.pick(&[100, 400, 1_500]),
        }
    }

    /// The key of a new event.
    pub(super) fn next(&self, world: &World) -> Bytes {
        world.trace.count(EVENT);
        self.key(world.trace.count_of(EVENT))
    }

    /// Mostly that of a recent event, and at times of one to come, or cut short.
    pub(super) fn any(&self, world: &World) -> Bytes {
        let key = self.key(any_event(world));
        if world.rng.one_in(30) { key.slice(..world.rng.below(key.len())) } else { key }
    }

    pub(super) fn range(&self, world: &World) -> Range {
        let (rng, event) = (&world.rng, any_event(world));
        let (layout, key) = (self.layout(event), self.key(event));
        let entity = layout.entity(event);
        let at = |time| layout.join(&entity, time);
        let range = match rng.below(12) {
            0..3 => Range::prefix(&entity),
            3 | 4 => Range::between(&at(event), &at(event + rng.pick(&[1, 30, 1_000]))),
            5 | 6 => Range::between(&at(event), &at(u64::MAX)),
            7 => Range::between(&at(0), &key),
            8 => Range::prefix(&key[..rng.below(key.len() + 1)]),
            9 => Range::between(&key, &self.any(world)),
            10 => Range::between(&[], &key),
            _ => Range::all(),
        };
        let range = if rng.one_in(2) { range.reverse() } else { range };
        range.limit(rng.pick(&[1, 2, rng.below(8), rng.below(100), usize::MAX]))
    }

    fn layout(&self, event: u64) -> &Layout {
        &self.layouts[(event / self.events_per_layout) as usize % self.layouts.len()]
    }

    fn key(&self, event: u64) -> Bytes {
        let layout = self.layout(event);
        let mut key =
            layout.join(&layout.entity(event), event + scatter(event, 1) % layout.disorder);
        key.resize(key.len() + (scatter(event, 2) % (layout.suffix_bytes + 1)) as usize, 0);
        key.into()
    }
}

impl Layout {
    /// The first two are the highest and the lowest of their length.
    fn entity(&self, event: u64) -> Vec<u8> {
        let number = scatter(event, 0) % self.entities;
        let cut_bytes =
            if self.has_mixed_entities { number as usize % self.entity_bytes } else { 0 };
        let byte = |index| match number {
            0 => 0xff,
            1 => 0,
            // Long entities differ only near their end.
            _ if index + 3 < self.entity_bytes => b'e',
            _ => scatter(number, index as u64) as u8,
        };
        (cut_bytes..self.entity_bytes).map(byte).collect()
    }

    fn join(&self, entity: &[u8], time: u64) -> Vec<u8> {
        let time = &time.to_be_bytes()[8 - self.time_bytes..];
        if self.has_time_first { [time, entity].concat() } else { [entity, time].concat() }
    }
}

fn any_event(world: &World) -> u64 {
    let coming = world.trace.count_of(EVENT) + 5;
    coming - world.rng.within(0..coming.min(world.rng.pick(&[20, 300, u64::MAX])))
}

fn scatter(number: u64, salt: u64) -> u64 {
    xxh3_64(&(number ^ salt << 48).to_be_bytes())
}
