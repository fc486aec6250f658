//! A lazy k-way merge of run iterators into a page: a run is opened only once it may have the next
//! row.

use futures::future::try_join_all;
use smallvec::SmallVec;
use tidemark_env::yield_now;
use tidemark_protocol::Page;

use super::run_iter::{IterState, Query, RunIter};
use crate::constants::{REPORTED_DEAD_ROWS, ROWS_PER_YIELD};
use crate::error::Error;
use crate::format::PageBuilder;
use crate::resources::{Loan, SkippedTombstones};

type Indexes = SmallVec<[usize; 16]>;

pub struct MergeIter<'a> {
    query: &'a Query<'a>,
    /// Youngest first.
    iters: Vec<RunIter<'a>>,
    /// The iterators that are at a row, the one whose row comes next last.
    open: Indexes,
    /// Those that have yet to find their next row, youngest first.
    waiting: Indexes,
}

impl<'a> MergeIter<'a> {
    pub fn new(query: &'a Query<'a>, iters: Vec<RunIter<'a>>) -> Self {
        let waiting = (0..iters.len()).collect();
        Self { query, iters, open: Indexes::new(), waiting }
    }

    pub async fn page(
        &mut self,
        max_rows: usize,
        max_bytes: usize,
        skipped_tombstones: &SkippedTombstones,
    ) -> Result<Page, Error> {
        let (mut page, mut dead_rows) = (PageBuilder::new(max_rows, max_bytes), 0);
        let mut loan = Loan::default();
        for step in 1.. {
            while let Some(stalled) = self.open_contenders() {
                self.load(stalled, page.rows_left()).await?;
            }
            let Some(next) = self.open.pop() else { break };
            let entry = self.iters[next].entry(self.query);
            let expired = self.query.settings.expired(entry.written, self.query.now);
            if let Some(value) = entry.value.filter(|_| !expired) {
                dead_rows = 0;
                // It grows by doubling, as the page's buffer does.
                let page_bytes = (page.len_bytes() + entry.key.len() + value.len()) as u64;
                if page_bytes > loan.bytes() {
                    loan = self.query.allowance.borrow(page_bytes.max(2 * loan.bytes())).await?;
                }
                if page.push(entry.key, value, entry.written) {
                    return Ok(page.finish(true));
                }
            } else {
                dead_rows += 1;
                if dead_rows == REPORTED_DEAD_ROWS {
                    skipped_tombstones.add(std::mem::take(&mut dead_rows));
                }
            }
            while let Some(&hidden) = self.open.last().filter(|&&it| self.key(it) == self.key(next))
            {
                self.open.pop();
                self.step(hidden);
            }
            self.step(next);
            if step % ROWS_PER_YIELD == 0 {
                yield_now().await;
            }
        }
        Ok(page.finish(false))
    }

    fn key(&self, iter: usize) -> &[u8] {
        self.iters[iter].key(self.query)
    }

    fn step(&mut self, iter: usize) {
        if self.iters[iter].step(self.query) {
            self.insert_open(iter);
        } else {
            self.waiting.insert(self.waiting.partition_point(|&other| other < iter), iter);
        }
    }

    /// Among equal keys the youngest iterator's comes first.
    fn insert_open(&mut self, iter: usize) {
        let key = self.key(iter);
        let position = self.open.partition_point(|&other| {
            let order = self.query.direction.order(key, self.key(other));
            order.then(iter.cmp(&other)).is_lt()
        });
        self.open.insert(position, iter);
    }

    /// Opens every waiting iterator that may contain the next row, up to one that stalls. Returns
    /// the position of that one in `waiting`.
    fn open_contenders(&mut self) -> Option<usize> {
        let mut position = 0;
        loop {
            let best = self.open.last().map(|&best| self.key(best));
            position += self.waiting[position..].iter().position(|&iter| {
                best.is_none_or(|best| self.iters[iter].may_reach(self.query, best))
            })?;
            if self.seek(position) == IterState::Stalled {
                return Some(position);
            }
        }
    }

    fn seek(&mut self, position: usize) -> IterState {
        let iter = self.waiting[position];
        let state = self.iters[iter].seek(self.query);
        if state != IterState::Stalled {
            self.waiting.remove(position);
        }
        if state == IterState::AtRow {
            self.insert_open(iter);
        }
        state
    }

    /// Loads for a stalled iterator, and in parallel for older ones that may be needed next. From
    /// object storage that is all of them, unless GETs are scarce. From disk a wait is short, and a
    /// needless read costs as much as the rest of the page, so it is only as many as are likely to
    /// have `rows`.
    async fn load(&mut self, mut position: usize, rows: usize) -> Result<(), Error> {
        let (query, first) = (self.query, self.waiting[position]);
        let frugal = self.iters[first].loads_frugally(query);
        let mut likely_rows = self.iters[first].likely_rows;
        let mut stalled = Indexes::from_slice(&[first]);
        position += 1;
        while position < self.waiting.len() && !(frugal && likely_rows >= rows) {
            if self.seek(position) == IterState::Stalled {
                stalled.push(self.waiting[position]);
                likely_rows += self.iters[self.waiting[position]].likely_rows;
                position += 1;
            }
        }
        if stalled.len() == 1 {
            return self.iters[first].load(query).await;
        }
        let mut loads = Vec::with_capacity(stalled.len());
        for (index, iter) in self.iters.iter_mut().enumerate() {
            if stalled.contains(&index) {
                loads.push(iter.load(query));
            }
        }
        try_join_all(loads).await.map(drop)
    }
}
