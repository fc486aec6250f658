//! Becoming the primary: a compare-and-swap that raises the manifest's generation.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::{OptionFuture, join, try_join};
use tidemark_protocol::{Epoch, Generation, Incarnation, Offset};
use tidemark_storage::{Error as StorageError, Object, Swap};

use super::committer::SwapCommitter;
use super::fence_writer::FenceWriter;
use super::fetch::fetch_manifest;
use super::file_copies::{Copies, with_copies};
use super::spare::Spare;
use crate::error::Error;
use crate::format::{
    Fence, FlushId, Kept, Manifest, PartitionMeta, Predecessor, Replay, SetAside, SstId, SstMeta,
};
use crate::manifest::missing_files::{MissingFiles, list_files, list_files_for_claim, unlisted};
use crate::manifest::store::{Claimed, MayClaim, Tombstone};
use crate::manifest::tombstone::drop_unopened;
use crate::manifest::{Decoding, VersionSet};
use crate::resources::Priority;
use crate::version::Version;

/// What a claim is for.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Serve,
    /// A drop that keeps the snapshots.
    DropRows,
    Drop,
}

impl Purpose {
    /// Whether it keeps anything of this `spare`, should that be later than the manifest.
    fn needs(self, spare: &Spare) -> bool {
        self == Self::Serve || self == Self::DropRows && spare.has_snapshots()
    }
}

/// Before the compare-and-swap it awaits `warm`, with the manifest that it has found.
pub async fn claim<F: Future<Output = ()>>(
    versions: &VersionSet,
    may_claim: MayClaim<'_>,
    priority: Priority,
    warm: impl FnOnce(Version) -> F,
) -> Result<Claimed, Error> {
    let io = &versions.io;
    let fence = FenceWriter::fetch_from(&io.resources, &io.paths, priority);
    let manifest = async {
        match versions.fetch_manifest(priority).await {
            Err(error) if error.is_missing() => Ok((false, None, None)),
            fetched => fetched.map(|(found, charge)| (found.is_none(), found, charge)),
        }
    };
    let ((is_new, found, _charge), fence) = try_join(manifest, fence).await?;
    if is_new && fence.stored.generation == Generation::ZERO {
        if !may_claim() {
            return Err(Error::Superseded);
        }
        let blank = Version::load(io, claimed(versions, Manifest::default(), &fence, 0));
        let (spare, missing) = Default::default();
        return Ok(SwapCommitter::claimed((blank, None), fence, spare, missing));
    }
    let parse = |found: Option<&Object>| match found {
        Some(found) => io.paths.parse_manifest(&found.bytes),
        None if is_new => Ok(Manifest::default()),
        None => Err(Error::missing(&io.paths.manifest)),
    };
    // Keeps its SSTs open, with what is loaded for them, until the claim has them.
    let last = parse(found.as_ref()).ok().filter(|_| !is_new).map(|it| Version::load(io, it));
    let warmed = OptionFuture::from(last.clone().map(warm));
    let spare = join(Spare::fetch(versions, found.as_ref(), priority), warmed).await.0?;
    take_over(versions, (found, spare, fence), may_claim, Purpose::Serve, |found, spare, fence| {
        match parse(found) {
            Ok(manifest) => spare.unless_it_loses_rows(versions, manifest),
            Err(error) => spare.stand_in(versions, fence, error),
        }
    })
    .await
}

pub async fn drop_corrupt(
    versions: &VersionSet,
    leap: u64,
    replay: Option<Replay>,
    may_claim: MayClaim<'_>,
) -> Result<Claimed, Error> {
    let io = &versions.io;
    let found = match io.resources.storage.get(&io.paths.manifest).await {
        Err(StorageError::NotFound) => None,
        other => Some(other.map_err(|error| Error::from_storage(&io.paths.manifest, error))?),
    };
    let fence = FenceWriter::fetch(io).await?;
    let highest = fence.stored.clone().max(versions.fence());
    let spare = Spare::fetch(versions, found.as_ref(), Priority::Read).await?;
    take_over(versions, (found, spare, fence), may_claim, Purpose::Drop, |found, _, _| {
        // A rival may have dropped it first, with the same leap or a higher one.
        let old = match found.map(|found| io.paths.parse_manifest(&found.bytes)) {
            Some(Err(Error::Corrupt { .. })) => None,
            parsed => parsed.transpose()?,
        };
        let Manifest { generation, version, lineage, meta, kept, .. } = old.unwrap_or_default();
        let old = highest.raise((generation, &lineage), meta).unwrap_or_default();
        let meta = PartitionMeta {
            incarnation: old.incarnation.max(Incarnation(leap)),
            epoch: old.epoch.max(Epoch(leap)),
            log_epoch: old.log_epoch,
            changelog: old.changelog,
            compacted_until: old.compacted_until,
            dropped: true,
            replay,
            ..PartitionMeta::default()
        };
        let version = version.max(leap);
        Ok(Manifest {
            // The claim adds one.
            generation: generation.max(Generation(leap.saturating_sub(1))),
            version,
            meta: Some(meta),
            flush_id: FlushId(version.saturating_add(1)),
            kept: Kept { snapshots: kept.snapshots, ..Kept::default() },
            ..Manifest::default()
        })
    })
    .await
}

/// It opens no file. They become orphans, as those of a corrupt manifest do.
pub async fn drop_unloaded(
    versions: &VersionSet,
    tombstone: Tombstone<'_>,
    releases_snapshots: bool,
    may_claim: MayClaim<'_>,
) -> Result<Claimed, Error> {
    let (io, limit) = (&versions.io, (&versions.io.resources.manifests.first_loads, 0));
    let (purpose, decoding) = match releases_snapshots {
        true => (Purpose::Drop, Decoding::Outline),
        false => (Purpose::DropRows, Decoding::Snapshots),
    };
    let (found, _charge) =
        fetch_manifest(&io.resources, &io.paths, Priority::Read, limit, decoding).await?.unzip();
    let fence = FenceWriter::fetch(io).await?;
    // A restore brings a manifest back, but leaves the fence as it is.
    let (fenced, tag) = (fence.stored.generation, found.as_ref().map(|it| it.tag.clone()));
    let spare = Spare::fetch(versions, found.as_ref(), Priority::Read).await?;
    take_over(versions, (found, spare, fence), may_claim, purpose, |found, _, _| {
        let found = found.filter(|it| Some(&it.tag) == tag.as_ref()).ok_or(Error::TooManyFiles)?;
        drop_unopened(&io.paths, (&found.bytes, decoding), |meta, generation| {
            tombstone(meta, generation.max(fenced))
        })
    })
    .await
}

/// `old` under a new claim, whose generation and epoch are past all that the partition is known to
/// have had: by its fence in storage, or by this replica.
fn claimed(versions: &VersionSet, old: Manifest, fence: &FenceWriter, version: u64) -> Manifest {
    let mut fences = [fence.stored.clone(), versions.fence()];
    // After a restore, the higher generation may have the lower epoch.
    fences.sort_by_key(|fence| Reverse((fence.epoch, fence.generation)));
    let raise = |meta, fence: &Fence| fence.raise((old.generation, &old.lineage), meta);
    let generation = next_generation(versions, &old, fence);
    let replay = old.meta.as_ref().and_then(|meta| meta.replay);
    let mut meta = fences.iter().fold(old.meta, raise);
    // A backup that is set aside guards an empty store by itself, and must stay within reach of `verify`.
    if let Some(meta) = meta.as_mut().filter(|_| old.kept.set_aside.is_some()) {
        meta.replay = replay;
    }
    // Imports share an epoch, so no restore fences one. It may have begun above the rows that are set aside.
    if let Some(meta) = meta.as_mut().filter(|it| it.offset == Offset::ZERO && !it.owned)
        && old.kept.set_aside.is_some()
    {
        meta.epoch = meta.epoch.next();
    }
    // An empty backup has nothing to put back. Otherwise a drop for a replay would keep it for that.
    let is_replayed = meta.as_ref().is_some_and(|it| it.exists() && it.replay.is_some());
    let nothing = || Arc::new(Predecessor { meta: PartitionMeta::default(), runs: Vec::new() });
    let predecessor = old.kept.predecessor.or_else(|| is_replayed.then(nothing));
    Manifest {
        kept: Kept { predecessor, ..old.kept },
        generation,
        version,
        lineage: old.lineage.claimed(versions.io.resources.env.random(), version),
        meta,
        ..old
    }
}

fn next_generation(versions: &VersionSet, old: &Manifest, fence: &FenceWriter) -> Generation {
    let seen = versions.fence().generation.max(*versions.listed_generation.lock());
    old.generation.max(fence.stored.generation).max(seen).next()
}

/// The manifest to claim, which is usually the one that was `found`; the SSTs that it lacks; and those that
/// have been copied.
///
/// A restored manifest has its old ETag again, so a write that had lost to a claim can still land on
/// it. No backup has that write's own files. If they have been deleted as orphans, it is undone and set aside.
/// If not, they are copied. Neither gives it up, since it cannot be told from a restore of the next backup.
async fn check_files(
    versions: &VersionSet,
    (mut found, stored): (Manifest, Option<&Object>),
    fence: &FenceWriter,
) -> Result<(Manifest, MissingFiles, Copies), Error> {
    if found.version == 0 && found.runs.is_empty() {
        return Ok((found, MissingFiles::default(), Copies::new()));
    }
    let (io, is_restored) = (&versions.io, fence.stored.shows_restore(&found));
    let generation = next_generation(versions, &found, fence);
    let copies = match is_restored {
        true => versions.copier.copy(io, &found, generation).await,
        false => Copies::new(),
    };
    // A claim that names copies can be late too. To undo it changes no row.
    let has_copies = found.undo.is_some() && found.lineage.was_claimed_at(found.version);
    let is_late = is_restored && has_copies
        || fence.stored.lineage.has_overtaken(&found.lineage, found.version);
    let listed = match is_late {
        true => list_files(&io.resources, &io.paths).await?,
        false => list_files_for_claim(io).await,
    };
    versions.note_later_files(&listed, generation);
    let missing = unlisted(found.ssts().filter(|file| !copies.contains_key(&file.id())), &listed);
    if !missing.is_empty()
        && is_late
        && let Some(mut restored) = found.undone()
        && let still_missing = unlisted(restored.ssts(), &listed)
        && !missing.is_subset(&still_missing)
        // A claim with copies may be a backup too, and that lacks their originals.
        && (!has_copies || still_missing.is_subset(&missing))
    {
        let partition = &io.paths.partition;
        tracing::warn!(%partition, "undoing a late write that has landed on a restored manifest");
        let kept_offset =
            restored.kept.set_aside.as_ref().map_or(restored.offset().0, |it| it.offset);
        if let Some(stored) = stored.filter(|_| kept_offset < found.offset().0) {
            restored.kept.set_aside = Some(set_aside(&found, stored, &(&missing - &still_missing)));
        }
        return Ok((restored, MissingFiles::new(still_missing), Copies::new()));
    }
    Ok((found, MissingFiles::new(missing), copies))
}

/// What a claim of `old` writes, with what it keeps of a later spare. The rest is as [`check_files`] gives it.
async fn next_manifest(
    versions: &VersionSet,
    (old, found): (Manifest, Option<&Object>),
    (spare, fence): (&Spare, &FenceWriter),
    purpose: Purpose,
) -> Result<(Manifest, MissingFiles, Copies), Error> {
    let claim = async |old| {
        let (old, missing, copies) = check_files(versions, old, fence).await?;
        let number = old.version.saturating_add(1);
        Ok::<_, Error>((claimed(versions, old, fence, number), missing, copies))
    };
    let mut next = claim((old, found)).await?;
    if purpose.needs(spare)
        && let Some(later) = spare.replaced_state(&versions.io, found, &next.0).await?
    {
        if purpose == Purpose::DropRows {
            later.keep_snapshots_in(&mut next.0);
            return Ok(next);
        }
        if later.makes_up_for(&next.0)
            && let Some(mut whole) = spare.parse(&versions.io.paths)
        {
            let partition = &versions.io.paths.partition;
            tracing::warn!(%partition, "a copied manifest lacks a file; keeping the later files of its rows");
            whole.kept.snapshots = next.0.kept.snapshots;
            next = claim((whole, None)).await?;
        }
        later.keep_in(&mut next.0);
    }
    Ok(next)
}

fn set_aside(found: &Manifest, stored: &Object, lacked: &BTreeSet<SstId>) -> Arc<SetAside> {
    let mut ssts = Vec::from_iter(found.ssts().map(SstMeta::only_id));
    ssts.sort_by_key(|file| !lacked.contains(&file.id()));
    Arc::new(SetAside { manifest: stored.bytes.clone(), offset: found.offset().0, ssts })
}

/// Claims the manifest that `read` makes of the stored object, until a compare-and-swap wins.
///
/// One whose outcome is unknown is not retried. Should it land later, it is a claim that nobody
/// uses, and it cannot overwrite another.
async fn take_over(
    versions: &VersionSet,
    (mut found, mut spare, mut fence): (Option<Object>, Spare, FenceWriter),
    may_claim: MayClaim<'_>,
    purpose: Purpose,
    read: impl Fn(Option<&Object>, &Spare, &Fence) -> Result<Manifest, Error>,
) -> Result<Claimed, Error> {
    let (io, resources) = (&versions.io, &versions.io.resources);
    loop {
        let _decoding = match purpose.needs(&spare) {
            true => spare.charge_decoding(io, found.as_ref()).await?,
            false => None,
        };
        let old = read(found.as_ref(), &spare, &fence.stored)?;
        // A node that has slept between its reads sees a restore too. Its copies would be of a generation
        // above the primary's, and make that one step down.
        if !old.added.is_empty() && fence.stored.shows_restore(&old) && !may_claim() {
            return Err(Error::Superseded);
        }
        let (own, missing, copies) =
            next_manifest(versions, (old, found.as_ref()), (&spare, &fence), purpose).await?;
        // A file that is open already keeps its bounds, whatever a forged manifest says of it.
        let mut version = Version::load(io, own);
        let mut manifest = version.to_manifest();
        // The generation has risen since they were made.
        if copies.values().any(|copy| copy.generation != version.generation) {
            continue;
        }
        if !copies.is_empty() {
            // A generation is in the fence before it publishes a file.
            if !may_claim() {
                return Err(Error::Superseded);
            }
            if !fence.reserve(io, version.generation).await? {
                continue;
            }
            version = Version::load(io, with_copies(version.to_manifest(), &copies));
            manifest = version.to_manifest().undoable_to(manifest);
            manifest.added = copies.values().map(|copy| copy.nonce).collect();
        }
        manifest.check().map_err(|problem| Error::corrupt(&io.paths.manifest, problem))?;
        let bytes = manifest.encode(&io.paths.partition, resources.env.random());
        if !may_claim() {
            return Err(Error::Superseded);
        }
        let expected = found.as_ref().map(|object| &object.tag);
        let swap = resources.storage.swap(&io.paths.manifest, expected, bytes.clone()).await;
        let swap = swap.map_err(|error| Error::Unavailable(error.to_string()))?;
        versions.copier.forget();
        match swap {
            Swap::Won(tag) => {
                // It may have been late itself, and a later primary have deleted its copies.
                if !copies.is_empty() {
                    fence = FenceWriter::fetch(io).await?;
                    if fence.stored.generation > version.generation {
                        return Err(Error::Superseded);
                    }
                }
                // An open that is sent again may be told this epoch, with no further commit.
                if fence.stored.epoch < version.fence().epoch {
                    fence.save(&version).await?;
                }
                spare.save(io, &bytes).await?;
                let object = Some(Object { bytes, tag });
                return Ok(SwapCommitter::claimed((version, object), fence, spare, missing));
            }
            Swap::Lost(other) => {
                let fetch = Spare::fetch(versions, other.as_ref(), Priority::Read);
                (spare, fence) = try_join(fetch, FenceWriter::fetch(io)).await?;
                found = other;
            }
        }
    }
}
