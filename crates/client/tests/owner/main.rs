//! The owner's side of the protocol, against a log and nodes that misbehave on cue, in virtual time.

mod backlog;
mod counted_timers;
mod half_working;
mod held_commits;
mod limits;
mod log;
mod nodes;
mod read_all;
mod read_reports;
mod standing_watches;
mod waits;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use tidemark_client::{
    Answer, Changelog, Client, Config, Doubt, Error, Offset, Query, Range, Store, StoreSpec, Task,
    TaskId, Timestamp,
};
use tidemark_env::{Env, Instant};
use tidemark_protocol::wire::request::Body;
use tidemark_protocol::wire::{self, reply};
use tidemark_protocol::{PartitionId, Reason, Record, Records, Refusal, ResultRef, Settings};

use crate::counted_timers::CountedTimers;
use crate::log::{Log, SYNC};
use crate::nodes::{Cue, FIRST, Nodes, SECOND};

const STORE: Store = Store(0);
const A_WHILE: Duration = Duration::from_secs(10);

struct World {
    env: Env,
    log: Log,
    nodes: Nodes,
    client: Client,
    timers: Arc<CountedTimers>,
}

impl World {
    fn new(change: impl FnOnce(&mut Config)) -> Self {
        let env = Env::seeded(1);
        let (log, nodes) = (Log::new(env.clone()), Nodes::new(env.clone()));
        let mut config = Config { cache_bytes: 0, ..Config::new([FIRST]) };
        change(&mut config);
        let timers = Arc::new(CountedTimers::new(env.clone()));
        let client = Client::on(Env::new(timers.clone()), Arc::new(nodes.clone()), config);
        Self { env, log, nodes, client, timers }
    }

    async fn open(&self) -> Result<Task, Error> {
        let (task, log) = (TaskId::new("job", 0).unwrap(), Arc::new(self.log.clone()));
        self.client.open(task, log, &[StoreSpec::new("store")]).await
    }

    fn metric(&self, name: &str) -> u64 {
        self.client.metrics().into_iter().find(|metric| metric.0 == name).unwrap().1
    }

    fn applied(&self, key: &str) -> Option<Bytes> {
        self.nodes.state.lock().applied.values.get(key.as_bytes()).cloned()
    }
}

fn put(task: &mut Task, key: &str, value: &str) {
    task.put(STORE, key.as_bytes(), value.as_bytes(), Timestamp::ZERO).unwrap();
}

async fn save(task: &mut Task, key: &str, value: &str) {
    put(task, key, value);
    task.commit(0).await.unwrap();
}

async fn get(task: &mut Task, key: &str) -> Option<Bytes> {
    task.get(STORE, key.as_bytes()).await.unwrap()
}

/// Gives `cue` to the first request that `matches`, and serves all others.
fn once(matches: fn(&Body) -> bool, cue: Cue) -> impl FnMut(&str, &Body) -> Cue {
    let mut cue = Some(cue);
    move |_, body| cue.take_if(|_| matches(body)).unwrap_or(Cue::Serve)
}

fn is_read(body: &Body) -> bool {
    matches!(body, Body::Read(_))
}

fn is_append(body: &Body) -> bool {
    matches!(body, Body::Append(_))
}

fn lost_reply() -> Cue {
    Cue::Reply(reply::Body::Refusal(Refusal::new(Reason::Unavailable, "")))
}

#[tokio::test(start_paused = true)]
async fn a_task_without_a_tail_makes_no_requests() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    save(&mut task, "key", "value").await;
    task.flush().await.unwrap();
    world.nodes.state.lock().requests.clear();
    world.env.sleep(A_WHILE * 10).await;
    assert_eq!((world.nodes.state.lock().requests.len(), world.metric("tail_bytes")), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn an_idle_owner_sends_its_tail_again_when_its_primary_goes_silent_and_is_replaced() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    save(&mut task, "key", "value").await;
    world.env.sleep(A_WHILE).await;
    world.nodes.script(|node, _| if node == FIRST { Cue::Ignore } else { Cue::Serve });
    world.nodes.take_over();
    world.env.sleep(A_WHILE).await;
    assert_eq!(world.applied("key").unwrap(), "value");
    assert!(world.metric("resent_segments") > 0);
}

#[tokio::test(start_paused = true)]
async fn gets_go_on_at_a_node_that_knows_no_filters_and_it_is_asked_for_them_ever_more_rarely() {
    let world = World::new(|config| config.cache_bytes = 1 << 20);
    let mut task = world.open().await.unwrap();
    save(&mut task, "key", "value").await;
    task.flush().await.unwrap();
    let mut task = world.open().await.unwrap();
    for number in 0..20_000u32 {
        assert_eq!(get(&mut task, &number.reverse_bits().to_string()).await, None);
        world.env.sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(get(&mut task, "key").await.unwrap(), "value");
    let requests = &world.nodes.state.lock().requests;
    let lists = requests.iter().filter(|(_, body)| matches!(body, Body::ListFilters(_)));
    assert!((5..10).contains(&lists.count()));
}

#[tokio::test(start_paused = true)]
async fn a_prefetched_answer_that_the_floor_has_passed_is_discarded() {
    let world = World::new(|config| (config.cache_bytes, config.hedge_after) = (0, A_WHILE));
    let mut task = world.open().await.unwrap();
    world.nodes.script(once(is_read, Cue::ReplyLate(Duration::from_secs(2))));
    task.prefetch(&[Query::Get(STORE, "key".into())]);
    save(&mut task, "key", "new").await;
    task.flush().await.unwrap();
    assert_eq!(get(&mut task, "key").await.unwrap(), "new");
    assert_eq!(world.metric("discarded_answers"), 1);
}

#[tokio::test(start_paused = true)]
async fn prefetched_reads_ask_no_node_again_even_without_a_cache() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    let keys: Vec<_> = (0..250).map(|number| (number % 200).to_string()).collect();
    task.prefetch(
        &keys.iter().map(|key| Query::Get(STORE, key.clone().into())).collect::<Vec<_>>(),
    );
    put(&mut task, "7", "written meanwhile");
    for key in &keys {
        assert_eq!(get(&mut task, key).await.is_some(), key == "7");
    }
    assert_eq!(world.nodes.reads(FIRST), 2, "a node answers 100 keys at a time");
}

#[tokio::test(start_paused = true)]
async fn a_scan_takes_its_prefetched_rows_and_sees_later_writes() {
    let world = World::new(|config| config.cache_bytes = 0);
    let mut task = world.open().await.unwrap();
    save(&mut task, "a", "old").await;
    task.flush().await.unwrap();
    task.prefetch(&[Query::Range(STORE, Range::all())]);
    put(&mut task, "b", "new");
    let rows: Vec<_> = task.scan(STORE, Range::all()).try_collect().await.unwrap();
    assert_eq!(rows.iter().map(|row| &row.value[..]).collect::<Vec<_>>(), [b"old", b"new"]);
    assert_eq!(world.nodes.reads(FIRST), 1);
}

#[tokio::test(start_paused = true)]
async fn prefetched_polls_of_a_queue_read_ahead_as_others_do() {
    let world = World::new(|config| config.cache_bytes = 1 << 20);
    let mut task = world.open().await.unwrap();
    (0..1000).for_each(|number| put(&mut task, &format!("{number:04}"), "due"));
    task.commit(0).await.unwrap();
    task.flush().await.unwrap();
    let (mut task, head) = (world.open().await.unwrap(), Range::all().limit(2));
    for number in (0..1000).step_by(2) {
        task.prefetch(&[Query::Range(STORE, head.clone())]);
        let rows = task.range(STORE, head.clone()).await.unwrap();
        assert_eq!(rows[0].key, format!("{number:04}"));
        rows.iter().for_each(|row| task.delete(STORE, &row.key, Timestamp::ZERO).unwrap());
    }
    assert!(world.nodes.reads(FIRST) < 12, "{}", world.nodes.reads(FIRST));
}

#[tokio::test(start_paused = true)]
async fn announced_reads_whose_rows_have_left_the_cache_since_share_their_round_trips() {
    let world = World::new(|config| config.cache_bytes = 1 << 20);
    let mut task = world.open().await.unwrap();
    let keys: Vec<_> = (0..50).map(|number| (number * 37 % 50).to_string()).collect();
    keys.iter().for_each(|key| put(&mut task, key, "old"));
    task.commit(0).await.unwrap();
    task.flush().await.unwrap();
    task.prefetch(
        &keys.iter().map(|key| Query::Get(STORE, key.clone().into())).collect::<Vec<_>>(),
    );
    keys.iter().for_each(|key| put(&mut task, key, "aborted, which leaves it unknown"));
    task.abort().await.unwrap();
    for key in &keys {
        assert_eq!(get(&mut task, key).await.unwrap(), "old");
    }
    assert_eq!(world.nodes.reads(FIRST), 2);
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_begins_with_known_rows_waits_for_the_prefetch_of_the_rest() {
    let world = World::new(|config| config.cache_bytes = 1 << 20);
    let mut task = world.open().await.unwrap();
    ["a", "b", "c"].iter().for_each(|key| put(&mut task, key, "value"));
    task.commit(0).await.unwrap();
    task.flush().await.unwrap();
    let (mut task, all) = (world.open().await.unwrap(), Range::all().limit(100));
    task.range(STORE, Range::all().limit(1)).await.unwrap();
    task.prefetch(&[Query::Range(STORE, all.clone())]);
    let rows: Vec<_> = task.scan(STORE, all).try_collect().await.unwrap();
    world.env.sleep(A_WHILE).await;
    assert_eq!((rows.len(), world.nodes.reads(FIRST)), (3, 2));
}

#[tokio::test(start_paused = true)]
async fn a_slow_read_that_is_dropped_and_repeated_gets_its_answers() {
    const ROUND_TRIP: Duration = Duration::from_millis(100);
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    world
        .nodes
        .script(|_, body| if is_read(body) { Cue::ReplyLate(ROUND_TRIP) } else { Cue::Serve });
    let queries: Vec<_> = (0..300).map(|key| Query::Get(STORE, key.to_string().into())).collect();
    for attempt in 0..100 {
        if attempt == 2 {
            // The floor passes an answer that is on its way.
            save(&mut task, "0", "value").await;
            task.flush().await.unwrap();
        }
        if let Ok(answers) = world.env.timeout(ROUND_TRIP / 10, task.read(&queries)).await {
            return assert_eq!(answers.unwrap()[0], Answer::Get(Some("value".into())));
        }
    }
    panic!("each read starts from nothing");
}

#[tokio::test(start_paused = true)]
async fn reads_from_a_healthy_node_set_no_timers_of_their_own() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    let before = world.timers.count();
    for key in 0..1000 {
        get(&mut task, &key.to_string()).await;
    }
    let timers = world.timers.count() - before;
    assert!(world.nodes.reads(FIRST) == 1000 && timers < 5, "{timers}");
    world.env.sleep(A_WHILE).await;
    assert!(world.timers.count() - before < 10, "the failure detector ticks with no read waiting");
}

#[tokio::test(start_paused = true)]
async fn no_timer_wakes_a_worker_whose_reads_are_answered_in_time() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    world.nodes.script(|_, _| Cue::ReplyLate(Duration::from_millis(1)));
    let before = world.timers.expired();
    for key in 0..200 {
        get(&mut task, &key.to_string()).await;
        world.env.sleep(Duration::from_millis(3)).await;
    }
    assert_eq!(world.timers.expired() - before, 0);
}

#[tokio::test(start_paused = true)]
async fn reads_stay_with_the_standby_while_the_primary_is_silent_and_return_when_it_answers() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    save(&mut task, "key", "value").await;
    task.flush().await.unwrap();
    world.nodes.script(|node, _| if node == FIRST { Cue::Ignore } else { Cue::Serve });
    for _ in 0..50 {
        assert_eq!(get(&mut task, "key").await.unwrap(), "value");
    }
    assert_eq!((world.nodes.reads(FIRST), world.nodes.reads(SECOND)), (1, 50));
    world.nodes.script(|_, _| Cue::Serve);
    for _ in 0..2 {
        world.env.sleep(A_WHILE).await;
        get(&mut task, "key").await;
    }
    assert_eq!(world.nodes.reads(FIRST), 2);
}

#[tokio::test(start_paused = true)]
async fn a_read_that_waits_for_object_storage_is_not_hedged_but_one_that_is_stuck_is() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    world.nodes.script(once(is_read, Cue::ReplyLate(Duration::from_millis(200))));
    get(&mut task, "key").await;
    assert_eq!(world.nodes.reads(SECOND), 0);
    world.nodes.script(once(is_read, Cue::Ignore));
    get(&mut task, "key").await;
    assert_eq!(world.nodes.reads(SECOND), 1);
}

#[tokio::test(start_paused = true)]
async fn when_all_nodes_are_slow_reads_soon_stop_going_to_two() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    world.nodes.script(|_, _| Cue::ArriveLate(Duration::from_millis(50)));
    for key in 0..100 {
        get(&mut task, &key.to_string()).await;
    }
    let reads = world.nodes.reads(FIRST) + world.nodes.reads(SECOND);
    assert!((100..115).contains(&reads), "{reads}");
}

#[tokio::test(start_paused = true)]
async fn nodes_that_are_alive_and_overloaded_get_few_reads_twice() {
    const QUEUE: Duration = Duration::from_secs(1);
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    world.nodes.script(|_, body| if is_read(body) { Cue::ReplyLate(QUEUE) } else { Cue::Serve });
    for key in 0..100 {
        get(&mut task, &key.to_string()).await;
    }
    let twice = world.nodes.reads(SECOND);
    assert!((1..25).contains(&twice), "{twice}");
}

#[tokio::test(start_paused = true)]
async fn a_primary_without_a_lease_is_asked_with_one_segment_and_not_with_the_whole_tail() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    let refusal = || reply::Body::Refusal(Refusal::new(Reason::NotPrimary, "no lease"));
    world.nodes.script(move |_, body| match body {
        Body::Append(_) => Cue::Reply(refusal()),
        _ => Cue::Serve,
    });
    for key in 0..20 {
        save(&mut task, &format!("{key:02}"), "value").await;
        world.env.sleep(Duration::from_millis(100)).await;
    }
    let size_of = |(_, body): &(String, Body)| match body {
        Body::Append(append) => Some(append.records.len()),
        _ => None,
    };
    let sizes: Vec<_> = world.nodes.state.lock().requests.iter().filter_map(size_of).collect();
    assert!(sizes.len() > 3 && sizes.iter().all(|&size| size < 2 * sizes[0]), "{sizes:?}");
    world.nodes.script(|_, _| Cue::Serve);
    task.flush().await.unwrap();
    assert_eq!(world.nodes.state.lock().durable.values.len(), 20);
}

/// Commits 200 segments, which a takeover then loses. Gives the requests that send them again, each
/// with its moment and its number of records.
async fn send_again(asks_for_flush: bool) -> Vec<(Instant, usize)> {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    for key in 0..200 {
        save(&mut task, &format!("{key:03}"), &"x".repeat(4000)).await;
    }
    world.env.sleep(A_WHILE).await;
    let (env, sent) = (world.env.clone(), Arc::new(Mutex::new(Vec::new())));
    let log = sent.clone();
    world.nodes.script(move |_, body| {
        if let Body::Append(append) = body {
            log.lock().push((env.now(), Records::parse(append.records.clone()).unwrap().len()));
        }
        Cue::Serve
    });
    world.nodes.take_over();
    match asks_for_flush {
        true => task.flush().await.unwrap(),
        false => world.env.sleep(A_WHILE).await,
    }
    assert_eq!(world.nodes.state.lock().applied.values.len(), 200);
    sent.lock().clone()
}

#[tokio::test(start_paused = true)]
async fn a_new_primary_is_sent_the_tail_in_slices_unless_a_flush_waits_for_it() {
    let sent = send_again(false).await;
    assert!(sent.iter().all(|&(_, records)| records <= 6), "{sent:?}");
    assert!(sent.is_sorted_by(|earlier, later| earlier.0 < later.0), "{sent:?}");
    assert_eq!(send_again(true).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_read_at_a_cold_standby_returns_to_a_primary_that_answers_again() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    world.nodes.script(|node, _| match node {
        FIRST => Cue::ArriveLate(Duration::from_millis(30)),
        _ => Cue::Serve,
    });
    get(&mut task, "first").await;
    world.nodes.script(|node, body| match node {
        SECOND if is_read(body) => Cue::Ignore,
        _ => Cue::Serve,
    });
    let read = world.env.timeout(Duration::from_millis(100), get(&mut task, "second")).await;
    assert_eq!((read, world.metric("standby_reads")), (Ok(None), 1));
}

#[tokio::test(start_paused = true)]
async fn a_read_gives_up_when_no_node_answers_and_the_task_goes_on() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    world.nodes.script(|_, _| Cue::Ignore);
    assert!(matches!(task.get(STORE, b"key").await, Err(Error::Retry(_))));
    world.nodes.script(|_, _| Cue::Serve);
    assert_eq!(get(&mut task, "key").await, None);
}

#[tokio::test(start_paused = true)]
async fn a_full_tail_blocks_commits_until_storage_returns() {
    let world = World::new(|config| config.tail_bytes = 10_000);
    let mut task = world.open().await.unwrap();
    world.nodes.state.lock().storage_is_down = true;
    let mut saved = 0;
    loop {
        put(&mut task, &saved.to_string(), &"x".repeat(1000));
        let Ok(outcome) = world.env.timeout(A_WHILE, task.commit(saved)).await else { break };
        outcome.unwrap();
        saved += 1;
        assert!(saved <= 10, "the tail has no bound");
    }
    assert!(world.metric("blocked_ms") > 0 && task.position() == Some(saved - 1));
    world.nodes.state.lock().storage_is_down = false;
    task.commit(saved).await.unwrap();
    task.flush().await.unwrap();
    assert_eq!(world.nodes.state.lock().durable.values.len() as u64, saved + 1);
}

#[tokio::test(start_paused = true)]
async fn a_replay_longer_than_the_tail_waits_for_no_flush_and_reads_again_what_a_primary_loses() {
    let world = World::new(|config| (config.tail_bytes, config.cache_bytes) = (10_000, 1 << 20));
    let mut task = world.open().await.unwrap();
    for key in 0..100 {
        save(&mut task, &key.to_string(), &"x".repeat(1000)).await;
    }
    drop(task);
    {
        let mut nodes = world.nodes.state.lock();
        (nodes.applied, nodes.durable, nodes.storage_is_down) = Default::default();
        nodes.storage_is_down = true;
    }
    let lose_all = async {
        world.env.sleep(A_WHILE).await;
        assert_eq!(world.nodes.state.lock().applied.values.len(), 100);
        assert_eq!(world.metric("tail_bytes"), 0);
        world.nodes.take_over();
        world.nodes.state.lock().storage_is_down = false;
    };
    let (task, ()) = tokio::join!(biased; world.open(), lose_all);
    assert_eq!(world.nodes.state.lock().durable.values.len(), 100);
    assert_eq!(world.metric("replayed_records"), 200);
    assert!(get(&mut task.unwrap(), "7").await.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_transaction_larger_than_the_tail_and_a_message_arrives_whole_despite_a_lost_reply() {
    let world = World::new(|config| config.tail_bytes = 1000);
    let mut task = world.open().await.unwrap();
    let is_third_part =
        |body: &Body| matches!(body, Body::Append(append) if append.part.unwrap().index == 2);
    world.nodes.script(once(is_third_part, lost_reply()));
    (0..50).for_each(|key| put(&mut task, &key.to_string(), &"x".repeat(100_000)));
    task.commit(0).await.unwrap();
    task.flush().await.unwrap();
    assert_eq!(world.nodes.state.lock().durable.values.len(), 50);
    assert_eq!(world.metric("resent_segments"), 1);
}

#[tokio::test(start_paused = true)]
async fn an_abort_reaches_the_primary_as_an_empty_segment() {
    let world = World::new(|config| config.send_bytes = 1);
    let mut task = world.open().await.unwrap();
    put(&mut task, "key", "aborted");
    task.abort().await.unwrap();
    world.env.sleep(A_WHILE).await;
    assert_eq!(world.nodes.state.lock().applied.offset, 2);
    assert_eq!((get(&mut task, "key").await, world.applied("key")), (None, None));
}

#[tokio::test(start_paused = true)]
async fn a_commit_of_unknown_outcome_sends_nothing_and_the_log_decides() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    world.log.state.lock().loses_answers = true;
    put(&mut task, "key", "value");
    assert!(matches!(task.commit(7).await, Err(Error::Reopen(_))));
    assert!(matches!(task.get(STORE, b"key").await, Err(Error::Reopen(_))));
    world.env.sleep(A_WHILE).await;
    assert_eq!(world.applied("key"), None);
    let mut task = world.open().await.unwrap();
    assert_eq!((task.position(), get(&mut task, "key").await), (Some(7), Some("value".into())));
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_is_dropped_goes_on_and_a_later_abort_leaves_it_alone() {
    let world = World::new(|config| config.send_bytes = 1);
    let mut task = world.open().await.unwrap();
    put(&mut task, "key", "committed");
    assert!(world.env.timeout(SYNC / 2, task.commit(1)).await.is_err());
    put(&mut task, "key", "aborted");
    assert!(task.abort().now_or_never().is_none());
    assert_eq!(get(&mut task, "key").await.unwrap(), "committed");
    task.flush().await.unwrap();
    assert_eq!((task.position(), world.applied("key")), (Some(1), Some("committed".into())));
}

#[tokio::test(start_paused = true)]
async fn a_stale_owner_learns_that_it_is_fenced_from_its_segment_or_its_read() {
    let world = World::new(|_| {});
    let mut reader = world.open().await.unwrap();
    let mut writer = world.open().await.unwrap();
    assert!(matches!(reader.get(STORE, b"key").await, Err(Error::Fenced(_))));
    world.nodes.script(once(is_append, Cue::ArriveLate(A_WHILE)));
    save(&mut writer, "key", "old").await;
    world.env.sleep(SYNC).await;
    let mut owner = world.open().await.unwrap();
    save(&mut owner, "key", "new").await;
    assert!(matches!(writer.flush().await, Err(Error::Fenced(_))));
    assert_eq!((world.metric("fenced_segments"), world.applied("key")), (1, Some("new".into())));
}

#[tokio::test(start_paused = true)]
async fn without_log_epochs_a_zombie_that_opens_late_loses_and_a_lost_reply_does_no_harm() {
    let world = World::new(|_| {});
    world.log.state.lock().hides_epochs = true;
    for is_late in [
        |body: &Body| matches!(body, Body::Describe(_)),
        |body: &Body| matches!(body, Body::Open(_)),
    ] {
        world.nodes.script(once(is_late, Cue::ArriveLate(A_WHILE)));
        let (zombie, owner) = tokio::join!(biased; world.open(), world.env.sleep(A_WHILE / 2).then(|()| world.open()));
        assert!(matches!(zombie, Err(Error::Fenced(_))));
        assert_eq!(get(&mut owner.unwrap(), "key").await, None);
    }
    world.nodes.script(once(|body| matches!(body, Body::Open(_)), lost_reply()));
    assert_eq!(get(&mut world.open().await.unwrap(), "key").await, None);
}

#[tokio::test(start_paused = true)]
async fn a_replay_that_compaction_overtakes_stops_the_open() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    save(&mut task, "key", "first").await;
    task.flush().await.unwrap();
    world.nodes.script(once(is_append, Cue::Ignore));
    save(&mut task, "key", "second").await;
    drop(task);
    world.log.state.lock().overtakes_readers_at = Some(Offset(2));
    assert!(matches!(world.open().await, Err(Error::Corrupt(why)) if why.contains("forgot")));
}

#[tokio::test(start_paused = true)]
async fn a_replay_that_is_overtaken_because_of_a_rebuild_is_only_fenced() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    save(&mut task, "key", "first").await;
    task.flush().await.unwrap();
    world.nodes.script(once(is_append, Cue::Ignore));
    save(&mut task, "key", "second").await;
    drop(task);
    world.log.state.lock().overtakes_readers_at = Some(Offset(2));
    world.nodes.state.lock().drops_after_open = true;
    assert!(matches!(world.open().await, Err(Error::Fenced(_))));
}

#[tokio::test(start_paused = true)]
async fn an_overtaken_replay_from_empty_goes_on_only_if_it_has_read_nothing_and_can_start_again() {
    // The put is at offset 0 and its delete at 2.
    for (at, can_start_again, opens) in [(0, true, true), (0, false, false), (2, true, false)] {
        let world = World::new(|_| {});
        let mut task = world.open().await.unwrap();
        world.nodes.script(|_, _| Cue::Ignore);
        save(&mut task, "key", "value").await;
        task.delete(STORE, b"key", Timestamp::ZERO).unwrap();
        task.commit(0).await.unwrap();
        drop(task);
        world.nodes.script(|_, _| Cue::Serve);
        world.log.state.lock().overtakes_readers_at = Some(Offset(at));
        world.log.state.lock().lost_only_deleted_rows = can_start_again;
        if opens {
            assert_eq!(get(&mut world.open().await.unwrap(), "key").await, None);
        } else {
            assert!(matches!(world.open().await, Err(Error::Corrupt(_))), "overtaken at {at}");
        }
        if let Ok(mut task) = world.open().await {
            assert_eq!(get(&mut task, "key").await, None, "the row outlived its delete");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_import_that_finds_another_filling_the_store_is_fenced() {
    let (world, partition) = (World::new(|_| {}), PartitionId::new("job", "store", 0).unwrap());
    let moving = wire::Description { incarnation: 1, applied: 5, durable: 3, ..Default::default() };
    let is_open = |body: &Body| matches!(body, Body::Open(_));
    world.nodes.script(once(is_open, Cue::Reply(reply::Body::Description(moving.into()))));
    let extent = world.log.extent(&partition).await.unwrap();
    let import = world.client.import(&partition, Settings::default(), &extent, None).await;
    assert!(matches!(import, Err(Error::Fenced(_))), "{:?}", import.err());
}

#[tokio::test(start_paused = true)]
async fn a_log_that_has_lost_records_at_either_end_stops_the_open() {
    let world = World::new(|_| {});
    let is_corrupt = async || matches!(world.open().await, Err(Error::Corrupt(_)));
    world.log.state.lock().start = Offset(1);
    assert!(is_corrupt().await, "the store is empty");
    world.log.state.lock().start = Offset::ZERO;
    let mut task = world.open().await.unwrap();
    save(&mut task, "key", "first").await;
    task.flush().await.unwrap();
    world.nodes.script(once(is_append, Cue::Ignore));
    save(&mut task, "key", "second").await;
    drop(task);
    world.log.state.lock().start = Offset(3);
    assert!(is_corrupt().await, "the store is at 2");
    world.log.state.lock().start = Offset::ZERO;
    world.log.state.lock().segments.truncate(1);
    assert!(is_corrupt().await, "the log ends at 1");
}

#[tokio::test(start_paused = true)]
async fn a_malformed_reply_is_an_error() {
    let world = World::new(|_| {});
    let mut task = world.open().await.unwrap();
    let page = |query, keys: &[&str], value, more| {
        let (mut rows, mut results) = (Vec::new(), Vec::new());
        for key in keys {
            Record { key: key.as_bytes(), value, timestamp: Timestamp::ZERO }.pack(&mut rows);
        }
        ResultRef { query, rows: &rows, more }.pack(&mut results);
        results
    };
    let (rows, sound) = (|keys| page(0, keys, Some(b""), false), page(0, &["c"], Some(b""), false));
    for (stores, results) in [
        (0, sound.clone()),
        (2, sound.clone()),
        (1, Vec::new()),
        (1, sound[..sound.len() - 1].to_vec()),
        (1, sound.repeat(2)),
        (1, page(1, &[], None, false)),
        (1, page(0, &[], None, true)),
        (1, page(0, &["c"], None, false)),
        (1, page(0, &["b", "c"], None, true)),
        (1, page(0, &["z"], None, true)),
        (1, rows(&[""])),
        (1, rows(&["c", "b"])),
        (1, rows(&["b", "b"])),
        (1, rows(&["a"])),
        (1, rows(&["b", "z"])),
        (1, rows(&["b", "c", "d"])),
    ] {
        let (stores, results) = (vec![wire::Answer::default(); stores], results.into());
        let answers = wire::Answers { stores, results, ..Default::default() };
        world.nodes.script(once(is_read, Cue::Reply(reply::Body::Answers(answers))));
        let rows = task.range(STORE, Range::between(b"b", b"z").limit(2)).await;
        assert!(matches!(rows, Err(Error::Corrupt(_))), "{rows:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_node_blocks_opens_and_reads_for_longer_than_their_timeout() {
    let world = World::new(|config| config.timeout = A_WHILE);
    let be_busy = || {
        let (env, until) = (world.env.clone(), world.env.now() + A_WHILE * 5);
        world.nodes.script(move |_, body| match body {
            Body::Open(_) | Body::Read(_) if env.now() < until => {
                Cue::Reply(reply::Body::Refusal(Refusal::new(Reason::Busy, "")))
            }
            _ => Cue::Serve,
        });
    };
    be_busy();
    let mut task = world.open().await.unwrap();
    be_busy();
    assert_eq!(get(&mut task, "key").await, None);
}

#[tokio::test(start_paused = true)]
async fn a_full_transaction_refuses_writes_until_it_ends_and_loses_none() {
    let world = World::new(|config| config.max_transaction_bytes = 2500);
    let (mut task, value) = (world.open().await.unwrap(), "v".repeat(1000));
    let fill = |task: &mut Task| {
        assert_eq!(task.transaction_bytes(), 0);
        ["a", "b"].iter().for_each(|key| put(task, key, &value));
        let refused = task.put(STORE, b"c", value.as_bytes(), Timestamp::ZERO);
        assert!(matches!(refused, Err(Error::Invalid(_))), "{refused:?}");
        assert!((2000..2500).contains(&task.transaction_bytes()));
    };
    fill(&mut task);
    task.abort().await.unwrap();
    fill(&mut task);
    task.commit(0).await.unwrap();
    fill(&mut task);
    task.flush().await.unwrap();
    assert_eq!((world.applied("b"), get(&mut task, "c").await), (Some(value.into()), None));
}

#[tokio::test(start_paused = true)]
async fn a_trimmed_log_does_not_cover_an_empty_store_of_an_earlier_version() {
    for (store_id, start, is_covered) in [(0, 0, true), (1, 1, true), (0, 1, false)] {
        let (world, partition) = (World::new(|_| {}), PartitionId::new("job", "store", 0).unwrap());
        let empty = wire::Description { exists: true, store_id, ..Default::default() };
        world.nodes.script(move |_, body| match body {
            Body::Describe(_) => Cue::Reply(reply::Body::Description(empty.clone().into())),
            _ => Cue::Serve,
        });
        world.log.state.lock().start = Offset(start);
        let checked = world.client.check_coverage(&partition, &world.log, Default::default()).await;
        assert_eq!(checked.is_ok(), is_covered, "{checked:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_open_refuses_a_node_that_gives_its_stores_no_id() {
    let world = World::new(|_| {});
    let nameless = wire::Description { epoch: 1, incarnation: 1, ..Default::default() };
    world.nodes.script(move |_, body| match body {
        Body::Open(_) => Cue::Reply(reply::Body::Description(nameless.clone().into())),
        _ => Cue::Serve,
    });
    let refused = world.open().await.map(drop);
    let says_why = |why: &str| why.contains("upgrade the nodes first");
    assert!(matches!(&refused, Err(Error::Invalid(why)) if says_why(why)), "{refused:?}");
}

#[tokio::test(start_paused = true)]
async fn an_operators_word_is_given_again_if_an_open_has_come_between() {
    let (world, partition) = (World::new(|_| {}), PartitionId::new("job", "store", 0).unwrap());
    world.log.state.lock().start = Offset(1);
    let changelog_id = world.log.extent(&partition).await.unwrap().id.bytes().clone();
    let empty = wire::Description { exists: true, format: 1, changelog_id, ..Default::default() };
    let mut opens = 0;
    world.nodes.script(move |_, body| {
        opens += u32::from(matches!(body, Body::Open(_)));
        match body {
            Body::Open(_) if opens == 1 => Cue::Refuse(Reason::Fenced),
            Body::Open(_) | Body::Describe(_) => {
                Cue::Reply(reply::Body::Description(empty.clone().into()))
            }
            _ => Cue::Serve,
        }
    });
    let accepted = world.client.accept_doubt(&partition, &world.log).await;
    assert_eq!(accepted, Ok(Some(Doubt::TrimmedRecords(Offset(1)))));
}
