//! Which answers are worth the cost of caching: a copy, an insert and an eviction.

/// Remembers the keys that were lately turned away from a full cache. Most never come back.
pub(crate) struct Visitors {
    /// A part of each key's hash, in the place that the rest of it names.
    marks: Vec<u16>,
}

impl Visitors {
    pub(crate) fn new() -> Self {
        Self { marks: Vec::new() }
    }

    /// Notes a visit, and says whether the key was among about the last `memory` visitors.
    pub(crate) fn has_returned(&mut self, hash: u64, memory: usize) -> bool {
        if self.marks.len() < memory.max(1) {
            self.marks = vec![0; memory.next_power_of_two()];
        }
        let (place, mark) = (hash as usize % self.marks.len(), (hash >> 32) as u16 | 1);
        std::mem::replace(&mut self.marks[place], mark) == mark
    }
}

/// Decides whether absent keys are worth caching. Random ids are read once, and would crowd out
/// all other [`Visitors`]; so admissions spend credit, and hits earn it.
pub(crate) struct Credit {
    left: u32,
    refused: u32,
}

impl Credit {
    const MOST: u32 = 1024;
    const FOR_A_HIT: u32 = 8;
    /// Without credit, one key in this many is still tried.
    const SAMPLE: u32 = 32;

    pub(crate) fn new() -> Self {
        Self { left: Self::MOST, refused: 0 }
    }

    pub(crate) fn earn(&mut self) {
        self.left = (self.left + Self::FOR_A_HIT).min(Self::MOST);
    }

    pub(crate) fn spend(&mut self) -> bool {
        if self.left > 0 {
            self.left -= 1;
            return true;
        }
        self.refused = (self.refused + 1) % Self::SAMPLE;
        self.refused == 0
    }
}
