//! Compactions cursors into a page, lazily: a run is opened only once it may hold the next row.

use futures::future::try_join_all;
use smallvec::SmallVec;
use tidemark_env::yield_now;
use tidemark_protocol::Page;

use super::cursor::{Cursor, Query, Stand};
use super::{PageBuilder, Waste};
use crate::Error;
use crate::forest::Loan;

/// A long page lets other reads run after this many rows, live or not.
const ROWS_PER_TURN: usize = 1024;
/// This many dead rows in a row are worth telling the primary of.
const WASTEFUL_ROWS: u64 = 256;

type Indexes = SmallVec<[usize; 16]>;

pub struct Scan<'a> {
    query: &'a Query<'a>,
    /// Youngest first.
    cursors: Vec<Cursor<'a>>,
    /// The cursors that are at a row, the one whose row comes next last.
    open: Indexes,
    /// Those that have yet to find their next row, youngest first.
    waiting: Indexes,
}

impl<'a> Scan<'a> {
    pub fn new(query: &'a Query<'a>, cursors: Vec<Cursor<'a>>) -> Self {
        let waiting = (0..cursors.len()).collect();
        Self { query, cursors, open: Indexes::new(), waiting }
    }

    pub async fn page(
        &mut self,
        max_rows: usize,
        max_bytes: usize,
        waste: &Waste,
    ) -> Result<Page, Error> {
        let (mut page, mut dead_rows) = (PageBuilder::new(max_rows, max_bytes), 0);
        let mut loan = Loan::default();
        for step in 1.. {
            while let Some(stalled) = self.open_contenders() {
                self.load(stalled, page.rows_left).await?;
            }
            let Some(next) = self.open.pop() else { break };
            let entry = self.cursors[next].entry(self.query);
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
                if dead_rows == WASTEFUL_ROWS {
                    waste.add(std::mem::take(&mut dead_rows));
                }
            }
            while let Some(&hidden) = self.open.last().filter(|&&it| self.key(it) == self.key(next))
            {
                self.open.pop();
                self.step(hidden);
            }
            self.step(next);
            if step % ROWS_PER_TURN == 0 {
                yield_now().await;
            }
        }
        Ok(page.finish(false))
    }

    fn key(&self, cursor: usize) -> &[u8] {
        self.cursors[cursor].key(self.query)
    }

    fn step(&mut self, cursor: usize) {
        if self.cursors[cursor].step(self.query) {
            self.place(cursor);
        } else {
            self.waiting.insert(self.waiting.partition_point(|&other| other < cursor), cursor);
        }
    }

    /// Among equal keys the youngest cursor's comes first.
    fn place(&mut self, cursor: usize) {
        let key = self.key(cursor);
        let position = self.open.partition_point(|&other| {
            let order = self.query.direction.order(key, self.key(other));
            order.then(cursor.cmp(&other)).is_lt()
        });
        self.open.insert(position, cursor);
    }

    /// Opens every waiting cursor that may hold the next row, up to one that stalls. Returns the
    /// position of that one in `waiting`.
    fn open_contenders(&mut self) -> Option<usize> {
        let mut position = 0;
        loop {
            let best = self.open.last().map(|&best| self.key(best));
            position += self.waiting[position..].iter().position(|&cursor| {
                best.is_none_or(|best| self.cursors[cursor].may_reach(self.query, best))
            })?;
            if self.seek(position) == Stand::Stalled {
                return Some(position);
            }
        }
    }

    fn seek(&mut self, position: usize) -> Stand {
        let cursor = self.waiting[position];
        let stand = self.cursors[cursor].seek(self.query);
        if stand != Stand::Stalled {
            self.waiting.remove(position);
        }
        if stand == Stand::AtRow {
            self.place(cursor);
        }
        stand
    }

    /// Loads for a stalled cursor, and at the same time for older ones that may be needed next.
    /// From storage that is all of them, while GETs are plenty. From disk a wait is short, and a
    /// needless read costs as much as the rest of the page, so it is as many as are likely to have `rows`.
    async fn load(&mut self, mut position: usize, rows: usize) -> Result<(), Error> {
        let (query, first) = (self.query, self.waiting[position]);
        let frugal = self.cursors[first].loads_frugally(query);
        let mut likely_rows = self.cursors[first].likely_rows;
        let mut stalled = Indexes::from_slice(&[first]);
        position += 1;
        while position < self.waiting.len() && !(frugal && likely_rows >= rows) {
            if self.seek(position) == Stand::Stalled {
                stalled.push(self.waiting[position]);
                likely_rows += self.cursors[self.waiting[position]].likely_rows;
                position += 1;
            }
        }
        if stalled.len() == 1 {
            return self.cursors[first].load(query).await;
        }
        let mut loads = Vec::with_capacity(stalled.len());
        for (index, cursor) in self.cursors.iter_mut().enumerate() {
            if stalled.contains(&index) {
                loads.push(cursor.load(query));
            }
        }
        try_join_all(loads).await.map(drop)
    }
}
