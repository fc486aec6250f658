//! Transactions that stay open for longer than the log allows, as behind a full tail or a busy node.

use std::time::Duration;

use tidemark_client::{Error, Store, Task};
use tidemark_protocol::Timestamp;

use crate::{HOUR, NODE, World, commit_a_row};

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

/// Grows steadily for 45 s, and then by more than the log can take in the 15 s that are left.
async fn end_in_a_burst(drain_delay: Duration) {
    let (world, mut task) = World::with_owner(false).await;
    world.log.state.lock().send_delay = Duration::from_millis(600);
    world.log.state.lock().drain_delay = drain_delay;
    for step in 0..15 {
        write_rows(&mut task, 3 * step);
        world.env.sleep(Duration::from_secs(3)).await;
    }
    (15..40).for_each(|step| write_rows(&mut task, 3 * step));
    task.commit(1).await.unwrap();
    world.assert_catches_up().await;
    assert_eq!(world.verify().await.unwrap().rows, 100 + 120);
}

#[tokio::test(start_paused = true)]
async fn one_that_ends_in_a_burst_is_not_timed_out() {
    end_in_a_burst(Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn nor_if_its_abort_waits_long_for_the_producers_queue() {
    end_in_a_burst(Duration::from_secs(10)).await;
}

#[tokio::test(start_paused = true)]
async fn a_failed_owners_open_transaction_does_not_end_its_catch_up() {
    for hides_epochs in [false, true] {
        let (world, mut task) = World::with_owner(hides_epochs).await;
        let backup = world.manifest().await;
        world.lose_manifest().await;
        commit_a_row(&mut task).await;
        write_rows(&mut task, 0);
        world.network.start(NODE, &world.storage).await;
        world.env.sleep(HOUR).await;
        world.put_back(backup).await;
        world.client.refresh(&world.partition).await.unwrap();
        world.assert_catches_up().await;
        assert_eq!(world.verify().await.unwrap().rows, 100 + 1);
    }
}

/// Its last commit is not durable yet when it fails to withdraw a transaction.
async fn owner_that_the_log_fails(hides_epochs: bool, times_out: bool) -> (World, Task) {
    let (world, mut task) = World::with_owner(hides_epochs).await;
    world.log.state.lock().transaction_timeout = Some(Duration::from_secs(2));
    commit_a_row(&mut task).await;
    write_rows(&mut task, 0);
    match times_out {
        true => world.log.state.lock().drain_delay = Duration::from_secs(1),
        false => world.log.state.lock().is_away = true,
    }
    world.env.sleep(Duration::from_secs(3)).await;
    assert!(task.commit(2).await.is_err());
    assert_eq!(world.client.describe(&world.partition).await.unwrap().durable, 100);
    (world, task)
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_the_log_has_failed_still_sends_its_commits_and_no_more() {
    for times_out in [false, true] {
        let (world, _task) = owner_that_the_log_fails(false, times_out).await;
        world.network.start(NODE, &world.storage).await;
        world.log.state.lock().is_away = false;
        world.assert_catches_up().await;
        assert_eq!(world.verify().await.unwrap().rows, 100 + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn and_fences_no_newer_owner() {
    for hides_epochs in [false, true] {
        let (world, mut old) = owner_that_the_log_fails(hides_epochs, false).await;
        world.log.state.lock().is_away = false;
        let mut new = world.open(&world.log).await.unwrap();
        world.env.sleep(HOUR).await;
        commit_a_row(&mut new).await;
        new.flush().await.unwrap();
        assert!(matches!(old.commit(2).await, Err(Error::Reopen(_))));
    }
}
