//! Short chaos runs. `tidemark chaos --seconds 600` with other seeds is the long one.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;
use tidemark_harness::{Cluster, ClusterSpec};

const BINARY: &str = env!("CARGO_BIN_EXE_tidemark");

/// Runs chaos at a rate that two busy cores can bear, and expects no violation.
fn chaos(dir: &Path, args: &[&str]) -> Value {
    let json = dir.join("report.json");
    let mut command = Command::new(BINARY);
    command.args(["chaos", "--tasks", "6", "--rate", "6000"]).args(args);
    let Output { status, stdout, stderr } = command.arg("--json").arg(&json).output().unwrap();
    let [stdout, stderr] = [&stdout, &stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(status.success(), "{stderr}\n{stdout}");
    let report: Value = serde_json::from_slice(&std::fs::read(json).unwrap()).unwrap();
    assert_eq!(report["violations"], 0);
    for kind in ["gets", "ranges", "writes", "commits", "aborts", "segments", "external_reads"] {
        assert!(report["checked"][kind].as_u64() > Some(0), "no {kind} were checked");
    }
    report
}

fn faults(report: &Value) -> u64 {
    report["faults"].as_object().unwrap().values().filter_map(Value::as_u64).sum()
}

#[test]
fn the_promises_hold_under_faults() {
    let dir = tempfile::tempdir().unwrap();
    let report = chaos(dir.path(), &["--seconds", "30", "--seed", "1"]);
    assert!(faults(&report) > 0, "{report}");
}

#[test]
fn the_promises_hold_for_a_stream_jobs_keys_and_calls() {
    let dir = tempfile::tempdir().unwrap();
    let report = chaos(dir.path(), &["--seconds", "15", "--seed", "3", "--streams"]);
    assert!(faults(&report) > 0, "{report}");
}

#[test]
fn the_promises_hold_for_the_members_of_a_family() {
    let dir = tempfile::tempdir().unwrap();
    let report = chaos(dir.path(), &["--seconds", "15", "--seed", "5", "--family"]);
    assert!(faults(&report) > 0, "{report}");
}

#[test]
fn the_promises_hold_when_nodes_die_wake_and_start_anew() {
    let dir = tempfile::tempdir().unwrap();
    let kinds = "planner_kill,node_stop,cluster_recreated,node_drain_and_join";
    let report = chaos(dir.path(), &["--seconds", "20", "--seed", "7", "--faults", kinds]);
    assert!(faults(&report) > 0, "{report}");
}

/// A run with only this fault, so that no order of faults, and no slow machine, can leave it out.
fn only(fault: &str) {
    let dir = tempfile::tempdir().unwrap();
    let report = chaos(dir.path(), &["--seconds", "15", "--seed", "2", "--faults", fault]);
    assert!(report["faults"][fault].as_u64() > Some(0), "{report}");
}

#[test]
fn the_promises_hold_when_the_planner_is_killed() {
    only("planner_kill");
}

#[test]
fn no_task_gets_an_error_while_nodes_are_killed_and_drained() {
    let dir = tempfile::tempdir().unwrap();
    let kinds = "node_kill,node_drain_and_join";
    let report = chaos(dir.path(), &["--seconds", "15", "--seed", "4", "--faults", kinds]);
    assert!(faults(&report) > 0, "{report}");
}

#[test]
fn the_promises_hold_when_the_planner_is_stopped() {
    only("planner_stop");
}

#[test]
fn a_store_that_is_dropped_before_every_node_restarts_loses_its_files() {
    only("store_drop_before_a_restart");
}

#[test]
fn the_promises_hold_when_a_node_starts_on_a_copy_of_the_bucket() {
    only("bucket_copied");
}

#[test]
fn the_promises_hold_when_the_cluster_is_recreated() {
    only("cluster_recreated");
}

#[test]
fn the_promises_hold_when_one_copy_of_each_bundle_is_damaged() {
    only("bundles_damaged");
}

#[test]
fn the_promises_hold_when_the_nodes_share_a_slow_link_to_storage() {
    only("storage_link_is_slow");
}

#[test]
fn a_node_whose_storage_answers_late_loses_its_tasks() {
    only("node_storage_is_late");
}

#[test]
fn a_node_that_nobody_reaches_loses_its_tasks() {
    only("node_is_unreachable");
}

#[test]
fn the_promises_hold_while_workers_reach_a_node_only_through_its_standbys() {
    only("workers_cannot_reach_a_node");
}

#[test]
fn the_promises_hold_while_other_jobs_come_and_go() {
    only("stores_come_and_go");
}

#[test]
fn the_promises_hold_when_nodes_are_killed_in_a_snapshot_a_backup_a_clone_and_a_restore() {
    only("node_kills_in_a_backup");
}

#[tokio::test]
async fn the_load_and_the_checker_run_against_a_cluster_started_by_hand() {
    let dir = tempfile::tempdir().unwrap();
    let mut spec = ClusterSpec::new(BINARY, dir.path());
    spec.node_args = ["--flush-age", "1s", "--delete-grace", "1s"].map(String::from).into();
    let cluster = Cluster::start(spec).await.unwrap();
    let [node, log, s3] =
        [&cluster.nodes, &cluster.logs, &cluster.s3].map(|all| all[0].address().to_string());
    let report =
        chaos(dir.path(), &["--seconds", "5", "--nodes", &node, "--log", &log, "--s3", &s3]);
    assert_eq!(report["faults"]["node_kill"], 0);
}
