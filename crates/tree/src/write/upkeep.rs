//! A primary's background work. It starts when a swap or a slow range calls for it,
//! so an idle tree has none.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidemark_env::{Instant, Pool, Spawned};

use super::output::{Cause, Output, Rules};
use super::primary::ManifestWriter;
use super::sweep::Sweeps;
use super::traffic::Traffic;
use super::{compaction, policy};
use crate::Error;
use crate::file::File;
use crate::forest::{Counter, Part, bargain};
use crate::format::{Edition, FileId, FileInfo, MAX_RUNS};
use crate::home::Home;
use crate::version::{Run, Version};

/// How long compactions keep away from a run in which one of them met damage.
const QUARANTINE: Duration = Duration::from_secs(300);
const WASTE_INTERVAL: Duration = Duration::from_millis(100);

pub struct Upkeep {
    stopped: bool,
    compactions: Vec<Compaction>,
    compactions_started: u64,
    /// The runs that the flush at hand is going to replace.
    reserved: Vec<Arc<Run>>,
    pub traffic: Traffic,
    /// As the last one to answer said.
    pub followers_disk_percent: u32,
    /// The paths of corrupt files, and until when to avoid them.
    quarantined: Vec<(String, Instant)>,
    pub sweeps: Sweeps,
    pub waste_watch: Option<Spawned<()>>,
    pub saver: Option<Spawned<()>>,
}

struct Compaction {
    number: u64,
    inputs: Vec<Arc<Run>>,
    /// The input that a stage is replacing.
    staged: Option<Arc<Run>>,
    uploaded: Vec<FileInfo>,
    _debt: Part,
    _task: Spawned<()>,
}

impl Upkeep {
    pub fn new(home: &Home) -> Self {
        Self {
            stopped: false,
            compactions: Vec::new(),
            compactions_started: 0,
            reserved: Vec::new(),
            traffic: Traffic::default(),
            followers_disk_percent: 0,
            quarantined: Vec::new(),
            sweeps: Sweeps::new(home),
            waste_watch: None,
            saver: None,
        }
    }

    pub fn stop(&mut self) {
        self.stopped = true;
        self.waste_watch = None;
        self.compactions.clear();
        self.sweeps.stop();
        self.saver = None;
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped
    }

    /// Ends the compactions. Only a swap in the making may call this, since then none of them is in one.
    pub fn cancel_compactions(&mut self) {
        self.compactions.clear();
    }

    pub fn upcoming(&self) -> Vec<FileInfo> {
        self.compactions.iter().flat_map(|compaction| &compaction.uploaded).cloned().collect()
    }

    fn compaction(&mut self, number: u64) -> Option<&mut Compaction> {
        self.compactions.iter_mut().find(|compaction| compaction.number == number)
    }

    pub fn note_upload(&mut self, number: u64, info: &FileInfo) {
        if let Some(compaction) = self.compaction(number) {
            compaction.uploaded.push(info.clone());
        }
    }

    /// Keeps compactions away from `run` until the flush at hand has ended.
    pub fn reserve(&mut self, run: &Arc<Run>) {
        self.reserved.push(run.clone());
    }

    pub fn end_flush(&mut self) {
        self.reserved.clear();
    }

    /// Whether a compaction or a flush is going to replace `run`.
    pub fn is_taken(&self, run: &Arc<Run>) -> bool {
        let inputs = self
            .compactions
            .iter()
            .flat_map(|compaction| compaction.inputs.iter().chain(&compaction.staged));
        inputs.chain(&self.reserved).any(|taken| Arc::ptr_eq(taken, run))
    }

    fn is_quarantined(&self, run: &Run) -> bool {
        self.quarantined.iter().any(|(path, _)| run.files.iter().any(|file| file.path == *path))
    }
}

impl ManifestWriter {
    /// For a flush: takes the youngest run if there is no place for another.
    pub fn take_run_at_cap(&self) -> Option<Arc<Run>> {
        let mut upkeep = self.upkeep.lock();
        let youngest = self.version().runs.get(MAX_RUNS - 1).cloned();
        assert!(youngest.as_ref().is_none_or(|run| !upkeep.is_taken(run)));
        upkeep.reserved.extend(youngest.clone());
        youngest
    }

    /// Starts the compactions that the policy wants.
    pub fn plan_compactions(self: &Arc<Self>) {
        let env = &self.home.forest.env;
        let mut upkeep = self.upkeep.lock();
        let version = self.version();
        let Some(head) = &version.head else { return };
        if upkeep.stopped || *self.superseded.borrow() {
            return;
        }
        upkeep.quarantined.retain(|(_, until)| env.now() < *until);
        let shapes: Vec<_> = version.runs.iter().map(|run| run.shape).collect();
        upkeep.traffic.wasted_rows += self.home.waste.take();
        loop {
            let is_busy = |run: &Arc<Run>| upkeep.is_taken(run) || upkeep.is_quarantined(run);
            let last_busy = version.runs.iter().take(MAX_RUNS - 1).rposition(is_busy);
            let busy = last_busy.map_or(0, |index| index + 1);
            let (settings, now, traffic) = (head.settings, head.stream_time, &upkeep.traffic);
            let reclaim = || {
                let bargain = bargain(&self.home.forest, upkeep.followers_disk_percent)
                    .filter(|_| busy == 0)?;
                let choice = policy::reclaim(&shapes, settings, now, traffic, bargain)?;
                self.home.count(Counter::DiskPressureCompactions, 1);
                Some(choice)
            };
            let choose = || policy::choose(&shapes, busy, settings, now, traffic);
            let Some(choice) = reclaim().or_else(choose) else { return };
            let rules = Rules::new(head, Some(&version.runs[..choice.start]));
            let inputs = version.runs[choice].to_vec();
            upkeep.compactions_started += 1;
            let number = upkeep.compactions_started;
            let task = env
                .spawn_on(Pool::Compaction, self.clone().compaction(number, inputs.clone(), rules));
            let debt =
                self.home.forest.compactions.debt_bytes.add(compaction::input_bytes(&inputs));
            upkeep.compactions.push(Compaction {
                number,
                inputs,
                staged: None,
                uploaded: Vec::new(),
                _debt: debt,
                _task: task,
            });
        }
    }

    /// Looks at the tree again whenever ranges meet dead rows, since it may have no more flushes.
    pub async fn watch_waste(self: Arc<Self>) {
        loop {
            self.home.waste.has_grown.notified().await;
            self.plan_compactions();
            self.home.forest.env.sleep(WASTE_INTERVAL).await;
        }
    }

    async fn compaction(self: Arc<Self>, number: u64, inputs: Vec<Arc<Run>>, rules: Rules) {
        if let Err(error) = self.try_compaction(number, inputs, rules).await
            && let Error::Corrupt { object, problem } = self.explain(error).await
        {
            tracing::error!(object, problem, "a compaction met a corrupt file");
            self.home.count(Counter::FailedCompactions, 1);
            let until = self.home.forest.env.now() + QUARANTINE;
            self.upkeep.lock().quarantined.push((object, until));
        }
        // This drops the task's own handle, so nothing after it may wait.
        self.upkeep.lock().compactions.retain(|compaction| compaction.number != number);
        self.plan_compactions();
    }

    async fn try_compaction(
        self: &Arc<Self>,
        number: u64,
        inputs: Vec<Arc<Run>>,
        rules: Rules,
    ) -> Result<(), Error> {
        let (forest, input_bytes) = (&self.home.forest, compaction::input_bytes(&inputs));
        let flushed_bytes = self.upkeep.lock().traffic.flushed_bytes;
        if !inputs.iter().flat_map(|run| &run.files).all(|file| file.is_on_disk()) {
            forest.gets.lull().await;
        }
        let buffer_bytes = Output::buffer_bytes(forest, Cause::Compaction(number), input_bytes);
        let room = forest.compactions.enter(input_bytes, buffer_bytes).await;
        let began = forest.env.now();
        let _running = forest.compactions.running.add(1);
        let files = inputs.iter().flat_map(|run| &run.files);
        let files: Vec<_> = files.map(|file| (file.info.id(), file.info.rows)).collect();
        let compacted =
            compaction::compaction(self, inputs, &rules, Cause::Compaction(number)).await?;
        let is_purge = rules.older.as_ref().is_some_and(Vec::is_empty);
        let read_rows = rewritten_rows(&files, compacted.as_deref());
        drop((room, rules));
        self.swap(|base| replace(base, &self.upkeep.lock().compaction(number)?.inputs, compacted))
            .await?;
        let took = forest.env.now() - began;
        tracing::debug!(partition = %self.home.partition, input_bytes, ?took, "compacted");
        let traffic = &mut self.upkeep.lock().traffic;
        traffic.note_compaction(input_bytes, flushed_bytes);
        if is_purge {
            self.home.waste.take();
            (traffic.wasted_rows, traffic.purged_rows) = (0, Some(read_rows));
        }
        Ok(())
    }

    /// Swaps in `files` for the oldest input of a compaction that is under way.
    pub async fn end_stage(&self, number: u64, files: Vec<Arc<File>>) -> Result<(), Error> {
        let change = |base: &Version| {
            let mut upkeep = self.upkeep.lock();
            let compaction = upkeep.compaction(number)?;
            // It has changes of all the inputs now, and the compaction may never end.
            let (old, edition) = (&compaction.inputs[0], latest_edition(&compaction.inputs));
            let new = Run::new(files, old.shape.replaced_rows)?.of_edition(edition);
            let mut next = base.next(base.head.clone(), base.runs.clone());
            *next.runs.iter_mut().find(|run| Arc::ptr_eq(run, old))? = new.clone();
            if compaction.inputs.iter().any(|run| run.shape.tombstones > 0) {
                next.purged = next.purged.max(edition);
            }
            // Until the swap has ended, either may be the one in the tree.
            compaction.staged = Some(std::mem::replace(&mut compaction.inputs[0], new));
            Some(next)
        };
        self.swap(change).await?;
        self.home.count(Counter::CompactionStages, 1);
        let _old =
            self.upkeep.lock().compaction(number).and_then(|compaction| compaction.staged.take());
        Ok(())
    }
}

/// The rows in those of a compaction's `files` that did not pass into `compacted` as they were.
fn rewritten_rows(files: &[(FileId, u32)], compacted: Option<&Run>) -> u64 {
    let kept: BTreeSet<_> =
        compacted.iter().flat_map(|run| &run.files).map(|it| it.info.id()).collect();
    files.iter().filter(|(id, _)| !kept.contains(id)).map(|&(_, rows)| u64::from(rows)).sum()
}

/// Not always the youngest's, since one that a compaction left half done has that compaction's.
fn latest_edition(runs: &[Arc<Run>]) -> Edition {
    runs.iter().map(|run| run.edition).max().unwrap_or_default()
}

/// `base` with `compacted` in place of `inputs`, unless those are gone.
fn replace(base: &Version, inputs: &[Arc<Run>], compacted: Option<Arc<Run>>) -> Option<Version> {
    let start = base.runs.iter().position(|run| Arc::ptr_eq(run, &inputs[0]))?;
    let mut runs = base.runs.clone();
    let edition = latest_edition(inputs);
    let is_purge = compacted.as_ref().map_or(0, |run| run.shape.tombstones)
        < inputs.iter().map(|run| run.shape.tombstones).sum();
    let purged = if is_purge { base.purged.max(edition) } else { base.purged };
    let compacted = compacted.map(|run| run.of_edition(edition));
    let replaced = runs.splice(start..start + inputs.len(), compacted);
    assert!(replaced.zip(inputs).all(|(run, input)| Arc::ptr_eq(&run, input)));
    Some(Version { purged, ..base.next(base.head.clone(), runs) })
}
