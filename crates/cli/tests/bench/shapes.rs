//! `tidemark bench shapes`, small.

use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;

use crate::BINARY;

const TINY: [&str; 5] = ["--scale=0.004", "--load=5", "--seconds=1", "--warm-up=0", "--parallel=4"];

/// Gives what it printed, and its report.
async fn shapes(dir: &TempDir, args: &[&str]) -> (String, Value) {
    let tmp = TempDir::new().unwrap();
    let mut command = Command::new(BINARY);
    command.args(["bench", "shapes", "--json=report.json"]).args(args).kill_on_drop(true);
    let output = command.current_dir(dir).env("TMPDIR", tmp.path()).output().await.unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{printed}{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(tmp.path().read_dir().unwrap().count(), 0);
    (
        printed,
        serde_json::from_slice(&std::fs::read(dir.path().join("report.json")).unwrap()).unwrap(),
    )
}

/// Each came to its end, with all its checks.
fn assert_all_right(report: &Value, draws: usize) {
    assert_eq!((&report["draws"], &report["wrong_answers"]), (&draws.into(), &0.into()));
    for draw in report["results"].as_array().unwrap() {
        for field in
            ["worker_cores", "node_cores", "control_p99_ms", "reads_checked", "rows_checked"]
        {
            assert!(draw[field].as_f64() > Some(0.0), "no {field} in {draw:#}");
        }
    }
}

#[tokio::test]
async fn tiny_draws_are_checked_and_a_printed_file_runs() {
    let dir = TempDir::new().unwrap();
    let (printed, report) =
        shapes(&dir, &[&["--seed=1", "--only=3,5,7,14"], &TINY[..]].concat()).await;
    assert_all_right(&report, 4);
    assert!(report["control_p99_ms"].is_f64());
    assert!(printed.lines().last().unwrap().starts_with("4 draws, "));

    let file = report["results"][0]["workload"].as_str().unwrap();
    assert!(printed.contains(file));
    std::fs::write(dir.path().join("worst.toml"), file).unwrap();
    let (_, again) = shapes(&dir, &[&["--workload=worst.toml"], &TINY[1..]].concat()).await;
    assert_all_right(&again, 1);
    assert_eq!(again["results"][0]["state_bytes"], report["results"][0]["state_bytes"]);
}

#[tokio::test]
async fn the_built_in_workloads_run_without_a_disk() {
    let names: Vec<_> = tidemark_shapes::BUILT_IN.iter().map(|(name, _)| *name).collect();
    let workloads = format!("--workload={}", names.join(","));
    let args = [&[&workloads, "--no-disk", "--scale=0.004", "--rate=10"], &TINY[2..]].concat();
    assert_all_right(&shapes(&TempDir::new().unwrap(), &args).await.1, names.len());
}

#[tokio::test]
async fn a_draw_that_cannot_hold_its_rate_ends_and_is_unsteady() {
    let args = [&["--workload=latest-rows", "--scale=0.004", "--rate=1e9"], &TINY[2..]].concat();
    let (_, report) = shapes(&TempDir::new().unwrap(), &args).await;
    assert_eq!(report["unsteady_draws"], 1);
    assert!(report["results"][0]["targets_missed"].to_string().contains("rate_held"));
}

#[cfg(feature = "peers")]
#[tokio::test]
async fn rocksdb_gets_the_same_checks() {
    let args = [&["--seed=1", "--only=3,5,7,14", "--against=rocksdb"], &TINY[..]].concat();
    let (_, report) = shapes(&TempDir::new().unwrap(), &args).await;
    assert_all_right(&report, 4);
    assert!(report["results"].as_array().unwrap().iter().all(|it| it["peer_ratio"].is_f64()));
}
