//! Chooses each task's zone: its primary's, as far as that zone's workers can carry it.

use std::collections::BTreeMap;

use super::Task;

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
    // A full zone keeps its light tasks, without which it could not load its workers evenly.
    let mut left = Vec::from_iter(heaviest_first.iter().rev().copied());
    let mut place_in = |zone_of: &dyn Fn(&Task) -> Option<String>| {
        left.retain(|task| {
            let share = zone_of(task).and_then(|zone| shares.get_mut(&zone));
            let with_room = share.filter(|share| share.mean_with(task) <= limit);
            with_room.map(|share| share.add(task)).is_none()
        })
    };
    // Those that are at home already come first, so that a full zone keeps sending the same tasks away.
    place_in(&|task| present(task).filter(|zone| *zone == home(task)));
    place_in(&|task| Some(home(task)));
    place_in(&present);
    for task in left.iter().rev() {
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
