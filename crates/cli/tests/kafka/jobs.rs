//! A job that uses the Rust client, with its changelogs in Kafka.

use std::sync::Arc;

use tidemark_client::{Changelog, Error, PartitionId, Store, StoreSpec, TaskId, Timestamp};

use crate::fixture::{TIMEOUT, World, eventually};

pub async fn a_task_commits_aborts_is_fenced_and_replays(world: &World) {
    let (cards, seen) = (Store(0), Store(1));
    world.create("rust-cards-tidemark", &[]).await;
    world.create("rust-seen-tidemark", &[]).await;
    let specs = [StoreSpec::new("cards"), StoreSpec::new("seen")];
    let (id, log) = (TaskId::new("rust", 0).unwrap(), Arc::new(world.log.clone()));
    let open = async || world.client.open(id.clone(), log.clone(), &specs).await.unwrap();

    let mut old = open().await;
    assert_eq!(old.position(), None);
    old.put(cards, b"", b"", Timestamp(0)).unwrap();
    old.put(cards, b"a", b"1", Timestamp(u64::MAX)).unwrap();
    old.put(seen, b"gone", b"1", Timestamp(5)).unwrap();
    old.commit(u64::MAX).await.unwrap();
    old.put(cards, b"a", &[7; 600 << 10], Timestamp(6)).unwrap();
    old.abort().await.unwrap();
    old.delete(seen, b"gone", Timestamp(7)).unwrap();
    old.commit(7).await.unwrap();
    old.commit(8).await.unwrap();
    for (store, name) in [(cards, "cards"), (seen, "seen")] {
        let (partition, end) =
            (PartitionId::new("rust", name, 0).unwrap(), old.offsets(store).committed);
        assert_eq!(log.extent_with(&partition, end).await.unwrap().end, end);
        world.client.reader(partition, end, TIMEOUT).get(b"a").await.unwrap();
    }
    world.succeed("verify rust", "2 agree with the log").await;

    old.put(cards, b"a", &[8; 600 << 10], Timestamp(8)).unwrap();
    world.client.drop_store(&PartitionId::new("rust", "cards", 0).unwrap()).await.unwrap();
    let mut new = open().await;
    assert!(matches!(old.commit(9).await, Err(Error::Fenced(_))));
    assert_eq!(new.position(), Some(8));
    assert_eq!(new.get(cards, b"").await.unwrap().as_deref(), Some(&b""[..]));
    assert_eq!(new.get(cards, b"a").await.unwrap().as_deref(), Some(&b"1"[..]));
    assert_eq!(new.get(seen, b"gone").await.unwrap(), None);
    world.succeed("verify rust", "2 agree with the log").await;
}

pub async fn an_idle_tasks_last_commit_reaches_a_rebuilt_store(world: &World) {
    world.create("rebuilt-cards-tidemark", &[("cleanup.policy", "compact")]).await;
    let (cards, log) =
        (PartitionId::new("rebuilt", "cards", 0).unwrap(), Arc::new(world.log.clone()));
    let mut task =
        world.client.open(cards.task.clone(), log, &[StoreSpec::new("cards")]).await.unwrap();
    task.put(Store(0), b"first", b"1", Timestamp(1)).unwrap();
    task.commit(1).await.unwrap();
    task.flush().await.unwrap();
    world.succeed("rebuild rebuilt/cards/0", "is rebuilt").await;
    task.put(Store(0), b"last", b"1", Timestamp(1)).unwrap();
    task.commit(2).await.unwrap();
    let end = task.offsets(Store(0)).committed;
    eventually(|| async { world.client.describe(&cards).await.unwrap().durable == end.0 }).await;
    world.succeed("verify rebuilt", "1 agree").await;
}
