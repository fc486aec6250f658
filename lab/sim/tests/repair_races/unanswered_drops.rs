//! What a caller is told if its node falls silent in the middle of a drop or a rebuild, and what a
//! late copy of its requests does.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::*;

/// Passes every request on, but only so many messages of replies.
struct DeafNetwork(Arc<AtomicUsize>, Arc<PerfectNetwork>);

impl Network for DeafNetwork {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        let left = self.0.clone();
        let is_heard = move || left.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok();
        self.1.connect(address, requests).filter(move |_| std::future::ready(is_heard())).boxed()
    }
}

#[tokio::test(start_paused = true)]
async fn a_drop_or_a_rebuild_that_says_retry_has_changed_nothing() {
    for rebuilds in [false, true] {
        let (mut retries, mut unknown) = (0, 0);
        for replies in 0.. {
            let world = World::new().await;
            world.write().await;
            let incarnation = async || {
                let store = world.client.describe(&world.partition).await.unwrap();
                store.exists.then_some(store.incarnation)
            };
            let before = incarnation().await;
            let network = DeafNetwork(Arc::new(replies.into()), world.network.clone());
            let client = Client::on(world.env.clone(), Arc::new(network), Config::new([NODE]));
            let outcome = match rebuilds {
                true => client.rebuild(&world.partition, &world.log, None, None).await.map(drop),
                false => client.drop_store(&world.partition).await,
            };
            match outcome {
                Ok(()) => break,
                Err(Error::Retry(why)) => {
                    assert_eq!(incarnation().await, before, "after {replies} replies: {why}");
                    retries += 1;
                }
                Err(Error::Reopen(_)) => unknown += 1,
                Err(error) => panic!("{error}"),
            }
        }
        assert!(retries > 0 && unknown > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn so_has_a_restore() {
    let (id, mut unknown) = (tidemark_protocol::SnapshotId::new(1).unwrap(), 0);
    for replies in 0.. {
        let world = World::new().await;
        world.open(&world.log).await.unwrap().snapshot(0, id).await.unwrap();
        world.write().await;
        let network = DeafNetwork(Arc::new(replies.into()), world.network.clone());
        let client = Client::on(world.env.clone(), Arc::new(network), Config::new([NODE]));
        match client.restore(&world.partition, id).await {
            Ok(()) => break,
            Err(Error::Retry(why)) => {
                let durable = world.client.describe(&world.partition).await.unwrap().durable;
                assert_eq!(durable, 6, "after {replies} replies: {why}");
            }
            Err(Error::Reopen(_)) => unknown += 1,
            Err(error) => panic!("{error}"),
        }
    }
    assert!(unknown > 0);
}

/// Without a log, an open discards the rows that its snapshot lacks.
#[tokio::test(start_paused = true)]
async fn and_so_has_an_open() {
    for has_log in [false, true] {
        let mut unknown = 0;
        for replies in 0.. {
            let world = World::new().await;
            let network = DeafNetwork(Arc::new(replies.into()), world.network.clone());
            let client = Client::on(world.env.clone(), Arc::new(network), Config::new([NODE]));
            let (task, store) = (world.partition.task.clone(), StoreSpec::new("store"));
            let outcome = match has_log {
                true => client.open(task, Arc::new(world.log.clone()), &[store]).await,
                false => client.open_without_log(task, &[(store, None)]).await,
            };
            match outcome {
                Ok(_) => break,
                Err(Error::Retry(why)) => {
                    let store = world.client.describe(&world.partition).await.unwrap();
                    assert!(!store.exists, "after {replies} replies: {why}");
                }
                Err(Error::Reopen(_)) => unknown += 1,
                Err(error) => panic!("{error}"),
            }
        }
        assert!(unknown > 0);
    }
}

/// Keeps a copy of every message that it passes on.
struct RecordingNetwork(Arc<Mutex<Vec<Requests>>>, Arc<PerfectNetwork>);

impl Network for RecordingNetwork {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        let sent = self.0.clone();
        self.1.connect(address, requests.inspect(move |it| sent.lock().push(it.clone())).boxed())
    }
}

/// Drops the store, and gives the messages that did it.
async fn recorded_drop(world: &World) -> Vec<Requests> {
    let sent = Arc::new(Mutex::default());
    let network = Arc::new(RecordingNetwork(sent.clone(), world.network.clone()));
    let client = Client::on(world.env.clone(), network, Config::new([NODE]));
    client.drop_store(&world.partition).await.unwrap();
    assert!(!world.client.describe(&world.partition).await.unwrap().exists);
    sent.lock().clone()
}

async fn send_again(world: &World, mut messages: Vec<Requests>) {
    // The node may have another cluster id since its restart, and would refuse them all.
    messages.iter_mut().flat_map(|it| &mut it.requests).for_each(|it| it.cluster = 0);
    let env = world.env.clone();
    let late = futures::stream::iter(messages).then(move |it| env.sleep(SLOW).map(|()| it));
    let replies = world.network.connect(NODE, late.chain(futures::stream::pending()).boxed());
    _ = world.env.timeout(30 * SLOW, replies.count()).await;
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_drop_spares_the_store_once_it_is_restored() {
    let (world, id) = (World::new().await, tidemark_protocol::SnapshotId::new(1).unwrap());
    world.write().await;
    world.open(&world.log).await.unwrap().snapshot(0, id).await.unwrap();
    let messages = recorded_drop(&world).await;
    world.client.restore(&world.partition, id).await.unwrap();
    assert!(world.client.refresh(&world.partition).await.unwrap().exists);
    send_again(&world, messages).await;
    assert!(world.client.refresh(&world.partition).await.unwrap().exists);
}

#[tokio::test(start_paused = true)]
async fn it_spares_a_later_store_whose_manifest_is_corrupt() {
    for was_corrupt in [false, true] {
        let world = World::new().await;
        world.write().await;
        if was_corrupt {
            world.lose_manifest().await;
        }
        let messages = recorded_drop(&world).await;
        world.write().await;
        world.lose_manifest().await;
        let found = async || world.client.refresh(&world.partition).await;
        assert!(matches!(found().await, Err(Error::Corrupt(_))));
        send_again(&world, messages).await;
        assert!(matches!(found().await, Err(Error::Corrupt(_))), "the late copy has dropped it");
    }
}
