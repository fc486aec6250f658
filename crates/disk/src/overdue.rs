//! Counts the buffers that the disk still has, and that nobody waits for any more.
//!
//! A caller counts a request's memory only until it gives up, and then takes as much for the next.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct Overdue(watch::Sender<u64>);

/// Goes with a request's buffers.
pub(crate) struct Tracked {
    overdue_bytes: watch::Sender<u64>,
    size_bytes: u64,
    is_overdue: AtomicBool,
}

/// Stays with its caller. Once this is dropped the request is overdue, until the [`Tracked`] is too.
pub(crate) struct Awaited(pub Arc<Tracked>);

impl Overdue {
    pub fn bytes(&self) -> u64 {
        *self.0.borrow()
    }

    pub async fn wait_until_below(&self, limit_bytes: u64) {
        drop(self.0.subscribe().wait_for(|&bytes| bytes < limit_bytes).await);
    }

    pub fn track(&self, size_bytes: u64) -> Awaited {
        Awaited(Arc::new(Tracked {
            overdue_bytes: self.0.clone(),
            size_bytes,
            is_overdue: false.into(),
        }))
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        if Arc::strong_count(&self.0) > 1 {
            self.0.is_overdue.store(true, Relaxed);
            self.0.overdue_bytes.send_modify(|bytes| *bytes += self.0.size_bytes);
        }
    }
}

impl Drop for Tracked {
    fn drop(&mut self) {
        if *self.is_overdue.get_mut() {
            self.overdue_bytes.send_modify(|bytes| *bytes -= self.size_bytes);
        }
    }
}
