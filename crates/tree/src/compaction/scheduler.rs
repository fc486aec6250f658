//! Starts the compactions that the picker chooses, and commits their results.
//!
//! It acts after a commit, or when ranges report dead rows, so an idle tree has no timer.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_env::{Instant, Pool, Spawned};
use tidemark_protocol::KeyRange;

use super::disk_pressure::ReclaimThreshold;
use super::job::{compact, compaction_buffer_bytes, input_bytes};
use super::new_rows::NewRows;
use super::output::{Cause, DropRules};
use super::picker;
use super::stats::CompactionStats;
use super::subcompaction::{compact_in_parts, parts_of};
use crate::constants::{
    BACKGROUND_QUEUE_POLL, CORRUPT_RUN_QUARANTINE, DUE_RUNS, MAX_MERGING_FLUSH_BYTES,
    READ_TRIGGER_INTERVAL, TARGET_RUNS, URGENT_UNFLUSHED_SHARE,
};
use crate::error::Error;
use crate::format::{FlushId, MAX_RUNS, PartitionMeta, SstId, TreeSettings};
use crate::manifest::{ManifestWriter, Upcoming};
use crate::resources::{Counter, GaugeGuard};
use crate::sst::Sst;
use crate::version::{Run, RunShape, Version};

/// One for each tree of which this node is the primary. Its tasks keep it alive until it is stopped.
pub struct CompactionScheduler {
    manifest: Arc<ManifestWriter>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_stopped: bool,
    running: Vec<Compaction>,
    started: u64,
    /// The runs that the current flush is going to replace.
    reserved: Vec<Arc<Run>>,
    stats: CompactionStats,
    /// As last reported by a follower.
    followers_disk_percent: u32,
    /// The paths of corrupt SSTs, and until when to avoid them.
    quarantined: Vec<(String, Instant)>,
    read_trigger: Option<Spawned<()>>,
}

struct Compaction {
    number: u64,
    inputs: Vec<Arc<Run>>,
    /// The input that a stage is replacing.
    staged: Option<Arc<Run>>,
    /// It frees space on a disk that is filling up, or room for files.
    is_urgent: bool,
    /// What it asks of the pacer.
    demand: Option<GaugeGuard>,
    /// Its tree has [`DUE_RUNS`], or it is urgent.
    due: Option<GaugeGuard>,
    /// Its tree has no free run slot, and the node no disk cache.
    overdue: Option<GaugeGuard>,
    _upcoming: Upcoming,
    _debt: GaugeGuard,
    _task: Spawned<()>,
}

impl State {
    fn compaction(&mut self, number: u64) -> Option<&mut Compaction> {
        self.running.iter_mut().find(|compaction| compaction.number == number)
    }

    /// Whether a compaction or a flush is going to replace `run`.
    fn is_taken(&self, run: &Arc<Run>) -> bool {
        let inputs = self.running.iter().flat_map(|it| it.inputs.iter().chain(&it.staged));
        inputs.chain(&self.reserved).any(|taken| Arc::ptr_eq(taken, run))
    }

    /// How many of `runs`, from the oldest, no new compaction may take.
    fn busy(&self, runs: &[Arc<Run>]) -> usize {
        let is_busy = |run: &Arc<Run>| self.is_taken(run) || self.is_quarantined(run);
        runs.iter().take(MAX_RUNS - 1).rposition(is_busy).map_or(0, |index| index + 1)
    }

    fn is_quarantined(&self, run: &Run) -> bool {
        self.quarantined.iter().any(|(path, _)| run.files.iter().any(|file| file.path == *path))
    }
}

impl CompactionScheduler {
    pub fn start(manifest: &Arc<ManifestWriter>) -> Arc<Self> {
        let stats = CompactionStats::staggered(manifest.io.resources.env.random());
        let state = Mutex::new(State { stats, ..State::default() });
        let scheduler = Arc::new(Self { manifest: manifest.clone(), state });
        scheduler.schedule();
        let read_trigger = manifest.io.resources.env.spawn(scheduler.clone().read_trigger_loop());
        scheduler.state.lock().read_trigger = Some(read_trigger);
        scheduler
    }

    pub fn stop(&self) {
        let mut state = self.state.lock();
        (state.is_stopped, state.read_trigger) = (true, None);
        state.running.clear();
    }

    /// Call it only from within a commit, since then no compaction is in one of its own.
    pub fn cancel_all(&self) {
        self.state.lock().running.clear();
    }

    pub fn note_followers_disk(&self, percent: u32) {
        self.state.lock().followers_disk_percent = percent;
    }

    /// Notes a flush of `record_bytes`, with the size of its run if that has no other rows.
    pub fn note_flush(&self, record_bytes: u64, run_bytes: Option<u64>) {
        let (resources, stats) = (&self.manifest.io.resources, &mut self.state.lock().stats);
        run_bytes.inspect(|&run_bytes| stats.note_packing(record_bytes, run_bytes));
        let size_bytes = run_bytes.unwrap_or(stats.run_bytes(record_bytes));
        resources.pacer.note_flush(size_bytes);
        stats.note_flush(size_bytes);
        stats.note_flush_time(resources.env.now());
    }

    /// Reserves `run` for the current flush, unless a compaction has it.
    pub fn try_reserve(&self, run: &Arc<Run>) -> bool {
        let mut state = self.state.lock();
        let is_free = !state.is_taken(run);
        state.reserved.extend(is_free.then(|| run.clone()));
        is_free
    }

    /// Reserves the youngest run for the current flush, if there is no run slot for another.
    pub fn reserve_run_at_cap(&self) -> Option<Arc<Run>> {
        let mut state = self.state.lock();
        let youngest = self.manifest.version().runs.get(MAX_RUNS - 1).cloned();
        assert!(youngest.as_ref().is_none_or(|run| !state.is_taken(run)));
        state.reserved.extend(youngest.clone());
        youngest
    }

    /// Reserves the runs that would be compacted with a flush of `record_bytes` as soon as it ended,
    /// if they are small and at hand, and the pacer has room. Merging into those spares an SST and a
    /// commit, and without a disk cache a GET. So does the youngest run, whenever that is in memory.
    pub fn reserve_due_runs(&self, record_bytes: u64, meta: &PartitionMeta) -> Vec<Arc<Run>> {
        let mut state = self.state.lock();
        let (version, now) = (self.manifest.version(), meta.stream_time);
        // The flush's commit is going to drop these.
        let is_gone = |run: &&Arc<Run>| meta.tree_settings().all_expired(run.shape.newest, now);
        let runs = &version.runs[version.runs.iter().take_while(is_gone).count()..];
        let bytes = state.stats.run_bytes(record_bytes);
        let busy = state.busy(runs);
        let young = runs[busy..].last().filter(|run| run.is_in_memory());
        let (older, young) = runs.split_at(runs.len() - usize::from(young.is_some()));
        let flush = RunShape { bytes, oldest: now, newest: now, ..RunShape::default() };
        let flush = young.first().map_or(flush, |run| RunShape {
            bytes: run.shape.bytes + bytes,
            newest: now,
            ..run.shape
        });
        let shapes = Vec::from_iter(older.iter().map(|run| run.shape).chain([flush]));
        let choice = picker::choose(&shapes, busy, &settings_of(runs, meta), now, &state.stats);
        let resources = &self.manifest.io.resources;
        let is_quick = |due: &&[Arc<Run>]| {
            let is_at_hand = match resources.disk {
                Some(_) => due.iter().flat_map(|run| &run.files).all(|file| file.is_on_disk()),
                // It would wait for its GETs with the memory of its segments, and with buffers that other flushes need.
                None => {
                    !resources.gets.is_scarce()
                        && !resources.gets.is_used_up()
                        && resources.memory.unflushed_share() < URGENT_UNFLUSHED_SHARE
                }
            };
            is_at_hand
                && input_bytes(due) + bytes <= MAX_MERGING_FLUSH_BYTES
                && resources.pacer.try_charge(input_bytes(due))
        };
        let due = choice.filter(|it| it.end == shapes.len()).map(|it| &runs[it.start..]);
        let due = due.filter(is_quick).unwrap_or(young);
        state.reserved.extend_from_slice(due);
        due.to_vec()
    }

    pub fn release_reserved(&self) {
        self.state.lock().reserved.clear();
    }

    /// Starts the compactions that are due, and tells the pacer how long they may take.
    pub fn schedule(self: &Arc<Self>) {
        let (io, env) = (&self.manifest.io, &self.manifest.io.resources.env);
        let mut state = self.state.lock();
        let version = self.manifest.version();
        let Some(meta) = &version.meta else { return };
        if state.is_stopped || self.manifest.is_superseded() {
            return;
        }
        state.quarantined.retain(|(_, until)| env.now() < *until);
        let shapes: Vec<_> = version.runs.iter().map(|run| run.shape).collect();
        state.stats.is_filling = meta.is_filling();
        state.stats.skipped_rows += io.stats.skipped_tombstones.take();
        let settings = settings_of(&version.runs, meta);
        loop {
            let busy = state.busy(&version.runs);
            let (settings, now, stats) = (&settings, meta.stream_time, &state.stats);
            let reclaim = |threshold: Option<ReclaimThreshold>| {
                picker::reclaim(&shapes, settings, now, stats, threshold.filter(|_| busy == 0)?)
            };
            let choose = || picker::choose(&shapes, busy, settings, now, stats);
            let (resources, job) = (&io.resources, &io.paths.partition.task.job);
            let reclaimed = reclaim(ReclaimThreshold::new(resources, state.followers_disk_percent))
                .inspect(|_| io.stats.count(Counter::DiskPressureCompactions, 1))
                .or_else(|| reclaim(ReclaimThreshold::for_files(resources, job)));
            let is_urgent = reclaimed.is_some();
            let Some(choice) = reclaimed.or_else(choose) else { break };
            let rules = DropRules::new(meta, Some(&version.runs[..choice.start]));
            let inputs = version.runs[choice].to_vec();
            state.started += 1;
            let number = state.started;
            let _upcoming = self.manifest.updates.start_compaction(number);
            let _task =
                io.spawn_on(Pool::Compaction, self.clone().run(number, inputs.clone(), rules));
            let _debt = io.resources.compactions.debt_bytes.add(input_bytes(&inputs));
            state.running.push(Compaction {
                number,
                inputs,
                staged: None,
                is_urgent,
                demand: None,
                due: None,
                overdue: None,
                _upcoming,
                _debt,
                _task,
            });
        }
        let State { running, stats, .. } = &mut *state;
        let is_overdue = version.runs.len() == MAX_RUNS && io.resources.disk.is_none();
        for Compaction { inputs, is_urgent, demand, due, overdue, .. } in running {
            let is_due = *is_urgent || version.runs.len() >= DUE_RUNS;
            *due = is_due.then(|| io.resources.compactions.due.add(1));
            *overdue = is_overdue.then(|| io.resources.gets.overdue_compactions.add(1));
            let free_run_slots = if *is_urgent { 0 } else { MAX_RUNS - version.runs.len() };
            let mut within = stats.time_to_compact(free_run_slots.min(MAX_RUNS - TARGET_RUNS - 1));
            if !*is_urgent && !is_overdue {
                within = within.max(stats.least_time_to_compact(input_bytes(inputs)));
            }
            *demand = Some(io.resources.pacer.demand(input_bytes(inputs), within));
        }
    }

    /// Read-triggered compaction: a tree whose ranges skip dead rows may have no more flushes.
    async fn read_trigger_loop(self: Arc<Self>) {
        let io = &self.manifest.io;
        loop {
            io.stats.skipped_tombstones.has_grown.notified().await;
            self.schedule();
            io.resources.env.sleep(READ_TRIGGER_INTERVAL).await;
        }
    }

    async fn run(self: Arc<Self>, number: u64, inputs: Vec<Arc<Run>>, rules: DropRules) {
        let io = &self.manifest.io;
        if let Err(error) = self.try_run(number, inputs, rules).await
            && let Error::Corrupt { object, problem } = self.manifest.explain(error).await
        {
            tracing::error!(object, problem, "a compaction met a corrupt file");
            io.stats.count(Counter::FailedCompactions, 1);
            let until = io.resources.env.now() + CORRUPT_RUN_QUARANTINE;
            self.state.lock().quarantined.push((object.clone(), until));
            _ = self.manifest.check_file(&object).await;
        }
        // This drops the task's own handle, so nothing after it may wait.
        self.state.lock().running.retain(|compaction| compaction.number != number);
        self.schedule();
    }

    async fn try_run(
        &self,
        number: u64,
        inputs: Vec<Arc<Run>>,
        rules: DropRules,
    ) -> Result<(), Error> {
        let (manifest, io, resources) =
            (&self.manifest, &self.manifest.io, &self.manifest.io.resources);
        let (cause, input_bytes) = (Cause::Compaction(number), input_bytes(&inputs));
        let flushed_bytes = self.state.lock().stats.flushed_bytes;
        while manifest.version().runs.len() < MAX_RUNS
            && inputs.iter().flat_map(|run| &run.files).any(|file| file.awaits_fill())
        {
            resources.env.sleep(BACKGROUND_QUEUE_POLL).await;
        }
        if !inputs.iter().flat_map(|run| &run.files).all(|file| file.is_on_disk()) {
            resources.gets.wait_for_background_queue().await;
        }
        let buffer_bytes = compaction_buffer_bytes(resources, &inputs, 0);
        let grant = resources.compactions.acquire(input_bytes, buffer_bytes).await;
        let began = resources.env.now();
        let _running = resources.compactions.running.add(1);
        let files = inputs.iter().flat_map(|run| &run.files);
        let files: Vec<_> = files.map(|file| (file.meta.id(), file.meta.rows)).collect();
        let commit_stage = |files| self.commit_stage(number, files);
        let compacted = match parts_of(manifest, &inputs) {
            Some(parts) => {
                compact_in_parts(manifest, (inputs, parts), &rules, cause, grant).await?
            }
            None => {
                let inputs = (inputs, &KeyRange::all());
                compact(manifest, inputs, NewRows::default(), &rules, cause, grant, commit_stage)
                    .await?
            }
        };
        let is_purge = rules.older.as_ref().is_some_and(Vec::is_empty);
        let read_rows = rewritten_rows(&files, compacted.as_deref());
        drop(rules);
        let change = |base: &Version| {
            replace(base, &self.state.lock().compaction(number)?.inputs, compacted)
        };
        manifest.commit(change).await?;
        let took = resources.env.now() - began;
        tracing::debug!(partition = %io.paths.partition, input_bytes, ?took, "compacted");
        let stats = &mut self.state.lock().stats;
        stats.note_compaction(input_bytes, flushed_bytes);
        if is_purge {
            io.stats.skipped_tombstones.take();
            (stats.skipped_rows, stats.purged_rows) = (0, Some(read_rows));
        }
        Ok(())
    }

    /// Commits `files` in place of the oldest input of a running compaction.
    async fn commit_stage(&self, number: u64, files: Vec<Arc<Sst>>) -> Result<(), Error> {
        let ids = files.iter().map(|file| file.meta.id()).collect();
        let change = |base: &Version| {
            let mut state = self.state.lock();
            let compaction = state.compaction(number)?;
            // The run now has changes from all the inputs, and the compaction may never finish.
            let (old, flush_id) = (&compaction.inputs[0], latest_flush_id(&compaction.inputs));
            let partial_from = old.partial_from.or(Some(old.shape.newest));
            let new = Run::new(files, old.shape.replaced_rows)?.of_flush_id(flush_id, partial_from);
            let mut next = base.next(base.meta.clone(), base.runs.clone());
            *next.runs.iter_mut().find(|run| Arc::ptr_eq(run, old))? = new.clone();
            if compaction.inputs.iter().any(|run| run.shape.tombstones > 0) {
                next.purged = next.purged.max(flush_id);
            }
            // Until the commit has ended, either may be the one in the tree.
            compaction.staged = Some(std::mem::replace(&mut compaction.inputs[0], new));
            Some(next)
        };
        self.manifest.commit(change).await?;
        self.manifest.updates.forget_uploads(number, &ids);
        self.manifest.io.stats.count(Counter::CompactionStages, 1);
        let _old = self.state.lock().compaction(number).and_then(|it| it.staged.take());
        Ok(())
    }
}

/// The rows in those of a compaction's `files` that did not pass into `compacted` as they were.
fn rewritten_rows(files: &[(SstId, u32)], compacted: Option<&Run>) -> u64 {
    let kept: BTreeSet<_> =
        compacted.iter().flat_map(|run| &run.files).map(|it| it.meta.id()).collect();
    files.iter().filter(|(id, _)| !kept.contains(id)).map(|&(_, rows)| u64::from(rows)).sum()
}

/// Not always the youngest's, since one that a compaction left half done has that compaction's.
fn latest_flush_id(runs: &[Arc<Run>]) -> FlushId {
    runs.iter().map(|run| run.flush_id).max().unwrap_or_default()
}

/// `base` with `compacted` in place of `inputs`, unless those are gone.
fn replace(base: &Version, inputs: &[Arc<Run>], compacted: Option<Arc<Run>>) -> Option<Version> {
    let start = base.runs.iter().position(|run| Arc::ptr_eq(run, &inputs[0]))?;
    let mut runs = base.runs.clone();
    let flush_id = latest_flush_id(inputs);
    let is_purge = compacted.as_ref().map_or(0, |run| run.shape.tombstones)
        < inputs.iter().map(|run| run.shape.tombstones).sum();
    let purged = if is_purge { base.purged.max(flush_id) } else { base.purged };
    let compacted = compacted.map(|run| run.of_flush_id(flush_id, Run::partial_from(inputs)));
    let replaced = runs.splice(start..start + inputs.len(), compacted);
    assert!(replaced.zip(inputs).all(|(run, input)| Arc::ptr_eq(&run, input)));
    Some(Version { purged, ..base.next(base.meta.clone(), runs) })
}

/// Those by which the picker judges `runs`.
fn settings_of(runs: &[Arc<Run>], meta: &PartitionMeta) -> TreeSettings {
    let files = runs.iter().flat_map(|run| &run.files);
    meta.tree_settings().narrowed(files.flat_map(|file| file.meta.members().tags()))
}
