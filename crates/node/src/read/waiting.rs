//! A bound on the memory of reads that wait for object storage.
//!
//! Callers who give up and ask again do not take their first request back, so on a cold node such
//! reads pile up. A read that memory or the disk answers needs no place here, and is never refused.
//! Large reads wait for a turn to start, and until then count only against their caller's share.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use tidemark_env::Env;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Lookups that take longer than this are taken to wait for object storage, unless the disk is busy.
/// To turn them away then would waste what the disk has done for them, just when it is scarce.
const GRACE: Duration = Duration::from_millis(50);
const MAX_GRACES: u32 = 40;
/// What one lookup holds while it waits, roughly.
const LOOKUP_BYTES: u64 = 4 << 10;
/// They may hold this part of the node's memory.
const MEMORY_PART: u64 = 4;
/// So many lookups or more wait for a turn to start, or there would be no bound on those that are
/// in their grace.
const MANY_LOOKUPS: usize = 48;
/// Turns are for this part of the room's size, and for the second once it is half full.
const TURN_PARTS: [u32; 2] = [2, 8];

pub(crate) struct WaitingRoom {
    places: Semaphore,
    turns: Semaphore,
    size: u32,
}

impl WaitingRoom {
    pub fn new(memory_bytes: u64) -> Self {
        let size = (memory_bytes / MEMORY_PART / LOOKUP_BYTES).clamp(1, 1 << 24) as u32;
        Self { places: Semaphore::new(size as usize), turns: Semaphore::new(size as usize), size }
    }

    /// Runs `count` lookups, unless they have to wait and there is no room for them.
    pub async fn run<F: Future>(
        &self,
        env: &Env,
        count: usize,
        disk_is_busy: impl Fn() -> bool,
        lookups: F,
    ) -> Option<F::Output> {
        let mut lookups = pin!(lookups);
        let turn = if count < MANY_LOOKUPS { None } else { self.turn(count).await };
        if let Some(found) = lookups.as_mut().now_or_never() {
            return Some(found);
        }
        for _ in 0..MAX_GRACES {
            if let Ok(found) = env.timeout(GRACE, lookups.as_mut()).await {
                return Some(found);
            }
            if !disk_is_busy() {
                break;
            }
        }
        let _places = self.places.try_acquire_many(self.size.min(count as u32)).ok()?;
        drop(turn);
        Some(lookups.await)
    }

    async fn turn(&self, count: usize) -> Option<SemaphorePermit<'_>> {
        let is_crowded = self.places.available_permits() < self.size as usize / 2;
        let price = count as u32 * TURN_PARTS[usize::from(is_crowded)];
        self.turns.acquire_many(price.min(self.size)).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_room_turns_away_only_lookups_that_wait_long() {
        let (env, room) = (Env::seeded(1), WaitingRoom::new(100 * MEMORY_PART * LOOKUP_BYTES));
        let run = |count, graces| room.run(&env, count, || false, env.sleep(GRACE * graces / 2));
        let outcomes = tokio::join!(biased; run(70, 9), run(70, 9), run(30, 9), run(70, 1));
        assert_eq!(outcomes, (Some(()), None, Some(()), Some(())));
        assert_eq!(run(1000, 9).await, Some(()));
    }

    #[tokio::test(start_paused = true)]
    async fn lookups_that_wait_for_a_busy_disk_take_turns_and_are_not_turned_away() {
        let (env, room) = (Env::seeded(1), WaitingRoom::new(100 * MEMORY_PART * LOOKUP_BYTES));
        let run = |_| room.run(&env, 70, || true, async { env.sleep(GRACE * 9).await });
        assert_eq!(futures::future::join_all((0..5).map(run)).await, [Some(()); 5]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_large_reads_starts_no_more_than_the_room_and_half_again() {
        let (env, room) = (Env::seeded(1), WaitingRoom::new(1000 * MEMORY_PART * LOOKUP_BYTES));
        let started = Semaphore::new(1500);
        let lookups = || async {
            let _memory = started.try_acquire_many(50).expect("too many have started");
            env.sleep(GRACE * 20).await;
        };
        futures::future::join_all((0..200).map(|_| room.run(&env, 50, || false, lookups()))).await;
    }
}
