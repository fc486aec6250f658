//! A tree at one manifest, and what its gets and its ranges have in common.

use std::pin::Pin;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use tidemark_env::Pool;
use tidemark_protocol::{Generation, Timestamp};

use crate::file::File;
use crate::forest::Counter;
use crate::rows::{Answer, Question};
use crate::version::Version;
use crate::{Error, PartitionMeta, Tree, UnflushedBatch};

const FILES_VERIFIED_AT_ONCE: usize = 4;

/// A partition's state at one offset. While it lives, this node deletes none of its files.
#[derive(Clone)]
pub struct View {
    pub(super) version: Arc<Version>,
    unflushed: Option<Arc<[UnflushedBatch]>>,
    pub(super) now: Timestamp,
}

/// The files that [`View::verify`] has read and found sound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SoundFiles {
    /// How many there are.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
}

impl View {
    pub(crate) fn of(version: Arc<Version>) -> Option<Self> {
        Some(Self { now: version.head.as_ref()?.stream_time, version, unflushed: None })
    }

    /// What its manifest says.
    pub fn meta(&self) -> &PartitionMeta {
        self.version.head.as_ref().expect("a view is of a published version")
    }

    /// The generation that wrote its manifest.
    pub fn generation(&self) -> Generation {
        self.version.generation
    }

    /// How many sorted runs it has.
    pub fn runs(&self) -> usize {
        self.version.runs.len()
    }

    /// Whether a compaction has swapped in a part of its output, so that younger runs repeat some rows.
    pub fn is_half_compacted(&self) -> bool {
        !self.version.runs.is_sorted_by(|older, younger| older.edition < younger.edition)
    }

    /// The paths of its files, the hot set's included.
    pub fn files(&self) -> impl Iterator<Item = &str> {
        self.version.objects().map(|file| file.path.as_str())
    }

    /// The paths of the files that hold its hot set. No answer depends on them.
    pub fn hot_set_files(&self) -> impl Iterator<Item = &str> {
        self.files().skip(self.version.files().count())
    }

    /// The size of its files.
    pub fn stored_bytes(&self) -> u64 {
        self.version.objects().map(|file| file.info.size_bytes()).sum()
    }

    /// The size of its indexes and filters, loaded or not.
    pub fn index_filter_bytes(&self) -> u64 {
        self.version.objects().map(|file| u64::from(file.info.index_filter_bytes)).sum()
    }

    /// The state with `batches` on top, oldest first, and rows expiring as of `stream_time`.
    #[must_use]
    pub fn with_unflushed(&self, batches: Vec<UnflushedBatch>, stream_time: Timestamp) -> Self {
        let unflushed = self.batches().iter().cloned().chain(batches).collect();
        let now = stream_time.max(self.now);
        Self { version: self.version.clone(), unflushed: Some(unflushed), now }
    }

    /// Reads every file from object storage, past the caches, and checks all of it. A corrupt hot set
    /// is no error, since nothing depends on it: it is not counted, and the primary drops it.
    pub async fn verify(&self) -> Result<SoundFiles, Error> {
        let (home, mut sound) = (&self.version.home, SoundFiles::default());
        let files: Vec<_> = self.version.objects().cloned().collect();
        let start = |file: &Arc<File>| {
            let file = file.clone();
            home.forest.env.spawn_on(Pool::Compaction, async move { file.verify().await })
        };
        for some in files.chunks(FILES_VERIFIED_AT_ONCE) {
            let checks: Vec<_> = some.iter().map(start).collect();
            for (file, outcome) in some.iter().zip(join_all(checks).await) {
                match outcome {
                    Ok(()) => {
                        sound.files += 1;
                        sound.bytes += file.info.size_bytes();
                    }
                    Err(Error::Corrupt { .. }) if !file.info.has_blocks() => {
                        home.lost_hot_part.send_replace(Some(file.info.id()));
                    }
                    Err(error) => return Err(self.explain(error).await),
                }
            }
        }
        Ok(sound)
    }

    pub(super) fn batches(&self) -> &[UnflushedBatch] {
        self.unflushed.as_deref().unwrap_or_default()
    }

    /// Whether it is exactly its edition, with nothing on top.
    pub(super) fn is_durable(&self) -> bool {
        self.batches().is_empty() && self.now == self.meta().stream_time
    }

    /// What `cached` makes of the cache's answer, or else the result of `read`.
    pub(super) async fn cached_or<T>(
        &self,
        question: Question,
        cached: impl Fn(Answer) -> Option<T>,
        read: Pin<&mut impl Future<Output = Result<T, Error>>>,
    ) -> Result<T, Error> {
        let Version { home, rows, edition, .. } = &*self.version;
        let look = || rows.find(question, *edition).and_then(&cached);
        if let Some(found) = look() {
            home.count(Counter::RowHits, 1);
            return Ok(found);
        }
        home.count(Counter::RowMisses, 1);
        if !rows.is_filling() {
            return read.await;
        }
        tokio::select! {
            biased;
            read = read => read,
            Some(found) = rows.filled().map(|()| look()) => Ok(found),
        }
    }

    /// A bad file is damage only if the newest manifest still needs it.
    pub(super) async fn explain(&self, error: Error) -> Error {
        let Error::Corrupt { object, .. } = &error else { return error };
        let needs = |newest: &Self| newest.version.files().any(|file| file.path == *object);
        let position = |view: &Self| (view.version.generation, view.version.number);
        match Tree::of(&self.version).refresh().await {
            Ok(Some(newest)) if position(&newest) != position(self) && !needs(&newest) => {
                Error::Outdated
            }
            Ok(_) => error,
            Err(other) => other,
        }
    }
}
