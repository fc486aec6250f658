//! A sorted run: SSTs whose keys follow each other.

use std::sync::Arc;

use tidemark_protocol::Timestamp;

use crate::format::{FlushId, abbreviated_key};
use crate::sst::Sst;

/// Files whose keys follow each other. It has at least one.
pub struct Run {
    pub files: Vec<Arc<Sst>>,
    pub shape: RunShape,
    /// The last flush whose changes it contains. It is set as the run enters a manifest.
    pub flush_id: FlushId,
    /// Set while a compaction has left it half done: of the rows written from this time on it has only
    /// some, and younger runs have the others. It is 0 if an earlier build wrote the run.
    pub partial_from: Option<Timestamp>,
}

impl Run {
    /// `None` if there are no files.
    pub fn new(files: Vec<Arc<Sst>>, replaced_rows: u64) -> Option<Arc<Self>> {
        let metas = || files.iter().map(|file| &file.meta);
        let shape = RunShape {
            bytes: metas().map(|meta| meta.size_bytes()).sum(),
            rows: metas().map(|meta| u64::from(meta.rows)).sum(),
            tombstones: metas().map(|meta| u64::from(meta.tombstones)).sum(),
            replaced_rows,
            oldest: Timestamp(metas().map(|meta| meta.oldest).min()?),
            newest: Timestamp(metas().map(|meta| meta.newest).max()?),
        };
        Some(Arc::new(Self { files, shape, flush_id: FlushId::default(), partial_from: None }))
    }

    pub fn of_flush_id(&self, flush_id: FlushId, partial_from: Option<Timestamp>) -> Arc<Self> {
        Arc::new(Self { files: self.files.clone(), flush_id, partial_from, ..*self })
    }

    /// [`Run::partial_from`] of neighbouring `runs` as a whole. One that is half done no longer counts
    /// if they end with a whole run of its flush or a later one.
    pub fn partial_from(runs: &[Arc<Self>]) -> Option<Timestamp> {
        let last = runs.last()?;
        let is_open =
            |run: &&Arc<Self>| last.partial_from.is_some() || run.flush_id > last.flush_id;
        runs.iter().filter(is_open).filter_map(|run| run.partial_from).min()
    }

    /// The stored size of its largest row, or of a mean one if none fills a block.
    pub fn row_bytes(&self) -> u64 {
        let largest = self.files.iter().map(|file| u64::from(file.meta.largest_row_bytes));
        largest.fold(self.shape.bytes / self.shape.rows.max(1), u64::max)
    }

    /// Whether some of it is only in the disk cache.
    pub fn is_local(&self) -> bool {
        self.files.iter().any(|file| file.is_local())
    }

    /// Whether it is a young run, of which the node keeps a copy.
    pub fn is_in_memory(&self) -> bool {
        self.files.iter().all(|file| file.is_in_memory())
    }

    /// The SSTs that may contain `key`: one at most, unless keys differ only after their first 64
    /// bytes.
    pub fn files_for(&self, key: &[u8]) -> impl Iterator<Item = &Arc<Sst>> {
        let clipped = abbreviated_key::clip(key);
        let below = self.files.partition_point(|file| *file.meta.last < *clipped);
        let reaching = self.files[below..].iter().take_while(|file| *file.meta.first <= *clipped);
        reaching.filter(|file| file.meta.may_hold(key))
    }
}

/// What the compaction picker knows of a run.
#[derive(Clone, Copy, Debug, Default)]
pub struct RunShape {
    pub bytes: u64,
    /// Tombstones included.
    pub rows: u64,
    pub tombstones: u64,
    /// How many rows the compaction that made it dropped for newer ones.
    pub replaced_rows: u64,
    pub oldest: Timestamp,
    pub newest: Timestamp,
}
