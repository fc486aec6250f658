//! The steps of [`Workload::Streams`](crate::Workload). They come back to the same ranges, across
//! commits and aborts, as a stream job does.

use std::time::Duration;

use tidemark_checker::{Key, Query};
use tidemark_client::Error;
use tokio::time::timeout;

use super::TaskLoad;
use crate::row_encoding::{STORES, Size};
use crate::stream_keys::{self, EVENTS};
use crate::worker_protocol::WorkerEvent;

impl TaskLoad {
    pub(super) async fn stream_step(&mut self) -> Result<(), Error> {
        let store = self.rng.usize(..STORES.len());
        match self.rng.u32(..1000) {
            0..80 => {
                let count = self.rng.usize(1..12);
                let next = self.stream_queries(count);
                self.session.prefetch(&next);
                let due = std::mem::replace(&mut self.prefetched, next);
                self.read_somehow(&due).await
            }
            80..110 => self.read_somehow(&self.prefetched.clone()).await,
            110..160 => self.change_what_was_prefetched().await,
            160..190 => self.poll_queue(store).await,
            190..210 => self.read_impatiently().await,
            210..260 => {
                let range = stream_keys::random_range(&mut self.rng, self.next_events[store]);
                self.read_somehow(&[(store, range)]).await?;
                self.append(store)?;
                // The transaction may abort before this is read again.
                self.prefetched.push((store, range));
                Ok(())
            }
            260..280 => {
                let key = self.past_key(store);
                self.write(store, key, None)
            }
            280 if self.rng.u8(..4) == 0 => self.session.task.flush().await,
            _ => self.append(store),
        }
    }

    pub(super) fn append(&mut self, store: usize) -> Result<(), Error> {
        let event = self.next_events[store];
        self.next_events[store] = (event + 1) % EVENTS;
        let size = if self.rng.u8(..16) == 0 { Size::Wide } else { Size::Small };
        let value = self.session.new_value(size);
        self.write(store, stream_keys::key(event), Some(value))
    }

    fn past_key(&mut self, store: usize) -> Key {
        stream_keys::key(stream_keys::past_event(&mut self.rng, self.next_events[store]))
    }

    fn stream_queries(&mut self, count: usize) -> Vec<(usize, Query)> {
        let (rng, next_events) = (&mut self.rng, self.next_events);
        let query = |_| {
            let store = rng.usize(..STORES.len());
            let event = stream_keys::past_event(rng, next_events[store]);
            match rng.bool() {
                true => (store, stream_keys::random_range(rng, event)),
                false => (store, Query::Get(stream_keys::key(event))),
            }
        };
        (0..count).map(query).collect()
    }

    /// Writes or deletes at the edge of one query, mostly without having read it.
    async fn change_what_was_prefetched(&mut self) -> Result<(), Error> {
        let Some(&(store, query)) = self.rng.choice(&self.prefetched) else { return Ok(()) };
        let keys = match query {
            Query::Range { .. } if self.rng.u8(..4) == 0 => {
                self.session.range(store, query).await?
            }
            Query::Range { end: Some(end), reverse: true, .. } => vec![end - 1],
            Query::Range { start: key, .. } | Query::Get(key) => vec![key],
        };
        keys.into_iter().take(5).try_for_each(|key| match self.rng.bool() {
            true => self.write(store, key, None),
            false => {
                let value = self.session.new_value(Size::Small);
                self.write(store, key, Some(value))
            }
        })
    }

    /// Deletes the head of the queue, and prefetches the next poll before or after that.
    async fn poll_queue(&mut self, store: usize) -> Result<(), Error> {
        let poll = [(store, stream_keys::queue_head([2, 10][self.rng.usize(..2)]))];
        let keys = match self.rng.bool() {
            true => self.session.range(store, poll[0].1).await?,
            false => self.session.scan(store, poll[0].1).await?,
        };
        let is_early = self.rng.bool();
        if is_early {
            self.session.prefetch(&poll);
        }
        keys.iter().try_for_each(|&key| self.write(store, key, None))?;
        if !is_early {
            self.session.prefetch(&poll);
        }
        self.count("polled_rows", keys.len());
        Ok(())
    }

    /// Drops a read or a scan midway, and leaves its queries for a later step.
    async fn read_impatiently(&mut self) -> Result<(), Error> {
        let queries = self.stream_queries(4);
        self.prefetched.extend(&queries);
        if let (store, query @ Query::Range { .. }) = queries[0] {
            return self.session.scan_some(store, query, self.rng.usize(1..4)).await;
        }
        let limit = Duration::from_millis(self.rng.u64(..2));
        timeout(limit, self.session.read_batch(&queries)).await.unwrap_or_else(|_| {
            self.count("dropped_reads", 1);
            Ok(())
        })
    }

    async fn read_somehow(&mut self, queries: &[(usize, Query)]) -> Result<(), Error> {
        match self.rng.u8(..6) {
            0 => return self.session.read(queries).await,
            1 | 2 => return self.session.read_batch(queries).await,
            3 | 4 => return self.read_piecemeal(queries).await,
            _ => {}
        }
        for &(store, query) in queries {
            match query {
                Query::Get(key) => self.session.get(store, key).await?,
                _ if self.rng.bool() => drop(self.session.scan(store, query).await?),
                _ => drop(self.session.range(store, query).await?),
            }
        }
        Ok(())
    }

    /// Between calls of `read_some`, it deletes where a query that has no answer yet begins.
    async fn read_piecemeal(&mut self, queries: &[(usize, Query)]) -> Result<(), Error> {
        let mut batch = self.session.batch(queries);
        while let Some((store, Query::Range { start: key, .. } | Query::Get(key))) =
            self.session.read_some(&mut batch).await?
        {
            self.count("batches_answered_in_part", 1);
            if self.rng.u8(..4) == 0 {
                self.write(store, key, None)?;
            }
        }
        Ok(())
    }

    fn count(&self, name: &str, times: usize) {
        self.worker.tell(WorkerEvent::Counted(name.into(), times as u64));
    }
}
