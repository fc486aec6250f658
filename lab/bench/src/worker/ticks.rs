//! A worker's tick: one timer, and one read for all the tasks that are caught up.
//!
//! A task leaves the ticks for whatever may make it wait: a commit, a backlog, a stalled read. So it
//! delays no other.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use futures::{Stream, StreamExt, future};
use tidemark_client::{Error, Waits};
use tidemark_payments::{Payment, State};
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_local;
use tokio::time::sleep_until;

use super::due_payments::DuePayments;
use super::shared::Shared;
use super::task_loop::TaskLoop;

/// A read's answers, and whether it had to wait for them.
pub(super) type Outcome<S> = Result<(<S as State>::Answers, bool), Error>;

/// State that is read for several tasks in one call.
pub(super) trait ReadAll: State<Error = Error> + Sized + 'static {
    /// Does [`State::read`] for each task, and gives it back as soon as that ends.
    fn read_all(
        tasks: Vec<Joined<Self>>,
    ) -> impl Stream<Item = (Joined<Self>, Outcome<Self>)> + Unpin + 'static;

    /// Shows it the task's input. An embedded store has no use for that.
    fn set_backlog(&mut self, _: Arc<DuePayments>) {}

    /// What the task has waited for so far. An embedded store does not say.
    fn waits(&self) -> Waits {
        Waits::default()
    }
}

pub(super) struct Ticks<S: ReadAll> {
    shared: Rc<Shared>,
    /// They wait for the next tick.
    joined: RefCell<Vec<Joined<S>>>,
    has_joined: Notify,
}

/// A task that the ticks run. It goes back to its own loop when this is dropped.
pub(super) struct Joined<S: ReadAll>(Option<(Box<TaskLoop<S>>, WayBack<S>)>);

type WayBack<S> = oneshot::Sender<Box<TaskLoop<S>>>;

impl<S: ReadAll> Joined<S> {
    /// Its state, and the payments to read for.
    pub fn parts(&mut self) -> (&mut S, &[Payment]) {
        self.task().parts()
    }

    fn task(&mut self) -> &mut TaskLoop<S> {
        &mut self.0.as_mut().expect("only a drop takes it").0
    }

    /// The worker no longer owns it.
    fn is_released(&self) -> bool {
        self.0.as_ref().is_none_or(|(_, back)| back.is_closed())
    }
}

impl<S: ReadAll> Drop for Joined<S> {
    fn drop(&mut self) {
        if let Some((task, back)) = self.0.take() {
            _ = back.send(task);
        }
    }
}

impl<S: ReadAll> Ticks<S> {
    pub fn new(shared: Rc<Shared>) -> Rc<Self> {
        let (joined, has_joined) = Default::default();
        Rc::new(Self { shared, joined, has_joined })
    }

    /// Runs `task` from the next tick on, until it has something else to do.
    pub async fn join(&self, task: Box<TaskLoop<S>>) -> Box<TaskLoop<S>> {
        let (back, returned) = oneshot::channel();
        self.keep(Joined(Some((task, back))));
        self.has_joined.notify_one();
        returned.await.expect("a drop sends it back")
    }

    /// Never ends.
    pub async fn run(self: Rc<Self>) {
        let shared = &self.shared;
        shared.started().await;
        let ticker = shared.ticker(shared.run_config.workers.tick);
        let mut tick = pin!(sleep_until(shared.origin()));
        loop {
            if self.joined.borrow().is_empty() {
                self.has_joined.notified().await;
            }
            tick.as_mut().await;
            let (now, mut due) = (shared.now(), self.joined.take());
            tick.as_mut().reset(shared.origin() + ticker.after(now));
            due.retain(|task| !task.is_released() && !shared.finishing.get());
            for mut idle in due.extract_if(.., |task| !task.task().begin_tick(now)) {
                if idle.task().can_wait_for_tick() {
                    self.keep(idle);
                }
            }
            let mut reads = S::read_all(due);
            let are_late = loop {
                tokio::select! {
                    biased;
                    read = reads.next() => match read {
                        Some(read) => finish(read).into_iter().for_each(|task| self.keep(task)),
                        None => break false,
                    },
                    () = tick.as_mut() => break true,
                }
            };
            if are_late {
                spawn_local(reads.for_each(|read| future::ready(_ = finish(read))));
            }
        }
    }

    fn keep(&self, task: Joined<S>) {
        self.joined.borrow_mut().push(task);
    }
}

/// Gives the task back if it has nothing to do before the next tick.
fn finish<S: ReadAll>((mut joined, outcome): (Joined<S>, Outcome<S>)) -> Option<Joined<S>> {
    if joined.is_released() {
        return None;
    }
    joined.task().take_outcome(outcome);
    joined.task().can_wait_for_tick().then_some(joined)
}
