use std::fmt;
use std::ops::Range;

use tidemark_bundle::FileId;
use tidemark_protocol::{Generation, Prefix, Tag, Timestamp};

use super::abbreviated_key;
use super::file_members::FileMembers;
use super::tree_settings::TreeSettings;

/// A file's name within its partition. It is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SstId {
    pub generation: Generation,
    pub nonce: u64,
}

impl SstId {
    /// The inverse of `to_string`.
    pub fn parse(name: &str) -> Option<Self> {
        let (generation, nonce) = name.split_once('-')?;
        let generation = Generation(generation.parse().ok()?);
        let id = Self { generation, nonce: u64::from_str_radix(nonce, 16).ok()? };
        (id.to_string() == name).then_some(id)
    }

    /// The seed of the checksum of the piece at `position`. No two pieces of a file have the same.
    pub fn seed(&self, position: u32) -> u32 {
        let mixed = self.nonce ^ spread(self.generation);
        (mixed ^ (mixed >> 32)) as u32 ^ position
    }

    /// A name of a later `generation` that has the same seeds, so that the same bytes are sound under it.
    pub fn of_copy(&self, generation: Generation, random: u32) -> Self {
        let mixed = u64::from(random) << 32 | u64::from(random ^ self.seed(0));
        Self { generation, nonce: mixed ^ spread(generation) }
    }
}

impl From<SstId> for FileId {
    fn from(id: SstId) -> Self {
        (id.generation.0, id.nonce)
    }
}

impl From<FileId> for SstId {
    fn from((generation, nonce): FileId) -> Self {
        Self { generation: Generation(generation), nonce }
    }
}

fn spread(generation: Generation) -> u64 {
    generation.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl fmt::Display for SstId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.generation, self.nonce)
    }
}

/// What a manifest says about an SST: enough to find its index and filters, and often to skip it.
#[derive(Clone, PartialEq, prost::Message)]
#[prost(skip_debug)]
pub struct SstMeta {
    #[prost(uint64, tag = 1)]
    pub generation: u64,
    #[prost(fixed64, tag = 2)]
    pub nonce: u64,
    #[prost(uint32, tag = 3)]
    pub blocks_bytes: u32,
    #[prost(uint32, tag = 4)]
    pub index_filter_bytes: u32,
    /// Tombstones included.
    #[prost(uint32, tag = 5)]
    pub rows: u32,
    #[prost(uint32, tag = 6)]
    pub tombstones: u32,
    /// The bounds of its keys, after [`abbreviated_key::clip`]. So neighbours in a run may share
    /// one.
    #[prost(bytes = "vec", tag = 7)]
    pub first: Vec<u8>,
    #[prost(bytes = "vec", tag = 8)]
    pub last: Vec<u8>,
    /// The bounds of the stream times at which its rows were written.
    #[prost(uint64, tag = 9)]
    pub oldest: u64,
    #[prost(uint64, tag = 10)]
    pub newest: u64,
    /// The length of the prefixes in its filter, or 0.
    #[prost(uint32, tag = 11)]
    pub prefix_bytes: u32,
    /// The bounds of [`abbreviated_key::suffix`], over the keys that have a prefix.
    #[prost(uint64, tag = 12)]
    pub lowest_suffix: u64,
    #[prost(uint64, tag = 13)]
    pub highest_suffix: u64,
    /// The prefixes in its filter are [`Prefix::Escaped`].
    #[prost(bool, tag = 14)]
    pub escaped_prefix: bool,
    /// The stored size of its largest row, if that is too large to share a block. Older SSTs have 0.
    #[prost(uint32, tag = 15)]
    pub largest_row_bytes: u32,
    /// Only in a family: see [`FileMembers`].
    #[prost(uint64, repeated, tag = 24)]
    pub members: Vec<u64>,
}

impl SstMeta {
    /// For a file of which only the name is known, as from a listing.
    pub fn of_id(id: SstId) -> Self {
        Self { generation: id.generation.0, nonce: id.nonce, ..Self::default() }
    }

    pub fn id(&self) -> SstId {
        SstId { generation: Generation(self.generation), nonce: self.nonce }
    }

    /// Whether both are the same file, or copies of it.
    pub fn has_same_bytes(&self, other: &Self) -> bool {
        self.id().seed(0) == other.id().seed(0)
            && *self == Self { generation: self.generation, nonce: self.nonce, ..other.clone() }
    }

    pub fn size_bytes(&self) -> u64 {
        u64::from(self.blocks_bytes) + u64::from(self.index_filter_bytes)
    }

    /// Whether it belongs to a run, and not to a hot set.
    pub fn has_blocks(&self) -> bool {
        self.index_filter_bytes > 0
    }

    pub fn index_filter_range(&self) -> Range<u64> {
        self.blocks_bytes.into()..self.size_bytes()
    }

    pub fn prefix(&self) -> Prefix {
        Prefix::from_fields(self.prefix_bytes, self.escaped_prefix)
    }

    pub(crate) fn members(&self) -> FileMembers<'_> {
        FileMembers::new(&self.members)
    }

    pub fn prefix_of<'a>(&self, key: &'a [u8]) -> Option<&'a [u8]> {
        self.prefix().of(key)
    }

    pub fn may_hold(&self, key: &[u8]) -> bool {
        let is_within = |[lowest, highest]: [u64; 2], start| {
            (lowest..=highest).contains(&abbreviated_key::suffix(key, start))
        };
        let fits = |prefix: &[u8]| {
            let member = Tag::in_key(key, prefix.len()).map(|tag| self.members().suffixes(tag));
            is_within([self.lowest_suffix, self.highest_suffix], prefix.len())
                && member.is_none_or(|bounds| is_within(bounds, prefix.len() + Tag::BYTES))
        };
        self.prefix_of(key).is_none_or(fits)
            && (&self.first[..]..=&self.last[..]).contains(&abbreviated_key::clip(key))
    }

    /// Whether every row has expired. Stream time never falls, so whatever these rows hide in older
    /// runs has expired too, and the file can be ignored.
    pub fn expired(&self, settings: &TreeSettings, now: Timestamp) -> bool {
        self.members().tags().all(|tag| Timestamp(self.newest) < settings.oldest_live_of(tag, now))
    }
}
