//! A job that uses the Rust client, with its changelogs in Kafka.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rdkafka::admin::{AdminOptions, AlterConfig, ResourceSpecifier};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::KafkaError;
use rdkafka::{ClientConfig, Message, TopicPartitionList};
use tidemark_client::{
    Changelog, Error, PartitionId, Range, Store, StoreSpec, Task, TaskId, Timestamp,
};
use tidemark_kafka::{KafkaConfig, KafkaLog};
use tidemark_protocol::{Offset, Record, RecordsBuilder};
use tokio::task::block_in_place;

use crate::fixture::{CLEANED_SOON, TIMEOUT, World, eventually};

pub async fn a_task_commits_aborts_is_fenced_and_replays(world: &World) {
    let (cards, seen) = (Store(0), Store(1));
    world.create("rust-cards-tidemark", &[]).await;
    world.create("rust-seen-tidemark", &[]).await;
    let specs = [StoreSpec::new("cards"), StoreSpec::new("seen")];
    let (id, log) = (TaskId::new("rust", 0).unwrap(), Arc::new(world.log.clone()));
    let open = async || world.client.open(id.clone(), log.clone(), &specs).await.unwrap();

    let mut old = open().await;
    assert_eq!(old.position(), None);
    old.put(cards, b"", b"", Timestamp(0)).unwrap();
    old.put(cards, b"a", b"1", Timestamp(u64::MAX)).unwrap();
    old.put(seen, b"gone", b"1", Timestamp(5)).unwrap();
    old.commit(u64::MAX).await.unwrap();
    old.put(cards, b"a", &[7; 600 << 10], Timestamp(6)).unwrap();
    old.abort().await.unwrap();
    old.delete(seen, b"gone", Timestamp(7)).unwrap();
    old.commit(7).await.unwrap();
    old.commit(8).await.unwrap();
    for (store, name) in [(cards, "cards"), (seen, "seen")] {
        let (partition, end) =
            (PartitionId::new("rust", name, 0).unwrap(), old.offsets(store).committed);
        assert_eq!(log.extent_with(&partition, end).await.unwrap().end, end);
        world.client.reader(partition, end, TIMEOUT).get(b"a").await.unwrap();
    }
    world.succeed("verify rust", "2 agree with the log").await;

    old.put(cards, b"a", &[8; 600 << 10], Timestamp(8)).unwrap();
    world.client.drop_store(&PartitionId::new("rust", "cards", 0).unwrap()).await.unwrap();
    let mut new = open().await;
    assert!(matches!(old.commit(9).await, Err(Error::Fenced(_))));
    assert_eq!(new.position(), Some(8));
    assert_eq!(new.get(cards, b"").await.unwrap().as_deref(), Some(&b""[..]));
    assert_eq!(new.get(cards, b"a").await.unwrap().as_deref(), Some(&b"1"[..]));
    assert_eq!(new.get(seen, b"gone").await.unwrap(), None);
    world.succeed("verify rust", "2 agree with the log").await;
}

pub async fn an_idle_tasks_last_commit_reaches_a_rebuilt_store(world: &World) {
    world.create("rebuilt-cards-tidemark", &[("cleanup.policy", "compact")]).await;
    let (cards, log) =
        (PartitionId::new("rebuilt", "cards", 0).unwrap(), Arc::new(world.log.clone()));
    let mut task =
        world.client.open(cards.task.clone(), log, &[StoreSpec::new("cards")]).await.unwrap();
    task.put(Store(0), b"first", b"1", Timestamp(1)).unwrap();
    task.commit(1).await.unwrap();
    task.flush().await.unwrap();
    world.succeed("rebuild rebuilt/cards/0", "is rebuilt").await;
    task.put(Store(0), b"last", b"1", Timestamp(1)).unwrap();
    task.commit(2).await.unwrap();
    let end = task.offsets(Store(0)).committed;
    eventually(|| async { world.client.describe(&cards).await.unwrap().durable == end.0 }).await;
    world.succeed("verify rebuilt", "1 agree").await;
}

pub async fn a_row_stays_expired_if_the_delete_that_expired_it_is_forgotten(world: &World) {
    let (topic, cards) = ("timed-cards-tidemark", PartitionId::new("timed", "cards", 0).unwrap());
    // The cleaner's first pass fixes how long a delete stays, so that must come after the setting is lowered.
    world.create(topic, &[("cleanup.policy", "compact")]).await;
    world.create("timed-seen-tidemark", &[]).await;
    let (log, spec) = (Arc::new(world.log.clone()), StoreSpec::new("cards"));
    let specs = [spec.retention(Duration::from_millis(60)), StoreSpec::new("seen")];
    let open = async |specs| world.client.open(cards.task.clone(), log.clone(), specs).await;
    let mut task = open(&specs[..1]).await.unwrap();
    task.put(Store(0), b"old", b"value", Timestamp(1)).unwrap();
    task.commit(1).await.unwrap();
    task.put(Store(0), b"young", b"value", Timestamp(50)).unwrap();
    task.delete(Store(0), b"other", Timestamp(100)).unwrap();
    task.commit(2).await.unwrap();
    drop(task);
    // An owner without that store keeps its time too.
    world.succeed("position timed --keep", " 2 ").await;
    open(&specs[1..]).await.unwrap().commit(3).await.unwrap();
    world.succeed("position timed --keep", " 3 ").await;

    until_the_delete_is_forgotten(world, &cards).await;
    world.client.drop_store(&cards).await.unwrap();
    let mut task = open(&specs[..1]).await.unwrap();
    let rows = task.range(Store(0), Range::all()).await.unwrap();
    assert_eq!(Vec::from_iter(rows.iter().map(|row| &row.key[..])), [b"young"]);
    task.flush().await.unwrap();
    drop(task);
    world.succeed("verify timed", "2 agree with the log").await;
    world.succeed("rebuild timed/cards/0", "is rebuilt").await;
    assert_eq!(world.client.describe(&cards).await.unwrap().stream_time_ms, 100);
}

/// Leaves a store whose row `old` was expired by a delete, and a position that does not tell of that
/// delete, as an earlier version did.
async fn as_an_earlier_version(world: &World, job: &str) -> PartitionId {
    let cards = PartitionId::new(job, "cards", 0).unwrap();
    world.create(&format!("{job}-cards-tidemark"), &[("cleanup.policy", "compact")]).await;
    let mut task = open_with_retention(world, &cards).await;
    task.put(Store(0), b"old", b"value", Timestamp(1)).unwrap();
    task.put(Store(0), b"young", b"value", Timestamp(50)).unwrap();
    task.delete(Store(0), b"other", Timestamp(100)).unwrap();
    task.commit(3).await.unwrap();
    task.flush().await.unwrap();
    world.writer(&format!("{job}-tidemark-positions")).commit(&[("position", Some("3"))]);
    cards
}

async fn open_with_retention(world: &World, cards: &PartitionId) -> Task {
    try_with_retention(world, cards).await.unwrap()
}

async fn try_with_retention(world: &World, cards: &PartitionId) -> Result<Task, Error> {
    let spec = StoreSpec::new("cards").retention(Duration::from_millis(60));
    world.client.open(cards.task.clone(), Arc::new(world.log.clone()), &[spec]).await
}

async fn assert_a_replay_has_no_expired_row(world: &World, cards: &PartitionId) {
    let before = world.client.describe(cards).await.unwrap();
    let mut task = open_with_retention(world, cards).await;
    let after = world.client.describe(cards).await.unwrap();
    assert!(!before.exists || before.incarnation != after.incarnation, "it was not replayed");
    assert_eq!(task.position(), Some(3));
    let rows = task.range(Store(0), Range::all()).await.unwrap();
    let keys = Vec::from_iter(rows.iter().map(|row| &row.key[..]));
    assert_eq!(keys, [b"young"], "an expired row is back");
}

pub async fn so_it_does_if_an_earlier_version_has_logged_that_delete(world: &World) {
    let cards = as_an_earlier_version(world, "upgraded").await;
    world.succeed("upgrade upgraded", "No partition").await;
    let (rebuilt, said) = world.run("rebuild upgraded/cards/0").await;
    assert!(!rebuilt && said.contains("open the task once"), "{said}");
    drop(open_with_retention(world, &cards).await);
    until_the_delete_is_forgotten(world, &cards).await;
    world.client.drop_store(&cards).await.unwrap();
    assert_a_replay_has_no_expired_row(world, &cards).await;
}

/// Twice, since the first open must change nothing. A rebuild must not get round it either.
async fn assert_stops_until_accepted(world: &World, cards: &PartitionId) {
    let job = &cards.task.job;
    let command = format!("`tidemark upgrade {job} --accept`");
    for _ in 0..2 {
        let stopped = try_with_retention(world, cards).await.map(drop);
        assert!(
            matches!(&stopped, Err(Error::Corrupt(why)) if why.contains(&command)),
            "{stopped:?}"
        );
    }
    let (rebuilt, said) =
        world.run(&format!("rebuild {cards} --retention 60ms --prefix-bytes 0")).await;
    assert!(!rebuilt && said.contains(&command), "{said}");
    let (is_settled, said) = world.run(&format!("upgrade {job}")).await;
    assert!(!is_settled && said.contains(&format!("{cards} may lack the stream time")), "{said}");
    world.succeed(&format!("upgrade {job} --accept"), "Accepted 1 partition").await;
    world.succeed(&format!("upgrade {job}"), "No partition").await;
}

/// It may lack a delete too. If not, the replay keeps its stream time.
pub async fn an_earlier_versions_store_with_retention_stops_if_it_is_behind(world: &World) {
    let cards = as_an_earlier_version(world, "stale-upgrade").await;
    until_the_delete_is_forgotten(world, &cards).await;
    world.log.limit_checkpoints(&cards, Some(Duration::ZERO)).await.unwrap();
    assert_stops_until_accepted(world, &cards).await;
    assert_a_replay_has_no_expired_row(world, &cards).await;
}

/// Neither the log nor a store has that delete's time any more.
pub async fn an_earlier_versions_store_with_retention_stops_if_it_was_dropped(world: &World) {
    let cards = as_an_earlier_version(world, "dropped-upgrade").await;
    until_the_delete_is_forgotten(world, &cards).await;
    world.client.drop_store(&cards).await.unwrap();
    assert_stops_until_accepted(world, &cards).await;
    let mut task = open_with_retention(world, &cards).await;
    assert!(task.get(Store(0), b"young").await.unwrap().is_some());
}

pub async fn a_store_with_retention_that_this_version_has_made_is_never_in_doubt(world: &World) {
    let cards = PartitionId::new("modern", "cards", 0).unwrap();
    world.create("modern-cards-tidemark", &[("cleanup.policy", "compact")]).await;
    let mut task = open_with_retention(world, &cards).await;
    task.put(Store(0), b"young", b"value", Timestamp(50)).unwrap();
    task.commit(3).await.unwrap();
    drop(task);
    world.client.drop_store(&cards).await.unwrap();
    world.succeed("position modern --keep", " 3 ").await;
    world.succeed("upgrade modern", "No partition").await;
    assert_a_replay_has_no_expired_row(world, &cards).await;
}

/// The open finds the settings that it knows, and no trace of the delete.
pub async fn a_row_stays_deleted_though_the_topics_settings_are_changed_and_changed_back(
    world: &World,
) {
    world.create("hurried-cards-tidemark", &[("cleanup.policy", "compact")]).await;
    let (cards, log) =
        (PartitionId::new("hurried", "cards", 0).unwrap(), Arc::new(world.log.clone()));
    let specs = [StoreSpec::new("cards")];
    let open = async || world.client.open(cards.task.clone(), log.clone(), &specs).await.unwrap();
    let mut task = open().await;
    task.put(Store(0), b"other", b"value", Timestamp(1)).unwrap();
    task.commit(1).await.unwrap();
    task.flush().await.unwrap();
    drop(task);
    // As an owner that crashes before it has sent its commit.
    let mut owner = log.fence(&cards.task, std::slice::from_ref(&cards.store)).await.unwrap();
    let mut delete = RecordsBuilder::default();
    delete.push(Record { key: b"other", value: None, timestamp: Timestamp(2) }).unwrap();
    let delete = delete.finish();
    owner.producer.send(0, delete.clone()).await.unwrap();
    owner.producer.commit(2).await.unwrap();
    owner.producer.send(0, delete).await.unwrap();
    let end = owner.producer.abort().await.unwrap()[0];
    // So an ordinary crash costs no comparison of all keys.
    assert!(!log.has_hole(&cards, Offset::ZERO, end).await.unwrap());

    until_the_delete_is_forgotten(world, &cards).await;
    let found = open().await.get(Store(0), b"other").await.unwrap();
    assert_eq!(found, None, "the row is back");
}

/// That of the key `other`. The task's position stays 3.
async fn until_the_delete_is_forgotten(world: &World, cards: &PartitionId) {
    let (log, topic) = (&world.log, &format!("{}-cards-tidemark", cards.task.job));
    // Aborted deletes roll the topic's segments, and move no time.
    keep_deletes_for(world, topic, "0").await;
    let mut owner = log.fence(&cards.task, std::slice::from_ref(&cards.store)).await.unwrap();
    let mut aborted = RecordsBuilder::default();
    aborted.push(Record { key: b"aborted", value: None, timestamp: Timestamp(1000) }).unwrap();
    let (aborted, since) = (aborted.finish(), Instant::now());
    while block_in_place(|| has_key(world, topic, b"other")) {
        assert!(since.elapsed() < TIMEOUT, "the cleaner never came");
        owner.producer.send(0, aborted.clone()).await.unwrap();
        owner.producer.abort().await.unwrap();
        owner.producer.commit(3).await.unwrap();
    }
    keep_deletes_for(world, topic, "86400000").await;
    eventually(|| async { log.delete_retention(cards).await.unwrap() > Some(Duration::ZERO) })
        .await;
}

async fn keep_deletes_for(world: &World, topic: &str, retention_ms: &str) {
    let new =
        AlterConfig::new(ResourceSpecifier::Topic(topic)).set("delete.retention.ms", retention_ms);
    let new = CLEANED_SOON.iter().fold(new, |new, (name, value)| new.set(name, value));
    world.admin.alter_configs([&new], &AdminOptions::new()).await.unwrap().remove(0).unwrap();
}

/// By a plain consumer, which gives only what the broker has.
fn has_key(world: &World, topic: &str, key: &[u8]) -> bool {
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", world.broker.address().to_string());
    config.set("group.id", topic).set("enable.partition.eof", "true");
    let (consumer, mut list) =
        (config.create::<BaseConsumer>().unwrap(), TopicPartitionList::new());
    list.add_partition_offset(topic, 0, rdkafka::Offset::Beginning).unwrap();
    consumer.assign(&list).unwrap();
    loop {
        match consumer.poll(TIMEOUT).unwrap() {
            Ok(record) if record.key() == Some(key) => return true,
            Err(KafkaError::PartitionEOF(_)) => return false,
            _ => {}
        }
    }
}

pub async fn a_topics_limit_on_its_records_stops_only_a_larger_row_and_is_named(world: &World) {
    world.create("limited-cards-tidemark", &[("max.message.bytes", "100000")]).await;
    let (id, log) = (TaskId::new("limited", 0).unwrap(), Arc::new(world.log.clone()));
    let mut task = world.client.open(id, log, &[StoreSpec::new("cards")]).await.unwrap();
    for key in 0..3000_u32 {
        task.put(Store(0), &key.to_be_bytes(), &[7; 1000], Timestamp(1)).unwrap();
    }
    task.commit(1).await.unwrap();
    task.put(Store(0), b"large", &[7; 200_000], Timestamp(1)).unwrap();
    let refusal = task.commit(2).await.unwrap_err().to_string();
    assert!(
        refusal.contains("limited-cards-tidemark") && refusal.contains("max.message.bytes"),
        "{refusal}"
    );
}

pub async fn a_producer_tells_its_transaction_timeout(world: &World) {
    world.create("brief-cards-tidemark", &[]).await;
    let servers = world.broker.address().to_string();
    let mut config = KafkaConfig { timeout: TIMEOUT, ..KafkaConfig::new(&servers) };
    config.properties.insert("transaction.timeout.ms".into(), "50000".into());
    let (log, cards) =
        (KafkaLog::new(config).unwrap(), PartitionId::new("brief", "cards", 0).unwrap());
    let owner = log.fence(&cards.task, &[cards.store]).await.unwrap();
    assert_eq!(owner.producer.transaction_timeout(), Some(Duration::from_secs(50)));
}

pub async fn a_restore_replays_the_log_or_leaves_the_snapshot_readable(world: &World) {
    for (job, is_recent) in [("replayed", true), ("stale", false)] {
        world.create(&format!("{job}-cards-tidemark"), &[("cleanup.policy", "compact")]).await;
        let (cards, log) =
            (PartitionId::new(job, "cards", 0).unwrap(), Arc::new(world.log.clone()));
        let stores = [StoreSpec::new("cards")];
        let mut task = world.client.open(cards.task.clone(), log, &stores).await.unwrap();
        task.put(Store(0), b"key", b"early", Timestamp(1)).unwrap();
        task.snapshot(1, "1".parse().unwrap()).await.unwrap();
        task.put(Store(0), b"key", b"later", Timestamp(1)).unwrap();
        task.commit(2).await.unwrap();
        task.flush().await.unwrap();
        if !is_recent {
            crate::coverage::age_checkpoint(world, &cards).await;
        }
        let restore = format!("restore {job} 1 --yes --kafka {}", world.broker.address());
        world.succeed(&restore, if is_recent { "restored" } else { "stays behind" }).await;
        let reader = world.client.reader(cards, Offset::ZERO, Duration::from_secs(1));
        let row = reader.get(b"key").await.unwrap().value.unwrap();
        assert_eq!(row, if is_recent { "later" } else { "early" });
    }
}
