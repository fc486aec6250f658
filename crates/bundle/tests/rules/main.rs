//! The rules of writers and readers, each in the order of events that needs it, and what bundles cost.

mod world;

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tidemark_bundle::{Bundles, Error, SEALS, register, seal};
use tidemark_protocol::TaskId;
use tidemark_storage::{Bucket, Storage, Striped};

use self::world::{World, author, claimed, commit, partition, roster};

#[tokio::test(start_paused = true)]
async fn a_commit_whose_twin_lands_after_the_seal_is_not_confirmed_and_not_deleted() {
    let world = World::new();
    let (old, claim) = world.first_primary().await;
    let stuck = world.stuck_commit(&old, &claim, "twins").await;
    seal(&world.storage(), author(1)).await.unwrap();
    world.objects.lock().hanging = None;
    assert_eq!(stuck.await, Err(Error::Superseded));
    world.wait(100).await;
    assert_eq!(world.numbers(1), [0, 1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn either_copy_of_a_seal_ends_the_commits() {
    for lost in 0..2 {
        let world = World::new();
        let (old, claim) = world.first_primary().await;
        seal(&world.storage(), author(1)).await.unwrap();
        let path = world
            .objects
            .lock()
            .stored
            .keys()
            .filter(|it| it.starts_with(SEALS))
            .nth(lost)
            .cloned();
        world.objects.lock().stored.remove(&path.unwrap());
        assert_eq!(commit(&old, &claim, "second").await, Err(Error::Superseded));
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_tells_nothing_until_its_own_bundle_is_confirmed() {
    let world = World::new();
    world.first_primary().await.0.stop();
    let new = world.member(2, roster(1, 1, &[])).await;
    world.objects.lock().hanging = Some("twins".into());
    new.follow(roster(2, 2, &[(1, 2)]));
    assert!(world.env.timeout(Duration::from_secs(5), claimed(&new)).await.is_err());
    world.objects.lock().hanging = None;
    assert_eq!(claimed(&new).await, Ok(Some("first".into())));
}

#[tokio::test(start_paused = true)]
async fn a_successor_gives_a_head_its_second_copy() {
    let world = World::new();
    let (old, claim) = world.first_primary().await;
    let _stuck = world.stuck_commit(&old, &claim, "twins").await;
    old.stop();
    world.objects.lock().hanging = None;
    let new = world.member(2, roster(2, 2, &[(1, 2)])).await;
    assert_eq!(claimed(&new).await, Ok(Some("second".into())));
    assert!(world.objects.lock().stored.contains_key(&world.path(1, 3, 1)));
}

#[tokio::test(start_paused = true)]
async fn a_head_is_passed_over_only_if_it_cannot_have_been_confirmed() {
    for (copies, is_refused) in [(1, false), (2, true)] {
        let world = World::new();
        world.first_primary().await.0.stop();
        for path in (0..copies).map(|copy| world.path(1, 3, copy)) {
            world.objects.lock().stored.insert(path, "no bundle at all".into());
        }
        let found = claimed(&world.member(2, roster(2, 2, &[(1, 2)])).await).await;
        match is_refused {
            true => assert!(
                matches!(found, Err(Error::Corrupt { object, .. }) if object == world.path(1, 3, 0))
            ),
            false => assert_eq!(found, Ok(Some("first".into()))),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_slot_is_refused_while_the_bundle_that_a_lease_has_reported_is_not_listed() {
    let world = World::new();
    world.first_primary().await.0.stop();
    let paths = [0, 1].map(|copy| world.path(1, 2, copy));
    let [bytes, _] = paths.clone().map(|path| world.objects.lock().stored.remove(&path).unwrap());
    let new = world.member(2, roster(2, 2, &[(1, 2)])).await;
    assert!(
        matches!(claimed(&new).await, Err(Error::Corrupt { object, .. }) if object == paths[0])
    );
    world.objects.lock().stored.insert(paths[1].clone(), bytes);
    world.wait(5).await;
    assert_eq!(claimed(&new).await, Ok(Some("first".into())));
}

#[tokio::test(start_paused = true)]
async fn a_release_is_reported_once_its_last_commit_is_confirmed() {
    let world = World::new();
    let (old, claim) = world.first_primary().await;
    let stuck = world.stuck_commit(&old, &claim, "twins").await;
    let mut releasing = roster(1, 1, &[]);
    releasing.slots[0].is_releasing = true;
    old.follow(releasing);
    assert_eq!(old.report().unreleased, [0]);
    assert_eq!(commit(&old, &claim, "third").await, Err(Error::Superseded));
    world.objects.lock().hanging = None;
    assert_eq!((stuck.await, old.report().unreleased), (Ok(()), Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn a_source_keeps_its_slot_until_the_next_primary_has_copied_the_pieces() {
    let world = World::new();
    let (old, claim) = world.first_primary().await;
    commit(&old, &claim, "2").await.unwrap();
    let moved = roster(2, 2, &[(1, old.report().confirmed)]);
    old.follow(moved.clone());
    world.wait(200).await;
    assert!(old.report().confirmed > 3, "it has written no base");
    let new = world.member(2, moved).await;
    assert_eq!((claimed(&new).await, new.report().at_home), (Ok(Some("2".into())), Vec::new()));
    world.wait(10).await;
    assert_eq!(new.report().at_home, [0]);
    old.follow(roster(2, 2, &[]));
    world.wait(30).await;
    assert_eq!(world.numbers(1), [old.report().confirmed]);
    let (tool, storage) = (Bundles::for_tool(world.env.clone(), &world.storage()), world.storage());
    let entry = tool.read(&partition(0)).await.unwrap().entry.unwrap();
    let piece = entry.pieces[0].1.read(&storage, |path, range| tool.get_shared(path, range)).await;
    assert_eq!(piece, Ok(Some("2".into())));
}

#[tokio::test(start_paused = true)]
async fn a_base_that_is_not_confirmed_lets_nothing_be_deleted() {
    let world = World::new();
    let member = world.member(1, roster(1, 1, &[])).await;
    let claim = member.claim(&partition(0)).await.unwrap().0;
    let commit =
        |manifest: &'static str| claim.commit(manifest.into(), [].into(), [].into()).unwrap();
    commit("short").confirmed().await.unwrap();
    world.objects.lock().hanging = Some(String::new());
    let _base = commit("so long that it is a base");
    world.wait(100).await;
    assert_eq!(world.numbers(1), [2]);
}

#[tokio::test(start_paused = true)]
async fn a_put_that_hangs_delays_a_commit_by_under_a_second() {
    let world = World::new();
    let (member, claim) = world.first_primary().await;
    world.objects.lock().lost_puts = 1;
    let committed =
        world.env.timeout(Duration::from_secs(1), commit(&member, &claim, "second")).await;
    assert_eq!(committed, Ok(Ok(())));
}

#[tokio::test(start_paused = true)]
async fn a_job_that_floods_a_bundle_leaves_room_for_others() {
    let (world, file) = (World::new(), [0; 100_000]);
    let (member, flood) = (world.first_primary().await.0, TaskId::new("flood", 0).unwrap());
    let staged = Vec::from_iter((0..1000).map_while(|_| member.stage(&flood, &file, ())));
    assert!((10..100).contains(&staged.len()), "{}", staged.len());
    assert!(member.stage(&partition(0).task, &file, ()).is_some());
}

#[tokio::test(start_paused = true)]
async fn a_thousand_partitions_commit_and_are_taken_over_in_a_few_requests() {
    let world = World::new();
    let requests = || std::mem::take(&mut world.objects.lock().requests);
    let old = world.member(1, roster(1, 1, &[])).await;
    let write = async |task| commit(&old, &old.claim(&partition(task)).await?.0, "rows").await;
    try_join_all((0..1000).map(write)).await.unwrap();
    old.stop();
    assert!(requests() <= 10);
    let new = world.member(2, roster(2, 2, &[(1, 2)])).await;
    let found = try_join_all((0..1000).map(async |task| new.claim(&partition(task)).await)).await;
    assert!(found.unwrap().iter().all(|(_, entry)| entry.as_ref().unwrap().manifest == "rows"));
    world.wait(10).await;
    assert_eq!(new.report().at_home, [0]);
    assert!(requests() <= 20);
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_copy_is_replaced_within_a_day_or_soon_after_a_read_has_met_it() {
    for (copy, is_read, wait_s) in [(0, false, 86_460), (1, false, 86_460), (0, true, 60)] {
        let world = World::new();
        let (member, storage) = (world.first_primary().await.0, world.storage());
        world.wait(100).await;
        let piece = member.at_hand(&partition(0)).unwrap().pieces[0].1.clone();
        let read = || piece.read(&storage, |path, range| member.get_shared(path, range));
        let path = |copy| piece.place().unwrap().bundle.path(&storage, copy);
        let damaged = path(copy);
        let inverted = world.objects.lock().stored[&damaged].iter().map(|byte| !byte).collect();
        world.objects.lock().stored.insert(damaged.clone(), inverted);
        if is_read {
            assert_eq!(read().await, Ok(Some("first".into())));
        }
        world.wait(wait_s).await;
        assert!(!world.objects.lock().stored.contains_key(&damaged));
        world.objects.lock().stored.remove(&path(1 - copy));
        assert_eq!(read().await, Ok(Some("first".into())));
    }
}

#[tokio::test(start_paused = true)]
async fn commits_and_a_takeover_use_only_the_two_buckets_of_their_member() {
    let (env, stripes) = (World::new().env, [(); 5].map(|()| World::new()));
    for (place, stripe) in (1..).zip(&stripes) {
        let marker = format!("1 stripe {place} of 5");
        stripe.objects.lock().stored.insert("stripes/place".into(), marker.into());
    }
    let buckets = stripes.iter().map(|it| Arc::new(it.clone()) as Arc<dyn Bucket>).collect();
    let storage = Storage::new(env.clone(), Arc::new(Striped::join(&env, buckets).await.unwrap()));
    let requests = || stripes.each_ref().map(|it| std::mem::take(&mut it.objects.lock().requests));
    requests();
    let start = async |number, roster| {
        let member = Bundles::new(env.clone(), &storage);
        register(&storage, author(number)).await.unwrap();
        member.start(author(number));
        member.follow(roster);
        member
    };
    let old = start(1, roster(1, 1, &[])).await;
    let claim = old.claim(&partition(0)).await.unwrap().0;
    for round in 0..10 {
        commit(&old, &claim, &format!("round {round}")).await.unwrap();
    }
    seal(&storage, author(1)).await.unwrap();
    let new = start(6, roster(6, 2, &[(1, 0)])).await;
    assert_eq!(claimed(&new).await, Ok(Some("round 9".into())));
    assert_eq!(requests().map(|count| count > 0), [false, true, true, false, false]);
}

#[tokio::test(start_paused = true)]
async fn a_peek_takes_three_requests_in_a_row_and_then_one_also_during_a_takeover() {
    let world = World::new();
    let (old, claim) = world.first_primary().await;
    let standby = world.member(2, roster(1, 1, &[])).await;
    old.plant(&partition(1), vec![0; 1000].into()).await.unwrap();
    commit(&old, &claim, "2").await.unwrap();
    old.plant(&partition(2), "of the head".into()).await.unwrap();
    old.stop();
    assert_eq!(world.peek(&standby).await, (Some("2".into()), 3));
    assert_eq!(world.peek(&standby).await, (Some("2".into()), 1));
    seal(&world.storage(), author(1)).await.unwrap();
    world.objects.lock().hanging = Some("twins".into());
    standby.follow(roster(2, 2, &[(1, 2)]));
    world.wait(1).await;
    assert_eq!(world.peek(&standby).await, (Some("2".into()), 1));
    world.objects.lock().hanging = None;
    standby.plant(&partition(0), "3".into()).await.unwrap();
    assert_eq!(world.peek(&standby).await.0, Some("3".into()));
}

#[tokio::test(start_paused = true)]
async fn a_peek_gives_nothing_of_an_older_source_once_the_last_has_dropped_the_slot() {
    let world = World::new();
    world.first_primary().await.0.stop();
    let moved = roster(2, 2, &[(1, 2)]);
    let (second, standby) = (world.member(2, moved.clone()).await, world.member(3, moved).await);
    second.plant(&partition(0), "2".into()).await.unwrap();
    assert_eq!(world.peek(&standby).await.0, Some("2".into()));
    second.follow(roster(4, 3, &[]));
    world.wait(30).await;
    assert_eq!(world.peek(&standby).await.0, None);
}
