//! The procedure of docs/repair.md for a stream time that is far ahead of the clock.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tidemark_client::{Client, Config, Error, Range, Store, StoreSpec, Task, TaskId, Timestamp};
use tidemark_log::LogClient;

use crate::{TIMEOUT, World, root};

const STORE: Store = Store(0);
const MINUTE_MS: u64 = 60_000;

async fn open(world: &World, config: Config) -> Task {
    let log = LogClient::new([world.cluster.logs[0].address().to_string()]).with_timeout(TIMEOUT);
    let stores =
        [StoreSpec::new("seen").retention(Duration::from_secs(600)), StoreSpec::new("cards")];
    // With a cache, a task that opens an empty store never reads from a node.
    Client::new(Config { cache_bytes: 0, ..config })
        .open(TaskId::new("fraud", 0).unwrap(), Arc::new(log), &stores)
        .await
        .unwrap()
}

async fn save(task: &mut Task, key: &str, time_ms: u64) -> Result<(), Error> {
    task.put(STORE, key.as_bytes(), b"value", Timestamp(time_ms))?;
    task.commit(0).await?;
    task.flush().await
}

async fn keys(task: &mut Task) -> String {
    let rows = task.range(STORE, Range::all()).await.unwrap();
    rows.iter().map(|row| String::from_utf8_lossy(&row.key)).collect::<Vec<_>>().join(" ")
}

/// The commands of the procedure, in its order, for this cluster.
fn documented(world: &World) -> Vec<String> {
    let page = std::fs::read_to_string(root().join("docs/repair.md")).unwrap();
    let section = page.split("\n## ").find(|it| it.starts_with("Stream time is far")).unwrap();
    let logs = format!("--logs {}", world.cluster.logs[0].address());
    let commands = section.lines().filter_map(|line| line.trim().strip_prefix("tidemark "));
    let named = commands.map(|it| it.replace("STORE/N", "seen/0").replace("JOB", "fraud"));
    let node = world.address(0);
    named.map(|it| it.replace("--kafka ADDR,...", &logs).replace("ADDR", &node)).collect()
}

#[tokio::test]
async fn a_store_that_one_timestamp_has_emptied_is_repaired_as_documented_and_goes_on() {
    let world = World::start(2, "").await;
    let [status, rebuild, verify] = &documented(&world)[..] else { panic!("the page has changed") };
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let mut old =
        open(&world, Config { max_timestamp_ahead: Duration::MAX, ..world.config() }).await;
    // Without retention, a timestamp decides nothing.
    old.put(Store(1), b"card", b"value", Timestamp(u64::MAX)).unwrap();
    save(&mut old, "a", now - 9 * MINUTE_MS).await.unwrap();
    save(&mut old, "b", now - 5 * MINUTE_MS).await.unwrap();
    world.until_status("Nothing is wrong.").await;
    save(&mut old, "bad", now * 1000).await.unwrap();
    save(&mut old, "c", now - MINUTE_MS).await.unwrap();
    assert_eq!(keys(&mut old).await, "bad c");

    let ran = world.run(status).await;
    ran.expect(7, "critical: stream time of fraud/seen/0 is ");
    ran.expect(7, "run `tidemark rebuild fraud/seen/0 --timestamp-ceiling now`");
    assert_eq!(ran.out.matches("future time").count(), 1, "{ran:?}");
    world.run(rebuild).await.expect(0, "is rebuilt");
    world.run(verify).await.expect(0, "fraud/seen/0 ok: 4 rows");
    world.until_status("Nothing is wrong.").await;
    assert!(matches!(save(&mut old, "d", now).await, Err(Error::Fenced(_))));
    // The rest moves stream time 5 minutes ahead, which is more than this retention allows by default.
    let lenient = || Config { max_timestamp_ahead: Duration::from_secs(3600), ..world.config() };
    let mut task = open(&world, lenient()).await;
    assert_eq!(keys(&mut task).await, "a b bad c d");

    // Stream time passes the ceiling. The bad row is as old as the one before it.
    save(&mut task, "e", now + 5 * MINUTE_MS - 1).await.unwrap();
    assert_eq!(keys(&mut task).await, "b bad c d e");
    save(&mut task, "f", now + 5 * MINUTE_MS).await.unwrap();
    assert_eq!(keys(&mut task).await, "c d e f");

    // The ceiling outlives the nodes, a rebuild that does not name it, and a drop.
    let ceiling = async || {
        let manifest = world.json("inspect fraud/seen/0").await;
        ["ceiling_ms", "ceiling_end"].map(|name| manifest[name].as_u64().unwrap())
    };
    let first = ceiling().await;
    for node in &world.cluster.nodes {
        node.restart().await.unwrap();
    }
    let rebuild = rebuild.replace("--timestamp-ceiling now", "--max-timestamp-ahead 1h");
    for command in [&rebuild, "drop fraud/seen --yes"] {
        world.run(command).await.expect(0, "fraud/seen");
        // It lives on, since the store has yet to get what it has replayed.
        let mut task = open(&world, lenient()).await;
        assert_eq!(keys(&mut task).await, "c d e f");
        world.run(verify).await.expect(0, "fraud/seen/0 ok: 4 rows");
        assert_eq!(ceiling().await, first);
    }
}

#[tokio::test]
async fn status_names_a_store_that_a_lead_of_under_an_hour_has_emptied() {
    let world = World::start(1, "").await;
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let mut task =
        open(&world, Config { max_timestamp_ahead: Duration::MAX, ..world.config() }).await;
    save(&mut task, "bad", now + 30 * MINUTE_MS).await.unwrap();
    world.run("status fraud").await.expect(7, "critical: stream time of fraud/seen/0 is ");
}
