//! Times the replay of a long log into one empty partition, with object storage as slow as S3.
//!
//! `cargo run --release --example replay_rate target/release/tidemark [TAIL_SIZE]...`

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use bytesize::ByteSize;
use tidemark_client::{Changelog, Client, Config, StoreSpec, TaskId, Timestamp};
use tidemark_harness::{Cluster, ClusterSpec};
use tidemark_log::LogClient;
use tidemark_protocol::{Name, Record, RecordsBuilder};

const STORE: &str = "rows";
const TRANSACTIONS: u64 = 1000;
const TRANSACTION_RECORDS: u64 = 4000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let binary = args.next().context("give the path of the tidemark binary")?;
    let sizes = args.map(|size| size.parse().map_err(|why| anyhow!("{why}")));
    let mut sizes: Vec<ByteSize> = sizes.collect::<Result<_>>()?;
    if sizes.is_empty() {
        sizes.push(ByteSize(Config::new([""; 0]).tail_bytes));
    }
    for size in sizes {
        let dir = tempfile::tempdir()?;
        let s3_args = vec!["--latency=20ms..200ms".into(), "--bandwidth=100MB".into()];
        let spec = ClusterSpec { node_count: 2, s3_args, ..ClusterSpec::new(&binary, dir.path()) };
        time(&Cluster::start(spec).await?, size).await?;
    }
    Ok(())
}

async fn time(cluster: &Cluster, tail: ByteSize) -> Result<()> {
    let log = Arc::new(LogClient::new(cluster.log_addresses().iter().map(ToString::to_string)));
    let seeds = cluster.node_addresses().into_iter().map(|address| address.to_string());
    let client = Client::new(Config { tail_bytes: tail.0, ..Config::new(seeds) });
    let task = TaskId::new("replay", 0)?;
    fill(&log, &task).await?;

    let began = Instant::now();
    let mut task = client.open(task, log, &[StoreSpec::new(STORE)]).await?;
    let rate = || (TRANSACTIONS * TRANSACTION_RECORDS) as f64 / began.elapsed().as_secs_f64();
    let open = rate();
    task.flush().await?;
    println!("tail {tail}: {open:.0} records a second until open, {:.0} until durable", rate());
    Ok(())
}

/// Rows of 200 bytes, with random keys and values that are half compressible.
async fn fill(log: &LogClient, task: &TaskId) -> Result<()> {
    let mut producer = log.fence(task, &[Name::new(STORE)?]).await?.producer;
    let (mut row, mut random) = ([0; 200], fastrand::Rng::new());
    for position in 0..TRANSACTIONS {
        let mut records = RecordsBuilder::default();
        for _ in 0..TRANSACTION_RECORDS {
            random.fill(&mut row[..108]);
            let (key, value) = row.split_at(16);
            records.push(Record { key, value: Some(value), timestamp: Timestamp(position) })?;
        }
        producer.send(0, records.finish()).await?;
        producer.commit(position).await?;
    }
    Ok(())
}
