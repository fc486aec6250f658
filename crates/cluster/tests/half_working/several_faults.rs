//! While storage works for some node, every task comes to such a node, whatever else is wrong.

use super::*;

/// What the manual promises. The worst case is the loss of all the members that watch the leases.
const RECOVERY_S: u32 = 30;

fn assert_all_tasks_avoid(world: &World, failing: &[usize]) {
    let primaries = world.primaries();
    let stuck: usize = failing.iter().map(|&node| primaries[node]).sum();
    assert_eq!((stuck, primaries.iter().sum()), (0, world.tasks.len()), "{primaries:?}");
}

fn fail_uploads(world: &World, failing: &[usize]) {
    for (node, it) in world.nodes.iter().enumerate() {
        let Ailments { uploads, .. } =
            if failing.contains(&node) { uploading(30, 50) } else { uploading(0, 0) };
        world.ail(node, Ailments { uploads, ..world.network.ailments(&it.address) });
    }
}

/// The first `count` nodes in the placement, which are each other's neighbours.
fn adjacent(world: &World, count: usize) -> Vec<usize> {
    let members = world.nodes[0].member.status().members;
    (0..members.len()).filter(|&it| members[..count].contains(&world.nodes[it].address)).collect()
}

#[tokio::test(start_paused = true)]
async fn neighbours_that_lose_storage_or_uploads_together_all_lose_their_tasks() {
    for (seed, (nodes, count)) in (0..8).zip([(9, 3), (12, 7), (3, 2), (4, 3)].into_iter().cycle())
    {
        let mut world = World::running(seed, nodes, 24).await;
        let failing = adjacent(&world, count);
        if seed < 4 {
            failing.iter().for_each(|&it| *world.nodes[it].link.faults.lock() = slow_storage(1800));
        } else {
            fail_uploads(&world, &failing);
        }
        world.run(RECOVERY_S).await;
        assert_all_tasks_avoid(&world, &failing);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_uploads_fail_loses_its_tasks_although_their_standby_is_in_trouble() {
    for failing in [&[0][..], &[0, 1]] {
        let mut world = World::running(1, 5, 40).await;
        world.ail(1, slow_disk());
        world.run(30).await;
        fail_uploads(&world, failing);
        world.run(RECOVERY_S).await;
        assert_all_tasks_avoid(&world, failing);
        assert_nothing_moves(&mut world, 60).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_node_does_not_keep_an_unreachable_one_from_losing_its_tasks() {
    for first in [Ailments { answer_delay: ms(900), ..Ailments::default() }, unreachable()] {
        let mut world = World::running(1, 3, 12).await;
        world.ail(1, first);
        world.run(30).await;
        world.ail(0, unreachable());
        world.run(RECOVERY_S).await;
        assert_all_tasks_avoid(&world, &[0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_with_slow_storage_does_not_keep_one_with_slower_from_losing_its_tasks() {
    let mut world = World::running(1, 3, 12).await;
    *world.nodes[1].link.faults.lock() = slow_storage(600);
    world.run(30).await;
    *world.nodes[0].link.faults.lock() = slow_storage(1800);
    world.run(RECOVERY_S).await;
    assert_all_tasks_avoid(&world, &[0]);
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_all_storage_moves_nothing_among_unequal_leases() {
    for seed in 0..4 {
        let mut world = World::new(seed);
        for lease_s in [20, 4, 4] {
            world.lease = Some(Duration::from_secs(lease_s));
            world.start(1);
        }
        world.run(40).await;
        world.open(12);
        world.run(RECOVERY_S).await;
        world.set_faults(Faults { cut: true, ..Faults::default() });
        assert_nothing_moves(&mut world, 50).await;
        world.set_faults(Faults::default());
        assert_nothing_moves(&mut world, 60).await;
    }
}

#[tokio::test(start_paused = true)]
async fn listings_that_are_slow_now_and_then_and_quote_etags_otherwise_do_not_hide_a_death() {
    let mut world = World::running(1, 3, 12).await;
    world.nodes.remove(2);
    for second in 0..10 {
        let listing_delay = ms(if second % 2 == 0 { 1000 } else { 0 });
        world.set_faults(Faults { listing_delay, quotes_differ: true, ..Faults::default() });
        world.run(1).await;
    }
    assert_eq!(world.primaries(), [6; 2]);
}
