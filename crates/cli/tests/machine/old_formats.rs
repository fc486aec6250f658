//! A node starts on all that an earlier version left: leases, placement, manifests, files, a hot
//! set and a disk cache. Each folder under `tests/fixtures` is one such version's, and never changes:
//! `0.1` is of a build before the first release, and `format-1` of release 0.1.0. `format-2-named` also has a zone,
//! a packed placement, a named snapshot and its backup. So has `format-2-released`, which is of the last release with format 2.
//! `format-3-without-spares` is of a build that had format 3, and wrote no spares yet. `format-3` is of the
//! last release with that format.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use tempfile::TempDir;
use tidemark_client::{
    Client, Error, Offset, PartitionId, Range, Reader, SnapshotId, SnapshotUpdate, Store,
    StoreSpec, Task, TaskId, Timestamp,
};
use tidemark_env::Env;
use tidemark_harness::{BUCKET, Cluster, ClusterSpec, Process};
use tidemark_log::LogClient;
use tidemark_protocol::wire::open::Proof;
use tidemark_protocol::wire::{self, request};
use tidemark_rpc::{Frames, Lane, Peers};

use crate::job::{self, TIMEOUT, client, row};
use crate::{BINARY, eventually};

const ROWS: u64 = 400;
/// The ids of the snapshots in a fixture of format 2, and their rows. Row `n` was written at time `n`, and
/// the retention was 15 for the first two. The last was taken after an open at the second with none.
const SNAPSHOTS: [(u64, std::ops::Range<u64>); 3] = [(1, 0..10), (2, 5..20), (3, 5..30)];
const MANIFEST: &str = "manifests/job/rows/0";
const PLACEMENT: &str = "cluster/placement";

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

/// By name. In the name of an object, `+` stands for `/`.
fn files(folder: &Path) -> impl Iterator<Item = (String, Vec<u8>)> + use<> {
    let read = |file: fs::DirEntry| {
        (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap())
    };
    folder.read_dir().unwrap().map(Result::unwrap).map(read)
}

/// The stand-ins, with the fixture's objects in the bucket.
async fn restore(fixture: &Path, dir: &TempDir) -> Cluster {
    let mut spec = ClusterSpec { node_count: 0, ..ClusterSpec::new(BINARY, dir.path()) };
    spec.node_args.push("--upgrade-to-format=4".into());
    let cluster = Cluster::start(spec).await.unwrap();
    for (name, bytes) in files(&fixture.join("bucket")) {
        cluster.storage().put(&name.replace('+', "/"), bytes.into()).await.unwrap();
    }
    cluster
}

/// Each store has a task of its own.
fn partition(store: &str) -> PartitionId {
    let task = ["rows", "dropped", "kept", "logless"].iter().position(|&name| name == store);
    PartitionId::new("job", store, task.unwrap() as u32).unwrap()
}

fn named() -> PartitionId {
    PartitionId::new("named", "cards", 0).unwrap()
}

async fn operate(cluster: &Cluster, args: &str) {
    let mut command = tokio::process::Command::new(&cluster.spec.binary);
    command.args(args.split(' ')).arg(format!("--nodes={}", cluster.nodes[0].address()));
    let output = command.envs(cluster.spec.env.iter().cloned()).output().await.unwrap();
    assert!(output.status.success(), "{args}: {output:?}");
}

async fn files_of(cluster: &Cluster, store: &str) -> Vec<String> {
    let paths = cluster.storage().list("files").await.unwrap().into_iter().map(|file| file.path);
    paths.filter(|path| path.contains(store)).collect()
}

fn reader(node: &Process) -> Reader {
    client(&node.address().to_string()).reader(partition("rows"), Offset(0), TIMEOUT)
}

async fn get_all(node: &Process) {
    let (keys, values): (Vec<_>, Vec<_>) =
        (0..ROWS).map(row).map(|it| (it.key, Some(it.value))).unzip();
    assert_eq!(reader(node).multi_get(&keys).await.unwrap().value, values);
}

async fn metrics(node: &Process) -> BTreeMap<String, u64> {
    let address = node.address().to_string();
    client(&address).status(&address).await.unwrap().metrics.into_iter().collect()
}

fn logged(log: &Path, text: &str) -> bool {
    fs::read_to_string(log).is_ok_and(|log| log.contains(text))
}

fn versions() -> impl Iterator<Item = PathBuf> {
    fixtures().read_dir().unwrap().map(|entry| entry.unwrap().path())
}

#[tokio::test]
async fn a_node_takes_over_the_bucket_of_each_earlier_version() {
    for fixture in versions() {
        let dir = TempDir::new().unwrap();
        let mut cluster = restore(&fixture, &dir).await;
        cluster.spec.node_args.push("--delete-grace=1s".into());
        let node = cluster.add_node().await.unwrap();
        job::check(&node.address().to_string(), Offset(0), ROWS).await;
        get_all(&node).await;
        // Their hot sets are no images. Each is the only file of the second generation.
        assert_eq!(metrics(&node).await["hot_sets_loaded"], 0);
        let is_hot_set = |path: &String| path.contains("/rows/0/2-") && !fixture.ends_with("0.1");
        let is_gone = async || !files_of(&cluster, "rows").await.iter().any(is_hot_set);
        eventually("the old hot set is deleted", is_gone).await;
        assert!(!logged(&node.spec().log, "corrupt"));
    }
}

#[tokio::test]
async fn a_node_keeps_the_tombstone_and_the_rows_from_before_a_drop_of_each_release() {
    let names =
        ["format-1", "format-2", "format-2-released", "format-3-without-spares", "format-3"];
    for fixture in names.map(|name| fixtures().join(name)) {
        let dir = TempDir::new().unwrap();
        let mut cluster = restore(&fixture, &dir).await;
        cluster.spec.node_args.push("--delete-grace=0s".into());
        let kept = files_of(&cluster, "kept").await;
        let orphan = format!("{}/1-0000000000000001", kept[0].rsplit_once('/').unwrap().0);
        cluster.storage().put(&orphan, Bytes::new()).await.unwrap();
        let client = client(&cluster.add_node().await.unwrap().address().to_string());
        let dropped = client.describe(&partition("dropped")).await.unwrap();
        assert!(!dropped.exists && !dropped.has_predecessor && dropped.epoch > 0);
        assert!(client.describe(&partition("kept")).await.unwrap().can_be_put_back);
        eventually("only the orphan is deleted", async || files_of(&cluster, "kept").await == kept)
            .await;
    }
}

#[tokio::test]
async fn a_node_reads_and_opens_the_snapshots_of_format_2() {
    for fixture in ["format-2", "format-2-released", "format-3-without-spares", "format-3"] {
        read_and_open_snapshots(fixture).await;
    }
}

async fn read_and_open_snapshots(fixture: &str) {
    let dir = TempDir::new().unwrap();
    let mut cluster = restore(&fixtures().join(fixture), &dir).await;
    let client = client(&cluster.add_node().await.unwrap().address().to_string());
    let (id, expected) = (partition("logless"), SNAPSHOTS.map(|(id, _)| id));
    assert!(client.snapshots(&id).await.unwrap().iter().map(|snapshot| snapshot.id).eq(expected));
    let last_complete =
        client.reader(id.clone(), Offset(0), TIMEOUT).scan(Range::all()).await.unwrap();
    assert_eq!(last_complete.value.count().await, SNAPSHOTS[0].1.clone().count());
    for (snapshot, rows) in SNAPSHOTS {
        let stores = [(StoreSpec::new("logless"), SnapshotId::new(snapshot))];
        let mut task = client.open_without_log(id.task.clone(), &stores).await.unwrap();
        assert_eq!(
            task.range(Store(0), Range::all()).await.unwrap(),
            Vec::from_iter(rows.map(row))
        );
    }
}

#[tokio::test]
async fn a_named_snapshot_of_format_2_and_its_backup_keep_their_rows_and_their_position() {
    for fixture in ["format-2-named", "format-2-released", "format-3-without-spares", "format-3"] {
        restore_named_snapshot(fixture).await;
    }
}

async fn restore_named_snapshot(fixture: &str) {
    let [dir, new_dir] = [(); 2].map(|()| TempDir::new().unwrap());
    let mut old = restore(&fixtures().join(fixture), &dir).await;
    old.add_node().await.unwrap();
    let found = client(&old.nodes[0].address().to_string()).snapshots(&named()).await.unwrap();
    assert!(found[0].is_named("first") && found[0].cut().unwrap().position == Some(7), "{found:?}");
    let new = Cluster::start(ClusterSpec::new(BINARY, new_dir.path())).await.unwrap();
    operate(&new, &format!("restore named first --yes --from {}/backup", old.storage_url())).await;
    operate(&old, "restore named first --yes").await;
    for cluster in [old, new] {
        let client = client(&cluster.nodes[0].address().to_string());
        let rows = client.reader(named(), Offset(0), TIMEOUT).scan(Range::all()).await.unwrap();
        let rows: Vec<_> = rows.value.map(Result::unwrap).collect().await;
        assert_eq!(rows, Vec::from_iter((0..10).map(row)));
    }
}

#[tokio::test]
async fn the_spares_of_format_3_replace_corrupt_manifests() {
    let dir = TempDir::new().unwrap();
    let mut cluster = restore(&fixtures().join("format-3"), &dir).await;
    for manifest in [MANIFEST, "manifests/named/cards/0"] {
        cluster.storage().put(manifest, Bytes::from_static(b"corrupt")).await.unwrap();
    }
    let address = cluster.add_node().await.unwrap().address().to_string();
    job::check(&address, Offset(0), ROWS).await;
    assert!(client(&address).snapshots(&named()).await.unwrap()[0].is_named("first"));
}

#[tokio::test]
async fn only_the_first_node_needs_the_operators_word_and_a_family_opens_afterwards() {
    let dir = TempDir::new().unwrap();
    let mut cluster = restore(&fixtures().join("format-3"), &dir).await;
    let word = std::mem::take(&mut cluster.spec.node_args);
    let refused = cluster.spec.node(9, &cluster.storage_url());
    assert!(Process::start(refused.clone()).await.is_err());
    assert!(logged(&refused.log, "has format 3") && logged(&refused.log, "--upgrade-to-format 4"));
    cluster.spec.node_args = word;
    cluster.add_node().await.unwrap();
    cluster.spec.node_args.clear();
    let address = cluster.add_node().await.unwrap().address().to_string();
    job::check(&address, Offset(0), ROWS).await;
    assert_eq!(client(&address).status(&address).await.unwrap().format, 4);
    let log = Arc::new(LogClient::new([cluster.logs[0].address().to_string()]));
    let specs = [StoreSpec::new("cards").prefix_bytes(1).members([StoreSpec::new("profile")])];
    client(&address).open(TaskId::new("new", 0).unwrap(), log, &specs).await.unwrap();
}

#[tokio::test]
async fn a_node_reads_from_the_disk_cache_of_each_earlier_version() {
    for fixture in versions() {
        let dir = TempDir::new().unwrap();
        let (mut cluster, cache) = (restore(&fixture, &dir).await, dir.path().join("cache"));
        fs::create_dir(&cache).unwrap();
        for (name, bytes) in files(&fixture.join("cache")) {
            fs::write(cache.join(name), bytes).unwrap();
        }
        cluster.spec.node_args.push(format!("--cache-dir={}", cache.display()));
        let kept: BTreeMap<_, _> = files(&cache).collect();
        let node = cluster.add_node().await.unwrap();
        job::check(&node.address().to_string(), Offset(0), ROWS).await;
        assert!(metrics(&node).await["disk_hits"] > 0);
        // A file that it had to fetch again would have a new name.
        assert_eq!(files(&cache).collect::<BTreeMap<_, _>>(), kept);
    }
}

#[tokio::test]
async fn an_operators_word_keeps_every_row_of_each_earlier_version_and_outlasts_a_restart() {
    let partition = PartitionId::new("job", "rows", 0).unwrap();
    for fixture in versions() {
        let dir = TempDir::new().unwrap();
        let mut cluster = restore(&fixture, &dir).await;
        let node = cluster.add_node().await.unwrap();
        let address = node.address().to_string();
        let before = client(&address).describe(&partition).await.unwrap();
        let accept = wire::Accept { epoch: before.epoch, offset: before.applied };
        let open = request::Body::Open(wire::Open {
            partition: Some(partition.to_wire()),
            settings: before.settings,
            changelog_id: before.changelog_id,
            proof: Some(Proof::Accept(accept)),
            ..Default::default()
        });
        let peers = Peers::new(Env::system(), Arc::new(Frames::default()));
        peers.call(&address, Lane::Bulk, open, TIMEOUT).await.unwrap();
        node.restart().await.unwrap();
        let after = client(&address).describe(&partition).await.unwrap();
        assert!(!before.expects_marker && after.expects_marker != before.expects_no_marker);
        job::check(&address, Offset(before.applied), ROWS).await;
    }
}

#[tokio::test]
async fn a_manifest_of_an_unknown_format_is_refused_and_left_alone() {
    let dir = TempDir::new().unwrap();
    let mut cluster = restore(&fixtures().join("0.1"), &dir).await;
    let old = cluster.storage().get(MANIFEST).await.unwrap().bytes;
    let (old, checksum) = old.split_last_chunk::<4>().unwrap();
    assert_eq!(old[..2], [8, 1], "the first field is the format");
    let new = [&[8, 99], &old[2..]].concat();
    let seed = u32::from_le_bytes(*checksum) ^ crc_fast::crc32_iscsi(old);
    let new = Bytes::from([&new[..], &(crc_fast::crc32_iscsi(&new) ^ seed).to_le_bytes()].concat());
    cluster.storage().put(MANIFEST, new.clone()).await.unwrap();

    let node = cluster.add_node().await.unwrap();
    let dropped = client(&node.address().to_string()).drop_store(&partition("rows")).await;
    let says_why = |why: &str| why.contains(MANIFEST) && why.contains("format is unknown");
    for error in [reader(&node).get(b"key").await.unwrap_err(), dropped.unwrap_err()] {
        assert!(matches!(&error, Error::Invalid(why) if says_why(why)), "{error}");
    }
    assert_eq!(cluster.storage().get(MANIFEST).await.unwrap().bytes, new);
}

#[tokio::test]
async fn a_placement_of_an_unknown_format_is_refused_and_left_alone() {
    let dir = TempDir::new().unwrap();
    let cluster = restore(&fixtures().join("0.1"), &dir).await;
    let old = cluster.storage().get(PLACEMENT).await.unwrap().bytes;
    let mut new = [&[99], &old[1..old.len() - 8]].concat();
    new.extend(xxhash_rust::xxh3::xxh3_64(&new).to_le_bytes());
    cluster.storage().put(PLACEMENT, new.clone().into()).await.unwrap();

    let node = cluster.spec.node(0, &cluster.storage_url());
    let refuses = eventually("it says why", async || logged(&node.log, "format is unknown"));
    tokio::select! {
        _ = Process::start(node.clone()) => panic!("the node has joined, or ended"),
        () = refuses => {}
    }
    assert_eq!(cluster.storage().get(PLACEMENT).await.unwrap().bytes, new);
}

/// `TIDEMARK_FIXTURE=format-3 cargo test --test machine -- --ignored record`, with `TIDEMARK_BINARY` set
/// if it is for another build than this.
#[tokio::test]
#[ignore = "writes a new fixture"]
async fn record_what_a_version_leaves() {
    let (dir, binary) = (TempDir::new().unwrap(), std::env::var("TIDEMARK_BINARY"));
    let mut spec = ClusterSpec::new(binary.as_deref().unwrap_or(BINARY), dir.path());
    spec.node_args = ["--flush-age=500ms", "--lease=1s", "--zone=east", "--cache-dir={dir}"]
        .map(Into::into)
        .into();
    let mut cluster = Cluster::start(spec).await.unwrap();
    let (node, log) = (&cluster.nodes[0], cluster.logs[0].address().to_string());
    for rows in [0..ROWS - 50, ROWS - 50..ROWS] {
        job::write(&node.address().to_string(), &log, rows).await;
    }
    let (client, log) = (client(&node.address().to_string()), Arc::new(LogClient::new([log])));
    record_drops(&client, log.clone()).await;
    if client.describe(&partition("rows")).await.unwrap().format >= 2 {
        record_snapshots(&client).await;
        record_backup(&cluster, log).await;
    }
    // Only a node without a disk cache keeps rows, and so has a hot set to save.
    node.kill().await;
    cluster.spec.node_args.pop();
    let node = &cluster.add_node().await.unwrap();
    eventually("the manifest names a hot set, which is the only file of this node", async || {
        get_all(node).await;
        let manifest = cluster.storage().get(MANIFEST).await.unwrap().bytes;
        let files = files_of(&cluster, "rows").await;
        let nonce = files.iter().find_map(|path| path.split_once("/2-")).map(|(_, nonce)| nonce);
        let nonce = nonce.map(|nonce| u64::from_str_radix(nonce, 16).unwrap().to_le_bytes());
        nonce.is_some_and(|nonce| manifest.windows(nonce.len()).any(|bytes| bytes == nonce))
    })
    .await;
    node.kill().await;

    let fixture = fixtures().join(std::env::var("TIDEMARK_FIXTURE").unwrap());
    let folders = [fixture.clone(), fixture.join("bucket"), fixture.join("cache")];
    let [_, bucket, cache] =
        folders.map(|folder| fs::create_dir(&folder).map(|()| folder).unwrap());
    for object in cluster.control().list(BUCKET).await.unwrap() {
        let bytes = cluster.storage().get(&object.key).await.unwrap().bytes;
        fs::write(bucket.join(object.key.replace('/', "+")), bytes).unwrap();
    }
    for (name, bytes) in files(&dir.path().join("node-0")) {
        fs::write(cache.join(name), bytes).unwrap();
    }
}

fn put_rows(task: &mut Task, numbers: std::ops::Range<u64>) {
    for number in numbers {
        task.put(Store(0), &row(number).key, &row(number).value, Timestamp(number)).unwrap();
    }
}

/// One store is dropped for good, and another for a replay that never begins.
async fn record_drops(client: &Client, log: Arc<LogClient>) {
    for store in ["dropped", "kept"] {
        let specs = [StoreSpec::new(store)];
        let mut task = client.open(partition(store).task, log.clone(), &specs).await.unwrap();
        put_rows(&mut task, 0..10);
        task.commit(1).await.unwrap();
        task.flush().await.unwrap();
    }
    client.drop_store(&partition("dropped")).await.unwrap();
    client.drop_for_rebuild(&partition("kept"), &*log, None, None).await.unwrap();
}

async fn record_snapshots(client: &Client) {
    let (id, mut last) = (partition("logless"), None);
    for (snapshot, rows) in SNAPSHOTS {
        let spec = StoreSpec::new("logless");
        let spec = if snapshot < 3 { spec.retention(Duration::from_millis(15)) } else { spec };
        let mut task = client.open_without_log(id.task.clone(), &[(spec, last)]).await.unwrap();
        put_rows(&mut task, rows.end - 10..rows.end);
        last = SnapshotId::new(snapshot);
        task.snapshot(0, last.unwrap()).await.unwrap();
    }
    let complete = Vec::from_iter(SnapshotId::new(SNAPSHOTS[0].0));
    client.update_snapshots(&id, &SnapshotUpdate { complete, ..Default::default() }).await.unwrap();
}

async fn record_backup(cluster: &Cluster, log: Arc<LogClient>) {
    let client = client(&cluster.nodes[0].address().to_string());
    let mut task = client.open(named().task, log, &[StoreSpec::new("cards")]).await.unwrap();
    put_rows(&mut task, 0..10);
    task.commit(7).await.unwrap();
    task.flush().await.unwrap();
    operate(cluster, &format!("snapshot create named first --logs {}", cluster.logs[0].address()))
        .await;
    operate(cluster, &format!("backup named first --to {}/backup", cluster.storage_url())).await;
}
