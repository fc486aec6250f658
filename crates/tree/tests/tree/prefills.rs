//! Row caches that are filled from whole files, and rows that stay when memory is short.

use futures::future::join_all;
use tidemark_protocol::{Direction, KeyRange, Prefix, Settings, Timestamp};
use tidemark_tree::{Config, Row, View, Writer};

use crate::world::{LATENCY, Node, Update, World, head, key, put, records, value};

/// Ten GETs a second are scarce as soon as a few reads miss together.
fn small() -> Config {
    Config { memory_bytes: 4 << 20, gets_per_s: 10, ..Config::default() }
}

pub async fn publish(writer: &Writer, prefix: Prefix, updates: impl IntoIterator<Item = Update>) {
    let batch = writer.batch(records(updates), Timestamp::ZERO);
    writer.publish(vec![batch], head(Settings::new(0, prefix))).await.unwrap();
}

/// A new primary, with nothing but indexes and filters in memory.
async fn take_over(world: &World, config: &Config) -> (Node, Writer) {
    let node = world.node(config, None);
    let writer = node.claim().await;
    world.settle().await;
    (node, writer)
}

#[tokio::test(start_paused = true)]
async fn a_small_tree_is_read_whole_once_its_misses_have_cost_as_much() {
    let world = World::new(1);
    let old = world.node(&Config::default(), None).claim().await;
    for first in 0..4 {
        put(&old, (first..4000).step_by(4)).await.unwrap();
    }
    publish(&old, Prefix::NONE, [(key(7).into(), None, 0)]).await;
    let (node, writer) = take_over(&world, &Config::default()).await;
    let view = writer.view().unwrap();
    for number in (0..4000).step_by(200).chain(0..4000) {
        let found = view.get(&key(number)).await.unwrap().map(|row| row.value);
        assert_eq!(found, (number != 7).then(|| value(number).into()));
    }
    assert_eq!(node.metric("prefills"), 1);
    assert!((5..10).contains(&node.metric("miss_gets")));
    view.verify_cache().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn many_cold_trees_are_prefilled_side_by_side_if_the_get_budget_allows() {
    const TREES: u32 = 200;
    let (world, config) = (World::new(1), Config { gets_per_s: 10_000, ..Config::default() });
    let claim_all = async |node: &Node| {
        join_all((0..TREES).map(async |task| node.tree_of(task).claim(&|| true).await.unwrap()))
            .await
    };
    let old = claim_all(&world.node(&config, None)).await;
    join_all(old.iter().map(async |writer| put(writer, 0..400).await.unwrap())).await;
    let node = world.node(&config, None);
    let writers = claim_all(&node).await;
    world.settle().await;
    join_all(writers.iter().map(async |it| it.view().unwrap().get(&key(0)).await.unwrap())).await;
    world.env.sleep(10 * LATENCY).await;
    assert_eq!(node.metric("prefills"), u64::from(TREES));
}

#[tokio::test(start_paused = true)]
async fn of_a_larger_tree_gets_bring_the_rows_of_the_young_runs() {
    let world = World::new(1);
    let old = world.node(&Config::default(), None).claim().await;
    put(&old, 0..40_000).await.unwrap();
    let hot = || (0..40_000).step_by(50);
    for version in 1..4 {
        let update = |number| (key(number).into(), (number != 50).then(|| value(version)), 0);
        publish(&old, Prefix::NONE, hot().map(update)).await;
    }
    let (node, writer) = take_over(&world, &small()).await;
    let view = &writer.view().unwrap();
    let get = async |number| view.get(&key(number)).await.unwrap().map(|row| row.value);
    join_all((1..40_000).step_by(5000).map(get)).await;
    world.settle().await;
    let misses = node.metric("miss_gets");
    for number in hot() {
        assert_eq!(get(number).await, (number != 50).then(|| value(3).into()));
    }
    assert_eq!((node.metric("prefills"), node.metric("miss_gets")), (1, misses));
    assert_eq!(get(20_002).await, Some(value(20_002).into()));
}

#[tokio::test(start_paused = true)]
async fn ranges_in_reverse_bring_the_newest_rows_of_each_prefix_from_all_runs() {
    let (world, prefix) = (World::new(1), Prefix::Bytes(1));
    let old = world.node(&Config::default(), None).claim().await;
    let row = |entity: u8, time: u64| [&[entity], &key(time)[..]].concat();
    for run in 0..6 {
        // Even entities write in every run, and odd ones only in the first two.
        let entities = (0..100).filter(|entity| entity % 2 == 0 || run < 2);
        let rows =
            entities.flat_map(|entity| (100 * run..100 * run + 100).map(move |it| (entity, it)));
        publish(&old, prefix, rows.map(|(entity, time)| (row(entity, time), Some(value(time)), 0)))
            .await;
    }
    publish(&old, prefix, (102..200).map(|time| (row(1, time), None, 0))).await;
    let (node, writer) = take_over(&world, &small()).await;
    let view = &writer.view().unwrap();
    let newest = async |entity: u8| {
        let range = KeyRange::prefix(&[entity]);
        let page = view.page(&range, Direction::Reverse, 3, usize::MAX).await.unwrap();
        Vec::from_iter(Row::all_of(&page).into_iter().map(|row| row.key))
    };
    join_all((50..70).map(newest)).await;
    world.settle().await;
    let misses = node.metric("miss_gets");
    for entity in 0..100 {
        let last = [599, if entity == 1 { 101 } else { 199 }][usize::from(entity % 2)];
        assert_eq!(newest(entity).await, [0, 1, 2].map(|back| row(entity, last - back)));
    }
    assert_eq!((node.metric("prefills"), node.metric("miss_gets")), (1, misses));
    view.verify_cache().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_prefill_leaves_out_no_prefix_whose_rows_fit_the_trees_share_of_the_row_cache() {
    let (world, prefix) = (World::new(1), Prefix::Bytes(1));
    let old = world.node(&Config { file_bytes: 64 << 10, ..Config::default() }, None).claim().await;
    let row = |entity: u8, time: u8| (vec![entity, time], Some(vec![entity; 100]), 0);
    let rows = (0..100).flat_map(|entity| (0..200).map(move |time| row(entity, time)));
    publish(&old, prefix, rows).await;
    let (node, writer) = take_over(&world, &small()).await;
    let claim = async |task| node.tree_of(task).claim(&|| true).await.unwrap();
    let others = join_all((2..25).map(claim)).await;
    for other in &others {
        put(other, 0..1).await.unwrap();
        other.view().unwrap().get(&key(0)).await.unwrap();
    }
    world.settle().await;
    let view = &writer.view().unwrap();
    let newest = async |entity: u8| {
        let range = KeyRange::prefix(&[entity]);
        let page = view.page(&range, Direction::Reverse, 10, usize::MAX).await.unwrap();
        assert_eq!(page.rows.len(), 10);
    };
    join_all((0..100).step_by(5).map(newest)).await;
    world.settle().await;
    let hits = node.metric("row_hits");
    join_all((0..100).map(newest)).await;
    assert_eq!((node.metric("prefills"), node.metric("row_hits") - hits), (1, 100));
}

#[tokio::test(start_paused = true)]
async fn rows_that_are_read_are_compressed_so_that_more_than_the_memory_fits() {
    let (world, config) = (World::new(1), Config { gets_per_s: 100_000, ..small() });
    let old = world.node(&Config::default(), None).claim().await;
    let compressible = |number| value(number).repeat(20);
    let rows = (0..30_000).map(|number| (key(number).into(), Some(compressible(number)), 0));
    publish(&old, Prefix::NONE, rows).await;
    let (node, writer) = take_over(&world, &config).await;
    let (view, mut misses) = (writer.view().unwrap(), Vec::new());
    for _ in 0..4 {
        for number in (0..30_000).step_by(10).flat_map(|number| [number; 2]) {
            assert_eq!(view.get(&key(number)).await.unwrap().unwrap().value, compressible(number));
        }
        misses.push(node.metric("miss_gets"));
    }
    assert_eq!(misses[1], misses[3]);
}

/// Six runs, each with 40 more rows of each of 100 entities. They would not all fit a prefill.
async fn events(world: &World, retention_ms: u64) -> impl Fn(u8, u64) -> Vec<u8> + use<> {
    let node = world.node(&Config::default(), None);
    node.forest.limit_compactions(Some(0));
    let old = node.claim().await;
    let row = |entity: u8, time: u64| [&[entity], &time.to_be_bytes()[..]].concat();
    for run in 0..6 {
        let rows =
            (0..100).flat_map(|entity| (40 * run..40 * run + 40).map(move |it| (entity, it)));
        let updates = rows.map(|(entity, time)| (row(entity, time), Some(value(time)), 0));
        let batch = old.batch(records(updates), Timestamp::ZERO);
        let settings = Settings::new(retention_ms, Prefix::Bytes(1));
        old.publish(vec![batch], head(settings)).await.unwrap();
    }
    row
}

/// A replica of those, which leaves the runs as they are.
async fn reader(world: &World) -> (Node, View) {
    let node = world.node(&Config { gets_per_s: 1000, ..small() }, None);
    let view = node.refresh().await;
    world.settle().await;
    assert_eq!(view.runs(), 6);
    (node, view)
}

#[tokio::test(start_paused = true)]
async fn the_oldest_rows_of_a_prefix_cost_one_run_and_bring_the_next_if_they_expire() {
    let world = World::new(1);
    let row = events(&world, 1_000_000).await;
    let (node, view) = reader(&world).await;
    let page = view.page(&KeyRange::prefix(&[7]), Direction::Forward, 2, usize::MAX).await.unwrap();
    let keys = Vec::from_iter(Row::all_of(&page).into_iter().map(|row| row.key));
    assert_eq!((keys, node.metric("miss_gets")), (vec![row(7, 0).into(), row(7, 1).into()], 1));
    world.settle().await;
    let hits = node.metric("row_hits");
    view.page(&KeyRange::prefix(&[7]), Direction::Forward, 8, usize::MAX).await.unwrap();
    assert_eq!(node.metric("row_hits"), hits + 1);
}

#[tokio::test(start_paused = true)]
async fn a_tree_of_ranges_goes_without_its_filters_of_keys_until_gets_need_them_on_any_replica() {
    let (world, prefix) = (World::new(1), Prefix::Bytes(1));
    let config = Config { gets_per_s: 100_000, ..small() };
    let row = events(&world, 0).await;
    let (node, writer) = take_over(&world, &config).await;
    for entity in (0..100).flat_map(|entity| [entity; 2]) {
        let (view, range) = (writer.view().unwrap(), KeyRange::prefix(&[entity]));
        view.page(&range, Direction::Forward, 200, usize::MAX).await.unwrap();
    }
    let whole_bytes = writer.view().unwrap().index_filter_bytes();
    publish(&writer, prefix, [(row(0, 240), Some(value(0)), 0)]).await;
    assert!(node.metric("index_filter_bytes") < whole_bytes / 2);
    world.env.sleep(config.hot_set_age * 2).await;
    assert!(node.metric("hot_sets_saved") > 0);

    let (successor, second) = take_over(&world, &config).await;
    assert!(successor.metric("index_filter_bytes") < whole_bytes / 2);
    for (node, writer) in [(&node, &writer), (&successor, &second)] {
        for entity in 0..100 {
            let found = writer.view().unwrap().get(&row(entity, 220).into()).await.unwrap();
            assert_eq!(found.unwrap().value, value(220));
            let absent = [row(entity, 220), vec![0]].concat();
            assert_eq!(writer.view().unwrap().get(&absent.into()).await, Ok(None));
        }
        world.settle().await;
        let size_bytes = node.metric("index_filter_bytes");
        assert!(size_bytes > whole_bytes * 3 / 4, "{size_bytes} of {whole_bytes}");
    }
}
