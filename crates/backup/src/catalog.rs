//! A backup's list of partitions, as text: a heading, and a line `JOB/STORE/N ID` for each.
//!
//! A backup of part of a job has `-` for the id of each partition that it lacks. Only that needs format 2.
//! A deleted backup leaves a catalog without partitions. Only that, and a later backup of its name, need format 3.

use std::collections::BTreeMap;

use tidemark_protocol::{PartitionId, SnapshotId};

use crate::job_snapshot::JobSnapshot;

const LACKING: &str = "-";

#[derive(Default)]
pub(crate) struct Catalog {
    /// The id of each partition's snapshot, if the backup has that.
    pub(crate) ids: BTreeMap<PartitionId, Option<SnapshotId>>,
    /// Each deletion of this name sets it at random. Before the first it is 0.
    pub(crate) mark: u64,
}

impl Catalog {
    /// That of `snapshot`, with all that the `stored` one has too, so that a backup only grows. `None` if that
    /// is of another snapshot.
    pub(crate) fn of(snapshot: &JobSnapshot, stored: &Self) -> Option<Self> {
        let is_same = stored.images().all(|(at, id)| snapshot.id_in(&at) == Some(id));
        let lacking = snapshot.left_out.keys().map(|at| (at.clone(), None));
        let present = stored.images().map(|(at, _)| at).chain(snapshot.parts.keys().cloned());
        let present = present.map(|at| (at.clone(), snapshot.id_in(&at)));
        is_same.then(|| Self { ids: lacking.chain(present).collect(), mark: stored.mark })
    }

    /// Whether there is no such backup.
    pub(crate) fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    /// The partitions that the backup has.
    pub(crate) fn images(&self) -> impl Iterator<Item = (PartitionId, SnapshotId)> {
        self.ids.iter().filter_map(|(partition, id)| Some((partition.clone(), (*id)?)))
    }

    pub(crate) fn text(&self) -> String {
        let id = |id: &Option<SnapshotId>| id.map_or(LACKING.into(), |id| id.to_string());
        let lines = self.ids.iter().map(|(partition, it)| format!("{partition} {}\n", id(it)));
        self.heading() + "\n" + &String::from_iter(lines)
    }

    pub(crate) fn parse(bytes: &[u8]) -> Option<Self> {
        let (first, rest) = str::from_utf8(bytes).ok()?.split_once('\n')?;
        let entry = |line: &str| {
            let (partition, id) = line.split_once(' ')?;
            let id = if id == LACKING { None } else { Some(id.parse().ok()?) };
            Some((partition.parse().ok()?, id))
        };
        let mark = first.split_once(", mark ").map_or(Some(0), |(_, mark)| mark.parse().ok())?;
        let catalog = Self { ids: rest.lines().map(entry).collect::<Option<_>>()?, mark };
        (catalog.heading() == first).then_some(catalog)
    }

    /// The count shows a catalog that is cut short.
    fn heading(&self) -> String {
        let (format, mark) = match self.mark {
            0 if self.ids.values().all(Option::is_some) => (1, String::new()),
            0 => (2, String::new()),
            mark => (3, format!(", mark {mark}")),
        };
        format!("Tidemark backup, format {format}, {} partitions{mark}", self.ids.len())
    }
}
