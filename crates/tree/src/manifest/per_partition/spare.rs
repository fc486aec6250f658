//! The *spare*: a second copy of a partition's last manifest, for when that is corrupt, lost or replaced by hand.
//!
//! A primary writes it after each manifest. Until then it confirms no snapshot or drop, gives no higher offset to
//! trim to, and deletes no file. So the spare and the log together have everything. See journal/spare-manifest.md.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_protocol::Offset;
use tidemark_storage::{Object, Swap, Tag};

use super::fetch::fetch_spare;
use crate::constants::NEXT_MANIFEST_BYTES;
use crate::error::Error;
use crate::format::{
    Fence, Manifest, PartitionMeta, Paths, Predecessor, Replay, SstId, SstMeta, Stamp, live_files,
};
use crate::manifest::{Decoding, VersionSet, list_files};
use crate::resources::{Charge, Need, Priority};
use crate::sst::PartitionIo;

/// What is known of the spare in storage. One that is corrupt counts as the oldest, and is replaced.
#[derive(Default)]
pub struct Spare {
    pub(super) stamp: Option<Stamp>,
    /// `None` if there is no object.
    tag: Option<Tag>,
    /// Only during a claim, and only if it is sound and differs from the manifest.
    bytes: Option<Bytes>,
}

impl Spare {
    /// For a claim that has `found` this manifest.
    pub async fn fetch(
        versions: &VersionSet,
        found: Option<&Object>,
        priority: Priority,
    ) -> Result<Self, Error> {
        let PartitionIo { resources, paths, .. } = &*versions.io;
        if !resources.keeps_spares() {
            return Ok(Self::default());
        }
        let found = found.map(|object| &object.bytes);
        let counted_bytes = found.map_or(0, |it| it.len() as u64) + NEXT_MANIFEST_BYTES.1;
        let limit = (&resources.manifests.first_loads, counted_bytes);
        let Some(object) = fetch_spare(resources, paths, priority, limit).await? else {
            return Ok(Self::default());
        };
        let spare = Self::of(paths, &object);
        let Some(stamp) = spare.stamp else { return Ok(spare) };
        versions.note_generation(stamp.generation);
        Ok(Self { bytes: Some(object.bytes).filter(|it| Some(it) != found), ..spare })
    }

    fn of(paths: &Paths, object: &Object) -> Self {
        let stamp = Stamp::parse(&object.bytes, &paths.partition);
        Self { stamp, tag: Some(object.tag.clone()), bytes: None }
    }

    /// The memory to decode it, if a claim of `found` will: when that is corrupt, missing or older.
    pub async fn charge_decoding(
        &self,
        io: &PartitionIo,
        found: Option<&Object>,
    ) -> Result<Option<Charge>, Error> {
        match &self.bytes {
            Some(bytes) if self.is_later_than(io, found) != Some(false) => {
                Decoding::Whole.charge(&io.resources, bytes).await
            }
            _ => Ok(None),
        }
    }

    /// `None` if either is corrupt or missing.
    fn is_later_than(&self, io: &PartitionIo, found: Option<&Object>) -> Option<bool> {
        Some(self.stamp?.is_later_than(Stamp::parse(&found?.bytes, &io.paths.partition)?))
    }

    /// False if it is the same as the manifest that was found.
    pub fn has_snapshots(&self) -> bool {
        self.bytes.as_deref().is_some_and(Manifest::has_snapshots)
    }

    /// The manifest to claim in place of one that has this `error`.
    pub fn stand_in(
        &self,
        versions: &VersionSet,
        fence: &Fence,
        error: Error,
    ) -> Result<Manifest, Error> {
        // A later primary has written no spare, so this one may lack anything.
        let is_stale = |it: &Manifest| {
            fence.generation > it.generation && !it.lineage.descends_from(&fence.lineage)
        };
        match (&error, self.parse(&versions.io.paths)) {
            (Error::Corrupt { .. }, Some(manifest)) if !is_stale(&manifest) => {
                versions.make_room_for(&manifest, Need::Serving)?;
                tracing::error!(%error, "replacing a manifest with its spare");
                Ok(manifest)
            }
            _ => Err(error),
        }
    }

    /// The manifest to claim if that was `found`. A copy from an earlier changelog, or with rows that a later timestamp
    /// ceiling has changed, cannot be replayed up to the present rows, and so must not replace them. `tidemark restore`
    /// has the same rules.
    pub fn unless_it_loses_rows(
        &self,
        versions: &VersionSet,
        found: Manifest,
    ) -> Result<Manifest, Error> {
        let is_later = |it: Stamp| (it.generation, it.version) > (found.generation, found.version);
        let later =
            self.stamp.filter(|&it| is_later(it)).and_then(|_| self.parse(&versions.io.paths));
        let has_other_rows = |later: &Manifest| {
            let is_logged = |it: &&PartitionMeta| it.offset > Offset::ZERO && !it.without_log;
            let Some(copied) = stores_of(&found).next() else { return false };
            let rows = stores_of(later).find(is_logged);
            rows.is_some_and(|it| copied.changelog != it.changelog || !copied.obeys_ceiling_of(it))
        };
        let Some(later) = later.filter(has_other_rows) else { return Ok(found) };
        versions.make_room_for(&later, Need::Serving)?;
        tracing::error!(
            partition = %versions.io.paths.partition,
            "undoing the copy of a manifest that is of another changelog than the store, or from \
             before its timestamp ceiling; to give the present rows up, drop the store first"
        );
        Ok(later)
    }

    /// `None` if it is corrupt or missing, or the same as the manifest that was found.
    pub fn parse(&self, paths: &Paths) -> Option<Manifest> {
        paths.parse_manifest(self.bytes.as_ref()?).ok()
    }

    /// The later state that `found` has replaced, if it was copied back by hand. Without the parts that lack a file,
    /// unless the `restored` manifest names that too: then the operator has yet to put it back.
    pub async fn replaced_state(
        &self,
        io: &PartitionIo,
        found: Option<&Object>,
        restored: &Manifest,
    ) -> Result<Option<ReplacedState>, Error> {
        if self.bytes.is_none() || self.is_later_than(io, found) != Some(true) {
            return Ok(None);
        }
        let listed = BTreeSet::from_iter(list_files(&io.resources, &io.paths).await?);
        let awaited = live_files(restored);
        let counts = |file: &SstMeta| listed.contains(&file.id()) || awaited.contains(&file.id());
        let Some(mut later) = self.parse(&io.paths) else { return Ok(None) };
        let meta = later.meta.clone().unwrap_or_default();
        // A part of a replay must not be put back as if it were whole.
        if let Some(meta) = later.meta.take().filter(|meta| meta.replay.is_none()) {
            let runs = std::mem::take(&mut later.runs);
            later.kept.predecessor = Some(Arc::new(Predecessor { meta, runs }));
        }
        if let Some(file) = later.kept.ssts().find(|file| !counts(file)) {
            let file = io.paths.file(file.id());
            tracing::warn!(
                file,
                "a copied manifest keeps no later rows or snapshots that need this missing file"
            );
        }
        later.kept.predecessor.take_if(|it| !it.ssts().all(counts));
        let all = &later.kept.snapshots;
        later.kept.snapshots = all.filtered(|it| all.ssts_of(it).all(counts)).into();
        Ok(Some(ReplacedState { meta, later, listed }))
    }

    /// Copies a `manifest` that has just been written. Outlasts any outage. `Superseded` if the spare is of a
    /// later one: then another primary has claimed the partition, or this write has landed on a restored manifest.
    pub async fn save(&mut self, io: &PartitionIo, manifest: &Bytes) -> Result<(), Error> {
        if !io.resources.keeps_spares() {
            return Ok(());
        }
        let own = Stamp::parse(manifest, &io.paths.partition).expect("it has just been encoded");
        let path = io.paths.spare();
        while !self.stamp.is_some_and(|stored| stored.is_later_than(own)) {
            let attempt = || async {
                let swap = io.resources.storage.swap(&path, self.tag.as_ref(), manifest.clone());
                swap.await.map_err(|error| Error::Unavailable(error.to_string()))
            };
            match io.retry_until_available(attempt).await? {
                Swap::Won(tag) => {
                    *self = Self { stamp: Some(own), tag: Some(tag), bytes: None };
                    return Ok(());
                }
                Swap::Lost(found) => {
                    *self = found.map(|it| Self::of(&io.paths, &it)).unwrap_or_default();
                }
            }
        }
        Err(Error::Superseded)
    }
}

/// The present store and its predecessor, if they exist.
fn stores_of(manifest: &Manifest) -> impl Iterator<Item = &PartitionMeta> {
    let predecessor = manifest.kept.predecessor.iter().map(|it| &it.meta);
    manifest.meta.iter().chain(predecessor).filter(|it| it.exists())
}

pub struct ReplacedState {
    /// As the spare has it.
    meta: PartitionMeta,
    /// Its rows are its predecessor.
    later: Manifest,
    /// The files that storage has.
    listed: BTreeSet<SstId>,
}

impl ReplacedState {
    /// Whether `restored` lacks a file, while this has the same rows in others, as after a compaction.
    pub fn makes_up_for(&self, restored: &Manifest) -> bool {
        let both = restored.meta.as_ref().zip(self.later.kept.predecessor.as_ref());
        // A store that was dropped and replayed may have fewer rows at the same offset.
        let has_same_rows = both.is_some_and(|(meta, rows)| {
            let place = |it: &PartitionMeta| {
                (it.changelog.clone(), it.incarnation, it.offset, it.without_log)
            };
            meta.exists() && !meta.without_log && place(meta) == place(&rows.meta)
        });
        let needed = both.iter().flat_map(|(_, rows)| rows.ssts()).map(SstMeta::id);
        let needed = BTreeSet::from_iter(needed);
        let is_replaced = |id: SstId| !self.listed.contains(&id) && !needed.contains(&id);
        has_same_rows
            && self.later.corrupt_files.is_empty()
            && restored.ssts().map(SstMeta::id).any(is_replaced)
    }

    /// Has `restored` keep its snapshots.
    pub fn keep_snapshots_in(&self, restored: &mut Manifest) {
        let (meta, kept) = (restored.meta.get_or_insert_default(), &mut restored.kept);
        let snapshots = kept.snapshots.followed_by(&self.later.kept.snapshots);
        // Its owner might take one of them a second time.
        if meta.owned && snapshots.list().len() > kept.snapshots.list().len() {
            meta.epoch = meta.epoch.next();
        }
        kept.snapshots = snapshots.into();
        restored.corrupt_files.extend(&self.later.corrupt_files);
    }

    /// Has `restored` keep its snapshots, and its rows until a replay has passed them, as `tidemark restore` does.
    ///
    /// `restored` may be a claim that did so long ago, and has landed on a second copy. What it kept may be deleted by now.
    pub fn keep_in(self, restored: &mut Manifest) {
        self.keep_snapshots_in(restored);
        let Self { meta: present, later: Manifest { kept: later, .. }, listed } = self;
        let (meta, kept) = (restored.meta.get_or_insert_default(), &mut restored.kept);
        // Its replay must not expire the rows that a later ceiling has brought back.
        if meta.changelog == present.changelog && meta.obeys_ceiling_of(&present) {
            meta.ceiling = present.ceiling.or(meta.ceiling);
        }
        let is_listed = |file: &SstMeta| listed.contains(&file.id());
        let whole = kept.predecessor.iter().filter(|it| it.ssts().all(is_listed));
        let own = whole.map(|it| it.meta.offset).fold(meta.offset, Ord::max);
        let Some(rows) = later.predecessor.filter(|it| {
            let is_same_log = it.meta.changelog == meta.changelog;
            it.meta.offset > own && !it.meta.without_log && (is_same_log || !meta.exists())
        }) else {
            return;
        };
        meta.copied_back_at = meta.trim_limit();
        let replay = meta.replay.unwrap_or(match meta.exists() {
            true => Replay { start: meta.log_start, end: rows.meta.offset },
            false => Replay::to_log_end(rows.meta.log_start),
        });
        meta.replay = Some(Replay { end: replay.end.max(rows.meta.offset), ..replay });
        kept.predecessor = Some(rows);
    }
}
