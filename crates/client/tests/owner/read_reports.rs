//! What a worker tells the nodes about the times of its reads.

use std::time::Duration;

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
