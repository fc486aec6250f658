//! What a task is told of its snapshots, after replays, refusals and slow flushes.

use tidemark_client::{PendingCommit, SnapshotUpdate};
use tidemark_protocol::{MAX_SNAPSHOTS, SnapshotId};

use super::*;

fn id(number: u64) -> SnapshotId {
    SnapshotId::new(number).unwrap()
}

impl World {
    async fn open_at(&self, snapshot: u64, retention_s: u64) -> Result<Task, Error> {
        let spec = StoreSpec::new("store");
        let spec =
            if retention_s > 0 { spec.retention(Duration::from_secs(retention_s)) } else { spec };
        let stores = [(spec, SnapshotId::new(snapshot))];
        self.client.open_without_log(self.partition.task.clone(), &stores).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_shorter_retention_is_refused_if_a_timestamp_of_the_snapshot_is_beyond_its_bound() {
    for (before_s, lead_ms) in [(0, u64::MAX / 2), (86_400, 3_000_000)] {
        let world = World::new().await;
        let (mut task, now_ms) =
            (world.open_at(0, before_s).await.unwrap(), world.env.wall_clock_ms());
        task.put(Store(0), b"good", b"", Timestamp(now_ms)).unwrap();
        task.snapshot(0, id(1)).await.unwrap();
        task.put(Store(0), b"bad", b"", Timestamp(now_ms + lead_ms)).unwrap();
        task.snapshot(0, id(2)).await.unwrap();
        let refused = world.open_at(2, 60).await.err();
        assert!(
            matches!(&refused, Some(Error::Invalid(why)) if why.contains("former retention")),
            "{refused:?}"
        );
        for (snapshot, retention_s) in [(1, 60), (2, before_s)] {
            let mut task = world.open_at(snapshot, retention_s).await.unwrap();
            assert!(task.get(Store(0), b"good").await.unwrap().is_some());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_follows_the_last_one_after_a_replay_that_has_streamed() {
    let world = World::new().await;
    world.open(&world.log).await.unwrap().snapshot(0, id(1)).await.unwrap();
    let mut record = RecordsBuilder::default();
    let (key, value) = (&b"key"[..], Some(&[0; 1000][..]));
    record.push(tidemark_protocol::Record { key, value, timestamp: Timestamp(1) }).unwrap();
    world.log.state.lock().records = vec![record.finish(); 100];

    let config = Config { tail_bytes: 10_000, ..Config::new([NODE]) };
    let client = Client::on(world.env.clone(), world.network.clone(), config);
    let world = World { client, ..world };
    assert_eq!(world.open(&world.log).await.unwrap().snapshot(1, id(2)).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_is_refused_after_its_commit_does_not_say_that_nothing_changed() {
    let world = World::new().await;
    let mut task = world.open(&world.log).await.unwrap();
    for number in [1, 2] {
        task.snapshot(0, id(number)).await.unwrap();
    }
    task.put(Store(0), b"key", b"value", Timestamp(1)).unwrap();
    for outcome in [task.snapshot(1, id(1)).await, task.commit(2).await] {
        assert!(matches!(outcome, Err(Error::Reopen(_))), "{outcome:?}");
    }
    let mut task = world.open(&world.log).await.unwrap();
    assert!(task.get(Store(0), b"key").await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_task_that_starts_snapshots_faster_than_storage_takes_them_gets_them_all() {
    let world = World::with_put_delay(SLOW / 10).await;
    let mut task = world.open_at(0, 0).await.unwrap();
    let (started, pending) = futures::channel::mpsc::unbounded();
    let start_all = async {
        for number in 1..=3 * MAX_SNAPSHOTS as u64 / 2 {
            task.put(Store(0), b"key", b"value", Timestamp(1)).unwrap();
            let snapshot = task.start_snapshot(0, id(number)).await.unwrap();
            started.unbounded_send((id(number), snapshot)).unwrap();
        }
        started.close_channel();
    };
    let release_each =
        pending.for_each_concurrent(None, async |(id, snapshot): (_, PendingCommit)| {
            snapshot.await.unwrap();
            let update = SnapshotUpdate { release: vec![id], ..Default::default() };
            world.client.update_snapshots(&world.partition, &update).await.unwrap();
        });
    tokio::join!(biased; start_all, release_each);
}
