//! The one thread that adds and deletes files.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::Instant;

use bytes::Bytes;
use tokio::sync::oneshot;

use crate::cache::{Shared, start_thread};
use crate::constants::{
    DELETE_INTERVAL, DISK_FULL_BACKOFF, MAX_OVERDUE_WRITE_BYTES, MAX_QUEUED_WRITE_BYTES,
    MAX_QUEUED_WRITES, WRITE_TIMEOUT,
};
use crate::file_name::{Key, Name};
use crate::index::footprint_bytes;
use crate::watchdog::Watchdog;

pub(crate) struct Writer {
    state: Arc<WriterState>,
    queue: SyncSender<Offer>,
}

struct Offer {
    key: Key,
    bytes: Bytes,
    done: oneshot::Sender<()>,
}

/// What the thread shares with those who offer it files.
struct WriterState {
    shared: Arc<Shared>,
    capacity_bytes: u64,
    /// The capacity, or less while the disk is full or down to its reserve.
    limit_bytes: AtomicU64,
    queued_bytes: AtomicU64,
    /// Whether the last caller gave up waiting for its write.
    is_behind: AtomicBool,
    watchdog: Watchdog,
}

impl Writer {
    pub fn start(shared: Arc<Shared>, capacity_bytes: u64) -> io::Result<Self> {
        let (limit_bytes, queued_bytes, is_behind) =
            (capacity_bytes.into(), 0.into(), false.into());
        let watchdog = Watchdog::new(WRITE_TIMEOUT);
        let state = Arc::new(WriterState {
            shared,
            capacity_bytes,
            limit_bytes,
            queued_bytes,
            is_behind,
            watchdog,
        });
        state.update_limit();
        let (queue, offers) = sync_channel(MAX_QUEUED_WRITES);
        let writer = Self { state: state.clone(), queue };
        start_thread("disk-write", move || state.run(&offers)).map(|()| writer)
    }

    /// Returns once the file is readable, declined or overdue.
    pub async fn offer(&self, key: Key, bytes: Bytes) {
        let WriterState { queued_bytes, is_behind, watchdog, .. } = &*self.state;
        let size_bytes = footprint_bytes(bytes.len() as u64);
        let most_bytes = self.state.queue_limit_bytes();
        let admit = |queued| (queued < most_bytes).then_some(queued + size_bytes);
        if watchdog.is_hung() || queued_bytes.fetch_update(Relaxed, Relaxed, admit).is_err() {
            return;
        }
        let (done, written) = oneshot::channel();
        if self.queue.try_send(Offer { key, bytes, done }).is_ok() {
            is_behind.store(watchdog.wait(size_bytes, written).await.is_none(), Relaxed);
        } else {
            queued_bytes.fetch_sub(size_bytes, Relaxed);
        }
    }

    pub fn limit_bytes(&self) -> u64 {
        self.state.limit_bytes.load(Relaxed)
    }

    /// Zero while offers are declined, so that nobody downloads a file for nothing.
    pub fn free_bytes(&self) -> u64 {
        let WriterState { shared, limit_bytes, queued_bytes, watchdog, .. } = &*self.state;
        let queued_bytes = queued_bytes.load(Relaxed);
        if watchdog.is_hung() || queued_bytes >= self.state.queue_limit_bytes() {
            return 0;
        }
        let index = shared.index.read();
        limit_bytes
            .load(Relaxed)
            .saturating_sub(index.used_bytes - index.unwanted_bytes + queued_bytes)
    }
}

impl WriterState {
    fn queue_limit_bytes(&self) -> u64 {
        if self.is_behind.load(Relaxed) { MAX_OVERDUE_WRITE_BYTES } else { MAX_QUEUED_WRITE_BYTES }
    }

    fn run(&self, offers: &Receiver<Offer>) {
        tidemark_env::give_way_to_woken_threads();
        let mut full_until = Instant::now();
        loop {
            let offer = offers.recv_timeout(DELETE_INTERVAL);
            self.delete_removed();
            if Instant::now() >= full_until {
                self.update_limit();
            }
            let Offer { key, bytes, done } = match offer {
                Ok(offer) => offer,
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) => return,
            };
            if let Err(error) = self.write(key, &bytes) {
                // From here on a new file takes the place of an old one, which a full disk allows.
                let used_bytes = self.shared.index.read().used_bytes;
                self.limit_bytes.store(used_bytes, Relaxed);
                if Instant::now() >= full_until {
                    tracing::warn!(%error, used_bytes, "cannot write to the disk cache");
                    full_until = Instant::now() + DISK_FULL_BACKOFF;
                }
            }
            self.queued_bytes.fetch_sub(footprint_bytes(bytes.len() as u64), Relaxed);
            self.watchdog.note_progress();
            let _ = done.send(());
        }
    }

    fn write(&self, key: Key, bytes: &[u8]) -> io::Result<()> {
        let name = Name { key, size_bytes: bytes.len() as u64, nonce: fastrand::u32(..) };
        let room = self.limit_bytes.load(Relaxed).checked_sub(footprint_bytes(name.size_bytes));
        if let Some(rest_bytes) = room.filter(|_| self.shared.index.read().get(key).is_none()) {
            self.shrink_to(rest_bytes);
            self.shared.folder.write(name, bytes)?;
            self.shared.index.write().add(name);
        }
        Ok(())
    }

    /// Lowers the limit below the capacity as far as the folder's reserve demands, and evicts to it.
    fn update_limit(&self) {
        let used_bytes = self.shared.index.read().used_bytes;
        let limit_bytes = self.capacity_bytes.min(self.shared.folder.max_bytes(used_bytes));
        self.limit_bytes.store(limit_bytes, Relaxed);
        if used_bytes > limit_bytes {
            self.shrink_to(limit_bytes);
        }
    }

    fn shrink_to(&self, limit_bytes: u64) {
        // The lock is let go after each file, since every read needs it.
        while self.shared.index.write().evict_above(limit_bytes) {}
        self.delete_removed();
    }

    fn delete_removed(&self) {
        let to_delete = std::mem::take(&mut self.shared.index.write().to_delete);
        to_delete.into_iter().for_each(|name| self.shared.folder.delete(name));
    }
}
