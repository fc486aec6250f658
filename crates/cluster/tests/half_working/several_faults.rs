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

/// Gives `node` a lasting fault. Says whether its tasks can then no longer commit, and whether its uploads fail.
fn break_node(world: &mut World, node: usize) -> (bool, bool) {
    let (kind, link) = (world.env.random() % 8, world.nodes[node].link.clone());
    match kind {
        0 => world.ail(node, slow_disk()),
        1 => world.ail(node, Ailments { answer_delay: ms(800), ..Ailments::default() }),
        2 => *link.faults.lock() = slow_storage(600),
        3 => *link.faults.lock() = slow_storage(1800),
        4 => link.faults.lock().reads_fail = true,
        5 => world.ail(node, unreachable()),
        6 => world.nodes[node].paused.set(true),
        _ => {}
    }
    (kind >= 3, kind == 7)
}

/// `SEEDS=1000` runs more.
#[tokio::test(start_paused = true)]
async fn under_two_or_three_random_faults_every_task_comes_to_a_node_that_works() {
    for seed in 0..std::env::var("SEEDS").map_or(30, |it| it.parse().unwrap()) {
        println!("seed {seed}");
        let mut world = World::new(seed);
        (world.slots, world.zones) = (24, [0, 3][seed as usize % 2]);
        let nodes = 3 + seed as usize % 5;
        world.start(nodes);
        world.run(5).await;
        world.open(12);
        world.run(5).await;
        let (mut failing, mut without_uploads) = (Vec::new(), Vec::new());
        let first = world.env.random() as usize % nodes;
        for node in (first..).map(|it| it % nodes).take(3.min(nodes - 1)) {
            let (fails, loses_uploads) = break_node(&mut world, node);
            failing.extend(fails.then_some(node));
            without_uploads.extend(loses_uploads.then_some(node));
            fail_uploads(&world, &without_uploads);
            world.run([0, 2, 25][world.env.random() as usize % 3]).await;
        }
        world.run(RECOVERY_S).await;
        // A slow node may be handing a task over at any one moment.
        let mut has_committed = [false; 12];
        for _ in 0..5 {
            for (task, has_committed) in world.tasks.iter().zip(&mut has_committed) {
                let is_there =
                    |&node: &usize| world.nodes[node].address == task.writers.last().unwrap().0;
                *has_committed |= task.stalled.is_zero() && !failing.iter().any(is_there);
            }
            world.run(1).await;
        }
        let troubles = Vec::from_iter(world.nodes.iter().map(|node| node.member.trouble()));
        assert_eq!(has_committed, [true; 12], "{failing:?}, {troubles:?}, {:?}", world.primaries());
    }
}

#[tokio::test(start_paused = true)]
async fn a_witness_that_has_yet_to_notice_an_outage_makes_nobody_blame_itself() {
    for seed in 0..6 {
        let mut world = World::running(seed, 3, 12).await;
        world.lease = Some(Duration::from_secs(60));
        world.start(1);
        world.run(60 + 2 * seed as u32).await;
        world.set_faults(Faults { cut: true, ..Faults::default() });
        assert_nothing_moves(&mut world, 15).await;
        world.set_faults(Faults::default());
        assert_nothing_moves(&mut world, 30).await;
    }
}

/// While all nodes are in trouble, it may be given slots each time that it joins, and give them up again.
#[tokio::test(start_paused = true)]
async fn a_node_that_has_often_resigned_takes_the_tasks_once_it_is_well_and_the_last() {
    for (nodes, minutes, is_unreachable) in
        [(2, 3, true), (3, 5, true), (2, 5, false), (3, 3, false)]
    {
        let mut world = World::running(1, nodes, 12).await;
        fail_uploads(&world, &[1, 2]);
        world.run(RECOVERY_S).await;
        world.ail(0, Ailments { unreachable: is_unreachable, ..uploading(0, 0) });
        *world.nodes[0].link.faults.lock() = slow_storage(if is_unreachable { 0 } else { 1500 });
        world.run(minutes * 60).await;
        world.ail(0, uploading(0, 0));
        world.set_faults(Faults::default());
        world.nodes.truncate(1);
        world.run(RECOVERY_S).await;
        assert_eq!(world.primaries(), [12]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_neighbour_that_hardly_runs_does_not_shield_a_node_that_is_unreachable() {
    for (stopped_ticks, running_ticks) in [(50, 5), (150, 10), (250, 10)] {
        let mut world = World::running(1, 5, 20).await;
        world.ail(0, unreachable());
        for _ in 0..RECOVERY_S * 100 / (stopped_ticks + running_ticks) {
            stutter(&mut world, 1, stopped_ticks, running_ticks).await;
        }
        assert_eq!(world.primaries()[0], 0);
        assert_eq!(world.nodes[0].member.trouble(), Trouble::Unreachable);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_read_a_file_loses_its_tasks_only_if_others_can() {
    let (mut world, faults) =
        (World::running(1, 3, 12).await, Faults { file_reads_fail: true, ..Faults::default() });
    world.ail(0, Ailments { reads_files: true, ..Ailments::default() });
    world.set_faults(faults);
    assert_nothing_moves(&mut world, 60).await;
    world.set_faults(Faults::default());
    assert_nothing_moves(&mut world, 20).await;
    *world.nodes[0].link.faults.lock() = faults;
    assert_loses_its_tasks(&mut world, 0, RECOVERY_S, Trouble::UploadsFail).await;
    assert_comes_back(&mut world).await;
}

#[tokio::test(start_paused = true)]
async fn a_file_that_nobody_can_read_hides_no_failure_to_read_the_others() {
    for (seed, (nodes, reader)) in (0..12).zip([(3, 0), (2, 0), (2, 1)].into_iter().cycle()) {
        let mut world = World::running(seed, nodes, 12).await;
        for node in 0..nodes {
            let reads_bad_file = node == reader;
            world.ail(node, Ailments { reads_files: true, reads_bad_file, ..Ailments::default() });
        }
        assert_nothing_moves(&mut world, 30 + seed as u32).await;
        world.nodes[0].link.faults.lock().file_reads_fail = true;
        assert_loses_its_tasks(&mut world, 0, RECOVERY_S, Trouble::UploadsFail).await;
        assert_nothing_moves(&mut world, 60).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_node_proves_nothing_while_storage_refuses_all_files() {
    let mut world = World::running(1, 2, 12).await;
    world.ail(1, slow_disk());
    world.run(30).await;
    assert_eq!(world.primaries(), [12, 0]);
    world.set_faults(Faults { file_writes_fail: true, ..Faults::default() });
    world.ail(0, uploading(30, 50));
    run_with_trials_as_proof(&mut world).await;
    assert_eq!(world.primaries(), [12, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_loses_its_tasks_although_its_storage_takes_a_second() {
    let mut world = World::running(1, 3, 12).await;
    *world.nodes[1].link.faults.lock() = slow_storage(1000);
    world.ail(1, on_side(1));
    world.run(RECOVERY_S).await;
    assert_all_tasks_avoid(&world, &[1]);
}

#[tokio::test(start_paused = true)]
async fn a_node_joins_while_the_planners_listings_hang() {
    for nodes in [2, 3] {
        let mut world = World::running(1, nodes, 12).await;
        let planner = world.nodes.iter().find(|node| node.member.status().planner).unwrap();
        planner.link.faults.lock().listing_delay = Duration::from_secs(3600);
        world.run(5).await;
        world.start(1);
        world.run(RECOVERY_S).await;
        assert!(world.primaries()[nodes] > 0, "{:?}", world.primaries());
    }
}

/// The slow node 1 tells of an upload once a trial has landed, as its meter would.
async fn run_with_trials_as_proof(world: &mut World) {
    for _ in 0..RECOVERY_S * 100 {
        world.tick().await;
        if world.store.lock().objects.keys().any(|path| is_never_read(path)) {
            world.ail(1, Ailments { uploads: uploading(0, 0).uploads, ..slow_disk() });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_node_without_tasks_shows_that_it_can_upload_and_relieves_one_that_cannot() {
    let mut world = World::running(1, 2, 12).await;
    world.ail(1, slow_disk());
    world.run(30).await;
    assert_eq!(world.primaries(), [12, 0]);
    world.ail(0, uploading(30, 50));
    run_with_trials_as_proof(&mut world).await;
    assert_all_tasks_avoid(&world, &[0]);
}

#[tokio::test(start_paused = true)]
async fn a_long_probation_ends_when_the_only_other_node_fails() {
    for only_uploads in [false, true] {
        let mut world = World::running(1, 2, 12).await;
        for well_s in [15, 25, 40, 70, 10] {
            *world.nodes[1].link.faults.lock() = slow_storage(1800);
            world.run(12).await;
            world.set_faults(Faults::default());
            world.run(well_s).await;
        }
        assert_eq!(world.primaries(), [12, 0]);
        match only_uploads {
            true => fail_uploads(&world, &[0]),
            false => *world.nodes[0].link.faults.lock() = slow_storage(1800),
        }
        world.run(RECOVERY_S).await;
        assert_all_tasks_avoid(&world, &[0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_joins_although_no_member_can_read() {
    for (seed, members) in (0..8).zip([1, 2, 4, 7].into_iter().cycle()) {
        let mut world = World::running(seed, members, 12).await;
        world.set_faults(Faults { reads_fail: true, ..Faults::default() });
        assert_nothing_moves(&mut world, 20).await;
        world.start(1);
        world.run(RECOVERY_S).await;
        assert_all_tasks_avoid(&world, &Vec::from_iter(0..members));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_read_keeps_no_slot_that_it_has_not_heard_of() {
    for seed in 0..8 {
        let mut world = World::running(seed, 2, 12).await;
        world.start(1);
        while !world.nodes[2].member.is_admitted() {
            world.tick().await;
        }
        world.nodes[2].link.faults.lock().reads_fail = true;
        world.run(RECOVERY_S).await;
        assert_eq!(world.nodes[0].member.status().members.len(), 2);
        world.nodes.remove(0);
        world.run(RECOVERY_S).await;
        assert_eq!(world.primaries(), [12, 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_list_a_folder_loses_its_tasks_only_if_others_can() {
    let (mut world, faults) =
        (World::running(1, 3, 12).await, Faults { file_listings_fail: true, ..Faults::default() });
    world.set_faults(faults);
    assert_nothing_moves(&mut world, 60).await;
    world.set_faults(Faults::default());
    assert_nothing_moves(&mut world, 20).await;
    *world.nodes[0].link.faults.lock() = faults;
    assert_loses_its_tasks(&mut world, 0, RECOVERY_S, Trouble::UploadsFail).await;
    assert_comes_back(&mut world).await;
}

#[tokio::test(start_paused = true)]
async fn two_nodes_do_not_keep_each_other_on_probation_when_the_third_fails() {
    let mut world = World::running(1, 3, 12).await;
    for well_s in [15, 25, 40, 70, 10] {
        world.nodes[1..].iter().for_each(|node| *node.link.faults.lock() = slow_storage(1800));
        world.run(12).await;
        world.set_faults(Faults::default());
        world.run(well_s).await;
    }
    assert_eq!(world.primaries(), [12, 0, 0]);
    fail_uploads(&world, &[0]);
    world.run(RECOVERY_S).await;
    assert_all_tasks_avoid(&world, &[0]);
}
