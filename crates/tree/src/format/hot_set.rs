//! One part of a hot set: a checksummed protocol buffer of cached entries.

use bytes::Bytes;
use prost::Message;

use super::checksum::{append_checksum, verify_checksum};
use super::sst_meta::{SstId, SstMeta};
use crate::error::Problem;

/// In format 1 each range lay within one prefix, which its readers rely on. The fields are the same.
const HOT_SET_FORMAT: u32 = 2;

#[derive(Message)]
#[prost(skip_debug)]
pub struct StoredEntry {
    /// Packed as in a segment. For a key, its row or a tombstone. For a range, its start and end as
    /// the key and the value of one record, and then its rows.
    #[prost(bytes = "bytes", tag = 1)]
    pub records: Bytes,
    /// 0 for a key. For a range that is read in reverse, the limit of those reads.
    #[prost(uint32, tag = 2)]
    pub limit: u32,
    #[prost(bool, tag = 3)]
    pub reverse: bool,
    /// Nothing is known beyond the last row that a read would come to. Only in format 1.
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
        let is_known = (1..=HOT_SET_FORMAT).contains(&part.format);
        is_known.then_some(part).ok_or("its format is unknown to this version of Tidemark")
    }
}
