//! What `tidemark status` says of each fault.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use tidemark_client::{Client, Config, Offset, PartitionId, Store, Timestamp};
use tidemark_env::Env;
use tidemark_protocol::wire::{Replies, Requests};
use tidemark_rpc::{Broken, Frames, Network};
use tidemark_s3::{Faults, Outage};

use crate::background_job::{JOB, Load, key};
use crate::{CARD, TIMEOUT, World, eventually};

const WELL: &str = "Nothing is wrong.";

#[tokio::test]
async fn a_sound_cluster_shows_each_jobs_offsets_hits_standbys_and_cost() {
    // Bundles are shared, so a job's own cost is that of its objects.
    let world = World::start(2, "--piece-size 0").await;
    let client = Client::new(Config { cache_bytes: 0, ..world.config() });
    let mut task = world.open(&client, JOB, 0, &["cards"]).await;
    let _idle = world.open(&client, "idle", 0, &["a", "b"]).await;
    let mut offsets = Vec::new();
    for card in 0..2 {
        task.flush().await.unwrap();
        task.put(Store(0), &key(card), b"value", Timestamp::ZERO).unwrap();
        task.commit(card).await.unwrap();
        offsets.push(task.offsets(Store(0)).committed.0);
    }
    task.flush().await.unwrap();
    eventually("the figures are in", async || {
        world.run(&format!("get fraud/cards/0 {CARD}-000")).await.expect(0, "value");
        let status = world.json("status").await;
        let (job, idle) = (&status["jobs"][0], &status["jobs"][1]);
        let usd = |job: &serde_json::Value| job["request_usd_per_month"].as_f64().unwrap_or(0.0);
        let is_in = [&job["applied"], &job["unflushed"]] == [offsets[1], 0].each_ref()
            && job["memory_hit_rate"].as_f64() > Some(0.0)
            && (job["warm_standbys"] == 1 && idle["warm_standbys"] == 2)
            && (job["max_runs"].as_u64() > Some(0) && idle["reads_per_s"] == 0.0)
            && ["cores", "read_bytes_per_s", "read_p99_ms"]
                .iter()
                .all(|it| job[it].as_f64() > Some(0.0))
            && (idle["read_bytes_per_s"] == 0.0 && idle["read_p99_ms"].is_null())
            && (0.0 < usd(job) && usd(job) + usd(idle) < usd(&status["total"]));
        if is_in { Ok(()) } else { Err(status) }
    })
    .await;
    let end = offsets[1];
    world.until_status(&format!("fraud * * {end} 0 0 * * * * 1/1 *")).await;
    assert_eq!(world.json("stores fraud").await[0]["durable"], end);
    assert_eq!(world.until_status(WELL).await.code, 0);
    world.run("status frodo").await.expect(3, "No partition of job frodo is loaded");
    let one = world.run("status fraud").await;
    assert!(one.out.contains("fraud/cards/0") && !one.out.contains("idle"), "{one:#?}");
}

#[tokio::test]
async fn an_outage_holds_writes_back_and_is_named_as_the_cause() {
    let world = World::start(2, "--flush-age 1s").await;
    let load = Load::start(&world, 2, world.config()).await;
    for outage in [Outage::Refuse, Outage::Hang] {
        load.progress().await;
        world.set_outage(Some(outage)).await;
        let sentence =
            "critical: writes to job fraud are stalled: object storage has failed for * s";
        assert_eq!(world.until_status(sentence).await.code, 7);
        assert!(world.json("status").await["jobs"][0]["lag"].as_u64() > Some(0));
        world.set_outage(None).await;
        world.until_status(WELL).await;
    }
    load.stop().await;
    let logs = world.node_logs();
    assert!(logs.contains("object storage is failing") && !logs.contains(CARD), "{logs}");
}

#[tokio::test]
async fn tails_that_fill_in_an_outage_are_told_of() {
    let world = World::start(1, "").await;
    let load = Load::start(&world, 1, Config { tail_bytes: 16 << 10, ..world.config() }).await;
    load.progress().await;
    world.set_outage(Some(Outage::Refuse)).await;
    let blocked = "critical: tasks of job fraud are blocked with full tails:";
    world.until_status(&format!("{blocked} object storage has failed for * s")).await;
    world.set_outage(None).await;
    world.until_status(WELL).await.expect(0, "only one node, so no partition has a standby");
    load.stop().await;
}

#[tokio::test]
async fn storage_that_fails_now_and_then_is_a_warning() {
    let world = World::start(2, "").await;
    let faults = Faults { error_rate: 0.2, ..Faults::default() };
    world.cluster.control().set_faults(&faults).await.unwrap();
    world.until_status("warning: * of requests to object storage fail").await;
}

/// The lease is long, so that the node stays a member for as long as it takes to look.
#[tokio::test]
async fn a_frozen_node_is_named_and_leaves_its_partitions_with_a_cold_standby() {
    let world = World::start(2, "--flush-age 1s --lease 60s").await;
    let load = Load::start(&world, 1, world.config()).await;
    let standby = eventually("there is a standby", async || {
        let status = world.json("status fraud").await;
        (0..2).find(|&node| status["partitions"][0]["standby"] == world.address(node)).ok_or(status)
    })
    .await;
    world.cluster.nodes[standby].pause();
    let effect = "its tasks read from standbys until others take over";
    world
        .until_status(&format!(
            "warning: node {} does not answer: {effect}",
            world.address(standby)
        ))
        .await;
    let cold = "the standby is cold for 1 of 1 partitions, and has been for * s";
    world.until_status(&format!("warning: a failover of job fraud would be slow: {cold}")).await;
    world.cluster.nodes[standby].resume();
    world.until_status(WELL).await;
    load.stop().await;
}

/// The lease is long, so that the dead member stays one for as long as it takes to look.
#[tokio::test]
async fn a_node_that_is_restarted_at_once_is_named_until_its_tasks_are_taken_over() {
    let world = World::start(2, "--lease 60s").await;
    // Nobody would admit the planner's next process before its lease has run out.
    let node = eventually("both nodes serve", async || {
        let status = world.json("status").await;
        let nodes = status["nodes"].as_array().cloned().unwrap_or_default();
        let serving = nodes.iter().filter(|node| node["state"] == "serving");
        let (planners, others): (Vec<_>, Vec<_>) = serving.partition(|it| it["planner"] == true);
        let other = others.first().filter(|_| planners.len() == 1);
        (0..2).find(|&at| other.is_some_and(|it| it["address"] == world.address(at))).ok_or(status)
    })
    .await;
    world.cluster.nodes[node].kill().await;
    world.cluster.nodes[node].restart().await.unwrap();
    let effect = "its earlier tasks read from standbys until others take over";
    let warning = format!("warning: node {} was restarted: {effect}", world.address(node));
    world.until_status(&warning).await;
}

#[tokio::test]
async fn a_manifest_that_verify_has_found_corrupt_is_named() {
    let world = World::start(1, "").await;
    let _task = world.open(&Client::new(world.config()), JOB, 0, &["cards"]).await;
    let path = "manifests/fraud/cards/0";
    world.cluster.lose_manifest("fraud/cards/0").await.unwrap();
    let log = world.cluster.logs[0].address();
    world.run(&format!("verify fraud --logs {log}")).await.expect(5, path);
    let status = world.run("status").await;
    status.expect(7, &format!("object {path} is corrupt or missing"));
}

#[tokio::test]
async fn compactions_that_are_held_are_told_as_debt() {
    let world = World::start(1, "").await;
    let client = Client::new(world.config());
    client.limit_compactions(&world.address(0), Some(1)).await.unwrap();
    let mut task = world.open(&client, JOB, 0, &["cards"]).await;
    for card in 0..30 {
        task.put(Store(0), &key(card), &[0; 1000], Timestamp::ZERO).unwrap();
        task.commit(card).await.unwrap();
        task.flush().await.unwrap();
    }
    world.until_status("warning: compactions of job fraud are behind: a tree has 12 runs").await;
    client.limit_compactions(&world.address(0), None).await.unwrap();
    world.until_status(WELL).await;
}

#[tokio::test]
async fn a_standby_that_does_not_fit_its_disk_is_told_of() {
    let world = World::start(2, "--cache-dir {dir} --cache-size 1MiB").await;
    let mut task = world.open(&Client::new(world.config()), JOB, 0, &["cards"]).await;
    let noise: Vec<_> = std::iter::repeat_with(|| fastrand::u8(..)).take(2 << 20).collect();
    task.put(Store(0), &key(0), &noise, Timestamp::ZERO).unwrap();
    task.commit(1).await.unwrap();
    task.flush().await.unwrap();
    let lack = "too little disk for all standbys, so a failover would be slow";
    world.until_status(&format!("warning: node * has {lack}")).await;
}

#[tokio::test]
async fn reads_that_no_cache_holds_are_told_of_with_their_store() {
    let world = World::start(1, "--tree-memory 4MiB").await;
    let client = Client::new(Config { cache_bytes: 0, ..world.config() });
    let mut task = world.open(&client, JOB, 0, &["cards", "rules"]).await;
    task.put(Store(1), &key(0), b"value", Timestamp::ZERO).unwrap();
    for card in 0..4000 {
        task.put(Store(0), &key(card), &[0; 4000], Timestamp::ZERO).unwrap();
        if card % 100 == 99 {
            task.commit(card).await.unwrap();
        }
    }
    task.flush().await.unwrap();
    let [cards, rules] = ["cards", "rules"].map(|store| {
        client.reader(PartitionId::new(JOB, store, 0).unwrap(), Offset::ZERO, TIMEOUT)
    });
    // Both stores are read equally often, but only one is too large for memory.
    let read = async {
        loop {
            cards.get(&key(fastrand::u64(..4000))).await.unwrap();
            rules.get(&key(0)).await.unwrap();
        }
    };
    let series = "tidemark_store_misses_per_second{stream_job=\"fraud\",store=\"cards\"}";
    let told = async {
        let cause = "wait for object storage, above all on store cards";
        world
            .until_status(&format!("warning: reads of job fraud are slow: * of them {cause}"))
            .await;
        world.metrics(series).await;
    };
    tokio::select! {
        () = told => {}
        () = read => {}
    }
    eventually("the series ends with the misses", async || {
        let metrics = world.metrics("tidemark_job_misses_total").await;
        if metrics.contains(series) { Err(metrics) } else { Ok(()) }
    })
    .await;
}

#[tokio::test]
async fn a_corrupt_placement_is_named_and_reset_under_load() {
    let world = World::start(2, "--flush-age 1s").await;
    let load = Load::start(&world, 4, world.config()).await;
    world.run("reset-placement --yes").await.expect(0, "the placement is intact");
    world.cluster.storage().put("cluster/placement", "noise noise noise".into()).await.unwrap();
    let effect = "so no node can join or take over: run `tidemark reset-placement`";
    world.until_status(&format!("critical: the placement is corrupt or missing, {effect}")).await;
    // Nothing in the bucket shows whether a node with a longer lease has lost its lease object.
    world.run("reset-placement --yes").await.expect(2, "give --lease");
    world.answer("reset-placement --lease 4s", "no\n").await.expect(1, "nothing was changed");
    world.answer("reset-placement --lease 4s", "reset\n").await.expect(0, "the placement is reset");
    world.until_status("fraud * * * * 0 * * * * 4/4 *").await;
    world.until_status(WELL).await;
    load.stop().await;
}

/// Each message of replies takes 20 ms.
struct SlowNetwork(Frames);

impl Network for SlowNetwork {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        let late = |replies| tokio::time::sleep(Duration::from_millis(20)).map(|()| replies);
        self.0.connect(address, requests).then(late).boxed()
    }
}

#[tokio::test]
async fn reads_that_are_slow_only_on_their_way_to_the_worker_are_reported() {
    let world = World::start(1, "").await;
    let config = Config { cache_bytes: 0, ..world.config() };
    let network = Arc::new(SlowNetwork(Frames::new(config.credentials.clone())));
    let client = Client::on(Env::system(), network, config);
    let mut task = world.open(&client, JOB, 0, &["cards"]).await;
    task.put(Store(0), &key(0), b"value", Timestamp::ZERO).unwrap();
    task.commit(0).await.unwrap();
    task.flush().await.unwrap();
    let read = async {
        loop {
            task.get(Store(0), &key(0)).await.unwrap();
            tokio::task::yield_now().await;
        }
    };
    let told = async {
        let warning = "warning: reads of job fraud are slow: 100% take over 10 ms in its workers, \
             though not inside a node: check the network, and both sides' CPU";
        assert_eq!(world.until_status(warning).await.code, 7);
        assert!(world.json("status").await["jobs"][0]["worker_read_p99_ms"].as_f64() > Some(16.0));
        world.metrics("tidemark_job_slow_worker_reads_total{stream_job=\"fraud\"}").await;
        world.until_status("fraud/0 * * * * * * 0% 0%").await.expect(7, "SLOWEST TASK");
        let slowest = &world.json("status").await["slowest_tasks"][0];
        let in_transit = slowest["waiting_for"]["transit"].as_f64();
        assert!(in_transit > slowest["waiting"].as_f64().map(|all| all / 2.0), "{slowest}");
        let labels = r#"stream_job="fraud",task="0",reason="transit""#;
        world.metrics(&format!("tidemark_task_wait_share{{{labels}}}")).await;
    };
    tokio::select! {
        () = told => {}
        () = read => {}
    }
    world.until_status(WELL).await;
}
