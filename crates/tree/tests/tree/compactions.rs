//! Debt, and the order of compactions.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use tidemark_env::{Env, Instant, Platform, Pool};
use tidemark_limits::MemoryLedger;
use tidemark_protocol::{Direction, KeyRange, PartitionId, Prefix, Settings, Timestamp};
use tidemark_tree::{Config, PartitionMeta, Writer};

use crate::world::{Disk, World, all_rows, head, key, put, records, value};

#[tokio::test(start_paused = true)]
async fn with_compactions_stopped_flushes_go_on_at_twelve_runs_and_a_rising_delay() {
    let world = World::new(1);
    let node = world.node(&Config::default(), None);
    node.forest.limit_compactions(Some(0));
    let (writer, mut delays) = (node.claim().await, Vec::new());
    for number in 0..30 {
        put(&writer, 10 * number..10 * number + 10).await.unwrap();
        assert_eq!(node.metric("max_runs"), (number + 1).min(12));
        delays.push(writer.delay(100_000));
    }
    assert!(delays.is_sorted() && delays[9].is_zero() && delays[12] < delays[20]);
    assert!(node.metric("compaction_debt_bytes") > 0);

    node.forest.limit_compactions(None);
    world.settle().await;
    assert!(node.metric("max_runs") <= 8);
    assert_eq!((writer.delay(100_000), node.metric("compaction_debt_bytes")), (Duration::ZERO, 0));
    assert_eq!(all_rows(&writer.view().unwrap()).await.unwrap().len(), 300);
}

/// Counts how often its threads offer their core to others.
struct Yields(Env, AtomicU64);

impl Platform for Yields {
    fn now(&self) -> Instant {
        self.0.now()
    }

    fn wall_clock_ms(&self) -> u64 {
        self.0.wall_clock_ms()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep(duration)
    }

    fn spawn(&self, pool: Pool, task: BoxFuture<'static, ()>) {
        self.0.detach_on(pool, task);
    }

    fn yield_core(&self) {
        self.1.fetch_add(1, Relaxed);
    }

    fn random(&self) -> u64 {
        self.0.random()
    }
}

#[tokio::test(start_paused = true)]
async fn a_compaction_gives_way_to_other_threads_unless_a_tree_is_running_out_of_run_slots() {
    for (runs, gives_way) in [(9, true), (10, false)] {
        let (world, yields) = (World::new(1), Arc::new(Yields(Env::seeded(1), 0.into())));
        let world = World { env: Env::new(yields.clone()), ..world };
        let node = world.node(&Config::default(), None);
        node.forest.limit_compactions(Some(0));
        let writer = node.claim().await;
        for _ in 0..runs {
            put(&writer, 0..10_000).await.unwrap();
        }
        assert_eq!(node.metric("max_runs"), runs);
        yields.1.store(0, Relaxed);
        node.forest.limit_compactions(None);
        while node.metric("max_runs") == runs {
            world.env.sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(yields.1.load(Relaxed) > 0, gives_way, "with {runs} runs");
    }
}

#[tokio::test(start_paused = true)]
async fn a_flush_gives_way_to_other_threads_only_while_its_node_is_overloaded() {
    let (world, yields) = (World::new(1), Arc::new(Yields(Env::seeded(1), 0.into())));
    let world = World { env: Env::new(yields.clone()), ..world };
    let node = world.node(&Config::default(), None);
    node.forest.limit_compactions(Some(0));
    let writer = node.claim().await;
    for is_overloaded in [false, true, false] {
        let _overload = is_overloaded.then(|| node.forest.note_overload());
        put(&writer, 0..10_000).await.unwrap();
        assert_eq!(yields.1.swap(0, Relaxed) > 0, is_overloaded);
    }
}

/// The flushes need a quarter of the GETs, for the runs that they merge and for compactions.
#[tokio::test(start_paused = true)]
async fn without_a_disk_reads_that_never_stop_missing_do_not_hold_back_flushes_for_good() {
    let world = World::new(1);
    put(&world.node(&Config::default(), None).claim().await, 0..200_000).await.unwrap();
    let config = Config { memory_bytes: 4 << 20, gets_per_s: 40, ..Config::default() };
    let (node, env) = (&world.node(&config, None), &world.env);
    let (view, began) = (&node.claim().await.view().unwrap(), env.now());
    let read = async |_| loop {
        view.get(&key(env.random() % 200_000)).await.unwrap();
    };
    let write = async |task| {
        let writer = node.tree_of(task).claim(&|| true).await.unwrap();
        for second in 0..60 {
            env.sleep_until(began + Duration::from_secs(second)).await;
            put(&writer, 10 * second..10 * second + 10).await.unwrap();
        }
    };
    tokio::select! {
        biased;
        _ = join_all((2..12).map(write)) => {}
        _ = join_all((0..50).map(read)) => {}
    }
    let took = env.now() - began;
    assert!(took < Duration::from_secs(65), "a minute's flushes took {took:?}");
    assert!(node.metric("miss_gets") > 20 * 60);
}

#[tokio::test(start_paused = true)]
async fn without_a_disk_compactions_get_memory_as_flushes_do_once_a_tree_is_at_its_cap() {
    let (world, ledger) = (World::new(1), MemoryLedger::new(64 << 20, 8 << 20));
    // Rows and the rest of the process have all but the reserve.
    ledger.take(56 << 20);
    let node = world.node(&Config { memory_bytes: 64 << 20, ledger, ..Config::default() }, None);
    let claim = async |task| node.tree_of(task).claim(&|| true).await.unwrap();
    let (writers, mut running) = (join_all((0..20).map(claim)).await, Vec::new());
    node.forest.limit_compactions(Some(0));
    for flushes in [0..11, 11..12] {
        for (number, writer) in flushes.flat_map(|it| writers.iter().map(move |to| (it, to))) {
            put(writer, 10 * number..10 * number + 10).await.unwrap();
        }
        world.settle().await;
        running.push(node.metric("running_compactions"));
    }
    assert!(running[0] == 1 && running[1] >= 20, "{running:?}");
}

#[tokio::test(start_paused = true)]
async fn small_compactions_pass_a_large_one_in_the_same_tree_and_in_others() {
    let world = World::new(1);
    let config = Config { memory_bytes: 1 << 20, file_bytes: 32 << 10, ..Config::default() };
    let node = world.node(&config, None);
    node.forest.limit_compactions(Some(10_000));
    let large = node.claim().await;
    put(&large, (0..20_000).step_by(2)).await.unwrap();
    put(&large, (1..20_000).step_by(2)).await.unwrap();
    let other = node.forest.tree(PartitionId::new("job", "store", 2).unwrap());
    for writer in [&large, &other.claim(&|| true).await.unwrap()] {
        for number in 0..15 {
            put(writer, number..number + 1).await.unwrap();
        }
        world.env.sleep(Duration::from_secs(20)).await;
        assert!(writer.view().unwrap().runs() <= 9);
    }
    assert!(node.metric("compaction_debt_bytes") > 2_000_000);
}

#[tokio::test(start_paused = true)]
async fn beside_a_disk_a_flush_merges_the_small_runs_that_are_due_in_its_own_commit() {
    let world = World::new(1);
    let node = world.node(&Config::default(), Some(Disk::new(u64::MAX)));
    let writer = node.claim().await;
    put(&writer, (0..1000).step_by(7)).await.unwrap();
    for number in 1..60 {
        let requests = node.requests();
        match number % 10 {
            9 => delete(&writer, (0..1000).filter(|row| row % 10 == 9)).await,
            _ => put(&writer, (number % 7..1000).step_by(7)).await.unwrap(),
        }
        assert_eq!(node.metric("compaction_debt_bytes"), 0);
        assert!(node.metric("max_runs") <= 8 && node.requests() - requests <= 1);
    }
    assert!(node.metric("compacted_bytes") > 0);
    let rows = all_rows(&writer.view().unwrap()).await.unwrap();
    let expected = (0..1000).filter(|row| row % 10 != 9).map(key);
    assert!(rows.into_iter().map(|row| row.key).eq(expected));
}

#[tokio::test(start_paused = true)]
async fn a_flush_leaves_a_corrupt_run_to_a_compaction() {
    let (world, disk) = (World::new(1), Disk::new(u64::MAX));
    let node = world.node(&Config::default(), Some(disk.clone()));
    let writer = node.claim().await;
    for first in 0..8 {
        put(&writer, (first..1000).step_by(9)).await.unwrap();
    }
    for file in world.files().await {
        let zeros = vec![0; file.size_bytes as usize];
        disk.files().insert(file.path.clone(), zeros.clone().into());
        world.write(&file.path, zeros).await;
    }
    put(&writer, (8..1000).step_by(9)).await.unwrap();
    world.settle().await;
    assert_eq!(node.metric("runs"), 9);
    assert!(node.metric("failed_compactions") > 0);
}

#[tokio::test(start_paused = true)]
async fn expired_files_are_dropped_unread() {
    let world = World::new(1);
    let node = world.node(&Config::default(), None);
    let writer = node.claim().await;
    for time in 0..50 {
        let batch = records([(key(time).into(), Some(value(time)), time)]);
        let settings = Settings::new(5, Prefix::NONE);
        let head = PartitionMeta { stream_time: Timestamp(time), ..head(settings) };
        writer.publish(vec![writer.batch(batch, Timestamp::ZERO)], head).await.unwrap();
    }
    world.settle().await;
    assert_eq!(world.files().await.len(), 5);
    assert_eq!((node.metric("compacted_bytes"), node.metric("background_gets")), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn overwritten_and_deleted_rows_give_their_space_back() {
    let world = World::new(1);
    let node = world.node(&Config::default(), None);
    let writer = node.claim().await;
    put(&writer, 0..12_000).await.unwrap();
    let live_bytes = world.stored_bytes().await;
    for number in 0..40 {
        put(&writer, (number % 12..12_000).step_by(12)).await.unwrap();
        world.settle().await;
        assert!(world.stored_bytes().await < 2 * live_bytes);
    }
    assert!(node.metric("compacted_bytes") < 3 * node.metric("flushed_bytes"));

    delete(&writer, 0..12_000).await;
    world.settle().await;
    assert_eq!(world.files().await, []);
}

#[tokio::test(start_paused = true)]
async fn while_a_whole_tree_is_compacted_it_takes_under_twice_its_space_and_every_stage_reads_right()
 {
    let world = World::new(1);
    let config = Config { file_bytes: 16 << 10, delete_grace: Duration::ZERO, ..Config::default() };
    let node = world.node(&config, None);
    let writer = node.claim().await;
    put(&writer, 0..40_000).await.unwrap();
    let live_bytes = world.stored_bytes().await;
    let is_deleted = |number: &u64| number.is_multiple_of(100);
    delete(&writer, (0..40_000).filter(is_deleted)).await;
    node.forest.limit_compactions(Some(100_000));
    put(&writer, (0..40_000).filter(|number| number % 5 != 0)).await.unwrap();
    assert!(node.metric("compaction_debt_bytes") > live_bytes);
    for look in 0.. {
        assert!(world.stored_bytes().await < 2 * live_bytes);
        if look % 10 == 0 {
            let rows = all_rows(&writer.view().unwrap()).await.unwrap();
            let expected = (0..40_000).filter(|number| !is_deleted(number)).map(key);
            assert!(rows.into_iter().map(|row| row.key).eq(expected));
        }
        if node.metric("runs") == 1 {
            break;
        }
        world.env.sleep(Duration::from_millis(500)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_compaction_commits_no_stage_that_would_make_the_manifest_too_long_to_load() {
    // What the files count for before the compaction, and the most during it.
    let compact = async |file_list_bytes| {
        let world = World::new(1);
        let config = Config { file_bytes: 16 << 10, file_list_bytes, ..Config::default() };
        let node = world.node(&config, None);
        let writer = node.claim().await;
        node.forest.limit_compactions(Some(100_000));
        put(&writer, (0..20_000).map(|number| 2 * number)).await.unwrap();
        put(&writer, (0..20_000).map(|number| 2 * number + 1)).await.unwrap();
        put(&writer, (0..20_000).map(|number| 2 * number)).await.unwrap();
        let before_bytes = node.metric("file_list_bytes");
        let mut most_bytes = before_bytes;
        while node.metric("compaction_debt_bytes") > 0 {
            most_bytes = most_bytes.max(node.metric("file_list_bytes"));
            world.env.sleep(Duration::from_millis(100)).await;
        }
        (before_bytes, most_bytes)
    };
    let (before_bytes, most_bytes) = compact(u64::MAX).await;
    assert!(most_bytes > before_bytes / 8 * 9, "{before_bytes} and {most_bytes}");
    assert_eq!(compact(before_bytes).await, (before_bytes, before_bytes));
}

async fn delete(writer: &Writer, numbers: impl Iterator<Item = u64>) {
    let deletes = records(numbers.map(|number| (key(number).into(), None, 0)));
    let batch = writer.batch(deletes, Timestamp::ZERO);
    writer.publish(vec![batch], head(Settings::default())).await.unwrap();
}

async fn read_the_first_row(writer: &Writer, times: usize) {
    for _ in 0..times {
        let view = writer.view().unwrap();
        let page = view.page(&KeyRange::all(), Direction::Forward, 1, usize::MAX).await;
        assert_eq!(page.unwrap().rows.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn files_that_no_other_row_falls_into_are_not_rewritten() {
    let world = World::new(1);
    let node = world.node(&Config { file_bytes: 32 << 10, ..Config::default() }, None);
    let writer = node.claim().await;
    for number in 0..40 {
        put(&writer, 1000 * number..1000 * number + 1000).await.unwrap();
        world.settle().await;
    }
    assert!(node.metric("compacted_bytes") < node.metric("flushed_bytes") / 4);
    assert_eq!(all_rows(&writer.view().unwrap()).await.unwrap().len(), 40_000);
}

#[tokio::test(start_paused = true)]
async fn a_tombstone_that_hides_nothing_is_dropped_at_once() {
    let world = World::new(1);
    let node = world.node(&Config::default(), None);
    let writer = node.claim().await;
    put(&writer, (0..2000).step_by(2)).await.unwrap();
    delete(&writer, (1..2000).step_by(2).chain([0])).await;
    assert_eq!(node.metric("rows"), 1001);
    assert_eq!(all_rows(&writer.view().unwrap()).await.unwrap().len(), 999);
}

#[tokio::test(start_paused = true)]
async fn ranges_over_the_deleted_head_of_an_idle_queue_bring_on_a_small_purge() {
    let world = World::new(1);
    let config = Config { file_bytes: 64 << 10, ..Config::default() };
    let node = world.node(&config, Some(Disk::new(u64::MAX)));
    let writer = node.claim().await;
    put(&writer, 0..100_000).await.unwrap();
    delete(&writer, 0..5000).await;
    for (reads, rows) in [(2, 105_000), (20, 95_000)] {
        read_the_first_row(&writer, reads).await;
        world.settle().await;
        assert_eq!(node.metric("rows"), rows);
    }
    assert!(node.metric("compacted_bytes") < 100 << 10);
}

#[tokio::test(start_paused = true)]
async fn ranges_over_expired_rows_bring_on_a_purge() {
    let world = World::new(1);
    let node = world.node(&Config::default(), Some(Disk::new(u64::MAX)));
    let writer = node.claim().await;
    let settings = Settings::new(20_000, Prefix::NONE);
    for (times, now) in [(0..20_000, 19_999), (0..0, 24_999)] {
        let batch = records(times.map(|time| (key(time).into(), Some(value(time)), time)));
        let head = PartitionMeta { stream_time: Timestamp(now), ..head(settings.clone()) };
        writer.publish(vec![writer.batch(batch, Timestamp::ZERO)], head).await.unwrap();
    }
    for (reads, rows) in [(2, 20_000), (20, 15_000)] {
        read_the_first_row(&writer, reads).await;
        world.settle().await;
        assert_eq!(node.metric("rows"), rows);
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_has_all_of_a_long_compaction_on_disk_when_it_switches() {
    let world = World::new(1);
    let config = Config { file_bytes: 4 << 10, ..Config::default() };
    let standby = world.node(&config, Some(Disk::new(u64::MAX)));
    let primary = world.node(&config, None);
    let writer = primary.claim().await;
    primary.forest.limit_compactions(Some(1));
    let mut manifest_update = writer.manifest_update();
    for first in 0..2 {
        put(&writer, (first..40_000).step_by(2)).await.unwrap();
    }
    // The compaction would otherwise end before a new standby has its first manifest.
    let bytes = manifest_update.borrow_and_update().bytes.clone();
    standby.tree.follow(bytes).await.unwrap();
    primary.forest.limit_compactions(None);
    let mut runs = 0;
    while runs != 1 {
        manifest_update.changed().await.unwrap();
        let bytes = manifest_update.borrow_and_update().bytes.clone();
        standby.tree.follow(bytes).await.unwrap();
        runs = standby.tree.view().unwrap().runs();
    }
    // More files than it could fetch while the owner's floor waits.
    let view = standby.tree.view().unwrap();
    assert!(view.files().count() > 900);
    assert_eq!(all_rows(&view).await.unwrap().len(), 40_000);
    assert_eq!(standby.metric("miss_gets"), 0);
}

/// The compaction either outlasts the loading of the standby's first manifest, or ends meanwhile.
#[tokio::test(start_paused = true)]
async fn a_standby_that_joins_during_a_compaction_gets_each_file_once_and_says_when_it_has_all() {
    for (bytes_per_s, outlasts) in [(Some(300_000), true), (None, false)] {
        let (world, disk) = (World::new(1), Disk::new(u64::MAX));
        let config =
            Config { file_bytes: 4 << 10, fill_bytes_per_s: Some(1 << 20), ..Config::default() };
        let (primary, standby) =
            (world.node(&config, None), world.node(&config, Some(disk.clone())));
        let writer = primary.claim().await;
        primary.forest.limit_compactions(Some(300_000));
        for first in 0..2 {
            put(&writer, (first..40_000).step_by(2)).await.unwrap();
        }
        let mut manifest_update = writer.manifest_update();
        while primary.metric("compacted_bytes") < 300_000 {
            manifest_update.changed().await.unwrap();
        }
        primary.forest.limit_compactions(bytes_per_s);
        let mut follows = 0;
        loop {
            let bytes = manifest_update.borrow_and_update().bytes.clone();
            standby.tree.follow(bytes).await.unwrap();
            follows += 1;
            let view = standby.tree.view().unwrap();
            let has_all = view.files().all(|file| disk.files().contains_key(file));
            assert_eq!(standby.tree.is_warm(), has_all);
            assert!(has_all || !outlasts && follows > 1);
            if view.runs() == 1 {
                break;
            }
            manifest_update.changed().await.unwrap();
        }
        assert_eq!(follows > 2, outlasts);
        world.settle().await;
        assert_eq!(all_rows(&standby.tree.view().unwrap()).await.unwrap().len(), 40_000);
        assert!(standby.tree.is_warm() && standby.metric("miss_gets") == 0);
        let live = world.files().await;
        assert!(disk.files().keys().eq(live.iter().map(|file| &file.path)));
        // The inputs have as many files as the output, give or take the last of each.
        assert!(standby.requests() <= 2 * live.len() as u64 + 2);
    }
}

#[tokio::test(start_paused = true)]
async fn the_buffers_of_many_flushes_and_compactions_fit_in_the_budget() {
    let world = World::new(1);
    let config = Config { memory_bytes: 4 << 20, file_bytes: 32 << 10, ..Config::default() };
    let node = world.node(&config, None);
    let write = async |index| {
        let tree = node.forest.tree(PartitionId::new("job", "store", index).unwrap());
        let writer = tree.claim(&|| true).await.unwrap();
        for first in 0..12 {
            put(&writer, (first..6000).step_by(12)).await.unwrap();
        }
    };
    let watch = async {
        loop {
            assert!(node.metric("buffer_bytes") <= config.memory_bytes / 4 * 3);
            world.env.sleep(Duration::from_millis(7)).await;
        }
    };
    tokio::select! {
        biased;
        _ = join_all((0..60).map(write)) => {}
        () = watch => {}
    }
}
