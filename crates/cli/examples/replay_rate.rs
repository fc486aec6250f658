//! Times the replay of a long log into one empty partition, and a bulk load of another, with object
//! storage as slow as S3. Other tasks read from the same nodes meanwhile.
//!
//! `cargo run --profile optimized --example replay_rate target/optimized/tidemark [TAIL_SIZE]...`

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use bytesize::ByteSize;
use tidemark_client::{Changelog, Client, Config, Store, StoreSpec, TaskId, Timestamp};
use tidemark_harness::{Cluster, ClusterSpec};
use tidemark_log::LogClient;
use tidemark_protocol::{Name, Record, RecordsBuilder};

const STORE: &str = "rows";
const TRANSACTIONS: u64 = 4000;
const TRANSACTION_RECORDS: u64 = 4000;
const KEY_BYTES: usize = 16;
const NEIGHBOURS: u32 = 8;
const NEIGHBOUR_ROWS: u64 = 20_000;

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

fn cluster_log(cluster: &Cluster) -> Arc<LogClient> {
    Arc::new(LogClient::new(cluster.log_addresses().iter().map(ToString::to_string)))
}

async fn time(cluster: &Cluster, tail: ByteSize) -> Result<()> {
    let log = cluster_log(cluster);
    let seeds = cluster.node_addresses().into_iter().map(|address| address.to_string());
    let config = Config { tail_bytes: tail.0, ..Config::new(seeds) };
    let (client, (latencies, timed)) = (Client::new(config.clone()), channel());
    let task = TaskId::new("replay", 0)?;
    fill(&log, &task).await?;
    let neighbours = (cluster_log(cluster), Config { cache_bytes: 0, ..config });
    std::thread::spawn(move || read_as_neighbours(neighbours.0, neighbours.1, latencies));
    timed.recv()?;
    tokio::time::sleep(Duration::from_secs(2)).await;
    println!("tail {tail}; at rest {}", read_p99(&timed));

    let stores = [StoreSpec::new(STORE)];
    let rate = |began: Instant| {
        ((TRANSACTIONS * TRANSACTION_RECORDS) as f64 / began.elapsed().as_secs_f64()) as u64
    };
    let began = Instant::now();
    let mut task = client.open(task, log.clone(), &stores).await?;
    let open = rate(began);
    task.flush().await?;
    let (durable, reads) = (rate(began), read_p99(&timed));
    println!("  replay: {open} records a second until open, {durable} until durable; {reads}");

    let mut task = client.open(TaskId::new("load", 0)?, log, &stores).await?;
    let (began, mut random, mut pending) = (Instant::now(), fastrand::Rng::new(), None);
    for position in 0..TRANSACTIONS {
        for row in rows(&mut random) {
            task.put(Store(0), &row[..KEY_BYTES], &row[KEY_BYTES..], Timestamp(position))?;
        }
        if let Some(earlier) = pending.replace(task.start_commit(position).await?) {
            earlier.await?;
        }
    }
    pending.context("nothing was loaded")?.await?;
    let committed = rate(began);
    task.flush().await?;
    let (durable, reads) = (rate(began), read_p99(&timed));
    println!("  load: {committed} until committed, {durable} until durable; {reads}");
    Ok(())
}

/// Reads a row every millisecond, until nobody takes the times.
#[tokio::main(flavor = "current_thread")]
async fn read_as_neighbours(
    log: Arc<LogClient>,
    config: Config,
    latencies: Sender<Duration>,
) -> Result<()> {
    let (client, mut tasks) = (Client::new(config), Vec::new());
    for index in 0..NEIGHBOURS {
        let id = TaskId::new("neighbour", index)?;
        let mut task = client.open(id, log.clone(), &[StoreSpec::new(STORE)]).await?;
        for number in 0..NEIGHBOUR_ROWS {
            task.put(Store(0), &number.to_be_bytes(), &[0; 200], Timestamp::ZERO)?;
        }
        task.commit(0).await?;
        task.flush().await?;
        tasks.push(task);
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    loop {
        for task in &mut tasks {
            let began = Instant::now();
            task.get(Store(0), &fastrand::u64(..NEIGHBOUR_ROWS).to_be_bytes()).await?;
            latencies.send(began.elapsed())?;
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}

fn read_p99(timed: &Receiver<Duration>) -> String {
    let mut times: Vec<_> = timed.try_iter().collect();
    times.sort();
    let (p99, most) = (times[times.len() * 99 / 100], times[times.len() - 1]);
    format!("neighbours' read p99 {p99:.1?}, at most {most:.1?}")
}

/// One transaction's rows of 200 bytes, with random keys and values that are half compressible.
fn rows(random: &mut fastrand::Rng) -> impl Iterator<Item = [u8; 200]> {
    (0..TRANSACTION_RECORDS).map(|_| {
        let mut row = [0; 200];
        random.fill(&mut row[..108]);
        row
    })
}

async fn fill(log: &LogClient, task: &TaskId) -> Result<()> {
    let mut producer = log.fence(task, &[Name::new(STORE)?]).await?.producer;
    let mut random = fastrand::Rng::new();
    for position in 0..TRANSACTIONS {
        let mut records = RecordsBuilder::default();
        for row in rows(&mut random) {
            let (key, value) = row.split_at(KEY_BYTES);
            records.push(Record { key, value: Some(value), timestamp: Timestamp(position) })?;
        }
        producer.send(0, records.finish()).await?;
        producer.commit(position).await?;
    }
    Ok(())
}
