//! What restarts, deaths and wipes cost a large cluster whose downloads take time.

use super::timed_cluster::{LINK_MB_PER_S, NODES, STORED_MB, TimedCluster};

/// What a node holds, on average.
const NODE_GB: f64 = 2.0 * STORED_MB / NODES as f64 / 1000.0;

/// Restarts so many nodes at once, and the next once those are ready. Returns the longest wait for that.
fn restart(cluster: &mut TimedCluster, nodes: &[usize], at_once: usize) -> u32 {
    let restart = |nodes: &[usize]| {
        nodes.iter().for_each(|&node| cluster.terminate(node));
        cluster.run_until(|it| nodes.iter().all(|&node| it.is_ready(node)))
    };
    nodes.chunks(at_once).map(restart).max().unwrap()
}

/// The planner comes first, and then each of its successors.
fn by_seniority(cluster: &TimedCluster) -> Vec<usize> {
    cluster.model.placement.members.iter().map(|it| it.address.parse().unwrap()).collect()
}

#[test]
fn restarts_of_one_node_or_seven_or_a_zone_at_a_time_copy_nothing_and_restore_every_role() {
    for (count, at_once, most_s) in [(12, 1, 20), (NODES, 7, 60), (NODES, NODES / 3, 20)] {
        let mut cluster = TimedCluster::new(1).balanced();
        let (before, mut nodes) = (cluster.model.routes(), by_seniority(&cluster));
        if at_once == NODES / 3 {
            nodes.sort_by_key(|node| node % 3);
        }
        let took_s = restart(&mut cluster, &nodes[..count], at_once);
        assert_eq!(cluster.copied_gb(), 0.0, "{at_once} at once");
        assert!(took_s <= most_s, "{at_once} at once took {took_s} s");
        assert!(cluster.model.routes() == before, "{at_once} at once");
    }
}

#[test]
fn a_rolling_restart_copies_nothing_although_nodes_are_slow_now_and_then() {
    let mut cluster = TimedCluster::new(2).balanced();
    cluster.has_slow_nodes = true;
    let nodes = by_seniority(&cluster);
    restart(&mut cluster, &nodes, 7);
    assert_eq!(cluster.copied_gb(), 0.0);
}

#[test]
fn a_restart_waits_for_no_move_that_was_under_way() {
    let mut cluster = TimedCluster::new(3);
    let moves =
        |it: &TimedCluster| it.model.placement.slots.iter().filter_map(|slot| slot.moving).count();
    cluster.run_until(|it| moves(it) > 20);
    let zone = Vec::from_iter((0..NODES).step_by(3));
    let took_s = restart(&mut cluster, &zone, NODES);
    assert!(took_s <= 20, "{took_s} s");
}

#[test]
fn after_a_death_little_more_is_copied_than_the_node_held_even_if_it_was_the_planner() {
    for rank in [0, NODES / 2] {
        let mut cluster = TimedCluster::new(4).balanced();
        cluster.kill(by_seniority(&cluster)[rank], u32::MAX);
        cluster.run(300);
        assert_eq!(cluster.model.without_standby(), 0);
        assert!(cluster.copied_gb() < 1.5 * NODE_GB, "{} GB", cluster.copied_gb());
    }
}

#[test]
fn loads_that_wander_copy_little_and_a_lasting_change_still_moves_replicas() {
    let mut cluster = TimedCluster::new(5).balanced();
    let slots = cluster.model.placement.slots.iter().zip(&mut cluster.tasks);
    // No swap of roles can mend this, since the node's standbys get busier too.
    let of_one_node = slots.filter(|(slot, _)| slot.replicas().any(|member| member == 7));
    of_one_node.for_each(|(_, task)| task.rate = 3000.0);
    let share = |it: &TimedCluster| {
        let slots = it.model.placement.slots.iter().zip(&it.tasks);
        let own = slots.filter(|(slot, _)| slot.replicas().any(|member| member == 7));
        own.map(|(_, task)| task.rate).sum::<f64>()
    };
    let (before, mean) = (share(&cluster), 2.0 * 600_000.0 / NODES as f64);
    cluster.run(1400);
    assert!(share(&cluster) - mean < (before - mean) / 2.0, "{} of {before}", share(&cluster));
    assert!(cluster.copied_gb() < 3.0 * NODE_GB, "{} GB", cluster.copied_gb());
}

#[test]
fn after_a_wipe_standbys_take_over_from_the_nodes_that_have_most_to_download() {
    let mut cluster = TimedCluster::new(6);
    // Even loads then leave the bytes of primaries uneven.
    cluster.tasks.iter_mut().for_each(|task| task.rate *= 0.3 + 1.4 * cluster.model.random.f64());
    let mut cluster = cluster.balanced();
    (0..NODES).for_each(|node| cluster.wipe(node));
    let download_s = STORED_MB / LINK_MB_PER_S / NODES as f64;
    let took = f64::from(cluster.run_until(TimedCluster::has_caught_up)) / download_s;
    assert!(took <= 1.25, "{took} times the download");
    cluster.run_until(|it| (0..NODES).all(|node| it.is_ready(node)));
    assert!(cluster.copied_gb() < 1.02 * NODE_GB * NODES as f64, "{} GB", cluster.copied_gb());
}
