//! A task that is behind, and nodes that have a queue of reads.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::TryStreamExt;
use tidemark_client::{Backlog, KeyRange, Query, Range, ReadBatch, Task};
use tidemark_env::Instant;
use tidemark_protocol::wire::request::Body;
use tidemark_protocol::{QueryRef, Reason};

use crate::nodes::{Cue, FIRST, SECOND};
use crate::{A_WHILE, STORE, World, get, is_read, save};

const MS: Duration = Duration::from_millis(1);
/// Ten requests, each of which the nodes answer in full.
const BATCH_KEYS: u32 = 1000;

/// Each node does one lookup at a time, in order of arrival, and takes so many microseconds for it.
/// `None` refuses every read.
fn queue_reads(world: &World, lookup_us: [Option<u64>; 2]) {
    let (env, mut free_at) = (world.env.clone(), [Instant::default(); 2]);
    world.nodes.script(move |node, body| {
        let (Body::Read(read), node) = (body, usize::from(node == SECOND)) else {
            return Cue::Serve;
        };
        let Some(lookup_us) = lookup_us[node] else { return Cue::Refuse(Reason::Unavailable) };
        let takes = Duration::from_micros(lookup_us * QueryRef::all(&read.queries).count() as u64);
        free_at[node] = free_at[node].max(env.now()) + takes;
        Cue::ReplyLate(free_at[node] - env.now())
    });
}

/// That both nodes have been sent.
fn lookups(world: &World) -> u32 {
    let count = |(_, body): &(String, Body)| match body {
        Body::Read(read) => QueryRef::all(&read.queries).count() as u32,
        _ => 0,
    };
    world.nodes.state.lock().requests.iter().map(count).sum()
}

/// The keys are new, and in no order.
fn batch(number: u32) -> Vec<Query> {
    let key = |key: u32| key.reverse_bits().to_be_bytes().to_vec().into();
    (number * BATCH_KEYS..).take(BATCH_KEYS as usize).map(|it| Query::Get(STORE, key(it))).collect()
}

/// Reads 100 batches with a `pause` after each, and gives the mean time of one.
async fn read_batches(world: &World, task: &mut Task, pause: Duration) -> Duration {
    let began = world.env.now();
    for number in 0..100 {
        task.read(&batch(number)).await.unwrap();
        world.env.sleep(pause).await;
    }
    (world.env.now() - began) / 100 - pause
}

/// Gives the batches from a number on, up to the hundredth.
struct Batches {
    next: AtomicU32,
    is_behind: bool,
}

impl Backlog for Batches {
    fn is_behind(&self) -> bool {
        self.is_behind
    }

    fn add_next_reads(&self, reads: &mut ReadBatch) {
        let number = self.next.fetch_add(1, Relaxed);
        batch(number).iter().filter(|_| number < 100).for_each(|query| _ = reads.push(query));
    }
}

#[tokio::test(start_paused = true)]
async fn a_task_that_is_alone_behind_has_its_next_batch_read_while_it_works() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    world.nodes.script(|_, body| if is_read(body) { Cue::ReplyLate(4 * MS) } else { Cue::Serve });
    task.set_backlog(Batches { next: 2.into(), is_behind: true });
    let took = read_batches(&world, &mut task, 6 * MS).await;
    assert!(took < MS, "{took:?}, and a round trip takes 4 ms");
    assert_eq!(lookups(&world), 100 * BATCH_KEYS);
}

#[tokio::test(start_paused = true)]
async fn tasks_that_are_behind_together_prefetch_nothing() {
    let worlds = [(); 2].map(|()| World::new(|_| {}));
    let mut tasks = [worlds[0].open().await.unwrap(), worlds[1].open().await.unwrap()];
    tasks.iter_mut().for_each(|it| it.set_backlog(Batches { next: 50.into(), is_behind: true }));
    for number in 0..10 {
        tasks[number as usize % 2].read(&batch(number)).await.unwrap();
    }
    assert_eq!(worlds.each_ref().map(lookups), [5 * BATCH_KEYS; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_task_that_opens_behind_prefetches_nothing_beside_its_first_batch() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    task.set_backlog(Batches { next: 1.into(), is_behind: true });
    world.nodes.script(|_, body| if is_read(body) { Cue::ReplyLate(100 * MS) } else { Cue::Serve });
    task.read(&batch(0)).await.unwrap();
    assert_eq!(lookups(&world), BATCH_KEYS);
}

#[tokio::test(start_paused = true)]
async fn a_read_that_stalls_goes_on_while_later_input_is_prefetched_beside_it() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    task.set_backlog(Batches { next: 0.into(), is_behind: false });
    get(&mut task, "quick").await;
    assert_eq!(lookups(&world), 1);
    world.nodes.script(|_, body| if is_read(body) { Cue::ReplyLate(30 * MS) } else { Cue::Serve });
    get(&mut task, "slow").await;
    assert_eq!(lookups(&world), 2 + BATCH_KEYS);
    assert!(world.env.timeout(20 * MS, task.read(&batch(0))).await.unwrap().is_ok());
    assert_eq!(lookups(&world), 2 + BATCH_KEYS);
}

#[tokio::test(start_paused = true)]
async fn later_input_is_prefetched_beside_a_scan_that_stalls() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    task.set_backlog(Batches { next: 0.into(), is_behind: false });
    world.nodes.script(|_, body| if is_read(body) { Cue::ReplyLate(30 * MS) } else { Cue::Serve });
    let range = Range { keys: KeyRange::prefix(b"slow"), ..Range::all() };
    assert_eq!(task.scan(STORE, range).try_next().await.unwrap(), None);
    assert_eq!(lookups(&world), 1 + BATCH_KEYS);
}

#[tokio::test(start_paused = true)]
async fn a_read_that_is_dropped_and_repeated_is_sent_once_and_sees_the_writes_in_between() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    world.nodes.script(|_, body| if is_read(body) { Cue::ReplyLate(100 * MS) } else { Cue::Serve });
    let queries = ["a", "b"].map(|key| Query::Get(STORE, key.into()));
    for _ in 0..3 {
        assert!(world.env.timeout(15 * MS, task.read(&queries)).await.is_err());
    }
    save(&mut task, "a", "new").await;
    assert_eq!(get(&mut task, "a").await.unwrap(), "new");
    assert_eq!(get(&mut task, "b").await, None);
    assert_eq!(lookups(&world), 2);
}

#[tokio::test(start_paused = true)]
async fn the_prefetches_of_a_task_that_is_dropped_are_not_tried_again() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    world.nodes.script(|_, body| if is_read(body) { Cue::Ignore } else { Cue::Serve });
    task.prefetch(&batch(0));
    world.env.sleep(MS).await;
    drop(task);
    world.env.sleep(A_WHILE).await;
    assert_eq!(lookups(&world), BATCH_KEYS);
}

#[tokio::test(start_paused = true)]
async fn a_large_batch_has_several_requests_under_way_whether_it_is_read_or_announced() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    world.nodes.script(|_, body| if is_read(body) { Cue::ReplyLate(4 * MS) } else { Cue::Serve });
    assert!(world.env.timeout(6 * MS, task.read(&batch(0))).await.unwrap().is_ok());
    task.prefetch(&batch(1));
    world.env.sleep(MS).await;
    assert_eq!((world.nodes.reads(FIRST), lookups(&world)), (20, 2 * BATCH_KEYS));
}

#[tokio::test(start_paused = true)]
async fn a_task_that_is_behind_has_both_nodes_work_for_it_and_neither_twice() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    queue_reads(&world, [Some(20); 2]);
    let took = read_batches(&world, &mut task, Duration::ZERO).await;
    assert!(took < 15 * MS, "{took:?}, and one node takes 20 ms");
    assert_eq!(lookups(&world), 100 * BATCH_KEYS);
}

#[tokio::test(start_paused = true)]
async fn a_task_that_keeps_up_sends_no_batch_to_two_nodes() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    queue_reads(&world, [Some(20); 2]);
    for number in 0..100 {
        let before = [FIRST, SECOND].map(|it| world.nodes.reads(it));
        task.read(&batch(number)).await.unwrap();
        assert!(world.nodes.reads(FIRST) == before[0] || world.nodes.reads(SECOND) == before[1]);
        world.env.sleep(30 * MS).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_is_slow_or_refuses_hardly_holds_up_a_task_that_is_behind() {
    for standby_us in [Some(200), Some(2000), None] {
        let world = World::new(|_| {});
        let mut task = world.open().await.unwrap();
        queue_reads(&world, [Some(20), standby_us]);
        let took = read_batches(&world, &mut task, Duration::ZERO).await;
        assert!(took < 25 * MS, "{took:?} beside {standby_us:?}");
    }
}

/// Each batch takes 2 s, far longer than a read may wait for an idle node.
#[tokio::test(start_paused = true)]
async fn reads_in_a_long_queue_are_hardly_ever_hedged() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    queue_reads(&world, [Some(2000); 2]);
    read_batches(&world, &mut task, Duration::ZERO).await;
    let lookups = lookups(&world);
    assert!(lookups <= 102 * BATCH_KEYS, "{lookups}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_holds_reads_back_keeps_them_and_is_left_as_soon_as_ever_if_it_freezes_later() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    world.nodes.state.lock().held_back_until = world.env.now() + 200 * MS;
    get(&mut task, "waits").await;
    assert_eq!(world.nodes.reads(SECOND), 0);
    world.env.sleep(100 * MS).await;
    world.nodes.script(|node, _| if node == FIRST { Cue::Ignore } else { Cue::Serve });
    assert_eq!(world.env.timeout(15 * MS, get(&mut task, "hedged")).await, Ok(None));
}
