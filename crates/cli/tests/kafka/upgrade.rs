//! `tidemark upgrade`, on stores of Kafka Streams as earlier versions left them. `jobs` has a Rust job's.

use std::time::SystemTime;

use rdkafka::admin::AdminOptions;
use tidemark_client::{Changelog, Checkpoint, Offset, PartitionId};
use tidemark_protocol::Records;
use tidemark_protocol::wire::open::Proof;
use tidemark_protocol::wire::{self, request};

use crate::coverage::{age_checkpoint, fail, trim};
use crate::fixture::{World, Writer, eventually};
use crate::import::call;

/// An owner's store that has one row, and stops just before the marker of that row's transaction.
async fn before_a_marker(
    world: &World,
    store: &str,
    marker: Option<bool>,
) -> (PartitionId, Writer) {
    let (id, topic) =
        (PartitionId::new("marked", store, 0).unwrap(), format!("marked-{store}-changelog"));
    world.create(&topic, &[("cleanup.policy", "compact,delete")]).await;
    let (mut writer, partition) = (world.writer(&topic), Some(id.to_wire()));
    let open = wire::Open {
        partition: partition.clone(),
        changelog_id: world.log.extent(&id).await.unwrap().id.bytes().clone(),
        is_compacted: Some(true),
        proof: Some(Proof::AfterEpoch(0)),
        ..Default::default()
    };
    call(world, request::Body::Open(open)).await;
    let (store, time) = (world.client.describe(&id).await.unwrap(), SystemTime::now());
    let delete_retention = world.log.delete_retention(&id).await.unwrap();
    let empty = Checkpoint { store: (&store).into(), offset: Offset::ZERO, time, delete_retention };
    world.log.save_checkpoint(&id, empty).await.unwrap();
    writer.commit(&[("a", Some("1"))]);
    world.end(&id, &writer).await;
    let mut records = Records::default();
    // A read gives nothing if the broker is slow.
    while records.is_empty() {
        records = world.log.read(&id, Offset::ZERO, Offset(1), 1 << 20).await.unwrap().records;
    }
    let append = wire::Append {
        partition,
        epoch: store.epoch,
        end: 1,
        checksum: records.checksum(),
        records: records.bytes().clone(),
        expects_marker: marker == Some(true),
        expects_no_marker: marker == Some(false),
        ..Default::default()
    };
    call(world, request::Body::Append(append)).await;
    (id, writer)
}

pub async fn an_unknown_marker_is_listed_only_if_an_open_would_doubt_it(world: &World) {
    let (recent, _) = before_a_marker(world, "recent", None).await;
    let (stale, writer) = before_a_marker(world, "stale", None).await;
    age_checkpoint(world, &stale).await;
    let (trimmed, _) = before_a_marker(world, "trimmed", None).await;
    trim(world, "marked-trimmed-changelog", Offset(2)).await;
    for (store, marker) in [("due", true), ("undue", false)] {
        age_checkpoint(world, &before_a_marker(world, store, Some(marker)).await.0).await;
    }
    for _ in 0..2 {
        let listed = world.json("upgrade marked").await.remove(0);
        let listed = listed["partitions"].as_array().unwrap().iter().map(|it| &it["partition"]);
        assert_eq!(Vec::from_iter(listed), ["marked/stale/0", "marked/trimmed/0"]);
    }
    fail(world, "upgrade marked", "marked/stale/0 may lack one record").await;
    world.succeed("upgrade marked --accept", "Accepted 2 partitions").await;
    world.succeed("upgrade marked", "No partition").await;
    for (id, is_accepted) in [(recent, false), (stale, true), (trimmed, true)] {
        assert_eq!(world.client.describe(&id).await.unwrap().expects_marker, is_accepted);
        assert_eq!(world.stored(&id).await, writer.rows);
    }
    fail(world, "upgrade unmarked", "there is no job").await;
}

/// Of two values of a field the last counts, so this appends a `store_id` of 0.
async fn remove_store_id(world: &World, partition: &PartitionId) {
    let old = world.cluster.manifest(partition).await.unwrap();
    let (old, checksum) = old.split_last_chunk::<4>().unwrap();
    let seed = u32::from_le_bytes(*checksum) ^ crc_fast::crc32_iscsi(old);
    let (meta_of_9_bytes, store_id) = ([6 << 3 | 2, 9], [14 << 3 | 1]);
    let mut new = [old, &meta_of_9_bytes, &store_id, &[0; 8]].concat();
    new.extend((crc_fast::crc32_iscsi(&new) ^ seed).to_le_bytes());
    world.cluster.replace_manifest(partition, new.into()).await.unwrap();
}

/// Its manifest is from the start of a replay, and the log has lost only records from before that.
pub async fn an_earlier_versions_empty_store_skips_no_trimmed_record_until_it_is_accepted(
    world: &World,
) {
    let world = &world.with_own_cluster().await;
    let (cards, topic) = (&PartitionId::new("blank", "cards", 0).unwrap(), "blank-cards-changelog");
    world.create(topic, &[("cleanup.policy", "compact,delete")]).await;
    let mut writer = world.writer(topic);
    writer.commit(&[("trimmed", Some("1"))]);
    let first_end = world.end(cards, &writer).await;
    writer.commit(&[("left", Some("1"))]);
    world.end(cards, &writer).await;
    let extent = world.log.extent(cards).await.unwrap();
    drop(world.client.import(cards, Default::default(), &extent, None).await.unwrap());
    remove_store_id(world, cards).await;
    world.succeed("upgrade blank", "No partition").await;

    trim(world, topic, first_end).await;
    for command in ["import blank", "rebuild blank/cards/0"] {
        fail(world, command, "`tidemark upgrade blank --accept`").await;
    }
    fail(world, "upgrade blank", "blank/cards/0 is empty, and its log has lost").await;
    world.succeed("upgrade blank --accept", "Accepted 1 partition").await;
    world.succeed("import blank", "1 filled").await;
    assert_eq!(Vec::from_iter(world.stored(cards).await.into_keys()), ["left"]);
}

pub async fn a_store_whose_changelog_does_not_show_is_not_called_sound(world: &World) {
    for store in ["cards", "seen"] {
        world.create(&format!("unseen-{store}-changelog"), &[("cleanup.policy", "compact")]).await;
    }
    world.succeed("import unseen", "2 filled").await;
    for (store, saying) in [("cards", "unseen/cards is not checked"), ("seen", "your rights")] {
        let topic = format!("unseen-{store}-changelog");
        world.admin.delete_topics(&[&topic], &AdminOptions::new()).await.unwrap();
        eventually(|| async { world.run("upgrade unseen").await.1.contains(saying) }).await;
    }
    world.exit_with(3, "upgrade unseen", "no changelog of unseen").await;
}
