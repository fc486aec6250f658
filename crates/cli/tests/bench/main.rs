//! `tidemark bench`, small. These tests assert counts and never times.

mod corrupting_proxy;
mod distributed;
mod faults;
mod kept_job;
mod shapes;

use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tidemark_harness::{Cluster, ClusterSpec, Process};
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::net::TcpListener;
use tokio::process::{Child, ChildStderr, Command};

const BINARY: &str = env!("CARGO_BIN_EXE_tidemark");
const TINY: &str = include_str!("tiny.toml");

struct Bench {
    dir: TempDir,
    child: Child,
    stderr: Lines<BufReader<ChildStderr>>,
}

struct Ended {
    dir: TempDir,
    success: bool,
    output: String,
}

impl Bench {
    fn start(scenario: &str, args: &[&str]) -> Self {
        let dir = TempDir::new().unwrap();
        std::fs::write(dir.path().join("scenario.toml"), scenario).unwrap();
        std::fs::create_dir(dir.path().join("tmp")).unwrap();
        let mut child = Command::new(BINARY)
            .args(["bench", "scenario.toml", "--json=report.json", "--html=report.html"])
            .args(args)
            .current_dir(dir.path())
            .env("TMPDIR", dir.path().join("tmp"))
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let stderr = BufReader::new(child.stderr.take().unwrap()).lines();
        Self { dir, child, stderr }
    }

    /// The rest of the next line that starts with `start`.
    async fn says(&mut self, start: &str) -> String {
        let mut said = String::new();
        while let Some(line) = self.stderr.next_line().await.unwrap() {
            if let Some(rest) = line.strip_prefix(start) {
                return rest.into();
            }
            said += &line;
        }
        panic!("it never said {start:?}, but: {said}");
    }

    async fn end(mut self) -> Ended {
        let mut output = String::new();
        while let Some(line) = self.stderr.next_line().await.unwrap() {
            output += &(line + "\n");
        }
        let ended = self.child.wait_with_output().await.unwrap();
        output += &String::from_utf8_lossy(&ended.stdout);
        println!("{output}");
        assert_eq!(self.dir.path().join("tmp").read_dir().unwrap().count(), 0);
        Ended { dir: self.dir, success: ended.status.success(), output }
    }
}

impl Ended {
    fn file(&self, name: &str) -> String {
        std::fs::read_to_string(self.dir.path().join(name)).unwrap()
    }

    fn number(&self, field: &str) -> Option<f64> {
        serde_json::from_str::<Value>(&self.file("report.json")).unwrap()[field].as_f64()
    }

    /// One column of a table of where the time went.
    fn column(&self, table: &str, column: &str) -> Vec<Value> {
        let report: Value = serde_json::from_str(&self.file("report.json")).unwrap();
        let rows = report["where_the_time_went"][table].as_array().unwrap();
        rows.iter().map(|row| row[column].clone()).collect()
    }

    fn counts<const N: usize>(&self, fields: [&str; N]) -> [u64; N] {
        let report: Value = serde_json::from_str(&self.file("report.json")).unwrap();
        fields.map(|field| report[field].as_u64().unwrap_or_else(|| panic!("no {field}")))
    }
}

#[tokio::test]
async fn a_run_checks_everything_and_a_missed_target_is_no_error() {
    let ended = Bench::start(TINY, &["--seed=7"]).end().await;
    assert!(ended.success && ended.output.contains("MISSED"));
    let exact = ["seed", "tasks", "wrong_answers", "lost_updates", "reads_unchecked"];
    assert_eq!(ended.counts(exact), [7, 4, 0, 0, 0]);
    let [reads, rows, runs] = ended.counts(["reads_checked", "rows_checked", "max_runs"]);
    assert!(reads > 0 && (1..=12).contains(&runs));
    // Every card, and two rows for each of the 1,800 payments within retention that is no repeat.
    assert!((2000 + 3300..2000 + 3600).contains(&rows), "{rows}");
    assert!(ended.number("control_p99_ms").is_some() && ended.number("control_cores") > Some(0.0));
    let by_payment = ["lookups_per_payment", "written_bytes_per_payment"];
    for field in by_payment.into_iter().chain(["lookups_received_over_asked", "worst_task_lag_s"]) {
        assert!(ended.number(field) > Some(0.0), "{field}");
    }
    assert!(ended.number("disk_reads_per_payment").and(ended.number("light_late_share")).is_some());
    assert!(ended.output.contains("| why the last was last |"));
    assert_eq!(ended.column("limits", "figure").len(), 6);
    assert_eq!(ended.column("phases", "tasks"), [4, 4]);
    #[cfg(target_os = "linux")]
    assert!(ended.column("machines", "runs").contains(&"nodes and workers".into()));
    assert_eq!(ended.file("report.html").matches("<g ").count(), 7);
}

#[tokio::test]
async fn cpu_is_compared_with_a_baseline_only_at_the_same_rate() {
    let run = async |offered: u64| {
        let file = tempfile::NamedTempFile::new().unwrap();
        let baseline = serde_json::json!({
            "payments_per_s": 0.125,
            "payments_per_core_s": 0.5,
            "offered_payments_per_s": offered,
            "applied_per_node_per_s": 0.25,
        });
        std::fs::write(&file, baseline.to_string()).unwrap();
        let arg = format!("--baseline={}", file.path().display());
        Bench::start(TINY, &[&arg, "--cache-on-tmpfs"]).end().await
    };
    let (same, other) = tokio::join!(run(600), run(300));
    let ratio = |ended: &Ended, name, of| Some((ended.number(name)? / ended.number(of)?).round());
    assert_eq!(ratio(&same, "baseline_ratio", "payments_per_core_s"), Some(2.0));
    assert_eq!(ratio(&other, "applied_per_node_ratio", "applied_per_node_per_s"), Some(4.0));
    assert_eq!(ratio(&same, "goodput_ratio", "payments_per_s"), Some(8.0));
    assert_eq!(other.number("baseline_ratio"), None);
}

#[cfg(not(feature = "peers"))]
#[tokio::test]
async fn a_build_without_the_peers_says_how_to_get_them() {
    let ended = Bench::start(TINY, &["--against=rocksdb"]).end().await;
    assert!(!ended.success && ended.output.contains("scripts/build-peers"));
}

#[cfg(feature = "peers")]
#[tokio::test]
async fn each_peer_gets_the_same_checks_and_is_reported_beside_tidemark() {
    for against in ["--against=rocksdb", "--against=slatedb"] {
        let ended = Bench::start(TINY, &[against, "--rounds=1", "--seconds=10"]).end().await;
        assert!(ended.success && ended.output.contains("ratio"));
        let [reads, rows] = ended.counts(["peer_reads_checked", "peer_rows_checked"]);
        assert!(reads > 0 && (2000 + 3300..2000 + 3600).contains(&rows), "{rows}");
    }
}

#[cfg(feature = "peers")]
#[tokio::test]
async fn a_row_cache_in_front_of_a_peer_gives_no_wrong_answer() {
    // So small that cards are evicted, and come back.
    let args = ["--against=rocksdb", "--peer-row-cache=0.002", "--rounds=1", "--seconds=10"];
    let ended = Bench::start(TINY, &args).end().await;
    assert!(ended.success && ended.counts(["peer_reads_checked"]) != [0]);
    assert_eq!(ended.number("peer_row_cache_share"), Some(0.002));
}

#[cfg(feature = "peers")]
#[tokio::test]
async fn a_restore_brings_back_every_row() {
    let output = Command::new(BINARY).args(["bench-restore", "10MB"]).output().await.unwrap();
    assert!(output.status.success() && String::from_utf8_lossy(&output.stdout).contains("checked"));
}

#[tokio::test]
async fn moves_a_stale_owner_and_a_dead_node_cost_no_answer() {
    let events = r#"
        [[events]]
        at = "1s"
        say = "A worker freezes."
        do = { pause_workers = { share = 0.5, for = "5s" } }
        [[events]]
        at = "8s"
        say = "A node dies."
        do = "kill_node"
    "#;
    let ended = Bench::start(&(TINY.replace("\"4s\"", "\"10s\"") + events), &[]).end().await;
    assert!(ended.success);
    assert_eq!(ended.counts(["wrong_answers", "lost_updates", "stale_applied"]), [0; 3]);
    let [moves, stale_tried] = ended.counts(["moves", "stale_tried"]);
    assert!(moves == 2 && stale_tried > 0);
    let phases = ["loading the state", "A worker freezes", "A node dies", "checking every row"];
    assert_eq!(ended.column("phases", "name"), phases);
}

#[tokio::test]
async fn idle_tasks_keep_their_state_and_make_no_request() {
    // On one node, so that no slot moves.
    let scenario = TINY.replace("tasks = 4", "tasks = 40\nidle_share = 0.9");
    let ended = Bench::start(&scenario, &["--node-count=1", "--warm-up=4"]).end().await;
    assert!(ended.success);
    assert_eq!(ended.counts(["idle_tasks", "idle_requests", "lost_updates"]), [36, 0, 0]);
}

#[tokio::test]
async fn tasks_that_are_assigned_by_primary_lose_nothing_on_the_way() {
    let scenario =
        TINY.replace("tasks = 4", "tasks = 12").replace("[nodes]", "by_primary = true\n[nodes]");
    let ended = Bench::start(&scenario, &[]).end().await;
    assert!(ended.success);
    assert_eq!(ended.counts(["wrong_answers", "lost_updates", "reopens"]), [0; 3]);
}

#[tokio::test]
async fn cold_nodes_take_over_from_saved_hot_sets() {
    let ended = Bench::start(include_str!("cold.toml"), &[]).end().await;
    assert!(ended.success);
    assert_eq!(ended.counts(["wrong_answers", "lost_updates"]), [0; 2]);
    let [loaded, miss_gets] = ended.counts(["hot_sets_loaded", "miss_gets"]);
    // The busiest task alone has 400 hot rows and pages, nearly each in a block of its own.
    assert!(loaded >= 2 && miss_gets < 150, "{loaded} hot sets, {miss_gets} GETs");
}

#[tokio::test]
async fn with_compactions_held_back_trees_reach_their_cap_and_never_pass_it() {
    let events = r#"
        [[events]]
        at = "1s"
        say = "Compactions all but stop."
        do = { limit_compactions = { share = 0.001, for = "8s" } }
    "#;
    let scenario = TINY.replace("flush_age = \"1s\"", "flush_age = \"100ms\"") + events;
    let scenario = scenario.replace("duration = \"4s\"", "duration = \"10s\"");
    let ended = Bench::start(&scenario, &[]).end().await;
    assert!(ended.success);
    assert_eq!(ended.counts(["max_runs", "wrong_answers", "lost_updates"]), [12, 0, 0]);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_interrupted_run_leaves_no_process_and_no_file() {
    let mut bench = Bench::start(TINY, &["--seconds=600"]);
    bench.says("Running").await;
    let pid = bench.child.id().unwrap();
    let children = children(pid);
    assert_eq!(children.len(), 7);
    let folder = |child: &PathBuf| std::fs::read_link(child.join("fd/2")).unwrap();
    let log = folder(&children[0]);
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::INT).unwrap();
    assert!(!bench.end().await.success);
    assert!(!children.iter().any(|child| child.exists()) && !log.parent().unwrap().exists());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn nodes_keep_to_their_cores_and_workers_to_the_others() {
    let scenario = TINY.replace("[nodes]", "[nodes]\ncores = 1");
    let mut bench = Bench::start(&scenario, &["--seconds=600"]);
    bench.says("Running").await;
    let pid = bench.child.id().unwrap();
    let cores_of = |command: &str| {
        let runs_it = |child: &PathBuf| {
            let line = std::fs::read_to_string(child.join("cmdline")).unwrap();
            line.split('\0').nth(1) == Some(command)
        };
        let cores = |child: PathBuf| {
            let pid = Pid::from_raw(child.file_name().unwrap().to_str().unwrap().parse().unwrap());
            rustix::thread::sched_getaffinity(pid).unwrap()
        };
        children(pid).into_iter().filter(runs_it).map(cores).collect::<Vec<_>>()
    };
    let all = tidemark_harness::allowed_cores().unwrap();
    let (last, count) = (all[all.len() - 1], all.len() as u32);
    let seen =
        |command| Vec::from_iter(cores_of(command).iter().map(|it| (it.count(), it.is_set(last))));
    assert_eq!(
        (seen("node"), seen("bench-worker")),
        (vec![(1, true); 2], vec![(count - 1, false); 2])
    );
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::INT).unwrap();
    bench.end().await;
}

#[cfg(target_os = "linux")]
fn children(parent: u32) -> Vec<PathBuf> {
    let is_child = |process: &PathBuf| {
        let status = std::fs::read_to_string(process.join("status")).unwrap_or_default();
        status.contains(&format!("\nPPid:\t{parent}\n"))
    };
    let processes = Path::new("/proc").read_dir().unwrap();
    processes.filter_map(|entry| Some(entry.ok()?.path())).filter(is_child).collect()
}

/// Starts every part on its own, as on separate machines, with a proxy in front of the only node.
async fn run_with(lie: corrupting_proxy::Lie) -> Ended {
    let dir = TempDir::new().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let front = listener.local_addr().unwrap();
    let node_args = vec![format!("--advertise={front}"), "--flush-age=1s".into()];
    let spec = ClusterSpec { node_args, ..ClusterSpec::new(BINARY, dir.path()) };
    let cluster = Cluster::start(spec).await.unwrap();
    let _proxy = corrupting_proxy::serve(listener, cluster.nodes[0].address().to_string(), lie);
    let (nodes, logs) =
        (format!("--nodes={front}"), format!("--logs={}", cluster.logs[0].address()));
    let mut bench = Bench::start(TINY, &["--seconds=2", "--listen=127.0.0.1:0", &nodes, &logs]);
    let address = bench.says("Waiting for 2 workers at ").await;
    let worker = |name| cluster.spec.process(name, ["bench-worker", address.trim_end_matches('.')]);
    let workers = ["first", "second"].map(|name| Process::start(worker(name)));
    let _workers = futures::future::try_join_all(workers).await.unwrap();
    bench.end().await
}

#[tokio::test]
async fn one_wrong_byte_in_a_read_fails_the_run() {
    // One row, each time that it is read: a task may drop a slow answer unseen, and ask again.
    let mut row = None;
    let ended = run_with(Box::new(move |answer| {
        // The profile of a card with no payment, so that no write of the task hides it.
        let values = answer.lookups.iter_mut().filter_map(|lookup| lookup.value.as_mut());
        for value in values.filter(|value| value.len() > 300 && value.ends_with(&[0; 4])) {
            if row.get_or_insert_with(|| value.clone()) == value {
                *value = [&[!value[0]], &value[1..]].concat().into();
            }
        }
    }))
    .await;
    let [wrong, lost] = ended.counts(["wrong_answers", "lost_updates"]);
    assert!(!ended.success && wrong > 0 && lost == 0);
}

#[tokio::test]
async fn one_row_missing_from_the_final_state_fails_the_run() {
    let mut has_lied = false;
    let ended = run_with(Box::new(move |answer| {
        let scan = answer.pages.iter_mut().find(|page| page.rows.len() > 100 && !has_lied);
        has_lied |= scan.map(|page| page.rows.remove(0)).is_some();
    }))
    .await;
    assert!(!ended.success);
    assert_eq!(ended.counts(["wrong_answers", "lost_updates"]), [0, 1]);
}

#[tokio::test]
async fn a_bad_scenario_is_refused_with_a_reason() {
    for (good, bad, reason) in [
        ("tasks = 4", "tasks = 0", "tasks must be"),
        ("tick = ", "tock = ", "unknown field `tock`"),
        ("\"64MB\"", "\"9000PB\"", "lower the scale"),
    ] {
        let ended = Bench::start(&TINY.replace(good, bad), &[]).end().await;
        assert!(!ended.success && ended.output.contains(reason));
    }
}
