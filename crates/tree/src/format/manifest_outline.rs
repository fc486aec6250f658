//! A manifest whose lists of files are added up one entry at a time, and never held.

use std::cell::RefCell;

use prost::Message;
use tidemark_protocol::{PartitionId, sum_fields};

use super::manifest::{MALFORMED, Manifest, count_list, tags};
use super::manifest_head::StoredHead;
use super::snapshots::StoredSnapshots;
use super::sst_meta::{SstId, SstMeta};
use crate::error::Problem;

pub struct Outline {
    /// It names no file.
    pub head: Manifest,
    pub runs: usize,
    /// The files of its runs.
    pub ssts: Vec<SstId>,
    /// The size of those, and of its hot set.
    pub stored_bytes: u64,
    pub snapshot_ids: Vec<u64>,
}

impl Outline {
    pub fn parse(checksummed: &[u8], partition: &PartitionId) -> Result<Self, Problem> {
        let (head, bytes) = StoredHead::parse(checksummed, partition)?;
        Self::add_up(head.into_manifest()?, bytes).ok_or(MALFORMED)
    }

    fn add_up(head: Manifest, bytes: &[u8]) -> Option<Self> {
        let (ssts, snapshot_ids) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
        let size = |file: &[u8], is_of_run: bool| {
            let file = SstMeta::decode(file).ok()?;
            ssts.borrow_mut().extend(is_of_run.then(|| file.id()));
            Some(file.size_bytes() as usize)
        };
        let run = |run: &[u8]| sum_fields(run, &[tags::RUN_FILES], |it| size(it, true));
        let hot_set = |set: &[u8]| sum_fields(set, &[tags::HOT_SET_PARTS], |it| size(it, false));
        let stored_bytes =
            sum_fields(bytes, &[tags::RUNS], run)? + sum_fields(bytes, &[tags::HOT_SET], hot_set)?;
        sum_fields(bytes, &[tags::SNAPSHOTS], |stored| {
            StoredSnapshots::visit_ids(stored, |id| snapshot_ids.borrow_mut().push(id))
        })?;
        Some(Self {
            head,
            runs: count_list(bytes, tags::RUNS)?,
            ssts: ssts.into_inner(),
            stored_bytes: stored_bytes as u64,
            snapshot_ids: snapshot_ids.into_inner(),
        })
    }
}
