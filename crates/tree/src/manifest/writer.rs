//! Commits new manifests, one at a time, and decides which files that makes obsolete.
//!
//! An upload is marked obsolete from its start, so that abandoning it deletes it. The mark is
//! cleared just before a commit that names it, since from then on a manifest may. It is set again
//! only on proof that no manifest will name the file: it is not among the [`live_files`] of our
//! commit, or of a later manifest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arc_swap::ArcSwap;
use bytes::Bytes;
use tidemark_bundle::Claim;
use tidemark_env::Env;
use tidemark_protocol::Generation;

use super::claim::{Claimed, stage};
use super::missing_files::MissingFiles;
use super::stored::read_manifest;
use super::update_feed::UpdateFeed;
use super::version_set::VersionSet;
use crate::constants::{COMMIT_COPIES_PART, SMALL_UPDATE_BYTES};
use crate::error::Error;
use crate::format::{Manifest, NamesFiles, SstId, SstMeta, live_files};
use crate::resources::Watched;
use crate::row_cache::SuperVersion;
use crate::sst::{PartitionIo, Sst};
use crate::version::Version;

type OnCommit = Box<dyn Fn() + Send + Sync>;

/// The primary's hold on a manifest. Flushes, compactions and the hot set's uploader share it.
pub struct ManifestWriter {
    pub io: Arc<PartitionIo>,
    pub generation: Generation,
    pub versions: Arc<VersionSet>,
    claim: Claim,
    /// Changes only under `in_doubt`.
    current: ArcSwap<SuperVersion>,
    /// Locked by each commit. True once one has lost, or was abandoned and may still land.
    in_doubt: tokio::sync::Mutex<bool>,
    /// The commit that is under way is its last. Changes only under `in_doubt`.
    is_retiring: AtomicBool,
    pub missing: MissingFiles,
    pub updates: Arc<UpdateFeed>,
    superseded: Watched<bool>,
    on_commit: OnCommit,
}

impl ManifestWriter {
    /// `on_commit` is called after each commit, before the next commit can start.
    pub fn new(versions: &Arc<VersionSet>, claimed: Claimed, on_commit: OnCommit) -> Arc<Self> {
        let Claimed { version, bytes, missing, claim } = claimed;
        let current = SuperVersion::new(version.clone(), versions.rows());
        let writer = Arc::new(Self {
            io: versions.io.clone(),
            generation: version.generation,
            versions: versions.clone(),
            current: Arc::new(current).into(),
            claim,
            in_doubt: false.into(),
            is_retiring: AtomicBool::default(),
            missing,
            updates: UpdateFeed::new(),
            superseded: Watched::default(),
            on_commit,
        });
        if let Some(bytes) = bytes {
            writer.adopt(version, bytes);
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
        let (io, mut in_doubt) = (&self.io, self.in_doubt.lock().await);
        if *in_doubt {
            return Err(self.give_up());
        }
        let copying = match self.versions.file_list_bytes() / COMMIT_COPIES_PART {
            ..=SMALL_UPDATE_BYTES => None,
            bytes => Some(io.resources.buffers.commits.acquire(bytes).await),
        };
        let base = self.version();
        let Some(next) = change(&base) else { return Ok(()) };
        let next = next.without_outgrown_hot_set(base.run_bytes());
        let mut added = next.added_since(&base);
        added.extend_from_slice(uploads);
        let bytes = next.to_manifest().encode(&io.paths.partition, io.resources.env.random());
        drop(copying);
        *in_doubt = true;
        let staged = stage(&self.claim, &next, &bytes, &added).map_err(|_| self.give_up())?;
        added.iter().for_each(|file| file.set_obsolete(false));
        let mut unconfirmed = Unconfirmed(added);
        staged.confirmed().await.map_err(|_| self.give_up())?;
        unconfirmed.0.clear();
        let next = self.adopt(next, bytes);
        (self.on_commit)();
        delete_obsolete(&base, &next, uploads);
        match self.is_retiring.load(Relaxed) {
            true => _ = self.give_up(),
            false => *in_doubt = false,
        }
        Ok(())
    }

    /// For a `change` that replaces runs which a flush or a compaction may be working on. No commit follows
    /// it until the next claim.
    pub fn give_up_after_this_commit(&self) {
        self.is_retiring.store(true, Relaxed);
    }

    /// Calls `inspect` between commits, unless the last one's outcome is unknown. By then every later primary
    /// is sure to have a higher generation.
    pub async fn when_settled(&self, inspect: impl FnOnce(&Version)) {
        let (in_doubt, version) = (self.in_doubt.lock().await, self.version());
        if !*in_doubt && version.number > 0 {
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

    /// Turns `Corrupt` into `Superseded` if a later primary has replaced its manifest.
    /// The file may have been deleted for that reason.
    pub async fn explain(&self, error: Error) -> Error {
        let Error::Corrupt { .. } = error else { return error };
        let own = self.version();
        let is_replaced = |found: Manifest| {
            found.generation > self.generation
                || !found.lineage.contains(found.version, &own.lineage, own.number)
        };
        let io = &self.io;
        let read = || read_manifest(&io.resources, &io.paths);
        if io.retry_until_available(read).await.ok().flatten().is_some_and(is_replaced) {
            return self.give_up();
        }
        error
    }

    pub fn is_superseded(&self) -> bool {
        *self.superseded.borrow()
    }

    /// Completes once it has lost the manifest, or the replica has met one of another history.
    pub async fn superseded(&self) {
        let restored = self.versions.left_history_of(&self.version());
        tokio::select! {
            biased;
            () = self.superseded.wait_for(|&superseded| superseded) => {}
            () = restored => {}
        }
    }

    fn give_up(&self) -> Error {
        self.superseded.replace(true);
        Error::Superseded
    }

    fn adopt(&self, version: Version, bytes: Bytes) -> Arc<SuperVersion> {
        let (version, _) = self.versions.switch_to_stored(version, None);
        self.current.store(version.clone());
        if let Some(meta) = &version.meta {
            let pieces = version.objects().filter_map(|file| file.stored_piece()).collect();
            self.updates.announce_manifest(meta, version.generation, bytes, pieces);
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

/// The files of a commit whose outcome this node may never learn. It then has their partition scanned for orphans.
struct Unconfirmed(Vec<Arc<Sst>>);

impl Drop for Unconfirmed {
    fn drop(&mut self) {
        let object = self.0.iter().find(|file| !file.is_piece());
        object.inspect(|file| file.io.resources.obsolete_files.note_late_put(&file.path));
    }
}

/// Deletes the files that are live in `base`, and not in `next`, which has been committed in its place.
fn delete_obsolete(base: &Version, next: &Version, uploads: &[Arc<Sst>]) {
    let (io, live) = (&base.io, live_files(next));
    let obsolete = base.named_files().filter(|file| !live.contains(&file.id()));
    let each_once = BTreeMap::from_iter(obsolete.map(|file| (file.id(), file)));
    each_once.into_values().for_each(|file| io.delete_once_unused(file));
    // A file that is only kept has no handle, which would remember that its delete may overtake a PUT.
    for file in base.files_not_in(next).iter().chain(uploads) {
        if file.is_in_doubt() && live.contains(&file.meta.id()) {
            io.resources.obsolete_files.delete_after_put_timeout(file.path.clone());
        }
    }
}
