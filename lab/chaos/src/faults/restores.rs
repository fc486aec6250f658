//! An operator restores a live partition from a backup, by the steps of `docs/repair.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use tidemark_checker::{Forgery, Promise, Sighting};
use tidemark_harness::BUCKET;
use tidemark_protocol::Reason;
use tidemark_protocol::wire::{self, request};
use tidemark_rpc::CallError;
use tidemark_storage::{Error, Storage};
use tokio::time::{sleep, timeout};

use super::clusters::{REQUESTS_LAND, bucket};
use super::{Strike, WAIT, forgeries, wipe_every_node};
use crate::claims::Thing;
use crate::clock::{eventually, until};
use crate::message::{Duty, Presence};
use crate::rows::{self, STORES};
use crate::site::NODES;
use crate::stage::Stage;
use crate::worker::reply_of;

const RETRY_AFTER: Duration = Duration::from_millis(50);

/// One partition's manifest, with every file that it names.
struct Backup<'a> {
    stage: &'a Stage,
    storage: Storage,
    task: u32,
    store: usize,
    description: wire::Description,
    path: String,
    manifest: Bytes,
    files: BTreeMap<String, Bytes>,
}

pub(super) async fn restore_manifest(mut strike: Strike<'_>) -> Result<()> {
    let (stage, (task, _task)) = (strike.stage, strike.task()?);
    ensure!(!rows::is_trimmed(task), "the log no longer covers task {task}");
    let (crew, store) = (&stage.crew, strike.rng.usize(..STORES.len()));
    let backup = timeout(WAIT, Backup::take(stage, task, store)).await??;
    strike.remark(format_args!("{} is saved at {}", backup.path, backup.description.durable)).await;
    if strike.rng.bool() {
        let former = if strike.rng.bool() { Duty::Linger } else { Duty::Leave };
        strike.hand_over(task, former).await?;
    }
    strike.linger(8).await;

    // No other fault may hold back a delete, which could cost a file after the repair has ended.
    let nodes = (0..NODES).flat_map(|node| [Thing::Node(node), Thing::NodeLinks(node)]);
    let things = nodes.chain([Thing::Storage]);
    let _claim = eventually(WAIT, || async { stage.claims.take(things.clone()) }).await?;
    let latest = eventually(WAIT, || async {
        let now = stage.describe(task, store).await?;
        ensure!(now.durable > backup.description.durable, "the job has not gone on");
        Ok(now)
    });
    let latest = latest.await?;
    ensure!(latest.incarnation == backup.description.incarnation, "the store was dropped");

    // An idle owner does not open again, so nothing but the restore can keep the earlier one out.
    let has_moved = latest.epoch > backup.description.epoch;
    if has_moved {
        crew.set_idle(task, true);
        until(WAIT, || crew.seat(task, crew.post(task).worker).presence == Presence::Idle).await;
    }
    let restored = async {
        restore(&mut strike, &backup).await?;
        if has_moved {
            eventually(WAIT, || backup.send_as_its_owner()).await?;
            stage.reach("segment_of_a_restored_epoch");
        }
        anyhow::Ok(())
    };
    let restored = timeout(stage.options.timeout, restored).await;
    crew.set_idle(task, false);
    if let Err(error) = restored.context("it did not end").flatten() {
        stage.broken(Promise::Recovers, format!("the restore of {}: {error:#}", backup.path)).await;
    }
    Ok(())
}

async fn restore(strike: &mut Strike<'_>, backup: &Backup<'_>) -> Result<()> {
    let Backup { stage, storage, path, manifest, .. } = backup;
    if strike.rng.bool() {
        backup.sight(Sighting::ManifestCorrupted).await;
        strike.remark(format_args!("{path} is corrupted or deleted")).await;
        match strike.rng.bool() {
            true => drop(storage.put(path, manifest.slice(..manifest.len() / 2)).await?),
            false => storage.delete(std::slice::from_ref(path)).await?,
        }
        strike.linger(3).await;
    }
    strike.remark(format_args!("{path} is put back")).await;
    backup.sight(Sighting::RestoreBegan { durable: backup.description.durable }).await;
    storage.put(path, manifest.clone()).await?;
    if strike.rng.u8(..3) == 0 {
        strike.remark("every node restarts").await;
        wipe_every_node(stage, stage.site()?).await?;
        stage.reach("restore_that_no_node_remembers");
    }
    backup.verify().await?;
    // A delete that was on its way may cost a file.
    sleep(REQUESTS_LAND).await;
    backup.verify().await?;
    backup.sight(Sighting::RestoreEnded).await;
    Ok(())
}

impl<'a> Backup<'a> {
    /// Copies files until the manifest has held still, so that the copy is whole and its offset known.
    async fn take(stage: &'a Stage, task: u32, store: usize) -> Result<Self> {
        let (storage, partition) = (bucket(stage.site()?, BUCKET)?, stage.partition(task, store));
        let (path, folder) = (format!("manifests/{partition}"), format!("/{partition}/"));
        let mut files = BTreeMap::new();
        loop {
            let description = stage.describe(task, store).await?;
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
                && stage.describe(task, store).await?.durable == description.durable
            {
                return Ok(Self {
                    stage,
                    storage,
                    task,
                    store,
                    description,
                    path,
                    manifest,
                    files,
                });
            }
            sleep(RETRY_AFTER).await;
        }
    }

    async fn sight(&self, sighting: Sighting) {
        self.stage.sight(self.task, self.store, self.stage.clock.now(), sighting).await;
    }

    /// Puts back each file that the primary names as missing, until it finds the partition sound.
    async fn verify(&self) -> Result<()> {
        let partition = Some(self.stage.partition(self.task, self.store).to_wire());
        let verify = request::Body::Verify(wire::Verify { partition, ..Default::default() });
        loop {
            let answer = match self.stage.primary(self.task).await {
                Ok(primary) => self.stage.call(&primary, verify.clone()).await,
                Err(error) => Err(CallError::Unreachable(error.to_string())),
            };
            match answer {
                Ok(_) => return Ok(()),
                Err(CallError::Refused(refusal)) if refusal.reason() == Reason::Corrupt => {
                    let message = refusal.to_string();
                    let named = self.files.iter().find(|file| message.contains(file.0));
                    let Some((path, bytes)) = named else { bail!("verify says: {message}") };
                    self.storage.put(path, bytes.clone()).await?;
                    self.stage.reach("file_restored");
                }
                Err(_) => sleep(RETRY_AFTER).await,
            }
        }
    }

    /// Sends a segment at the applied offset with the copy's epoch, which has been superseded.
    async fn send_as_its_owner(&self) -> Result<()> {
        let Self { stage, task, store, .. } = *self;
        let now = stage.describe(task, store).await?;
        let next = wire::Description { epoch: self.description.epoch + 1, ..now };
        let partition = stage.partition(task, store).to_wire();
        let body = forgeries::request(Forgery::OldEpoch, partition, &next);
        let reply = reply_of(&stage.call(&stage.primary(task).await?, body).await);
        self.sight(Sighting::Forged(Forgery::OldEpoch, reply.context("no node answered")?)).await;
        Ok(())
    }
}
