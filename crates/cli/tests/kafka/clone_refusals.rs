//! A clone is exact or refused, whatever has become of its input, and however often the command is run.

use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use futures::stream;
use rdkafka::ClientConfig;
use rdkafka::admin::{
    AdminOptions, AlterConfig, NewPartitions, NewTopic, ResourceSpecifier, TopicReplication,
};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::producer::FutureRecord;
use tidemark_client::{Changelog, Error, Offset, PartitionId, Row, SnapshotId, SnapshotUpdate};
use tokio::task::block_in_place;

use crate::clones::{
    COMPACTED, assert_has, at, begin_a_clone_without_rows, commit, first_snapshot, make_logs, open,
    pause_after, send_plain, write,
};
use crate::fixture::{TIMEOUT, World, eventually, should_panic};

/// With these properties a command stops as a killed one would: before its first transaction, or before its marks.
const NO_TRANSACTIONS: &str = "transaction.timeout.ms=999999999";
const NO_MARKS: &str = "linger.ms=40000";

fn counts_of(job: &str) -> PartitionId {
    PartitionId::new(job, "counts", 0).unwrap()
}

/// A stopped Streams job, with the `rows` in its store `counts`. It has read one of the two records of `in.JOB`.
async fn streams_job(world: &World, job: &str, rows: &[(String, Option<&str>)]) {
    let (input, counts) = (format!("in.{job}"), format!("{job}-counts-changelog"));
    world.create(&counts, &[COMPACTED[0], ("max.message.bytes", "20000")]).await;
    world.create(&input, &[]).await;
    world.writer(&input).commit(&[("a", Some("1")), ("b", Some("2"))]);
    let mut writer = world.writer(&counts);
    writer.commit(&[("a", Some("1"))]);
    rows.chunks(10).for_each(|rows| writer.commit(rows));
    world.end(&counts_of(job), &writer).await;
    world.succeed(&format!("import {job} --store counts"), "").await;
    commit(world, job, &input, 1);
}

/// The same with a drained repartition topic, and the snapshot `first`.
async fn regrouping_job(world: &World, job: &str) {
    streams_job(world, job, &[]).await;
    world.create(&format!("{job}-by-card-repartition"), &[]).await;
    world.succeed(&format!("snapshot create {job} first"), "took").await;
}

/// A stopped Rust job at position 7.
async fn rust_job(world: &World, job: &str) {
    for store in ["cards", "seen"] {
        world.create(&format!("{job}-{store}-tidemark"), &[]).await;
    }
    write(&mut open(world, job).await.unwrap(), "good", 7).await;
}

async fn interrupt(world: &World, command: &str, property: &str) {
    let file = world.dir.path().join(command.replace(' ', "-"));
    std::fs::write(&file, property).unwrap();
    let (succeeded, said) =
        world.run(&format!("{command} --kafka-config {}", file.display())).await;
    assert!(!succeeded, "{said}");
}

/// As a running job does.
pub async fn join_group(world: &World, group: &str, topic: &str) -> BaseConsumer {
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", world.broker.address().to_string()).set("group.id", group);
    let member: BaseConsumer = config.set("enable.auto.commit", "false").create().unwrap();
    member.subscribe(&[topic]).unwrap();
    eventually(|| async {
        _ = member.poll(Duration::ZERO);
        member.assignment().unwrap().count() > 0
    })
    .await;
    member
}

pub async fn add_partition(world: &World, topic: &str) {
    let (more, options) = (NewPartitions::new(topic, 2), AdminOptions::new());
    world.admin.create_partitions([&more], &options).await.unwrap().remove(0).unwrap();
    until_served(world, topic, 1).await;
}

async fn until_served(world: &World, topic: &str, partition: i32) {
    let bounds = || {
        world.admin.inner().fetch_metadata(Some(topic), TIMEOUT)?;
        world.admin.inner().fetch_watermarks(topic, partition, TIMEOUT)
    };
    eventually(|| async { block_in_place(bounds).is_ok() }).await;
}

pub async fn no_task_opens_before_its_clone_is_ready(world: &World) {
    rust_job(world, "eager").await;
    world.succeed("snapshot create eager first", "took").await;
    interrupt(world, "clone eager first eager2", NO_MARKS).await;
    // The command fails once it has made either topic, so the other may be missing.
    for topic in ["eager2-cards-tidemark", "eager2-seen-tidemark"] {
        let new = NewTopic::new(topic, 1, TopicReplication::Fixed(1));
        world.admin.create_topics([&new], &AdminOptions::new()).await.unwrap();
        until_served(world, topic, 0).await;
    }
    let early = open(world, "eager2").await.err();
    let is_told = |why: &String| why.contains("run its `tidemark clone` again");
    assert!(matches!(&early, Some(Error::Corrupt(why)) if is_told(why)), "{early:?}");
    world.succeed("clone eager first eager2", "is ready").await;
    assert_has(&mut open(world, "eager2").await.unwrap(), 7, "good").await;
}

pub async fn a_clone_whose_job_has_read_input_too_early_is_refused(world: &World) {
    regrouping_job(world, "rushed").await;
    interrupt(world, "clone rushed first rushed2", NO_TRANSACTIONS).await;
    // As a task without a store does.
    commit(world, "rushed2", "in.rushed", 2);
    world.exit_with(1, "clone rushed first rushed2", "it has read in.rushed").await;

    // One that has read nothing has only made its changelog.
    interrupt(world, "clone rushed first rushed3", NO_TRANSACTIONS).await;
    world.create("rushed3-counts-changelog", &COMPACTED).await;
    world.succeed("clone rushed first rushed3", "is ready").await;
    assert!(world.log.delete_retention(&counts_of("rushed3")).await.unwrap().is_some());
}

pub async fn a_clone_is_not_made_again_over_what_it_has_written(world: &World) {
    regrouping_job(world, "again").await;
    let check = async |(clone, topic): (&str, &str)| {
        let (command, options) = (format!("clone again first {clone}"), AdminOptions::new());
        world.succeed(&command, "is ready").await;
        world.writer(topic).commit(&[("a", Some("2"))]);
        eventually(|| async { world.run(&command).await.1.contains("has run since") }).await;
        let counts: PartitionId = format!("{clone}/counts/0").parse().unwrap();
        world.client.drop_store_and_snapshots(&counts).await.unwrap();
        world.admin.delete_groups(&[clone], &options).await.unwrap().remove(0).unwrap();
        world.exit_with(1, &command, &format!("it has written to {topic}")).await;
    };
    let cases = [("again2", "again2-counts-changelog"), ("again3", "again3-by-card-repartition")];
    join_all(cases.map(check)).await;
}

pub async fn a_second_command_checks_the_input_again(world: &World) {
    regrouping_job(world, "slow").await;
    world.succeed("clone slow first slow2", "is ready").await;
    world.succeed("clone slow2 origin slow3", "is ready").await;
    let inputs = world.log.job_inputs(&"slow3/counts/0".parse().unwrap()).await.unwrap();
    let inputs = Vec::from_iter(inputs.iter().map(|it| (it.topic.as_str(), it.offset)));
    assert_eq!(inputs, [("in.slow", 1), ("slow3-by-card-repartition", 0)]);
    world.admin.delete_records(&at("in.slow", 2), &AdminOptions::new()).await.unwrap();
    world.exit_with(1, "clone slow first slow2", "which Kafka no longer has").await;
}

pub async fn an_input_that_was_made_anew_is_refused(world: &World) {
    regrouping_job(world, "remade").await;
    world.admin.delete_topics(&["in.remade"], &AdminOptions::new()).await.unwrap();
    world.create("in.remade", &[]).await;
    world.writer("in.remade").commit(&[("c", Some("3")), ("d", Some("4"))]);
    world.exit_with(1, "clone remade first remade2", "it was made anew").await;
}

pub async fn an_input_partition_without_an_offset_starts_at_its_first_record_or_is_refused(
    world: &World,
) {
    streams_job(world, "quiet", &[]).await;
    add_partition(world, "in.quiet").await;
    world.succeed("snapshot create quiet empty", "took").await;
    // This key goes to the new partition.
    world.writer("in.quiet").commit(&[("a", Some("1"))]);
    world.succeed("clone quiet empty quiet2", "is ready").await;
    let inputs = world.log.job_inputs(&"quiet2/counts/0".parse().unwrap()).await.unwrap();
    assert_eq!(Vec::from_iter(inputs.iter().map(|it| it.offset)), [1, 0]);

    world.succeed("snapshot create quiet unread", "took").await;
    world.exit_with(1, "clone quiet unread quiet3", "the job has no offset for it").await;
}

pub async fn a_job_whose_offsets_have_expired_is_not_cloned(world: &World) {
    streams_job(world, "lapsed", &[]).await;
    world.admin.delete_groups(&["lapsed"], &AdminOptions::new()).await.unwrap().remove(0).unwrap();
    world.succeed("snapshot create lapsed first", "took").await;
    world.exit_with(1, "clone lapsed first lapsed2", "no input offsets").await;
}

pub async fn rows_that_may_be_ahead_of_their_offsets_are_not_cloned(world: &World) {
    streams_job(world, "unsaved", &[]).await;
    send_plain(world, FutureRecord::to("unsaved-counts-changelog").key("b").payload("1")).await;
    world.succeed("import unsaved --store counts", "").await;
    world.succeed("snapshot create unsaved crashed --timeout 10s", "took").await;
    world.exit_with(1, "clone unsaved crashed unsaved2", "input that it had not committed").await;
    commit(world, "unsaved", "in.unsaved", 2);
    world.succeed("snapshot create unsaved idle", "took").await;
    world.succeed("clone unsaved idle unsaved2", "is ready").await;
}

pub async fn a_rust_job_is_not_cloned_without_one_of_its_stores(world: &World) {
    rust_job(world, "halved").await;
    world.client.drop_store(&"halved/seen/0".parse().unwrap()).await.unwrap();
    world.succeed("snapshot create halved first", "took").await;
    world.exit_with(1, "clone halved first halved2", "halved-seen-tidemark").await;

    world.admin.delete_topics(&["halved-seen-tidemark"], &AdminOptions::new()).await.unwrap();
    let seen: PartitionId = "halved/seen/0".parse().unwrap();
    eventually(|| async { !world.log.candidates(&seen.task.job).await.unwrap().contains(&seen) })
        .await;
    world.succeed("snapshot create halved second", "took").await;
    world.succeed("clone halved second halved2", "is ready").await;
}

pub async fn a_clone_is_known_though_its_first_partition_is_empty(world: &World) {
    let (input, counts) = ("in.sparse", "sparse-counts-changelog");
    world.create(counts, &COMPACTED).await;
    add_partition(world, counts).await;
    let (mut writer, second) = (world.writer(counts), "sparse/counts/1".parse().unwrap());
    writer.commit(&[("a", Some("1"))]);
    world.end(&second, &writer).await;
    world.create(input, &[]).await;
    commit(world, "sparse", input, 0);
    world.succeed("import sparse --store counts", "").await;
    world.succeed("snapshot create sparse first", "took").await;
    world.succeed("clone sparse first sparse2", "is ready").await;
    let cloned = ["sparse2/counts/0", "sparse2/counts/1"].map(|it| it.parse().unwrap());
    for partition in &cloned {
        world.client.drop_store_and_snapshots(partition).await.unwrap();
    }
    world.succeed("clone sparse first sparse2", "is ready").await;
    assert_eq!(world.stored(&cloned[1]).await, writer.rows);
}

pub async fn a_clone_is_mended_though_another_partition_was_restored(world: &World) {
    rust_job(world, "patched").await;
    let url = world.cluster.storage_url();
    world.succeed("snapshot create patched first", "took").await;
    world.succeed("clone patched first patched2", "is ready").await;
    world.succeed(&format!("backup patched2 origin --to {url}"), "backed up").await;
    world.succeed(&format!("restore patched2/seen origin --yes --from {url}"), "restored").await;
    world.client.drop_store_and_snapshots(&"patched2/cards/0".parse().unwrap()).await.unwrap();
    world.succeed("clone patched first patched2", "is ready").await;
    assert_has(&mut open(world, "patched2").await.unwrap(), 7, "good").await;
}

pub async fn a_clones_batches_fit_its_changelogs_limit(world: &World) {
    let noise = |_| String::from_iter(std::iter::repeat_with(fastrand::alphanumeric).take(1000));
    let values = Vec::from_iter((0..100).map(noise));
    let rows = values.iter().enumerate().map(|(key, it)| (key.to_string(), Some(it.as_str())));
    streams_job(world, "narrow", &Vec::from_iter(rows)).await;
    world.succeed("snapshot create narrow first", "took").await;
    world.succeed("clone narrow first narrow2", "is ready").await;
    world.succeed("verify narrow2", "101 rows").await;
}

pub async fn a_clone_that_has_lost_a_file_is_rebuilt(world: &World) {
    let world = &world.with_own_cluster().await;
    regrouping_job(world, "frail").await;
    world.succeed("clone frail first frail2", "is ready").await;
    let storage = world.cluster.storage();
    let files = storage.list("files").await.unwrap();
    let file = files.iter().find(|it| it.path.contains("/frail2/")).unwrap();
    storage.put(&file.path, "noise".into()).await.unwrap();
    world.exit_with(5, "verify frail2", "FAILED").await;
    world.succeed("rebuild frail2/counts/0", "").await;
    let origin = world.client.snapshots(&counts_of("frail2")).await.unwrap().remove(0);
    let release = SnapshotUpdate {
        release: Vec::from_iter(SnapshotId::new(origin.id)),
        ..Default::default()
    };
    world.client.update_snapshots(&counts_of("frail2"), &release).await.unwrap();
    world.succeed("verify frail2", "1 rows").await;

    world.cluster.lose_manifest("frail2/counts/0").await.unwrap();
    // The node has restarted, so nothing tells the settings.
    world.succeed("rebuild frail2/counts/0 --retention 0s --prefix-bytes 0", "").await;
    world.succeed("verify frail2", "1 rows").await;
}

pub async fn a_clones_row_keeps_a_time_of_zero(world: &World) {
    regrouping_job(world, "timeless").await;
    let snapshot = first_snapshot(world, "timeless").await;
    let logs = make_logs(world, &snapshot, "timeless2").await.unwrap();
    let row = Row { key: "a".into(), value: vec![0; 9].into() };
    logs.write_rows(&counts_of("timeless"), stream::iter([Ok(row.clone())])).await.unwrap();
    let partition = counts_of("timeless2");
    let extent = world.log.extent_with(&partition, Offset(4)).await.unwrap();
    eventually(|| async {
        let read = world.log.read(&partition, extent.intact_from, extent.end, 1).await.unwrap();
        let first = read.records.iter().next();
        first.inspect(|it| assert_eq!(it.value, Some(&row.value[..]))).is_some()
    })
    .await;
}

pub async fn an_earlier_clone_without_rows_gets_them_from_an_export(world: &World) {
    regrouping_job(world, "unfed").await;
    let cloned = counts_of("unfed2");
    begin_a_clone_without_rows(world, &counts_of("unfed"), "first", "unfed2-counts-changelog")
        .await;
    world.succeed("clone unfed first unfed2", "Its changelogs lack those rows").await;
    let rows = world.stored(&cloned).await;
    world.succeed("export unfed2", "logged 1 row:").await;
    eventually(|| async { world.logged(&cloned, 1 << 20).await == rows }).await;
    assert!(world.log.delete_retention(&cloned).await.unwrap().is_some());
    world.succeed("rebuild unfed2/counts/0", "is rebuilt").await;
    world.succeed("verify unfed2", "1 rows").await;
    assert_eq!(world.stored(&cloned).await, rows);
}

/// A known issue: only the mark tells that its changelog lacks rows.
pub async fn an_earlier_clone_without_rows_is_replayed_from_a_trimmed_changelog(world: &World) {
    regrouping_job(world, "rowless").await;
    let (topic, cloned) = ("rowless2-counts-changelog", counts_of("rowless2"));
    begin_a_clone_without_rows(world, &counts_of("rowless"), "first", topic).await;
    world.succeed("clone rowless first rowless2", "is ready").await;
    let trimmable =
        AlterConfig::new(ResourceSpecifier::Topic(topic)).set("cleanup.policy", "delete");
    world.admin.alter_configs([&trimmable], &AdminOptions::new()).await.unwrap();
    eventually(|| async {
        _ = world.admin.delete_records(&at(topic, 2), &AdminOptions::new()).await;
        world.log.extent(&cloned).await.unwrap().intact_from == Offset(2)
    })
    .await;
    let replay_from = world.log.extent(&cloned).await.unwrap().replay_from;
    should_panic("it lacks rows", async { assert_eq!(replay_from, None, "it lacks rows") }).await;
}

pub async fn a_clone_skips_no_input_that_was_never_declared(world: &World) {
    world.create("more.unspoken", &[]).await;
    regrouping_job(world, "unspoken").await;
    commit(world, "unspoken", "more.unspoken", 0);
    world.succeed("clone unspoken first unspoken2", "is ready").await;
    let inputs = world.log.job_inputs(&counts_of("unspoken2")).await.unwrap();
    assert!(inputs.iter().any(|it| it.topic == "more.unspoken"), "only {inputs:?}");
    world.writer("more.unspoken").commit(&[("a", Some("1"))]);
    world.exit_with(1, "clone unspoken first unspoken3", "reads more.unspoken by now").await;
}

pub async fn nor_one_for_whose_first_record_its_job_was_waiting(world: &World) {
    world.create("more.waiting", &[]).await;
    streams_job(world, "waiting", &[]).await;
    let member = join_group(world, "waiting", "more.waiting").await;
    world.succeed("snapshot create waiting first", "took").await;
    block_in_place(|| drop(member));
    world.writer("more.waiting").commit(&[("a", Some("1"))]);
    world.succeed("clone waiting first waiting2", "is ready").await;
    let inputs = world.log.job_inputs(&counts_of("waiting2")).await.unwrap();
    let inputs = Vec::from_iter(inputs.iter().map(|it| (it.topic.as_str(), it.offset)));
    assert_eq!(inputs, [("in.waiting", 1), ("more.waiting", 0)]);
}

/// Each way in which it may have written a global table's topic, or waited for an input, since the snapshot.
pub async fn a_job_that_has_declared_nothing_is_cloned_only_from_where_it_stands(world: &World) {
    let check = async |(case, reason): (&str, &str)| {
        let job = &format!("undeclared.{case}");
        let (input, options) = (format!("in.{job}"), AdminOptions::new());
        regrouping_job(world, job).await;
        world
            .succeed(&format!("snapshot create {job} second"), "has not declared its topics")
            .await;
        world.succeed(&format!("clone {job} first {job}2"), "is ready").await;
        let mut member = None;
        match case {
            "reading" => commit(world, job, &input, 2),
            "punctuating" => {
                world.writer(&format!("{job}-counts-changelog")).commit(&[("b", Some("1"))])
            }
            "running" => member = Some(join_group(world, job, &input).await),
            _ => _ = world.admin.delete_groups(&[job], &options).await.unwrap().remove(0).unwrap(),
        }
        let command = format!("clone {job} first {job}3");
        world.exit_with(1, &command, reason).await;
        world.exit_with(1, &command, &format!("If it reads only {input} besides")).await;
        assert_eq!(world.client.partitions(&format!("{job}3").parse().unwrap()).await, Ok(vec![]));
        world.succeed(&format!("{command} --accept-undeclared"), "is ready").await;
        block_in_place(|| drop(member));
    };
    let cases = [
        ("reading", "it has gone on since"),
        ("punctuating", "it has gone on since"),
        ("running", "its consumer group has members"),
        ("forgotten", "Kafka no longer has its offsets"),
    ];
    join_all(cases.map(check)).await;
}

pub async fn the_topics_of_a_job_with_a_longer_name_are_no_obstacle(world: &World) {
    regrouping_job(world, "elder").await;
    world.succeed("clone elder first elder-v2", "is ready").await;
    world.writer("elder-v2-by-card-repartition").commit(&[("a", Some("1"))]);
    world.succeed("snapshot create elder second", "took").await;
    world.succeed("clone elder second elder-v3", "is ready").await;
    assert_eq!(world.log.job_inputs(&counts_of("elder-v3")).await.unwrap().len(), 2);
}

pub async fn a_clone_is_mended_though_its_input_has_grown(world: &World) {
    regrouping_job(world, "widened").await;
    world.succeed("clone widened first widened2", "is ready").await;
    commit(world, "widened2", "in.widened", 2);
    add_partition(world, "in.widened").await;
    world.succeed("clone widened first widened2", "has run since").await;
}

/// A cut at rest has the offsets of all subtopologies. One that is new may be from after its own task's snapshot.
pub async fn an_inputs_first_commit_during_the_snapshot_is_an_obstacle(world: &World) {
    world.create("more.novice", &[]).await;
    streams_job(world, "novice", &[]).await;
    let before = world.log.job_inputs(&counts_of("novice")).await.unwrap();
    world.writer("more.novice").commit(&[("a", Some("1"))]);
    commit(world, "novice", "more.novice", 1);
    world.succeed("snapshot create novice first", "took").await;
    let mut snapshot = first_snapshot(world, "novice").await;
    snapshot.check_cut().unwrap();
    world.log.complete_cuts(&world.client, before, None, &mut snapshot.parts).await.unwrap();
    let refusal = snapshot.check_cut().unwrap_err().to_string();
    assert!(refusal.contains("began to read a partition of more.novice"), "{refusal}");
}

pub async fn so_is_a_record_that_the_job_reads_and_purges_at_any_step_of_the_check(world: &World) {
    regrouping_job(world, "purging").await;
    let (link, snapshot) = ("purging-by-card-repartition", first_snapshot(world, "purging").await);
    for wakes in 1.. {
        send_plain(world, FutureRecord::to(link).key("a").payload("1")).await;
        let before = world.log.job_inputs(&counts_of("purging")).await.unwrap();
        let mut snapshot = snapshot.clone();
        {
            let mut check =
                pin!(world.log.complete_cuts(&world.client, before, None, &mut snapshot.parts));
            if pause_after(wakes, check.as_mut()).await {
                return assert!(wakes > 5, "it has hardly begun");
            }
            commit(world, "purging", link, wakes as i64);
            world
                .admin
                .delete_records(&at(link, wakes as i64), &AdminOptions::new())
                .await
                .unwrap();
            if check.await.is_err() {
                continue;
            }
        }
        assert!(snapshot.check_cut().is_err(), "no obstacle after {wakes} steps");
    }
}
