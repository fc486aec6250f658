//! Binary fuse filters (Graf and Lemire, 2022) over hashes of keys or prefixes. Their layout is part of the protocol.
//!
//! A hash passes if the XOR of three slots is its fingerprint. XOR carries nothing over, so the low bits of all
//! slots are a filter of the same hashes. Each bit takes about 0.14 bytes a hash, and halves the absent hashes that pass.
//! The high bits may hold a small count for each hash, in place of more of its fingerprint. A cut takes those first.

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
    /// How many of `bits` are fingerprint.
    print_bits: u8,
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
    /// How many of `bits` are no fingerprint. They are a count if they are [`Filter::COUNT_BITS`].
    #[prost(uint32, tag = 5)]
    count_bits: u32,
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

/// Each count, at the slot with which its hash was `peeled`.
fn counts_by_slot(layout: FilterLayout, peeled: &[(u64, usize)], counted: &[(u64, u8)]) -> Vec<u8> {
    if counted.is_empty() {
        return Vec::new();
    }
    let (mut owners, mut counts) = (vec![0; layout.slots()], vec![0; layout.slots()]);
    peeled.iter().for_each(|&(mixed, own)| owners[own] = mixed);
    for &(hash, count) in counted {
        let mixed = layout.mix(hash);
        for slot in layout.slots_of(mixed) {
            counts[slot] |= count.min(Filter::MAX_COUNT) * u8::from(owners[slot] == mixed);
        }
    }
    counts
}

impl StoredFilter {
    /// With between [`Filter::MIN_STORED_BITS`] and [`Filter::MAX_BITS`] in each slot.
    pub fn new(hashes: Vec<u64>, bits: u8) -> Self {
        Self::build(hashes, bits, &[])
    }

    /// The same, and it keeps each hash's count, up to [`Filter::MAX_COUNT`].
    pub fn counting(counted: &[(u64, u8)], bits: u8) -> Self {
        let hashes = counted.iter().map(|&(hash, _)| hash).collect();
        Self::build(hashes, bits.min(Filter::MAX_BITS - Filter::COUNT_BITS), counted)
    }

    fn build(mut hashes: Vec<u64>, print_bits: u8, counted: &[(u64, u8)]) -> Self {
        let count_bits = if counted.is_empty() { 0 } else { Filter::COUNT_BITS };
        let bits = print_bits + count_bits;
        for attempt in 0..if hashes.is_empty() { 0 } else { SEEDS } {
            let layout = Filter::layout_for(hashes.len(), attempt);
            let Some(peeled) = Filter::peel(layout, &hashes) else {
                // No seed helps if a hash is there twice. That is too rare to sort for at first.
                hashes.sort_unstable();
                hashes.dedup();
                continue;
            };
            let mut prints = vec![0u16; layout.slots()];
            let counts = counts_by_slot(layout, &peeled, counted);
            for &(mixed, own) in peeled.iter().rev() {
                let count = counts.get(own).map_or(0, |&count| u16::from(count) << print_bits);
                let others = layout.slots_of(mixed).map(|slot| prints[slot]);
                let wanted = FilterLayout::fingerprint(mixed) ^ count;
                prints[own] = others.into_iter().fold(wanted, |sum, it| sum ^ it);
            }
            let (seed, segment_length) = (layout.seed(), layout.segment_length());
            let fingerprints = pack(prints.into_iter(), bits).into();
            let (bits, count_bits) = (bits.into(), count_bits.into());
            return Self { bits, seed, segment_length, fingerprints, count_bits };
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
        let print_bits = (self.bits.checked_sub(self.count_bits).map(|bits| bits as u8))
            .filter(|&bits| bits >= Filter::MIN_STORED_BITS)
            .ok_or("a filter is of an unknown kind")?;
        let fingerprints = padded(&self.fingerprints);
        Ok(Filter { fingerprints, layout, bits, stored_bits: bits, print_bits })
    }
}

impl Filter {
    /// An owner's copy has this many bits in each slot, so a file has no fewer.
    pub const MIN_STORED_BITS: u8 = 8;
    pub const MAX_BITS: u8 = 16;
    const COUNT_BITS: u8 = 4;
    /// It stands for any higher count too.
    pub const MAX_COUNT: u8 = (1 << Self::COUNT_BITS) - 1;

    /// Whether everything passes.
    #[inline]
    pub fn is_open(&self) -> bool {
        self.bits == 0
    }

    #[inline]
    pub fn may_hold(&self, hash: u64) -> bool {
        self.is_open() || self.residue(hash) & mask(self.print_bits) == 0
    }

    /// The count of a hash that it has, if it keeps those.
    #[inline]
    pub fn count(&self, hash: u64) -> Option<u8> {
        (self.bits - self.print_bits == Self::COUNT_BITS)
            .then(|| (self.residue(hash) >> self.print_bits) as u8 & Self::MAX_COUNT)
    }

    /// The XOR of the hash's fingerprint and its slots.
    #[inline]
    fn residue(&self, hash: u64) -> u16 {
        let mixed = self.layout.mix(hash);
        let (slots, wanted) = (self.layout.slots_of(mixed), FilterLayout::fingerprint(mixed));
        slots.iter().fold(wanted, |sum, &slot| sum ^ self.bits_from(slot))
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
        Self { fingerprints, bits, print_bits: self.print_bits.min(bits), ..*self }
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
        let (bits, count_bits) = (self.bits.into(), (self.bits - self.print_bits).into());
        StoredFilter { bits, seed, segment_length, fingerprints, count_bits }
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
    fn counts_come_back_until_a_cut_takes_them_and_cost_no_hash() {
        let counted = Vec::from_iter(hashes(0..3000).zip((0..20).cycle()));
        for bits in [8, 11, 16] {
            let whole = StoredFilter::counting(&counted, bits).parse().unwrap();
            for cut_bits in 0..=4 {
                let filter = whole.cut(cut_bits).to_stored().parse().unwrap();
                let low_bytes = filter.low_bytes(0, usize::MAX);
                for &(hash, count) in &counted {
                    assert!(filter.may_hold(hash) && filter.layout.may_hold(&low_bytes, hash));
                    assert_eq!(filter.count(hash), (cut_bits == 0).then_some(count.min(15)));
                }
                assert!(hashes(3000..6000).filter(|&hash| filter.may_hold(hash)).count() < 30);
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
