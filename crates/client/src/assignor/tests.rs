use proptest::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::*;

struct Job {
    tasks: Vec<TaskLoad>,
    workers: usize,
    zones: Zones,
}

impl Job {
    /// The tasks are hashed to nodes, and dealt to the workers in turn.
    fn new(weights: impl IntoIterator<Item = u64>, nodes: u64, workers: usize) -> Self {
        let task = |(index, weight): (usize, u64)| TaskLoad {
            primary: format!("node{}", xxh3_64(&index.to_le_bytes()) % nodes),
            weight,
            worker: Some(index % workers),
        };
        Self {
            tasks: weights.into_iter().enumerate().map(task).collect(),
            workers,
            zones: Zones::default(),
        }
    }

    /// 600 tasks on 150 workers, by a power law. The busiest has about 10 times the mean.
    fn skewed(nodes: u64) -> Self {
        Self::new((1..=600).map(|rank| (1e4 * f64::from(rank).powf(-0.45)) as u64), nodes, 150)
    }

    fn in_three_zones(nodes: u64) -> Self {
        let workers = (0..150).map(|worker| format!("Zone{}", worker / 50)).collect();
        let of_nodes = (0..nodes).map(|node| (format!("node{node}"), format!("zone{}", node % 3)));
        let mut job =
            Self { zones: Zones { workers, nodes: of_nodes.collect() }, ..Self::skewed(nodes) };
        // The planner keeps the nodes' loads about even.
        (0..)
            .zip(&mut job.tasks)
            .for_each(|(at, task)| task.primary = format!("node{}", at % nodes));
        job
    }

    fn cross_zone_share(&self) -> f64 {
        let Zones { workers, nodes } = &self.zones;
        let crosses =
            |it: &&TaskLoad| !workers[it.worker.unwrap()].eq_ignore_ascii_case(&nodes[&it.primary]);
        let weight = |task: &TaskLoad| task.weight as f64;
        self.tasks.iter().filter(crosses).map(weight).sum::<f64>()
            / self.tasks.iter().map(weight).sum::<f64>()
    }

    /// Gives how many tasks moved.
    fn assign(&mut self) -> usize {
        let workers = assign_by_zone(&self.tasks, NonZero::new(self.workers).unwrap(), &self.zones);
        assert!(workers.len() == self.tasks.len() && workers.iter().all(|&it| it < self.workers));
        let moved =
            |(task, worker): (&mut TaskLoad, _)| task.worker.replace(worker) != Some(worker);
        self.tasks.iter_mut().zip(workers).map(moved).filter(|&moved| moved).count()
    }

    /// How many messages all workers send, if each task reads once.
    fn messages(&self) -> usize {
        BTreeSet::from_iter(self.tasks.iter().map(|task| (task.worker, &task.primary))).len()
    }

    /// The weights of each worker's tasks.
    fn weights(&self) -> Vec<Vec<u64>> {
        let mut weights = vec![Vec::new(); self.workers];
        self.tasks.iter().for_each(|task| weights[task.worker.unwrap()].push(task.weight));
        weights
    }

    /// The highest load of a worker that has several tasks, over the mean of all workers.
    fn imbalance(&self) -> f64 {
        let shared = self.weights().into_iter().filter(|weights| weights.len() > 1);
        let most = shared.map(|weights| weights.iter().sum::<u64>()).max().unwrap();
        let total: u64 = self.tasks.iter().map(|task| task.weight).sum();
        most as f64 * self.workers as f64 / total as f64
    }
}

#[test]
fn nearly_every_worker_gets_one_primary_and_an_even_load() {
    for nodes in [1, 2, 4, 12, 32] {
        let mut job = Job::skewed(nodes);
        assert!(job.imbalance() > 2.0);
        job.assign();
        assert!(job.messages() <= 150 + nodes as usize, "{} on {nodes}", job.messages());
        assert!(job.imbalance() <= 1.1, "{} on {nodes}", job.imbalance());
        assert!(job.weights().iter().all(|weights| !weights.is_empty()));
    }
}

#[test]
fn with_more_nodes_than_workers_few_primaries_are_split() {
    let mut job = Job::new([100; 240], 24, 4);
    assert!(job.messages() > 80);
    job.assign();
    assert!(job.messages() <= 24 + 3 && job.imbalance() <= 1.1, "{}", job.messages());
    assert_eq!(job.assign(), 0);
}

#[test]
fn a_task_that_outweighs_the_mean_has_a_worker_to_itself_and_the_rest_are_even() {
    let mut job = Job::new([1000].into_iter().chain([10; 12]), 1, 4);
    job.assign();
    let mut weights = job.weights();
    weights.sort();
    assert_eq!(weights, [vec![10; 4], vec![10; 4], vec![10; 4], vec![1000]]);
}

#[test]
fn idle_tasks_are_spread_too() {
    let mut job = Job::new([0; 12], 1, 3);
    job.tasks.iter_mut().for_each(|task| task.worker = None);
    job.assign();
    assert_eq!(job.weights(), vec![vec![0; 4]; 3]);
}

#[test]
fn nothing_moves_while_nothing_changes_and_little_when_loads_drift() {
    let mut job = Job::skewed(4);
    job.assign();
    assert_eq!(job.assign(), 0);
    for (task, percent) in job.tasks.iter_mut().zip([97, 103, 100].into_iter().cycle()) {
        task.weight = task.weight * percent / 100;
    }
    let moved = job.assign();
    assert!(moved <= 30 && job.imbalance() <= 1.1, "{moved}");
}

#[test]
fn tasks_follow_their_new_primaries_and_displace_few_others() {
    let mut job = Job::skewed(4);
    job.assign();
    let messages = job.messages();
    for task in &mut job.tasks[300..304] {
        task.primary = if task.primary == "node0" { "node1" } else { "node0" }.into();
    }
    assert!(job.messages() >= messages + 3);
    let moved = job.assign();
    assert!(job.messages() <= messages && moved <= 20, "{moved}");
}

#[test]
fn workers_that_leave_and_join_move_little_more_than_their_share() {
    let mut job = Job::skewed(4);
    job.assign();
    job.workers = 135;
    let moved = job.assign();
    assert!(moved <= 2 * 60 && job.imbalance() <= 1.1, "{moved}");
    job.workers = 270;
    let moved = job.assign();
    assert!(moved <= 400 && job.weights().iter().all(|weights| !weights.is_empty()), "{moved}");
}

#[test]
fn no_tasks_and_extreme_weights_are_no_error() {
    assert_eq!(Job::new([], 1, 3).assign(), 0);
    let mut job = Job::new([u64::MAX, u64::MAX, 0], 2, 5);
    job.assign();
    assert!(job.weights().iter().all(|weights| weights.len() <= 1));
}

#[test]
fn tasks_run_in_their_primaries_zones_and_stay_there() {
    for nodes in [3, 15] {
        let mut job = Job::in_three_zones(nodes);
        assert!(job.cross_zone_share() > 0.6);
        job.assign();
        assert!(job.cross_zone_share() < 0.02 && job.imbalance() <= 1.12, "{}", job.imbalance());
        assert_eq!(job.assign(), 0);
    }
}

#[test]
fn a_zone_without_workers_or_with_few_sends_its_tasks_to_the_others_until_it_has_them_again() {
    let mut job = Job::in_three_zones(15);
    job.assign();
    for (workers, share) in [(100, 0.3..0.37), (120, 0.12..0.2), (150, 0.0..0.02)] {
        job.workers = workers;
        let moved = job.assign();
        assert!(share.contains(&job.cross_zone_share()), "{}", job.cross_zone_share());
        assert!(job.imbalance() <= 1.2 && moved <= 2 * 200, "{}, {moved}", job.imbalance());
        let crossing = job.cross_zone_share();
        job.assign();
        assert_eq!(job.cross_zone_share(), crossing);
    }
}

#[test]
fn a_full_zone_keeps_a_task_that_outweighs_the_mean() {
    let mut job = Job::new([1000].into_iter().chain([10; 12]), 1, 4);
    job.zones.workers = ["a", "b", "a", "b"].map(String::from).into();
    job.zones.nodes.insert("node0".into(), "a".into());
    job.tasks.iter_mut().for_each(|task| task.worker = Some(0));
    job.tasks[0].worker = Some(1);
    job.assign();
    assert!(job.cross_zone_share() < 0.1, "{}", job.cross_zone_share());
}

proptest! {
    #[test]
    fn no_worker_is_over_the_mean_by_more_than_the_slack_or_one_task(
        weights in prop::collection::vec(1..1000u64, 1..80),
        nodes in 1..20u64,
        workers in 1..20usize,
    ) {
        let mean = weights.iter().sum::<u64>().div_ceil(workers as u64);
        let heaviest = *weights.iter().max().unwrap();
        let mut job = Job::new(weights, nodes, workers);
        job.assign();
        for weights in job.weights() {
            prop_assert!(weights.iter().sum::<u64>() <= mean * 11 / 10 + heaviest);
        }
    }
}
