//! External readers of a partition whose primary has died or is frozen, before another node has claimed it.

#[expect(dead_code, reason = "other tests use the rest")]
mod fixture;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use tidemark_client::{At, Client, Config, Error, Range, Store, Task};
use tidemark_env::Env;
use tidemark_protocol::wire::{Request, request};
use tidemark_protocol::{LogEpoch, Offset, PartitionId, Timestamp};
use tidemark_storage::{Cloud, Storage};

use self::fixture::{PerfectNetwork, open};

const NODES: [&str; 2] = ["first", "second"];
/// Of 1,000 bytes each, so that a scan takes several pages.
const DURABLE_ROWS: u64 = 2500;
const DURABLE: Offset = Offset(DURABLE_ROWS);
const QUICKLY: Duration = Duration::from_millis(250);

struct World {
    env: Env,
    network: Arc<PerfectNetwork>,
    client: Client,
    partition: PartitionId,
    _task: Task,
}

impl World {
    /// After the durable rows, its task has committed one more.
    async fn new() -> Self {
        let env = Env::seeded(1);
        let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
        let mut network = PerfectNetwork::new(&env, 1);
        Arc::get_mut(&mut network).unwrap().config.tree.memory_bytes = 64 << 20;
        for address in NODES {
            network.start(address, &storage).await;
        }
        let client = Client::on(env.clone(), network.clone(), Config::new(NODES));
        let mut task = open(&client, "job", 0, LogEpoch(1)).await;
        for row in 0..DURABLE_ROWS {
            task.put(Store(0), &row.to_be_bytes(), &[7; 1000], Timestamp(1)).unwrap();
        }
        task.commit(1).await.unwrap();
        task.flush().await.unwrap();
        task.put(Store(0), b"later", b"row", Timestamp(1)).unwrap();
        task.commit(2).await.unwrap();
        env.sleep(Duration::from_secs(5)).await;
        let partition = PartitionId::new("job", "store", 0).unwrap();
        Self { env, network, client, partition, _task: task }
    }

    async fn cut_off_primary(&self, is_frozen: bool) {
        let primary = self.client.locate(&self.partition.task).await.unwrap().primary;
        let filter = if is_frozen { &self.network.loses } else { &self.network.breaks };
        *filter.lock() = Some(Box::new(move |address, _| address == primary));
    }

    /// Reads the row that is not durable. `None` if that takes long.
    async fn get(&self, at_least: Offset) -> Option<Result<At<Option<Bytes>>, Error>> {
        let reader = self.client.reader(self.partition.clone(), at_least, Duration::from_secs(9));
        self.env.timeout(QUICKLY, reader.get(b"later")).await.ok()
    }
}

#[tokio::test(start_paused = true)]
async fn the_standby_answers_at_once_those_whose_offset_it_has_and_no_others() {
    for is_frozen in [false, true] {
        let world = World::new().await;
        let applied = At { offset: Offset(DURABLE_ROWS + 1), value: Some("row".into()) };
        assert_eq!(world.get(Offset(1)).await, Some(Ok(applied)));
        world.cut_off_primary(is_frozen).await;
        for at_least in [Offset(1), DURABLE] {
            assert_eq!(world.get(at_least).await, Some(Ok(At { offset: DURABLE, value: None })));
        }
        for at_least in [Offset::ZERO, Offset(DURABLE_ROWS + 1)] {
            assert_eq!(world.get(at_least).await, None);
        }
        let reader = world.client.reader(world.partition.clone(), DURABLE, Duration::ZERO);
        let At { offset, value: rows } = reader.scan(Range::all()).await.unwrap();
        let rows: Vec<_> = rows.try_collect().await.unwrap();
        assert_eq!((offset, rows.len() as u64), (DURABLE, DURABLE_ROWS));
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_is_answered_all_through_a_failover_and_then_leaves_the_frozen_node_alone() {
    let World { env, network, partition, .. } = &World::new().await;
    // The owner's client would learn of the new primary through its segments.
    let client = Client::on(env.clone(), network.clone(), Config::new(NODES));
    let frozen = client.locate(&partition.task).await.unwrap().primary;
    *network.loses.lock() = Some(Box::new(move |address, _| address == frozen));
    let (reader, mut took) =
        (client.reader(partition.clone(), DURABLE, Duration::ZERO), Vec::new());
    for _ in 0..300 {
        let began = env.now();
        reader.get(b"later").await.unwrap();
        took.push(env.now() - began);
        env.sleep(Duration::from_millis(100)).await;
    }
    assert!(
        took.iter().all(|&it| it < QUICKLY) && took[299] < Duration::from_millis(10),
        "{took:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_has_missed_a_drop_gives_none_of_the_dropped_rows() {
    let world = World::new().await;
    let is_update = |it: &Request| matches!(it.body, Some(request::Body::Follow(_)));
    *world.network.loses.lock() =
        Some(Box::new(move |_, batch| batch.requests.iter().any(is_update)));
    world.client.drop_store(&world.partition).await.unwrap();
    world.cut_off_primary(false).await;
    assert_eq!(world.get(DURABLE).await, None);
}
