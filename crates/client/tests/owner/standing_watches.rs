//! Many owners with a tail and nothing to send cost a node few requests, and still follow a takeover.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidemark_client::{StoreSpec, Task, TaskId};
use tidemark_protocol::wire::{self, reply, request::Body};
use tidemark_protocol::{Reason, Refusal};

use crate::log::Log;
use crate::nodes::{Cue, FIRST, Rows, SECOND};
use crate::{World, save};

const TASKS: u32 = 50;

/// Each has a commit that is applied and not durable, and a watch that the node does not answer.
async fn watching() -> (World, Vec<Task>) {
    let (world, mut tasks) = (World::new(|_| {}), Vec::new());
    world.nodes.script(|_, body| if is_watch(body) { Cue::Ignore } else { Cue::Serve });
    for index in 0..TASKS {
        world.nodes.state.lock().applied = Rows::default();
        let (id, log) = (TaskId::new("job", index).unwrap(), Log::new(world.env.clone()));
        let stores = [StoreSpec::new("store")];
        save(
            tasks.push_mut(world.client.open(id, Arc::new(log), &stores).await.unwrap()),
            "k",
            "v",
        )
        .await;
        world.env.sleep(Duration::from_millis(10)).await;
    }
    world.env.sleep(Duration::from_secs(1)).await;
    assert_eq!(watchers_at(&world, FIRST), TASKS as usize);
    world.nodes.state.lock().requests.clear();
    (world, tasks)
}

fn is_watch(body: &Body) -> bool {
    matches!(body, Body::Watch(_) | Body::WatchReaders(_))
}

fn watchers_at(world: &World, node: &str) -> usize {
    let requests = &world.nodes.state.lock().requests;
    let tasks = requests.iter().filter_map(|(to, body)| match body {
        Body::Watch(watch) if to == node => Some(watch.partition.as_ref()?.task),
        _ => None,
    });
    BTreeSet::from_iter(tasks).len()
}

#[tokio::test(start_paused = true)]
async fn a_node_is_asked_once_in_three_seconds_however_many_watches_stand_there() {
    let (world, _tasks) = watching().await;
    world.env.sleep(Duration::from_secs(24)).await;
    assert_eq!(world.nodes.state.lock().requests.len(), 8);
}

#[tokio::test(start_paused = true)]
async fn all_follow_a_takeover_from_a_primary_that_is_frozen_or_has_lost_its_lease() {
    for is_frozen in [true, false] {
        let (world, mut tasks) = watching().await;
        let route = wire::Route { primary: FIRST.into(), version: 1, ..Default::default() };
        world.nodes.script(move |node, body| match body {
            Body::Locate(_) if node == SECOND => Cue::Serve,
            Body::Locate(_) if !is_frozen => {
                Cue::Reply(reply::Body::Route(wire::Route { lapsed: true, ..route.clone() }))
            }
            _ => Cue::Ignore,
        });
        // The first is the lookout, and another must take its place.
        tasks.remove(0);
        world.env.sleep(Duration::from_secs(5)).await;
        world.nodes.take_over();
        world.env.sleep(Duration::from_secs(1)).await;
        assert_eq!(watchers_at(&world, SECOND), tasks.len(), "frozen: {is_frozen}");
    }
}

#[tokio::test(start_paused = true)]
async fn tasks_whose_segments_get_no_answer_take_turns_to_ask_and_all_follow_a_takeover() {
    let (world, mut tasks) = watching().await;
    let is_answered = |node: &str, body: &Body| node == SECOND || matches!(body, Body::Locate(_));
    world
        .nodes
        .script(move |to, body| if is_answered(to, body) { Cue::Serve } else { Cue::Ignore });
    for task in &mut tasks {
        save(task, "k", "w").await;
    }
    world.env.sleep(Duration::from_secs(2)).await;
    let take_requests = || std::mem::take(&mut world.nodes.state.lock().requests);
    take_requests();
    world.env.sleep(Duration::from_secs(4)).await;
    // Each by itself would ask ten times or more.
    let asked = take_requests().iter().filter(|(_, it)| matches!(it, Body::Locate(_))).count();
    assert!(asked < 4 * TASKS as usize, "{asked}");
    world.nodes.take_over();
    world.env.sleep(Duration::from_millis(200)).await;
    let resent = take_requests().into_iter().filter_map(|(to, body)| match body {
        Body::Append(append) if to == SECOND => Some(append.partition?.task),
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(resent).len(), tasks.len());
}

#[tokio::test(start_paused = true)]
async fn tasks_whose_segments_are_refused_take_turns_to_send_them_and_all_go_on_together() {
    let (world, mut tasks) = watching().await;
    let refusal = reply::Body::Refusal(Refusal::new(Reason::Unavailable, "not yet"));
    world.nodes.script(move |_, body| match body {
        Body::Append(_) => Cue::Reply(refusal.clone()),
        _ => Cue::Serve,
    });
    for task in &mut tasks {
        save(task, "k", "w").await;
    }
    world.env.sleep(Duration::from_secs(4)).await;
    let take_segments = || {
        let requests = std::mem::take(&mut world.nodes.state.lock().requests).into_iter();
        Vec::from_iter(
            requests.filter_map(|(_, body)| Some(body.segment()?.partition.as_ref()?.task)),
        )
    };
    take_segments();
    world.env.sleep(Duration::from_secs(4)).await;
    // Each by itself would send eight times or more.
    let sent = take_segments().len();
    assert!(sent < 4 * TASKS as usize, "{sent}");
    world.nodes.script(|_, body| match body {
        Body::Append(it) => Cue::Reply(reply::Body::Progress(wire::Progress {
            applied: it.end,
            ..Default::default()
        })),
        _ => {
            if is_watch(body) {
                Cue::Ignore
            } else {
                Cue::Serve
            }
        }
    });
    world.env.sleep(Duration::from_millis(600)).await;
    assert_eq!(BTreeSet::from_iter(take_segments()).len(), tasks.len());
}
