//! Byte mutations, biased towards the boundary values of lengths, counts and offsets.

use std::ops::Range;

use fastrand::Rng;
use prost::encoding::{decode_varint, encode_varint};

/// A number at which code tends to go wrong: next to `old`, or next to a power of two.
pub fn number(random: &mut Rng, old: u64) -> u64 {
    let base = match random.u32(..8) {
        0..3 => old,
        3..5 => 0,
        5 => 1 << random.choice([7, 8, 16, 31, 32, 63]).unwrap(),
        6 => 1 << random.u32(..64),
        _ => random.u64(..) >> random.u32(..64),
    };
    base.wrapping_add_signed(random.i64(-2..=2))
}

/// How many changes to make: mostly one, so that the rest of the input still leads somewhere.
pub fn changes(random: &mut Rng) -> u32 {
    1 + random.u32(..).leading_zeros().min(6)
}

/// Changes `bytes`, and perhaps their length.
pub fn mutate(random: &mut Rng, bytes: &mut Vec<u8>) {
    for _ in 0..changes(random) {
        let part = part(random, bytes.len());
        match random.u32(..12) {
            0 => bytes.truncate(part.start),
            1 => drop(bytes.drain(part)),
            2 => {
                let (copies, at) =
                    (bytes[part].repeat(random.usize(1..4)), random.usize(..=bytes.len()));
                bytes.splice(at..at, copies);
            }
            3 => drop(bytes.splice(part.start..part.start, noise(random, 8))),
            4..7 => {
                let mut rest = &bytes[part.start..];
                let old = decode_varint(&mut rest).unwrap_or(0);
                let (end, mut new) = (bytes.len() - rest.len(), Vec::new());
                encode_varint(number(random, old), &mut new);
                bytes.splice(part.start..end, new);
            }
            _ => overwrite_once(random, bytes),
        }
    }
}

/// Changes `bytes` in place.
pub fn overwrite(random: &mut Rng, bytes: &mut [u8]) {
    for _ in 0..changes(random) {
        overwrite_once(random, bytes);
    }
}

fn overwrite_once(random: &mut Rng, bytes: &mut [u8]) {
    let part = part(random, bytes.len());
    if part.is_empty() {
        return;
    }
    match random.u32(..8) {
        0..2 => bytes[part.start] ^= 1 << random.u32(..8),
        2 => bytes[part].fill(random.choice([0, 0x80, 0xff]).unwrap()),
        3 => {
            let to = random.usize(..=bytes.len() - part.len());
            bytes.copy_within(part, to);
        }
        _ => {
            let width = random.choice([1, 1, 2, 4, 4, 8]).unwrap().min(bytes.len() - part.start);
            let (field, mut old) = (&mut bytes[part.start..][..width], [0; 8]);
            old[..width].copy_from_slice(field);
            field.copy_from_slice(&number(random, u64::from_le_bytes(old)).to_le_bytes()[..width]);
        }
    }
}

/// A short range within `len` bytes. Headers and trailers get more than their share.
fn part(random: &mut Rng, len: usize) -> Range<usize> {
    let last = len.saturating_sub(1);
    let start = match random.u32(..8) {
        0 => random.usize(..=last.min(16)),
        1 => last - random.usize(..=last.min(16)),
        _ => random.usize(..=last),
    };
    let longest = 1 << random.u32(..7);
    start..len.min(start + random.usize(1..=longest))
}

/// Random bytes, up to `max_len` of them.
pub fn noise(random: &mut Rng, max_len: usize) -> Vec<u8> {
    (0..random.usize(..=max_len)).map(|_| random.u8(..)).collect()
}
