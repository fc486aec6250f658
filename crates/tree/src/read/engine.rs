//! The state machine for one request's lookups. It takes queries and finished loads, and gives results
//! and loads to start. No I/O, and it never waits.

use std::ops::Range;

use smallvec::SmallVec;
use tidemark_protocol::{Page, QueryRef, Record};

use super::get::{Get, GetQuery, RowSink};
use super::load::{Delivery, Load, Waiter};
use super::locate::{Candidates, Query, locate};
use super::merge_iter::{MergeIter, Slice, Stop};
use super::multi_read::{DeadRows, ReadOutput};
use super::range_query::RangeQuery;
use super::read_ahead::{follow_range, known_start};
use super::run_iter::RunIter;
use super::source::Source;
use crate::constants::{ROWS_PER_YIELD, STAGED_LOOKUPS};
use crate::resources::{Allowance, Loan, ReadMemory};

type Staged<T> = SmallVec<[T; STAGED_LOOKUPS]>;

pub struct Engine<'a> {
    sources: &'a [Source<'a>],
    memory: &'a ReadMemory<'a>,
    pub page_bytes: usize,
    /// See [`ReadLimits::cut_cold`](super::ReadLimits::cut_cold).
    pub cut_cold: bool,
    pub dead_rows: DeadRows,
    /// Its ranges should end as soon as they have come somewhere, and have used what is loaded.
    pub is_slow: bool,
    has_waited_among_dead_rows: bool,
    /// Those that the filters did not answer.
    lookups: Vec<Lookup<'a>>,
    /// Those of all ranges.
    iters: Vec<RunIter<'a>>,
    /// The lookups that can go on.
    ready: SmallVec<[u32; 8]>,
    /// What parked lookups have asked for, and nobody has started yet.
    pub loads: Vec<(Waiter, Load<'a>)>,
    unfinished: usize,
    /// How many of `iters` are those of finished ranges.
    closed_iters: usize,
}

pub struct Lookup<'a> {
    pub query: QueryRef<'a>,
    /// The query's number in its request.
    pub number: usize,
    /// It has needed object storage.
    pub has_missed: bool,
    awaited_loads: u32,
    state: State<'a>,
}

enum State<'a> {
    Get(Get<'a>),
    /// With its part of the iterators, and whether it has looked in the row cache.
    Range(MergeIter<'a>, Range<usize>, bool),
    Finished,
}

impl<'a> Engine<'a> {
    /// A range stops once it has `page_bytes`.
    pub fn new(sources: &'a [Source<'a>], memory: &'a ReadMemory<'a>, page_bytes: usize) -> Self {
        let (lookups, iters, ready, loads) = Default::default();
        Self {
            sources,
            memory,
            page_bytes,
            cut_cold: false,
            dead_rows: DeadRows::Pass,
            is_slow: false,
            has_waited_among_dead_rows: false,
            lookups,
            iters,
            ready,
            loads,
            unfinished: 0,
            closed_iters: 0,
        }
    }

    /// Takes the next of `queries` through the filters, as many as one stage has room for. Says
    /// whether there may be more.
    pub fn admit(
        &mut self,
        queries: &mut impl Iterator<Item = QueryRef<'a>>,
        output: &mut ReadOutput,
    ) -> bool {
        let (staged, located) = (&mut Staged::new(), &mut Staged::new());
        for query in queries.take(STAGED_LOOKUPS) {
            let source = &self.sources[query.store()];
            staged.push(query);
            located.push(match query {
                QueryRef::Get(_, key) => {
                    source.version.rows.note_get();
                    Query::Get(GetQuery::new(source, key))
                }
                QueryRef::Range(_, range) => {
                    source.version.rows.note_page();
                    source.version.io.stats.key_filters.note_range();
                    Query::Range(RangeQuery::new(source, range, self.page_bytes))
                }
            });
        }
        let candidates = &mut Candidates::new();
        locate(located, candidates);
        let mut rest = &candidates[..];
        for (position, (&query, located)) in (0..).zip(staged.iter().zip(&*located)) {
            let (own, later) =
                rest.split_at(rest.iter().take_while(|it| it.query == position).count());
            let number = output.next_query();
            if own.is_empty() && self.sources[query.store()].view.unflushed.is_empty()
                || matches!(located, Query::Range(range) if range.is_empty())
            {
                output.put_page(number, &[], false);
                continue;
            }
            if self.lookups.is_empty() {
                self.lookups.reserve(staged.len());
                self.loads.reserve(rest.len());
            }
            let state = match *located {
                Query::Get(get) => State::Get(Get::new(get, own)),
                Query::Range(range) => {
                    let first = self.iters.len();
                    self.iters.reserve(rest.len());
                    let mut merge = MergeIter::new(range, own, &mut self.iters);
                    if let DeadRows::EndInDelete(most) = self.dead_rows {
                        merge.dead_rows_left = most;
                    }
                    State::Range(merge, first..self.iters.len(), false)
                }
            };
            self.ready.push(self.lookups.len() as u32);
            self.lookups.push(Lookup { query, number, has_missed: false, awaited_loads: 0, state });
            (self.unfinished, rest) = (self.unfinished + 1, later);
        }
        staged.len() == STAGED_LOOKUPS
    }

    /// Advances the lookups that are ready, in turn. If some are still ready afterwards, long ranges
    /// have used up a slice, and other work should have a turn.
    pub fn run(&mut self, output: &mut ReadOutput) {
        let (mut ready, mut steps) = (std::mem::take(&mut self.ready), ROWS_PER_YIELD);
        ready.retain(|&mut lookup| self.advance(lookup, &mut steps, output));
        self.ready = ready;
    }

    /// Whether a range has had to wait among dead rows, since the last [`Engine::end_among_dead_rows`].
    pub fn has_waited_among_dead_rows(&self) -> bool {
        self.has_waited_among_dead_rows
    }

    /// Makes the ranges that wait among dead rows ready, to end where they are.
    pub fn end_among_dead_rows(&mut self) {
        self.has_waited_among_dead_rows = false;
        for (index, lookup) in (0..).zip(&mut self.lookups) {
            if let State::Range(merge, ..) = &mut lookup.state
                && lookup.awaited_loads > 0
                && merge.give_up_loads()
            {
                self.ready.push(index);
            }
        }
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// The most blocks that its lookups can come to hold at once: one for each iterator, and a get's
    /// block or a range's page.
    pub fn most_blocks(&self) -> usize {
        self.iters.len() + self.unfinished
    }

    /// The part of [`Engine::most_blocks`] that is for ranges which have finished.
    pub fn closed_blocks(&self) -> usize {
        self.closed_iters
    }

    pub fn is_finished(&self) -> bool {
        self.unfinished == 0
    }

    pub fn lookup(&mut self, waiter: Waiter) -> &mut Lookup<'a> {
        &mut self.lookups[waiter.lookup as usize]
    }

    pub fn source(&self, waiter: Waiter) -> &'a Source<'a> {
        &self.sources[self.lookups[waiter.lookup as usize].query.store()]
    }

    /// Takes a finished load. Its lookup is ready once it has all that it asked for.
    pub fn deliver(&mut self, waiter: Waiter, delivery: Delivery) {
        let lookup = &mut self.lookups[waiter.lookup as usize];
        match (&mut lookup.state, delivery) {
            (State::Finished, _) => return,
            (State::Get(get), Delivery::Block(block, loan)) => get.loaded = Some((block, loan)),
            (State::Get(get), Delivery::Room(loan)) => (get.room, get.has_looked) = (loan, false),
            (State::Get(get), _) => get.has_looked = false,
            (State::Range(_, _, has_looked), Delivery::Nothing) => *has_looked = false,
            (State::Range(merge, iters, _), delivery) => {
                merge.deliver(&mut self.iters[iters.clone()], waiter.iter, delivery);
            }
        }
        lookup.awaited_loads -= 1;
        if lookup.awaited_loads == 0 {
            self.ready.push(waiter.lookup);
        }
    }

    /// Ends a lookup, with or without a result.
    pub fn finish(&mut self, lookup: u32) {
        let state = &mut self.lookups[lookup as usize].state;
        if let State::Range(_, iters, _) = state {
            self.iters[iters.clone()].iter_mut().for_each(RunIter::close);
            self.closed_iters += iters.len();
        }
        self.unfinished -= usize::from(!matches!(state, State::Finished));
        *state = State::Finished;
    }

    /// Says whether the lookup is still ready.
    fn advance(&mut self, index: u32, steps: &mut usize, output: &mut ReadOutput) -> bool {
        let Lookup { query, number, has_missed, awaited_loads, state } =
            &mut self.lookups[index as usize];
        let (earlier_loads, allowance) = (self.loads.len(), self.memory.allowance(*number == 0));
        let mut park = |iter, load| {
            *awaited_loads += 1;
            self.loads.push((Waiter { lookup: index, iter }, load));
        };
        match (state, *query) {
            _ if !output.has_room_for(*number) => {}
            (State::Get(get), _) => {
                let mut sink =
                    RowSink { output, allowance, query: *number, has_missed: *has_missed };
                if let Err(load) = get.advance(&mut sink)
                    && load.large_row_bytes().is_none_or(|bytes| output.reserve(*number, bytes))
                {
                    park(0, load);
                    return false;
                }
            }
            (State::Range(merge, iters, has_looked), QueryRef::Range(store, range)) => {
                let source = &self.sources[store];
                if !std::mem::replace(has_looked, true)
                    && let Some(page) = source.cached_page(range, self.page_bytes)
                {
                    if !put_cached(&page, *number, (&mut merge.loan, allowance), output) {
                        park(0, Load::Room(page.rows.bytes().len() as u64));
                        *has_looked = false;
                        return false;
                    }
                } else {
                    let slice = Slice { steps, is_last: self.is_slow, allowance };
                    let more = match merge.advance(&mut self.iters[iters.clone()], slice, park) {
                        Stop::Done { more } => more,
                        Stop::Parked => {
                            self.has_waited_among_dead_rows |= merge.is_among_dead_rows();
                            let may_cut = self.cut_cold
                                && !*has_missed
                                && self.loads[earlier_loads..].iter().any(|it| it.1.reads_a_file());
                            let start =
                                may_cut.then(|| known_start(source, range, self.page_bytes));
                            let memory = (&mut merge.loan, allowance);
                            if start
                                .flatten()
                                .is_some_and(|it| put_cached(&it, *number, memory, output))
                            {
                                self.loads.truncate(earlier_loads);
                                self.finish(index);
                            }
                            return false;
                        }
                        Stop::Yielded => return true,
                    };
                    // Before the page is copied, or a huge row would be in memory three times.
                    self.iters[iters.clone()].iter_mut().for_each(RunIter::close);
                    if source.caches_result(*has_missed) && source.is_durable() {
                        let (keys, page) = (range.keys.into(), merge.to_page(more));
                        source.version.offer_page(&keys, range.direction, range.limit, &page);
                    }
                    if source.version.io.resources.disk.is_none() && source.is_durable() {
                        follow_range(source, range, more.then_some(merge), *has_missed);
                    }
                    put_merged(merge, (*number, more), self.dead_rows, output);
                }
            }
            _ => {}
        }
        self.finish(index);
        false
    }
}

/// Copies a page of the row cache, unless it is larger than `loan`, and no larger one is to be had at once.
/// The copy stays for as long as the request's other lookups wait.
fn put_cached(
    page: &Page,
    query: usize,
    (loan, allowance): (&mut Loan, Allowance<'_>),
    output: &mut ReadOutput,
) -> bool {
    let size_bytes = page.rows.bytes().len() as u64;
    let fitting = (size_bytes <= loan.bytes()).then(|| std::mem::take(loan));
    let Some(loan) = fitting.or_else(|| allowance.try_borrow(size_bytes)) else { return false };
    output.put_page(query, page.rows.bytes(), page.more);
    output.keep(loan);
    true
}

/// Copies a finished page, without its final delete unless the caller knows of such.
fn put_merged(
    merge: &mut MergeIter<'_>,
    (query, more): (usize, bool),
    dead_rows: DeadRows,
    output: &mut ReadOutput,
) {
    let page = &merge.page.0[..];
    match merge.delete_at.filter(|_| dead_rows == DeadRows::LeaveOut) {
        Some(0) if query == 0 => output.passed = Some(Record::first(page).key.to_vec().into()),
        Some(0) => {}
        end => output.put_page(query, &page[..end.unwrap_or(page.len())], more),
    }
    output.keep(std::mem::take(&mut merge.loan));
}
