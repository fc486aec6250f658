//! A log that is trimmed while `verify` reads it.

mod fixture;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use tidemark_client::{Changelog, Client, Config, Extent, LogError, Ownership, Store};
use tidemark_env::Env;
use tidemark_protocol::{ChangelogId, Name, Offset, PartitionId, Segment, TaskId};
use tidemark_storage::{Cloud, Storage};

use self::fixture::{PerfectNetwork, busy_once};

/// Compacted up to its end, and trimmed to the same offset at the first read.
struct Log {
    end: Offset,
    trimmed: AtomicBool,
}

#[async_trait]
impl Changelog for Log {
    async fn fence(&self, _: &TaskId, _: &[Name]) -> Result<Ownership, LogError> {
        unreachable!("nothing is opened")
    }

    async fn extent(&self, _: &PartitionId) -> Result<Extent, LogError> {
        let replay_from = (!self.trimmed.load(Relaxed)).then_some(Offset::ZERO);
        Ok(Extent { id: ChangelogId::default(), intact_from: self.end, replay_from, end: self.end })
    }

    async fn read(
        &self,
        _: &PartitionId,
        _: Offset,
        _: Offset,
        _: usize,
    ) -> Result<Segment, LogError> {
        self.trimmed.store(true, Relaxed);
        Err(LogError::Lost("it was trimmed".into()))
    }
}

#[tokio::test(start_paused = true)]
async fn a_compacted_log_that_is_trimmed_under_verify_is_not_compared_and_not_corrupt() {
    let env = Env::seeded(1);
    let network = PerfectNetwork::new(&env, 1);
    network
        .start("node", &Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone()))))
        .await;
    let client = Client::on(env, network, Config::new(["node"]));
    let mut task = busy_once(&client, "job", 0).await;
    task.flush().await.unwrap();
    let log = Log { end: task.offsets(Store(0)).committed, trimmed: false.into() };
    let partition = PartitionId::new("job", "store", 0).unwrap();
    assert!(!client.verify(&partition, &log, 1 << 20).await.unwrap().compared);
    assert!(log.trimmed.load(Relaxed));
}
