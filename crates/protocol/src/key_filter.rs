//! The hash and the layout of a file's filter, which nodes build and owners may load. They are binary fuse
//! filters (Graf and Lemire, 2022). crates/protocol/owner-filter.md specifies them.

/// How much of a key is kept as a file's bound.
pub const CLIPPED_KEY_BYTES: usize = 64;

/// What filters contain for a key or a prefix.
#[inline]
pub fn key_hash(key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key)
}

/// As much of `key` as is compared with a file's bounds.
#[inline]
pub fn clip_key(key: &[u8]) -> &[u8] {
    &key[..key.len().min(CLIPPED_KEY_BYTES)]
}

/// Which three slots of a filter belong to a hash. If the filter holds it, their XOR is its fingerprint.
/// The default has no slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FilterLayout {
    seed: u64,
    segment_length: u32,
    /// The slots in all segments but the last two.
    first_length: u32,
}

impl FilterLayout {
    /// `None` unless `slots` are three or more whole segments, since a probe touches three in a row.
    pub fn new(seed: u64, segment_length: u32, slots: u32) -> Option<Self> {
        let is_whole = segment_length.is_power_of_two() && slots.is_multiple_of(segment_length);
        (is_whole && slots / segment_length >= 3).then(|| Self {
            seed,
            segment_length,
            first_length: slots - 2 * segment_length,
        })
    }

    /// What is added to each hash.
    pub fn seed(&self) -> u64 {
        self.seed
    }

    /// The slots in one segment.
    pub fn segment_length(&self) -> u32 {
        self.segment_length
    }

    /// Somewhat more than the hashes that the filter was built of.
    pub fn slots(&self) -> usize {
        (self.first_length + 2 * self.segment_length) as usize
    }

    /// The hash under this filter's seed, by MurmurHash3's finalizer.
    #[inline]
    pub fn mix(&self, hash: u64) -> u64 {
        let fold = |bits: u64| bits ^ bits >> 33;
        [0xff51_afd7_ed55_8ccd, 0xc4ce_b9fe_1a85_ec53]
            .into_iter()
            .fold(fold(hash.wrapping_add(self.seed)), |bits, by| fold(bits.wrapping_mul(by)))
    }

    /// The slots of a [mixed](FilterLayout::mix) hash.
    #[inline]
    pub fn slots_of(&self, mixed: u64) -> [usize; 3] {
        let (length, mask) = (self.segment_length, self.segment_length.wrapping_sub(1));
        let first = ((u128::from(mixed) * u128::from(self.first_length)) >> 64) as u32;
        let second = (first + length) ^ ((mixed >> 18) as u32 & mask);
        let third = (first + 2 * length) ^ (mixed as u32 & mask);
        [first, second, third].map(|slot| slot as usize)
    }

    /// The fingerprint of a mixed hash. A filter with one byte in each slot has its low byte.
    #[inline]
    pub fn fingerprint(mixed: u64) -> u16 {
        (mixed ^ mixed >> 32) as u16
    }

    /// Whether a filter with one byte in each of its slots may hold `hash`.
    #[inline]
    pub fn may_hold(&self, fingerprints: &[u8], hash: u64) -> bool {
        let mixed = self.mix(hash);
        let wanted = Self::fingerprint(mixed) as u8;
        self.slots_of(mixed).iter().fold(wanted, |sum, &slot| sum ^ fingerprints[slot]) == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::tests::from_hex;

    #[test]
    fn hashes_slots_and_answers_are_those_of_the_shared_vectors() {
        let (mut layout, mut fingerprints, mut keys) = (FilterLayout::default(), Vec::new(), 0);
        for line in include_str!("../vectors/key-filter.txt").lines() {
            match line.split(' ').collect::<Vec<_>>()[..] {
                ["filter", seed, segment_length, bytes] => {
                    fingerprints = from_hex(bytes).unwrap();
                    let (seed, slots) = (u64::from_str_radix(seed, 16), fingerprints.len() as u32);
                    layout =
                        FilterLayout::new(seed.unwrap(), segment_length.parse().unwrap(), slots)
                            .unwrap();
                }
                ["#", ..] => {}
                [key, ..] => {
                    let hash = key_hash(&from_hex(key).unwrap());
                    let [a, b, c] = layout.slots_of(layout.mix(hash));
                    let answer = if layout.may_hold(&fingerprints, hash) { "maybe" } else { "no" };
                    assert_eq!(format!("{key} -> {hash:016x} {a} {b} {c} {answer}"), line);
                    keys += 1;
                }
                [] => unreachable!("a split has one part at least"),
            }
        }
        assert!(keys > 20);
    }

    #[test]
    fn a_layout_whose_probes_could_leave_the_filter_is_refused() {
        for (segment_length, slots) in [(0, 0), (0, 12), (3, 12), (4, 8), (4, 13), (1 << 31, 0)] {
            assert_eq!(FilterLayout::new(0, segment_length, slots), None);
        }
    }
}
