//! What a listing may say of a partition, by its manifest, its spare and its fence.

use tidemark_protocol::Offset;

use super::fence_writer::FenceWriter;
use super::fetch::{fetch_manifest, fetch_spare};
use crate::error::Error;
use crate::format::{Fence, Outline, PartitionMeta, Paths};
use crate::manifest::decoding::Decoding;
use crate::manifest::store::{Described, Unsettled};
use crate::resources::{Priority, Resources};

pub async fn describe(
    resources: &Resources,
    paths: &Paths,
    decoding: Decoding,
) -> Result<Option<Described>, Error> {
    let with_snapshots = matches!(decoding, Decoding::Snapshots);
    // Both come first. If they were newer than the manifest, that would look like a restore.
    let fence = match with_snapshots {
        true => None,
        false => Some(FenceWriter::fetch_from(resources, paths, Priority::Read).await?.stored),
    };
    let limit = (&resources.manifests.summaries, 0);
    let spare = fetch_spare(resources, paths, Priority::Read, limit).await?;
    let spare = spare.and_then(|it| paths.parse_outline(&it.bytes).ok());
    let spare = spare.map(|it| Outline { ssts: Vec::new(), ..it });
    let fetched = fetch_manifest(resources, paths, Priority::Read, limit, decoding).await?;
    let Some(loaded) = fetched else { return Ok(None) };
    let outline = paths.parse_outline(&loaded.0.bytes)?;
    Ok(Some(Described {
        trim_limit: fence.map_or(Offset::ZERO, |it| trim_limit(&outline, spare.as_ref(), &it)),
        unsettled: spare.map(|it| unsettled(&outline, &it, with_snapshots)).unwrap_or_default(),
        loaded,
        outline,
    }))
}

fn unsettled(manifest: &Outline, spare: &Outline, with_snapshots: bool) -> Unsettled {
    let spared = if with_snapshots { &spare.snapshot_ids[..] } else { &[] };
    let exists = manifest.head.meta.as_ref().is_some_and(PartitionMeta::exists);
    match spare.stamp.is_later_than(manifest.stamp) {
        true if exists && spared.is_empty() => Unsettled::Rows,
        false if spared.iter().all(|id| manifest.snapshot_ids.contains(id)) => Unsettled::Nothing,
        _ => Unsettled::Entries,
    }
}

fn trim_limit(manifest: &Outline, spare: Option<&Outline>, fence: &Fence) -> Offset {
    // After a restore by hand, the manifest may be a late write whose files are about to be deleted. Until a
    // claim has copied those, the log must keep their records.
    let durable = match fence.shows_restore(&manifest.head) {
        true => manifest.offset_if_undone,
        false => manifest.head.offset(),
    };
    let meta = manifest.head.meta.clone().unwrap_or_default();
    let confirmed = spare.map_or(durable, |spare| {
        let spared = spare.head.meta.clone().unwrap_or_default();
        match spare.stamp.is_later_than(manifest.stamp) {
            // It was copied back. Its offsets may be those of an earlier changelog.
            true if spared.changelog == meta.changelog => durable,
            // Until the spare has them too, the last rows are not confirmed.
            false if spared.incarnation == meta.incarnation => spared.trim_limit(),
            _ => Offset::ZERO,
        }
    });
    durable.min(confirmed).min(meta.trim_limit())
}
