//! A file's index and filters: a sealed protocol buffer after its last block.

use bytes::Bytes;
use prost::Message;
use tidemark_protocol::KeyRange;

use super::filter::{Filter, StoredFilter};
use super::index::{Index, Place};
use super::seal::{seal, unseal};
use super::{FileInfo, Packed, key};
use crate::error::Problem;

/// The version of the file format, blocks included.
pub const FILE_FORMAT: u32 = 1;

#[derive(Message)]
pub struct StoredMetadata {
    #[prost(uint32, tag = 1)]
    pub format: u32,
    #[prost(bytes = "vec", tag = 2)]
    pub first_key: Vec<u8>,
    #[prost(bytes = "vec", tag = 3)]
    pub last_key: Vec<u8>,
    #[prost(bytes = "bytes", tag = 4)]
    pub index: Bytes,
    #[prost(message, required, tag = 5)]
    pub keys: StoredFilter,
    #[prost(message, required, tag = 6)]
    pub prefixes: StoredFilter,
}

impl StoredMetadata {
    pub fn append(&self, out: &mut Vec<u8>, seed: u32) {
        let start = out.len();
        self.encode(out).expect("a vector grows");
        seal(out, start, seed);
    }
}

/// What is kept in memory of a file.
pub struct Metadata {
    pub index: Index,
    keys: Filter,
    prefixes: Filter,
    /// Whole, unlike the bounds in the manifest.
    first_key: Vec<u8>,
    last_key: Vec<u8>,
}

impl Metadata {
    /// Reads the piece at [`FileInfo::metadata_range`].
    pub fn parse(info: &FileInfo, sealed: &Bytes) -> Result<Self, Problem> {
        let piece = sealed.slice_ref(unseal(sealed, info.id().seed(info.blocks_bytes))?);
        let stored = StoredMetadata::decode(piece).map_err(|_| "its metadata is malformed")?;
        if stored.format != FILE_FORMAT {
            return Err("its format is unknown to this version of Tidemark");
        }
        Ok(Self {
            index: Index::parse(&stored.index, info.blocks_bytes)?,
            keys: stored.keys.parse()?,
            prefixes: stored.prefixes.parse()?,
            first_key: stored.first_key,
            last_key: stored.last_key,
        })
    }

    /// As [`Metadata::parse`], out of the whole file, which is of the size that `info` gives.
    pub fn of_file(info: &FileInfo, file: &Bytes) -> Result<Self, Problem> {
        Self::parse(info, &file.slice(info.blocks_bytes as usize..))
    }

    /// The same, but its filters let everything pass.
    pub fn without_filters(&self) -> Self {
        Self {
            index: self.index.clone(),
            keys: Filter::Open,
            prefixes: Filter::Open,
            first_key: self.first_key.clone(),
            last_key: self.last_key.clone(),
        }
    }

    pub fn size_bytes(&self) -> u64 {
        let filters = self.keys.size_bytes() + self.prefixes.size_bytes();
        let bounds = self.first_key.len() + self.last_key.len();
        (size_of::<Self>() + self.index.size_bytes() + filters + bounds) as u64
    }

    /// The block to look in for `key`, whose hash is `hash`, unless a filter rules it out.
    pub fn locate(&self, info: &FileInfo, key: &[u8], hash: u64) -> Option<Place> {
        let passes = self.may_hold_key(hash)
            && info.prefix_of(key).is_none_or(|prefix| self.may_hold_prefix(key::hash(prefix)));
        passes.then(|| self.index.block_of(key))
    }

    #[inline]
    pub fn may_hold_key(&self, hash: u64) -> bool {
        self.keys.may_hold(hash)
    }

    #[inline]
    pub fn may_hold_prefix(&self, hash: u64) -> bool {
        self.prefixes.may_hold(hash)
    }

    pub fn overlaps(&self, range: &KeyRange) -> bool {
        *range.start <= *self.last_key
            && range.end.as_ref().is_none_or(|end| *self.first_key < **end)
    }

    /// Checks a whole file: every seal, and that the manifest, the index and the filters lead to
    /// every row.
    pub fn verify(info: &FileInfo, file: &Bytes) -> Result<(), Problem> {
        if file.len() as u64 != info.size_bytes() {
            return Err("it is not of the size that the manifest gives");
        }
        let metadata = Self::of_file(info, file)?;
        let (mut rows, mut tombstones) = (0u64, 0u64);
        for place in metadata.index.places(0) {
            let block = Packed::cut(info, place, file, 0)?.unpack()?;
            for row in 0..block.rows() {
                let entry = block.entry(row);
                let reachable = info.may_hold(entry.key)
                    && (info.oldest..=info.newest).contains(&entry.written.0)
                    && (&metadata.first_key[..]..=&metadata.last_key[..]).contains(&entry.key)
                    && metadata.locate(info, entry.key, key::hash(entry.key)) == Some(place)
                    && (row == 0 || block.key(row - 1) < entry.key);
                if !reachable {
                    return Err("a row is not where its metadata says");
                }
                rows += 1;
                tombstones += u64::from(entry.value.is_none());
            }
        }
        let counted = (rows, tombstones) == (info.rows.into(), info.tombstones.into());
        counted.then_some(()).ok_or("it does not have as many rows as the manifest says")
    }
}
