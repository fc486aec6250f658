//! Nodes that are slow to load files, as the target of a move or as a standby.

mod fixture;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use tidemark_client::{Client, Config, ReadBatch, Store, Task};
use tidemark_env::Env;
use tidemark_protocol::{KeyRange, LogEpoch, Offset, PartitionId, Timestamp};
use tidemark_storage::{Bucket, Cloud, Condition, Error, Listed, Object, Storage, Tag};

use self::fixture::{PerfectNetwork, busy_once, open};

const SLOTS: u32 = 12;
const NODES: [&str; 3] = ["first", "second", "third"];

/// Slow with the parts of files, which leaves leases and manifests alone.
struct SlowFiles {
    env: Env,
    delay: Duration,
    cloud: Arc<Cloud>,
}

#[async_trait]
impl Bucket for SlowFiles {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        self.cloud.get(path, unless).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.env.sleep(self.delay * path.starts_with("files/").into()).await;
        self.cloud.get_range(path, range).await
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        self.cloud.put(path, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        self.cloud.list(prefix).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.cloud.delete(paths).await
    }
}

/// Flushes about once a second, and reads in between.
async fn work(env: &Env, task: &mut Task, rounds: u8) {
    for round in 0..rounds {
        task.put(Store(0), &[9], &[round], Timestamp(1)).unwrap();
        task.commit(9).await.unwrap();
        // During a move it would end only after the claim, and no read would meet that.
        _ = env.timeout(Duration::from_millis(10), task.flush()).await;
        for _ in 0..20 {
            assert_eq!(task.get(Store(0), &[9]).await.unwrap().unwrap(), [round][..]);
            assert!(task.get(Store(0), &[0, 0, 1]).await.unwrap().is_some());
            env.sleep(env.jitter(Duration::from_millis(50))).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_read_finds_the_new_primary_below_its_floor() {
    let env = Env::seeded(1);
    let cloud = Arc::new(Cloud::in_memory(env.clone()));
    let network = PerfectNetwork::without_pieces(&env, SLOTS);
    for address in &NODES[..2] {
        network.start(address, &Storage::new(env.clone(), cloud.clone())).await;
    }
    let config = Config { cache_bytes: 0, ..Config::new(NODES[..2].iter().copied()) };
    let client = &Client::on(env.clone(), network.clone(), config);
    let mut tasks = join_all((0..SLOTS).map(|index| busy_once(client, "job", index))).await;

    let slow = SlowFiles { env: env.clone(), delay: Duration::from_millis(800), cloud };
    let slow = Storage::new(env.clone(), Arc::new(slow));
    let join = async {
        env.sleep(Duration::from_secs(20)).await;
        network.start(NODES[2], &slow).await;
    };
    tokio::join!(biased; join_all(tasks.iter_mut().map(|task| work(&env, task, 90))), join);

    let metrics = client.status(NODES[2]).await.unwrap().metrics;
    assert!(metrics["primary_partitions"] >= 3, "{metrics:?}");
    assert_eq!(metrics["reads_behind"], 0);
}

/// Has every task do its `work` while a third node joins, and gives that node's metrics.
async fn join_during(
    delay: Duration,
    work: impl AsyncFn(&Env, &mut Task, u8),
) -> BTreeMap<String, u64> {
    let env = &Env::seeded(1);
    let cloud = Arc::new(Cloud::in_memory(env.clone()));
    let mut network = PerfectNetwork::without_pieces(env, SLOTS);
    Arc::get_mut(&mut network).unwrap().config.flush_age = Duration::from_secs(1);
    for address in &NODES[..2] {
        network.start(address, &Storage::new(env.clone(), cloud.clone())).await;
    }
    let config = Config { cache_bytes: 0, ..Config::new(NODES[..2].iter().copied()) };
    let client = &Client::on(env.clone(), network.clone(), config);
    let mut tasks = join_all((0..SLOTS).map(|index| busy_once(client, "job", index))).await;

    let slow = Storage::new(env.clone(), Arc::new(SlowFiles { env: env.clone(), delay, cloud }));
    let join = async {
        env.sleep(Duration::from_secs(20)).await;
        network.start(NODES[2], &slow).await;
    };
    let rounds = async |task: &mut Task| {
        for round in 0..90 {
            task.put(Store(0), &[9], &[round], Timestamp(1)).unwrap();
            task.commit(9).await.unwrap();
            work(env, task, round).await;
        }
    };
    tokio::join!(biased; join_all(tasks.iter_mut().map(&rounds)), join);
    client.status(NODES[2]).await.unwrap().metrics.into_iter().collect()
}

#[tokio::test(start_paused = true)]
async fn no_read_finds_it_below_the_floor_of_an_owner_that_asks_for_no_flush() {
    let work = async |env: &Env, task: &mut Task, round: u8| {
        for _ in 0..20 {
            assert_eq!(task.get(Store(0), &[9]).await.unwrap().unwrap(), [round][..]);
            assert!(task.get(Store(0), &[0, 0, 1]).await.unwrap().is_some());
            env.sleep(env.jitter(Duration::from_millis(50))).await;
        }
    };
    let metrics = join_during(Duration::from_millis(800), work).await;
    assert!(metrics["primary_partitions"] >= 3, "{metrics:?}");
    assert_eq!(metrics["reads_behind"], 0);
}

#[tokio::test(start_paused = true)]
async fn a_move_target_that_cannot_keep_up_does_not_hold_up_a_flush_that_the_owner_asks_for() {
    let work = async |env: &Env, task: &mut Task, _| {
        // It would return only with the floor.
        _ = env.timeout(Duration::from_millis(10), task.flush()).await;
        env.sleep(Duration::from_millis(700)).await;
        let offsets = task.offsets(Store(0));
        assert_eq!(offsets.floor, offsets.committed);
    };
    let metrics = join_during(Duration::from_secs(3), work).await;
    assert!(metrics["loaded_partitions"] >= 3, "{metrics:?}");
}

/// An owner that asks for flushes in quick succession counts as hurried, and then the floor waits for nobody.
#[tokio::test(start_paused = true)]
async fn a_move_target_that_cannot_keep_up_does_not_hold_up_an_owner_that_is_in_no_hurry() {
    let work = async |env: &Env, task: &mut Task, round| {
        _ = env.timeout(Duration::from_millis(10), task.flush()).await;
        env.sleep(Duration::from_millis(700)).await;
        let offsets = task.offsets(Store(0));
        // Later the slow node is a standby, for which the floor does wait.
        assert!(offsets.floor == offsets.committed || round >= 15, "round {round}: {offsets:?}");
        env.sleep(Duration::from_millis(1500)).await;
    };
    let metrics = join_during(Duration::from_secs(3), work).await;
    assert!(metrics["loaded_partitions"] >= 3, "{metrics:?}");
}

#[tokio::test(start_paused = true)]
async fn a_handover_waits_no_longer_for_a_slow_move_target_than_a_claim_waits_for_files() {
    let work = async |env: &Env, task: &mut Task, round: u8| {
        // 2 s for the move target, and the rest for the placement to change twice.
        env.timeout(Duration::from_millis(2500), task.flush()).await.unwrap().unwrap();
        assert_eq!(task.get(Store(0), &[9]).await.unwrap().unwrap(), [round][..]);
        env.sleep(Duration::from_millis(500)).await;
    };
    let metrics = join_during(Duration::from_millis(800), work).await;
    assert!(metrics["primary_partitions"] >= 3, "{metrics:?}");
    assert_eq!(metrics["reads_behind"], 0);
}

#[tokio::test(start_paused = true)]
async fn a_standbys_late_answer_from_before_a_drop_does_not_become_the_floor() {
    let env = &Env::seeded(1);
    let (cloud, network) =
        (Arc::new(Cloud::in_memory(env.clone())), PerfectNetwork::without_pieces(env, SLOTS));
    let slow = SlowFiles { env: env.clone(), delay: Duration::from_millis(800), cloud };
    let slow = Storage::new(env.clone(), Arc::new(slow));
    for address in &NODES[..2] {
        network.start(address, &slow).await;
    }
    let client = &Client::on(env.clone(), network, Config::new(NODES[..2].iter().copied()));
    let write = async |task: &mut Task, rows: u8| {
        (0..rows).for_each(|row| task.put(Store(0), &[row], &[], Timestamp(1)).unwrap());
        task.commit(0).await.unwrap();
    };
    let mut old = open(client, "job", 0, LogEpoch(1)).await;
    env.sleep(Duration::from_secs(1)).await;
    write(&mut old, 10).await;
    // The standby is still loading offset 10 when the next store's only segment ends at 20.
    env.timeout(Duration::from_millis(100), old.flush()).await.unwrap_err();
    assert_eq!(old.offsets(Store(0)).floor, Offset(0));
    drop(old);
    client.drop_store(&PartitionId::new("job", "store", 0).unwrap()).await.unwrap();
    let mut new = open(client, "job", 0, LogEpoch(2)).await;
    write(&mut new, 20).await;
    assert_eq!(new.flush().await, Ok(()));
}

/// These owners ask for no flush, so the floor does wait for the standby.
#[tokio::test(start_paused = true)]
async fn a_standbys_late_answer_from_before_a_drop_stops_no_owner_that_is_in_no_hurry() {
    let env = &Env::seeded(1);
    let (cloud, mut network) =
        (Arc::new(Cloud::in_memory(env.clone())), PerfectNetwork::without_pieces(env, SLOTS));
    Arc::get_mut(&mut network).unwrap().config.flush_age = Duration::from_millis(50);
    let slow = SlowFiles { env: env.clone(), delay: Duration::from_millis(800), cloud };
    let slow = Storage::new(env.clone(), Arc::new(slow));
    for address in &NODES[..2] {
        network.start(address, &slow).await;
    }
    let client = &Client::on(env.clone(), network, Config::new(NODES[..2].iter().copied()));
    let write = async |task: &mut Task, rows: u8| {
        (0..rows).for_each(|row| task.put(Store(0), &[row], &[], Timestamp(1)).unwrap());
        task.commit(0).await.unwrap();
        env.sleep(Duration::from_millis(200)).await;
    };
    let mut old = open(client, "job", 0, LogEpoch(1)).await;
    env.sleep(Duration::from_secs(1)).await;
    write(&mut old, 10).await;
    assert_eq!(old.offsets(Store(0)).floor, Offset(0));
    drop(old);
    client.drop_store(&PartitionId::new("job", "store", 0).unwrap()).await.unwrap();
    let mut new = open(client, "job", 0, LogEpoch(2)).await;
    write(&mut new, 20).await;
    env.sleep(Duration::from_secs(5)).await;
    assert_eq!(new.flush().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_task_goes_on_with_its_warm_reads_while_a_cold_one_waits_for_storage() {
    let (env, delay) = (Env::seeded(1), Duration::from_millis(800));
    let cloud = Arc::new(Cloud::in_memory(env.clone()));
    let mut network = PerfectNetwork::without_pieces(&env, 1);
    // The rows are many times its memory.
    Arc::get_mut(&mut network).unwrap().config.tree.memory_bytes = 4 << 20;
    let slow = Arc::new(SlowFiles { env: env.clone(), delay, cloud });
    network.start(NODES[0], &Storage::new(env.clone(), slow)).await;
    let client =
        Client::on(env.clone(), network, Config { cache_bytes: 0, ..Config::new([NODES[0]]) });
    let (mut task, key) = (open(&client, "job", 0, LogEpoch(0)).await, u32::to_be_bytes);
    for number in 0..20_000 {
        task.put(Store(0), &key(number), &key(number).repeat(250), Timestamp(1)).unwrap();
        if number % 500 == 499 {
            task.commit(0).await.unwrap();
            task.flush().await.unwrap();
        }
    }
    env.sleep(Duration::from_secs(60)).await;
    task.get(Store(0), &key(19_999)).await.unwrap();

    let mut batch = ReadBatch::default();
    let [cold, overwritten, warm] = [7000, 9000, 19_999].map(|it| batch.get(Store(0), &key(it)));
    task.read_some(&mut batch).await.unwrap();
    assert_eq!([cold, overwritten, warm].map(|it| batch.is_answered(it)), [false, false, true]);
    assert_eq!(batch.value(warm).unwrap(), key(19_999).repeat(250));

    task.put(Store(0), &key(9000), b"new", Timestamp(1)).unwrap();
    let later = batch.get(Store(0), &key(19_998));
    while !batch.is_answered(later) {
        task.read_some(&mut batch).await.unwrap();
    }
    assert_eq!((batch.is_answered(cold), batch.value(overwritten)), (false, Some(&b"new"[..])));
    task.read_some(&mut batch).await.unwrap();
    assert_eq!(batch.value(cold).unwrap(), key(7000).repeat(250));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_joins_has_warmed_up_only_once_its_standbys_have() {
    // With the longer delay, no GET of a file is answered, however long it is given.
    for (delay_s, expected) in [(1, true), (3600, false)] {
        let env = Env::seeded(1);
        let cloud = Arc::new(Cloud::in_memory(env.clone()));
        // With one slot there is nothing to move, and the second node is named its standby at once.
        let network = PerfectNetwork::without_pieces(&env, 1);
        network.start(NODES[0], &Storage::new(env.clone(), cloud.clone())).await;
        let client = Client::on(env.clone(), network.clone(), Config::new([NODES[0]]));
        let _task = busy_once(&client, "job", 0).await;

        let slow = SlowFiles { env: env.clone(), delay: Duration::from_secs(delay_s), cloud };
        network.start(NODES[1], &Storage::new(env.clone(), Arc::new(slow))).await;
        env.sleep(Duration::from_secs(60)).await;
        assert!(client.status(NODES[1]).await.unwrap().lease_running);
        let have_warmed_up = [0, 1].map(|it| network.nodes.lock()[NODES[it]].has_warmed_up());
        assert_eq!(have_warmed_up, [true, expected]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_restarts_within_its_lease_is_warmed_without_waiting_for_a_flush() {
    let env = &Env::seeded(1);
    let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
    let network = PerfectNetwork::without_pieces(env, SLOTS);
    for address in &NODES[..2] {
        network.start(address, &storage).await;
    }
    let client = &Client::on(env.clone(), network.clone(), Config::new([NODES[0]]));
    let mut tasks = join_all((0..SLOTS).map(|index| busy_once(client, "job", index))).await;
    join_all(tasks.iter_mut().map(async |task| task.flush().await.unwrap())).await;
    env.sleep(Duration::from_secs(20)).await;
    let rows = async || client.status(NODES[1]).await.unwrap().metrics["rows"];
    let before = rows().await;
    assert_eq!(before, 3000 * u64::from(SLOTS));

    network.start(NODES[1], &storage).await;
    let client = Client::on(env.clone(), network.clone(), Config::new([NODES[0]]));
    assert_eq!(client.status(NODES[1]).await.unwrap().metrics["rows"], before);
}

/// The rows are larger than the node's caches, so an attempt that is given up leaves nothing for the next.
#[tokio::test(start_paused = true)]
async fn large_rows_are_read_although_each_get_outlasts_the_first_attempt() {
    let (env, delay) = (Env::seeded(1), Duration::from_secs(6));
    let cloud = Arc::new(Cloud::in_memory(env.clone()));
    let network = PerfectNetwork::without_pieces(&env, 1);
    network.start(NODES[0], &Storage::new(env.clone(), cloud.clone())).await;
    let timeout = Duration::from_secs(600);
    let config = Config { cache_bytes: 0, timeout, ..Config::new([NODES[0]]) };
    let client = Client::on(env.clone(), network.clone(), config);
    let mut task = open(&client, "job", 0, LogEpoch(1)).await;
    for key in 0..8 {
        let value = Vec::from_iter((0..64_000).flat_map(|_| env.random().to_le_bytes()));
        task.put(Store(0), &[key], &value, Timestamp(1)).unwrap();
        task.commit(0).await.unwrap();
    }
    task.flush().await.unwrap();
    let slow = Arc::new(SlowFiles { env: env.clone(), delay, cloud });
    network.start(NODES[0], &Storage::new(env.clone(), slow)).await;
    assert_eq!(task.range(Store(0), KeyRange::all().into()).await.map(|rows| rows.len()), Ok(8));
}

/// Slow with the listings of files, which each claim waits for.
struct SlowClaims(Env, Arc<Cloud>);

#[async_trait]
impl Bucket for SlowClaims {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        self.1.get(path, unless).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.1.get_range(path, range).await
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        self.1.put(path, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        self.0.sleep(Duration::from_secs(4) * prefix.starts_with("files/").into()).await;
        self.1.list(prefix).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.1.delete(paths).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_slot_that_moves_on_before_its_claims_have_ended_waits_for_its_target() {
    const ALL: [&str; 5] = ["first", "second", "third", "fourth", "fifth"];
    let env = &Env::seeded(1);
    let cloud = Arc::new(Cloud::in_memory(env.clone()));
    let storage = Storage::new(env.clone(), Arc::new(SlowClaims(env.clone(), cloud)));
    let network = PerfectNetwork::without_pieces(env, 2 * SLOTS);
    for address in ALL {
        network.start(address, &storage).await;
    }
    let config = Config { cache_bytes: 0, ..Config::new(ALL) };
    let client = &Client::on(env.clone(), network.clone(), config);
    let mut tasks = join_all((0..2 * SLOTS).map(|index| busy_once(client, "job", index))).await;
    let drains = async {
        env.sleep(Duration::from_secs(10)).await;
        client.drain(ALL[0]).await.unwrap();
        while client.status(ALL[0]).await.unwrap().metrics["primary_partitions"] > 0 {
            env.sleep(Duration::from_millis(100)).await;
        }
        client.drain(ALL[1]).await.unwrap();
    };
    tokio::join!(biased; join_all(tasks.iter_mut().map(|task| work(env, task, 60))), drains);

    let metrics = join_all(ALL[2..].iter().map(|node| client.status(node))).await;
    let sum = |name: &str| metrics.iter().map(|it| it.as_ref().unwrap().metrics[name]).sum::<u64>();
    assert_eq!((sum("primary_partitions"), sum("reads_behind")), (2 * u64::from(SLOTS), 0));
}
