//! Divides the CPU time of threads among those that they work for.
//!
//! Reading a thread's CPU clock is a system call. So a thread goes on working for one account until it
//! is told of another, and reads the clock only then, and now and again.

use std::cell::RefCell;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::Env;

/// A thread that stays with one account adds to it at one in this many calls.
const CALLS_PER_SETTLEMENT: u32 = 32;

/// A sum of CPU time. Clones share it.
#[derive(Clone, Default)]
pub struct CpuAccount(Arc<AtomicU64>);

/// Tells accounts apart while they live. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct AccountId(usize);

#[derive(Default)]
struct Meter {
    account: Option<CpuAccount>,
    settled_at: Duration,
    calls: u32,
}

thread_local! {
    static METER: RefCell<Meter> = RefCell::default();
}

impl CpuAccount {
    /// The time so far.
    pub fn total(&self) -> Duration {
        Duration::from_nanos(self.0.load(Relaxed))
    }

    /// Whether it has a clone, which may yet add to it.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// Adds the time of each poll of `task`, at two system calls for each.
    pub fn charge<F: Future>(self, env: Env, task: F) -> impl Future<Output = F::Output> {
        let mut task = Box::pin(task);
        poll_fn(move |cx| {
            env.work_for(Some(&self));
            let polled = task.as_mut().poll(cx);
            env.work_for(None);
            polled
        })
    }
}

impl AccountId {
    /// That of `account`.
    pub fn of(account: Option<&CpuAccount>) -> Self {
        Self(account.map_or(0, |it| Arc::as_ptr(&it.0).addr()))
    }

    /// That of the account which this thread works for.
    pub fn current() -> Option<Self> {
        METER.with_borrow(|meter| meter.account.as_ref().map(|it| Self::of(Some(it))))
    }
}

impl Env {
    /// From now on, this thread's CPU time goes to `account`.
    pub fn work_for(&self, account: Option<&CpuAccount>) {
        METER.with_borrow_mut(|meter| {
            meter.calls += 1;
            let is_same = AccountId::of(account) == AccountId::of(meter.account.as_ref());
            if is_same && meter.calls < CALLS_PER_SETTLEMENT {
                return;
            }
            let now = self.0.thread_cpu_time();
            if let Some(CpuAccount(total_ns)) = &meter.account {
                total_ns.fetch_add(now.saturating_sub(meter.settled_at).as_nanos() as u64, Relaxed);
            }
            *meter = Meter { account: account.cloned(), settled_at: now, calls: 0 };
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn tasks_that_share_a_thread_are_charged_for_their_own_time() {
        let (env, [light, heavy]) = (Env::system(), [(); 2].map(|()| CpuAccount::default()));
        let compute = async |ms| {
            for _ in 0..ms {
                let until = env.0.thread_cpu_time() + Duration::from_millis(1);
                while env.0.thread_cpu_time() < until {}
                crate::yield_now().await;
            }
        };
        let began = env.0.thread_cpu_time();
        let charged = |account: &CpuAccount, ms| account.clone().charge(env.clone(), compute(ms));
        futures::join!(charged(&light, 5), charged(&heavy, 50), compute(20));
        let rest = env.0.thread_cpu_time() - began - light.total() - heavy.total();
        let ms = [light.total(), heavy.total(), rest].map(|it| it.as_millis());
        assert!(ms[0] >= 5 && ms[1] >= 50 && ms[2] >= 20, "{ms:?}");
    }
}
