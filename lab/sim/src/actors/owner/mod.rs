//! One ownership of a task, from its open to its close: random calls, each answer checked against a
//! model.

mod stream_steps;

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tidemark_client::{Answer, Client, Error, PendingCommit, Query, Range, Store, Task};
use tidemark_protocol::{LogEpoch, Record, Settings, Tag, Timestamp};

use crate::actors::{snapshot_keeper, workload};
use crate::constants::{LONGEST_BURST, LONGEST_PAUSE, MAX_HUGE_TRANSACTIONS};
use crate::machine::{LogClient, Process};
use crate::oracle::{State, Update, allowed_errors};
use crate::plan::{Partition, task_id};
use crate::world::World;

const DAY: Duration = Duration::from_secs(86_400);

struct Owner<'a> {
    world: &'a Arc<World>,
    worker: &'a Process,
    index: usize,
    epoch: LogEpoch,
    task: Task,
    /// See [`Plan::homes`](crate::plan::Plan::homes).
    homes: Vec<(usize, Option<Tag>)>,
    /// Each partition's state with the open transaction, and without it.
    current: Vec<State>,
    committed: Vec<State>,
    open: Transaction,
    pipelined: Option<(PendingCommit, Transaction)>,
    prefetched: Vec<Query>,
}

struct Transaction {
    position: u64,
    updates: Vec<Vec<Update>>,
}

/// Opens task `index`, and works until it is fenced or has noticed that the task has moved.
pub(super) async fn own(world: &Arc<World>, worker: &Process, client: &Client, index: usize) {
    world.note(format_args!("{worker:?} opens task {index}"));
    let log = LogClient::new(world.clone(), worker.clone());
    let spell = async {
        let specs = world.plan.specs();
        let open = client.open(task_id(index), Arc::new(log.clone()), &specs);
        let timeout = if world.rng.one_in(8) { world.plan.bucket_latency * 8 } else { DAY };
        let Ok(task) = worker.env().timeout(world.rng.up_to(timeout), open).await else {
            world.trace.count("open cancelled");
            return Ok(());
        };
        Owner::new(world, worker, index, &log, task?).work().await
    };
    let Err(error) = spell.await else { return };
    world.note(format_args!("{worker:?} loses task {index}: {error}"));
    let partitions = || world.plan.partitions().filter(|it| it.task == index);
    if partitions().any(|partition| allowed_errors::is_trimmed_replay(world, partition, &error)) {
        return world.trace.count("open overtaken by a trim");
    }
    match partitions()
        .find(|partition| allowed_errors::is_broken_rebuild(world, *partition, &error))
    {
        Some(partition) => world.operator.start_over(world, partition).await,
        None => allowed_errors::check(world, partitions(), &error),
    }
}

impl<'a> Owner<'a> {
    fn new(
        world: &'a Arc<World>,
        worker: &'a Process,
        index: usize,
        log: &LogClient,
        task: Task,
    ) -> Self {
        let fenced = log.fenced().expect("an open fences the log");
        world.trace.count("open");
        world.note(format_args!("{worker:?} owns task {index} from {:?}", fenced.ends));
        if task.position() != fenced.commits.checked_sub(1) {
            world.violate("wrong position", format!("task {index} at {:?}", task.position()));
        }
        let state = |(store, settings): (usize, &Settings)| {
            world.log.task(index).stores[store].history.state(fenced.ends[store], settings.clone())
        };
        let current: Vec<_> = world.plan.stores.iter().enumerate().map(state).collect();
        let open =
            Transaction { position: fenced.commits, updates: vec![Vec::new(); current.len()] };
        let (epoch, committed) = (fenced.epoch, current.clone());
        let (pipelined, prefetched) = (None, Vec::new());
        let owner = Self {
            world,
            worker,
            index,
            epoch,
            task,
            homes: world.plan.homes(),
            current,
            committed,
            open,
            pipelined,
            prefetched,
        };
        owner.check_epochs();
        owner
    }

    fn any_store(&self) -> Store {
        Store(self.world.rng.below(self.homes.len()))
    }

    /// The first of those that `partition` has.
    fn store_in(&self, partition: usize) -> Store {
        Store(self.homes.iter().position(|home| home.0 == partition).expect("each has a store"))
    }

    /// What `store` must hold, with the open transaction.
    fn state(&self, store: Store) -> Cow<'_, State> {
        let (partition, tag) = self.homes[store.0];
        self.current[partition].member(tag)
    }

    fn stream_time(&self, store: Store) -> Timestamp {
        self.current[self.homes[store.0].0].stream_time
    }

    /// The store must rank owners as the log does.
    fn check_epochs(&self) {
        for store in 0..self.current.len() {
            let epochs = &mut self.world.facts.of(Partition { task: self.index, store }).epochs;
            epochs.insert(self.epoch, self.task.epoch(self.store_in(store)));
            if !epochs.values().is_sorted_by(|earlier, later| earlier < later) {
                self.world
                    .violate("epochs out of order", format!("task {}: {epochs:?}", self.index));
            }
        }
    }

    async fn work(mut self) -> Result<(), Error> {
        let (world, mut burst) = (self.world, 0);
        while !world.workers.is_idle() {
            if world.rng.one_in(40) && !world.workers.is_assigned(self.index, self.worker) {
                return Ok(());
            }
            match world.rng.below(600) {
                _ if burst > 0 => burst -= 1,
                0 => self.worker.sleep(world.rng.up_to(LONGEST_PAUSE)).await,
                1..4 => burst = world.rng.below(LONGEST_BURST),
                4..300 => self.worker.sleep(world.rng.up_to(world.plan.pace * 4)).await,
                _ => {}
            }
            match self.step().await {
                Err(error @ Error::Retry(_)) => allowed_errors::check(world, [], &error),
                other => other?,
            }
        }
        self.rest().await
    }

    async fn step(&mut self) -> Result<(), Error> {
        let (world, rng) = (self.world, &self.world.rng);
        if world.plan.stream_keys.is_some() && rng.one_in(3) {
            return self.stream_step().await;
        }
        if world.plan.takes_snapshots && rng.one_in(20) {
            return self.snapshot().await;
        }
        match rng.below(100) {
            0..30 => (0..rng.pick(&[1, 1, 3, 12])).try_for_each(|_| self.write(false)),
            30..50 => self.read_one(workload::query(world, self.homes.len())).await,
            50..58 => self.read(self.queries()).await,
            58..63 => {
                self.prefetched = self.queries();
                self.task.prefetch(&self.prefetched);
                Ok(())
            }
            63..67 => self.read(self.prefetched.clone()).await,
            67..70 => self.scan(self.any_store(), workload::range(world)).await,
            70..73 => self.read_impatiently(self.queries()).await,
            73..85 => self.commit().await,
            85..95 => self.start_commit().await,
            95..98 => self.abort().await,
            98 if rng.one_in(4) => self.flush().await,
            99 if world.plan.huge_values
                && world.trace.count_of("huge transaction") < MAX_HUGE_TRANSACTIONS =>
            {
                world.trace.count("huge transaction");
                (0..3 * self.current.len() + 1).try_for_each(|_| self.write(true))
            }
            _ => Ok(()),
        }
    }

    /// Ends with an abort or a commit, so that the log may end in either marker.
    async fn rest(&mut self) -> Result<(), Error> {
        if self.world.rng.one_in(2) {
            self.abort().await?;
            self.settle().await?;
        } else {
            self.commit().await?;
        }
        if self.world.log.task(self.index).epoch != self.epoch {
            return Ok(());
        }
        self.world.workers.assignment(self.index).resting = Some(self.epoch);
        std::future::pending().await
    }

    fn write(&mut self, huge: bool) -> Result<(), Error> {
        let store = self.any_store();
        self.apply(store, workload::update(self.world, self.stream_time(store), huge))
    }

    fn apply(&mut self, Store(store): Store, mut update: Update) -> Result<(), Error> {
        self.note(format_args!(
            "writes {:?} to store {store}: {:?} at {}",
            update.key,
            update.value.as_ref().map(|value| value.slice(..value.len().min(12))),
            update.timestamp
        ));
        let written = match &update.value {
            Some(value) => self.task.put(Store(store), &update.key, value, update.timestamp),
            None => self.task.delete(Store(store), &update.key, update.timestamp),
        };
        let (store, tag) = self.homes[store];
        if let Some(tag) = tag {
            update.key = self.current[store].tagged(&update.key, tag);
        }
        let open = self.open.updates.iter().flatten().chain([&update]);
        let limit_bytes = self.world.plan.client.max_transaction_bytes;
        match (written, open.map(size_bytes).sum::<u64>() > limit_bytes) {
            (Err(Error::Invalid(_)), true) => {
                self.world.trace.count("transaction full");
                return Ok(());
            }
            (Ok(()), true) => {
                self.world.violate("transaction too large", format!("task {}", self.index))
            }
            (written, _) => written?,
        }
        self.current[store].apply(&update);
        self.open.updates[store].push(update);
        Ok(())
    }

    fn queries(&self) -> Vec<Query> {
        let queries =
            (0..self.world.rng.below(8)).map(|_| workload::query(self.world, self.homes.len()));
        queries.chain(workload::new_ids(self.world, self.homes.len())).collect()
    }

    async fn read_one(&mut self, query: Query) -> Result<(), Error> {
        let answer = match &query {
            Query::Get(store, key) => Answer::Get(self.task.get(*store, key).await?),
            Query::Range(store, range) => {
                Answer::Range(self.task.range(*store, range.clone()).await?.into())
            }
        };
        self.check(&query, &answer);
        Ok(())
    }

    async fn read(&mut self, queries: Vec<Query>) -> Result<(), Error> {
        let answers = self.task.read(&queries).await?;
        assert_eq!(answers.len(), queries.len(), "each query has an answer");
        queries.iter().zip(&answers).for_each(|(query, answer)| self.check(query, answer));
        Ok(())
    }

    async fn read_impatiently(&mut self, queries: Vec<Query>) -> Result<(), Error> {
        let world = self.world;
        let limit = world.rng.up_to(world.plan.network_latency * 2);
        self.worker.env().timeout(limit, self.read(queries)).await.unwrap_or_else(|_| {
            world.trace.count("read cancelled");
            Ok(())
        })
    }

    /// Pauses between rows, and may leave the scan half read.
    async fn scan(&mut self, store: Store, range: Range) -> Result<(), Error> {
        let rng = &self.world.rng;
        let wanted = range.limit.min(rng.pick(&[3, usize::MAX]));
        let (mut rows, mut scan) = (Vec::new(), self.task.scan(store, range.clone()).take(wanted));
        while let Some(row) = scan.next().await {
            rows.push(row?);
            if rng.one_in(100) {
                self.worker.sleep(rng.millis(0..2_000)).await;
            }
        }
        drop(scan);
        self.check(&Query::Range(store, range.limit(wanted)), &Answer::Range(rows.into()));
        Ok(())
    }

    fn check(&self, query: &Query, answer: &Answer) {
        let (Query::Get(store, _) | Query::Range(store, _)) = query;
        self.world.trace.count("owner read");
        self.note(format_args!("has read {query:?} at {:?}", self.task.offsets(*store)));
        self.world.trace.add("read of a family's member", self.homes[store.0].1.is_some().into());
        if let Some(mismatch) = self.state(*store).mismatch(query, answer) {
            let detail = format!("{:?}, task {}: {mismatch}", self.worker, self.index);
            self.world.violate("wrong owner read", detail);
        }
    }

    async fn commit(&mut self) -> Result<(), Error> {
        self.task.commit(self.open.position).await?;
        let transaction = self.close();
        self.settle().await?;
        self.saved(&transaction);
        Ok(())
    }

    async fn start_commit(&mut self) -> Result<(), Error> {
        let pending = self.task.start_commit(self.open.position).await?;
        let transaction = self.close();
        self.settle().await?;
        self.world.trace.count("pipelined commit");
        self.pipelined = Some((pending, transaction));
        Ok(())
    }

    async fn snapshot(&mut self) -> Result<(), Error> {
        self.settle().await?;
        let stores = 0..self.current.len();
        let partitions = stores.map(|store| Partition { task: self.index, store }.id()).collect();
        let (taker, position) = ((self.world, self.worker), self.open.position);
        snapshot_keeper::take(taker, &mut self.task, position, partitions, &self.current).await?;
        self.close();
        Ok(())
    }

    async fn abort(&mut self) -> Result<(), Error> {
        self.note(format_args!("aborts"));
        self.task.abort().await?;
        self.world.trace.count("abort");
        self.current.clone_from(&self.committed);
        self.open.updates.iter_mut().for_each(Vec::clear);
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), Error> {
        self.settle().await?;
        let ends: Vec<_> = (0..self.current.len())
            .map(|it| self.task.offsets(self.store_in(it)).committed)
            .collect();
        self.task.flush().await?;
        for (store, end) in ends.into_iter().enumerate() {
            let facts = self.world.facts.of(Partition { task: self.index, store });
            if end > facts.durable() && !facts.dropped {
                self.world
                    .violate("flush returned too early", format!("task {} at {end}", self.index));
            }
        }
        Ok(())
    }

    /// Starts the next transaction, on top of the open one.
    fn close(&mut self) -> Transaction {
        for (state, updates) in self.committed.iter_mut().zip(&self.open.updates) {
            updates.iter().for_each(|update| state.apply(update));
        }
        let (position, updates) = (self.open.position + 1, vec![Vec::new(); self.current.len()]);
        std::mem::replace(&mut self.open, Transaction { position, updates })
    }

    /// Waits for the pipelined commit.
    async fn settle(&mut self) -> Result<(), Error> {
        if let Some((pending, transaction)) = self.pipelined.take() {
            pending.await?;
            self.saved(&transaction);
        }
        Ok(())
    }

    fn saved(&self, Transaction { position, updates }: &Transaction) {
        self.world.trace.count("commit");
        self.world.workers.assignment(self.index).commits += 1;
        if self.world.log.task(self.index).commits.get(*position as usize) != Some(updates) {
            self.world
                .violate("commit not saved", format!("task {} at position {position}", self.index));
        }
    }

    fn note(&self, event: std::fmt::Arguments<'_>) {
        self.world.note(format_args!("{:?} as task {} {event}", self.worker, self.index));
    }
}

fn size_bytes(Update { key, value, timestamp }: &Update) -> u64 {
    Record { key, value: value.as_deref(), timestamp: *timestamp }.size_bytes() as u64
}
