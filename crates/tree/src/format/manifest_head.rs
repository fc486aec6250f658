//! The fields of a stored manifest that name no file. They can be decoded by themselves, in little memory.

use prost::Message;
use tidemark_protocol::{Format, Generation, PartitionId};

use super::checksum::verify_checksum;
use super::manifest::{FlushId, MALFORMED, MANIFEST_SEED, Manifest, UNKNOWN_FORMAT};
use super::manifest_lineage::{Claim, Lineage};
use super::stored_meta::StoredMeta;
use crate::error::Problem;

/// A manifest is this and its lists of files, as one protocol buffer. So the two share no tag.
#[derive(Message)]
#[prost(skip_debug)]
pub(super) struct StoredHead {
    #[prost(uint32, tag = 1)]
    pub format: u32,
    #[prost(string, tag = 2)]
    pub partition: String,
    #[prost(uint64, tag = 3)]
    pub generation: u64,
    #[prost(uint64, tag = 4)]
    pub version: u64,
    /// Lets a writer whose response was lost tell its own write from a rival's.
    #[prost(fixed64, tag = 5)]
    pub nonce: u64,
    #[prost(message, optional, tag = 6)]
    pub meta: Option<StoredMeta>,
    #[prost(uint64, tag = 8)]
    pub flush_id: u64,
    #[prost(uint64, tag = 10)]
    pub purged: u64,
    #[prost(message, repeated, tag = 11)]
    pub claims: Vec<Claim>,
    #[prost(uint64, tag = 17)]
    pub rewound: u64,
    #[prost(fixed64, repeated, tag = 18)]
    pub corrupt_files: Vec<u64>,
    /// See [`Manifest::encode_lost`].
    #[prost(bool, tag = 19)]
    pub is_lost: bool,
}

/// The one field that the manifests of all formats share.
#[derive(Message)]
struct StoredFormat {
    #[prost(uint32, tag = 1)]
    format: u32,
}

impl StoredHead {
    /// It, and all of the manifest but its checksum.
    pub fn parse<'a>(
        checksummed: &'a [u8],
        partition: &PartitionId,
    ) -> Result<(Self, &'a [u8]), Problem> {
        let bytes = verify_checksum(checksummed, MANIFEST_SEED)?;
        if Self::format_of(bytes)? > Format::NEWEST {
            return Err(UNKNOWN_FORMAT);
        }
        let head = Self::decode(bytes).map_err(|_| MALFORMED)?;
        if head.is_lost {
            return Err("it is lost");
        }
        match head.partition == partition.to_string() {
            true => Ok((head, bytes)),
            false => Err("it belongs to another partition"),
        }
    }

    /// It is read first and by itself, since a later format may give any other field another type.
    pub fn format_of(bytes: &[u8]) -> Result<Format, Problem> {
        match StoredFormat::decode(bytes) {
            Ok(StoredFormat { format: number @ 1.. }) => Ok(Format::new(number)),
            _ => Err(MALFORMED),
        }
    }

    /// One that names no file.
    pub fn into_manifest(self) -> Result<Manifest, Problem> {
        Ok(Manifest {
            generation: Generation(self.generation),
            version: self.version,
            lineage: Lineage::parse(self.claims, Generation(self.generation)),
            meta: self.meta.map(StoredMeta::parse).transpose()?,
            flush_id: FlushId(self.flush_id),
            purged: FlushId(self.purged),
            rewound: FlushId(self.rewound),
            corrupt_files: self.corrupt_files.into_iter().collect(),
            ..Manifest::default()
        })
    }
}
