//! An operator takes a partition back to a snapshot behind its owner, or finds its manifest lost.

use std::sync::Arc;

use tidemark_client::{Client, Config, Error, SnapshotId, Store, StoreSpec, Task, Timestamp};
use tidemark_env::Env;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{Reason, Records};
use tidemark_rpc::{CallError, Frames, Lane, Peers};

use crate::{TIMEOUT, World, partition, reader};

pub const STORE: Store = Store(0);
const MANIFEST: &str = "manifests/job/rows/0";

/// With no cache, so that each read of a durable row is a node's answer.
pub fn client(world: &World) -> Client {
    Client::new(Config { cache_bytes: 0, ..world.config() })
}

pub async fn write(task: &mut Task, value: &str) -> Result<(), Error> {
    task.put(STORE, b"key", value.as_bytes(), Timestamp::ZERO)?;
    task.commit(0).await?;
    task.flush().await
}

pub async fn save(task: &mut Task) -> SnapshotId {
    let id = SnapshotId::new(1).unwrap();
    task.snapshot(0, id).await.unwrap();
    id
}

impl World {
    pub async fn open_rows(&self, client: &Client) -> Task {
        self.open(client, &[StoreSpec::new("rows")]).await
    }

    pub async fn restore(&self, saved: SnapshotId) {
        client(self).restore(&partition("rows"), saved).await.unwrap();
    }

    /// Sends an empty segment of `epoch` at the right offset to the first node.
    async fn send_segment(&self, client: &Client, epoch: u64) -> Result<(), Reason> {
        let start = client.describe(&partition("rows")).await.unwrap().applied;
        let append = request::Body::Append(wire::Append {
            partition: Some(partition("rows").to_wire()),
            checksum: Records::default().checksum(),
            epoch,
            start,
            end: start,
            ..Default::default()
        });
        let peers = Peers::new(Env::system(), Arc::new(Frames::default()));
        match peers.call(&self.config().seeds[0], Lane::Bulk, append, TIMEOUT).await {
            Ok(_) => Ok(()),
            Err(CallError::Refused(refusal)) => Err(refusal.reason()),
            Err(error) => panic!("{error}"),
        }
    }
}

#[tokio::test]
async fn after_a_restore_every_reader_sees_each_new_value() {
    let world = World::start(2, "").await;
    let client = client(&world);
    let mut task = world.open_rows(&client).await;
    write(&mut task, "first").await.unwrap();
    assert_eq!(task.get(STORE, b"key").await, Ok(Some("first".into())));
    let saved = save(&mut task).await;
    for number in 0..6u8 {
        task.put(STORE, &[number], b"other", Timestamp::ZERO).unwrap();
        task.commit(0).await.unwrap();
        task.flush().await.unwrap();
    }
    world.restore(saved).await;

    let outcome = write(&mut task, "committed").await;
    let mut task = world.open_rows(&client).await;
    for value in ["committed", "second", "third"] {
        let reader = reader(&client, "rows", task.offsets(STORE).committed);
        assert_eq!(reader.get(b"key").await.unwrap().value, Some(value.into()));
        assert_eq!(task.get(STORE, b"key").await, Ok(Some(value.into())));
        write(&mut task, if value == "committed" { "second" } else { "third" }).await.unwrap();
    }
    assert!(matches!(outcome, Err(Error::Fenced(_))), "{outcome:?}");
    world.expect("verify job", true, "job/rows/0 ok: 7 rows").await;
}

#[tokio::test]
async fn an_owner_that_only_reads_is_told_to_open_again() {
    let world = World::start(1, "").await;
    let client = client(&world);
    let mut task = world.open_rows(&client).await;
    write(&mut task, "first").await.unwrap();
    let saved = save(&mut task).await;
    write(&mut task, "second").await.unwrap();
    world.restore(saved).await;
    world.cluster.nodes[0].kill().await;
    world.cluster.nodes[0].restart().await.unwrap();

    let outcome = task.get(STORE, b"another key").await;
    assert!(matches!(outcome, Err(Error::Fenced(_))), "{outcome:?}");
    assert_eq!(world.open_rows(&client).await.get(STORE, b"key").await, Ok(Some("second".into())));
}

#[tokio::test]
async fn earlier_owners_stay_fenced_even_if_no_node_remembers_them() {
    let world = World::start(1, "").await;
    let client = client(&world);
    let mut task = world.open_rows(&client).await;
    write(&mut task, "first").await.unwrap();
    let (saved, mut epochs) = (save(&mut task).await, vec![task.epoch(STORE).0]);
    for _ in 0..2 {
        world.cluster.nodes[0].kill().await;
        world.cluster.nodes[0].restart().await.unwrap();
        epochs.push(world.open_rows(&client).await.epoch(STORE).0);
    }
    let before = client.describe(&partition("rows")).await.unwrap();
    world.restore(saved).await;
    world.cluster.nodes[0].kill().await;
    world.cluster.nodes[0].restart().await.unwrap();

    for &epoch in &epochs {
        assert_eq!(world.send_segment(&client, epoch).await, Err(Reason::Fenced), "epoch {epoch}");
    }
    let epoch = world.open_rows(&client).await.epoch(STORE).0;
    let after = client.describe(&partition("rows")).await.unwrap();
    assert!(epoch > before.epoch && after.generation > before.generation, "{after:?}");
    assert_eq!(world.send_segment(&client, epoch).await, Ok(()));
}

#[tokio::test]
async fn a_drop_replaces_a_tombstone_that_has_become_corrupt() {
    let world = World::start(1, "").await;
    let client = client(&world);
    write(&mut world.open_rows(&client).await, "first").await.unwrap();
    client.drop_store(&partition("rows")).await.unwrap();
    world.cluster.lose_manifest("job/rows/0").await.unwrap();
    world.expect("drop job/rows/0 --yes", true, "dropped 1 partition").await;
    assert!(!client.describe(&partition("rows")).await.unwrap().exists);
}

#[tokio::test]
async fn status_stops_naming_an_object_once_it_is_rebuilt_and_verified() {
    let world = World::start(3, "").await;
    let client = client(&world);
    write(&mut world.open_rows(&client).await, "first").await.unwrap();
    world.cluster.lose_manifest("job/rows/0").await.unwrap();
    // Any node answers this, and remembers what it met.
    let peers = Peers::new(Env::system(), Arc::new(Frames::default()));
    for node in &world.config().seeds {
        let peek = request::Body::Peek(wire::Peek {
            partition: Some(partition("rows").to_wire()),
            snapshots: false,
        });
        assert!(peers.call(node, Lane::Bulk, peek, TIMEOUT).await.is_err());
    }
    world.expect("status", false, MANIFEST).await;
    world.expect("rebuild job/rows/0 --retention 0s --prefix-bytes 0", true, "is rebuilt").await;
    world.expect("verify job", true, "job/rows/0 ok").await;
    for node in &world.config().seeds {
        let report = request::Body::Report(wire::Report::default());
        let reply = peers.call(node, Lane::Bulk, report, TIMEOUT).await;
        let Ok(reply::Body::Report(report)) = reply else { panic!("{reply:?}") };
        assert_eq!(report.corrupt, [""; 0]);
    }
}
