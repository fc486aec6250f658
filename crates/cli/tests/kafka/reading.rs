//! What the log gives, and what it refuses.

use std::fs;

use rdkafka::TopicPartitionList;
use rdkafka::admin::AdminOptions;
use tidemark_client::{Changelog, LogError, Offset, PartitionId};

use crate::fixture::{CLEANED_SOON, World, eventually};

fn cards(job: &str) -> PartitionId {
    PartitionId::new(job, "cards", 0).unwrap()
}

pub async fn markers_aborts_and_open_transactions_never_show(world: &World) {
    let (partition, log) = (&cards("marked"), &world.log);
    world.create("marked-cards-changelog", &[]).await;
    let mut writer = world.writer("marked-cards-changelog");
    writer.commit(&[("a", Some("1")), ("b", Some(""))]);
    writer.abort(&[("a", Some("aborted")), ("c", Some("aborted"))]);
    writer.commit(&[("a", None)]);
    writer.abort(&[("b", None)]);
    writer.send(&[("d", Some("open"))]);
    assert_eq!(log.extent_with(partition, Offset(10)).await.unwrap().end, Offset(10));
    let committed = [("a", Some("1")), ("b", Some("")), ("a", None)];
    let committed = committed.map(|(key, value)| (key.to_owned(), value.map(str::to_owned)));
    for max_bytes in [1, 1 << 20] {
        assert_eq!(world.records(partition, max_bytes).await, committed);
    }
    // From and to every offset, and beyond the open transaction.
    for (start, until) in
        (0..10).flat_map(|start| (start + 1..=11).map(move |until| (start, until)))
    {
        let (mut from, mut count) = (Offset(start), 0);
        while from.0 < until.min(10) {
            let segment = log.read(partition, from, Offset(until), 1 << 20).await.unwrap();
            (from, count) = (segment.end, count + segment.records.len());
        }
        let expected = [0, 1, 6].iter().filter(|offset| (start..until).contains(offset)).count();
        assert_eq!((from.0, count), (until.min(10), expected), "from {start} to {until}");
    }
    writer.finish();
    assert_eq!(log.extent_with(partition, Offset(12)).await.unwrap().end, Offset(12));
    assert_eq!(world.logged(partition, 1).await["d"], "open");
}

pub async fn the_gaps_of_a_compacted_topic_are_passed(world: &World) {
    let partition = &cards("gaps");
    let settings = [&CLEANED_SOON[..], &[("delete.retention.ms", "100")]].concat();
    world.create("gaps-cards-changelog", &settings).await;
    let mut writer = world.writer("gaps-cards-changelog");
    for round in 0..5 {
        let keys = (round..40).step_by(2).map(|key| (format!("{key}"), Some("value")));
        writer.commit(&keys.collect::<Vec<_>>());
        writer.abort(&[("7", Some("aborted"))]);
    }
    writer.commit(&[("8", None)]);
    writer.until_forgotten(world, partition, "8").await;
    world.end(partition, &writer).await;
    assert_eq!(world.logged(partition, 1).await, writer.rows);
    // These offsets are all gone, and the read must not take the record after them.
    eventually(|| async {
        let segment = world.log.read(partition, Offset(1), Offset(9), 1 << 20).await.unwrap();
        let keys: Vec<_> = segment.records.iter().map(|record| record.key).collect();
        assert!(keys.is_empty(), "{keys:?}");
        segment.end == Offset(9)
    })
    .await;
}

pub async fn lost_records_and_a_new_topic_are_noticed(world: &World) {
    let (partition, topic, options) = (&cards("lost"), "lost-cards-changelog", AdminOptions::new());
    assert!(matches!(world.log.extent(partition).await, Err(LogError::Invalid(_))));
    world.create(topic, &[]).await;
    let mut writer = world.writer(topic);
    writer.commit(&[("a", Some("1")), ("b", Some("1")), ("c", Some("1"))]);
    world.end(partition, &writer).await;
    let mut list = TopicPartitionList::new();
    list.add_partition_offset(topic, 0, rdkafka::Offset::Offset(2)).unwrap();
    world.admin.delete_records(&list, &options).await.unwrap();
    let old = world.log.extent(partition).await.unwrap();
    assert_eq!((old.intact_from, old.replay_from), (Offset(2), Some(Offset(2))));
    eventually(|| async {
        match world.log.read(partition, Offset(1), old.end, 1).await {
            Ok(segment) => assert_eq!(segment.end, Offset(1)),
            Err(error) => return matches!(error, LogError::Lost(_)),
        }
        false
    })
    .await;
    world.succeed("import lost --store cards", "1 filled").await;

    drop(writer);
    world.admin.delete_topics(&[topic], &options).await.unwrap().remove(0).unwrap();
    world.create(topic, &[]).await;
    let mut writer = world.writer(topic);
    writer.commit(&["d", "e", "f", "g", "h"].map(|key| (key, Some("2"))));
    world.end(partition, &writer).await;
    assert_ne!(world.log.extent(partition).await.unwrap().id, old.id);
    let (agrees, said) = world.run("verify lost").await;
    assert!(!agrees && said.contains("another log"), "{said}");
    let (succeeded, said) = world.run("import lost --store cards").await;
    assert!(!succeeded && said.contains("tidemark drop lost/cards/0"), "{said}");
    assert!(world.stored(partition).await.contains_key("c"));
    world.client.drop_store(partition).await.unwrap();
    world.succeed("import lost --store cards", "1 filled").await;
    assert_eq!(world.stored(partition).await, writer.rows);
}

pub async fn properties_for_tls_and_sasl_pass_through(world: &World) {
    world.create("guarded-cards-changelog", &[("cleanup.policy", "compact")]).await;
    let mut writer = world.writer("guarded-cards-changelog");
    writer.commit(&[("a", Some("1"))]);
    world.end(&cards("guarded"), &writer).await;
    let (file, trusted) =
        (world.dir.path().join("kafka.properties"), world.dir.path().join("broker.pem"));
    let import = format!(
        "import guarded --kafka {} --kafka-config {}",
        world.guarded_address,
        file.display()
    );
    fs::write(&file, "# A Java client's.\nsasl.jaas.config=secret").unwrap();
    let (succeeded, said) = world.run(&import).await;
    assert!(!succeeded && said.contains("sasl.jaas.config") && !said.contains("secret"), "{said}");
    let login =
        "security.protocol=SASL_SSL\nsasl.mechanism=PLAIN\nsasl.username=ann\nsasl.password=secret";
    fs::write(&file, format!("{login}\nssl.ca.location = {}\n", trusted.display())).unwrap();
    world.succeed(&import, "1 filled").await;
    assert_eq!(world.stored(&cards("guarded")).await, writer.rows);
}
