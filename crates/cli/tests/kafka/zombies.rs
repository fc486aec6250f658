//! Changelogs in which a zombie without transactions has overwritten its successor's rows.

use rdkafka::ClientConfig;
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{BaseRecord, DefaultProducerContext, Producer, ThreadedProducer};
use tidemark_client::{Changelog, PartitionId};
use tokio::task::block_in_place;

use crate::fixture::{CLEANED_SOON, Rows, TIMEOUT, World, eventually};

/// A header's name, and its three numbers, each of one byte: see docs/internals/kafka-rows.md.
type Named = Option<(&'static str, [u8; 3])>;

/// The first owner, which expects its record at this offset.
const fn zombie(expected: u8) -> Named {
    Some(("tidemark", [0, 1, 2 * expected]))
}

/// The second, which has opened at offset 1.
const OWNER: Named = Some(("tidemark", [1, 2, 0]));

/// In place of a value.
const DELETE: &str = "";

struct Job<'a> {
    world: &'a World,
    cards: PartitionId,
    topic: String,
    topic_hash: u32,
    producer: ThreadedProducer<DefaultProducerContext>,
}

impl<'a> Job<'a> {
    async fn new(world: &'a World, name: &str) -> Self {
        Self::with_settings(world, name, &[("cleanup.policy", "compact")]).await
    }

    async fn with_settings(world: &'a World, name: &str, settings: &[(&str, &str)]) -> Self {
        let (cards, topic) =
            (PartitionId::new(name, "cards", 0).unwrap(), format!("{name}-cards-changelog"));
        world.create(&topic, settings).await;
        let id = world.log.extent(&cards).await.unwrap().id;
        let words = id.bytes().chunks(4).map(|word| u32::from_be_bytes(word.try_into().unwrap()));
        let topic_hash = words.fold(0, |hash, word| hash ^ word);
        let address = world.broker.address().to_string();
        let producer = ClientConfig::new().set("bootstrap.servers", address).create().unwrap();
        Self { world, cards, topic, topic_hash, producer }
    }

    fn log(&self, records: &[(Named, &str, &str)]) {
        for &(named, key, value) in records {
            let mut record = BaseRecord::<_, str>::to(&self.topic).key(key);
            record.payload = (value != DELETE).then_some(value);
            if let Some((key, numbers)) = named {
                let value = [&self.topic_hash.to_be_bytes()[..], &numbers].concat();
                record.headers =
                    Some(OwnedHeaders::new().insert(Header { key, value: Some(&value) }));
            }
            self.producer.send(record).map_err(|(error, _)| error).unwrap();
        }
        block_in_place(|| self.producer.flush(TIMEOUT)).unwrap();
    }

    /// An aborted record and its marker.
    async fn leave_a_gap(&self) {
        let end = || async { self.world.log.extent(&self.cards).await.unwrap().end.0 };
        let before = end().await;
        self.world.writer(&self.topic).abort(&[("aborted", Some("1"))]);
        eventually(|| async { end().await == before + 2 }).await;
    }

    async fn assert_stops(&self, command: &str, offset: u64) {
        self.world.succeed(command, &format!("offset {offset}")).await;
        assert_eq!(self.world.client.describe(&self.cards).await.unwrap().applied, offset);
    }

    async fn assert_fills(&self, command: &str, offset: u64, rows: &[(&str, &str)]) {
        self.assert_stops(command, offset).await;
        let rows: Rows = rows.iter().map(|&(key, value)| (key.into(), value.into())).collect();
        assert_eq!(self.world.stored(&self.cards).await, rows);
    }
}

pub async fn an_import_and_a_rebuild_stop_before_a_record_that_nobody_has_replaced(world: &World) {
    let job = Job::new(world, "haunted").await;
    job.log(&[(zombie(0), "count", "1"), (OWNER, "count", "100"), (zombie(1), "count", "2")]);
    for command in ["import haunted", "import haunted", "rebuild haunted/cards/0"] {
        job.assert_stops(command, 2).await;
    }
    job.log(&[(OWNER, "count", "100"), (OWNER, "later", "1")]);
    for command in ["import haunted", "rebuild haunted/cards/0"] {
        job.assert_fills(command, 5, &[("count", "100"), ("later", "1")]).await;
    }
}

pub async fn they_know_an_owner_with_transactions_by_its_first_record(world: &World) {
    let job = Job::new(world, "switched").await;
    job.log(&[(zombie(0), "count", "1"), (Some(("tidemark-fenced", [1, 2, 0])), "count", "1")]);
    job.log(&[(None, "count", "100"); 200]);
    job.assert_fills("import switched", 202, &[("count", "100")]).await;
    job.log(&[(zombie(1), "count", "2")]);
    job.assert_fills("import switched", 202, &[("count", "100")]).await;
}

/// The gap is what log compaction would have left of the owner's record.
pub async fn they_take_a_zombies_row_rather_than_none(world: &World) {
    let job = Job::new(world, "lonely").await;
    job.log(&[(zombie(0), "other", "1"), (OWNER, "other", "2")]);
    job.leave_a_gap().await;
    job.log(&[(zombie(1), "count", "2")]);
    job.assert_fills("import lonely", 5, &[("count", "2"), ("other", "2")]).await;
}

pub async fn but_not_if_the_log_has_no_gap(world: &World) {
    let job = Job::new(world, "whole").await;
    job.log(&[(zombie(0), "other", "1"), (OWNER, "other", "2"), (zombie(1), "count", "2")]);
    job.assert_stops("import whole", 2).await;
}

/// An owner with transactions has written on, and died before it could log the key again.
pub async fn they_bring_no_deleted_row_back_however_much_has_followed(world: &World) {
    let job = Job::new(world, "buried").await;
    job.log(&[(zombie(0), "deleted", "1")]);
    job.leave_a_gap().await;
    job.log(&[(Some(("tidemark-fenced", [3, 2, 0])), "deleted", DELETE)]);
    job.log(&[(zombie(1), "deleted", "2")]);
    job.log(&[(None, "other", "1"); 200]);
    for command in ["import buried", "rebuild buried/cards/0"] {
        job.assert_stops(command, 4).await;
    }
}

pub async fn a_store_with_the_only_copy_of_a_rightful_row_is_not_rebuilt(world: &World) {
    assert_is_not_rebuilt(world, "last", &[("count", "100"), ("other", "1")]).await;
}

pub async fn nor_if_no_record_of_the_later_owner_is_left(world: &World) {
    assert_is_not_rebuilt(world, "alone", &[("count", "100")]).await;
}

/// The owner writes `rows`, and log compaction puts the zombie's count in the place of its own.
async fn assert_is_not_rebuilt(world: &World, name: &str, rows: &[(&str, &str)]) {
    let job = Job::with_settings(world, name, &CLEANED_SOON).await;
    job.log(&[(zombie(0), "count", "1")]);
    job.log(&rows.iter().map(|&(key, value)| (OWNER, key, value)).collect::<Vec<_>>());
    job.assert_fills(&format!("import {name}"), 1 + rows.len() as u64, rows).await;
    job.log(&[(zombie(1), "count", "2")]);
    eventually(|| async {
        job.log(&[(None, "filler", "1")]);
        let records = world.records(&job.cards, 1 << 20).await;
        records.iter().filter(|record| record.0 == "count").count() == 1
    })
    .await;
    let (succeeded, said) = world.run(&format!("rebuild {name}/cards/0")).await;
    assert!(!succeeded && said.contains("only copy"), "{said}");
    assert_eq!(world.stored(&job.cards).await["count"], "100");
}
