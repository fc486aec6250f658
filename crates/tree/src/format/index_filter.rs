//! An SST's index and filters: a checksummed protocol buffer after its last block.

use bytes::Bytes;
use prost::Message;
use tidemark_protocol::KeyRangeRef;

use super::abbreviated_key;
use super::block::PackedBlock;
use super::checksum::{append_checksum, verify_checksum};
use super::fuse_filter::{Filter, StoredFilter};
use super::index::{BlockHandle, Index};
use super::sst_meta::SstMeta;
use crate::error::Problem;

/// The version of the file format, blocks included.
pub const FILE_FORMAT: u32 = 1;

#[derive(Message)]
pub struct StoredIndexFilter {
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
    /// Only in a hot set's copy: the file has a filter of keys, which was left out.
    #[prost(bool, tag = 7)]
    pub lacks_keys: bool,
    /// The reads of the tree that wrote it did well with the filter of prefixes alone.
    #[prost(bool, tag = 8)]
    pub keys_are_spare: bool,
}

impl StoredIndexFilter {
    pub fn append(&self, out: &mut Vec<u8>, seed: u32) {
        let start = out.len();
        self.encode(out).expect("a vector grows");
        append_checksum(out, start, seed);
    }
}

/// An SST's index and filters, parsed.
#[derive(Clone)]
pub struct IndexFilter {
    pub index: Index,
    pub keys: Filter,
    pub prefixes: Filter,
    /// The file's filter of keys was dropped, so `keys` lets everything pass.
    pub lacks_keys: bool,
    /// `keys` is worth its memory only in a tree whose gets have shown that they need it.
    pub keys_are_spare: bool,
    /// Whole, unlike the bounds in the manifest.
    first_key: Vec<u8>,
    last_key: Vec<u8>,
}

impl IndexFilter {
    /// Reads the piece at [`SstMeta::index_filter_range`].
    pub fn parse(meta: &SstMeta, checksummed: &Bytes) -> Result<Self, Problem> {
        let piece =
            checksummed.slice_ref(verify_checksum(checksummed, meta.id().seed(meta.blocks_bytes))?);
        let stored =
            StoredIndexFilter::decode(piece).map_err(|_| "its index or filters are malformed")?;
        if stored.format != FILE_FORMAT {
            return Err("its format is unknown to this version of Tidemark");
        }
        Ok(Self {
            index: Index::parse(&stored.index, meta.blocks_bytes)?,
            keys: stored.keys.parse()?,
            prefixes: stored.prefixes.parse()?,
            lacks_keys: stored.lacks_keys,
            keys_are_spare: stored.keys_are_spare,
            first_key: stored.first_key,
            last_key: stored.last_key,
        })
    }

    /// As [`IndexFilter::parse`], out of the whole file, which is of the size that `meta` gives.
    pub fn of_file(meta: &SstMeta, file: &Bytes) -> Result<Self, Problem> {
        Self::parse(meta, &file.slice(meta.blocks_bytes as usize..))
    }

    /// The inverse of [`IndexFilter::parse`].
    pub fn encode(&self, meta: &SstMeta) -> Bytes {
        let stored = StoredIndexFilter {
            format: FILE_FORMAT,
            first_key: self.first_key.clone(),
            last_key: self.last_key.clone(),
            index: Bytes::copy_from_slice(self.index.entries()),
            keys: self.keys.to_stored(),
            prefixes: self.prefixes.to_stored(),
            lacks_keys: self.lacks_keys,
            keys_are_spare: self.keys_are_spare,
        };
        let mut piece = Vec::with_capacity(meta.index_filter_bytes as usize);
        stored.append(&mut piece, meta.id().seed(meta.blocks_bytes));
        piece.into()
    }

    /// The same with its filters [cut](Filter::cut), and with that of keys only if it `keeps_keys`.
    pub fn cut(self, cut_bits: u8, keeps_keys: bool) -> Self {
        Self {
            keys: self.keys.cut(if keeps_keys { cut_bits } else { Filter::MAX_BITS }),
            prefixes: self.prefixes.cut(cut_bits),
            lacks_keys: self.lacks_keys || !keeps_keys,
            ..self
        }
    }

    /// What the file's filters take after [`IndexFilter::cut`], however many bits they have here.
    pub fn cut_filter_bytes(&self, cut_bits: u8, keeps_keys: bool) -> u64 {
        let key_bytes = if keeps_keys { self.keys.cut_bytes(cut_bits) } else { 0 };
        (key_bytes + self.prefixes.cut_bytes(cut_bits)) as u64
    }

    pub fn filter_bytes(&self) -> u64 {
        (self.keys.size_bytes() + self.prefixes.size_bytes()) as u64
    }

    pub fn size_bytes(&self) -> u64 {
        let bounds = self.first_key.len() + self.last_key.len();
        (size_of::<Self>() + self.index.size_bytes() + bounds) as u64 + self.filter_bytes()
    }

    /// The block to look in for `key`, whose hash is `hash`, unless a filter rules it out.
    pub fn locate(&self, meta: &SstMeta, key: &[u8], hash: u64) -> Option<BlockHandle> {
        let has_prefix = |prefix| self.prefixes.may_hold(abbreviated_key::hash(prefix));
        let passes = self.keys.may_hold(hash) && meta.prefix_of(key).is_none_or(has_prefix);
        passes.then(|| self.index.block_of(key))
    }

    pub fn overlaps(&self, range: KeyRangeRef<'_>) -> bool {
        *range.start <= *self.last_key && range.end.is_none_or(|end| *self.first_key < *end)
    }

    /// The most that a block of a whole file takes once it is unpacked. `None` if it has no blocks, or
    /// is not sound.
    pub fn largest_block_bytes(meta: &SstMeta, file: &Bytes) -> Option<u64> {
        let is_whole = meta.has_blocks() && file.len() as u64 == meta.size_bytes();
        let index = is_whole.then(|| Self::of_file(meta, file))?.ok()?.index;
        let blocks = index.handles(0).map_while(|it| PackedBlock::cut(meta, it, file, 0).ok());
        blocks.map(|block| block.unpacked_bytes()).max()
    }

    /// Checks a whole file: every checksum, and that the manifest, the index and the filters lead
    /// to every row.
    pub fn verify(meta: &SstMeta, file: &Bytes) -> Result<(), Problem> {
        if file.len() as u64 != meta.size_bytes() {
            return Err("it is not of the size that the manifest gives");
        }
        let index_filter = Self::of_file(meta, file)?;
        let (mut rows, mut tombstones) = (0u64, 0u64);
        for handle in index_filter.index.handles(0) {
            let block = PackedBlock::cut(meta, handle, file, 0)?.unpack()?;
            for row in 0..block.rows() {
                let entry = block.entry(row);
                let reachable = meta.may_hold(entry.key)
                    && (meta.oldest..=meta.newest).contains(&entry.written.0)
                    && (&index_filter.first_key[..]..=&index_filter.last_key[..])
                        .contains(&entry.key)
                    && index_filter.locate(meta, entry.key, abbreviated_key::hash(entry.key))
                        == Some(handle)
                    && (row == 0 || block.key(row - 1) < entry.key);
                if !reachable {
                    return Err("a row is not where its index and filters say");
                }
                rows += 1;
                tombstones += u64::from(entry.value.is_none());
            }
        }
        let counted = (rows, tombstones) == (meta.rows.into(), meta.tombstones.into());
        counted.then_some(()).ok_or("it does not have as many rows as the manifest says")
    }
}
