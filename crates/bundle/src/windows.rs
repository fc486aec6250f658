//! Reads of pieces that nobody waits for. A standby or a successor wants most pieces of a bundle, and at about the
//! same time, so they share one GET.

use std::collections::VecDeque;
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
    /// Oldest first.
    kept: Mutex<VecDeque<Window>>,
}

struct Window {
    path: String,
    start: u64,
    began: Instant,
    fetch: Fetch,
}

impl Window {
    /// 0 until it has come.
    fn size_bytes(&self) -> usize {
        self.fetch.peek().into_iter().flatten().map(Bytes::len).sum()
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
        self.expire();
        let start = offset - offset % self.memory.scaled(WINDOW_BYTES);
        self.kept.lock().iter().any(|it| it.start == start && it.path == path)
    }

    /// Frees the memory of those that are old.
    pub fn expire(&self) {
        let now = self.env.now();
        let has_failed = |it: &Window| it.fetch.peek().is_some_and(Result::is_err);
        self.kept.lock().retain(|it| now - it.began < WINDOWS_KEPT.2 && !has_failed(it));
    }

    fn fetch(&self, path: &str, range: Range<u64>) -> Fetch {
        let (start, most_bytes) = (range.start, self.memory.scaled(WINDOWS_KEPT.1 as u64) as usize);
        self.expire();
        let mut kept = self.kept.lock();
        if let Some(window) = kept.iter().find(|it| it.start == start && it.path == path) {
            return window.fetch.clone();
        }
        let (storage, object) = (self.storage.clone(), path.to_owned());
        let get = async move { storage.get_range(&object, range, || async { true }).await };
        let fetch = self.env.spawn_on(Pool::Storage, get).shared();
        let mut kept_bytes: usize = kept.iter().map(Window::size_bytes).sum();
        while kept.len() >= WINDOWS_KEPT.0 || kept_bytes > most_bytes {
            kept_bytes = kept_bytes
                .saturating_sub(kept.pop_front().map_or(kept_bytes, |it| it.size_bytes()));
        }
        kept.push_back(Window {
            path: path.into(),
            start,
            began: self.env.now(),
            fetch: fetch.clone(),
        });
        fetch
    }
}
