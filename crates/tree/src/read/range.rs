//! Reads a page of a range: from the row cache, or else by merging the runs that may have some of
//! it.

use std::pin::pin;

use tidemark_protocol::{Direction, KeyRange, Page};

use super::filter_probe::{RunSet, Several, probe_filters};
use super::layers::{Layer, Layers};
use super::merge_iter::MergeIter;
use super::run_iter::{Query, RunIter};
use super::view::View;
use crate::error::Error;
use crate::format::abbreviated_key;
use crate::resources::{Allowance, ReadMemory};

/// A range read whose filters have been probed.
pub struct RangeRead<'a> {
    view: &'a View,
    range: &'a KeyRange,
    runs: RunSet,
}

impl View {
    /// The first live rows of `range`. It stops at `max_rows`, or once it has `max_bytes`.
    pub async fn page(
        &self,
        range: &KeyRange,
        direction: Direction,
        max_rows: usize,
        max_bytes: usize,
    ) -> Result<Page, Error> {
        let read = self.ranges([range]).next().expect("there is one for each range");
        let memory = ReadMemory::new(&self.version.io.resources.reads);
        read.page(direction, max_rows, max_bytes, memory.allowance(true)).await
    }

    /// As [`View::gets`], for ranges.
    pub fn ranges<'a>(
        &'a self,
        ranges: impl IntoIterator<Item = &'a KeyRange>,
    ) -> impl Iterator<Item = RangeRead<'a>> {
        let prefix = self.meta().settings.prefix;
        let hashed = |range| (range, prefix.of_range(range).map(abbreviated_key::hash));
        let ranges: Several<_> = ranges.into_iter().map(hashed).collect();
        if !ranges.is_empty() {
            self.version.rows.note_page();
        }
        let within = ranges.iter().filter_map(|&(range, hash)| Some((range, hash?)));
        let sets = probe_filters(
            &self.version.runs,
            &within.collect::<Several<_>>(),
            |run, (range, _)| run.files_in(range).iter(),
            |meta, index_filter, &(_, hash)| {
                (meta.prefix() != prefix) | index_filter.may_hold_prefix(hash)
            },
        );
        let mut sets = sets.into_iter();
        ranges.into_iter().map(move |(range, prefix_hash)| {
            let runs = prefix_hash.and_then(|_| sets.next()).unwrap_or(RunSet::ALL);
            RangeRead { view: self, range, runs }
        })
    }
}

impl RangeRead<'_> {
    /// See [`View::page`].
    pub async fn page(
        self,
        direction: Direction,
        max_rows: usize,
        max_bytes: usize,
        allowance: Allowance<'_>,
    ) -> Result<Page, Error> {
        let Self { view, range, .. } = self;
        let has_none = self.runs.is_empty() && view.batches().is_empty();
        if has_none || range.is_empty() || max_rows == 0 {
            return Ok(Page::default());
        }
        let (version, is_durable) = (&*view.version, view.is_durable());
        let read = pin!(async {
            let page = self.scan(direction, max_rows, max_bytes, allowance).await?;
            if is_durable {
                version.offer_page(range, direction, max_rows, &page);
            }
            Ok(page)
        });
        let cached = || version.cached_page(range, direction, max_rows, max_bytes);
        let page = if is_durable { view.cached_or(cached, read).await? } else { read.await? };
        allowance.keep(allowance.borrow(page.rows.bytes().len() as u64).await?);
        Ok(page)
    }

    async fn scan(
        &self,
        direction: Direction,
        max_rows: usize,
        max_bytes: usize,
        allowance: Allowance<'_>,
    ) -> Result<Page, Error> {
        let (view, version) = (self.view, &*self.view.version);
        let query = Query::new(self.range, direction, view.meta().settings, view.now, allowance);
        let query = query.limited(&version.runs, max_rows, max_bytes);
        let iters = {
            let (runs, spacing) = (self.runs.of(&version.runs), self.runs.spacing(&version.runs));
            let mut iters = Vec::with_capacity(view.batches().len() + runs.len());
            let layers = Layers::new(view.batches(), &runs);
            iters.extend(layers.filter_map(|layer| match layer {
                Layer::Batch(batch) => RunIter::in_memory(batch, &query),
                Layer::Run(run) => RunIter::in_files(run, &query, spacing),
            }));
            iters
        };
        match MergeIter::new(&query, iters)
            .page(max_rows, max_bytes, &version.io.stats.skipped_tombstones)
            .await
        {
            Err(error) => Err(Box::pin(view.explain(error)).await),
            page => page,
        }
    }
}
