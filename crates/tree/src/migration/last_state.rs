//! Makes one manifest of a partition's old manifest, spare and fence. No I/O.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use tidemark_protocol::{ChangelogId, Generation};

use super::fence::Fence;
use crate::format::{
    Lineage, MANIFEST_SEED, Manifest, PartitionMeta, Paths, Predecessor, Replay, verify_checksum,
};

/// The one field of an old manifest that matters, and that format 4 lacks.
#[derive(Message)]
struct OldFields {
    #[prost(message, optional, tag = 15)]
    set_aside: Option<SetAside>,
}

/// A manifest that a claim has undone for lack of a file. It may have rows that the log has lost.
#[derive(Message)]
struct SetAside {
    #[prost(bytes = "vec", tag = 1)]
    manifest: Vec<u8>,
}

/// The manifest that follows the last one that was confirmed, with a generation and epochs above all that the partition
/// has had. `None` if that one is lost.
pub fn last_state(
    paths: &Paths,
    stored: [Option<&Bytes>; 2],
    fence: &Fence,
    has_only_a_fence: bool,
) -> Option<Manifest> {
    let [manifest, spare] = stored.map(|it| parse(paths, it?));
    let (place, partition) = (|it: &Manifest| (it.generation, it.version), &paths.partition);
    // A later primary has written no spare, so this one may lack anything.
    let is_stale = |it: &Manifest| {
        fence.generation > it.generation && !it.lineage.descends_from(&fence.lineage)
    };
    let mut last = match (manifest, spare) {
        // No primary has gone on from that copy, so the spare still has all its files.
        (Some(manifest), Some(spare)) if place(&spare) > place(&manifest) => {
            tracing::warn!(%partition, "passing over a manifest that was copied back by hand");
            spare
        }
        (Some(manifest), _) => manifest,
        (None, Some(spare)) if !is_stale(&spare) => {
            tracing::warn!(%partition, "replacing a manifest with its spare");
            spare
        }
        (None, _) if has_only_a_fence => Manifest::default(),
        (None, _) => {
            tracing::error!(%partition, "the manifest is corrupt or missing, and has no spare");
            return None;
        }
    };
    last.meta = fence.raise((last.generation, &last.lineage), last.meta);
    // An empty backup has nothing to put back. Otherwise a drop for a replay would keep it for that.
    if last.meta.as_ref().is_some_and(|it| it.exists() && it.replay.is_some()) {
        let nothing = || Arc::new(Predecessor { meta: PartitionMeta::default(), runs: Vec::new() });
        last.kept.predecessor.get_or_insert_with(nothing);
    }
    let (generation, version) = (last.generation.max(fence.generation), last.version);
    let (generation, version) = (generation.next(), version.saturating_add(1));
    Some(Manifest { generation, version, ..last })
}

fn parse(paths: &Paths, bytes: &[u8]) -> Option<Manifest> {
    let mut manifest = paths.parse_manifest(bytes).ok()?;
    let set_aside = OldFields::decode(verify_checksum(bytes, MANIFEST_SEED).ok()?).ok()?.set_aside;
    if let Some(later) = set_aside.and_then(|it| paths.parse_manifest(&it.manifest).ok()) {
        keep_until_replayed(&mut manifest, later);
    }
    Some(manifest)
}

/// The rows of the `later` manifest stay until a replay has passed them, as after `tidemark restore`.
fn keep_until_replayed(last: &mut Manifest, later: Manifest) {
    let meta = last.meta.get_or_insert_default();
    let kept = last.kept.predecessor.iter().map(|it| it.meta.offset).fold(meta.offset, Ord::max);
    let Some(rows) = later.meta.filter(|it| {
        it.offset > kept && !it.without_log && (it.changelog == meta.changelog || !meta.exists())
    }) else {
        return;
    };
    meta.copied_back_at = meta.trim_limit();
    let replay = meta.replay.unwrap_or(match meta.exists() {
        true => Replay { start: meta.log_start, end: rows.offset },
        false => Replay::to_log_end(rows.log_start),
    });
    meta.replay = Some(Replay { end: replay.end.max(rows.offset), ..replay });
    last.kept.predecessor = Some(Arc::new(Predecessor { meta: rows, runs: later.runs }));
}

/// What the fence tells of a partition whose manifest is lost.
pub fn remains(fence: &Fence) -> Manifest {
    let meta = fence.raise((Generation::ZERO, &Lineage::default()), None).unwrap_or_default();
    let changelog = ChangelogId::new(&fence.changelog).unwrap_or_default();
    let meta = Some(PartitionMeta { changelog, ..meta });
    Manifest { generation: fence.generation, meta, ..Manifest::default() }
}
