//! `tidemark snapshot create`, `backup` and `restore`.

use tidemark_backup::SnapshotTaker;
use tidemark_client::{
    Changelog, Client, Error, PartitionId, SnapshotId, SnapshotUpdate, Store, StoreSpec, TaskId,
    Timestamp,
};
use tidemark_env::Env;
use tidemark_harness::BUCKET;
use tidemark_log::LogClient;
use tidemark_s3::Faults;

use crate::background_job::Load;
use crate::{NO_PIECES, TIMEOUT, World, eventually, root};

/// A store of Flink.
const OPERATOR: &str = "cbc357ccb763df2852fee8c4fc7d55f2";

impl World {
    pub async fn create(&self, args: &str) -> crate::Ran {
        self.run(&format!("snapshot create {args} --logs {}", self.cluster.logs[0].address())).await
    }

    /// Backups have a folder of their own, so they can share the cluster's bucket.
    pub fn backup_url(&self) -> String {
        format!("http://{}/{BUCKET}", self.cluster.s3[0].address())
    }

    async fn backup_files(&self) -> Vec<String> {
        let listed = self.cluster.storage().list("backups/pay/files").await.unwrap();
        listed.into_iter().map(|it| it.path).collect()
    }

    /// Task 0 of the job `pay` sets a key in both its stores, and stops.
    pub async fn pay(&self, position: u64, key: &str) {
        let mut task = self.open(&Client::new(self.config()), "pay", 0, &["cards", "seen"]).await;
        for store in [Store(0), Store(1)] {
            task.put(store, key.as_bytes(), b"paid", Timestamp::ZERO).unwrap();
        }
        task.commit(position).await.unwrap();
        task.flush().await.unwrap();
    }
}

#[tokio::test]
async fn a_running_job_takes_a_named_snapshot_at_a_commit_and_it_expires() {
    let world = World::start(2, "").await;
    let load = Load::start(&world, 4, world.config()).await;
    load.progress().await;
    world.create("fraud nightly").await.expect(0, "took snapshot nightly of fraud in 4 partitions");
    world.create("fraud nightly").await.expect(1, "named nightly already");
    world.create("nobody nightly").await.expect(3, "there is no nobody");
    world.create("fraud brief --expire-after 1s").await.expect(0, "took snapshot brief");
    load.stop().await;

    let partition = PartitionId::new("fraud", "cards", 2).unwrap();
    let snapshots = Client::new(world.config()).snapshots(&partition).await.unwrap();
    let cut = snapshots.iter().find(|it| it.is_named("nightly")).unwrap().cut().unwrap();
    let rows = world.run("scan fraud/cards/2 --snapshot nightly").await.out;
    let counts = rows.lines().filter_map(|row| row.split("paid ").nth(1)?.split(' ').next());
    assert_eq!(cut.position, Some(counts.map(|it| it.parse::<u64>().unwrap()).sum()));
    eventually("the snapshot expires", async || {
        let listed = world.run("snapshot list fraud").await;
        listed.expect(0, "nightly");
        if listed.out.contains("brief") { Err(listed) } else { Ok(()) }
    })
    .await;
}

#[tokio::test]
async fn a_stopped_task_whose_stores_lack_its_last_commit_is_taken_only_if_that_is_allowed() {
    let world = World::start(1, "").await;
    world.pay(1, "first").await;
    world.create("pay first").await.expect(0, "in 2 partitions");
    world.pay(2, "second").await;
    world.run("restore pay/seen first --yes").await.expect(0, "restored 1 partition");
    world.create("pay second --timeout 3s").await.expect(4, "pay/seen/0 is at offset");
    world
        .run(&format!("backup pay second --to {}", world.backup_url()))
        .await
        .expect(3, "no snapshot");
    world.create("pay second --timeout 3s --allow-behind").await.expect(0, "cannot be cloned");

    // But not once its log has lost what it lacks.
    let (seen, log) = (
        PartitionId::new("pay", "seen", 0).unwrap(),
        LogClient::new([world.cluster.logs[0].address().to_string()]),
    );
    let end = tidemark_client::Changelog::extent(&log, &seen).await.unwrap().end;
    log.trim(&seen, end).await.unwrap();
    world.create("pay third --timeout 1s --allow-behind").await.expect(4, "could never be opened");
}

#[tokio::test]
async fn a_backup_copies_only_what_is_new_or_unsound() {
    let world = World::start(1, "").await;
    let back_up = async |name: &str| {
        world.run(&format!("backup pay {name} --to {}", world.backup_url())).await
    };
    world.pay(1, "first").await;
    world.create("pay first").await.expect(0, "took");
    back_up("first").await.expect(0, "copied 2 files");
    world.create("pay same").await.expect(0, "took");
    back_up("same").await.expect(0, "copied 0 files");

    // As if a backup had stopped before it checked its files, and one of them were damaged.
    let (storage, file) = (world.cluster.storage(), &world.backup_files().await[0]);
    let images = storage.list("backups/pay/images").await.unwrap();
    storage.delete(&Vec::from_iter(images.into_iter().map(|it| it.path))).await.unwrap();
    let noise = vec![7; storage.get(file).await.unwrap().bytes.len()];
    storage.put(file, noise.clone().into()).await.unwrap();
    back_up("first").await.expect(0, "copied 1 file,");

    storage.put(file, noise.into()).await.unwrap();
    world
        .run(&format!("restore pay first --yes --from {}", world.backup_url()))
        .await
        .expect(5, file);
    world.run("get pay/cards/0 first").await.expect(0, "paid");

    world.run("snapshot delete pay first --yes").await.expect(0, "deleted");
    world.create("pay first").await.expect(0, "took");
    back_up("first").await.expect(1, "a backup of another snapshot first");
}

#[tokio::test]
async fn an_empty_cluster_is_restored_from_a_backup_and_the_log() {
    let (old, new) = tokio::join!(World::start(1, ""), World::start(2, ""));
    old.pay(1, "first").await;
    old.create("pay first").await.expect(0, "took");
    old.run(&format!("backup pay first --to {}", old.backup_url())).await.expect(0, "backed up");
    old.pay(2, "second").await;
    let cards = PartitionId::new("pay", "cards", 0).unwrap();
    let old_epoch = Client::new(old.config()).describe(&cards).await.unwrap().epoch;

    let restore = |args: &str| format!("restore {args} --from {}", old.backup_url());
    new.run(&restore("pay last --yes")).await.expect(3, "It has first");
    new.run(&restore("pay first")).await.expect(1, "nothing was changed");
    new.run(&restore("pay/cards first --yes")).await.expect(0, "copied 1 file,");
    new.run(&restore("pay first --yes"))
        .await
        .expect(0, "2 partitions of pay to snapshot first: copied 2 files,");
    new.run("get pay/seen/0 first").await.expect(0, "paid");
    new.run("get pay/seen/0 second").await.expect(3, "no such key");
    new.run("snapshot list").await.expect(0, "There is no snapshot.");

    let (client, log) =
        (Client::new(new.config()), LogClient::new([old.cluster.logs[0].address().to_string()]));
    assert!(client.describe(&cards).await.unwrap().epoch > old_epoch);
    let stores = ["cards", "seen"].map(StoreSpec::new);
    let open =
        || client.open(TaskId::new("pay", 0).unwrap(), std::sync::Arc::new(log.clone()), &stores);
    let mut task = open().await.unwrap();
    for key in [&b"first"[..], b"second"] {
        assert_eq!(task.get(Store(1), key).await.unwrap().unwrap(), "paid");
    }
    task.flush().await.unwrap();

    // Once the log has lost what followed the backup, an owner stops, unless its cluster has the later rows.
    log.trim(&cards, task.offsets(Store(0)).committed).await.unwrap();
    drop(task);
    // A second restore of the same backup takes the partition back again.
    new.run(&restore("pay/seen first --yes")).await.expect(0, "restored 1 partition");
    new.run("get pay/seen/0 second").await.expect(3, "no such key");
    new.run("drop pay/cards --yes").await.expect(0, "dropped");
    new.run(&restore("pay/cards first --yes")).await.expect(0, "copied 1 file,");
    let stopped = open().await.err();
    assert!(
        matches!(&stopped, Some(Error::Corrupt(why)) if why.contains("whole only from")),
        "{stopped:?}"
    );
    old.run(&restore("pay/cards first --yes")).await.expect(0, "copied 1 file,");
    old.pay(3, "third").await;
    old.run("get pay/cards/0 second").await.expect(0, "paid");
}

#[tokio::test]
async fn a_corrupt_manifest_is_replaced_by_a_backup_once_that_has_proved_sound() {
    let world = World::start(1, "").await;
    world.pay(1, "first").await;
    world.create("pay first").await.expect(0, "took");
    world
        .run(&format!("backup pay first --to {}", world.backup_url()))
        .await
        .expect(0, "backed up");
    let (storage, file) = (world.cluster.storage(), &world.backup_files().await[0]);
    let sound = storage.get(file).await.unwrap().bytes;
    world.cluster.lose_manifest("pay/cards/0").await.unwrap();
    storage.put(file, vec![7; sound.len()].into()).await.unwrap();

    let restore = format!("restore pay/cards first --yes --from {}", world.backup_url());
    world.run(&restore).await.expect(5, "give --drop-corrupt");
    let restore = format!("{restore} --drop-corrupt");
    world.run(&restore.replace(" --yes", "")).await.expect(1, "It first drops each one");
    world.run(&restore).await.expect(5, file);
    world.run("inspect pay/cards/0").await.expect(5, "manifests/pay/cards/0");
    storage.put(file, sound).await.unwrap();
    world.run(&restore).await.expect(0, "restored 1 partition");
    world.run("get pay/cards/0 first").await.expect(0, "paid");
}

/// The fixture is what `tidemark backup pay first` wrote after `pay(1, "first")`, with `+` for `/` in its paths.
#[tokio::test]
async fn a_backup_of_the_first_format_is_restored_whole() {
    let world = World::start(1, "").await;
    for file in root()
        .join("crates/cli/tests/operate/backup-format-1")
        .read_dir()
        .unwrap()
        .map(Result::unwrap)
    {
        let path = file.file_name().to_str().unwrap().replace('+', "/");
        world
            .cluster
            .storage()
            .put(&path, std::fs::read(file.path()).unwrap().into())
            .await
            .unwrap();
    }
    let url = world.backup_url();
    world.run(&format!("restore pay first --yes --from {url}")).await.expect(0, "copied 2 files");
    for store in ["cards", "seen"] {
        world.run(&format!("get pay/{store}/0 first")).await.expect(0, "paid");
    }
}

impl World {
    /// The task of the job `bare`, which has no log, sets a key and takes the snapshot 1.
    async fn checkpoint(&self, index: u32, value: &str) {
        let (client, stores) = (Client::new(self.config()), [(StoreSpec::new("cards"), None)]);
        let open = client.open_without_log(TaskId::new("bare", index).unwrap(), &stores);
        let mut task = open.await.unwrap();
        task.put(Store(0), b"key", value.as_bytes(), Timestamp::ZERO).unwrap();
        task.snapshot(0, "1".parse().unwrap()).await.unwrap();
    }
}

#[tokio::test]
async fn a_backup_mends_a_damaged_file_that_it_shares_with_an_earlier_one() {
    let world = World::start(1, "").await;
    let (url, storage) = (world.backup_url(), world.cluster.storage());
    world.pay(1, "first").await;
    for name in ["first", "second"] {
        world.create(&format!("pay {name}")).await.expect(0, "took");
    }
    world.run(&format!("backup pay first --to {url}")).await.expect(0, "copied 2 files");
    let file = &world.backup_files().await[0];
    let noise = vec![7; storage.get(file).await.unwrap().bytes.len()];
    storage.put(file, noise.into()).await.unwrap();
    world.run(&format!("backup pay second --to {url}")).await.expect(0, "copied 1 file,");
    world.run(&format!("restore pay second --yes --from {url}")).await.expect(0, "restored 2");
}

#[tokio::test]
async fn no_backup_replaces_another_clusters_of_the_same_name_or_id() {
    let (ours, theirs) = tokio::join!(World::start(1, ""), World::start(1, ""));
    for (world, value) in [(&ours, "one"), (&theirs, "two")] {
        world.pay(1, value).await;
        world.create("pay nightly").await.expect(0, "took");
        world.checkpoint(0, value).await;
    }
    let url = ours.backup_url();
    // Each has then looked for the catalog long before the other writes it.
    let slow = Faults { latency: "500ms".parse().unwrap(), ..Faults::default() };
    ours.cluster.control().set_faults(&slow).await.unwrap();
    let command = format!("backup pay nightly --to {url}");
    let (first, second) = tokio::join!(ours.run(&command), theirs.run(&command));
    let (won, lost) = if first.code == 0 { (first, second) } else { (second, first) };
    won.expect(0, "backed up");
    lost.expect(1, "a backup of another snapshot");
    ours.set_outage(None).await;

    let command = format!("backup bare 1 --to {url}");
    ours.run(&command).await.expect(0, "backed up");
    theirs.run(&command).await.expect(1, "a backup of another snapshot");
    ours.run(&command).await.expect(0, "copied 0 files");
}

#[tokio::test]
async fn a_backup_lacks_a_partition_only_if_its_target_does_and_it_can_grow() {
    let world = World::start(1, "").await;
    let (client, stores) = (Client::new(world.config()), [(StoreSpec::new("cards"), None)]);
    let (url, id) = (world.backup_url(), "0000000000000001");
    let back_up = async |target| world.run(&format!("backup {target} {id} --to {url}")).await;
    let restore = async |it| world.run(&format!("restore {it} {id} --yes --from {url}")).await;
    world.checkpoint(0, "paid").await;
    client.open_without_log(TaskId::new("bare", 1).unwrap(), &stores).await.unwrap();
    back_up("bare").await.expect(1, "1 of its 2 partitions, and lacks bare/cards/1");
    world.run("scan bare/cards --snapshot 1").await.expect(1, "lacks bare/cards/1");

    back_up("bare/cards/0").await.expect(0, "in 1 partition");
    restore("bare").await.expect(1, "lacks bare/cards/1");
    restore("bare/cards/0").await.expect(0, "restored 1 partition");
    world.checkpoint(1, "paid").await;
    back_up("bare/cards/1").await.expect(0, "in 1 partition");
    restore("bare").await.expect(0, "restored 2 partitions");
    back_up("bare").await.expect(0, "in 2 partitions: copied 0 files");
}

#[tokio::test]
async fn a_snapshot_that_has_lost_one_partition_still_restores_the_others() {
    let world = World::start(1, "").await;
    world.pay(1, "first").await;
    world.create("pay first").await.expect(0, "took");
    world.run("drop pay/cards/0 --yes --snapshots delete").await.expect(0, "dropped");
    world.run("restore pay/seen first --yes").await.expect(0, "restored 1 partition");
    world.run("restore pay first --yes").await.expect(1, "lacks pay/cards/0");
    assert_eq!(world.json("snapshot list pay").await["snapshots"][0]["is_complete"], false);

    world.cluster.lose_manifest("pay/cards/0").await.unwrap();
    world.run("restore pay/seen/0 first --yes").await.expect(0, "restored 1 partition");
    world.run("restore pay first --yes").await.expect(5, "manifests/pay/cards/0");
}

#[tokio::test]
async fn a_name_that_a_dropped_store_has_kept_is_refused() {
    let world = World::start(1, "").await;
    world.pay(1, "first").await;
    world.create("pay nightly").await.expect(0, "took");
    world.run("drop pay/cards --yes --snapshots keep").await.expect(0, "dropped");
    world.run("snapshot delete pay/seen nightly --yes").await.expect(0, "deleted");
    world.create("pay nightly").await.expect(1, "has kept a snapshot named nightly");
}

#[tokio::test]
async fn a_complete_checkpoint_needs_no_partition_that_its_job_has_left_behind() {
    let world = World::start(1, "").await;
    let (client, stores) = (Client::new(world.config()), [(StoreSpec::new(OPERATOR), None)]);
    let id = |number| SnapshotId::new(number).unwrap();
    let partition = |index| PartitionId::new("bare", OPERATOR, index).unwrap();
    for (index, last) in [(0, 3), (1, 3), (2, 1), (3, 0)] {
        let open = client.open_without_log(partition(index).task, &stores);
        let mut task = open.await.unwrap();
        for number in 1..=last {
            task.snapshot(0, id(number)).await.unwrap();
        }
    }
    let backup = format!("backup bare 2 --to {}", world.backup_url());
    world.run(&backup).await.expect(1, "/2 and 1 more");
    world.run(&format!("{backup} --partitions 3")).await.expect(1, "in 2 partitions, not 3");
    world
        .run(&format!("scan bare/{OPERATOR} --snapshot 2 --partitions 2"))
        .await
        .expect(0, "in 2 partitions");
    let complete = SnapshotUpdate { complete: vec![id(2)], ..Default::default() };
    client.update_snapshots(&partition(0), &complete).await.unwrap();
    world.run(&backup).await.expect(0, "in 2 partitions");
    let release = SnapshotUpdate { release: vec![id(2)], ..Default::default() };
    client.update_snapshots(&partition(1), &release).await.unwrap();
    world.run(&backup).await.expect(1, "/1:");
    let restore = format!("restore bare 2 --yes --from {}", world.backup_url());
    world.run(&restore).await.expect(0, "restored 2 partitions");
}

#[tokio::test]
async fn a_last_partition_whose_manifest_was_lost_is_missed() {
    let world = World::start(1, "").await;
    world.checkpoint(0, "paid").await;
    world.cluster.lose_manifest("bare/cards/1").await.unwrap();
    world.run("drop bare/cards/1 --yes --snapshots keep").await.expect(0, "dropped");
    let (url, whole) = (world.backup_url(), "1 partition");
    world.run(&format!("backup bare 1 --to {url}")).await.expect(1, "lacks bare/cards/1");
    world.run(&format!("backup bare 1 --to {url} --partitions 1")).await.expect(0, whole);
    world.run(&format!("restore bare 1 --yes --from {url}")).await.expect(0, whole);
}

#[tokio::test]
async fn a_file_that_a_backup_has_found_corrupt_holds_the_trim_back_through_a_restart() {
    let world = World::start(1, NO_PIECES).await;
    world.pay(1, "first").await;
    world.create("pay first").await.expect(0, "took");
    let storage = world.cluster.storage();
    let files = storage.list("files").await.unwrap();
    let file = files.iter().find(|file| file.path.contains("/cards/")).unwrap();
    storage.put(&file.path, vec![7; file.size_bytes as usize].into()).await.unwrap();
    world.run(&format!("backup pay first --to {}", world.backup_url())).await.expect(5, &file.path);
    world.cluster.nodes[0].kill().await;
    let manifest = world.json("inspect pay/cards/0").await;
    assert_eq!(
        (&manifest["durable"], &manifest["corrupt_file"]),
        (&0.into(), &file.path[..].into())
    );
    world.cluster.nodes[0].restart().await.unwrap();
    world.run("stores pay").await.expect(5, "trim no more");
}

/// Nobody marks a savepoint of Flink complete.
#[tokio::test]
async fn a_savepoint_needs_no_partition_that_a_later_checkpoint_has_left_behind() {
    let world = World::start(1, "").await;
    let (client, stores) = (Client::new(world.config()), [(StoreSpec::new(OPERATOR), None)]);
    let id = |number| SnapshotId::new(number).unwrap();
    let partition = |index| PartitionId::new("bare", OPERATOR, index).unwrap();
    for (index, last) in [(0, 3), (1, 3), (2, 1), (3, 0)] {
        let mut task = client.open_without_log(partition(index).task, &stores).await.unwrap();
        for number in 1..=last {
            task.snapshot(0, id(number)).await.unwrap();
        }
    }
    let complete = SnapshotUpdate { complete: vec![id(3)], ..Default::default() };
    client.update_snapshots(&partition(0), &complete).await.unwrap();
    world.run("snapshot list bare").await.expect(0, "unknown");
    let backup = format!("backup bare 2 --to {}", world.backup_url());
    world.run(&backup).await.expect(0, "in 2 partitions");
    for number in [2, 3] {
        let release = SnapshotUpdate { release: vec![id(number)], ..Default::default() };
        client.update_snapshots(&partition(1), &release).await.unwrap();
        world.run(&backup).await.expect(1, "/1:");
    }
}

#[tokio::test]
async fn two_commands_never_share_a_name_between_them() {
    let world = World::start(1, "").await;
    world.pay(1, "first").await;
    let (env, client) = (Env::system(), Client::new(world.config()));
    let log = LogClient::new([world.cluster.logs[0].address().to_string()]);
    let take_twice = async |name: &str| {
        let (env, client, name) = (&env, &client, name.parse().unwrap());
        let taker =
            SnapshotTaker { env, client, log: &log, name, timeout: TIMEOUT, allows_behind: false };
        let partitions = taker.partitions(&"pay".parse().unwrap()).await.unwrap();
        let first = taker.take(&partitions, &|| ()).await.unwrap();
        let second = taker.take(&partitions, &|| ()).await.unwrap();
        (taker, first, second)
    };
    let (taker, first, second) = take_twice("raced").await;
    taker.claim_name(&first, None).await.unwrap();
    assert!(matches!(taker.claim_name(&second, None).await, Err(Error::Invalid(_))));
    taker.complete(&first, None).await.unwrap();
    let backup = |name| format!("backup pay {name} --to {}", world.backup_url());
    world.run(&backup("raced")).await.expect(0, "in 2 partitions");

    // As two commands of an earlier release could leave it.
    let (taker, mut first, mut second) = take_twice("mixed").await;
    first.parts.pop_last();
    second.parts.pop_first();
    for half in [first, second] {
        taker.complete(&half, None).await.unwrap();
    }
    world.run(&backup("mixed")).await.expect(1, "is mixed from two of that name");
}

#[tokio::test]
async fn a_mark_excuses_neither_a_rust_task_that_is_late_nor_a_manifest_that_was_made_anew() {
    let world = World::start(1, "").await;
    let (client, id) = (Client::new(world.config()), SnapshotId::new(1).unwrap());
    for (job, store) in [("late", "cards"), ("lost", OPERATOR)] {
        let partition = |index| PartitionId::new(job, store, index).unwrap();
        let stores = [(StoreSpec::new(store), None)];
        let open = async |index| client.open_without_log(partition(index).task, &stores).await;
        open(0).await.unwrap().snapshot(0, id).await.unwrap();
        let complete = SnapshotUpdate { complete: vec![id], ..Default::default() };
        client.update_snapshots(&partition(0), &complete).await.unwrap();
        if job == "lost" {
            open(1).await.unwrap().snapshot(0, id).await.unwrap();
            world.cluster.lose_manifest(&partition(1).to_string()).await.unwrap();
            let drop = format!("drop {} --yes --snapshots keep", partition(1));
            world.run(&drop).await.expect(0, "dropped");
        }
        open(1).await.unwrap();
        let backup = format!("backup {job} 1 --to {}", world.backup_url());
        world.run(&backup).await.expect(1, &format!("lacks {}", partition(1)));
    }
}

#[tokio::test]
async fn a_restore_that_is_given_the_log_replays_it_for_an_idle_owner() {
    let world = World::start(1, "").await;
    world.pay(1, "first").await;
    world.create("pay first").await.expect(0, "took");
    world.pay(2, "second").await;
    let mut idle = world.open(&Client::new(world.config()), "pay", 0, &["cards", "seen"]).await;
    world.run("restore pay first --yes").await.expect(0, "or give --kafka");
    let restore = format!("restore pay first --yes --logs {}", world.cluster.logs[0].address());
    world.run(&restore).await.expect(0, "restored 2 partitions");
    world.run("get pay/seen/0 second").await.expect(0, "paid");

    idle.put(Store(1), b"third", b"paid", Timestamp::ZERO).unwrap();
    idle.commit(3).await.unwrap();
    assert!(matches!(idle.flush().await, Err(Error::Fenced(_))));
    drop(idle);
    world.pay(4, "fourth").await;
    world.run("get pay/seen/0 third").await.expect(0, "paid");
}

/// An owner may be holding the others.
#[tokio::test]
async fn its_replay_fences_an_owner_only_for_records_that_are_overdue() {
    let world = World::start(1, "").await;
    let (client, cards) = (Client::new(world.config()), "pay/cards/0".parse().unwrap());
    let log = LogClient::new([world.cluster.logs[0].address().to_string()]).with_timeout(TIMEOUT);
    world.pay(1, "first").await;
    world.create("pay first").await.expect(0, "took");
    let before = log.extent(&cards).await.unwrap().end;
    world.pay(2, "second").await;
    world.run("restore pay first --yes").await.expect(0, "restored");

    let store = client.describe(&cards).await.unwrap();
    for (overdue, fences) in [(before, false), (log.extent(&cards).await.unwrap().end, true)] {
        let import = client.resume_import(&cards, (&store, overdue), &log).await.unwrap();
        assert_eq!(import.is_some(), fences);
    }
}

#[tokio::test]
async fn verify_checks_a_partition_that_has_only_snapshots_and_needs_no_log_for_that() {
    let world = World::start(1, NO_PIECES).await;
    let storage = world.cluster.storage();
    for index in 0..2 {
        world.checkpoint(index, "paid").await;
    }
    world.run("drop bare/cards/1 --yes --snapshots keep").await.expect(0, "dropped");
    let verified = world.run("verify bare").await;
    verified.expect(0, "bare/cards/1 ok: it has only snapshots");
    verified.expect(0, "2 are intact and need no log, 0 agree with the log");
    let files = storage.list("files").await.unwrap();
    let file = files.iter().find(|file| file.path.contains("/cards/1/")).unwrap();
    storage.put(&file.path, vec![7; file.size_bytes as usize].into()).await.unwrap();
    world.run("verify bare").await.expect(5, &file.path);
    world.pay(1, "first").await;
    world.run("verify pay").await.expect(2, "give --kafka");

    world.create("pay first").await.expect(0, "took");
    world.run("drop pay/cards/0 --yes --snapshots keep").await.expect(0, "dropped");
    let verify = format!("verify pay --logs {}", world.cluster.logs[0].address());
    world.run(&verify).await.expect(8, "pay/cards/0 ok: it has only snapshots");
}
