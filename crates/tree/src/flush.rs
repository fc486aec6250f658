//! Sorts unflushed batches into a run, and commits the manifest that adds it.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{ready, try_join_all};
use tidemark_env::Pool;
use tidemark_protocol::{KeyRange, Timestamp};

use crate::compaction::{Cause, CompactionScheduler, DropRules, Output, compact, input_bytes};
use crate::constants::{MAX_SUBFLUSHES, MIN_SUBFLUSH_BYTES, SAMPLES_PER_SUBFLUSH, SPILL_FAN_IN};
use crate::error::Error;
use crate::format::{FlushId, PartitionMeta};
use crate::manifest::ManifestWriter;
use crate::resources::Priority;
use crate::row_cache::apply_flush;
use crate::version::{Contents, MemoryBatch, Run, UnflushedBatch, Version, latest_by_key};

pub async fn spill(
    manifest: Arc<ManifestWriter>,
    batches: Vec<UnflushedBatch>,
    keeps: bool,
) -> Result<UnflushedBatch, Error> {
    // The stream time at which it will be published is not known, so no row can be dropped.
    let mut meta = manifest.version().meta.clone().unwrap_or_default();
    meta.stream_time = Timestamp::ZERO;
    let runs = write_runs(&manifest, &batches, &DropRules::new(&meta, None)).await?;
    let size_bytes = batches.iter().map(UnflushedBatch::size_bytes).sum();
    let (generation, kept) = (manifest.generation, keeps.then_some(batches));
    Ok(UnflushedBatch(Arc::new(Contents::Spilled { runs, generation, size_bytes, kept })))
}

pub async fn publish(
    manifest: &Arc<ManifestWriter>,
    compactions: &CompactionScheduler,
    batches: Vec<UnflushedBatch>,
    meta: PartitionMeta,
) -> Result<(), Error> {
    let (old, before) = (manifest.version().meta.clone(), manifest.version().flush_id);
    let starts_empty = meta.dropped || old.is_none_or(|old| old.incarnation != meta.incarnation);
    let (mut absorbed, mut run) = (None, None);
    if !meta.dropped && batches.iter().any(|batch| batch.size_bytes() > 0) {
        absorbed = if starts_empty { None } else { compactions.reserve_run_at_cap() };
        let mut older = if starts_empty { Vec::new() } else { manifest.version().runs.clone() };
        older.retain(|run| !is_same(absorbed.as_ref(), run));
        let rules = DropRules { older: Some(older), ..DropRules::new(&meta, None) };
        let flush = flush(manifest.clone(), absorbed.clone(), batches.clone(), rules);
        run = match manifest.io.resources.env.spawn_on(Pool::Flush, flush).await {
            Ok(run) => run,
            Err(error) => return Err(manifest.explain(error).await),
        };
        if let (Some(run), None) = (&run, &absorbed) {
            compactions.note_flush(run.shape.bytes);
        }
    }
    let change = |base: &Version| {
        let mut runs = Vec::new();
        if starts_empty {
            compactions.cancel_all();
        } else {
            runs = unexpired(compactions, base, &meta);
            runs.retain(|run| !is_same(absorbed.as_ref(), run));
        }
        let mut next = base.next(Some(meta), runs);
        next.flush_id = FlushId(next.number);
        next.runs.extend(run.map(|run| run.of_flush_id(next.flush_id)));
        if absorbed.is_some() {
            next.purged = next.flush_id;
        }
        next.hot_set.take_if(|_| starts_empty);
        Some(next)
    };
    let committed = manifest.commit(change).await;
    compactions.release_reserved();
    committed?;
    let batches = batches.iter().flat_map(UnflushedBatch::nearest).cloned().collect();
    if starts_empty || !apply_flush(manifest.version(), before, batches).await {
        manifest.versions.start_row_catch_up(Priority::Warming);
    }
    manifest.version().rows.changed.notify_one();
    Ok(())
}

fn is_same(absorbed: Option<&Arc<Run>>, run: &Arc<Run>) -> bool {
    absorbed.is_some_and(|absorbed| Arc::ptr_eq(absorbed, run))
}

/// The runs of `base` without the files that have wholly expired.
fn unexpired(
    compactions: &CompactionScheduler,
    base: &Version,
    meta: &PartitionMeta,
) -> Vec<Arc<Run>> {
    let mut runs = Vec::with_capacity(base.runs.len() + 1);
    for run in &base.runs {
        let mut files = run.files.clone();
        files.retain(|file| !file.meta.expired(meta.settings, meta.stream_time));
        if files.len() == run.files.len() || !compactions.try_reserve(run) {
            runs.push(run.clone());
        } else {
            let rest = Run::new(files, run.shape.replaced_rows);
            runs.extend(rest.map(|rest| rest.of_flush_id(run.flush_id)));
        }
    }
    runs
}

/// One run of `batches` on top of `under`, or none if no row is left.
async fn flush(
    manifest: Arc<ManifestWriter>,
    under: Option<Arc<Run>>,
    batches: Vec<UnflushedBatch>,
    rules: DropRules,
) -> Result<Option<Arc<Run>>, Error> {
    // A tombstone may hide a row in another part of the same flush.
    let (partial, rules) = (&DropRules { older: None, ..rules }, &rules);
    let is_whole = under.is_none() && batches.iter().all(|batch| in_memory(batch).is_some());
    let mut runs = Vec::from_iter(under);
    runs.extend(write_runs(&manifest, &batches, if is_whole { rules } else { partial }).await?);
    let resources = &manifest.io.resources;
    while runs.len() > 1 {
        let rules = if runs.len() <= SPILL_FAN_IN { rules } else { partial };
        for group in std::mem::take(&mut runs).chunks(SPILL_FAN_IN) {
            runs.extend(match group {
                [single] => Some(single.clone()),
                _ => {
                    let _permit = resources
                        .buffers
                        .overflows
                        .acquire(Output::buffer_bytes(
                            resources,
                            Cause::Overflow,
                            input_bytes(group),
                        ))
                        .await;
                    let no_stages = |_| ready(Ok(()));
                    compact(&manifest, group.to_vec(), rules, Cause::Overflow, no_stages).await?
                }
            });
        }
    }
    Ok(runs.pop())
}

fn in_memory(batch: &UnflushedBatch) -> Option<&MemoryBatch> {
    match &*batch.0 {
        Contents::InMemory(in_memory) => Some(in_memory),
        Contents::Spilled { .. } => None,
    }
}

/// A run for each stretch of batches in memory, between the runs that were spilled already.
async fn write_runs(
    manifest: &Arc<ManifestWriter>,
    batches: &[UnflushedBatch],
    rules: &DropRules,
) -> Result<Vec<Arc<Run>>, Error> {
    manifest.prepare_for_uploads().await?;
    let (mut written, mut stretch) = (Vec::new(), Vec::new());
    for batch in batches {
        match &*batch.0 {
            Contents::InMemory(_) => stretch.push(batch.clone()),
            Contents::Spilled { runs, generation, .. } => {
                if *generation != manifest.generation {
                    return Err(Error::Superseded);
                }
                written.extend(write_run(manifest, std::mem::take(&mut stretch), rules).await?);
                written.extend_from_slice(runs);
            }
        }
    }
    written.extend(write_run(manifest, stretch, rules).await?);
    Ok(written)
}

/// A large run is split by key and written in parallel, since its task is probably waiting.
async fn write_run(
    manifest: &Arc<ManifestWriter>,
    batches: Vec<UnflushedBatch>,
    rules: &DropRules,
) -> Result<Option<Arc<Run>>, Error> {
    let size_bytes: u64 = batches.iter().map(UnflushedBatch::size_bytes).sum();
    let part_bytes = MIN_SUBFLUSH_BYTES.min(2 * manifest.io.resources.config.file_bytes as u64);
    let parts = (size_bytes / part_bytes).min(MAX_SUBFLUSHES);
    if parts < 2 {
        return write_part(manifest, &batches, KeyRange::all(), size_bytes, rules).await;
    }
    let write = |keys| {
        let (manifest, batches, rules) = (manifest.clone(), batches.clone(), rules.clone());
        let env = manifest.io.resources.env.clone();
        env.spawn_on(Pool::Flush, async move {
            write_part(&manifest, &batches, keys, size_bytes / parts, &rules).await
        })
    };
    let runs = try_join_all(split(&batches, parts as usize).into_iter().map(write)).await?;
    Ok(Run::new(runs.iter().flatten().flat_map(|run| run.files.clone()).collect(), 0))
}

/// Ranges that cover all keys, each with about as many records of `batches`.
fn split(batches: &[UnflushedBatch], parts: usize) -> Vec<KeyRange> {
    let in_memory = || batches.iter().filter_map(in_memory);
    let step =
        in_memory().map(MemoryBatch::records).sum::<usize>().div_ceil(parts * SAMPLES_PER_SUBFLUSH);
    let sample =
        in_memory().flat_map(MemoryBatch::entries).step_by(step).map(|(_, entry)| entry.key);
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
    manifest: &Arc<ManifestWriter>,
    batches: &[UnflushedBatch],
    keys: KeyRange,
    size_bytes: u64,
    rules: &DropRules,
) -> Result<Option<Arc<Run>>, Error> {
    let resources = &manifest.io.resources;
    let _permit = resources
        .buffers
        .flushes
        .acquire(Output::buffer_bytes(resources, Cause::Flush, size_bytes))
        .await;
    let mut entries = Vec::new();
    for in_memory in batches.iter().filter_map(in_memory) {
        entries.extend(in_memory.entries().map(|(_, it)| it).filter(|it| keys.contains(it.key)));
    }
    // Only a backfill's flush is split, and its blocks would evict those that other trees read.
    let is_hot = keys == KeyRange::all();
    let mut output = Output::new(manifest, rules, Cause::Flush, size_bytes);
    for index in latest_by_key(&entries) {
        if output.push(entries[index], is_hot) {
            output.pause().await?;
        }
    }
    drop(entries);
    output.finish(0).await
}
