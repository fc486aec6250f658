//! A store at offset 0 may begin at the start of a trimmed log, unless it is a backup of one that had rows.

use bytes::Bytes;

use super::*;

const MANIFEST: &str = "manifests/job/store/0";

/// A log of three rows that starts at `start`.
async fn world_from(start: u64, spare: Spare) -> World {
    let world = World::with(spare).await;
    for key in 0..3 {
        let mut row = RecordsBuilder::default();
        let (value, timestamp) = (Some(&b"value"[..]), Timestamp(1));
        row.push(tidemark_protocol::Record { key: &[key], value, timestamp }).unwrap();
        world.log.state.lock().records.push(row.finish());
    }
    world.log.state.lock().expires = true;
    world.log.state.lock().trim_to(start);
    world
}

/// Gives the manifest of an import that has read nothing.
async fn begin_import(world: &World) -> Bytes {
    let extent = world.log.state.lock().extent();
    world.client.import(&world.partition, Settings::default(), &extent, None).await.unwrap();
    world.storage.get(MANIFEST).await.unwrap().bytes
}

/// Gives the number of rows once an owner has replayed the log.
async fn replay(world: &World) -> Result<u64, Error> {
    world.open(&world.log).await?.flush().await?;
    Ok(world.verify().await?.rows)
}

/// With a spare the store gets its later state back, and so has `all` its rows.
async fn assert_skips_nothing(world: &World, all: u64) {
    let outcome = replay(world).await;
    let stops = matches!(&outcome, Err(Error::Corrupt(why)) if why.contains("was trimmed"));
    assert!(if world.spare == Spare::Left { outcome == Ok(all) } else { stops }, "{outcome:?}");
}

async fn assert_is_not_rebuilt(world: &World) {
    match (world.spare, world.rebuild().await) {
        (Spare::Left, Err(Error::Invalid(why))) if why.contains("no longer covers") => {}
        (Spare::Lost, Err(Error::Corrupt(why))) if why.contains("was trimmed") => {}
        (_, outcome) => panic!("{outcome:?}"),
    }
}

async fn an_empty_backup_does_not_skip_what_the_log_has_lost(spare: Spare) {
    for (start, restarts) in [(0, false), (0, true), (1, false), (1, true)] {
        let world = world_from(start, spare).await;
        let empty = begin_import(&world).await;
        assert_eq!(replay(&world).await, Ok(3 - start));
        world.log.state.lock().trim_to(2);
        // The second restore finds the fence as the first has left it.
        for _ in 0..2 {
            world.copy_back(empty.clone()).await;
            if restarts {
                world.network.start(NODE, &world.storage).await;
            }
            assert_eq!(world.client.refresh(&world.partition).await.unwrap().durable, 0);
            assert_skips_nothing(&world, 3 - start).await;
            assert_is_not_rebuilt(&world).await;
            assert_skips_nothing(&world, 3 - start).await;
        }
        world.client.drop_store(&world.partition).await.unwrap();
        world.network.start(NODE, &world.storage).await;
        assert_eq!(replay(&world).await, Ok(1));
    }
}

async fn nor_does_one_of_a_store_that_only_an_import_has_filled(spare: Spare) {
    let world = world_from(0, spare).await;
    let (empty, extent) = (begin_import(&world).await, world.log.state.lock().extent());
    let import = world.client.import(&world.partition, Settings::default(), &extent, None).await;
    let import = import.unwrap();
    import.replay(&world.log, &extent).await.unwrap();
    import.flush().await.unwrap();
    let newer = world.storage.get(MANIFEST).await.unwrap().bytes;
    world.log.state.lock().trim_to(2);
    world.copy_back(empty).await;
    world.network.start(NODE, &world.storage).await;
    assert_skips_nothing(&world, 3).await;
    world.copy_back(newer).await;
    world.verify().await.unwrap();
    assert_eq!(replay(&world).await, Ok(3));
}

async fn an_open_sees_the_second_of_two_restored_manifests_on_a_trimmed_log(spare: Spare) {
    let world = world_from(0, spare).await;
    let empty = begin_import(&world).await;
    assert_eq!(replay(&world).await, Ok(3));
    let newer = world.storage.get(MANIFEST).await.unwrap().bytes;
    world.copy_back(empty).await;
    assert_eq!(world.client.refresh(&world.partition).await.unwrap().durable, 0);
    // The primary has nothing to write, so nothing tells it of this one.
    world.copy_back(newer).await;
    world.log.state.lock().trim_to(3);
    assert_eq!(replay(&world).await, Ok(3));
}

async fn an_empty_backup_is_replayed_if_the_log_starts_where_the_rows_began(spare: Spare) {
    let world = world_from(0, spare).await;
    let empty = begin_import(&world).await;
    world.log.state.lock().trim_to(1);
    assert_eq!(replay(&world).await, Ok(2));
    world.copy_back(empty).await;
    world.client.refresh(&world.partition).await.unwrap();
    assert_eq!(replay(&world).await, Ok(2));
    assert!(!world.client.describe(&world.partition).await.unwrap().has_predecessor);
    world.log.state.lock().trim_to(3);
    assert_eq!(replay(&world).await, Ok(2));
}

async fn a_store_that_has_had_no_rows_since_it_was_made_begins_wherever_its_log_starts(
    spare: Spare,
) {
    for was_dropped in [false, true] {
        let world = world_from(0, spare).await;
        if was_dropped {
            assert_eq!(replay(&world).await, Ok(3));
            world.client.drop_store(&world.partition).await.unwrap();
        }
        let empty = begin_import(&world).await;
        world.network.start(NODE, &world.storage).await;
        world.log.state.lock().trim_to(1);
        begin_import(&world).await;
        world.copy_back(empty).await;
        world.network.start(NODE, &world.storage).await;
        world.log.state.lock().trim_to(2);
        assert_eq!(replay(&world).await, Ok(1));
    }
}

/// Makes a store and drops it. Gives its tombstone.
async fn drop_empty_store(world: &World, is_of_another_log: bool) -> Bytes {
    world.log.state.lock().id = is_of_another_log.into();
    begin_import(world).await;
    world.log.state.lock().id = 0;
    world.client.drop_store(&world.partition).await.unwrap();
    world.storage.get(MANIFEST).await.unwrap().bytes
}

async fn a_backup_of_a_dropped_store_does_not_skip_what_the_log_has_lost(spare: Spare) {
    for (is_of_another_log, restarts) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let world = world_from(0, spare).await;
        let dropped = drop_empty_store(&world, is_of_another_log).await;
        assert_eq!(replay(&world).await, Ok(3));
        let newer = world.storage.get(MANIFEST).await.unwrap().bytes;
        world.log.state.lock().trim_to(2);
        for _ in 0..2 {
            world.copy_back(dropped.clone()).await;
            if restarts {
                world.network.start(NODE, &world.storage).await;
            }
            assert!(!world.client.refresh(&world.partition).await.unwrap().exists);
            assert_skips_nothing(&world, 3).await;
            assert_is_not_rebuilt(&world).await;
        }
        world.copy_back(newer).await;
        assert_eq!(world.verify().await.unwrap().rows, 3);
        world.copy_back(dropped).await;
        world.client.drop_store(&world.partition).await.unwrap();
        world.network.start(NODE, &world.storage).await;
        assert_eq!(replay(&world).await, Ok(1));
    }
}

async fn it_is_replayed_if_the_log_starts_where_the_rows_began(spare: Spare) {
    for is_of_another_log in [false, true] {
        let world = world_from(1, spare).await;
        let dropped = drop_empty_store(&world, is_of_another_log).await;
        assert_eq!(replay(&world).await, Ok(2));
        world.copy_back(dropped).await;
        world.client.refresh(&world.partition).await.unwrap();
        assert_eq!(replay(&world).await, Ok(2));
        assert!(!world.client.describe(&world.partition).await.unwrap().has_predecessor);
    }
}

#[tokio::test(start_paused = true)]
async fn with_a_spare_neither_kind_of_backup_costs_a_row() {
    for is_dropped in [false, true] {
        let world = world_from(0, Spare::Left).await;
        let backup = match is_dropped {
            true => drop_empty_store(&world, false).await,
            false => begin_import(&world).await,
        };
        assert_eq!(replay(&world).await, Ok(3));
        world.log.state.lock().trim_to(2);
        world.storage.put(MANIFEST, backup).await.unwrap();
        assert_eq!(world.client.refresh(&world.partition).await.unwrap().durable, 0);
        world.env.sleep(600 * SLOW).await;
        assert_eq!(replay(&world).await, Ok(3));
    }
}

both_ways!(
    an_empty_backup_does_not_skip_what_the_log_has_lost,
    nor_does_one_of_a_store_that_only_an_import_has_filled,
    an_open_sees_the_second_of_two_restored_manifests_on_a_trimmed_log,
    an_empty_backup_is_replayed_if_the_log_starts_where_the_rows_began,
    a_store_that_has_had_no_rows_since_it_was_made_begins_wherever_its_log_starts,
    a_backup_of_a_dropped_store_does_not_skip_what_the_log_has_lost,
    it_is_replayed_if_the_log_starts_where_the_rows_began,
);
