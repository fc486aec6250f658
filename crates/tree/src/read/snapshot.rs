use std::pin::{Pin, pin};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{FutureExt, TryFutureExt};
use tidemark_env::Pool;
use tidemark_protocol::{Direction, Generation, KeyRange, Timestamp};

use super::cursor::{Cursor, Query};
use super::scan::Scan;
use super::sieve::{RunSet, Several, sift};
use crate::batch::{Contents, Held};
use crate::file::{File, Resident};
use crate::forest::{Counter, Urgency};
use crate::format::{Entry, key};
use crate::rows::{Answer, Question};
use crate::version::{Run, Version};
use crate::{Batch, Error, Head, Page, Row, Tree};

const FILES_VERIFIED_AT_ONCE: usize = 4;

/// A partition's state at one offset. While it lives, this node deletes none of its files.
#[derive(Clone)]
pub struct Snapshot {
    version: Arc<Version>,
    unflushed: Option<Arc<[Batch]>>,
    now: Timestamp,
}

/// Rows in key order, which hide those of older layers.
enum Layer<'a> {
    Held(&'a Held),
    Run(&'a Run),
}

impl Snapshot {
    pub(crate) fn of(version: Arc<Version>) -> Option<Self> {
        Some(Self { now: version.head.as_ref()?.stream_time, version, unflushed: None })
    }

    /// What its manifest says.
    pub fn head(&self) -> &Head {
        self.version.head.as_ref().expect("a snapshot is of a published version")
    }

    /// The generation that wrote its manifest.
    pub fn generation(&self) -> Generation {
        self.version.generation
    }

    /// How many sorted runs it has.
    pub fn runs(&self) -> usize {
        self.version.runs.len()
    }

    /// Whether a merge has swapped in a part of its output, so that younger runs repeat some rows.
    pub fn is_half_merged(&self) -> bool {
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
    pub fn metadata_bytes(&self) -> u64 {
        self.version.objects().map(|file| u64::from(file.info.metadata_bytes)).sum()
    }

    /// The state with `batches` on top, oldest first, and rows expiring as of `stream_time`.
    #[must_use]
    pub fn with_unflushed(&self, batches: Vec<Batch>, stream_time: Timestamp) -> Self {
        let unflushed = self.batches().iter().cloned().chain(batches).collect();
        let now = stream_time.max(self.now);
        Self { version: self.version.clone(), unflushed: Some(unflushed), now }
    }

    /// One row, unless it is absent, deleted or expired.
    pub async fn get(&self, key: &Bytes) -> Result<Option<Row>, Error> {
        let get = self.gets([key]).next().expect("there is one for each key");
        get.row().await
    }

    /// The first live rows of `range`. It stops at `max_rows`, or once it has `max_bytes`.
    pub async fn page(
        &self,
        range: &KeyRange,
        direction: Direction,
        max_rows: usize,
        max_bytes: usize,
    ) -> Result<Page, Error> {
        let walk = self.walks([range]).next().expect("there is one for each range");
        walk.page(direction, max_rows, max_bytes).await
    }

    /// Begins to look up each of `keys`. Together that costs far less than one by one.
    pub fn gets<'a>(
        &'a self,
        keys: impl IntoIterator<Item = &'a Bytes>,
    ) -> impl Iterator<Item = Get<'a>> {
        let keys: Several<_> = keys.into_iter().map(|key| (key, key::hash(key))).collect();
        if !keys.is_empty() {
            self.version.home.rows.note_get();
        }
        let sets = sift(
            &self.version.runs,
            &keys,
            |run, (key, _)| run.files_for(key),
            |_, metadata, &(_, hash)| metadata.may_hold_key(hash),
        );
        keys.into_iter().zip(sets).map(|((key, hash), runs)| Get {
            snapshot: self,
            key,
            hash,
            runs,
        })
    }

    /// As [`Snapshot::gets`], for ranges.
    pub fn walks<'a>(
        &'a self,
        ranges: impl IntoIterator<Item = &'a KeyRange>,
    ) -> impl Iterator<Item = Walk<'a>> {
        let prefix = self.head().settings.prefix;
        let hashed = |range| (range, prefix.of_range(range).map(key::hash));
        let ranges: Several<_> = ranges.into_iter().map(hashed).collect();
        if !ranges.is_empty() {
            self.version.home.rows.note_page();
        }
        let within = ranges.iter().filter_map(|&(range, hash)| Some((range, hash?)));
        let sets = sift(
            &self.version.runs,
            &within.collect::<Several<_>>(),
            |run, (range, _)| run.files_in(range).iter(),
            |info, metadata, &(_, hash)| (info.prefix() != prefix) | metadata.may_hold_prefix(hash),
        );
        let mut sets = sets.into_iter();
        ranges.into_iter().map(move |(range, prefix_hash)| {
            let runs = prefix_hash.and_then(|_| sets.next()).unwrap_or(RunSet::ALL);
            Walk { snapshot: self, range, prefix_hash, runs }
        })
    }

    /// Reads every file from object storage, past the caches, and checks all of it. Returns how many
    /// there are. That includes the hot set's, which are not checked, since nothing depends on them.
    pub async fn verify(&self) -> Result<u64, Error> {
        let files: Vec<_> = self.version.files().cloned().collect();
        let start = |file: &Arc<File>| {
            let file = file.clone();
            self.version.home.forest.env.spawn_on(Pool::Merge, async move { file.verify().await })
        };
        for some in files.chunks(FILES_VERIFIED_AT_ONCE) {
            let checks: Vec<_> = some.iter().map(start).collect();
            if let Some(error) = join_all(checks).await.into_iter().find_map(Result::err) {
                return Err(self.explain(error).await);
            }
        }
        Ok(self.version.objects().count() as u64)
    }

    fn batches(&self) -> &[Batch] {
        self.unflushed.as_deref().unwrap_or_default()
    }

    /// Whether it is exactly its edition, with nothing on top.
    fn is_durable(&self) -> bool {
        self.batches().is_empty() && self.now == self.head().stream_time
    }

    /// What `cached` makes of the cache's answer, or else the result of `read`.
    async fn cached_or<T>(
        &self,
        question: Question,
        cached: impl Fn(Answer) -> Option<T>,
        read: Pin<&mut impl Future<Output = Result<T, Error>>>,
    ) -> Result<T, Error> {
        let (home, edition) = (&self.version.home, self.version.edition);
        let look = || home.rows.find(question, edition).and_then(&cached);
        if let Some(found) = look() {
            home.count(Counter::RowHits, 1);
            return Ok(found);
        }
        home.count(Counter::RowMisses, 1);
        if !home.rows.is_filling() {
            return read.await;
        }
        tokio::select! {
            biased;
            read = read => read,
            Some(found) = home.rows.filled().map(|()| look()) => Ok(found),
        }
    }

    /// What `found` makes of the key's youngest row or tombstone, and of what that is a slice of.
    async fn search<T>(
        &self,
        batches: &[Batch],
        runs: RunSet,
        key: &[u8],
        hash: u64,
        found: impl Fn(Entry<'_>, &Bytes) -> T,
    ) -> Result<Option<T>, Error> {
        let settings = self.head().settings;
        let runs = runs.of(&self.version.runs);
        for layer in (Layers { batches, spilled: &[], runs: &runs }) {
            let run = match layer {
                Layer::Run(run) => run,
                Layer::Held(held) => match held.find(key) {
                    Some(entry) => return Ok(Some(found(entry, held.bytes()))),
                    None => continue,
                },
            };
            for file in run.files_for(key) {
                if file.info.expired(settings, self.now) {
                    continue;
                }
                let locate = |metadata: &Arc<Resident>| metadata.locate(&file.info, key, hash);
                let located = file.metadata().as_ref().map(locate);
                let located = match located {
                    Some(located) => located,
                    None => locate(&Box::pin(self.load_metadata(file, key)).await?),
                };
                let Some(place) = located else { continue };
                let block = match file.block(place.number) {
                    Some(block) => block,
                    None => file.load_block(place).await?,
                };
                if let Some(entry) = block.find(key) {
                    return Ok(Some(found(entry, block.bytes())));
                }
            }
        }
        Ok(None)
    }

    /// Loads what the other runs need for `key` at the same time, so that a cold get waits once.
    async fn load_metadata(&self, file: &Arc<File>, key: &[u8]) -> Result<Arc<Resident>, Error> {
        let mut loads = vec![file.load_metadata(Urgency::Read)];
        for run in &self.version.runs {
            let other = run.files_for(key).next().filter(|other| !other.has_metadata());
            loads.extend(other.map(|other| other.load_metadata(Urgency::Read)));
        }
        join_all(loads).await.swap_remove(0)
    }

    /// A bad file is damage only if the newest manifest still needs it.
    async fn explain(&self, error: Error) -> Error {
        let Error::Damaged { object, .. } = &error else { return error };
        let needs = |newest: &Self| newest.version.files().any(|file| file.path == *object);
        match Tree::of(&self.version).refresh().await {
            Ok(Some(newest)) if newest.version.is_newer_than(&self.version) && !needs(&newest) => {
                Error::Outdated
            }
            Ok(_) => error,
            Err(other) => other,
        }
    }
}

/// A key of which it is known which runs may have it.
pub struct Get<'a> {
    snapshot: &'a Snapshot,
    key: &'a Bytes,
    hash: u64,
    runs: RunSet,
}

impl Get<'_> {
    /// Whether it is certain to have no row.
    pub fn is_absent(&self) -> bool {
        self.runs.is_empty() && self.snapshot.batches().is_empty()
    }

    /// See [`Snapshot::get`].
    pub async fn row(self) -> Result<Option<Row>, Error> {
        match self.find().await {
            Err(error) => Err(Box::pin(self.snapshot.explain(error)).await),
            found => found,
        }
    }

    async fn find(&self) -> Result<Option<Row>, Error> {
        let Self { snapshot, key, hash, runs } = *self;
        let (settings, version, now) = (snapshot.head().settings, &*snapshot.version, snapshot.now);
        let row = |entry: Entry<'_>, bytes: &Bytes| {
            let value = entry.value.filter(|_| !settings.expired(entry.written, now))?;
            Some(Row { key: key.clone(), value: bytes.slice_ref(value), written: entry.written })
        };
        if let batches @ [_, ..] = snapshot.batches()
            && let Some(found) = snapshot.search(batches, RunSet::NONE, key, hash, row).await?
        {
            return Ok(found);
        }
        let (rows, question) = (&version.home.rows, Question::row(hash));
        let cached = |answer: Answer| {
            let (entry, bytes) = answer.is_of(key).then(|| answer.entry())?;
            Some(row(entry, bytes))
        };
        // An absent key is not kept, since the filters answer for it.
        let keep = |entry: Entry<'_>, bytes: &Bytes| {
            // An expired row may not be the youngest: files that have expired are passed over.
            if !settings.expired(entry.written, now) {
                rows.admit(question, version.edition, || Answer::of_row(entry));
            }
            row(entry, bytes)
        };
        let read = pin!(snapshot.search(&[], runs, key, hash, keep).map_ok(Option::flatten));
        snapshot.cached_or(question, cached, read).await
    }
}

/// A range of which it is known which runs may have rows in it.
pub struct Walk<'a> {
    snapshot: &'a Snapshot,
    range: &'a KeyRange,
    /// Of the prefix that the whole range shares, if it does.
    prefix_hash: Option<u64>,
    runs: RunSet,
}

impl Walk<'_> {
    /// See [`Snapshot::page`].
    pub async fn page(
        self,
        direction: Direction,
        max_rows: usize,
        max_bytes: usize,
    ) -> Result<Page, Error> {
        let Self { snapshot, range, .. } = self;
        let has_none = self.runs.is_empty() && snapshot.batches().is_empty();
        if has_none || range.is_empty() || max_rows == 0 {
            return Ok(Page::default());
        }
        let (settings, version) = (snapshot.head().settings, &*snapshot.version);
        let question = self.prefix_hash.filter(|_| snapshot.is_durable());
        let question = question.map(|hash| Question::page(hash, direction));
        let read = pin!(async {
            let page = self.scan(direction, max_rows, max_bytes).await?;
            if let Some(question) = question {
                let answer = || Answer::of_page(range, direction, max_rows, &page);
                version.home.rows.admit(question, version.edition, answer);
            }
            Ok(page)
        });
        let Some(question) = question else { return read.await };
        let cached = |answer: Answer| {
            answer.page((range, direction), (max_rows, max_bytes), (settings, snapshot.now))
        };
        snapshot.cached_or(question, cached, read).await
    }

    async fn scan(
        &self,
        direction: Direction,
        max_rows: usize,
        max_bytes: usize,
    ) -> Result<Page, Error> {
        let (snapshot, version) = (self.snapshot, &*self.snapshot.version);
        let query = Query::new(self.range, direction, snapshot.head().settings, snapshot.now);
        let query = query.limited(&version.runs, max_rows, max_bytes);
        let cursors = {
            let (runs, spacing) = (self.runs.of(&version.runs), self.runs.spacing(&version.runs));
            let mut cursors = Vec::with_capacity(snapshot.batches().len() + runs.len());
            let layers = Layers { batches: snapshot.batches(), spilled: &[], runs: &runs };
            cursors.extend(layers.filter_map(|layer| match layer {
                Layer::Held(held) => Cursor::in_memory(held, &query),
                Layer::Run(run) => Cursor::in_files(run, &query, spacing),
            }));
            cursors
        };
        match Scan::new(&query, cursors).page(max_rows, max_bytes, &version.home.waste).await {
            Err(error) => Err(Box::pin(snapshot.explain(error)).await),
            page => page,
        }
    }
}

/// Youngest first.
struct Layers<'a, 'b> {
    batches: &'a [Batch],
    /// What is left of the batch at hand.
    spilled: &'a [Arc<Run>],
    runs: &'b [&'a Run],
}

impl<'a> Iterator for Layers<'a, '_> {
    type Item = Layer<'a>;

    fn next(&mut self) -> Option<Layer<'a>> {
        while self.spilled.is_empty() {
            match self.batches.split_off_last().map(|batch| &*batch.0) {
                Some(Contents::Held(held)) => return Some(Layer::Held(held)),
                Some(Contents::Spilled { runs, .. }) => self.spilled = runs,
                None => return self.runs.split_off_last().map(|run| Layer::Run(run)),
            }
        }
        self.spilled.split_off_last().map(|run| Layer::Run(run))
    }
}
