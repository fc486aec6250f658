//! How the threads of the [scheduler](super::scheduler)'s backlog run its reads.

use std::cell::Cell;
use std::future::poll_fn;
use std::time::Duration;

use tidemark_env::{Class, CpuAccount, Env, Pool, Spawned, run_turn};
use tidemark_rpc::TURN;

use super::Slot;

thread_local! {
    /// For how long the backlog has run since this thread last offered its core to others.
    static BUSY: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Runs the `work` that has `slot` on the backlog's threads, in turns that count for its job's `account`.
pub(crate) fn in_backlog<F: Future<Output: Send> + Send + 'static>(
    (env, account): (Env, Option<CpuAccount>),
    slot: Slot,
    work: impl FnOnce(Slot) -> F,
) -> Spawned<F::Output> {
    let (gives_way, mut work, spawner) = (slot.gives_way(), Box::pin(work(slot)), env.clone());
    let in_turns = poll_fn(move |cx| {
        env.work_for(account.as_ref());
        let began = env.now();
        let polled = run_turn(Class::Backlog, began + TURN, || work.as_mut().poll(cx));
        if gives_way {
            let busy = BUSY.take() + (env.now() - began);
            if busy < TURN { BUSY.set(busy) } else { env.yield_core() }
        }
        polled
    });
    spawner.spawn_on(Pool::Backlog, in_turns)
}
