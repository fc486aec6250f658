//! `tidemark snapshot`, and what `drop`, `get` and `verify` do about snapshots.

use tidemark_client::{Client, SnapshotId, Store, StoreSpec, TaskId, Timestamp};

use crate::{NO_PIECES, World, eventually};

const FIRST: &str = "00000000000000a1";
const SECOND: &str = "00000000000000b2";

/// The job `pay` has two tasks of two stores. Its key is `old` in the first snapshot, `new` in the second, and
/// `now` in the stores.
async fn with_two_snapshots() -> World {
    let world = World::start(2, "--delete-grace 1s --piece-size 0").await;
    let client = Client::new(world.config());
    for index in 0..2 {
        let mut task = world.open(&client, "pay", index, &["cards", "seen"]).await;
        for (position, value, id) in
            [(1, "old", Some(FIRST)), (2, "new", Some(SECOND)), (3, "now", None)]
        {
            task.put(Store(0), b"key", value.as_bytes(), Timestamp::ZERO).unwrap();
            match id {
                Some(id) => task.snapshot(position, id.parse().unwrap()).await.unwrap(),
                None => task.commit(position).await.unwrap(),
            }
        }
        task.flush().await.unwrap();
    }
    world
}

impl World {
    /// Each snapshot's id, with the number of its partitions.
    async fn snapshots(&self, target: &str) -> Vec<(String, usize)> {
        let listing = self.json(&format!("snapshot list {target}")).await;
        let summary = |it: &serde_json::Value| {
            (it["id"].as_str().unwrap().to_owned(), it["partitions"].as_array().unwrap().len())
        };
        listing["snapshots"].as_array().unwrap().iter().map(summary).collect()
    }
}

#[tokio::test]
async fn snapshots_are_listed_read_and_deleted() {
    let world = with_two_snapshots().await;
    assert_eq!(world.snapshots("pay").await, [(FIRST.into(), 4), (SECOND.into(), 4)]);
    world.run("snapshot list").await.expect(0, "ONLY IT HOLDS");
    world.run("snapshot list other").await.expect(0, "There is no snapshot.");
    world.run(&format!("get pay/cards/1 key --snapshot {FIRST}")).await.expect(0, "old");
    world.run(&format!("scan pay/cards/1 --snapshot {SECOND}")).await.expect(0, "new");
    world.run("get pay/cards/1 key").await.expect(0, "now");

    world.run(&format!("snapshot delete pay {FIRST}")).await.expect(1, "nothing was changed");
    world
        .run(&format!("snapshot delete pay {FIRST} 77 --yes"))
        .await
        .expect(3, "nothing was changed");
    world.run("snapshot delete pay latest --yes").await.expect(3, "has no snapshot latest");
    let in_one = format!("snapshot delete pay/cards/1 {FIRST}");
    world.answer(&in_one, "delete\n").await.expect(0, "deleted 1 snapshot in 1 partition");
    assert_eq!(world.snapshots("pay/cards").await, [(FIRST.into(), 1), (SECOND.into(), 2)]);
    world
        .run(&format!("get pay/cards/1 key --snapshot {FIRST}"))
        .await
        .expect(3, "has no snapshot");
    world
        .run(&format!("snapshot delete pay {FIRST} {SECOND} --yes"))
        .await
        .expect(0, "2 snapshots in 4");
    assert_eq!(world.snapshots("pay").await, []);
}

#[tokio::test]
async fn drop_asks_again_before_it_deletes_snapshots() {
    let world = with_two_snapshots().await;
    world.answer("drop pay", "pay\nno\n").await.expect(1, "This also deletes 2 snapshots");
    world.run("drop pay --yes").await.expect(1, "give --snapshots keep or --snapshots delete");
    world.run("get pay/cards/0 key").await.expect(0, "now");

    world.run("drop pay/cards --yes --snapshots keep").await.expect(0, "dropped 2 partitions");
    world.run("get pay/cards/0 key").await.expect(3, "");
    world.run(&format!("get pay/cards/0 key --snapshot {FIRST}")).await.expect(0, "old");
    world.run("drop pay/cards/0 --yes --snapshots delete").await.expect(0, "dropped 1 partition");
    assert_eq!(world.snapshots("pay/cards").await, [(FIRST.into(), 1), (SECOND.into(), 1)]);
    world.answer("drop pay", "pay\nsnapshots\n").await.expect(0, "dropped 3 partitions");
    assert_eq!(world.snapshots("pay").await, []);
    world.until_no_files().await;
}

#[tokio::test]
async fn verify_checks_the_files_of_a_store_without_a_log_and_rebuild_refuses_it() {
    let world = World::start(1, NO_PIECES).await;
    let (client, stores) = (Client::new(world.config()), [(StoreSpec::new("cards"), None)]);
    let mut task = client.open_without_log(TaskId::new("pay", 0).unwrap(), &stores).await.unwrap();
    task.put(Store(0), b"key", b"value", Timestamp::ZERO).unwrap();
    task.snapshot(0, SnapshotId::new(1).unwrap()).await.unwrap();
    let logs = format!("--logs {}", world.cluster.logs[0].address());
    world.run(&format!("rebuild pay/cards/0 {logs}")).await.expect(1, "has no log");
    world
        .run(&format!("verify pay {logs}"))
        .await
        .expect(0, "ok: it has no log, and 1 intact files");

    let file = world.cluster.storage().list("files").await.unwrap().remove(0).path;
    world.cluster.storage().put(&file, "noise".into()).await.unwrap();
    world.run(&format!("verify pay {logs}")).await.expect(5, &file);
    let advice =
        "it has no log, so stop its job, restore a snapshot from a backup, and start from that";
    world.until_status(&format!("critical: object {file} is corrupt or missing: {advice}")).await;
}

#[tokio::test]
async fn a_read_of_a_snapshot_has_the_partitions_that_were_dropped_since() {
    let world = with_two_snapshots().await;
    let scan = format!("scan pay/cards --snapshot {FIRST}");
    for dropped in ["pay/cards/1", "pay/cards"] {
        world.run(&format!("drop {dropped} --yes --snapshots keep")).await.expect(0, "dropped");
        world.run(&scan).await.expect(0, "2 rows in 2 partitions");
        let get = world.run(&format!("get pay/cards key --snapshot {FIRST}")).await;
        get.expect(0, "from pay/cards/1");
    }
    world.run("drop pay/cards/0 --yes --snapshots delete").await.expect(0, "dropped");
    world.run(&scan).await.expect(1, "lacks pay/cards/0");
    world.run("drop pay/seen/0 --yes --snapshots keep").await.expect(0, "dropped");
    world.run("scan pay/seen").await.expect(1, "partition 0 was never opened or was dropped");
}

#[tokio::test]
async fn commands_tell_a_damaged_file_of_the_present_rows_from_one_that_only_a_snapshot_has() {
    let world = World::start(3, "--piece-size 0").await;
    let (client, partition) = (Client::new(world.config()), "pay/cards/0".parse().unwrap());
    let mut task = world.open(&client, "pay", 0, &["cards"]).await;
    task.put(Store(0), b"key", b"value", Timestamp::ZERO).unwrap();
    task.snapshot(1, FIRST.parse().unwrap()).await.unwrap();
    drop(task);
    let path = world.json("inspect pay/cards/0").await["runs"][0][0]["path"].clone();
    let file = path.as_str().unwrap();
    world.cluster.storage().put(file, "rotten".into()).await.unwrap();
    // Only the node that has met the file knows, and tasks still move in a new cluster.
    let after_verify = async |command: &str, words: &str| {
        eventually(words, async || {
            client.verify_on_nodes(&partition).await.unwrap_err();
            let ran = world.run(command).await;
            if ran.out.contains(words) { Ok(()) } else { Err(ran) }
        })
        .await;
    };
    after_verify("stores pay", &format!("{file} is corrupt or missing: trim no more")).await;

    client.drop_store(&partition).await.unwrap();
    after_verify("status", &format!("restore snapshot {FIRST} from its backup")).await;
    assert_eq!(world.json("inspect pay/cards/0").await["kept"][0]["path"], path);
}
