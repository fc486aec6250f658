//! Members that could do much more than they are given.

use tidemark_protocol::wire::Trouble;

use super::*;

/// 48 nodes in three zones, on which 600 unequal tasks start once the cluster has formed.
struct Cluster {
    model: Model,
    history: History,
    now: Instant,
}

impl Cluster {
    fn new() -> Self {
        let mut model = Model::new(48, 5040);
        for (lease, zone) in model.leases.values_mut().zip(["a", "b", "c"].iter().cycle()) {
            (lease.zone, lease.has_headroom) = (zone.to_string(), true);
        }
        model.settle();
        let mut cluster = Self { model, history: History::default(), now: Instant::default() };
        cluster.moves_in(180);
        // The state is loaded at an even pace, and then the busiest task has ten times the mean load.
        cluster.model.loads[..600].fill(1000);
        assert_eq!(cluster.moves_in(180), 0);
        let load = |task: u32| (10_000.0 * f64::from(task + 1).powf(-0.45)) as u64;
        (0..600).for_each(|task| cluster.model.loads[task as usize] = load(task));
        cluster
    }

    /// Changes of primary.
    fn moves_in(&mut self, seconds: u64) -> usize {
        self.model.moves = 0;
        for _ in 0..seconds / 2 {
            self.now = self.now + Duration::from_secs(2);
            self.model.report();
            self.model.plan_at(&mut self.history, self.now);
        }
        self.model.moves
    }

    fn load_percent(&self, member: u32) -> u64 {
        let Model { placement, loads, .. } = &self.model;
        let load: u64 = placement.primary_slots(member).map(|(it, _)| loads[it as usize]).sum();
        100 * load * placement.members.len() as u64 / loads.iter().sum::<u64>()
    }
}

#[test]
fn uneven_load_moves_nothing_until_a_heavy_member_is_short_of_headroom_and_then_at_once() {
    let mut cluster = Cluster::new();
    let routes = cluster.model.routes();
    assert_eq!(cluster.moves_in(300), 0);
    assert!(cluster.model.routes() == routes && cluster.load_percent(0) > 150);
    cluster.model.lease(0).has_headroom = false;
    let moves = cluster.moves_in(20);
    assert!(moves <= 10 && cluster.load_percent(0) <= 115, "{moves} moves");
}

#[test]
fn a_member_that_joins_or_recovers_gets_its_share_though_all_have_headroom() {
    let mut cluster = Cluster::new();
    cluster.model.lease(7).set_trouble(Trouble::SlowAnswers);
    cluster.moves_in(60);
    assert_eq!(cluster.load_percent(7), 0);
    cluster.model.lease(7).set_trouble(Trouble::None);
    cluster.moves_in(60);
    assert!(cluster.load_percent(7) >= 80, "{}", cluster.load_percent(7));
    cluster.model.add(1);
    cluster.moves_in(60);
    assert!(cluster.load_percent(48) >= 80, "{}", cluster.load_percent(48));
}
