//! Compactions runs into one, a few blocks at a time. A file that no other row falls into stays as it is.
//!
//! A long compaction swaps in its output in stages, each in place of the files of the oldest input that
//! it has passed. The younger inputs stay whole until the end, and only repeat what the output has.
//! So a tree never needs room for two copies of its oldest run.

use std::cmp::Ordering;
use std::sync::Arc;

use super::input::Input;
use super::output::{Cause, Output, Rules};
use super::primary::ManifestWriter;
use crate::Error;
use crate::file::File;
use crate::format::{Block, key};
use crate::version::Run;

/// An input reads at least this part of a file at a time, unless that is very little.
const MOST_CHUNKS_PER_FILE: u64 = 64;
const SMALLEST_CHUNK_BYTES: u64 = 32 << 10;
/// A stage is at least this part of the input.
const STAGES: u64 = 32;

pub fn input_bytes(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.shape.bytes).sum()
}

/// An input at its next row.
struct Front {
    /// Higher is younger.
    rank: usize,
    block: Block,
    is_hot: bool,
    row: usize,
    lead: u128,
}

impl Front {
    fn new(rank: usize, (block, is_hot): (Block, bool)) -> Self {
        Self { rank, lead: key::lead(block.key(0)), block, is_hot, row: 0 }
    }

    fn compare(&self, other: &Self) -> Ordering {
        let whole = || self.block.key(self.row).cmp(other.block.key(other.row));
        self.lead.cmp(&other.lead).then_with(whole)
    }

    /// Says whether the block has another row.
    fn step(&mut self) -> bool {
        self.row += 1;
        let has_more = self.row < self.block.rows();
        if has_more {
            self.lead = key::lead(self.block.key(self.row));
        }
        has_more
    }
}

/// Moves the last of `fronts` to its place. The lowest key comes last, and of equal ones the youngest.
fn settle(fronts: &mut [Front]) {
    for index in (1..fronts.len()).rev() {
        let (before, moving) = (&fronts[index - 1], &fronts[index]);
        if moving.compare(before).then(before.rank.cmp(&moving.rank)).is_lt() {
            break;
        }
        fronts.swap(index - 1, index);
    }
}

/// One run with the youngest row of each key of `runs`, which are oldest first.
pub async fn compaction(
    primary: &Arc<ManifestWriter>,
    runs: Vec<Arc<Run>>,
    rules: &Rules,
    cause: Cause,
) -> Result<Option<Arc<Run>>, Error> {
    let config = &primary.home.forest.config;
    let (total_bytes, file_bytes) = (input_bytes(&runs), config.file_bytes as u64);
    let mut output = Output::new(primary, rules, cause, total_bytes);
    let mut inputs = open(runs, rules, file_bytes, cause).await?;
    let mut fronts = Vec::with_capacity(inputs.len());
    for (rank, input) in inputs.iter_mut().enumerate() {
        fronts.extend(input.next().await?.map(|block| Front::new(rank, block)));
        settle(&mut fronts);
    }
    let stage_bytes = (total_bytes / STAGES).max(config.stage_files * file_bytes);
    let mut stage_end_bytes = stage_bytes;
    let (mut is_hidden, mut replaced_rows) = (false, 0);
    while let Some((front, others)) = fronts.split_last_mut() {
        let mut passed: &[_] = &[];
        if front.row == 0 && !is_hidden {
            let limit = others.last().map(|next| key::clip(next.block.key(next.row)));
            passed = inputs[front.rank].pass(|file| {
                limit.is_none_or(|limit| *file.info.last < *limit) && output.can_adopt(file)
            });
        }
        if passed.is_empty() {
            replaced_rows += u64::from(is_hidden);
            if !is_hidden && output.push(front.block.entry(front.row), front.is_hot) {
                output.pause().await?;
            }
            is_hidden = others.last().is_some_and(|next| next.compare(front).is_eq());
        } else {
            output.adopt(passed).await?;
            if front.rank > 0 {
                // Another stage would name those files in two runs.
                stage_end_bytes = u64::MAX;
            }
        }
        if !passed.is_empty() || !front.step() {
            let Some(block) = inputs[front.rank].next().await? else {
                fronts.pop();
                continue;
            };
            *front = Front::new(front.rank, block);
            if let (0, Cause::Compaction(number)) = (front.rank, cause)
                && let Some(rest) = inputs[0].rest()
                && output.written_bytes() >= stage_end_bytes
            {
                primary.end_stage(number, [output.cut().await?, rest].concat()).await?;
                stage_end_bytes = output.written_bytes() + stage_bytes;
            }
        }
        settle(&mut fronts);
    }
    output.finish(replaced_rows).await
}

async fn open(
    runs: Vec<Arc<Run>>,
    rules: &Rules,
    file_bytes: u64,
    cause: Cause,
) -> Result<Vec<Input>, Error> {
    let (total_bytes, mut inputs) = (input_bytes(&runs), Vec::with_capacity(runs.len()));
    for run in runs {
        // Each is read at a pace that follows its size, and so gets that share of the buffers.
        let share = run.shape.bytes as f64 / total_bytes as f64;
        let chunk_bytes = ((share * file_bytes as f64 / 3.0) as u64)
            .max(file_bytes / MOST_CHUNKS_PER_FILE)
            .max(SMALLEST_CHUNK_BYTES);
        let wanted = |file: &File| !file.info.expired(rules.settings, rules.now);
        let mut input = Input::new(&run, wanted, chunk_bytes, cause.pool());
        input.read_ahead().await?;
        inputs.push(input);
    }
    Ok(inputs)
}
