//! What can be told of a manifest without decoding its lists of files.

use prost::Message;
use tidemark_protocol::{Generation, Incarnation, Offset, PartitionId};

use super::checksum::verify_checksum;
use super::manifest::MANIFEST_SEED;
use super::stored_meta::StoredMeta;

#[derive(Clone, Copy)]
pub struct Stamp {
    pub generation: Generation,
    pub version: u64,
    nonce: u64,
    pub incarnation: Incarnation,
    /// See [`PartitionMeta::trim_limit`](super::PartitionMeta::trim_limit).
    pub trim_limit: Offset,
}

/// Some fields of a stored manifest.
#[derive(Message)]
struct StoredStamp {
    #[prost(string, tag = 2)]
    partition: String,
    #[prost(uint64, tag = 3)]
    generation: u64,
    #[prost(uint64, tag = 4)]
    version: u64,
    #[prost(fixed64, tag = 5)]
    nonce: u64,
    #[prost(message, optional, tag = 6)]
    meta: Option<StoredMeta>,
}

impl Stamp {
    /// `None` if the manifest is corrupt, or of another partition.
    pub fn parse(bytes: &[u8], partition: &PartitionId) -> Option<Self> {
        let stored = StoredStamp::decode(verify_checksum(bytes, MANIFEST_SEED).ok()?).ok()?;
        let meta = stored.meta.map(StoredMeta::parse).transpose().ok()?.unwrap_or_default();
        (stored.partition == partition.to_string()).then(|| Self {
            generation: Generation(stored.generation),
            version: stored.version,
            nonce: stored.nonce,
            incarnation: meta.incarnation,
            trim_limit: meta.trim_limit(),
        })
    }

    /// Whether it was written after `other`. Of two rivals for one version, each counts as the later.
    pub fn is_later_than(self, other: Self) -> bool {
        (self.generation, self.version) >= (other.generation, other.version)
            && self.nonce != other.nonce
    }
}
