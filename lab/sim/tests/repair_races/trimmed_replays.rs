//! A log that is trimmed between a store's drop and the end of its replay.

use futures::TryStreamExt;
use tidemark_client::Range;

use super::*;

const ROWS: u8 = 4;
/// By then obsolete files are deleted, and so are the orphans that a claim has found.
const PAST_GRACE: Duration = Duration::from_secs(300);

async fn filled(hides_epochs: bool) -> World {
    fill(World::new().await, hides_epochs).await
}

/// Each row has one record. Two nodes have read them, so that they have something to forget.
async fn fill(world: World, hides_epochs: bool) -> World {
    world.network.start("standby", &world.storage).await;
    *world.log.state.lock() = State { hides_epochs, expires: true, ..State::default() };
    let mut task = world.open(&world.log).await.unwrap();
    for key in 0..ROWS {
        task.put(Store(0), &[key], b"value", Timestamp(1)).unwrap();
        task.commit(0).await.unwrap();
        task.flush().await.unwrap();
    }
    assert_whole(&world).await;
    world
}

async fn drop_for_rebuild(world: &World) {
    let settings = Some(Settings::default());
    world.client.drop_for_rebuild(&world.partition, &world.log, settings, None).await.unwrap();
}

/// Drops the store, and replays its first row.
async fn begin_rebuild(world: &World) {
    drop_for_rebuild(world).await;
    let extent = world.log.state.lock().extent();
    let import = world.client.import(&world.partition, Settings::default(), &extent, None).await;
    let import = import.unwrap();
    import.replay(&world.log, &Extent { end: Offset(1), ..extent }).await.unwrap();
    import.flush().await.unwrap();
}

async fn rows_after_open(world: &World) -> usize {
    let mut task = world.open(&world.log).await.unwrap();
    task.flush().await.unwrap();
    let reader = world.client.reader(world.partition.clone(), Offset::ZERO, SLOW);
    let rows: Vec<_> = reader.scan(Range::all()).await.unwrap().value.try_collect().await.unwrap();
    for row in &rows {
        assert!(task.get(Store(0), &row.key).await.unwrap().is_some());
    }
    world.client.verify(&world.partition, &world.log, 1 << 20).await.unwrap();
    rows.len()
}

async fn assert_whole(world: &World) {
    assert_eq!(rows_after_open(world).await, usize::from(ROWS));
}

async fn files(world: &World) -> Vec<String> {
    world.storage.list("files").await.unwrap().into_iter().map(|file| file.path).collect()
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_loses_no_row_whenever_the_log_is_trimmed() {
    let mut outcomes = [0; 2];
    for step in 0..14 {
        let world = filled(step % 2 == 0).await;
        let trim = async || world.log.state.lock().trim_to(ROWS.into());
        let rebuilt = world.race(world.rebuild(), SLOW * step + SLOW / 2, trim).await;
        assert_whole(&world).await;
        let is_put_back = world.client.describe(&world.partition).await.unwrap().is_put_back;
        assert_eq!(rebuilt.is_err(), is_put_back, "at step {step}: {rebuilt:?}");
        outcomes[usize::from(is_put_back)] += 1;
    }
    assert!(!outcomes.contains(&0));
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_dies_and_leaves_the_replay_to_an_owner_much_later() {
    for (hides_epochs, attempts) in
        [false, true].into_iter().flat_map(|it| [0, 1, 2].map(|n| (it, n)))
    {
        let world = filled(hides_epochs).await;
        for _ in 0..attempts {
            begin_rebuild(&world).await;
        }
        if attempts != 1 {
            drop_for_rebuild(&world).await;
        }
        world.env.sleep(PAST_GRACE).await;
        for node in [NODE, "standby"] {
            world.network.start(node, &world.storage).await;
        }
        world.env.sleep(PAST_GRACE).await;
        world.log.state.lock().trim_to(2);
        assert_whole(&world).await;
        world.env.sleep(PAST_GRACE).await;
        assert_whole(&world).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_an_import_that_finds_the_log_trimmed_after_its_open() {
    let world = filled(true).await;
    drop_for_rebuild(&world).await;
    let extent = || world.log.state.lock().extent();
    let import = world.client.import(&world.partition, Settings::default(), &extent(), None).await;
    world.log.state.lock().trim_to(2);
    let replayed = import.unwrap().replay(&world.log, &extent()).await;
    assert!(matches!(replayed, Err(Error::Corrupt(_))), "{replayed:?}");
    assert_whole(&world).await;
}

#[tokio::test(start_paused = true)]
async fn a_second_rebuild_puts_the_store_back_even_if_a_replay_must_begin_at_offset_0() {
    for has_begun in [false, true] {
        let world = filled(true).await;
        world.log.state.lock().expires = false;
        if has_begun {
            begin_rebuild(&world).await
        } else {
            drop_for_rebuild(&world).await
        }
        world.log.state.lock().trim_to(2);
        let rebuilt = world.rebuild().await;
        assert!(
            matches!(&rebuilt, Err(Error::Retry(why)) if why.contains("rows back")),
            "{rebuilt:?}"
        );
        assert!(matches!(world.rebuild().await, Err(Error::Invalid(_))));
        assert_whole(&world).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replay_goes_on_if_only_what_it_has_applied_is_trimmed_and_the_old_files_then_go() {
    let world = filled(true).await;
    let old = files(&world).await;
    begin_rebuild(&world).await;
    world.env.sleep(PAST_GRACE).await;
    world.log.state.lock().trim_to(1);
    assert_whole(&world).await;
    let store = world.client.describe(&world.partition).await.unwrap();
    assert!(!store.is_put_back && !store.has_predecessor);
    world.env.sleep(PAST_GRACE).await;
    assert!(files(&world).await.iter().all(|file| !old.contains(file)));
}

#[tokio::test(start_paused = true)]
async fn an_operators_drop_deletes_the_kept_rows_too_and_an_imports_does_not() {
    for has_begun in [false, true] {
        let world = filled(true).await;
        if has_begun {
            begin_rebuild(&world).await
        } else {
            drop_for_rebuild(&world).await
        }
        world.client.drop_import(&world.partition).await.unwrap();
        world.env.sleep(PAST_GRACE).await;
        assert!(!files(&world).await.is_empty());
        world.client.drop_store(&world.partition).await.unwrap();
        world.env.sleep(PAST_GRACE).await;
        assert_eq!(files(&world).await, [""; 0]);
        world.log.state.lock().trim_to(3);
        assert_eq!(rows_after_open(&world).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_put_back_with_a_file_missing_says_so() {
    let world = filled(true).await;
    drop_for_rebuild(&world).await;
    world.env.sleep(PAST_GRACE).await;
    world.storage.delete_once(&files(&world).await).await.unwrap();
    world.log.state.lock().trim_to(2);
    assert!(matches!(world.open(&world.log).await, Err(Error::Corrupt(_))));
}

/// The replay's durable offset rises though its predecessor lacks a file, so the log may be trimmed up to it.
#[tokio::test(start_paused = true)]
async fn a_predecessors_missing_file_matters_only_if_the_log_is_trimmed_ahead_of_the_replay() {
    for start in [1, 2] {
        let world = filled(true).await;
        world.env.sleep(PAST_GRACE).await;
        let path = files(&world).await.remove(0);
        let file = world.storage.get(&path).await.unwrap().bytes;
        world.storage.delete_once(std::slice::from_ref(&path)).await.unwrap();
        begin_rebuild(&world).await;
        world.log.state.lock().trim_to(start);
        // A new primary must find that out too.
        for _ in (0..2).filter(|_| start > 1) {
            let opened = world.open(&world.log).await.err();
            assert!(matches!(&opened, Some(Error::Corrupt(why)) if why.contains(&path)));
            for node in [NODE, "standby"] {
                world.network.start(node, &world.storage).await;
            }
            world.env.sleep(PAST_GRACE).await;
        }
        if start > 1 {
            world.storage.put(&path, file).await.unwrap();
        }
        assert_whole(&world).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_rebuild_loses_no_row_of_a_store_that_is_put_back_during_its_check() {
    for (has_begun, step) in [false, true].into_iter().flat_map(|it| (0..8).map(move |n| (it, n))) {
        let world = filled(true).await;
        if has_begun {
            begin_rebuild(&world).await;
            // The replay's only row has a later record, so the log covers that much.
            let first = world.log.state.lock().records[0].clone();
            world.log.state.lock().records.push(first);
        } else {
            drop_for_rebuild(&world).await;
        }
        world.log.state.lock().trim_to(2);
        let open = async || _ = world.open(&world.log).await;
        _ = world.race(world.rebuild(), SLOW * step + SLOW / 2, open).await;
        assert_whole(&world).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_operators_drop_leaves_no_row_that_is_put_back_meanwhile() {
    for step in 0..6 {
        let world = filled(true).await;
        drop_for_rebuild(&world).await;
        world.log.state.lock().trim_to(3);
        let (client, open) = (world.slow_client(), async || _ = world.open(&world.log).await);
        let drop = client.drop_store(&world.partition);
        world.race(drop, SLOW * (2 * step + 1) / 20, open).await.unwrap();
        assert_eq!(rows_after_open(&world).await, 1, "at step {step}");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_one_that_is_kept_for_a_replay_which_begins_meanwhile() {
    // Until the drop's request has arrived.
    for step in 0..2 {
        let world = filled(true).await;
        let client = world.slow_client();
        client.describe(&world.partition).await.unwrap();
        let (drop, begin) =
            (client.drop_store(&world.partition), async || begin_rebuild(&world).await);
        world.race(drop, SLOW * (2 * step + 1) / 20, begin).await.unwrap();
        world.log.state.lock().trim_to(3);
        assert_eq!(rows_after_open(&world).await, 1, "at step {step}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_trim_stops_the_replay_of_a_store_whose_manifest_was_corrupt() {
    for (has_begun, start) in [(false, 0), (false, 3), (true, 1), (true, 3)] {
        let world = filled(true).await;
        world.lose_manifest().await;
        world.env.sleep(PAST_GRACE).await;
        if has_begun {
            begin_rebuild(&world).await
        } else {
            drop_for_rebuild(&world).await
        }
        world.log.state.lock().trim_to(start);
        if start < 3 {
            assert_whole(&world).await;
            assert!(!world.client.describe(&world.partition).await.unwrap().has_predecessor);
            continue;
        }
        assert!(matches!(world.open(&world.log).await, Err(Error::Corrupt(_))));
        assert!(matches!(world.rebuild().await, Err(Error::Corrupt(_) | Error::Invalid(_))));
        assert!(matches!(world.open(&world.log).await, Err(Error::Corrupt(_))));
        world.client.drop_store(&world.partition).await.unwrap();
        assert_eq!(rows_after_open(&world).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_waits_for_a_replay_is_answered_by_the_store_that_is_put_back() {
    let world = filled(true).await;
    begin_rebuild(&world).await;
    world.log.state.lock().trim_to(3);
    let reader = world.client.reader(world.partition.clone(), Offset::ZERO, 10 * SLOW);
    let open = async || _ = world.open(&world.log).await;
    assert!(world.race(reader.get(&[1]), SLOW, open).await.unwrap().value.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_store_whose_manifest_is_corrupt_is_not_rebuilt_from_another_log() {
    for is_imported in [false, true] {
        let world = filled(true).await;
        if is_imported {
            // An import makes the store anew without an epoch, and from a log with a lower id.
            for id in [9, 0] {
                world.client.drop_store(&world.partition).await.unwrap();
                world.log.state.lock().id = id;
                world.rebuild().await.unwrap();
            }
        }
        let manifest = world.manifest().await;
        world.lose_manifest().await;
        world.log.state.lock().id = 9;
        let refused = world.rebuild().await;
        assert!(matches!(&refused, Err(Error::Corrupt(why)) if why.contains("another log")));
        world.env.sleep(PAST_GRACE).await;
        world.log.state.lock().id = 0;
        world.put_back(manifest).await;
        assert_whole(&world).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_rebuild_puts_the_store_back_if_a_trim_has_overtaken_the_first() {
    let world = filled(true).await;
    begin_rebuild(&world).await;
    world.log.state.lock().trim_to(3);
    let outcome = world.rebuild().await;
    assert!(matches!(&outcome, Err(Error::Retry(why)) if why.contains("rows back")), "{outcome:?}");
    assert_whole(&world).await;
}

#[tokio::test(start_paused = true)]
async fn a_second_drop_keeps_a_replay_that_is_durable_past_its_predecessor() {
    let world = filled(true).await;
    let mut task = world.open(&world.log).await.unwrap();
    for key in ROWS..ROWS + 2 {
        task.put(Store(0), &[key], b"value", Timestamp(1)).unwrap();
        task.commit(0).await.unwrap();
    }
    world.env.sleep(SLOW).await;
    drop(task);
    let store = world.client.describe(&world.partition).await.unwrap();
    assert_eq!((store.durable, store.applied), (4, 6));
    let oldest = files(&world).await;
    drop_for_rebuild(&world).await;
    let extent = world.log.state.lock().extent();
    let import = world.client.import(&world.partition, Settings::default(), &extent, None).await;
    let import = import.unwrap();
    import.replay(&world.log, &Extent { end: Offset(5), ..extent }).await.unwrap();
    import.flush().await.unwrap();

    drop_for_rebuild(&world).await;
    world.env.sleep(PAST_GRACE).await;
    assert!(files(&world).await.iter().all(|file| !oldest.contains(file)));
    world.log.state.lock().trim_to(5);
    assert_eq!(rows_after_open(&world).await, 6);
    world.env.sleep(PAST_GRACE).await;
    assert_eq!(rows_after_open(&world).await, 6);
}

#[tokio::test(start_paused = true)]
async fn half_a_replay_is_not_put_back_in_place_of_a_corrupt_manifest() {
    let world = filled(true).await;
    world.lose_manifest().await;
    begin_rebuild(&world).await;
    drop_for_rebuild(&world).await;
    world.log.state.lock().trim_to(3);
    let opened = world.open(&world.log).await.err();
    assert!(matches!(&opened, Some(Error::Corrupt(why)) if why.contains("was corrupt before")));
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_that_has_died_after_its_drop_can_be_run_again_without_settings() {
    let world = filled(true).await;
    let (partition, settings) =
        (&world.partition, Settings { retention_ms: 9, ..Settings::default() });
    world.client.rebuild(partition, &world.log, Some(settings.clone()), None).await.unwrap();
    world.client.drop_for_rebuild(partition, &world.log, None, None).await.unwrap();
    world.client.rebuild(partition, &world.log, None, None).await.unwrap();
    assert_eq!(world.client.describe(partition).await.unwrap().settings, Some(settings.into()));
}

#[tokio::test(start_paused = true)]
async fn a_second_rebuild_says_that_it_has_put_the_store_back() {
    let world = fill(World::with_put_delay(SLOW / 20).await, true).await;
    begin_rebuild(&world).await;
    world.log.state.lock().trim_to(ROWS.into());
    let error = world.client.rebuild(&world.partition, &world.log, None, None).await.unwrap_err();
    assert!(error.to_string().contains("has its earlier rows back"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn verify_says_that_a_store_is_dropped_only_for_its_rebuild() {
    let world = filled(true).await;
    drop_for_rebuild(&world).await;
    let error = world.verify().await.unwrap_err();
    assert!(error.to_string().contains("Its rows are kept"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_node_reports_for_how_long_a_replay_has_not_advanced() {
    let world = filled(true).await;
    let idle_after = async |time| {
        world.env.sleep(time).await;
        let nodes = world.network.nodes.lock();
        let jobs = nodes.values().flat_map(|node| node.report(&Default::default()).jobs);
        let idle_ms = jobs.filter_map(|job| Some(job.health?.replay_idle_ms)).max();
        Duration::from_millis(idle_ms.unwrap())
    };
    begin_rebuild(&world).await;
    assert!(idle_after(SLOW).await < 10 * SLOW);
    assert!(idle_after(60 * SLOW).await > 50 * SLOW);
    world.rebuild().await.unwrap();
    assert_eq!(idle_after(SLOW).await, Duration::ZERO);
}
