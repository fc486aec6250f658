//! A CRC-32C at the end of each piece of an object. Its seed says where the piece belongs, so that
//! valid bytes from another position or file do not pass.

use bytes::Bytes;
use prost::Message;

use crate::error::Problem;

pub const CHECKSUM_BYTES: usize = 4;

/// Appends the checksum of `out[start..]`.
pub fn append_checksum(out: &mut Vec<u8>, start: usize, seed: u32) {
    let checksum = crc_fast::crc32_iscsi(&out[start..]) ^ seed;
    out.extend_from_slice(&checksum.to_le_bytes());
}

/// Appends a `checksummed` piece that has been verified with one seed, for a place that has another.
pub fn append_reseeded(out: &mut Vec<u8>, checksummed: &[u8], [old_seed, new_seed]: [u32; 2]) {
    let (piece, checksum) = checksummed.split_last_chunk().expect("the piece was verified");
    out.extend_from_slice(piece);
    out.extend_from_slice(&(u32::from_le_bytes(*checksum) ^ old_seed ^ new_seed).to_le_bytes());
}

/// The piece without its checksum.
pub fn verify_checksum(checksummed: &[u8], seed: u32) -> Result<&[u8], Problem> {
    let (piece, checksum) =
        checksummed.split_last_chunk::<CHECKSUM_BYTES>().ok_or("it is cut short")?;
    let sound = crc_fast::crc32_iscsi(piece) ^ seed == u32::from_le_bytes(*checksum);
    sound.then_some(piece).ok_or("a checksum does not match")
}

/// A protocol buffer, followed by its checksum.
pub fn encode_with_checksum(message: &impl Message, seed: u32) -> Bytes {
    let mut bytes = message.encode_to_vec();
    bytes.reserve_exact(size_of::<u32>());
    append_checksum(&mut bytes, 0, seed);
    bytes.into()
}
