//! `tidemark clone`. `RollbackTest` does the same with a real Kafka Streams job.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::{StreamExt, stream};
use rdkafka::admin::AdminOptions;
use rdkafka::consumer::{BaseConsumer, CommitMode, Consumer};
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{BaseRecord, FutureProducer, FutureRecord, Producer};
use rdkafka::{ClientConfig, TopicPartitionList};
use tidemark_backup::{Census, JobSnapshot, Target};
use tidemark_client::{
    Changelog, Client, Error, PartitionId, Row, Store, StoreSpec, Task, TaskId, Timestamp,
};
use tidemark_kafka::{CloneLogs, IfUndeclared, KafkaLog};
use tokio::task::block_in_place;

use crate::fixture::{TIMEOUT, World, Writer, eventually};

pub const COMPACTED: [(&str, &str); 2] =
    [("cleanup.policy", "compact"), ("delete.retention.ms", "7200000")];

pub async fn open(world: &World, job: &str) -> Result<Task, Error> {
    let specs =
        [StoreSpec::new("cards"), StoreSpec::new("seen").retention(Duration::from_secs(60))];
    world.client.open(TaskId::new(job, 0)?, Arc::new(world.log.clone()), &specs).await
}

pub async fn write(task: &mut Task, key: &str, position: u64) {
    for store in [Store(0), Store(1)] {
        task.put(store, key.as_bytes(), b"paid", Timestamp(position)).unwrap();
    }
    task.commit(position).await.unwrap();
    task.flush().await.unwrap();
}

pub async fn assert_has(task: &mut Task, position: u64, keys: &str) {
    assert_eq!(task.position(), Some(position));
    for (store, key) in [Store(0), Store(1)]
        .into_iter()
        .flat_map(|it| ["good", "bad", "mended"].map(|key| (it, key)))
    {
        assert_eq!(
            task.get(store, key.as_bytes()).await.unwrap().is_some(),
            keys.contains(key),
            "{key}"
        );
    }
}

pub async fn a_rust_job_goes_on_from_its_clones_rows_and_position(world: &World) {
    for store in ["cards", "seen"] {
        world.create(&format!("cloned-{store}-tidemark"), &COMPACTED).await;
    }
    let mut task = open(world, "cloned").await.unwrap();
    write(&mut task, "good", 7).await;
    world.succeed("snapshot create cloned before", "in 2 partitions").await;
    write(&mut task, "bad", 8).await;
    world.succeed("snapshot create cloned after", "took").await;
    let url = world.cluster.storage_url();
    world.succeed(&format!("backup cloned before --to {url}"), "backed up").await;
    world.exit_with(1, "clone cloned before cloned", "exists").await;
    let paused = world.writer("copy-inputs-clone");
    world.succeed(&format!("clone cloned before copy --from {url}"), "copy is ready").await;
    world.exit_with(1, "clone cloned after copy", "exists").await;

    let (mut clone, cards) = (open(world, "copy").await.unwrap(), "copy/cards/0".parse().unwrap());
    assert_eq!(world.log.delete_retention(&cards).await, Ok(Some(Duration::from_secs(7200))));
    assert_has(&mut clone, 7, "good").await;
    write(&mut clone, "mended", 9).await;
    wake(world, &paused).await;
    world.succeed("clone cloned before copy", "copied 0 files").await;
    assert_has(&mut task, 8, "good bad").await;
    drop(clone);

    world.exit_with(1, "rebuild copy/cards/0", "no longer covers").await;
    world.client.drop_store(&cards).await.unwrap();
    assert!(matches!(open(world, "copy").await, Err(Error::Corrupt(_))));
    world.succeed("restore copy/cards origin --yes", "restored 1 partition").await;
    assert_has(&mut open(world, "copy").await.unwrap(), 9, "good mended").await;
}

/// Writes what a command for the job `copy` was about to: its position is refused, and its mark is not.
async fn wake(world: &World, paused: &Writer) {
    paused.producer.begin_transaction().unwrap();
    let position = BaseRecord::to("copy-tidemark-positions").key("position").payload("7");
    paused.producer.send(position).unwrap();
    assert!(block_in_place(|| paused.producer.commit_transaction(TIMEOUT)).is_err());
    send_mark(world, "copy-cards-tidemark", "").await;
}

async fn send_mark(world: &World, topic: &str, origin: &str) {
    let name = "tidemark-clone-origin";
    let key = format!("{name}{}", "\0".repeat(16));
    let headers = OwnedHeaders::new().insert(Header { key: name, value: Some(origin) });
    let mark = FutureRecord::to(topic).key(key.as_str()).payload(origin).headers(headers);
    send_plain(world, mark).await;
}

/// In no transaction.
pub async fn send_plain(world: &World, record: FutureRecord<'_, str, str>) {
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", world.broker.address().to_string());
    config.create::<FutureProducer>().unwrap().send(record, TIMEOUT).await.unwrap();
}

pub fn commit(world: &World, group: &str, topic: &str, offset: i64) {
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", world.broker.address().to_string()).set("group.id", group);
    let (consumer, offsets): (BaseConsumer, _) = (config.create().unwrap(), at(topic, offset));
    block_in_place(|| consumer.commit(&offsets, CommitMode::Sync)).unwrap();
}

pub fn at(topic: &str, offset: i64) -> TopicPartitionList {
    let mut list = TopicPartitionList::new();
    list.add_partition_offset(topic, 0, rdkafka::Offset::Offset(offset)).unwrap();
    list
}

pub async fn a_clone_is_refused_where_the_snapshot_is_no_cut_of_a_streams_job(world: &World) {
    let (input, repartition) = ("input.of.uncut", "uncut-by-card-repartition");
    world.create("uncut-counts-changelog", &COMPACTED).await;
    for topic in [input, repartition] {
        world.create(topic, &[]).await;
        world.writer(topic).commit(&[("a", Some("1")), ("b", Some("2"))]);
    }
    let (mut writer, counts): (_, PartitionId) =
        (world.writer("uncut-counts-changelog"), "uncut/counts/0".parse().unwrap());
    writer.commit(&[("a", Some("1"))]);
    world.end(&counts, &writer).await;
    world.succeed("import uncut --store counts", "").await;
    [input, repartition].into_iter().for_each(|topic| commit(world, "uncut", topic, 1));
    world.succeed("snapshot create uncut busy", "cannot be cloned").await;
    world
        .exit_with(1, "clone uncut busy recut", &format!("on their way through {repartition}"))
        .await;

    commit(world, "uncut", repartition, 2);
    world.succeed("snapshot create uncut drained", "took").await;
    begin_a_clone_without_rows(world, &counts, "drained", "recut-counts-changelog").await;
    world.succeed("clone uncut drained recut", "recut is ready").await;
    let cloned = "recut/counts/0".parse().unwrap();
    assert_eq!(world.stored(&cloned).await, writer.rows);
    world.exit_with(1, "rebuild recut/counts/0", "no longer covers").await;
    world.succeed("clone uncut drained recut", "Its changelogs lack those rows").await;

    world.create("uncut-rocks-changelog", &COMPACTED).await;
    world.succeed("snapshot create uncut mixed", "took").await;
    world.exit_with(1, "clone uncut mixed third", "the store rocks stays local").await;

    let options = AdminOptions::new().request_timeout(Some(TIMEOUT));
    eventually(|| async { world.admin.delete_records(&at(input, 2), &options).await.is_ok() })
        .await;
    world.exit_with(1, "clone uncut drained third", "which Kafka no longer has").await;
}

/// Leaves the marks of an earlier release's `clone --never-on-rocksdb`.
pub async fn begin_a_clone_without_rows(
    world: &World,
    from: &PartitionId,
    name: &str,
    topic: &str,
) {
    let snapshots = world.client.snapshots(from).await.unwrap();
    let id = snapshots.iter().find(|it| it.is_named(name)).unwrap().id;
    world.create(topic, &[]).await;
    for _ in 0..2 {
        send_mark(world, topic, &format!("{from} {id:016x}")).await;
    }
}

pub async fn a_streams_clones_changelog_has_all_its_rows(world: &World) {
    let (input, changelog) = ("input.of.logged", "logged-counts-changelog");
    world.create(changelog, &COMPACTED).await;
    world.create(input, &[]).await;
    world.writer(input).commit(&[("a", Some("1"))]);
    let (mut writer, counts) = (world.writer(changelog), "logged/counts/0".parse().unwrap());
    writer.commit(&[("a", Some("1")), ("b", Some("2")), ("c", Some("")), ("b", None)]);
    world.end(&counts, &writer).await;
    world.succeed("import logged --store counts", "").await;
    commit(world, "logged", input, 1);
    world.succeed("snapshot create logged first", "took").await;
    let url = world.cluster.storage_url();
    world.succeed(&format!("backup logged first --to {url}"), "backed up").await;

    for (job, from) in [("relogged", String::new()), ("relogged.backup", format!(" --from {url}"))]
    {
        let command = format!("clone logged first {job}{from}");
        let cloned: PartitionId = format!("{job}/counts/0").parse().unwrap();
        world.succeed(&command, "is ready").await;
        world.succeed(&command, "copied 0 files").await;
        let extent = world.log.extent(&cloned).await.unwrap();
        assert_eq!(
            extent.end.0 - extent.intact_from.0,
            writer.rows.len() as u64 + 1,
            "the rows and a marker"
        );
        assert_eq!(world.client.describe(&cloned).await.unwrap().applied, extent.end.0);
        assert_eq!(world.log.delete_retention(&cloned).await, Ok(Some(Duration::from_secs(7200))));
        assert_eq!(world.client.snapshots(&cloned).await.unwrap().len(), 1);
        world.succeed(&format!("verify {job}"), "").await;
        world.succeed(&format!("rebuild {cloned}"), "").await;
        // So it is too if the job was started before the command had finished.
        world.succeed(&command, "copied 0 files").await;
        assert_eq!(world.stored(&cloned).await, writer.rows);
    }
    world.exit_with(2, "clone logged first rowless --never-on-rocksdb", "unexpected").await;
    world.exit_with(1, "clone relogged origin logged", "exists").await;
    a_paused_clone_writes_nothing_after_another_has_finished(world, &counts).await;
}

pub async fn first_snapshot(world: &World, job: &str) -> JobSnapshot {
    let target: Target = job.parse().unwrap();
    let census = Census::take(&world.client, target.job()).await.unwrap();
    census.snapshot(&target, &"first".parse().unwrap()).unwrap().unwrap()
}

/// The command's first steps.
pub async fn make_logs(
    world: &World,
    snapshot: &JobSnapshot,
    clone: &str,
) -> Result<CloneLogs, Error> {
    make_logs_by((&world.client, &world.log), snapshot, clone).await
}

pub async fn make_logs_by(
    (client, log): (&Client, &KafkaLog),
    snapshot: &JobSnapshot,
    clone: &str,
) -> Result<CloneLogs, Error> {
    let clone = clone.parse()?;
    let stage = snapshot.clone_stage(client, &clone).await?;
    let plan =
        log.plan_clone(&clone, &snapshot.parts, stage, IfUndeclared::RequireStandstill).await?;
    snapshot.reserve_clone(client, &clone).await?;
    plan.make(stream::empty()).await
}

async fn a_paused_clone_writes_nothing_after_another_has_finished(
    world: &World,
    counts: &PartitionId,
) {
    let snapshot = first_snapshot(world, "logged").await;
    let logs = make_logs(world, &snapshot, "relogged.twice").await.unwrap();
    let late_row =
        || Ok(Row { key: "late".into(), value: [&1i64.to_be_bytes()[..], b"old"].concat().into() });
    let after_a_pause = stream::once(async {
        world.succeed("clone logged first relogged.twice", "is ready").await;
        late_row()
    });
    assert!(logs.write_rows(counts, after_a_pause.boxed()).await.is_err());
    logs.write_rows(counts, stream::iter([late_row()])).await.unwrap();
    world.succeed("rebuild relogged.twice/counts/0", "").await;
    let cloned = "relogged.twice/counts/0".parse().unwrap();
    assert_eq!(world.stored(&cloned).await, world.stored(counts).await);
}

/// Polls `work` until it has been woken so often, or has ended. Returns whether it has.
pub async fn pause_after<T>(mut wakes: usize, mut work: Pin<&mut impl Future<Output = T>>) -> bool {
    poll_fn(|context| match wakes.checked_sub(1) {
        None => Poll::Ready(false),
        Some(left) => {
            wakes = left;
            work.as_mut().poll(context).map(|_| true)
        }
    })
    .await
}
