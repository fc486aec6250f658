//! One part of a saved image: a checksummed protocol buffer of its pages, and of small SSTs' indexes.

use bytes::Bytes;
use prost::Message;

use super::checksum::{append_checksum, verify_checksum};
use super::sst_meta::{SstId, SstMeta};
use crate::error::Problem;

/// Parts of earlier formats can be inspected, but have no pages.
const IMAGE_FORMAT: u32 = 4;

/// An SST's index and filters, as they are in that file.
#[derive(Message)]
#[prost(skip_debug)]
pub struct BundledIndex {
    #[prost(uint64, tag = 1)]
    pub generation: u64,
    #[prost(fixed64, tag = 2)]
    pub nonce: u64,
    #[prost(bytes = "bytes", tag = 3)]
    pub index_filter: Bytes,
}

#[derive(Message)]
#[prost(skip_debug)]
pub struct ImagePart {
    #[prost(uint32, tag = 1)]
    format: u32,
    #[prost(message, repeated, tag = 3)]
    pub indexes: Vec<BundledIndex>,
    /// In key order, as they are in memory.
    #[prost(bytes = "bytes", repeated, tag = 4)]
    pub pages: Vec<Bytes>,
}

impl ImagePart {
    /// What the manifest says of the part, and its bytes.
    pub fn build(id: SstId, pages: Vec<Bytes>, indexes: Vec<BundledIndex>) -> (SstMeta, Bytes) {
        let (rows, part) = (pages.len() as u32, Self { format: IMAGE_FORMAT, pages, indexes });
        let mut bytes = Vec::with_capacity(part.encoded_len() + size_of::<u32>());
        part.encode(&mut bytes).expect("a vector grows");
        append_checksum(&mut bytes, 0, id.seed(0));
        let (generation, nonce, blocks_bytes) = (id.generation.0, id.nonce, bytes.len() as u32);
        (SstMeta { generation, nonce, blocks_bytes, rows, ..SstMeta::default() }, bytes.into())
    }

    pub fn parse(meta: &SstMeta, checksummed: &Bytes) -> Result<Self, Problem> {
        let piece = checksummed.slice_ref(verify_checksum(checksummed, meta.id().seed(0))?);
        let part = Self::decode(piece).map_err(|_| "it is malformed")?;
        let is_known = (1..=IMAGE_FORMAT).contains(&part.format);
        is_known.then_some(part).ok_or("its format is unknown to this version of Tidemark")
    }
}
