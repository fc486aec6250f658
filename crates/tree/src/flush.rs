//! Sorts unflushed batches into a run, and commits the manifest that adds it.
//!
//! If that run would at once be compacted with a few small ones, the flush merges into those instead.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::{ready, try_join_all};
use tidemark_env::{Pool, prefetch};
use tidemark_protocol::{KeyRange, SnapshotId, Timestamp};

use crate::compaction::{
    Cause, CompactionScheduler, DropRules, NewRows, compact, compact_in_parts,
    compaction_buffer_bytes, input_bytes, parts_of,
};
use crate::constants::{
    FLUSH_PREFETCH_BATCH_BYTES, FLUSHED_ROW_COPIES, HEADROOM_PART, MAX_INLINE_FLUSH_BYTES,
    MAX_SUBFLUSHES, MIN_SUBFLUSH_BYTES, MIN_SUBFLUSH_SORT_BYTES, SAMPLES_PER_SUBFLUSH,
    SORT_BYTES_PER_RECORD, SPILL_FAN_IN,
};
use crate::error::Error;
use crate::format::{Entry, FlushId, Kept, PartitionMeta, SnapshotChanges};
use crate::manifest::ManifestWriter;
use crate::resources::{BufferLimit, Priority};
use crate::row_cache::{FlushBase, apply_flush, save_image_with_flush};
use crate::version::{Contents, HotSet, MemoryBatch, Run, UnflushedBatch, Version, latest_by_key};

/// Moves `batches` out of memory: to the disk cache if that has room, or else to storage.
pub async fn spill(
    manifest: Arc<ManifestWriter>,
    batches: Vec<UnflushedBatch>,
) -> Result<UnflushedBatch, Error> {
    let cause = spill_cause(&manifest, batches.iter().map(UnflushedBatch::memory_bytes).sum());
    let runs = write_runs(&manifest, &batches, &keep_all(&manifest), cause).await?;
    Ok(spilled(&manifest, runs, size_bytes(&batches), None))
}

/// Writes `batches` to storage as one run, which a later [`publish`] has only to commit.
pub async fn write_pipelined(
    manifest: Arc<ManifestWriter>,
    batches: Vec<UnflushedBatch>,
) -> Result<UnflushedBatch, Error> {
    let rules = keep_all(&manifest);
    let run = flush(manifest.clone(), Vec::new(), batches.clone(), rules).await;
    let runs = Vec::from_iter(run.inspect_err(|_| blame_spills(&manifest, &batches))?);
    Ok(spilled(&manifest, runs, size_bytes(&batches), Some(batches)))
}

fn spilled(
    manifest: &ManifestWriter,
    runs: Vec<Arc<Run>>,
    size_bytes: u64,
    kept: Option<Vec<UnflushedBatch>>,
) -> UnflushedBatch {
    let (io, generation) = (&manifest.io, manifest.generation);
    let metas = runs.iter().flat_map(|run| &run.files).map(|file| &file.meta);
    let list_bytes = io.resources.file_lists.bytes_of(&io.paths.partition, metas);
    let files = Arc::new(io.resources.file_lists.charge(&io.paths.partition.task.job, list_bytes));
    UnflushedBatch(Arc::new(Contents::Spilled { runs, generation, size_bytes, kept, files }))
}

/// Call it when the flush of `batches` has failed.
fn blame_spills(manifest: &ManifestWriter, batches: &[UnflushedBatch]) {
    manifest.io.has_lost_spill.fetch_or(batches.iter().any(UnflushedBatch::is_local), Relaxed);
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
    changes: &SnapshotChanges,
) -> Result<(), Error> {
    let (old, before) = (manifest.version().meta.clone(), FlushBase::of(&manifest.version()));
    let old = old.filter(|old| !meta.dropped && old.incarnation == meta.incarnation);
    let starts_empty = old.is_none();
    if old.is_some_and(|old| old.offset < meta.offset) {
        manifest.io.retry_until_available(|| manifest.check_files()).await?;
    }
    let (mut absorbed, mut run) = (Vec::new(), None);
    if !meta.dropped && size_bytes(&batches) > 0 {
        (absorbed, run) = match write(manifest, compactions, &batches, &meta, starts_empty).await {
            Ok(written) => written,
            Err(error) => {
                blame_spills(manifest, &batches);
                return Err(manifest.explain(error).await);
            }
        };
        assert!(!run.as_ref().is_some_and(|run| run.is_local()), "a flush is not in storage");
    }
    let nearest = Vec::from_iter(batches.iter().flat_map(UnflushedBatch::nearest).cloned());
    let mut image = None;
    if !starts_empty && size_bytes(&batches) > 0 {
        let version = manifest.version();
        let older = version.runs.iter().filter(|run| !is_among(&absorbed, run));
        let runs = Vec::from_iter(older.chain(&run).cloned());
        image = Box::pin(save_image_with_flush(&version, &runs, (&nearest, &meta))).await?;
    }
    let puts_back = starts_empty && meta.is_put_back;
    let snapshot = meta.opened_at_snapshot.filter(|_| starts_empty);
    let change = |base: &Version| {
        let mut runs = Vec::new();
        if starts_empty {
            compactions.cancel_all();
        } else {
            runs = unexpired(compactions, base, &meta);
            runs.retain(|run| !is_among(&absorbed, run));
        }
        let kept = kept_beside(base, &meta, starts_empty);
        let mut next = Version { kept, ..base.next(Some(meta), runs) };
        next.flush_id = FlushId(next.number);
        if puts_back {
            next.runs = base.predecessors_runs(next.flush_id);
        } else if let Some(id) = snapshot {
            (next.runs, next.rewound) = (open_snapshot(base, id), next.flush_id);
        }
        next.runs.extend(run.map(|run| run.of_flush_id(next.flush_id, None)));
        if puts_back || !absorbed.is_empty() {
            next.purged = next.flush_id;
        }
        next.hot_set.take_if(|_| starts_empty);
        next.hot_set =
            image.map(|parts| HotSet { flush_id: next.flush_id, parts }).or(next.hot_set);
        Some(next.with_snapshot_changes(changes))
    };
    let committed = manifest.commit(change).await;
    compactions.release_reserved();
    committed?;
    // Nobody has looked at these files while they were only kept, so they count as missing until they are
    // listed. That is noted only now, since a check forgets the files that the current version lacks.
    if puts_back || snapshot.is_some() {
        manifest.missing.update(&[], manifest.version().file_ids()).await;
    }
    if size_bytes(&batches) > 0 {
        manifest.io.has_lost_spill.store(false, Relaxed);
    }
    if starts_empty || !apply_flush(manifest.version(), before, nearest).await {
        manifest.versions.start_row_catch_up(Priority::Warming);
    }
    manifest.version().rows.changed.notify_one();
    Ok(())
}

/// What the manifest after `base` keeps beside its state, which is `meta`.
fn kept_beside(base: &Version, meta: &PartitionMeta, starts_empty: bool) -> Kept {
    let predecessor = match meta.replay {
        Some(_) if starts_empty => base.kept_through_drop(),
        Some(_) => base.kept.predecessor.clone(),
        None => None,
    };
    Kept { predecessor, snapshots: base.kept.snapshots.clone() }
}

/// The runs of a snapshot that `version` is known to have.
fn open_snapshot(version: &Version, id: SnapshotId) -> Vec<Arc<Run>> {
    let snapshot = version.kept.snapshots.get(id).expect("an open names a snapshot that exists");
    version.at_snapshot(snapshot).runs
}

/// Writes the run of `batches`. Returns the runs that it has absorbed too.
async fn write(
    manifest: &Arc<ManifestWriter>,
    compactions: &CompactionScheduler,
    batches: &[UnflushedBatch],
    meta: &PartitionMeta,
    starts_empty: bool,
) -> Result<(Vec<Arc<Run>>, Option<Arc<Run>>), Error> {
    let write_over = async |absorbed: Vec<Arc<Run>>| {
        let mut older = if starts_empty { Vec::new() } else { manifest.version().runs.clone() };
        older.retain(|run| !is_among(&absorbed, run));
        let rules = DropRules { older: Some(older), ..DropRules::new(meta, None) };
        let flush = flush(manifest.clone(), absorbed.clone(), batches.to_vec(), rules);
        let is_small = size_bytes(batches) + input_bytes(&absorbed) <= MAX_INLINE_FLUSH_BYTES;
        // A thread that gave way would hold up its requests to storage.
        let pool = if is_small && !manifest.io.gives_way() { Pool::Storage } else { Pool::Flush };
        let run = manifest.io.spawn_on(pool, flush).await?;
        Ok((absorbed, run))
    };
    if !starts_empty {
        if let Some(youngest) = compactions.reserve_run_at_cap() {
            return write_over(vec![youngest]).await;
        }
        // A task stands still while its open flushes, so that leaves any merge to later ones.
        let is_for_open = manifest.version().meta.as_ref().is_some_and(|it| it.epoch != meta.epoch);
        if !is_for_open
            && can_merge(manifest, batches)
            && let due = compactions.reserve_due_runs(size_bytes(batches), meta)
            && !due.is_empty()
        {
            // A corrupt run is left to a compaction, which can fail without ending the term.
            match write_over(due).await {
                Err(Error::Corrupt { .. }) => compactions.release_reserved(),
                written => {
                    compactions.note_flush(size_bytes(batches), None);
                    return written;
                }
            }
        }
    }
    let (absorbed, run) = write_over(Vec::new()).await?;
    if let Some(run) = &run {
        compactions.note_flush(size_bytes(batches), Some(run.shape.bytes));
    }
    Ok((absorbed, run))
}

fn is_among(runs: &[Arc<Run>], run: &Arc<Run>) -> bool {
    runs.iter().any(|it| Arc::ptr_eq(it, run))
}

fn size_bytes(batches: &[UnflushedBatch]) -> u64 {
    batches.iter().map(UnflushedBatch::size_bytes).sum()
}

/// Whether `batches` are all in memory, and so few that one job can merge them with runs.
fn can_merge(manifest: &ManifestWriter, batches: &[UnflushedBatch]) -> bool {
    size_bytes(batches) < 2 * MIN_SUBFLUSH_BYTES
        && batches.iter().all(|batch| in_memory(batch).is_some())
        && sort_parts(manifest, batches) <= 1
}

/// In how many parts `batches` must be sorted, for each to fit in the budget's headroom.
fn sort_parts(manifest: &ManifestWriter, batches: &[UnflushedBatch]) -> u64 {
    let records: usize = batches.iter().filter_map(in_memory).map(MemoryBatch::records).sum();
    let headroom_bytes = manifest.io.resources.config.memory_bytes / HEADROOM_PART;
    ((records * SORT_BYTES_PER_RECORD) as u64).div_ceil(headroom_bytes.max(MIN_SUBFLUSH_SORT_BYTES))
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
        files.retain(|file| !file.meta.expired(&meta.tree_settings(), meta.stream_time));
        if files.len() == run.files.len() || !compactions.try_reserve(run) {
            runs.push(run.clone());
        } else {
            let rest = Run::new(files, run.shape.replaced_rows);
            runs.extend(rest.map(|rest| rest.of_flush_id(run.flush_id, run.partial_from)));
        }
    }
    runs
}

/// One run of `batches` on top of `under`, or none if no row is left.
async fn flush(
    manifest: Arc<ManifestWriter>,
    under: Vec<Arc<Run>>,
    batches: Vec<UnflushedBatch>,
    rules: DropRules,
) -> Result<Option<Arc<Run>>, Error> {
    if !under.is_empty() && can_merge(&manifest, &batches) {
        let (keys, cause) = (KeyRange::all(), Cause::Merge);
        return write_part(&manifest, under, &batches, keys, 1, &rules, cause).await;
    }
    // A tombstone may hide a row in another part of the same flush.
    let (partial, rules) = (&DropRules { older: None, ..rules.clone() }, &rules);
    let is_whole = under.is_empty() && batches.iter().all(|batch| in_memory(batch).is_some());
    let is_local = batches.iter().any(UnflushedBatch::is_local);
    // The first run of these rows to reach storage counts as flushed, and any later as compacted.
    let (first, last) = match is_local {
        true => (Cause::Spill, if under.is_empty() { Cause::Flush } else { Cause::Merge }),
        false => (Cause::Flush, Cause::Merge),
    };
    let mut runs = under;
    let first_rules = if is_whole { rules } else { partial };
    runs.extend(write_runs(&manifest, &batches, first_rules, first).await?);
    while runs.len() > SPILL_FAN_IN {
        // Only as many as leave one last merge, since each byte here is written once more.
        let count = (runs.len() - SPILL_FAN_IN + 1).min(SPILL_FAN_IN);
        let starts = 0..=runs.len() - count;
        let start = starts.min_by_key(|&start| input_bytes(&runs[start..][..count])).unwrap_or(0);
        let group = runs[start..][..count].to_vec();
        let has_room = is_local && manifest.io.can_spill_to_disk(input_bytes(&group));
        let cause = if has_room { Cause::Spill } else { Cause::Merge };
        runs.splice(start..start + count, merge(&manifest, group, partial, cause).await?);
    }
    if runs.len() > 1 || runs.iter().any(|run| run.is_local()) {
        return merge(&manifest, runs, rules, last).await;
    }
    Ok(runs.pop())
}

async fn merge(
    manifest: &Arc<ManifestWriter>,
    runs: Vec<Arc<Run>>,
    rules: &DropRules,
    cause: Cause,
) -> Result<Option<Arc<Run>>, Error> {
    let buffer_bytes = compaction_buffer_bytes(&manifest.io.resources, &runs, 0);
    let grant = buffers(manifest, cause).acquire(buffer_bytes).await;
    if let Some(parts) = parts_of(manifest, &runs) {
        return compact_in_parts(manifest, (runs, parts), rules, cause, grant).await;
    }
    let keys = KeyRange::all();
    compact(manifest, (runs, &keys), NewRows::default(), rules, cause, grant, |_| ready(Ok(())))
        .await
}

fn buffers(manifest: &ManifestWriter, cause: Cause) -> &BufferLimit {
    let buffers = &manifest.io.resources.buffers;
    match cause {
        Cause::Flush => &buffers.flushes,
        Cause::Spill => &buffers.spills,
        Cause::Merge | Cause::Compaction(_) => &buffers.merges,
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
    let part_bytes = MIN_SUBFLUSH_BYTES.min(2 * manifest.io.resources.config.file_bytes as u64);
    let parts = (size_bytes(&batches) / part_bytes).min(MAX_SUBFLUSHES);
    let parts = parts.max(sort_parts(manifest, &batches));
    if parts < 2 {
        return write_part(manifest, Vec::new(), &batches, KeyRange::all(), 1, rules, cause).await;
    }
    let write = |keys| {
        let (manifest, batches, rules) = (manifest.clone(), batches.clone(), rules.clone());
        manifest.io.clone().spawn_on(Pool::Flush, async move {
            write_part(&manifest, Vec::new(), &batches, keys, parts, &rules, cause).await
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

/// The `keys` of `batches`, which are one of so many `parts`, merged with the runs `under` them.
async fn write_part(
    manifest: &Arc<ManifestWriter>,
    under: Vec<Arc<Run>>,
    batches: &[UnflushedBatch],
    keys: KeyRange,
    parts: u64,
    rules: &DropRules,
    cause: Cause,
) -> Result<Option<Arc<Run>>, Error> {
    let in_memory = || batches.iter().filter_map(in_memory);
    let records = in_memory().map(MemoryBatch::records).sum::<usize>() / parts as usize;
    let size_bytes = size_bytes(batches) / parts;
    let buffer_bytes = compaction_buffer_bytes(&manifest.io.resources, &under, size_bytes);
    let sort_bytes = (records * SORT_BYTES_PER_RECORD) as u64;
    let row_bytes =
        FLUSHED_ROW_COPIES * in_memory().map(MemoryBatch::huge_row_bytes).max().unwrap_or(0);
    let grant = buffers(manifest, cause).acquire(buffer_bytes + sort_bytes + row_bytes).await;
    let mut entries = Vec::with_capacity(if parts == 1 { records } else { records + records / 4 });
    for batch in in_memory() {
        // Its records have long left the processor's cache, and each is found through the one before.
        prefetch(&batch.bytes()[..batch.bytes().len().min(FLUSH_PREFETCH_BATCH_BYTES)]);
        let all = batch.entries().map(|(_, entry)| entry);
        match parts {
            1 => entries.extend(all),
            _ => {
                all.filter(|it| keys.contains(it.key)).for_each(|it| push_within(&mut entries, it))
            }
        }
    }
    // Only a backfill's flush is split, and its blocks would evict those that other trees read.
    let new_rows = NewRows::new(entries, size_bytes, parts == 1);
    compact(manifest, (under, &KeyRange::all()), new_rows, rules, cause, grant, |_| ready(Ok(())))
        .await
}

/// Drops overwritten entries before it lets `entries` grow. A split by key cannot share out the
/// records of one key, however many they are.
fn push_within<'a>(entries: &mut Vec<Entry<'a>>, entry: Entry<'a>) {
    if entries.len() == entries.capacity() {
        let latest: Vec<_> = latest_by_key(entries).map(|index| entries[index]).collect();
        entries.clear();
        entries.reserve_exact(2 * latest.len());
        entries.extend(latest);
    }
    entries.push(entry);
}
