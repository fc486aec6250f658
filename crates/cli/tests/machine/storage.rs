//! A real node on other storage: a foreign S3 server, an unsafe one, and several at once.

use std::path::Path;
use std::process::Stdio;

use tempfile::TempDir;
use tidemark_harness::{BUCKET, Cluster, ClusterSpec, Process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::{BINARY, job, python};

/// The server, and its bucket's URL.
async fn moto(ignored_headers: &[&str]) -> (Child, String) {
    start(python("serve_moto.py").arg(BUCKET).args(ignored_headers)).await
}

/// The same, with each request's headers written to `file` as a line of JSON.
pub async fn moto_recording(file: &Path) -> (Child, String) {
    start(python("serve_moto.py").arg(BUCKET).env("RECORD", file)).await
}

async fn start(command: &mut Command) -> (Child, String) {
    let mut moto = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let url = BufReader::new(moto.stdout.take().unwrap()).lines().next_line().await.unwrap();
    (moto, url.expect("moto did not start"))
}

/// With credentials, so that requests are signed as they are for S3 itself.
fn spec(dir: &TempDir) -> ClusterSpec {
    let env =
        ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].map(|name| (name.into(), "any".into()));
    ClusterSpec { env: env.into(), ..ClusterSpec::new(BINARY, dir.path()) }
}

/// Writes, kills the node, and finds everything in storage again. Twice, to replace manifests too.
pub async fn survive_a_lost_node(node: &Process, log: &Process) {
    let (address, log) = (node.address().to_string(), log.address().to_string());
    for rows in [0..1000, 1000..2000] {
        let end = job::write(&address, &log, rows.clone()).await;
        node.restart().await.unwrap();
        job::check(&address, end, rows.end).await;
    }
}

#[tokio::test]
async fn a_job_runs_on_an_s3_server_that_we_did_not_write() {
    let (dir, (_moto, url)) = (TempDir::new().unwrap(), moto(&[]).await);
    let spec = ClusterSpec { s3_count: 0, node_count: 0, ..spec(&dir) };
    let node = Process::start(spec.node(0, &url)).await.unwrap();
    survive_a_lost_node(&node, &Cluster::start(spec).await.unwrap().logs[0]).await;
}

#[tokio::test]
async fn a_node_refuses_a_server_that_ignores_either_condition() {
    for header in ["If-Match", "If-None-Match"] {
        let (dir, (_moto, url)) = (TempDir::new().unwrap(), moto(&[header]).await);
        let error = Process::start(spec(&dir).node(0, &url)).await.err().expect(header);
        assert!(error.to_string().contains("does not honour conditional writes"), "{error}");
    }
}

#[tokio::test]
async fn a_job_runs_on_several_s3_processes_and_a_node_refuses_only_some_of_them() {
    let dir = TempDir::new().unwrap();
    let cluster = Cluster::start(ClusterSpec { s3_count: 2, ..spec(&dir) }).await.unwrap();
    survive_a_lost_node(&cluster.nodes[0], &cluster.logs[0]).await;

    let urls = cluster.storage_url();
    let first = urls.split(',').next().unwrap();
    let error = Process::start(cluster.spec.node(1, first)).await.err().unwrap();
    assert!(error.to_string().contains("that this cluster was made with"), "{error}");
}
