//! Becoming the primary. No manifest is ever replaced by an older one, so a claim is only another commit, with the next
//! generation.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, join};
use tidemark_bundle::{Claim, Commit, Entry};
use tidemark_protocol::Generation;

use super::decoding::Decoding;
use super::missing_files::{MissingFiles, list_files_for_claim, unlisted};
use super::tombstone::{drop_lost, drop_unopened};
use super::version_set::VersionSet;
use crate::constants::FIRST_AFTER_MIGRATION;
use crate::error::Error;
use crate::format::{Manifest, PartitionMeta, Replay, live_files};
use crate::sst::Sst;
use crate::version::Version;

/// Makes a tombstone of a partition's metadata and its generation, unless the drop is refused.
type Tombstone<'a> = &'a (dyn Fn(&PartitionMeta, Generation) -> Option<PartitionMeta> + Sync);

/// What a claim makes of the manifest that it finds.
pub enum ClaimFor<'a> {
    /// It keeps it, and awaits `warm` with it before it writes.
    Serving { warm: &'a (dyn Fn(Version) -> BoxFuture<'a, ()> + Sync) },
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
    pub(super) claim: Claim,
}

/// Makes the replica the primary, under a generation above all earlier ones. No commit of an earlier primary succeeds
/// after that. It asks `may_claim` just before it writes.
pub async fn claim(
    versions: &VersionSet,
    purpose: ClaimFor<'_>,
    may_claim: &(dyn Fn() -> bool + Sync),
) -> Result<Claimed, Error> {
    let (io, bundles) = (&versions.io, &versions.io.resources.bundles);
    let (claim, entry) = bundles.claim(&io.paths.partition).await?;
    if bundles.is_migrated() && entry.is_none() {
        versions.note_generation(Generation(FIRST_AFTER_MIGRATION - 1));
    }
    let (version, missing) = match &entry {
        Some(entry) => take_over(versions, entry, purpose).await?,
        None => {
            (Version::load(io, claimed(versions, Manifest::default(), 0)), MissingFiles::default())
        }
    };
    if !may_claim() {
        return Err(Error::Superseded);
    }
    let bytes =
        entry.map(|_| version.to_manifest().encode(&io.paths.partition, io.resources.env.random()));
    if let Some(bytes) = &bytes {
        bundles.hurry();
        stage(&claim, &version, bytes, &[])?.confirmed().await?;
    }
    Ok(Claimed { version, bytes, missing, claim })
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
        ClaimFor::Serving { warm } => Some(warm),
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
    // A file that is open already keeps its bounds, whatever a forged manifest says of it.
    old.check().map_err(|problem| Error::corrupt(&io.paths.manifest, problem))?;
    let missing = MissingFiles::new(unlisted(old.ssts(), &listed));
    Ok((next(old), missing))
}

/// `old` under a new claim.
fn claimed(versions: &VersionSet, old: Manifest, version: u64) -> Manifest {
    let generation = old.generation.max(*versions.listed_generation.lock()).next();
    let lineage = old.lineage.claimed(versions.io.resources.env.random(), version);
    Manifest { generation, version, lineage, ..old }
}

/// Puts `next`, whose manifest is `bytes`, into the node's next bundle.
pub(super) fn stage<'a>(
    claim: &'a Claim,
    next: &Version,
    bytes: &Bytes,
    added: &[Arc<Sst>],
) -> Result<Commit<'a>, Error> {
    // A read may still need a piece that this commit gives up.
    next.io.open_ssts().iter().for_each(|file| file.pin_piece());
    let files = live_files(next).into_iter().map(Into::into).collect();
    let new = added.iter().filter_map(|file| Some((file.meta.id().into(), file.piece()?)));
    Ok(claim.commit(bytes.clone(), files, new.collect())?)
}
