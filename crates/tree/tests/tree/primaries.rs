//! Claims, fencing, and which files may be deleted.

use std::time::Duration;

use tidemark_protocol::{Settings, Timestamp};
use tidemark_tree::{Config, Error};

use crate::world::{LATENCY, World, all_rows, head, numbered, put};

#[tokio::test(start_paused = true)]
async fn a_claim_without_a_permit_or_without_a_manifest_writes_nothing() {
    let world = World::new(1);
    let (a, b) = (world.node(&Config::default(), None), world.node(&Config::default(), None));
    let (first, second) = (a.claim().await, b.claim().await);
    assert!(first.view().is_none() && a.tree.refresh().await.unwrap().is_none());
    put(&second, 0..5).await.unwrap();
    assert_eq!(put(&first, 5..9).await, Err(Error::Superseded));

    let manifest = world.manifest().await;
    assert!(matches!(a.tree.claim(&|| false).await, Err(Error::Superseded)));
    assert_eq!(world.manifest().await, manifest);
}

#[tokio::test(start_paused = true)]
async fn a_crash_in_the_very_first_flush_leaves_no_corruption() {
    for steps in 0..20 {
        let world = World::new(1);
        let writer = world.node(&Config::default(), None).claim().await;
        let _ = world.env.timeout(LATENCY * steps / 2, put(&writer, 0..5)).await;
        drop(writer);
        let writer = world.node(&Config::default(), None).claim().await;
        let published = usize::from(writer.view().is_some());
        world.settle().await;
        assert_eq!(world.files().await.len(), published);
    }
}

/// The old primary is cut off at each moment of a flush and of the compaction and the deletions after it.
/// Answers to its writes get lost. It wakes once the new primary has written, compacted and scanned.
#[tokio::test(start_paused = true)]
async fn an_old_primary_that_wakes_at_any_moment_deletes_nothing_live() {
    let config = Config { delete_grace: LATENCY, file_bytes: 2000, ..Config::default() };
    for (steps, new_flushes) in (0..40).flat_map(|steps| [(steps, 0), (steps, 12)]) {
        let world = World::new(steps.into());
        let (old, new) = (world.node(&config, None), world.node(&config, None));
        let zombie = old.claim().await;
        for number in 0..8 {
            put(&zombie, 10 * number..10 * number + 10).await.unwrap();
        }
        old.link.state.lock().lost_answers_percent = 50;
        let take_over = async {
            world.env.sleep(LATENCY * steps).await;
            old.set_down(true);
            let writer = new.claim().await;
            for number in 0..new_flushes {
                put(&writer, number..number + 1).await.unwrap();
            }
            world.settle().await;
            old.set_down(false);
            writer
        };
        let (flushed, writer) = tokio::join!(biased; put(&zombie, 80..90), take_over);
        assert_eq!(put(&zombie, 90..99).await, Err(Error::Superseded));
        world.settle().await;

        let view = world.node(&config, None).refresh().await;
        let rows = all_rows(&view).await.unwrap().len();
        assert!(rows == 90 || rows == 80 && flushed.is_err());
        put(&writer, 0..0).await.unwrap();
        world.settle().await;
        assert_eq!(view.verify().await.map(|it| it.files), Ok(world.files().await.len() as u64));
    }
}

#[tokio::test(start_paused = true)]
async fn a_compaction_tells_its_primary_of_a_takeover() {
    let world = World::new(1);
    let old = world.node(&Config::default(), None);
    old.forest.limit_compactions(Some(0));
    let zombie = old.claim().await;
    for number in 0..9 {
        put(&zombie, number..number + 1).await.unwrap();
    }
    let _writer = world.node(&Config::default(), None).claim().await;
    old.forest.limit_compactions(None);
    world.env.timeout(Duration::from_secs(60), zombie.superseded()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_dead_file_outlives_its_views_the_grace_and_an_outage() {
    let world = World::new(1);
    let node = world.node(&Config::default(), None);
    let writer = node.claim().await;
    put(&writer, 0..5).await.unwrap();
    let (view, first) = (writer.view().unwrap(), world.files().await.remove(0));
    for number in 1..9 {
        put(&writer, 5 * number..5 * number + 5).await.unwrap();
    }
    world.settle().await;
    drop(view);
    world.env.sleep(Config::default().delete_grace - LATENCY).await;
    assert!(world.files().await.contains(&first));
    node.set_down(true);
    world.settle().await;
    node.set_down(false);
    world.settle().await;
    assert!(!world.files().await.contains(&first));
}

#[tokio::test(start_paused = true)]
async fn a_spill_frees_memory_survives_orphan_scans_and_is_deleted_if_it_is_dropped() {
    let world = World::new(1);
    let node = world.node(&Config::default(), None);
    let (writer, mut spills) = (node.claim().await, Vec::new());
    for number in 0..40 {
        let batch = writer.batch(numbered(number..number + 10), Timestamp::ZERO);
        assert!(node.forest.unflushed_share() > 0.0);
        spills.push(writer.spill(vec![batch]).await.unwrap());
        assert_eq!(node.metric("unflushed_bytes"), 0);
    }
    world.settle().await;
    put(&writer, 0..0).await.unwrap();
    world.settle().await;
    assert_eq!(world.files().await.len(), 40);

    spills.pop();
    writer.publish(spills, head(Settings::default())).await.unwrap();
    world.settle().await;
    assert_eq!(world.files().await.len(), 1);
    assert_eq!(all_rows(&writer.view().unwrap()).await.unwrap().len(), 48);
}

#[tokio::test(start_paused = true)]
async fn refreshes_share_gets_but_not_one_that_had_started() {
    let world = World::new(1);
    put(&world.node(&Config::default(), None).claim().await, 0..0).await.unwrap();
    let requests = async |count| {
        let node = world.node(&Config::default(), None);
        futures::future::join_all((0..count).map(|_| node.refresh())).await;
        node.link.state.lock().other_requests
    };
    assert!(requests(1).await < requests(2).await);
    assert_eq!(requests(20).await, requests(2).await);
}

#[tokio::test(start_paused = true)]
async fn an_idle_tree_makes_no_request() {
    let world = World::new(1);
    let node = world.node(&Config::default(), None);
    let writer = node.claim().await;
    for number in 0..20 {
        put(&writer, number..number + 5).await.unwrap();
    }
    world.settle().await;
    let (requests, others) = (node.requests(), node.link.state.lock().other_requests);
    world.env.sleep(Duration::from_secs(1_000_000)).await;
    assert_eq!(node.requests(), requests);
    // Its node looks for its seal once a minute, and scrubs.
    assert!(node.link.state.lock().other_requests - others < 1_000_000 / 60 * 9 / 4);
}

#[tokio::test(start_paused = true)]
async fn an_old_primary_does_not_delete_the_files_of_a_new_one() {
    let world = World::new(1);
    put(&world.node(&Config::default(), None).claim().await, 0..5).await.unwrap();
    let _zombie = world.node(&Config::default(), None).claim().await;
    let writer = world.node(&Config::default(), None).claim().await;
    put(&writer, 5..9).await.unwrap();
    world.settle().await;
    assert_eq!(writer.view().unwrap().verify().await.map(|it| it.files), Ok(2));
}

#[tokio::test(start_paused = true)]
async fn an_orphan_scan_spares_the_files_of_an_abandoned_commit_that_landed() {
    let mut landed_unseen = 0;
    for (seed, steps) in (0..8).flat_map(|seed| (1..10).map(move |steps| (seed, steps))) {
        let world = World::new(seed);
        put(&world.node(&Config::default(), None).claim().await, 0..5).await.unwrap();
        let node = world.node(&Config::default(), None);
        let writer = node.claim().await;
        node.link.state.lock().lost_answers_percent = 50;
        let outcome = world.env.timeout(LATENCY * steps, put(&writer, 5..9)).await;
        world.settle().await;
        let files =
            world.node(&Config::default(), None).refresh().await.verify().await.unwrap().files;
        landed_unseen += u32::from(outcome.is_err() && files == 2);
    }
    assert!(landed_unseen > 0);
}

#[tokio::test(start_paused = true)]
async fn an_old_primary_that_abandons_its_flush_at_any_step_leaves_no_orphan() {
    for steps in 0..4 {
        let (world, config) = (World::new(1), Config::default());
        let node = world.node(&config, None);
        let old = node.claim().await;
        put(&old, 0..10).await.unwrap();
        let _new = world.node(&config, None).claim().await;
        world.settle().await;
        let _ = world.env.timeout(LATENCY * steps + LATENCY / 2, put(&old, 10..20)).await;
        drop(old);
        world.settle().await;
        assert_eq!(world.files().await.len(), 1, "after {steps} requests");
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_cannot_be_deleted_holds_up_no_other() {
    let world = World::new(1);
    let node = world.node(&Config::default(), None);
    let writer = node.claim().await;
    put(&writer, 0..5).await.unwrap();
    let locked = world.files().await.remove(0).path;
    node.link.state.lock().locked.insert(locked.clone());
    for _ in 0..3 {
        for _ in 0..30 {
            put(&writer, 0..5).await.unwrap();
        }
        world.settle().await;
    }
    let unnamed = async || {
        let view = writer.view().unwrap();
        let named: Vec<_> = view.files().chain(view.hot_set_files()).collect();
        let paths = world.files().await.into_iter().map(|file| file.path);
        Vec::from_iter(paths.filter(|path| !named.contains(&path.as_str())))
    };
    assert_eq!(unnamed().await, [locked]);
    assert_eq!(node.metric("undeleted_files"), 1);

    node.link.state.lock().locked.clear();
    world.settle().await;
    assert_eq!((unnamed().await.len(), node.metric("undeleted_files")), (0, 0));
}
