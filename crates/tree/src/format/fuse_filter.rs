//! Binary fuse filters (Graf and Lemire, 2022) over hashes of keys or prefixes. Their layout is part of the protocol.

use std::sync::Arc;

use tidemark_env::Prefetches;
use tidemark_protocol::FilterLayout;

use crate::error::Problem;

/// About one seed in twenty fails. After this many the filter is left open.
const SEEDS: u64 = 100;

/// Says that a hash is certainly absent, or that it may be present. Cloning shares the fingerprints.
#[derive(Clone, Default)]
pub struct Filter {
    /// Without any, as by default, everything passes.
    fingerprints: Arc<[u8]>,
    layout: FilterLayout,
    /// One byte lets 1 in 256 absent hashes pass, for about 1.2 bytes each. Two let 1 in 65,536 pass,
    /// for about 2.3.
    fingerprint_bytes: u8,
}

/// A filter as it is stored. The default is the open one.
#[derive(prost::Message)]
pub struct StoredFilter {
    #[prost(uint32, tag = 1)]
    bits: u32,
    #[prost(fixed64, tag = 2)]
    seed: u64,
    #[prost(uint32, tag = 3)]
    segment_length: u32,
    #[prost(bytes = "bytes", tag = 4)]
    fingerprints: bytes::Bytes,
}

impl StoredFilter {
    pub fn coarse(hashes: Vec<u64>) -> Self {
        Self::build::<1>(hashes)
    }

    pub fn fine(hashes: Vec<u64>) -> Self {
        Self::build::<2>(hashes)
    }

    fn build<const BYTES: usize>(mut hashes: Vec<u64>) -> Self {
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
            let mut bytes = vec![0; BYTES * prints.len()];
            for (stored, print) in bytes.as_chunks_mut::<BYTES>().0.iter_mut().zip(prints) {
                stored.copy_from_slice(&print.to_le_bytes()[..BYTES]);
            }
            let (seed, segment_length) = (layout.seed(), layout.segment_length());
            return Self {
                bits: 8 * BYTES as u32,
                seed,
                segment_length,
                fingerprints: bytes.into(),
            };
        }
        Self::default()
    }

    pub fn parse(&self) -> Result<Filter, Problem> {
        let fingerprint_bytes = match self.bits {
            0 => return Ok(Filter::default()),
            8 => 1,
            16 => 2,
            _ => return Err("a filter is of an unknown kind"),
        };
        let slots = (self.fingerprints.len() / usize::from(fingerprint_bytes)) as u32;
        let layout = FilterLayout::new(self.seed, self.segment_length, slots)
            .ok_or("a filter is malformed")?;
        Ok(Filter { fingerprints: self.fingerprints[..].into(), layout, fingerprint_bytes })
    }
}

impl Filter {
    #[inline]
    pub fn may_hold(&self, hash: u64) -> bool {
        let bytes = &*self.fingerprints;
        match self.fingerprint_bytes {
            0 => true,
            1 => self.layout.may_hold(bytes, hash),
            _ => {
                let (mixed, positions) = self.positions(hash);
                let wanted = FilterLayout::fingerprint(mixed);
                let pair = |at: usize| u16::from_le_bytes([bytes[at], bytes[at + 1]]);
                positions.iter().fold(wanted, |sum, &at| sum ^ pair(at)) == 0
            }
        }
    }

    /// Prefetches the three cache lines that [`Filter::may_hold`] will read.
    #[inline]
    pub fn prefetch(&self, hash: u64, hints: &mut Prefetches) {
        for position in self.positions(hash).1 {
            hints.add_bytes(self.fingerprints.as_ptr().wrapping_add(position), 1);
        }
    }

    /// The hash under this filter's seed, and where its three fingerprints start.
    #[inline]
    fn positions(&self, hash: u64) -> (u64, [usize; 3]) {
        let mixed = self.layout.mix(hash);
        (mixed, self.layout.slots_of(mixed).map(|slot| slot * usize::from(self.fingerprint_bytes)))
    }

    pub fn layout(&self) -> FilterLayout {
        self.layout
    }

    /// The low byte of up to `count` slots from `start` on. XOR carries nothing over, so those of all slots
    /// are a filter of the same hashes.
    pub fn low_bytes(&self, start: usize, count: usize) -> Vec<u8> {
        let slots = self.fingerprints.iter().step_by(self.fingerprint_bytes.max(1).into());
        slots.skip(start).take(count).copied().collect()
    }

    /// Somewhat more than the hashes that it was built of, or 0 if it lets everything pass.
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

    pub fn to_stored(&self) -> StoredFilter {
        let (seed, segment_length) = (self.layout.seed(), self.layout.segment_length());
        let fingerprints = bytes::Bytes::copy_from_slice(&self.fingerprints);
        StoredFilter {
            bits: 8 * u32::from(self.fingerprint_bytes),
            seed,
            segment_length,
            fingerprints,
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.fingerprints.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::abbreviated_key::hash;

    #[test]
    fn a_filter_of_any_size_holds_its_hashes_and_few_others_even_if_they_repeat() {
        for count in (1..300u64).chain([5000]) {
            let hashes = |range: std::ops::Range<u64>| range.map(|n| hash(&n.to_le_bytes()));
            let twice: Vec<_> = hashes(0..count).chain(hashes(0..count)).collect();
            let (coarse, fine) = (StoredFilter::coarse(twice.clone()), StoredFilter::fine(twice));
            for (stored, most_passed) in [(coarse, 20), (fine, 2)] {
                let filter = stored.parse().unwrap();
                assert!(hashes(0..count).all(|hash| filter.may_hold(hash)));
                let low_bytes = [filter.low_bytes(0, 5), filter.low_bytes(5, usize::MAX)].concat();
                assert!(hashes(0..count).all(|hash| filter.layout.may_hold(&low_bytes, hash)));
                let passed = hashes(count..count + 1000).filter(|&hash| filter.may_hold(hash));
                assert!(passed.count() <= most_passed);
            }
        }
    }
}
