//! Random keys, ranges and updates. Keys are few and short, so that they collide, and are made of
//! the bytes at which range arithmetic goes wrong.

use bytes::Bytes;
use tidemark_client::{Query, Range, Store};
use tidemark_protocol::Timestamp;

use crate::oracle::Update;
use crate::world::World;

const LETTERS: [u8; 7] = [b'a', 0xff, 0, b'b', b'c', 1, 0xfe];
const HUGE_VALUE_BYTES: usize = 400 << 10;

pub(super) fn key(world: &World) -> Bytes {
    letters(world, world.dice.pick(&[0, 1, 2, 2, 3, 3, 3, 3, 3, 3, 3, 3]))
}

fn letters(world: &World, len: usize) -> Bytes {
    let mut letters = (0..len).map(|_| world.dice.pick(&LETTERS[..world.plan.key_letters]));
    let Some(first) = letters.next() else { return Bytes::new() };
    std::iter::repeat_n(first, 1 + world.plan.key_filler_bytes).chain(letters).collect()
}

pub(super) fn range(world: &World) -> Range {
    let dice = &world.dice;
    let range = match dice.below(8) {
        0 => Range::all(),
        1 | 2 => Range::between(&key(world), &key(world)),
        3 => {
            let prefix = letters(world, 2);
            let bound = || [&prefix[..], &[dice.pick(&LETTERS)]].concat();
            Range::between(&bound(), &bound())
        }
        _ => Range::prefix(&letters(world, dice.pick(&[1, 2, 2]))),
    };
    let range = if dice.one_in(3) { range.reverse() } else { range };
    if dice.one_in(3) { range.limit(dice.below(6)) } else { range }
}

pub(super) fn query(world: &World) -> Query {
    let store = Store(world.dice.below(world.plan.stores.len()));
    if world.dice.one_in(3) {
        Query::Range(store, range(world))
    } else {
        Query::Get(store, key(world))
    }
}

/// Some updates are late, and a few leap ahead and expire everything.
pub(super) fn update(world: &World, stream_time: Timestamp, huge: bool) -> Update {
    let dice = &world.dice;
    let timestamp = Timestamp(match dice.below(200) {
        0 => stream_time.0 + dice.within(0..6_000),
        1..30 => stream_time.0.saturating_sub(dice.within(0..6_000)),
        _ => stream_time.0 + dice.within(0..12),
    });
    let value = match dice.below(30) {
        _ if huge => Some(value(world, HUGE_VALUE_BYTES)),
        0 => Some(Bytes::new()),
        1..7 => None,
        _ => Some(value(world, dice.within(0..world.plan.value_bytes) as usize)),
    };
    Update { key: key(world), value, timestamp }
}

/// No two are alike, so a stale one cannot pass for the right one.
fn value(world: &World, padding_bytes: usize) -> Bytes {
    let mut value = format!("{:012x}", world.dice.bits() >> 16).into_bytes();
    value.resize(value.len() + padding_bytes, b'.');
    value.into()
}
