//! Transactions that stay open for longer than the log allows, as behind a full tail or a busy node.

use std::time::Duration;

use tidemark_client::{Store, Task};
use tidemark_protocol::Timestamp;

use crate::{HOUR, World};

/// Enough for some of it to go to the log before the commit.
fn write_rows(task: &mut Task, first: u8) {
    for key in first..first + 3 {
        task.put(Store(0), &[b'k', key], &vec![key; 400 << 10], Timestamp(1)).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_transaction_commits_or_aborts_after_any_wait() {
    let (world, mut task) = World::with_owner(false).await;
    for (first, commits) in [(0, true), (10, false), (20, true)] {
        write_rows(&mut task, first);
        world.env.sleep(HOUR).await;
        write_rows(&mut task, first + 3);
        world.env.sleep(HOUR).await;
        match commits {
            true => task.commit(first.into()).await.unwrap(),
            false => task.abort().await.unwrap(),
        }
        let row = task.get(Store(0), &[b'k', first]).await.unwrap();
        assert_eq!(row.is_some(), commits);
    }
    task.flush().await.unwrap();
    world.assert_catches_up().await;
    assert_eq!(world.verify().await.unwrap().rows, 100 + 12);
}

#[tokio::test(start_paused = true)]
async fn one_that_grows_steadily_is_sent_only_once() {
    let (world, mut task) = World::with_owner(false).await;
    for step in 0..15 {
        write_rows(&mut task, 3 * step);
        world.env.sleep(Duration::from_secs(3)).await;
    }
    task.commit(1).await.unwrap();
    assert_eq!(task.offsets(Store(0)).committed.0, 100 + 45);
}

#[tokio::test(start_paused = true)]
async fn unless_it_grows_for_longer_than_the_log_allows() {
    let (world, mut task) = World::with_owner(false).await;
    for step in 0..25 {
        write_rows(&mut task, 3 * step);
        world.env.sleep(Duration::from_secs(3)).await;
    }
    task.commit(1).await.unwrap();
    world.assert_catches_up().await;
}

#[tokio::test(start_paused = true)]
async fn a_log_with_a_lower_timeout_times_none_out() {
    // One stalls, and one grows steadily.
    for (steps, pause) in [(1, 25), (9, 3)] {
        let (world, mut task) = World::with_owner(false).await;
        world.log.state.lock().transaction_timeout = Some(Duration::from_secs(20));
        for step in 0..steps {
            write_rows(&mut task, 3 * step);
            world.env.sleep(Duration::from_secs(pause)).await;
        }
        task.commit(1).await.unwrap();
        world.assert_catches_up().await;
    }
}
