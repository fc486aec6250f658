//! Assigns a job's tasks to its workers, so that each worker reads from few nodes. No I/O.
//!
//! A worker's reads for one node leave in one message, and messages cost both sides more than the
//! lookups in them. So each worker is dedicated to one primary, and takes tasks of others only to
//! keep the load even.

#[cfg(test)]
mod tests;
mod zones;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::num::NonZero;

pub use self::zones::Zones;
use crate::constants::ASSIGNMENT_SLACK_PERCENT;

/// What [`assign_by_primary`] needs to know of a task.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TaskLoad {
    /// The address of its primary, from [`Client::locate`](crate::Client::locate).
    pub primary: String,
    /// Its load in any unit, such as records a second. An idle task counts as 1.
    pub weight: u64,
    /// The worker that has it now. One that is not below the number of workers has left.
    pub worker: Option<usize>,
}

/// Gives each task a worker, numbered from 0, so that tasks of the same primary run together.
///
/// - **Balanced.** A worker gets at most a tenth more than the mean weight, or as much more as whole
///   tasks force. A task that outweighs the mean counts as one full worker.
/// - **Sticky.** A task stays where it is, if that worker serves its primary and is not overloaded.
///   So a worker that joins gets only what the others have too much of.
/// - **Deterministic.** Every process that calls it with the same tasks gets the same answer.
///
/// It is only a matter of cost: any task can run on any worker. Call it whenever the job rebalances,
/// and after nodes have joined or left.
///
/// On 6 nodes it raised a job from 0.8 to 1.4 times RocksDB's work for each core. The client cannot
/// do it unasked, since the job assigns its own tasks. Use it if a worker runs several tasks and
/// there are several nodes. See journal/assignor.md.
///
/// ```
/// # use std::num::NonZero;
/// use tidemark_client::{Client, Error, TaskId, TaskLoad, assign_by_primary};
///
/// /// Each task comes with its records a second, and the worker that has it.
/// async fn rebalance(
///     client: &Client,
///     tasks: &[(TaskId, u64, Option<usize>)],
///     workers: NonZero<usize>,
/// ) -> Result<Vec<usize>, Error> {
///     let mut loads = Vec::new();
///     for (task, weight, worker) in tasks {
///         let primary = client.locate(task).await?.primary;
///         loads.push(TaskLoad { primary, weight: *weight, worker: *worker });
///     }
///     Ok(assign_by_primary(&loads, workers))
/// }
/// ```
pub fn assign_by_primary(tasks: &[TaskLoad], workers: NonZero<usize>) -> Vec<usize> {
    assign_by_zone(tasks, workers, &Zones::default())
}

/// As [`assign_by_primary`], but each task runs in its primary's zone, since traffic between zones is billed.
///
/// Balance comes first: a task runs elsewhere if that zone's workers are full, or if it has none.
pub fn assign_by_zone(tasks: &[TaskLoad], workers: NonZero<usize>, zones: &Zones) -> Vec<usize> {
    let heaviest_first = weigh(tasks, workers.get());
    let with_slack = total_weight(&heaviest_first) * (100 + ASSIGNMENT_SLACK_PERCENT) / 100;
    let limit = with_slack / workers.get() as u128;
    let mut worker_of_task = vec![0; tasks.len()];
    for mut zone in zones::share_out(&heaviest_first, workers.get(), zones, limit) {
        zone.tasks.sort_by_key(|task| (Reverse(task.weight), task.index));
        for (task, worker) in assign_in_zone(zone.tasks, zone.workers.len(), limit) {
            worker_of_task[task] = zone.workers[worker];
        }
    }
    worker_of_task
}

/// Each task's index, with its worker.
fn assign_in_zone(heaviest_first: Vec<Task>, workers: usize, limit: u128) -> Vec<(usize, usize)> {
    let mut assignment = Assignment {
        workers: vec![Worker::default(); workers],
        limit: limit.max(least_peak_load(&heaviest_first, workers)),
        placed: Vec::new(),
    };
    let mut by_primary = BTreeMap::<_, Vec<_>>::new();
    heaviest_first
        .into_iter()
        .for_each(|task| by_primary.entry(task.primary).or_default().push(task));
    let groups: Vec<_> = by_primary.into_values().collect();
    let mut left_over = Vec::new();
    for (group, dedicated) in groups.iter().zip(dedicate(&groups, workers)) {
        left_over.push(assignment.fill_dedicated(group, &dedicated));
    }
    left_over.sort_by_cached_key(|group| Reverse(total_weight(group)));
    left_over.iter().for_each(|group| assignment.fill_any(group));
    assignment.placed
}

/// Weights are 128 bits wide, so that no sum or product of them overflows.
#[derive(Clone, Copy)]
struct Task<'a> {
    index: usize,
    primary: &'a str,
    weight: u128,
    previous: Option<usize>,
}

fn total_weight(tasks: &[Task]) -> u128 {
    tasks.iter().map(|task| task.weight).sum()
}

/// The tasks, heaviest first. Those that need a worker to themselves weigh the mean of the other workers.
fn weigh(tasks: &[TaskLoad], workers: usize) -> Vec<Task<'_>> {
    let tasks = tasks.iter().enumerate().map(|(index, task)| Task {
        index,
        primary: &task.primary,
        weight: task.weight.max(1).into(),
        previous: task.worker.filter(|&worker| worker < workers),
    });
    let mut tasks: Vec<_> = tasks.collect();
    tasks.sort_by_key(|task| Reverse(task.weight));
    let (mut rest, mut alone) = (total_weight(&tasks), 0);
    while tasks.get(alone).is_some_and(|task| task.weight * (workers - alone) as u128 > rest) {
        rest -= tasks[alone].weight;
        alone += 1;
    }
    let mean = rest.div_ceil((workers - alone) as u128).max(1);
    tasks[..alone].iter_mut().for_each(|task| task.weight = mean);
    tasks
}

/// The highest load under the longest-processing-time rule, which ignores primaries.
fn least_peak_load(heaviest_first: &[Task], workers: usize) -> u128 {
    let mut loads = BinaryHeap::from(vec![Reverse(0); workers]);
    for task in heaviest_first {
        loads.peek_mut().expect("there is a worker").0 += task.weight;
    }
    loads.iter().map(|load| load.0).fold(0, u128::max)
}

/// For each primary's tasks, the workers that are dedicated to them. Their number follows the weight, by the
/// largest remainder method, and they are those that have the most of that weight already.
fn dedicate(groups: &[Vec<Task>], workers: usize) -> Vec<Vec<usize>> {
    let total: u128 = groups.iter().map(|group| total_weight(group)).sum();
    let exact: Vec<_> = groups.iter().map(|group| total_weight(group) * workers as u128).collect();
    let mut quotas: Vec<_> = exact.iter().map(|exact| (exact / total) as usize).collect();
    let mut by_remainder: Vec<_> = (0..groups.len()).collect();
    by_remainder.sort_by_key(|&group| Reverse(exact[group] % total));
    let spare = workers - quotas.iter().sum::<usize>();
    by_remainder.into_iter().take(spare).for_each(|group| quotas[group] += 1);

    let mut held = BTreeMap::<(usize, usize), u128>::new();
    for (group, tasks) in groups.iter().enumerate() {
        for (worker, weight) in tasks.iter().filter_map(|task| Some((task.previous?, task.weight)))
        {
            *held.entry((group, worker)).or_default() += weight;
        }
    }
    let mut held: Vec<_> = held.into_iter().collect();
    held.sort_by_key(|&(_, weight)| Reverse(weight));
    let (mut dedicated, mut free) =
        (vec![Vec::new(); groups.len()], BTreeSet::from_iter(0..workers));
    for ((group, worker), _) in held {
        if dedicated[group].len() < quotas[group] && free.remove(&worker) {
            dedicated[group].push(worker);
        }
    }
    let mut free = free.into_iter();
    for (dedicated, quota) in dedicated.iter_mut().zip(quotas) {
        dedicated.extend(free.by_ref().take(quota - dedicated.len()));
    }
    dedicated
}

struct Assignment<'a> {
    workers: Vec<Worker<'a>>,
    limit: u128,
    placed: Vec<(usize, usize)>,
}

#[derive(Clone, Default)]
struct Worker<'a> {
    load: u128,
    primaries: BTreeSet<&'a str>,
}

impl<'a> Assignment<'a> {
    /// Puts one primary's tasks on its own workers, heaviest first. Gives those that do not fit.
    fn fill_dedicated(&mut self, tasks: &[Task<'a>], dedicated: &[usize]) -> Vec<Task<'a>> {
        // The weight of the lighter tasks that hope to stay on each worker, so that few are displaced.
        let mut staying: BTreeMap<_, _> = dedicated.iter().map(|&worker| (worker, 0)).collect();
        for task in tasks {
            if let Some(sum) = task.previous.and_then(|it| staying.get_mut(&it)) {
                *sum += task.weight;
            }
        }
        let mut left_over = Vec::new();
        for task in tasks {
            if let Some(sum) = task.previous.and_then(|it| staying.get_mut(&it)) {
                *sum -= task.weight;
            }
            let with_room = staying.iter().filter(|(worker, _)| self.fits(**worker, task.weight));
            let best = with_room.min_by_key(|&(&worker, staying)| {
                (task.previous != Some(worker), self.workers[worker].load + staying)
            });
            match best {
                Some((&worker, _)) => self.place(task, worker),
                None => left_over.push(*task),
            }
        }
        left_over
    }

    /// Puts one primary's remaining tasks on as few more workers as have room.
    fn fill_any(&mut self, tasks: &[Task<'a>]) {
        let mut rest = total_weight(tasks);
        for task in tasks {
            let all = 0..self.workers.len();
            let with_room = all.clone().filter(|&worker| self.fits(worker, task.weight));
            let best = with_room.min_by_key(|&worker| {
                let Worker { load, primaries } = &self.workers[worker];
                let moves = task.previous != Some(worker);
                (!primaries.contains(task.primary), !self.fits(worker, rest), moves, *load)
            });
            let least_loaded = || all.min_by_key(|&worker| self.workers[worker].load);
            self.place(task, best.or_else(least_loaded).expect("there is a worker"));
            rest -= task.weight;
        }
    }

    fn fits(&self, worker: usize, weight: u128) -> bool {
        self.workers[worker].load + weight <= self.limit
    }

    fn place(&mut self, task: &Task<'a>, worker: usize) {
        self.workers[worker].load += task.weight;
        self.workers[worker].primaries.insert(task.primary);
        self.placed.push((task.index, worker));
    }
}
