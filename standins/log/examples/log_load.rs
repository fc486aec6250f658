//! Offers running log processes 6,000 commits a second of 50 KB each, while readers check and trim
//! all of it: `cargo run --profile optimized -p tidemark-log --example log_load -- ADDR...`

use std::time::Duration;

use tidemark_client::{Changelog, LogError};
use tidemark_log::LogClient;
use tidemark_protocol::{
    Name, Offset, PartitionId, Record, Records, RecordsBuilder, TaskId, Timestamp,
};
use tokio::time::{Instant, sleep, sleep_until};

const TASKS: u32 = 600;
const COMMITS: u32 = 200;
const INTERVAL: Duration = Duration::from_millis(100);
const RECORDS_PER_STORE: usize = 83;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (log, job) = (LogClient::new(std::env::args().skip(1)), Name::new("load")?);
    log.delete(&job).await?;
    let stores = [Name::new("a")?, Name::new("b")?, Name::new("c")?];
    let mut builder = RecordsBuilder::default();
    for _ in 0..RECORDS_PER_STORE {
        builder.push(Record { key: &[1; 16], value: Some(&[2; 181]), timestamp: Timestamp(0) })?;
    }
    let (records, start) = (builder.finish(), Instant::now() + Duration::from_secs(1));
    let (mut writers, mut readers) = (Vec::new(), Vec::new());
    for index in 0..TASKS {
        let (task, due) = (TaskId { job: job.clone(), index }, start + INTERVAL * index / TASKS);
        for store in &stores {
            readers.push(tokio::spawn(read(log.clone(), task.partition(store.clone()))));
        }
        writers.push(tokio::spawn(write(log.clone(), task, stores.clone(), records.clone(), due)));
    }
    let mut delays = Vec::new();
    for writer in writers {
        delays.extend(writer.await??);
    }
    let rate = delays.len() as f64 / start.elapsed().as_secs_f64();
    for reader in readers {
        reader.await??;
    }
    delays.sort();
    let [p50, p99] = [50, 99].map(|percent| delays[delays.len() * percent / 100]);
    println!("{rate:.0} commits/s; from due to confirmed: p50 {p50:.1?}, p99 {p99:.1?}");
    Ok(())
}

async fn write(
    log: LogClient,
    task: TaskId,
    stores: [Name; 3],
    records: Records,
    first_due: Instant,
) -> Result<Vec<Duration>, LogError> {
    let (mut producer, mut delays) = (log.fence(&task, &stores).await?.producer, Vec::new());
    for position in 0..COMMITS {
        let due = first_due + INTERVAL * position;
        sleep_until(due).await;
        for store in 0..stores.len() {
            producer.send(store, records.clone()).await?;
        }
        producer.commit(position.into()).await?;
        delays.push(due.elapsed());
    }
    Ok(delays)
}

async fn read(log: LogClient, partition: PartitionId) -> Result<(), LogError> {
    let (mut from, mut count) = (Offset::ZERO, 0);
    while count < RECORDS_PER_STORE * COMMITS as usize {
        sleep(Duration::from_millis(fastrand::u64(500..1500))).await;
        let segment = log.read(&partition, from, Offset(u64::MAX), 4 << 20).await?;
        (from, count) = (segment.end, count + segment.records.len());
        log.trim(&partition, from).await?;
    }
    Ok(())
}
