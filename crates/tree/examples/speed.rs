//! The CPU that one tree takes for each row, on one thread and a bucket in memory.
//!
//! `cargo run --profile optimized -p tidemark-tree --example speed`
#![expect(clippy::disallowed_methods, reason = "this measures real time")]

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fastrand::Rng;
use tidemark_env::Env;
use tidemark_protocol::{
    Direction, Incarnation, KeyRange, PartitionId, Prefix, Record, RecordsBuilder, Settings,
    Timestamp,
};
use tidemark_storage::{Cloud, Storage};
use tidemark_tree::{Config, Forest, PartitionMeta, View};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const FLUSHES: u64 = 100;
const ROWS_PER_FLUSH: u64 = 20_000;
const READS: u32 = 500_000;

/// A store's name, the size of its rows, and the length of its prefixes.
const STORES: [(&str, usize, u32); 3] = [("ids", 50, 0), ("profiles", 350, 0), ("events", 200, 8)];

/// One of 100,000, the n-th about n times less likely than the first.
fn prefix(rng: &mut Rng) -> [u8; 8] {
    (1e5f64.powf(rng.f64()) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes()
}

fn key(rng: &mut Rng, prefix_bytes: u32, time: u64) -> Vec<u8> {
    match prefix_bytes {
        0 => rng.u128(..).to_be_bytes().into(),
        _ => [prefix(rng), time.to_be_bytes()].concat(),
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    for (name, row_bytes, prefix_bytes) in STORES {
        let (env, mut rng) = (Env::seeded(1), Rng::with_seed(1));
        let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
        let config = Config { memory_bytes: 4 << 30, ..Config::default() };
        let forest = Forest::new(env.clone(), storage, None, config);
        let tree = forest.tree(PartitionId::new("job", name, 0).unwrap());
        let writer = tree.claim(&|| true).await.unwrap();
        let settings = Settings::new(0, Prefix::Bytes(prefix_bytes));
        let head =
            PartitionMeta { incarnation: Incarnation(1), settings, ..PartitionMeta::default() };
        let (mut flushing, mut compacting, mut keys) = (Duration::ZERO, Duration::ZERO, Vec::new());
        for flush in 0..FLUSHES {
            let (mut records, mut value) = (RecordsBuilder::default(), vec![0; row_bytes - 16]);
            for time in flush * ROWS_PER_FLUSH..(flush + 1) * ROWS_PER_FLUSH {
                let key = key(&mut rng, prefix_bytes, time);
                rng.fill(&mut value[..row_bytes / 2 - 8]);
                let record = Record { key: &key, value: Some(&value), timestamp: Timestamp(time) };
                records.push(record).unwrap();
                keys.extend(time.is_multiple_of(4).then(|| Bytes::from(key)));
            }
            let (batch, start) = (writer.batch(records.finish(), Timestamp::ZERO), Instant::now());
            writer.publish(vec![batch], head.clone()).await.unwrap();
            let published = Instant::now();
            env.sleep(Duration::from_secs(5)).await;
            flushing += published - start;
            compacting += published.elapsed();
        }
        let metric = |name| metric(&forest, name);
        let (rows, passes) = (metric("rows"), metric("compacted_bytes") / metric("flushed_bytes"));
        println!(
            "{name}: {} runs, {:.1} bytes a row, index and filters {:.2}; flush {:.0} ns, {passes:.2} compactions of {:.0} ns",
            metric("max_runs"),
            metric("stored_bytes") / rows,
            metric("index_filter_bytes") / rows,
            flushing.as_nanos() as f64 / rows,
            compacting.as_nanos() as f64 / rows / passes,
        );
        rng.shuffle(&mut keys);
        read(&forest, &tree.view().unwrap(), &keys, &mut rng).await;
    }
}

fn metric(forest: &Forest, name: &str) -> f64 {
    forest.metrics().iter().find(|metric| metric.0 == name).unwrap().1 as f64
}

async fn read(forest: &Forest, view: &View, keys: &[Bytes], rng: &mut Rng) {
    let absent: Vec<Bytes> = (0..READS).map(|_| key(rng, 0, 0).into()).collect();
    for (name, keys) in [("present", keys), ("absent", &absent)] {
        let start = Instant::now();
        for key in keys {
            view.get(key).await.unwrap();
        }
        println!("  get, {name}: {:?}", start.elapsed() / keys.len() as u32);
    }
    if view.meta().settings.prefix != Prefix::NONE {
        let ranges: Vec<_> = (0..READS).map(|_| KeyRange::prefix(&prefix(rng))).collect();
        let (hits, start) = (metric(forest, "block_cache_hits"), Instant::now());
        for range in &ranges {
            view.page(range, Direction::Reverse, 10, usize::MAX).await.unwrap();
        }
        let blocks = (metric(forest, "block_cache_hits") - hits) / f64::from(READS);
        println!("  newest 10: {:?}, {blocks:.2} blocks", start.elapsed() / READS);
    }
}
