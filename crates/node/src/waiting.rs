//! A bound on the memory of reads that wait for object storage.
//!
//! Callers who give up and ask again do not take their first request back, so on a cold node such
//! reads pile up. A read that memory or the disk answers needs no place here, and is never refused.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use tidemark_env::Env;
use tokio::sync::Semaphore;

/// Lookups that take longer than this are taken to wait for object storage.
const GRACE: Duration = Duration::from_millis(50);
/// What one lookup holds while it waits, roughly.
const LOOKUP_BYTES: u64 = 4 << 10;
/// They may hold this part of the node's memory.
const MEMORY_PART: u64 = 4;

pub(crate) struct WaitingRoom {
    places: Semaphore,
    size: u32,
}

impl WaitingRoom {
    pub fn new(memory_bytes: u64) -> Self {
        let size = (memory_bytes / MEMORY_PART / LOOKUP_BYTES).clamp(1, 1 << 24) as u32;
        Self { places: Semaphore::new(size as usize), size }
    }

    /// Runs `count` lookups, unless they have to wait and there is no room for them.
    pub async fn run<F: Future>(&self, env: &Env, count: usize, lookups: F) -> Option<F::Output> {
        let mut lookups = pin!(lookups);
        if let Some(found) = lookups.as_mut().now_or_never() {
            return Some(found);
        }
        if let Ok(found) = env.timeout(GRACE, lookups.as_mut()).await {
            return Some(found);
        }
        let _places = self.places.try_acquire_many(self.size.min(count as u32)).ok()?;
        Some(lookups.await)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_room_turns_away_only_lookups_that_wait_long() {
        let (env, room) = (Env::seeded(1), WaitingRoom::new(100 * MEMORY_PART * LOOKUP_BYTES));
        let run = |count, graces| room.run(&env, count, env.sleep(GRACE * graces / 2));
        let outcomes = tokio::join!(biased; run(70, 9), run(70, 9), run(30, 9), run(70, 1));
        assert_eq!(outcomes, (Some(()), None, Some(()), Some(())));
        assert_eq!(run(1000, 9).await, Some(()));
    }
}
