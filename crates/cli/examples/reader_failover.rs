//! Times an external reader whose offset the standby has, while its primary is killed or frozen. Object storage
//! is as slow as S3, and the job goes on writing until the fault.
//!
//! `cargo run --profile optimized --example reader_failover target/optimized/tidemark`

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tidemark_client::{Client, Config, PartitionId, Store, StoreSpec, Task, TaskId, Timestamp};
use tidemark_harness::{Cluster, ClusterSpec};
use tidemark_log::LogClient;
use tokio::time::sleep;

const JOB: &str = "job";
const STORE: &str = "rows";
const TASKS: u32 = 8;
/// Before the fault. Each leaves a bundle that the standby may have to read.
const FLUSHES: u64 = 8;
/// After the fault. It is longer than a failover.
const READ_FOR: Duration = Duration::from_secs(9);
const TARGET: Duration = Duration::from_millis(250);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let binary = std::env::args().nth(1).context("give the path of tidemark")?;
    try_join_all([false, true].map(|is_frozen| run(&binary, is_frozen))).await.map(drop)
}

async fn run(binary: &str, is_frozen: bool) -> Result<()> {
    let (dir, s3_args) = (tempfile::tempdir()?, vec!["--latency=20ms..200ms".into()]);
    let spec = ClusterSpec { node_count: 2, s3_args, ..ClusterSpec::new(binary, dir.path()) };
    let cluster = Cluster::start(spec).await?;
    let client =
        || Client::new(Config::new(cluster.node_addresses().iter().map(|it| it.to_string())));
    let log = Arc::new(LogClient::new(cluster.log_addresses().iter().map(ToString::to_string)));
    let (owner, outsider) = (client(), client());
    let tasks = try_join_all((0..TASKS).map(|index| write(&owner, &log, index))).await?;
    let (partition, offset) =
        (PartitionId::new(JOB, STORE, 0)?, tasks[0].offsets(Store(0)).committed);
    let primary = outsider.locate(&partition.task).await?.primary;
    let node = cluster.nodes.iter().find(|it| it.address().to_string() == primary);
    let (node, reader) =
        (node.context("no primary")?, outsider.reader(partition, offset, READ_FOR));
    sleep(Duration::from_secs(2)).await;
    if is_frozen {
        node.pause()
    } else {
        node.kill().await
    }
    let (began, mut times) = (Instant::now(), Vec::new());
    while began.elapsed() < READ_FOR {
        let asked = Instant::now();
        let value = reader.get(b"key").await?.value;
        ensure!(value.as_deref() == Some(&FLUSHES.to_be_bytes()), "the answer is wrong");
        times.push(asked.elapsed());
        sleep(Duration::from_millis(10)).await;
    }
    node.kill().await;
    let (fault, longest) =
        (if is_frozen { "frozen" } else { "killed" }, times.iter().max().context("no read")?);
    let slow =
        Vec::from_iter(times.iter().filter(|&&it| it > TARGET / 10).map(Duration::as_millis));
    println!(
        "{fault}: the longest read took {longest:.2?}, against {TARGET:?}. In turn, ms: {slow:?}"
    );
    Ok(())
}

async fn write(client: &Client, log: &Arc<LogClient>, index: u32) -> Result<Task> {
    let id = TaskId::new(JOB, index)?;
    let mut task = client.open(id, log.clone(), &[StoreSpec::new(STORE)]).await?;
    for flush in 1..=FLUSHES {
        task.put(Store(0), b"key", &flush.to_be_bytes(), Timestamp::ZERO)?;
        task.commit(flush).await?;
        task.flush().await?;
    }
    Ok(task)
}
