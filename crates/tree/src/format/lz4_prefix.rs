//! Decodes only the beginning of an lz4 block, which the library cannot do safely.
//!
//! A block is a list of sequences: a token with two lengths of four bits, literals, and the distance
//! back to a match. A length of 15 goes on in further bytes.

const MIN_MATCH_BYTES: usize = 4;

/// The first `len` bytes that `compressed` stands for. `None` if it is malformed, or has fewer.
pub fn decompress_prefix(mut compressed: &[u8], len: usize) -> Option<Vec<u8>> {
    let mut out = Vec::with_capacity(len);
    while out.len() < len {
        let token = *compressed.split_off_first()?;
        let literal_bytes = take_length(token >> 4, &mut compressed)?;
        let literals = compressed.split_off(..literal_bytes)?;
        out.extend_from_slice(&literals[..literal_bytes.min(len - out.len())]);
        if out.len() == len {
            break;
        }
        let distance = u16::from_le_bytes(compressed.split_off(..2)?.try_into().ok()?);
        let start = out.len().checked_sub(distance.into())?;
        let match_bytes = take_length(token & 15, &mut compressed)? + MIN_MATCH_BYTES;
        // Byte by byte, since a match may overlap its own copy.
        for position in start..start + match_bytes.min(len - out.len()) {
            out.push(*out.get(position)?);
        }
    }
    Some(out)
}

fn take_length(first_bits: u8, compressed: &mut &[u8]) -> Option<usize> {
    if first_bits < 15 {
        return Some(first_bits.into());
    }
    let full_bytes = compressed.iter().position(|&byte| byte < u8::MAX)?;
    let last = compressed.split_off(..=full_bytes)?[full_bytes];
    Some(15 + full_bytes * usize::from(u8::MAX) + usize::from(last))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_the_library(
            stretches in prop::collection::vec((any::<u64>(), 0..700usize, 0..3usize), 1..6),
            len in 0..2000usize,
        ) {
            let stretch = |&(seed, len, kind): &(u64, usize, usize)| {
                let mut rng = fastrand::Rng::with_seed(seed);
                (0..len).map(move |_| rng.u8(..=[0, 1, u8::MAX][kind]))
            };
            let bytes: Vec<_> = stretches.iter().flat_map(stretch).collect();
            let compressed = lz4::block::compress(&bytes, None, false).unwrap();
            prop_assert_eq!(decompress_prefix(&compressed, len), bytes.get(..len).map(Vec::from));
        }

        #[test]
        fn bad_bytes_cause_no_panic(bytes in prop::collection::vec(any::<u8>(), 0..40)) {
            prop_assert!(decompress_prefix(&bytes, 30).is_none_or(|out| out.len() == 30));
        }
    }
}
