//! Commits a partition's manifests by compare-and-swap, and keeps its fence and its spare in step.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join;
use tidemark_protocol::Epoch;
use tidemark_storage::{Object, Swap, Tag};
use tokio::sync::{Mutex, watch};

use super::fence_writer::FenceWriter;
use super::pending_files::PendingFiles;
use super::spare::Spare;
use crate::constants::SLOW_COMMIT;
use crate::error::Error;
use crate::format::Manifest;
use crate::manifest::missing_files::MissingFiles;
use crate::manifest::store::{Claimed, Commit, Committer, OnConfirmed};
use crate::manifest::version_set::VersionSet;
use crate::resources::Priority;
use crate::row_cache::SuperVersion;
use crate::sst::Sst;
use crate::version::Version;

pub struct SwapCommitter {
    /// Of the last commit or the claim. `None` while there is no manifest.
    tag: parking_lot::Mutex<Option<Tag>>,
    fence: Mutex<FenceWriter>,
    /// Locked until the spare has the last commit.
    spare: Arc<Mutex<Spare>>,
    /// The last commit took several attempts, so one of them may be on its way.
    has_stray_write: AtomicBool,
    superseded: watch::Sender<bool>,
}

impl SwapCommitter {
    /// For a claim that has written `version` as `object`, or has found that the partition is new.
    pub fn claimed(
        (version, object): (Version, Option<Object>),
        fence: FenceWriter,
        spare: Spare,
        missing: MissingFiles,
    ) -> Claimed {
        let (bytes, tag) = object.map(|it| (it.bytes, it.tag)).unzip();
        let superseded = watch::Sender::default();
        let committer = Box::new(Self {
            tag: tag.into(),
            fence: fence.into(),
            spare: Arc::new(spare.into()),
            has_stray_write: AtomicBool::default(),
            superseded: superseded.clone(),
        });
        Claimed { version, bytes, missing, committer, superseded }
    }

    /// Starts to write the spare of a commit.
    async fn update_spare(&self, next: Arc<SuperVersion>, bytes: Bytes, on_confirmed: OnConfirmed) {
        let (mut spare, superseded) =
            (self.spare.clone().lock_owned().await, self.superseded.clone());
        next.io.resources.env.clone().detach(async move {
            match spare.save(&next.io, &bytes).await {
                Ok(()) => on_confirmed(&next),
                Err(_) => _ = superseded.send_replace(true),
            }
        });
    }

    /// After a restore, a commit can win although there has been a later primary, or a later owner. The
    /// fence would not keep the epochs that this one issues. So it gives up if the fence is past `own`.
    async fn check_fence(&self, own: &Version, reads_again: bool) -> Result<(), Error> {
        let (io, mut fence) = (&own.io, self.fence.lock().await);
        if reads_again {
            *fence = io.retry_until_available(|| FenceWriter::fetch_at_once(io)).await?;
        }
        let epoch = own.meta.as_ref().map_or(Epoch::ZERO, |meta| meta.epoch);
        if (fence.stored.generation, fence.stored.epoch) > (own.generation, epoch) {
            return Err(Error::Superseded);
        }
        Ok(())
    }
}

#[async_trait]
impl Committer for SwapCommitter {
    /// What a claim needs, should it land late.
    fn annotate(
        &self,
        mut manifest: Manifest,
        base: &Version,
        next: &Version,
        added: &[Arc<Sst>],
    ) -> Manifest {
        let ssts = added.iter().filter(|file| file.meta.has_blocks());
        manifest.added = ssts.map(|file| file.meta.nonce).collect();
        let offset = |version: &Version| version.meta.as_ref().map(|meta| meta.offset);
        match !added.is_empty() && offset(next) != offset(base) {
            true => manifest.undoable_to(base.to_manifest()),
            false => manifest,
        }
    }

    async fn commit(&self, commit: Commit<'_>) -> Result<(), Error> {
        let Commit { base, next, bytes, added, began, is_repeatable, on_stored, on_confirmed } =
            commit;
        let (io, storage) = (&base.io, &base.io.resources.storage);
        let (expected, adds_files) = (self.tag.lock().clone(), !added.is_empty());
        // Since such a file was uploaded, a later primary may have deleted it, and `base` been restored.
        if added.iter().any(|file| began - file.opened >= SLOW_COMMIT) {
            self.check_fence(&next, true).await?;
        }
        let pending = PendingFiles::new(&base, added);
        // A generation is in the fence before it publishes a file, so no restore brings it back. Only a
        // claim's first flush waits for that.
        if adds_files {
            let mut fence = self.fence.lock().await;
            if fence.stored.generation < next.generation {
                fence.save_ahead(&base, &next).await?;
            }
        }
        let (path, attempts) = (&io.paths.manifest, AtomicU32::new(0));
        let attempt = || async {
            let swap = storage.counted_swap(path, expected.as_ref(), bytes.clone(), &attempts);
            swap.await.map_err(|error| Error::Unavailable(error.to_string()))
        };
        // In parallel with the manifest, so that an open takes no longer. Two rivals for the very first
        // manifest have the same generation, so then the fence waits until it is known who won.
        let fence = async {
            if expected.is_some() {
                self.fence.lock().await.save_ahead(&base, &next).await
            } else {
                Ok(())
            }
        };
        match try_join(io.retry_until_available(attempt), fence).await?.0 {
            Swap::Won(tag) => *self.tag.lock() = Some(tag),
            Swap::Lost(found) => {
                pending.lost_to(found);
                return Err(Error::Superseded);
            }
        }
        pending.won();
        // The fence tells of the first rows before they are reported durable, and the log is trimmed.
        if next.has_had_rows() && !base.has_had_rows() {
            self.fence.lock().await.save(&next).await?;
        }
        let next = on_stored(next);
        // Before a file of the stray write is deleted, so that a claim can tell if that lands.
        if self.has_stray_write.swap(attempts.load(Relaxed) > 1, Relaxed) {
            self.fence.lock().await.save_committed(&next).await?;
        }
        drop(base);
        self.update_spare(next.clone(), bytes, on_confirmed).await;
        // A flush holds its records in memory for as long as it lasts, so it waits only if it must.
        if !is_repeatable {
            self.wait_until_confirmed().await?;
        }
        self.check_fence(&next, next.io.resources.env.now() - began >= SLOW_COMMIT).await
    }

    async fn wait_until_confirmed(&self) -> Result<(), Error> {
        let _saved = self.spare.lock().await;
        if *self.superseded.borrow() { Err(Error::Superseded) } else { Ok(()) }
    }

    async fn lacks_second_copy(&self, versions: &VersionSet, own: &Version) -> Result<bool, Error> {
        let found = Spare::fetch(versions, None, Priority::Read).await?.stamp;
        Ok(found.is_none_or(|it| (it.generation, it.version) < (own.generation, own.number)))
    }

    async fn settle(&self, own: &Version) -> bool {
        let has_manifest = self.tag.lock().is_some();
        has_manifest
            && self.wait_until_confirmed().await.is_ok()
            && self.fence.lock().await.save(own).await.is_ok()
    }

    /// Whatever comes of the swap, the next claim reads the outcome.
    async fn put_back(&self, own: &Version, manifest: Bytes) {
        let Some(tag) = self.tag.lock().clone() else { return };
        let partition = &own.io.paths.partition;
        tracing::info!(%partition, "restoring a manifest that was undone; its files are back");
        _ = own.io.resources.storage.swap(&own.io.paths.manifest, Some(&tag), manifest).await;
    }
}
