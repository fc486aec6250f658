//! Gives out a snapshot's files as they are stored, and takes in those of a snapshot from elsewhere.
//!
//! A file that comes in gets a new name of this primary's generation, and is an upload like any other: it is
//! deleted unless a commit comes to name it. So a copy that is given up, or loses its primary, leaves nothing.
//!
//! The partition may have some of the same files, in its snapshots, its present rows or its predecessor. Those are
//! checked, and a copy replaces each that is damaged. A restore alone would not do: a trim puts the later rows back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_env::{Pool, Spawned};
use tidemark_protocol::{SNAPSHOT_PIECE_BYTES, SnapshotId, wire};

use crate::constants::{
    COPY_BUFFER_WAIT, INCOMING_FILE_TIMEOUT, INCOMING_SNAPSHOT_TIMEOUT, OFFER_CHECK_WAIT,
    RESTORE_CHECK_WAIT,
};
use crate::error::Error;
use crate::format::{
    PartitionMeta, Predecessor, RunInfo, SnapshotChanges, SnapshotImage, SstId, SstMeta,
    verify_file,
};
use crate::manifest::{ManifestWriter, uncancelled};
use crate::resources::{FileListCharge, Grant, Priority};
use crate::sst::{CheckedFiles, FileChecks, Sst};
use crate::version::{Run, Version};

/// A primary's part in copying snapshots. It takes in one at a time.
pub struct SnapshotCopier {
    manifest: Arc<ManifestWriter>,
    /// With the task that holds it until it has been idle for too long.
    incoming: Mutex<Option<(Weak<Incoming>, Spawned<()>)>>,
    checks: FileChecks,
}

/// A snapshot that is to be added to a partition.
pub struct SnapshotOffer {
    /// The id that it gets there.
    pub id: SnapshotId,
    /// In place of the image's.
    pub meta: PartitionMeta,
    /// In place of the image's.
    pub label: Option<Arc<wire::SnapshotLabel>>,
    /// Whether it is marked complete.
    pub is_complete: bool,
    /// It has the list of files.
    pub image: SnapshotImage,
}

/// How far an offer has come.
pub enum Offered {
    /// The partition's own files are being checked. Make the offer again.
    Checking,
    /// These files have yet to come.
    Missing(Vec<u32>),
    /// All have come.
    Whole(Box<WholeCopy>),
}

/// An offer whose files are all stored. They are deleted unless it is committed.
pub struct WholeCopy {
    manifest: Arc<ManifestWriter>,
    offer: SnapshotOffer,
    /// Otherwise the partition has the snapshot, and only gets its damaged files.
    is_new: bool,
    uploads: BTreeMap<u32, Arc<Sst>>,
    damaged: BTreeMap<SstId, u32>,
}

struct Incoming {
    id: SnapshotId,
    /// Under the names that they have in the image.
    files: Vec<SstMeta>,
    /// The partition's damaged files, and which of those files mends each.
    damaged: BTreeMap<SstId, u32>,
    /// Those of which some pieces have come.
    partial: Mutex<BTreeMap<u32, (Vec<u8>, Grant)>>,
    stored: Mutex<BTreeMap<u32, Arc<Sst>>>,
    _charge: FileListCharge,
}

impl SnapshotCopier {
    pub(crate) fn new(manifest: &Arc<ManifestWriter>) -> Self {
        Self {
            manifest: manifest.clone(),
            incoming: Mutex::default(),
            checks: FileChecks::default(),
        }
    }

    /// The bytes of a snapshot's [`SnapshotImage`], if the partition has that snapshot.
    pub fn image(&self, id: SnapshotId) -> Option<Bytes> {
        let snapshots = &self.manifest.version().kept.snapshots;
        snapshots.get(id)?;
        Some(SnapshotImage::encode(&self.manifest.io.paths.partition, snapshots, id))
    }

    /// A piece of a snapshot's file, unchecked. `None` if there is no such snapshot, file or offset.
    pub async fn read(
        &self,
        id: SnapshotId,
        file: u32,
        offset: u64,
    ) -> Result<Option<Bytes>, Error> {
        let (io, snapshots) = (&self.manifest.io, self.manifest.version().kept.snapshots.clone());
        let meta = snapshots.get(id).and_then(|it| snapshots.ssts_of(it).nth(file as usize));
        let Some(meta) = meta.filter(|meta| offset < meta.size_bytes()) else { return Ok(None) };
        let size_bytes = (meta.size_bytes() - offset).min(SNAPSHOT_PIECE_BYTES as u64);
        let _grant = self.buffer(size_bytes).await?;
        io.get_permit(Priority::Background).await?;
        match Sst::open(io, meta.clone())
            .fetch(offset..offset + size_bytes, Priority::Background)
            .await
        {
            Ok(bytes) => Ok(Some(bytes)),
            Err(error) => Err(self.manifest.explain(error).await),
        }
    }

    /// Reads and checks every file of one of the partition's snapshots, of its predecessor, or of both. `None` while
    /// that goes on: ask again.
    pub async fn check(
        &self,
        snapshot: Option<SnapshotId>,
        with_predecessor: bool,
    ) -> Result<Option<CheckedFiles<'_>>, Error> {
        let (kept, mut files) = (self.manifest.version().kept.clone(), Vec::new());
        if let Some(id) = snapshot {
            files.extend(
                kept.snapshots.ssts_of(kept.snapshots.get(id).ok_or(Error::Outdated)?).cloned(),
            );
        }
        if let Some(predecessor) = kept.predecessor.filter(|_| with_predecessor) {
            files.extend(predecessor.ssts().cloned());
        }
        let key = (None, files.iter().map(SstMeta::id).collect());
        self.checks.poll(&self.manifest.io, key, files, RESTORE_CHECK_WAIT).await
    }

    /// If the partition has a snapshot of this id, that must be the same one.
    pub async fn offer(&self, offer: SnapshotOffer) -> Result<Offered, Error> {
        let (manifest, env) = (self.manifest.clone(), &self.manifest.io.resources.env);
        let files = Vec::from_iter(offer.image.runs().into_iter().flat_map(|run| run.files));
        let incoming = match self.incoming(offer.id).filter(|it| it.files == files) {
            Some(incoming) => incoming,
            None => match self.find_damaged(offer.id, &files).await? {
                Some(damaged) => self.begin(offer.id, files, damaged)?,
                None => return Ok(Offered::Checking),
            },
        };
        incoming.partial.lock().clear();
        let is_new = manifest.version().kept.snapshots.get(offer.id).is_none();
        let needed = match is_new {
            true => BTreeSet::from_iter(0..incoming.files.len() as u32),
            false => incoming.damaged.values().copied().collect(),
        };
        let mut uploads = incoming.stored.lock().clone();
        uploads.retain(|file, _| needed.contains(file));
        let missing = Vec::from_iter(needed.into_iter().filter(|it| !uploads.contains_key(it)));
        if !missing.is_empty() {
            uncancelled(env, async move { manifest.prepare_for_uploads().await }).await?;
            return Ok(Offered::Missing(missing));
        }
        // One request commits these uploads, once. A release may have deleted them before a second did.
        let is_same = |(it, _): &mut (Weak<_>, _)| it.as_ptr() == Arc::as_ptr(&incoming);
        if self.incoming.lock().take_if(is_same).is_none() {
            return Err(Error::Unavailable("another request is adding a snapshot".into()));
        }
        let damaged = incoming.damaged.clone();
        Ok(Offered::Whole(WholeCopy { manifest, offer, is_new, uploads, damaged }.into()))
    }

    /// See [`Incoming::damaged`]. `None` while the check goes on.
    async fn find_damaged(
        &self,
        id: SnapshotId,
        files: &[SstMeta],
    ) -> Result<Option<BTreeMap<SstId, u32>>, Error> {
        let by_seed: BTreeMap<_, u32> = files.iter().map(|it| it.id().seed(0)).zip(0..).collect();
        let index_of = |own: &SstMeta| {
            let index = *by_seed.get(&own.id().seed(0))?;
            files[index as usize].has_same_bytes(own).then_some((own.id(), index))
        };
        let (mut own, mut indexes) = (Vec::new(), BTreeMap::new());
        {
            let version = self.manifest.version();
            let earlier = version.kept.predecessor.iter().flat_map(|it| it.ssts());
            let rows = version.files().map(|file| &file.meta).chain(earlier);
            for file in version.kept.snapshots.ssts().iter().chain(rows) {
                if let Some((id, index)) = index_of(file)
                    && indexes.insert(id, index).is_none()
                {
                    own.push(file.clone());
                }
            }
        }
        // It goes by the offer, or each compaction of a running job would start the check over.
        let key = (Some(id), files.iter().map(SstMeta::id).collect());
        let checked = self.checks.poll(&self.manifest.io, key, own, OFFER_CHECK_WAIT).await?;
        let still_named = |id| Some((id, *indexes.get(&id)?));
        Ok(checked.map(|it| it.into_damage().into_keys().filter_map(still_named).collect()))
    }

    /// Takes in a piece of a file of the last offer, and stores the file after its last piece. An empty piece
    /// begins a file. One that is out of place is passed over, and the next offer tells so.
    pub async fn write(&self, id: SnapshotId, piece: &wire::FilePiece) -> Result<(), Error> {
        let Some(incoming) = self.incoming(id) else { return Ok(()) };
        let Some(meta) = incoming.files.get(piece.file as usize) else { return Ok(()) };
        let size_bytes = meta.size_bytes() as usize;
        if piece.bytes.is_empty() {
            incoming.partial.lock().remove(&piece.file);
            let grant = self.buffer(size_bytes as u64).await?;
            incoming.partial.lock().insert(piece.file, (Vec::with_capacity(size_bytes), grant));
            return Ok(());
        }
        let (bytes, _grant) = {
            let mut partial = incoming.partial.lock();
            let Some((bytes, _)) = partial.get_mut(&piece.file) else { return Ok(()) };
            if bytes.len() as u64 == piece.offset && piece.bytes.len() <= size_bytes - bytes.len() {
                bytes.extend_from_slice(&piece.bytes);
            }
            if bytes.len() < size_bytes {
                return Ok(());
            }
            partial.remove(&piece.file).expect("it was just found")
        };
        let file = self.store(meta.clone(), bytes.into()).await?;
        incoming.stored.lock().entry(piece.file).or_insert(file);
        Ok(())
    }

    /// Whether a snapshot is on its way in.
    pub fn is_receiving(&self) -> bool {
        self.incoming.lock().as_ref().is_some_and(|(it, _)| it.strong_count() > 0)
    }

    pub(crate) fn stop(&self) {
        *self.incoming.lock() = None;
        self.checks.stop();
    }

    /// It waits only briefly. The requests of a command that has died would each get a buffer that nobody fills.
    async fn buffer(&self, size_bytes: u64) -> Result<Grant, Error> {
        let resources = &self.manifest.io.resources;
        let grant = resources.buffers.verifications.acquire(size_bytes);
        resources.env.timeout(COPY_BUFFER_WAIT, grant).await.map_err(|_| Error::NoRoom)
    }

    async fn store(&self, meta: SstMeta, bytes: Bytes) -> Result<Arc<Sst>, Error> {
        let (io, env) = (&self.manifest.io, &self.manifest.io.resources.env);
        let id = meta.id().of_copy(self.manifest.generation, env.random() as u32);
        let copy = SstMeta { generation: id.generation.0, nonce: id.nonce, ..meta.clone() };
        let checked = (copy.clone(), bytes.clone());
        let verified =
            env.spawn_on(Pool::Flush, async move { verify_file(&checked.0, &checked.1) });
        verified.await.map_err(|problem| Error::corrupt(&meta.id().to_string(), problem))?;
        let file = Sst::open(io, copy);
        file.set_obsolete(true);
        file.upload(bytes).await?;
        Ok(file)
    }

    fn begin(
        &self,
        id: SnapshotId,
        files: Vec<SstMeta>,
        damaged: BTreeMap<SstId, u32>,
    ) -> Result<Arc<Incoming>, Error> {
        let (lists, partition) =
            (&self.manifest.io.resources.file_lists, &self.manifest.io.paths.partition);
        let _charge = lists.charge(&partition.task.job, lists.bytes_of(partition, files.iter()));
        if !lists.may_grow(&partition.task.job, 0) {
            return Err(Error::TooManyFiles);
        }
        let (partial, stored) = Default::default();
        let incoming = Arc::new(Incoming { id, files, damaged, partial, stored, _charge });
        *self.incoming.lock() = Some(self.hold(&incoming));
        Ok(incoming)
    }

    /// This counts as a use.
    fn incoming(&self, id: SnapshotId) -> Option<Arc<Incoming>> {
        let mut held = self.incoming.lock();
        let incoming = held.as_ref()?.0.upgrade().filter(|it| it.id == id)?;
        *held = Some(self.hold(&incoming));
        Some(incoming)
    }

    fn hold(&self, incoming: &Arc<Incoming>) -> (Weak<Incoming>, Spawned<()>) {
        let (env, held) = (&self.manifest.io.resources.env, incoming.clone());
        let [pieces_expire, files_expire] =
            [INCOMING_FILE_TIMEOUT, INCOMING_SNAPSHOT_TIMEOUT].map(|timeout| env.sleep(timeout));
        let holder = env.spawn(async move {
            pieces_expire.await;
            held.partial.lock().clear();
            files_expire.await;
        });
        (Arc::downgrade(incoming), holder)
    }
}

impl WholeCopy {
    /// What was offered.
    pub fn offer(&self) -> &SnapshotOffer {
        &self.offer
    }

    /// Adds the snapshot, and mends the others. It keeps `permit` until the write has ended, even if it is dropped.
    pub async fn commit(self, permit: impl Send + 'static) -> Result<(), Error> {
        let env = self.manifest.io.resources.env.clone();
        let commit = async move {
            let (_permit, uploads) = (permit, Vec::from_iter(self.uploads.values().cloned()));
            self.manifest.commit_with(&uploads, |base| self.version_after(base)).await
        };
        uncancelled(&env, commit).await
    }

    /// `None` if there is nothing to do, or the snapshot has come or gone since the offer.
    fn version_after(&self, base: &Version) -> Option<Version> {
        let SnapshotOffer { id, meta, label, is_complete, image } = &self.offer;
        let is_new = base.kept.snapshots.get(*id).is_none();
        if is_new != self.is_new || !is_new && self.damaged.is_empty() {
            return None;
        }
        let mends = self.damaged.iter().map(|(&id, index)| (id, &self.uploads[index].meta));
        let mut snapshots = base.kept.snapshots.with_copies(&mends.collect());
        if is_new {
            let mut copies = self.uploads.values().map(|file| file.meta.clone());
            let of_copies = |run: RunInfo| {
                // The flush ids of another manifest mean nothing in this one.
                RunInfo {
                    files: copies.by_ref().take(run.files.len()).collect(),
                    flush_id: 0,
                    ..run
                }
            };
            let runs = Vec::from_iter(image.runs().into_iter().map(of_copies));
            let now_ms = base.io.resources.env.wall_clock_ms();
            let changes = SnapshotChanges {
                labels: label.iter().map(|label| (*id, label.clone())).collect(),
                complete: is_complete.then_some(*id).into_iter().collect(),
                ..SnapshotChanges::default()
            };
            snapshots = snapshots.with(*id, now_ms, meta.clone(), &runs).updated(&changes);
            // External readers get the last complete one, so a copy takes the place that it had. One that is
            // ahead of the store is of another history, and comes first.
            let time = |meta: &PartitionMeta| (meta.epoch, meta.offset);
            let is_ahead =
                base.meta.as_ref().is_some_and(|it| it.exists() && time(it) < time(meta));
            snapshots.move_last_before(|it| {
                meta.without_log && (is_ahead || time(&it.meta) > time(meta))
            });
        }
        // Only a manifest with metadata has a view.
        let mut next = base.next(Some(base.meta.clone().unwrap_or_default()), base.runs.clone());
        next.kept.snapshots = snapshots.into();
        if let Some(predecessor) = &mut next.kept.predecessor {
            self.mend_predecessor(predecessor);
        }
        if base.files().any(|file| self.copy_of(&file.meta).is_some()) {
            self.manifest.give_up_after_this_commit();
            next.runs = base.runs.iter().map(|run| self.mended(run)).collect();
        }
        Some(next)
    }

    fn mend_predecessor(&self, predecessor: &mut Arc<Predecessor>) {
        if predecessor.ssts().any(|file| self.copy_of(file).is_some()) {
            let (meta, mut runs) = (predecessor.meta.clone(), predecessor.runs.clone());
            for file in runs.iter_mut().flat_map(|run| &mut run.files) {
                if let Some(copy) = self.copy_of(file) {
                    *file = copy.meta.clone();
                }
            }
            *predecessor = Arc::new(Predecessor { meta, runs });
        }
    }

    fn copy_of(&self, file: &SstMeta) -> Option<&Arc<Sst>> {
        self.damaged.get(&file.id()).map(|index| &self.uploads[index])
    }

    fn mended(&self, run: &Run) -> Arc<Run> {
        let files = run.files.iter().map(|file| self.copy_of(&file.meta).unwrap_or(file).clone());
        Arc::new(Run { files: files.collect(), ..*run })
    }
}
