//! Random keys, ranges and updates. Keys are few and short, so that they collide, and are made of
//! the bytes at which range arithmetic goes wrong, unless the plan has `stream_keys`.

use bytes::Bytes;
use tidemark_client::{Query, Range, Store};
use tidemark_protocol::Timestamp;

use crate::constants::{HUGE_VALUE_BYTES, NEW_IDS_AND_KEYS};
use crate::oracle::Update;
use crate::world::World;

const LETTERS: [u8; 7] = [b'a', 0xff, 0, b'b', b'c', 1, 0xfe];

pub(super) fn key(world: &World) -> Bytes {
    let key = match &world.plan.stream_keys {
        Some(keys) => keys.any(world),
        None => letters(world, world.rng.pick(&[0, 1, 2, 2, 3, 3, 3, 3, 3, 3, 3, 3])),
    };
    padded(world, key)
}

fn padded(world: &World, key: Bytes) -> Bytes {
    let padding = std::iter::repeat_n(0, world.plan.least_key_bytes().saturating_sub(key.len()));
    key.into_iter().chain(padding).collect()
}

/// The key of the next write.
fn new_key(world: &World) -> Bytes {
    world
        .plan
        .stream_keys
        .as_ref()
        .map_or_else(|| key(world), |keys| padded(world, keys.next(world)))
}

fn letters(world: &World, len: usize) -> Bytes {
    let mut letters = (0..len).map(|_| world.rng.pick(&LETTERS[..world.plan.key_letters]));
    let Some(first) = letters.next() else { return Bytes::new() };
    std::iter::repeat_n(first, 1 + world.plan.key_filler_bytes).chain(letters).collect()
}

pub(super) fn range(world: &World) -> Range {
    if let Some(keys) = &world.plan.stream_keys {
        return keys.range(world);
    }
    let rng = &world.rng;
    let range = match rng.below(8) {
        0 => Range::all(),
        1 | 2 => Range::between(&key(world), &key(world)),
        3 => {
            let prefix = letters(world, 2);
            let bound = || [&prefix[..], &[rng.pick(&LETTERS)]].concat();
            Range::between(&bound(), &bound())
        }
        _ => Range::prefix(&letters(world, rng.pick(&[1, 2, 2]))),
    };
    let range = if rng.one_in(3) { range.reverse() } else { range };
    if rng.one_in(3) { range.limit(rng.below(6)) } else { range }
}

/// Of one of a task's `stores`.
pub(super) fn query(world: &World, stores: usize) -> Query {
    let store = Store(world.rng.below(stores));
    if world.rng.one_in(3) {
        Query::Range(store, range(world))
    } else {
        Query::Get(store, key(world))
    }
}

/// Gets of one store that mostly find nothing, if the plan has such. The new ids lie among the other keys.
pub(super) fn new_ids(world: &World, stores: usize) -> Vec<Query> {
    if !world.plan.reads_new_ids {
        return Vec::new();
    }
    let (store, [ids, keys]) = (Store(world.rng.below(stores)), NEW_IDS_AND_KEYS);
    let id = |_| Bytes::from([&key(world)[..], &world.rng.bits().to_be_bytes()].concat());
    let keys = (0..ids).map(id).chain((0..keys).map(|_| key(world)));
    keys.map(|key| Query::Get(store, key)).collect()
}

/// Some updates are late, and a few leap ahead and expire everything.
pub(super) fn update(world: &World, stream_time: Timestamp, huge: bool) -> Update {
    let rng = &world.rng;
    let timestamp = Timestamp(match rng.below(200) {
        0 => stream_time.0 + rng.within(0..6_000),
        1..30 => stream_time.0.saturating_sub(rng.within(0..6_000)),
        _ => stream_time.0 + rng.within(0..12),
    });
    let value = match rng.below(30) {
        _ if huge => Some(value(world, HUGE_VALUE_BYTES)),
        0 => Some(Bytes::new()),
        1..7 => None,
        _ => Some(value(world, rng.within(0..world.plan.value_bytes) as usize)),
    };
    Update { key: new_key(world), value, timestamp }
}

/// No two are alike, so a stale one cannot pass for the right one.
fn value(world: &World, padding_bytes: usize) -> Bytes {
    let mut value = format!("{:012x}", world.rng.bits() >> 16).into_bytes();
    value.resize(value.len() + padding_bytes, b'.');
    value.into()
}
