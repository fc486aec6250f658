//! Runs the tasks of many processes on one thread, in virtual time.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidemark_env::Pool;

use crate::constants::MAX_POLLS_PER_S;
use crate::machine::Clock;
use crate::rng::SeededRng;

/// The future given to [`Executor::run`], which belongs to no process.
const MAIN: u64 = 0;

pub(crate) struct Executor {
    pub(super) rng: SeededRng,
    /// The longest that a flush or a compaction is descheduled at a time.
    stall: Duration,
    woken: Arc<Mutex<Vec<u64>>>,
    pub(super) state: Mutex<State>,
}

/// Why a run could not go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stuck {
    /// Tasks keep running while time stands still.
    Livelock,
    /// No task is ready and no timer is set.
    Deadlock,
}

#[derive(Default)]
pub(super) struct State {
    pub(super) now: Duration,
    pub(super) processes: Vec<ProcessState>,
    /// By true time, then by id. Each has its process.
    pub(super) timers: BTreeMap<(Duration, u64), (usize, Waker)>,
    last_id: u64,
    tasks: BTreeMap<u64, Task>,
    /// Sorted, so that the choice among them does not depend on the order of waking.
    ready: Vec<u64>,
    /// Futures to drop once no lock is held and no task is running.
    ended: Vec<BoxFuture<'static, ()>>,
    running_on: Option<Pool>,
    schedule_hash: u64,
}

pub(super) struct ProcessState {
    pub(super) clock: Clock,
    pub(super) alive: bool,
    pub(super) pauses: u32,
    /// Tasks that became ready during a pause.
    pub(super) parked: Vec<Waker>,
}

struct Task {
    process: usize,
    pool: Pool,
    stalled_until: Duration,
    waker: Waker,
    /// Taken out while it is polled.
    future: Option<BoxFuture<'static, ()>>,
}

struct Alarm {
    task: u64,
    woken: Arc<Mutex<Vec<u64>>>,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.woken.lock().push(self.task);
    }
}

impl Executor {
    pub(crate) fn new(seed: u64, stall: Duration) -> Arc<Self> {
        let (woken, state) = Default::default();
        Arc::new(Self { rng: SeededRng::new(seed), stall, woken, state })
    }

    /// True time, which no process can read.
    pub(crate) fn now(&self) -> Duration {
        self.state.lock().now
    }

    /// A hash of which task ran when.
    pub(crate) fn schedule_hash(&self) -> u64 {
        self.state.lock().schedule_hash
    }

    /// The pool of the task that is running.
    pub(crate) fn running_on(&self) -> Option<Pool> {
        self.state.lock().running_on
    }

    /// Runs all tasks until `main` is done.
    pub(crate) fn run<T>(&self, main: impl Future<Output = T>) -> Result<T, Stuck> {
        let (mut main, waker) = (pin!(main), self.waker(MAIN));
        waker.wake_by_ref();
        let (mut second, mut polls) = (0, 0);
        loop {
            let ended = std::mem::take(&mut self.state.lock().ended);
            drop(ended);
            match self.choose() {
                Some(MAIN) => match main.as_mut().poll(&mut Context::from_waker(&waker)) {
                    Poll::Ready(output) => return Ok(output),
                    Poll::Pending => {}
                },
                Some(task) => self.poll(task),
                None => {
                    let now_s = self.advance()?.as_secs();
                    if std::mem::replace(&mut second, now_s) != now_s {
                        polls = 0;
                    }
                }
            }
            polls += 1;
            if polls > MAX_POLLS_PER_S {
                return Err(Stuck::Livelock);
            }
        }
    }

    /// Drops every task. They refer to the executor, so nothing is freed without this.
    pub(crate) fn shut_down(&self) {
        loop {
            let mut state = self.state.lock();
            (0..state.processes.len()).for_each(|process| state.kill(process));
            let ended = std::mem::take(&mut state.ended);
            drop(state);
            if ended.is_empty() {
                return;
            }
        }
    }

    pub(super) fn spawn(&self, process: usize, pool: Pool, future: BoxFuture<'static, ()>) {
        let mut state = self.state.lock();
        if !state.processes[process].alive {
            return state.ended.push(future);
        }
        let id = state.next_id();
        let (waker, future) = (self.waker(id), Some(future));
        waker.wake_by_ref();
        state
            .tasks
            .insert(id, Task { process, pool, stalled_until: Duration::ZERO, waker, future });
    }

    fn waker(&self, task: u64) -> Waker {
        Arc::new(Alarm { task, woken: self.woken.clone() }).into()
    }

    fn choose(&self) -> Option<u64> {
        let mut state = self.state.lock();
        for task in self.woken.lock().drain(..) {
            if let Err(index) = state.ready.binary_search(&task) {
                state.ready.insert(index, task);
            }
        }
        if state.ready.is_empty() {
            return None;
        }
        let index = self.rng.below(state.ready.len());
        let task = state.ready.remove(index);
        let step = task ^ (state.now.as_nanos() as u64).rotate_left(24);
        state.schedule_hash =
            (state.schedule_hash.rotate_left(5) ^ step).wrapping_mul(0x1_0000_01b3);
        Some(task)
    }

    fn poll(&self, id: u64) {
        let Some((mut future, waker)) = self.admit(id) else { return };
        let done = future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready();
        let mut state = self.state.lock();
        state.running_on = None;
        match state.tasks.get_mut(&id) {
            Some(task) if !done => task.future = Some(future),
            _ => {
                state.tasks.remove(&id);
                state.ended.push(future);
            }
        }
    }

    /// Takes out a task's future, unless the task is gone, paused or stalled.
    fn admit(&self, id: u64) -> Option<(BoxFuture<'static, ()>, Waker)> {
        let state = &mut *self.state.lock();
        let task = state.tasks.get_mut(&id).filter(|task| task.stalled_until <= state.now)?;
        let process_state = &mut state.processes[task.process];
        if process_state.pauses > 0 {
            process_state.parked.push(task.waker.clone());
            return None;
        }
        if task.pool != Pool::Serve && !self.stall.is_zero() && self.rng.one_in(8) {
            task.stalled_until = state.now + self.rng.up_to(self.stall);
            // True time decides, so that a jump of the process's clock leaves this timer alone.
            state.timers.insert((task.stalled_until, id), (usize::MAX, task.waker.clone()));
            return None;
        }
        state.running_on = Some(task.pool);
        Some((task.future.take()?, task.waker.clone()))
    }

    /// Moves time on to the next timer, and fires all that are due then.
    fn advance(&self) -> Result<Duration, Stuck> {
        let mut state = self.state.lock();
        let &(due, _) = state.timers.keys().next().ok_or(Stuck::Deadlock)?;
        state.now = due;
        let fired: Vec<_> = state.timers.extract_if(..=(due, u64::MAX), |_, _| true).collect();
        drop(state);
        fired.into_iter().for_each(|(_, (_, waker))| waker.wake());
        Ok(due)
    }
}

impl State {
    pub(super) fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub(super) fn kill(&mut self, process: usize) {
        self.processes[process].alive = false;
        let tasks = self.tasks.extract_if(.., |_, task| task.process == process);
        self.ended.extend(tasks.filter_map(|(_, task)| task.future));
    }
}

#[cfg(test)]
mod tests {
    use futures::channel::oneshot;
    use tidemark_env::yield_now;

    use super::*;
    use crate::machine::{Host, Process};

    const SECOND: Duration = Duration::from_secs(1);

    fn processes(clock: Clock) -> (Arc<Executor>, Process, Process) {
        let executor = Executor::new(1, Duration::ZERO);
        let simulator = Process::start(&executor, Host::Simulator, Clock::TRUE);
        let node = Process::start(&executor, Host::Node(0), clock);
        (executor, simulator, node)
    }

    #[test]
    fn a_sleep_follows_its_own_clock_through_drift_and_jumps() {
        let (executor, simulator, node) = processes(Clock::new(SECOND * 500, 2_000_000));
        let sleeper = node.env().spawn(node.sleep(SECOND * 10));
        let run = executor.run(async {
            simulator.sleep(SECOND).await;
            node.jump(SECOND * 4);
            sleeper.await;
        });
        assert_eq!((run, executor.now()), (Ok(()), SECOND * 3));
    }

    #[test]
    fn a_paused_process_does_nothing_until_it_is_resumed() {
        let (executor, simulator, node) = processes(Clock::TRUE);
        let clock = executor.clone();
        node.pause();
        let ran_at = node.env().spawn(async move { clock.now() });
        let run = executor.run(async {
            simulator.sleep(SECOND * 30).await;
            node.resume();
            ran_at.await
        });
        assert_eq!(run, Ok(SECOND * 30));
    }

    #[test]
    fn killing_a_process_drops_its_tasks() {
        let (executor, _, node) = processes(Clock::TRUE);
        let (sender, receiver) = oneshot::channel();
        node.env().detach(async move { sender.send(()).unwrap() });
        node.kill();
        assert_eq!(executor.run(receiver), Ok(Err(oneshot::Canceled)));
    }

    #[test]
    fn a_task_that_spins_is_a_livelock() {
        let (executor, simulator, node) = processes(Clock::TRUE);
        node.env().detach(async {
            loop {
                yield_now().await;
            }
        });
        assert_eq!(executor.run(simulator.sleep(SECOND)), Err(Stuck::Livelock));
    }
}
