//! A k-way merge of runs into one, a few blocks at a time. An SST that overlaps no other input is
//! reused as it is (a trivial move), and such a block is copied without being packed again. A large row
//! is not even unpacked.
//!
//! A long compaction commits its output in stages, each replacing the SSTs of the oldest input that
//! it has passed. The younger inputs stay whole until the end, and only repeat what the output has.
//! So a tree never needs space for two copies of its oldest run.

use std::cmp::Ordering;
use std::sync::Arc;

use tidemark_protocol::{KeyRange, compare_keys};

use super::input::{Input, InputBlock};
use super::new_rows::NewRows;
use super::output::{Cause, DropRules, Output};
use crate::constants::{
    HEADROOM_PART, INPUT_FILES, MAX_COMPACTION_STAGES, MAX_LEAN_ROW_BYTES, MIN_HELD_ROWS_BYTES,
    MIN_INPUT_BYTES, MIN_INPUT_PART,
};
use crate::error::Error;
use crate::format::{Block, abbreviated_key};
use crate::manifest::ManifestWriter;
use crate::resources::{Grant, Resources};
use crate::sst::Sst;
use crate::version::Run;

pub fn input_bytes(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.shape.bytes).sum()
}

/// The memory that it takes to [`compact`] `runs` and `new_bytes` of records.
pub fn compaction_buffer_bytes(resources: &Resources, runs: &[Arc<Run>], new_bytes: u64) -> u64 {
    let total_bytes = input_bytes(runs);
    let read_ahead_bytes = INPUT_FILES * resources.config.file_bytes as u64;
    // A row is read whole, even if it is larger than its input's share.
    let rows = || runs.iter().map(|run| run.row_bytes());
    let largest_bytes = rows().max().unwrap_or(0);
    let row_bytes = match is_lean(resources, runs) {
        true => rows().map(|bytes| bytes.min(MAX_LEAN_ROW_BYTES)).sum::<u64>() + largest_bytes,
        false => rows().sum(),
    };
    let output_bytes = Output::buffer_bytes(resources, total_bytes + new_bytes).max(largest_bytes);
    total_bytes.min(read_ahead_bytes + row_bytes) + output_bytes
}

/// Whether a row of each of `runs` could be too much to hold at once.
fn is_lean(resources: &Resources, runs: &[Arc<Run>]) -> bool {
    let room_bytes = (resources.config.memory_bytes / HEADROOM_PART).max(MIN_HELD_ROWS_BYTES);
    runs.iter().map(|run| run.row_bytes()).sum::<u64>() > room_bytes
}

/// An input at its next row.
struct InputCursor {
    /// Higher is younger.
    rank: usize,
    block: Block,
    is_hot: bool,
    is_large_row: bool,
    row: usize,
    end_row: usize,
    lead: u128,
}

impl InputCursor {
    fn new(rank: usize, InputBlock { block, rows, is_hot, is_large_row }: InputBlock) -> Self {
        let lead = abbreviated_key::lead(block.key(rows.start));
        Self { rank, lead, block, is_hot, is_large_row, row: rows.start, end_row: rows.end }
    }

    fn key(&self) -> &[u8] {
        self.block.key(self.row)
    }

    fn compare(&self, other: &Self) -> Ordering {
        self.lead.cmp(&other.lead).then_with(|| compare_keys(self.key(), other.key()))
    }

    /// Gives `output` its whole block if that ends below `limit`. Returns whether it did.
    fn copy_block(&self, input: &Input, limit: Option<&[u8]>, output: &mut Output<'_>) -> bool {
        let last = self.block.key(self.block.rows() - 1);
        !self.is_large_row
            && limit.is_none_or(|limit| compare_keys(last, limit).is_lt())
            && (input.packed.as_ref())
                .is_some_and(|it| output.copy_block(&self.block, it, self.is_hot))
    }

    #[inline]
    fn push_row(&self, input: &Input, output: &mut Output<'_>) {
        if self.is_large_row {
            let packed = input.packed.as_ref().expect("only the packed block has the value");
            output.copy_row(&self.block, packed, self.is_hot);
        } else {
            output.push(self.block.entry(self.row), self.is_hot);
        }
    }

    /// Returns whether the block has another row.
    fn step(&mut self) -> bool {
        self.row += 1;
        let has_more = self.row < self.end_row;
        if has_more {
            self.lead = abbreviated_key::lead(self.block.key(self.row));
        }
        has_more
    }
}

/// Sorts the last of `cursors` in. The lowest key comes last, and of equal ones the youngest.
fn settle(cursors: &mut [InputCursor]) {
    for index in (1..cursors.len()).rev() {
        let (before, moving) = (&cursors[index - 1], &cursors[index]);
        if moving.compare(before).then(before.rank.cmp(&moving.rank)).is_lt() {
            break;
        }
        cursors.swap(index - 1, index);
    }
}

/// One run with the youngest row of each of the `keys` of `runs`, which are oldest first, and `new_rows`.
/// `commit_stage` gets the SSTs that can replace the oldest run so far, unless a flush is the cause
/// or some keys are left out.
pub async fn compact<F: Future<Output = Result<(), Error>>>(
    manifest: &ManifestWriter,
    (runs, keys): (Vec<Arc<Run>>, &KeyRange),
    mut new_rows: NewRows<'_>,
    rules: &DropRules,
    cause: Cause,
    grant: Grant,
    commit_stage: impl Fn(Vec<Arc<Sst>>) -> F,
) -> Result<Option<Arc<Run>>, Error> {
    let config = &manifest.io.resources.config;
    let (total_bytes, file_bytes) = (input_bytes(&runs), config.file_bytes as u64);
    let mut output = Output::new(manifest, rules, cause, (&runs, &new_rows), grant);
    let mut inputs = open(&manifest.io.resources, runs, keys, rules, cause).await?;
    let mut cursors = first_rows(&mut inputs).await?;
    let stage_bytes = (total_bytes / MAX_COMPACTION_STAGES).max(config.stage_files * file_bytes);
    let mut stage_end_bytes = if *keys == KeyRange::all() { stage_bytes } else { u64::MAX };
    let (mut is_hidden, mut replaced_rows) = (false, 0);
    while let Some((cursor, others)) = cursors.split_last_mut() {
        while let Some(order) = new_rows.peek().map(|row| compare_keys(row.key, cursor.key()))
            && order.is_le()
        {
            is_hidden = order.is_eq();
            if output.take_new(&mut new_rows) {
                output.pause().await?;
            }
        }
        let (input, mut is_done) = (&mut inputs[cursor.rank], false);
        if cursor.row == 0 && !is_hidden {
            let next_keys = [others.last().map(InputCursor::key), new_rows.peek().map(|it| it.key)];
            let limits = next_keys.into_iter().flatten().chain(keys.end.as_deref());
            let limit = limits.min_by(|a, b| compare_keys(a, b));
            let passed = input.pass(|file| {
                limit.is_none_or(|limit| *file.meta.last < *abbreviated_key::clip(limit))
                    && output.can_adopt(file)
            });
            if !passed.is_empty() {
                output.adopt(passed).await?;
                if cursor.rank > 0 {
                    // Another stage would name those files in two runs.
                    stage_end_bytes = u64::MAX;
                }
            }
            is_done = !passed.is_empty() || cursor.copy_block(input, limit, &mut output);
        }
        if !is_done {
            replaced_rows += u64::from(is_hidden);
            if !is_hidden {
                if input.packed.is_none() {
                    input.reload().await?;
                }
                cursor.push_row(input, &mut output);
            }
            is_hidden = others.last().is_some_and(|next| next.compare(cursor).is_eq());
        }
        if output.is_pause_due() {
            output.pause().await?;
        }
        if is_done || !cursor.step() {
            let Some(block) = inputs[cursor.rank].next().await? else {
                cursors.pop();
                continue;
            };
            *cursor = InputCursor::new(cursor.rank, block);
            if let (0, Cause::Compaction(_)) = (cursor.rank, cause)
                && let Some(rest) = inputs[0].rest()
                && let Some(over_bytes) = output.written_bytes().checked_sub(stage_end_bytes)
                && has_room_for_stage(manifest, stage_bytes + over_bytes)
            {
                commit_stage([output.cut().await?, rest].concat()).await?;
                stage_end_bytes = output.written_bytes() + stage_bytes;
            }
        }
        settle(&mut cursors);
    }
    drop(inputs);
    take_rest(new_rows, &mut output).await?;
    output.finish(replaced_rows).await
}

/// A stage adds files to the manifest, since the younger inputs stay. That must not make it too long to load.
fn has_room_for_stage(manifest: &ManifestWriter, size_bytes: u64) -> bool {
    manifest.io.resources.has_room_for_files(&manifest.io.paths.partition.task.job, size_bytes)
}

async fn take_rest(mut new_rows: NewRows<'_>, output: &mut Output<'_>) -> Result<(), Error> {
    while new_rows.peek().is_some() {
        if output.take_new(&mut new_rows) {
            output.pause().await?;
        }
    }
    Ok(())
}

async fn first_rows(inputs: &mut [Input]) -> Result<Vec<InputCursor>, Error> {
    let mut cursors = Vec::with_capacity(inputs.len());
    for (rank, input) in inputs.iter_mut().enumerate() {
        cursors.extend(input.next().await?.map(|block| InputCursor::new(rank, block)));
        settle(&mut cursors);
    }
    Ok(cursors)
}

async fn open(
    resources: &Resources,
    runs: Vec<Arc<Run>>,
    keys: &KeyRange,
    rules: &DropRules,
    cause: Cause,
) -> Result<Vec<Input>, Error> {
    let (total_bytes, mut inputs) = (input_bytes(&runs), Vec::with_capacity(runs.len()));
    let (file_bytes, is_lean) = (resources.config.file_bytes as u64, is_lean(resources, &runs));
    for run in runs {
        // Each is read at a pace that follows its size, and so gets that share of the buffers.
        let share = run.shape.bytes as f64 / total_bytes as f64;
        let buffer_bytes = ((share * (INPUT_FILES * file_bytes) as f64) as u64)
            .max(file_bytes / MIN_INPUT_PART)
            .max(MIN_INPUT_BYTES);
        let wanted = |file: &Sst| !file.meta.expired(&rules.settings, rules.now);
        let mut input = Input::new(&run, keys, wanted, (buffer_bytes, is_lean), cause.pool());
        if !is_lean {
            input.read_ahead().await?;
        }
        inputs.push(input);
    }
    Ok(inputs)
}
