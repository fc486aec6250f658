//! Sorts unflushed batches into a run, and commits the manifest that adds it.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{ready, try_join_all};
use tidemark_env::{Pool, prefetch};
use tidemark_protocol::{KeyRange, Timestamp};

use crate::compaction::{
    Cause, CompactionScheduler, DropRules, Output, compact, compaction_buffer_bytes, input_bytes,
};
use crate::constants::{
    FLUSH_PREFETCH_RECORDS, FLUSH_PREFETCH_VALUE_BYTES, MAX_SUBFLUSHES, MIN_SUBFLUSH_BYTES,
    SAMPLES_PER_SUBFLUSH, SORT_BYTES_PER_RECORD, SPILL_FAN_IN,
};
use crate::error::Error;
use crate::format::{FlushId, PartitionMeta};
use crate::manifest::ManifestWriter;
use crate::resources::{BufferLimit, Priority};
use crate::row_cache::{FlushBase, apply_flush};
use crate::version::{Contents, MemoryBatch, Run, UnflushedBatch, Version, latest_by_key};

/// Moves `batches` out of memory: to the disk cache if that has room, or else to storage.
pub async fn spill(
    manifest: Arc<ManifestWriter>,
    batches: Vec<UnflushedBatch>,
) -> Result<UnflushedBatch, Error> {
    let cause = spill_cause(&manifest, batches.iter().map(UnflushedBatch::memory_bytes).sum());
    let runs = write_runs(&manifest, &batches, &keep_all(&manifest), cause).await?;
    let size_bytes = batches.iter().map(UnflushedBatch::size_bytes).sum();
    let generation = manifest.generation;
    Ok(UnflushedBatch(Arc::new(Contents::Spilled { runs, generation, size_bytes, kept: None })))
}

/// Writes `batches` to storage as one run, which a later [`publish`] has only to commit.
pub async fn write_pipelined(
    manifest: Arc<ManifestWriter>,
    batches: Vec<UnflushedBatch>,
) -> Result<UnflushedBatch, Error> {
    let (generation, rules) = (manifest.generation, keep_all(&manifest));
    let runs = Vec::from_iter(flush(manifest, None, batches.clone(), rules).await?);
    let (size_bytes, kept) = (batches.iter().map(UnflushedBatch::size_bytes).sum(), Some(batches));
    Ok(UnflushedBatch(Arc::new(Contents::Spilled { runs, generation, size_bytes, kept })))
}

/// For a run that will be published at a stream time that is not known, so no row can be dropped.
fn keep_all(manifest: &ManifestWriter) -> DropRules {
    let meta = manifest.version().meta.clone().unwrap_or_default();
    DropRules { now: Timestamp::ZERO, ..DropRules::new(&meta, None) }
}

fn spill_cause(manifest: &ManifestWriter, size_bytes: u64) -> Cause {
    if manifest.io.can_spill_to_disk(size_bytes) { Cause::Spill } else { Cause::Flush }
}

pub async fn publish(
    manifest: &Arc<ManifestWriter>,
    compactions: &CompactionScheduler,
    batches: Vec<UnflushedBatch>,
    meta: PartitionMeta,
) -> Result<(), Error> {
    let (old, before) = (manifest.version().meta.clone(), FlushBase::of(&manifest.version()));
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
        assert!(!run.as_ref().is_some_and(|run| run.is_local()), "a flush is not in storage");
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
    let is_local = batches.iter().any(UnflushedBatch::is_local);
    // The first run of these rows to reach storage counts as flushed, and any later as compacted.
    let (first, last) = match is_local {
        true => (Cause::Spill, if under.is_none() { Cause::Flush } else { Cause::Overflow }),
        false => (Cause::Flush, Cause::Overflow),
    };
    let mut runs = Vec::from_iter(under);
    let first_rules = if is_whole { rules } else { partial };
    runs.extend(write_runs(&manifest, &batches, first_rules, first).await?);
    while runs.len() > SPILL_FAN_IN {
        // Only as many as leave one last merge, since each byte here is written once more.
        let count = (runs.len() - SPILL_FAN_IN + 1).min(SPILL_FAN_IN);
        let starts = 0..=runs.len() - count;
        let start = starts.min_by_key(|&start| input_bytes(&runs[start..][..count])).unwrap_or(0);
        let group = runs[start..][..count].to_vec();
        let has_room = is_local && manifest.io.can_spill_to_disk(input_bytes(&group));
        let cause = if has_room { Cause::Spill } else { Cause::Overflow };
        runs.splice(start..start + count, merge(&manifest, group, partial, cause).await?);
    }
    if runs.len() > 1 || runs.iter().any(|run| run.is_local()) {
        return merge(&manifest, runs, rules, last).await;
    }
    Ok(runs.pop())
}

async fn merge(
    manifest: &ManifestWriter,
    runs: Vec<Arc<Run>>,
    rules: &DropRules,
    cause: Cause,
) -> Result<Option<Arc<Run>>, Error> {
    let buffer_bytes = compaction_buffer_bytes(&manifest.io.resources, &runs);
    let grant = buffers(manifest, cause).acquire(buffer_bytes).await;
    compact(manifest, runs, rules, cause, grant, |_| ready(Ok(()))).await
}

fn buffers(manifest: &ManifestWriter, cause: Cause) -> &BufferLimit {
    let buffers = &manifest.io.resources.buffers;
    match cause {
        Cause::Flush => &buffers.flushes,
        Cause::Spill => &buffers.spills,
        Cause::Overflow | Cause::Compaction(_) => &buffers.overflows,
    }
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
    cause: Cause,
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
                written
                    .extend(write_run(manifest, std::mem::take(&mut stretch), rules, cause).await?);
                written.extend_from_slice(runs);
            }
        }
    }
    written.extend(write_run(manifest, stretch, rules, cause).await?);
    Ok(written)
}

/// A large run is split by key and written in parallel, since its task is probably waiting.
async fn write_run(
    manifest: &Arc<ManifestWriter>,
    batches: Vec<UnflushedBatch>,
    rules: &DropRules,
    cause: Cause,
) -> Result<Option<Arc<Run>>, Error> {
    if batches.is_empty() {
        return Ok(None);
    }
    let size_bytes: u64 = batches.iter().map(UnflushedBatch::size_bytes).sum();
    let part_bytes = MIN_SUBFLUSH_BYTES.min(2 * manifest.io.resources.config.file_bytes as u64);
    let parts = (size_bytes / part_bytes).min(MAX_SUBFLUSHES);
    if parts < 2 {
        return write_part(manifest, &batches, KeyRange::all(), size_bytes, rules, cause).await;
    }
    let write = |keys| {
        let (manifest, batches, rules) = (manifest.clone(), batches.clone(), rules.clone());
        let env = manifest.io.resources.env.clone();
        env.spawn_on(Pool::Flush, async move {
            write_part(&manifest, &batches, keys, size_bytes / parts, &rules, cause).await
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
    cause: Cause,
) -> Result<Option<Arc<Run>>, Error> {
    let is_whole = keys == KeyRange::all();
    let in_memory = || batches.iter().filter_map(in_memory);
    let (all_records, all_bytes) = (
        in_memory().map(MemoryBatch::records).sum::<usize>(),
        batches.iter().map(UnflushedBatch::size_bytes).sum::<u64>(),
    );
    let records = (all_records as f64 * size_bytes as f64 / all_bytes.max(1) as f64) as usize;
    let buffer_bytes = Output::buffer_bytes(&manifest.io.resources, size_bytes);
    let sort_bytes = (records * SORT_BYTES_PER_RECORD) as u64;
    let grant = buffers(manifest, cause).acquire(buffer_bytes + sort_bytes).await;
    let mut entries = Vec::with_capacity(records);
    for batch in in_memory() {
        let all = batch.entries().map(|(_, entry)| entry);
        entries.extend(all.filter(|entry| is_whole || keys.contains(entry.key)));
    }
    let order: Vec<_> = latest_by_key(&entries).collect();
    let mut output = Output::new(manifest, rules, cause, size_bytes, grant);
    for (position, &index) in order.iter().enumerate() {
        if let Some(&ahead) = order.get(position + FLUSH_PREFETCH_RECORDS) {
            let (key, value) = (entries[ahead].key, entries[ahead].value.unwrap_or_default());
            prefetch(key);
            prefetch(&value[..value.len().min(FLUSH_PREFETCH_VALUE_BYTES)]);
        }
        // Only a backfill's flush is split, and its blocks would evict those that other trees read.
        if output.push(entries[index], is_whole) {
            output.pause().await?;
        }
    }
    drop((entries, order));
    output.finish(0).await
}
