//! Answers a read request, as far as one reply has room.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tidemark_env::Env;
use tidemark_protocol::{
    Invalid, MAX_READS_PER_REQUEST, Page, PartitionId, Reason, Refusal, TARGET_MESSAGE_BYTES,
    check_key, wire,
};
use tidemark_tree::{Error, Forest};

use super::multi_get::{Found, Limits, Query};
use super::source::Source;
use super::{MissLimiter, MultiGet, Sources, StreamViews, ViewQuota};
use crate::constants::{
    FIRST_MULTI_GET_LOOKUPS, MAX_STORES_PER_READ, MAX_WAIT, MIN_PAGE_BYTES, MULTI_GET_GROWTH,
    OUTDATED_RETRY_DELAY, PARTIAL_ANSWER_AFTER, READ_TIMEOUT,
};
use crate::corruption_log::CorruptionLog;
use crate::counters::Counters;
use crate::refusals::with_storage_timeout;

pub(crate) struct Reader {
    pub env: Env,
    pub forest: Forest,
    pub sources: Sources,
    pub multi_get: MultiGet,
    pub miss_limiter: MissLimiter,
    pub view_quota: Arc<ViewQuota>,
    pub corruption: Arc<CorruptionLog>,
    pub counters: Arc<Counters>,
}

impl Reader {
    pub async fn read(
        &self,
        views: &Arc<StreamViews>,
        read: &wire::Read,
    ) -> Result<wire::Answers, Refusal> {
        let count = check(read)?;
        self.counters.reads.add(count);
        let wait = Duration::from_millis(read.wait_ms.into()).min(MAX_WAIT);
        let attempts = async {
            loop {
                let sources =
                    read.stores.iter().map(|store| self.sources.find(views, read, store, wait));
                let sources = try_join_all(sources).await?;
                match self.answer(read, &sources).await {
                    Ok(answers) => return self.pin(views, read, sources, answers),
                    Err(Error::Outdated) if read.stores.iter().any(|store| store.view != 0) => {
                        return Err(Refusal::new(
                            Reason::ViewLost,
                            "the view's files have been deleted",
                        ));
                    }
                    // The tree has moved on to the manifest that replaced those files.
                    Err(Error::Outdated) => self.env.sleep(OUTDATED_RETRY_DELAY).await,
                    Err(other) => return Err(self.corruption.refuse(other)),
                }
            }
        };
        with_storage_timeout(&self.env, wait + READ_TIMEOUT, attempts).await
    }

    /// Runs multi-gets until all is read or the reply is full. Each is sized from the results so far.
    async fn answer(
        &self,
        wire::Read { stores, packed, .. }: &wire::Read,
        sources: &[Source],
    ) -> Result<Vec<wire::Answer>, Error> {
        let empty = |source: &Source| wire::Answer {
            offset: source.offset.0,
            epoch: source.epoch.0,
            ..Default::default()
        };
        let mut answers: Vec<_> = sources.iter().map(empty).collect();
        let count = stores.iter().map(|store| store.keys.len() + store.ranges.len()).sum();
        let mut queries = Vec::with_capacity(count);
        for (index, store) in stores.iter().enumerate() {
            queries.extend(store.keys.iter().map(|key| (index, Query::Key(key))));
            queries.extend(store.ranges.iter().map(|range| (index, Query::Range(range))));
        }
        let ranges = stores.iter().map(|store| store.ranges.len()).sum::<usize>();
        let page_bytes = (TARGET_MESSAGE_BYTES / ranges.max(1)).max(MIN_PAGE_BYTES);
        let (started, mut done, mut reply_bytes, mut batch_len) =
            (self.env.now(), 0, 0, FIRST_MULTI_GET_LOOKUPS);
        let memory = Arc::new(self.forest.read_memory());
        loop {
            let batch = &queries[done..queries.len().min(done + batch_len)];
            let limits = Limits { page_bytes, memory: &memory, has_first: done == 0 };
            let results = self.multi_get.run(sources, batch, limits);
            let disk_is_busy = || self.forest.disk_is_busy();
            let results = self.miss_limiter.run(&self.env, batch.len(), disk_is_busy, results);
            let Some(results) = results.await else {
                self.counters.rejected_reads.add(1);
                let rejected =
                    Error::Unavailable("too many reads are waiting for object storage".into());
                return if done == 0 { Err(rejected) } else { Ok(answers) };
            };
            for (&(index, _), result) in batch.iter().zip(results) {
                let found = match result {
                    Err(Error::NoRoom) => return Ok(answers),
                    other => other?,
                };
                reply_bytes += found.size_bytes();
                match found {
                    Found::Lookup(lookup) => answers[index].lookups.push(lookup),
                    Found::Page(page) => answers[index].pages.push(page.into_wire(*packed)),
                }
                if reply_bytes >= TARGET_MESSAGE_BYTES {
                    return Ok(answers);
                }
            }
            done += batch.len();
            if done == queries.len() || self.env.now() - started >= PARTIAL_ANSWER_AFTER {
                return Ok(answers);
            }
            batch_len = ((TARGET_MESSAGE_BYTES - reply_bytes) * done / reply_bytes)
                .clamp(1, batch_len * MULTI_GET_GROWTH);
        }
    }

    /// Pins the source of each partial answer, for callers that want the rest at the same offset.
    fn pin(
        &self,
        views: &Arc<StreamViews>,
        read: &wire::Read,
        sources: Vec<Source>,
        mut answers: Vec<wire::Answer>,
    ) -> Result<wire::Answers, Refusal> {
        for ((store, source), answer) in read.stores.iter().zip(sources).zip(&mut answers) {
            answer.view = store.view;
            if store.pin && store.view == 0 && !is_complete(store, answer) {
                let partition = PartitionId::new(&read.job, &store.store, read.task)?;
                answer.view = views.pin(&self.view_quota, partition, source)?;
            }
        }
        Ok(wire::Answers { stores: answers })
    }
}

/// Returns how many keys and ranges the read has.
fn check(read: &wire::Read) -> Result<usize, Invalid> {
    let count = read.stores.iter().map(|store| store.keys.len() + store.ranges.len()).sum();
    if count > MAX_READS_PER_REQUEST || read.stores.len() > MAX_STORES_PER_READ {
        let limits =
            format!("{MAX_READS_PER_REQUEST} keys and ranges, of {MAX_STORES_PER_READ} stores");
        return Err(Invalid::new(format!("a read may have at most {limits}")));
    }
    read.stores.iter().flat_map(|store| &store.keys).try_for_each(|key| check_key(key))?;
    Ok(count)
}

fn is_complete(store: &wire::StoreRead, answer: &wire::Answer) -> bool {
    let whole = |(range, page): (&wire::Range, &wire::Page)| {
        let rows = || Page::from_wire(page.clone()).map_or(0, |page| page.rows.len());
        !page.more || rows() == range.limit as usize
    };
    answer.lookups.len() == store.keys.len()
        && answer.pages.len() == store.ranges.len()
        && store.ranges.iter().zip(&answer.pages).all(whole)
}
