//! `tidemark import`, and `verify` and `rebuild` after it.

use std::num::NonZeroUsize;

use rdkafka::ClientConfig;
use rdkafka::admin::{AdminOptions, NewPartitions};
use rdkafka::producer::{BaseRecord, DefaultProducerContext, Producer, ThreadedProducer};
use serde_json::json;
use tidemark_client::{Changelog, Error, Offset, PartitionId, Prefix, Settings};
use tidemark_harness::Process;
use tidemark_kafka::{Importer, Progress};
use tidemark_protocol::wire::{self, open::Proof, request};
use tidemark_rpc::{Frames, Lane, Peers};
use tokio::task::block_in_place;

use crate::fixture::{CLEANED_SOON, TIMEOUT, World, eventually, now_ms};

const COMPACTED: [(&str, &str); 1] = [("cleanup.policy", "compact")];

fn partition(job: &str, store: &str) -> PartitionId {
    PartitionId::new(job, store, 0).unwrap()
}

async fn incarnation(world: &World, partition: &PartitionId) -> u64 {
    world.client.describe(partition).await.unwrap().incarnation
}

pub async fn it_skips_the_delete_of_a_key_that_is_too_long(world: &World) {
    world.create("long-cards-changelog", &COMPACTED).await;
    let (cards, long) = (&partition("long", "cards"), vec![7; 17_000]);
    let mut writer = world.writer("long-cards-changelog");
    writer.commit(&[(long.clone(), None), (b"a".to_vec(), Some("1"))]);
    world.end(cards, &writer).await;
    world.succeed("import long", "1 filled").await;
    world.succeed("verify long", "long/cards/0 ok: 1 rows").await;

    writer.commit(&[(long, Some("1"))]);
    eventually(|| async { world.log.extent(cards).await.unwrap().end == Offset(5) }).await;
    let (imported, said) = world.run("import long").await;
    assert!(!imported && said.contains("at 3: a key of") && said.contains("on RocksDB"), "{said}");
}

pub async fn it_takes_no_topic_that_may_be_another_jobs_unless_its_store_is_named(world: &World) {
    // The second is `cards` of the job `near-eu`, or `eu-cards` of the job `near`.
    for store in ["cards", "eu-cards"] {
        let topic = format!("near-{store}-changelog");
        world.create(&topic, &COMPACTED).await;
        let mut writer = world.writer(&topic);
        writer.commit(&[("a", Some("1"))]);
        world.end(&partition("near", store), &writer).await;
    }
    let doubt = "near-eu-cards-changelog may belong to another job";
    for (job, store) in [("near", "eu-cards"), ("near-eu", "cards")] {
        world.exit_with(2, &format!("import {job}"), doubt).await;
        assert!(!world.client.describe(&partition(job, store)).await.unwrap().exists);
        world.succeed(&format!("import {job} --store cards"), "1 filled").await;
    }
    world.succeed("verify near --store cards", "1 agree with the log, 0 not compared").await;
}

/// The guide deletes RocksDB's folders next. Before Streams 4.3, a store that has not moved then starts empty.
pub async fn verify_passes_no_store_that_has_not_moved_unless_the_others_are_named(world: &World) {
    for store in ["cards", "local"] {
        let topic = format!("partly-{store}-changelog");
        world.create(&topic, &COMPACTED).await;
        let mut writer = world.writer(&topic);
        writer.commit(&[("a", Some("1"))]);
        world.end(&partition("partly", store), &writer).await;
    }
    world.exit_with(3, "verify partly", "no changelog of a job named partly").await;
    world.succeed("import partly --store cards", "1 filled").await;
    let absent = "partly/local/0 not compared, since Tidemark has no partition of that store";
    for args in ["verify partly", "verify partly --store cards --store local"] {
        world.exit_with(8, args, absent).await;
        world.exit_with(8, args, "1 agree with the log, 1 not compared").await;
    }
    world.succeed("verify partly --store cards", "1 agree with the log, 0 not compared").await;
    world.exit_with(3, "verify partly --store cards --store crads", "no store named crads").await;
}

pub async fn verify_names_partitions_that_only_the_log_or_only_the_store_has(world: &World) {
    let (topic, options) = ("half-cards-changelog", AdminOptions::new());
    world.create(topic, &COMPACTED).await;
    let mut writer = world.writer(topic);
    writer.commit(&[("a", Some("1"))]);
    world.end(&partition("half", "cards"), &writer).await;
    world.succeed("import half", "1 filled").await;
    world.succeed("verify half", "1 agree with the log, 0 not compared").await;

    // Partition 1 gets records, and partition 2 has nothing to compare.
    let grown = world.admin.create_partitions([&NewPartitions::new(topic, 3)], &options).await;
    grown.unwrap().remove(0).unwrap();
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", world.broker.address().to_string());
    let producer: ThreadedProducer<DefaultProducerContext> = config.create().unwrap();
    // A record for a partition that the producer does not know yet is dropped.
    let is_grown = || {
        let found = producer.client().fetch_metadata(Some(topic), TIMEOUT);
        found.is_ok_and(|it| it.topics()[0].partitions().len() == 3)
    };
    eventually(|| async { block_in_place(is_grown) }).await;
    producer.send(BaseRecord::to(topic).partition(1).key("b").payload("1")).unwrap();
    let has_record = || producer.client().fetch_watermarks(topic, 1, TIMEOUT) == Ok((0, 1));
    eventually(|| async { block_in_place(has_record) }).await;
    let absent = "half/cards/1 not compared, since it is not in the store\n\
                  1 agree with the log, 1 not compared";
    world.exit_with(8, "verify half", absent).await;

    world.admin.delete_topics(&[topic], &options).await.unwrap().remove(0).unwrap();
    eventually(|| async { world.log.candidates(&"half".parse().unwrap()).await == Ok(vec![]) })
        .await;
    world.exit_with(8, "verify half", "half/cards/0 not compared, since it has no changelog").await;

    // The store now has the only copy of its rows.
    let storage = world.cluster.storage();
    let files = storage.list("files").await.unwrap();
    let file = &files.iter().find(|it| it.path.contains("/half/cards/0/")).unwrap().path;
    storage.put(file, "noise".into()).await.unwrap();
    world.exit_with(5, "verify half", "half/cards/0 FAILED").await;
}

pub async fn each_kind_is_found_filled_verified_and_rebuilt(world: &World) {
    let expiring = [("cleanup.policy", "compact,delete"), ("retention.ms", "3600000")];
    let (now, mut writers) = (now_ms(), Vec::new());
    let window = |ms: i64| [&b"a\0"[..], &ms.to_be_bytes(), &[0; 4]].concat();
    let session = |ms: i64| [&b"a"[..], &ms.to_be_bytes(), &(ms - 5).to_be_bytes()].concat();
    for (store, settings, keys) in [
        ("cards", &COMPACTED[..], [b"a".to_vec(), b"b".to_vec(), b"c".to_vec()]),
        ("seen", &expiring, [now - 7_200_000, now, now - 1].map(window)),
        ("visits", &expiring, [now - 9, now, now - 1].map(session)),
    ] {
        let topic = format!("kinds-{store}-changelog");
        world.create(&topic, settings).await;
        let mut writer = world.writer(&topic);
        writer.commit(&keys.map(|key| (key, Some("1"))));
        // By this name its records are not made into windows or sessions.
        world.end(&partition("kinds", store), &writer).await;
        writers.push(writer);
    }
    world.create("kinds-idle-changelog", &expiring).await;
    world.succeed("import kinds", "3 filled").await;
    // Three records and their marker.
    let filled = json!({"partition": "kinds/cards/0", "offset": 4});
    let tally = json!({"filled": 1, "owned": 0, "failed": 0});
    assert_eq!(world.json("import kinds --store cards").await, [filled, tally]);
    for (store, retention_ms, rows) in
        [("seen.window", 3_600_001, 2), ("visits.session", 5_400_000, 3)]
    {
        let settings = world.client.describe(&partition("kinds", store)).await.unwrap().settings;
        assert_eq!(settings, Some(Settings::new(retention_ms, Prefix::Escaped).into()));
        world.succeed("verify kinds", &format!("kinds/{store}/0 ok: {rows} rows")).await;
    }
    assert_eq!(world.stored(&partition("kinds", "cards")).await, writers[0].rows);
    world.succeed("import kinds --store seen=3h --store idle.session", "2 filled").await;
    world.succeed("rebuild kinds/seen.window/0", "is rebuilt").await;
    assert_eq!(incarnation(world, &partition("kinds", "seen.window")).await, 3);
    for only in ["", " --store seen", " --store seen.window"] {
        world.succeed(&format!("verify kinds{only}"), "kinds/seen.window/0 ok: 3 rows").await;
    }

    // A store that has skipped a commit.
    let (cards, log) = (&partition("kinds", "cards"), &world.log);
    let from = log.extent(cards).await.unwrap().end;
    writers[0].commit(&[("b", None)]);
    let end = world.end(cards, &writers[0]).await;
    let append = wire::Append {
        partition: Some(cards.to_wire()),
        start: from.0,
        end: end.0,
        ..Default::default()
    };
    call(world, request::Body::Append(append)).await;
    let (agrees, said) = world.run("verify kinds").await;
    assert!(!agrees && said.contains("3 rows of kinds/cards/0 differ from the 2"), "{said}");
    world.succeed("rebuild kinds/cards/0", "is rebuilt").await;
    world.succeed("verify kinds", "4 agree with the log, 0 not compared, 0 failed").await;
}

pub async fn it_stops_at_a_window_in_microseconds_until_it_is_given_a_ceiling(world: &World) {
    let (seen, topic, now) = (&partition("ahead", "seen.window"), "ahead-seen-changelog", now_ms());
    world.create(topic, &[("cleanup.policy", "compact,delete")]).await;
    let mut writer = world.writer(topic);
    let window = |ms: i64| ([&b"a"[..], &ms.to_be_bytes(), &[0; 4]].concat(), Some("1"));
    writer.commit(&[now - 2, -1].map(window));
    writer.abort(&[("aborted, and long enough", None)]);
    writer.commit(&[now - 1, now * 1000, now].map(window));
    world.end(&partition("ahead", "seen"), &writer).await;
    let import = "import ahead --store seen.window=10m";
    for args in [import, "rebuild ahead/seen.window/0"] {
        let (succeeded, said) = world.run(args).await;
        let named = format!("offset 6 of the log of {seen}: its timestamp {} ", now * 1000);
        assert!(!succeeded && said.contains(&named), "{said}");
        assert_eq!(incarnation(world, seen).await, 1);
    }
    world.succeed(&format!("{import} --timestamp-ceiling now"), "1 filled").await;
    let repaired = world.client.describe(seen).await.unwrap();
    assert_eq!((repaired.stream_time_ms, world.stored(seen).await.len()), (now as u64, 5));
    world.succeed("verify ahead", "ahead/seen.window/0 ok: 3 rows").await;

    writer.commit(&[window(now + 960_000)]);
    world.end(&partition("ahead", "seen"), &writer).await;
    for args in [import, "rebuild ahead/seen.window/0"] {
        world.succeed(&format!("{args} --max-timestamp-ahead 1h"), "up to offset 11").await;
        assert_eq!(world.client.describe(seen).await.unwrap().ceiling, repaired.ceiling);
        assert_eq!(world.stored(seen).await.len(), 1);
        world.succeed("verify ahead", "ahead/seen.window/0 ok: 1 rows").await;
    }
}

pub async fn call(world: &World, body: request::Body) {
    let peers = Peers::new(tidemark_env::Env::system(), std::sync::Arc::new(Frames::default()));
    let address = world.cluster.nodes[0].address().to_string();
    peers.call(&address, Lane::Bulk, body, TIMEOUT).await.unwrap();
}

pub async fn it_takes_up_a_recent_import_and_starts_over_after_an_old_one(world: &World) {
    for (job, kept_ms, is_forgotten) in [("recent", "86400000", false), ("old", "8000", true)] {
        let (cards, topic) = (&partition(job, "cards"), format!("{job}-cards-changelog"));
        world
            .create(&topic, &[&CLEANED_SOON[..], &[("delete.retention.ms", kept_ms)]].concat())
            .await;
        let mut writer = world.writer(&topic);
        writer.commit(&[("kept", Some("1")), ("deleted", Some("1"))]);
        world.end(cards, &writer).await;
        let import = async || world.run(&format!("import {job}")).await.0;
        // On a busy machine, 4 s may not be enough.
        eventually(import).await;
        let first = incarnation(world, cards).await;
        writer.commit(&[("deleted", None)]);
        if is_forgotten {
            writer.until_forgotten(world, cards, "deleted").await;
        }
        world.end(cards, &writer).await;
        eventually(import).await;
        assert_eq!(world.stored(cards).await, writer.rows);
        assert_eq!(incarnation(world, cards).await > first, is_forgotten);
    }
}

pub async fn it_stops_before_it_reads_a_log_that_may_have_forgotten_deletes(world: &World) {
    let cards = &partition("hasty", "cards");
    world.create("hasty-cards-changelog", &[COMPACTED[0], ("delete.retention.ms", "0")]).await;
    let mut writer = world.writer("hasty-cards-changelog");
    writer.commit(&[("a", Some("1"))]);
    world.end(cards, &writer).await;
    let (client, log) = (world.client.clone(), world.log.clone());
    let importer = Importer::new(client, log, &cards.task.job, NonZeroUsize::MIN).unwrap();
    let outcome = importer.import(cards, Settings::default(), false, &Progress::default()).await;
    assert!(
        matches!(&outcome, Err(Error::Corrupt(why)) if why.contains("delete.retention.ms")),
        "{outcome:?}"
    );
    assert_eq!(world.client.describe(cards).await.unwrap().applied, 0);
}

pub async fn it_follows_through_the_death_of_the_broker_and_yields_to_the_first_owner(
    world: &World,
) {
    let cards = &partition("live", "cards");
    world.create("live-cards-changelog", &COMPACTED).await;
    let mut writer = world.writer("live-cards-changelog");
    let import = Process::start(world.spec("import", "import live --follow")).await.unwrap();
    for round in 0..4 {
        match round {
            1 => import.restart().await.unwrap(),
            2 => world.broker.restart().await.unwrap(),
            3 => world.cluster.nodes[0].restart().await.unwrap(),
            _ => {}
        }
        writer.abort(&[("a", Some("aborted"))]);
        writer.commit(&[(format!("{round}"), Some("1")), (format!("{}", round - 2), None)]);
        let end = world.end(cards, &writer).await;
        eventually(|| async { Offset(world.client.describe(cards).await.unwrap().applied) >= end })
            .await;
        assert_eq!(world.stored(cards).await, writer.rows);
    }
    assert_eq!((import.exit_status(), incarnation(world, cards).await), (None, 1));

    let extent = world.log.extent(cards).await.unwrap();
    let open = wire::Open {
        partition: Some(cards.to_wire()),
        changelog_id: extent.id.bytes().clone(),
        proof: Some(Proof::AfterEpoch(0)),
        ..Default::default()
    };
    call(world, request::Body::Open(open)).await;
    let status = tokio::time::timeout(TIMEOUT, import.wait()).await.unwrap();
    assert!(
        status.success() && import.log_end().contains("1 opened by the job"),
        "{}",
        import.log_end()
    );
    assert!(matches!(world.client.drop_import(cards).await, Err(Error::Fenced(_))));
    world.succeed("import live", "1 opened by the job").await;
    assert_eq!(world.stored(cards).await, writer.rows);
}
