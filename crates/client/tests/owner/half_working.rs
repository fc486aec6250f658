//! A primary that is alive, but slow or out of this client's reach.

use std::time::Duration;

use tidemark_protocol::Reason;
use tidemark_protocol::wire::request::Body;

use crate::nodes::{Cue, FIRST, SECOND};
use crate::{A_WHILE, World, get, is_read, save};

const MS: Duration = Duration::from_millis(1);
const TEN_SECONDS: Duration = Duration::from_secs(10);

fn relayed_segments(world: &World) -> usize {
    let requests = &world.nodes.state.lock().requests;
    requests.iter().filter(|(node, body)| node == SECOND && body.segment().is_some()).count()
}

/// It answers probes at once, as a node with a slow disk does.
#[tokio::test(start_paused = true)]
async fn reads_leave_a_primary_that_is_much_slower_within_a_second_and_return_when_it_recovers() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    let mut read_for = async |time: Duration| {
        let (end, before) =
            (world.env.now() + time, [FIRST, SECOND].map(|it| world.nodes.reads(it)));
        while world.env.now() < end {
            get(&mut task, "key").await;
            world.env.sleep(10 * MS).await;
        }
        [world.nodes.reads(FIRST) - before[0], world.nodes.reads(SECOND) - before[1]]
    };
    let slow = |node: &str, body: &Body| node == FIRST && is_read(body);
    world
        .nodes
        .script(move |node, body| Cue::ReplyLate(if slow(node, body) { 20 * MS } else { MS }));
    read_for(1000 * MS).await;
    let [primary, standby] = read_for(6 * TEN_SECONDS).await;
    assert!(primary * 200 < standby, "{primary} and {standby}");
    world.nodes.script(|_, _| Cue::ReplyLate(MS));
    read_for(2 * TEN_SECONDS).await;
    assert_eq!(read_for(TEN_SECONDS).await[1], 0);
}

/// A full disk evicts a standby's cold chunks first, and the primary still has them.
#[tokio::test(start_paused = true)]
async fn a_read_that_waits_for_object_storage_on_the_standby_is_answered_by_a_slow_primary() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    let script = |standby: Duration| {
        world.nodes.script(move |node, body| match is_read(body) {
            true => Cue::ReplyLate(if node == FIRST { 20 * MS } else { standby }),
            false => Cue::ReplyLate(MS),
        });
    };
    script(MS);
    while world.nodes.reads(SECOND) < 100 {
        get(&mut task, "key").await;
        world.env.sleep(10 * MS).await;
    }
    script(200 * MS);
    let (began, before) = (world.env.now(), world.nodes.reads(SECOND));
    get(&mut task, "key").await;
    let took = world.env.now() - began;
    assert!(world.nodes.reads(SECOND) > before && took < 50 * MS, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn segments_and_opens_go_through_the_standby_only_while_the_primary_is_out_of_reach() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    world.nodes.state.lock().relays = true;
    world.nodes.script(|node, _| if node == FIRST { Cue::Ignore } else { Cue::Serve });
    save(&mut task, "key", "relayed").await;
    assert_eq!(world.env.timeout(TEN_SECONDS / 2, task.flush()).await, Ok(Ok(())));
    let mut task = world.env.timeout(TEN_SECONDS, world.open()).await.unwrap().unwrap();
    assert_eq!(get(&mut task, "key").await.unwrap(), "relayed");

    world.nodes.script(|_, _| Cue::Serve);
    for _ in 0..2 {
        world.env.sleep(A_WHILE).await;
        world.nodes.state.lock().requests.clear();
        save(&mut task, "key", "direct").await;
        task.flush().await.unwrap();
    }
    assert_eq!(relayed_segments(&world), 0);
}

/// A standby of an earlier release refuses a relay as invalid.
#[tokio::test(start_paused = true)]
async fn a_task_waits_for_its_primary_if_the_standby_does_not_reach_that_or_knows_no_relays() {
    for reason in [Reason::Unavailable, Reason::Invalid] {
        let world = World::new(|_| {});
        let mut task = world.open().await.unwrap();
        world.nodes.script(move |node, body| match body {
            _ if node == FIRST => Cue::Ignore,
            Body::Relay(_) => Cue::Refuse(reason),
            _ => Cue::Serve,
        });
        save(&mut task, "key", "value").await;
        world.env.sleep(A_WHILE).await;
        world.nodes.script(|_, _| Cue::Serve);
        task.flush().await.unwrap();
        assert_eq!(relayed_segments(&world), 0);
    }
}
