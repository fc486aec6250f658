//! Times a quiet job while another floods their one node: with gets, scans or writes, over one connection
//! or many. The quiet job should keep its rate, with a read p99 under 10 ms. It checks every answer.
//!
//! `taskset -c 5-7 target/release/examples/noisy_job target/release/tidemark --cores 0-3 --quiet-core 4`
//! gives the node, the quiet job and the flood their own cores.

mod flood;
mod quiet;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use futures::future::try_join_all;
use tidemark_client::{Client, Config, Store, StoreSpec, Task, TaskId, Timestamp};
use tidemark_harness::{Cluster, ClusterSpec, Process};
use tokio::process::Command;
use tokio::time::sleep;

use crate::flood::{Flood, Kind};

/// Of each job. Their rows together are about twice what the node's memory can cache.
const TASKS: u32 = 8;
const ROWS: u64 = 200_000;
const VALUE_BYTES: usize = 192;
const TARGET_P99: Duration = Duration::from_millis(10);
const TARGET_RATE: f64 = 0.99;

#[derive(Parser)]
struct Args {
    binary: PathBuf,
    /// The node's cores, as `taskset -c` takes them [default: any, with three serving threads]
    #[arg(long)]
    cores: Option<String>,
    /// The quiet job's core, on Linux [default: any of this program's]
    #[arg(long)]
    quiet_core: Option<usize>,
    /// For the disk cache
    #[arg(long, default_value = "/var/tmp")]
    cache_dir: PathBuf,
    /// For the bucket
    #[arg(long, default_value = "/dev/shm")]
    storage_dir: PathBuf,
    /// How long each flood lasts
    #[arg(long, default_value_t = 8)]
    seconds: u64,
    #[arg(long, value_delimiter = ',', default_value = "gets,batches,scans,writes")]
    floods: Vec<Kind>,
    #[arg(long, value_delimiter = ',', default_value = "1,64")]
    connections: Vec<usize>,
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    let args = Args::parse();
    let (dir, cache) =
        (tempfile::tempdir_in(&args.storage_dir)?, tempfile::tempdir_in(&args.cache_dir)?);
    let spec = ClusterSpec { node_count: 0, ..ClusterSpec::new(&args.binary, dir.path()) };
    let cluster = Cluster::start(spec).await?;
    let mut node = cluster.spec.node(0, &cluster.storage_url());
    node.args.extend(["--memory=512MiB", "--cache-size=4GiB"].map(String::from));
    node.args.push(format!("--cache-dir={}", cache.path().display()));
    match args.cores {
        Some(cores) => {
            let binary = std::mem::replace(&mut node.binary, "taskset".into());
            node.args.splice(..0, ["-c".into(), cores, binary.display().to_string()]);
        }
        None => node.args.push("--threads=3".into()),
    }
    let node = Process::start(node).await?;
    let (address, length) = (node.address().to_string(), Duration::from_secs(args.seconds));
    // The flood's own threads must not delay the quiet job.
    let quiet_thread =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let quiet_thread = std::mem::ManuallyDrop::new(quiet_thread);
    #[cfg(target_os = "linux")]
    if let Some(core) = args.quiet_core {
        let mut cores = rustix::thread::CpuSet::new();
        cores.set(core);
        quiet_thread
            .spawn(async move { rustix::thread::sched_setaffinity(None, &cores) })
            .await??;
    }
    let mut quiet = quiet_thread.spawn(quiet::Job::load(address.clone())).await??;
    let client = client(&address);
    load(&client, flood::JOB).await?;

    let floods =
        args.floods.iter().flat_map(|&kind| args.connections.iter().map(move |&it| (kind, it)));
    let mut is_met = true;
    println!(
        "flood    conns  served MB/s | quiet: reads writes  p50 ms  p99 ms  max ms | status says slow"
    );
    for (kind, connections) in [(Kind::None, 0)].into_iter().chain(floods) {
        until_idle(&node).await;
        let flood = Flood::start(&client, &address, kind, connections).await?;
        let outcome;
        (quiet, outcome) = quiet_thread.spawn(quiet.run(length)).await??;
        let is_told = status_says_slow(&args.binary, &address).await?;
        let served = flood.stop().await? as f64 / 1e6;
        let quiet::Outcome { rates_held: [reads, writes], latencies } = outcome;
        let [p50, p99, most] = latencies.map(|it| it.as_secs_f64() * 1e3);
        let kind = format!("{kind:?}").to_lowercase();
        println!(
            "{kind:9}{connections:5}{served:13.0} | {reads:12.3}{writes:7.3}{p50:8.1}{p99:8.1}{most:8.1} | {is_told}"
        );
        is_met &= reads.min(writes) >= TARGET_RATE && latencies[1] < TARGET_P99;
    }
    println!("the target is {}", if is_met { "met" } else { "missed" });
    node.kill().await;
    Ok(if is_met { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

async fn status_says_slow(binary: &Path, address: &str) -> Result<bool> {
    let status = Command::new(binary).args(["status", "--nodes", address]).output().await?;
    Ok(String::from_utf8(status.stdout)?.contains("reads of job quiet are slow"))
}

/// Waits until the node has worked off the last flood, and uses under a tenth of a core.
async fn until_idle(node: &Process) {
    loop {
        let before = node.usage().cpu_seconds;
        sleep(Duration::from_secs(1)).await;
        if node.usage().cpu_seconds - before < 0.1 {
            return;
        }
    }
}

/// With no cache, so that all reads reach the node.
fn client(address: &str) -> Client {
    Client::new(Config {
        cache_bytes: 0,
        timeout: Duration::from_secs(120),
        ..Config::new([address])
    })
}

async fn open(client: &Client, job: &str, store: &str, index: u32) -> Result<Task> {
    Ok(client.open_without_log(TaskId::new(job, index)?, &[(StoreSpec::new(store), None)]).await?)
}

async fn load(client: &Client, job: &str) -> Result<Vec<Task>> {
    let load = |index| async move {
        let mut task = open(client, job, "rows", index).await?;
        for number in 0..ROWS {
            task.put(Store(0), &number.to_be_bytes(), &value(number), Timestamp::ZERO)?;
            if (number + 1) % 5000 == 0 {
                task.commit(number).await?;
            }
        }
        task.flush().await?;
        Ok(task)
    };
    try_join_all((0..TASKS).map(load)).await
}

fn value(number: u64) -> [u8; VALUE_BYTES] {
    let mut value = [0; VALUE_BYTES];
    fastrand::Rng::with_seed(number).fill(&mut value);
    value
}
