//! A checksum at the end of a piece. Its seed says where the piece belongs, so that sound bytes
//! from another place do not pass.

use crate::error::Problem;

const SEAL_BYTES: usize = 4;

/// Seals `out[start..]`.
pub fn seal(out: &mut Vec<u8>, start: usize, seed: u32) {
    let checksum = crc_fast::crc32_iscsi(&out[start..]) ^ seed;
    out.extend_from_slice(&checksum.to_le_bytes());
}

/// What was sealed.
pub fn unseal(sealed: &[u8], seed: u32) -> Result<&[u8], Problem> {
    let (piece, checksum) = sealed.split_last_chunk::<SEAL_BYTES>().ok_or("it is cut short")?;
    let sound = crc_fast::crc32_iscsi(piece) ^ seed == u32::from_le_bytes(*checksum);
    sound.then_some(piece).ok_or("a checksum does not match")
}
