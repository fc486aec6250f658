//! A bundle's bytes: its pieces, its index as a protocol buffer, the index's length, and a checksum of both.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use tidemark_protocol::{Format, PartitionId};
use xxhash_rust::xxh3::xxh3_64;

use crate::entry::{Entry, FileId};
use crate::names::BundleId;
use crate::piece::{Piece, Place};
use crate::roster::MAX_SLOTS;

/// The index's length and the checksum.
const TRAILER_BYTES: usize = 4 + 8;
const MALFORMED: &str = "it is malformed";
const CUT_SHORT: &str = "it is cut short";

/// All of a bundle but its pieces' bytes.
#[derive(Clone, Debug, Default)]
pub struct Index {
    /// The number of the last bundle, up to this one, that has every entry.
    pub base: u64,
    /// How many slots the cluster has. 0 in a member's first bundle.
    pub slot_count: u32,
    /// The term of every slot that the member holds.
    pub terms: BTreeMap<u32, u64>,
    /// Those that have changed, with their slots. A slot whose term has changed has all of its own.
    pub entries: Vec<(u32, PartitionId, Arc<Entry>)>,
}

#[derive(Message)]
#[prost(skip_debug)]
struct StoredIndex {
    #[prost(uint32, tag = 1)]
    format: u32,
    #[prost(message, required, tag = 2)]
    id: BundleId,
    #[prost(uint64, tag = 3)]
    base: u64,
    #[prost(uint32, tag = 4)]
    slot_count: u32,
    #[prost(uint32, repeated, tag = 5)]
    slots: Vec<u32>,
    /// One for each of `slots`.
    #[prost(uint64, repeated, tag = 6)]
    terms: Vec<u64>,
    #[prost(message, repeated, tag = 7)]
    entries: Vec<StoredEntry>,
    /// Of all that comes before the index.
    #[prost(fixed64, tag = 8)]
    pieces_checksum: u64,
}

#[derive(Message)]
#[prost(skip_debug)]
struct StoredEntry {
    #[prost(uint32, tag = 1)]
    slot: u32,
    #[prost(string, tag = 2)]
    partition: String,
    #[prost(bytes = "vec", tag = 3)]
    manifest: Vec<u8>,
    #[prost(bool, tag = 4)]
    has_objects: bool,
    #[prost(message, repeated, tag = 5)]
    pieces: Vec<StoredPiece>,
}

/// Where one of a partition's files is.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct StoredPiece {
    #[prost(uint64, tag = 1)]
    generation: u64,
    #[prost(fixed64, tag = 2)]
    nonce: u64,
    #[prost(message, required, tag = 3)]
    place: Place,
}

impl StoredPiece {
    /// Notes that `file` is at `place`.
    pub fn new((generation, nonce): FileId, place: Place) -> Self {
        Self { generation, nonce, place }
    }

    /// The file, and a handle to it.
    pub fn open(self) -> (FileId, Arc<Piece>) {
        ((self.generation, self.nonce), Piece::at(self.place))
    }
}

impl Index {
    /// The whole bundle `id`, which starts with the bytes of its `pieces`.
    pub fn encode(&self, id: BundleId, pieces: &[Bytes]) -> Bytes {
        let stored_piece = |(file, piece): &(FileId, Arc<Piece>)| {
            let at = piece.lock();
            StoredPiece::new(
                *file,
                at.next_place.or(at.place).expect("it was staged before its commit"),
            )
        };
        let stored_entry =
            |(slot, partition, entry): &(u32, PartitionId, Arc<Entry>)| StoredEntry {
                slot: *slot,
                partition: partition.to_string(),
                manifest: entry.manifest.to_vec(),
                has_objects: entry.has_objects,
                pieces: entry.pieces.iter().map(stored_piece).collect(),
            };
        let mut bytes = pieces.concat();
        let stored = StoredIndex {
            format: Format::V4.number(),
            id,
            base: self.base,
            slot_count: self.slot_count,
            slots: self.terms.keys().copied().collect(),
            terms: self.terms.values().copied().collect(),
            entries: self.entries.iter().map(stored_entry).collect(),
            pieces_checksum: xxh3_64(&bytes),
        };
        let (start, length) = (bytes.len(), stored.encoded_len());
        bytes.reserve_exact(length + TRAILER_BYTES);
        stored.encode_raw(&mut bytes);
        bytes.extend(u32::try_from(length).expect("an index is under 4 GB").to_le_bytes());
        bytes.extend(xxh3_64(&bytes[start..]).to_le_bytes());
        bytes.into()
    }

    /// How much of its end [`Index::parse`] needs of a bundle that ends so.
    pub(crate) fn needed_bytes(end: &[u8]) -> Result<u64, &'static str> {
        let trailer = end.last_chunk::<TRAILER_BYTES>().ok_or(CUT_SHORT)?;
        let length = u32::from_le_bytes(*trailer.first_chunk().expect("it has twelve"));
        Ok(u64::from(length) + TRAILER_BYTES as u64)
    }

    /// Takes the bundle `id`, or enough of its end.
    pub fn parse(id: BundleId, end: &[u8]) -> Result<Self, &'static str> {
        Self::of_stored(decode(id, end)?.0)
    }

    /// Checks all of a bundle, its pieces too.
    pub(crate) fn check(id: BundleId, whole: &[u8]) -> Result<(), &'static str> {
        let (stored, pieces) = decode(id, whole)?;
        (stored.pieces_checksum == xxh3_64(pieces))
            .then_some(())
            .ok_or("a piece's checksum does not match")
    }

    fn of_stored(stored: StoredIndex) -> Result<Self, &'static str> {
        let StoredIndex { id, base, slot_count, slots, terms, entries, .. } = stored;
        if base > id.number
            || slot_count as usize > MAX_SLOTS
            || slots.len() != terms.len()
            || slots.iter().any(|&it| it >= slot_count)
        {
            return Err(MALFORMED);
        }
        let terms = BTreeMap::from_iter(slots.into_iter().zip(terms));
        let entry = |StoredEntry { slot, partition, manifest, has_objects, pieces }| {
            let pieces = Vec::from_iter(pieces.into_iter().map(StoredPiece::open));
            let is_sound = terms.contains_key(&slot) && pieces.is_sorted_by_key(|(file, _)| *file);
            let entry = Entry { manifest: manifest.into(), has_objects, pieces };
            is_sound.then_some((slot, partition.parse().ok()?, Arc::new(entry)))
        };
        let entries = entries.into_iter().map(entry).collect::<Option<_>>().ok_or(MALFORMED)?;
        Ok(Self { base, slot_count, terms, entries })
    }
}

/// The index, and what comes before it.
fn decode(id: BundleId, end: &[u8]) -> Result<(StoredIndex, &[u8]), &'static str> {
    let start = (end.len() as u64).checked_sub(Index::needed_bytes(end)?).ok_or(CUT_SHORT)?;
    let (pieces, rest) = end.split_at(start as usize);
    let (checked, checksum) = rest.split_last_chunk().expect("it has a trailer");
    if xxh3_64(checked) != u64::from_le_bytes(*checksum) {
        return Err("its checksum does not match");
    }
    let stored = StoredIndex::decode(&rest[..rest.len() - TRAILER_BYTES]).map_err(|_| MALFORMED)?;
    if stored.format > Format::NEWEST.number() {
        return Err("its format is unknown to this version of Tidemark");
    }
    if stored.id == id { Ok((stored, pieces)) } else { Err("it has another bundle's name") }
}
