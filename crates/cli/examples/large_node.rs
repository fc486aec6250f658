//! Times restarts, `/ready` and a drain on nodes that each have very many small rows, with
//! object storage as slow as S3. Tasks read all the while, and check each answer.
//!
//! `cargo run --profile optimized --example large_node target/optimized/tidemark NODES MILLIONS STORAGE_DIR CACHE_DIR`

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use async_trait::async_trait;
use bytesize::ByteSize;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_client::{
    Changelog, Client, Config, Extent, LogError, Offset, Ownership, PartitionId, Producer, Store,
    StoreSpec, Task, TaskId, Timestamp,
};
use tidemark_harness::{Cluster, ClusterSpec, Process};
use tidemark_protocol::{ChangelogId, LogEpoch, Name, Record, Records, RecordsBuilder, Segment};
use tidemark_s3::Faults;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

/// About as many partitions as have their primary on one of Tallyfold's nodes.
const TASKS: u32 = 128;
const LOADS_AT_ONCE: usize = 8;
const SEGMENT_ROWS: u64 = 20_000;
const READ_EVERY: Duration = Duration::from_millis(50);
const POLL_EVERY: Duration = Duration::from_millis(50);
/// Until then the planner counts the bulk load as the tasks' load.
const SETTLE: Duration = Duration::from_secs(70);
const LONG: Duration = Duration::from_secs(3600);

#[tokio::main]
async fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [binary, nodes, millions, storage_dir, cache_dir] = &args[..] else {
        bail!(
            "give the tidemark binary, the nodes, millions of rows, and folders for storage and caches"
        );
    };
    let rows = millions.parse::<u64>()? * 1_000_000;
    let (dir, caches) = (tempfile::tempdir_in(storage_dir)?, tempfile::tempdir_in(cache_dir)?);
    let spec = ClusterSpec { node_count: 0, ..ClusterSpec::new(binary, dir.path()) };
    let mut cluster = Cluster::start(spec).await?;
    let cache = |index: usize| caches.path().join(index.to_string());
    for index in 0..nodes.parse()? {
        let mut node = cluster.spec.node(index, &cluster.storage_url());
        node.args.push(format!("--memory={}", (rows * 8).max(1 << 30)));
        node.args.push(format!("--cache-size={}B", rows * 12));
        node.args.push(format!("--cache-dir={}", cache(index).display()));
        cluster.nodes.push(Process::start(node).await?);
    }
    let seeds = cluster.node_addresses().into_iter().map(|address| address.to_string());
    let client = Client::new(Config { cache_bytes: 0, timeout: LONG, ..Config::new(seeds) });
    let task_rows = rows / u64::from(TASKS);
    let began = Instant::now();
    let loads = stream::iter(0..TASKS).map(|index| load(&client, index, task_rows));
    let tasks: Vec<_> = loads.buffer_unordered(LOADS_AT_ONCE).try_collect().await?;
    println!("loaded {rows} rows in {:.0?}", began.elapsed());
    let slow = ("20ms..200ms".parse().map_err(anyhow::Error::msg)?, Some(100_000_000));
    let faults = Faults { latency: slow.0, bytes_per_s: slow.1, ..Faults::default() };
    cluster.control().set_faults(&faults).await?;

    let (latencies, timed) = channel();
    let reads = tasks.into_iter().map(|task| read_loop(task, task_rows, latencies.clone()));
    let watched = Watched { cluster: &cluster, client, timed };
    tokio::select! {
        failed = try_join_all(reads) => failed.map(drop),
        done = watched.run_faults(cache(1)) => done,
    }
}

struct Watched<'a> {
    cluster: &'a Cluster,
    client: Client,
    timed: Receiver<Duration>,
}

impl Watched<'_> {
    async fn run_faults(&self, second_cache: PathBuf) -> Result<()> {
        let nodes = &self.cluster.nodes;
        let all_loaded = |began| {
            try_join_all((0..nodes.len()).map(move |index| self.until_loaded(index, began)))
        };
        sleep(SETTLE).await;
        all_loaded(Instant::now()).await?;
        self.report_reads("at rest").await;

        let began = Instant::now();
        nodes[0].restart().await?;
        self.until_loaded(0, began).await?;
        self.report_reads("one node killed, and restarted with its disk").await;

        join_all(nodes.iter().map(Process::kill)).await;
        let began = Instant::now();
        try_join_all(nodes.iter().map(Process::restart)).await?;
        all_loaded(began).await?;
        self.report_reads("all killed, and restarted with their disks").await;

        self.drain(0).await?;
        let (began, before) = (Instant::now(), self.downloaded_bytes().await?);
        nodes[0].restart().await?;
        self.until_loaded(0, began).await?;
        println!("  {} downloaded", ByteSize(self.downloaded_bytes().await? - before));
        self.report_reads("one drained, and restarted with its disk").await;

        self.drain(1).await?;
        tokio::fs::remove_dir_all(second_cache).await?;
        let began = Instant::now();
        nodes[1].restart().await?;
        tokio::try_join!(self.drain(0), self.until_loaded(1, began))?;
        self.report_reads("one drained and wiped, and another drained as it comes back").await;
        Ok(())
    }

    async fn downloaded_bytes(&self) -> Result<u64> {
        Ok(self.cluster.control().counts().await?.ranged_get.bytes)
    }

    async fn drain(&self, index: usize) -> Result<()> {
        let (node, began) = (&self.cluster.nodes[index], Instant::now());
        ensure!(node.terminate(LONG).await.success(), "the drain failed: {}", node.log_end());
        println!("  node {index}: drained after {:.1?}", began.elapsed());
        Ok(())
    }

    /// Waits for `/ready`, and then until the node's filters and indexes have not grown for 5 s.
    async fn until_loaded(&self, index: usize, began: Instant) -> Result<()> {
        let (address, joined) = (self.cluster.nodes[index].address().to_string(), began.elapsed());
        let page = self.client.report(&address, Default::default()).await?.page;
        let filter_bytes = async || {
            anyhow::Ok(ByteSize(self.client.status(&address).await?.metrics["index_filter_bytes"]))
        };
        while !is_ready(&page).await? {
            sleep(POLL_EVERY).await;
        }
        let (ready, at_ready) = (began.elapsed(), filter_bytes().await?);
        let (mut loaded, mut most) = (ready, at_ready);
        while began.elapsed() - loaded < Duration::from_secs(5) {
            sleep(POLL_EVERY).await;
            let now = filter_bytes().await?;
            if now > most {
                (loaded, most) = (began.elapsed(), now);
            }
        }
        let metrics = self.client.status(&address).await?.metrics;
        println!(
            "  node {index}: joined after {joined:.1?}; ready after {ready:.1?} with {at_ready} of \
             filters, and {most} after {loaded:.1?}; {} of files, {} GETs for reads",
            ByteSize(metrics["disk_wanted_bytes"]),
            metrics["miss_gets"],
        );
        Ok(())
    }

    async fn report_reads(&self, what: &str) {
        sleep(Duration::from_secs(10)).await;
        let mut times: Vec<_> = self.timed.try_iter().collect();
        times.sort();
        let [p50, p99, most] = [50, 99, 100].map(|part| times[(times.len() - 1) * part / 100]);
        let slow = times.iter().filter(|time| time.as_millis() >= 10).count();
        let count = times.len();
        println!(
            "{what}: {count} reads, {slow} of 10 ms or more; p50 {p50:.1?}, p99 {p99:.1?}, at most {most:.1?}"
        );
    }
}

async fn is_ready(page: &str) -> Result<bool> {
    let address = page.trim_start_matches("http://").trim_end_matches('/');
    let (mut stream, mut reply) = (TcpStream::connect(address).await?, String::new());
    stream.write_all(b"GET /ready HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n").await?;
    stream.read_to_string(&mut reply).await?;
    Ok(reply.split(' ').nth(1).context("no status")? == "200")
}

async fn load(client: &Client, index: u32, rows: u64) -> Result<Task> {
    let (client, id) = (client.clone(), TaskId::new("large", index)?);
    let load = async move {
        let mut task = client.open(id, Arc::new(Counting(rows)), &[StoreSpec::new("rows")]).await?;
        task.flush().await?;
        Ok(task)
    };
    tokio::spawn(load).await?
}

async fn read_loop(mut task: Task, rows: u64, latencies: Sender<Duration>) -> Result<()> {
    loop {
        sleep(READ_EVERY.mul_f64(2.0 * fastrand::f64())).await;
        let (number, began) = (fastrand::u64(..rows), Instant::now());
        let (key, value) = row(number);
        let found = task.get(Store(0), &key).await?;
        ensure!(found.as_deref() == Some(&value[..]), "row {number} is {found:?}");
        latencies.send(began.elapsed())?;
    }
}

fn row(number: u64) -> ([u8; 4], [u8; 1]) {
    ((number as u32).to_be_bytes(), [(number % 251) as u8])
}

/// A changelog of this many rows, which are made as they are read. It takes no more.
struct Counting(u64);

#[async_trait]
impl Changelog for Counting {
    async fn fence(&self, task: &TaskId, stores: &[Name]) -> Result<Ownership, LogError> {
        let extents = vec![self.extent(&task.partition(stores[0].clone())).await?];
        let (producer, epoch) = (Box::new(Self(self.0)), Some(LogEpoch(1)));
        Ok(Ownership { producer, epoch, position: None, extents })
    }

    async fn extent(&self, _: &PartitionId) -> Result<Extent, LogError> {
        let (id, start) = (ChangelogId::new(b"counting").expect("it is short"), Offset::ZERO);
        Ok(Extent { id, intact_from: start, replay_from: Some(start), end: Offset(self.0) })
    }

    async fn read(
        &self,
        _: &PartitionId,
        start: Offset,
        until: Offset,
        _: usize,
    ) -> Result<Segment, LogError> {
        let (end, mut records) = (until.0.min(start.0 + SEGMENT_ROWS), RecordsBuilder::default());
        for (key, value) in (start.0..end).map(row) {
            let record = Record { key: &key, value: Some(&value), timestamp: Timestamp::ZERO };
            records.push(record).expect("it is small");
        }
        Ok(Segment { start, end: Offset(end), records: records.finish() })
    }
}

#[async_trait]
impl Producer for Counting {
    async fn send(&mut self, _: usize, _: Records) -> Result<(), LogError> {
        Err(LogError::Invalid("it takes no more rows".into()))
    }

    async fn commit(&mut self, _: u64) -> Result<Vec<Offset>, LogError> {
        Ok(vec![Offset(self.0)])
    }

    async fn abort(&mut self) -> Result<Vec<Offset>, LogError> {
        Ok(vec![Offset(self.0)])
    }

    async fn confirm(&mut self) -> Result<(), LogError> {
        Ok(())
    }
}
