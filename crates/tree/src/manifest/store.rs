//! How manifests are kept in the bucket, as the rest of the tree sees it.
//!
//! A node has one [`ManifestStore`], and gives it the commits of all its partitions. So a store may write
//! many of them together, and keep the files of many partitions in one object.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use tidemark_env::Instant;
use tidemark_protocol::{Generation, Name, Offset, PartitionId};
use tidemark_storage::Object;
use tokio::sync::watch;

use super::decoding::Decoding;
use super::missing_files::MissingFiles;
use super::version_set::VersionSet;
use crate::error::Error;
use crate::format::{Fence, Manifest, Outline, PartitionMeta, Paths, Replay};
use crate::resources::{Charge, ManifestGets, Priority, Resources};
use crate::row_cache::SuperVersion;
use crate::sst::{PartitionIo, Sst};
use crate::version::Version;

/// A manifest as it is stored. If it is large it comes with a charge, to be kept until it is decoded.
pub type Loaded = (Object, Option<Charge>);

/// Whether the node may still claim the partition. A store asks just before each write.
pub type MayClaim<'a> = &'a (dyn Fn() -> bool + Sync);

/// Makes a tombstone of a partition's metadata and its highest generation, unless the drop is refused.
pub type Tombstone<'a> = &'a (dyn Fn(&PartitionMeta, Generation) -> Option<PartitionMeta> + Sync);

#[async_trait]
pub trait ManifestStore: Send + Sync {
    /// A partition's last manifest. `None` if it has never had one, and `Corrupt` if it has lost it.
    ///
    /// It takes a turn at `limit`, unless it has no more bytes than the caller says it has room for.
    async fn load(
        &self,
        resources: &Resources,
        paths: &Paths,
        priority: Priority,
        limit: (&ManifestGets, u64),
        decoding: Decoding,
    ) -> Result<Option<Loaded>, Error>;

    /// As [`ManifestStore::load`], and parsed, for a caller that soon drops it. A partition that has neither a
    /// manifest nor a file may pass for a new one. A lack of memory is `Unavailable`.
    async fn read(
        &self,
        resources: &Resources,
        paths: &Paths,
        priority: Priority,
    ) -> Result<Option<Manifest>, Error>;

    /// Makes the replica the primary, under a generation above all earlier ones. No commit of an earlier primary
    /// succeeds after that.
    async fn claim(
        &self,
        versions: &VersionSet,
        purpose: ClaimFor<'_>,
        may_claim: MayClaim<'_>,
    ) -> Result<Claimed, Error>;

    /// As [`ManifestStore::load`], for a listing.
    async fn describe(
        &self,
        resources: &Resources,
        paths: &Paths,
        decoding: Decoding,
    ) -> Result<Option<Described>, Error>;

    /// Shows `visit` the partitions of `scope`, in any order, and some of them twice.
    async fn walk(
        &self,
        resources: &Resources,
        scope: Scope<'_>,
        visit: Arc<dyn Fn(PartitionId) + Send + Sync>,
    ) -> Result<(), Error>;

    /// Whether a claim could replace a manifest that is corrupt.
    async fn has_sound_spare(&self, _: &VersionSet) -> Result<bool, Error> {
        Ok(false)
    }

    /// What is known of a partition beside its manifest, which may be corrupt or an old copy.
    async fn fetch_fence(&self, _: &PartitionIo) -> Result<Fence, Error> {
        Ok(Fence::default())
    }

    /// For each of `objects`, in any order, whether a stored manifest names a file in it. One that cannot exist may
    /// be left out.
    async fn is_live(
        &self,
        resources: &Resources,
        objects: &[String],
    ) -> Vec<(String, Result<bool, Error>)>;
}

/// Which partitions a listing is for.
#[derive(Clone, Copy)]
pub enum Scope<'a> {
    /// Those of one job or of all, with those that have lost their manifests.
    Job(Option<&'a Name>),
    /// Those that have a manifest, and at least those of these slots.
    Slots(Option<&'a BTreeSet<u32>>),
}

/// A manifest, for a listing.
pub struct Described {
    pub loaded: Loaded,
    pub outline: Outline,
    /// How far its log may be trimmed, if its files are sound.
    pub trim_limit: Offset,
    pub unsettled: Unsettled,
}

/// What a spare has that its manifest lacks: that was copied back by hand, or has a release that is not confirmed yet.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Unsettled {
    /// A listing can go by the manifest.
    #[default]
    Nothing,
    /// Later rows of a store that the listing shows anyway.
    Rows,
    /// Snapshots that were asked for, or the store itself. A listing would leave them out.
    Entries,
}

/// What a claim makes of the manifest that it finds.
pub enum ClaimFor<'a> {
    /// It keeps it, and awaits `warm` with it before it writes.
    Serving { priority: Priority, warm: &'a (dyn Fn(Version) -> BoxFuture<'a, ()> + Sync) },
    /// See [`Tree::drop_corrupt`](crate::Tree::drop_corrupt).
    DropOfCorrupt { leap: u64, replay: Option<Replay> },
    /// See [`Tree::drop_unloaded`](crate::Tree::drop_unloaded).
    DropOfUnloaded { tombstone: Tombstone<'a>, releases_snapshots: bool },
}

/// A claim that has won.
pub struct Claimed {
    pub(super) version: Version,
    /// That version as it is stored. `None` for a new partition, whose first manifest is written by its first commit.
    pub(super) bytes: Option<Bytes>,
    pub(super) missing: MissingFiles,
    pub(super) committer: Box<dyn Committer>,
    /// Set by the store or the writer, once either knows that no further commit may be made.
    pub(super) superseded: watch::Sender<bool>,
}

/// A claim's right to commit. A commit is first *stored*, so that the next primary starts from it, and then
/// *confirmed*, so that it would outlive the loss of any one object.
#[async_trait]
pub trait Committer: Send + Sync {
    /// Adds to the `manifest` of `next` what this store needs beside it.
    fn annotate(
        &self,
        manifest: Manifest,
        _base: &Version,
        _next: &Version,
        _added: &[Arc<Sst>],
    ) -> Manifest {
        manifest
    }

    /// Outlasts any outage. One at a time, and none after one that has failed or was dropped.
    ///
    /// It clears the obsolete marks of the added files before a manifest may name them, and sets them again only on
    /// proof that none will.
    async fn commit(&self, commit: Commit<'_>) -> Result<(), Error>;

    /// Completes once every commit that has ended is confirmed.
    async fn wait_until_confirmed(&self) -> Result<(), Error>;

    /// Reads whether the last commit, `own`, has lost its second copy. Another commit mends that.
    async fn lacks_second_copy(&self, versions: &VersionSet, own: &Version) -> Result<bool, Error>;

    /// Between commits: makes sure that the last one, `own`, is confirmed, and that every later primary will have
    /// a higher generation. Returns false if it cannot.
    async fn settle(&self, own: &Version) -> bool;

    /// In place of a last commit: tries to replace `own` with a `manifest` that a claim has set aside.
    async fn put_back(&self, _own: &Version, _manifest: Bytes) {}
}

/// A step from one manifest to the next.
pub struct Commit<'a> {
    pub base: Arc<SuperVersion>,
    pub next: Version,
    /// The manifest of `next`.
    pub bytes: Bytes,
    /// The files that `next` names and `base` does not. They have been uploaded.
    pub added: Vec<Arc<Sst>>,
    pub began: Instant,
    /// The log can repeat it, so it may end before it is confirmed.
    pub is_repeatable: bool,
    /// Is given `next` as soon as that is stored, and makes it the current version.
    pub on_stored: &'a (dyn Fn(Version) -> Arc<SuperVersion> + Sync),
    pub on_confirmed: OnConfirmed,
}

/// Is given the version that has been confirmed, and deletes the files that it has made obsolete.
pub type OnConfirmed = Box<dyn FnOnce(&Version) + Send>;
