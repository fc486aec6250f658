//! One member's slots in memory: what it may commit, what its next bundle has, and what it tells the planner. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use tidemark_env::Instant;
use tidemark_protocol::{Name, PartitionId, TaskId};
use xxhash_rust::xxh3::xxh3_64;

use crate::constants::{
    BASE_AGE, CHAIN_GROWTH, IDLE_BASE_AGE, LONGEST_STAGING, STAGED_BYTES, STAGED_BYTES_OF_A_JOB,
};
use crate::entry::{Entries, Entry};
use crate::error::Error;
use crate::index::Index;
use crate::memory::Charge;
use crate::names::{Author, BundleId};
use crate::piece::{Piece, Place};
use crate::retention::{Retention, Written};
use crate::roster::{Roster, slot_of};

pub(crate) struct Ledger {
    author: Author,
    pub roster: Arc<Roster>,
    slots: BTreeMap<u32, Held>,
    /// The slots whose sources cannot be read, and why.
    pub refused: BTreeMap<u32, Error>,
    /// What the next bundle has, unless it is a base.
    changed: BTreeSet<(u32, PartitionId)>,
    /// Somebody waits for the next bundle.
    is_awaited: bool,
    /// The next is to be a base, so that one since the last can go.
    pub wants_base: bool,
    staged: Staged,
    /// The number of the last bundle that has begun, and of the last that is confirmed.
    begun: u64,
    pub confirmed: u64,
    /// The confirmed one, and when it began.
    pub base: (u64, Instant),
    last_began: Instant,
    /// The size of the manifests in that base, and of those since.
    chain_bytes: (u64, u64),
    last_claim: u64,
    pub retention: Retention,
    /// It has found its seal, or has lost its lease.
    pub is_stopped: bool,
}

/// A slot that the member has loaded.
struct Held {
    term: u64,
    /// It takes no more commits in this term.
    is_closed: bool,
    /// The first bundle that has this term, and the last that changes the slot.
    claimed_in: u64,
    changed_in: u64,
    /// It may have a piece in another member's bundle.
    borrows: bool,
    records: BTreeMap<PartitionId, Record>,
}

#[derive(Default)]
struct Record {
    /// `None` for a new partition.
    latest: Option<Arc<Entry>>,
    /// `DeleteAfterConfirming`: it keeps its pieces alive until the bundle with `latest` is confirmed.
    confirmed: Option<Arc<Entry>>,
    changed_in: u64,
    /// Only this one may commit. 0 for none.
    claim: u64,
}

/// The pieces of the next bundle.
#[derive(Default)]
struct Staged {
    pieces: Vec<Weak<Piece>>,
    charges: Vec<Charge>,
    since: Option<Instant>,
    bytes: u64,
    bytes_of_jobs: BTreeMap<Name, u64>,
}

/// A claim of a partition.
pub(crate) struct Ticket {
    pub slot: u32,
    pub partition: PartitionId,
    serial: u64,
}

/// A bundle on its way.
pub(crate) struct Upload {
    pub id: BundleId,
    pub index: Index,
    pub pieces: Vec<Arc<Piece>>,
    pub piece_bytes: Vec<Bytes>,
    _charges: Vec<Charge>,
    began: Instant,
}

/// A piece that is to be copied into the next bundle.
pub(crate) struct Move {
    slot: u32,
    partition: PartitionId,
    pub piece: Arc<Piece>,
    pub from: Place,
}

/// What a member's lease says of its bundles.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The number of its last confirmed one.
    pub confirmed: u64,
    /// The slots that it is to release, and that have a commit which is not confirmed yet. In order.
    pub unreleased: Vec<u32>,
    /// Those of its slots that have sources, and need no bundle of theirs. In order.
    pub at_home: Vec<u32>,
    /// The slots that it is to release, and that have never had a partition. In order.
    pub empty: Vec<u32>,
}

impl Upload {
    /// What is to be remembered of it, given all its `bytes`.
    pub fn written(&self, bytes: &[u8]) -> Written {
        let has_piece_here =
            |it: &Entry| it.pieces.iter().any(|it| it.1.lock().next_place.is_some());
        Written {
            size_bytes: bytes.len() as u64,
            checksum: xxh3_64(bytes),
            piece_bytes: self.piece_bytes.iter().map(|it| it.len() as u64).sum(),
            is_base: self.index.base == self.id.number,
            has_bare_manifest: !self.index.entries.iter().all(|(_, _, it)| has_piece_here(it)),
        }
    }
}

impl Ledger {
    /// Its bundle 0 is stored.
    pub fn new(author: Author, now: Instant) -> Self {
        Self {
            author,
            roster: Arc::default(),
            slots: BTreeMap::new(),
            refused: BTreeMap::new(),
            changed: BTreeSet::new(),
            is_awaited: false,
            wants_base: false,
            staged: Staged::default(),
            begun: 0,
            confirmed: 0,
            base: (0, now),
            last_began: now,
            chain_bytes: (0, 0),
            last_claim: 0,
            retention: Retention::new(author),
            is_stopped: false,
        }
    }

    /// Closes the slots that it is to give up, and drops those of which nobody needs its bundles.
    pub fn follow(&mut self, roster: Arc<Roster>) {
        let lent = roster.sources.iter().find(|source| source.author == self.author);
        let dropped = self.slots.extract_if(.., |&slot, held| {
            let own = roster.slots.get(slot as usize).filter(|it| it.primary == self.author);
            held.is_closed |= own.is_none_or(|it| it.term != held.term || it.is_releasing);
            // `Lend`.
            own.is_none() && !lent.is_some_and(|source| source.has(slot))
        });
        let dropped = BTreeMap::from_iter(dropped);
        if dropped.values().any(|held| !held.records.is_empty()) {
            self.retention.note_stale_manifests(self.base.0);
        }
        self.retention.unpin(&dropped.into_keys().collect());
        self.refused.clear();
        self.roster = roster;
    }

    /// The slots that it has been given and has yet to load, with their terms.
    pub fn unloaded(&self) -> Vec<(u32, u64)> {
        let given = self.roster.slots_of(self.author).filter(|(_, it)| !it.is_releasing);
        let given = given.map(|(slot, it)| (slot, it.term));
        given.filter(|&(slot, term)| self.term_of(slot) != Some(term)).collect()
    }

    /// The last in which it has loaded the slot.
    pub fn term_of(&self, slot: u32) -> Option<u64> {
        self.slots.get(&slot).map(|held| held.term)
    }

    /// Whether the placement still gives it the slot for that term.
    pub fn is_given(&self, slot: u32, term: u64) -> bool {
        let given = self.roster.slots.get(slot as usize).filter(|it| !it.is_releasing);
        given.is_some_and(|it| (it.primary, it.term) == (self.author, term))
    }

    /// Starts the slot's `term` from these `entries`, or else from what it has itself. Its next bundle has all of them.
    pub fn load(&mut self, slot: u32, term: u64, entries: Option<&Entries>) {
        if !self.is_given(slot, term) {
            return;
        }
        let own = self.slots.remove(&slot).map(|held| held.records).unwrap_or_default();
        if entries.is_some() && !own.is_empty() {
            self.retention.unpin(&[slot].into());
        }
        let mut record = |(partition, entry): (&PartitionId, &Arc<Entry>)| {
            let entry = Arc::new(entry.detached());
            for (_, piece) in &entry.pieces {
                piece.lock().slot = slot;
                self.retention.pin(piece);
            }
            let (latest, confirmed) = (Some(entry.clone()), Some(entry));
            (partition.clone(), Record { latest, confirmed, ..Record::default() })
        };
        let mut records = entries.map_or(own, |entries| entries.iter().map(&mut record).collect());
        records.retain(|_, record| record.latest.is_some());
        let next = self.begun + 1;
        for (partition, record) in &mut records {
            (record.changed_in, record.claim) = (next, 0);
            self.changed.insert((slot, partition.clone()));
        }
        let held = Held {
            term,
            is_closed: false,
            claimed_in: next,
            changed_in: next,
            borrows: true,
            records,
        };
        self.slots.insert(slot, held);
        self.refused.remove(&slot);
        self.is_awaited = true;
    }

    /// The slot of a partition, if it is this member's to commit. `Ok(None)` until it has claimed that.
    pub fn open_slot(&self, partition: &PartitionId) -> Result<Option<u32>, Error> {
        let slot = slot_of(&partition.task, self.roster.slots.len()).ok_or(Error::Superseded)?;
        Ok(self.has_claimed(slot)?.then_some(slot))
    }

    /// `Superseded` unless the slot is this member's to commit.
    pub fn has_claimed(&self, slot: u32) -> Result<bool, Error> {
        let given = self.roster.slots.get(slot as usize).filter(|_| !self.is_stopped);
        let given = given.filter(|it| it.primary == self.author && !it.is_releasing);
        let term = given.ok_or(Error::Superseded)?.term;
        self.refused.get(&slot).map_or(Ok(()), |error| Err(error.clone()))?;
        // `ClaimFirst`.
        Ok(self
            .slots
            .get(&slot)
            .is_some_and(|it| it.term == term && it.claimed_in <= self.confirmed))
    }

    /// Its last confirmed entry, in whichever term this member has had it. `None` unless it has claimed the slot.
    pub fn entry(&self, partition: &PartitionId) -> Option<Option<Arc<Entry>>> {
        let held = self.slots.get(&slot_of(&partition.task, self.roster.slots.len())?)?;
        let entry = held.records.get(partition).and_then(|record| record.confirmed.clone());
        (held.claimed_in <= self.confirmed).then_some(entry)
    }

    /// The last term in which it has loaded the slot, and the partition's newest entry, confirmed or not.
    pub fn latest(&self, slot: u32, partition: &PartitionId) -> Option<(u64, Option<Arc<Entry>>)> {
        let held = self.slots.get(&slot)?;
        Some((held.term, held.records.get(partition).and_then(|record| record.latest.clone())))
    }

    /// The partitions of a slot that have a confirmed entry.
    pub fn partitions(&self, slot: u32) -> impl Iterator<Item = &PartitionId> {
        let records = self.slots.get(&slot).into_iter().flat_map(|held| &held.records);
        records.filter(|(_, record)| record.confirmed.is_some()).map(|(partition, _)| partition)
    }

    /// Ends the earlier claim of a partition in an open `slot`. Also gives its last commit, and the bundle with that.
    pub fn claim(
        &mut self,
        slot: u32,
        partition: PartitionId,
    ) -> (Ticket, Option<Arc<Entry>>, u64) {
        let held = self.slots.get_mut(&slot).expect("it is open");
        let record = held.records.entry(partition.clone()).or_default();
        self.last_claim += 1;
        record.claim = self.last_claim;
        (
            Ticket { slot, partition, serial: self.last_claim },
            record.latest.clone(),
            record.changed_in,
        )
    }

    /// A partition that has only been claimed takes no memory afterwards.
    pub fn end_claim(&mut self, Ticket { slot, partition, serial }: &Ticket) {
        if let Some(held) = self.slots.get_mut(slot)
            && held
                .records
                .get(partition)
                .is_some_and(|it| it.claim == *serial && it.latest.is_none())
        {
            held.records.remove(partition);
        }
    }

    /// Replaces a partition's entry with what `change` makes of it. Gives the bundle that will have that.
    pub fn commit(
        &mut self,
        ticket: &Ticket,
        change: impl FnOnce(Option<&Entry>) -> Entry,
    ) -> Result<u64, Error> {
        let record = self.open_record(ticket.slot, &ticket.partition);
        let record = record.filter(|it| it.claim == ticket.serial).ok_or(Error::Superseded)?;
        record.latest = Some(change(record.latest.as_deref()).into());
        Ok(self.note_change(ticket.slot, &ticket.partition))
    }

    /// Notes that a partition is about to have an object of its own. Gives the bundle that will say so.
    pub fn allow_objects(&mut self, partition: &PartitionId) -> Result<u64, Error> {
        if self.entry(partition).flatten().is_some_and(|entry| entry.has_objects) {
            return Ok(0);
        }
        let slot = self.open_slot(partition)?.ok_or(Error::Superseded)?;
        let record = self.open_record(slot, partition).ok_or(Error::Superseded)?;
        let latest = record.latest.as_mut().ok_or(Error::Superseded)?;
        if latest.has_objects {
            return Ok(record.changed_in);
        }
        Arc::make_mut(latest).has_objects = true;
        Ok(self.note_change(slot, partition))
    }

    /// Puts a file into the next bundle, unless that has enough of them, or of its job's.
    pub fn stage(
        &mut self,
        task: &TaskId,
        bytes: &[u8],
        charge: Charge,
        now: Instant,
    ) -> Option<Arc<Piece>> {
        let (staged, size_bytes) = (&mut self.staged, bytes.len() as u64);
        let of_job = staged.bytes_of_jobs.entry(task.job.clone()).or_default();
        let fits = staged.bytes + size_bytes <= STAGED_BYTES
            && *of_job + size_bytes <= STAGED_BYTES_OF_A_JOB;
        if !fits || self.is_stopped {
            return None;
        }
        // A copy, since the caller's buffer may be far larger.
        let piece = Piece::in_memory(Bytes::copy_from_slice(bytes));
        piece.lock().slot = slot_of(task, self.roster.slots.len())?;
        *of_job += size_bytes;
        staged.bytes += size_bytes;
        staged.since.get_or_insert(now);
        staged.charges.push(charge);
        staged.pieces.push(Arc::downgrade(&piece));
        Some(piece)
    }

    /// Some of the pieces that are in other members' bundles, or in its own `wasteful` ones. Those of a closed slot
    /// stay where its successor looks for them.
    pub fn moves(
        &self,
        wasteful: &BTreeSet<u64>,
        most_bytes: u64,
        is_excused: impl Fn(&Place) -> bool,
    ) -> Vec<Move> {
        let is_due = |place: &Place| {
            (place.bundle.author != self.author || wasteful.contains(&place.bundle.number))
                && !is_excused(place)
        };
        let mut moves = Vec::new();
        let open = self.slots.iter().filter(|(_, held)| !held.is_closed);
        for (&slot, held) in open.filter(|(_, held)| held.borrows || !wasteful.is_empty()) {
            for (partition, record) in &held.records {
                for (_, piece) in record.latest.iter().flat_map(|entry| &entry.pieces) {
                    let at = piece.lock();
                    if let Some(from) = at.place.filter(|it| at.bytes.is_none() && is_due(it)) {
                        moves.push(Move {
                            slot,
                            partition: partition.clone(),
                            piece: piece.clone(),
                            from,
                        });
                    }
                }
            }
        }
        moves.sort_by_key(|it| (it.from.bundle, it.from.offset));
        let mut bytes = 0;
        let fits = |it: &Move| {
            bytes += u64::from(it.from.size_bytes);
            bytes - u64::from(it.from.size_bytes) < most_bytes
        };
        moves.into_iter().take_while(fits).collect()
    }

    /// Puts the `bytes` of a piece into the next bundle, with the entry that names it. Gives that bundle.
    pub fn stage_move(
        &mut self,
        Move { slot, partition, piece, .. }: Move,
        bytes: Bytes,
    ) -> Option<u64> {
        let latest = self.open_record(slot, &partition)?.latest.as_ref()?;
        latest.pieces.iter().find(|(_, named)| Arc::ptr_eq(named, &piece))?;
        piece.lock().bytes = Some(bytes);
        self.staged.pieces.push(Arc::downgrade(&piece));
        Some(self.note_change(slot, &partition))
    }

    /// When the next bundle should begin, if there is a reason for one.
    pub fn due(&self, now: Instant) -> Option<Instant> {
        let base = self.has_chain().then(|| self.base_due());
        let pieces = self.staged.since.map(|since| since + LONGEST_STAGING);
        [(self.is_awaited || self.wants_base).then_some(now), pieces, base]
            .into_iter()
            .flatten()
            .min()
    }

    /// Whether a bundle since the base has a manifest. One that only claims unused slots is not worth another.
    fn has_chain(&self) -> bool {
        self.base.0 < self.confirmed && self.chain_bytes.1 > 0
    }

    fn base_due(&self) -> Instant {
        let idle = self.has_chain().then(|| self.last_began + IDLE_BASE_AGE);
        idle.into_iter().fold(self.base.1 + BASE_AGE, Ord::min)
    }

    /// The last one is confirmed.
    pub fn begin(&mut self, now: Instant) -> Upload {
        (self.begun, self.is_awaited) = (self.begun + 1, false);
        let id = BundleId { author: self.author, number: self.begun };
        let changed =
            std::mem::take(&mut self.changed).into_iter().filter_map(|(slot, partition)| {
                let entry = self.slots.get(&slot)?.records.get(&partition)?.latest.clone()?;
                Some((slot, partition, entry))
            });
        let mut entries = Vec::from_iter(changed);
        let (base_bytes, since_bytes) = self.chain_bytes;
        self.chain_bytes.1 = since_bytes + manifest_bytes(&entries);
        let is_base = self.chain_bytes.1 >= CHAIN_GROWTH * base_bytes || now >= self.base_due();
        let is_base = is_base | std::mem::take(&mut self.wants_base);
        self.last_began = now;
        if is_base {
            entries = self.all_entries();
            self.chain_bytes = (manifest_bytes(&entries), 0);
        }
        let index = Index {
            base: if is_base { id.number } else { self.base.0 },
            slot_count: self.roster.slots.len() as u32,
            terms: self.slots.iter().map(|(&slot, held)| (slot, held.term)).collect(),
            entries,
        };
        let Staged { pieces: staged, charges, .. } = std::mem::take(&mut self.staged);
        let (pieces, mut offset) = (Vec::from_iter(staged.iter().filter_map(Weak::upgrade)), 0);
        let lay_out = |piece: &Arc<Piece>| {
            let mut at = piece.lock();
            let bytes = at.bytes.clone().expect("it is staged");
            at.next_place = Some(Place::new(id, offset, &bytes));
            offset += bytes.len();
            bytes
        };
        let piece_bytes = pieces.iter().map(lay_out).collect();
        Upload { id, index, piece_bytes, pieces, _charges: charges, began: now }
    }

    /// `WholeBase`: those of the slots that it has released too.
    fn all_entries(&self) -> Vec<(u32, PartitionId, Arc<Entry>)> {
        let slots = self.slots.iter();
        let records = slots.flat_map(|(&slot, held)| held.records.iter().map(move |it| (slot, it)));
        records
            .filter_map(|(slot, (id, it))| Some((slot, id.clone(), it.latest.clone()?)))
            .collect()
    }

    /// Both copies of `upload` are stored, as `written`, and then there was no seal.
    pub fn confirm(&mut self, upload: Upload, written: Written) {
        let Upload { id: BundleId { number, .. }, index, pieces, began, .. } = upload;
        self.retention.add(number, written, began);
        for piece in &pieces {
            let mut at = piece.lock();
            (at.place, at.bytes) = (at.next_place.take(), None);
            drop(at);
            self.retention.pin(piece);
        }
        for (slot, partition, entry) in index.entries {
            let held = self.slots.get_mut(&slot).filter(|it| it.claimed_in <= number);
            if let Some(record) = held.and_then(|held| held.records.get_mut(&partition)) {
                record.confirmed = Some(entry);
            }
        }
        for held in self.slots.values_mut().filter(|it| it.borrows && it.claimed_in <= number) {
            let entries = held.records.values().flat_map(|record| &record.confirmed);
            let mut places =
                entries.flat_map(|it| &it.pieces).filter_map(|(_, piece)| piece.place());
            held.borrows = places.any(|place| place.bundle.author != self.author);
        }
        self.confirmed = number;
        if written.is_base {
            self.base = (number, began);
        }
    }

    pub fn report(&self) -> Report {
        let mut report = Report { confirmed: self.confirmed, ..Report::default() };
        for (slot, given) in self.roster.slots_of(self.author) {
            let Some(held) = self.slots.get(&slot) else { continue };
            // `Release`.
            if given.is_releasing && held.changed_in > self.confirmed {
                report.unreleased.push(slot);
            }
            // `Rehome`.
            let is_at_home = held.term == given.term && !held.borrows;
            if is_at_home && self.roster.sources_of(slot).next().is_some() {
                report.at_home.push(slot);
            }
            let is_final = given.is_releasing && held.term == given.term;
            if is_final && held.records.values().all(|record| record.latest.is_none()) {
                report.empty.push(slot);
            }
        }
        report
    }

    fn open_record(&mut self, slot: u32, partition: &PartitionId) -> Option<&mut Record> {
        let held = self.slots.get_mut(&slot).filter(|held| !held.is_closed && !self.is_stopped)?;
        held.records.get_mut(partition)
    }

    fn note_change(&mut self, slot: u32, partition: &PartitionId) -> u64 {
        let (next, held) = (self.begun + 1, self.slots.get_mut(&slot).expect("it is open"));
        held.records.get_mut(partition).expect("it has changed").changed_in = next;
        (held.changed_in, self.is_awaited) = (next, true);
        self.changed.insert((slot, partition.clone()));
        next
    }
}

fn manifest_bytes(entries: &[(u32, PartitionId, Arc<Entry>)]) -> u64 {
    entries.iter().map(|(_, _, entry)| entry.manifest.len() as u64).sum()
}
