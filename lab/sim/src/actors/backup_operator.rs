//! Takes named snapshots of the job with a log, and backs them up, restores and clones them.
//!
//! The oracle checks each snapshot in each manifest against the log, and so each copy of one. A restored store must
//! then pass every check that any other does.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_backup::{BackupBucket, Copier, JobSnapshot, OpenSnapshot, SnapshotTaker, Target};
use tidemark_client::{Client, Error, SnapshotUpdate};
use tidemark_protocol::{ChangelogId, Name, Offset, PartitionId, SnapshotId, TaskId};
use tidemark_storage::Cloud;

use crate::actors::operator::random_read;
use crate::actors::snapshot_keeper::is_unknown_rightly;
use crate::machine::{LogClient, Process};
use crate::oracle::{allowed_errors, snapshots};
use crate::plan::JOB;
use crate::world::World;

struct BackupOperator {
    world: Arc<World>,
    process: Process,
    client: Client,
    bucket: BackupBucket,
}

pub(super) async fn run(world: Arc<World>, process: Process, client: Client) {
    let bucket = BackupBucket::new(&process.env(), Arc::new(Cloud::in_memory(process.env())));
    let operator = BackupOperator { world, process, client, bucket };
    let world = &operator.world;
    for round in (0..).take_while(|_| world.executor.now() < world.plan.active) {
        world.sleep(world.rng.millis(0..4_000)).await;
        // Some commands are interrupted.
        let limit = world.rng.millis(0..world.rng.pick(&[3_000, 100_000, 100_000]));
        match operator.process.env().timeout(limit, Box::pin(operator.round(round))).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => operator.check(&error),
            Err(_) => world.trace.count("snapshot command interrupted"),
        }
    }
}

impl BackupOperator {
    async fn round(&self, round: u32) -> Result<(), Error> {
        let Self { world, client, bucket, .. } = self;
        let Some(snapshot) = self.create(name(&format!("s{round}"))).await? else { return Ok(()) };
        world.sleep(world.rng.millis(0..3_000)).await;
        let mut source = OpenSnapshot::in_cluster(client, snapshot.clone()).await?;
        if world.rng.one_in(2) {
            self.copier(source).back_up(bucket).await?;
            world.trace.count("backup made");
            let job = Target::Stores(snapshot.job.clone(), None);
            source =
                OpenSnapshot::in_backup(bucket, &job, &snapshot.name).await?.expect("it was made");
        }
        match world.rng.below(5) {
            0 => self.restore(&snapshot, None).await?,
            1 => self.restore(&snapshot, Some(source)).await?,
            _ if snapshot.check_cut().is_ok() => {
                self.clone(source, name(&format!("clone{round}"))).await?
            }
            _ => world.trace.count("named snapshot of a task that is behind"),
        }
        for (partition, id) in ids(&snapshot) {
            world.snapshots.of(&partition).given_up.insert(id);
            client
                .update_snapshots(
                    &partition,
                    &SnapshotUpdate { release: vec![id], ..Default::default() },
                )
                .await?;
        }
        Ok(())
    }

    async fn create(&self, name: Name) -> Result<Option<JobSnapshot>, Error> {
        let Self { world, process, client, .. } = self;
        world.note(format_args!("the operator takes snapshot {name}"));
        let (env, log) = (&process.env(), &LogClient::new(world.clone(), process.clone()));
        let (timeout, allows_behind) = (world.rng.millis(0..5_000), world.rng.one_in(2));
        let taker = SnapshotTaker { env, client, log, name, timeout, allows_behind };
        let partitions = taker.partitions(&self::name(JOB)).await?;
        if partitions.is_empty() {
            return Ok(None);
        }
        let snapshot = taker.take(&partitions, &|| ()).await?;
        taker.complete(&snapshot, world.rng.one_in(4).then(|| world.rng.millis(1..20_000))).await?;
        let mut positions = BTreeMap::new();
        for ((partition, id), part) in ids(&snapshot).into_iter().zip(snapshot.parts.values()) {
            snapshots::confirmed(world, &partition, id);
            let cut = part.cut().expect("a named snapshot has one");
            world.trace.count(if cut.request == 0 {
                "named snapshot at rest"
            } else {
                "named snapshot by its owner"
            });
            if *positions.entry(partition.task.index).or_insert(cut.position) != cut.position {
                world.violate(
                    "snapshot of several commits",
                    format!("{} of {partition}", snapshot.name),
                );
            }
        }
        Ok(Some(snapshot))
    }

    async fn restore(
        &self,
        snapshot: &JobSnapshot,
        copy: Option<OpenSnapshot>,
    ) -> Result<(), Error> {
        let Self { world, client, .. } = self;
        // It is a fault, as a drop is: an owner that never calls again does not learn of it.
        if world.executor.now() >= world.plan.active {
            return Ok(());
        }
        let _active = world.active.add_one();
        world.note(format_args!(
            "the operator restores {}; by a copy: {}",
            snapshot.name,
            copy.is_some()
        ));
        world.plan.partitions().for_each(|partition| world.facts.of(partition).dropped = true);
        match copy {
            None => snapshot.restore(client).await.map(|()| world.trace.count("restore in place")),
            Some(it) => self
                .copier(it)
                .restore(client)
                .await
                .map(|()| world.trace.count("restore by a copy")),
        }
    }

    /// Reads the clone, and drops it.
    async fn clone(&self, source: OpenSnapshot, job: Name) -> Result<(), Error> {
        let (Self { world, client, .. }, mut logs, mut clones) =
            (self, BTreeMap::new(), Vec::new());
        world.note(format_args!("the operator clones {} as {job}", source.snapshot().name));
        for (partition, id) in ids(source.snapshot()) {
            let clone = TaskId { job: job.clone(), ..partition.task.clone() }
                .partition(partition.store.clone());
            let rows = world.snapshots.of(&partition).expected[&id].clone();
            let mut facts = world.snapshots.of(&clone);
            facts.expected.insert(id, rows);
            facts.marked.insert(id);
            logs.insert(
                partition,
                (ChangelogId::new(b"of the clone").expect("it is short"), Offset(2)),
            );
            clones.push((clone, id));
        }
        self.copier(source).clone_to(client, &job, &logs).await?;
        world.trace.count("clone made");
        for (clone, id) in clones {
            let reader = client.reader(clone.clone(), Offset(2), world.plan.client.timeout);
            snapshots::check_read(world, &clone, id, &random_read(world, &reader, 0).await?.1);
            world.snapshots.of(&clone).was_dropped = true;
            client.drop_store(&clone).await?;
        }
        Ok(())
    }

    fn copier(&self, source: OpenSnapshot) -> Copier {
        Copier::new(&self.process.env(), source)
    }

    /// Another operator releases snapshots, and drops and rebuilds stores.
    fn check(&self, error: &Error) {
        let world = &self.world;
        let is_rightly = |why: &str| {
            world.plan.partitions().any(|partition| {
                let stored =
                    Vec::from_iter(world.snapshots.of(&partition.id()).expected.keys().copied());
                why.contains("was dropped") && world.facts.of(partition).dropped
                    || stored
                        .into_iter()
                        .any(|id| is_unknown_rightly(world, &partition.id(), id, why))
            })
        };
        match error {
            Error::Invalid(why) if is_rightly(why) => {
                world.trace.count("snapshot command overtaken")
            }
            _ => allowed_errors::check(world, world.plan.partitions(), error),
        }
    }
}

fn name(text: &str) -> Name {
    Name::new(text).expect("it is a name")
}

fn ids(snapshot: &JobSnapshot) -> Vec<(PartitionId, SnapshotId)> {
    snapshot
        .parts
        .iter()
        .filter_map(|(partition, it)| Some((partition.clone(), SnapshotId::new(it.id)?)))
        .collect()
}
