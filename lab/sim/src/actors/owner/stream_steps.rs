//! What a stream job does: sequences of calls on the same keys, which independent random calls
//! would seldom make.

use bytes::Bytes;
use tidemark_client::{Answer, Error, Query, Range, ReadBatch, Row, Store, Timestamp};

use super::Owner;
use crate::actors::workload;
use crate::oracle::Update;

impl Owner<'_> {
    pub(super) async fn stream_step(&mut self) -> Result<(), Error> {
        let rng = &self.world.rng;
        let store = self.any_store();
        match rng.below(12) {
            0..3 => (0..rng.pick(&[3, 12, 50])).try_for_each(|_| self.append(store)),
            3..7 => self.disturb_a_prefetch().await,
            7 => self.poll_queue(store).await,
            8 => self.abort_appends(store).await,
            9 => self.abort_a_leap(store).await,
            10 => self.read_piecemeal(self.queries()).await,
            _ => self.read_batch(&self.queries()).await,
        }
    }

    async fn disturb_a_prefetch(&mut self) -> Result<(), Error> {
        let (world, queries) = (self.world, self.queries());
        match world.rng.one_in(2) {
            true => self.task.prefetch(&queries),
            false => self.task.prefetch_batch(&batch_of(&queries)),
        }
        for _ in 0..world.rng.below(5) {
            self.disturb(&queries).await?;
        }
        self.read_somehow(queries).await?;
        world.trace.count("prefetch disturbed");
        Ok(())
    }

    /// Changes what `queries` will find, or what the task knows of that.
    async fn disturb(&mut self, queries: &[Query]) -> Result<(), Error> {
        let (world, rng) = (self.world, &self.world.rng);
        let Some(query) = rng.any(queries) else { return Ok(()) };
        let (store, keys): (_, Vec<_>) = match query {
            Query::Get(store, key) => (*store, vec![key.clone()]),
            Query::Range(store, range) => {
                let rows = self.state(*store).range(range).into_iter().map(|row| row.key);
                (*store, rows.take(rng.pick(&[1, 3, 40])).collect())
            }
        };
        match rng.below(24) {
            0..5 => keys.into_iter().try_for_each(|key| self.write_at(store, key)),
            5..10 => keys.into_iter().try_for_each(|key| self.delete(store, key)),
            10..12 => keys.iter().try_for_each(|key| self.write_at(store, after(key))),
            12..14 => self.append(store),
            14..16 => self.commit().await,
            16 => self.start_commit().await,
            17..19 => self.abort().await,
            19 => {
                self.commit().await?;
                self.flush().await
            }
            20 => self.read_impatiently(queries.to_vec()).await,
            _ => {
                self.worker.sleep(rng.up_to(world.plan.network_latency * 4)).await;
                Ok(())
            }
        }
    }

    /// Takes rows from the head of a range and deletes them, with each poll prefetched.
    async fn poll_queue(&mut self, store: Store) -> Result<(), Error> {
        let (world, rng) = (self.world, &self.world.rng);
        let queue = if rng.one_in(2) { Range::all() } else { workload::range(world) };
        let queue = queue.limit(rng.pick(&[1, 2, 5, 10]));
        let poll = [Query::Range(store, queue.clone())];
        for _ in 0..rng.pick(&[1, 3, 8]) {
            self.task.prefetch(&poll);
            if rng.one_in(3) {
                self.disturb(&poll).await?;
            }
            self.read_somehow(poll.to_vec()).await?;
            if rng.one_in(2) {
                self.task.prefetch(&poll);
            }
            let polled = self.state(store).range(&queue);
            for row in polled {
                self.delete(store, row.key)?;
            }
            world.trace.count("queue polled");
        }
        Ok(())
    }

    async fn abort_appends(&mut self, store: Store) -> Result<(), Error> {
        let (world, range) = (self.world, workload::range(self.world));
        let queries = vec![Query::Range(store, range.clone())];
        self.commit().await?;
        self.read_somehow(queries.clone()).await?;
        let rows = self.state(store).range(&range);
        for row in rows.iter().rev().take(3) {
            for _ in 0..world.rng.below(3) {
                self.write_at(store, after(&row.key))?;
            }
            self.append(store)?;
        }
        if world.rng.one_in(2) {
            self.read_somehow(queries.clone()).await?;
        }
        self.abort().await?;
        world.trace.count("appends aborted");
        self.read_somehow(queries).await
    }

    /// Rows expire in a transaction, are read or prefetched so, and are back after its abort.
    async fn abort_a_leap(&mut self, store: Store) -> Result<(), Error> {
        let (world, rng) = (self.world, &self.world.rng);
        let retention_ms = self.state(store).retention_ms(None);
        let now = self.stream_time(store);
        let timestamp = Timestamp(now.0 + rng.within(0..retention_ms * 5 / 4 + 1));
        self.apply(store, Update { timestamp, ..workload::update(world, now, false) })?;
        let range = |_| Query::Range(store, workload::range(world));
        let mut queries: Vec<_> = (0..=rng.below(3)).map(range).collect();
        queries.push(Query::Get(store, workload::key(world)));
        match rng.one_in(2) {
            true => self.task.prefetch(&queries),
            false => self.read_somehow(queries.clone()).await?,
        }
        if rng.one_in(3) {
            self.disturb(&queries).await?;
        }
        self.abort().await?;
        world.trace.add("leap of stream time aborted", u64::from(retention_ms > 0));
        self.read_somehow(queries).await
    }

    async fn read_somehow(&mut self, queries: Vec<Query>) -> Result<(), Error> {
        match self.world.rng.below(6) {
            0 => return self.read(queries).await,
            1 => return self.read_batch(&queries).await,
            2 => return self.read_piecemeal(queries).await,
            _ => {}
        }
        for query in queries {
            match query {
                Query::Range(store, range) if self.world.rng.one_in(2) => {
                    self.scan(store, range).await?
                }
                query => self.read_one(query).await?,
            }
        }
        Ok(())
    }

    /// The first call may be dropped midway.
    async fn read_batch(&mut self, queries: &[Query]) -> Result<(), Error> {
        let (world, mut batch) = (self.world, batch_of(queries));
        if world.rng.one_in(4) {
            let limit = world.rng.up_to(world.plan.network_latency * 2);
            match self.worker.env().timeout(limit, self.task.read_batch(&mut batch)).await {
                Ok(result) => result?,
                Err(_) => world.trace.count("batch cancelled"),
            }
        }
        self.task.read_batch(&mut batch).await?;
        for (number, query) in queries.iter().enumerate() {
            self.check(query, &answer_in(&batch, number, query));
        }
        Ok(())
    }

    /// Writes, commits and adds queries between calls of `read_some`.
    async fn read_piecemeal(&mut self, mut queries: Vec<Query>) -> Result<(), Error> {
        let (world, mut batch) = (self.world, batch_of(&queries));
        let mut unanswered: Vec<_> = (0..queries.len()).collect();
        while !unanswered.is_empty() {
            let before = unanswered.len();
            self.task.read_some(&mut batch).await?;
            for number in unanswered.extract_if(.., |number| batch.is_answered(*number)) {
                self.check(&queries[number], &answer_in(&batch, number, &queries[number]));
            }
            if unanswered.len() == before {
                world.violate("read_some answered nothing", format!("task {}", self.index));
                break;
            }
            world.trace.add("batch answered in part", u64::from(!unanswered.is_empty()));
            self.disturb(&queries).await?;
            if world.rng.one_in(4) {
                queries.push(workload::query(world, self.homes.len()));
                unanswered.push(batch.push(&queries[queries.len() - 1]));
            }
        }
        Ok(())
    }

    fn append(&mut self, store: Store) -> Result<(), Error> {
        self.apply(store, workload::update(self.world, self.stream_time(store), false))
    }

    fn write_at(&mut self, store: Store, key: Bytes) -> Result<(), Error> {
        let update = workload::update(self.world, self.stream_time(store), false);
        self.apply(store, Update { key, ..update })
    }

    fn delete(&mut self, store: Store, key: Bytes) -> Result<(), Error> {
        let timestamp = self.stream_time(store);
        self.apply(store, Update { key, value: None, timestamp })
    }
}

/// The very next key.
fn after(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

fn batch_of(queries: &[Query]) -> ReadBatch {
    let mut batch = ReadBatch::default();
    queries.iter().for_each(|query| _ = batch.push(query));
    batch
}

fn answer_in(batch: &ReadBatch, number: usize, query: &Query) -> Answer {
    let copy = Bytes::copy_from_slice;
    match query {
        Query::Get(..) => Answer::Get(batch.value(number).map(copy)),
        Query::Range(..) => {
            let row = |(key, value)| Row { key: copy(key), value: copy(value) };
            Answer::Range(batch.rows(number).map(row).collect::<Vec<_>>().into())
        }
    }
}
