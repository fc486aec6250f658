//! Looks a key up: in the unflushed batches, the row cache, and then the runs that may have it.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::join_all;

use super::filter_probe::{RunSet, Several, probe_filters};
use super::layers::{Layer, Layers};
use super::view::View;
use crate::error::Error;
use crate::format::{Entry, Row, abbreviated_key};
use crate::resources::{Allowance, Priority, ReadMemory};
use crate::sst::{LoadedIndex, Sst};
use crate::version::UnflushedBatch;

/// A point read whose filters have been probed.
pub struct Get<'a> {
    view: &'a View,
    key: &'a Bytes,
    hash: u64,
    runs: RunSet,
}

impl View {
    /// One row, unless it is absent, deleted or expired.
    pub async fn get(&self, key: &Bytes) -> Result<Option<Row>, Error> {
        let get = self.gets([key]).next().expect("there is one for each key");
        get.row(ReadMemory::new(&self.version.io.resources.reads).allowance(true)).await
    }

    /// Begins to look up each of `keys`. Together that costs far less than one by one.
    pub fn gets<'a>(
        &'a self,
        keys: impl IntoIterator<Item = &'a Bytes>,
    ) -> impl Iterator<Item = Get<'a>> {
        let keys: Several<_> =
            keys.into_iter().map(|key| (key, abbreviated_key::hash(key))).collect();
        if !keys.is_empty() {
            self.version.rows.note_get();
        }
        let sets = probe_filters(
            &self.version.runs,
            &keys,
            |run, (key, _)| run.files_for(key),
            |_, index_filter, &(_, hash)| index_filter.may_hold_key(hash),
        );
        keys.into_iter().zip(sets).map(|((key, hash), runs)| Get { view: self, key, hash, runs })
    }

    /// Applies `found` to the key's youngest row or tombstone, and to the buffer that contains it.
    async fn search<T>(
        &self,
        batches: &[UnflushedBatch],
        runs: RunSet,
        (key, hash): (&[u8], u64),
        allowance: Allowance<'_>,
        found: impl Fn(Entry<'_>, &Bytes) -> T,
    ) -> Result<Option<T>, Error> {
        let settings = self.meta().settings;
        let runs = runs.of(&self.version.runs);
        for layer in Layers::new(batches, &runs) {
            let run = match layer {
                Layer::Run(run) => run,
                Layer::Batch(batch) => match batch.find(key) {
                    Some(entry) => return Ok(Some(found(entry, batch.bytes()))),
                    None => continue,
                },
            };
            for file in run.files_for(key) {
                if file.meta.expired(settings, self.now) {
                    continue;
                }
                let locate =
                    |index_filter: &Arc<LoadedIndex>| index_filter.locate(&file.meta, key, hash);
                let located = file.index_filter().as_ref().map(locate);
                let located = match located {
                    Some(located) => located,
                    None => locate(&Box::pin(self.load_index_filter(file, key)).await?),
                };
                let Some(handle) = located else { continue };
                let (block, loan) = match file.block(handle.number) {
                    // The block cache may evict it while the reply still uses it.
                    Some(block) => {
                        allowance.borrow(block.size_bytes()).await.map(|it| (block, it))?
                    }
                    None => file.load_block(handle, allowance).await?,
                };
                if let Some(entry) = block.find(key) {
                    allowance.keep(loan);
                    return Ok(Some(found(entry, block.bytes())));
                }
            }
        }
        Ok(None)
    }

    /// Loads what the other runs need for `key` at the same time, so that a cold get waits once.
    async fn load_index_filter(
        &self,
        file: &Arc<Sst>,
        key: &[u8],
    ) -> Result<Arc<LoadedIndex>, Error> {
        let mut loads = vec![file.load_index_filter(Priority::Read)];
        for run in &self.version.runs {
            let other = run.files_for(key).next().filter(|other| !other.has_index_filter());
            loads.extend(other.map(|other| other.load_index_filter(Priority::Read)));
        }
        join_all(loads).await.swap_remove(0)
    }
}

impl Get<'_> {
    /// Whether it is certain to have no row.
    pub fn is_absent(&self) -> bool {
        self.runs.is_empty() && self.view.batches().is_empty()
    }

    /// See [`View::get`].
    pub async fn row(self, allowance: Allowance<'_>) -> Result<Option<Row>, Error> {
        match self.find(allowance).await {
            Err(error) => Err(Box::pin(self.view.explain(error)).await),
            found => found,
        }
    }

    async fn find(&self, allowance: Allowance<'_>) -> Result<Option<Row>, Error> {
        let Self { view, key, hash, runs } = *self;
        let (settings, version, now) = (view.meta().settings, &*view.version, view.now);
        let row = |entry: Entry<'_>, bytes: &Bytes| {
            let value = entry.value.filter(|_| !settings.expired(entry.written, now))?;
            Some(Row { key: key.clone(), value: bytes.slice_ref(value), written: entry.written })
        };
        if let batches @ [_, ..] = view.batches()
            && let Some(found) =
                view.search(batches, RunSet::NONE, (key, hash), allowance, row).await?
        {
            return Ok(found);
        }
        let copy = |entry: Entry<'_>| {
            let value = entry.value.filter(|_| !settings.expired(entry.written, now))?;
            let value = Bytes::copy_from_slice(value);
            Some(Row { key: key.clone(), value, written: entry.written })
        };
        let cached = || version.cached_row(key, hash, |entry| entry.and_then(copy));
        // An absent key is not kept, since the filters answer for it.
        let keep = |entry: Entry<'_>, bytes: &Bytes| {
            // An expired row may not be the youngest: files that have expired are passed over.
            if !settings.expired(entry.written, now) {
                version.offer_row(hash, entry);
            }
            row(entry, bytes)
        };
        let read =
            pin!(view.search(&[], runs, (key, hash), allowance, keep).map_ok(Option::flatten));
        view.cached_or(cached, read).await
    }
}
