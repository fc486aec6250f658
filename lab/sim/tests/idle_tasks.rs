//! Idle tasks that share their slots with busy ones.

mod fixture;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidemark_client::{Client, Config, Store, Task};
use tidemark_env::Env;
use tidemark_protocol::Timestamp;
use tidemark_storage::{Cloud, Storage};

use self::fixture::{PerfectNetwork, busy_once};

const SLOTS: u32 = 12;
const NODES: [&str; 3] = ["first", "second", "third"];

/// Has each task commit and read, every two seconds.
async fn work(env: &Env, tasks: &mut [Task], seconds: u64) {
    for _ in 0..seconds / 2 {
        for task in &mut *tasks {
            for row in 0..50u8 {
                task.put(Store(0), &[9, row], b"new", Timestamp(1)).unwrap();
            }
            task.commit(9).await.unwrap();
            assert!(task.get(Store(0), &[0, 0, 1]).await.unwrap().is_some());
        }
        env.sleep(Duration::from_secs(2)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_task_costs_no_request_when_its_slot_moves_and_follows_once_it_is_used() {
    let env = Env::seeded(1);
    let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
    let (storage, meter) = storage.metered(tidemark_tree::job_of, tidemark_bundle::FOLDERS);
    let network = PerfectNetwork::without_pieces(&env, SLOTS);
    for address in &NODES[..2] {
        network.start(address, &storage).await;
    }
    let config = Config { cache_bytes: 0, ..Config::new(NODES[..2].iter().copied()) };
    let client = &Client::on(env.clone(), network.clone(), config);
    let open = |job| join_all((0..SLOTS).map(move |index| busy_once(client, job, index)));
    let (mut busy, mut idle) = (open("busy").await, open("idle").await);
    let counts = async |name: &str| {
        let statuses = join_all(NODES.map(|address| client.status(address))).await;
        Vec::from_iter(statuses.into_iter().map(|status| status.unwrap().metrics[name]))
    };
    work(&env, &mut busy, 900).await;
    assert!(meter.take_requests().contains_key("idle"));

    network.start(NODES[2], &storage).await;
    work(&env, &mut busy, 60).await;
    assert!(counts("primary_partitions").await[2] > 0);
    assert!(!meter.take_requests().contains_key("idle"));

    busy.append(&mut idle);
    work(&env, &mut busy, 60).await;
    assert_eq!(counts("primary_partitions").await.iter().sum::<u64>(), busy.len() as u64);
    assert_eq!(counts("loaded_partitions").await.iter().sum::<u64>(), 2 * busy.len() as u64);
    assert_eq!(counts("cold_standby_partitions").await, [0; 3]);
}
