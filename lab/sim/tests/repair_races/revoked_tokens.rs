//! A token that is revoked while the log commits. The commit must not then claim that nothing changed.

use futures::stream;
use tidemark_protocol::SnapshotId;

use super::*;

/// Ends each stream with a refusal of the token, from a time on.
struct Revoking(Env, Arc<PerfectNetwork>, Instant);

impl Network for Revoking {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        let replies = self.1.connect(address, requests).take_until(self.0.sleep_until(self.2));
        replies.chain(stream::iter([Err(Broken::Denied("it is revoked".into()))])).boxed()
    }
}

/// The task has a tail, so it keeps calling its node. Its next commit outlasts its token.
async fn task_before_a_slow_commit() -> (World, Task) {
    let world = World::new().await;
    let network = Revoking(world.env.clone(), world.network.clone(), world.env.now() + 10 * SLOW);
    let world = World {
        client: Client::on(world.env.clone(), Arc::new(network), Config::new([NODE])),
        ..world
    };
    let mut task = world.open(&world.log).await.unwrap();
    commit_a_row(&mut task).await;
    world.log.state.lock().commit_delay = 40 * SLOW;
    task.put(Store(0), b"last", b"value", Timestamp(1)).unwrap();
    (world, task)
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_whose_commit_is_saved_does_not_say_that_nothing_changed() {
    let (world, mut task) = task_before_a_slow_commit().await;
    let outcome = task.snapshot(2, SnapshotId::new(1).unwrap()).await;
    assert_eq!(world.log.state.lock().records.len(), 2);
    assert!(matches!(outcome, Err(Error::Reopen(_))), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_commit_whose_outcome_is_unknown() {
    let (world, mut task) = task_before_a_slow_commit().await;
    world.log.state.lock().loses_commits_answer = true;
    let outcome = task.commit(2).await;
    assert!(matches!(outcome, Err(Error::Reopen(_))), "{outcome:?}");
}
