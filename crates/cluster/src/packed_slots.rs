//! How a placement stores its slots from format 2 on, and its sources. Every node fetches them at each change.
//!
//! Most slots are unused, and are dealt to the members in turn. So each names its members by their
//! distance from those of the slot before. That makes them alike, and lz4 leaves little of them.
//! A source has a bit for each slot. After a founding all have the same ones, and otherwise few.

use bytes::Bytes;
use prost::Message;
use tidemark_bundle::Source;
use tidemark_protocol::sum_fields;

use crate::format::{Corrupt, MAX_BYTES};
use crate::placement::{MAX_SLOTS, Slot};

#[derive(prost::Message)]
struct Slots {
    #[prost(message, repeated, tag = "1")]
    slots: Vec<Slot>,
}

#[derive(prost::Message)]
struct Sources {
    #[prost(message, repeated, tag = "1")]
    sources: Vec<Source>,
}

/// Unpacked. That is room for 4,000 sources of all slots.
const MAX_SOURCES_BYTES: usize = 16 << 20;

pub(crate) fn pack_sources(sources: Vec<Source>) -> Bytes {
    if sources.is_empty() { Bytes::new() } else { compress(&Sources { sources }) }
}

pub(crate) fn unpack_sources(packed: &[u8]) -> Result<Vec<Source>, Corrupt> {
    // An empty one takes two bytes here, and far more once it is decoded.
    let is_few = |bytes: &Vec<u8>| {
        sum_fields(bytes, &[1], |_| Some(1)).is_some_and(|count| count <= MAX_SLOTS)
    };
    let bytes = decompress(packed, MAX_SOURCES_BYTES).filter(is_few);
    let sources = bytes.and_then(|bytes| Sources::decode(&bytes[..]).ok());
    Ok(sources.ok_or(Corrupt("its sources are too many, or do not unpack"))?.sources)
}

/// Its length as a little-endian u32, and then the message in lz4.
fn compress(message: &impl Message) -> Bytes {
    let packed = lz4::block::compress(&message.encode_to_vec(), None, true);
    packed.expect("lz4 takes up to 2 GB").into()
}

fn decompress(packed: &[u8], most_bytes: usize) -> Option<Vec<u8>> {
    let fits = u32::from_le_bytes(*packed.first_chunk()?) as usize <= most_bytes;
    fits.then(|| lz4::block::decompress(packed, None).ok())?
}

/// The slots name fewer than `members`.
pub(crate) fn pack(mut slots: Vec<Slot>, members: u32) -> Bytes {
    rewrite_members(&mut slots, |member, before| {
        (member + members - std::mem::replace(before, member)) % members
    });
    compress(&Slots { slots })
}

pub(crate) fn unpack(packed: &[u8], members: u32) -> Result<Vec<Slot>, Corrupt> {
    let bytes = decompress(packed, MAX_BYTES).filter(|_| members > 0);
    let slots = bytes.and_then(|bytes| Slots::decode(&bytes[..]).ok());
    let mut slots = slots.ok_or(Corrupt("its slots do not unpack"))?.slots;
    rewrite_members(&mut slots, |distance, before| {
        *before = before.wrapping_add(distance) % members;
        *before
    });
    Ok(slots)
}

/// `rewrite` has a variable for each role, which starts at 0 and lasts from slot to slot.
fn rewrite_members(slots: &mut [Slot], rewrite: impl Fn(u32, &mut u32) -> u32) {
    let mut variables = [0; 3];
    for Slot { primary, standby, moving, .. } in slots {
        let roles = [Some(primary), standby.as_mut(), moving.as_mut().map(|it| &mut it.to)];
        for (member, variable) in roles.into_iter().zip(&mut variables) {
            member.into_iter().for_each(|member| *member = rewrite(*member, variable));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_that_are_cut_short_or_claim_to_be_huge_are_corrupt() {
        let packed = pack(vec![Slot { primary: 1, ..Slot::default() }; 100], 2);
        assert!((0..packed.len()).all(|len| unpack(&packed[..len], 2) != unpack(&packed, 2)));
        assert!(unpack(&[&[0, 0, 0, 0x70], &packed[4..]].concat(), 2).is_err());
        assert!(unpack(&packed, 0).is_err());
    }
}
