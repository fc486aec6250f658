//! Bounds the memory that replicas need for their files: handles, manifests, and the copies that commits
//! and scans make. None of that can be evicted or flushed.
//!
//! It is counted from the manifests, and not measured. So a partition costs the same whether it was
//! loaded or written here, and neither a flood nor the order of the loads changes what fits. Writes stop
//! well below the limit for loads, so what a node has served it can load again.
//!
//! Only segments free files, by their deletes or their stream time. So those that may do so get a little
//! more room than the others. No job gets all that is left, so none locks the others out.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_protocol::{Name, PartitionId};

use crate::constants::{
    FILE_LIST_ALLOWANCE_PARTS, FILE_LIST_JOB_SIXTEENTHS, FILE_LIST_NODE_SIXTEENTHS,
    FILE_LIST_SHRINK_SIXTEENTHS, LISTED_FILE_BYTES,
};
use crate::error::Error;
use crate::format::{NamesFiles, SstMeta};

/// Each job's first files count against a small allowance beside the limit, so that large jobs do not stop
/// small ones.
pub struct FileListBudget {
    limit_bytes: u64,
    /// The size of the files that this node writes.
    file_bytes: u64,
    job_allowance_bytes: u64,
    /// For all jobs together.
    allowance_bytes: u64,
    counts: Mutex<Counts>,
}

#[derive(Default)]
struct Counts {
    jobs: BTreeMap<Name, u64>,
    total_bytes: u64,
    /// The part of that which is within each job's allowance.
    first_bytes: u64,
}

/// Why a replica wants more files.
#[derive(Clone, Copy)]
pub enum Need {
    /// To serve a partition.
    Serving,
    /// To keep up with a primary. That leaves the room which writes leave.
    Following,
}

/// Counts until it is dropped.
pub struct FileListCharge {
    budget: Arc<FileListBudget>,
    job: Name,
    bytes: u64,
}

impl FileListBudget {
    pub fn new(limit_bytes: u64, file_bytes: u64) -> Arc<Self> {
        let (job_part, part) = FILE_LIST_ALLOWANCE_PARTS;
        let (job_allowance_bytes, allowance_bytes) = (limit_bytes / job_part, limit_bytes / part);
        Arc::new(Self {
            limit_bytes,
            file_bytes: file_bytes.max(1),
            job_allowance_bytes,
            allowance_bytes,
            counts: Mutex::default(),
        })
    }

    /// What `files` count for. One that a node with larger files wrote counts as those that a compaction
    /// would make of it here, since nothing refuses that. Each has the partition's names in its path.
    pub fn bytes_of<'a>(
        &self,
        partition: &PartitionId,
        files: impl Iterator<Item = &'a SstMeta>,
    ) -> u64 {
        let (for_file, key_copies) = LISTED_FILE_BYTES;
        let for_file = for_file + partition.long_name_bytes() as u64;
        let bytes = |file: &SstMeta| {
            let count = (u64::from(file.blocks_bytes) / self.file_bytes).min(file.rows.into());
            count.max(1) * (for_file + key_copies * (file.first.len() + file.last.len()) as u64)
        };
        files.map(bytes).sum()
    }

    /// What a manifest counts for. The files that it only keeps take little memory, but may replace the open
    /// ones at any time. So the larger of the two counts, and a replay finds the room of its predecessor.
    pub fn manifest_bytes(&self, partition: &PartitionId, manifest: &impl NamesFiles) -> u64 {
        let (open, kept) = (manifest.current_files(), manifest.kept().ssts());
        let file_bytes = self.bytes_of(partition, open).max(self.bytes_of(partition, kept));
        file_bytes + manifest.kept().snapshots.memory_bytes()
    }

    /// For files that exist already, and so cannot be refused.
    pub fn charge(self: &Arc<Self>, job: &Name, bytes: u64) -> FileListCharge {
        let mut charge = FileListCharge { budget: self.clone(), job: job.clone(), bytes: 0 };
        charge.set(bytes);
        charge
    }

    pub fn used_bytes(&self) -> u64 {
        self.counts.lock().total_bytes
    }

    /// Where the writes of a job stop, if it is the only one.
    pub fn growth_limit_bytes(&self) -> u64 {
        self.limit_bytes / 16 * FILE_LIST_JOB_SIXTEENTHS
    }

    /// Whether the job's files are so few that those of other jobs do not hold it up.
    pub fn is_small(&self, job: &Name) -> bool {
        let counts = self.counts.lock();
        counts.jobs.get(job).is_none_or(|&bytes| bytes <= self.job_allowance_bytes / 2)
            && counts.first_bytes <= self.allowance_bytes / 16 * FILE_LIST_JOB_SIXTEENTHS
    }

    /// Whether the job may write more, if the files of so many bytes of rows are on their way already.
    pub fn may_grow(&self, job: &Name, row_bytes: u64) -> bool {
        let coming_bytes = self.coming_bytes(row_bytes);
        let (own_bytes, all_bytes) = self.job_and_node_bytes(job, coming_bytes);
        let (own, all) = (FILE_LIST_JOB_SIXTEENTHS, FILE_LIST_NODE_SIXTEENTHS);
        all_bytes + own_bytes * (all - own) / own <= self.limit_bytes / 16 * all
            || self.is_small(job)
                && (all_bytes <= self.limit_bytes || coming_bytes <= self.job_allowance_bytes / 2)
    }

    /// The same for a segment that may free files. The rest of the limit is for the flushes and compactions
    /// that are under way by then.
    pub fn may_shrink(&self, job: &Name, row_bytes: u64) -> bool {
        let (own_bytes, all_bytes) = self.job_and_node_bytes(job, self.coming_bytes(row_bytes));
        let limit = |sixteenths| self.limit_bytes / 16 * (sixteenths + FILE_LIST_SHRINK_SIXTEENTHS);
        own_bytes <= limit(FILE_LIST_JOB_SIXTEENTHS) + self.job_allowance_bytes
            && all_bytes <= limit(FILE_LIST_NODE_SIXTEENTHS)
    }

    fn coming_bytes(&self, row_bytes: u64) -> u64 {
        row_bytes / self.file_bytes * LISTED_FILE_BYTES.0
    }

    /// What the job has, and what counts against the limit. Both with `coming_bytes`.
    fn job_and_node_bytes(&self, job: &Name, coming_bytes: u64) -> (u64, u64) {
        let counts = self.counts.lock();
        let own_bytes = counts.jobs.get(job).copied().unwrap_or(0);
        (own_bytes + coming_bytes, self.limited_bytes(&counts) + coming_bytes)
    }

    /// What counts against the limit.
    fn limited_bytes(&self, counts: &Counts) -> u64 {
        counts.total_bytes - counts.first_bytes.min(self.allowance_bytes)
    }

    fn recount(&self, counts: &mut Counts, job: &Name, before_bytes: u64, after_bytes: u64) {
        let old_bytes = counts.jobs.remove(job).unwrap_or(0);
        let new_bytes = old_bytes - before_bytes + after_bytes;
        let first = |bytes: u64| bytes.min(self.job_allowance_bytes);
        counts.total_bytes = counts.total_bytes - old_bytes + new_bytes;
        counts.first_bytes = counts.first_bytes - first(old_bytes) + first(new_bytes);
        if new_bytes > 0 {
            counts.jobs.insert(job.clone(), new_bytes);
        }
    }
}

impl FileListCharge {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn set(&mut self, bytes: u64) {
        let before_bytes = std::mem::replace(&mut self.bytes, bytes);
        self.budget.recount(&mut self.budget.counts.lock(), &self.job, before_bytes, bytes);
    }

    /// Makes it at least `bytes`, if there is room.
    pub fn raise(&mut self, bytes: u64, need: Need) -> Result<(), Error> {
        let (budget, bytes) = (&self.budget, bytes.max(self.bytes));
        let limit_bytes = match need {
            Need::Serving => budget.limit_bytes,
            Need::Following => budget.growth_limit_bytes(),
        };
        let mut counts = budget.counts.lock();
        let limit_bytes = limit_bytes.max(budget.limited_bytes(&counts));
        budget.recount(&mut counts, &self.job, self.bytes, bytes);
        if budget.limited_bytes(&counts) > limit_bytes {
            budget.recount(&mut counts, &self.job, bytes, self.bytes);
            return Err(Error::TooManyFiles);
        }
        self.bytes = bytes;
        Ok(())
    }
}

impl Drop for FileListCharge {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_was_written_is_loaded_again_in_any_order() {
        let mut random = fastrand::Rng::with_seed(1);
        for job_count in 1..40 {
            let budget = FileListBudget::new(4 << 20, 1 << 20);
            let job = |index: usize| Name::new(&format!("job{}", index % job_count)).unwrap();
            let mut charges = Vec::from_iter((0..50).map(|index| budget.charge(&job(index), 0)));
            for _ in 0..20_000 {
                let charge = &mut charges[random.usize(..50).min(random.usize(..50))];
                if budget.may_grow(&charge.job, 0) {
                    charge.set(charge.bytes + LISTED_FILE_BYTES.0);
                }
            }
            assert!((3 << 20..4 << 20).contains(&budget.used_bytes()));
            let mut served =
                Vec::from_iter(charges.into_iter().map(|it| (it.job.clone(), it.bytes)));
            assert_eq!(budget.used_bytes(), 0);
            random.shuffle(&mut served);
            let load = |(job, bytes)| {
                let mut charge = budget.charge(&job, 0);
                charge.raise(bytes, Need::Serving).map(|()| charge)
            };
            assert!(served.into_iter().map(load).collect::<Result<Vec<_>, _>>().is_ok());
        }
    }

    #[test]
    fn a_job_that_has_loaded_all_that_fits_leaves_a_small_one_its_allowance() {
        let budget = FileListBudget::new(32 << 20, 1 << 20);
        let [large, small] = ["large", "small"].map(|name| Name::new(name).unwrap());
        let mut charge = budget.charge(&large, 0);
        while charge.raise(charge.bytes + 1024, Need::Serving).is_ok() {}
        assert!(!budget.may_grow(&large, 0) && budget.may_grow(&small, 10 << 20));
        assert_eq!(budget.charge(&small, 0).raise(100 << 10, Need::Following), Ok(()));
        assert_eq!(
            budget.charge(&small, 0).raise(1 << 20, Need::Serving),
            Err(Error::TooManyFiles)
        );
    }

    #[test]
    fn a_job_that_takes_all_it_can_leaves_room_for_others_whatever_its_segments_claim() {
        let budget = FileListBudget::new(32 << 20, 1 << 20);
        let fill = |name: &str, may_write: fn(&FileListBudget, &Name, u64) -> bool| {
            let mut charge = budget.charge(&Name::new(name).unwrap(), 0);
            while may_write(&budget, &charge.job, 0) {
                charge.set(charge.bytes + 1024);
            }
            charge
        };
        // These use up the allowance for small jobs.
        let job = |index| Name::new(&format!("job{index}")).unwrap();
        let _small = Vec::from_iter((0..7).map(|index| budget.charge(&job(index), 500 << 10)));
        let _greedy = fill("greedy", FileListBudget::may_shrink);
        let others = ["second", "third"].map(|name| fill(name, FileListBudget::may_grow));
        assert!(others[0].bytes > 1500 << 10 && others[1].bytes > 200 << 10);
        assert!(others.iter().all(|it| budget.may_shrink(&it.job, 0)));
    }

    #[test]
    fn a_large_file_counts_as_those_that_this_node_would_make_of_it() {
        let budget = FileListBudget::new(32 << 20, 1 << 20);
        let count = |(blocks_bytes, rows)| {
            let file = SstMeta { blocks_bytes, rows, ..SstMeta::default() };
            budget.bytes_of(&"job/store/0".parse().unwrap(), [&file].into_iter())
                / LISTED_FILE_BYTES.0
        };
        assert_eq!([(100, 9), (32 << 20, 1000), (32 << 20, 4)].map(count), [1, 32, 4]);
    }

    #[test]
    fn a_file_counts_for_more_only_if_its_names_are_long() {
        let (budget, file) = (FileListBudget::new(32 << 20, 1 << 20), SstMeta::default());
        let more_bytes = |len| {
            let partition = PartitionId::new(&"j".repeat(len), &"s".repeat(len), 0).unwrap();
            budget.bytes_of(&partition, [&file].into_iter()) - LISTED_FILE_BYTES.0
        };
        assert_eq!([1, 64, 249].map(more_bytes), [0, 0, 370]);
    }
}
