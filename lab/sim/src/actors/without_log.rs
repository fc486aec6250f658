//! A second job, whose stores have no log. Each of its owners goes back to a snapshot, or starts empty, perhaps
//! with other retentions. Then it makes random calls, and each answer is checked against a model.

use std::sync::Arc;

use tidemark_client::{Client, Error, Query, Store, StoreSpec, Task};
use tidemark_protocol::{Family, Member, PartitionId, Settings, SnapshotId, Tag, TaskId};

use crate::actors::{snapshot_keeper, workload};
use crate::constants::{OWNER_STEPS_WITHOUT_LOG, POLL_EVERY, RETENTIONS_MS};
use crate::machine::Process;
use crate::oracle::{History, State, allowed_errors};
use crate::plan::{Partition, spec};
use crate::world::World;

struct Owner<'a> {
    world: &'a Arc<World>,
    worker: &'a Process,
    partitions: Vec<PartitionId>,
    task: Task,
    /// See [`Plan::homes`](crate::plan::Plan::homes).
    homes: Vec<(usize, Option<Tag>)>,
    /// The state with the open transaction, and without it.
    current: Vec<State>,
    committed: Vec<State>,
}

/// Owns task `index` whenever the other job's task of that index is assigned to `worker`.
pub(super) async fn run(world: Arc<World>, worker: Process, client: Client, index: usize) {
    loop {
        worker.sleep(worker.env().jitter(POLL_EVERY)).await;
        if world.workers.is_assigned(index, &worker)
            && !world.workers.is_idle()
            && let Err(error) = own(&world, &worker, &client, index).await
        {
            world.note(format_args!("{worker:?} loses task {index} without a log: {error}"));
            allowed_errors::check(&world, [], &error);
        }
    }
}

async fn own(
    world: &Arc<World>,
    worker: &Process,
    client: &Client,
    index: usize,
) -> Result<(), Error> {
    let id = |store| Partition { task: index, store }.id_without_log();
    let partitions = Vec::from_iter((0..world.plan.stores.len()).map(id));
    let (stores, current): (Vec<_>, Vec<_>) =
        partitions.iter().enumerate().map(|(store, id)| choose_start(world, store, id)).unzip();
    world.note(format_args!("{worker:?} opens task {index} without a log: {stores:?}"));
    let task_id: TaskId = partitions[0].task.clone();
    let task = match client.open_without_log(task_id, &stores).await {
        Err(Error::Invalid(why)) if names_released(world, &partitions, &stores, &why) => {
            world.trace.count("open at a released snapshot refused");
            return Ok(());
        }
        other => other?,
    };
    for (_, snapshot) in &stores {
        world.trace.count(if snapshot.is_some() { "open at a snapshot" } else { "open at empty" });
    }
    let (homes, committed) = (world.plan.homes(), current.clone());
    Owner { world, worker, partitions, task, homes, committed, current }.work(index).await
}

/// Any snapshot that is durable, or now and then one that may not be, or none. With the rows that it must give.
fn choose_start(
    world: &World,
    store: usize,
    id: &PartitionId,
) -> ((StoreSpec, Option<SnapshotId>), State) {
    let (rng, facts) = (&world.rng, world.snapshots.of(id));
    let snapshot = match rng.below(16) {
        0 => None,
        1 => rng.any(facts.given_up.iter().copied()),
        2..6 => rng.any(&facts.stored).map(|snapshot| snapshot.id),
        _ => facts.stored.last().map(|snapshot| snapshot.id),
    };
    let planned = &world.plan.stores[store];
    let empty = || History::default().state(Default::default(), planned.clone());
    let mut state = snapshot.map_or_else(empty, |id| facts.expected[&id].clone());
    let mut retention_ms = |tag: Option<Tag>| {
        if rng.one_in(3) {
            let (old_ms, new_ms) = (state.retention_ms(tag), rng.pick(&RETENTIONS_MS));
            let is_longer = old_ms != 0 && !(1..=old_ms).contains(&new_ms) && snapshot.is_some();
            let what = if tag.is_some() {
                "member's retention made longer"
            } else {
                "retention made longer"
            };
            world.trace.add(what, is_longer.into());
            state.change_retention(tag, new_ms);
        }
        state.retention_ms(tag)
    };
    let settings = match planned.members() {
        [] => Settings::new(retention_ms(None), planned.prefix),
        members => {
            let members = members.iter().map(|it| Member::new(it.tag, retention_ms(Some(it.tag))));
            let family = Family::new(members, false).expect("they are a plan's");
            Settings::of_family(planned.prefix, family).expect("it has a prefix")
        }
    };
    ((spec(id.store.as_str(), settings), snapshot), state)
}

fn names_released(
    world: &World,
    partitions: &[PartitionId],
    stores: &[(StoreSpec, Option<SnapshotId>)],
    why: &str,
) -> bool {
    partitions.iter().zip(stores).any(|(partition, (_, snapshot))| {
        snapshot.is_some_and(|id| snapshot_keeper::is_unknown_rightly(world, partition, id, why))
    })
}

impl Owner<'_> {
    /// Leaves by itself after a while, as a job does that fails.
    async fn work(mut self, index: usize) -> Result<(), Error> {
        let (world, rng) = (self.world, &self.world.rng);
        for _ in 0..rng.pick(&OWNER_STEPS_WITHOUT_LOG) {
            if world.workers.is_idle()
                || rng.one_in(40) && !world.workers.is_assigned(index, self.worker)
            {
                break;
            }
            if rng.one_in(3) {
                self.worker.sleep(rng.up_to(world.plan.pace * 4)).await;
            }
            match self.step().await {
                Err(error @ Error::Retry(_)) => allowed_errors::check(world, [], &error),
                other => other?,
            }
        }
        Ok(())
    }

    async fn step(&mut self) -> Result<(), Error> {
        let rng = &self.world.rng;
        match rng.below(100) {
            0..40 => (0..rng.pick(&[1, 3, 12])).try_for_each(|_| self.write()),
            40..70 => self.read().await,
            70..90 => {
                self.task.commit(0).await?;
                self.committed.clone_from(&self.current);
                Ok(())
            }
            90..93 => {
                self.task.abort().await?;
                self.current.clone_from(&self.committed);
                Ok(())
            }
            _ => self.snapshot().await,
        }
    }

    fn write(&mut self) -> Result<(), Error> {
        let store = self.world.rng.below(self.homes.len());
        let (partition, tag) = self.homes[store];
        let update = workload::update(self.world, self.current[partition].stream_time, false);
        let mut stored = update.clone();
        if let Some(tag) = tag {
            stored.key = self.current[partition].tagged(&update.key, tag);
        }
        let size_bytes = stored.record().size_bytes() as u64;
        if self.task.transaction_bytes() + size_bytes > self.world.plan.client.max_transaction_bytes
        {
            return Ok(());
        }
        match &update.value {
            Some(value) => self.task.put(Store(store), &update.key, value, update.timestamp)?,
            None => self.task.delete(Store(store), &update.key, update.timestamp)?,
        }
        self.current[partition].apply(&stored);
        Ok(())
    }

    async fn read(&mut self) -> Result<(), Error> {
        let mut queries = Vec::from_iter(
            (0..=self.world.rng.below(4)).map(|_| workload::query(self.world, self.homes.len())),
        );
        queries.extend(workload::new_ids(self.world, self.homes.len()));
        let answers = self.task.read(&queries).await?;
        self.world.trace.count("owner read without a log");
        for (query, answer) in queries.iter().zip(&answers) {
            let (Query::Get(Store(store), _) | Query::Range(Store(store), _)) = *query;
            let (store, tag) = self.homes[store];
            if let Some(mismatch) = self.current[store].member(tag).mismatch(query, answer) {
                let detail = format!("{:?}, {}: {mismatch}", self.worker, self.partitions[store]);
                self.world.violate("wrong owner read", detail);
            }
        }
        Ok(())
    }

    async fn snapshot(&mut self) -> Result<(), Error> {
        let taker = (self.world, self.worker);
        snapshot_keeper::take(taker, &mut self.task, 0, self.partitions.clone(), &self.current)
            .await?;
        self.committed.clone_from(&self.current);
        Ok(())
    }
}
