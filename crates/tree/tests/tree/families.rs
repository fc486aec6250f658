//! What a family saves, and what its compactions drop. `model` checks its answers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_protocol::{
    Direction, Family, KeyRange, Member, Prefix, QueryRef, RangeRef, Settings, Tag, Timestamp,
};
use tidemark_tree::{Config, PartitionMeta, Row, Writer};

use crate::multi_reads::read;
use crate::world::{Disk, Node, Update, World, all_rows, head, key, records, value};

const CARDS: u64 = 500;
const RETENTION_MS: u64 = 1000;
const EVENT: Tag = Tag(0);
const PROFILE: Tag = Tag(2);

fn member_key(card: u64, tag: Tag) -> Vec<u8> {
    [&key(card)[..], &tag.bytes()].concat()
}

fn event(card: u64, time_ms: u64) -> Update {
    ([member_key(card, EVENT), key(time_ms).into()].concat(), Some(value(card + time_ms)), time_ms)
}

fn profile(card: u64, time_ms: u64) -> Update {
    (member_key(card, PROFILE), Some(value(card + time_ms)), time_ms)
}

async fn publish(writer: &Writer, updates: Vec<Update>) {
    let family =
        Family::new([Member::new(EVENT, RETENTION_MS), Member::new(PROFILE, 0)], false).unwrap();
    let settings = Settings::of_family(Prefix::Bytes(8), family).unwrap();
    let stream_time = Timestamp(updates.iter().map(|update| update.2).max().unwrap());
    let batch = writer.batch(records(updates), Timestamp::ZERO);
    writer.publish(vec![batch], PartitionMeta { stream_time, ..head(settings) }).await.unwrap();
}

/// A run in which each card has a profile, and an event for each of the `times_ms`.
async fn pay(writer: &Writer, times_ms: std::ops::Range<u64>) {
    let rows = |time| (0..CARDS).flat_map(move |card| [event(card, time), profile(card, time)]);
    publish(writer, times_ms.flat_map(rows).collect()).await;
}

async fn start(disk: &Arc<Disk>) -> (World, Node, Writer) {
    let world = World::new(1);
    let node = world.node(&Config::default(), Some(disk.clone()));
    let writer = node.claim().await;
    (world, node, writer)
}

/// Reads each card's profile and newest events in one request, and says how many disk reads that took.
async fn disk_reads((node, disk): (&Node, &Disk), events: usize, is_profile_first: bool) -> u64 {
    let before = (*disk.reads.lock() as u64, node.metric("disk_hits"));
    for card in 0..CARDS {
        let (profile, keys) =
            (member_key(card, PROFILE), KeyRange::prefix(&member_key(card, EVENT)));
        let range = RangeRef { keys: (&keys).into(), direction: Direction::Reverse, limit: events };
        let mut queries = [QueryRef::Range(0, range), QueryRef::Get(0, &profile)];
        queries.rotate_left(is_profile_first.into());
        let found = read(node, &queries, usize::MAX, false).await;
        assert_eq!(found.values().flatten().count(), events + 1);
    }
    let reads = *disk.reads.lock() as u64 - before.0;
    assert_eq!(node.metric("disk_hits") - before.1, reads);
    reads
}

#[tokio::test(start_paused = true)]
async fn a_request_reads_each_runs_block_of_a_prefix_once_for_all_members() {
    for is_profile_first in [false, true] {
        let disk = Disk::new(1 << 30);
        let (_world, node, writer) = start(&disk).await;
        for first in [0, 9, 18] {
            pay(&writer, first..first + 9).await;
        }
        let reads = disk_reads((&node, &disk), 27, is_profile_first).await;
        assert!((2 * CARDS..=3 * CARDS).contains(&reads), "{reads}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_members_newest_rows_need_no_older_run_though_another_member_sorts_above_them() {
    let disk = Disk::new(1 << 30);
    let (_world, node, writer) = start(&disk).await;
    for first in [0, 9, 18] {
        pay(&writer, first..first + 9).await;
    }
    let reads = disk_reads((&node, &disk), 3, true).await;
    assert!((CARDS / 2..=CARDS).contains(&reads), "{reads}");
}

#[tokio::test(start_paused = true)]
async fn a_range_reads_just_the_runs_that_fill_its_page_and_all_in_one_wave() {
    for has_room in [false, true] {
        let disk = Disk::new(1 << 30);
        let (world, node, writer) = start(&disk).await;
        node.forest.limit_compactions(Some(0));
        // An even card has four events in each run, and an odd card one.
        for first in (0..20).step_by(4) {
            let times = |card| {
                (first..first + if card % 2 == 0 { 4 } else { 1 })
                    .map(move |time| event(card, time))
            };
            let rows = (0..CARDS).flat_map(|card| times(card).chain([profile(card, first)]));
            publish(&writer, rows.collect()).await;
        }
        world.settle().await;
        assert_eq!(writer.view().unwrap().runs(), 5);
        (*disk.latency.lock(), *disk.has_room.lock()) = (Some(world.env.clone()), has_room);
        for (card, limit, runs) in [(100, 4, 1), (200, 7, 2), (300, 9, 3), (401, 4, 4)] {
            let (began, before) = (world.env.now(), node.metric("disk_hits"));
            let keys = KeyRange::prefix(&member_key(card, EVENT));
            let range = RangeRef { keys: (&keys).into(), direction: Direction::Reverse, limit };
            let found = read(&node, &[QueryRef::Range(0, range)], usize::MAX, false).await;
            let (waves, reads) =
                ((world.env.now() - began).as_millis(), node.metric("disk_hits") - before);
            assert_eq!((found[&0].len(), waves, reads), (limit, 1, runs));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_goes_whole_once_its_own_members_have_expired_though_others_never_do() {
    let (world, node, writer) = start(&Disk::new(1 << 30)).await;
    node.forest.limit_compactions(Some(0));
    publish(&writer, (0..CARDS).map(|card| event(card, 0)).collect()).await;
    world.settle().await;
    publish(&writer, vec![profile(0, RETENTION_MS)]).await;
    assert_eq!((node.metric("rows"), node.metric("compacted_bytes")), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn too_little_memory_for_a_familys_filters_costs_reads_gradually() {
    const ALL: u64 = 400 * CARDS;
    let disk = Disk::new(1 << 30);
    let (world, roomy, writer) = start(&disk).await;
    roomy.forest.limit_compactions(Some(0));
    for (time, step) in (0..).zip([1, 3, 7, 13, 29, 59]) {
        let rows = (0..ALL).step_by(step).flat_map(|card| [event(card, time), profile(card, time)]);
        publish(&writer, rows.collect()).await;
    }
    world.settle().await;
    // Indexes and filters may take three quarters of the memory.
    let (needed_bytes, mut reads) = (roomy.metric("index_filter_bytes") * 4 / 3, Vec::new());
    for percent in [120, 90, 80, 70, 60, 50] {
        let config = Config { memory_bytes: needed_bytes * percent / 100, ..Config::default() };
        let node = world.node(&config, Some(disk.clone()));
        node.forest.limit_compactions(Some(0));
        let _writer = node.claim().await;
        let mut last = 0;
        for round in 0..4 {
            world.env.sleep(Duration::from_secs(1)).await;
            last = node.metric("disk_hits");
            for card in (round..ALL).step_by(401) {
                let (profile, keys) =
                    (member_key(card, PROFILE), KeyRange::prefix(&member_key(card, EVENT)));
                let range =
                    RangeRef { keys: (&keys).into(), direction: Direction::Reverse, limit: 10 };
                let queries = [QueryRef::Range(0, range), QueryRef::Get(0, &profile)];
                assert_eq!(read(&node, &queries, usize::MAX, false).await[&1].len(), 1);
            }
        }
        reads.push(node.metric("disk_hits") - last);
    }
    assert!(reads.is_sorted_by(|more, less| *less < more + more / 4), "{reads:?}");
}

#[tokio::test(start_paused = true)]
async fn compactions_drop_the_rows_of_a_member_that_expires_and_keep_those_beside_them() {
    let (world, node, writer) = start(&Disk::new(1 << 30)).await;
    let idle_profile = profile(CARDS, 0);
    publish(&writer, vec![event(CARDS, 0), idle_profile.clone()]).await;
    for time in (0..20 * RETENTION_MS).step_by(RETENTION_MS as usize / 10) {
        pay(&writer, time..time + 1).await;
    }
    world.settle().await;
    let rows = all_rows(&writer.view().unwrap()).await.unwrap();
    assert_eq!(rows.len() as u64, 11 * CARDS + 1);
    assert!(node.metric("rows") < 4 * rows.len() as u64, "{} rows", node.metric("rows"));
    let Row { key, value, .. } = rows.last().unwrap();
    assert_eq!((key, Some(value.to_vec())), (&Bytes::from(idle_profile.0), idle_profile.1));
}

#[tokio::test(start_paused = true)]
async fn a_prefill_keeps_the_rows_of_busy_cards_and_not_the_profiles_of_all_others() {
    let (world, busy) = (World::new(1), || (0..100 * CARDS).step_by(500));
    let old = world.node(&Config::default(), None).claim().await;
    publish(&old, (0..100 * CARDS).map(|card| profile(card, 0)).collect()).await;
    for time in 1..4 {
        publish(&old, busy().flat_map(|card| [event(card, time), profile(card, time)]).collect())
            .await;
    }
    let config = Config { memory_bytes: 16 << 20, gets_per_s: 10, ..Config::default() };
    let node = world.node(&config, None);
    let view = &node.claim().await.view().unwrap();
    world.settle().await;
    let read = async |card| {
        let events = KeyRange::prefix(&member_key(card, EVENT));
        let page = view.page(&events, Direction::Reverse, 2, usize::MAX).await.unwrap();
        let profile = view.get(&member_key(card, PROFILE).into()).await.unwrap().unwrap();
        assert_eq!((page.rows.len(), &profile.value[..]), (2, &value(card + 3)[..]));
    };
    futures::future::join_all(busy().take(20).map(read)).await;
    world.settle().await;
    let (misses, kept_bytes) = (node.metric("miss_gets"), node.metric("row_cache_bytes"));
    futures::future::join_all(busy().map(read)).await;
    assert_eq!((node.metric("prefills"), node.metric("miss_gets")), (1, misses));
    assert!(kept_bytes < 1000 * busy().count() as u64, "{kept_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_hot_set_that_catches_up_with_merged_runs_keeps_each_members_rows_apart() {
    let world = World::new(1);
    let read = async |writer: &Writer| {
        let view = writer.view().unwrap();
        for card in 0..CARDS {
            let events = KeyRange::prefix(&member_key(card, EVENT));
            view.page(&events, Direction::Reverse, 2, usize::MAX).await.unwrap();
            view.get(&member_key(card, PROFILE).into()).await.unwrap().unwrap();
        }
    };
    let start = || world.node(&Config::default(), None);
    let writer = start().claim().await;
    // Another card has each run's last time, since cached rows of that time may be forgotten.
    let pay = async |time_ms| {
        let rows = (0..CARDS).flat_map(|card| [event(card, time_ms), profile(card, time_ms)]);
        publish(&writer, rows.chain([profile(CARDS, time_ms + 1)]).collect()).await;
    };
    for time_ms in [0, 2, 4] {
        pay(time_ms).await;
    }
    world.settle().await;
    for _ in 0..3 {
        read(&writer).await;
    }
    world.settle().await;
    assert_eq!(writer.view().unwrap().hot_set_files().count(), 1);
    for time_ms in (6..26).step_by(2) {
        pay(time_ms).await;
    }
    let successor = start();
    let writer = successor.claim().await;
    world.settle().await;
    read(&writer).await;
    assert_eq!((successor.metric("hot_sets_loaded"), successor.metric("row_misses")), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn cards_that_were_loaded_beside_busy_ones_stay_out_of_the_image() {
    let world = World::new(1);
    let node = world.node(&Config { memory_bytes: 4 << 20, ..Config::default() }, None);
    let (writer, busy) = (node.claim().await, || (0..8000).step_by(80));
    let payments = |time| busy().flat_map(move |card| [event(card, time), profile(card, time)]);
    publish(&writer, vec![profile(0, 0)]).await;
    publish(&writer, (1..8000).map(|card| profile(card, 1)).chain(payments(1)).collect()).await;
    for time in 2..6 {
        publish(&writer, payments(time).collect()).await;
    }
    let view = writer.view().unwrap();
    view.get(&member_key(0, PROFILE).into()).await.unwrap();
    writer.save_hot_set().await;
    let row_bytes = node.metric("saved_image_bytes") - view.index_filter_bytes();
    let busy_bytes = (busy().count() * 6 * value(0).len()) as u64;
    assert!((busy_bytes / 2..2 * busy_bytes).contains(&row_bytes), "{row_bytes} for {busy_bytes}");
}
