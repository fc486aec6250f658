//! Every part started on its own, as on separate machines.

use futures::future::try_join_all;
use tempfile::TempDir;
use tidemark_harness::{Cluster, ClusterSpec, Process, ProcessSpec};

use crate::{BINARY, Bench, TINY};

#[tokio::test]
async fn checkers_share_the_log_and_the_run_sees_what_others_do_to_the_nodes() {
    let events = r#"
        [[events]]
        at = "1s"
        say = "The nodes are doubled."
        do = "double_nodes"
        [[events]]
        at = "2s"
        say = "A node dies."
        do = "kill_node"
    "#;
    let dir = TempDir::new().unwrap();
    let (node_args, spec) = (vec!["--flush-age=1s".into()], ClusterSpec::new(BINARY, dir.path()));
    let spec = ClusterSpec { node_args, node_count: 2, log_count: 2, ..spec };
    let mut cluster = Cluster::start(spec).await.unwrap();
    let nodes = format!("--nodes={},{}", cluster.nodes[0].address(), cluster.nodes[1].address());
    let logs = format!("--logs={},{}", cluster.logs[0].address(), cluster.logs[1].address());
    let echo = ProcessSpec { server: true, ..cluster.spec.process("echo", ["bench-echo"]) };
    let echo = Process::start(echo).await.unwrap();
    let echoes = format!("--echoes={}", echo.address());
    let args = ["--listen=127.0.0.1:0", "--checkers", &nodes, &logs, &echoes];
    let mut bench = Bench::start(&(TINY.to_owned() + events), &args);
    let address = bench.says("Waiting for 2 workers at ").await;
    let address = address.trim_end_matches('.');
    let parts = [
        cluster.spec.process("worker-0", ["bench-worker", address]),
        cluster.spec.process("worker-1", ["bench-worker", address]),
        cluster.spec.process("checker-0", ["bench-checker", address, "0"]),
        cluster.spec.process("checker-1", ["bench-checker", address, "1"]),
    ];
    let _parts = try_join_all(parts.map(Process::start)).await.unwrap();
    bench.says("The nodes are doubled.").await;
    for _ in 0..2 {
        cluster.add_node().await.unwrap();
    }
    bench.says("A node dies.").await;
    cluster.nodes[0].kill().await;
    let ended = bench.end().await;
    let gone = format!("the node at {} is gone", cluster.nodes[0].address());
    assert!(ended.success && ended.output.contains(&gone));
    assert!(ended.number("control_p99_ms").is_some());
    let [nodes, rows] = ended.counts(["nodes", "rows_checked"]);
    assert!(nodes == 4 && (2000 + 3300..2000 + 3600).contains(&rows), "{nodes} and {rows}");
}
