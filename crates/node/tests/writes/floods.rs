//! A job with many partitions writes far more than the node can flush.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tidemark_env::Env;
use tidemark_protocol::PartitionId;
use tidemark_protocol::wire::{self, request};
use tidemark_storage::Storage;

use super::shared_link::SharedLink;
use crate::{Rig, segment};

/// Offers a segment of `size_bytes` after each `pause`, for 20 s. Says how many were refused.
async fn refusals(rig: &Rig, (job, task): (&str, u32), size_bytes: usize, pause: Duration) -> u32 {
    let partition = Some(PartitionId::new(job, "store", task).unwrap().to_wire());
    let proof = Some(wire::open::Proof::LogEpoch(1));
    let open = wire::Open { partition: partition.clone(), proof, ..Default::default() };
    rig.description(request::Body::Open(open)).await.unwrap();
    let mut next = wire::Append { partition, ..segment(1, 0, 1, &["key"], size_bytes) };
    let (end, mut refused) = (rig.env.now() + Duration::from_secs(20), 0);
    while rig.env.now() < end {
        match rig.append(next.clone()).await {
            None => (next.start, next.end) = (next.end, next.end + 1),
            Some(_) => refused += 1,
        }
        rig.env.sleep(rig.env.jitter(pause)).await;
    }
    refused
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_writes_to_many_partitions_leaves_memory_for_another_job() {
    let env = Env::seeded(1);
    let link = SharedLink::new(&env, 1 << 30);
    let rig = &Rig::start(env.clone(), Storage::new(env, link.clone())).await;
    link.latency_ms.store(500, Relaxed);
    let flood = |task| refusals(rig, ("flood", task), 100_000, Duration::from_millis(50));
    let quiet = refusals(rig, ("quiet", 0), 10_000, Duration::from_millis(250));
    let (of_flood, of_quiet) = tokio::join!(biased; join_all((0..64).map(flood)), quiet);
    assert!(of_flood.iter().all(|&refused| refused > 100), "{of_flood:?}");
    assert_eq!(of_quiet, 0);
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_sends_a_refused_segment_again_at_once_is_slowed() {
    let env = Env::seeded(1);
    let link = SharedLink::new(&env, 1 << 30);
    let rig = &Rig::start(env.clone(), Storage::new(env, link.clone())).await;
    link.latency_ms.store(500, Relaxed);
    let flood = |task| refusals(rig, ("flood", task), 100_000, Duration::from_millis(2));
    let refused = join_all((0..8).map(flood)).await;
    assert!(refused.iter().all(|count| (100..500).contains(count)), "{refused:?}");
}
