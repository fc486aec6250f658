//! Records that are dated far ahead of the clock, and the repair of docs/repair.md.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tidemark_client::{
    Changelog, Client, Config, Error, Offset, Range, Store, StoreSpec, Task, Timestamp,
};
use tidemark_protocol::{Record, RecordsBuilder};

use crate::{World, partition, task_id};

const STORE: Store = Store(0);
const MINUTE_MS: u64 = 60_000;

fn specs() -> [StoreSpec; 1] {
    [StoreSpec::new("seen").retention(Duration::from_secs(600))]
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

async fn save(task: &mut Task, key: &str, time_ms: u64) {
    task.put(STORE, key.as_bytes(), b"value", Timestamp(time_ms)).unwrap();
    task.commit(0).await.unwrap();
}

async fn keys(task: &mut Task) -> Vec<String> {
    let rows = task.range(STORE, Range::all()).await.unwrap();
    rows.iter().map(|row| String::from_utf8_lossy(&row.key).into()).collect()
}

impl World {
    /// Commits records as a job that keeps its state elsewhere does. Gives the first one's offset.
    async fn log_directly(&self, records: &[(&str, u64)]) -> Offset {
        let mut owner = self.log.fence(&task_id(), &[partition("seen").store]).await.unwrap();
        let mut packed = RecordsBuilder::default();
        for &(key, time_ms) in records {
            let (key, timestamp) = (key.as_bytes(), Timestamp(time_ms));
            packed.push(Record { key, value: Some(b"value"), timestamp }).unwrap();
        }
        owner.producer.send(0, packed.finish()).await.unwrap();
        owner.producer.commit(0).await.unwrap();
        owner.extents[0].end
    }

    async fn open_fails(&self, client: &Client, saying: &str) {
        let opened = client.open(task_id(), Arc::new(self.log.clone()), &specs()).await.map(drop);
        assert!(matches!(&opened, Err(Error::Corrupt(why)) if why.contains(saying)), "{opened:?}");
    }
}

#[tokio::test]
async fn a_write_in_microseconds_is_refused_and_never_reaches_the_log() {
    let (world, now) = (World::start(1, "").await, now_ms());
    let mut task = world.open(&Client::new(world.config()), &specs()).await;
    save(&mut task, "before", now).await;
    let (unit, clock) = ("probably in microseconds", "clock or this machine's is probably wrong");
    for (time_ms, cause) in [(now * 1000, unit), (now + 120 * MINUTE_MS, clock), (u64::MAX, unit)] {
        let put = task.put(STORE, b"bad", b"value", Timestamp(time_ms));
        for refused in [put, task.delete(STORE, b"before", Timestamp(time_ms))] {
            let Err(Error::Invalid(why)) = refused else {
                panic!("{refused:?}, and the store has {:?}", keys(&mut task).await)
            };
            let named = ["job/seen/0", &time_ms.to_string(), cause, "max_timestamp_ahead"];
            assert!(named.iter().all(|name| why.contains(name)), "{why}");
        }
    }
    save(&mut task, "later", now + MINUTE_MS).await;
    assert_eq!(keys(&mut task).await, ["before", "later"]);
    let (id, end) = (partition("seen"), task.offsets(STORE).committed);
    let logged = world.log.read(&id, Offset::ZERO, end, 1 << 20).await.unwrap();
    assert_eq!((logged.end, logged.records.len()), (end, 2));
}

#[tokio::test]
async fn a_record_15_minutes_ahead_does_not_empty_a_store_that_keeps_10() {
    let (world, now) = (World::start(1, "").await, now_ms());
    let (client, ahead) = (Client::new(world.config()), now + 15 * MINUTE_MS);
    let mut task = world.open(&client, &specs()).await;
    save(&mut task, "kept", now).await;
    let written = task.put(STORE, b"ahead", b"value", Timestamp(ahead));
    assert_eq!(keys(&mut task).await, ["kept"]);
    assert!(matches!(written, Err(Error::Invalid(why)) if why.contains("more than 60000 ms")));

    // Nor does it if another writer has put it in the log.
    task.flush().await.unwrap();
    let offset = format!("offset {} ", world.log_directly(&[("ahead", ahead)]).await);
    world.expect("rebuild job/seen/0", false, &offset).await;
    world.open_fails(&client, &offset).await;

    // A bound that the job has set counts as it is.
    let config = Config { max_timestamp_ahead: Duration::from_secs(3600), ..world.config() };
    assert_eq!(keys(&mut world.open(&Client::new(config), &specs()).await).await, ["ahead"]);
}

/// `RocksDbControlsTest` gives Kafka's own window store the same records.
#[tokio::test]
async fn one_within_the_bound_expires_only_what_is_a_retention_behind_it() {
    let (world, now) = (World::start(1, "").await, now_ms());
    let mut task = world.open(&Client::new(world.config()), &specs()).await;
    for (key, time_ms) in
        [("old", now - 550_000), ("young", now - 549_999), ("ahead", now + 50_000)]
    {
        save(&mut task, key, time_ms).await;
    }
    assert_eq!(keys(&mut task).await, ["ahead", "young"]);
}

#[tokio::test]
async fn a_replay_stops_at_a_future_record_until_the_partition_has_a_ceiling() {
    let (world, now) = (World::start(1, "").await, now_ms());
    let (client, id) = (Client::new(world.config()), partition("seen"));
    let mut task = world.open(&client, &specs()).await;
    save(&mut task, "a", now).await;
    task.flush().await.unwrap();
    let first =
        world.log_directly(&[("b", now), ("c", now), ("bad", now * 1000), ("d", now)]).await;
    let offset = format!("offset {} ", first.0 + 2);
    let before = client.describe(&id).await.unwrap();
    world.expect("rebuild job/seen/0", false, &offset).await;
    assert_eq!(client.describe(&id).await.unwrap(), before);
    world.open_fails(&client, &offset).await;
    world.expect("verify job", true, "job/seen/0 ok: 1 rows").await;

    world.expect("rebuild job/seen/0 --timestamp-ceiling now", true, "is rebuilt").await;
    assert_eq!(keys(&mut world.open(&client, &specs()).await).await, ["a", "b", "bad", "c", "d"]);

    // The ceiling covers only what was in the log at the time.
    let offset = format!("offset {} ", world.log_directly(&[("worse", u64::MAX)]).await);
    world.open_fails(&client, &offset).await;
    world.expect("rebuild job/seen/0", false, &offset).await;
    world.expect("rebuild job/seen/0 --timestamp-ceiling now", true, "is rebuilt").await;
    world.expect("verify job", true, "job/seen/0 ok: 6 rows").await;
}

#[tokio::test]
async fn a_job_that_was_idle_for_longer_than_its_retention_resumes() {
    let (world, now) = (World::start(1, "").await, now_ms());
    let (client, last_year) = (Client::new(world.config()), now - 365 * 1440 * MINUTE_MS);
    save(&mut world.open(&client, &specs()).await, "old", last_year).await;
    let mut task = world.open(&client, &specs()).await;
    assert_eq!(keys(&mut task).await, ["old"]);
    save(&mut task, "new", now).await;
    assert_eq!(keys(&mut task).await, ["new"]);
    client.drop_store(&partition("seen")).await.unwrap();
    assert_eq!(keys(&mut world.open(&client, &specs()).await).await, ["new"]);
    world.expect("rebuild job/seen/0", true, "is rebuilt").await;
    world.expect("verify job", true, "job/seen/0 ok: 1 rows").await;
}
