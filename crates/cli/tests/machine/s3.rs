//! `tidemark s3`, through the clients that it must suit.

use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tempfile::TempDir;
use tidemark_env::Env;
use tidemark_harness::{BUCKET, Cluster, ClusterSpec, Process};
use tidemark_s3::{Faults, Outage};
use tidemark_storage::{Bucket, Cloud, Condition, Error, Tag};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::{BINARY, eventually, python};

struct S3 {
    bucket: Cloud,
    cluster: Cluster,
    dir: TempDir,
}

impl S3 {
    async fn start() -> Self {
        let dir = TempDir::new().unwrap();
        let spec =
            ClusterSpec { log_count: 0, node_count: 0, ..ClusterSpec::new(BINARY, dir.path()) };
        let cluster = Cluster::start(spec).await.unwrap();
        Self { bucket: Cloud::open(&cluster.storage_url(), Env::system()).unwrap(), cluster, dir }
    }

    async fn set(&self, faults: &str) {
        self.cluster.control().set_faults(&faults.parse().unwrap()).await.unwrap();
    }

    async fn put(&self, path: &str, bytes: impl Into<Bytes>) -> Result<Tag, Error> {
        self.bucket.put(path, bytes.into(), Condition::None).await
    }

    async fn get(&self, path: &str) -> Result<Bytes, Error> {
        Ok(self.bucket.get(path, None).await?.bytes)
    }

    async fn keys(&self) -> Vec<String> {
        let listed = self.cluster.control().list(BUCKET).await.unwrap();
        listed.into_iter().map(|listed| listed.key).collect()
    }
}

fn unavailable<T>(result: Result<T, Error>, sign: &str) -> bool {
    matches!(result, Err(Error::Unavailable(why)) if why.contains(sign))
}

#[tokio::test]
async fn boto3_works_unchanged() {
    let s3 = S3::start().await;
    let endpoint = format!("http://{}", s3.cluster.s3[0].address());
    let output = python("use_boto3.py").env("S3_ENDPOINT", endpoint).output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_race_of_conditional_puts_has_one_winner() {
    let s3 = S3::start().await;
    let mut last = None;
    for round in 0..200 {
        // A race to create, then a race to replace what won it.
        let path = format!("race/{}", round / 2);
        let condition = last.as_ref().map_or(Condition::Absent, Condition::Is);
        let body = |racer| Bytes::from(format!("{round} {racer}"));
        let answers =
            join_all((0..8).map(|racer| s3.bucket.put(&path, body(racer), condition))).await;
        let losers = answers.iter().filter(|answer| **answer == Err(Error::ConditionFailed));
        assert_eq!(losers.count(), 7, "round {round}: {answers:?}");
        let winner = answers.iter().position(Result::is_ok).unwrap();
        let found = s3.bucket.get(&path, None).await.unwrap();
        assert_eq!((found.bytes, Ok(&found.tag)), (body(winner), answers[winner].as_ref()));
        last = (round % 2 == 0).then_some(found.tag);
    }
}

#[tokio::test]
async fn whatever_was_confirmed_or_read_survives_kill_9_whole() {
    let s3 = S3::start().await;
    let body = |version: u32| version.to_le_bytes().repeat(1 << (version % 20));
    let read = async |key: usize| {
        let bytes = s3
            .get(&key.to_string())
            .await
            .inspect_err(|error| assert_ne!(*error, Error::NotFound))?;
        let version = u32::from_le_bytes(bytes[..4].try_into().unwrap());
        assert!(bytes == body(version), "version {version} is torn");
        Ok::<_, Error>(version)
    };
    let seen: [Cell<u32>; 4] = Default::default();
    let see = |key: usize, version| seen[key].set(seen[key].get().max(version));
    let total = || seen.iter().map(Cell::get).sum::<u32>();
    for key in 0..4 {
        s3.put(&key.to_string(), body(0)).await.unwrap();
    }
    for _ in 0..8 {
        s3.put("deleted", "x").await.unwrap();
        s3.bucket.delete(&["deleted".into()]).await.unwrap();
        let write = async |key: usize| {
            let mut version = seen[key].get() + 1;
            while s3.put(&key.to_string(), body(version)).await.is_ok() {
                see(key, version);
                version += 1;
            }
        };
        let watch = async |key| {
            while let Ok(version) = read(key).await {
                see(key, version);
            }
        };
        let kill = async {
            let enough = total() + 30;
            eventually("writes succeed", async || total() >= enough).await;
            s3.cluster.s3[0].kill().await;
        };
        tokio::join!(join_all((0..4).map(write)), join_all((0..4).map(watch)), kill);
        s3.cluster.s3[0].restart().await.unwrap();
        for (key, seen) in seen.iter().enumerate() {
            let version = read(key).await.unwrap();
            // One more may have landed without an answer.
            assert!((seen.get()..=seen.get() + 1).contains(&version), "{version} after {seen:?}");
            see(key, version);
        }
        assert_eq!(s3.keys().await, ["0", "1", "2", "3"]);
        assert_eq!(s3.dir.path().join("s3-0/scratch").read_dir().unwrap().count(), 0);
    }
}

#[tokio::test]
async fn a_put_whose_body_is_cut_short_stores_nothing() {
    let s3 = S3::start().await;
    let mut stream = TcpStream::connect(s3.cluster.s3[0].address()).await.unwrap();
    let request = format!("PUT /{BUCKET}/a HTTP/1.1\r\ncontent-length: 9\r\n\r\nhalf");
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.shutdown().await.unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).await.unwrap();
    assert!(!answer.contains("200 OK"), "{answer}");
    assert_eq!(s3.get("a").await, Err(Error::NotFound));
}

#[tokio::test]
async fn a_long_listing_and_a_bulk_delete_miss_nothing() {
    let s3 = S3::start().await;
    let paths: Vec<_> = (1000..2100).map(|number| format!("many/{number}")).collect();
    for some in paths.chunks(100) {
        assert!(join_all(some.iter().map(|path| s3.put(path, ""))).await.iter().all(Result::is_ok));
    }
    let listed = s3.bucket.list("many").await.unwrap().into_iter().map(|listed| listed.path);
    assert_eq!(listed.collect::<Vec<_>>(), paths);
    s3.bucket.delete(&paths[1..]).await.unwrap();
    assert_eq!(s3.keys().await, paths[..1]);
    let counts = s3.cluster.control().counts().await.unwrap();
    assert_eq!((counts.put.requests, counts.list.requests, counts.delete.requests), (1100, 2, 2));
}

#[tokio::test]
async fn requests_and_bytes_are_counted_by_kind() {
    let s3 = S3::start().await;
    s3.put("a", vec![0; 900]).await.unwrap();
    let before = s3.cluster.control().counts().await.unwrap();
    s3.put("a", vec![0; 100]).await.unwrap();
    s3.get("a").await.unwrap();
    for _ in 0..2 {
        s3.bucket.get_range("a", 10..20).await.unwrap();
    }
    let counts = s3.cluster.control().counts().await.unwrap().since(&before);
    let each =
        [counts.put, counts.get, counts.ranged_get].map(|count| (count.requests, count.bytes));
    assert_eq!(each, [(1, 100), (1, 100), (2, 20)]);
    assert_eq!((counts.stored_objects, counts.stored_bytes), (1, 100));
}

#[tokio::test]
async fn a_failed_put_has_landed_only_if_it_was_late_or_its_answer_was_lost() {
    let s3 = S3::start().await;
    s3.set(r#"{"error_rate": 1}"#).await;
    assert!(unavailable(s3.put("failed", vec![0; 4 << 20]).await, "InternalError"));
    s3.set(r#"{"outage": "refuse"}"#).await;
    assert!(unavailable(s3.put("refused", "x").await, ""));
    s3.set(r#"{"lost_answer_rate": 1}"#).await;
    assert!(unavailable(s3.put("lost", "x").await, ""));
    assert_eq!(s3.get("lost").await.unwrap(), "x");
    s3.set(r#"{"late_put_rate": 1, "late_put_delay": "1day"}"#).await;
    assert!(unavailable(s3.put("very late", "x").await, ""));
    s3.set(r#"{"late_put_rate": 1, "late_put_delay": "100ms"}"#).await;
    assert!(unavailable(s3.put("late", "x").await, ""));
    eventually("the late put lands", async || s3.get("late").await.is_ok()).await;
    assert_eq!(s3.keys().await, ["late", "lost"]);
    assert_eq!(s3.cluster.control().counts().await.unwrap().failed, 5);
}

fn is_throttled<T>(result: Result<T, Error>) -> bool {
    matches!(result, Err(Error::Throttled(why)) if why.contains("SlowDown"))
}

#[tokio::test]
async fn a_bucket_past_its_rate_is_told_to_slow_down_whatever_the_prefix() {
    let s3 = S3::start().await;
    s3.set(r#"{"bucket_writes_per_s": 1}"#).await;
    let puts = AtomicU32::new(0);
    let put_anywhere = async || s3.put(&format!("{}/a", puts.fetch_add(1, Relaxed)), "x").await;
    eventually("a write is throttled", async || is_throttled(put_anywhere().await)).await;
    assert_eq!(s3.get("a").await, Err(Error::NotFound));
}

#[tokio::test]
async fn a_prefix_past_its_rate_is_told_to_slow_down() {
    let s3 = S3::start().await;
    s3.set(r#"{"prefix_reads_per_s": 1}"#).await;
    s3.put("hot/a", "x").await.unwrap();
    eventually("a read is throttled", async || is_throttled(s3.get("hot/a").await)).await;
    assert_eq!(s3.get("cold/a").await, Err(Error::NotFound));
    s3.put("hot/a", "y").await.unwrap();
    assert_eq!(s3.cluster.control().counts().await.unwrap().throttled, 1);
}

#[tokio::test]
async fn a_request_hangs_through_an_outage_and_waits_for_latency_and_bandwidth() {
    let s3 = S3::start().await;
    s3.put("a", vec![0; 100_000]).await.unwrap();
    let a_while = || tokio::time::sleep(Duration::from_millis(200));
    for slow in [r#"{"latency": "1day"}"#, r#"{"bytes_per_s": 1}"#] {
        s3.set(slow).await;
        tokio::select! {
            _ = s3.get("a") => panic!("{slow} did not delay a get"),
            _ = s3.put("b", vec![0; 100_000]) => panic!("{slow} did not delay a put"),
            () = a_while() => {}
        }
    }
    let hang = Faults { outage: Some(Outage::Hang), ..Faults::default() };
    s3.cluster.control().set_faults(&hang).await.unwrap();
    let mut get = std::pin::pin!(s3.get("a"));
    tokio::select! {
        _ = &mut get => panic!("answered during an outage"),
        () = a_while() => s3.set("{}").await,
    }
    assert_eq!(get.await.unwrap().len(), 100_000);
}

#[tokio::test]
async fn a_put_whose_caller_gives_up_in_an_outage_has_its_connection_closed() {
    let s3 = S3::start().await;
    s3.set(r#"{"outage": "hang"}"#).await;
    let mut stream = TcpStream::connect(s3.cluster.s3[0].address()).await.unwrap();
    let head = format!("PUT /{BUCKET}/a HTTP/1.1\r\ncontent-length: 300000\r\n\r\n");
    stream.write_all(&[head.as_bytes(), &[0; 300_000]].concat()).await.unwrap();
    stream.shutdown().await.unwrap();
    let closed = tokio::time::timeout(Duration::from_secs(60), stream.read(&mut [0])).await;
    assert_eq!(closed.unwrap().unwrap(), 0);
}

#[tokio::test]
async fn senseless_faults_a_second_server_and_a_corrupt_file_are_refused() {
    let s3 = S3::start().await;
    let senseless = Faults { error_rate: 2.0, ..Faults::default() };
    assert!(s3.cluster.control().set_faults(&senseless).await.is_err());
    s3.put("a", "x").await.unwrap();

    let server = &s3.cluster.s3[0];
    let error = Process::start(server.spec().clone()).await.err().unwrap();
    assert!(error.to_string().contains("another server is using it"), "{error}");

    let folder = s3.dir.path().join("s3-0/buckets").join(BUCKET);
    let file = folder.read_dir().unwrap().next().unwrap().unwrap().path();
    std::fs::write(&file, "not an object").unwrap();
    let error = server.restart().await.unwrap_err();
    assert!(error.to_string().contains(file.to_str().unwrap()), "{error}");
}
