//! The events of the built-in scenarios, on a tiny job.

use crate::{Bench, Ended, TINY};

/// Runs the events of the scenario `name` in `seconds`, with `changes` to the tiny job.
async fn run(name: &str, seconds: u64, changes: &[(&str, &str)]) -> Ended {
    let path = format!("{}/../../lab/bench/scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let full = std::fs::read_to_string(path).unwrap();
    let duration = full.lines().find(|line| line.starts_with("duration")).unwrap();
    let events = &full[full.find("[[events]]").unwrap()..full.find("[targets]").unwrap()];
    let mut scenario = TINY.to_owned() + events;
    for (old, new) in changes.iter().chain([&("duration = \"4s\"", duration)]) {
        assert!(scenario.contains(old));
        scenario = scenario.replace(old, new);
    }
    let ended = Bench::start(&scenario, &[&format!("--seconds={seconds}")]).end().await;
    assert!(ended.success);
    assert_eq!(ended.counts(["wrong_answers", "lost_updates", "reopens"]), [0; 3]);
    ended
}

const FOUR_NODES: (&str, &str) = ("[nodes]\ncount = 2", "[nodes]\ncount = 4");

#[tokio::test]
async fn in_a_rebalance_every_task_moves_once_and_every_stale_segment_is_refused() {
    let changes = [("tasks = 4", "tasks = 12"), ("[workers]\ncount = 2", "[workers]\ncount = 3")];
    let ended = run("rebalance", 24, &changes).await;
    let [moves, stale_tried, stale_applied] =
        ended.counts(["moves", "stale_tried", "stale_applied"]);
    assert!(moves == 12 && stale_tried > 0 && stale_applied == 0);
}

#[tokio::test]
async fn in_a_failover_standbys_answer_and_no_tree_passes_its_cap() {
    let ended = run("failover", 36, &[FOUR_NODES]).await;
    let [standby_reads, runs] = ended.counts(["standby_reads", "max_runs"]);
    assert!(standby_reads > 0 && runs <= 12);
}

#[tokio::test]
async fn in_a_rolling_restart_every_node_drains_and_no_task_is_opened_again() {
    let ended = run("rolling-restart", 24, &[]).await;
    assert_eq!(ended.counts(["nodes"]), [3]);
    assert_eq!(ended.output.matches("over after").count(), 3);
}

#[tokio::test]
async fn a_lost_zones_tasks_move_and_lose_nothing_and_little_crosses_zones_before() {
    let changes = [
        ("tasks = 4", "tasks = 24"),
        ("[workload]", "zones = 3\n[workload]"),
        ("[workers]\ncount = 2", "[workers]\ncount = 3\nby_primary = true"),
        ("[nodes]\ncount = 2", "[nodes]\ncount = 3"),
    ];
    let ended = run("zone-loss", 30, &changes).await;
    let report: serde_json::Value = serde_json::from_str(&ended.file("report.json")).unwrap();
    // Without regard to zones it is two thirds. On a busy machine some reads go to standbys.
    assert!(report["cross_zone_share"].as_f64().unwrap() < 0.4, "{report}");
    assert!(ended.counts(["moves"])[0] > 0);
}

#[tokio::test]
async fn in_an_outage_full_tails_block_and_wiped_nodes_lose_nothing() {
    let ended = run("outage", 25, &[("tail = \"8MB\"", "tail = \"300kB\"")]).await;
    let report: serde_json::Value = serde_json::from_str(&ended.file("report.json")).unwrap();
    assert!(report["blocked_task_s"].as_f64().unwrap() > 0.0);
    assert_eq!(ended.output.matches("over after").count(), 2);
}

#[tokio::test]
async fn a_second_job_runs_and_the_moves_after_a_drain_are_counted_but_not_as_needless() {
    let job = "commit_every = \"1s\", commit_size = \"100kB\" } }";
    let drain = format!("{job}\n[[events]]\nat = \"6m\"\nsay = \"A drain.\"\ndo = \"drain_node\"");
    let changes = [
        ("commit_every = \"30s\", commit_size = \"40MB\" } }", &drain[..]),
        ("[targets]", "[targets]\nneedless_moves = { at_most = 0 }"),
    ];
    let ended = run("defaults", 20, &changes).await;
    let [moves, needless] = ended.counts(["node_moves", "needless_moves"]);
    assert!(moves > 0 && needless == 0, "{moves} moves, {needless} needless");
}
