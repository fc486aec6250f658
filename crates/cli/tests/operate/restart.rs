//! SIGTERM, readiness, and a rolling restart.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use tidemark_access::Credentials;
use tidemark_client::{Client, Offset, PartitionId, Range, Store, TaskId, Timestamp};
use tidemark_harness::Process;
use tidemark_s3::Outage;

use crate::background_job::{JOB, Load, key};
use crate::{TIMEOUT, World, eventually, http_client};

const TASKS: u32 = 6;

/// Reads as an external reader, again and again. No offset that it has seen may be lost.
async fn keep_reading(client: &Client) -> ! {
    let mut seen = [Offset::ZERO; TASKS as usize];
    loop {
        for (task, seen) in (0..).zip(&mut seen) {
            let id = PartitionId::new(JOB, "cards", task).unwrap();
            let at = client.reader(id, *seen, TIMEOUT).get(&key(0)).await.unwrap();
            assert!(at.value.is_some() && at.offset >= *seen);
            *seen = at.offset;
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rolling_restart_under_load_fails_no_request() {
    let world = World::start(3, "--flush-age 1s --cache-dir {dir} --cache-size 64MiB").await;
    let (load, reader) =
        (Load::start(&world, TASKS, world.config()).await, Client::new(world.config()));
    load.progress().await;
    let roll = async {
        for node in &world.cluster.nodes {
            assert!(node.terminate(TIMEOUT).await.success(), "{}", node.log_end());
            assert!(node.log_end().contains("gave up the lease"), "{}", node.log_end());
            load.progress().await;
            node.restart().await.unwrap();
            load.progress().await;
        }
    };
    tokio::select! {
        () = roll => {}
        never = keep_reading(&reader) => never,
    }
    load.stop().await;
    world.until_status("Nothing is wrong.").await;
}

#[tokio::test]
async fn a_restarted_node_downloads_no_file_again_and_after_sigterm_no_other_node_does() {
    const ROW_BYTES: usize = 900_000;
    let args = "--flush-age 1s --cache-dir {dir} --cache-size 64MiB --slots 12 --zone z{number}";
    let world = World::start(4, args).await;
    let client = Client::new(world.config());
    let routes = async || {
        let mut routes = Vec::new();
        for index in 0..12 {
            let route = client.locate(&TaskId::new(JOB, index).unwrap()).await.unwrap();
            routes.push((route.primary, route.standby));
        }
        routes
    };
    eventually("each pair of nodes shares a slot", async || {
        let routes = BTreeSet::from_iter(routes().await);
        if routes.len() == 12 { Ok(()) } else { Err(routes) }
    })
    .await;
    let mut tasks = Vec::new();
    for index in 0..12 {
        let mut task = world.open(&client, JOB, index, &["cards"]).await;
        let row = Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(ROW_BYTES));
        task.put(Store(0), &key(0), &row, Timestamp::ZERO).unwrap();
        task.commit(1).await.unwrap();
        tasks.push(task);
    }
    let until_status_has = async |text: &str| {
        eventually(text, async || {
            let ran = world.run("status").await;
            if ran.out.contains(text) { Ok(()) } else { Err(ran) }
        })
        .await
    };
    let until_all_replicas_are_loaded = async || {
        eventually("24 replicas have their files", async || {
            let mut bytes = 0;
            for node in world.cluster.node_addresses() {
                let status = client.status(&node.to_string()).await.map_err(|_| bytes)?;
                bytes += status.metrics["disk_wanted_bytes"] as usize;
            }
            if bytes >= 24 * ROW_BYTES { Ok(()) } else { Err(bytes) }
        })
        .await;
        until_status_has("12/12").await;
    };
    let downloaded = async || {
        let counts = world.cluster.control().counts().await.unwrap();
        (counts.get.bytes + counts.ranged_get.bytes) as usize
    };
    until_all_replicas_are_loaded().await;
    until_status_has("(z3)").await;
    let (before, downloaded_before) = (routes().await, downloaded().await);
    for (node, is_killed) in world.cluster.nodes.iter().zip([false, true]) {
        if !is_killed {
            assert!(node.terminate(TIMEOUT).await.success(), "{}", node.log_end());
            until_status_has("is away").await;
        }
        node.restart().await.unwrap();
        until_all_replicas_are_loaded().await;
        eventually("every role is as it was", async || {
            let routes = routes().await;
            if routes == before { Ok(()) } else { Err(routes) }
        })
        .await;
        let metrics = client.status(&node.address().to_string()).await.unwrap().metrics;
        assert_eq!(["filled_bytes", "background_gets", "miss_gets"].map(|it| metrics[it]), [0; 3]);
        // Others replace a killed node if its lease runs out before it is back.
        let bytes = downloaded().await - downloaded_before;
        assert!(is_killed || bytes < ROW_BYTES, "{bytes}");
    }
}

#[tokio::test]
async fn a_long_scan_outlasts_the_drain_of_its_primary() {
    let world = World::start(2, "").await;
    let client = Client::new(world.config());
    let mut task = world.open(&client, JOB, 0, &["cards"]).await;
    let value = Bytes::from(vec![7; 100_000]);
    (0..50).for_each(|card| task.put(Store(0), &key(card), &value, Timestamp::ZERO).unwrap());
    task.commit(1).await.unwrap();
    let id = PartitionId::new(JOB, "cards", 0).unwrap();
    let reader = client.reader(id.clone(), task.offsets(Store(0)).committed, TIMEOUT);
    let rows = reader.scan(Range::all()).await.unwrap().value;

    let primary = client.locate(&id.task).await.unwrap().primary;
    let primary = world.cluster.nodes.iter().find(|node| node.address().to_string() == primary);
    let scan = async {
        let left =
            async || Some(()).filter(|()| primary.unwrap().log_end().contains("gave up")).ok_or(());
        eventually("the primary has left the cluster", left).await;
        task.put(Store(0), &key(99), b"later", Timestamp::ZERO).unwrap();
        task.commit(2).await.unwrap();
        task.flush().await.unwrap();
        rows.try_collect::<Vec<_>>().await.unwrap()
    };
    let (status, rows) = tokio::join!(primary.unwrap().terminate(TIMEOUT), scan);
    assert!(status.success() && rows.into_iter().map(|row| row.key).eq((0..50).map(key)));
}

async fn until_probes_say(page: &str, wanted: [u16; 2]) {
    let probe = async |path| {
        let url = format!("{page}{path}");
        http_client::send("GET", &url, &Credentials::default(), String::new())
            .await
            .map_or(0, |it| it.0)
    };
    eventually("the probes agree", async || {
        let found = [probe("live").await, probe("ready").await];
        if found == wanted { Ok(()) } else { Err(found) }
    })
    .await;
}

#[tokio::test]
async fn a_node_is_alive_throughout_and_ready_only_between_joining_and_draining() {
    let world = World::start(1, "").await;
    world.set_outage(Some(Outage::Refuse)).await;
    let start = async |name| {
        let args = [
            "node",
            "--listen=127.0.0.1:0",
            "--log-format=json",
            "--storage",
            &world.cluster.storage_url(),
        ];
        let node = Process::start(world.cluster.spec.process(name, args)).await.unwrap();
        let first_line = async || {
            let log = std::fs::read_to_string(&node.spec().log).unwrap();
            serde_json::from_str::<serde_json::Value>(log.lines().next().unwrap_or_default())
        };
        let page =
            eventually("it names its page", first_line).await["page"].as_str().unwrap().to_owned();
        until_probes_say(&page, [200, 503]).await;
        (node, page)
    };
    let ((waiting, _), (node, page)) = (start("waiting").await, start("joining").await);
    assert!(waiting.terminate(TIMEOUT).await.success());
    world.set_outage(None).await;
    until_probes_say(&page, [200, 200]).await;

    world.set_outage(Some(Outage::Refuse)).await;
    world.until_status("critical: object storage has failed for * s").await;
    until_probes_say(&page, [200, 200]).await;
    let watch = async {
        until_probes_say(&page, [200, 503]).await;
        world.set_outage(None).await;
    };
    assert!(tokio::join!(node.terminate(TIMEOUT), watch).0.success());
}
