//! Times snapshots of a whole job, and opens at them, with object storage as slow as S3. Then it kills a node
//! during each of some more, and checks every row of every snapshot.
//!
//! `cargo run --profile optimized --example snapshot_time target/optimized/tidemark TASKS ROWS`

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use tidemark_client::{
    Client, Config, Offset, PartitionId, Range, Row, SnapshotId, Store, StoreSpec, Task, TaskId,
    Timestamp,
};
use tidemark_harness::{Cluster, ClusterSpec};
use tidemark_log::LogClient;

const STORE: &str = "rows";
const TIMED_ROUNDS: u64 = 3;
const ROUNDS: u64 = 6;
const TIMEOUT: Duration = Duration::from_secs(120);

/// Each key's last round.
type Model = BTreeMap<u64, u64>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [binary, tasks, rows] = &args[..] else { anyhow::bail!("give BINARY TASKS ROWS") };
    let (tasks, rows, dir) = (tasks.parse()?, rows.parse()?, tempfile::tempdir()?);
    let s3_args = vec!["--latency=20ms..200ms".into()];
    let spec = ClusterSpec { node_count: 3, s3_args, ..ClusterSpec::new(binary, dir.path()) };
    let cluster = Cluster::start(spec).await?;
    for job in ["logged", "logless"] {
        println!("{job}: {tasks} tasks of {rows} rows");
        run(&cluster, job, tasks, rows).await?;
        let ids = Vec::from_iter((1..=ROUNDS).map(|id| id.to_string()));
        for command in [format!("list {job}"), format!("delete {job} {} --yes", ids.join(" "))] {
            let (mut tidemark, began) = (Command::new(binary), Instant::now());
            tidemark.arg("snapshot").args(command.split(' '));
            let output =
                tidemark.arg(format!("--nodes={}", cluster.nodes[0].address())).output()?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            println!("  snapshot {command}: {:.2?}", began.elapsed());
        }
    }
    Ok(())
}

async fn run(cluster: &Cluster, job: &str, count: u32, rows: u64) -> Result<()> {
    let seeds = cluster.node_addresses().into_iter().map(|address| address.to_string());
    let client = Client::new(Config { timeout: TIMEOUT, ..Config::new(seeds) });
    let log = Arc::new(LogClient::new(cluster.log_addresses().iter().map(ToString::to_string)));
    let open = async |index, snapshot| -> Result<Task> {
        let (id, spec) = (TaskId::new(job, index)?, StoreSpec::new(STORE));
        Ok(match job {
            "logged" => client.open(id, log.clone(), &[spec]).await?,
            _ => client.open_without_log(id, &[(spec, snapshot)]).await?,
        })
    };
    let mut tasks = try_join_all((0..count).map(|index| open(index, None))).await?;
    let (mut model, mut models) = (Model::new(), Vec::new());
    for round in 1..=ROUNDS {
        // After the first round a tenth are written, and low keys far more often.
        let skewed = (0..rows / 10).map(|_| fastrand::u64(..=fastrand::u64(..rows)));
        let keys: Vec<_> = if round == 1 { (0..rows).collect() } else { skewed.collect() };
        model.extend(keys.iter().map(|&key| (key, round)));
        for (index, task) in (0..).zip(&mut tasks) {
            for Row { key, value } in keys.iter().map(|&key| row(index, key, round)) {
                task.put(Store(0), &key, &value, Timestamp::ZERO)?;
            }
        }
        let (id, began) = (SnapshotId::new(round).context("rounds start at 1")?, Instant::now());
        let snapshots = try_join_all(tasks.iter_mut().map(|task| task.snapshot(round, id)));
        let fault = async {
            if round > TIMED_ROUNDS {
                tokio::time::sleep(Duration::from_millis(fastrand::u64(..300))).await;
                cluster.nodes[round as usize % cluster.nodes.len()].restart().await?;
            }
            anyhow::Ok(())
        };
        tokio::try_join!(async { Ok(snapshots.await?) }, fault)?;
        let how = if round > TIMED_ROUNDS { ", with a node killed" } else { "" };
        println!("  snapshot {round}{how}: {:.2?}", began.elapsed());
        models.push((id, model.clone()));
    }
    for (id, model) in &models {
        try_join_all((0..count).map(|index| check(&client, (job, index), *id, model))).await?;
    }
    println!("  all rows of all snapshots are right");
    for (id, model) in models.iter().filter(|_| job == "logless").step_by(2) {
        let began = Instant::now();
        tasks = try_join_all((0..count).map(|index| open(index, Some(*id)))).await?;
        println!("  open at {id}: {:.2?}", began.elapsed());
        let found = tasks.iter_mut().map(|task| task.get(Store(0), &[0; 8]));
        for (index, value) in (0..).zip(try_join_all(found).await?) {
            ensure!(value == Some(row(index, 0, model[&0]).value), "task {index} is wrong");
        }
    }
    Ok(())
}

async fn check(client: &Client, task: (&str, u32), id: SnapshotId, model: &Model) -> Result<()> {
    let partition = PartitionId::new(task.0, STORE, task.1)?;
    let reader = client.reader(partition, Offset::ZERO, TIMEOUT).at_snapshot(id);
    let found: Vec<_> = reader.scan(Range::all()).await?.value.try_collect().await?;
    let expected = model.iter().map(|(&key, &round)| row(task.1, key, round));
    ensure!(found.into_iter().eq(expected), "snapshot {id} of task {} is wrong", task.1);
    Ok(())
}

fn row(task: u32, key: u64, round: u64) -> Row {
    let value = format!("{task:032} {key:032} {round:032}");
    Row { key: key.to_be_bytes().to_vec().into(), value: value.into() }
}
