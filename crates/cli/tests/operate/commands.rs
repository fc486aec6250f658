//! `get`, `scan`, `stores`, `drop`, `drain`, `inspect`, `completions`, and exit codes.

use serde_json::{Value, json};
use tidemark_client::{Client, Error, Store, Task, Timestamp};
use tidemark_harness::Process;
use tidemark_log::LogClient;
use tidemark_s3::Outage;
use tokio::process::Command;

use crate::background_job::{JOB, key};
use crate::{BINARY, CARD, World, eventually, run};

/// Two tasks of two stores, with rows in `fraud/cards/0`, whose owner is returned.
async fn filled(nodes: usize) -> (World, Task) {
    let world = World::start(nodes, "").await;
    let client = Client::new(world.config());
    world.open(&client, JOB, 1, &["cards", "seen"]).await;
    world.open(&client, "fraud.v2", 0, &["cards"]).await;
    let mut task = world.open(&client, JOB, 0, &["cards", "seen"]).await;
    for (key, value) in
        [(&b"a1"[..], &b"one"[..]), (b"a2", b""), (b"b\xff", b"x\ty"), (&key(0), CARD.as_bytes())]
    {
        task.put(Store(0), key, value, Timestamp(5)).unwrap();
    }
    task.commit(1).await.unwrap();
    task.flush().await.unwrap();
    (world, task)
}

#[tokio::test]
async fn get_and_scan_print_rows_as_text_hex_or_json() {
    let (world, task) = filled(1).await;
    let offset = task.offsets(Store(0)).committed.0;
    for (args, code, out) in [
        ("get fraud/cards/0 a1", 0, "one\n"),
        ("get fraud/cards/0 a2", 0, "\n"),
        ("get fraud/cards/0 b\\xff", 0, "x\\x09y\n"),
        ("get fraud/cards/0 62ff --hex", 0, "780979\n"),
        ("get fraud/cards/0 a3", 3, ""),
        ("get fraud/nothing/0 a1", 3, ""),
        ("get fraud/cards a1", 0, "one\n"),
        ("get fraud a1", 2, ""),
        ("scan fraud/cards/0 --prefix a", 0, "a1\tone\na2\t\n"),
        ("scan fraud/cards/0 --from a2 --to c --reverse", 0, "b\\xff\tx\\x09y\na2\t\n"),
        ("scan fraud/cards/0 --from 61 --limit 1 --hex", 0, "6131\t6f6e65\n"),
        ("scan fraud/seen/0", 0, ""),
    ] {
        let ran = world.run(args).await;
        assert_eq!((ran.code, ran.out.as_str()), (code, out), "{args}: {ran:?}");
    }
    let row = json!({"offset": offset, "key": "a1", "value": "one"});
    assert_eq!(world.json("get fraud/cards/0 a1").await, row);
    assert_eq!(world.json("scan fraud/cards/0 --prefix a1").await, row);
    assert_eq!(world.json("get fraud/cards/0 a3").await["value"], Value::Null);
    let mistyped = world.run(&format!("get fraud/cards/0 {CARD}z --hex")).await;
    assert!(mistyped.code == 2 && !mistyped.err.contains(CARD), "{mistyped:?}");
}

#[tokio::test]
async fn a_read_waits_for_the_offset_that_it_names() {
    let (world, mut task) = filled(1).await;
    let next = task.offsets(Store(0)).committed.0 + 1;
    let args = |wait| format!("get fraud/cards/0 a1 --at-least {next} --wait {wait}");
    world.run(&args("10ms")).await.expect(4, &format!("the read needs {next}"));
    let commit = async {
        task.put(Store(0), b"a1", b"later", Timestamp(6)).unwrap();
        task.commit(2).await.unwrap();
    };
    let patient = args("2m");
    tokio::join!(world.run(&patient), commit).0.expect(0, "later");
}

#[tokio::test]
async fn drop_asks_first_and_takes_only_what_it_was_told() {
    let (world, mut task) = filled(1).await;
    let listed = async || {
        let stores = world.json("stores").await;
        let name =
            |it: &Value| format!("{}/{}{}", it["job"], it["store"], it["tasks"]).replace('"', "");
        stores.as_array().unwrap().iter().map(name).collect::<Vec<_>>().join(" ")
    };
    world.run("drop fraud").await.expect(1, "give --yes");
    world.answer("drop fraud/cards", "y\n").await.expect(1, "all rows of 2 partitions");
    assert_eq!(listed().await, "fraud/cards[0,1] fraud/seen[0,1] fraud.v2/cards[0]");

    world.answer("drop fraud/cards", "fraud/cards\n").await.expect(0, "dropped 2 partitions");
    assert_eq!(world.json("drop fraud/seen/1 --yes").await, json!({"dropped": ["fraud/seen/1"]}));
    assert_eq!(listed().await, "fraud/seen[0] fraud.v2/cards[0]");
    world.run("drop fraud/cards --yes").await.expect(3, "there is no fraud/cards");
    task.put(Store(0), b"a1", b"too late", Timestamp(6)).unwrap();
    let outcome = async { task.commit(2).await.and(task.flush().await) };
    assert!(matches!(outcome.await, Err(Error::Fenced(_))));

    // A node that has just started has loaded nothing.
    world.cluster.nodes[0].restart().await.unwrap();
    world.run("drop fraud --yes").await.expect(0, "dropped 1 partition of fraud");
    world.run("stores").await.expect(0, "fraud.v2/cards");
    world.run("stores fraud").await.expect(0, "There is no store.");
}

#[tokio::test]
async fn inspect_needs_no_node_tells_no_key_and_finds_damage() {
    let (world, task) = filled(1).await;
    world.cluster.nodes[0].kill().await;
    world.run("stores").await.expect(4, "cannot reach the node");
    let manifest = world.json("inspect fraud/cards/0").await;
    assert_eq!(manifest, world.json("inspect manifests/fraud/cards/0").await);
    assert_eq!(manifest["durable"], task.offsets(Store(0)).committed.0);
    let path = manifest["runs"][0][0]["path"].as_str().unwrap();
    assert_eq!(world.json(&format!("inspect {path}")).await["rows"], 4);
    let text = world.run("inspect fraud/cards/0").await.out;
    assert!(text.contains(path) && !text.contains(CARD) && !manifest.to_string().contains(CARD));
    world.run("inspect fraud/cards/9").await.expect(3, "never opened");
    world.run(&format!("inspect {path}0")).await.expect(3, "does not name this file");
    let elsewhere = format!("inspect fraud/cards/0 --storage {}/typo", world.cluster.storage_url());
    world.run(&elsewhere).await.expect(3, "no cluster");
    assert_eq!(world.cluster.storage().list("typo").await.unwrap(), []);

    world.cluster.corrupt_piece(&"fraud/cards/0".parse().unwrap(), path).await.unwrap();
    world.run(&format!("inspect {path}")).await.expect(5, "neither copy of its bundle");
    world.cluster.lose_manifest("fraud/seen/1").await.unwrap();
    world.run("inspect fraud/seen/1").await.expect(5, "manifests/fraud/seen/1");
    world.run("stores").await.expect(5, "the manifest of fraud/seen/1 is corrupt");
    world.run("get fraud/cards/0 a1").await.expect(5, path);
    let sentence = format!("critical: object {path} is corrupt or missing: rebuild its partition");
    world.until_status(&sentence).await;
    world.run("drop fraud --yes").await.expect(0, "dropped 4 partitions");
    world.until_status("Nothing is wrong.").await;
    assert!(!world.node_logs().contains(CARD));
}

#[tokio::test]
async fn drain_waits_for_the_node_to_leave_and_asks_before_it_takes_the_last() {
    let (world, _task) = filled(2).await;
    world.run(&format!("drain {}", world.address(0))).await.expect(0, "has left");
    assert_eq!(world.json("status").await["nodes"].as_array().unwrap().len(), 1);
    assert!(world.cluster.nodes[0].wait().await.success());
    world.run(&format!("drain {}", world.address(0))).await.expect(4, "cannot reach");
    world.run(&format!("drain {}", world.address(1))).await.expect(1, "No other node");
    world.run("get fraud/cards/0 a1").await.expect(0, "one");
    world.run(&format!("drain {} --yes", world.address(1))).await.expect(0, "has left");
    assert!(world.cluster.nodes[1].wait().await.success());
}

async fn until_a_node_is(world: &World, state: &str) {
    let has_state = async || {
        let ran = world.run("status --json").await;
        if ran.out.contains(&format!("\"{state}\"")) { Ok(()) } else { Err(ran) }
    };
    eventually(state, has_state).await;
}

#[tokio::test]
async fn drain_does_not_take_a_crash_and_a_restart_for_a_departure() {
    let (world, _task) = filled(1).await;
    let node = &world.cluster.nodes[0];
    world.cluster.s3[0].pause();
    // Until a renewal hangs, the last node can give up its partitions without storage.
    until_a_node_is(&world, "lapsed").await;
    let args = ["drain", &world.address(0), "--yes", "--wait", "2m"];
    let drain = Process::start(world.cluster.spec.process("drain", args)).await.unwrap();
    until_a_node_is(&world, "draining").await;
    // Or it might see the port closed, and then the last node has indeed left.
    drain.pause();
    node.kill().await;
    world.cluster.s3[0].resume();
    node.restart().await.unwrap();
    drain.resume();
    assert_eq!(drain.wait().await.code(), Some(4), "{}", drain.log_end());
    assert!(drain.log_end().contains("cannot tell whether"), "{}", drain.log_end());
}

/// Drains the first node, which cannot finish without storage, and then loses all nodes.
async fn drain_and_lose_sight(node_count: usize, lose: impl AsyncFn(&Process)) {
    let (world, _task) = filled(node_count).await;
    world.set_outage(Some(Outage::Refuse)).await;
    let lose_all = async {
        until_a_node_is(&world, "draining").await;
        for node in &world.cluster.nodes {
            lose(node).await;
        }
    };
    let drain = format!("drain {} --yes", world.address(0));
    let (ran, ()) = tokio::join!(world.run(&drain), lose_all);
    ran.expect(4, "cannot tell whether");
}

#[tokio::test]
async fn drain_does_not_take_silence_for_a_departure() {
    let pause = async |node: &Process| node.pause();
    tokio::join!(drain_and_lose_sight(1, pause), drain_and_lose_sight(2, pause));
}

#[tokio::test]
async fn drain_does_not_take_closed_ports_for_a_departure_if_a_node_was_to_stay() {
    drain_and_lose_sight(2, Process::kill).await;
}

#[tokio::test]
async fn a_wrong_argument_and_an_unknown_job_have_their_own_exit_codes() {
    let world = World::start(1, "").await;
    world.run("node --memory 1KiB").await.expect(2, "--memory must be at least");
    for command in ["chaos --seconds", "bench failover --seconds", "bench failover --warm-up"] {
        world.run(&format!("{command} {}", u64::MAX)).await.expect(2, "is not in");
    }
    world.run("node --listen 127.0.0.1:0 --storage nowhere").await.expect(2, "try s3://");
    let log = world.cluster.logs[0].address();
    world.run(&format!("verify nothing --logs {log}")).await.expect(3, "no job named");
}

#[tokio::test]
async fn a_rebuild_that_is_refused_does_not_blame_its_arguments() {
    let (world, task) = filled(1).await;
    let log = world.cluster.logs[0].address();
    let (id, end) = ("fraud/cards/0".parse().unwrap(), task.offsets(Store(0)).committed);
    LogClient::new([log.to_string()]).trim(&id, end).await.unwrap();
    world.run(&format!("rebuild {id} --logs {log}")).await.expect(1, "no longer covers");
}

#[tokio::test]
async fn verify_exits_with_8_if_it_leaves_a_partition_uncompared() {
    let (world, task) = filled(1).await;
    let log = world.cluster.logs[0].address();
    let verify = format!("verify fraud --logs {log}");
    world.run(&verify).await.expect(0, "0 not compared");
    let (id, end) = ("fraud/cards/0".parse().unwrap(), task.offsets(Store(0)).committed);
    LogClient::new([log.to_string()]).trim(&id, end).await.unwrap();
    world.run(&verify).await.expect(8, "1 not compared");
}

#[tokio::test]
async fn bash_completes_commands_and_flags() {
    let script = r#"source <("$0" completions bash); COMP_WORDS=(tidemark "$@"); COMP_CWORD=$#
        _tidemark tidemark "${COMP_WORDS[-1]}" "${COMP_WORDS[-2]}"; echo "${COMPREPLY[@]}""#;
    for (typed, offered) in [(&["insp"][..], "inspect\n"), (&["scan", "--at"], "--at-least\n")] {
        let ran = run(Command::new("bash").args(["-c", script, BINARY]).args(typed), "").await;
        assert_eq!(ran.out, offered, "{ran:?}");
    }
}

#[tokio::test]
async fn stores_believes_no_seed_that_has_no_lease_and_none_of_two_clusters() {
    let ((world, _task), other) = tokio::join!(filled(1), World::start(1, ""));
    let both = format!("stores fraud --nodes {},{}", other.address(0), world.address(0));
    let is_refused = async || {
        let ran = world.run(&both).await;
        if ran.err.contains("of different clusters") { Ok(()) } else { Err(ran) }
    };
    eventually("both answer in time", is_refused).await;

    // To a node that is too old for the cluster's format, the placement looks like this.
    let storage = other.cluster.storage();
    storage.put("cluster/placement", "unreadable".into()).await.unwrap();
    for lease in storage.list("cluster/leases").await.unwrap() {
        storage.put(&lease.path, "ended".into()).await.unwrap();
    }
    let is_out = async || {
        let ran = other.run("stores --timeout 1s").await;
        if ran.err.contains("not a member") { Ok(()) } else { Err(ran) }
    };
    eventually("it has left its cluster", is_out).await;
    world.run(&both).await.expect(0, "cards");
}
