//! Commits leave together, unless somebody waits for them.

use std::time::Duration;

use tidemark_client::Task;
use tidemark_protocol::Reason;
use tidemark_protocol::wire::request::Body;

use crate::nodes::Cue;
use crate::{World, is_append, save};

const COMMIT_GAP: Duration = Duration::from_millis(100);
const A_MOMENT: Duration = Duration::from_millis(15);

/// Makes `commits`, and gives the number of segments that left meanwhile.
async fn segments_of(world: &World, task: &mut Task, commits: usize, value: &str) -> usize {
    world.nodes.state.lock().requests.clear();
    for number in 0..commits {
        save(task, &number.to_string(), value).await;
        world.env.sleep(COMMIT_GAP).await;
    }
    world.nodes.state.lock().requests.iter().filter(|(_, body)| is_append(body)).count()
}

/// A task that holds its commit of the key "held", and would for many seconds more.
async fn holding() -> (World, Task) {
    let world = World::new(|config| config.segment_delay = Duration::MAX);
    let mut task = world.open().await.unwrap();
    segments_of(&world, &mut task, 3, "value").await;
    save(&mut task, "held", "value").await;
    world.env.sleep(COMMIT_GAP).await;
    assert_eq!(world.applied("held"), None);
    (world, task)
}

#[tokio::test(start_paused = true)]
async fn frequent_commits_leave_once_a_second_and_the_last_needs_no_other_to_follow() {
    let world = World::new(|_| {});
    let (mut task, began) = (world.open().await.unwrap(), world.env.now());
    segments_of(&world, &mut task, 1000, "value").await;
    let seconds = (world.env.now() - began).as_secs() as usize;
    let requests = world.nodes.state.lock().requests.len();
    assert!((seconds..seconds * 5 / 4).contains(&requests), "{requests} in {seconds} s");
    save(&mut task, "last", "value").await;
    world.env.sleep(Duration::from_secs(1) + A_MOMENT).await;
    assert!(world.applied("last").is_some());
}

#[tokio::test(start_paused = true)]
async fn commits_leave_once_they_reach_256_kib() {
    let (world, mut task) = holding().await;
    assert_eq!(segments_of(&world, &mut task, 30, &"v".repeat(100 << 10)).await, 10);
}

#[tokio::test(start_paused = true)]
async fn each_commit_leaves_at_once_from_when_a_reader_comes_until_readers_stay_away() {
    let (world, mut task) = holding().await;
    world.nodes.state.lock().has_readers = true;
    world.env.sleep(A_MOMENT).await;
    assert!(world.applied("held").is_some());
    assert_eq!(segments_of(&world, &mut task, 200, "value").await, 200);
    world.nodes.state.lock().has_readers = false;
    assert!(segments_of(&world, &mut task, 200, "value").await < 40);
}

#[tokio::test(start_paused = true)]
async fn each_commit_leaves_at_once_without_a_delay_or_for_a_node_that_cannot_tell_of_readers() {
    for is_old_node in [false, true] {
        let world = World::new(|config| config.segment_delay *= u32::from(is_old_node));
        world.nodes.script(move |_, body| match body {
            Body::WatchReaders(_) if is_old_node => Cue::Refuse(Reason::Invalid),
            _ => Cue::Serve,
        });
        let mut task = world.open().await.unwrap();
        assert_eq!(segments_of(&world, &mut task, 100, "value").await, 100);
    }
}

#[tokio::test(start_paused = true)]
async fn a_flush_does_not_wait_for_the_delay() {
    let (world, mut task) = holding().await;
    assert_eq!(world.env.timeout(A_MOMENT, task.flush()).await, Ok(Ok(())));
}

#[tokio::test(start_paused = true)]
async fn a_task_that_is_dropped_sends_what_it_held() {
    let (world, task) = holding().await;
    drop(task);
    world.env.sleep(A_MOMENT).await;
    assert!(world.applied("held").is_some());
    assert_eq!(world.metric("tail_bytes"), 0);
}

#[tokio::test(start_paused = true)]
async fn the_delay_does_not_block_a_task_whose_tail_is_small() {
    let world = World::new(|config| config.tail_bytes = 5000);
    let mut task = world.open().await.unwrap();
    segments_of(&world, &mut task, 200, &"v".repeat(1000)).await;
    assert_eq!(world.metric("blocked_ms"), 0);
}
