//! What the owner of a task calls: reads, writes and commits.

use std::pin::{Pin, pin};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tidemark_env::Spawned;
use tidemark_protocol::{
    Epoch, Format, Invalid, QueryRef, Record, SnapshotId, TARGET_MESSAGE_BYTES, Timestamp, Waits,
    check_bound, check_key,
};
use tokio::sync::{mpsc, oneshot, watch};

use crate::constants::{FIRST_SCAN_ROWS, MAX_SCAN_ROWS};
use crate::family::Home;
use crate::future_timestamps::{TimeLimit, is_repeated};
use crate::owner::{Command, Ending, OpenTask};
use crate::owner_state::{Owner, State};
use crate::partition::Partition;
use crate::read::{Backlog, LookAhead, Read, announce, has_first_page, start_filter_loaders};
use crate::read_batch::{Routed, route};
use crate::route::{Call, Waiting};
use crate::{Answer, Error, Offsets, Query, Range, ReadBatch, Row, Rows, Store};

/// A commit that the log has not confirmed yet. It goes on whether or not it is awaited.
pub type PendingCommit = BoxFuture<'static, Result<(), Error>>;

/// The owner of one task's stores. It sees its own writes, committed or not. Dropping it is like a
/// crash: nothing committed is lost, and the next owner replays it.
///
/// If it fails, or a rebuild or a restore fences it, it brings its last commits to the stores until it is dropped.
///
/// Any call may be dropped before it completes. A commit has then either not begun, and the
/// transaction is still open, or it goes on as after [`Task::start_commit`].
pub struct Task {
    owner: Arc<Owner>,
    /// For each [`Store`].
    homes: Box<[Home]>,
    has_family: bool,
    committer: mpsc::UnboundedSender<Command>,
    _senders: Vec<Spawned<()>>,
    _filter_loaders: Vec<Spawned<()>>,
    /// Some of the open transaction has gone to the log.
    has_sent: bool,
    transaction_bytes: u64,
    node_reads: u64,
    /// The wall clock as it was last read: at a commit, or for a timestamp that seemed too far ahead.
    clock_ms: u64,
    /// For the calls that are given no batch.
    spare: ReadBatch,
    look_ahead: Option<LookAhead>,
    /// Tells those who wait for a snapshot that the senders have gone.
    dropped: watch::Sender<()>,
}

impl Drop for Task {
    fn drop(&mut self) {
        self.owner.state().prefetched.cancel_fetches();
    }
}

impl Task {
    pub(crate) fn new(
        OpenTask { owner, committer, senders }: OpenTask,
        homes: Box<[Home]>,
    ) -> Self {
        Self {
            has_family: homes.iter().any(|home| home.member.is_some()),
            homes,
            clock_ms: owner.client.env.wall_clock_ms(),
            _filter_loaders: start_filter_loaders(&owner).collect(),
            owner,
            committer,
            _senders: senders,
            has_sent: false,
            transaction_bytes: 0,
            node_reads: 0,
            spare: ReadBatch::default(),
            look_ahead: None,
            dropped: watch::Sender::default(),
        }
    }

    /// The input position of the last confirmed commit, by this owner or an earlier one.
    pub fn position(&self) -> Option<u64> {
        self.owner.state().position
    }

    /// The epoch that the store issued to this owner.
    ///
    /// # Panics
    /// If the task has no such store.
    pub fn epoch(&self, store: Store) -> Epoch {
        self.owner.stores[self.homes[store.0].partition].epoch
    }

    /// How far the store has come. The members of a family share their offsets.
    ///
    /// # Panics
    /// If the task has no such store.
    pub fn offsets(&self, store: Store) -> Offsets {
        self.owner.state().partitions[self.homes[store.0].partition].tail.offsets()
    }

    /// How many of this task's queries so far have needed a node's answer, prefetched or not.
    pub fn node_reads(&self) -> u64 {
        self.node_reads
    }

    /// For how long this task has had a read under way, or has waited for a commit or for room, since the client
    /// first opened it. Subtract an earlier value with [`Waits::since`].
    pub fn waits(&self) -> Waits {
        self.owner.router.waits()
    }

    /// The size of the open transaction's records. A job that writes fast should commit by this as
    /// well as by time, long before [its limit](crate::Config::max_transaction_bytes).
    pub fn transaction_bytes(&self) -> u64 {
        self.transaction_bytes
    }

    /// One value.
    pub async fn get(&mut self, store: Store, key: &[u8]) -> Result<Option<Bytes>, Error> {
        match self.read(&[Query::Get(store, Bytes::copy_from_slice(key))]).await?.pop() {
            Some(Answer::Get(value)) => Ok(value),
            _ => unreachable!("each query has an answer of its kind"),
        }
    }

    /// The rows of a range, all at once.
    pub async fn range(&mut self, store: Store, range: Range) -> Result<Vec<Row>, Error> {
        match self.read(&[Query::Range(store, range)]).await?.pop() {
            Some(Answer::Range(rows)) => Ok(rows.into()),
            _ => unreachable!("each query has an answer of its kind"),
        }
    }

    /// The rows of a range of any length, a page in memory at a time.
    pub fn scan(&mut self, store: Store, range: Range) -> BoxStream<'_, Result<Row, Error>> {
        match self.home(store) {
            Ok(Home { partition, member: None }) => self.scan_partition(Store(partition), range),
            Ok(Home { partition, member: Some(member) }) => member
                .rows(self.scan_partition(Store(partition), member.range(&range)), range.limit),
            Err(invalid) => stream::iter([Err(invalid.into())]).boxed(),
        }
    }

    fn scan_partition(&mut self, store: Store, range: Range) -> BoxStream<'_, Result<Row, Error>> {
        if let Err(invalid) = range.check() {
            return stream::iter([Err(invalid.into())]).boxed();
        }
        let first = (self, (!range.is_empty()).then(|| range.clone()), range, FIRST_SCAN_ROWS);
        let pages = stream::try_unfold(first, move |(task, rest, whole, page_rows)| async move {
            let Some(rest) = rest else { return Ok::<_, Error>(None) };
            let (rows, rest) = task.scan_page(store, &whole, rest, page_rows).await?;
            let next = (task, rest, whole, MAX_SCAN_ROWS.min(2 * page_rows));
            Ok(Some((stream::iter(Vec::from(rows)).map(Ok), next)))
        });
        pages.try_flatten().boxed()
    }

    /// The first rows of `range`, which is the rest of `whole`, for one round trip at most, and what is
    /// left of it. Each page may come from another offset: with the overlay laid over them, all show one
    /// state.
    async fn scan_page(
        &mut self,
        store: Store,
        whole: &Range,
        range: Range,
        page_rows: usize,
    ) -> Result<(Rows, Option<Range>), Error> {
        let (mut batch, keys) =
            (self.take_spare(), (&range.keys.start[..], range.keys.end.as_deref()));
        // A prefetch has asked for the whole range, and a node keeps its answer to one page.
        let is_first = page_rows == FIRST_SCAN_ROWS;
        let is_prefetched = has_first_page(&mut *self.owner.lock()?, store.0, range.as_ref());
        let page_rows = if is_prefetched { range.limit } else { range.limit.min(page_rows) };
        batch.range(store, keys, range.direction, page_rows);
        let mut read = Read::start(&self.owner, &mut batch)?;
        let needs_node = read.page_needs_node();
        self.node_reads += self.count_reads(1, needs_node.into());
        let scan = QueryRef::Range(store.0, whole.as_ref());
        let unread = self.watch(needs_node, pin!(read.finish_page(scan, is_first))).await?;
        let unread = unread.map(|rest| rest.as_ref().keys.into());
        drop(read);
        let rows = batch.take_rows();
        self.spare = batch;
        let last = rows.iter().last().filter(|_| rows.len() == page_rows);
        let keys = unread.or_else(|| Some(range.keys.after(last?.0, range.direction)));
        let rest = keys.map(|keys| Range { keys, limit: range.limit - rows.len(), ..range });
        Ok((rows, rest.filter(|rest| !rest.is_empty())))
    }

    /// Several reads in one round trip. [`Task::read_batch`] costs less.
    pub async fn read(&mut self, queries: &[Query]) -> Result<Vec<Answer>, Error> {
        queries.iter().try_for_each(|query| self.check(query.as_ref()))?;
        let mut batch = self.take_spare();
        queries.iter().for_each(|query| _ = batch.push(query));
        self.read_batch(&mut batch).await?;
        let answers = batch.take_answers();
        self.spare = batch;
        Ok(answers)
    }

    /// Answers all queries of `batch`, mostly in one round trip at most. But each range of a family's member
    /// that goes across prefixes is a [scan](Task::scan) by itself.
    pub async fn read_batch(&mut self, batch: &mut ReadBatch) -> Result<(), Error> {
        self.check_batch(batch)?;
        batch.reset();
        if let Some(ahead) = self.look_ahead.as_ref().filter(|it| it.is_alone_behind(&self.owner)) {
            self.announce(&ahead.next_reads());
            // On a runtime of one thread, this lets the requests leave.
            tokio::task::yield_now().await;
        }
        if self.has_family {
            let routed = self.route_batch(batch).await?;
            return self.read_partitions(routed.batch).await;
        }
        self.read_partitions(batch).await
    }

    async fn route_batch<'b>(&mut self, batch: &'b mut ReadBatch) -> Result<Routed<'b>, Error> {
        let mut routed = Routed::new(batch, &self.homes)?;
        for (number, store, range) in std::mem::take(&mut routed.scans) {
            let rows: Vec<_> = self.scan(store, range).try_collect().await?;
            routed.batch.set_answer(number, &rows);
        }
        Ok(routed)
    }

    async fn read_partitions(&mut self, batch: &mut ReadBatch) -> Result<(), Error> {
        let mut read = Read::start(&self.owner, batch)?;
        self.node_reads += self.count_reads(read.queries, read.node_reads());
        self.watch(read.node_reads() > 0, pin!(read.finish())).await
    }

    /// Waits for `read`. If that `needs_node` and stalls, the backlog is prefetched beside it.
    async fn watch<F: Future>(&self, needs_node: bool, read: Pin<&mut F>) -> F::Output {
        match self.look_ahead.as_ref().filter(|_| needs_node) {
            Some(it) => it.watch(&self.owner.client.env, read, |next| self.announce(next)).await,
            None => read.await,
        }
    }

    /// Shows the task its input. From now on its reads prefetch for the records that come next, if the
    /// worker would otherwise wait: while this is its thread's only task that is behind, or a read has stalled.
    /// It changes how fast answers come, never the answers.
    pub fn set_backlog(&mut self, backlog: impl Backlog) {
        self.look_ahead = Some(LookAhead::new(backlog));
    }

    /// Answers at least one of the queries of `batch` that have no answer yet, if there is one.
    /// The others are prefetched, so a query that waits for object storage delays no other.
    ///
    /// Between calls the task may write and commit, and add queries. Each answer is as of the call
    /// that gave it.
    pub async fn read_some(&mut self, batch: &mut ReadBatch) -> Result<(), Error> {
        self.check_batch(batch)?;
        if self.has_family {
            let routed = self.route_batch(batch).await?;
            return self.read_some_partitions(routed.batch).await;
        }
        self.read_some_partitions(batch).await
    }

    async fn read_some_partitions(&mut self, batch: &mut ReadBatch) -> Result<(), Error> {
        let mut read = Read::start(&self.owner, batch)?;
        let (queries, node_reads) = (read.queries, read.node_reads());
        read.finish_some().await?;
        let left = read.node_reads();
        self.node_reads += self.count_reads(queries - left, node_reads - left);
        Ok(())
    }

    fn take_spare(&mut self) -> ReadBatch {
        self.spare.clear();
        std::mem::take(&mut self.spare)
    }

    fn count_reads(&self, reads: usize, node_reads: usize) -> u64 {
        self.owner.client.metrics.reads.add(reads as u64);
        self.owner.client.metrics.node_reads.add(node_reads as u64);
        node_reads as u64
    }

    /// Starts to fetch what these reads will need, for input that is polled but not yet processed,
    /// and returns at once. Later reads wait for it rather than ask again, and see any writes made
    /// in between. It changes how fast answers come, never the answers.
    pub fn prefetch(&mut self, queries: &[Query]) {
        let mut batch = self.take_spare();
        queries.iter().for_each(|query| _ = batch.push(query));
        self.prefetch_batch(&batch);
        self.spare = batch;
    }

    /// As [`Task::prefetch`], for the queries of `batch`.
    pub fn prefetch_batch(&mut self, batch: &ReadBatch) {
        self.announce(batch);
    }

    fn announce(&self, batch: &ReadBatch) {
        if batch.is_empty() {
            return;
        }
        if !self.has_family {
            return announce(&self.owner, batch.queries(), |query| self.check(query).is_ok());
        }
        let mut routed = Vec::with_capacity(2 * batch.queries().len());
        for query in QueryRef::all(batch.queries()).filter(|&query| self.check(query).is_ok()) {
            // An invalid one is left for its read to report.
            _ = route(self.homes[query.store()], query, &mut routed);
        }
        announce(&self.owner, &routed, |_| true);
    }

    fn check_batch(&self, batch: &ReadBatch) -> Result<(), Invalid> {
        if batch.is_surely_valid(self.homes.len()) {
            return Ok(());
        }
        QueryRef::all(batch.queries()).try_for_each(|query| self.check(query))
    }

    fn check(&self, query: QueryRef<'_>) -> Result<(), Invalid> {
        self.home(Store(query.store()))?;
        let QueryRef::Range(_, range) = query else { return check_key(query.key()) };
        check_bound(range.keys.start)?;
        range.keys.end.map_or(Ok(()), check_bound)
    }

    fn home(&self, Store(store): Store) -> Result<Home, Invalid> {
        let count = self.homes.len();
        let unknown = || Invalid::new(format!("there is no store {store}: the task has {count}"));
        self.homes.get(store).copied().ok_or_else(unknown)
    }

    /// Writes a row in the open transaction. Timestamps are in milliseconds since 1970. A store
    /// with retention refuses one that is [too far ahead](crate::Config::max_timestamp_ahead), and
    /// the transaction can go on without it.
    pub fn put(
        &mut self,
        store: Store,
        key: &[u8],
        value: &[u8],
        timestamp: Timestamp,
    ) -> Result<(), Error> {
        self.write(store, Record { key, value: Some(value), timestamp })
    }

    /// Deletes a row in the open transaction.
    pub fn delete(&mut self, store: Store, key: &[u8], timestamp: Timestamp) -> Result<(), Error> {
        self.write(store, Record { key, value: None, timestamp })
    }

    fn write(&mut self, store: Store, record: Record<'_>) -> Result<(), Error> {
        let Home { partition, member } = self.home(store)?;
        let tagged = member.map(|member| member.key(record.key)).transpose()?;
        let key = tagged.as_deref().unwrap_or(record.key);
        self.write_partition(Store(partition), Record { key, ..record })
    }

    fn write_partition(&mut self, store: Store, mut record: Record<'_>) -> Result<(), Error> {
        let opened = &self.owner.stores[store.0];
        let config = &self.owner.client.config;
        let limit = |clock_ms| TimeLimit::at(clock_ms, config, &opened.settings);
        if opened.settings.expires() && !limit(self.clock_ms).accepts(record.timestamp) {
            self.clock_ms = self.owner.client.env.wall_clock_ms();
            limit(self.clock_ms).check_write(&opened.id, record.timestamp)?;
        }
        let partition = &mut self.owner.lock()?.partitions[store.0];
        let transaction_bytes = self.transaction_bytes + record.size_bytes() as u64;
        if transaction_bytes > config.max_transaction_bytes {
            let most_bytes = config.max_transaction_bytes;
            let why =
                format!("a transaction may hold {most_bytes} bytes; commit before this write");
            return Err(Error::Invalid(why));
        }
        let is_late = opened.logs_stream_time && record.timestamp < partition.time();
        if is_late && is_repeated(&self.owner.client, partition.time()) {
            record.timestamp = partition.time();
        }
        let batch_bytes = partition.write(record)?;
        self.transaction_bytes = transaction_bytes;
        if batch_bytes >= config.send_bytes.min(TARGET_MESSAGE_BYTES)
            && let Some(records) = partition.overlay.seal()
        {
            self.has_sent = true;
            _ = self.committer.send(Command::Send(store.0, records));
        }
        Ok(())
    }

    /// Commits the open transaction with the input position. Once this returns, it is saved.
    /// Blocks first while the tail is full.
    pub async fn commit(&mut self, position: u64) -> Result<(), Error> {
        let committed = self.start_commit(position).await?;
        let _waiting = self.wait_for_log();
        committed.await
    }

    /// As [`Task::commit`], but the task can go on to its next transaction while the log syncs.
    /// Waits for the commit before this one. If a commit fails, so does every later call.
    pub async fn start_commit(&mut self, position: u64) -> Result<PendingCommit, Error> {
        self.start_commit_with(position, None).await
    }

    /// Commits the open transaction, and takes a snapshot of each store at that commit. Once this returns, all
    /// are durable. Draw `id` at random.
    ///
    /// The cluster must have format 2. If the task fails meanwhile, some stores may have the snapshot all the
    /// same: [release](crate::Client::update_snapshots) it once the task has been opened again.
    pub async fn snapshot(&mut self, position: u64, id: SnapshotId) -> Result<(), Error> {
        self.start_snapshot(position, id).await?.await
    }

    /// As [`Task::snapshot`], but the task can go on meanwhile, and take further snapshots.
    pub async fn start_snapshot(
        &mut self,
        position: u64,
        id: SnapshotId,
    ) -> Result<PendingCommit, Error> {
        let (owner, mut dropped) = (self.owner.clone(), self.dropped.subscribe());
        if let Some(store) = owner.stores.iter().find(|store| store.format < Format::V2) {
            owner.client.require_format(&store.id, Format::V2, "a snapshot").await?;
        }
        let committed = self.start_commit_with(position, Some(id)).await?;
        let is_durable =
            move |state: &State| !state.partitions.iter().any(|it| it.tail.snapshots.contains(id));
        Ok(Box::pin(async move {
            committed.await?;
            tokio::select! {
                biased;
                outcome = owner.until(is_durable) => outcome.map_err(Error::after_commit),
                _ = dropped.changed() => {
                    Err(Error::Reopen(format!("the task was dropped before snapshot {id} was durable")))
                }
            }
        }))
    }

    async fn start_commit_with(
        &mut self,
        position: u64,
        snapshot: Option<SnapshotId>,
    ) -> Result<PendingCommit, Error> {
        self.settled().await?;
        self.owner.room().await?;
        let mut state = self.owner.lock()?;
        let is_in_use = |id: &_| state.partitions.iter().any(|it| it.tail.snapshots.is_in_use(*id));
        if let Some(id) = snapshot.filter(is_in_use) {
            return Err(Error::Invalid(format!(
                "the task has had a snapshot {id}; draw a new id for each"
            )));
        }
        for (store, partition) in state.partitions.iter_mut().enumerate() {
            if let Some(records) = partition.overlay.seal() {
                _ = self.committer.send(Command::Send(store, records));
            }
            partition.settle();
        }
        (self.has_sent, self.clock_ms) = (false, self.owner.client.env.wall_clock_ms());
        self.transaction_bytes = 0;
        Ok(self.end(&mut state, Ending::Commit { position, snapshot }))
    }

    /// Discards the open transaction.
    pub async fn abort(&mut self) -> Result<(), Error> {
        let pending = {
            let mut state = self.owner.lock()?;
            state.partitions.iter_mut().for_each(Partition::abort);
            self.transaction_bytes = 0;
            if !std::mem::take(&mut self.has_sent) {
                return Ok(());
            }
            self.end(&mut state, Ending::Abort)
        };
        pending.await
    }

    fn end(&self, state: &mut State, ending: Ending) -> PendingCommit {
        let (done, outcome) = oneshot::channel();
        state.unanswered += 1;
        _ = self.committer.send(Command::End(ending, done));
        let stopped = |_| Err(Error::Reopen("the runtime stopped before the log answered".into()));
        outcome.map(move |outcome| outcome.unwrap_or_else(stopped)).boxed()
    }

    fn wait_for_log(&self) -> Waiting<'_> {
        Waiting::begin(&self.owner.router, Call::Commit, self.owner.client.env.now())
    }

    async fn settled(&self) -> Result<(), Error> {
        let is_settled = self.owner.state().unanswered == 0;
        let _waiting = (!is_settled).then(|| self.wait_for_log());
        self.owner.until(|state| state.unanswered == 0).await
    }

    /// Waits until everything committed is durable in the store, so that the next owner replays nothing.
    /// The bucket confirms that, at one GET for each store, so the log may then be trimmed as far.
    pub async fn flush(&mut self) -> Result<(), Error> {
        self.settled().await?;
        self.owner.flush().await?;
        self.owner.confirm_durable().await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Changelog, Client, Offset, PartitionId};

    /// Fails to compile otherwise.
    #[test]
    fn every_future_can_move_between_threads() {
        fn is_send<F: Future + Send + 'static>(_: impl Fn(Client, Arc<dyn Changelog>) -> F) {}
        is_send(|client, log| async move {
            let partition = PartitionId::new("job", "store", 0)?;
            let mut task = client.open(partition.task.clone(), log, &[]).await?;
            task.get(Store(0), b"key").await?;
            task.range(Store(0), Range::all()).await?;
            task.commit(0).await?;
            task.abort().await?;
            task.flush().await?;
            let reader = client.reader(partition.clone(), Offset::ZERO, Duration::ZERO);
            reader.get(b"key").await?;
            reader.scan(Range::all()).await?;
            client.locate(&partition.task).await?;
            client.describe(&partition).await?;
            client.status("node").await?;
            client.drop_store(&partition).await
        });
    }
}
