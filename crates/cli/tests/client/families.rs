//! What a job is told that declares a family wrongly, and what its reads cost. `model` checks a family's answers.

use std::sync::Arc;
use std::time::Duration;

use tidemark_client::{
    Client, Direction, Error, Offset, Range, ReadBatch, Store, StoreSpec, Task, Timestamp,
};

use crate::{BINARY, World, partition, reader, task_id};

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
    let many = (0..1025).map(|number| StoreSpec::new(&format!("member-{number}")));
    for (spec, why) in [
        (StoreSpec::new("cards").members(members()), "needs a prefix"),
        (family([]), "1 to 1024 members, not 0"),
        (family(many), "1 to 1024 members, not 1025"),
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
    task.flush().await.unwrap();
    let longer = family([history.clone().retention(2 * HOUR), profile.clone()]);
    assert_says(open(longer.clone()).await, "to start over, drop the store");
    for is_dropped in [false, true, true] {
        if is_dropped {
            client.drop_store(&partition("cards")).await.unwrap();
        }
        for spec in [family(members()).prefix_bytes(3), StoreSpec::new("cards").prefix_bytes(4)] {
            assert_says(open(spec).await, "declare it as it was, or under a new name");
        }
    }
    let mut task = open(longer).await.unwrap();
    assert_eq!(task.get(Store(1), b"card").await.unwrap().unwrap(), "profile");
}

/// Writes a row of one card to each store of `specs`, with the store's number for a value.
async fn write_card(world: &World, client: &Client, specs: &[StoreSpec], stores: u8) {
    let mut task = world.open(client, specs).await;
    for store in 0..stores {
        task.put(Store(store.into()), b"card\0", &[store], Timestamp::ZERO).unwrap();
    }
    task.commit(1).await.unwrap();
    task.flush().await.unwrap();
}

#[tokio::test]
async fn a_rebuild_changes_a_members_retention_only_while_the_log_covers_the_family() {
    let world = World::start(1, "").await;
    let (client, id) = (Client::new(world.config()), partition("cards"));
    write_card(&world, &client, &[family(members())], 2).await;
    let kept_for = |hours| {
        family([StoreSpec::new("history").retention(hours * HOUR), StoreSpec::new("profile")])
    };
    let rebuild = async |hours| {
        client.rebuild(&id, &world.log, Some(kept_for(hours).settings().unwrap()), None).await
    };
    let end = rebuild(2).await.unwrap();
    world.log.trim(&id, end).await.unwrap();
    assert_says(rebuild(3).await, "no longer covers");
    let mut task = world.open(&client, &[kept_for(2)]).await;
    assert_eq!(task.get(Store(1), b"card\0").await.unwrap().unwrap(), [1][..]);
}

#[tokio::test]
async fn a_dropped_store_does_not_become_a_family_on_the_same_changelog() {
    let world = World::start(1, "").await;
    let client = Client::new(world.config());
    write_card(&world, &client, &[StoreSpec::new("cards")], 1).await;
    client.drop_store(&partition("cards")).await.unwrap();
    let opened = client.open(task_id(), Arc::new(world.log.clone()), &[family(members())]).await;
    assert_says(opened, "under a new name");
}

#[tokio::test]
async fn a_reader_gets_the_member_that_it_names_unless_it_declares_another_prefix() {
    let world = World::start(1, "").await;
    let client = Client::new(world.config());
    write_card(&world, &client, &[family(members())], 2).await;
    let profiles = |spec| reader(&client, "cards", Offset::ZERO).member(&spec, "profile").unwrap();
    let other = profiles(family(members()).prefix_bytes(3));
    assert_says(other.get(b"card\0").await, "not the family that the reader declares");
    assert_says(other.scan(Range::all()).await, "not the family that the reader declares");
    for spec in [family(members()), family([StoreSpec::new("profile")])] {
        assert_eq!(profiles(spec).get(b"card\0").await.unwrap().value.unwrap(), [1][..]);
    }
}

/// The first byte of the row that [`write_card`] writes, in each of so many `stores`.
async fn card(task: &mut Task, stores: usize) -> Vec<Option<u8>> {
    let mut values = Vec::new();
    for store in 0..stores {
        values.push(task.get(Store(store), b"card\0").await.unwrap().map(|value| value[0]));
    }
    values
}

#[tokio::test]
async fn each_member_keeps_its_rows_when_a_changelog_is_replayed_with_more_members_in_another_order()
 {
    let (old, new) = (World::start(1, "").await, World::start(1, "").await);
    write_card(&old, &Client::new(old.config()), &[family(members())], 2).await;
    let [history, profile] = members();
    let specs = [family([profile, StoreSpec::new("limits"), history])];
    for (world, is_dropped) in [(&old, false), (&old, true), (&new, false)] {
        let client = Client::new(world.config());
        if is_dropped {
            client.drop_store(&partition("cards")).await.unwrap();
        }
        let mut task = client.open(task_id(), Arc::new(old.log.clone()), &specs).await.unwrap();
        assert_eq!(card(&mut task, 3).await, [Some(1), None, Some(0)]);
    }
}

#[tokio::test]
async fn an_empty_cluster_refuses_to_replay_a_familys_changelog_with_other_members() {
    let (old, new) = (World::start(1, "").await, World::start(1, "").await);
    write_card(&old, &Client::new(old.config()), &[family(members())], 2).await;
    let client = Client::new(new.config());
    let open = async |spec| client.open(task_id(), Arc::new(old.log.clone()), &[spec]).await;
    assert_says(open(family(members()).prefix_bytes(3)).await, "under a new name");
    client.drop_store(&partition("cards")).await.unwrap();
    let renamed = family([StoreSpec::new("events"), StoreSpec::new("profile")]);
    assert_says(open(renamed).await, "declare those too");
    assert_eq!(card(&mut open(family(members())).await.unwrap(), 2).await, [Some(0), Some(1)]);
}

#[tokio::test]
async fn a_member_that_was_added_keeps_its_rows_and_its_retention_while_a_job_leaves_it_out() {
    let world = World::start(1, "").await;
    let client = Client::new(world.config());
    let (old, new) = ([family([StoreSpec::new("profile")])], [family(members())]);
    write_card(&world, &client, &old, 1).await;
    let mut task = world.open(&client, &new).await;
    task.put(Store(0), b"card\0", &[7], Timestamp::ZERO).unwrap();
    task.commit(2).await.unwrap();
    for (time, history) in [(HOUR / 2, Some(7)), (HOUR, None)] {
        let mut task = world.open(&client, &old).await;
        task.put(Store(0), b"next", b"", Timestamp(time.as_millis() as u64)).unwrap();
        task.commit(3).await.unwrap();
        assert_eq!(card(&mut world.open(&client, &new).await, 2).await, [history, Some(0)]);
    }
}

#[tokio::test]
async fn a_restore_and_a_rebuild_keep_a_member_that_their_settings_lack() {
    let world = World::start(1, "").await;
    let client = Client::new(world.config());
    let run = async |words: &str| {
        let (nodes, logs) = (&world.config().seeds[0], world.cluster.logs[0].address().to_string());
        let mut command = tokio::process::Command::new(BINARY);
        let said = command
            .args(words.split(' '))
            .args(["--nodes", nodes, "--logs", &logs])
            .output()
            .await
            .unwrap();
        assert!(said.status.success(), "{}", String::from_utf8_lossy(&said.stderr));
    };
    let kept_for = |hours| [family([StoreSpec::new("history").retention(hours * HOUR)])];
    write_card(&world, &client, &kept_for(1), 1).await;
    run("snapshot create job one").await;
    write_card(&world, &client, &[family(members())], 2).await;
    run("restore job one --yes").await;
    assert_eq!(card(&mut world.open(&client, &kept_for(1)).await, 1).await, [Some(0)]);

    let [longer] = kept_for(2);
    client.rebuild(&partition("cards"), &world.log, longer.settings().ok(), None).await.unwrap();
    let both = [family([StoreSpec::new("history").retention(2 * HOUR), StoreSpec::new("profile")])];
    assert_eq!(card(&mut world.open(&client, &[longer]).await, 1).await, [Some(0)]);
    assert_eq!(card(&mut world.open(&client, &both).await, 2).await, [Some(0), Some(1)]);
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
