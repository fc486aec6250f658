//! What a job is told that declares a family wrongly, and what its reads cost. `model` checks a family's answers.

use std::sync::Arc;
use std::time::Duration;

use tidemark_client::{
    Client, Direction, Error, Offset, Range, ReadBatch, Store, StoreSpec, Timestamp,
};

use crate::{World, partition, reader, task_id};

const HOUR: Duration = Duration::from_secs(3600);

fn family(members: impl IntoIterator<Item = StoreSpec>) -> StoreSpec {
    StoreSpec::new("cards").prefix_bytes(4).members(members)
}

fn members() -> [StoreSpec; 2] {
    [StoreSpec::new("history").retention(HOUR), StoreSpec::new("profile")]
}

fn assert_says<T>(outcome: Result<T, Error>, text: &str) {
    let why =
        outcome.err().unwrap_or_else(|| panic!("it was not refused with: {text}")).to_string();
    assert!(why.contains(text), "{why}");
}

#[tokio::test]
async fn a_family_that_is_malformed_or_has_changed_is_refused_and_loses_nothing() {
    let world = World::start(1, "").await;
    let client = Client::new(world.config());
    let open = async |spec| client.open(task_id(), Arc::new(world.log.clone()), &[spec]).await;
    let [history, profile] = members();
    let nine = (0..9).map(|number| StoreSpec::new(&format!("member-{number}")));
    for (spec, why) in [
        (StoreSpec::new("cards").members(members()), "needs a prefix"),
        (family([]), "1 to 8 members, not 0"),
        (family(nine), "1 to 8 members, not 9"),
        (family(members()).retention(HOUR), "give the retention to its members"),
        (family([profile.clone(), profile.clone()]), "its own name"),
        (family([profile.clone().prefix_bytes(5)]), "no other prefix"),
        (family([family(members())]), "a member has no members"),
    ] {
        assert_says(open(spec).await, why);
    }
    assert!(!client.describe(&partition("cards")).await.unwrap().exists);

    let mut task = open(family(members())).await.unwrap();
    task.put(Store(1), b"card", b"profile", Timestamp::ZERO).unwrap();
    task.commit(1).await.unwrap();
    for spec in [
        family([profile.clone(), history.clone()]),
        family([history.clone(), StoreSpec::new("limits")]),
        family([history, profile.retention(HOUR)]),
        StoreSpec::new("cards").prefix_bytes(4),
    ] {
        assert_says(open(spec).await, "it was made with");
    }
    let mut task = open(family(members())).await.unwrap();
    assert_eq!(task.get(Store(1), b"card").await.unwrap().unwrap(), "profile");
}

#[tokio::test]
async fn a_key_without_its_familys_prefix_is_refused_and_the_task_goes_on() {
    let world = World::start(1, "").await;
    let client = Client::new(world.config());
    let mut task = world.open(&client, &[family(members()), StoreSpec::new("plain")]).await;
    let short = "a key of 3 bytes is shorter than its family's prefix of 4";
    assert_says(task.put(Store(0), b"car", b"", Timestamp::ZERO), short);
    assert_says(task.put(Store(3), b"card", b"", Timestamp::ZERO), "the task has 3");
    for store in 0..3 {
        task.put(Store(store), b"card", &[store as u8], Timestamp::ZERO).unwrap();
    }
    let mut batch = ReadBatch::default();
    batch.get(Store(1), b"car");
    task.prefetch_batch(&batch);
    assert_says(task.read_batch(&mut batch).await, short);
    for store in 0..3 {
        let rows = task.range(Store(store), Range::prefix(b"car")).await.unwrap();
        assert!(
            rows.iter().map(|row| (&row.key[..], row.value[0])).eq([(&b"card"[..], store as u8)])
        );
    }
    let cards = || reader(&client, "cards", Offset::ZERO);
    assert_says(cards().member(&family(members()), "plain"), "cards has no member plain");
    assert_says(cards().member(&family(members()), "profile").unwrap().get(b"car").await, short);
}

#[tokio::test]
async fn a_node_is_asked_for_each_member_of_a_prefix_once_and_for_nothing_beyond() {
    const CARDS: u32 = 100;
    let world = World::start(1, "").await;
    let (client, specs) = (Client::new(world.config()), [family(members())]);
    // Keys in order would be read ahead.
    let cards = || (0..CARDS).rev().map(u32::to_be_bytes);
    let mut task = world.open(&client, &specs).await;
    for card in cards() {
        task.put(Store(0), &[&card[..], b"event"].concat(), b"paid", Timestamp::ZERO).unwrap();
        task.put(Store(1), &card, b"profile", Timestamp::ZERO).unwrap();
    }
    task.commit(1).await.unwrap();
    task.flush().await.unwrap();

    let (mut task, mut batch) = (world.open(&client, &specs).await, ReadBatch::default());
    for card in cards().chain(cards()) {
        batch.clear();
        let (profile, events) =
            (batch.get(Store(1), &card), batch.prefix(Store(0), &card, Direction::Reverse, 10));
        task.read_batch(&mut batch).await.unwrap();
        assert_eq!(batch.value(profile), Some(&b"profile"[..]));
        assert!(batch.rows(events).eq([(&[&card[..], b"event"].concat()[..], &b"paid"[..])]));
    }
    let status = client.status(&world.cluster.nodes[0].address().to_string()).await.unwrap();
    assert_eq!(status.metrics["reads"], 2 * u64::from(CARDS));
}
