//! One part of a hot set: a checksummed protocol buffer of cached entries.

use bytes::Bytes;
use prost::Message;

use super::checksum::{append_checksum, verify_checksum};
use super::sst_meta::{SstId, SstMeta};
use crate::error::Problem;

const HOT_SET_FORMAT: u32 = 1;

#[derive(Message)]
#[prost(skip_debug)]
pub struct StoredEntry {
    /// Packed as in a segment.
    #[prost(bytes = "bytes", tag = 1)]
    pub records: Bytes,
    /// The most rows of a page, or 0 for a key.
    #[prost(uint32, tag = 2)]
    pub limit: u32,
    #[prost(bool, tag = 3)]
    pub reverse: bool,
    #[prost(bool, tag = 4)]
    pub more: bool,
}

#[derive(Message)]
#[prost(skip_debug)]
pub struct HotSetPart {
    #[prost(uint32, tag = 1)]
    format: u32,
    /// The last used first.
    #[prost(message, repeated, tag = 2)]
    pub entries: Vec<StoredEntry>,
}

impl HotSetPart {
    /// What the manifest says of the part, and its bytes.
    pub fn build(id: SstId, entries: Vec<StoredEntry>) -> (SstMeta, Bytes) {
        let (rows, part) = (entries.len() as u32, Self { format: HOT_SET_FORMAT, entries });
        let mut bytes = Vec::with_capacity(part.encoded_len() + size_of::<u32>());
        part.encode(&mut bytes).expect("a vector grows");
        append_checksum(&mut bytes, 0, id.seed(0));
        let (generation, nonce, blocks_bytes) = (id.generation.0, id.nonce, bytes.len() as u32);
        (SstMeta { generation, nonce, blocks_bytes, rows, ..SstMeta::default() }, bytes.into())
    }

    pub fn parse(meta: &SstMeta, checksummed: &Bytes) -> Result<Self, Problem> {
        let piece = checksummed.slice_ref(verify_checksum(checksummed, meta.id().seed(0))?);
        let part = Self::decode(piece).map_err(|_| "it is malformed")?;
        let is_known = part.format == HOT_SET_FORMAT;
        is_known.then_some(part).ok_or("its format is unknown to this version of Tidemark")
    }
}
