//! A node whose stdout and stderr take nothing.

use std::time::Duration;

use tempfile::TempDir;
use tidemark_harness::{Cluster, ClusterSpec, Process, ProcessSpec};

use crate::{BINARY, job};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Starts a node through a shell script that does `setup` first, and has it serve a job.
async fn serves_after(setup: &str) {
    let dir = TempDir::new().unwrap();
    let spec = ClusterSpec { node_count: 0, ..ClusterSpec::new(BINARY, dir.path()) };
    let cluster = Cluster::start(spec).await.unwrap();
    // The harness waits for this line, which the node itself cannot print.
    let script = format!("echo listening on it\n{setup}\nexec {BINARY} \"$@\"");
    let mut spec = cluster.spec.node(0, &cluster.storage_url());
    spec.args.splice(..0, ["-c", &script, "sh"].map(String::from));
    spec.env.push(("TIDEMARK_KEYRNG".into(), "a typo, which gets a warning".into()));
    let node = Process::start(ProcessSpec { binary: "/bin/sh".into(), ..spec }).await.unwrap();
    let (address, log) = (node.address().to_string(), cluster.logs[0].address().to_string());
    let served = async {
        let end = job::write(&address, &log, 0..10).await;
        job::check(&address, end, 10).await;
    };
    tokio::select! {
        status = node.wait() => panic!("the node has ended: {status}"),
        served = tokio::time::timeout(TIMEOUT, served) => served.expect("the node does not serve"),
    }
    assert!(node.terminate(TIMEOUT).await.success(), "a signal does not drain it");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_serves_while_the_disk_of_its_log_is_full() {
    serves_after("exec >/dev/full 2>&1").await;
}

/// Its stderr is a file.
#[tokio::test]
async fn a_node_serves_while_its_log_is_at_the_limit_on_file_sizes() {
    serves_after("ulimit -f 0").await;
}

/// The node itself keeps the pipe open for reading. `dd` ends once the pipe is full.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_serves_while_nobody_reads_the_pipe_of_its_log() {
    let dir = TempDir::new().unwrap();
    let pipe = dir.path().join("pipe").display().to_string();
    let fill = format!("dd if=/dev/zero of={pipe} bs=4096 oflag=nonblock");
    serves_after(&format!("mkfifo {pipe}\nexec 3<>{pipe}\n{fill}\nexec >&3 2>&3")).await;
}
