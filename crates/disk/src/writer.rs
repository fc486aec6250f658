//! The one thread that writes and frees chunks.
//!
//! The files of replicas that serve reads go before those of standbys. Their callers wait for as long as
//! the disk works at a modest rate, so a busy machine slows flushes and compactions and loses no new file.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};
use tidemark_tree::{Discard, FileWrite, Rank};
use tokio::sync::oneshot;

use crate::cache::{Shared, start_thread};
use crate::constants::{
    DELETE_INTERVAL, DISK_FULL_BACKOFF, MAX_OVERDUE_WRITE_BYTES, WRITE_COST_BYTES, WRITE_TIMEOUT,
};
use crate::overdue::Overdue;
use crate::overdue::Tracked;
use crate::space::Space;
use crate::watchdog::Watchdog;

pub(crate) struct Writer(Arc<WriterState>);

struct Offer {
    write: FileWrite,
    done: oneshot::Sender<()>,
    tracked: Arc<Tracked>,
}

/// What the thread shares with those who offer it chunks.
struct WriterState {
    shared: Arc<Shared>,
    /// The index gets less while the disk is full or down to its reserve.
    capacity_bytes: u64,
    queue: Mutex<Queue>,
    changed: Condvar,
    /// The writes that nobody waits for any more, in the order of [`Queue::offers`].
    overdue: [Overdue; 2],
    watchdog: Watchdog,
    /// No write begins while a test holds this.
    #[cfg(test)]
    gate: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Queue {
    /// Those of served replicas, and those of standbys.
    offers: [VecDeque<Offer>; 2],
    /// The cost of all, and of the one that is being written.
    cost_bytes: u64,
    is_closed: bool,
}

fn cost_bytes(write: &FileWrite) -> u64 {
    write.bytes.len() as u64 + WRITE_COST_BYTES
}

impl Writer {
    pub fn start(shared: Arc<Shared>, capacity_bytes: u64) -> io::Result<Self> {
        let mut space = Space::recover(shared.clone())?;
        let ((queue, changed, overdue), watchdog) =
            (Default::default(), Watchdog::new(WRITE_TIMEOUT));
        let state = Arc::new(WriterState {
            shared,
            capacity_bytes,
            queue,
            changed,
            overdue,
            watchdog,
            #[cfg(test)]
            gate: Default::default(),
        });
        state.update_capacity(&mut space);
        space.trim(0, || ());
        let writer = Self(state.clone());
        start_thread("disk-write", move || state.run(&mut space)).map(|()| writer)
    }

    /// Returns once the chunks are readable, declined or overdue. Until then the caller counts their
    /// memory, which is what bounds the queue.
    pub async fn offer(&self, write: FileWrite) {
        let WriterState { shared, queue, changed, overdue, watchdog, .. } = &*self.0;
        let rank = shared.index.rank(write.file.key);
        if self.declines(rank) {
            return;
        }
        let awaited = overdue[lane(rank)].track(write.bytes.len() as u64);
        let (done, written) = oneshot::channel();
        let queued_bytes = {
            let mut queue = queue.lock();
            queue.cost_bytes += cost_bytes(&write);
            queue.offers[lane(rank)].push_back(Offer { write, done, tracked: awaited.0.clone() });
            queue.cost_bytes
        };
        changed.notify_one();
        watchdog.wait_in_queue(queued_bytes, written).await;
    }

    pub fn declines(&self, rank: Rank) -> bool {
        self.0.watchdog.is_hung() || self.0.overdue[lane(rank)].bytes() >= MAX_OVERDUE_WRITE_BYTES
    }

    pub fn has_stalled(&self) -> bool {
        self.0.watchdog.has_stalled()
    }

    /// Writes block until the result is dropped.
    #[cfg(test)]
    pub async fn hang(&self) -> impl Sized {
        self.0.gate.lock().await
    }
}

fn lane(rank: Rank) -> usize {
    usize::from(rank < Rank::Served)
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.0.queue.lock().is_closed = true;
        self.0.changed.notify_one();
    }
}

impl WriterState {
    fn run(&self, space: &mut Space) {
        tidemark_env::Class::Upkeep.rank_thread();
        let mut full_until = Instant::now();
        loop {
            let (offer, is_closed) = self.next_offer();
            self.free_discards(space);
            if Instant::now() >= full_until {
                self.update_capacity(space);
            }
            space.trim(0, || self.watchdog.note_progress());
            let Offer { mut write, done, tracked } = match offer {
                Some(offer) => offer,
                None if is_closed => return,
                None => continue,
            };
            if let Err(error) = self.write(space, &mut write) {
                // From here on a new chunk takes the place of an old one, which a full disk allows.
                let used_bytes = self.shared.index.cached_bytes();
                self.shared.index.set_capacity_bytes(used_bytes);
                if Instant::now() >= full_until {
                    tracing::warn!(%error, used_bytes, "cannot write to the disk cache");
                    full_until = Instant::now() + DISK_FULL_BACKOFF;
                }
            }
            self.queue.lock().cost_bytes -= cost_bytes(&write);
            self.watchdog.note_progress();
            drop((write, tracked));
            let _ = done.send(());
        }
    }

    /// With whether the cache has been dropped.
    fn next_offer(&self) -> (Option<Offer>, bool) {
        let mut queue = self.queue.lock();
        if queue.cost_bytes == 0 && !queue.is_closed {
            self.changed.wait_for(&mut queue, DELETE_INTERVAL);
        }
        (queue.offers.iter_mut().find_map(VecDeque::pop_front), queue.is_closed)
    }

    fn write(&self, space: &mut Space, write: &mut FileWrite) -> io::Result<()> {
        #[cfg(test)]
        drop(self.gate.blocking_lock());
        let Some(removals) = self.shared.index.make_room(write) else { return Ok(()) };
        self.free_discards(space);
        space.write(write, || self.watchdog.note_progress())?;
        self.shared.index.commit(write, removals);
        Ok(())
    }

    /// Lowers the index's capacity as far as the folder's reserve demands.
    fn update_capacity(&self, space: &mut Space) {
        let Shared { folder, index, .. } = &*self.shared;
        let max_bytes = folder.max_bytes(index.cached_bytes() + space.spare_bytes());
        index.set_capacity_bytes(self.capacity_bytes.min(max_bytes));
        self.free_discards(space);
    }

    fn free_discards(&self, space: &mut Space) {
        let batches = std::iter::repeat_with(|| self.shared.index.take_discards());
        for discard in batches.take_while(|batch| !batch.is_empty()).flatten() {
            match discard {
                Discard::File(entry) => space.free(&entry),
                Discard::Ranges(entry, ranges) => {
                    if let Err(error) = space.free_ranges(&entry, &ranges) {
                        self.shared.forget(&entry, &error);
                    }
                }
            }
            self.watchdog.note_progress();
        }
    }
}
