//! Under disk pressure, or if a job has no room for more files, compactions drop dead rows sooner than the picker otherwise would.

use tidemark_protocol::Name;

use crate::constants::{
    DISK_PRESSURE_PERCENTS, RECLAIM_FREED_FILES_SHARE, RECLAIM_FREED_SHARES,
    RECLAIM_LEAST_FREED_PART, RECLAIM_MAX_DEBT_PART,
};
use crate::resources::Resources;

/// What a compaction must free to be worth starting for the sake of space alone.
#[derive(Clone, Copy)]
pub struct ReclaimThreshold {
    /// The least share of the bytes that it reads.
    pub share: f64,
    pub least_bytes: u64,
}

impl ReclaimThreshold {
    /// `None` unless the job's writes wait for room for files. No further flush may come to make one due.
    pub fn for_files(resources: &Resources, job: &Name) -> Option<Self> {
        let least_bytes = resources.config.file_bytes as u64;
        (!resources.file_lists.may_grow(job, 0))
            .then_some(Self { share: RECLAIM_FREED_FILES_SHARE, least_bytes })
    }

    /// For a tree's primary. `None` unless its own disk cache is nearly full, or its follower's.
    pub fn new(resources: &Resources, followers_percent: u32) -> Option<Self> {
        let capacity_bytes = resources.disk.as_ref()?.index().capacity_bytes();
        let ([start, highest, hopeless], [most, least]) =
            (DISK_PRESSURE_PERCENTS, RECLAIM_FREED_SHARES);
        let percents = [resources.disk_percent(), followers_percent].into_iter();
        let percent = percents.filter(|percent| (start..hopeless).contains(percent)).max()?;
        let pressure = f64::from(percent.min(highest) - start) / f64::from(highest - start);
        let share = most + (least - most) * pressure;
        let debt_bytes = resources.compactions.debt_bytes.value();
        let least_bytes = capacity_bytes / RECLAIM_LEAST_FREED_PART + 1;
        (debt_bytes <= capacity_bytes / RECLAIM_MAX_DEBT_PART)
            .then_some(Self { share, least_bytes })
    }
}
