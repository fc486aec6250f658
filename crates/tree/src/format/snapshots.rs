//! A partition's snapshots, as its manifest records them.
//!
//! Snapshots share most of their files with each other and with the current runs. So all their files are in
//! one table, and a run is a few stretches of that table. In a stored manifest the table begins with the files
//! of the current runs, and only the others are written. A new snapshot thus adds a few bytes for each run.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use prost::Message;
use tidemark_protocol::{SnapshotId, sum_fields, wire};

use super::manifest::{MALFORMED, RunInfo, check_bounds, count_list};
use super::partition_meta::PartitionMeta;
use super::sst_meta::{SstId, SstMeta};
use super::stored_meta::StoredMeta;
use crate::error::Problem;

/// Decoded, a snapshot without its runs is as large as this many files.
const ENTRIES_PER_SNAPSHOT: usize = 4;

/// A partition as it was at the end of one segment. Its rows never change.
#[derive(Clone)]
pub struct Snapshot {
    /// The id that its owner gave it.
    pub id: SnapshotId,
    /// The primary's wall clock when it was taken. Its lifetime counts from here.
    pub created_ms: u64,
    /// Whether it has been marked complete.
    pub is_complete: bool,
    /// The partition's offset, stream time and settings at that point.
    pub meta: PartitionMeta,
    /// Set if an operator has asked for it.
    pub label: Option<Arc<wire::SnapshotLabel>>,
    /// Oldest first.
    runs: Vec<SnapshotRun>,
}

/// A [`RunInfo`] whose files are in a table.
#[derive(Clone, Message)]
#[prost(skip_debug)]
struct SnapshotRun {
    #[prost(message, repeated, tag = 1)]
    files: Vec<Stretch>,
    #[prost(uint64, tag = 2)]
    replaced_rows: u64,
    #[prost(uint64, tag = 3)]
    flush_id: u64,
    #[prost(uint64, tag = 4)]
    whole_before: u64,
}

/// Neighbouring files of a table.
#[derive(Clone, Copy, Message)]
struct Stretch {
    #[prost(uint32, tag = 1)]
    start: u32,
    #[prost(uint32, tag = 2)]
    len: u32,
}

#[derive(Clone, Default)]
pub struct Snapshots {
    /// Each file that any of them has, once.
    files: Vec<SstMeta>,
    /// In the order in which they were taken.
    list: Vec<Snapshot>,
}

#[derive(Message)]
#[prost(skip_debug)]
pub(super) struct StoredSnapshots {
    /// The table, after the files of the manifest's runs.
    #[prost(message, repeated, tag = 1)]
    files: Vec<SstMeta>,
    #[prost(message, repeated, tag = 2)]
    list: Vec<StoredSnapshot>,
}

#[derive(Message)]
#[prost(skip_debug)]
struct StoredSnapshot {
    #[prost(fixed64, tag = 1)]
    id: u64,
    #[prost(uint64, tag = 2)]
    created_ms: u64,
    #[prost(bool, tag = 3)]
    is_complete: bool,
    #[prost(message, optional, tag = 4)]
    meta: Option<StoredMeta>,
    #[prost(message, repeated, tag = 5)]
    runs: Vec<SnapshotRun>,
    #[prost(message, optional, tag = 6)]
    label: Option<wire::SnapshotLabel>,
}

/// What one manifest write does to the snapshots, in this order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SnapshotChanges {
    /// Records the state that is published as a snapshot of this id.
    pub take: Option<SnapshotId>,
    /// Gives these a label, in place of any that they have. Here and below, an unknown id is passed over.
    pub labels: BTreeMap<SnapshotId, Arc<wire::SnapshotLabel>>,
    /// Marks these as complete.
    pub complete: BTreeSet<SnapshotId>,
    /// Removes these. The files that only they have are deleted.
    pub release: BTreeSet<SnapshotId>,
}

impl SnapshotChanges {
    /// Whether there is nothing to do.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// These and the `later` ones, for one write. Only the later ones can take a snapshot.
    #[must_use]
    pub fn followed_by(mut self, later: &Self) -> Self {
        self.labels.extend(later.labels.clone());
        self.complete.extend(&later.complete);
        self.release.extend(&later.release);
        Self { take: later.take, ..self }
    }
}

impl Snapshot {
    /// When it is to be released, in milliseconds since 1970.
    pub fn expires_ms(&self) -> Option<u64> {
        let label = self.label.as_ref().filter(|label| label.lifetime_ms > 0)?;
        Some(self.created_ms.saturating_add(label.lifetime_ms))
    }

    /// Without its sizes.
    pub fn to_wire(&self) -> wire::Snapshot {
        wire::Snapshot {
            id: self.id.number(),
            offset: self.meta.offset.0,
            epoch: self.meta.epoch.0,
            stream_time_ms: self.meta.stream_time.0,
            created_ms: self.created_ms,
            is_complete: self.is_complete,
            stored_bytes: 0,
            own_bytes: 0,
            label: self.label.as_deref().cloned(),
            topology: self.meta.topology.clone(),
            owned: self.meta.owned,
            without_log: self.meta.without_log,
        }
    }

    /// Where its files are in the table.
    fn positions(&self) -> impl Iterator<Item = usize> {
        self.runs.iter().flat_map(SnapshotRun::positions)
    }
}

impl SnapshotRun {
    fn positions(&self) -> impl Iterator<Item = usize> {
        self.files.iter().flat_map(|stretch| stretch.positions())
    }
}

impl Stretch {
    fn positions(self) -> Range<usize> {
        self.start as usize..self.start as usize + self.len as usize
    }
}

impl Snapshots {
    pub fn list(&self) -> &[Snapshot] {
        &self.list
    }

    pub fn get(&self, id: SnapshotId) -> Option<&Snapshot> {
        self.list.iter().find(|snapshot| snapshot.id == id)
    }

    /// The files of all.
    pub fn ssts(&self) -> &[SstMeta] {
        &self.files
    }

    /// The files of one of them.
    pub fn ssts_of(&self, snapshot: &Snapshot) -> impl Iterator<Item = &SstMeta> {
        snapshot.positions().map(|position| &self.files[position])
    }

    /// The runs of one of them, oldest first.
    pub fn runs_of(&self, snapshot: &Snapshot) -> Vec<RunInfo> {
        let run_info = |run: &SnapshotRun| RunInfo {
            files: run.positions().map(|position| self.files[position].clone()).collect(),
            replaced_rows: run.replaced_rows,
            flush_id: run.flush_id,
            whole_before: run.whole_before,
        };
        snapshot.runs.iter().map(run_info).collect()
    }

    /// For each, the size of the files that no other has, and that are not among `others`.
    pub fn own_bytes(&self, others: &BTreeSet<SstId>) -> Vec<u64> {
        let mut holders =
            Vec::from_iter(self.files.iter().map(|it| u32::from(others.contains(&it.id()))));
        self.list.iter().flat_map(Snapshot::positions).for_each(|position| holders[position] += 1);
        let own_bytes = |snapshot: &Snapshot| {
            let own = snapshot.positions().filter(|&position| holders[position] == 1);
            own.map(|position| self.files[position].size_bytes()).sum()
        };
        self.list.iter().map(own_bytes).collect()
    }

    /// The memory that they take beside their files.
    pub fn memory_bytes(&self) -> u64 {
        let run_bytes = |run: &SnapshotRun| size_of_val(run) + size_of_val(&run.files[..]);
        let bytes = |it: &Snapshot| {
            let runs: usize = it.runs.iter().map(run_bytes).sum();
            size_of_val(it) + it.meta.changelog.bytes().len() + runs
        };
        self.list.iter().map(bytes).sum::<usize>() as u64
    }

    /// With one more, of the state that `meta` and `runs` describe.
    pub fn with(
        &self,
        id: SnapshotId,
        created_ms: u64,
        meta: PartitionMeta,
        runs: &[RunInfo],
    ) -> Self {
        let mut start = self.files.len() as u32;
        let in_table = |run: &RunInfo| {
            let stretch = Stretch { start, len: run.files.len() as u32 };
            start += stretch.len;
            let RunInfo { replaced_rows, flush_id, whole_before, .. } = *run;
            SnapshotRun { files: vec![stretch], replaced_rows, flush_id, whole_before }
        };
        let new = Snapshot {
            id,
            created_ms,
            is_complete: false,
            meta,
            label: None,
            runs: runs.iter().map(in_table).collect(),
        };
        let table = Vec::from_iter(self.files.iter().chain(runs.iter().flat_map(|run| &run.files)));
        repack(self.list.iter().cloned().chain([new]), &table, &[])
    }

    /// Without those that are not `wanted`, and without the files that only those have.
    pub fn filtered(&self, wanted: impl Fn(&Snapshot) -> bool) -> Self {
        let list = self.list.iter().filter(|snapshot| wanted(snapshot)).cloned();
        repack(list, &Vec::from_iter(&self.files), &[])
    }

    /// Moves the last one, which is a copy, in front of the first that `is_later`.
    pub fn move_last_before(&mut self, is_later: impl Fn(&Snapshot) -> bool) {
        if let Some(place) = self.list.iter().position(is_later) {
            self.list[place..].rotate_right(1);
        }
    }

    /// With the `copies` in place of the files that they were made of.
    pub fn with_copies(&self, copies: &BTreeMap<SstId, &SstMeta>) -> Self {
        let files = self.files.iter().map(|file| copies.get(&file.id()).map_or(file, |copy| copy));
        repack(self.list.iter().cloned(), &Vec::from_iter(files), &[])
    }

    /// With all of `changes` but the new snapshot.
    pub fn updated(&self, changes: &SnapshotChanges) -> Self {
        let mut updated = self.filtered(|it| !changes.release.contains(&it.id));
        for snapshot in &mut updated.list {
            snapshot.is_complete |= changes.complete.contains(&snapshot.id);
            if let Some(label) = changes.labels.get(&snapshot.id) {
                snapshot.label = Some(label.clone());
            }
        }
        updated
    }

    /// `None` if there are none. `runs` are the manifest's.
    pub(super) fn to_stored(&self, runs: &[RunInfo]) -> Option<StoredSnapshots> {
        self.list.first()?;
        let current = Vec::from_iter(runs.iter().flat_map(|run| &run.files));
        let Self { files, list } =
            repack(self.list.iter().cloned(), &Vec::from_iter(&self.files), &current);
        let stored = |Snapshot { id, created_ms, is_complete, meta, label, runs }| {
            let (meta, label) = (Some(StoredMeta::new(meta)), label.map(Arc::unwrap_or_clone));
            StoredSnapshot { id: id.number(), created_ms, is_complete, meta, runs, label }
        };
        Some(StoredSnapshots { files, list: list.into_iter().map(stored).collect() })
    }
}

impl StoredSnapshots {
    /// `runs` are the manifest's.
    pub fn parse(self, runs: &[RunInfo]) -> Result<Snapshots, Problem> {
        let table = Vec::from_iter(runs.iter().flat_map(|run| &run.files).chain(&self.files));
        let parse = |StoredSnapshot { id, created_ms, is_complete, meta, runs, label }| {
            let (id, meta) = SnapshotId::new(id).zip(meta).ok_or(MALFORMED)?;
            let stretches = || runs.iter().flat_map(|run| &run.files).map(|it| it.positions());
            if stretches().any(|it| it.end > table.len())
                || stretches().map(|it| it.len()).sum::<usize>() > table.len()
            {
                return Err(MALFORMED);
            }
            let (meta, label) = (meta.parse()?, label.map(Arc::new));
            Ok(Snapshot { id, created_ms, is_complete, meta, label, runs })
        };
        let list: Vec<_> = self.list.into_iter().map(parse).collect::<Result<_, _>>()?;
        // The limit on their number is the primary's to keep. To refuse one too many here would lose them all.
        if !list.iter().all(|snapshot| snapshot.meta.exists()) {
            return Err(MALFORMED);
        }
        let snapshots = repack(list.into_iter(), &table, &[]);
        for snapshot in &snapshots.list {
            let runs = snapshot.runs.iter();
            check_bounds(
                runs.map(|run| run.positions().map(|position| &snapshots.files[position])),
            )?;
        }
        Ok(snapshots)
    }

    /// Decodes one snapshot at a time, and no file. Gives their number, or `None` if they are malformed.
    pub fn visit_ids(bytes: &[u8], visit: impl Fn(u64)) -> Option<usize> {
        sum_fields(bytes, &[2], |snapshot| {
            visit(StoredSnapshot::decode(snapshot).ok()?.id);
            Some(1)
        })
    }

    /// As [`Manifest::count_entries`](super::Manifest::count_entries).
    pub fn count_entries(bytes: &[u8]) -> Option<usize> {
        let run = |run: &[u8]| Some(1 + count_list(run, 1)?);
        let cut = |cut: &[u8]| Some(count_list(cut, 2)? + count_list(cut, 4)?);
        let label = |label: &[u8]| Some(1 + sum_fields(label, &[4], cut)?);
        let snapshot = |it: &[u8]| {
            Some(ENTRIES_PER_SNAPSHOT + sum_fields(it, &[5], run)? + sum_fields(it, &[6], label)?)
        };
        Some(count_list(bytes, 1)? + sum_fields(bytes, &[2], snapshot)?)
    }
}

/// Moves `list` from `table` to a new one, which has each of their files once. That one begins with `first`,
/// which the result leaves out.
fn repack(
    list: impl Iterator<Item = Snapshot>,
    table: &[&SstMeta],
    first: &[&SstMeta],
) -> Snapshots {
    let mut by_id: BTreeMap<_, _> = first.iter().map(|file| file.id()).zip(0..).collect();
    let (mut files, mut moved) = (Vec::new(), vec![None; table.len()]);
    let mut new_position = |old: usize| -> u32 {
        let add = || {
            files.push(table[old].clone());
            (first.len() + files.len() - 1) as u32
        };
        *moved[old].get_or_insert_with(|| *by_id.entry(table[old].id()).or_insert_with(add))
    };
    let mut list = Vec::from_iter(list);
    for run in list.iter_mut().flat_map(|snapshot| &mut snapshot.runs) {
        let mut stretches = Vec::<Stretch>::new();
        for start in run.positions().map(&mut new_position) {
            match stretches.last_mut() {
                Some(last) if last.start + last.len == start => last.len += 1,
                _ => stretches.push(Stretch { start, len: 1 }),
            }
        }
        stretches.shrink_to_fit();
        run.files = stretches;
    }
    Snapshots { files, list }
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::{Incarnation, PartitionId};

    use super::*;
    use crate::format::{Manifest, live_files};

    fn run(numbers: impl IntoIterator<Item = u32>) -> RunInfo {
        let file = |number: u32| {
            let (first, last) = (number.to_be_bytes().into(), number.to_be_bytes().into());
            SstMeta { nonce: number.into(), blocks_bytes: 10, first, last, ..SstMeta::default() }
        };
        RunInfo { files: numbers.into_iter().map(file).collect(), ..RunInfo::default() }
    }

    fn take(snapshots: &Snapshots, id: u64, runs: &[RunInfo]) -> Snapshots {
        let meta = PartitionMeta { incarnation: Incarnation(1), ..PartitionMeta::default() };
        snapshots.with(SnapshotId::new(id).unwrap(), 0, meta, runs)
    }

    fn partition() -> PartitionId {
        "job/store/0".parse().unwrap()
    }

    fn encode(runs: &[RunInfo], snapshots: &Snapshots) -> bytes::Bytes {
        let mut manifest = Manifest { runs: runs.into(), ..Manifest::default() };
        manifest.kept.snapshots = snapshots.clone().into();
        manifest.encode(&partition(), 1)
    }

    #[test]
    fn a_snapshot_of_2000_current_files_adds_under_100_bytes_to_the_manifest() {
        let (runs, none) = ([run(0..1500), run(1500..2000)], Snapshots::default());
        let added = encode(&runs, &take(&none, 1, &runs)).len() - encode(&runs, &none).len();
        assert!(added < 100, "{added}");
    }

    #[test]
    fn snapshots_keep_their_runs_and_just_their_files_through_any_changes() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut snapshots, mut expected) = (Snapshots::default(), BTreeMap::new());
        let numbers = |runs: &[RunInfo]| -> Vec<Vec<u64>> {
            runs.iter().map(|run| run.files.iter().map(|file| file.nonce).collect()).collect()
        };
        for id in 1..300 {
            let mut draw = |all: Range<u32>| run(all.filter(|it| it % 20 == 0 || random.bool()));
            let runs = [draw(0..20), draw(20..40), draw(40..60)];
            let stored = encode(&runs, &snapshots);
            snapshots =
                take(&Manifest::parse(&stored, &partition()).unwrap().kept.snapshots, id, &runs);
            expected.insert(id, numbers(&runs));
            expected.retain(|_, _| random.u8(..4) > 0);
            snapshots = snapshots.filtered(|it| expected.contains_key(&it.id.number()));

            let found =
                snapshots.list.iter().map(|it| (it.id.number(), numbers(&snapshots.runs_of(it))));
            assert_eq!(found.collect::<BTreeMap<_, _>>(), expected);
            let manifest = Manifest::parse(&encode(&[], &snapshots), &partition()).unwrap();
            let live = BTreeSet::from_iter(live_files(&manifest).into_iter().map(|id| id.nonce));
            assert_eq!(live, expected.values().flatten().flatten().copied().collect());
        }
    }

    /// An earlier release could write one.
    #[test]
    fn a_manifest_with_more_snapshots_than_the_limit_is_read() {
        let ids = 1..=tidemark_protocol::MAX_SNAPSHOTS as u64 + 1;
        let snapshots = ids.clone().fold(Snapshots::default(), |all, id| take(&all, id, &[]));
        let manifest = Manifest::parse(&encode(&[], &snapshots), &partition()).unwrap();
        assert_eq!(manifest.kept.snapshots.list().len(), ids.count());
    }

    #[test]
    fn only_files_that_nothing_else_has_count_as_a_snapshots_own() {
        let snapshots = take(&take(&Snapshots::default(), 1, &[run(0..4)]), 2, &[run(3..9)]);
        let current = run(7..12).files.iter().map(SstMeta::id).collect();
        assert_eq!(snapshots.own_bytes(&current), [30, 30]);
    }

    #[test]
    fn a_snapshot_that_points_beyond_the_table_or_has_unsorted_files_is_malformed() {
        let runs = [run(0..4)];
        for stretches in [&[(2, 3)][..], &[(u32::MAX, u32::MAX)], &[(2, 2), (0, 2)], &[]] {
            let mut stored = take(&Snapshots::default(), 1, &runs).to_stored(&runs).unwrap();
            stored.list[0].runs[0].files =
                stretches.iter().map(|&(start, len)| Stretch { start, len }).collect();
            assert!(stored.parse(&runs).is_err(), "{stretches:?}");
        }
    }
}
