//! Limits the memory of reads that wait for object storage, with two semaphores.
//!
//! A caller that times out and retries does not cancel its first request, so on a cold node such reads
//! pile up. A read that memory or the disk cache answers needs no miss permit, and is never refused.
//! Large reads queue for start permits, and meanwhile count only against their caller's quota.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use tidemark_env::Env;
use tidemark_limits::{BytePermit, ByteSemaphore};

use crate::constants::{
    LARGE_WAVE_LOOKUPS, MAX_MISS_GRACES, MISS_GRACE, MISS_GRACE_WITHOUT_DISK, MISS_MEMORY_DIVISOR,
    MISS_QUEUE_S, START_PERMITS_PER_LOOKUP, WAITING_LOOKUP_BYTES,
};

pub(crate) struct MissLimiter {
    /// The memory of lookups that wait beyond their grace period.
    misses: ByteSemaphore,
    /// Taken by a large wave until it ends or gets its miss permits.
    starts: ByteSemaphore,
    grace: Duration,
}

impl MissLimiter {
    pub fn new(memory_bytes: u64) -> Self {
        let limit = || ByteSemaphore::new(memory_bytes / MISS_MEMORY_DIVISOR, WAITING_LOOKUP_BYTES);
        Self { misses: limit(), starts: limit(), grace: MISS_GRACE }
    }

    /// Every miss then takes a GET, and lookups that wait for longer than the budget of GETs could
    /// serve them only take memory from the rows that would answer them.
    pub fn without_disk(memory_bytes: u64, gets_per_s: u32) -> Self {
        let Self { misses, starts, .. } = Self::new(memory_bytes);
        let useful_bytes = u64::from(gets_per_s) * MISS_QUEUE_S * WAITING_LOOKUP_BYTES;
        let capacity_bytes = misses.capacity_bytes().min(useful_bytes);
        let misses = ByteSemaphore::new(capacity_bytes, WAITING_LOOKUP_BYTES);
        Self { misses, starts, grace: MISS_GRACE_WITHOUT_DISK }
    }

    /// Runs `count` lookups, or returns `None` if they miss while the limit is reached.
    pub async fn run<F: Future>(
        &self,
        env: &Env,
        count: usize,
        disk_is_busy: impl Fn() -> bool,
        lookups: F,
    ) -> Option<F::Output> {
        let (mut lookups, bytes) = (pin!(lookups), count as u64 * WAITING_LOOKUP_BYTES);
        let is_large = count >= LARGE_WAVE_LOOKUPS;
        let start = if is_large { Some(self.start_permits(bytes).await) } else { None };
        if let Some(found) = lookups.as_mut().now_or_never() {
            return Some(found);
        }
        for _ in 0..MAX_MISS_GRACES {
            if let Ok(found) = env.timeout(self.grace, lookups.as_mut()).await {
                return Some(found);
            }
            if !disk_is_busy() {
                break;
            }
        }
        let _misses = self.misses.try_acquire(bytes.min(self.misses.capacity_bytes()))?;
        drop(start);
        Some(lookups.await)
    }

    async fn start_permits(&self, bytes: u64) -> BytePermit {
        let capacity_bytes = self.starts.capacity_bytes();
        let is_half_full = self.misses.available_bytes() + WAITING_LOOKUP_BYTES
            <= self.misses.capacity_bytes() / 2;
        let bytes = bytes * START_PERMITS_PER_LOOKUP[usize::from(is_half_full)];
        self.starts.acquire(bytes.min(capacity_bytes)).await
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::Semaphore;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_limiter_rejects_only_lookups_that_wait_long() {
        let (env, limiter) =
            (Env::seeded(1), MissLimiter::new(100 * MISS_MEMORY_DIVISOR * WAITING_LOOKUP_BYTES));
        let run =
            |count, graces| limiter.run(&env, count, || false, env.sleep(MISS_GRACE * graces / 2));
        let outcomes = tokio::join!(biased; run(70, 9), run(70, 9), run(30, 9), run(70, 1));
        assert_eq!(outcomes, (Some(()), None, Some(()), Some(())));
        assert_eq!(run(1000, 9).await, Some(()));
    }

    #[tokio::test(start_paused = true)]
    async fn without_a_disk_only_as_many_wait_as_the_gets_of_a_few_seconds_can_serve() {
        let (env, limiter) = (Env::seeded(1), MissLimiter::without_disk(1 << 40, 10));
        let run = |_| limiter.run(&env, 10, || false, env.sleep(MISS_GRACE));
        let outcomes = futures::future::join_all((0..20).map(run)).await;
        assert_eq!(outcomes.iter().flatten().count() as u64, MISS_QUEUE_S);
    }

    #[tokio::test(start_paused = true)]
    async fn lookups_that_wait_for_a_busy_disk_queue_and_are_not_rejected() {
        let (env, limiter) =
            (Env::seeded(1), MissLimiter::new(100 * MISS_MEMORY_DIVISOR * WAITING_LOOKUP_BYTES));
        let run = |_| limiter.run(&env, 70, || true, async { env.sleep(MISS_GRACE * 9).await });
        assert_eq!(futures::future::join_all((0..5).map(run)).await, [Some(()); 5]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_large_reads_starts_no_more_than_the_limit_and_half_again() {
        let (env, limiter) =
            (Env::seeded(1), MissLimiter::new(1000 * MISS_MEMORY_DIVISOR * WAITING_LOOKUP_BYTES));
        let started = Semaphore::new(1500);
        let lookups = || async {
            let _memory = started.try_acquire_many(50).expect("too many have started");
            env.sleep(MISS_GRACE * 20).await;
        };
        futures::future::join_all((0..200).map(|_| limiter.run(&env, 50, || false, lookups())))
            .await;
    }
}
