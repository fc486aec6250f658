//! One tree's answers, in the order of their last use. No I/O.

use foldhash::fast::FixedState;
use hashlink::LinkedHashMap;
use tidemark_protocol::{Direction, Settings, Timestamp};

use super::{Answer, Question};
use crate::format::{Edition, Entry, key};

/// What the table and the allocator add to an answer.
const SLOT_BYTES: u64 = size_of::<Slot>() as u64 + 80;
/// An answer is proven once it has been read or rewritten this often.
const PROVING_USES: u8 = 2;
/// Far more rows are written than are read again. So an answer that was read goes through probation
/// this many more times than one that was only written.
const REPRIEVES: u8 = 7;

/// What is used only once stays on probation, where it displaces nothing that is proven.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shelf {
    Probation,
    Proven,
}

/// How an answer came to be known. The number is how many uses that counts for.
#[derive(Clone, Copy)]
pub enum Origin {
    Write = 0,
    Read = 1,
    HotSet = 2,
}

struct Slot {
    answer: Answer,
    /// It has been right from this edition on.
    since: Edition,
    used_at: u32,
    uses: u8,
    reprieves: u8,
}

impl Slot {
    fn size_bytes(&self) -> u64 {
        SLOT_BYTES + self.answer.size_bytes()
    }
}

#[derive(Default)]
pub struct Table {
    /// In the order of [`Shelf`], each with the longest unused first.
    shelves: [LinkedHashMap<Question, Slot, FixedState>; 2],
    pub shelf_bytes: [u64; 2],
    /// Every change up to this edition has been applied.
    pub through: Edition,
    /// The edition that it is at, or is being taken to. Only answers as of this one may enter.
    pub target: Edition,
    /// When it is, for the order of use among all tables.
    pub now: u32,
    /// How much has been proven since this was last reset.
    pub newly_proven_bytes: u64,
    /// How much was proven when the hot set was last saved or loaded.
    pub saved_bytes: u64,
    /// The kinds of answer that it has ever had. No other needs to be looked for.
    has_rows: bool,
    has_pages: [bool; 2],
}

impl Table {
    pub fn at(edition: Edition) -> Self {
        Self { through: edition, target: edition, ..Self::default() }
    }

    pub fn size_bytes(&self) -> u64 {
        self.shelf_bytes.iter().sum()
    }

    /// An answer that is right for `edition`. This counts as a use.
    pub fn find(&mut self, question: Question, edition: Edition) -> Option<&Answer> {
        let through = self.through;
        let slot = self.touch(question)?;
        (slot.since..=through).contains(&edition).then_some(&slot.answer)
    }

    /// Keeps an answer as of [`Table::target`].
    pub fn insert(&mut self, question: Question, answer: Answer, origin: Origin) {
        match answer.direction() {
            Some(direction) => self.has_pages[direction as usize] = true,
            None => self.has_rows = true,
        }
        let uses = self.remove(question).map_or(0, |old| old.uses).max(origin as u8);
        self.put(
            question,
            Slot { answer, since: self.target, used_at: self.now, uses, reprieves: REPRIEVES },
        );
    }

    /// Takes in rows and tombstones in key order. Keys that it lacks are added if `adds_rows`.
    pub fn apply(&mut self, changes: &[Entry<'_>], settings: Settings, adds_rows: bool) {
        for &change in if self.has_rows || adds_rows { changes } else { &[] } {
            let question = Question::row(key::hash(change.key));
            match self.touch(question).map(|slot| slot.answer.is_of(change.key)) {
                Some(true) => self.replace(question, Answer::of_row(change)),
                None if adds_rows && let Some(answer) = Answer::of_row(change) => {
                    self.has_rows = true;
                    let (since, used_at, uses) = (self.target, self.now, Origin::Write as u8);
                    self.put(question, Slot { answer, since, used_at, uses, reprieves: 0 });
                }
                Some(false) | None => {}
            }
        }
        let prefix = settings.prefix;
        for direction in [Direction::Forward, Direction::Reverse] {
            let changes = if self.has_pages[direction as usize] { changes } else { &[] };
            for changes in changes.chunk_by(|a, b| prefix.of(a.key) == prefix.of(b.key)) {
                let Some(prefix) = prefix.of(changes[0].key) else { continue };
                let question = Question::page(key::hash(prefix), direction);
                if let Some(slot) = self.touch(question) {
                    let updated = slot.answer.updated(changes);
                    self.replace(question, updated);
                }
            }
        }
    }

    /// See [`Answer::doubted`].
    pub fn doubt_rows_from(&mut self, newest_older: Option<Timestamp>) {
        for (shelf, size_bytes) in self.shelves.iter_mut().zip(&mut self.shelf_bytes) {
            shelf.retain_with_order(|_, slot| {
                let answer = slot.answer.doubted(newest_older);
                answer.map(|answer| (slot.answer, slot.since) = (answer, self.target)).is_some()
            });
            *size_bytes = shelf.values().map(Slot::size_bytes).sum();
        }
    }

    /// All that are right for `edition`. This counts as no use.
    pub fn answers(&self, edition: Edition) -> impl Iterator<Item = &Answer> {
        let slots = self.shelves.iter().flat_map(LinkedHashMap::values);
        slots
            .filter(move |slot| (slot.since..=self.through).contains(&edition))
            .map(|it| &it.answer)
    }

    /// The last used first.
    pub fn proven(&self) -> impl Iterator<Item = &Answer> {
        self.shelves[Shelf::Proven as usize].values().rev().map(|slot| &slot.answer)
    }

    /// How long the oldest answer on the shelf has been unused.
    pub fn oldest_age(&self, shelf: Shelf) -> Option<u32> {
        let (_, oldest) = self.shelves[shelf as usize].front()?;
        Some(self.now.wrapping_sub(oldest.used_at))
    }

    /// Evicts the oldest answer on the shelf, or uses up one of its reprieves.
    pub fn evict_oldest(&mut self, shelf: Shelf) {
        let slots = &mut self.shelves[shelf as usize];
        let Some((question, slot)) = slots.pop_front() else { return };
        if shelf == Shelf::Probation && slot.reprieves > 0 {
            slots.insert(
                question,
                Slot { used_at: self.now, reprieves: slot.reprieves - 1, ..slot },
            );
        } else {
            self.shelf_bytes[shelf as usize] -= slot.size_bytes();
        }
        if slots.len() * 4 < slots.capacity() {
            slots.shrink_to_fit();
        }
    }

    fn touch(&mut self, question: Question) -> Option<&mut Slot> {
        let [probation, proven] = &mut self.shelves;
        if let Some(slot) = probation.to_back(&question) {
            (slot.uses, slot.used_at) = (slot.uses + 1, self.now);
            if slot.uses < PROVING_USES {
                return probation.get_mut(&question);
            }
            let slot = probation.remove(&question)?;
            self.shelf_bytes[Shelf::Probation as usize] -= slot.size_bytes();
            self.shelf_bytes[Shelf::Proven as usize] += slot.size_bytes();
            self.newly_proven_bytes += slot.size_bytes();
            proven.insert(question, slot);
        }
        let slot = proven.to_back(&question)?;
        slot.used_at = self.now;
        Some(slot)
    }

    fn replace(&mut self, question: Question, answer: Option<Answer>) {
        if let Some((slot, answer)) = self.remove(question).zip(answer) {
            self.put(question, Slot { answer, since: self.target, ..slot });
        }
    }

    fn put(&mut self, question: Question, slot: Slot) {
        let shelf = if slot.uses < PROVING_USES { Shelf::Probation } else { Shelf::Proven };
        self.shelf_bytes[shelf as usize] += slot.size_bytes();
        self.shelves[shelf as usize].insert(question, slot);
    }

    fn remove(&mut self, question: Question) -> Option<Slot> {
        self.shelves.iter_mut().zip(&mut self.shelf_bytes).find_map(|(shelf, size_bytes)| {
            shelf.remove(&question).inspect(|slot| *size_bytes -= slot.size_bytes())
        })
    }
}
