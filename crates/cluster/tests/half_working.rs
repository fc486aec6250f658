//! Nodes that are alive and do not serve well. Time is virtual, and the world checks at every tick that
//! no task has two writers.

#[expect(dead_code, reason = "the rest is for other tests")]
mod world;

#[path = "half_working/several_faults.rs"]
mod several_faults;

use std::time::Duration;

use futures::FutureExt;
use tidemark_protocol::TaskId;
use tidemark_protocol::wire::Trouble;
use tidemark_storage::Uploads;
use world::bucket::is_never_read;
use world::{Ailments, Faults, World};

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn slow_storage(delay_ms: u64) -> Faults {
    Faults { answer_delay: ms(delay_ms), ..Faults::default() }
}

fn slow_disk() -> Ailments {
    Ailments { disk_delay: ms(20), ..Ailments::default() }
}

fn unreachable() -> Ailments {
    Ailments { unreachable: true, ..Ailments::default() }
}

fn on_side(side: u32) -> Ailments {
    Ailments { side, ..Ailments::default() }
}

fn uploading(failing_s: u64, succeeded_s_ago: u64) -> Ailments {
    let uploads = Uploads {
        failing_for: Duration::from_secs(failing_s),
        tried_ago: Duration::ZERO,
        files_fail: failing_s > 0,
        succeeded_ago: Some(Duration::from_secs(succeeded_s_ago)),
        committed_ago: None,
    };
    Ailments { uploads, ..Ailments::default() }
}

fn terms(world: &World) -> usize {
    world.tasks.iter().map(|task| task.writers.len()).sum()
}

/// Within `seconds` the other nodes have all tasks, and for the next two minutes nothing changes that.
async fn assert_loses_its_tasks(world: &mut World, node: usize, seconds: u32, why: Trouble) {
    world.run(seconds).await;
    let before = terms(world);
    for _ in 0..120 {
        let primaries = world.primaries();
        assert_eq!((primaries[node], primaries.iter().sum()), (0, world.tasks.len()));
        assert_eq!(world.nodes[node].member.trouble(), why);
        world.run(1).await;
    }
    assert_eq!(terms(world), before);
}

async fn assert_comes_back(world: &mut World) {
    world.set_faults(Faults::default());
    world.network.ailments.lock().clear();
    world.run(30).await;
    let share = world.tasks.len() / world.nodes.len();
    let primaries = world.primaries();
    assert!(primaries.iter().all(|&count| 5 * count >= 4 * share), "{primaries:?}");
    world.assert_settled();
}

async fn assert_nothing_moves(world: &mut World, seconds: u32) {
    let (members, before) = (world.members(), terms(world));
    world.run(seconds).await;
    assert_eq!((world.members(), terms(world)), (members, before));
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_storage_is_too_slow_for_a_lease_loses_its_tasks_within_10_s() {
    for (seed, delay_ms) in (0..12).zip([1700, 2100, 2500, 2900].into_iter().cycle()) {
        let (mut world, node) = (World::running(seed, 3, 12).await, seed as usize % 3);
        *world.nodes[node].link.faults.lock() = slow_storage(delay_ms);
        assert_loses_its_tasks(&mut world, node, 10, Trouble::StorageFails).await;
        assert_comes_back(&mut world).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lease_of_20_s_runs_while_each_request_takes_five() {
    let mut world = World::new(1);
    world.lease = Some(Duration::from_secs(20));
    world.start(3);
    world.run(30).await;
    world.open(12);
    world.run(1).await;
    world.set_faults(slow_storage(5000));
    assert_nothing_moves(&mut world, 200).await;
    assert_eq!(world.longest_stall(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_reads_of_storage_fail_loses_its_tasks_within_10_s() {
    for seed in 0..6 {
        let (mut world, node) = (World::running(seed, 3, 12).await, seed as usize % 3);
        world.nodes[node].link.faults.lock().reads_fail = true;
        assert_loses_its_tasks(&mut world, node, 10, Trouble::StorageFails).await;
        assert_comes_back(&mut world).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_lease_lapses_when_most_or_all_reads_of_storage_fail_on_every_node() {
    for (seed, percent) in (0..30).zip([100, 95, 95, 80, 50].into_iter().cycle()) {
        let mut world = World::running(seed, 2 + seed as usize % 3, 12).await;
        world.set_faults(Faults { failing_reads_percent: percent, ..Faults::default() });
        assert_nothing_moves(&mut world, 180).await;
        world.set_faults(Faults::default());
        assert_nothing_moves(&mut world, 20).await;
        assert_eq!(world.longest_stall(), Duration::ZERO, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_or_hanging_listings_do_not_hide_a_death() {
    for (seed, delay_ms) in (0..12).zip([700, 2200, 3500, 1_000_000].into_iter().cycle()) {
        let mut world = World::running(seed, 3, 12).await;
        world.set_faults(Faults { listing_delay: ms(delay_ms), ..Faults::default() });
        assert_nothing_moves(&mut world, 30).await;
        world.nodes.remove(seed as usize % 3);
        world.run(7).await;
        assert_eq!(world.primaries(), [6; 2], "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_joins_while_listings_are_slow() {
    let mut world = World::running(1, 2, 12).await;
    world.start(1);
    world.set_faults(Faults { listing_delay: ms(2200), ..Faults::default() });
    world.run(30).await;
    assert_eq!(world.primaries(), [4; 3]);
}

/// Its port is closed, or it is cut off both ways, or it has been given another node's address.
#[tokio::test(start_paused = true)]
async fn a_new_node_that_nobody_reaches_never_gets_a_slot() {
    for seed in 0..9 {
        let mut world = World::running(seed, 2 + seed as usize / 3, 12).await;
        let (address, ailments) =
            [("new", unreachable()), ("new", on_side(1)), ("node-1", on_side(0))]
                [seed as usize % 3];
        world.network.ailments.lock().insert(address.into(), ailments);
        world.start_at(address.into());
        let new = world.nodes.last().unwrap().member.clone();
        for _ in 0..6000 {
            world.tick().await;
            assert!(new.primary_slots().is_empty() && !new.has_its_share(), "seed {seed}");
        }
        let statuses = world.nodes.iter().rev().skip(1).map(|node| node.member.status());
        let troubles: Vec<_> = statuses.flat_map(|status| status.troubles).collect();
        assert_eq!(new.trouble(), Trouble::Unreachable, "seed {seed}");
        assert!(troubles.contains(&(address.into(), Trouble::Unreachable.into())), "seed {seed}");
        assert_eq!(terms(&world), 12);
    }
}

#[tokio::test(start_paused = true)]
async fn new_nodes_that_nobody_reaches_get_no_task_even_if_they_are_the_majority() {
    for count in [2, 4] {
        let mut world = World::running(1, 1, 12).await;
        world.start(count);
        (1..=count).for_each(|node| world.ail(node, unreachable()));
        world.run(60).await;
        assert_eq!((world.primaries()[0], terms(&world)), (12, 12));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_becomes_unreachable_loses_its_tasks_within_10_s() {
    for seed in 0..12 {
        let nodes = [3, 6][seed as usize / 6];
        let (mut world, node) = (World::running(seed, nodes, 30).await, seed as usize % 3);
        world.ail(node, [unreachable(), on_side(1)][seed as usize % 2]);
        world.run(10).await;
        assert_eq!((world.primaries()[node], world.primaries().iter().sum()), (0, 30));
        assert_loses_its_tasks(&mut world, node, 20, Trouble::Unreachable).await;
        assert_comes_back(&mut world).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_partition_moves_nothing_unless_it_leaves_one_node_alone_beside_others_that_are_not() {
    for (seed, sides) in (0..).zip([&[0, 1][..], &[0, 1, 2], &[0, 0, 1, 1], &[0, 1, 0, 1, 0]]) {
        let mut world = World::running(seed, sides.len(), 60).await;
        for seconds in [3, 5, 8, 60] {
            sides.iter().enumerate().for_each(|(node, &side)| world.ail(node, on_side(side)));
            assert_nothing_moves(&mut world, seconds).await;
            world.network.ailments.lock().clear();
            assert_nothing_moves(&mut world, 15).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stops_accepting_the_others_token_keeps_its_tasks_but_a_new_one_gets_none() {
    let mut world = World::running(1, 3, 12).await;
    let denies = Ailments { denies: true, ..Ailments::default() };
    world.ail(0, denies);
    assert_nothing_moves(&mut world, 60).await;
    world.network.ailments.lock().clear();
    world.start(1);
    world.ail(3, denies);
    world.run(60).await;
    assert_eq!(world.primaries(), [4, 4, 4, 0]);
}

#[tokio::test(start_paused = true)]
async fn the_last_node_does_not_take_the_death_of_the_others_for_its_own_fault() {
    for seed in 0..6 {
        let (mut world, node) = (World::running(seed, 3, 12).await, seed as usize % 3);
        let survivor = world.nodes.swap_remove(node);
        let member = survivor.member.status().member;
        world.nodes = vec![survivor];
        world.run(7).await;
        assert_eq!((world.primaries(), world.members()), (vec![12], vec![member]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_in_trouble_takes_all_tasks_once_it_is_the_last() {
    let mut world = World::running(1, 3, 12).await;
    world.ail(0, unreachable());
    world.run(30).await;
    world.nodes.truncate(1);
    world.run(10).await;
    assert_eq!(world.primaries(), [12]);
}

async fn stutter(world: &mut World, node: usize, stopped_ticks: u32, running_ticks: u32) {
    for (is_paused, ticks) in [(true, stopped_ticks), (false, running_ticks)] {
        world.nodes[node].paused.set(is_paused);
        for _ in 0..ticks {
            world.tick().await;
        }
    }
}

/// Here a pause also holds up the requests that the node has sent, so each renewal takes two rounds.
#[tokio::test(start_paused = true)]
async fn a_node_that_runs_for_100_ms_of_every_2_6_s_loses_its_tasks_within_five_rounds() {
    for seed in 0..12 {
        let (mut world, node) = (World::running(seed, 3, 12).await, seed as usize % 3);
        for round in 1..=60 {
            stutter(&mut world, node, 250, 10).await;
            let primaries = world.primaries();
            let has_lost_them = (primaries[node], primaries.iter().sum()) == (0, 12);
            assert!(has_lost_them || round < 5, "seed {seed}, round {round}: {primaries:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn it_knows_at_its_second_waking_whichever_probes_it_answers_first() {
    for seed in 0..36 {
        let (mut world, node) = (World::running(seed, 3, 12).await, seed as usize % 3);
        for _ in 0..2 {
            stutter(&mut world, node, 250, 10).await;
        }
        assert_eq!(world.nodes[node].member.trouble(), Trouble::Unreachable, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_pause_of_under_three_seconds_moves_nothing() {
    let mut world = World::running(1, 3, 12).await;
    let members = world.members();
    for round in 0..30 {
        stutter(&mut world, round as usize % 3, 10 * round, 2000).await;
    }
    assert_eq!((world.members(), terms(&world)), (members, 12));
}

/// The two addresses that have a replica of each task.
fn replicas(world: &World) -> Vec<[String; 2]> {
    let routes = world.tasks.iter().map(|task| world.nodes[0].member.route(&task.id));
    let sorted = |mut pair: [String; 2]| {
        pair.sort();
        pair
    };
    routes.map(|route| sorted([route.primary, route.standby])).collect()
}

#[tokio::test(start_paused = true)]
async fn a_slow_node_swaps_roles_with_its_standbys_and_back_and_nothing_is_copied() {
    let starved = Ailments { answer_delay: ms(30), ..Ailments::default() };
    for seed in 0..9 {
        let (mut world, node) = (World::running(seed, 3, 12).await, seed as usize / 3);
        let (members, before) = (world.members(), replicas(&world));
        let why =
            [Trouble::SlowDisk, Trouble::SlowAnswers, Trouble::SlowStorage][seed as usize % 3];
        match why {
            Trouble::SlowDisk => world.ail(node, slow_disk()),
            Trouble::SlowAnswers => world.ail(node, starved),
            _ => *world.nodes[node].link.faults.lock() = slow_storage(900),
        }
        assert_loses_its_tasks(&mut world, node, 30, why).await;
        assert_eq!(replicas(&world), before);
        assert_comes_back(&mut world).await;
        assert_eq!((world.members(), world.cold_starts()), (members, 0));
        assert_eq!(replicas(&world), before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_node_waits_for_standbys_that_never_get_warm_only_if_its_tasks_are_large() {
    for (stored_bytes, kept) in [(1 << 20, 0), (30 << 30, 4)] {
        let mut world = World::running(1, 3, 12).await;
        world.tasks.iter_mut().for_each(|task| task.stored_bytes = stored_bytes);
        world.nodes.iter_mut().for_each(|node| node.stays_cold = true);
        world.ail(0, slow_disk());
        world.run(35).await;
        assert_eq!(world.primaries()[0], kept);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_node_loses_its_tasks_although_slots_move_to_it_or_its_gets_are_queued() {
    for is_moving in [true, false] {
        let mut world = World::running(1, 4, 12).await;
        (world.nodes[0].stays_cold, world.nodes[0].storage_gets_queued) = (is_moving, !is_moving);
        if is_moving {
            assert!(world.nodes[3].member.drain().now_or_never().is_none());
        }
        world.ail(0, Ailments { answer_delay: ms(30), ..Ailments::default() });
        assert_loses_its_tasks(&mut world, 0, 40, Trouble::SlowAnswers).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_task_stalls_for_10_s_on_a_node_whose_storage_is_too_slow_for_a_lease_of_1_s() {
    for (seed, delay_ms) in (0..12).zip([500, 700, 900, 1200].into_iter().cycle()) {
        let (mut world, node) = (World::new(seed), seed as usize % 3);
        world.lease = Some(ms(1000));
        world.start(3);
        world.run(5).await;
        world.open(12);
        world.run(5).await;
        *world.nodes[node].link.faults.lock() = slow_storage(delay_ms);
        world.run(10).await;
        for second in 10..120 {
            let primaries = world.primaries();
            let found = (primaries[node], primaries.iter().sum());
            assert_eq!(found, (0, 12), "{delay_ms} ms, second {second}");
            world.run(1).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_slow_on_and_off_does_not_flap() {
    let mut world = World::running(1, 3, 12).await;
    for _ in 0..20 {
        for ailments in [slow_disk(), Ailments::default()] {
            world.ail(0, ailments);
            world.run(30).await;
        }
    }
    // Its four tasks have left three times and come back twice, in 20 minutes.
    assert!(terms(&world) <= 12 + 4 * 5, "{}", terms(&world));
}

#[tokio::test(start_paused = true)]
async fn nodes_that_are_all_slow_or_take_turns_at_it_keep_their_tasks() {
    let mut world = World::running(1, 4, 12).await;
    let busy = Ailments { answer_delay: ms(60), ..slow_disk() };
    (0..4).for_each(|node| world.ail(node, busy));
    world.set_faults(slow_storage(700));
    assert_nothing_moves(&mut world, 300).await;
    world.set_faults(Faults::default());
    for turn in 0..100 {
        world.network.ailments.lock().clear();
        world.ail(turn % 4, busy);
        assert_nothing_moves(&mut world, 1 + turn as u32 % 5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn at_most_a_third_of_the_nodes_give_up_their_tasks_for_being_slow() {
    let mut world = World::running(1, 6, 30).await;
    for node in 0..5 {
        let disk_delay = ms(200 >> node);
        world.ail(node, Ailments { answer_delay: disk_delay, disk_delay, ..Ailments::default() });
        world.run(40).await;
        assert!(world.primaries().iter().filter(|&&count| count == 0).count() <= 2);
    }
    assert_eq!(world.primaries()[0], 0);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_slow_and_has_far_more_work_than_any_other_keeps_it() {
    let mut world = World::running(1, 3, 1).await;
    let node = world.primaries().iter().position(|&count| count == 1).unwrap();
    world.ail(node, slow_disk());
    assert_nothing_moves(&mut world, 120).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_uploads_fail_loses_its_tasks_only_once_those_of_others_have_worked() {
    let mut world = World::running(1, 3, 12).await;
    for others in [uploading(0, 50), uploading(1, 50), uploading(30, 50)] {
        [uploading(30, 50), others, others]
            .into_iter()
            .zip(0..)
            .for_each(|it| world.ail(it.1, it.0));
        assert_nothing_moves(&mut world, 30).await;
    }
    (1..3).for_each(|node| world.ail(node, uploading(0, 2)));
    assert_loses_its_tasks(&mut world, 0, 4, Trouble::UploadsFail).await;
    assert_comes_back(&mut world).await;
}

#[tokio::test(start_paused = true)]
async fn peers_whose_files_are_all_pieces_vouch_by_a_trial_once_their_bundles_have_worked() {
    for (committed_s_ago, vouches) in [(50, false), (1, true)] {
        let (mut world, mut failing) = (World::running(1, 3, 12).await, uploading(30, 50));
        failing.uploads.files_fail = false;
        world.ail(0, failing);
        let committed_ago = Some(Duration::from_secs(committed_s_ago));
        let uploads = Uploads { committed_ago, ..Uploads::default() };
        (1..3).for_each(|node| world.ail(node, Ailments { uploads, ..Ailments::default() }));
        world.store.lock().requests.clear();
        world.run(5).await;
        // Only a trial is deleted.
        assert_eq!(world.store.lock().requests.contains_key("DELETE"), vouches);
    }
}

/// After the outage, the first node's last attempt still hangs, or it backs off, while the others upload.
#[tokio::test(start_paused = true)]
async fn the_node_that_is_the_last_to_retry_after_an_outage_keeps_its_tasks() {
    for (seed, (outage_s, retry_s)) in (0..12).zip([(3, 3), (25, 4), (25, 19)].into_iter().cycle())
    {
        let (writes_fail, others_try) = (seed % 2 == 0, seed / 6);
        let mut world = World::running(seed, 3, 12).await;
        world.set_faults(Faults { writes_fail, ..Faults::default() });
        for second in 0..outage_s {
            world.ail(0, uploading(second, second));
            (1..3).for_each(|node| world.ail(node, uploading(others_try * second, second)));
            world.run(1).await;
        }
        world.set_faults(Faults::default());
        (1..3).for_each(|node| world.ail(node, uploading(0, 0)));
        for second in 0..retry_s {
            let mut waiting = uploading(outage_s + second, outage_s + second);
            waiting.uploads.tried_ago = Duration::from_secs(second + 1);
            world.ail(0, waiting);
            world.run(1).await;
        }
        world.ail(0, uploading(0, 0));
        world.run(20).await;
        assert_eq!(terms(&world), 12, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_uploads_each_hang_for_long_loses_its_tasks_when_its_retry_fails() {
    let mut world = World::running(1, 3, 12).await;
    (1..3).for_each(|node| world.ail(node, uploading(0, 0)));
    for second in 0..42 {
        let mut hanging = uploading(if second < 19 { 0 } else { second }, second);
        hanging.uploads.tried_ago = Duration::from_secs(19 + second % 19);
        world.ail(0, hanging);
        world.run(1).await;
    }
    assert_eq!(world.primaries(), [0, 6, 6]);
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_writers_are_stalled_is_not_given_more_for_the_little_that_they_get_done() {
    assert_given_no_more(|refused_segments| Ailments { refused_segments, ..Ailments::default() })
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_tasks_wait_for_their_files_is_not_given_more() {
    assert_given_no_more(|_| Ailments { is_filling_for_reads: true, ..Ailments::default() }).await;
}

/// Its tasks get a tenth as much done as the others, while it has the `ailments` of each second.
async fn assert_given_no_more(ailments: fn(u64) -> Ailments) {
    let mut world = World::new(1);
    world.slots = 30;
    world.start(3);
    world.run(10).await;
    let (member, stalled) = (world.nodes[0].member.clone(), world.nodes[0].address.clone());
    let is_there = |task| member.route(&TaskId::new("job", task).unwrap()).primary == stalled;
    let tasks_there = || (0..30).filter(|&task| is_there(task)).count();
    let rates = Vec::from_iter((0..30).map(|task| if is_there(task) { 100 } else { 1000 }));
    for second in 0..300 {
        world.ail(0, ailments(second));
        world.run_unchecked(&rates).await;
    }
    assert_eq!(tasks_there(), 10);
    world.ail(0, Ailments::default());
    for _ in 0..120 {
        world.run_unchecked(&rates).await;
    }
    assert!(tasks_there() > 10);
}

#[tokio::test(start_paused = true)]
async fn a_drain_ends_while_another_node_is_in_trouble() {
    for ailments in [unreachable(), slow_disk()] {
        let mut world = World::running(1, 3, 12).await;
        world.ail(0, ailments);
        world.run(30).await;
        let member = world.nodes[1].member.clone();
        assert!(member.drain().now_or_never().is_none());
        world.run(15).await;
        assert!(member.drain().now_or_never().is_some());
        assert_eq!(world.primaries(), [0, 0, 12]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_joins_and_stays_among_peers_that_neither_send_nor_answer_probes() {
    let mut world = World::running(1, 2, 12).await;
    (0..2).for_each(|node| world.ail(node, Ailments { is_old: true, ..Ailments::default() }));
    world.start(1);
    world.run(20).await;
    assert!(world.primaries() == [4; 3] && world.nodes[2].member.has_its_share());
    assert_nothing_moves(&mut world, 120).await;
}

fn strike(world: &mut World) {
    let [node, amount] = [world.nodes.len() as u64, 3000].map(|below| world.env.random() % below);
    let (node, link) = (node as usize, world.nodes[node as usize].link.clone());
    match world.env.random() % 12 {
        0 => world.ail(node, unreachable()),
        1 => world.ail(node, on_side(1)),
        2 => world.ail(node, Ailments { answer_delay: ms(amount), ..slow_disk() }),
        3 => (0..world.nodes.len())
            .for_each(|it| world.ail(it, uploading(9 * (it == node) as u64, 0))),
        4 => *link.faults.lock() = slow_storage(amount),
        5 => link.faults.lock().reads_fail = true,
        6 => link.faults.lock().flaky_percent = amount / 100,
        7 => world.set_faults(Faults { listing_delay: ms(3 * amount), ..Faults::default() }),
        8 => world.nodes[node].paused.set(true),
        9 => {
            let address = world.nodes.remove(node).address;
            world.start_at(address);
        }
        _ => heal(world),
    }
}

fn heal(world: &World) {
    world.set_faults(Faults::default());
    world.network.ailments.lock().clear();
    world.nodes.iter().for_each(|node| node.paused.set(false));
}

#[tokio::test(start_paused = true)]
async fn no_verdict_gives_a_task_two_writers_and_every_trouble_ends() {
    for seed in 0..25 {
        println!("seed {seed}");
        let mut world = World::new(seed);
        (world.slots, world.drift_percent) = (16, 7);
        world.start(2 + seed as usize % 5);
        world.open(10);
        for _ in 0..40 {
            strike(&mut world);
            world.run((world.env.random() % 12) as u32).await;
        }
        heal(&world);
        world.run(25).await;
        world.tasks.iter_mut().for_each(|task| task.longest_stall = task.stalled);
        for waited_s in 0.. {
            if world.nodes.iter().all(|node| node.member.trouble() == Trouble::None) {
                break;
            }
            assert!(waited_s < 600, "a probation is longer than the faults have lasted");
            world.run(1).await;
        }
        world.run(30).await;
        // Tasks are handed back whenever a probation ends, so at no one moment must all have a writer.
        assert!(world.longest_stall() < Duration::from_secs(2));
        // A trial upload may land again after its delete.
        world.store.lock().objects.retain(|path, _| !is_never_read(path));
        world.assert_settled();
    }
}
