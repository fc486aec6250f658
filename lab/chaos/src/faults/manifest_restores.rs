//! An operator restores a live partition from a backup, by the steps of `docs/repair.md`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use tidemark_checker::{Forgery, NodeCall, Promise};
use tidemark_harness::BUCKET;
use tidemark_protocol::Reason;
use tidemark_protocol::wire::{self, request};
use tidemark_rpc::CallError;
use tidemark_storage::{Error, Storage};
use tokio::time::{sleep, timeout};

use super::new_cluster::bucket;
use super::{Injection, forged_requests, wipe_every_node};
use crate::clock::{eventually, until};
use crate::constants::{FAULT_WAIT, NODES, REQUESTS_LAND, RESTORE_RETRY_AFTER};
use crate::row_encoding::STORES;
use crate::run_context::RunContext;
use crate::target_locks::Target;
use crate::worker::reply_of;
use crate::worker_protocol::{Assignment, Presence};

/// One partition's manifest, with every file that it names.
struct Backup<'a> {
    context: &'a RunContext,
    storage: Storage,
    task: u32,
    store: usize,
    description: wire::Description,
    path: String,
    manifest: Bytes,
    files: BTreeMap<String, Bytes>,
}

pub(super) async fn restore_manifest(mut injection: Injection<'_>) -> Result<()> {
    let (context, (task, _task)) = (injection.context, injection.task()?);
    ensure!(!context.options.is_trimmed(task), "the log no longer covers task {task}");
    let (pool, store) = (&context.pool, injection.rng.usize(..STORES.len()));
    let backup = timeout(FAULT_WAIT, Backup::take(context, task, store)).await??;
    injection
        .note(format_args!("{} is saved at {}", backup.path, backup.description.durable))
        .await;
    if injection.rng.bool() {
        let former = if injection.rng.bool() { Assignment::Zombie } else { Assignment::Leave };
        injection.hand_over(task, former).await?;
    }
    injection.wait_a_while(8).await;

    // No other fault may delay a delete, which could remove a file after the repair has ended.
    let nodes = (0..NODES).flat_map(|node| [Target::Node(node), Target::NodeLinks(node)]);
    let targets = nodes.chain([Target::Storage]);
    let _lock = eventually(FAULT_WAIT, || async { context.locks.take(targets.clone()) }).await?;
    let latest = eventually(FAULT_WAIT, || async {
        let now = context.describe(task, store).await?;
        ensure!(now.durable > backup.description.durable, "the job has not gone on");
        Ok(now)
    });
    let latest = latest.await?;
    ensure!(latest.incarnation == backup.description.incarnation, "the store was dropped");

    // An idle owner does not open again, so only the restore itself can keep the earlier owner
    // fenced.
    let has_moved = latest.epoch > backup.description.epoch;
    if has_moved {
        pool.set_idle(task, true);
        until(FAULT_WAIT, || {
            pool.on_worker(task, pool.task_state(task).worker).presence == Presence::Idle
        })
        .await;
    }
    let restored = async {
        restore(&mut injection, &backup).await?;
        if has_moved {
            eventually(FAULT_WAIT, || backup.send_as_its_owner()).await?;
            context.reach("segment_of_a_restored_epoch");
        }
        anyhow::Ok(())
    };
    let restored = timeout(context.options.timeout, restored).await;
    pool.set_idle(task, false);
    if let Err(error) = restored.context("it did not end").flatten() {
        context
            .broken(Promise::Recovers, format!("the restore of {}: {error:#}", backup.path))
            .await;
    }
    Ok(())
}

async fn restore(injection: &mut Injection<'_>, backup: &Backup<'_>) -> Result<()> {
    let Backup { context, storage, path, manifest, .. } = backup;
    if injection.rng.bool() {
        backup.record_call(NodeCall::ManifestCorrupted).await;
        injection.note(format_args!("{path} is corrupted or deleted")).await;
        match injection.rng.bool() {
            true => drop(storage.put(path, manifest.slice(..manifest.len() / 2)).await?),
            false => storage.delete(std::slice::from_ref(path)).await?,
        }
        injection.wait_a_while(3).await;
    }
    injection.note(format_args!("{path} is put back")).await;
    backup.record_call(NodeCall::RestoreBegan { durable: backup.description.durable }).await;
    storage.put(path, manifest.clone()).await?;
    if injection.rng.u8(..3) == 0 {
        injection.note("every node restarts").await;
        wipe_every_node(context, context.cluster()?).await?;
        context.reach("restore_that_no_node_remembers");
    }
    backup.verify().await?;
    // A delete that was in flight may still remove a file.
    sleep(REQUESTS_LAND).await;
    backup.verify().await?;
    backup.record_call(NodeCall::RestoreEnded).await;
    Ok(())
}

impl<'a> Backup<'a> {
    /// Copies files until the manifest has stopped changing, so that the backup is complete and its
    /// offset known.
    async fn take(context: &'a RunContext, task: u32, store: usize) -> Result<Self> {
        let (storage, partition) =
            (bucket(context.cluster()?, BUCKET)?, context.partition(task, store));
        let (path, folder) = (format!("manifests/{partition}"), format!("/{partition}/"));
        let mut files = BTreeMap::new();
        loop {
            let description = context.describe(task, store).await?;
            let manifest = storage.get(&path).await?.bytes;
            let listed = storage.list("files").await?.into_iter().map(|object| object.path);
            let new = listed.filter(|path| path.contains(&folder) && !files.contains_key(path));
            let copy = async |path: String| match storage.get(&path).await {
                Ok(object) => Ok(Some((path, object.bytes))),
                Err(Error::NotFound) => Ok(None),
                Err(error) => Err(error),
            };
            let copies = try_join_all(new.map(copy)).await?;
            files.extend(copies.into_iter().flatten());
            if description.durable > 0
                && storage.get(&path).await?.bytes == manifest
                && context.describe(task, store).await?.durable == description.durable
            {
                return Ok(Self {
                    context,
                    storage,
                    task,
                    store,
                    description,
                    path,
                    manifest,
                    files,
                });
            }
            sleep(RESTORE_RETRY_AFTER).await;
        }
    }

    async fn record_call(&self, node_call: NodeCall) {
        self.context.record_call(self.task, self.store, self.context.clock.now(), node_call).await;
    }

    /// Restores each file that the primary reports missing, until the partition verifies.
    async fn verify(&self) -> Result<()> {
        let partition = Some(self.context.partition(self.task, self.store).to_wire());
        let verify = request::Body::Verify(wire::Verify { partition, ..Default::default() });
        loop {
            let answer = match self.context.primary(self.task).await {
                Ok(primary) => self.context.call(&primary, verify.clone()).await,
                Err(error) => Err(CallError::Unreachable(error.to_string())),
            };
            match answer {
                Ok(_) => return Ok(()),
                Err(CallError::Refused(refusal)) if refusal.reason() == Reason::Corrupt => {
                    let message = refusal.to_string();
                    let named = self.files.iter().find(|file| message.contains(file.0));
                    let Some((path, bytes)) = named else { bail!("verify says: {message}") };
                    self.storage.put(path, bytes.clone()).await?;
                    self.context.reach("file_restored");
                }
                Err(_) => sleep(RESTORE_RETRY_AFTER).await,
            }
        }
    }

    /// Sends a segment at the applied offset with the backup's epoch, which has been superseded.
    async fn send_as_its_owner(&self) -> Result<()> {
        let Self { context, task, store, .. } = *self;
        let now = context.describe(task, store).await?;
        let next = wire::Description { epoch: self.description.epoch + 1, ..now };
        let partition = context.partition(task, store).to_wire();
        let body = forged_requests::request(Forgery::OldEpoch, partition, &next);
        let reply = reply_of(&context.call(&context.primary(task).await?, body).await);
        self.record_call(NodeCall::Forged(Forgery::OldEpoch, reply.context("no node answered")?))
            .await;
        Ok(())
    }
}
