//! One job over several runs, as for a state that takes long to load.

use futures::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tidemark_harness::{Cluster, ClusterSpec, Process};

use crate::{BINARY, Bench, TINY};

/// With its two workers and its checker, once the load has started.
async fn start(cluster: &Cluster, scenario: &str) -> (Bench, Vec<Process>) {
    let nodes = format!("--nodes={},{}", cluster.nodes[0].address(), cluster.nodes[1].address());
    let logs = format!("--logs={}", cluster.logs[0].address());
    let args = ["--listen=127.0.0.1:0", "--checkers", "--seed=7", "--keep-job", &nodes, &logs];
    let mut bench = Bench::start(scenario, &args);
    let address = bench.says("Waiting for 2 workers at ").await;
    let address = address.trim_end_matches('.');
    let parts = [
        cluster.spec.process("worker-0", ["bench-worker", address]),
        cluster.spec.process("worker-1", ["bench-worker", address]),
        cluster.spec.process("checker", ["bench-checker", address, "0"]),
    ];
    let parts = try_join_all(parts.map(Process::start)).await.unwrap();
    bench.says("Running ").await;
    (bench, parts)
}

#[tokio::test]
async fn a_run_goes_on_with_the_job_of_one_that_lost_a_zone_and_then_its_checker() {
    let dir = TempDir::new().unwrap();
    let node_args = vec!["--flush-age=1s".into(), "--zone=zone-{number}".into()];
    let spec = ClusterSpec { node_args, node_count: 0, ..ClusterSpec::new(BINARY, dir.path()) };
    let mut cluster = Cluster::start(spec).await.unwrap();
    let nodes = [1, 2].map(|number| cluster.spec.node(number, &cluster.storage_url()));
    cluster.nodes = try_join_all(nodes.map(Process::start)).await.unwrap();
    let endless = TINY.replace(r#"duration = "4s""#, r#"duration = "1h""#);
    let scenario = |action: &str| {
        format!("zones = 2\n{endless}\n[[events]]\nat = '1s'\nsay = 'Now.'\ndo = '{action}'")
    };

    let (mut bench, parts) = start(&cluster, &scenario("kill_zone")).await;
    bench.says("  -> that is yours to do").await;
    cluster.nodes[1].kill().await;
    bench.says(&format!("  -> the node at {} is gone", cluster.nodes[1].address())).await;
    assert!(bench.says("  -> task ").await.contains("commits on worker 0"));
    parts[2].kill().await;
    let ended = bench.end().await;
    assert!(!ended.success && ended.output.contains("a checker is gone"));
    for part in &parts {
        part.wait().await;
    }

    cluster.nodes[1].restart().await.unwrap();
    let (mut bench, _parts) = start(&cluster, &scenario("assign_tasks")).await;
    bench.says("Now.").await;
    kill_process(Pid::from_raw(bench.child.id().unwrap() as i32).unwrap(), Signal::USR1).unwrap();
    let ended = bench.end().await;
    let [reads, rows] = ended.counts(["reads_checked", "rows_checked"]);
    assert!(ended.success && reads > 0 && (2000 + 3300..2000 + 3600).contains(&rows), "{rows}");
}
