//! Whole clusters under faults. Time is virtual, so the limits here do not depend on the machine.

#[expect(dead_code, reason = "the rest is for other tests")]
mod world;

use std::time::Duration;

use futures::FutureExt;
use tidemark_cluster::{Config, Role, Stored, examine_placement};
use tidemark_storage::Storage;
use world::{Faults, World};

const TAKEOVER: Duration = Duration::from_secs(6);
const RELEASE: Duration = Duration::from_millis(1500);

fn assert_stalls_within(world: &World, limit: Duration) {
    println!("the longest stall: {:?}", world.longest_stall());
    assert!(world.longest_stall() <= limit, "a task stalled for {:?}", world.longest_stall());
}

#[tokio::test(start_paused = true)]
async fn nodes_that_start_together_share_a_new_job_evenly() {
    for seed in 0..10 {
        let mut world = World::new(seed);
        world.start(4);
        world.run(4).await;
        world.open(40);
        world.run(1).await;
        assert_eq!(world.primaries(), [10; 4]);
        world.assert_settled();
    }
}

/// The 24 tasks must end up even on the survivors, and each on a node that was warm for it.
async fn lose_one_of_four(mut world: World, is_planner: bool) {
    let victim = world.nodes.iter().position(|node| node.member.status().planner == is_planner);
    world.nodes.remove(victim.unwrap());
    world.run(15).await;
    assert_stalls_within(&world, TAKEOVER);
    assert_eq!((world.primaries(), world.cold_starts()), (vec![8; 3], 0));
    world.assert_settled();
}

#[tokio::test(start_paused = true)]
async fn a_death_costs_one_lease_even_if_it_is_the_planners() {
    for seed in 0..20 {
        lose_one_of_four(World::running(seed, 4, 24).await, seed < 10).await;
    }
}

/// Three survivors do not divide 256 slots, so the takeover is uneven and a move must follow.
#[tokio::test(start_paused = true)]
async fn a_death_is_evened_out_where_the_slots_wrap_around() {
    for seed in 0..20 {
        let mut world = World::new(seed);
        world.slots = 256;
        world.start(4);
        world.run(5).await;
        world.open(24);
        world.run(5).await;
        lose_one_of_four(world, seed < 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn throttled_survivors_rest_until_a_fresh_node_can_relieve_them() {
    let mut world = World::new(0);
    world.slots = 256;
    world.start(4);
    world.run(5).await;
    world.open(24);
    world.run(5).await;
    world.nodes.remove(0);
    world.nodes.iter_mut().for_each(|node| node.storage_gets_queued = true);
    world.run(60).await;
    assert!(world.primaries() != [8; 3] && world.primaries().iter().sum::<usize>() == 24);
    world.start(1);
    world.run(30).await;
    assert!(world.primaries()[3] >= 5, "{:?}", world.primaries());
}

#[tokio::test(start_paused = true)]
async fn restarting_every_node_costs_one_lease() {
    for seed in 0..10 {
        let mut world = World::running(seed, 4, 24).await;
        std::mem::take(&mut world.nodes).into_iter().for_each(|node| world.start_at(node.address));
        world.run(15).await;
        assert_stalls_within(&world, TAKEOVER + Duration::from_secs(1));
        assert_eq!(world.primaries(), [6; 4]);
        world.assert_settled();
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_member_takes_over_when_all_its_seniors_die() {
    let mut world = World::running(1, 6, 24).await;
    let junior = world.nodes[0].member.status().members.pop().unwrap();
    world.nodes.retain(|node| node.address == junior);
    world.run(20).await;
    world.assert_settled();
}

#[tokio::test(start_paused = true)]
async fn an_outage_revokes_nobody_and_moves_nothing() {
    let cut = Faults { cut: true, ..Faults::default() };
    let writes_fail = Faults { writes_fail: true, ..Faults::default() };
    for (seed, seconds) in (0..).zip([1, 2, 3, 4, 5, 6, 9, 60]) {
        for faults in [cut, writes_fail] {
            let mut world = World::running(seed, 5, 10).await;
            let members = world.members();
            world.set_faults(faults);
            world.run(seconds).await;
            world.set_faults(Faults::default());
            world.run(10).await;
            assert_eq!(world.members(), members);
            assert!(world.tasks.iter().all(|task| task.writers.len() == 1));
            world.assert_settled();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_few_requests_that_hang_lapse_no_lease() {
    let mut world = World::running(1, 4, 8).await;
    world.set_faults(Faults { flaky_percent: 5, ..Faults::default() });
    world.run(300).await;
    assert_stalls_within(&world, Duration::ZERO);
}

/// Each takes 1.4 to 1.6 s. The leases have lapsed first, or they have not.
#[tokio::test(start_paused = true)]
async fn leases_run_without_a_lapse_while_each_request_takes_a_second_and_a_half() {
    for (seed, nodes, outage_s) in [(1, 1, 0), (2, 1, 9), (3, 3, 0), (4, 3, 9), (5, 5, 3)] {
        let mut world = World::running(seed, nodes, 10).await;
        world.set_faults(Faults { cut: true, ..Faults::default() });
        world.run(outage_s).await;
        let answer_delay = Duration::from_millis(1390);
        world.set_faults(Faults { answer_delay, ..Faults::default() });
        world.run(30).await;
        world.tasks.iter_mut().for_each(|task| task.longest_stall = Duration::ZERO);
        world.run(120).await;
        assert_stalls_within(&world, Duration::ZERO);
        assert!(world.tasks.iter().all(|task| task.writers.len() == 1));
    }
}

/// The planner must not take the time between its listings for an outage.
#[tokio::test(start_paused = true)]
async fn a_death_is_noticed_while_each_request_takes_a_second_and_a_half() {
    let mut world = World::running(1, 3, 12).await;
    world.set_faults(Faults { answer_delay: Duration::from_millis(1390), ..Faults::default() });
    world.nodes.remove(0);
    world.run(120).await;
    assert_eq!(world.primaries(), [6; 2], "nobody has taken over");
}

fn slow(answer_delay_ms: u64) -> Faults {
    Faults { answer_delay: Duration::from_millis(answer_delay_ms), ..Faults::default() }
}

/// The one, two or three most senior members die, so the planner does, and at last all the watchers.
#[tokio::test(start_paused = true)]
async fn so_is_the_death_of_the_planner_and_the_watchers() {
    for (seed, delay_ms) in (0..12).zip([800, 1000, 1300, 1550].into_iter().cycle()) {
        let mut world = World::running(seed, 5, 10).await;
        world.set_faults(slow(delay_ms));
        let seniors = &world.nodes[0].member.status().members[..=seed as usize % 3];
        world.nodes.retain(|node| !seniors.contains(&node.address));
        let members = world.members();
        world.run(60).await;
        assert_eq!(world.members(), members, "seed {seed}");
        assert_eq!(world.primaries().iter().sum::<usize>(), 10, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_storage_revokes_nobody_even_after_an_outage_or_a_pause_of_all() {
    for (seed, delay_ms) in (0..12).zip([700, 1000, 1400, 1850, 2500, 3850].into_iter().cycle()) {
        let mut world = World::running(seed, 5, 5).await;
        let (members, slow) = (world.members(), slow(delay_ms));
        for seconds in [1, 2, 3, 5, 9, 20] {
            for faults in [Faults { cut: true, ..slow }, Faults { writes_fail: true, ..slow }] {
                world.set_faults(faults);
                world.run(seconds).await;
                world.set_faults(slow);
                world.run(10 + seed as u32).await;
            }
            world.nodes.iter().for_each(|node| node.paused.set(true));
            world.run(seconds).await;
            world.nodes.iter().for_each(|node| node.paused.set(false));
            world.run(10 + seed as u32).await;
            assert_eq!(world.members(), members, "seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_can_write_but_not_read_loses_its_tasks() {
    let mut world = World::running(1, 3, 12).await;
    world.nodes[0].link.faults.lock().reads_fail = true;
    world.run(90).await;
    assert_eq!(world.primaries()[0], 0, "it keeps its tasks");
}

#[tokio::test(start_paused = true)]
async fn a_renewal_whose_answer_is_slow_gives_no_longer_a_lease() {
    let mut world = World::running(1, 3, 12).await;
    let path = format!("cluster/leases/{}", world.members()[0]);
    let before = world.store.lock().objects[&path].clone();
    world.nodes[0].link.faults.lock().answer_delay = Duration::from_secs(2);
    while world.store.lock().objects[&path] == before {
        world.tick().await;
    }
    world.nodes[0].link.faults.lock().cut = true;
    world.run(10).await;
    assert_eq!(world.primaries(), [0, 6, 6]);
}

#[tokio::test(start_paused = true)]
async fn a_planner_that_wakes_from_a_pause_revokes_nobody_and_joins_anew() {
    let mut world = World::running(1, 3, 12).await;
    let members = world.members();
    let planner = world.nodes.iter().position(|node| node.member.status().planner).unwrap();
    world.nodes[planner].paused.set(true);
    world.run(30).await;
    world.nodes[planner].paused.set(false);
    world.run(30).await;
    for (node, (before, after)) in members.iter().zip(world.members()).enumerate() {
        assert_eq!(*before != after, node == planner);
    }
    assert_eq!(world.primaries(), [4; 3]);
    world.assert_settled();
}

#[tokio::test(start_paused = true)]
async fn a_deleted_lease_that_late_writes_bring_back_does_not_run() {
    let mut world = World::running(1, 3, 12).await;
    world.nodes[0].paused.set(true);
    world.run(1).await;
    let path = format!("cluster/leases/{}", world.members()[0]);
    let lease = world.store.lock().objects[&path].clone();
    world.run(15).await;
    assert!(!world.store.lock().objects.contains_key(&path));
    // Only its lease is within the node's reach, so that it cannot learn the truth another way.
    world.nodes[1..].iter().for_each(|node| node.paused.set(true));
    let placement = world.store.lock().objects.remove("cluster/placement").unwrap();
    world.store.lock().objects.insert(path, lease);
    world.nodes[0].paused.set(false);
    world.run(3).await;
    assert_eq!(world.primaries()[0], 0);
    world.store.lock().objects.insert("cluster/placement".into(), placement);
    world.nodes[1..].iter().for_each(|node| node.paused.set(false));
    world.run(30).await;
    world.assert_settled();
}

/// The world checks at every tick that no task has two writers.
#[tokio::test(start_paused = true)]
async fn a_lost_placement_is_reset_while_its_members_run_sleep_or_are_cut_off() {
    for seed in 0..24 {
        let mut world = World::running(seed, 4, 24).await;
        world.start(1);
        world.run(seed as u32 % 5).await;
        let storage = Storage::new(world.env.clone(), world.nodes[0].link.clone());
        assert_eq!(examine_placement(&storage).await, Ok(Stored::Sound));
        world.store.lock().objects.retain(|path, object| {
            if path == "cluster/placement" {
                (object.bytes, object.tag.etag) = ("noise".into(), Some("noise".into()));
            }
            [true, path != "cluster/placement", false][seed as usize % 3]
        });
        world.nodes[1].link.faults.lock().cut = true;
        world.nodes[2].paused.set(true);
        world.nodes[3].link.faults.lock().placement_hidden = true;
        let env = world.env.clone();
        let reset = world.env.spawn(async move {
            let Ok(Stored::Lost(loss)) = examine_placement(&storage).await else { panic!() };
            loss.reset(&env, &storage, &Config::new(String::new())).await
        });
        world.run(15).await;
        assert_eq!((reset.await, world.primaries()), (Ok(()), vec![12, 0, 0, 0, 12]));
        world.set_faults(Faults::default());
        world.nodes[2].paused.set(false);
        world.run(30).await;
        world.assert_settled();
    }
}

/// As after a restore of the bucket. A former member may be cut off or asleep, and not dead.
#[tokio::test(start_paused = true)]
async fn nodes_that_start_on_an_older_placement_or_none_recover_once_no_member_renews() {
    for seed in 0..24 {
        let mut world = World::running(seed, 3, 12).await;
        let saved = world.store.lock().objects["cluster/placement"].clone();
        world.start(1);
        world.run(5 + seed as u32 % 5).await;
        let version = world.nodes[0].member.status().placement_version;
        world.nodes.drain(..2);
        world.nodes[0].paused.set(true);
        world.nodes[1].link.faults.lock().cut = true;
        match seed % 2 {
            0 => world.store.lock().objects.insert("cluster/placement".into(), saved),
            _ => world.store.lock().objects.remove("cluster/placement"),
        };
        world.start(1 + seed as usize % 3);
        world.run(15).await;
        assert_eq!(world.primaries()[2..].iter().sum::<usize>(), 12);
        assert!(world.nodes[2].member.status().placement_version > version);
        world.set_faults(Faults::default());
        world.nodes[0].paused.set(false);
        world.run(30).await;
        world.assert_settled();
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_starts_on_an_older_placement_waits_while_a_member_renews_and_says_so() {
    let mut world = World::running(1, 1, 12).await;
    let saved = world.store.lock().objects["cluster/placement"].clone();
    world.start(1);
    world.run(10).await;
    world.nodes.remove(0);
    world.run(10).await;
    world.nodes[0].link.faults.lock().placement_hidden = true;
    world.store.lock().objects.insert("cluster/placement".into(), saved);
    world.start(1);
    world.run(10).await;
    assert_eq!(world.nodes[1].member.stuck_joining_for(), Duration::ZERO);
    world.run(20).await;
    assert_eq!(world.primaries(), [12, 0]);
    let stuck = [0, 1].map(|node| world.nodes[node].member.stuck_joining_for().as_secs());
    assert_eq!(stuck, [0, 30]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_waits_out_a_dead_members_longer_lease_does_not_say_that_it_is_stuck() {
    for is_placement_deleted in [false, true] {
        let mut world = World::new(1);
        world.lease = Some(Duration::from_secs(60));
        world.start(1);
        world.run(30).await;
        (world.nodes, world.lease) = (Vec::new(), None);
        if is_placement_deleted {
            world.store.lock().objects.remove("cluster/placement");
        }
        world.start(5);
        world.run(50).await;
        for member in world.nodes.iter().map(|node| &node.member) {
            assert_eq!((member.is_admitted(), member.stuck_joining_for()), (false, Duration::ZERO));
        }
        world.run(90).await;
        assert!(world.nodes.iter().all(|node| node.member.is_admitted()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_reset_passes_versions_that_only_the_members_remember() {
    let mut world = World::running(1, 3, 12).await;
    for _ in 0..3 {
        world.store.lock().objects.clear();
        world.run(5).await;
        assert!(world.nodes.iter().all(|node| node.member.placement_is_lost()));
        let env = world.env.clone();
        let storage = Storage::new(env.clone(), world.nodes[0].link.clone());
        let _reset = world.env.spawn(async move {
            let Ok(Stored::Lost(loss)) = examine_placement(&storage).await else { panic!() };
            loss.reset(&env, &storage, &Config::new(String::new())).await
        });
        world.run(20).await;
        world.assert_settled();
        assert!(!world.nodes.iter().any(|node| node.member.placement_is_lost()));
    }
}

#[tokio::test(start_paused = true)]
async fn joining_and_draining_warm_the_target_first_and_stall_briefly() {
    for seed in 0..5 {
        let mut world = World::running(seed, 2, 48).await;
        world.start(2);
        world.run(30).await;
        assert!(
            world.primaries().iter().all(|count| (11..=13).contains(count)),
            "{:?}",
            world.primaries()
        );
        for _ in 0..3 {
            let member = world.nodes[0].member.clone();
            while member.drain().now_or_never().is_none() {
                world.tick().await;
                assert!(world.env.now() < tidemark_env::Instant::at(Duration::from_secs(150)));
            }
            assert!(world.tasks.iter().all(|task| member.role(&task.id) == Role::None));
            world.nodes.remove(0);
        }
        world.run(3).await;
        assert_stalls_within(&world, RELEASE);
        assert_eq!(world.cold_starts(), 0);
        world.assert_settled();
    }
}

/// It is the primary of more slots than may move at once, and the standby of as many.
#[tokio::test(start_paused = true)]
async fn a_drain_waits_for_its_timeout_and_no_longer_for_nodes_that_never_get_warm() {
    for (seed, nodes) in [(0, 2), (1, 3), (2, 3)] {
        let mut world = World::running(seed, nodes, 120).await;
        world.nodes.iter_mut().for_each(|node| node.stays_cold = true);
        let (leaving, count) = (seed as usize / 2, world.primaries());
        let member = world.nodes[leaving].member.clone();
        assert!(member.drain().now_or_never().is_none());
        world.run(44).await;
        assert_eq!(world.primaries(), count);
        world.run(15).await;
        assert!(member.drain().now_or_never().is_some(), "{:?}", world.primaries());
        world.nodes.remove(leaving);
        world.run(3).await;
        assert_stalls_within(&world, RELEASE);
        assert_eq!(world.primaries().iter().sum::<usize>(), 120);
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_waits_for_as_long_as_the_others_make_progress() {
    let mut world = World::running(0, 3, 12).await;
    world.nodes.iter_mut().for_each(|node| node.stays_cold = true);
    let (member, count) = (world.nodes[0].member.clone(), world.primaries());
    assert!(member.drain().now_or_never().is_none());
    for left in (0..40).rev() {
        world.nodes.iter().for_each(|node| node.set_pending_loads(left));
        world.run(10).await;
    }
    assert_eq!(world.primaries(), count);
    assert!(member.drain().now_or_never().is_none());
    world.nodes.iter_mut().for_each(|node| node.stays_cold = false);
    world.run(15).await;
    assert!(member.drain().now_or_never().is_some());
    assert_eq!((world.primaries()[0], world.cold_starts()), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_move_for_balance_never_goes_ahead_cold() {
    for stored_bytes in [100 << 20, 30 << 30] {
        let mut world = World::running(0, 2, 12).await;
        world.tasks.iter_mut().for_each(|task| task.stored_bytes = stored_bytes);
        world.start(1);
        world.nodes[2].stays_cold = true;
        world.run(30).await;
        let version = |world: &World| world.nodes[0].member.status().placement_version;
        let before = version(&world);
        world.run(300).await;
        assert_eq!(world.primaries()[2], 0);
        // The moves of small slots have been called off, and planned again.
        assert_eq!(version(&world) > before, stored_bytes < 1 << 30);
        world.nodes[2].stays_cold = false;
        world.run(15).await;
        assert_eq!((world.primaries(), world.cold_starts()), (vec![4; 3], 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_member_has_its_share_only_once_all_moves_to_it_are_over() {
    let mut world = World::running(0, 3, 240).await;
    world.start(1);
    while !world.nodes[3].member.has_its_share() {
        world.tick().await;
    }
    let count = world.primaries();
    assert!(count[3] >= 48, "{count:?}");
    world.run(30).await;
    assert_eq!(world.primaries(), count);
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_was_drained_starts_again_without_waiting_out_a_lease() {
    let mut world = World::running(1, 3, 12).await;
    let drained = futures::future::join_all(world.nodes.iter().map(|node| node.member.drain()));
    assert!(world.env.timeout(Duration::from_secs(3), drained).await.is_ok());
    world.nodes.clear();
    world.start(3);
    world.run(3).await;
    assert_eq!(world.primaries().iter().sum::<usize>(), 12);
}

fn strike(world: &mut World) {
    let at = world.env.random() as usize % world.nodes.len();
    let node = &world.nodes[at];
    let flaky = Faults { flaky_percent: world.env.random() % 30, ..Faults::default() };
    match world.env.random() % 11 {
        0 if world.nodes.len() > 1 => drop(world.nodes.remove(at)),
        1 => {
            let address = world.nodes.remove(at).address;
            world.start_at(address);
        }
        2 | 3 if world.nodes.len() < 7 => world.start(1),
        4 => node.link.faults.lock().cut = true,
        5 => node.link.faults.lock().writes_fail = true,
        6 => node.paused.set(true),
        7 => _ = node.member.drain().now_or_never(),
        8 => world.set_faults(Faults { cut: true, ..flaky }),
        9 => {
            let path = format!("cluster/leases/{}", node.member.status().member);
            world.store.lock().objects.remove(&path);
        }
        _ => heal(world, flaky),
    }
}

fn heal(world: &World, faults: Faults) {
    world.set_faults(faults);
    world.nodes.iter().for_each(|node| node.paused.set(false));
}

#[tokio::test(start_paused = true)]
async fn no_task_ever_has_two_writers_and_the_cluster_settles_after_any_faults() {
    for seed in 0..25 {
        println!("seed {seed}");
        let mut world = World::new(seed);
        (world.slots, world.drift_percent) = (16, 7);
        world.start(4);
        world.open(10);
        for _ in 0..60 {
            strike(&mut world);
            world.run((world.env.random() % 6) as u32).await;
        }
        heal(&world, Faults::default());
        world.start(1);
        world.run(60).await;
        let has_left = |node: &world::Node| node.member.drain().now_or_never().is_some();
        world.nodes.retain(|node| !(node.member.status().draining && has_left(node)));
        world.assert_settled();
    }
}

#[tokio::test(start_paused = true)]
async fn a_thousand_nodes_make_a_few_requests_a_second_each() {
    let mut world = World::new(1);
    world.slots = 1024;
    world.start(1000);
    world.run(8).await;
    world.assert_settled();
    for death in [false, true] {
        world.nodes.retain(|node| !(death && node.member.status().planner));
        world.store.lock().requests.clear();
        world.run(10).await;
        let requests = world.store.lock().requests.clone();
        println!("in 10 s: {requests:?}");
        assert!(requests.values().sum::<u64>() <= 10 * 1000 * if death { 8 } else { 5 });
        assert!(requests["LIST"] <= 200);
        world.assert_settled();
    }
}

#[tokio::test(start_paused = true)]
async fn a_thousand_nodes_even_out_a_hundred_thousand_partitions_with_few_requests() {
    let mut world = World::new(1);
    world.slots = 16_384;
    world.start(1000);
    world.run(8).await;
    // Three partitions to a task, and one task in a hundred is ten times as busy as the rest.
    let rate = |task| (1000 + world.env.random() % 3000) * if task % 100 == 0 { 10 } else { 1 };
    let rates: Vec<u64> = (0..33_334).map(rate).collect();
    let (mut heaviest_percent, mut most_gets) = (0, 0);
    for second in 0..80 {
        if second == 40 {
            world.nodes.drain(..10);
        }
        world.store.lock().requests.clear();
        let loads = world.run_unchecked(&rates).await;
        heaviest_percent =
            loads.iter().max().unwrap() * 100 * loads.len() as u64 / rates.iter().sum::<u64>();
        let requests = world.store.lock().requests.clone();
        println!("{second} s: the heaviest has {heaviest_percent}% of the mean; {requests:?}");
        most_gets = most_gets.max(requests["GET"]);
    }
    assert!(heaviest_percent <= 120 && most_gets <= 7000);
    world.assert_settled();
}

/// So it looks to a virtual machine that wakes from a pause in which its monotonic clock stood still.
#[tokio::test(start_paused = true)]
async fn a_node_whose_wall_clock_has_passed_its_lease_serves_nothing_until_it_has_renewed() {
    let mut world = World::running(1, 3, 12).await;
    let members = world.members();
    *world.nodes[0].wall_clock_lead_ms.lock() = 60_000;
    assert!(!world.nodes[0].member.status().lease_running);
    world.run(3).await;
    assert_eq!((world.members(), world.primaries()), (members, vec![4; 3]));
}
