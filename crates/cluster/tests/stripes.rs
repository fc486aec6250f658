//! Clusters whose storage is striped over several buckets, of which one fails.

#[expect(dead_code, reason = "the rest is for other tests")]
mod world;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_storage::{Bucket, Striped, Uploads};
use world::{Ailments, Faults, Link, World};

/// A settled cluster with 12 tasks, and each node's links to the two buckets.
async fn striped(seed: u64, nodes: usize) -> (World, Vec<[Arc<Link>; 2]>) {
    striped_under(None, seed, nodes).await
}

/// The first node plans. All but the last two have `planners_lease`, if that is given.
async fn striped_under(
    planners_lease: Option<Duration>,
    seed: u64,
    nodes: usize,
) -> (World, Vec<[Arc<Link>; 2]>) {
    striped_over(planners_lease, seed, nodes).await
}

async fn striped_over<const STRIPES: usize>(
    planners_lease: Option<Duration>,
    seed: u64,
    nodes: usize,
) -> (World, Vec<[Arc<Link>; STRIPES]>) {
    let mut world = World::new(seed);
    let (mut stores, mut links) = ([(); STRIPES].map(|()| Arc::default()), Vec::new());
    stores[0] = world.store.clone();
    for node in 0..nodes {
        let link = |store| Link { env: world.env.clone(), store, faults: Mutex::default() };
        let own = stores.clone().map(link).map(Arc::new);
        let stripes = own.iter().map(|link| link.clone() as Arc<dyn Bucket>).collect();
        let bucket = Arc::new(Striped::join(&world.env, stripes).await.unwrap());
        world.lease = planners_lease.filter(|_| node + 2 < nodes);
        world.start_on(format!("node-{node}"), own[0].clone(), bucket);
        if let Some(lease) = world.lease {
            world.run(3 * lease.as_secs() as u32).await;
        }
        links.push(own);
    }
    world.run(10).await;
    world.open(12);
    world.run(5).await;
    (world, links)
}

/// Requests hang, or writes are refused.
fn failures() -> [Faults; 2] {
    [Faults { cut: true, ..Faults::default() }, Faults { writes_fail: true, ..Faults::default() }]
}

fn set_faults<const STRIPES: usize>(links: &[[Arc<Link>; STRIPES]], stripe: usize, faults: Faults) {
    links.iter().for_each(|own| *own[stripe].faults.lock() = faults);
}

/// It may be the planner, and the bucket may have its lease, the placement, both or neither.
#[tokio::test(start_paused = true)]
async fn a_node_that_loses_one_bucket_has_no_task_until_that_is_back() {
    for (seed, faults) in (0..12).flat_map(|seed| failures().map(|faults| (seed, faults))) {
        let (node, stripe) = (seed as usize % 3, seed as usize % 2);
        let (mut world, links) = striped(seed, 3).await;
        let mut others = world.members();
        others.remove(node);
        set_faults(&links[node..=node], stripe, faults);
        world.run(9).await;
        for _ in 0..30 {
            let primaries = world.primaries();
            assert_eq!((primaries[node], primaries.iter().sum()), (0, 12), "seed {seed}");
            world.run(1).await;
        }
        set_faults(&links, stripe, Faults::default());
        world.run(30).await;
        assert_eq!(world.primaries(), [4; 3]);
        assert!(others.iter().all(|member| world.members().contains(member)));
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_one_bucket_revokes_nobody_and_moves_nothing() {
    for (seed, seconds) in (0..32).zip([1, 2, 3, 4, 5, 6, 12, 30].into_iter().cycle()) {
        let (mut world, links) = striped(seed, 5).await;
        let members = world.members();
        for (stripe, faults) in (0..2).flat_map(|stripe| failures().map(|it| (stripe, it))) {
            set_faults(&links, stripe, faults);
            world.run(seconds).await;
            set_faults(&links, stripe, Faults::default());
            world.run(10).await;
            assert_eq!(world.members(), members, "seed {seed}");
            assert!(world.tasks.iter().all(|task| task.writers.len() == 1));
            assert_eq!(world.primaries().iter().sum::<usize>(), 12);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn not_even_if_the_planner_has_a_much_longer_lease() {
    let (mut world, links) = striped_under(Some(Duration::from_secs(20)), 1, 3).await;
    world.run(60).await;
    let members = world.members();
    // No heartbeat is answered in that time, and all else works.
    let heartbeat_delay = Duration::from_secs(60);
    set_faults(&links, 1, Faults { heartbeat_delay, ..Faults::default() });
    world.run(20).await;
    set_faults(&links, 1, Faults::default());
    world.run(60).await;
    assert_eq!((members.len(), world.members()), (3, members));
}

fn slow(answer_delay_ms: u64) -> Faults {
    Faults { answer_delay: Duration::from_millis(answer_delay_ms), ..Faults::default() }
}

fn flaky() -> Faults {
    Faults { flaky_percent: 5, ..Faults::default() }
}

#[tokio::test(start_paused = true)]
async fn heartbeats_lapse_no_lease_on_storage_that_is_slow_or_flaky() {
    for faults in [slow(1390), flaky()] {
        let (mut world, links) = striped(1, 3).await;
        (0..2).for_each(|stripe| set_faults(&links, stripe, faults));
        world.run(120).await;
        assert_eq!(world.longest_stall(), Duration::ZERO);
    }
}

#[tokio::test(start_paused = true)]
async fn nor_do_they_hide_a_death() {
    for (faults, limit_s) in [(Faults::default(), 6), (slow(700), 15), (flaky(), 15)] {
        let (mut world, links) = striped(1, 3).await;
        (0..2).for_each(|stripe| set_faults(&links, stripe, faults));
        world.nodes.remove(0);
        world.run(limit_s).await;
        assert_eq!(world.primaries(), [6; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn not_even_if_each_takes_most_of_a_lease() {
    let (mut world, links) = striped(1, 3).await;
    let heartbeat_delay = Duration::from_millis(2700);
    set_faults(&links, 1, Faults { heartbeat_delay, ..Faults::default() });
    world.run(10).await;
    world.nodes.remove(0);
    world.run(8).await;
    assert_eq!(world.primaries(), [6; 2]);
}

#[tokio::test(start_paused = true)]
async fn nor_if_many_hang_and_the_planner_has_a_much_longer_lease() {
    for seed in 0..4 {
        let (mut world, links) = striped_under(Some(Duration::from_secs(20)), seed, 4).await;
        world.run(60).await;
        (0..2).for_each(|stripe| {
            set_faults(&links, stripe, Faults { heartbeat_hang_percent: 55, ..Faults::default() })
        });
        world.run(10).await;
        world.nodes.remove(1);
        world.run(30).await;
        assert_eq!(world.primaries().iter().sum::<usize>(), 12, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_whose_lease_is_too_short_for_a_heartbeat_stops_no_other() {
    let (mut world, links) = striped_under(Some(Duration::from_secs(2)), 1, 3).await;
    let heartbeat_delay = Duration::from_millis(2200);
    set_faults(&links, 1, Faults { heartbeat_delay, ..Faults::default() });
    world.run(40).await;
    assert_eq!(world.primaries().iter().sum::<usize>(), 12);
}

/// Uploads to the other bucket end, so soon all that a node has under way are those that fail.
#[tokio::test(start_paused = true)]
async fn a_node_loses_its_tasks_for_failing_uploads_only_if_more_than_one_bucket_fails_them() {
    let (mut world, links) = striped(1, 3).await;
    let uploads_fail = Faults { uploads_fail: true, ..Faults::default() };
    set_faults(&links, 0, uploads_fail);
    for (node, failing_s) in [30, 0, 0].into_iter().enumerate() {
        let [failing_for, ago] = [failing_s, failing_s + 2].map(Duration::from_secs);
        let uploads = Uploads { failing_for, succeeded_ago: Some(ago), ..Uploads::default() };
        world.ail(node, Ailments { uploads, ..Ailments::default() });
    }
    world.run(60).await;
    assert_eq!(world.primaries(), [4; 3]);
    set_faults(&links[..1], 1, uploads_fail);
    world.run(6).await;
    assert_eq!(world.primaries()[0], 0);
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_stops_answering_gets_under_five_times_as_many_writes() {
    let (mut world, links) = striped(1, 3).await;
    let mut writes_with = async |faults| {
        set_faults(&links, 1, faults);
        links[0][1].store.lock().requests.clear();
        world.run(30).await;
        links[0][1].store.lock().requests["PUT"]
    };
    let usual = writes_with(Faults::default()).await;
    let unanswered = writes_with(Faults { cut: true, ..Faults::default() }).await;
    assert!(unanswered < 5 * usual, "{unanswered} against {usual}");
}

#[tokio::test(start_paused = true)]
async fn heartbeats_grow_with_nodes_plus_stripes_and_not_with_their_product() {
    let (mut world, links) = striped_over::<20>(None, 1, 20).await;
    let puts = || links[0].iter().map(|it| it.store.lock().requests["PUT"]).sum::<u64>();
    let before = puts();
    world.run(30).await;
    // Each node renews its lease, three watch every stripe, and the others write to two.
    let (per_s, expected) = ((puts() - before) / 30, 20 + 3 * 20 + 17 * 2);
    assert!(per_s <= expected * 11 / 10, "{per_s}");
}

#[tokio::test(start_paused = true)]
async fn nor_do_they_grow_with_it_while_one_stripe_is_slow_or_away() {
    for faults in [slow(600), Faults { cut: true, ..Faults::default() }] {
        let (mut world, links) = striped_over::<40>(None, 1, 20).await;
        let puts = || links[0][1..].iter().map(|it| it.store.lock().requests["PUT"]).sum::<u64>();
        let (members, before) = (world.members(), puts());
        set_faults(&links, 0, faults);
        world.run(15).await;
        set_faults(&links, 0, Faults::default());
        world.run(15).await;
        let (per_s, usual) = ((puts() - before) / 30, 20 + 3 * 40 + 17 * 2);
        assert!(per_s <= usual * 12 / 10, "{per_s}");
        assert_eq!(world.members(), members);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_writes_to_the_stripes_in_turn_loses_its_tasks_with_any_of_them() {
    for stripe in [0, 3, 7] {
        let (mut world, links) = striped_over::<8>(None, stripe as u64, 6).await;
        for faults in failures() {
            // One of them at least watches no leases.
            set_faults(&links[..4], stripe, faults);
            world.run(25).await;
            for _ in 0..10 {
                assert_eq!(world.primaries(), [0, 0, 0, 0, 6, 6], "stripe {stripe}");
                world.run(1).await;
            }
            set_faults(&links, stripe, Faults::default());
            world.run(60).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_one_of_many_buckets_revokes_nobody() {
    let (mut world, links) = striped_over::<12>(None, 1, 8).await;
    let members = world.members();
    for (stripe, faults) in (0..12).flat_map(|stripe| failures().map(|it| (stripe, it))) {
        set_faults(&links, stripe, faults);
        world.run(3 + 2 * stripe as u32).await;
        set_faults(&links, stripe, Faults::default());
        world.run(10).await;
        assert_eq!(world.members(), members, "stripe {stripe}");
    }
}
