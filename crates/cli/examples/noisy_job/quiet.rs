//! The quiet job: 16,000 gets and 10,000 puts a second, on a schedule that does not wait for the node.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tidemark_client::{Answer, Query, Store, Task, Timestamp};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{ROWS, client, load, open, value};

const READ_EVERY: Duration = Duration::from_millis(4);
const KEYS_PER_READ: u32 = 8;
/// A task that is behind reads for up to this many ticks at once, as a worker would.
const MOST_TICKS_AT_ONCE: u32 = 8;
const COMMIT_EVERY: Duration = Duration::from_millis(50);
const PUTS_PER_COMMIT: u32 = 500;
/// How long the last reads and commits are waited for. A task sends a segment about once a second.
const GRACE: Duration = Duration::from_secs(2);

pub struct Job {
    readers: Vec<Task>,
    writer: Task,
}

pub struct Outcome {
    /// The shares of the reads and of the commits that were done by the end.
    pub rates_held: [f64; 2],
    /// The median, the p99 and the longest, from when each read was due.
    pub latencies: [Duration; 3],
}

impl Job {
    pub async fn load(address: String) -> Result<Self> {
        let client = client(&address);
        let writer = open(&client, "quiet", "written", crate::TASKS).await?;
        Ok(Self { readers: load(&client, "quiet").await?, writer })
    }

    pub async fn run(mut self, length: Duration) -> Result<(Self, Outcome)> {
        let began = Instant::now();
        let reads = try_join_all(self.readers.iter_mut().map(|task| read(task, began, length)));
        let (reads, writes) = tokio::try_join!(reads, write(&mut self.writer, began, length))?;
        let held = reads.iter().map(|(held, _)| held).sum::<f64>() / reads.len() as f64;
        let mut times: Vec<_> = reads.into_iter().flat_map(|(_, times)| times).collect();
        times.sort();
        let latencies = [50, 99, 100].map(|part| times[(times.len() - 1) * part / 100]);
        Ok((self, Outcome { rates_held: [held, writes], latencies }))
    }
}

/// Low keys are far busier than high ones.
fn skewed_key() -> u64 {
    (fastrand::f64().powi(4) * ROWS as f64) as u64
}

/// A read that is never made counts as waiting until the end.
async fn read(task: &mut Task, began: Instant, length: Duration) -> Result<(f64, Vec<Duration>)> {
    let ticks = |time: Duration| time.div_duration_f64(READ_EVERY) as u32;
    let (due, mut done, mut times) = (|tick| began + READ_EVERY * tick, 0, Vec::new());
    while done < ticks(length) && began.elapsed() < length {
        sleep_until(due(done)).await;
        let end = (ticks(began.elapsed()) + 1)
            .clamp(done + 1, done + MOST_TICKS_AT_ONCE)
            .min(ticks(length));
        let keys: Vec<_> = (0..(end - done) * KEYS_PER_READ).map(|_| skewed_key()).collect();
        let gets: Vec<_> = keys
            .iter()
            .map(|key| Query::Get(Store(0), key.to_be_bytes().to_vec().into()))
            .collect();
        let Ok(answers) = timeout_at(began + length + GRACE, task.read(&gets)).await else { break };
        for (key, answer) in keys.into_iter().zip(answers?) {
            ensure!(answer == Answer::Get(Some(value(key).to_vec().into())), "row {key} is wrong");
        }
        times.extend((done..end).map(|tick| due(tick).elapsed()));
        done = end;
    }
    times.extend((done..ticks(length)).map(|tick| due(tick).elapsed()));
    Ok((f64::from(done) / f64::from(ticks(length)), times))
}

/// Gives the share of the commits that the node has applied in time.
async fn write(task: &mut Task, began: Instant, length: Duration) -> Result<f64> {
    let mut ends = Vec::new();
    for commit in 0..length.div_duration_f64(COMMIT_EVERY) as u32 {
        sleep_until(began + COMMIT_EVERY * commit).await;
        for key in (0..PUTS_PER_COMMIT).map(|_| skewed_key()) {
            task.put(Store(0), &key.to_be_bytes(), &value(key), Timestamp::ZERO)?;
        }
        task.commit(task.position().map_or(0, |last| last + 1)).await?;
        ends.push(task.offsets(Store(0)).committed);
    }
    sleep_until(began + length + GRACE).await;
    let applied = task.offsets(Store(0)).applied;
    Ok(ends.iter().filter(|&&end| end <= applied).count() as f64 / ends.len() as f64)
}
