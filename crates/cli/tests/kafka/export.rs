//! `tidemark export`. `StoreMovesTest` takes a real job back to RocksDB with it.

use std::time::Duration;

use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{BaseRecord, Producer};
use tidemark_client::PartitionId;
use tokio::task::block_in_place;

use crate::clone_refusals::{add_partition, join_group};
use crate::coverage::{age_checkpoint, fail, trim};
use crate::fixture::{World, Writer, eventually, now_ms};

/// A store with the rows `a` to `c`, whose changelog has only the last.
async fn trimmed_job(world: &World, job: &str) -> (PartitionId, Writer) {
    let (cards, topic) =
        (PartitionId::new(job, "cards", 0).unwrap(), format!("{job}-cards-changelog"));
    world.create(&topic, &[("cleanup.policy", "compact,delete")]).await;
    let mut writer = world.writer(&topic);
    writer.commit(&[("a", Some("1")), ("b", Some("")), ("c", Some("1"))]);
    let first_end = world.end(&cards, &writer).await;
    writer.commit(&[("c", Some("2"))]);
    world.end(&cards, &writer).await;
    world.succeed(&format!("import {job}"), "1 filled").await;
    trim(world, &topic, first_end).await;
    (cards, writer)
}

pub async fn it_logs_only_the_rows_that_have_no_record(world: &World) {
    let (cards, mut writer) = trimmed_job(world, "exported").await;
    world.exit_with(8, "verify exported", "1 not compared").await;
    // The store has yet to get this.
    writer.commit(&[("a", None)]);
    world.succeed("export exported", "logged 1 row:").await;
    // The store is not left behind its own rows.
    assert_eq!(
        world.client.describe(&cards).await.unwrap().durable,
        world.end(&cards, &writer).await.0
    );
    world.succeed("verify exported", "2 rows").await;
    world.succeed("export exported", "logged 0 rows").await;
    world.succeed("rebuild exported/cards/0", "is rebuilt").await;
    world.succeed("verify exported", "2 rows").await;
    assert_eq!(world.stored(&cards).await, writer.rows);
}

pub async fn it_replays_what_an_interrupted_export_has_logged(world: &World) {
    let (cards, writer) = trimmed_job(world, "resumed").await;
    writer.producer.begin_transaction().unwrap();
    for (key, value) in [("a", "1"), ("b", "")] {
        let header = OwnedHeaders::new().insert(Header { key: "tidemark-export", value: Some("") });
        let record = BaseRecord::to("resumed-cards-changelog").key(key).payload(value);
        writer.producer.send(record.headers(header)).unwrap();
    }
    writer.finish();
    let end = world.end(&cards, &writer).await;
    world.succeed("export resumed", "logged 0 rows").await;
    assert_eq!(world.client.describe(&cards).await.unwrap().durable, end.0);
}

pub async fn it_brings_no_row_back_whose_delete_may_be_forgotten(world: &World) {
    let (cards, mut writer) = trimmed_job(world, "outdated").await;
    writer.commit(&[("c", Some("3"))]);
    age_checkpoint(world, &cards).await;
    world.exit_with(1, "export outdated", "is behind its changelog").await;
    assert_eq!(world.logged(&cards, 1 << 20).await.len(), 1);
}

pub async fn it_overwrites_nothing_that_a_job_writes_meanwhile(world: &World) {
    let (cards, mut writer) = trimmed_job(world, "outraced").await;
    let member = join_group(world, "outraced", "outraced-cards-changelog").await;
    let job = async {
        // By then the export has read its rows, and waits for the job to stop.
        tokio::time::sleep(Duration::from_secs(8)).await;
        writer.commit(&[("a", Some("3"))]);
        block_in_place(|| drop(member));
    };
    tokio::join!(world.run("export outraced"), job);
    world.succeed("export outraced", "lack none").await;
    writer.commit(&[("last", Some("1"))]);
    eventually(|| async { world.logged(&cards, 1 << 20).await.contains_key("last") }).await;
    assert_eq!(world.logged(&cards, 1 << 20).await, writer.rows);
}

pub async fn a_trimmed_changelog_is_not_rebuilt_into_an_empty_cluster(world: &World) {
    let topic = "homeless-cards-changelog";
    world.create(topic, &[]).await;
    let mut writer = world.writer(topic);
    writer.commit(&[("a", Some("1"))]);
    trim(world, topic, world.end(&"homeless/cards/0".parse().unwrap(), &writer).await).await;
    let rebuild = "rebuild homeless/cards/0 --retention 0s --prefix-bytes 0";
    world.exit_with(1, rebuild, "this cluster never had").await;
}

pub async fn it_refuses_where_its_records_would_not_last_or_would_close_windows(world: &World) {
    let topic = "shortlived-seen-changelog";
    let limited = [("cleanup.policy", "compact,delete"), ("retention.bytes", "1000000")];
    world.create(topic, &limited).await;
    let (mut writer, seen) = (world.writer(topic), "shortlived/seen/0".parse().unwrap());
    for (time, saying) in [(now_ms(), "retention.bytes"), (now_ms() * 2, "timestamp ceiling")] {
        writer.commit(&[([&b"a"[..], &time.to_be_bytes(), &[0; 4]].concat(), Some("1"))]);
        let end = world.end(&seen, &writer).await;
        world.succeed("import shortlived --timestamp-ceiling now", "1 filled").await;
        trim(world, topic, end).await;
        world.exit_with(1, "export shortlived", saying).await;
        world.client.drop_store(&"shortlived/seen.window/0".parse().unwrap()).await.unwrap();
        writer.rows.clear();
    }
}

pub async fn or_where_they_would_last_only_for_minutes(world: &World) {
    let (topic, hour_ms) = ("fleeting-cards-changelog", 3_600_000);
    let kept = [("cleanup.policy", "compact,delete"), ("retention.ms", "86400000")];
    world.create(topic, &kept).await;
    let (mut writer, cards) = (world.writer(topic), "fleeting/cards/0".parse().unwrap());
    writer.producer.begin_transaction().unwrap();
    let old = BaseRecord::to(topic).key("a").payload("1").timestamp(now_ms() - hour_ms * 47 / 2);
    writer.producer.send(old).unwrap();
    writer.finish();
    writer.rows.insert("a".into(), "1".into());
    let end = world.end(&cards, &writer).await;
    world.succeed("import fleeting", "1 filled").await;
    trim(world, topic, end).await;
    world.exit_with(1, "export fleeting", "retention.ms").await;
}

pub async fn it_does_not_pass_over_a_dropped_partition(world: &World) {
    let topic = "gappy-cards-changelog";
    world.create(topic, &[("cleanup.policy", "compact,delete")]).await;
    let (mut writer, cards) = (world.writer(topic), "gappy/cards/0".parse().unwrap());
    writer.commit(&[("a", Some("1"))]);
    let end = world.end(&cards, &writer).await;
    add_partition(world, topic).await;
    world.succeed("import gappy", "2 filled").await;
    trim(world, topic, end).await;
    world.client.drop_store(&cards).await.unwrap();
    fail(world, "export gappy", "gappy/cards/0").await;
}
