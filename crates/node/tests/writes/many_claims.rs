//! More claims at once than a node's GETs can finish within one timeout.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidemark_env::Env;
use tidemark_node::Config;
use tidemark_protocol::PartitionId;
use tidemark_protocol::wire::{self, request};
use tidemark_storage::{Cloud, Storage};

use crate::Rig;

const GETS_PER_S: u32 = 20;
const JOBS: u32 = 10;
const TASKS: u32 = 30;
/// Each claim takes three GETs.
const LEAST_TIME: Duration = Duration::from_secs((3 * JOBS * TASKS / GETS_PER_S) as u64);

async fn start(env: Env, storage: Storage) -> Rig {
    let mut config = Config::new("node".into());
    (config.tree.memory_bytes, config.tree.gets_per_s) = (256 << 20, GETS_PER_S);
    Rig::start_as(config, env, storage, None).await
}

async fn new_node() -> Rig {
    let env = Env::seeded(1);
    start(env.clone(), Storage::new(env.clone(), Arc::new(Cloud::in_memory(env)))).await
}

/// Asks once, and returns how long the answer took.
async fn open(rig: &Rig, job: u32, task: u32, log_epoch: u64) -> Duration {
    let partition = Some(PartitionId::new(&format!("job-{job}"), "store", task).unwrap().to_wire());
    let (proof, began) = (Some(wire::open::Proof::LogEpoch(log_epoch)), rig.env.now());
    let open = wire::Open { partition, proof, ..Default::default() };
    rig.description(request::Body::Open(open)).await.unwrap();
    rig.env.now() - began
}

async fn open_all(rig: &Rig, log_epoch: u64) -> Vec<Duration> {
    let opens = (0..JOBS * TASKS).map(|it| open(rig, it / TASKS, it % TASKS, log_epoch));
    join_all(opens).await
}

#[tokio::test(start_paused = true)]
async fn claims_end_one_after_another_at_the_rate_of_gets_and_none_starts_over() {
    let mut rig = new_node().await;
    // New partitions, and then the same after a crash.
    for log_epoch in [1, 2] {
        let mut times = open_all(&rig, log_epoch).await;
        times.sort_unstable();
        let (half, all) = (times[times.len() / 2], times[times.len() - 1]);
        assert!(
            half < LEAST_TIME.mul_f64(0.6) && all < LEAST_TIME.mul_f64(1.2),
            "{half:?} {all:?}"
        );
        drop(rig.node);
        rig = start(rig.env, rig.storage).await;
    }
}

#[tokio::test(start_paused = true)]
async fn another_jobs_claim_does_not_wait_for_them() {
    let rig = new_node().await;
    let latecomer = async {
        rig.env.sleep(Duration::from_secs(5)).await;
        open(&rig, JOBS, 0, 1).await
    };
    let (_, waited) = tokio::join!(open_all(&rig, 1), latecomer);
    assert!(waited < Duration::from_secs(3), "{waited:?}");
}
