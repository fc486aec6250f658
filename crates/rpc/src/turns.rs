//! Shares one serving thread among jobs: see `journal/noisy-job.md`.
//!
//! A connection runs for a [`TURN`] at a time, and counts for the job of its last read or segment. Once the
//! thread has been busy for that long it looks at its sockets and its disk reads, and then the job that has had least goes
//! next. A connection that waits is not read from, so a flood piles up in its caller.
//! While one job has the node to itself and no thread is full, its connections skip the queue.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidemark_env::{AccountId, Class, CpuAccount, Env, Instant, run_turn, yield_now};
use tidemark_limits::{FairQueue, Front};
use tokio::runtime::Handle;

use crate::Session;
use crate::constants::TURN;

thread_local! {
    /// For how long connections have run since the thread last looked at its sockets.
    static BUSY: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// For a serving thread to call before it sleeps.
pub(crate) fn note_idle() {
    BUSY.take();
}

pub(crate) struct ServingThread {
    pub runtime: Handle,
    /// Jobs are charged in microseconds of CPU time.
    pub queue: FairQueue<AccountId>,
}

/// What a connection's streams and its thread tell each other.
pub(crate) struct Seat {
    env: Env,
    /// For all threads: whether connections must queue for their turns.
    must_queue: Arc<AtomicBool>,
    state: Mutex<SeatState>,
}

#[derive(Default)]
struct SeatState {
    /// Empty if there is no account.
    job: String,
    account: Option<CpuAccount>,
    ready_at: Option<Instant>,
}

/// A connection's place in its thread's queue, and since when it has waited.
#[derive(Default)]
pub(crate) struct NextTurn(Option<(BoxFuture<'static, Front>, Instant)>);

impl Seat {
    pub fn new(env: Env, must_queue: Arc<AtomicBool>) -> Self {
        Self { env, must_queue, state: Mutex::default() }
    }

    /// The connection now works for `job`. All those whose jobs have no account share one place.
    pub fn serve(&self, job: &str, session: &dyn Session) -> AccountId {
        let mut state = self.state.lock();
        if state.job != job {
            // It may be a second job. If not, the next rebalancing says so.
            self.must_queue.store(true, Relaxed);
            state.account = session.account(job);
            state.job = state.account.as_ref().map(|_| job.into()).unwrap_or_default();
            self.env.work_for(state.account.as_ref());
        }
        AccountId::of(state.account.as_ref())
    }

    /// When the connection began to wait for its present turn.
    pub fn ready_at(&self) -> Option<Instant> {
        self.state.lock().ready_at
    }

    pub fn account_id(&self) -> AccountId {
        AccountId::of(self.state.lock().account.as_ref())
    }

    fn begin_turn(&self, ready_at: Instant) {
        let mut state = self.state.lock();
        state.ready_at = Some(ready_at);
        self.env.work_for(state.account.as_ref());
    }
}

impl NextTurn {
    /// Runs `work` once the connection's turn has come, and says for how long it ran. Call it on `thread`.
    pub fn poll_run<T>(
        &mut self,
        cx: &mut Context<'_>,
        (thread, seat): (&Arc<ServingThread>, &Seat),
        work: impl FnOnce(&mut Context<'_>) -> T,
    ) -> Poll<(T, Duration)> {
        let began = seat.env.now();
        if self.0.is_none() && !seat.must_queue.load(Relaxed) {
            seat.begin_turn(began);
            return Poll::Ready((
                run_turn(Class::Light, began + TURN, || work(cx)),
                seat.env.now() - began,
            ));
        }
        // The turn is charged to the place that it is taken from, though it may change the connection's job.
        // Otherwise that of new connections would never be, and each of them would go before all jobs.
        let job = seat.account_id();
        let front = match self.0.is_none().then(|| thread.queue.try_enter(1)).flatten() {
            Some(front) => front,
            None => {
                let (entered, _) = self.0.get_or_insert_with(|| {
                    let thread = thread.clone();
                    (async move { thread.queue.enter(&job).await }.boxed(), began)
                });
                ready!(entered.poll_unpin(cx))
            }
        };
        let waited_since = self.0.take().map(|(_, since)| since);
        seat.begin_turn(waited_since.unwrap_or(began));
        // By the wall clock, a job whose turn was preempted would then wait as long again for the others.
        let cpu_before = seat.env.thread_cpu_time();
        let outcome = run_turn(Class::Light, began + TURN, || work(cx));
        let took = seat.env.now() - began;
        let busy = BUSY.get() + took;
        BUSY.set(if busy < TURN { busy } else { Duration::ZERO });
        if waited_since.is_some() || busy >= TURN {
            let cpu = seat.env.thread_cpu_time().saturating_sub(cpu_before);
            thread.queue.charge(&job, cpu.as_micros() as u64);
            // Not at once, so that a connection with more to do is in the queue again by then.
            thread.runtime.spawn(async move {
                match busy < TURN {
                    true => yield_now().await,
                    // Tokio's yield ends only after the runtime has polled for I/O.
                    false => tokio::task::yield_now().await,
                }
                drop(front);
            });
        }
        Poll::Ready((outcome, took))
    }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, future, stream};
    use tidemark_env::{Platform, Pool};
    use tidemark_protocol::Refusal;
    use tidemark_protocol::wire::{self, Request, Requests, reply, request};

    use super::*;
    use crate::exchange;
    use crate::serving_threads::Threads;

    const STEP: Duration = Duration::from_micros(100);
    const STEPS_PER_CONNECTION: u32 = 2000;

    /// A service, and a clock that only its work moves. A read takes as many steps as its task's number.
    struct Steps {
        env: Env,
        /// The job of each step so far.
        done: Mutex<String>,
        accounts: [CpuAccount; 2],
        /// For how long the thread loses its core in every hundredth step of job `q`.
        preemption: Duration,
    }

    impl Platform for Steps {
        fn now(&self) -> Instant {
            let preemptions = self.done.lock().matches('q').count() as u32 / 100;
            Instant::at(self.thread_cpu_time() + self.preemption * preemptions)
        }

        fn thread_cpu_time(&self) -> Duration {
            STEP * self.done.lock().len() as u32
        }

        fn wall_clock_ms(&self) -> u64 {
            0
        }

        fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
            self.env.sleep(duration)
        }

        fn spawn(&self, _: Pool, task: BoxFuture<'static, ()>) {
            self.env.detach(task);
        }

        fn random(&self) -> u64 {
            0
        }
    }

    impl Session for Steps {
        fn account(&self, job: &str) -> Option<CpuAccount> {
            Some(self.accounts[usize::from(job == "q")].clone())
        }

        fn answer(
            self: Arc<Self>,
            request: request::Body,
        ) -> BoxFuture<'static, Result<reply::Body, Refusal>> {
            let request::Body::Read(read) = request else { unreachable!("only reads are sent") };
            Box::pin(async move {
                for _ in 0..read.task {
                    self.done.lock().push_str(&read.job);
                    if read.task > 1 {
                        yield_now().await;
                    }
                }
                Ok(reply::Body::Done(wire::Done {}))
            })
        }
    }

    /// Job `n` floods a thread, on which job `q` has one connection with short reads. Gives the steps from
    /// the first of `q` until one of the jobs is done. Connections that `are_new` name their job only
    /// with their first read.
    async fn steps_of_both(
        (connections, steps_per_read): (usize, u32),
        are_new: bool,
        preemption: Duration,
    ) -> String {
        let (done, accounts) = Default::default();
        let steps = Arc::new(Steps { env: Env::system(), done, accounts, preemption });
        let threads = Threads::start(&Env::new(steps.clone()), 1.try_into().unwrap()).unwrap();
        let all_here = Arc::new(tokio::sync::Barrier::new(connections + 1));
        let connect = |(job, task): (&'static str, u32)| {
            let read =
                request::Body::Read(wire::Read { job: job.into(), task, ..Default::default() });
            let request = Request { body: Some(read), ..Default::default() };
            let requests = vec![request; (STEPS_PER_CONNECTION / task) as usize];
            let messages = stream::iter([Requests { requests, ..Default::default() }]).boxed();
            let (steps, all_here) = (steps.clone(), all_here.clone());
            threads.run(|env, seat| async move {
                if job == "q" || !are_new {
                    seat.serve(job, &*steps);
                }
                all_here.wait().await;
                seat.serve(job, &*steps);
                exchange(env, steps, messages).count().await;
            })
        };
        let jobs = std::iter::repeat_n(("n", steps_per_read), connections).chain([("q", 1)]);
        future::join_all(jobs.map(connect)).await;
        let done = steps.done.lock();
        let end = done.rfind('q').min(done.rfind('n')).unwrap();
        done.get(done.find('q').unwrap()..end).unwrap_or_default().into()
    }

    fn longest_wait(steps: &str) -> Duration {
        STEP * steps.split('q').map(str::len).max().unwrap() as u32
    }

    #[tokio::test]
    async fn a_job_gets_half_a_thread_in_short_turns_however_another_floods_it() {
        for flood in [(1, 1), (20, 1), (1, 50), (20, 50)] {
            let steps = steps_of_both(flood, false, Duration::ZERO).await;
            let share = steps.matches('q').count() as f64 / steps.len() as f64;
            let longest_wait = longest_wait(&steps);
            assert!((0.45..0.55).contains(&share), "{share} beside {flood:?}");
            assert!(longest_wait <= 2 * TURN, "{longest_wait:?} beside {flood:?}");
        }
    }

    #[tokio::test]
    async fn a_job_is_not_charged_for_the_time_in_which_its_thread_had_no_core() {
        let steps = steps_of_both((2, 1), false, 40 * TURN).await;
        assert!(steps.contains('n') && longest_wait(&steps) <= 2 * TURN, "{steps}");
    }

    #[tokio::test]
    async fn a_job_does_not_wait_for_the_first_turn_of_each_new_connection() {
        let steps = steps_of_both((20, 1), true, Duration::ZERO).await;
        assert!(steps.contains('n') && longest_wait(&steps) <= 4 * TURN, "{steps}");
    }
}
