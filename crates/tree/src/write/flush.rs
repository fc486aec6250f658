//! Turns batches into runs, and runs into the next manifest.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use tidemark_env::Pool;
use tidemark_protocol::{KeyRange, Timestamp};

use super::compaction::{compaction, input_bytes};
use super::output::{Cause, Output, Rules};
use super::primary::ManifestWriter;
use crate::batch::{Contents, Held, latest_by_key};
use crate::forest::Urgency;
use crate::format::Edition;
use crate::rows::absorb;
use crate::version::{Run, Version};
use crate::{Error, PartitionMeta, UnflushedBatch};

/// How many spilled runs are compacted at once.
const FAN_IN: usize = 16;
/// A part of a flush has this much at least, or enough to fill a file. Small filters take more
/// bytes a row.
const PART_BYTES: u64 = 16 << 20;
const MOST_PARTS: u64 = 8;
const SAMPLES_PER_PART: usize = 64;

pub async fn spill(
    primary: Arc<ManifestWriter>,
    batches: Vec<UnflushedBatch>,
    keeps: bool,
) -> Result<UnflushedBatch, Error> {
    // The head that it will be published under is not known, so no row can be dropped.
    let mut head = primary.version().head.clone().unwrap_or_default();
    head.stream_time = Timestamp::ZERO;
    let runs = write_runs(&primary, &batches, &Rules::new(&head, None)).await?;
    let size_bytes = batches.iter().map(UnflushedBatch::size_bytes).sum();
    let (generation, kept) = (primary.generation, keeps.then_some(batches));
    Ok(UnflushedBatch(Arc::new(Contents::Spilled { runs, generation, size_bytes, kept })))
}

pub async fn publish(
    primary: &Arc<ManifestWriter>,
    batches: Vec<UnflushedBatch>,
    head: PartitionMeta,
) -> Result<(), Error> {
    let (old, before) = (primary.version().head.clone(), primary.version().edition);
    let afresh = head.dropped || old.is_none_or(|old| old.incarnation != head.incarnation);
    let (mut absorbed, mut run) = (None, None);
    if !head.dropped && batches.iter().any(|batch| batch.size_bytes() > 0) {
        absorbed = if afresh { None } else { primary.take_run_at_cap() };
        let mut older = if afresh { Vec::new() } else { primary.version().runs.clone() };
        older.retain(|run| !is_same(absorbed.as_ref(), run));
        let rules = Rules { older: Some(older), ..Rules::new(&head, None) };
        let flush = flush(primary.clone(), absorbed.clone(), batches.clone(), rules);
        run = match primary.home.forest.env.spawn_on(Pool::Flush, flush).await {
            Ok(run) => run,
            Err(error) => return Err(primary.explain(error).await),
        };
        if let (Some(run), None) = (&run, &absorbed) {
            primary.upkeep.lock().traffic.note_flush(run.shape.bytes);
        }
    }
    let change = |base: &Version| {
        let mut runs = Vec::new();
        if afresh {
            primary.upkeep.lock().cancel_compactions();
        } else {
            runs = unexpired(primary, base, &head);
            runs.retain(|run| !is_same(absorbed.as_ref(), run));
        }
        let mut next = base.next(Some(head), runs);
        next.edition = Edition(next.number);
        next.runs.extend(run.map(|run| run.of_edition(next.edition)));
        if absorbed.is_some() {
            next.purged = next.edition;
        }
        next.hot_set.take_if(|_| afresh);
        Some(next)
    };
    let swapped = primary.swap(change).await;
    primary.upkeep.lock().end_flush();
    swapped?;
    let batches = batches.iter().flat_map(UnflushedBatch::nearest).cloned().collect();
    if afresh || !absorb(primary.version(), before, batches).await {
        primary.tree.keep_rows(Urgency::Warming);
    }
    primary.version().rows.changed.notify_one();
    Ok(())
}

fn is_same(absorbed: Option<&Arc<Run>>, run: &Arc<Run>) -> bool {
    absorbed.is_some_and(|absorbed| Arc::ptr_eq(absorbed, run))
}

/// The runs of `base` without the files that have wholly expired.
fn unexpired(primary: &ManifestWriter, base: &Version, head: &PartitionMeta) -> Vec<Arc<Run>> {
    let mut upkeep = primary.upkeep.lock();
    let mut runs = Vec::with_capacity(base.runs.len() + 1);
    for run in &base.runs {
        let mut files = run.files.clone();
        files.retain(|file| !file.info.expired(head.settings, head.stream_time));
        if files.len() == run.files.len() || upkeep.is_taken(run) {
            runs.push(run.clone());
        } else {
            upkeep.reserve(run);
            let rest = Run::new(files, run.shape.replaced_rows);
            runs.extend(rest.map(|rest| rest.of_edition(run.edition)));
        }
    }
    runs
}

/// One run of `batches` on top of `under`, or none if no row is left.
async fn flush(
    primary: Arc<ManifestWriter>,
    under: Option<Arc<Run>>,
    batches: Vec<UnflushedBatch>,
    rules: Rules,
) -> Result<Option<Arc<Run>>, Error> {
    // A tombstone may hide a row in another part of the same flush.
    let (partial, rules) = (&Rules { older: None, ..rules }, &rules);
    let is_whole = under.is_none() && batches.iter().all(|batch| held(batch).is_some());
    let mut runs = Vec::from_iter(under);
    runs.extend(write_runs(&primary, &batches, if is_whole { rules } else { partial }).await?);
    let forest = &primary.home.forest;
    while runs.len() > 1 {
        let rules = if runs.len() <= FAN_IN { rules } else { partial };
        for group in std::mem::take(&mut runs).chunks(FAN_IN) {
            runs.extend(match group {
                [single] => Some(single.clone()),
                _ => {
                    let _room = forest
                        .overflows
                        .enter(Output::buffer_bytes(forest, Cause::Overflow, input_bytes(group)))
                        .await;
                    compaction(&primary, group.to_vec(), rules, Cause::Overflow).await?
                }
            });
        }
    }
    Ok(runs.pop())
}

fn held(batch: &UnflushedBatch) -> Option<&Held> {
    match &*batch.0 {
        Contents::Held(held) => Some(held),
        Contents::Spilled { .. } => None,
    }
}

/// A run for each stretch of batches in memory, between the runs that were spilled already.
async fn write_runs(
    primary: &Arc<ManifestWriter>,
    batches: &[UnflushedBatch],
    rules: &Rules,
) -> Result<Vec<Arc<Run>>, Error> {
    primary.prepare_for_uploads().await?;
    let (mut written, mut stretch) = (Vec::new(), Vec::new());
    for batch in batches {
        match &*batch.0 {
            Contents::Held(_) => stretch.push(batch.clone()),
            Contents::Spilled { runs, generation, .. } => {
                if *generation != primary.generation {
                    return Err(Error::Superseded);
                }
                written.extend(write_run(primary, std::mem::take(&mut stretch), rules).await?);
                written.extend_from_slice(runs);
            }
        }
    }
    written.extend(write_run(primary, stretch, rules).await?);
    Ok(written)
}

/// A large run is written in parts by key, side by side, since its writer is probably waiting.
async fn write_run(
    primary: &Arc<ManifestWriter>,
    batches: Vec<UnflushedBatch>,
    rules: &Rules,
) -> Result<Option<Arc<Run>>, Error> {
    let size_bytes: u64 = batches.iter().map(UnflushedBatch::size_bytes).sum();
    let part_bytes = PART_BYTES.min(2 * primary.home.forest.config.file_bytes as u64);
    let parts = (size_bytes / part_bytes).min(MOST_PARTS);
    if parts < 2 {
        return write_part(primary, &batches, KeyRange::all(), size_bytes, rules).await;
    }
    let write = |keys| {
        let (primary, batches, rules) = (primary.clone(), batches.clone(), rules.clone());
        let env = primary.home.forest.env.clone();
        env.spawn_on(Pool::Flush, async move {
            write_part(&primary, &batches, keys, size_bytes / parts, &rules).await
        })
    };
    let runs = try_join_all(split(&batches, parts as usize).into_iter().map(write)).await?;
    Ok(Run::new(runs.iter().flatten().flat_map(|run| run.files.clone()).collect(), 0))
}

/// Ranges that cover all keys, each with about as many records of `batches`.
fn split(batches: &[UnflushedBatch], parts: usize) -> Vec<KeyRange> {
    let held = || batches.iter().filter_map(held);
    let step = held().map(Held::records).sum::<usize>().div_ceil(parts * SAMPLES_PER_PART);
    let sample = held().flat_map(Held::entries).step_by(step).map(|(_, entry)| entry.key);
    let mut sample: Vec<_> = sample.collect();
    sample.sort_unstable();
    let bound = |part: usize| Bytes::copy_from_slice(sample[part * sample.len() / parts]);
    let range = |part| KeyRange {
        start: if part == 0 { Bytes::new() } else { bound(part) },
        end: (part + 1 < parts).then(|| bound(part + 1)),
    };
    (0..parts).map(range).collect()
}

async fn write_part(
    primary: &Arc<ManifestWriter>,
    batches: &[UnflushedBatch],
    keys: KeyRange,
    size_bytes: u64,
    rules: &Rules,
) -> Result<Option<Arc<Run>>, Error> {
    let forest = &primary.home.forest;
    let _room = forest.flushes.enter(Output::buffer_bytes(forest, Cause::Flush, size_bytes)).await;
    let mut entries = Vec::new();
    for held in batches.iter().filter_map(held) {
        entries.extend(held.entries().map(|(_, it)| it).filter(|it| keys.contains(it.key)));
    }
    // A flush in parts is a backfill's, whose blocks would push out those that other trees read.
    let is_hot = keys == KeyRange::all();
    let mut output = Output::new(primary, rules, Cause::Flush, size_bytes);
    for index in latest_by_key(&entries) {
        if output.push(entries[index], is_hot) {
            output.pause().await?;
        }
    }
    drop(entries);
    output.finish(0).await
}
