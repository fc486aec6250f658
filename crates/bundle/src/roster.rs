//! What the placement says of bundles: who has each slot, and who had it before.

use tidemark_protocol::TaskId;
use xxhash_rust::xxh3::xxh3_64;

use crate::names::Author;

/// Every member keeps all slots in memory, and the planner several times over.
pub const MAX_SLOTS: usize = 1 << 15;

/// The slot of a task, unless there are none. A job's tasks take consecutive ones.
pub fn slot_of(task: &TaskId, slot_count: usize) -> Option<u32> {
    let first = xxh3_64(task.job.as_str().as_bytes()) >> 1;
    Some((first + u64::from(task.index)).checked_rem(slot_count as u64)? as u32)
}

/// One version of the placement.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Roster {
    /// By their numbers.
    pub slots: Vec<Assignment>,
    /// Each member at most once.
    pub sources: Vec<Source>,
    /// The bucket has had an earlier format, so a slot that no bundle has may have partitions all the same.
    pub is_migrated: bool,
}

/// A slot's primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Assignment {
    /// The member.
    pub primary: Author,
    /// The placement's version when it got the slot.
    pub term: u64,
    /// It is to commit no more in this term.
    pub is_releasing: bool,
}

/// An earlier primary of some slots, whose bundles their present ones may need.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Source {
    /// The member.
    #[prost(message, required, tag = 1)]
    pub author: Author,
    /// It has confirmed the bundle of this number, so its head is no lower.
    #[prost(uint64, tag = 2)]
    pub floor: u64,
    /// A bit for each slot.
    #[prost(bytes = "vec", tag = 3)]
    slots: Vec<u8>,
}

impl Source {
    /// Of no slot so far.
    pub fn new(author: Author) -> Self {
        Self { author, ..Self::default() }
    }

    /// The same, with a floor.
    pub fn with_floor(author: Author, floor: u64) -> Self {
        Self { floor, ..Self::new(author) }
    }

    /// Whether it is a source of that slot.
    pub fn has(&self, slot: u32) -> bool {
        self.slots.get(slot as usize / 8).is_some_and(|byte| byte >> (slot % 8) & 1 == 1)
    }

    /// Makes it one.
    pub fn add(&mut self, slot: u32) {
        self.slots.resize(self.slots.len().max(slot as usize / 8 + 1), 0);
        self.slots[slot as usize / 8] |= 1 << (slot % 8);
    }

    /// Forgets that it was one.
    pub fn remove(&mut self, slot: u32) {
        if let Some(byte) = self.slots.get_mut(slot as usize / 8) {
            *byte &= !(1 << (slot % 8));
        }
    }

    /// Whether it is a source of no slot.
    pub fn is_empty(&self) -> bool {
        self.slots.iter().all(|&byte| byte == 0)
    }
}

impl Roster {
    pub(crate) fn sources_of(&self, slot: u32) -> impl Iterator<Item = &Source> {
        self.sources.iter().filter(move |source| source.has(slot))
    }

    /// The slots of `member`, with their numbers.
    pub(crate) fn slots_of(&self, member: Author) -> impl Iterator<Item = (u32, &Assignment)> {
        (0..).zip(&self.slots).filter(move |(_, it)| it.primary == member)
    }

    /// Everyone who may have the slot's last commit, each with the lowest number that its head can have.
    pub(crate) fn holders_of(&self, slot: u32) -> Vec<(Author, u64)> {
        let sources = self.sources_of(slot).map(|source| (source.author, source.floor));
        sources.chain(self.slots.get(slot as usize).map(|it| (it.primary, 0))).collect()
    }
}
