//! Images that leave a node's memory whole and come back, which few seeds reach.

#[expect(dead_code, reason = "other tests use the rest")]
mod fixture;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_client::{Client, Config, Store, Timestamp};
use tidemark_env::Env;
use tidemark_limits::MemoryLedger;
use tidemark_protocol::wire::{reply, request};
use tidemark_protocol::{LogEpoch, PartitionId};
use tidemark_rpc::Service;
use tidemark_storage::{Cloud, Storage};

use crate::fixture::{PerfectNetwork, open};

const NODE: &str = "node";
const STORE: Store = Store(0);
const ROWS: u64 = 4000;

async fn metric(network: &PerfectNetwork, name: &str) -> u64 {
    let session = network.nodes.lock()[NODE].session();
    let status = session.answer(request::Body::Status(Default::default())).await;
    let Ok(reply::Body::Status(status)) = status else { panic!("{status:?}") };
    status.metrics[name]
}

#[tokio::test(start_paused = true)]
async fn an_image_that_comes_back_for_its_turn_has_the_later_writes_and_deletes() {
    let (env, ledger) = (Env::seeded(1), MemoryLedger::new(256 << 20, 1 << 20));
    let mut network = PerfectNetwork::new(&env, 1);
    let tree = &mut Arc::get_mut(&mut network).unwrap().config.tree;
    (tree.memory_bytes, tree.ledger) = (64 << 20, ledger.clone());
    let image_age = tree.hot_set_age;
    let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
    network.start(NODE, &storage).await;
    let client = Client::on(env.clone(), network.clone(), Config::new([NODE]));
    let (mut task, mut rows) = (open(&client, "job", 0, LogEpoch(1)).await, BTreeMap::new());
    // Each round replaces some rows and deletes some. It then reads all, after a shortage if it has one.
    for (round, step, has_shortage) in [(0, 1, false), (1, 40, true), (2, 56, true)] {
        for row in (0..ROWS).step_by(step) {
            let value = Vec::from_iter((0..13).flat_map(|_| env.random().to_le_bytes()));
            let (key, value) = (row.to_be_bytes(), (row % 3 != round).then_some(value));
            match &value {
                Some(value) => task.put(STORE, &key, value, Timestamp(1)).unwrap(),
                None => task.delete(STORE, &key, Timestamp(1)).unwrap(),
            }
            rows.insert(key, value);
        }
        task.commit(round).await.unwrap();
        task.flush().await.unwrap();
        let loaded = metric(&network, "hot_sets_loaded").await;
        for other_bytes in [512 << 20, 0].into_iter().filter(|_| has_shortage) {
            env.sleep(Duration::from_secs(1)).await;
            ledger.reconcile(|| other_bytes);
            network.nodes.lock()[NODE].fit_memory();
        }
        let partition = PartitionId::new("job", "store", 0).unwrap();
        let reader = client.reader(partition, task.offsets(STORE).committed, Duration::ZERO);
        for (key, value) in rows.iter().chain(&rows) {
            assert_eq!(reader.get(key).await.unwrap().value.as_deref(), value.as_deref());
        }
        assert_eq!(metric(&network, "hot_sets_loaded").await - loaded, u64::from(has_shortage));
        if !has_shortage {
            env.sleep(2 * image_age).await;
            network.start(NODE, &storage).await;
        }
    }
}
