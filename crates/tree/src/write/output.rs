//! Cuts rows into files, and sends each to storage and the caches while the next is built.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_env::{Pool, Spawned, yield_now};
use tidemark_protocol::{Settings, Timestamp};

use super::primary::ManifestWriter;
use crate::file::File;
use crate::forest::{BUFFERED_FILES, Charge, Counter, Purpose, Shared};
use crate::format::{Built, Entry, FileBuilder, FileId, key};
use crate::home::Home;
use crate::version::Run;
use crate::{Error, PartitionMeta};

const UPLOADS_AT_ONCE: usize = 3;
/// Other work gets its turn after this many bytes of rows.
const STEP_BYTES: usize = 256 << 10;
/// A tree that nobody reads adds blocks to the cache only while that holds less than this part of memory.
const UNREAD_PART: u64 = 8;

/// Which rows a new run can do without.
#[derive(Clone)]
pub struct Rules {
    pub settings: Settings,
    /// A row that has expired by then can go: the rows that it hides were written no later.
    pub now: Timestamp,
    /// All runs under the new one, if they are known. They can only lose keys while it is written.
    pub older: Option<Vec<Arc<Run>>>,
}

impl Rules {
    pub fn new(head: &PartitionMeta, older: Option<&[Arc<Run>]>) -> Self {
        Self { settings: head.settings, now: head.stream_time, older: older.map(Vec::from) }
    }

    /// Whether the filters in memory show that a tombstone for `key` would hide nothing.
    fn is_absent(&self, key: &[u8]) -> bool {
        let (Some(older), hash) = (&self.older, key::hash(key)) else { return false };
        let lacks = |file: &Arc<File>| {
            (file.metadata().as_ref()).is_some_and(|it| it.locate(&file.info, key, hash).is_none())
        };
        older.iter().rev().flat_map(|run| run.files_for(key)).all(lacks)
    }
}

/// Why a run is written.
#[derive(Clone, Copy)]
pub enum Cause {
    Flush,
    /// A flush is more runs than there is a place for.
    Overflow,
    /// The policy chose the compaction that has this number.
    Compaction(u64),
}

impl Cause {
    pub fn pool(self) -> Pool {
        if let Self::Compaction(_) = self { Pool::Compaction } else { Pool::Flush }
    }
}

pub struct Output<'a> {
    primary: &'a ManifestWriter,
    rules: &'a Rules,
    cause: Cause,
    expected_bytes: u64,
    written_bytes: u64,
    keeps_hot_blocks: bool,
    builder: Option<FileBuilder>,
    step_bytes: usize,
    /// How much of the file at hand the limit on compactions has allowed for.
    paced_bytes: usize,
    uploads: VecDeque<Spawned<Result<Arc<File>, Error>>>,
    files: Vec<Arc<File>>,
    _buffers: Charge,
}

impl<'a> Output<'a> {
    /// The memory that it takes to write a run from `input_bytes`: three files that are being
    /// uploaded, up to two for reading, and the one that is being built. A flush reads nothing.
    pub fn buffer_bytes(forest: &Shared, cause: Cause, input_bytes: u64) -> u64 {
        let copies = if let Cause::Flush = cause { 1 } else { 2 };
        (copies * input_bytes).min(BUFFERED_FILES * forest.config.file_bytes as u64)
    }

    pub fn new(
        primary: &'a ManifestWriter,
        rules: &'a Rules,
        cause: Cause,
        input_bytes: u64,
    ) -> Self {
        let forest = &primary.home.forest;
        Self {
            primary,
            rules,
            cause,
            expected_bytes: input_bytes,
            written_bytes: 0,
            keeps_hot_blocks: keeps_hot_blocks(&primary.home),
            builder: None,
            step_bytes: 0,
            paced_bytes: 0,
            uploads: VecDeque::new(),
            files: Vec::new(),
            _buffers: forest
                .memory
                .charge(Purpose::Buffers, Self::buffer_bytes(forest, cause, input_bytes)),
        }
    }

    /// Takes the next row in key order. Says whether [`Output::pause`] is due.
    pub fn push(&mut self, entry: Entry<'_>, is_hot: bool) -> bool {
        let Rules { settings, now, .. } = *self.rules;
        self.step_bytes +=
            size_of::<Entry>() + entry.key.len() + entry.value.map_or(0, <[u8]>::len);
        if settings.expired(entry.written, now)
            || entry.value.is_none() && self.rules.is_absent(entry.key)
        {
            return self.step_bytes >= STEP_BYTES;
        }
        let builder = self.builder.get_or_insert_with(|| {
            let forest = &self.primary.home.forest;
            let id = FileId { generation: self.primary.generation, nonce: forest.env.random() };
            FileBuilder::new(
                id,
                settings.prefix,
                &forest.config,
                self.expected_bytes.saturating_sub(self.written_bytes) as usize,
            )
        });
        builder.push(entry, is_hot && self.keeps_hot_blocks);
        self.step_bytes >= STEP_BYTES || builder.is_full()
    }

    pub async fn pause(&mut self) -> Result<(), Error> {
        self.step_bytes = 0;
        self.pace(self.builder.as_ref().map_or(0, FileBuilder::size_bytes)).await;
        if let Some(builder) = self.builder.take_if(|builder| builder.is_full()) {
            self.upload(builder).await?;
        }
        yield_now().await;
        Ok(())
    }

    /// Whether rewriting `file` alone would gain nothing. Small files are rewritten, or they would
    /// pile up.
    pub fn can_adopt(&self, file: &File) -> bool {
        file.info.tombstones == 0
            && !self.rules.settings.expired(Timestamp(file.info.oldest), self.rules.now)
            && file.info.size_bytes() >= self.primary.home.forest.config.file_bytes as u64 / 4
    }

    /// Takes `files` as they are, for the next rows.
    pub async fn adopt(&mut self, files: &[Arc<File>]) -> Result<(), Error> {
        self.drain().await?;
        self.files.extend_from_slice(files);
        Ok(())
    }

    /// The files so far, once they are in storage and in the caches. The next row starts another.
    pub async fn cut(&mut self) -> Result<&[Arc<File>], Error> {
        self.drain().await?;
        Ok(&self.files)
    }

    /// The size of the new files that it has finished.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes
    }

    /// The run, once all of it is in storage and in the caches. `None` if it has no rows.
    pub async fn finish(mut self, replaced_rows: u64) -> Result<Option<Arc<Run>>, Error> {
        self.drain().await?;
        Ok(Run::new(self.files, replaced_rows))
    }

    async fn drain(&mut self) -> Result<(), Error> {
        if let Some(builder) = self.builder.take() {
            self.upload(builder).await?;
        }
        while !self.uploads.is_empty() {
            self.end_upload().await?;
        }
        Ok(())
    }

    /// Waits for the oldest upload. A standby hears of it, unless it is the run's only file.
    async fn end_upload(&mut self) -> Result<(), Error> {
        let file = self.uploads.pop_front().expect("there are uploads").await?;
        if let Cause::Compaction(number) = self.cause
            && self.files.len() + self.uploads.len() > 0
        {
            self.primary.upkeep.lock().note_upload(number, &file.info);
            self.primary.announce();
        }
        self.files.push(file);
        Ok(())
    }

    async fn pace(&mut self, size_bytes: usize) {
        if let Cause::Compaction(_) = self.cause {
            self.primary.home.forest.compactions.pace((size_bytes - self.paced_bytes) as u64).await;
        }
        self.paced_bytes = size_bytes;
    }

    async fn upload(&mut self, builder: FileBuilder) -> Result<(), Error> {
        let home = &self.primary.home;
        let Built { info, bytes, metadata, hot } = builder.finish();
        self.pace(bytes.len()).await;
        self.paced_bytes = 0;
        self.written_bytes += info.size_bytes();
        if self.uploads.len() == UPLOADS_AT_ONCE {
            self.end_upload().await?;
        }
        let file = File::open(home, info);
        file.set_doomed(true);
        file.keep_metadata(metadata);
        hot.into_iter().for_each(|(number, block)| file.keep_block(number, block));
        self.keeps_hot_blocks = keeps_hot_blocks(home);
        let is_flush = matches!(self.cause, Cause::Flush);
        let counter = if is_flush { Counter::FlushedBytes } else { Counter::CompactedBytes };
        self.uploads.push_back(home.forest.env.spawn_on(self.cause.pool(), async move {
            let (put, cache) = (file.upload(bytes.clone()), file.keep_on_disk(bytes.clone()));
            futures::future::join(put, cache).await.0?;
            file.home.count(counter, bytes.len() as u64);
            Ok(file)
        }));
        Ok(())
    }
}

/// With a disk cache, a new block is cheap to read when it is wanted. And a bulk load's blocks, which
/// its compactions would spread to all their output, must not push out those that other trees read.
fn keeps_hot_blocks(home: &Home) -> bool {
    let memory = &home.forest.memory;
    home.forest.disk.is_none()
        && (home.rows().is_read() || memory.blocks.weight() < memory.budget_bytes / UNREAD_PART)
}
