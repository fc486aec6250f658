//! A clone or a split must not take offsets for absent while their transaction is still ending.

use std::pin::pin;
use std::time::Duration;

use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::producer::Producer;
use rdkafka::{ClientConfig, Offset, TopicPartitionList};
use tokio::task::block_in_place;
use tokio::time::timeout;

use crate::fixture::{TIMEOUT, World};

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_groups_first_offset_is_awaited_while_its_transaction_is_open() {
    let world = World::start().await;
    world.create("input", &[]).await;
    let (writer, mut offsets) = (world.writer("input"), TopicPartitionList::new());
    let member: BaseConsumer = ClientConfig::new().set("group.id", "clone").create().unwrap();
    let group = member.group_metadata().unwrap();
    offsets.add_partition_offset("input", 0, Offset::Offset(0)).unwrap();
    writer.send(&[("key", Some("value"))]);
    block_in_place(|| writer.producer.send_offsets_to_transaction(&offsets, &group, TIMEOUT))
        .unwrap();

    let mut shown = pin!(world.log.until_offset_shows("clone", ("input".into(), 0)));
    assert!(timeout(Duration::from_secs(3), &mut shown).await.is_err());
    writer.finish();
    shown.await.unwrap();
}
