//! A backup's list of partitions, as text: a heading, and a line `JOB/STORE/N ID` for each.
//!
//! A backup of part of a job has `-` for the id of each partition that it lacks. Only that needs format 2.

use std::collections::BTreeMap;

use tidemark_protocol::{PartitionId, SnapshotId};

use crate::job_snapshot::JobSnapshot;

const LACKING: &str = "-";

/// The id of each partition's snapshot, if the backup has that.
#[derive(Default)]
pub(crate) struct Catalog(pub(crate) BTreeMap<PartitionId, Option<SnapshotId>>);

impl Catalog {
    /// That of `snapshot`, with all that the `stored` one has too, so that a backup only grows. `None` if that
    /// is of another snapshot.
    pub(crate) fn of(snapshot: &JobSnapshot, stored: &Self) -> Option<Self> {
        let is_same = stored.images().all(|(at, id)| snapshot.id_in(&at) == Some(id));
        let lacking = snapshot.left_out.keys().map(|at| (at.clone(), None));
        let present = stored.images().map(|(at, _)| at).chain(snapshot.parts.keys().cloned());
        let present = present.map(|at| (at.clone(), snapshot.id_in(&at)));
        is_same.then(|| Self(lacking.chain(present).collect()))
    }

    /// The partitions that the backup has.
    pub(crate) fn images(&self) -> impl Iterator<Item = (PartitionId, SnapshotId)> {
        self.0.iter().filter_map(|(partition, id)| Some((partition.clone(), (*id)?)))
    }

    pub(crate) fn text(&self) -> String {
        let id = |id: &Option<SnapshotId>| id.map_or(LACKING.into(), |id| id.to_string());
        let lines = self.0.iter().map(|(partition, it)| format!("{partition} {}\n", id(it)));
        self.heading() + "\n" + &String::from_iter(lines)
    }

    pub(crate) fn parse(bytes: &[u8]) -> Option<Self> {
        let (first, rest) = str::from_utf8(bytes).ok()?.split_once('\n')?;
        let entry = |line: &str| {
            let (partition, id) = line.split_once(' ')?;
            let id = if id == LACKING { None } else { Some(id.parse().ok()?) };
            Some((partition.parse().ok()?, id))
        };
        let catalog = Self(rest.lines().map(entry).collect::<Option<_>>()?);
        (catalog.heading() == first).then_some(catalog)
    }

    /// The count shows a catalog that is cut short.
    fn heading(&self) -> String {
        let format = if self.0.values().all(Option::is_some) { 1 } else { 2 };
        format!("Tidemark backup, format {format}, {} partitions", self.0.len())
    }
}
