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
pub fn lead(key: &[u8]) -> u128 {
    u128::from_be_bytes(padded(key))
}

/// The 8 bytes after a prefix as a number. In a windowed store that is the time.
pub fn suffix(key: &[u8], prefix_bytes: usize) -> u64 {
    u64::from_be_bytes(padded(&key[prefix_bytes.min(key.len())..]))
}

/// How many leading bytes are the same.
pub fn shared_bytes(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

fn padded<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; N];
        padded[..bytes.len()].copy_from_slice(bytes);
        padded
    })
}
