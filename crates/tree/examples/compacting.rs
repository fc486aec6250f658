//! What the compaction policy costs under uneven traffic, in real trees with a bucket
//! in memory.
//!
//! `cargo run --profile optimized -p tidemark-tree --example compacting -- FLUSHES_HELD ROWS_PER_FLUSH`

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rustix::time::{ClockId, clock_gettime};
use tidemark_env::Env;
use tidemark_protocol::{
    Direction, Incarnation, KeyRange, PartitionId, Prefix, Record, RecordsBuilder, Settings,
    Timestamp,
};
use tidemark_storage::{Cloud, Storage};
use tidemark_tree::{Config, Forest, PartitionMeta, View};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const VALUE_BYTES: usize = 184;
const READS_PER_FLUSH: u64 = 20;
/// Flushes differ in size by up to this factor.
const UNEVENNESS: f64 = 30.0;

/// Update number `n` is written at stream time `n`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Load {
    Inserts,
    /// Half go to any key, and half to popular ones.
    Overwrites,
    /// Events of popular and rare prefixes, which expire. A read wants the newest 10 of one.
    Retention,
    /// Every other update deletes the oldest of the scattered keys.
    Deletes,
    /// As `Deletes`, with keys in order. A read wants the first 10.
    Queue,
}

impl Load {
    /// The key of update `n` in a tree of `size` rows, and whether it is a put.
    fn update(self, n: u64, size: u64, rng: &mut Rng) -> (Vec<u8>, bool) {
        let popular = |rng: &mut Rng, of: u64| (of as f64).powf(rng.f64()) as u64;
        let (number, is_put) = match self {
            Self::Inserts | Self::Retention => (n, true),
            _ if n < size => (n, true),
            Self::Overwrites => {
                (if rng.bool() { rng.u64(..size) } else { popular(rng, size) }, true)
            }
            _ if (n - size).is_multiple_of(2) => (size + (n - size) / 2, true),
            _ => ((n - size) / 2, false),
        };
        let scatter = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let lead = match self {
            Self::Retention => scatter(popular(rng, size / 5)),
            Self::Queue => 0,
            _ => scatter(number),
        };
        ([lead.to_be_bytes(), number.to_be_bytes()].concat(), is_put)
    }

    async fn read(self, view: &View, key: Bytes) {
        let (range, direction) = match self {
            Self::Retention => (KeyRange::prefix(&key[..8]), Direction::Reverse),
            Self::Queue => (KeyRange::all(), Direction::Forward),
            _ => return drop(view.get(&key).await.unwrap()),
        };
        view.page(&range, direction, 10, usize::MAX).await.unwrap();
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let numbers: Vec<u64> = std::env::args().skip(1).map(|it| it.parse().unwrap()).collect();
    let [flushes, flush_rows] = numbers[..] else { panic!("give two numbers") };
    println!(
        "load, amplification, mean and most runs, blocks a read, most space, ns an update, ns a read"
    );
    for load in [Load::Inserts, Load::Overwrites, Load::Retention, Load::Deletes, Load::Queue] {
        run(load, flushes * flush_rows, flush_rows).await;
    }
}

/// Fills a tree. Unless it only grows, then writes three times as much again.
async fn run(load: Load, size: u64, flush_rows: u64) {
    let (env, mut rng) = (Env::seeded(1), Rng::with_seed(1));
    let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
    // As by default, a file is a few flushes.
    let file_bytes = 4 * flush_rows as usize * VALUE_BYTES / 2;
    let config = Config { file_bytes, gets_per_s: u32::MAX, ..Config::default() };
    let forest = Forest::new(env.clone(), storage, None, config);
    let metric = |name| forest.metrics().iter().find(|it| it.0 == name).unwrap().1 as f64;
    let tree = forest.tree(PartitionId::new("job", "store", 0).unwrap());
    let writer = tree.claim(&|| true).await.unwrap();
    let retained = Settings::new(size, Prefix::Bytes(8));
    let settings = if load == Load::Retention { retained } else { Settings::default() };
    let (mut n, mut runs, mut most_rows) = (0, Vec::new(), 0f64);
    let (mut writing, mut reading) = (Duration::ZERO, Duration::ZERO);
    while n < if load == Load::Inserts { size } else { 4 * size } {
        let share = UNEVENNESS.powf(rng.f64()) * UNEVENNESS.ln() / (UNEVENNESS - 1.0);
        let (mut records, mut value) = (RecordsBuilder::default(), [0; VALUE_BYTES]);
        for _ in 0..(share * flush_rows as f64) as u64 {
            let (key, is_put) = load.update(n, size, &mut rng);
            rng.fill(&mut value[..VALUE_BYTES / 2]);
            let value = is_put.then_some(&value[..]);
            records.push(Record { key: &key, value, timestamp: Timestamp(n) }).unwrap();
            n += 1;
        }
        let (incarnation, stream_time, start) = (Incarnation(1), Timestamp(n), cpu());
        let head = PartitionMeta {
            incarnation,
            settings: settings.clone(),
            stream_time,
            ..PartitionMeta::default()
        };
        writer.publish(vec![writer.batch(records.finish(), Timestamp::ZERO)], head).await.unwrap();
        env.sleep(Duration::from_secs(60)).await;
        let (view, written) = (tree.view().unwrap(), cpu());
        for _ in 0..READS_PER_FLUSH {
            let (key, _) = load.update(rng.u64(n.saturating_sub(size)..n), size, &mut rng);
            load.read(&view, key.into()).await;
        }
        (writing, reading) = (writing + (written - start), reading + (cpu() - written));
        runs.push(view.runs() as f64);
        most_rows = most_rows.max(metric("rows"));
    }
    let reads = runs.len() as f64 * READS_PER_FLUSH as f64;
    println!(
        "{load:?}, {:.2}, {:.1} and {}, {:.2}, {:.2}, {:.0}, {:.0}",
        1.0 + metric("compacted_bytes") / metric("flushed_bytes"),
        runs.iter().sum::<f64>() / runs.len() as f64,
        runs.iter().copied().fold(0.0, f64::max),
        (metric("block_cache_hits") + metric("block_cache_misses")) / reads,
        most_rows / size as f64,
        writing.as_nanos() as f64 / n as f64,
        reading.as_nanos() as f64 / reads,
    );
}

fn cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}
