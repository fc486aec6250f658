//! Times each command for snapshots on a running job on Kafka, with object storage as slow as S3, and checks every
//! row of the clone and of the restored job.
//!
//! `cargo run --example backup_time BINARY BROKER TASKS ROWS LINK_BYTES_PER_S [NODE_FLAG]...`
//!
//! Each task has two stores, and writes `ROWS` rows of 1 kB to the first. The link is the one to the backup's bucket.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rdkafka::ClientConfig;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use tidemark_client::{
    Changelog, Client, Config, Offset, PartitionId, Range, Store, StoreSpec, Task, TaskId,
    Timestamp,
};
use tidemark_harness::{Cluster, ClusterSpec};
use tidemark_kafka::{KafkaConfig, KafkaLog};
use tidemark_s3::Faults;
use tokio::process::Command;

const STORES: [&str; 2] = ["rows", "position"];
const LATENCY: &str = "20ms..200ms";
const TIMEOUT: Duration = Duration::from_secs(120);
const COMMIT_INTERVAL_MS: u64 = 2000;

#[tokio::main]
async fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [binary, broker, tasks, rows, link, node_args @ ..] = &args[..] else {
        anyhow::bail!("give BINARY BROKER TASKS ROWS LINK_BYTES_PER_S [NODE_FLAG]...")
    };
    let (tasks, rows, dir) = (tasks.parse()?, rows.parse()?, tempfile::tempdir()?);
    let start = |name, node_count| {
        let (s3_args, node_args) = (vec![format!("--latency={LATENCY}")], node_args.to_vec());
        Cluster::start(ClusterSpec {
            node_count,
            s3_args,
            node_args,
            ..ClusterSpec::new(binary, dir.path().join(name))
        })
    };
    let (cluster, bucket, empty) =
        tokio::try_join!(start("old", 3), start("backup", 0), start("new", 3))?;
    let latency = LATENCY.to_owned().try_into().map_err(|error| anyhow!("{error}"))?;
    bucket
        .control()
        .set_faults(&Faults {
            latency,
            total_bytes_per_s: Some(link.parse()?),
            ..Faults::default()
        })
        .await?;

    let (job, url, is_stopping) = (
        format!("job{:x}", fastrand::u32(..)),
        bucket.storage_url(),
        Arc::new(AtomicBool::new(false)),
    );
    let owners = fill(&client(&cluster), broker, &job, tasks, rows).await?;
    let owners = Vec::from_iter(
        owners.into_iter().map(|task| tokio::spawn(work(task, is_stopping.clone()))),
    );
    tokio::time::sleep(Duration::from_millis(2 * COMMIT_INTERVAL_MS)).await;
    time(&cluster, format!("snapshot create {job} running --kafka {broker}")).await?;
    is_stopping.store(true, Relaxed);
    try_join_all(owners).await?.into_iter().collect::<Result<()>>()?;
    for command in [
        format!("snapshot create {job} stopped --kafka {broker}"),
        format!("snapshot list {job}"),
        format!("backup {job} running --to {url}"),
        format!("backup {job} stopped --to {url}"),
        format!("clone {job} running clone.{job} --kafka {broker}"),
        format!("restore {job} running --yes"),
        format!("snapshot delete {job} running stopped --yes"),
    ] {
        time(&cluster, command).await?;
    }
    time(&empty, format!("restore {job} running --yes --from {url}")).await?;
    let (old, new, clone) = (client(&cluster), client(&empty), format!("clone.{job}"));
    let check = async |index| {
        let origin = old.snapshots(&PartitionId::new(&clone, STORES[0], index)?).await?;
        let position =
            origin[0].cut().and_then(|cut| cut.position).context("it has no position")?;
        tokio::try_join!(
            check(&old, (&clone, index), rows, position),
            check(&new, (&job, index), rows, position)
        )
        .map(drop)
    };
    stream::iter(0..tasks).map(check).buffer_unordered(64).try_collect::<()>().await?;
    println!("all rows of the clone and of the restored job are right");
    Ok(())
}

fn client(cluster: &Cluster) -> Client {
    let seeds = cluster.node_addresses().into_iter().map(|address| address.to_string());
    Client::new(Config { timeout: TIMEOUT, ..Config::new(seeds) })
}

async fn fill(
    client: &Client,
    broker: &str,
    job: &str,
    tasks: u32,
    rows: u64,
) -> Result<Vec<Task>> {
    let admin: AdminClient<_> = ClientConfig::new().set("bootstrap.servers", broker).create()?;
    for topic in STORES.map(|store| format!("{job}-{store}-tidemark")) {
        let new = NewTopic::new(&topic, tasks.cast_signed(), TopicReplication::Fixed(1));
        admin.create_topics([&new], &AdminOptions::new()).await?;
    }
    let log =
        Arc::new(KafkaLog::new(KafkaConfig { timeout: TIMEOUT, ..KafkaConfig::new(broker) })?);
    for store in STORES {
        while log.extent(&PartitionId::new(job, store, tasks - 1)?).await.is_err() {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
    let fill = async |index| {
        let mut task =
            client.open(TaskId::new(job, index)?, log.clone(), &STORES.map(StoreSpec::new)).await?;
        for key in 0..rows {
            task.put(Store(0), &key.to_be_bytes(), &value(index, key), Timestamp::ZERO)?;
            if key % 4000 == 0 || key + 1 == rows {
                commit(&mut task).await?;
            }
        }
        task.flush().await?;
        Ok(task)
    };
    stream::iter(0..tasks).map(fill).buffered(64).try_collect().await
}

async fn work(mut task: Task, is_stopping: Arc<AtomicBool>) -> Result<()> {
    while !is_stopping.load(Relaxed) {
        commit(&mut task).await?;
        tokio::time::sleep(Duration::from_millis(fastrand::u64(..2 * COMMIT_INTERVAL_MS))).await;
    }
    Ok(task.flush().await?)
}

async fn commit(task: &mut Task) -> Result<()> {
    let position = task.position().unwrap_or(0) + 1;
    task.put(Store(1), b"position", &position.to_be_bytes(), Timestamp::ZERO)?;
    Ok(task.commit(position).await?)
}

async fn time(cluster: &Cluster, command: String) -> Result<()> {
    let (began, nodes) = (Instant::now(), format!("--nodes={}", cluster.nodes[0].address()));
    let output =
        Command::new(&cluster.spec.binary).args(command.split(' ')).arg(nodes).output().await?;
    ensure!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
    let said = String::from_utf8_lossy(&output.stdout);
    println!(
        "{:6.2} s  {}",
        began.elapsed().as_secs_f64(),
        said.lines().next().unwrap_or_default()
    );
    Ok(())
}

async fn check(client: &Client, (job, index): (&str, u32), rows: u64, position: u64) -> Result<()> {
    let reader = |store| {
        anyhow::Ok(client.reader(PartitionId::new(job, store, index)?, Offset::ZERO, TIMEOUT))
    };
    let found: Vec<_> = reader(STORES[0])?.scan(Range::all()).await?.value.try_collect().await?;
    let expected = (0..rows).map(|key| (key.to_be_bytes().to_vec(), value(index, key)));
    ensure!(
        found.iter().map(|row| (row.key.to_vec(), row.value.to_vec())).eq(expected),
        "task {index} of {job} has wrong rows"
    );
    let stored = reader(STORES[1])?.get(b"position").await?.value;
    ensure!(
        stored.as_deref() == Some(&position.to_be_bytes()),
        "task {index} of {job} is at another commit"
    );
    Ok(())
}

fn value(task: u32, key: u64) -> Vec<u8> {
    let mut value = vec![0; 1000];
    fastrand::Rng::with_seed(u64::from(task) << 32 | key).fill(&mut value);
    value
}
