//! Many partitions that write more in one flush age than the node has memory for.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tidemark_env::Env;
use tidemark_protocol::PartitionId;
use tidemark_protocol::wire::{self, request};
use tidemark_storage::Storage;

use super::shared_link::SharedLink;
use crate::{Rig, segment};

#[tokio::test(start_paused = true)]
async fn flushes_start_earlier_when_they_are_slow_so_that_few_segments_are_refused() {
    const TASKS: u32 = 40;
    const SEGMENTS: u32 = 300;
    let env = &Env::seeded(1);
    let link = SharedLink::new(env, 1 << 30);
    let rig = Rig::start(env.clone(), Storage::new(env.clone(), link.clone())).await;
    link.latency_ms.store(500, Relaxed);
    let refusals = async |task| {
        let partition = Some(PartitionId::new("job", "store", task).unwrap().to_wire());
        let proof = Some(wire::open::Proof::LogEpoch(1));
        let open = wire::Open { partition: partition.clone(), proof, ..Default::default() };
        rig.description(request::Body::Open(open)).await.unwrap();
        env.sleep(Duration::from_millis(250) * task).await;
        let (mut offset, mut refused) = (0, 0);
        for _ in 0..SEGMENTS {
            let append = segment(1, offset, offset + 1, &["key"], 14_000);
            match rig.append(wire::Append { partition: partition.clone(), ..append }).await {
                None => offset += 1,
                Some(_) => refused += 1,
            }
            env.sleep(env.jitter(Duration::from_millis(266))).await;
        }
        refused
    };
    let refused: u32 = join_all((0..TASKS).map(refusals)).await.iter().sum();
    assert!(refused < TASKS * SEGMENTS / 20, "{refused} were refused");
}
