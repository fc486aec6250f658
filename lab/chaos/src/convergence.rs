//! What must come about once the faults have stopped.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use tidemark_checker::Promise;
use tidemark_client::Changelog;
use tidemark_harness::BUCKET;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_s3::Control;

use crate::claims::Thing;
use crate::clock::eventually;
use crate::crew::WORKERS;
use crate::faults::{dropped_files_go, wipe_every_node};
use crate::message::Presence;
use crate::rows::EVERYTHING;
use crate::site::NODES;
use crate::stage::Stage;
use crate::witness;

/// Takes each step, and records those that fail. It leaves the workers dead.
pub(crate) async fn converge(stage: &Stage) {
    let step = async |promise, what: &str, result: Result<()>| {
        if let Err(error) = &result {
            stage.broken(promise, format!("{what} never came about: {error:#}")).await;
        } else {
            stage.remark(format!("converged: {what}")).await;
        }
        result.is_ok()
    };
    let running = step(Promise::Recovers, "a commit by every task", commit_and_idle(stage).await)
        .await
        && step(Promise::NeverDropped, "durability of the whole log", all_durable(stage).await)
            .await;
    if running && let Some(storage) = &stage.storage {
        step(Promise::Recovers, "the deletion of orphaned files", no_orphans(stage, storage).await)
            .await;
        let result = dropped_files_go(stage, storage).await;
        step(Promise::Recovers, "the deletion of dropped stores' files", result).await;
    }
    if running && stage.site.is_some() {
        let result = idle_owners_survive_their_primaries(stage).await;
        step(Promise::Saved, "durability after the primaries of idle owners died", result).await;
    }
    // Not released again, or the workers would be taken to have crashed.
    let workers = || async { stage.claims.take((0..WORKERS).map(Thing::Worker)) };
    std::mem::forget(eventually(stage.options.timeout, workers).await);
    for (worker, member) in stage.crew.members.iter().enumerate() {
        stage.expect_alive(&member.process).await;
        stage.crew.kill(worker).await;
    }
    if running {
        step(Promise::Saved, "a read of everything from storage alone", read_all(stage).await)
            .await;
    }
}

/// Waits until each task has no zombie, has committed again, and is idle.
async fn commit_and_idle(stage: &Stage) -> Result<()> {
    let (crew, timeout) = (&stage.crew, stage.options.timeout);
    let each = (0..stage.options.tasks).map(|task| async move {
        crew.set_idle(task, false);
        eventually(timeout, || async {
            let post = crew.post(task);
            let present = |&worker: &usize| post.seats[worker].presence != Presence::Absent;
            let present: Vec<_> = (0..WORKERS).filter(present).collect();
            ensure!(present == [post.worker], "task {task} is open at workers {present:?}");
            Ok(())
        })
        .await?;
        // One commit may have been under way, and one more may come before a fence is noticed.
        let wanted = crew.post(task).commits + 20;
        eventually(timeout, || async {
            ensure!(crew.post(task).commits >= wanted, "task {task} does not commit");
            Ok(())
        })
        .await?;
        crew.set_idle(task, true);
        eventually(timeout, || async {
            let presence = crew.seat(task, crew.post(task).worker).presence;
            ensure!(presence == Presence::Idle, "task {task} is stuck in a call");
            Ok(())
        })
        .await
    });
    try_join_all(each).await.map(drop)
}

async fn all_durable(stage: &Stage) -> Result<()> {
    let durable = async |task, store| {
        let partition = stage.partition(task, store);
        let end = stage.log.extent(&partition).await?.end.0;
        let wire::Description { applied, durable, .. } = stage.describe(task, store).await?;
        ensure!(
            durable == end,
            "{partition} is applied to {applied} and durable to {durable} of {end}"
        );
        Ok(())
    };
    let timeout = stage.options.timeout;
    let each =
        stage.places().map(|(task, store)| eventually(timeout, move || durable(task, store)));
    try_join_all(each).await.map(drop)
}

/// Storage must hold exactly the files that the manifests name, and each must be sound.
/// External readers keep hot sets changing, so one listing may never fit all partitions at once.
async fn no_orphans(stage: &Stage, storage: &Control) -> Result<()> {
    let passed = AtomicUsize::new(0);
    eventually(stage.options.timeout, || async {
        let mut stored: BTreeMap<String, Vec<_>> = BTreeMap::new();
        for object in storage.list(BUCKET).await? {
            if let ["files", _, job, store, task, ..] =
                object.key.split('/').collect::<Vec<_>>()[..]
            {
                stored.entry(format!("{job}/{store}/{task}")).or_default().push(object);
            }
        }
        for (task, store) in stage.places().skip(passed.load(Ordering::Relaxed)) {
            let partition = stage.partition(task, store);
            let verify = request::Body::Verify(wire::Verify {
                partition: Some(partition.to_wire()),
                cache_only: false,
            });
            let answer = stage.call(&stage.primary(task).await?, verify).await;
            let reply::Body::Verified(named) = answer.with_context(|| format!("{partition}"))?
            else {
                bail!("the answer to Verify is of another kind");
            };
            let objects = stored.remove(&partition.to_string()).unwrap_or_default();
            let bytes: u64 = objects.iter().map(|object| object.size_bytes).sum();
            ensure!(
                (objects.len() as u64, bytes) == (named.files, named.bytes),
                "{partition} names {named:?}; storage holds {bytes} bytes in {objects:?}"
            );
            passed.fetch_add(1, Ordering::Relaxed);
        }
        Ok(())
    })
    .await
}

async fn idle_owners_survive_their_primaries(stage: &Stage) -> Result<()> {
    commit_and_idle(stage).await?;
    wipe_nodes(stage).await?;
    all_durable(stage).await
}

/// With no owner left, and nodes that know nothing, the answers can only come from storage.
async fn read_all(stage: &Stage) -> Result<()> {
    wipe_nodes(stage).await?;
    let read = async |task, store| {
        let end = stage.log.extent(&stage.partition(task, store)).await?.end.0;
        let scanned = witness::scan(stage, task, store, end, EVERYTHING).await;
        scanned.with_context(|| format!("{} at {end}", stage.partition(task, store)))
    };
    let timeout = stage.options.timeout;
    let each = stage.places().map(|(task, store)| eventually(timeout, move || read(task, store)));
    try_join_all(each).await.map(drop)
}

async fn wipe_nodes(stage: &Stage) -> Result<()> {
    let Some(site) = &stage.site else { return Ok(()) };
    let _claim = stage.claims.take((0..NODES).map(Thing::Node))?;
    wipe_every_node(stage, site).await
}
