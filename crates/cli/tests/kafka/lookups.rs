//! One broker of three stops answering. What is asked of Kafka must go to the others.

use futures::future::join_all;
use tempfile::TempDir;
use tidemark_client::{Changelog, LogError, PartitionId};
use tidemark_harness::{ClusterSpec, Port};
use tidemark_kafka::{KafkaConfig, KafkaLog};

use crate::broker_faults::{TASKS, create_changelogs, servers, start_brokers};
use crate::fixture::{BINARY, TIMEOUT};

/// Each client takes a random broker for the controller, and sends it these questions. With this
/// many clients for each, some all but surely have the broker that fails. Each takes 20 file descriptors.
const CLIENTS: u32 = 4;
const QUESTIONS: u32 = 4;

async fn ask(log: &KafkaLog, client: u32) -> Result<(), LogError> {
    let sums = PartitionId::new("job", "sums", client / QUESTIONS % TASKS).unwrap();
    match client % QUESTIONS {
        0 => log.extent(&sums).await.map(drop),
        1 => log.written_end(&sums).await.map(drop),
        2 => log.delete_retention(&sums).await.map(drop),
        _ => log.candidates(&sums.task.job).await.map(drop),
    }
}

async fn assert_all_are_answered(logs: &[KafkaLog], when: &str) {
    let answers = join_all(logs.iter().zip(0..).map(|(log, client)| ask(log, client))).await;
    let failed = Vec::from_iter(answers.into_iter().zip(0..).filter(|(it, _)| it.is_err()));
    assert!(failed.is_empty(), "{when}: {failed:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn lookups_are_answered_while_a_broker_is_dead_or_frozen() {
    let (dir, controllers) = (TempDir::new().unwrap(), [(); 3].map(|()| Port::reserve().unwrap()));
    let brokers = start_brokers(&ClusterSpec::new(BINARY, dir.path()), &controllers).await;
    create_changelogs(&brokers).await;
    let config = KafkaConfig { timeout: TIMEOUT / 2, ..KafkaConfig::new(&servers(&brokers)) };
    let connect = |_| KafkaLog::new(config.clone()).unwrap();
    let [first, second] = [(); 2].map(|()| Vec::from_iter((0..CLIENTS * QUESTIONS).map(connect)));
    assert_all_are_answered(&first, "with all brokers").await;
    assert_all_are_answered(&second, "with all brokers").await;

    // A frozen broker keeps its connections, and a dead one closes them.
    brokers[0].pause();
    assert_all_are_answered(&first, "with a frozen broker").await;
    brokers[0].kill().await;
    assert_all_are_answered(&second, "with a dead broker").await;
}
