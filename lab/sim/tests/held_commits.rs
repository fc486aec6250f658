//! What external readers see of an owner that sends its commits together.

#[expect(dead_code, reason = "the fixture has more than these tests need")]
mod fixture;

use std::sync::Arc;
use std::time::Duration;

use tidemark_client::{Client, Config, Store, Task};
use tidemark_env::Env;
use tidemark_protocol::{LogEpoch, Offset, PartitionId, Timestamp};
use tidemark_storage::{Cloud, Storage};

use self::fixture::{PerfectNetwork, open};

const COMMIT_GAP: Duration = Duration::from_millis(100);

struct World {
    env: Env,
    client: Client,
    task: Task,
}

impl World {
    async fn start() -> Self {
        let env = Env::seeded(1);
        let network = PerfectNetwork::new(&env, 1);
        let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
        network.start("node", &storage).await;
        let client = Client::on(env.clone(), network, Config::new(["node"]));
        Self { task: open(&client, "job", 0, LogEpoch(1)).await, env, client }
    }

    /// Each has one record, so it takes one offset. Gives the last one's end.
    async fn commit(&mut self, count: usize) -> Offset {
        for _ in 0..count {
            self.task.put(Store(0), b"key", b"value", Timestamp(1)).unwrap();
            self.task.commit(0).await.unwrap();
            self.env.sleep(COMMIT_GAP).await;
        }
        self.task.offsets(Store(0)).committed
    }

    async fn hold_a_commit(&mut self) -> Offset {
        self.commit(200).await;
        for _ in 0..2 {
            let committed = self.commit(1).await;
            if self.task.offsets(Store(0)).applied < committed {
                return committed;
            }
        }
        panic!("the task holds no commit back");
    }

    async fn read(&self, at_least: Offset) -> Offset {
        let partition = PartitionId::new("job", "store", 0).unwrap();
        let reader = self.client.reader(partition, at_least, Duration::from_secs(60));
        reader.get(b"key").await.unwrap().offset
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_names_an_offset_does_not_wait_for_the_segment_delay() {
    let mut world = World::start().await;
    for _ in 0..10 {
        let (committed, began) = (world.hold_a_commit().await, world.env.now());
        assert_eq!(world.read(committed).await, committed);
        assert!(world.env.now() - began < COMMIT_GAP / 10);
    }
}

#[tokio::test(start_paused = true)]
async fn the_owner_hears_of_a_flush_by_its_next_commit_but_one() {
    let mut world = World::start().await;
    let (partition, mut durable) = (PartitionId::new("job", "store", 0).unwrap(), [0; 2]);
    for _ in 0..6000 {
        world.commit(1).await;
        assert!(world.task.offsets(Store(0)).floor.0 >= durable[0]);
        durable = [durable[1], world.client.describe(&partition).await.unwrap().durable];
    }
    assert!(durable[0] > 5000);
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_names_no_offset_is_at_most_a_second_behind_and_only_the_first_time() {
    let mut world = World::start().await;
    let committed = world.hold_a_commit().await;
    assert!((1..=10).contains(&(committed.0 - world.read(Offset::ZERO).await.0)));
    for _ in 0..20 {
        let committed = world.commit(53).await;
        assert_eq!(world.read(Offset::ZERO).await, committed);
    }
}
