//! A topic that allows unclean leader elections could lose committed records, so it is refused.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rdkafka::admin::{AdminOptions, AlterConfig, ResourceSpecifier};
use tidemark_client::{Error, PartitionId, StoreSpec, TaskId};

use crate::fixture::{TIMEOUT, World, eventually};

const UNCLEAN: &str = "unclean.leader.election.enable";
const POLICIES: [&str; 3] = ["compact", "delete", "compact,delete"];

async fn allow_unclean_elections(world: &World, topic: &str) {
    let settings = AlterConfig::new(ResourceSpecifier::Topic(topic));
    let settings = settings.set(UNCLEAN, "true").set("cleanup.policy", "compact");
    world.admin.alter_configs([&settings], &AdminOptions::new()).await.unwrap().remove(0).unwrap();
}

pub async fn a_job_is_refused_at_its_open_and_stopped_later(world: &World) {
    let open = async |job: &str| {
        let (id, log) = (TaskId::new(job, 0)?, Arc::new(world.log.clone()));
        world.client.open(id, log, &[StoreSpec::new("cards")]).await
    };
    let is_refused = async |job: &str| matches!(open(job).await, Err(Error::Invalid(why)) if why.contains(UNCLEAN));
    for (number, policy) in POLICIES.into_iter().enumerate() {
        let settings = [("cleanup.policy", policy), (UNCLEAN, "true")];
        world.create(&format!("risky{number}-cards-tidemark"), &settings).await;
        assert!(is_refused(&format!("risky{number}")).await, "with {policy}");
    }
    let stops = async |job: &str, topic| {
        world.create(&format!("{job}-cards-tidemark"), &[]).await;
        let (mut task, since) = (open(job).await.unwrap(), Instant::now());
        allow_unclean_elections(world, topic).await;
        while task.commit(1).await.is_ok() {
            assert!(since.elapsed() < TIMEOUT, "it goes on committing to {topic}");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        assert!(is_refused(job).await);
    };
    tokio::join!(
        stops("altered", "altered-cards-tidemark"),
        stops("moved", "moved-tidemark-positions")
    );
}

pub async fn an_import_is_refused_at_its_start_and_stopped_later(world: &World) {
    let is_refusal = |(succeeded, said): (bool, String)| !succeeded && said.contains(UNCLEAN);
    for (number, policy) in POLICIES.into_iter().enumerate() {
        let topic = format!("unsafe{number}-cards-changelog");
        world.create(&topic, &[("cleanup.policy", policy), (UNCLEAN, "true")]).await;
        let (cards, mut writer) = (
            PartitionId::new(&format!("unsafe{number}"), "cards", 0).unwrap(),
            world.writer(&topic),
        );
        writer.commit(&[("a", Some("1"))]);
        world.end(&cards, &writer).await;
        assert!(is_refusal(world.run(&format!("import unsafe{number}")).await), "with {policy}");
        assert!(!world.client.describe(&cards).await.unwrap().exists);
    }
    let (topic, cards) =
        ("relaxed-cards-changelog", &PartitionId::new("relaxed", "cards", 0).unwrap());
    world.create(topic, &[("cleanup.policy", "compact")]).await;
    let mut writer = world.writer(topic);
    writer.commit(&[("a", Some("1"))]);
    let end = world.end(cards, &writer).await;
    let following = tokio::time::timeout(TIMEOUT, world.run("import relaxed --follow"));
    let (ended, ()) = tokio::join!(following, async {
        eventually(|| async { world.client.describe(cards).await.unwrap().durable == end.0 }).await;
        allow_unclean_elections(world, topic).await;
    });
    assert!(is_refusal(ended.expect("it goes on following")));
    assert!(is_refusal(world.run("rebuild relaxed/cards/0").await));
    assert_eq!(world.stored(cards).await, writer.rows);
}
