//! Marks the chunks of a new file whose keys are hot in the runs that the tree has already.
//!
//! So reads do not miss after a compaction, nor when a hot row has moved to a young run. The run with the
//! most bytes among the file's keys says best where the reads are, and all its hot chunks count. Those of
//! the other runs count only if they have been read, or heat would spread with every compaction.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_env::yield_now;

use crate::format::{Block, BlockHandle, MAX_SHARED_BLOCK_BYTES, PackedBlock, abbreviated_key};
use crate::resources::ChunkMap;
use crate::sst::Sst;
use crate::version::Run;

/// A run is left out if it has less than this part of the new file's size among its keys. Each of its
/// chunks would span several new ones.
const LEAST_RUN_PART: u64 = 3;
/// Other work runs after this many chunks, which take about 0.3 ms.
const CHUNKS_PER_YIELD: usize = 64;

/// The lowest key and the highest.
type Keys<'a> = [&'a [u8]; 2];

/// `bytes` are all of `file`, whose index is in memory.
pub async fn inherit_heat(file: &Sst, bytes: &Bytes, runs: &[Arc<Run>]) -> Option<()> {
    let (chunks, loaded) = (file.chunks()?, file.index_filter().clone()?);
    let handles = Vec::from_iter(loaded.index.handles(0));
    // A huge block is at the end of many chunks.
    let mut latest: Option<(usize, Block)> = None;
    let mut block_at = |position: u64| {
        let before = handles.partition_point(|handle| u64::from(handle.end) <= position);
        let number = before.min(handles.len() - 1);
        if latest.as_ref().is_none_or(|(latest, _)| *latest != number) {
            latest = Some((number, keys_of(file, handles[number], bytes)?));
        }
        latest.as_ref().map(|(_, block)| block.clone())
    };
    let (mut first, last) = (block_at(0)?, block_at(u64::MAX)?);
    let size_bytes = |run: &Run| -> u64 {
        parts(run, keys(&first, &last)).map(|(_, range)| range.end - range.start).sum()
    };
    let mut runs = Vec::from_iter(runs.iter().map(|run| (size_bytes(run), run)));
    runs.retain(|(size_bytes, _)| size_bytes * LEAST_RUN_PART >= file.meta.blocks_bytes.into());
    runs.sort_by_key(|(size_bytes, _)| *size_bytes);
    let ((_, densest), others) = runs.split_last()?;
    for (number, chunk) in chunks.split(file.meta.blocks_bytes.into()).enumerate() {
        let last = block_at(chunk.end)?;
        let keys = keys(&first, &last);
        if parts(densest, keys).any(|(chunks, range)| chunks.has_hot(&range))
            || others
                .iter()
                .flat_map(|(_, run)| parts(run, keys))
                .any(|(it, range)| it.has_read(&range))
        {
            chunks.expect(&chunk);
        }
        first = last;
        if (number + 1).is_multiple_of(CHUNKS_PER_YIELD) {
            yield_now().await;
        }
    }
    Some(())
}

/// A block with at least its keys. A huge row's value is not unpacked.
fn keys_of(file: &Sst, handle: BlockHandle, bytes: &Bytes) -> Option<Block> {
    let packed = PackedBlock::cut(&file.meta, handle, bytes, 0).ok()?;
    let is_huge = packed.unpacked_bytes() as usize > MAX_SHARED_BLOCK_BYTES;
    if is_huge { packed.unpack_first_key() } else { packed.unpack() }.ok()
}

fn keys<'a>(first: &'a Block, last: &'a Block) -> Keys<'a> {
    [first.key(0), last.key(last.rows() - 1)]
}

/// The bytes of `run` that have those keys, in each file whose index is in memory.
fn parts<'a>(run: &'a Run, keys: Keys<'a>) -> impl Iterator<Item = (&'a ChunkMap, Range<u64>)> {
    let [low, high] = keys.map(abbreviated_key::clip);
    let files = run.files[run.files.partition_point(|file| *file.meta.last < *low)..].iter();
    files.take_while(move |file| *file.meta.first <= *high).filter_map(move |file| {
        let loaded = file.index_filter();
        let [first, last] = keys.map(|key| Some(loaded.as_ref()?.index.block_of(key).range()));
        Some((file.chunks()?, first?.start..last?.end))
    })
}
