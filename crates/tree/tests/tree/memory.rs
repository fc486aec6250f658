//! What gives way, and in which order, as the rest of the process takes memory from the trees.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use tidemark_limits::MemoryLedger;
use tidemark_protocol::{Direction, KeyRange, Settings, Timestamp};
use tidemark_tree::{Config, Row};

use crate::world::{Disk, LATENCY, Node, World, all_rows, head, key, put, records};

const MEMORY_BYTES: u64 = 6 << 20;

fn config() -> Config {
    let ledger = MemoryLedger::new(MEMORY_BYTES, MEMORY_BYTES / 16);
    Config { memory_bytes: MEMORY_BYTES, ledger, ..Config::default() }
}

fn counted_bytes(node: &Node) -> u64 {
    ["cache_bytes", "index_filter_bytes", "unflushed_bytes"].map(|it| node.metric(it)).iter().sum()
}

/// Measures twice, since only the second time finds what the caches have freed.
async fn hold_beside(world: &World, node: &Node, config: &Config, uncounted_bytes: u64) {
    for _ in 0..2 {
        config.ledger.reconcile(|| counted_bytes(node) + uncounted_bytes);
        node.forest.fit_memory();
        world.settle().await;
    }
}

/// What `work` gives, and the highest `value` while it ran.
async fn with_peak<F: Future>(world: &World, value: impl Fn() -> u64, work: F) -> (F::Output, u64) {
    let mut peak = 0;
    let watch = async {
        loop {
            peak = peak.max(value());
            world.env.sleep(LATENCY / 4).await;
        }
    };
    let output = tokio::select! {
        biased;
        output = work => output,
        () = watch => unreachable!(),
    };
    (output, peak)
}

#[tokio::test(start_paused = true)]
async fn hot_rows_give_refused_writers_their_room_back_unless_reads_are_short_of_gets() {
    let (world, config) = (World::new(1), Config { gets_per_s: 20, ..config() });
    put(&world.node(&Config::default(), None).claim().await, 0..200_000).await.unwrap();
    let node = world.node(&config, None);
    let view = &node.claim().await.view().unwrap();
    let get = async |number| drop(view.get(&key(number)).await.unwrap());
    for number in (0..40_000).flat_map(|number| [number; 3]) {
        get(number).await;
    }
    hold_beside(&world, &node, &config, 0).await;
    let room_after_refusal = || {
        node.forest.note_refused_segment();
        node.forest.fit_memory();
        node.forest.unflushed_room_bytes()
    };
    assert!(node.forest.unflushed_room_bytes() <= MEMORY_BYTES / 8);
    assert!(room_after_refusal() >= MEMORY_BYTES / 5);

    let miss = async |_| loop {
        get(40_000 + world.env.random() % 160_000).await;
    };
    let _ = world.env.timeout(Duration::from_secs(3), join_all((0..20).map(miss))).await;
    assert!(room_after_refusal() <= MEMORY_BYTES / 8);
}

#[tokio::test(start_paused = true)]
async fn caches_give_way_before_writers_and_both_get_their_room_back() {
    let (world, config) = (World::new(1), config());
    let node = world.node(&config, None);
    let writer = node.claim().await;
    for first in (0..80_000).step_by(5000) {
        put(&writer, first..first + 5000).await.unwrap();
    }
    world.settle().await;
    let read = async || {
        for number in (0..80_000).step_by(10) {
            writer.view().unwrap().get(&key(number)).await.unwrap();
        }
    };
    read().await;
    assert!(counted_bytes(&node) > MEMORY_BYTES * 3 / 4);

    hold_beside(&world, &node, &config, MEMORY_BYTES / 4).await;
    assert!((MEMORY_BYTES / 2..=MEMORY_BYTES * 5 / 8).contains(&counted_bytes(&node)));
    assert!(node.forest.unflushed_room_bytes() >= MEMORY_BYTES / 8);

    hold_beside(&world, &node, &config, MEMORY_BYTES).await;
    assert!(counted_bytes(&node) <= MEMORY_BYTES / 8);
    assert!(node.forest.unflushed_room_bytes() <= MEMORY_BYTES / 64);

    hold_beside(&world, &node, &config, 0).await;
    read().await;
    assert!(counted_bytes(&node) > MEMORY_BYTES * 3 / 4);
    assert!(node.forest.unflushed_room_bytes() >= MEMORY_BYTES / 5);
}

#[tokio::test(start_paused = true)]
async fn with_no_memory_left_one_job_of_each_class_runs_and_all_work_ends() {
    const FILE_BYTES: u64 = 16 << 10;
    let world = World::new(1);
    let config = Config { file_bytes: FILE_BYTES as usize, ..config() };
    let node = world.node(&config, Some(Disk::new(1 << 30)));
    hold_beside(&world, &node, &config, 2 * MEMORY_BYTES).await;
    let fill = async |task| {
        let writer = node.tree_of(task).claim(&|| true).await.unwrap();
        for first in (0..8000).step_by(500) {
            put(&writer, first..first + 500).await.unwrap();
        }
        world.settle().await;
        assert_eq!(all_rows(&writer.view().unwrap()).await.unwrap().len(), 8000);
        writer
    };
    let held_bytes = || node.metric("buffer_bytes") - node.metric("read_buffer_bytes");
    let (_writers, most_bytes) = with_peak(&world, held_bytes, join_all((0..8).map(fill))).await;
    // A flush and a compaction, of up to six files each.
    assert!((1..=12 * FILE_BYTES).contains(&most_bytes), "{most_bytes}");
    assert_eq!((node.metric("compaction_debt_bytes"), node.metric("buffer_bytes")), (0, 0));
    assert!(node.metric("max_runs") <= 8);
}

#[tokio::test(start_paused = true)]
async fn reads_that_lack_their_filters_leave_no_more_work_behind_as_time_passes() {
    let world = World::new(1);
    let config = Config { memory_bytes: 256 << 10, file_bytes: 16 << 10, ..config() };
    let node = world.node(&config, Some(Disk::new(1 << 30)));
    // So a compaction keeps the one grant that there is for background work.
    node.forest.limit_compactions(Some(1));
    hold_beside(&world, &node, &config, 2 * MEMORY_BYTES).await;
    let writer = node.claim().await;
    for first in 0..3 {
        put(&writer, (first..30_000).step_by(3)).await.unwrap();
    }
    let tasks_after = async |seconds| {
        for _ in 0..seconds {
            for number in (0..30_000).step_by(500) {
                writer.view().unwrap().get(&key(number)).await.unwrap();
            }
            node.forest.fit_memory();
            world.env.sleep(Duration::from_secs(1)).await;
        }
        tokio::runtime::Handle::current().metrics().num_alive_tasks()
    };
    let [early, late] = [tasks_after(5).await, tasks_after(20).await];
    assert!(node.metric("evicted_filter_bytes") > 0 && node.metric("running_compactions") > 0);
    assert!(late <= early + 1, "{early} tasks have become {late}");
}

/// Every run begins and ends with a huge row, and has more of them among small rows and tombstones.
#[tokio::test(start_paused = true)]
async fn merges_of_many_runs_hold_few_huge_rows_and_lose_none() {
    const ROW_BYTES: usize = 3 << 19;
    for seed in 0..6 {
        let (world, mut random) = (World::new(seed), fastrand::Rng::with_seed(seed));
        let disk = (seed % 2 == 0).then(|| Disk::new(1 << 30));
        disk.iter().for_each(|disk| *disk.latency.lock() = Some(world.env.clone()));
        let node = world.node(&config(), disk);
        node.forest.limit_compactions(Some(1));
        let (writer, mut model, mut spilled) = (node.claim().await, BTreeMap::new(), Vec::new());
        for _ in 0..10 {
            let ends = [random.u64(..4), random.u64(20..24)].map(|number| (number, 0));
            let rows = Vec::from_iter((0..6).map(|_| (random.u64(4..20), random.u8(..4))));
            let rows = Vec::from_iter(ends.into_iter().chain(rows).map(|(number, kind)| {
                let mut value = vec![random.u8(..); if kind < 2 { ROW_BYTES } else { 10 }];
                if kind == 0 && seed < 4 {
                    random.fill(&mut value);
                }
                (key(number).to_vec(), Some(value).filter(|_| kind != 3), 0)
            }));
            model.extend(rows.iter().cloned().map(|(key, value, _)| (key, value)));
            let batch = writer.batch(records(rows), Timestamp::ZERO);
            spilled.push(writer.spill(vec![batch.clone()]).await.unwrap());
            writer.publish(vec![batch], head(Settings::default())).await.unwrap();
        }
        let live = model.into_iter().filter_map(|(key, value)| Some((key, value?)));
        let live = Vec::from_iter(live);
        let check = async |direction, limit| {
            let (view, all) = (writer.view().unwrap(), KeyRange::all());
            let page = view.page(&all, direction, limit, usize::MAX).await.unwrap();
            let rows = Row::all_of(&page).into_iter().map(|it| (it.key.into(), it.value.into()));
            assert!(match direction {
                Direction::Forward => rows.eq(live.iter().take(limit).cloned()),
                Direction::Reverse => rows.eq(live.iter().rev().take(limit).cloned()),
            });
        };
        assert_eq!(writer.view().unwrap().runs(), 10);
        for direction in [Direction::Forward, Direction::Reverse] {
            let lent_bytes = || node.metric("read_buffer_bytes");
            let ((), most_bytes) = with_peak(&world, lent_bytes, check(direction, 1)).await;
            assert!(most_bytes <= 6 * ROW_BYTES as u64, "seed {seed}: {most_bytes}");
            check(direction, usize::MAX).await;
        }
        node.forest.limit_compactions(None);
        world.settle().await;
        assert!(writer.view().unwrap().runs() <= 8);
        check(Direction::Forward, usize::MAX).await;

        // The same rows again, in one merge of ten runs.
        let merge = writer.publish(spilled, head(Settings::default()));
        let (merged, most_bytes) = with_peak(&world, || node.metric("buffer_bytes"), merge).await;
        merged.unwrap();
        assert!(most_bytes <= 11 * ROW_BYTES as u64, "seed {seed}: {most_bytes}");
        check(Direction::Forward, usize::MAX).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_tiniest_node_loads_a_partition_that_another_like_it_has_written() {
    let world = World::new(1);
    let tiny = || {
        let (memory_bytes, ledger) = (64 << 10, MemoryLedger::new(128 << 10, 8 << 10));
        let config =
            Config { memory_bytes, ledger, file_bytes: 600, block_bytes: 64, ..Config::default() };
        world.node(&config, None)
    };
    let writer = tiny().claim().await;
    for first in (0..5000).step_by(100) {
        put(&writer, first..first + 100).await.unwrap();
    }
    assert!(writer.view().unwrap().files().count() > 100);
    drop(writer);
    assert!(tiny().claim().await.view().unwrap().get(&key(0)).await.unwrap().is_some());
}

/// Starts gets of blocks that lie close together, on a node whose ledger has `free_bytes`. They do not
/// run again until their GETs have ended. Gives each response's size, and whether the node has let go of it.
async fn responses_to_gets_that_wait(free_bytes: u64) -> Vec<(usize, bool)> {
    let (world, config) = (World::new(1), config());
    put(&world.node(&Config::default(), None).claim().await, 0..20_000).await.unwrap();
    let node = world.node(&config, None);
    let (view, keys) = (node.refresh().await, Vec::from_iter((1..20).map(|it| key(it * 100))));
    view.get(&key(0)).await.unwrap();
    world.settle().await;
    config.ledger.reconcile(|| MEMORY_BYTES - free_bytes);
    node.link.state.lock().responses = Some(Vec::new());
    let mut gets = join_all(keys.iter().map(|key| view.get(key)));
    assert!((&mut gets).now_or_never().is_none());
    world.settle().await;
    let responses = node.link.state.lock().responses.take().unwrap();
    let responses = responses.iter().map(|it: &Bytes| (it.len(), it.is_unique())).collect();
    assert!(gets.await.iter().all(|row| row.as_ref().unwrap().is_some()));
    responses
}

#[tokio::test(start_paused = true)]
async fn a_read_that_has_yet_to_take_its_block_does_not_keep_the_whole_response() {
    let responses = responses_to_gets_that_wait(MEMORY_BYTES / 2).await;
    assert!(matches!(responses[..], [(100_000.., true)]), "{responses:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_out_of_memory_fetches_blocks_one_by_one() {
    let responses = responses_to_gets_that_wait(0).await;
    let single_blocks = responses.iter().filter(|&&(size_bytes, _)| size_bytes < 8 << 10);
    assert_eq!(single_blocks.count(), 19, "{responses:?}");
}

/// Rows and waiting requests may take the ledger down so far for long, and only flushes free the segments.
#[tokio::test(start_paused = true)]
async fn without_a_disk_flushes_run_side_by_side_in_the_last_half_of_the_reserve() {
    const RESERVE_BYTES: u64 = 4 << 20;
    let world = World::new(1);
    let config = Config { ledger: MemoryLedger::new(2 * RESERVE_BYTES, RESERVE_BYTES), ..config() };
    let node = world.node(&config, None);
    let claim = async |task| node.tree_of(task).claim(&|| true).await.unwrap();
    let writers = join_all((0..16).map(claim)).await;
    config.ledger.take(RESERVE_BYTES * 3 / 2);
    node.link.state.lock().upload_time = Duration::from_secs(1);
    let began = world.env.now();
    try_join_all(writers.iter().map(|writer| put(writer, 0..100))).await.unwrap();
    let took = world.env.now() - began;
    assert!(took < Duration::from_secs(4), "{took:?}");
}
