//! Abbreviations of keys: hashes for filters, and truncations that keep the keys' order but may
//! tie.

use tidemark_protocol::CLIPPED_KEY_BYTES;
pub use tidemark_protocol::{clip_key as clip, key_hash as hash};

/// A key above all whose [`clip`] is at most `clipped`, if there is one.
pub fn above(clipped: &[u8]) -> Option<Vec<u8>> {
    if clipped.len() < CLIPPED_KEY_BYTES {
        return Some([clipped, &[0]].concat());
    }
    let last = clipped.iter().rposition(|&byte| byte != u8::MAX)?;
    Some([&clipped[..last], &[clipped[last] + 1]].concat())
}

/// The first 16 bytes as a number, which settles most comparisons.
#[inline]
pub fn lead(key: &[u8]) -> u128 {
    u128::from(suffix(key, 0)) << u64::BITS | u128::from(suffix(key, size_of::<u64>()))
}

/// The 8 bytes after a prefix as a number, padded with zeros. In a windowed store that is the time.
#[inline]
pub fn suffix(key: &[u8], prefix_bytes: usize) -> u64 {
    let rest = &key[prefix_bytes.min(key.len())..];
    let padding_bits = 8 * size_of::<u64>().saturating_sub(rest.len()) as u32;
    // Copying a short rest into a padded array would take a call, and stall the load after it.
    let bits = match rest.first_chunk().or(key.last_chunk()) {
        Some(bytes) => u64::from_be_bytes(*bytes),
        None => rest.iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte)),
    };
    bits.unbounded_shl(padding_bits)
}

/// How many leading bytes are the same.
#[inline]
pub fn shared_bytes(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_of_any_length_are_padded_with_zeros() {
        for key in (0..30).map(|len| Vec::from_iter(200..200 + len)) {
            let padded = [&key[..], &[0; 48]].concat();
            assert_eq!(lead(&key).to_be_bytes(), padded[..16]);
            for start in 0..40 {
                assert_eq!(suffix(&key, start).to_be_bytes(), padded[start..][..8]);
            }
        }
    }
}
