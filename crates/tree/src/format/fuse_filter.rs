//! Binary fuse filters over hashes of keys or prefixes.

use xorf::{BinaryFuse8, BinaryFuse16, Descriptor, Filter as _};

use crate::error::Problem;

/// Says that a hash is certainly absent, or that it may be present.
pub enum Filter {
    /// Lets everything pass.
    Open,
    /// Lets 1 in 256 absent hashes pass, for about 1.2 bytes each.
    Coarse(BinaryFuse8),
    /// Lets 1 in 65,536 absent hashes pass, for about 2.3 bytes each.
    Fine(BinaryFuse16),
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
        match self.bits {
            0 => Ok(Filter::Open),
            8 => {
                let fingerprints: Box<[u8]> = self.fingerprints[..].into();
                let descriptor = self.descriptor(fingerprints.len())?;
                Ok(Filter::Coarse(BinaryFuse8 { descriptor, fingerprints }))
            }
            16 => {
                let pairs = self.fingerprints.as_chunks().0.iter();
                let fingerprints: Box<[u16]> = pairs.copied().map(u16::from_le_bytes).collect();
                let descriptor = self.descriptor(fingerprints.len())?;
                Ok(Filter::Fine(BinaryFuse16 { descriptor, fingerprints }))
            }
            _ => Err("a filter is of an unknown kind"),
        }
    }

    /// A probe touches three segments in a row, which must all be there.
    fn descriptor(&self, fingerprints: usize) -> Result<Descriptor, Problem> {
        let (segment_length, length) = (self.segment_length, fingerprints as u32);
        let whole = segment_length.is_power_of_two() && length.is_multiple_of(segment_length);
        if !whole || length / segment_length < 3 {
            return Err("a filter is malformed");
        }
        Ok(Descriptor {
            seed: self.seed,
            segment_length,
            segment_length_mask: segment_length - 1,
            segment_count_length: length - 2 * segment_length,
        })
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
        match self {
            Self::Open => true,
            Self::Coarse(filter) => filter.contains(&hash),
            Self::Fine(filter) => filter.contains(&hash),
        }
    }

    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Open => 0,
            Self::Coarse(filter) => size_of_val(&*filter.fingerprints),
            Self::Fine(filter) => size_of_val(&*filter.fingerprints),
        }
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
