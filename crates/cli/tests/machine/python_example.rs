//! The Python example, against nodes with TLS and tokens.

use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;

use tempfile::TempDir;
use tidemark_client::{Client, Config, Store, StoreSpec, TaskId, Timestamp};
use tidemark_harness::{Cluster, ClusterSpec, variables};
use tidemark_log::LogClient;

use crate::{BINARY, eventually, interpreter};

#[tokio::test]
async fn python_reads_at_an_offset_with_nothing_but_the_schema() {
    let (dir, root) =
        (TempDir::new().unwrap(), Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
    let mut generate = interpreter();
    generate.args(["-m", "grpc_tools.protoc", "--python_out=.", "--grpc_python_out=.", "-I"]);
    generate.arg(root.join("crates/protocol/proto")).arg("tidemark/v1/tidemark.proto");
    assert!(generate.current_dir(&dir).status().await.unwrap().success());

    let spec = ClusterSpec { node_count: 2, ..ClusterSpec::new(BINARY, dir.path()) };
    let cluster = Cluster::start(spec.secured().unwrap()).await.unwrap();
    let (nodes, credentials) = (cluster.node_addresses(), cluster.spec.credentials());
    let nodes: Vec<_> = nodes.iter().map(ToString::to_string).collect();
    let client = Client::new(Config { credentials: credentials.clone(), ..Config::new(&nodes) });
    let log = Arc::new(LogClient::new([cluster.logs[0].address().to_string()]));
    let (id, stores) = (TaskId::new("job", 0).unwrap(), [StoreSpec::new("rows")]);
    let mut task = client.open(id, log, &stores).await.unwrap();
    task.put(Store(0), b"card", b"old", Timestamp::ZERO).unwrap();
    task.commit(1).await.unwrap();
    let example = |node: &str, key: &str, offset: u64| {
        let mut example = interpreter();
        example.arg(root.join("clients/python/read_at_offset.py")).env("PYTHONPATH", dir.path());
        example.args([node, "job/rows/0", key, &offset.to_string()]).envs(variables(&credentials));
        example.env("no_grpc_proxy", "127.0.0.1");
        example
    };
    let start =
        |node, key, offset| example(node, key, offset).stdout(Stdio::piped()).spawn().unwrap();

    // 0.0.0.0 is not a loopback address, but it leads to this machine's own port.
    let mut plain = example(&nodes[0].replace("127.0.0.1", "0.0.0.0"), "card", 0);
    let said = plain.env_remove("TIDEMARK_TLS_CA").output().await.unwrap().stderr;
    assert!(said.starts_with(b"refusing to send the token unencrypted"));

    // It names an offset that is yet to come, so it must wait, and must not see the old value.
    let waiting = start(&nodes[0], "card", task.offsets(Store(0)).committed.0 + 1);
    let has_asked = async |node: &String| client.status(node).await.unwrap().metrics["reads"] > 0;
    eventually("it asks", async || has_asked(&nodes[0]).await || has_asked(&nodes[1]).await).await;
    task.put(Store(0), b"card", b"new", Timestamp::ZERO).unwrap();
    task.commit(2).await.unwrap();
    let end = task.offsets(Store(0)).committed.0;
    for (example, value) in [(waiting, "b'new'"), (start(&nodes[1], "absent", end), "None")] {
        let printed = String::from_utf8(example.wait_with_output().await.unwrap().stdout).unwrap();
        assert_eq!(printed, format!("at offset {end}: {value}\n"));
    }
}
