//! A holder's background work. It starts when a swap calls for it, so an idle tree has none.

use std::sync::Arc;
use std::time::Duration;

use tidemark_env::{Instant, Pool, Spawned};

use super::holder::Holder;
use super::output::{Cause, Output, Rules};
use super::sweep::Sweeps;
use super::{merge, policy};
use crate::Error;
use crate::forest::{Counter, Part};
use crate::format::{FileInfo, MAX_RUNS};
use crate::home::Home;
use crate::version::{Run, Version};

/// How long merges keep away from a run in which one of them met damage.
const QUARANTINE: Duration = Duration::from_secs(300);

pub struct Upkeep {
    stopped: bool,
    merges: Vec<Merge>,
    merges_started: u64,
    /// The runs that the flush at hand is going to replace.
    reserved: Vec<Arc<Run>>,
    /// How many flushes in a row found the tree at its cap.
    pub absorbed_flushes: u32,
    /// The paths of damaged files, and until when to avoid them.
    quarantined: Vec<(String, Instant)>,
    pub sweeps: Sweeps,
}

struct Merge {
    number: u64,
    inputs: Vec<Arc<Run>>,
    uploaded: Vec<FileInfo>,
    _debt: Part,
    _task: Spawned<()>,
}

impl Upkeep {
    pub fn new(home: &Home) -> Self {
        Self {
            stopped: false,
            merges: Vec::new(),
            merges_started: 0,
            reserved: Vec::new(),
            absorbed_flushes: 0,
            quarantined: Vec::new(),
            sweeps: Sweeps::new(home),
        }
    }

    pub fn stop(&mut self) {
        self.stopped = true;
        self.merges.clear();
        self.sweeps.stop();
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped
    }

    /// Ends the merges. Only a swap in the making may call this, since then none of them is in one.
    pub fn cancel_merges(&mut self) {
        self.merges.clear();
    }

    pub fn upcoming(&self) -> Vec<FileInfo> {
        self.merges.iter().flat_map(|merge| &merge.uploaded).cloned().collect()
    }

    pub fn note_upload(&mut self, number: u64, info: &FileInfo) {
        if let Some(merge) = self.merges.iter_mut().find(|merge| merge.number == number) {
            merge.uploaded.push(info.clone());
        }
    }

    /// Keeps merges away from `run` until the flush at hand has ended.
    pub fn reserve(&mut self, run: &Arc<Run>) {
        self.reserved.push(run.clone());
    }

    pub fn end_flush(&mut self) {
        self.reserved.clear();
    }

    /// Whether a merge or a flush is going to replace `run`.
    pub fn is_taken(&self, run: &Arc<Run>) -> bool {
        let inputs = self.merges.iter().flat_map(|merge| &merge.inputs);
        inputs.chain(&self.reserved).any(|taken| Arc::ptr_eq(taken, run))
    }

    fn is_quarantined(&self, run: &Run) -> bool {
        self.quarantined.iter().any(|(path, _)| run.files.iter().any(|file| file.path == *path))
    }
}

impl Holder {
    /// For a flush: takes the youngest run if there is no place for another.
    pub fn take_run_at_cap(&self) -> Option<Arc<Run>> {
        let mut upkeep = self.upkeep.lock();
        let youngest = self.version().runs.get(MAX_RUNS - 1).cloned();
        assert!(youngest.as_ref().is_none_or(|run| !upkeep.is_taken(run)));
        upkeep.absorbed_flushes =
            if youngest.is_some() { upkeep.absorbed_flushes.saturating_add(1) } else { 0 };
        upkeep.reserved.extend(youngest.clone());
        youngest
    }

    /// Starts the merges that the policy wants.
    pub fn plan_merges(self: &Arc<Self>) {
        let env = &self.home.forest.env;
        let mut upkeep = self.upkeep.lock();
        let version = self.version();
        let Some(head) = &version.head else { return };
        if upkeep.stopped || *self.superseded.borrow() {
            return;
        }
        upkeep.quarantined.retain(|(_, until)| env.now() < *until);
        let shapes: Vec<_> = version.runs.iter().map(|run| run.shape).collect();
        loop {
            let is_busy = |run: &Arc<Run>| upkeep.is_taken(run) || upkeep.is_quarantined(run);
            let last_busy = version.runs.iter().take(MAX_RUNS - 1).rposition(is_busy);
            let busy = last_busy.map_or(0, |index| index + 1);
            let Some(choice) = policy::choose(&shapes, busy, head.settings, head.stream_time)
            else {
                return;
            };
            let rules = Rules::new(head, choice.start == 0);
            let inputs = version.runs[choice].to_vec();
            upkeep.merges_started += 1;
            let number = upkeep.merges_started;
            let task = env.spawn_on(Pool::Merge, self.clone().merge(number, inputs.clone(), rules));
            let debt = self.home.forest.merges.debt_bytes.add(merge::input_bytes(&inputs));
            upkeep.merges.push(Merge {
                number,
                inputs,
                uploaded: Vec::new(),
                _debt: debt,
                _task: task,
            });
        }
    }

    async fn merge(self: Arc<Self>, number: u64, inputs: Vec<Arc<Run>>, rules: Rules) {
        if let Err(error) = self.try_merge(number, &inputs, rules).await
            && let Error::Damaged { object, problem } = self.explain(error).await
        {
            tracing::error!(object, problem, "a merge met a damaged file");
            self.home.count(Counter::FailedMerges, 1);
            let until = self.home.forest.env.now() + QUARANTINE;
            self.upkeep.lock().quarantined.push((object, until));
        }
        // This drops the task's own handle, so nothing after it may wait.
        self.upkeep.lock().merges.retain(|merge| merge.number != number);
        self.plan_merges();
    }

    async fn try_merge(
        self: &Arc<Self>,
        number: u64,
        inputs: &[Arc<Run>],
        rules: Rules,
    ) -> Result<(), Error> {
        let (forest, input_bytes) = (&self.home.forest, merge::input_bytes(inputs));
        let room =
            forest.merges.enter(input_bytes, Output::buffer_bytes(forest, input_bytes)).await;
        let _running = forest.merges.running.add(1);
        let merged = merge::merge(self, inputs, rules, Cause::Merge(number)).await?;
        drop(room);
        self.swap(|base| replace(base, inputs, merged)).await
    }
}

/// `base` with `merged` in place of `inputs`, unless those are gone.
fn replace(base: &Version, inputs: &[Arc<Run>], merged: Option<Arc<Run>>) -> Option<Version> {
    let start = base.runs.iter().position(|run| Arc::ptr_eq(run, &inputs[0]))?;
    let mut runs = base.runs.clone();
    let replaced = runs.splice(start..start + inputs.len(), merged);
    assert!(replaced.zip(inputs).all(|(run, input)| Arc::ptr_eq(&run, input)));
    Some(base.next(base.head.clone(), runs))
}
