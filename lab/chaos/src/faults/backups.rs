//! An operator takes a named snapshot of the job, backs it up, clones the backup, and restores one task from it. A
//! node is killed in each step, which is run again until it succeeds.
//!
//! The clone must have the snapshot's rows. The checker compares the restored task's answers with the log, as ever.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use tidemark_backup::{BackupBucket, Copier, JobSnapshot, OpenSnapshot, SnapshotTaker, Target};
use tidemark_checker::{NodeCall, Promise};
use tidemark_client::{Error, Offset, PartitionId, Range, Row, SnapshotId, SnapshotUpdate, TaskId};
use tidemark_env::Env;
use tidemark_protocol::{ChangelogId, Name};
use tidemark_storage::Cloud;
use tokio::time::{Instant, sleep};

use super::Injection;
use crate::constants::{FAULT_WAIT, KILL_IN_A_STEP_WITHIN_MS, RESTORE_RETRY_AFTER};
use crate::row_encoding::{STORES, task_id};
use crate::run_context::RunContext;

pub(super) async fn kill_in_each_step(mut injection: Injection<'_>) -> Result<()> {
    let (context, (task, _task)) = (injection.context, injection.task()?);
    ensure!(!context.options.is_trimmed(task), "the log no longer covers task {task}");
    if let Err(error) = run(&mut injection, task).await {
        context.broken(Promise::Recovers, format!("{error:#}")).await;
    }
    Ok(())
}

async fn run(injection: &mut Injection<'_>, task: u32) -> Result<()> {
    let (context, env) = (injection.context, Env::system());
    let client = &context.client;
    let bucket = BackupBucket::new(&env, Arc::new(Cloud::in_memory(env.clone())));
    let snapshot = injection.with_a_kill("snapshot", async || create(context, &env).await).await?;
    let back_up = async || {
        Copier::new(&env, OpenSnapshot::in_cluster(client, snapshot.clone()).await?)
            .back_up(&bucket)
            .await
    };
    injection.with_a_kill("backup", back_up).await?;
    let open_backup = async || {
        let job = Target::Stores(snapshot.job.clone(), None);
        let found = OpenSnapshot::in_backup(&bucket, &job, &snapshot.name).await?;
        found.ok_or_else(|| Error::Corrupt("the backup is gone".into()))
    };

    let (clone, log) =
        (Name::new(&format!("clone-{}", snapshot.name))?, ChangelogId::new(b"clone")?);
    let logs =
        BTreeMap::from_iter(snapshot.parts.keys().map(|it| (it.clone(), (log.clone(), Offset(1)))));
    let make_clone =
        async || Copier::new(&env, open_backup().await?).clone_to(client, &clone, &logs).await;
    injection.with_a_kill("clone", make_clone).await?;

    let sent = context.clock.now();
    let restore = async || {
        let mut backup = open_backup().await?;
        backup.retain(|partition| partition.task == task_id(&context.options.job, task));
        Copier::new(&env, backup).restore(client).await
    };
    injection.with_a_kill("restore", restore).await?;
    for store in
        (0..STORES.len()).filter(|&it| snapshot.parts.contains_key(&context.partition(task, it)))
    {
        // It must fence the owner, as a drop does.
        context.record_call(task, store, sent, NodeCall::Dropped).await;
    }
    let finish = snapshot
        .parts
        .iter()
        .map(|(partition, it)| compare_and_delete(context, partition, it.id, &clone));
    try_join_all(finish).await.map(drop)
}

async fn create(context: &RunContext, env: &Env) -> Result<JobSnapshot, Error> {
    let (RunContext { client, log, .. }, name) =
        (context, Name::new(&format!("{:x}", env.random()))?);
    let taker = SnapshotTaker { env, client, log, name, timeout: FAULT_WAIT, allows_behind: false };
    let partitions = taker.partitions(&Name::new(&context.options.job)?).await?;
    let snapshot = taker.take(&partitions, &|| ()).await.map_err(|error| match error {
        // By another fault.
        Error::Invalid(why) if why.contains("was dropped") => Error::Retry(why),
        error => error,
    })?;
    taker.complete(&snapshot, None).await.map(|()| snapshot)
}

async fn compare_and_delete(
    context: &RunContext,
    partition: &PartitionId,
    id: u64,
    clone: &Name,
) -> Result<()> {
    let (client, id) = (&context.client, SnapshotId::new(id).context("a snapshot has no id")?);
    let copy =
        TaskId { job: clone.clone(), ..partition.task.clone() }.partition(partition.store.clone());
    let reader = |of: &PartitionId| client.reader(of.clone(), Offset::ZERO, FAULT_WAIT);
    let rows = async |reader: tidemark_client::Reader| {
        reader.scan(Range::all()).await?.value.try_collect::<Vec<Row>>().await
    };
    let is_same =
        async || Ok(rows(reader(partition).at_snapshot(id)).await? == rows(reader(&copy)).await?);
    if !insist(context, is_same).await? {
        context.broken(Promise::ExactPrefix, format!("{copy} differs from its snapshot")).await;
    }
    context.reach("clone_compared");
    let release = SnapshotUpdate { release: vec![id], ..Default::default() };
    insist(context, async || client.update_snapshots(partition, &release).await).await?;
    insist(context, async || client.drop_store_and_snapshots(&copy).await).await?;
    context.dropped.lock().push(copy);
    Ok(())
}

/// Runs `step` again after each error that says to.
async fn insist<T>(
    context: &RunContext,
    step: impl AsyncFn() -> Result<T, Error>,
) -> Result<T, Error> {
    let deadline = Instant::now() + context.options.timeout;
    loop {
        match step().await {
            Err(Error::Retry(_) | Error::Reopen(_)) if Instant::now() < deadline => {
                sleep(RESTORE_RETRY_AFTER).await
            }
            outcome => return outcome,
        }
    }
}

impl Injection<'_> {
    async fn with_a_kill<T>(
        &mut self,
        name: &str,
        step: impl AsyncFn() -> Result<T, Error>,
    ) -> Result<T> {
        let (node, delay) =
            (self.node().ok(), Duration::from_millis(self.rng.u64(..KILL_IN_A_STEP_WITHIN_MS)));
        self.note(format_args!("the {name} begins")).await;
        let kill = async {
            sleep(delay).await;
            let ((node, _lock), at) = (node?, Instant::now());
            self.kill_node(node).await;
            self.context.restart(&node.server.process).await;
            Some(at)
        };
        let ((outcome, ended), killed) =
            tokio::join!(async { (insist(self.context, step).await, Instant::now()) }, kill);
        killed
            .filter(|&at| at < ended)
            .inspect(|_| self.context.reach("node_killed_in_a_step_of_a_backup"));
        outcome.with_context(|| format!("the {name}"))
    }
}
