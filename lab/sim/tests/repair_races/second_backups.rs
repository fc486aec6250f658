//! An operator restores one version of a manifest, and then the next.
//!
//! Without a spare, the files of the second are deleted in between, so it is set aside until they are back. With
//! one they are kept, and the same steps must leave every row in place.

use tidemark_storage::Object;

use super::*;

const MANIFEST: &str = "manifests/job/store/0";
const EMPTY_BACKUP: &str = "backups/empty";
const PAST_GRACE: Duration = Duration::from_secs(300);

async fn write_row(world: &World, key: u8) {
    let mut task = world.open(&world.log).await.unwrap();
    task.put(Store(0), &[key], b"value", Timestamp(1)).unwrap();
    task.commit(0).await.unwrap();
    task.flush().await.unwrap();
}

/// No file has to be put back, however long it has been.
async fn assert_keeps(world: &World, rows: u64) {
    world.env.sleep(PAST_GRACE).await;
    world.open(&world.log).await.unwrap().flush().await.unwrap();
    assert_eq!(world.verify().await.unwrap().rows, rows);
}

/// The log reaches only the second, whose new file is deleted in between. Gives the file that `verify` names.
async fn restore_both(world: &World) -> Option<(String, Object)> {
    let mut task = world.open(&world.log).await.unwrap();
    let mut backups = Vec::new();
    for key in 0..2 {
        task.put(Store(0), &[key], b"value", Timestamp(1)).unwrap();
        task.commit(0).await.unwrap();
        task.flush().await.unwrap();
        backups.push(world.storage.get(MANIFEST).await.unwrap().bytes);
    }
    drop(task);
    world.log.state.lock().trim();
    let files = save_files(world).await;
    world.copy_back(backups[0].clone()).await;
    assert_eq!(world.client.refresh(&world.partition).await.unwrap().durable, 1);
    let opened = world.open(&world.log).await.map(drop);
    assert_eq!(matches!(opened, Err(Error::Corrupt(_))), world.spare == Spare::Lost, "{opened:?}");
    world.env.sleep(PAST_GRACE).await;

    world.copy_back(backups[1].clone()).await;
    if world.spare == Spare::Left {
        assert_eq!(world.verify().await.unwrap().rows, 2);
        return None;
    }
    let verified = world.verify().await;
    let Err(Error::Corrupt(why)) = verified else { panic!("verify says {verified:?}") };
    Some(files.into_iter().find(|file| why.contains(&file.0)).expect("a file is named"))
}

async fn the_second_backup_is_restored_once_the_file_that_verify_names_is_back(spare: Spare) {
    for restarts in [false, true] {
        let world = World::with(spare).await;
        let named = restore_both(&world).await;
        if restarts {
            world.network.start(NODE, &world.storage).await;
            world.env.sleep(PAST_GRACE).await;
        }
        if let Some((path, file)) = named {
            assert!(
                matches!(world.verify().await, Err(Error::Corrupt(why)) if why.contains(&path))
            );
            world.storage.put(&path, file.bytes).await.unwrap();
        }
        world.env.sleep(PAST_GRACE).await;
        let verified = world.verify().await.unwrap();
        assert_eq!((verified.offset, verified.rows), (Offset(2), 2));
        write_row(&world, 2).await;
        assert_eq!(world.verify().await.unwrap().rows, 3);
    }
}

async fn verify_passes_a_store_that_is_made_anew_after_a_backup_was_undone(spare: Spare) {
    let world = World::with(spare).await;
    restore_both(&world).await;
    world.client.drop_store(&world.partition).await.unwrap();
    *world.log.state.lock() = State { id: 1, epoch: 9, ..State::default() };
    write_row(&world, 0).await;
    assert_eq!(world.verify().await.unwrap().rows, 1);
}

async fn a_rebuild_does_not_give_up_a_backup_that_is_set_aside_and_that_the_log_does_not_cover(
    spare: Spare,
) {
    let world = World::with(spare).await;
    let named = restore_both(&world).await;
    // The log now covers the first backup's row, but not the second's.
    let mut row = RecordsBuilder::default();
    let (value, timestamp) = (Some(&b"value"[..]), Timestamp(1));
    row.push(tidemark_protocol::Record { key: &[0], value, timestamp }).unwrap();
    world.log.state.lock().records.push(row.finish());
    world.log.state.lock().expires = true;
    let rebuilt = world.rebuild().await;
    let Some((path, file)) = named else {
        assert!(rebuilt.is_err_and(|it| it.to_string().contains("no longer covers")));
        return assert_keeps(&world, 2).await;
    };
    assert!(rebuilt.as_ref().is_err_and(|it| it.to_string().contains("set aside")), "{rebuilt:?}");
    world.env.sleep(PAST_GRACE).await;
    world.storage.put(&path, file.bytes).await.unwrap();
    assert_eq!(world.verify().await.unwrap().rows, 2);
}

async fn save_files(world: &World) -> Vec<(String, Object)> {
    let mut files = Vec::new();
    for file in world.storage.list("files").await.unwrap() {
        files.push((file.path.clone(), world.storage.get(&file.path).await.unwrap()));
    }
    files
}

/// Puts back the one of `files` that `verify` names.
async fn put_back_named(world: &World, files: &[(String, Object)]) {
    let verified = world.verify().await;
    let Err(Error::Corrupt(why)) = verified else { panic!("verify says {verified:?}") };
    let (path, file) = files.iter().find(|file| why.contains(&file.0)).expect("the backup has it");
    world.storage.put(path, file.bytes.clone()).await.unwrap();
}

async fn a_backup_that_was_taken_after_a_restore_is_restored_with_its_own_files(spare: Spare) {
    let world = World::with(spare).await;
    write_row(&world, 0).await;
    let first = world.storage.get(MANIFEST).await.unwrap().bytes;
    world.network.start(NODE, &world.storage).await;
    drop(world.open(&world.log).await.unwrap());
    world.copy_back(first).await;
    world.verify().await.unwrap();
    world.env.sleep(PAST_GRACE).await;
    let (backup, files) = (world.storage.get(MANIFEST).await.unwrap(), save_files(&world).await);

    world.network.start(NODE, &world.storage).await;
    world.client.drop_store(&world.partition).await.unwrap();
    world.env.sleep(PAST_GRACE).await;
    world.copy_back(backup.bytes).await;
    put_back_named(&world, &files).await;
    assert_eq!(world.verify().await.unwrap().rows, 1);
}

async fn a_backup_that_is_set_aside_outlasts_an_open_that_puts_a_predecessor_back(spare: Spare) {
    // The version before the backup is an unfinished replay, and may be dropped for another.
    for is_dropped_again in [false, true] {
        let (world, settings) = (World::with(spare).await, Settings::default());
        let (client, partition, log) = (&world.client, &world.partition, &world.log);
        write_row(&world, 0).await;
        let mut task = world.open(log).await.unwrap();
        task.put(Store(0), &[1], b"value", Timestamp(1)).unwrap();
        task.commit(0).await.unwrap();
        drop(task);
        client.drop_for_rebuild(partition, log, Some(settings.clone()), None).await.unwrap();
        let extent = log.state.lock().extent();
        let import = client.import(partition, settings.clone(), &extent, None).await.unwrap();
        let first = world.storage.get(MANIFEST).await.unwrap().bytes;
        import.replay(log, &extent).await.unwrap();
        import.flush().await.unwrap();
        drop(import);
        let (second, files) = (world.storage.get(MANIFEST).await, save_files(&world).await);
        log.state.lock().trim();

        world.copy_back(first).await;
        assert_eq!(client.refresh(partition).await.unwrap().durable, 0);
        world.env.sleep(PAST_GRACE).await;
        world.copy_back(second.unwrap().bytes).await;
        if spare == Spare::Left {
            assert_eq!(client.refresh(partition).await.unwrap().durable, 2);
            assert!(
                client
                    .drop_for_rebuild(partition, log, Some(settings.clone()), None)
                    .await
                    .is_err()
            );
            return assert_keeps(&world, 2).await;
        }
        assert_eq!(client.refresh(partition).await.unwrap().durable, 0);
        if is_dropped_again {
            client.drop_for_rebuild(partition, log, Some(settings), None).await.unwrap();
        }
        assert!(matches!(world.open(log).await, Err(Error::Corrupt(_))));
        assert!(client.describe(partition).await.unwrap().is_put_back);
        put_back_named(&world, &files).await;
        let verified = world.verify().await.unwrap();
        assert_eq!((verified.offset, verified.rows), (Offset(2), 2));
    }
}

/// What becomes of the fence, which knows of a row, before the manifest without it is restored.
#[derive(Clone, Copy, PartialEq)]
enum Fence {
    Kept,
    /// A drop makes it forget the row, and raises its epoch.
    Dropped,
    Lost,
}

/// An import writes a row, which the log then loses. Restores the manifest from before that row, and
/// gives the one after it with its files.
async fn restore_empty(world: &World, fence: Fence) -> (Object, Vec<(String, Object)>) {
    let mut row = RecordsBuilder::default();
    let (value, timestamp) = (Some(&b"value"[..]), Timestamp(1));
    row.push(tidemark_protocol::Record { key: &[0], value, timestamp }).unwrap();
    world.log.state.lock().records.push(row.finish());
    let extent = world.log.state.lock().extent();
    let import = world.client.import(&world.partition, Settings::default(), &extent, None).await;
    let (import, empty) = (import.unwrap(), world.storage.get(MANIFEST).await.unwrap().bytes);
    import.replay(&world.log, &extent).await.unwrap();
    import.flush().await.unwrap();
    let backup = (world.storage.get(MANIFEST).await.unwrap(), save_files(world).await);
    world.log.state.lock().trim();
    world.log.state.lock().expires = true;

    // Only a write that has lost to a claim can be late.
    world.network.start(NODE, &world.storage).await;
    match fence {
        Fence::Kept => {}
        Fence::Dropped => world.client.drop_store(&world.partition).await.unwrap(),
        Fence::Lost => world.storage.delete(&["fences/job/store/0".into()]).await.unwrap(),
    }
    world.storage.put(EMPTY_BACKUP, empty.clone()).await.unwrap();
    world.copy_back(empty).await;
    assert_eq!(world.client.refresh(&world.partition).await.unwrap().durable, 0);
    world.env.sleep(PAST_GRACE).await;
    backup
}

async fn so_it_does_an_open_that_finds_the_version_before_it_empty(spare: Spare) {
    let world = World::with(spare).await;
    let mut task = world.open(&world.log).await.unwrap();
    let empty = world.storage.get(MANIFEST).await.unwrap().bytes;
    task.put(Store(0), &[0], b"value", Timestamp(1)).unwrap();
    task.commit(0).await.unwrap();
    task.flush().await.unwrap();
    drop(task);
    let (second, files) = (world.storage.get(MANIFEST).await.unwrap(), save_files(&world).await);
    world.log.state.lock().trim();
    world.log.state.lock().expires = true;

    world.copy_back(empty).await;
    assert_eq!(world.client.refresh(&world.partition).await.unwrap().durable, 0);
    world.env.sleep(PAST_GRACE).await;
    world.copy_back(second.bytes).await;
    if spare == Spare::Left {
        return assert_keeps(&world, 1).await;
    }
    assert!(matches!(world.verify().await, Err(Error::Corrupt(_))));
    if let Ok(mut task) = world.open(&world.log).await {
        task.flush().await.unwrap();
    }
    for (path, file) in files {
        world.storage.put(&path, file.bytes).await.unwrap();
    }
    assert_eq!(world.verify().await.unwrap().rows, 1, "the backup is given up");
}

async fn so_it_does_a_rebuild_of_the_empty_version(spare: Spare) {
    for fence in [Fence::Kept, Fence::Dropped] {
        let world = World::with(spare).await;
        let (second, files) = restore_empty(&world, fence).await;
        world.copy_back(second.bytes).await;
        let rebuilt = world.rebuild().await;
        if spare == Spare::Left && fence == Fence::Kept {
            assert!(rebuilt.is_err_and(|it| it.to_string().contains("no longer covers")));
            assert_keeps(&world, 1).await;
            continue;
        }
        assert!(
            rebuilt.as_ref().is_err_and(|it| it.to_string().contains("set aside")),
            "{rebuilt:?}"
        );
        put_back_named(&world, &files).await;
        assert_eq!(world.verify().await.unwrap().rows, 1);
    }
}

async fn the_empty_version_skips_nothing_if_it_is_restored_again_over_a_backup_that_is_set_aside(
    spare: Spare,
) {
    let world = World::with(spare).await;
    let (second, _) = restore_empty(&world, Fence::Kept).await;
    let empty = world.storage.get(EMPTY_BACKUP).await.unwrap().bytes;
    world.copy_back(second.bytes).await;
    let found = world.client.refresh(&world.partition).await.unwrap();
    assert_eq!(found.has_set_aside, spare == Spare::Lost);
    world.copy_back(empty).await;
    assert!(!world.client.refresh(&world.partition).await.unwrap().has_set_aside);
    if spare == Spare::Left {
        return assert_keeps(&world, 1).await;
    }
    let opened = world.open(&world.log).await.err();
    assert!(matches!(opened, Some(Error::Corrupt(_))), "{opened:?}");
}

async fn so_it_does_a_replay_that_had_opened_the_empty_version_before_the_backup_came(
    spare: Spare,
) {
    // Under a fence that is kept, the empty version could not be opened.
    for (is_owner, fence) in
        [(false, Fence::Dropped), (true, Fence::Dropped), (false, Fence::Lost), (true, Fence::Lost)]
    {
        let world = World::with(spare).await;
        let (second, files) = restore_empty(&world, fence).await;
        let extent = world.log.state.lock().extent();
        let import = world.client.import(&world.partition, Settings::default(), &extent, None);
        let import = import.await.unwrap();
        let task = if is_owner { Some(world.open(&world.log).await.unwrap()) } else { None };
        world.copy_back(second.bytes).await;
        let flushed = match task {
            Some(mut task) => task.flush().await,
            None => import.replay(&world.log, &extent).await.and(import.flush().await),
        };
        if spare == Spare::Left && fence == Fence::Lost {
            assert_keeps(&world, 1).await;
            continue;
        }
        assert!(matches!(flushed, Err(Error::Fenced(_))), "{flushed:?}");
        put_back_named(&world, &files).await;
        assert_eq!(world.verify().await.unwrap().rows, 1);
    }
}

/// The log keeps the row that only the second backup has. Gives that backup's files.
async fn set_aside_over_empty(world: &World) -> Vec<(String, Object)> {
    let mut task = world.open(&world.log).await.unwrap();
    let empty = world.storage.get(MANIFEST).await.unwrap().bytes;
    task.put(Store(0), &[0], b"value", Timestamp(1)).unwrap();
    task.commit(0).await.unwrap();
    task.flush().await.unwrap();
    drop(task);
    let (second, files) = (world.storage.get(MANIFEST).await.unwrap(), save_files(world).await);
    world.copy_back(empty).await;
    assert_eq!(world.client.refresh(&world.partition).await.unwrap().durable, 0);
    world.env.sleep(PAST_GRACE).await;
    world.copy_back(second.bytes).await;
    match (world.spare, world.verify().await) {
        (Spare::Left, Ok(Verified { rows: 1, .. })) | (Spare::Lost, Err(Error::Corrupt(_))) => {
            files
        }
        (_, verified) => panic!("{verified:?}"),
    }
}

async fn the_empty_version_is_rebuilt_from_a_log_that_is_whole(spare: Spare) {
    let world = World::with(spare).await;
    set_aside_over_empty(&world).await;
    assert_eq!(world.rebuild().await.unwrap(), Offset(1));
    assert_eq!(world.verify().await.unwrap().rows, 1);
}

async fn the_backup_outlasts_that_rebuild_if_the_log_is_trimmed_after_its_drop(spare: Spare) {
    let world = World::with(spare).await;
    let files = set_aside_over_empty(&world).await;
    world.client.drop_for_rebuild(&world.partition, &world.log, None, None).await.unwrap();
    world.log.state.lock().trim();
    world.log.state.lock().expires = true;
    if spare == Spare::Left {
        return assert_keeps(&world, 1).await;
    }
    assert!(matches!(world.open(&world.log).await, Err(Error::Corrupt(_))));
    world.env.sleep(PAST_GRACE).await;
    put_back_named(&world, &files).await;
    assert_eq!(world.verify().await.unwrap().rows, 1);
}

async fn a_reader_finds_a_store_that_is_restored_over_a_tombstone(spare: Spare) {
    let world = World::with(spare).await;
    write_row(&world, 0).await;
    let (backup, files) = (world.storage.get(MANIFEST).await.unwrap(), save_files(&world).await);
    world.client.drop_store(&world.partition).await.unwrap();
    let reader = world.client.reader(world.partition.clone(), Offset(1), SLOW);
    assert!(matches!(reader.get(&[0]).await, Err(Error::Invalid(_))));
    for (path, file) in files {
        world.storage.put(&path, file.bytes).await.unwrap();
    }
    world.copy_back(backup.bytes).await;
    assert_eq!(reader.get(&[0]).await.unwrap().value.as_deref(), Some(&b"value"[..]));
}

async fn a_drop_gives_it_up_and_lets_the_job_replay_what_is_left(spare: Spare) {
    for fence in [Fence::Kept, Fence::Dropped] {
        let world = World::with(spare).await;
        let (second, _) = restore_empty(&world, fence).await;
        world.copy_back(second.bytes).await;
        if spare == Spare::Left && fence == Fence::Kept {
            assert_keeps(&world, 1).await;
        } else {
            let opened = world.open(&world.log).await.err();
            assert!(
                matches!(&opened, Some(Error::Corrupt(why)) if why.contains("set aside")),
                "{opened:?}"
            );
        }
        world.client.drop_store(&world.partition).await.unwrap();
        write_row(&world, 1).await;
        assert_eq!(world.verify().await.unwrap().rows, 1);
    }
}

both_ways!(
    the_second_backup_is_restored_once_the_file_that_verify_names_is_back,
    verify_passes_a_store_that_is_made_anew_after_a_backup_was_undone,
    a_rebuild_does_not_give_up_a_backup_that_is_set_aside_and_that_the_log_does_not_cover,
    a_backup_that_was_taken_after_a_restore_is_restored_with_its_own_files,
    a_backup_that_is_set_aside_outlasts_an_open_that_puts_a_predecessor_back,
    so_it_does_an_open_that_finds_the_version_before_it_empty,
    so_it_does_a_rebuild_of_the_empty_version,
    the_empty_version_skips_nothing_if_it_is_restored_again_over_a_backup_that_is_set_aside,
    so_it_does_a_replay_that_had_opened_the_empty_version_before_the_backup_came,
    the_empty_version_is_rebuilt_from_a_log_that_is_whole,
    the_backup_outlasts_that_rebuild_if_the_log_is_trimmed_after_its_drop,
    a_reader_finds_a_store_that_is_restored_over_a_tombstone,
    a_drop_gives_it_up_and_lets_the_job_replay_what_is_left,
);
