//! Binary fuse filters over hashes of keys or prefixes.

use std::sync::Arc;

use tidemark_env::Prefetches;
use xorf::{BinaryFuse8, BinaryFuse16, Descriptor};

use crate::error::Problem;

/// Says that a hash is certainly absent, or that it may be present. Cloning shares the fingerprints.
///
/// `xorf` builds filters. They are probed here, since it does not say which bytes a probe will touch.
#[derive(Clone, Default)]
pub struct Filter {
    /// Without any, as by default, everything passes.
    fingerprints: Arc<[u8]>,
    seed: u64,
    segment_length: u32,
    /// The fingerprints in all segments but the last two.
    first_length: u32,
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
        let filter = distinct(hashes).and_then(|hashes| BinaryFuse8::try_from(hashes).ok());
        filter.map_or_else(Self::default, |filter| {
            Self::new(8, &filter.descriptor, filter.fingerprints.into())
        })
    }

    pub fn fine(hashes: Vec<u64>) -> Self {
        let filter = distinct(hashes).and_then(|hashes| BinaryFuse16::try_from(hashes).ok());
        filter.map_or_else(Self::default, |filter| {
            let bytes = filter.fingerprints.iter().flat_map(|print| print.to_le_bytes());
            Self::new(16, &filter.descriptor, bytes.collect())
        })
    }

    fn new(bits: u32, descriptor: &Descriptor, fingerprints: Vec<u8>) -> Self {
        let Descriptor { seed, segment_length, .. } = *descriptor;
        Self { bits, seed, segment_length, fingerprints: fingerprints.into() }
    }

    pub fn parse(&self) -> Result<Filter, Problem> {
        let fingerprint_bytes = match self.bits {
            0 => return Ok(Filter::default()),
            8 => 1,
            16 => 2,
            _ => return Err("a filter is of an unknown kind"),
        };
        let Self { seed, segment_length, .. } = *self;
        let length = (self.fingerprints.len() / usize::from(fingerprint_bytes)) as u32;
        // A probe touches three segments in a row, which must all be there.
        let whole = segment_length.is_power_of_two() && length.is_multiple_of(segment_length);
        if !whole || length / segment_length < 3 {
            return Err("a filter is malformed");
        }
        let (fingerprints, first_length) =
            (self.fingerprints[..].into(), length - 2 * segment_length);
        Ok(Filter { fingerprints, seed, segment_length, first_length, fingerprint_bytes })
    }
}

/// A filter cannot be built from no hashes, or from the same one twice.
fn distinct(mut hashes: Vec<u64>) -> Option<Vec<u64>> {
    hashes.sort_unstable();
    hashes.dedup();
    (!hashes.is_empty()).then_some(hashes)
}

impl Filter {
    #[inline]
    pub fn may_hold(&self, hash: u64) -> bool {
        let (mixed, positions) = self.positions(hash);
        let (wanted, bytes) = (mixed ^ mixed >> 32, &*self.fingerprints);
        match self.fingerprint_bytes {
            0 => true,
            1 => positions.iter().fold(wanted as u8, |sum, &at| sum ^ bytes[at]) == 0,
            _ => {
                let pair = |at: usize| u16::from_le_bytes([bytes[at], bytes[at + 1]]);
                positions.iter().fold(wanted as u16, |sum, &at| sum ^ pair(at)) == 0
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
        // MurmurHash3's finalizer.
        let fold = |bits: u64| bits ^ bits >> 33;
        let mixed = [0xff51_afd7_ed55_8ccd, 0xc4ce_b9fe_1a85_ec53]
            .into_iter()
            .fold(fold(hash.wrapping_add(self.seed)), |bits, by| fold(bits.wrapping_mul(by)));
        let (length, mask) = (self.segment_length, self.segment_length.wrapping_sub(1));
        let first = ((u128::from(mixed) * u128::from(self.first_length)) >> 64) as u32;
        let second = (first + length) ^ ((mixed >> 18) as u32 & mask);
        let third = (first + 2 * length) ^ (mixed as u32 & mask);
        (mixed, [first, second, third].map(|at| at as usize * usize::from(self.fingerprint_bytes)))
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
                let passed = hashes(count..count + 1000).filter(|&hash| filter.may_hold(hash));
                assert!(passed.count() <= most_passed);
            }
        }
    }
}
