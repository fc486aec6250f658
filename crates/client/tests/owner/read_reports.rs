//! What a worker tells the nodes about the times of its reads.

use std::time::Duration;

use tidemark_client::{Wait, Waits};
use tidemark_protocol::wire::request::Body;

use crate::nodes::{Cue, FIRST, SECOND};
use crate::{A_WHILE, World, get, is_read};

/// Each report's node, its reads, and how many of them were slow.
fn reports(world: &World) -> Vec<(String, u64, u64)> {
    let report = |(node, body): &(String, Body)| match body {
        Body::ReportReads(it) => it.times.as_ref().map(|it| (node.clone(), it.count(), it.slow)),
        _ => None,
    };
    world.nodes.state.lock().requests.iter().filter_map(report).collect()
}

#[tokio::test(start_paused = true)]
async fn the_reads_of_one_second_make_one_report_and_an_idle_worker_makes_none() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    for delays_ms in [&[1, 1, 12, 9][..], &[40]] {
        for delay in delays_ms.iter().map(|&ms| Duration::from_millis(ms)) {
            let late =
                move |body: &Body| if is_read(body) { Cue::ReplyLate(delay) } else { Cue::Serve };
            world.nodes.script(move |_, body| late(body));
            get(&mut task, "key").await;
        }
        world.env.sleep(A_WHILE).await;
    }
    assert_eq!(reports(&world), [(FIRST.into(), 4, 1), (FIRST.into(), 1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn the_wait_for_a_silent_primary_is_reported_to_the_standby() {
    let world = World::new(|config| config.hedge_after = Duration::from_millis(50));
    let mut task = world.open().await.unwrap();
    world.nodes.script(|node, _| if node == FIRST { Cue::Ignore } else { Cue::Serve });
    get(&mut task, "key").await;
    world.env.sleep(A_WHILE).await;
    assert_eq!(reports(&world), [(SECOND.into(), 1, 1)]);
}

/// The waits of the tasks that each report names.
fn named(world: &World) -> Vec<Waits> {
    let named = |(_, body): &(String, Body)| match body {
        Body::ReportReads(it) => it.waits().unwrap(),
        _ => Vec::new(),
    };
    world.nodes.state.lock().requests.iter().flat_map(named).map(|(_, waits)| waits).collect()
}

#[tokio::test(start_paused = true)]
async fn a_task_is_named_once_it_has_waited_a_tenth_of_a_second() {
    let world = World::new(|config| config.hedge_after = Duration::from_secs(1));
    let mut task = world.open().await.unwrap();
    let delay = Duration::from_millis(60);
    world
        .nodes
        .script(move |_, body| if is_read(body) { Cue::ReplyLate(delay) } else { Cue::Serve });
    for reads in [1, 2] {
        for _ in 0..reads {
            get(&mut task, "key").await;
        }
        world.env.sleep(A_WHILE).await;
    }
    let in_transit = |waits: Waits| waits.get(Wait::Transit).div_duration_f64(delay).round();
    assert_eq!(Vec::from_iter(named(&world).into_iter().map(in_transit)), [2.0]);
    assert_eq!(in_transit(task.waits()), 3.0);
}

#[tokio::test(start_paused = true)]
async fn a_task_whose_read_hangs_is_named_each_second_while_it_waits() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    world.nodes.script(|_, body| if is_read(body) { Cue::Ignore } else { Cue::Serve });
    assert!(world.env.timeout(Duration::from_millis(3500), get(&mut task, "key")).await.is_err());
    let unanswered = |waits: Waits| waits.get(Wait::Unanswered).as_secs_f64().round();
    assert_eq!(Vec::from_iter(named(&world).into_iter().map(unanswered)), [1.0; 3]);
}
