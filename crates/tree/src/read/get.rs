//! Looks a key up: in the unflushed batches, the row cache, and then the runs that may have it.

use bytes::Bytes;
use tidemark_protocol::{Record, Tag};

use super::buffer::{HeldBlock, hold};
use super::load::Load;
use super::locate::Candidate;
use super::multi_read::ReadOutput;
use super::source::{Layer, Layers, RunSet, Source};
use crate::constants::SMALL_READ_BYTES;
use crate::format::{Entry, Filter, IndexGroup, abbreviated_key};
use crate::resources::{Allowance, Loan};
use crate::sst::{LedKey, TableFile, TableRun};

/// A value that is not copied keeps its block in memory. At most this part of that may be other rows.
const UNSHARED_BLOCK_PART: usize = 8;

#[derive(Clone, Copy)]
pub struct GetQuery<'a> {
    pub source: &'a Source<'a>,
    pub key: &'a [u8],
    pub hash: u64,
    /// That of the key's prefix, if the store has declared one.
    prefix_hash: Option<u64>,
}

impl<'a> GetQuery<'a> {
    #[inline]
    pub fn new(source: &'a Source<'a>, key: &'a [u8]) -> Self {
        let prefix_hash = source.settings.prefix.of(key).map(abbreviated_key::hash);
        Self { source, key, hash: abbreviated_key::hash(key), prefix_hash }
    }

    /// The filter of `file` to ask first, and the hash to look for. It is that of keys, if there is one in memory.
    #[inline]
    pub fn filter<'f>(&self, file: &'f TableFile) -> Option<(&'f Filter, u64)> {
        let loaded = file.loaded()?;
        Some(match self.prefix_hash_in(file).filter(|_| loaded.keys.is_open()) {
            Some(hash) => (&loaded.prefixes, hash),
            None => (&loaded.keys, self.hash),
        })
    }

    #[inline]
    fn prefix_hash_in(&self, file: &TableFile) -> Option<u64> {
        self.prefix_hash.filter(|_| file.prefix == self.source.settings.prefix)
    }
}

pub struct Get<'a> {
    query: GetQuery<'a>,
    /// The SST in which it is likely to end, and its place in that one's index.
    likely: Option<(&'a TableFile, IndexGroup)>,
    /// The unflushed layers that it has yet to pass.
    unflushed: Layers<'a>,
    /// The runs that it has yet to pass.
    runs: RunSet,
    /// How many SSTs of the current run it has passed.
    files: usize,
    /// It has looked in the row cache, and nothing has been added that it knows of.
    pub has_looked: bool,
    /// The block that it asked for.
    pub loaded: Option<(HeldBlock, Loan)>,
    /// For the copy of a large row that is in no block.
    pub room: Loan,
}

/// Where a get's result goes.
pub struct RowSink<'o> {
    pub output: &'o mut ReadOutput,
    pub query: usize,
    pub allowance: Allowance<'o>,
    /// The get has needed object storage.
    pub has_missed: bool,
}

impl<'a> Get<'a> {
    pub fn new(query: GetQuery<'a>, candidates: &[Candidate<'a>]) -> Self {
        Self {
            query,
            likely: candidates.first().and_then(|first| Some((&first.files[0], first.group?))),
            unflushed: query.source.unflushed(),
            runs: candidates.iter().map(|candidate| candidate.run).collect(),
            files: 0,
            has_looked: false,
            loaded: None,
            room: Loan::default(),
        }
    }

    /// Goes on until it has its result, or needs a load.
    pub fn advance(&mut self, sink: &mut RowSink<'_>) -> Result<(), Load<'a>> {
        let GetQuery { source, key, hash, .. } = self.query;
        while let Some(layer) = self.unflushed.clone().next() {
            match layer {
                Layer::Batch(batch) if let Some(entry) = batch.find(key) => {
                    return self.copy(Some(entry), sink);
                }
                Layer::Run(run) if self.search(run, sink, |_| {})? => return Ok(()),
                _ => _ = self.unflushed.next(),
            }
        }
        if !self.runs.is_empty()
            && !std::mem::replace(&mut self.has_looked, true)
            && let Some(copied) = source.cached_row(key, hash, |entry| self.copy(entry, sink))
        {
            return copied;
        }
        // An absent key is not offered, since the filters answer for it. Nor is an expired row, which
        // may not be the youngest: files that have expired are passed over.
        let caches = source.caches_result(sink.has_missed);
        let offer = |entry: Entry<'_>| {
            if caches && !source.settings.expired(entry.key, entry.written, source.now) {
                source.version.offer_row(hash, entry);
            }
        };
        while let Some(run) = { self.runs }.next() {
            if self.search(source.table.run(run), sink, offer)? {
                return Ok(());
            }
            self.runs.next();
        }
        sink.put(source, None, None);
        Ok(())
    }

    /// Gives `sink` a row of a batch or of the row cache. A large one needs a loan first, since the
    /// copy stays for as long as the request's other lookups wait.
    fn copy(&mut self, entry: Option<Entry<'_>>, sink: &mut RowSink<'_>) -> Result<(), Load<'a>> {
        let value = entry.and_then(|it| self.query.source.live_value(it));
        let size_bytes = value.map_or(0, <[u8]>::len) as u64;
        if size_bytes > self.room.bytes() {
            self.room = sink.allowance.try_borrow(size_bytes).ok_or(Load::Room(size_bytes))?;
        }
        sink.put(self.query.source, entry, None);
        sink.output.keep(std::mem::take(&mut self.room));
        Ok(())
    }

    /// Says whether `run` has the key's row or tombstone, which then goes to `sink` and to `offer`.
    fn search(
        &mut self,
        run: TableRun<'a>,
        sink: &mut RowSink<'_>,
        offer: impl Fn(Entry<'_>),
    ) -> Result<bool, Load<'a>> {
        for file in &run.files_for(LedKey::new(self.query.key))[self.files..] {
            let loaded = self.loaded.take();
            if let Some((block, loan)) =
                loaded.map_or_else(|| self.block(file), |it| Ok(Some(it)))?
            {
                let found = block.find(self.query.key);
                if file.loaded().is_some_and(|it| it.index_filter.lacks_keys) {
                    file.sst.note_unfiltered_get(found.is_some());
                }
                if let Some(entry) = found {
                    offer(entry);
                    sink.put(self.query.source, Some(entry), block.bytes().shared());
                    sink.output.keep(loan);
                    return Ok(true);
                }
            }
            self.files += 1;
        }
        self.files = 0;
        Ok(false)
    }

    /// The block of `file` to look in, unless the file is ruled out.
    fn block(&self, file: &'a TableFile) -> Result<Option<(HeldBlock, Loan)>, Load<'a>> {
        let GetQuery { source, key, .. } = self.query;
        let (prefix, tag) = (file.prefix.of(key), source.settings.tag_of(key));
        let is_outside = |prefix: &[u8]| {
            let [lowest, highest] = file.suffixes(tag);
            let start = prefix.len() + tag.map_or(0, |_| Tag::BYTES);
            !(lowest..=highest).contains(&abbreviated_key::suffix(key, start))
        };
        if source.has_expired(file) || prefix.is_some_and(is_outside) {
            return Ok(None);
        }
        let loaded = file.loaded().ok_or_else(|| self.load_indexes(file))?;
        let hash_of = |prefix| {
            self.query.prefix_hash_in(file).unwrap_or_else(|| abbreviated_key::hash(prefix))
        };
        let has_prefix = |prefix| loaded.prefixes.may_hold(hash_of(prefix));
        let handle = match self.likely {
            _ if !prefix.is_none_or(has_prefix) => return Ok(None),
            Some((likely, group)) if std::ptr::eq(likely, file) => {
                file.index().block_in(group, self.query.key)
            }
            _ if loaded.keys.may_hold(self.query.hash) => file.index().block_of(self.query.key),
            _ => return Ok(None),
        };
        match file.sst.block(handle) {
            Some(block) if block.size_bytes() > SMALL_READ_BYTES => Err(Load::Cached(block)),
            Some(block) => Ok(Some((hold(block), Loan::default()))),
            None => Err(Load::Block(file, handle)),
        }
    }

    /// With those that the other runs need, so that a cold get waits once.
    #[cold]
    fn load_indexes(&self, file: &'a TableFile) -> Load<'a> {
        let (table, key) = (&self.query.source.table, LedKey::new(self.query.key));
        let others = self.runs.filter_map(|run| table.run(run).files_for(key).first());
        let others = others.filter(|other| other.loaded().is_none() && !std::ptr::eq(*other, file));
        Load::Indexes([file].into_iter().chain(others).collect())
    }
}

impl RowSink<'_> {
    /// A large value that is most of its `block` is not copied.
    fn put(&mut self, source: &Source<'_>, entry: Option<Entry<'_>>, block: Option<&Bytes>) {
        let row = entry.and_then(|entry| {
            let value = source.live_value(entry)?;
            Some(Record { key: &[], value: Some(value), timestamp: entry.written })
        });
        let block = block.filter(|block| block.len() as u64 > SMALL_READ_BYTES);
        match row.zip(block) {
            Some((row, block))
                if row.size_bytes() >= block.len() - block.len() / UNSHARED_BLOCK_PART =>
            {
                self.output.share_row(self.query, row, block);
            }
            _ => self.output.put_row(self.query, row),
        }
    }
}
