//! A bound on the memory of reads that wait for object storage.
//!
//! Callers who give up and ask again do not take their first request back, so on a cold node such
//! reads pile up. A round of lookups goes through up to three stages:
//!
//! 1. If it is large, it stands in *line* for a *turn*.
//! 2. It runs for a *grace*, which is time enough for memory and the disk to answer.
//! 3. If it has still not ended, it needs a *place* for each lookup.
//!
//! It is turned away if it finds no places, or a full line while places are scarce. A busy disk turns
//! nothing away, and then only what callers may hold of a node bounds the line.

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
/// A round of this many lookups or more needs a turn, or nothing would bound those in their grace.
const MANY_LOOKUPS: usize = 48;
/// There are turns for this part of the room's size: the first, or the second once it is half full.
const TURN_PARTS: [u32; 2] = [2, 8];
/// The line holds this many keys and ranges for each place. At about 128 bytes each, that is an
/// eighth of the node's memory.
const LINE_RATIO: u32 = 16;

pub(crate) struct WaitingRoom {
    line: Semaphore,
    turns: Semaphore,
    places: Semaphore,
    size: u32,
}

impl WaitingRoom {
    pub fn new(memory_bytes: u64) -> Self {
        let size = (memory_bytes / MEMORY_PART / LOOKUP_BYTES).clamp(1, 1 << 24) as u32;
        let [line, turns, places] =
            [size * LINE_RATIO, size, size].map(|it| Semaphore::new(it as usize));
        Self { line, turns, places, size }
    }

    /// Runs `count` lookups of a read that has `read_len` in all, unless they have to wait and there
    /// is no room for them.
    pub async fn run<F: Future>(
        &self,
        env: &Env,
        count: usize,
        read_len: usize,
        disk_is_busy: impl Fn() -> bool,
        lookups: F,
    ) -> Option<F::Output> {
        let mut lookups = pin!(lookups);
        let turn = match count {
            ..MANY_LOOKUPS => None,
            _ => Some(self.turn(count, read_len, &disk_is_busy).await?),
        };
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

    /// `None` if the read is turned away.
    async fn turn(
        &self,
        count: usize,
        read_len: usize,
        disk_is_busy: impl Fn() -> bool,
    ) -> Option<SemaphorePermit<'_>> {
        let is_crowded = self.places.available_permits() < self.size as usize / 2;
        let in_line = self.line.try_acquire_many((self.size * LINE_RATIO).min(read_len as u32));
        if in_line.is_err() && is_crowded && !disk_is_busy() {
            return None;
        }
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
        let run =
            |count, graces| room.run(&env, count, count, || false, env.sleep(GRACE * graces / 2));
        let outcomes = tokio::join!(biased; run(70, 9), run(70, 9), run(30, 9), run(70, 1));
        assert_eq!(outcomes, (Some(()), None, Some(()), Some(())));
        assert_eq!(run(1000, 9).await, Some(()));
    }

    #[tokio::test(start_paused = true)]
    async fn lookups_that_wait_for_a_busy_disk_take_turns_and_are_not_turned_away() {
        let (env, room) = (Env::seeded(1), WaitingRoom::new(100 * MEMORY_PART * LOOKUP_BYTES));
        let run = |_| room.run(&env, 70, 70, || true, async { env.sleep(GRACE * 9).await });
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
        futures::future::join_all((0..200).map(|_| room.run(&env, 50, 50, || false, lookups())))
            .await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_line_turns_reads_away_only_while_others_wait_for_storage_and_the_disk_is_idle()
    {
        let (env, room) = (&Env::seeded(1), &WaitingRoom::new(100 * MEMORY_PART * LOOKUP_BYTES));
        let answered = async |places_taken, disk_is_busy| {
            let _places = room.places.try_acquire_many(places_taken).unwrap();
            let run = |_| {
                room.run(env, 64, 400, move || disk_is_busy, async { env.sleep(GRACE / 2).await })
            };
            futures::future::join_all((0..20).map(run)).await.into_iter().flatten().count()
        };
        // One has its turn at once, and four fit in the line.
        assert_eq!(answered(60, false).await, 5);
        assert_eq!(answered(60, true).await, 20);
        assert_eq!(answered(40, false).await, 20);
    }
}
