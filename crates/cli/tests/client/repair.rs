//! `tidemark verify` and `tidemark rebuild`.

use std::sync::Arc;
use std::time::Duration;

use tidemark_client::{Changelog, Client, Range, Store, StoreSpec, Timestamp};
use tidemark_env::Env;
use tidemark_protocol::wire::{self, request};
use tidemark_protocol::{Record, RecordsBuilder};
use tidemark_rpc::{Frames, Lane, Peers};
use tidemark_storage::{Cloud, Storage};
use tokio::process::Command;

use crate::{BINARY, TIMEOUT, World, partition};

const STORE: Store = Store(0);
const ROWS: u32 = 2000;

fn specs() -> [StoreSpec; 2] {
    [StoreSpec::new("cards").retention(Duration::from_secs(60)), StoreSpec::new("other")]
}

/// A cluster with rows in `job/cards/0`, all durable.
async fn filled() -> (World, Client) {
    fill(World::start(1, "").await).await
}

async fn fill(world: World) -> (World, Client) {
    let client = Client::new(world.config());
    let mut task = world.open(&client, &specs()).await;
    task.put(STORE, b"expired", b"value", Timestamp::ZERO).unwrap();
    for number in 0..=ROWS {
        task.put(STORE, &number.to_be_bytes(), b"value", Timestamp(60_000)).unwrap();
    }
    task.delete(STORE, &ROWS.to_be_bytes(), Timestamp::ZERO).unwrap();
    task.commit(1).await.unwrap();
    task.flush().await.unwrap();
    (world, client)
}

impl World {
    /// Runs a command against the cluster, and checks its outcome and a part of what it prints.
    pub async fn expect(&self, args: &str, success: bool, text: &str) {
        let mut command = Command::new(BINARY);
        command.args(args.split(' '));
        command.args(["--nodes", &self.cluster.nodes[0].address().to_string()]);
        if args.starts_with("verify") || args.starts_with("rebuild") {
            command.args(["--logs", &self.cluster.logs[0].address().to_string()]);
        }
        let output = command.output().await.unwrap();
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.success() == success && printed.contains(text), "{args}: {printed}");
    }

    /// Changes a byte of the one file of `job/cards/0`, and has the node forget what it knew.
    async fn corrupt_file(&self) -> String {
        self.cluster.nodes[0].kill().await;
        let path = self.cluster.pieces(&partition("cards")).await.unwrap().remove(0);
        self.cluster.corrupt_piece(&partition("cards"), &path).await.unwrap();
        self.cluster.nodes[0].restart().await.unwrap();
        path
    }

    /// Runs a command on the bucket, and gives its exit code and all that it prints.
    async fn on_bucket(&self, args: &str) -> (Option<i32>, String) {
        let mut command = Command::new(BINARY);
        command.args(args.split(' ')).args(["--storage", &self.cluster.storage_url()]);
        let output = command.output().await.unwrap();
        (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    async fn expect_whole(&self, client: &Client) {
        self.expect("verify job --memory 50KB", true, "2 agree with the log").await;
        let rows = self.open(client, &specs()).await.range(STORE, Range::all()).await.unwrap();
        assert!(rows.iter().map(|row| &row.key[..]).eq((0..ROWS).map(u32::to_be_bytes)));
    }
}

#[tokio::test]
async fn a_corrupt_file_is_named_and_the_partition_is_rebuilt() {
    let (world, client) = filled().await;
    world.expect("verify job", true, "job/cards/0 ok: 2000 rows").await;
    let path = world.corrupt_file().await;
    world.expect("verify job", false, &path).await;
    world.expect("verify job", false, "job/other/0 ok").await;
    world.expect("rebuild job/cards/0", true, "is rebuilt").await;
    world.expect_whole(&client).await;
}

#[tokio::test]
async fn the_partitions_of_a_bundle_that_is_given_up_are_rebuilt_once_their_settings_are_given() {
    let (world, client) = filled().await;
    let (node, storage) = (&world.cluster.nodes[0], world.cluster.storage());
    node.kill().await;
    let mut head = String::new();
    for folder in ["twins", "bundles"] {
        head = storage.list(folder).await.unwrap().pop().unwrap().path;
        storage.put(&head, "corrupt".into()).await.unwrap();
    }
    let (code, said) = world.on_bucket("inspect job/cards/0").await;
    assert!(code == Some(5) && said.contains(&head), "{said}");
    let give_up = format!("give-up-bundle {head}");
    assert!(world.on_bucket(&give_up).await.1.contains("start the nodes"));
    assert_eq!(world.on_bucket("give-up-bundle job/cards/0").await.0, Some(2));

    let repair = async {
        while !std::fs::read_to_string(&node.spec().log).unwrap().contains("give-up-bundle") {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let (code, said) = world.on_bucket(&give_up).await;
        assert!(code == Some(1) && said.contains("job/cards/0\n  job/other/0"), "{said}");
        assert_eq!(world.on_bucket(&format!("{give_up} --yes")).await.0, Some(0));
    };
    let both = async { tokio::join!(node.restart(), repair).0.unwrap() };
    tokio::time::timeout(TIMEOUT, both).await.unwrap();
    assert!(world.on_bucket(&give_up).await.1.contains("nothing was changed"));
    // The node has run since before the bundle was given up, and finds that out at its next try.
    let noticed = async {
        let mut stores = Command::new(BINARY);
        stores.args(["stores", "--nodes", &node.address().to_string()]);
        while String::from_utf8(stores.output().await.unwrap().stderr).unwrap().contains(&head) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, noticed).await.unwrap();
    world.expect("verify job", false, "manifests/job/cards/0").await;
    world.expect("rebuild job/cards/0", false, "settings").await;
    world.expect("rebuild job/cards/0 --retention 60s --prefix-bytes 0", true, "is rebuilt").await;
    world.expect("rebuild job/other/0 --retention 0s --prefix-bytes 0", true, "is rebuilt").await;
    world.expect_whole(&client).await;
}

#[tokio::test]
async fn any_one_of_three_buckets_may_lose_all_its_bundles() {
    let lose = async |lost: usize| {
        let (world, client) = fill(World::start_on(3, 1, "").await).await;
        world.cluster.nodes[0].kill().await;
        let url = world.cluster.storage_url().split(',').nth(lost).unwrap().to_owned();
        let bucket = Arc::new(Cloud::open(&url, Env::system()).unwrap());
        let (storage, mut paths) = (Storage::new(Env::system(), bucket), Vec::new());
        for folder in ["bundles", "twins"] {
            paths.extend(storage.list(folder).await.unwrap().into_iter().map(|it| it.path));
        }
        storage.delete(&paths).await.unwrap();
        world.cluster.nodes[0].restart().await.unwrap();
        // Before an open could replay anything.
        world.expect("verify job", true, "job/cards/0 ok: 2000 rows").await;
        world.expect_whole(&client).await;
        assert_eq!(world.on_bucket("inspect job/cards/0").await.0, Some(0));
        paths.len()
    };
    assert!(futures::future::join_all([0, 1, 2].map(lose)).await.iter().sum::<usize>() > 0);
}

#[tokio::test]
async fn a_cluster_whose_placement_was_deleted_as_documented_carries_on() {
    let (world, client) = filled().await;
    let (mut task, storage) = (world.open(&client, &specs()).await, world.cluster.storage());
    world.cluster.nodes[0].kill().await;
    task.put(Store(1), b"in the tail", b"value", Timestamp::ZERO).unwrap();
    task.commit(2).await.unwrap();
    let objects = storage.list("cluster").await.unwrap().into_iter();
    storage.delete(&objects.map(|object| object.path).collect::<Vec<_>>()).await.unwrap();
    world.cluster.nodes[0].restart().await.unwrap();
    task.flush().await.unwrap();
    world.expect("verify job", true, "job/other/0 ok: 1 rows").await;
    world.expect_whole(&client).await;
}

#[tokio::test]
async fn a_value_that_the_log_never_had_is_found() {
    let (world, client) = filled().await;
    let (id, key) = (partition("cards"), 7u32.to_be_bytes());
    let mut task = world.open(&client, &specs()).await;
    let (epoch, start) = (task.epoch(STORE).0, task.offsets(STORE).committed.0);
    let mut records = RecordsBuilder::default();
    records.push(Record { key: &key, value: Some(b"forged"), timestamp: Timestamp::ZERO }).unwrap();
    let records = records.finish();
    let append = wire::Append {
        partition: Some(id.to_wire()),
        epoch,
        start,
        end: start + 2,
        checksum: records.checksum(),
        records: records.bytes().clone(),
        ..Default::default()
    };
    let (peers, node) =
        (Peers::new(Env::system(), Arc::new(Frames::default())), world.config().seeds.remove(0));
    peers.call(&node, Lane::Bulk, request::Body::Append(append), TIMEOUT).await.unwrap();
    world.expect("verify job", false, "the log has lost records").await;
    world.expect("rebuild job/cards/0", false, "the log has lost records").await;
    task.put(STORE, &key, b"value", Timestamp::ZERO).unwrap();
    task.commit(2).await.unwrap();
    world.expect("verify job --memory 50KB", false, "differ").await;
    world.expect("rebuild job/cards/0", true, "is rebuilt").await;
    world.expect_whole(&client).await;
}

#[tokio::test]
async fn a_partition_that_the_log_no_longer_covers_is_left_as_it_is() {
    let (world, client) = filled().await;
    let id = partition("cards");
    let end = world.log.extent(&id).await.unwrap().end;
    world.log.trim(&id, end).await.unwrap();
    world.expect("rebuild job/cards/0", false, "no longer covers").await;
    world.expect("verify job", false, "1 agree with the log, 1 not compared").await;
    world.expect("verify nothing", false, "no job named").await;
    let rows = world.open(&client, &specs()).await.range(STORE, Range::all()).await.unwrap();
    assert_eq!(rows.len(), ROWS as usize);
}
