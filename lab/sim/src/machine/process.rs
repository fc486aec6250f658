use std::fmt;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use tidemark_env::{Env, Instant, Platform, Pool};

use crate::constants::SHORTEST_SLEEP;
use crate::constants::WALL_CLOCK_ORIGIN;
use crate::machine::executor::ProcessState;
use crate::machine::{Clock, Executor};

/// A machine, which outlives the processes on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Host {
    /// The simulation's own tasks, such as the network and the faults. No fault stops them.
    Simulator,
    Node(usize),
    Worker(usize),
    /// External readers and the operator.
    Operator,
    /// A node on a copy of the bucket, with its client.
    Copy,
    Bucket,
    Log,
}

/// A set of tasks with one clock, which pause and die together.
#[derive(Clone)]
pub(crate) struct Process {
    executor: Arc<Executor>,
    pub(crate) id: usize,
    pub(crate) host: Host,
}

impl Process {
    pub(crate) fn start(executor: &Arc<Executor>, host: Host, clock: Clock) -> Self {
        let processes = &mut executor.state.lock().processes;
        processes.push(ProcessState { clock, alive: true, pauses: 0, parked: Vec::new() });
        Self { executor: executor.clone(), id: processes.len() - 1, host }
    }

    pub(crate) fn env(&self) -> Env {
        Env::new(Arc::new(self.clone()))
    }

    pub(crate) fn detach(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn(Pool::Serve, Box::pin(task));
    }

    pub(crate) fn sleep(&self, duration: Duration) -> Sleep {
        let mut state = self.executor.state.lock();
        let reading = state.processes[self.id].clock.reading(state.now);
        let deadline = reading.saturating_add(duration.max(SHORTEST_SLEEP));
        Sleep { process: self.clone(), deadline, id: state.next_id(), due: None }
    }

    pub(crate) fn is_alive(&self) -> bool {
        self.process_state(|process_state| process_state.alive)
    }

    pub(crate) fn is_running(&self) -> bool {
        self.process_state(|process_state| process_state.alive && process_state.pauses == 0)
    }

    /// None of its tasks is polled again.
    pub(crate) fn kill(&self) {
        self.executor.state.lock().kill(self.id);
    }

    /// Its clock runs on. Pauses may overlap: each needs its own resume.
    pub(crate) fn pause(&self) {
        self.process_state(|process_state| process_state.pauses += 1);
    }

    pub(crate) fn resume(&self) {
        self.process_state(|process_state| {
            process_state.pauses -= 1;
            process_state.parked.drain(..).for_each(Waker::wake);
        });
    }

    pub(crate) fn jump(&self, forward: Duration) {
        let mut state = self.executor.state.lock();
        state.processes[self.id].clock.jump(forward);
        let timers: Vec<_> = state.timers.extract_if(.., |_, timer| timer.0 == self.id).collect();
        drop(state);
        // Each sets itself again by the new clock.
        timers.into_iter().for_each(|(_, (_, waker))| waker.wake());
    }

    fn process_state<T>(&self, look: impl FnOnce(&mut ProcessState) -> T) -> T {
        look(&mut self.executor.state.lock().processes[self.id])
    }
}

impl Platform for Process {
    fn now(&self) -> Instant {
        let state = self.executor.state.lock();
        Instant::at(state.processes[self.id].clock.reading(state.now))
    }

    /// It drifts and jumps with the monotonic clock.
    fn wall_clock_ms(&self) -> u64 {
        (WALL_CLOCK_ORIGIN + (Platform::now(self) - Instant::default())).as_millis() as u64
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(self.sleep(duration))
    }

    fn spawn(&self, pool: Pool, task: BoxFuture<'static, ()>) {
        self.executor.spawn(self.id, pool, task);
    }

    fn random(&self) -> u64 {
        self.executor.rng.bits()
    }
}

impl fmt::Debug for Process {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}#{}", self.host, self.id)
    }
}

/// Waits for a reading of a process's clock.
pub(crate) struct Sleep {
    process: Process,
    deadline: Duration,
    id: u64,
    /// The true time for which its timer is set.
    due: Option<Duration>,
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let sleep = self.get_mut();
        let mut state = sleep.process.executor.state.lock();
        let due = state.processes[sleep.process.id].clock.reaches(sleep.deadline);
        if due <= state.now {
            return Poll::Ready(());
        }
        state.timers.insert((due, sleep.id), (sleep.process.id, cx.waker().clone()));
        sleep.due = Some(due);
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if let Some(due) = self.due {
            self.process.executor.state.lock().timers.remove(&(due, self.id));
        }
    }
}
