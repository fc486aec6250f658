//! Changelogs that have lost records, to trimming or to log compaction.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rdkafka::TopicPartitionList;
use rdkafka::admin::{AdminOptions, AlterConfig, ResourceSpecifier};
use tidemark_client::{
    Changelog, Checkpoint, Offset, PartitionId, Store, StoreIdentity, StoreSpec, Timestamp,
};
use tidemark_harness::Process;
use tidemark_protocol::wire::{self, request};
use tidemark_protocol::{Record, RecordsBuilder};
use tokio::process::Command;

use crate::fixture::{BINARY, CLEANED_SOON, World, Writer, eventually, now_ms};
use crate::import::call;

const EXPIRING: [(&str, &str); 1] = [("cleanup.policy", "compact,delete")];
const DAY: Duration = Duration::from_secs(86_400);

fn partition(job: &str, store: &str) -> PartitionId {
    PartitionId::new(job, store, 0).unwrap()
}

pub async fn trim(world: &World, topic: &str, start: Offset) {
    let mut list = TopicPartitionList::new();
    list.add_partition_offset(topic, 0, rdkafka::Offset::Offset(start.0.cast_signed())).unwrap();
    world.admin.delete_records(&list, &AdminOptions::new()).await.unwrap();
}

/// As if a day had passed since it was saved.
pub async fn age_checkpoint(world: &World, partition: &PartitionId) {
    let saved = world.log.checkpoint(partition).await.unwrap().unwrap();
    let aged = Checkpoint { time: saved.time - DAY, ..saved };
    world.log.save_checkpoint(partition, aged).await.unwrap();
}

pub async fn fail(world: &World, args: &str, saying: &str) {
    let (succeeded, said) = world.run(args).await;
    assert!(!succeeded && said.contains(saying), "{args}: {said}");
}

/// Takes an imported store up to `end` with a row of `key` that the log never had.
async fn forge(world: &World, partition: &PartitionId, key: &str, end: Offset) {
    let (store, mut records) =
        (world.client.describe(partition).await.unwrap(), RecordsBuilder::default());
    let value = Some(&b"a value that is forged"[..]);
    records.push(Record { key: key.as_bytes(), value, timestamp: Timestamp::ZERO }).unwrap();
    let records = records.finish();
    let append = wire::Append {
        partition: Some(partition.to_wire()),
        epoch: store.epoch,
        start: store.applied,
        end: end.0,
        checksum: records.checksum(),
        records: records.bytes().clone(),
        ..Default::default()
    };
    call(world, request::Body::Append(append)).await;
}

pub async fn rows_that_a_trimmed_changelog_has_lost_are_dropped_only_by_an_operator(world: &World) {
    let (cards, topic) = (&partition("trimmed", "cards"), "trimmed-cards-changelog");
    world.create(topic, &EXPIRING).await;
    let mut writer = world.writer(topic);
    writer.commit(&[("a", Some("1")), ("b", Some("1"))]);
    let first_end = world.end(cards, &writer).await;
    writer.commit(&[("c", Some("1"))]);
    world.end(cards, &writer).await;
    world.succeed("import trimmed", "1 filled").await;
    let imported = writer.rows.clone();
    trim(world, topic, first_end).await;
    world.exit_with(8, "verify trimmed", "0 agree with the log, 1 not compared").await;
    fail(world, "rebuild trimmed/cards/0", "no longer covers").await;

    writer.rows.retain(|key, _| key == "c");
    writer.commit(&[("d", Some("1"))]);
    let end = world.end(cards, &writer).await;
    age_checkpoint(world, cards).await;
    fail(world, "import trimmed", "no longer covers").await;
    assert_eq!(world.stored(cards).await, imported);

    // What the log still has is compared.
    forge(world, cards, "d", end).await;
    fail(world, "verify trimmed", "differ").await;
    // Its exit code says so even if nobody reads its output.
    let (mut verify, (_, closed)) = (Command::new(BINARY), std::io::pipe().unwrap());
    verify.args(world.spec("", "verify trimmed").args).stdout(closed);
    assert!(!verify.status().await.unwrap().success());
    world.client.drop_store(cards).await.unwrap();
    world.succeed("import trimmed", "1 filled").await;
    world.succeed("rebuild trimmed/cards/0", "is rebuilt").await;
    assert_eq!(world.stored(cards).await, writer.rows);
}

/// As after a restore of too old a backup. The log still has a record for each row of the store.
pub async fn so_is_a_store_that_lacks_records_which_its_changelog_has_lost(world: &World) {
    let (cards, topic) = (&partition("gapped", "cards"), "gapped-cards-changelog");
    world.create(topic, &EXPIRING).await;
    let mut writer = world.writer(topic);
    writer.commit(&[("a", Some("1"))]);
    world.end(cards, &writer).await;
    world.succeed("import gapped", "1 filled").await;
    writer.commit(&[("lost", Some("1"))]);
    trim(world, topic, world.end(cards, &writer).await).await;
    writer.rows.clear();
    writer.commit(&[("a", Some("2"))]);
    world.end(cards, &writer).await;
    for command in ["rebuild gapped/cards/0", "import gapped"] {
        fail(world, command, "has lost records that").await;
    }
    world.client.drop_store(cards).await.unwrap();
    world.succeed("import gapped", "1 filled").await;
}

/// From what earlier builds kept for a retention of 10 minutes, to what this one does.
pub async fn a_rebuild_gives_a_store_of_an_earlier_build_its_longer_retention(world: &World) {
    let (topic, logged) = ("longer-seen-changelog", &partition("longer", "seen"));
    world.create(topic, &EXPIRING).await;
    let mut writer = world.writer(topic);
    writer.commit(&[([&b"a"[..], &now_ms().to_be_bytes(), &[0; 4]].concat(), Some("1"))]);
    world.end(logged, &writer).await;
    for retention_ms in [600_001, 900_000] {
        let rebuild = "rebuild longer/seen.window/0 --escaped-prefix --retention";
        world.succeed(&format!("{rebuild} {retention_ms}ms"), "is rebuilt").await;
        let store = world.client.describe(&partition("longer", "seen.window")).await.unwrap();
        assert_eq!(store.settings.unwrap().retention_ms, retention_ms);
    }
}

pub async fn a_drop_is_undone_if_the_changelog_is_trimmed_before_the_replay(world: &World) {
    let (cards, topic) = (&partition("overtaken", "cards"), "overtaken-cards-changelog");
    world.create(topic, &EXPIRING).await;
    let mut writer = world.writer(topic);
    writer.commit(&[("a", Some("1"))]);
    let first_end = world.end(cards, &writer).await;
    writer.commit(&[("b", Some("1"))]);
    world.end(cards, &writer).await;
    world.succeed("import overtaken", "1 filled").await;
    age_checkpoint(world, cards).await;
    world.client.drop_for_rebuild(cards, &world.log, None, None).await.unwrap();
    // It is listed, or `drop JOB` would leave its files behind.
    let stores = ["stores", "overtaken", "--nodes", &world.cluster.nodes[0].address().to_string()];
    let listed = Command::new(BINARY).args(stores).output().await.unwrap();
    assert!(String::from_utf8_lossy(&listed.stdout).contains("overtaken/cards"));
    fail(world, "verify overtaken", "overtaken/cards/0 FAILED").await;
    writer.commit(&[("c", Some("1"))]);
    world.end(cards, &writer).await;
    trim(world, topic, first_end).await;
    fail(world, "rebuild overtaken/cards/0 --retention 0s --prefix-bytes 0", "rows back").await;
    fail(world, "import overtaken", "--keep-rows").await;
    world.succeed("rebuild overtaken/cards/0 --keep-rows", "keeps its rows").await;
    world.succeed("import overtaken", "1 filled").await;
    assert_eq!(world.stored(cards).await, writer.rows);
}

pub async fn an_import_goes_by_whether_its_topic_was_compacted_while_it_was_behind(world: &World) {
    let (cards, topic) = (&partition("turned", "cards"), "turned-cards-changelog");
    world.create(topic, &[("cleanup.policy", "compact")]).await;
    let mut writer = world.writer(topic);
    writer.commit(&[("a", Some("1"))]);
    world.end(cards, &writer).await;
    world.succeed("import turned", "1 filled").await;
    writer.commit(&[("a", None), ("b", Some("1"))]);
    world.end(cards, &writer).await;
    age_checkpoint(world, cards).await;
    let settings =
        AlterConfig::new(ResourceSpecifier::Topic(topic)).set("cleanup.policy", "delete");
    world.admin.alter_configs([&settings], &AdminOptions::new()).await.unwrap().remove(0).unwrap();
    eventually(|| async { world.log.delete_retention(cards).await.unwrap().is_none() }).await;
    world.succeed("import turned", "starts over").await;
}

pub async fn trimmed_windows_matter_until_stream_time_has_passed_them(world: &World) {
    let (topic, logged) = ("aged-seen-changelog", &partition("aged", "seen"));
    let (import, rebuild) = ("import aged --store seen.window=10m", "rebuild aged/seen.window/0");
    let then = now_ms() - 3_600_000;
    let window = |minute: i64| {
        ([&b"a"[..], &(then + minute * 60_000).to_be_bytes(), &[0; 4]].concat(), Some("1"))
    };
    world.create(topic, &EXPIRING).await;
    let mut writer = world.writer(topic);
    writer.commit(&[window(0)]);
    let first_end = world.end(logged, &writer).await;
    writer.rows.clear();
    world.succeed(import, "1 filled").await;
    trim(world, topic, first_end).await;
    world.exit_with(8, "verify aged", "1 not compared").await;
    // The store keeps its rows for half of the retention more.
    for (minute, is_covered) in [(14, false), (16, true)] {
        writer.commit(&[window(minute)]);
        world.end(logged, &writer).await;
        if is_covered {
            world.succeed(rebuild, "is rebuilt").await;
        } else {
            fail(world, rebuild, "no longer covers").await;
        }
    }
    world.succeed("verify aged", "aged/seen.window/0 ok: 2 rows").await;
}

/// Under the store's own settings and with every timestamp, its trimmed window has expired.
pub async fn they_matter_if_a_ceiling_or_a_longer_retention_keeps_them(world: &World) {
    let (topic, logged) = ("capped-seen-changelog", &partition("capped", "seen"));
    let (import, rebuild) = ("import capped --store seen.window=", "rebuild capped/seen.window/0");
    let then = now_ms() - 3_600_000;
    let window = |minute: i64| {
        ([&b"a"[..], &(then + minute * 60_000).to_be_bytes(), &[0; 4]].concat(), Some("1"))
    };
    world.create(topic, &EXPIRING).await;
    let mut writer = world.writer(topic);
    writer.commit(&[window(0)]);
    let first_end = world.end(logged, &writer).await;
    writer.rows.clear();
    world.succeed(&format!("{import}10m"), "1 filled").await;
    trim(world, topic, first_end).await;
    writer.commit(&[window(50)]);
    world.end(logged, &writer).await;
    let ceiling = humantime::format_rfc3339_seconds(SystemTime::now() - Duration::from_mins(30));
    for command in [
        format!("{rebuild} --timestamp-ceiling {ceiling}"),
        format!("{import}10m --timestamp-ceiling {ceiling}"),
        format!("{rebuild} --retention 2h --escaped-prefix"),
        format!("{import}2h"),
    ] {
        fail(world, &command, "no longer covers").await;
    }
    world.succeed(rebuild, "is rebuilt").await;
}

pub async fn a_following_import_goes_by_a_retention_that_is_lowered(world: &World) {
    let (cards, topic) = (&partition("lowered", "cards"), "lowered-cards-changelog");
    world.create(topic, &[("cleanup.policy", "compact")]).await;
    let mut writer = world.writer(topic);
    writer.commit(&[("a", Some("1"))]);
    let first_end = world.end(cards, &writer).await;
    let import = Process::start(world.spec("lowered", "import lowered --follow")).await.unwrap();
    eventually(|| async { import.log_end().contains("caught up") }).await;
    let settings = AlterConfig::new(ResourceSpecifier::Topic(topic))
        .set("cleanup.policy", "compact")
        .set("delete.retention.ms", "0");
    world.admin.alter_configs([&settings], &AdminOptions::new()).await.unwrap().remove(0).unwrap();
    eventually(|| async { world.log.delete_retention(cards).await.unwrap() < Some(DAY) }).await;
    // Any pause is now too long, so no record may be taken.
    writer.commit(&[("b", Some("1"))]);
    let applied = async || Offset(world.client.describe(cards).await.unwrap().applied);
    eventually(|| async { import.exit_status().is_some() || applied().await > first_end }).await;
    assert!(import.log_end().contains("delete.retention.ms"), "{}", import.log_end());
}

pub async fn a_setting_that_has_stopped_an_import_counts_after_it_is_changed_back(world: &World) {
    for (job, policy) in [("raised", "compact,delete"), ("reverted", "delete")] {
        let (cards, topic) = (&partition(job, "cards"), &format!("{job}-cards-changelog"));
        world.create(topic, &[("cleanup.policy", policy)]).await;
        let mut writer = world.writer(topic);
        writer.commit(&[("a", Some("1")), ("b", Some("1"))]);
        let first_end = world.end(cards, &writer).await;
        world.succeed(&format!("import {job}"), "1 filled").await;
        writer.commit(&[("a", None)]);
        world.end(cards, &writer).await;
        trim(world, topic, first_end).await;
        for (policy, retention_ms) in [("compact,delete", "0"), (policy, "86400000")] {
            let settings = AlterConfig::new(ResourceSpecifier::Topic(topic))
                .set("cleanup.policy", policy)
                .set("delete.retention.ms", retention_ms);
            let altered = world.admin.alter_configs([&settings], &AdminOptions::new()).await;
            altered.unwrap().remove(0).unwrap();
            let is_low =
                async || world.log.delete_retention(cards).await == Ok(Some(Duration::ZERO));
            eventually(|| async { is_low().await == (retention_ms == "0") }).await;
            fail(world, &format!("import {job}"), "--keep-rows").await;
        }
    }
}

pub async fn verify_tells_a_difference_from_what_log_compaction_has_removed(world: &World) {
    let (cards, topic) = (&partition("behind", "cards"), "behind-cards-changelog");
    world.create(topic, &CLEANED_SOON).await;
    let mut writer = world.writer(topic);
    writer.commit(&[("changed", Some("1")), ("kept", Some("1"))]);
    world.end(cards, &writer).await;
    world.succeed("import behind", "1 filled").await;
    writer.commit(&[("other", Some("1"))]);
    let second_end = world.end(cards, &writer).await;
    writer.commit(&[("changed", Some("2"))]);
    let replaced = ("changed".to_owned(), Some("1".to_owned()));
    for round in 0.. {
        if !world.records(cards, 1 << 20).await.contains(&replaced) {
            break;
        }
        assert!(round < 600, "the cleaner never came");
        writer.commit(&[("filler", Some("1"))]);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    world.exit_with(8, "verify behind", "0 agree with the log, 1 not compared").await;
    forge(world, cards, "other", second_end).await;
    fail(world, "verify behind", "differ").await;
}

pub async fn an_import_goes_by_no_other_stores_checkpoint(world: &World) {
    let (cards, topic) = (&partition("shared", "cards"), "shared-cards-changelog");
    world.create(topic, &[("cleanup.policy", "compact")]).await;
    let mut writer = world.writer(topic);
    writer.commit(&[("a", Some("1"))]);
    world.end(cards, &writer).await;
    world.succeed("import shared", "1 filled").await;
    writer.commit(&[("a", None), ("b", Some("1"))]);
    world.end(cards, &writer).await;
    age_checkpoint(world, cards).await;
    // What an import into another cluster saves when it begins.
    let saved = world.log.checkpoint(cards).await.unwrap().unwrap();
    let store = StoreIdentity { store_id: saved.store.store_id ^ 1, ..saved.store };
    let others = Checkpoint { store, offset: Offset::ZERO, time: SystemTime::now(), ..saved };
    world.log.save_checkpoint(cards, others).await.unwrap();
    world.succeed("import shared", "starts over").await;
}

/// The store is behind because another owner has written to the log alone.
pub async fn a_task_whose_store_may_lack_a_forgotten_delete_starts_over(world: &World) {
    let (cards, log) = (&partition("forgetful", "cards"), Arc::new(world.log.clone()));
    world.create("forgetful-cards-tidemark", &[("cleanup.policy", "compact")]).await;
    let specs = [StoreSpec::new("cards")];
    let open = async || world.client.open(cards.task.clone(), log.clone(), &specs).await.unwrap();
    for is_stale in [false, true] {
        let mut task = open().await;
        task.put(Store(0), b"gone", b"1", Timestamp(1)).unwrap();
        task.commit(1).await.unwrap();
        task.flush().await.unwrap();
        drop(task);
        let mut other = log.fence(&cards.task, std::slice::from_ref(&cards.store)).await.unwrap();
        let mut delete = RecordsBuilder::default();
        delete.push(Record { key: b"gone", value: None, timestamp: Timestamp(2) }).unwrap();
        other.producer.send(0, delete.finish()).await.unwrap();
        let end = other.producer.commit(2).await.unwrap()[0];
        eventually(|| async { log.extent(cards).await.unwrap().end >= end }).await;
        if is_stale {
            age_checkpoint(world, cards).await;
        }
        assert_eq!(open().await.get(Store(0), b"gone").await.unwrap(), None);
        assert_eq!(world.client.describe(cards).await.unwrap().incarnation > 1, is_stale);
    }
}

/// An import that has all below an open transaction. One that hangs looks the same, though log
/// compaction may have gone far beyond it.
async fn imported_up_to_a_delete(world: &World, job: &str) -> Writer {
    let topic = format!("{job}-cards-changelog");
    world.create(&topic, &[("cleanup.policy", "compact")]).await;
    let mut writer = world.writer(&topic);
    writer.commit(&[("gone", Some("1"))]);
    world.end(&partition(job, "cards"), &writer).await;
    world.succeed(&format!("import {job}"), "1 filled").await;
    writer.send(&[("gone", None)]);
    writer
}

pub async fn an_open_transaction_renews_no_checkpoint_of_an_import(world: &World) {
    let cards = &partition("undecided", "cards");
    let _writer = imported_up_to_a_delete(world, "undecided").await;
    let saved = world.log.checkpoint(cards).await.unwrap();
    world.succeed("import undecided", "1 filled").await;
    assert_eq!(world.log.checkpoint(cards).await.unwrap(), saved);
}

pub async fn an_import_without_a_recent_one_waits_for_it(world: &World) {
    let cards = &partition("hanging", "cards");
    let mut writer = imported_up_to_a_delete(world, "hanging").await;
    age_checkpoint(world, cards).await;
    fail(world, "import hanging", "an open transaction at offset 2").await;
    writer.finish();
    writer.rows.clear();
    world.end(cards, &writer).await;
    world.succeed("import hanging", "1 filled").await;
    assert!(world.client.describe(cards).await.unwrap().incarnation > 1);
}
