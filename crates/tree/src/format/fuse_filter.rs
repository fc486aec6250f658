//! Binary fuse filters (Graf and Lemire, 2022) over hashes of keys or prefixes. Their layout is part of the protocol.
//!
//! A hash passes if the XOR of three slots is its fingerprint. XOR carries nothing over, so the low bits of all
//! slots are a filter of the same hashes. Each bit takes about 0.14 bytes a hash, and halves the absent hashes that pass.

use std::sync::Arc;

use tidemark_env::Prefetches;
use tidemark_protocol::FilterLayout;

use crate::error::Problem;

/// About one seed in twenty fails. After this many the filter is left open.
const SEEDS: u64 = 100;

/// A slot is read as a word of four bytes, so the last one needs this many behind its first.
const PADDING_BYTES: usize = 3;

/// Says that a hash is certainly absent, or that it may be present. Cloning shares the fingerprints.
#[derive(Clone, Default)]
pub struct Filter {
    /// Packed from the lowest bit on, and padded.
    fingerprints: Arc<[u8]>,
    layout: FilterLayout,
    /// Of each slot. With none, as by default, everything passes.
    bits: u8,
    /// What it had before it was [cut](Filter::cut).
    stored_bits: u8,
}

/// A filter as it is stored. The default is the open one.
#[derive(prost::Message)]
pub struct StoredFilter {
    /// Below format 4 it is 0, 8 or 16.
    #[prost(uint32, tag = 1)]
    bits: u32,
    #[prost(fixed64, tag = 2)]
    seed: u64,
    #[prost(uint32, tag = 3)]
    segment_length: u32,
    #[prost(bytes = "bytes", tag = 4)]
    fingerprints: bytes::Bytes,
}

/// The low `bits` of each of `prints`, side by side. It has room for the padding.
fn pack(prints: impl ExactSizeIterator<Item = u16>, bits: u8) -> Vec<u8> {
    let size_bytes = packed_bytes(prints.len(), bits);
    let mut packed = Vec::with_capacity(size_bytes + size_of::<u32>());
    let (mut pending, mut pending_bits) = (0u64, 0);
    for print in prints {
        pending |= u64::from(print & mask(bits)) << pending_bits;
        pending_bits += u32::from(bits);
        if pending_bits >= u32::BITS {
            packed.extend_from_slice(&(pending as u32).to_le_bytes());
            (pending, pending_bits) = (pending >> u32::BITS, pending_bits - u32::BITS);
        }
    }
    packed.extend_from_slice(&(pending as u32).to_le_bytes());
    packed.truncate(size_bytes);
    packed
}

fn packed_bytes(slots: usize, bits: u8) -> usize {
    (slots * usize::from(bits)).div_ceil(8)
}

fn padded(packed: &[u8]) -> Arc<[u8]> {
    packed.iter().copied().chain([0; PADDING_BYTES]).collect()
}

#[inline]
fn mask(bits: u8) -> u16 {
    ((1u32 << bits) - 1) as u16
}

impl StoredFilter {
    /// With between [`Filter::MIN_STORED_BITS`] and [`Filter::MAX_BITS`] in each slot.
    pub fn new(mut hashes: Vec<u64>, bits: u8) -> Self {
        for attempt in 0..if hashes.is_empty() { 0 } else { SEEDS } {
            let layout = Filter::layout_for(hashes.len(), attempt);
            let Some(peeled) = Filter::peel(layout, &hashes) else {
                // No seed helps if a hash is there twice. That is too rare to sort for at first.
                hashes.sort_unstable();
                hashes.dedup();
                continue;
            };
            let mut prints = vec![0u16; layout.slots()];
            for &(mixed, own) in peeled.iter().rev() {
                let others = layout.slots_of(mixed).map(|slot| prints[slot]);
                prints[own] =
                    others.into_iter().fold(FilterLayout::fingerprint(mixed), |sum, it| sum ^ it);
            }
            let (seed, segment_length) = (layout.seed(), layout.segment_length());
            let fingerprints = pack(prints.into_iter(), bits).into();
            return Self { bits: bits.into(), seed, segment_length, fingerprints };
        }
        Self::default()
    }

    pub fn parse(&self) -> Result<Filter, Problem> {
        let bits = match self.bits.try_into() {
            Ok(0) => return Ok(Filter::default()),
            Ok(bits @ Filter::MIN_STORED_BITS..=Filter::MAX_BITS) => bits,
            _ => return Err("a filter is of an unknown kind"),
        };
        let slots = (8 * self.fingerprints.len() / usize::from(bits)) as u32;
        let layout = FilterLayout::new(self.seed, self.segment_length, slots)
            .ok_or("a filter is malformed")?;
        Ok(Filter { fingerprints: padded(&self.fingerprints), layout, bits, stored_bits: bits })
    }
}

impl Filter {
    /// An owner's copy has this many bits in each slot, so a file has no fewer.
    pub const MIN_STORED_BITS: u8 = 8;
    pub const MAX_BITS: u8 = 16;

    #[inline]
    pub fn may_hold(&self, hash: u64) -> bool {
        if self.bits == 0 {
            return true;
        }
        let mixed = self.layout.mix(hash);
        let (slots, wanted) = (self.layout.slots_of(mixed), FilterLayout::fingerprint(mixed));
        slots.iter().fold(wanted, |sum, &slot| sum ^ self.bits_from(slot)) & mask(self.bits) == 0
    }

    /// The bits of `slot`, under some of the next.
    #[inline]
    fn bits_from(&self, slot: usize) -> u16 {
        let start = slot * usize::from(self.bits);
        let word = self.fingerprints[start / 8..].first_chunk().expect("the slots are padded");
        (u32::from_le_bytes(*word) >> (start % 8)) as u16
    }

    /// Prefetches the three cache lines that [`Filter::may_hold`] will read.
    #[inline]
    pub fn prefetch(&self, hash: u64, hints: &mut Prefetches) {
        for slot in self.layout.slots_of(self.layout.mix(hash)) {
            let position = slot * usize::from(self.bits) / 8;
            hints.add_bytes(self.fingerprints.as_ptr().wrapping_add(position), 1);
        }
    }

    pub fn layout(&self) -> FilterLayout {
        self.layout
    }

    /// The same with `cut_bits` fewer in each slot than are stored, unless it has fewer already.
    pub fn cut(&self, cut_bits: u8) -> Self {
        let bits = self.stored_bits.saturating_sub(cut_bits).min(self.bits);
        let fingerprints = match bits {
            _ if bits == self.bits => self.fingerprints.clone(),
            0 => Arc::default(),
            _ => padded(&pack((0..self.slots()).map(|slot| self.bits_from(slot)), bits)),
        };
        Self { fingerprints, bits, ..*self }
    }

    /// The size of the stored filter once it is [cut](Filter::cut).
    pub fn cut_bytes(&self, cut_bits: u8) -> usize {
        packed_bytes(self.slots(), self.stored_bits.saturating_sub(cut_bits))
    }

    /// Whether it has enough bits for [`Filter::low_bytes`].
    pub fn has_low_bytes(&self) -> bool {
        self.bits >= Self::MIN_STORED_BITS.min(self.stored_bits)
    }

    /// The low byte of up to `count` slots from `start` on.
    pub fn low_bytes(&self, start: usize, count: usize) -> Vec<u8> {
        assert!(self.has_low_bytes(), "an owner would take keys for absent that are there");
        (start..self.slots()).take(count).map(|slot| self.bits_from(slot) as u8).collect()
    }

    /// Somewhat more than the hashes that it was built of, or 0 if the file has no such filter.
    pub fn slots(&self) -> usize {
        self.layout.slots()
    }

    /// Of the size that the paper gives for `count` hashes. Its segments
    /// are half as long as there, since with those a few counts fail under nearly every seed.
    pub fn layout_for(count: usize, attempt: u64) -> FilterLayout {
        let count = count.max(2) as f64;
        let segment_length = 1u32 << (count.log(3.33) + 1.25) as u32;
        let slots = count * (0.875 + 0.25 * 1e6_f64.log(count)).max(1.125);
        let segments = (slots.round() as u32).div_ceil(segment_length).max(3);
        let seed = attempt.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        // A manifest may claim more rows than any filter could have.
        FilterLayout::new(seed, segment_length, segments.saturating_mul(segment_length))
            .unwrap_or_default()
    }

    /// Takes the hashes away one by one, each with a slot that no remaining hash has. `None` if it
    /// comes to a point where there is no such hash.
    fn peel(layout: FilterLayout, hashes: &[u64]) -> Option<Vec<(u64, usize)>> {
        // For each slot, how many hashes have it, and their XOR.
        let (mut counts, mut sums) = (vec![0u32; layout.slots()], vec![0u64; layout.slots()]);
        for &hash in hashes {
            let mixed = layout.mix(hash);
            for slot in layout.slots_of(mixed) {
                counts[slot] += 1;
                sums[slot] ^= mixed;
            }
        }
        // A queue, so that the next slot does not depend on the last. It is written to whether or not
        // it grows, since a branch there could not be predicted.
        let (mut queue, mut head, mut end) = (vec![0u32; counts.len() + 1], 0, 0);
        for (slot, &count) in (0..).zip(&counts) {
            queue[end] = slot;
            end += usize::from(count == 1);
        }
        let mut peeled = Vec::with_capacity(hashes.len());
        while head < end {
            let own = queue[head] as usize;
            head += 1;
            if counts[own] == 1 {
                let mixed = sums[own];
                peeled.push((mixed, own));
                for slot in layout.slots_of(mixed) {
                    counts[slot] -= 1;
                    sums[slot] ^= mixed;
                    queue[end] = slot as u32;
                    end += usize::from(counts[slot] == 1);
                }
            }
        }
        (peeled.len() == hashes.len()).then_some(peeled)
    }

    /// One that has too few bits to be stored becomes the open one.
    pub fn to_stored(&self) -> StoredFilter {
        if self.bits < Self::MIN_STORED_BITS {
            return StoredFilter::default();
        }
        let (seed, segment_length) = (self.layout.seed(), self.layout.segment_length());
        let fingerprints = bytes::Bytes::copy_from_slice(&self.fingerprints[..self.size_bytes()]);
        StoredFilter { bits: self.bits.into(), seed, segment_length, fingerprints }
    }

    pub fn size_bytes(&self) -> usize {
        packed_bytes(self.slots(), self.bits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::abbreviated_key::hash;

    fn hashes(range: std::ops::Range<u64>) -> impl Iterator<Item = u64> {
        range.map(|n| hash(&n.to_le_bytes()))
    }

    #[test]
    fn a_filter_of_any_size_holds_its_hashes_and_few_others_even_if_they_repeat() {
        for count in (1..300u64).chain([5000]) {
            let twice: Vec<_> = hashes(0..count).chain(hashes(0..count)).collect();
            for (bits, most_passed) in [(8, 20), (9 + count as u8 % 7, 12), (16, 2)] {
                let stored = StoredFilter::new(twice.clone(), bits).parse().unwrap().to_stored();
                let filter = stored.parse().unwrap();
                assert!(hashes(0..count).all(|hash| filter.may_hold(hash)));
                let low_bytes = [filter.low_bytes(0, 5), filter.low_bytes(5, usize::MAX)].concat();
                assert!(hashes(0..count).all(|hash| filter.layout.may_hold(&low_bytes, hash)));
                let passed = hashes(count..count + 1000).filter(|&hash| filter.may_hold(hash));
                assert!(passed.count() <= most_passed);
            }
        }
    }

    #[test]
    fn each_bit_that_is_cut_doubles_the_absent_hashes_that_pass_and_loses_no_hash() {
        const ABSENT: u64 = 100_000;
        let mut filter = StoredFilter::new(hashes(0..5001).collect(), 11).parse().unwrap();
        for cut_bits in 1..=12 {
            filter = filter.cut(cut_bits);
            assert!(hashes(0..5001).all(|hash| filter.may_hold(hash)));
            assert_eq!(filter.size_bytes(), filter.cut_bytes(cut_bits));
            assert_eq!(filter.has_low_bytes(), cut_bits <= 3);
            let passed = hashes(ABSENT..2 * ABSENT).filter(|&hash| filter.may_hold(hash)).count();
            let expected = ABSENT as usize >> 11u8.saturating_sub(cut_bits);
            assert!(passed.abs_diff(expected) < expected / 3, "{passed} with {cut_bits} bits cut");
        }
    }
}
