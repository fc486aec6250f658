//! Commits new manifests by compare-and-swap, and decides which files that makes obsolete.
//!
//! An upload is marked obsolete from its start, so that abandoning it deletes it. The mark is
//! cleared just before a commit that names it, since from then on a manifest may. It is set again
//! only on proof that no manifest will name the file: it is not among the [`live_files`] of our
//! commit, or of a later manifest.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use arc_swap::ArcSwap;
use bytes::Bytes;
use futures::future::try_join;
use tidemark_env::Env;
use tidemark_protocol::{Epoch, Generation};
use tidemark_storage::{Swap, Tag};
use tokio::sync::watch;

use super::claim::Claimed;
use super::fence_writer::FenceWriter;
use super::fetch::{list_files, read_manifest_with_retries};
use super::missing_files::{MissingFiles, unlisted};
use super::pending_files::PendingFiles;
use super::spare::Spare;
use super::update_feed::UpdateFeed;
use super::version_set::VersionSet;
use crate::constants::{COMMIT_COPIES_PART, SLOW_COMMIT, SMALL_UPDATE_BYTES};
use crate::error::Error;
use crate::format::{Manifest, NamesFiles, SstId, SstMeta, live_files};
use crate::resources::Priority;
use crate::row_cache::SuperVersion;
use crate::sst::{PartitionIo, Sst};
use crate::version::Version;

type OnCommit = Box<dyn Fn() + Send + Sync>;

/// The primary's hold on a manifest. Flushes, compactions and the hot set's uploader share it.
pub struct ManifestWriter {
    pub io: Arc<PartitionIo>,
    pub generation: Generation,
    pub versions: Arc<VersionSet>,
    /// Changes only under `etag`.
    current: ArcSwap<SuperVersion>,
    etag: tokio::sync::Mutex<EtagState>,
    /// Locked after `etag`.
    fence: tokio::sync::Mutex<FenceWriter>,
    /// Locked after `etag`, and until the spare has the last commit.
    spare: Arc<tokio::sync::Mutex<Spare>>,
    /// The last commit took several attempts, so one of them may be on its way. Changes only under `etag`.
    has_stray_write: AtomicBool,
    /// The commit that is under way is its last. Changes only under `etag`.
    is_retiring: AtomicBool,
    pub missing: MissingFiles,
    pub updates: Arc<UpdateFeed>,
    superseded: watch::Sender<bool>,
    on_commit: OnCommit,
}

/// What is known of the manifest in storage.
enum EtagState {
    /// There was none at the claim.
    Empty,
    /// It is the current version, unless another primary has claimed it.
    Ours(Tag),
    /// A commit lost, or was abandoned and may still land.
    InDoubt,
}

impl ManifestWriter {
    /// `on_commit` is called after each commit, before the next commit can start.
    pub fn new(versions: &Arc<VersionSet>, claimed: Claimed, on_commit: OnCommit) -> Arc<Self> {
        let Claimed { version, object, fence, spare, missing } = claimed;
        let etag = object.as_ref().map_or(EtagState::Empty, |it| EtagState::Ours(it.tag.clone()));
        let current = SuperVersion::new(version.clone(), versions.rows());
        let writer = Arc::new(Self {
            io: versions.io.clone(),
            generation: version.generation,
            versions: versions.clone(),
            current: Arc::new(current).into(),
            etag: etag.into(),
            fence: fence.into(),
            spare: Arc::new(spare.into()),
            has_stray_write: AtomicBool::default(),
            is_retiring: AtomicBool::default(),
            missing,
            updates: UpdateFeed::new(),
            superseded: watch::Sender::default(),
            on_commit,
        });
        if let Some(object) = object {
            writer.adopt(version, object.bytes);
            versions.expect(Vec::new());
        }
        writer
    }

    pub fn version(&self) -> Arc<SuperVersion> {
        self.current.load_full()
    }

    /// Makes sure that there is a manifest, since files without one count as corruption.
    pub async fn prepare_for_uploads(&self) -> Result<(), Error> {
        if self.version().number > 0 {
            return Ok(());
        }
        self.commit(|base| (base.number == 0).then(|| base.next(None, Vec::new()))).await
    }

    /// Commits what `change` makes of the current version, if anything. Outlasts any outage.
    pub async fn commit(
        &self,
        change: impl FnOnce(&Version) -> Option<Version>,
    ) -> Result<(), Error> {
        self.commit_with(&[], change).await
    }

    /// As [`ManifestWriter::commit`], for a version that keeps new `uploads` without having them open.
    pub async fn commit_with(
        &self,
        uploads: &[Arc<Sst>],
        change: impl FnOnce(&Version) -> Option<Version>,
    ) -> Result<(), Error> {
        let (io, storage) = (&self.io, &self.io.resources.storage);
        let mut etag = self.etag.lock().await;
        let expected = match &*etag {
            EtagState::Empty => None,
            EtagState::Ours(tag) => Some(tag.clone()),
            EtagState::InDoubt => return Err(self.give_up()),
        };
        let copying = match self.versions.file_list_bytes() / COMMIT_COPIES_PART {
            ..=SMALL_UPDATE_BYTES => None,
            bytes => Some(io.resources.buffers.commits.acquire(bytes).await),
        };
        let base = self.version();
        let Some(next) = change(&base) else { return Ok(()) };
        let next = next.without_outgrown_hot_set(base.run_bytes());
        let (mut added, began) = (next.added_since(&base), io.resources.env.now());
        added.extend_from_slice(uploads);
        let bytes = encode(&base, &next, &added);
        drop(copying);
        *etag = EtagState::InDoubt;
        // Since such a file was uploaded, a later primary may have deleted it, and `base` been restored.
        if added.iter().any(|file| began - file.opened >= SLOW_COMMIT) {
            self.check_fence(&next, true).await?;
        }
        let pending = PendingFiles::new(&base, added.clone());
        // A generation is in the fence before it publishes a file, so no restore brings it back. Only a
        // claim's first flush waits for that.
        if !added.is_empty() {
            let mut fence = self.fence.lock().await;
            if fence.stored.generation < self.generation {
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
            Swap::Won(tag) => {
                pending.won();
                // The fence tells of the first rows before they are reported durable, and the log is trimmed.
                if next.has_had_rows() && !base.has_had_rows() {
                    self.fence.lock().await.save(&next).await?;
                }
                let next = self.adopt(next, bytes.clone());
                (self.on_commit)();
                // Before a file of the stray write is deleted, so that a claim can tell if that lands.
                if self.has_stray_write.swap(attempts.load(Relaxed) > 1, Relaxed) {
                    self.fence.lock().await.save_committed(&next).await?;
                }
                self.update_spare((base, next.clone()), bytes, uploads.to_vec()).await?;
                self.check_fence(&next, io.resources.env.now() - began >= SLOW_COMMIT).await?;
                match self.is_retiring.load(Relaxed) {
                    true => _ = self.give_up(),
                    false => *etag = EtagState::Ours(tag),
                }
                Ok(())
            }
            Swap::Lost(found) => {
                pending.lost_to(found);
                Err(self.give_up())
            }
        }
    }

    /// For a `change` that replaces runs which a flush or a compaction may be working on. No commit follows
    /// it until the next claim.
    pub fn give_up_after_this_commit(&self) {
        self.is_retiring.store(true, Relaxed);
    }

    /// Writes the spare of a commit, and then deletes the files that it has made obsolete. If the log can repeat
    /// the commit, that goes on in the background: a flush holds its records in memory for as long as it lasts.
    async fn update_spare(
        &self,
        (base, next): (Arc<SuperVersion>, Arc<SuperVersion>),
        bytes: Bytes,
        uploads: Vec<Arc<Sst>>,
    ) -> Result<(), Error> {
        let store =
            |it: &Version| it.meta.as_ref().map(|it| (it.incarnation, it.dropped, it.replay));
        let is_repeatable =
            store(&base) == store(&next) && Arc::ptr_eq(&base.kept.snapshots, &next.kept.snapshots);
        let (mut spare, superseded) =
            (self.spare.clone().lock_owned().await, self.superseded.clone());
        self.io.resources.env.detach(async move {
            match spare.save(&next.io, &bytes).await {
                Ok(()) => delete_obsolete(&base, &next, &uploads),
                Err(_) => _ = superseded.send_replace(true),
            }
        });
        if is_repeatable { Ok(()) } else { self.wait_for_spare().await }
    }

    /// Commits once more if the spare in storage is missing, corrupt or behind.
    pub async fn mend_spare(self: &Arc<Self>) -> Result<(), Error> {
        let (io, own) = (&self.io, self.version());
        if own.number == 0 || !io.resources.keeps_spares() {
            return Ok(());
        }
        self.wait_for_spare().await?;
        let found = Spare::fetch(&self.versions, None, Priority::Read).await?.stamp;
        if found.is_none_or(|it| (it.generation, it.version) < (own.generation, own.number)) {
            let again = |base: &Version| Some(base.next(base.meta.clone(), base.runs.clone()));
            let writer = self.clone();
            uncancelled(&io.resources.env, async move { writer.commit(again).await }).await?;
        }
        self.wait_for_spare().await
    }

    /// Completes once the spare has every commit that has ended.
    pub async fn wait_for_spare(&self) -> Result<(), Error> {
        let _saved = self.spare.lock().await;
        if self.is_superseded() { Err(Error::Superseded) } else { Ok(()) }
    }

    /// After a restore, a commit can win although there has been a later primary, or a later owner. The
    /// fence would not keep the epochs that this one issues. So it gives up if the fence is past `own`.
    async fn check_fence(&self, own: &Version, reads_again: bool) -> Result<(), Error> {
        let (io, mut fence) = (&self.io, self.fence.lock().await);
        if reads_again {
            *fence = io.retry_until_available(|| FenceWriter::fetch_at_once(io)).await?;
        }
        let epoch = own.meta.as_ref().map_or(Epoch::ZERO, |meta| meta.epoch);
        if (fence.stored.generation, fence.stored.epoch) > (self.generation, epoch) {
            return Err(self.give_up());
        }
        Ok(())
    }

    /// Calls `inspect` between commits, unless the last one's outcome is unknown. By then the fence has
    /// this generation, so every later primary's is higher.
    pub async fn when_settled(&self, inspect: impl FnOnce(&Version)) {
        let (etag, version) = (self.etag.lock().await, self.version());
        if matches!(*etag, EtagState::Ours(_))
            && self.wait_for_spare().await.is_ok()
            && self.fence.lock().await.save(&version).await.is_ok()
        {
            inspect(&version);
        }
    }

    /// Gives up if one of the `listed` files is of a later generation, so that a claim of a higher one follows.
    pub fn give_way_to_later_files(&self, listed: &[SstId]) {
        if self.versions.note_later_files(listed, self.generation) {
            self.give_up();
        }
    }

    /// Fails if a claim or an orphan scan has found an SST missing, and it still is.
    pub async fn check_files(&self) -> Result<(), Error> {
        if !self.missing.has_any() {
            return Ok(());
        }
        // Boxed, to keep this rare path out of the future of every segment.
        let check = async {
            let Err(error) = self.missing.check(|| self.version()).await else { return Ok(()) };
            Err(self.explain(error).await)
        };
        Box::pin(check).await
    }

    /// Reads the SST at `path`, if the manifest names it, and has the manifest say whether it is corrupt.
    pub async fn check_file(self: &Arc<Self>, path: &str) -> Result<(), Error> {
        let (io, id) = (&self.io, self.io.paths.file_id(path));
        let is_it = |file: &&SstMeta| Some(file.id()) == id && file.has_blocks();
        let Some(meta) = self.version().named_files().find(is_it).cloned() else { return Ok(()) };
        let (nonce, outcome) = (meta.nonce, Sst::open(io, meta).verify().await);
        let is_corrupt = match &outcome {
            Ok(()) => false,
            // A listing shows that for as long as it lasts.
            Err(error) if error.is_missing() => return outcome,
            Err(Error::Corrupt { .. }) => true,
            Err(_) => return outcome,
        };
        let mark = move |base: &Version| {
            (base.corrupt_files.contains(&nonce) != is_corrupt).then(|| Version {
                corrupt_files: &base.corrupt_files ^ &[nonce].into(),
                ..base.next(base.meta.clone(), base.runs.clone())
            })
        };
        let writer = self.clone();
        uncancelled(&io.resources.env, async move { writer.commit(mark).await }).await?;
        outcome
    }

    /// If a manifest is set aside, fails and names a file that it lacks. Once it lacks none, restores it just
    /// as an operator would, and gives up.
    pub async fn restore_set_aside(&self) -> Result<(), Error> {
        let (io, storage) = (&self.io, &self.io.resources.storage);
        let Some(kept) = self.version().kept.set_aside.clone() else { return Ok(()) };
        let missing = unlisted(kept.ssts.iter(), &list_files(&io.resources, &io.paths).await?);
        let mut etag = self.etag.lock().await;
        if self.version().kept.set_aside.is_none() {
            return Ok(());
        }
        if let Some(id) = kept.ssts.iter().map(SstMeta::id).find(|id| missing.contains(id)) {
            return Err(Error::missing(&io.paths.file(id)));
        }
        // Whatever comes of the swap, the next claim reads the outcome.
        if let EtagState::Ours(tag) = std::mem::replace(&mut *etag, EtagState::InDoubt) {
            let partition = &io.paths.partition;
            tracing::info!(%partition, "restoring a manifest that was undone; its files are back");
            _ = storage.swap(&io.paths.manifest, Some(&tag), kept.manifest.clone()).await;
        }
        Err(self.give_up())
    }

    /// Turns `Corrupt` into `Superseded` if a later primary or a restore has replaced its manifest.
    /// The file may have been deleted for that reason.
    pub async fn explain(&self, error: Error) -> Error {
        let Error::Corrupt { .. } = error else { return error };
        let own = self.version();
        let is_replaced = |found: Manifest| {
            found.generation > self.generation
                || !found.lineage.contains(found.version, &own.lineage, own.number)
        };
        if read_manifest_with_retries(&self.io).await.is_some_and(is_replaced) {
            return self.give_up();
        }
        error
    }

    pub fn is_superseded(&self) -> bool {
        *self.superseded.borrow()
    }

    /// Completes once it has lost the manifest, or the replica has met one of another history.
    pub async fn superseded(&self) {
        let mut lost = self.superseded.subscribe();
        let restored = self.versions.left_history_of(&self.version());
        tokio::select! {
            biased;
            _ = lost.wait_for(|&superseded| superseded) => {}
            () = restored => {}
        }
    }

    fn give_up(&self) -> Error {
        self.superseded.send_replace(true);
        Error::Superseded
    }

    fn adopt(&self, version: Version, bytes: Bytes) -> Arc<SuperVersion> {
        let (version, _) = self.versions.switch_to_stored(version, None);
        self.current.store(version.clone());
        if let Some(meta) = &version.meta {
            self.updates.announce_manifest(meta, version.generation, bytes);
        }
        version
    }
}

/// Runs a `commit` to its end even if its request is given up. Otherwise the primary would have to step down.
pub async fn uncancelled(
    env: &Env,
    commit: impl Future<Output = Result<(), Error>> + Send + 'static,
) -> Result<(), Error> {
    let (done, outcome) = tokio::sync::oneshot::channel();
    env.detach(async move { _ = done.send(commit.await) });
    outcome.await.unwrap_or_else(|_| Err(Error::stopping()))
}

/// Deletes the files that are live in `base`, and not in `next`, which has been committed in its place.
fn delete_obsolete(base: &Version, next: &Version, uploads: &[Arc<Sst>]) {
    let (io, live) = (&base.io, live_files(next));
    live_files(base).difference(&live).for_each(|&id| io.delete_once_unused(id));
    // A file that is only kept has no handle, which would remember that its delete may overtake a PUT.
    for file in base.files_not_in(next).iter().chain(uploads) {
        if file.is_in_doubt() && live.contains(&file.meta.id()) {
            io.resources.obsolete_files.delete_after_put_timeout(file.path.clone());
        }
    }
}

/// The manifest of `next`, with what a claim needs should it land late.
fn encode(base: &Version, next: &Version, added: &[Arc<Sst>]) -> Bytes {
    let (io, mut manifest) = (&next.io, next.to_manifest());
    let ssts = added.iter().filter(|file| file.meta.has_blocks());
    manifest.added = ssts.map(|file| file.meta.nonce).collect();
    let offset = |version: &Version| version.meta.as_ref().map(|meta| meta.offset);
    if !added.is_empty() && offset(next) != offset(base) {
        manifest = manifest.undoable_to(base.to_manifest());
    }
    manifest.encode(&io.paths.partition, io.resources.env.random())
}
