use std::pin::{Pin, pin};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{FutureExt, TryFutureExt};
use smallvec::{SmallVec, smallvec};
use tidemark_env::Pool;
use tidemark_protocol::{Direction, Generation, KeyRange, Timestamp};

use super::cursor::{Cursor, Query};
use super::scan::Scan;
use crate::batch::{Contents, Held};
use crate::file::{File, Resident};
use crate::forest::{Counter, Urgency};
use crate::format::{Entry, FileInfo, MAX_RUNS, Metadata, key};
use crate::rows::{Answer, Question};
use crate::version::{Run, Version};
use crate::{Batch, Error, Head, Page, Row, Tree};

const USUAL_KEYS: usize = 32;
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
        match self.find(key).await {
            Err(error) => Err(Box::pin(self.explain(error)).await),
            found => found,
        }
    }

    /// For each of `keys`, false if the filters at hand show that it has no row. A probe is three
    /// cache misses, and here those of many keys overlap.
    pub fn may_hold(&self, keys: &[&Bytes]) -> SmallVec<[bool; USUAL_KEYS]> {
        let mut verdicts = smallvec![!self.batches().is_empty(); keys.len()];
        if keys.is_empty() || !self.batches().is_empty() {
            return verdicts;
        }
        self.version.home.rows.note_get();
        let hashes: SmallVec<[u64; USUAL_KEYS]> = keys.iter().map(|key| key::hash(key)).collect();
        for run in &self.version.runs {
            if let [file] = &run.files[..] {
                let Some(metadata) = &*file.metadata() else { return smallvec![true; keys.len()] };
                for (verdict, &hash) in verdicts.iter_mut().zip(&hashes) {
                    *verdict |= metadata.may_hold_key(hash);
                }
                continue;
            }
            for ((verdict, &hash), key) in verdicts.iter_mut().zip(&hashes).zip(keys) {
                for file in run.files_for(key) {
                    *verdict |= file.metadata().as_ref().is_none_or(|it| it.may_hold_key(hash));
                }
            }
        }
        verdicts
    }

    /// The first live rows of `range`. It stops at `max_rows`, or once it has `max_bytes`.
    pub async fn page(
        &self,
        range: &KeyRange,
        direction: Direction,
        max_rows: usize,
        max_bytes: usize,
    ) -> Result<Page, Error> {
        if range.is_empty() || max_rows == 0 {
            return Ok(Page::default());
        }
        let (settings, version) = (self.head().settings, &*self.version);
        let prefix = settings.prefix.of_range(range);
        let scan = || self.scan(range, direction, max_rows, max_bytes);
        let Some(prefix) = prefix.filter(|_| self.is_durable()) else { return scan().await };
        let question = Question::page(key::hash(prefix), direction);
        let cached = |answer: Answer| {
            answer.page((range, direction), (max_rows, max_bytes), (settings, self.now))
        };
        let read = pin!(async {
            let page = scan().await?;
            let answer = || Answer::of_page(range, direction, max_rows, &page);
            version.home.rows.admit(question, version.edition, answer);
            Ok(page)
        });
        self.cached_or(question, cached, read).await
    }

    async fn scan(
        &self,
        range: &KeyRange,
        direction: Direction,
        max_rows: usize,
        max_bytes: usize,
    ) -> Result<Page, Error> {
        let query = Query::new(range, direction, self.head().settings, self.now).limited(
            &self.version.runs,
            max_rows,
            max_bytes,
        );
        let runs = sift(
            &self.version.runs,
            |run| run.files_in(range).iter(),
            |info, metadata| {
                query.prefix_in(info).is_none_or(|hash| metadata.may_hold_prefix(hash))
            },
        );
        let spacing = spacing(&self.version.runs, &runs);
        let mut cursors = Vec::with_capacity(self.batches().len() + runs.len());
        let layers = Layers { batches: self.batches(), spilled: &[], runs: &runs };
        cursors.extend(layers.filter_map(|layer| match layer {
            Layer::Held(held) => Cursor::in_memory(held, &query),
            Layer::Run(run) => Cursor::in_files(run, &query, spacing),
        }));
        match Scan::new(&query, cursors).page(max_rows, max_bytes, &self.version.home.waste).await {
            Err(error) => Err(Box::pin(self.explain(error)).await),
            page => page,
        }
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

    async fn find(&self, key: &Bytes) -> Result<Option<Row>, Error> {
        let (hash, settings, version) = (key::hash(key), self.head().settings, &*self.version);
        let row = |entry: Entry<'_>, bytes: &Bytes| {
            let value = entry.value.filter(|_| !settings.expired(entry.written, self.now))?;
            Some(Row { key: key.clone(), value: bytes.slice_ref(value), written: entry.written })
        };
        if !self.batches().is_empty()
            && let Some(found) = self.search(self.batches(), &[], key, hash, row).await?
        {
            return Ok(found);
        }
        let (rows, question) = (&version.home.rows, Question::row(hash));
        rows.note_get();
        let cached = |answer: Answer| {
            let (entry, bytes) = answer.is_of(key).then(|| answer.entry())?;
            Some(row(entry, bytes))
        };
        // An absent key is not kept, since the filters answer for it.
        let keep = |entry: Entry<'_>, bytes: &Bytes| {
            // An expired row may not be the youngest: files that have expired are passed over.
            if !settings.expired(entry.written, self.now) {
                rows.admit(question, version.edition, || Answer::of_row(entry));
            }
            row(entry, bytes)
        };
        let read = pin!(self.search(&[], &version.runs, key, hash, keep).map_ok(Option::flatten));
        self.cached_or(question, cached, read).await
    }

    /// What `found` makes of the key's youngest row or tombstone, and of what that is a slice of.
    async fn search<T>(
        &self,
        batches: &[Batch],
        runs: &[Arc<Run>],
        key: &[u8],
        hash: u64,
        found: impl Fn(Entry<'_>, &Bytes) -> T,
    ) -> Result<Option<T>, Error> {
        let settings = self.head().settings;
        let runs = sift(runs, |run| run.files_for(key), |_, metadata| metadata.may_hold_key(hash));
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
            loads.extend(run.files_for(key).next().map(|file| file.load_metadata(Urgency::Read)));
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

/// `runs`, less those that a filter at hand rules out. A probe is three cache
/// misses, so all are made in one tight loop, where they overlap.
fn sift<'a, F: Iterator<Item = &'a Arc<File>>>(
    runs: &'a [Arc<Run>],
    files: impl Fn(&'a Run) -> F,
    passes: impl Fn(&FileInfo, &Metadata) -> bool,
) -> SmallVec<[&'a Run; MAX_RUNS]> {
    let mut probes = SmallVec::<[_; MAX_RUNS]>::new();
    for run in runs {
        let mut files = files(run);
        let Some(file) = files.next() else { continue };
        probes.push((&**run, &file.info, files.next().is_none().then(|| file.metadata())));
    }
    let verdicts = probes.iter().map(|(_, info, metadata)| {
        metadata.as_ref().and_then(|it| it.as_ref()).is_none_or(|it| passes(info, it))
    });
    let verdicts: SmallVec<[bool; MAX_RUNS]> = verdicts.collect();
    probes.iter().zip(verdicts).filter_map(|((run, ..), passes)| passes.then_some(*run)).collect()
}

/// A guess at how rare a prefix's rows are, as one in so many, given which of `all` runs have any.
/// They are rarer than in the largest run that has none, and a prefix that every run has may be hot.
fn spacing(all: &[Arc<Run>], having: &[&Run]) -> u64 {
    let lacking =
        all.iter().filter(|run| !having.iter().any(|other| std::ptr::eq(*other, &***run)));
    lacking.map(|run| run.shape.rows).max().unwrap_or(1).max(1)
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
