//! Members that restart with their disks, and zones that fail. Time is virtual, and the world checks at
//! every tick that no task has two writers.

#[expect(dead_code, reason = "the rest is for other tests")]
mod world;

use std::time::Duration;

use futures::FutureExt;
use world::{Ailments, World};

async fn three_zones(seed: u64) -> World {
    let mut world = World::new(seed);
    (world.zones, world.restart_timeout, world.slots) = (3, Duration::from_secs(600), 120);
    world.start(6);
    world.run(5).await;
    world.open(24);
    world.run(20).await;
    world
}

fn routes(world: &World) -> Vec<[String; 2]> {
    let routes = world.tasks.iter().map(|task| world.nodes[0].member.route(&task.id));
    routes.map(|route| [route.primary, route.standby]).collect()
}

/// No node follows a task that it had no replica of in the routes `before`.
async fn run_without_copies(world: &mut World, seconds: u32, before: &[[String; 2]]) {
    for _ in 0..seconds {
        world.run(1).await;
        for (task, route) in world.tasks.iter().zip(before) {
            let followers = world.nodes[0].member.followers(&task.id);
            assert!(followers.iter().all(|it| route.contains(it)), "{followers:?}, {route:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_rolling_restart_hands_every_task_over_warm_and_back_and_copies_nothing() {
    let mut world = three_zones(1).await;
    let before = routes(&world);
    for _ in 0..6 {
        let member = world.nodes[0].member.clone();
        member.expect_restart();
        assert!(member.drain().now_or_never().is_none());
        run_without_copies(&mut world, 4, &before).await;
        assert!(member.drain().now_or_never().is_some());
        drop(member);
        let address = world.nodes.remove(0).address;
        run_without_copies(&mut world, 90, &before).await;
        world.start_at(address);
        run_without_copies(&mut world, 15, &before).await;
        assert_eq!(routes(&world), before);
    }
    assert_eq!(world.cold_starts(), 0);
    world.assert_settled();
}

/// Each restart takes 50 s, which is longer than a drain waits without progress.
#[tokio::test(start_paused = true)]
async fn nodes_that_share_tasks_and_restart_together_take_turns_and_copy_nothing() {
    let mut world = three_zones(1).await;
    let before = routes(&world);
    let has_left = |node: &world::Node| node.member.drain().now_or_never().is_some();
    for node in &world.nodes[3..] {
        node.member.expect_restart();
        assert!(!has_left(node));
    }
    for waiting in (1..=3).rev() {
        run_without_copies(&mut world, 15, &before).await;
        let left = Vec::from_iter((3..3 + waiting).filter(|&at| has_left(&world.nodes[at])));
        assert_eq!(left.len(), 1);
        let address = world.nodes.remove(left[0]).address;
        run_without_copies(&mut world, 35, &before).await;
        world.start_at(address);
    }
    run_without_copies(&mut world, 15, &before).await;
    assert_eq!((routes(&world), world.cold_starts()), (before, 0));
    world.assert_settled();
}

#[tokio::test(start_paused = true)]
async fn a_second_death_soon_after_the_first_finds_warm_standbys() {
    let mut world = three_zones(1).await;
    for _ in 0..2 {
        world.nodes.remove(3);
        world.run(12).await;
    }
    assert_eq!(world.cold_starts(), 0);
    world.assert_settled();
}

#[tokio::test(start_paused = true)]
async fn every_task_of_a_lost_zone_has_a_warm_standby_and_goes_back_when_the_zone_returns() {
    for seed in 0..6 {
        let mut world = three_zones(seed).await;
        let before = routes(&world);
        let lost = [3, 0].map(|node| world.nodes.remove(node + seed as usize % 3).address);
        world.run(60).await;
        lost.into_iter().for_each(|address| world.start_at(address));
        world.run(20).await;
        assert_eq!((routes(&world), world.cold_starts()), (before, 0));
        assert!(world.longest_stall() < Duration::from_secs(7));
        world.assert_settled();
    }
}

async fn without_zones(seed: u64, nodes: usize) -> World {
    let mut world = World::new(seed);
    (world.restart_timeout, world.slots) = (Duration::from_secs(600), 120);
    world.start(nodes);
    world.run(5).await;
    world.open(24);
    world.run(20).await;
    world
}

/// As SIGTERM does. Says whether the node has left.
fn stop(world: &World, node: usize) -> bool {
    world.nodes[node].member.expect_restart();
    world.nodes[node].member.drain().now_or_never().is_some()
}

#[tokio::test(start_paused = true)]
async fn a_node_that_restarts_at_a_new_address_takes_its_own_place_and_not_a_dead_nodes() {
    for seed in 0..6 {
        let mut world = without_zones(seed, 4).await;
        world.nodes.pop();
        world.run(20).await;
        stop(&world, 2);
        world.run(10).await;
        world.nodes.pop();
        world.start(1);
        world.run(30).await;
        world.assert_settled();
    }
}

#[tokio::test(start_paused = true)]
async fn a_replacement_that_joins_while_the_old_node_is_stopping_takes_its_place() {
    let mut world = without_zones(1, 3).await;
    world.nodes[0].stays_cold = true;
    stop(&world, 2);
    world.run(2).await;
    world.start(1);
    world.run(3).await;
    assert!(!stop(&world, 2));
    world.nodes[0].stays_cold = false;
    world.run(10).await;
    assert!(stop(&world, 2));
    world.nodes.remove(2);
    world.run(20).await;
    world.assert_settled();
}

#[tokio::test(start_paused = true)]
async fn a_restart_does_not_wait_for_a_standby_that_is_slow() {
    let mut world = without_zones(1, 3).await;
    world.ail(1, Ailments { disk_delay: Duration::from_millis(20), ..Ailments::default() });
    world.run(30).await;
    let before = routes(&world);
    stop(&world, 2);
    run_without_copies(&mut world, 10, &before).await;
    assert!(stop(&world, 2));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_back_and_never_gets_warm_has_its_share_after_the_drain_timeout() {
    let mut world = without_zones(1, 3).await;
    let address = world.nodes.remove(2).address;
    world.run(15).await;
    world.start_at(address);
    world.nodes[2].stays_cold = true;
    world.run(20).await;
    assert!(!world.nodes[2].member.has_its_share());
    world.run(40).await;
    assert!(world.nodes[2].member.has_its_share());
}

#[tokio::test(start_paused = true)]
async fn a_node_gets_its_place_back_from_a_joiner_that_nobody_reaches() {
    let mut world = without_zones(1, 3).await;
    let before = routes(&world);
    stop(&world, 2);
    world.run(10).await;
    let address = world.nodes.remove(2).address;
    world.start(1);
    world.ail(2, Ailments { unreachable: true, ..Ailments::default() });
    world.run(3).await;
    world.start_at(address);
    world.run(30).await;
    assert_eq!(routes(&world), before);
}
