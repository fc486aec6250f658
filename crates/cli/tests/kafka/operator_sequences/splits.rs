//! Splits a `streams_job` twice, with commands that are held or killed at any of their writes to Kafka.
//!
//! Held commands wake at any later time, and so may the last request of a killed one. Meanwhile the job is restarted,
//! the node is killed, new stores are dropped, the split is given up, and the new job is started too early.
//! Whatever happens, the jobs together emit each count once, and no split changes its source.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;
use tidemark_client::PartitionId;
use tidemark_harness::Process;
use tokio::time::sleep;

use super::site::Site;
use super::streams_job::{self, Input, STORES, admin_options, await_output, offsets, starts};
use crate::fixture::{TIMEOUT, World, eventually};
use crate::proxy::{ALTER_CONFIGS, DELETE_RECORDS, END_TXN, Proxy};

const SPLITS: usize = 2;
const FIRST_PARTITIONS: u32 = 2;
/// A command makes about so many writes for each partition of the job's stores: while it copies, and for the switch.
const COPY_WRITES: usize = 10;
const SWITCH_WRITES: usize = 4;
/// How a command's advice ends or begins once it waits for the operator.
const WAITS: [&str; 5] = ["follows", "has read all", "has stopped", "waits for", "too early"];
/// Two commands have written the marks at once, and neither has lived to trim them.
const MARKED_TWICE: &str = "was written before the clone was ready: delete it";

pub struct Splits<'a> {
    pub site: Site<'a>,
    random: Rng,
    input: Input,
    /// The first job, and those that were split from it. The last is the one to split.
    jobs: Vec<String>,
    instance: Option<Process>,
    /// The name of the next job, and of its snapshot.
    new: String,
    has_grown: bool,
    /// Those that run, that are held, or that were killed with a request on its way.
    commands: Vec<(Process, Arc<Proxy>)>,
}

impl<'a> Splits<'a> {
    pub async fn new(world: &'a World, seed: u64) -> Self {
        let job = format!("t{seed}");
        world.create(&format!("{job}-scores"), &[]).await;
        Self {
            site: Site::start(world, seed.is_multiple_of(2)).await,
            random: Rng::with_seed(seed),
            input: Input::create(world, format!("{job}.in"), FIRST_PARTITIONS).await,
            jobs: vec![job],
            instance: None,
            new: String::new(),
            has_grown: false,
            commands: Vec::new(),
        }
    }

    /// Each split has so many `steps` before the input grows, and as many after.
    pub async fn run(&mut self, steps: usize) -> Result<()> {
        self.send(100).await?;
        for _ in 0..SPLITS {
            self.begin().await?;
            self.steps(steps).await?;
            self.drain().await?;
            self.stop_job().await;
            // Otherwise a later kill would take from the stores what only their changelogs have durably.
            self.site.restart_node().await?;
            let source = self.source().await?;
            self.input.double(self.site.world).await?;
            self.site.note("the input has grown".into());
            self.has_grown = true;
            self.steps(steps).await?;
            self.finish().await?;
            let now = self.source().await?;
            ensure!(now == source, "the split has changed its source from {source} to {now}");
            self.take_over().await?;
        }
        Ok(())
    }

    async fn steps(&mut self, count: usize) -> Result<()> {
        // As in the other sequences, each step has numbers of its own.
        for seed in Vec::from_iter((0..count).map(|_| self.random.u64(..))) {
            self.random.seed(seed);
            match (self.random.u32(..100), self.has_grown) {
                (0..50, _) => self.interrupt().await?,
                (50..60, _) => self.wake(),
                (60..65, _) => self.site.restart_node().await?,
                (65..70, _) => self.drop_new_store().await?,
                (70..75, false) => self.give_up().await?,
                (75..79, false) => self.stop_job().await,
                (70..79, true) => self.start_too_early().await?,
                _ => self.send(20).await?,
            }
        }
        Ok(())
    }

    fn job(&self) -> String {
        self.jobs[self.jobs.len() - 1].clone()
    }

    fn args(&self) -> String {
        format!("split {} {} {}", self.job(), self.new, self.new)
    }

    async fn send(&mut self, records: u32) -> Result<()> {
        self.site.note(format!("{records} records are sent"));
        self.input.send(self.site.world, &mut self.random, records).await
    }

    /// Runs the job until it has emitted all that is due.
    async fn drain(&mut self) -> Result<()> {
        if self.instance.is_none() {
            let job = self.job();
            self.instance = Some(streams_job::start(&mut self.site, &job, &self.input).await?);
        }
        await_output(self.site.world, &self.jobs, &self.input).await
    }

    async fn stop_job(&mut self) {
        if let Some(instance) = self.instance.take() {
            self.site.note("the job stops".into());
            instance.terminate(TIMEOUT).await;
        }
    }

    /// Takes a snapshot of the running job, for a split under a new name.
    async fn begin(&mut self) -> Result<()> {
        self.drain().await?;
        self.send(20).await?;
        self.new = format!("{}n{}", self.jobs[0], self.site.events.len());
        self.site.world.create(&format!("{}-scores", self.new), &[]).await;
        let (snapshot, since) = (format!("{} {}", self.job(), self.new), Instant::now());
        let create =
            format!("snapshot create {snapshot}{}", [" --no-pause", ""][self.random.usize(..2)]);
        // A task may commit for the first time while it is taken.
        while let ran = self.site.succeed(&create).await?
            && let said = format!("{}{}", ran.out, ran.err)
            && said.contains("cannot be cloned")
            && !said.contains("on their way")
        {
            ensure!(since.elapsed() < TIMEOUT, "no snapshot can be split: {said}");
            self.site.succeed(&format!("snapshot delete {snapshot} --yes")).await?;
        }
        self.send(20).await
    }

    /// Runs a command up to one of its writes, or until it waits for the operator. Then it is mostly killed.
    async fn interrupt(&mut self) -> Result<()> {
        let (proxy, _) = Proxy::start(self.site.world).await;
        // Few of the writes are a commit's, and fewer the release's.
        let kinds = [END_TXN, DELETE_RECORDS, DELETE_RECORDS, ALTER_CONFIGS];
        let kind = kinds.get(self.random.usize(..if self.has_grown { 7 } else { 16 }));
        let writes =
            if self.has_grown { SWITCH_WRITES } else { COPY_WRITES } * self.parents().len();
        let held = self.random.usize(1..=kind.map_or(writes, |_| STORES.len()));
        proxy.gate.holds_from.store(held, SeqCst);
        kind.inspect(|it| proxy.gate.only.set(**it).unwrap());
        let share =
            ["", "", "", "", "", "", " --share 1/2", " --share 2/2"][self.random.usize(..8)];
        let args = format!("{}{share}", self.args());
        let name = self.site.note(format!("{args} is to be held at write {held} of {kind:?}"));
        let node = self.site.cluster.nodes[0].address();
        let args = format!("{args} --nodes {node} --kafka {}", proxy.address);
        let command =
            Process::start(self.site.cluster.spec.process(&name, args.split(' '))).await?;
        let is_held = || proxy.gate.reached.initialized();
        let waits = || WAITS.iter().any(|it| command.log_end().contains(it));
        eventually(|| async { is_held() || waits() || command.exit_status().is_some() }).await;
        let outcome = match command.exit_status().map(|it| it.code()) {
            Some(code) => format!("exit {}", code.unwrap_or(-1)),
            None if self.random.u32(..3) == 0 => if is_held() { "held" } else { "left" }.into(),
            None => {
                command.kill().await;
                "killed".into()
            }
        };
        let stage = self.stage()?;
        self.site.note(format!("{outcome} {stage}: {}", command.log_end()));
        *self.site.outcomes.entry(format!("split: {outcome} {stage}")).or_default() += 1;
        let (has_failed, said) = (outcome.starts_with("exit"), command.log_end());
        self.commands.push((command, proxy));
        if said.contains(MARKED_TWICE) {
            return self.give_up().await;
        }
        // One that another has fenced, or whose node was killed, is unavailable.
        ensure!(!has_failed || matches!(&*outcome, "exit 0" | "exit 4"), "it has failed");
        Ok(())
    }

    async fn finish(&mut self) -> Result<()> {
        let mut ran = self.site.run(&self.args()).await?;
        if ran.err.contains(MARKED_TWICE) {
            self.give_up().await?;
            ran = self.site.run(&self.args()).await?;
        }
        self.site.insist(&self.args(), ran).await.map(drop)
    }

    /// How far the split is, by what Kafka has of the new job.
    fn stage(&self) -> Result<&'static str> {
        let (world, changelog) = (self.site.world, |it| format!("{}-{it}-changelog", self.new));
        let starts = Vec::from_iter(STORES.iter().flat_map(|it| starts(world, &changelog(it))));
        let is_whole = starts.len() == 2 * self.parents().len();
        Ok(match starts.iter().min().filter(|_| is_whole) {
            None | Some(0) => "before all marks",
            Some(1) if offsets(world, &self.new, &self.input)?.is_empty() => "before the switch",
            Some(1) => "before the release",
            Some(_) => "after the release",
        })
    }

    fn wake(&mut self) {
        if !self.commands.is_empty() {
            let (command, proxy) = &self.commands[self.random.usize(..self.commands.len())];
            _ = proxy.gate.opened.set(());
            self.site.note(format!("the writes of {} go on", command.spec().name));
        }
    }

    /// A repeated command or the new job fills it again, from its changelog.
    async fn drop_new_store(&mut self) -> Result<()> {
        let store = STORES[self.random.usize(..STORES.len())];
        self.site.run(&format!("drop {}/{store} --yes", self.new)).await.map(drop)
    }

    /// As the manual says.
    async fn give_up(&mut self) -> Result<()> {
        self.commands.clear();
        self.site.run(&format!("drop {} --yes", self.new)).await?;
        let (admin, prefix) = (&self.site.world.admin, format!("{}-", self.new));
        let all = tokio::task::block_in_place(|| admin.inner().fetch_metadata(None, TIMEOUT))?;
        let names = all.topics().iter().map(|it| it.name());
        let own =
            Vec::from_iter(names.filter(|it| it.starts_with(&prefix) && !it.ends_with("-scores")));
        if !own.is_empty() {
            admin.delete_topics(&own, &admin_options()).await?;
        }
        eventually(|| async { own.iter().all(|it| starts(self.site.world, it).is_empty()) }).await;
        self.site.note(format!("{} is given up", self.new));
        // Otherwise the same split begins again.
        if !self.has_grown && self.random.bool() { self.begin().await } else { Ok(()) }
    }

    /// Whatever it emits must be right. Before it has all its marks, it would just be a job of its own.
    async fn start_too_early(&mut self) -> Result<()> {
        if matches!(self.stage()?, "before all marks" | "after the release") {
            return Ok(());
        }
        let early = streams_job::start(&mut self.site, &self.new, &self.input).await?;
        let is_refused = || {
            std::fs::read_to_string(&early.spec().log).is_ok_and(|it| it.contains("has not ended"))
        };
        eventually(|| async { is_refused() || self.stage().unwrap() == "after the release" }).await;
        early.terminate(TIMEOUT).await;
        *self.site.outcomes.entry("a start that is too early".into()).or_default() += 1;
        Ok(())
    }

    /// Starts the new job, and wakes all that is left of the commands while it runs.
    async fn take_over(&mut self) -> Result<()> {
        let args = self.args();
        self.jobs.push(self.new.clone());
        self.has_grown = false;
        self.send(60).await?;
        self.drain().await?;
        self.site.note("all writes go on".into());
        self.commands.iter().for_each(|(_, proxy)| _ = proxy.gate.opened.set(()));
        let since = Instant::now();
        for (command, _) in std::mem::take(&mut self.commands) {
            while command.exit_status().is_none() {
                ensure!(since.elapsed() < TIMEOUT, "it hangs: {}", command.log_end());
                sleep(Duration::from_millis(100)).await;
            }
        }
        self.site.succeed(&args).await?;
        self.send(60).await?;
        self.drain().await?;
        self.site.succeed(&format!("verify {}", self.job())).await.map(drop)
    }

    /// The partitions of the job that is being split.
    fn parents(&self) -> Vec<PartitionId> {
        let (job, tasks) = (self.job(), self.input.partitions >> u32::from(self.has_grown));
        let of_store = |store| (0..tasks).map(move |index| (store, index));
        let all = STORES.into_iter().flat_map(of_store);
        all.map(|(store, index)| PartitionId::new(&job, store, index).unwrap()).collect()
    }

    /// All that the stopped job has in Kafka and in the store.
    async fn source(&mut self) -> Result<String> {
        let mut all = format!("{:?}", offsets(self.site.world, &self.job(), &self.input)?);
        for partition in self.parents() {
            let records = self.site.world.records(&partition, usize::MAX).await;
            let rows = self.site.succeed(&format!("scan {partition}")).await?.out;
            all += &format!("\n{partition}: {records:?}\n{rows}");
        }
        Ok(all)
    }
}
