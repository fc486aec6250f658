use bytes::Bytes;
use tidemark_protocol::Prefix;

use super::block::{BlockBuilder, MAX_TARGET_BYTES};
use super::filter::StoredFilter;
use super::index::IndexBuilder;
use super::metadata::{FILE_FORMAT, StoredMetadata};
use super::{Block, Entry, FileId, FileInfo, Metadata, key};
use crate::Config;

/// Keeps every position in a file within 32 bits.
const MAX_FILE_BYTES: usize = 256 << 20;
/// However well it compresses, a file's rows take no more than this many times its target size.
const MAX_COMPRESSION: usize = 4;

/// With this many rows in each block, the index stays near half a byte a row.
const ENOUGH_ROWS: usize = 12;

/// Builds one file in memory, from rows in key order.
pub struct FileBuilder {
    info: FileInfo,
    block_bytes: usize,
    file_bytes: usize,
    out: Vec<u8>,
    unpacked_bytes: usize,
    block: BlockBuilder,
    block_is_hot: bool,
    hot: Vec<(u32, Block)>,
    index: IndexBuilder,
    key_hashes: Vec<u64>,
    prefix_hashes: Vec<u64>,
    first_key: Vec<u8>,
    last_key: Vec<u8>,
}

/// A finished file.
pub struct Built {
    pub info: FileInfo,
    pub bytes: Bytes,
    pub metadata: Metadata,
    /// The blocks that took a hot row, by number.
    pub hot: Vec<(u32, Block)>,
}

impl FileBuilder {
    /// `expected_bytes` is a guess at what is left to write, to size the buffer by.
    pub fn new(id: FileId, prefix: Prefix, config: &Config, expected_bytes: usize) -> Self {
        let file_bytes = config.file_bytes.min(MAX_FILE_BYTES);
        let room_bytes = expected_bytes.min(file_bytes);
        let (prefix_bytes, escaped_prefix) = prefix.to_fields();
        Self {
            info: FileInfo {
                generation: id.generation.0,
                nonce: id.nonce,
                prefix_bytes,
                escaped_prefix,
                oldest: u64::MAX,
                lowest_suffix: if prefix == Prefix::NONE { 0 } else { u64::MAX },
                ..FileInfo::default()
            },
            block_bytes: config.block_bytes.min(MAX_TARGET_BYTES),
            file_bytes,
            out: Vec::with_capacity(room_bytes + room_bytes / 8),
            unpacked_bytes: 0,
            block: BlockBuilder::default(),
            block_is_hot: false,
            hot: Vec::new(),
            index: IndexBuilder::default(),
            key_hashes: Vec::new(),
            prefix_hashes: Vec::new(),
            first_key: Vec::new(),
            last_key: Vec::new(),
        }
    }

    pub fn push(&mut self, entry: Entry<'_>, hot: bool) {
        // A read of a small row must not have to fetch a huge one.
        let is_huge = entry.value.is_some_and(|value| value.len() > MAX_TARGET_BYTES);
        let prefix = self.info.prefix_of(entry.key);
        let is_new_prefix = prefix.is_none_or(|prefix| !self.last_key.starts_with(prefix));
        // A read costs by the size of its block, and a range by the number of blocks that it spans.
        let is_enough =
            self.block.rows() >= ENOUGH_ROWS && 2 * self.block.size_bytes() >= self.block_bytes;
        if (is_huge && self.block.size_bytes() > 0) || (is_enough && is_new_prefix) {
            self.close_block();
        }
        let info = &mut self.info;
        if info.rows == 0 {
            self.first_key = entry.key.into();
        } else {
            assert!(*self.last_key < *entry.key, "rows came out of order");
        }
        if self.block.size_bytes() == 0 {
            self.index.open(&self.last_key, entry.key);
        }
        if let Some(prefix) = prefix {
            if is_new_prefix {
                self.prefix_hashes.push(key::hash(prefix));
            }
            let suffix = key::suffix(entry.key, prefix.len());
            info.lowest_suffix = info.lowest_suffix.min(suffix);
            info.highest_suffix = info.highest_suffix.max(suffix);
        }
        info.rows += 1;
        info.tombstones += u32::from(entry.value.is_none());
        info.oldest = info.oldest.min(entry.written.0);
        info.newest = info.newest.max(entry.written.0);
        self.key_hashes.push(key::hash(entry.key));
        entry.key.clone_into(&mut self.last_key);
        self.block.push(entry);
        self.block_is_hot |= hot;
        if self.block.size_bytes() >= self.block_bytes {
            self.close_block();
        }
    }

    /// The packed size of the blocks so far.
    pub fn size_bytes(&self) -> usize {
        self.out.len()
    }

    pub fn is_full(&self) -> bool {
        self.out.len() >= self.file_bytes
            || self.unpacked_bytes >= MAX_COMPRESSION * self.file_bytes
    }

    fn close_block(&mut self) {
        let (start, keep) = (self.out.len(), std::mem::take(&mut self.block_is_hot));
        self.unpacked_bytes += self.block.size_bytes();
        let kept = self.block.finish(&mut self.out, self.info.id().seed(start as u32), keep);
        let number = self.index.close(self.out.len() - start);
        self.hot.extend(kept.map(|block| (number, block)));
    }

    /// # Panics
    /// If it has no rows.
    pub fn finish(mut self) -> Built {
        if self.block.size_bytes() > 0 {
            self.close_block();
        }
        let Self { mut info, mut out, hot, key_hashes, prefix_hashes, .. } = self;
        info.blocks_bytes = out.len() as u32;
        info.first = key::clip(&self.first_key).into();
        info.last = key::clip(&self.last_key).into();
        // Two fine filters would not fit in 3 bytes a row. Where most prefixes have one row, the
        // filter of prefixes serves gets nearly as well as one of keys.
        let keys = match prefix_hashes.len() {
            0 => StoredFilter::fine(key_hashes),
            prefixes if 2 * prefixes <= key_hashes.len() => StoredFilter::coarse(key_hashes),
            _ => StoredFilter::default(),
        };
        let stored = StoredMetadata {
            format: FILE_FORMAT,
            first_key: self.first_key,
            last_key: self.last_key,
            index: self.index.finish().into(),
            keys,
            prefixes: StoredFilter::fine(prefix_hashes),
        };
        stored.append(&mut out, info.id().seed(info.blocks_bytes));
        info.index_filter_bytes = out.len() as u32 - info.blocks_bytes;
        let bytes = Bytes::from(out);
        let metadata = Metadata::of_file(&info, &bytes).expect("new metadata cannot be read back");
        Built { info, bytes, metadata, hot }
    }
}
