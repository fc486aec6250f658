//! How long calls wait: as `Config::timeout` says, and never for another call.

use std::time::Duration;

use tidemark_client::{Error, Query, Range};
use tidemark_env::Env;
use tidemark_protocol::wire::request::Body;
use tidemark_protocol::wire::{Description, reply};
use tidemark_protocol::{PartitionId, Reason, Refusal};

use crate::nodes::{Cue, FIRST};
use crate::{STORE, World, is_read, lost_reply, save};

const HOUR: Duration = Duration::from_secs(3600);

/// As when a task's loop has the call in one branch of a `select!`, and is busy in another.
#[tokio::test(start_paused = true)]
async fn a_call_that_is_not_being_polled_keeps_no_task_from_its_new_primary() {
    for polled_ms in (100..1000).step_by(10) {
        let (world, partition) = (World::new(|_| {}), PartitionId::new("job", "store", 0).unwrap());
        let mut task = world.open().await.unwrap();
        let answer = || Cue::ReplyLate(Duration::from_millis(20));
        world.nodes.script(move |node, _| if node == FIRST { Cue::Ignore } else { answer() });
        world.nodes.take_over();
        let mut call = Box::pin(world.client.describe(&partition));
        _ = world.env.timeout(Duration::from_millis(polled_ms), &mut call).await;
        save(&mut task, "key", "value").await;
        assert_eq!(world.env.timeout(HOUR, task.flush()).await, Ok(Ok(())), "at {polled_ms} ms");
    }
}

/// Opens an empty store on a log that is longer than the tail, whose segments are refused for an hour.
async fn replay_through(reason: Reason) -> Result<(), Error> {
    let world = World::new(|config| config.tail_bytes = 10_000);
    let mut task = world.open().await.unwrap();
    for number in 0..100 {
        save(&mut task, &number.to_string(), &"v".repeat(1000)).await;
    }
    drop(task);
    *world.nodes.state.lock() = Default::default();
    let (env, until) = (world.env.clone(), world.env.now() + HOUR);
    world.nodes.script(move |_, body| match body {
        Body::Append(_) if env.now() < until => {
            Cue::Reply(reply::Body::Refusal(Refusal::new(reason, "")))
        }
        _ => Cue::Serve,
    });
    world.open().await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_replay_outwaits_its_timeout_only_while_the_node_says_that_it_is_busy() {
    assert_eq!(replay_through(Reason::Busy).await, Ok(()));
    assert!(matches!(replay_through(Reason::Unavailable).await, Err(Error::Retry(_))));
}

#[tokio::test(start_paused = true)]
async fn a_read_that_no_live_node_answers_gives_up_after_its_timeout() {
    for (seconds, is_prefetched) in [(1, false), (7, false), (1, true), (30, true)] {
        let timeout = Duration::from_secs(seconds);
        let world = World::new(|config| config.timeout = timeout);
        let mut task = world.open().await.unwrap();
        world.nodes.script(|_, body| if is_read(body) { Cue::Ignore } else { Cue::Serve });
        if is_prefetched {
            task.prefetch(&[Query::Get(STORE, "key".into())]);
            world.env.sleep(timeout / 4).await;
        }
        let began = world.env.now();
        assert!(matches!(task.get(STORE, b"key").await, Err(Error::Retry(_))));
        let late = (world.env.now() - began).abs_diff(timeout);
        assert!(late < timeout / 20, "off {timeout:?} by {late:?}; prefetched: {is_prefetched}");
    }
}

#[tokio::test(start_paused = true)]
async fn so_does_a_refresh_of_a_partition_that_its_node_cannot_load() {
    let world = World::new(|config| config.timeout = Duration::from_secs(3));
    let unloaded =
        reply::Body::Description(Description { is_unloaded: true, ..Default::default() }.into());
    world.nodes.script(move |_, body| match body {
        Body::Describe(_) => Cue::Reply(unloaded.clone()),
        _ => Cue::Serve,
    });
    let partition = PartitionId::new("job", "store", 0).unwrap();
    let found = world.env.timeout(Duration::from_secs(5), world.client.refresh(&partition)).await;
    assert!(matches!(found, Ok(Err(Error::Retry(_)))), "{found:?}");
}

/// The node is busy for over a minute at a time. That is tried with or without the log's epochs.
#[tokio::test(start_paused = true)]
async fn an_open_outlasts_a_busy_node_that_also_loses_replies_and_is_replaced() {
    for seed in 0..40 {
        let world = World::new(|config| config.tail_bytes = 10_000);
        world.log.state.lock().hides_epochs = seed % 2 == 1;
        let mut task = world.open().await.unwrap();
        for number in 0..100 {
            save(&mut task, &number.to_string(), &"v".repeat(1000)).await;
        }
        drop(task);
        *world.nodes.state.lock() = Default::default();
        let (env, dice) = (world.env.clone(), Env::seeded(seed));
        let mut busy_until = None;
        world.nodes.script(move |_, body| {
            if !matches!(body, Body::Append(_) | Body::Open(_) | Body::Describe(_)) {
                return Cue::Serve;
            }
            let spell = Duration::from_secs(if dice.random() % 4 == 0 { 70 } else { 0 });
            if env.now() < *busy_until.get_or_insert(env.now() + spell) {
                return Cue::Refuse(Reason::Busy);
            }
            busy_until = None;
            if dice.random() % 4 == 0 { lost_reply() } else { Cue::Serve }
        });
        let take_overs = async {
            for _ in 0..3 {
                world.env.sleep(Duration::from_secs(50 + 7 * seed)).await;
                world.nodes.take_over();
            }
        };
        let (opened, ()) = tokio::join!(world.open(), take_overs);
        let mut task = opened.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert_eq!(task.range(STORE, Range::all()).await.unwrap().len(), 100, "seed {seed}");
    }
}
