//! Reads of pieces that nobody waits for. A standby or a successor wants most pieces of a bundle, and at about the
//! same time, so they share one GET.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use tidemark_env::{Env, Instant, Pool, Spawned};
use tidemark_storage::{Error, Storage};

use crate::constants::{WINDOW_BYTES, WINDOWS_KEPT};
use crate::memory::Memory;

type Fetch = Shared<Spawned<Result<Bytes, Error>>>;

pub(crate) struct Windows {
    env: Env,
    storage: Storage,
    pub memory: Arc<Memory>,
    kept: Mutex<Kept>,
}

/// A bundle's path, and an offset in it.
type Start = (String, u64);

#[derive(Default)]
struct Kept {
    fetches: BTreeMap<Start, Fetch>,
    /// When each began, oldest first.
    order: VecDeque<(Instant, Start)>,
}

/// 0 until it has come.
fn size_bytes(fetch: &Fetch) -> u64 {
    fetch.peek().into_iter().flatten().map(|it| it.len() as u64).sum()
}

impl Kept {
    fn find(&mut self, start: &Start, now: Instant) -> Option<Fetch> {
        self.expire(now);
        let fetch = self.fetches.get(start)?.clone();
        if fetch.peek().is_some_and(Result::is_err) {
            self.fetches.remove(start);
            self.order.retain(|(_, other)| other != start);
            return None;
        }
        Some(fetch)
    }

    fn expire(&mut self, now: Instant) {
        while self.order.front().is_some_and(|(began, _)| now - *began >= WINDOWS_KEPT.2) {
            self.pop();
        }
    }

    fn pop(&mut self) -> Option<Fetch> {
        self.fetches.remove(&self.order.pop_front()?.1)
    }
}

impl Windows {
    pub fn new(env: Env, storage: Storage, memory: Arc<Memory>) -> Self {
        Self { env, storage, memory, kept: Mutex::default() }
    }

    /// Shorter than asked for if the object ends first.
    pub async fn get(&self, path: String, range: Range<u64>) -> Result<Bytes, Error> {
        let (mut bytes, size_bytes) = (Vec::new(), self.memory.scaled(WINDOW_BYTES));
        for start in
            (range.start - range.start % size_bytes..range.end).step_by(size_bytes as usize)
        {
            let window = self.fetch(&path, start..start + size_bytes).await?;
            let within = |at: u64| (at.saturating_sub(start) as usize).min(window.len());
            bytes.extend_from_slice(&window[within(range.start)..within(range.end)]);
            if (window.len() as u64) < size_bytes {
                break;
            }
        }
        Ok(bytes.into())
    }

    pub fn has(&self, path: &str, offset: u64) -> bool {
        let start = offset - offset % self.memory.scaled(WINDOW_BYTES);
        self.kept.lock().find(&(path.into(), start), self.env.now()).is_some()
    }

    /// Frees the memory of those that are old.
    pub fn expire(&self) {
        self.kept.lock().expire(self.env.now());
    }

    fn fetch(&self, path: &str, range: Range<u64>) -> Fetch {
        let (start, now, mut kept) = ((path.into(), range.start), self.env.now(), self.kept.lock());
        if let Some(fetch) = kept.find(&start, now) {
            return fetch;
        }
        let (storage, object) = (self.storage.clone(), path.to_owned());
        let get = async move { storage.get_range(&object, range, || async { true }).await };
        let fetch = self.env.spawn_on(Pool::Storage, get).shared();
        let times = self.memory.windows_factor();
        let (most, most_bytes) =
            (times * WINDOWS_KEPT.0, times * self.memory.scaled(WINDOWS_KEPT.1));
        let mut kept_bytes: u64 = kept.fetches.values().map(size_bytes).sum();
        while (kept.order.len() as u64 >= most || kept_bytes > most_bytes)
            && let Some(oldest) = kept.pop()
        {
            kept_bytes = kept_bytes.saturating_sub(size_bytes(&oldest));
        }
        kept.fetches.insert(start.clone(), fetch.clone());
        kept.order.push_back((now, start));
        fetch
    }
}
