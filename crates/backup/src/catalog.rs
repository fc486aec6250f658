//! A backup's list of partitions, as text: a heading, and a line `JOB/STORE/N ID` for each.
//!
//! A backup of part of a job has `-` for the id of each partition that it lacks. Only that needs format 2.
//! A deleted backup leaves a catalog without partitions. Only that, a later backup of its name, and an id that ends
//! with the number of a [`Shelf`] need format 3.

use std::collections::BTreeMap;

use tidemark_protocol::{PartitionId, SnapshotId};

use crate::job_snapshot::JobSnapshot;
use crate::shelf::{Shelf, on_shelf};

const LACKING: &str = "-";

#[derive(Default)]
pub(crate) struct Catalog {
    /// The id of each partition's snapshot and the number of its shelf, if the backup has that.
    pub(crate) ids: BTreeMap<PartitionId, Option<(SnapshotId, u32)>>,
    /// Each deletion of this name sets it at random. Before the first it is 0.
    pub(crate) mark: u64,
}

impl Catalog {
    /// Whether each partition that it has is of `snapshot`, as far as the ids tell.
    pub(crate) fn is_of(&self, snapshot: &JobSnapshot) -> bool {
        self.images().all(|(shelf, id)| snapshot.id_in(&shelf.partition) == Some(id))
    }

    /// Adds the parts of `snapshot` that are on these `shelves`. So a backup only grows.
    pub(crate) fn add<'a>(
        &mut self,
        snapshot: &JobSnapshot,
        shelves: impl Iterator<Item = &'a Shelf>,
    ) {
        self.ids.retain(|_, id| id.is_some());
        for partition in snapshot.left_out.keys() {
            self.ids.entry(partition.clone()).or_default();
        }
        for Shelf { partition, number } in shelves {
            self.ids.insert(partition.clone(), snapshot.id_in(partition).map(|id| (id, *number)));
        }
    }

    /// The number of a partition's shelf, if the backup has that partition.
    pub(crate) fn shelf_of(&self, partition: &PartitionId) -> Option<u32> {
        self.ids.get(partition)?.map(|(_, number)| number)
    }

    /// Whether there is no such backup.
    pub(crate) fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    /// The partitions that the backup has.
    pub(crate) fn images(&self) -> impl Iterator<Item = (Shelf, SnapshotId)> {
        self.ids.iter().filter_map(|(partition, entry)| {
            entry.map(|(id, number)| (Shelf { partition: partition.clone(), number }, id))
        })
    }

    pub(crate) fn text(&self) -> String {
        let id = |it: &Option<_>| it.map_or(LACKING.into(), |(id, number)| on_shelf(id, number));
        let lines = self.ids.iter().map(|(partition, it)| format!("{partition} {}\n", id(it)));
        self.heading() + "\n" + &String::from_iter(lines)
    }

    pub(crate) fn parse(bytes: &[u8]) -> Option<Self> {
        let (first, rest) = str::from_utf8(bytes).ok()?.split_once('\n')?;
        let entry = |line: &str| {
            let (partition, id) = line.split_once(' ')?;
            let (id, number) = id.split_once('.').unwrap_or((id, "0"));
            let id =
                if id == LACKING { None } else { Some((id.parse().ok()?, number.parse().ok()?)) };
            Some((partition.parse().ok()?, id))
        };
        let mark = first.split_once(", mark ").map_or(Some(0), |(_, mark)| mark.parse().ok())?;
        let catalog = Self { ids: rest.lines().map(entry).collect::<Option<_>>()?, mark };
        (catalog.heading() == first).then_some(catalog)
    }

    /// The count shows a catalog that is cut short.
    fn heading(&self) -> String {
        let (format, mark) = match self.mark {
            0 if self.ids.values().flatten().any(|&(_, number)| number > 0) => (3, String::new()),
            0 if self.ids.values().all(Option::is_some) => (1, String::new()),
            0 => (2, String::new()),
            mark => (3, format!(", mark {mark}")),
        };
        format!("Tidemark backup, format {format}, {} partitions{mark}", self.ids.len())
    }
}
