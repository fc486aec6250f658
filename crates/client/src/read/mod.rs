//! An owner's read, from its queries to their answers.
//!
//! The partition answers what it knows. `round_trip` asks for the rest in one request, `hedge` picks the
//! node, and `prefetch` asks for answers ahead of their reads, when the job or `look_ahead` says so.
//! The `filter_loader` lets a partition answer for absent keys too.
//!
//! Nothing here changes what the task would read next, so a read may be dropped at any point. Its
//! request then goes on as a prefetch: a caller that drops a slow read and repeats it waits for the
//! same request. A large read goes by way of prefetches from the start, since those name each key
//! once and keep several requests under way.

mod filter_loader;
mod hedge;
mod look_ahead;
mod prefetch;
mod round_trip;
mod want;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tidemark_protocol::QueryRef;

pub(crate) use self::filter_loader::start_filter_loaders;
pub use self::look_ahead::Backlog;
pub(crate) use self::look_ahead::LookAhead;
pub(crate) use self::prefetch::{announce, has_first_page};
use self::round_trip::Request;
use self::want::{ReadAhead, Want};
use crate::cache::{Cause, InlineRange};
use crate::constants::{LARGE_READ_QUERIES, STAGED_KEYS, USUAL_REQUEST_QUERIES};
use crate::owner_state::{Fetched, Owner, Purpose, State};
use crate::partition::{Partition, Staged, stage, stage_answers};
use crate::query_types::packed_queries;
use crate::read_batch::Answers;
use crate::{Error, ReadBatch};

fn unpack(mut query: &[u8]) -> QueryRef<'_> {
    QueryRef::take(&mut query).expect("the client has packed it")
}

/// Rule 7: the partition that an answer is for, unless the floor has passed the answer. The records
/// between the two have left the overlay, so nothing would make up for them.
fn if_fresh<'a>(
    partitions: &'a mut [Partition],
    query: QueryRef<'_>,
    fetched: Fetched<'_>,
) -> Option<&'a mut Partition> {
    let partition = &mut partitions[query.store()];
    (fetched.offset >= partition.tail.offsets().floor).then_some(partition)
}

/// Offers the cache an answer that no read is waiting for.
fn learn(partitions: &mut [Partition], query: QueryRef<'_>, fetched: Fetched<'_>, cause: Cause) {
    let Some(partition) = if_fresh(partitions, query, fetched) else { return };
    match query {
        // The task may have written the key since it asked.
        QueryRef::Get(_, key) if partition.has_written(key) => {}
        QueryRef::Get(_, key) => partition.take_row(key, fetched.result, true, None),
        QueryRef::Range(_, asked) => {
            _ = partition.take_page(asked, fetched.result, Some(cause), None)
        }
    }
}

/// One read under way.
pub(crate) struct Read<'a> {
    owner: &'a Arc<Owner>,
    answers: &'a mut Answers,
    /// Whether it goes by way of prefetches.
    prefetches: bool,
    /// Whether the task has lately announced reads.
    has_announced: bool,
    wants: Vec<Want<'a>>,
    /// If it `prefetches`, the queries that are answered. Their prefetched answers stay until it ends,
    /// in case it is dropped and repeated.
    done: Vec<Want<'a>>,
    /// These go along with the first request.
    ahead: Vec<ReadAhead>,
    /// What prefetches that timed out have used up of the next round trip's timeout.
    waited: Duration,
    /// How many queries it has begun to answer.
    pub(crate) queries: usize,
}

impl<'a> Read<'a> {
    /// Answers all that the partitions know, of the queries that have no answer yet.
    pub(crate) fn start(owner: &'a Arc<Owner>, batch: &'a mut ReadBatch) -> Result<Self, Error> {
        let (State { partitions, prefetched, .. }, (queries, answers)) =
            (&mut *owner.lock()?, batch.parts());
        let (mut wants, mut done, mut ahead, mut count) = (Vec::new(), Vec::new(), Vec::new(), 0);
        let (mut queries, mut staged) = (packed_queries(queries), Staged::new());
        for index in 0..answers.len() {
            if index.is_multiple_of(STAGED_KEYS) {
                stage(partitions, &mut queries, &mut staged);
            }
            if answers.has(index) {
                continue;
            }
            let &(packed, ref lookup) = &staged[index % STAGED_KEYS];
            let (store, start, rows) =
                (lookup.query.store(), answers.rows.end(), &mut answers.rows);
            let want = partitions[store].read(lookup, rows).map(|mut miss| {
                let known = miss.part.as_ref().map(|_| rows.split_off(start));
                let mut want = Want::whole(index, packed);
                if !prefetched.has(packed) {
                    ReadAhead::add_beyond(&mut ahead, store, &mut miss);
                    known.into_iter().for_each(|rows| want.go_on(rows, &miss));
                }
                want
            });
            count += 1;
            if want.is_none() {
                answers.finish(index, start);
            }
            match want {
                Some(want) if wants.is_empty() => {
                    wants.reserve_exact(USUAL_REQUEST_QUERIES);
                    wants.push(want);
                }
                Some(want) => wants.push(want),
                None if prefetched.has(packed) => done.push(Want::whole(index, packed)),
                None => {}
            }
        }
        let filtered =
            partitions.iter_mut().map(|it| std::mem::take(&mut it.filter.new_hits)).sum();
        if filtered > 0 {
            owner.client.metrics.filtered_gets.add(filtered);
        }
        let prefetches = wants.len() >= LARGE_READ_QUERIES || !prefetched.is_empty();
        let has_announced = prefetched.has_announced();
        Ok(Self {
            owner,
            answers,
            prefetches,
            has_announced,
            wants,
            done,
            ahead,
            waited: Duration::ZERO,
            queries: count,
        })
    }

    /// How many of the queries need a node.
    pub(crate) fn node_reads(&self) -> usize {
        self.wants.len()
    }

    /// Answers all of them.
    pub(crate) async fn finish(&mut self) -> Result<(), Error> {
        if self.prefetches && !self.wants.is_empty() {
            self.take_arrived(&mut *self.owner.lock()?);
        }
        if let Some(last) = self.wants.last().filter(|_| self.has_announced) {
            self.renew_prefetches(last.packed(), last.whole_query())?;
        }
        if self.prefetches && !self.wants.is_empty() {
            Box::pin(self.take_prefetched(0)).await?;
        }
        self.ask_until(0).await?;
        self.answers.rows.prefetch();
        self.release()
    }

    /// Goes on until at least one query has its answer, and leaves the others to prefetches.
    pub(crate) async fn finish_some(&mut self) -> Result<(), Error> {
        let left = self.queries.saturating_sub(1);
        self.prefetches = true;
        self.take_prefetched(left).await?;
        self.ask_until(left).await?;
        self.release()
    }

    /// `asked` is what is left of `query`.
    fn renew_prefetches(&self, asked: &[u8], query: QueryRef<'_>) -> Result<(), Error> {
        if !self.owner.lock()?.prefetched.has(asked) {
            prefetch::renew_after(self.owner, query);
        }
        Ok(())
    }

    fn release(&mut self) -> Result<(), Error> {
        if !self.done.is_empty() {
            let prefetched = &mut self.owner.lock()?.prefetched;
            self.done.drain(..).for_each(|want| want.release(prefetched));
        }
        Ok(())
    }

    /// For a read of one range: whether not even its first row is known.
    pub(crate) fn page_needs_node(&self) -> bool {
        self.wants.first().is_some_and(|want| !want.has_rows())
    }

    /// For a read of one range: stops at its known rows, or if there are none, at those of one round
    /// trip. Those are then all the batch's rows. Gives the keys that it has not come to.
    /// It is a page of `scan`. Only the first can be a sequential miss, since the scan asks for longer
    /// pages itself.
    pub(crate) async fn finish_page(
        &mut self,
        scan: QueryRef<'_>,
        is_first: bool,
    ) -> Result<Option<InlineRange>, Error> {
        if self.page_needs_node() && self.owner.lock()?.prefetched.has(self.wants[0].packed()) {
            self.start_prefetches(&mut *self.owner.lock()?);
            let query = self.wants[0].packed();
            self.waited += self.wait(|state| !state.prefetched.is_on_its_way(query)).await?;
            self.take_arrived(&mut *self.owner.lock()?);
        }
        if self.page_needs_node() {
            if self.has_announced {
                self.renew_prefetches(self.wants[0].packed(), scan)?;
            }
            if is_first {
                self.note_misses()?;
            }
            self.round_trip().await?;
        }
        self.release()?;
        let Some(want) = self.wants.pop() else { return Ok(None) };
        want.release_used(&mut self.owner.lock()?.prefetched);
        let (rows, rest) = want.into_parts();
        self.answers.rows.append(rows);
        Ok(Some(rest))
    }

    /// Makes round trips until no more than `left` queries need a node.
    async fn ask_until(&mut self, left: usize) -> Result<(), Error> {
        if self.wants.len() > left {
            self.note_misses()?;
        }
        while self.wants.len() > left {
            self.round_trip().await?;
        }
        Ok(())
    }

    fn note_misses(&mut self) -> Result<(), Error> {
        let (partitions, misses) = (&mut self.owner.lock()?.partitions, self.wants.iter());
        ReadAhead::add_sequences(&mut self.ahead, partitions, misses.map(Want::query));
        Ok(())
    }

    async fn round_trip(&mut self) -> Result<(), Error> {
        let (ahead, count) = (std::mem::take(&mut self.ahead), self.wants.len());
        let asked = self.wants.iter().map(Want::query).chain(ahead.iter().map(ReadAhead::query));
        let timeout =
            self.owner.client.config.timeout.saturating_sub(std::mem::take(&mut self.waited));
        let (request, owner) = (Request::new(asked), self.owner.clone());
        let reply = async move { request.send(&owner, false, timeout).await }.boxed();
        let (reply, ahead) =
            prefetch::unless_dropped(self.owner, &self.wants, ahead, reply).await?;
        let partitions = &mut self.owner.lock()?.partitions;
        stage_answers(partitions, self.wants.iter().map(Want::query));
        let mut fetched = (0..).map(|number| reply.get(number));
        self.take(partitions, Some(Cause::Read), |_| fetched.next().flatten());
        ReadAhead::learn_all(partitions, &ahead, &reply, count);
        Ok(())
    }

    /// Reads by way of prefetches, until no more than `left` queries need a node, or one fails to come.
    async fn take_prefetched(&mut self, left: usize) -> Result<(), Error> {
        loop {
            {
                let state = &mut *self.owner.lock()?;
                self.take_arrived(state);
                self.start_prefetches(state);
            }
            if self.wants.len() <= left {
                return Ok(());
            }
            let wants = &self.wants;
            let is_late =
                |state: &State, want: &Want<'_>| state.prefetched.is_on_its_way(want.packed());
            let has_come = |state: &State| match left {
                // The last part mostly comes last, so that ends the search at once.
                0 => !wants.iter().rev().any(|want| is_late(state, want)),
                _ => !wants.iter().all(|want| is_late(state, want)),
            };
            self.waited += self.wait(has_come).await?;
            let state = &mut *self.owner.lock()?;
            if !wants.iter().all(|want| state.prefetched.has(want.packed())) {
                self.take_arrived(state);
                return Ok(());
            }
        }
    }

    /// Waits for prefetches. Gives how long that took if one has timed out, and otherwise zero.
    async fn wait(&self, has_come: impl Fn(&State) -> bool) -> Result<Duration, Error> {
        let env = &self.owner.client.env;
        let (began, timeouts) = (env.now(), self.owner.lock()?.prefetched.timeouts);
        self.owner.until(has_come).await?;
        let has_timed_out = self.owner.lock()?.prefetched.timeouts > timeouts;
        Ok(if has_timed_out { env.now() - began } else { Duration::ZERO })
    }

    fn start_prefetches(&mut self, state: &mut State) {
        let wanted = self.wants.iter().map(|want| (want.packed(), Purpose::Awaited));
        prefetch::start(self.owner, state, wanted, std::mem::take(&mut self.ahead));
    }

    /// The cache was offered these answers as they came.
    fn take_arrived(&mut self, State { partitions, prefetched, .. }: &mut State) {
        self.take(partitions, None, |want| prefetched.get(want.packed()));
    }

    fn take<'f>(
        &mut self,
        partitions: &mut [Partition],
        cause: Option<Cause>,
        mut source: impl FnMut(&Want<'a>) -> Option<Fetched<'f>>,
    ) {
        self.wants.retain_mut(|want| {
            let is_whole = source(want)
                .is_some_and(|it| want.take(self.owner, partitions, it, cause, self.answers));
            if is_whole && self.prefetches {
                self.done.push(std::mem::take(want));
            }
            !is_whole
        });
    }
}
