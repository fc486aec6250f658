//! When a task prefetches for the input that waits behind its present batch: see `journal/hot-task.md`.
//!
//! A prefetched query is looked up twice. So it is worth it only while the task's thread would otherwise wait:
//! when no other task of that thread is behind, or when a read has stalled.

use std::cell::Cell;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::Env;

use crate::ReadBatch;
use crate::constants::{READ_STALL, STALL_FACTOR};
use crate::owner_state::Owner;

thread_local! {
    /// The task that was last found behind on this thread.
    static LAST_BEHIND: Cell<Option<usize>> = const { Cell::new(None) };
}

/// A task's input that is polled, and waits behind the batch that is being read.
/// See [`Task::set_backlog`](crate::Task::set_backlog).
pub trait Backlog: Send + Sync + 'static {
    /// Whether the present batch had no room for all the input that was waiting. It is called for each read.
    fn is_behind(&self) -> bool;

    /// Adds the queries of the records that follow the present batch, up to about one more batch. It should leave
    /// out those that an earlier call has added.
    fn add_next_reads(&self, batch: &mut ReadBatch);
}

pub(crate) struct LookAhead {
    backlog: Box<dyn Backlog>,
    /// How long the last read took that needed a node.
    last_read: Mutex<Option<Duration>>,
}

impl LookAhead {
    pub fn new(backlog: impl Backlog) -> Self {
        Self { backlog: Box::new(backlog), last_read: Mutex::default() }
    }

    /// For a read that begins: whether its task is behind, and no other of this thread has been since its last.
    pub fn is_alone_behind(&self, owner: &Arc<Owner>) -> bool {
        let id = Some(Arc::as_ptr(owner).addr());
        self.backlog.is_behind() && LAST_BEHIND.replace(id) == id
    }

    pub fn next_reads(&self) -> ReadBatch {
        let mut batch = ReadBatch::default();
        self.backlog.add_next_reads(&mut batch);
        batch
    }

    /// Waits for `read`. If it is far slower than the last one, this calls `prefetch` beside it, and again after
    /// twice as long each time.
    pub async fn watch<F: Future>(
        &self,
        env: &Env,
        mut read: Pin<&mut F>,
        prefetch: impl Fn(&ReadBatch),
    ) -> F::Output {
        let (began, last_read) = (env.now(), *self.last_read.lock());
        let mut stall = READ_STALL.max(STALL_FACTOR * last_read.unwrap_or_default());
        // After a mass move all tasks begin with a full batch, and wait in a queue.
        let outcome = if last_read.is_none() && self.backlog.is_behind() {
            read.await
        } else {
            loop {
                if let Ok(outcome) = env.timeout(stall, read.as_mut()).await {
                    break outcome;
                }
                prefetch(&self.next_reads());
                stall *= 2;
            }
        };
        *self.last_read.lock() = Some(env.now() - began);
        outcome
    }
}
