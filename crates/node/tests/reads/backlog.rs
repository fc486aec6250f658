//! Tasks that are behind send large reads, all at once.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;

use super::Store;

const RUNS: u32 = 4;
const ROWS: u32 = 40_000;

/// For each batch of disk reads, how many waves had one under way, while `tasks` read 512 ranges each.
async fn waves_side_by_side(tasks: u32) -> Vec<usize> {
    let store = Store::new().await;
    for run in 0..RUNS {
        store.write((run..ROWS).step_by(RUNS as usize), Some(400)).await;
        store.flush().await;
    }
    store.disk.latency_ms.store(1, Relaxed);
    let starts = |task| (0..512).map(move |number| (task * 512 + number) * 7919 % ROWS);
    let answers = join_all((0..tasks).map(|task| store.read(store.ranges(starts(task), 1)))).await;
    assert!(answers.iter().all(Result::is_ok));
    std::mem::take(&mut *store.disk.side_by_side.lock())
}

#[tokio::test(start_paused = true)]
async fn the_large_reads_of_a_backlog_run_side_by_side() {
    for tasks in [8, 64] {
        let mut waves = waves_side_by_side(tasks).await;
        waves.sort_unstable();
        let median = waves[waves.len() / 2];
        assert!(median >= 6, "{median} waves of {tasks} reads ran side by side");
    }
}

/// Small waves would make it wait for the disk once for every few lookups.
#[tokio::test(start_paused = true)]
async fn a_large_read_alone_has_large_waves() {
    let batches = waves_side_by_side(1).await.len();
    assert!(batches <= 64, "it waited for the disk {batches} times");
}
