//! A platform that counts the timers that are set on it, and those that go off.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidemark_env::{Env, Instant, Platform, Pool};

pub struct CountedTimers {
    env: Env,
    count: AtomicUsize,
    expired: Arc<AtomicUsize>,
}

impl CountedTimers {
    pub fn new(env: Env) -> Self {
        Self { env, count: AtomicUsize::new(0), expired: Arc::default() }
    }

    pub fn count(&self) -> usize {
        self.count.load(Relaxed)
    }

    pub fn expired(&self) -> usize {
        self.expired.load(Relaxed)
    }
}

impl Platform for CountedTimers {
    fn now(&self) -> Instant {
        self.env.now()
    }

    fn wall_clock_ms(&self) -> u64 {
        self.env.wall_clock_ms()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.count.fetch_add(1, Relaxed);
        let expired = self.expired.clone();
        self.env.sleep(duration).map(move |()| _ = expired.fetch_add(1, Relaxed)).boxed()
    }

    fn spawn(&self, _: Pool, task: BoxFuture<'static, ()>) {
        self.env.detach(task);
    }

    fn random(&self) -> u64 {
        self.env.random()
    }
}
