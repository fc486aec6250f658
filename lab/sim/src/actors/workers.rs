//! Workers, and the framework that assigns tasks to them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, MutexGuard};
use tidemark_client::Client;
use tidemark_protocol::LogEpoch;

use crate::actors::{owner, without_log};
use crate::constants::POLL_EVERY;
use crate::machine::{Host, Process, Socket};
use crate::plan::Plan;
use crate::world::World;

pub(crate) struct Workers {
    processes: Vec<Mutex<Option<Process>>>,
    assignments: Vec<Mutex<Assignment>>,
    idle: AtomicBool,
}

#[derive(Default)]
pub(super) struct Assignment {
    pub(super) worker: usize,
    /// How many commits the task's owners have been told are saved.
    pub(super) commits: u64,
    /// The owner that has gone idle, and makes no more calls.
    pub(super) resting: Option<LogEpoch>,
}

impl Workers {
    pub(crate) fn new(plan: &Plan) -> Self {
        let assign =
            |task| Mutex::new(Assignment { worker: task % plan.workers, ..Assignment::default() });
        Self {
            processes: (0..plan.workers).map(|_| Mutex::default()).collect(),
            assignments: (0..plan.tasks).map(assign).collect(),
            idle: AtomicBool::new(false),
        }
    }

    pub(crate) fn alive(&self) -> Vec<Process> {
        self.processes.iter().filter_map(|it| it.lock().clone()).filter(Process::is_alive).collect()
    }

    /// Gives `task` to a worker other than `from`. The old owner finds out late, or only by being fenced.
    pub(crate) fn move_task(&self, task: usize, from: Host) {
        let mut assignment = self.assignment(task);
        let mut others = (1..).map(|step| (assignment.worker + step) % self.processes.len());
        assignment.worker =
            others.find(|worker| Host::Worker(*worker) != from).expect("there are two");
    }

    pub(crate) fn commits(&self, task: usize) -> u64 {
        self.assignment(task).commits
    }

    /// Has every owner end its transaction, and then stay open without a call.
    pub(crate) fn idle(&self) {
        self.idle.store(true, Ordering::Relaxed);
    }

    /// Has owners that open from now on work again, and gives the first worker only `task`.
    pub(crate) fn resume_alone(&self, task: usize) {
        for (index, assignment) in self.assignments.iter().enumerate() {
            assignment.lock().worker = usize::from(index != task);
        }
        self.idle.store(false, Ordering::Relaxed);
    }

    pub(crate) fn busy_task(&self) -> Option<usize> {
        self.assignments.iter().position(|assignment| assignment.lock().resting.is_none())
    }

    pub(super) fn is_idle(&self) -> bool {
        self.idle.load(Ordering::Relaxed)
    }

    pub(super) fn is_assigned(&self, task: usize, worker: &Process) -> bool {
        Host::Worker(self.assignment(task).worker) == worker.host
    }

    pub(super) fn assignment(&self, task: usize) -> MutexGuard<'_, Assignment> {
        self.assignments[task].lock()
    }
}

pub(super) fn start(world: &Arc<World>, worker: usize) {
    let mut slot = world.workers.processes[worker].lock();
    if slot.as_ref().is_some_and(Process::is_alive) {
        return;
    }
    let process = slot.insert(world.start(Host::Worker(worker)));
    let client = connect(world, process);
    for task in 0..world.plan.tasks {
        process.detach(run(world.clone(), process.clone(), client.clone(), task));
        if world.plan.takes_snapshots {
            process.detach(without_log::run(world.clone(), process.clone(), client.clone(), task));
        }
    }
    let client_counts = ClientCounts { world: world.clone(), client };
    process.detach(async move {
        let _tally = client_counts;
        std::future::pending().await
    });
}

/// Counts, when its worker dies, the situations that show only in the client's metrics.
struct ClientCounts {
    world: Arc<World>,
    client: Client,
}

impl Drop for ClientCounts {
    fn drop(&mut self) {
        for (metric, value) in self.client.metrics() {
            let situation = match metric {
                "discarded_answers" => "answer overtaken by the floor",
                "hedged_reads" | "standby_reads" => "read sent to the standby",
                "filter_loads" => "owner's filter loaded",
                "filtered_gets" => "get answered by the owner's filter",
                "resent_segments" => "segment sent again",
                "blocked_ms" => "millisecond blocked on a full tail",
                _ => continue,
            };
            self.world.trace.add(situation, value);
        }
    }
}

pub(super) fn connect(world: &Arc<World>, process: &Process) -> Client {
    let network = Arc::new(Socket { world: world.clone(), caller: process.clone() });
    Client::on(process.env(), network, world.plan.client.clone())
}

async fn run(world: Arc<World>, worker: Process, client: Client, task: usize) {
    loop {
        worker.sleep(worker.env().jitter(POLL_EVERY)).await;
        if world.workers.is_assigned(task, &worker) {
            owner::own(&world, &worker, &client, task).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::channel::oneshot;
    use futures::future::select;

    use super::*;
    use crate::oracle::convergence;
    use crate::plan::Partition;
    use crate::trace::Trace;

    /// Empty commits reach no node, so such an owner could not know that its store was dropped.
    #[test]
    fn owners_are_not_sent_to_rest_while_a_dropped_partition_has_only_empty_commits() {
        let rest = |dropped| {
            let world = &World::new(0, Trace::new(oneshot::channel().0), false);
            world.facts.of(Partition { task: 0, store: 0 }).dropped = dropped;
            let commits = async {
                for _ in 0..20 {
                    world.sleep(Duration::from_secs(1)).await;
                    (0..world.plan.tasks)
                        .for_each(|task| world.workers.assignment(task).commits += 1);
                }
            };
            let story = select(Box::pin(convergence::check(world)), Box::pin(commits));
            assert!(world.executor.run(story).is_ok());
            world.executor.shut_down();
            world.workers.is_idle()
        };
        assert_eq!([rest(false), rest(true)], [true, false]);
    }
}
