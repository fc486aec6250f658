//! How a placement stores its slots from format 2 on. Every node fetches them at each change.
//!
//! Most slots are unused, and are dealt to the members in turn. So each names its members by their
//! distance from those of the slot before. That makes them alike, and lz4 leaves little of them.

use bytes::Bytes;
use prost::Message;

use crate::format::{Corrupt, MAX_BYTES};
use crate::placement::Slot;

#[derive(prost::Message)]
struct Slots {
    #[prost(message, repeated, tag = "1")]
    slots: Vec<Slot>,
}

/// The slots' length as a little-endian u32, and then the slots in lz4. They name fewer than `members`.
pub(crate) fn pack(mut slots: Vec<Slot>, members: u32) -> Bytes {
    rewrite_members(&mut slots, |member, before| {
        (member + members - std::mem::replace(before, member)) % members
    });
    let packed = lz4::block::compress(&Slots { slots }.encode_to_vec(), None, true);
    packed.expect("lz4 takes up to 2 GB").into()
}

pub(crate) fn unpack(packed: &[u8], members: u32) -> Result<Vec<Slot>, Corrupt> {
    let fits =
        packed.first_chunk().is_some_and(|&len| u32::from_le_bytes(len) as usize <= MAX_BYTES);
    let bytes = (fits && members > 0).then(|| lz4::block::decompress(packed, None).ok()).flatten();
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
