//! One partition's offsets, and where its records lie.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidemark_protocol::{LogEpoch, Name, Offset};

use crate::constants::{MAX_READ_BYTES, MAX_READ_PIECES};
use crate::message::{Batch, Outcome, Piece, WalPosition};

#[derive(Debug, Serialize, Deserialize)]
pub struct Partition {
    pub store: Name,
    /// Everything below is trimmed.
    pub start: Offset,
    /// Where the open transaction starts, or else the end.
    pub decided: Offset,
    pub end: Offset,
    /// Covers `[start, end)`. Recovery builds it anew from the files that are left.
    #[serde(skip)]
    index: VecDeque<(Offset, Entry)>,
}

/// Records commit or abort with the next marker.
#[derive(Clone, Copy, Debug)]
enum Entry {
    Records(Batch, WalPosition),
    Marker { epoch: LogEpoch, outcome: Outcome, file: u64 },
}

impl Entry {
    fn end(&self, offset: Offset) -> Offset {
        match self {
            Self::Records(batch, _) => Offset(offset.0 + u64::from(batch.count)),
            Self::Marker { .. } => offset.next(),
        }
    }

    fn file(&self) -> u64 {
        match *self {
            Self::Records(_, WalPosition { file, .. }) | Self::Marker { file, .. } => file,
        }
    }
}

/// Reference counts: how many entries of all partitions are in each file. A file with none can be
/// deleted.
#[derive(Debug, Default)]
pub struct FileRefCounts(BTreeMap<u64, u64>);

impl FileRefCounts {
    pub fn contains(&self, file: u64) -> bool {
        self.0.contains_key(&file)
    }

    fn remove(&mut self, file: u64) {
        let count = self.0.get_mut(&file).expect("every entry pins its file");
        *count -= 1;
        if *count == 0 {
            self.0.remove(&file);
        }
    }
}

impl Partition {
    pub fn new(store: Name) -> Self {
        let zero = Offset::ZERO;
        Self { store, start: zero, decided: zero, end: zero, index: VecDeque::new() }
    }

    /// Whether the open transaction has written here.
    pub fn is_open(&self) -> bool {
        self.decided < self.end
    }

    pub fn append(&mut self, batch: Batch, place: WalPosition, ref_counts: &mut FileRefCounts) {
        self.push(Entry::Records(batch, place), ref_counts);
    }

    /// Ends the open transaction. It leaves a marker only if it wrote here.
    pub fn decide(
        &mut self,
        epoch: LogEpoch,
        outcome: Outcome,
        file: u64,
        ref_counts: &mut FileRefCounts,
    ) {
        if self.is_open() {
            self.push(Entry::Marker { epoch, outcome, file }, ref_counts);
            self.decided = self.end;
        }
    }

    fn push(&mut self, entry: Entry, ref_counts: &mut FileRefCounts) {
        *ref_counts.0.entry(entry.file()).or_default() += 1;
        self.index.push_back((self.end, entry));
        self.end = entry.end(self.end);
    }

    pub fn trim(&mut self, below: Offset, ref_counts: &mut FileRefCounts) {
        self.start = self.start.max(below);
        let start = self.start;
        while let Some((_, entry)) = self.index.pop_front_if(|(at, entry)| entry.end(*at) <= start)
        {
            ref_counts.remove(entry.file());
        }
        if self.index.capacity() > 4 * self.index.len() {
            self.index.shrink_to(2 * self.index.len());
        }
    }

    /// Unpins everything, for a partition that is gone.
    pub fn release(self, ref_counts: &mut FileRefCounts) {
        self.index.iter().for_each(|(_, entry)| ref_counts.remove(entry.file()));
    }

    /// The decided entries that touch `[from, until)`, as many as fit, and at least one.
    pub fn read(&self, from: Offset, until: Offset, max_bytes: usize) -> Vec<(Offset, Piece)> {
        let (until, max_bytes) = (until.min(self.decided), max_bytes.min(MAX_READ_BYTES));
        let (mut pieces, mut bytes, mut fate) = (Vec::new(), 0, None);
        let first = self.index.partition_point(|(offset, entry)| entry.end(*offset) <= from);
        for (at, &(offset, entry)) in (first..).zip(self.index.range(first..)) {
            if offset.max(from) >= until || pieces.len() == MAX_READ_PIECES {
                break;
            }
            let piece = match entry {
                Entry::Marker { epoch, outcome, .. } => {
                    fate = None;
                    Piece::Marker(epoch, outcome)
                }
                Entry::Records(batch, place) => match fate.get_or_insert_with(|| self.fate(at)) {
                    Outcome::Abort => Piece::Aborted { count: batch.count },
                    Outcome::Commit { .. } => Piece::Committed(batch, place),
                },
            };
            if let Piece::Committed(batch, _) = piece {
                if bytes > 0 && bytes + batch.len_bytes as usize > max_bytes {
                    break;
                }
                bytes += batch.len_bytes as usize;
            }
            pieces.push((offset, piece));
        }
        pieces
    }

    fn fate(&self, at: usize) -> Outcome {
        let outcome = self.index.range(at..).find_map(|(_, entry)| match entry {
            Entry::Marker { outcome, .. } => Some(*outcome),
            Entry::Records(..) => None,
        });
        outcome.expect("a marker follows all decided records")
    }

    /// Takes over what earlier files said of the same partition.
    pub fn inherit(&mut self, earlier: &mut Self, ref_counts: &mut FileRefCounts) {
        self.index = std::mem::take(&mut earlier.index);
        self.trim(self.start, ref_counts);
    }

    /// The first offset that the index does not account for as it should.
    pub fn first_gap(&self) -> Option<Offset> {
        let mut next = self.index.front().map_or(self.start, |(offset, _)| self.start.min(*offset));
        let mut decided = self.start;
        for (offset, entry) in &self.index {
            if *offset != next {
                return Some(next);
            }
            next = entry.end(next);
            if let Entry::Marker { .. } = entry {
                decided = next;
            }
        }
        (next != self.end || decided != self.decided).then_some(next)
    }
}
