//! The drop of a partition whose files the node has no room to open.

use tidemark_protocol::Generation;

use super::decoding::Decoding;
use crate::error::Error;
use crate::format::{FlushId, Kept, Manifest, PartitionMeta, Paths};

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
