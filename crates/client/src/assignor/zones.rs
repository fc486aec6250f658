//! Chooses each task's zone: its primary's, as far as that zone's workers can carry it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::Task;
use crate::constants::{ASSIGNMENT_SLACK_PERCENT, FEW_WORKERS_SHORT};

/// The availability zones of a job's workers and of the nodes, for [`assign_by_zone`](super::assign_by_zone).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Zones {
    /// Each worker's, by its number. Workers that have none count as one more zone.
    pub workers: Vec<String>,
    /// Each primary's, by its address: `primary_zone` from [`Client::locate`](crate::Client::locate).
    pub nodes: BTreeMap<String, String>,
}

/// One zone's workers, and the tasks that they are to run.
#[derive(Default)]
pub(super) struct ZoneShare<'a> {
    pub workers: Vec<usize>,
    pub tasks: Vec<Task<'a>>,
    load: u128,
}

fn normalized(zone: Option<&String>) -> String {
    zone.map(|zone| zone.trim().to_ascii_lowercase()).unwrap_or_default()
}

/// Shares the tasks out so that no zone has over `limit` for each worker, unless all are full.
pub(super) fn share_out<'a>(
    heaviest_first: &[Task<'a>],
    workers: usize,
    zones: &Zones,
    limit: u128,
) -> impl Iterator<Item = ZoneShare<'a>> + use<'a> {
    let of_workers = Vec::from_iter((0..workers).map(|at| normalized(zones.workers.get(at))));
    let mut shares = BTreeMap::<_, ZoneShare>::new();
    for (worker, zone) in of_workers.iter().enumerate() {
        shares.entry(zone.clone()).or_default().workers.push(worker);
    }
    let home = |task: &Task| normalized(zones.nodes.get(task.primary));
    let present = |task: &Task| task.previous.map(|worker| of_workers[worker].clone());
    let mut demands = BTreeMap::<_, u128>::new();
    heaviest_first.iter().for_each(|task| *demands.entry(home(task)).or_default() += task.weight);
    // A zone that is a little short sends its lightest tasks away, and so as little as it can. One that is
    // far short keeps them, since with heavy ones alone it could not load its workers evenly.
    demands.retain(|zone, demand| {
        let workers = shares.get(zone).map_or(0, |share| share.workers.len());
        *demand <= limit * (workers as u128 + FEW_WORKERS_SHORT)
    });
    let nearly_fits = |task: &Task| demands.contains_key(&home(task));
    let (mut left, far_short): (Vec<Task>, Vec<Task>) =
        heaviest_first.iter().partition(|task| nearly_fits(task));
    left.extend(far_short.into_iter().rev());
    let mut place_in = |zone_of: &dyn Fn(&Task) -> Option<String>| {
        left.retain(|task| {
            let share = zone_of(task).and_then(|zone| shares.get_mut(&zone));
            let with_room = share.filter(|share| share.mean_with(task) <= limit);
            with_room.map(|share| share.add(task)).is_none()
        })
    };
    // A task that needs a worker to itself has more traffic than its capped weight says.
    let fills_a_worker =
        |task: &Task| task.weight * (100 + ASSIGNMENT_SLACK_PERCENT) / 100 >= limit;
    place_in(&|task| (fills_a_worker(task) && nearly_fits(task)).then(|| home(task)));
    // Those that are at home already come next, so that a full zone keeps sending the same tasks away.
    place_in(&|task| present(task).filter(|zone| *zone == home(task)));
    place_in(&|task| Some(home(task)));
    place_in(&present);
    left.sort_by_key(|task| Reverse(task.weight));
    for task in &left {
        let emptiest = shares.values_mut().min_by_key(|share| share.mean_with(task));
        emptiest.expect("there is a worker").add(task);
    }
    shares.into_values()
}

impl<'a> ZoneShare<'a> {
    fn mean_with(&self, task: &Task) -> u128 {
        (self.load + task.weight).div_ceil(self.workers.len() as u128)
    }

    fn add(&mut self, task: &Task<'a>) {
        self.load += task.weight;
        // Within the zone, workers are numbered anew.
        let previous = task.previous.and_then(|worker| self.workers.binary_search(&worker).ok());
        self.tasks.push(Task { previous, ..*task });
    }
}
