//! `tidemark bench shapes`: runs workloads that are data, on Tidemark and on embedded RocksDB.
//!
//! - `trial`: one workload on one side, from the start of its processes to their end.
//! - `worker`: a worker process, which preloads, runs and checks its tasks.
//! - `task_loop`: one task under open-loop load, and its check against the model.
//! - `tidemark_state`: a task's stores through the public client.
//! - `report`: each draw's figures and targets, and the summary.

mod report;
mod task_loop;
mod tidemark_state;
mod trial;
mod worker;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use tidemark_peers::Peer;
use tidemark_shapes::{Input, Model, WARM_FOR, Workload};

use self::report::Draw;
pub use self::report::ShapesReport;
use self::trial::{Memory, Side, Trial};
pub use self::worker::work_on_shapes;
use crate::constants::{
    LEAST_SHAPES_NODE_BYTES, RATE_SEARCH, RATE_SEARCH_WARM_UP, STATE_TO_MEMORY, WORKING_SET_SHARE,
};
use crate::{Local, Progress};

/// How to run workloads.
#[derive(Clone, Debug)]
pub struct Shapes {
    /// Where the processes and their files go.
    pub local: Local,
    /// The nodes have no disk cache, and the rate is kept so low that the working set fits them.
    pub no_disk: bool,
    /// Each node's disk cache is this share of the state's size, and not ample.
    pub disk_share: Option<f64>,
    /// Runs each workload on RocksDB too.
    pub against_rocksdb: bool,
    /// Multiplies each workload's size and its own rate.
    pub scale: f64,
    /// Records a second, in place of half of RocksDB's highest rate or the workload's own.
    pub rate: Option<f64>,
    /// Offers each workload this many times its own rate, in place of half of RocksDB's highest.
    pub load: Option<f64>,
    /// Before the measurement.
    pub warm_up: Duration,
    /// The measurement, which is then rounded up to whole commit intervals.
    pub duration: Duration,
    /// How many workloads run at once.
    pub parallel: usize,
}

impl Shapes {
    /// Runs each workload. One that collapses or fails counts as unsteady, and the others go on.
    pub async fn run(
        &self,
        workloads: Vec<Workload>,
        seed: u64,
        on_progress: &(dyn Fn(Progress) + Sync),
    ) -> Result<ShapesReport> {
        ensure!(self.scale > 0.0 && self.scale.is_finite(), "the scale must be above 0");
        let rates = [self.rate, self.load];
        ensure!(rates.iter().flatten().all(|it| *it > 0.0), "the rate must be above 0");
        ensure!(self.disk_share.is_none_or(|it| it > 0.0), "the disk's share must be above 0");
        if self.against_rocksdb {
            Peer::check_built()?;
        }
        let run = async |workload: Workload| {
            let mut draw = Draw::new(workload.scaled(self.scale), self.no_disk);
            draw.failure = self.measure(&mut draw).await.err().map(|error| format!("{error:#}"));
            on_progress(Progress::Step(draw.line()));
            draw
        };
        let draws = stream::iter(workloads).map(run).buffer_unordered(self.parallel.max(1));
        Ok(ShapesReport::new(self, seed, draws.collect().await))
    }

    async fn measure(&self, draw: &mut Draw) -> Result<()> {
        let workload = &draw.workload.clone();
        draw.state_bytes = blocking(workload, |it| it.jobs().map(state_bytes).sum()).await?;
        let memory = self.memory(draw.state_bytes);
        let commits = self.duration.div_duration_f64(workload.commit_every).ceil();
        let mut trial = Trial {
            local: &self.local,
            workload,
            state_bytes: draw.state_bytes,
            disk_share: self.disk_share,
            side: Side::RocksDb { memory_bytes: memory.total_bytes() },
            rate: None,
            rehearse: false,
            warm_up: RATE_SEARCH_WARM_UP.min(self.warm_up),
            duration: RATE_SEARCH.min(self.duration),
        };
        let mut rate = match (self.rate, self.load) {
            (Some(rate), _) => rate,
            (_, None) if self.against_rocksdb => {
                let search = draw.search.insert(trial.run().await.context("RocksDB's search")?);
                search.records_per_s() / 2.0
            }
            (_, load) => workload.records_per_s * load.unwrap_or(1.0),
        };
        ensure!(rate > 0.0, "RocksDB processed nothing");
        if self.no_disk && self.rate.is_none() {
            let bytes = (memory.nodes_bytes() as f64 * WORKING_SET_SHARE) as u64;
            rate = blocking(workload, move |it| rate_that_fits(it, bytes, rate)).await?;
        }
        draw.rate = rate;
        (trial.rate, trial.rehearse) = (Some(rate), self.no_disk);
        (trial.warm_up, trial.duration) = (self.warm_up, workload.commit_every.mul_f64(commits));
        trial.side = Side::Tidemark { memory, disk_cache: !self.no_disk };
        let tail_bytes = draw.ours.insert(trial.run().await?).tail_bytes;
        if self.against_rocksdb {
            trial.side = Side::RocksDb { memory_bytes: memory.total_bytes() + tail_bytes };
            draw.peer = Some(trial.run().await.context("RocksDB")?);
        }
        Ok(())
    }

    /// Without a disk the workers' caches are small, so that the nodes' memory is what is tried.
    fn memory(&self, state_bytes: u64) -> Memory {
        let all_bytes = state_bytes / STATE_TO_MEMORY;
        let caches_bytes = all_bytes / if self.no_disk { 8 } else { 4 };
        let node_bytes = ((all_bytes - caches_bytes) / Memory::NODES).max(LEAST_SHAPES_NODE_BYTES);
        Memory { node_bytes, caches_bytes }
    }
}

async fn blocking<T: Send + 'static>(
    workload: &Workload,
    work: impl FnOnce(&Workload) -> T + Send + 'static,
) -> Result<T> {
    let workload = workload.clone();
    Ok(tokio::task::spawn_blocking(move || work(&workload)).await?)
}

/// All tasks are alike, so the first stands for them.
fn state_bytes(job: &Workload) -> u64 {
    Model::new(&Input::new(job, 0), 0.0).state_bytes() * u64::from(job.tasks)
}

/// The highest rate, up to `most`, at which a minute's records use no more than `bytes` of rows.
fn rate_that_fits(job: &Workload, bytes: u64, most: f64) -> f64 {
    let per_record = f64::from(job.tasks) / WARM_FOR.as_secs_f64();
    let model = Model::new(&Input::new(job, 0), 0.0);
    let records = model.records_within(bytes / u64::from(job.tasks), (most / per_record) as u64);
    records.max(1) as f64 * per_record
}
