//! Reads a page of a range: from the cache of rows, or else by a scan of all that may have some of it.

use std::pin::pin;

use tidemark_protocol::{Direction, KeyRange, Page};

use super::View;
use super::cursor::{Cursor, Query};
use super::layers::{Layer, Layers};
use super::scan::Scan;
use super::sieve::{RunSet, Several, sift};
use crate::Error;
use crate::forest::{Allowance, ReadMemory};
use crate::format::key;
use crate::rows::{Answer, Question};

/// A range of which it is known which runs may have rows in it.
pub struct RangeRead<'a> {
    view: &'a View,
    range: &'a KeyRange,
    /// Of the prefix that the whole range shares, if it does.
    prefix_hash: Option<u64>,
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
        let walk = self.ranges([range]).next().expect("there is one for each range");
        let memory = ReadMemory::new(&self.version.home.forest.reads);
        walk.page(direction, max_rows, max_bytes, memory.allowance(true)).await
    }

    /// As [`View::gets`], for ranges.
    pub fn ranges<'a>(
        &'a self,
        ranges: impl IntoIterator<Item = &'a KeyRange>,
    ) -> impl Iterator<Item = RangeRead<'a>> {
        let prefix = self.meta().settings.prefix;
        let hashed = |range| (range, prefix.of_range(range).map(key::hash));
        let ranges: Several<_> = ranges.into_iter().map(hashed).collect();
        if !ranges.is_empty() {
            self.version.rows.note_page();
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
            RangeRead { view: self, range, prefix_hash, runs }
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
        let (settings, version) = (view.meta().settings, &*view.version);
        let question = self.prefix_hash.filter(|_| view.is_durable());
        let question = question.map(|hash| Question::page(hash, direction));
        let read = pin!(async {
            let page = self.scan(direction, max_rows, max_bytes, allowance).await?;
            if let Some(question) = question {
                let answer = || Answer::of_page(range, direction, max_rows, &page);
                version.rows.admit(question, version.edition, answer);
            }
            Ok(page)
        });
        let cached = |answer: Answer| {
            answer.page((range, direction), (max_rows, max_bytes), (settings, view.now))
        };
        let page = match question {
            Some(question) => view.cached_or(question, cached, read).await?,
            None => read.await?,
        };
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
        let cursors = {
            let (runs, spacing) = (self.runs.of(&version.runs), self.runs.spacing(&version.runs));
            let mut cursors = Vec::with_capacity(view.batches().len() + runs.len());
            let layers = Layers::new(view.batches(), &runs);
            cursors.extend(layers.filter_map(|layer| match layer {
                Layer::Held(held) => Cursor::in_memory(held, &query),
                Layer::Run(run) => Cursor::in_files(run, &query, spacing),
            }));
            cursors
        };
        match Scan::new(&query, cursors).page(max_rows, max_bytes, &version.home.waste).await {
            Err(error) => Err(Box::pin(view.explain(error)).await),
            page => page,
        }
    }
}
