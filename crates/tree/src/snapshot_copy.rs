//! Gives out a snapshot's files as they are stored, and takes in those of a snapshot from elsewhere.
//!
//! A file that comes in gets a new name of this primary's generation, and is an upload like any other: it is
//! deleted unless a commit comes to name it. So a copy that is given up, or loses its primary, leaves nothing.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_env::{Env, Pool, Spawned};
use tidemark_protocol::{MAX_SNAPSHOTS, SNAPSHOT_PIECE_BYTES, SnapshotId, wire};

use crate::constants::{COPY_BUFFER_WAIT, INCOMING_FILE_TIMEOUT, INCOMING_SNAPSHOT_TIMEOUT};
use crate::error::Error;
use crate::format::{PartitionMeta, RunInfo, SnapshotChanges, SnapshotImage, SstMeta, verify_file};
use crate::manifest::ManifestWriter;
use crate::resources::{FileListCharge, Grant, Priority};
use crate::sst::Sst;
use crate::version::Version;

/// A primary's part in copying snapshots. It takes in one at a time.
pub struct SnapshotCopier {
    manifest: Arc<ManifestWriter>,
    /// With the task that holds it until it has been idle for too long.
    incoming: Mutex<Option<(Weak<Incoming>, Spawned<()>)>>,
}

/// A snapshot that is to be added to a partition.
pub struct SnapshotOffer {
    /// The id that it gets there.
    pub id: SnapshotId,
    /// In place of the image's.
    pub meta: PartitionMeta,
    /// In place of the image's.
    pub label: Option<Arc<wire::SnapshotLabel>>,
    /// It has the list of files.
    pub image: SnapshotImage,
}

struct Incoming {
    id: SnapshotId,
    /// Under the names that they have in the image.
    files: Vec<SstMeta>,
    /// Those of which some pieces have come.
    partial: Mutex<BTreeMap<u32, (Vec<u8>, Grant)>>,
    stored: Mutex<BTreeMap<u32, Arc<Sst>>>,
    _charge: FileListCharge,
}

impl SnapshotCopier {
    pub(crate) fn new(manifest: &Arc<ManifestWriter>) -> Self {
        Self { manifest: manifest.clone(), incoming: Mutex::default() }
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
        let path = io.paths.file(meta.id());
        let read =
            io.resources.storage.get_range(&path, offset..offset + size_bytes, || async { true });
        match read.await {
            Ok(bytes) => Ok(Some(bytes)),
            Err(error) => Err(self.manifest.explain(Error::from_storage(&path, error)).await),
        }
    }

    /// Gives the files that have yet to come. If there are none, it has added the snapshot, unless the partition
    /// has no room for another.
    pub async fn offer(&self, offer: SnapshotOffer) -> Result<Vec<u32>, Error> {
        let (manifest, env) = (self.manifest.clone(), &self.manifest.io.resources.env);
        let files = Vec::from_iter(offer.image.runs().into_iter().flat_map(|run| run.files));
        let incoming = match self.incoming(offer.id).filter(|it| it.files == files) {
            Some(incoming) => incoming,
            None => self.begin(offer.id, files)?,
        };
        incoming.partial.lock().clear();
        let stored = incoming.stored.lock().clone();
        let missing = (0..incoming.files.len() as u32).filter(|file| !stored.contains_key(file));
        let missing = Vec::from_iter(missing);
        if !missing.is_empty() {
            uncancelled(env, async move { manifest.prepare_for_uploads().await }).await?;
            return Ok(missing);
        }
        // One request commits these uploads, once. A release may have deleted them before a second did.
        let is_same = |(it, _): &mut (Weak<_>, _)| it.as_ptr() == Arc::as_ptr(&incoming);
        if self.incoming.lock().take_if(is_same).is_none() {
            return Err(Error::Unavailable("another request is adding a snapshot".into()));
        }
        let uploads = Vec::from_iter(stored.into_values());
        let commit = async move {
            manifest.commit_with(&uploads, |base| with_snapshot(base, &offer, &uploads)).await
        };
        uncancelled(env, commit).await.map(|()| missing)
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

    fn begin(&self, id: SnapshotId, files: Vec<SstMeta>) -> Result<Arc<Incoming>, Error> {
        let (lists, partition) =
            (&self.manifest.io.resources.file_lists, &self.manifest.io.paths.partition);
        let _charge = lists.charge(&partition.task.job, lists.bytes_of(partition, files.iter()));
        if !lists.may_grow(&partition.task.job, 0) {
            return Err(Error::TooManyFiles);
        }
        let (partial, stored) = Default::default();
        let incoming = Arc::new(Incoming { id, files, partial, stored, _charge });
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

/// Runs a `commit` to its end even if its request is given up. Otherwise the primary would have to step down.
async fn uncancelled(
    env: &Env,
    commit: impl Future<Output = Result<(), Error>> + Send + 'static,
) -> Result<(), Error> {
    let (done, outcome) = tokio::sync::oneshot::channel();
    env.detach(async move { _ = done.send(commit.await) });
    outcome.await.unwrap_or_else(|_| Err(Error::stopping()))
}

/// The version after `base`, with the offered snapshot, whose files are the `uploads`.
fn with_snapshot(base: &Version, offer: &SnapshotOffer, uploads: &[Arc<Sst>]) -> Option<Version> {
    let (SnapshotOffer { id, meta, label, image }, snapshots) = (offer, &base.kept.snapshots);
    // The other half is left to the snapshots that the primary has accepted from its owner meanwhile.
    if snapshots.get(*id).is_some() || snapshots.list().len() >= MAX_SNAPSHOTS / 2 {
        return None;
    }
    let mut copies = uploads.iter().map(|file| file.meta.clone());
    let of_copies = |run: RunInfo| {
        // The flush ids of another manifest mean nothing in this one.
        RunInfo { files: copies.by_ref().take(run.files.len()).collect(), flush_id: 0, ..run }
    };
    let runs = Vec::from_iter(image.runs().into_iter().map(of_copies));
    let now_ms = base.io.resources.env.wall_clock_ms();
    let changes = SnapshotChanges {
        labels: label.iter().map(|label| (*id, label.clone())).collect(),
        complete: [*id].into(),
        ..SnapshotChanges::default()
    };
    // Only a manifest with metadata has a view.
    let mut next = base.next(Some(base.meta.clone().unwrap_or_default()), base.runs.clone());
    next.kept.snapshots = snapshots.with(*id, now_ms, meta.clone(), &runs).updated(&changes).into();
    Some(next)
}
