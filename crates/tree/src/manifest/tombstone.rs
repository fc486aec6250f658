//! The drop of a partition whose manifest is lost, or whose files the node has no room to open.

use tidemark_protocol::{Epoch, Generation, Incarnation};

use super::decoding::Decoding;
use crate::error::Error;
use crate::format::{FlushId, Kept, Manifest, PartitionMeta, Paths, Replay};

/// What a claim makes of the `stored` manifest. It keeps the snapshots if the `decoding` has them.
pub fn drop_unopened(
    paths: &Paths,
    (stored, decoding): (&[u8], Decoding),
    tombstone: impl Fn(&PartitionMeta, Generation) -> Option<PartitionMeta>,
) -> Result<Manifest, Error> {
    let Manifest { generation, version, lineage, meta, purged, kept, .. } =
        match decoding.is_whole(stored) {
            true => paths.parse_manifest(stored)?,
            false => paths.parse_outline(stored)?.head,
        };
    let meta = meta.and_then(|meta| tombstone(&meta, generation));
    let meta = Some(meta.ok_or(Error::TooManyFiles)?);
    let flush_id = FlushId(version.saturating_add(1));
    let kept = Kept { snapshots: kept.snapshots, ..Kept::default() };
    Ok(Manifest {
        generation,
        version,
        lineage,
        meta,
        flush_id,
        purged,
        kept,
        ..Manifest::default()
    })
}

/// What a claim makes of what is known of a `lost` manifest. Its counters are not, so they restart from `leap`.
pub fn drop_lost(lost: Manifest, leap: u64, replay: Option<Replay>) -> Manifest {
    let old = lost.meta.unwrap_or_default();
    let meta = PartitionMeta {
        incarnation: Incarnation(leap),
        epoch: old.epoch.max(Epoch(leap)),
        dropped: true,
        replay,
        ..old
    };
    Manifest {
        // The claim adds one.
        generation: lost.generation.max(Generation(leap.saturating_sub(1))),
        version: leap,
        meta: Some(meta),
        flush_id: FlushId(leap.saturating_add(1)),
        ..Manifest::default()
    }
}
