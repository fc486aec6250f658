//! The client against real nodes, a real log and real object storage.

mod families;
mod limits;
mod model;
mod repair;
mod restore;
mod timestamps;
mod trimming;

use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use tidemark_client::{Client, Config, Offset, PartitionId, Reader, StoreSpec, Task, TaskId};
use tidemark_harness::{Cluster, ClusterSpec};
use tidemark_log::LogClient;

const BINARY: &str = env!("CARGO_BIN_EXE_tidemark");
const JOB: &str = "job";
/// Long enough for a busy machine.
const TIMEOUT: Duration = Duration::from_secs(120);

struct World {
    cluster: Cluster,
    log: LogClient,
    _dir: TempDir,
}

impl World {
    async fn start(node_count: usize, node_args: &str) -> Self {
        Self::start_on(1, node_count, node_args).await
    }

    async fn start_on(s3_count: usize, node_count: usize, node_args: &str) -> Self {
        let dir = TempDir::new().unwrap();
        let node_args = node_args.split_whitespace().map(String::from).collect();
        let spec =
            ClusterSpec { s3_count, node_count, node_args, ..ClusterSpec::new(BINARY, dir.path()) };
        let cluster = Cluster::start(spec).await.unwrap();
        let log = LogClient::new([cluster.logs[0].address().to_string()]).with_timeout(TIMEOUT);
        Self { cluster, log, _dir: dir }
    }

    fn config(&self) -> Config {
        let seeds = self.cluster.node_addresses().into_iter().map(|address| address.to_string());
        Config { timeout: TIMEOUT, ..Config::new(seeds) }
    }

    async fn open(&self, client: &Client, stores: &[StoreSpec]) -> Task {
        client.open(task_id(), Arc::new(self.log.clone()), stores).await.unwrap()
    }
}

fn task_id() -> TaskId {
    TaskId::new(JOB, 0).unwrap()
}

fn partition(store: &str) -> PartitionId {
    PartitionId::new(JOB, store, 0).unwrap()
}

fn reader(client: &Client, store: &str, at_least: Offset) -> Reader {
    client.reader(partition(store), at_least, TIMEOUT)
}
