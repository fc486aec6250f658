//! Random sequences of an operator's commands, on real processes, against a `model`.
//!
//! Commands are killed and repeated, names are used again, logs are trimmed and files are damaged. Whatever
//! happens, no read is wrong, every confirmed backup restores, and no command but `drop` loses a row. The `job` is a
//! Rust job on Kafka, with its clones. The `splits` have a Kafka Streams job.
//! lab/README.md says how to run more seeds.

mod commands;
mod faults;
mod job;
mod model;
mod site;
mod splits;
mod streams_job;

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use fastrand::Rng;
use futures::{FutureExt, StreamExt, stream};
use tidemark_client::{Task, TaskId};

use self::model::Model;
use self::site::Site;
use self::splits::Splits;
use crate::fixture::World;

const SEEDS: Range<u64> = 0..11;
const STEPS: usize = 40;
const SPLIT_SEEDS: Range<u64> = 0..3;
const SPLIT_STEPS: usize = 8;

/// One seed's run.
struct Sequence<'a> {
    site: Site<'a>,
    model: Model,
    random: Rng,
    /// The first is the job's, and the others are for its clones.
    job_names: [String; 4],
    /// The tasks that are open. A command may have fenced them.
    owners: BTreeMap<TaskId, Task>,
}

impl Sequence<'_> {
    async fn run(&mut self, steps: usize) -> Result<()> {
        self.start_job().await?;
        // Each step has numbers of its own, so that a kill which lands elsewhere changes few of the later ones.
        for seed in Vec::from_iter((0..steps).map(|_| self.random.u64(..))) {
            self.random.seed(seed);
            self.step().await?;
        }
        for job in self.model.ready.clone() {
            self.split_job(&job).await?;
            self.read_job(&job).await?;
        }
        self.restore_every_backup().await
    }

    async fn step(&mut self) -> Result<()> {
        let kind = self.random.u32(..100);
        // Most go to the first job, so that they meet.
        let index = self.random.usize(..self.model.ready.len()) * self.random.usize(..2);
        let job = &self.model.ready[index].clone();
        match kind {
            0..18 => self.write(job).await,
            18..23 => self.read_job(job).await,
            35..75 if !self.model.has_sound_copy(job) && kind.is_multiple_of(2) => {
                self.create_snapshot(job).await
            }
            23..35 => self.create_snapshot(job).await,
            35..39 => self.delete_snapshot(job).await,
            39..43 => self.scan_snapshot(job).await,
            43..55 => self.back_up(job).await,
            55..69 => self.restore(job).await,
            69..75 => self.clone_job(job).await,
            75..79 => self.drop_stores(job).await,
            79..84 => self.rebuild(job).await,
            84..86 => self.verify(job).await,
            86..93 => self.trim(job).await,
            93..96 => self.damage_cluster(job).await,
            96..99 => self.damage_backup(job).await,
            _ => self.site.restart_node().await,
        }
    }

    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all[self.random.usize(..all.len())].clone()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_confirmed_backup_restores_and_no_command_loses_a_row() {
    let world = &World::start().await;
    run_seeds((SEEDS, STEPS), async |seed, steps| {
        let mut sequence = Sequence {
            site: Site::start(world, seed.is_multiple_of(2)).await,
            model: Model::default(),
            random: Rng::with_seed(seed),
            job_names: ["a", "b", "c", "d"].map(|name| format!("s{seed}{name}")),
            owners: BTreeMap::new(),
        };
        (sequence.run(steps).await, sequence.site)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_job_that_is_split_emits_each_count_once_however_the_commands_end() {
    let world = &World::start().await;
    run_seeds((SPLIT_SEEDS, SPLIT_STEPS), async |seed, steps| {
        let mut sequence = Splits::new(world, seed).await;
        (sequence.run(steps).await, sequence.site)
    })
    .await;
}

/// Prints how often each command ended in each way, and each violation with all that led to it. As many seeds run
/// at once as the test has by default.
async fn run_seeds<'a>(
    (seeds, steps): (Range<u64>, usize),
    run: impl AsyncFn(u64, usize) -> (Result<()>, Site<'a>),
) {
    let at_once = seeds.clone().count();
    let seeds = std::env::var("SEEDS").map_or(seeds, |text| {
        let (first, end) = text.split_once("..").expect("SEEDS is a range, such as 8..100");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let steps = std::env::var("STEPS").map_or(steps, |text| text.parse().unwrap());
    let runs = stream::iter(seeds).map(|seed| Box::pin(run(seed, steps).map(move |it| (seed, it))));
    let mut runs = runs.buffer_unordered(at_once);
    let (mut reached, mut failures) = (BTreeMap::<_, u32>::new(), 0);
    while let Some((seed, (outcome, site))) = runs.next().await {
        if let Err(why) = outcome {
            println!("{}\nseed {seed} FAILED: {why:#}\n", site.events.join("\n"));
            failures += 1;
        }
        site.outcomes
            .into_iter()
            .for_each(|(what, count)| *reached.entry(what).or_default() += count);
    }
    println!("{reached:#?}");
    assert_eq!(failures, 0, "that many seeds have failed");
}
