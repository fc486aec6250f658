//! The [`ManifestStore`] in which each partition has three objects of its own: a manifest, a `spare` and a fence.
//!
//! A `claim` and each commit of its `committer` replace the manifest by compare-and-swap. The `fence_writer`,
//! `pending_files` and `file_copies` keep that safe if an operator copies an older manifest back.

mod claim;
mod committer;
mod fence_writer;
mod fetch;
mod file_copies;
mod listing;
mod pending_files;
mod spare;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use futures::StreamExt;
use tidemark_protocol::PartitionId;

use self::fence_writer::FenceWriter;
use self::fetch::{fetch_manifest, read_manifest};
pub(super) use self::file_copies::FileCopier;
use self::spare::Spare;
use super::decoding::Decoding;
use super::store::{ClaimFor, Claimed, Described, Loaded, ManifestStore, MayClaim, Scope};
use super::version_set::VersionSet;
use crate::constants::DELETE_MANIFESTS_AT_ONCE;
use crate::error::Error;
use crate::format::{FENCES, Fence, MANIFESTS, Manifest, Paths, SstId, live_files, partition_of};
use crate::resources::{ManifestGets, Priority, Resources};
use crate::sst::PartitionIo;

pub struct PerPartition;

#[async_trait]
impl ManifestStore for PerPartition {
    async fn load(
        &self,
        resources: &Resources,
        paths: &Paths,
        priority: Priority,
        limit: (&ManifestGets, u64),
        decoding: Decoding,
    ) -> Result<Option<Loaded>, Error> {
        fetch_manifest(resources, paths, priority, limit, decoding).await
    }

    async fn read(
        &self,
        resources: &Resources,
        paths: &Paths,
        priority: Priority,
    ) -> Result<Option<Manifest>, Error> {
        read_manifest(resources, paths, priority).await
    }

    async fn claim(
        &self,
        versions: &VersionSet,
        purpose: ClaimFor<'_>,
        may_claim: MayClaim<'_>,
    ) -> Result<Claimed, Error> {
        match purpose {
            ClaimFor::Serving { priority, warm } => {
                claim::claim(versions, may_claim, priority, warm).await
            }
            // Boxed, to keep these rare paths out of the future of every claim.
            ClaimFor::DropOfCorrupt { leap, replay } => {
                Box::pin(claim::drop_corrupt(versions, leap, replay, may_claim)).await
            }
            ClaimFor::DropOfUnloaded { tombstone, releases_snapshots } => {
                Box::pin(claim::drop_unloaded(versions, tombstone, releases_snapshots, may_claim))
                    .await
            }
        }
    }

    async fn describe(
        &self,
        resources: &Resources,
        paths: &Paths,
        decoding: Decoding,
    ) -> Result<Option<Described>, Error> {
        listing::describe(resources, paths, decoding).await
    }

    /// Their fences tell of those whose manifest is missing.
    async fn walk(
        &self,
        resources: &Resources,
        scope: Scope<'_>,
        visit: Arc<dyn Fn(PartitionId) + Send + Sync>,
    ) -> Result<(), Error> {
        let (folders, job) = match scope {
            Scope::Job(job) => (&[MANIFESTS, FENCES][..], job),
            Scope::Slots(_) => (&[MANIFESTS][..], None),
        };
        let visit = Arc::new(move |path: &str| partition_of(path).into_iter().for_each(&*visit));
        for &folder in folders {
            let folder = job.map_or(folder.into(), |job| format!("{folder}/{job}"));
            let walked = resources.storage.walk(&folder, visit.clone()).await;
            walked.map_err(|error| Error::Unavailable(error.to_string()))?;
        }
        Ok(())
    }

    async fn has_sound_spare(&self, versions: &VersionSet) -> Result<bool, Error> {
        let spare = Spare::fetch(versions, None, Priority::Read).await?;
        let _decoding = spare.charge_decoding(&versions.io, None).await?;
        Ok(spare.parse(&versions.io.paths).is_some())
    }

    async fn fetch_fence(&self, io: &PartitionIo) -> Result<Fence, Error> {
        Ok(FenceWriter::fetch(io).await?.stored)
    }

    /// It reads one manifest for each partition. One that is corrupt gives an error for each of its files.
    async fn is_live(
        &self,
        resources: &Resources,
        objects: &[String],
    ) -> Vec<(String, Result<bool, Error>)> {
        let mut by_partition: BTreeMap<PartitionId, Vec<String>> = BTreeMap::new();
        for object in objects {
            let partition = partition_of(object).expect("a file is in its partition's folder");
            by_partition.entry(partition).or_default().push(object.clone());
        }
        let check = |(partition, objects): (_, Vec<String>)| async move {
            let paths = Paths::new(partition);
            let live = stored_live_files(resources, &paths).await;
            let check = |object: String| {
                let id = paths.file_id(&object);
                let is_live = live.as_ref().map(|live| id.is_some_and(|id| live.contains(&id)));
                (object, is_live.map_err(Error::clone))
            };
            Vec::from_iter(objects.into_iter().map(check))
        };
        let checks = futures::stream::iter(by_partition).map(check);
        checks.buffered(DELETE_MANIFESTS_AT_ONCE).concat().await
    }
}

async fn stored_live_files(resources: &Resources, paths: &Paths) -> Result<BTreeSet<SstId>, Error> {
    let manifest = read_manifest(resources, paths, Priority::Background).await?;
    Ok(manifest.as_ref().map(live_files).unwrap_or_default())
}
