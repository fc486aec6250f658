//! The [`ManifestStore`] in which a node commits all its partitions together, in [bundles](tidemark_bundle).
//!
//! A commit is stored and confirmed at one moment, and no manifest is ever replaced by an older one. So a claim is only
//! another commit, with the next generation.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join;
use tidemark_bundle::{Bundles, Claim, Entry};
use tidemark_protocol::{Generation, Offset, PartitionId};
use tidemark_storage::Object;

use super::decoding::Decoding;
use super::missing_files::{MissingFiles, list_files_for_claim, unlisted};
use super::store::{
    ClaimFor, Claimed, Commit, Committer, Described, Loaded, ManifestStore, MayClaim, Scope,
    Unsettled,
};
use super::tombstone::{drop_lost, drop_unopened};
use super::version_set::VersionSet;
use crate::constants::FIRST_AFTER_MIGRATION;
use crate::error::Error;
use crate::format::{Fence, Manifest, Outline, Paths, live_files, partition_of};
use crate::resources::{ManifestGets, Priority, Resources};
use crate::sst::{PartitionIo, Sst};
use crate::version::Version;

pub struct Bundled(pub Bundles);

#[async_trait]
impl ManifestStore for Bundled {
    async fn load(
        &self,
        resources: &Resources,
        paths: &Paths,
        _: Priority,
        _: (&ManifestGets, u64),
        decoding: Decoding,
    ) -> Result<Option<Loaded>, Error> {
        let Some(entry) = self.0.read(&paths.partition).await?.entry else { return Ok(None) };
        loaded(resources, &entry, decoding).await.map(Some)
    }

    async fn read(
        &self,
        resources: &Resources,
        paths: &Paths,
        priority: Priority,
    ) -> Result<Option<Manifest>, Error> {
        let limit = (&resources.manifests.checks, 0);
        match self.load(resources, paths, priority, limit, Decoding::Whole).await {
            Err(Error::NoRoom) => Err(Error::Unavailable("no memory to read a manifest".into())),
            found => {
                found?.map(|(object, _charge)| paths.parse_manifest(&object.bytes)).transpose()
            }
        }
    }

    async fn claim(
        &self,
        versions: &VersionSet,
        purpose: ClaimFor<'_>,
        may_claim: MayClaim<'_>,
    ) -> Result<Claimed, Error> {
        let io = &versions.io;
        let (claim, entry) = self.0.claim(&io.paths.partition).await?;
        if self.0.is_migrated() && entry.is_none() {
            versions.note_generation(Generation(FIRST_AFTER_MIGRATION - 1));
        }
        let (version, missing) = match &entry {
            Some(entry) => take_over(versions, entry, purpose).await?,
            None => (
                Version::load(io, claimed(versions, Manifest::default(), 0)),
                MissingFiles::default(),
            ),
        };
        if !may_claim() {
            return Err(Error::Superseded);
        }
        let committer = Box::new(BundleCommitter(claim));
        let bytes = entry
            .map(|_| version.to_manifest().encode(&io.paths.partition, io.resources.env.random()));
        if let Some(bytes) = &bytes {
            committer.stage(&version, bytes, &[])?.confirmed().await?;
        }
        Ok(Claimed { version, bytes, missing, committer, superseded: Default::default() })
    }

    async fn describe(
        &self,
        resources: &Resources,
        paths: &Paths,
        decoding: Decoding,
    ) -> Result<Option<Described>, Error> {
        let found = self.0.read(&paths.partition).await?;
        let Some(entry) = &found.entry else { return Ok(None) };
        let loaded = loaded(resources, entry, decoding).await?;
        let outline: Outline = paths.parse_outline(&entry.manifest)?;
        let meta = outline.head.meta.as_ref().filter(|_| !found.is_in_doubt);
        let trim_limit = meta.map_or(Offset::ZERO, |meta| meta.trim_limit());
        Ok(Some(Described { loaded, outline, trim_limit, unsettled: Unsettled::Nothing }))
    }

    async fn walk(
        &self,
        _: &Resources,
        scope: Scope<'_>,
        visit: Arc<dyn Fn(PartitionId) + Send + Sync>,
    ) -> Result<(), Error> {
        let (job, slots) = match scope {
            Scope::Job(job) => (job, None),
            Scope::Slots(slots) => (None, slots),
        };
        let visit = |id: &PartitionId| {
            if job.is_none_or(|job| id.task.job == *job) {
                visit(id.clone());
            }
        };
        Ok(self.0.partitions(slots, visit).await?)
    }

    async fn fetch_fence(&self, io: &PartitionIo) -> Result<Fence, Error> {
        let entry = self.0.read(&io.paths.partition).await?.entry.unwrap_or_default();
        let lost = Manifest::parse_lost(&entry.manifest).unwrap_or_default();
        Ok(Fence::new(lost.generation, lost.lineage, lost.meta.as_ref(), None))
    }

    async fn is_live(
        &self,
        _: &Resources,
        objects: &[String],
    ) -> Vec<(String, Result<bool, Error>)> {
        let check = async |objects: &[String]| {
            let paths =
                Paths::new(partition_of(&objects[0]).expect("a file is in its partition's folder"));
            let live =
                match self.0.read_nearby(&paths.partition).await.map(Option::unwrap_or_default) {
                    Ok(entry) if !entry.has_objects => return Vec::new(),
                    Ok(entry) => paths.parse_manifest(&entry.manifest).map(|it| live_files(&it)),
                    Err(error) => Err(error.into()),
                };
            let is_live = |object: &String| {
                let live = live.as_ref().map_err(Error::clone)?;
                Ok(paths.file_id(object).is_some_and(|id| live.contains(&id)))
            };
            Vec::from_iter(objects.iter().map(|object| (object.clone(), is_live(object))))
        };
        let partitions = objects.chunk_by(|a, b| partition_of(a) == partition_of(b));
        futures::future::join_all(partitions.map(check)).await.concat()
    }
}

async fn loaded(resources: &Resources, entry: &Entry, decoding: Decoding) -> Result<Loaded, Error> {
    let object = Object { bytes: entry.manifest.clone(), tag: Default::default() };
    Ok((object, decoding.charge(resources, &entry.manifest).await?))
}

/// What a claim makes of the partition's last `entry`, and the files that that lacks.
async fn take_over(
    versions: &VersionSet,
    entry: &Entry,
    purpose: ClaimFor<'_>,
) -> Result<(Version, MissingFiles), Error> {
    let (io, stored) = (&versions.io, &entry.manifest[..]);
    let next = |old: Manifest| {
        let number = old.version.saturating_add(1);
        Version::load(io, claimed(versions, old, number))
    };
    let warm = match purpose {
        ClaimFor::Serving { warm, .. } => Some(warm),
        ClaimFor::DropOfCorrupt { leap, replay } => match io.paths.parse_outline(stored) {
            Err(Error::Corrupt { .. }) => {
                let lost = Manifest::parse_lost(stored).unwrap_or_default();
                return Ok((next(drop_lost(lost, leap, replay)), MissingFiles::default()));
            }
            _ => None,
        },
        ClaimFor::DropOfUnloaded { tombstone, releases_snapshots } => {
            let decoding = if releases_snapshots { Decoding::Outline } else { Decoding::Snapshots };
            let _charge = decoding.charge(&io.resources, stored).await?;
            return Ok((
                next(drop_unopened(&io.paths, (stored, decoding), tombstone)?),
                MissingFiles::default(),
            ));
        }
    };
    let decoding = Decoding::Whole.charge(&io.resources, stored).await?;
    let _charge =
        versions.admit(stored, versions.current().map(|it| it.file_list_bytes()), decoding).await?;
    let last = Version::load(io, io.paths.parse_manifest(stored)?);
    let warmed = futures::future::OptionFuture::from(warm.map(|warm| warm(last.clone())));
    let listed = join(list_files_for_claim(io), warmed).await.0;
    versions.note_later_files(&listed, last.generation);
    let old = last.to_manifest();
    let missing = MissingFiles::new(unlisted(old.ssts(), &listed));
    Ok((next(old), missing))
}

/// `old` under a new claim.
fn claimed(versions: &VersionSet, old: Manifest, version: u64) -> Manifest {
    let generation = old.generation.max(*versions.listed_generation.lock()).next();
    let lineage = old.lineage.claimed(versions.io.resources.env.random(), version);
    Manifest { generation, version, lineage, ..old }
}

struct BundleCommitter(Claim);

impl BundleCommitter {
    /// Puts `next`, whose manifest is `bytes`, into the node's next bundle.
    fn stage(
        &self,
        next: &Version,
        bytes: &Bytes,
        added: &[Arc<Sst>],
    ) -> Result<tidemark_bundle::Commit<'_>, Error> {
        // A read may still need a piece that this commit gives up.
        next.io.open_ssts().iter().for_each(|file| file.pin_piece());
        let files = live_files(next).into_iter().map(Into::into).collect();
        let new = added.iter().filter_map(|file| Some((file.meta.id().into(), file.piece()?)));
        Ok(self.0.commit(bytes.clone(), files, new.collect())?)
    }
}

#[async_trait]
impl Committer for BundleCommitter {
    async fn commit(&self, commit: Commit<'_>) -> Result<(), Error> {
        let Commit { next, bytes, added, on_stored, on_confirmed, .. } = commit;
        let staged = self.stage(&next, &bytes, &added)?;
        added.iter().for_each(|file| file.set_obsolete(false));
        let in_doubt = InDoubt(added);
        staged.confirmed().await?;
        in_doubt.settle();
        on_confirmed(&on_stored(next));
        Ok(())
    }

    async fn wait_until_confirmed(&self) -> Result<(), Error> {
        Ok(())
    }

    /// It does not look, since another commit costs less. A base follows that within a minute.
    async fn lacks_second_copy(&self, _: &VersionSet, _: &Version) -> Result<bool, Error> {
        Ok(true)
    }

    async fn settle(&self, own: &Version) -> bool {
        own.number > 0
    }
}

/// The files of a commit whose outcome this node may never learn. It then has their partition scanned for orphans.
struct InDoubt(Vec<Arc<Sst>>);

impl InDoubt {
    fn settle(mut self) {
        self.0.clear();
    }
}

impl Drop for InDoubt {
    fn drop(&mut self) {
        let object = self.0.iter().find(|file| !file.is_piece());
        object.inspect(|file| file.io.resources.obsolete_files.note_late_put(&file.path));
    }
}
