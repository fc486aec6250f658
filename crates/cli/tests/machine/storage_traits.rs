//! Nodes on storage that differs from S3 as other servers, proxies and networks do.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures::future::join_all;
use tidemark_env::Env;
use tidemark_harness::Process;
use tidemark_s3::Faults;
use tidemark_storage::{Bucket, Cloud, Condition, Error, Storage};

use crate::eventually;
use crate::storage::survive_a_lost_node;
use crate::storage_front::{Front, answer, header, refusal};

fn cloud(front: &Front) -> Arc<Cloud> {
    Cloud::open(&front.url(), Env::system()).unwrap().into()
}

async fn node(front: &Front) -> Process {
    Process::start(front.node(0, &front.url(), "")).await.unwrap()
}

fn log(node: &Process) -> String {
    std::fs::read_to_string(&node.spec().log).unwrap()
}

/// The object's path, if the request writes one.
fn written(head: &str) -> Option<&str> {
    head.strip_prefix("PUT ")?.split(' ').next()
}

fn has_quoted_etag(head: &str) -> bool {
    header(head, "if-match").is_some_and(|etag| etag.starts_with('"'))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_job_runs_on_a_server_that_takes_only_bare_etags_as_ceph_16_does() {
    let ceph =
        |head: &mut String| refusal(412, "PreconditionFailed").filter(|_| has_quoted_etag(head));
    let front = Front::start(ceph).await;
    survive_a_lost_node(&node(&front).await, &front.cluster.logs[0]).await;
}

#[tokio::test]
async fn a_lost_race_is_not_tried_again_with_a_bare_etag_which_a_server_might_ignore() {
    let front = Front::start(|head| {
        if !has_quoted_etag(head) {
            *head = head.replace("if-match:", "ignored:");
        }
        None
    });
    let bucket = cloud(&*front.await);
    let old = bucket.put("a", "old".into(), Condition::None).await.unwrap();
    bucket.put("a", "new".into(), Condition::None).await.unwrap();
    assert_eq!(
        bucket.put("a", "stale".into(), Condition::Is(&old)).await,
        Err(Error::ConditionFailed)
    );
}

#[tokio::test]
async fn a_node_refuses_a_server_that_refuses_quoted_etags_and_ignores_bare_ones() {
    let front = Front::start(|head| {
        let refused = refusal(412, "PreconditionFailed").filter(|_| has_quoted_etag(head));
        *head = head.replace("if-match:", "ignored:");
        refused
    });
    let front = front.await;
    let error = Process::start(front.node(0, &front.url(), "")).await.err().unwrap().to_string();
    assert!(error.contains("does not honour conditional writes"), "{error}");
}

#[tokio::test]
async fn a_node_warns_of_a_server_on_which_if_match_creates_an_object() {
    for (creates, front) in [
        (false, Front::start(|_| None).await),
        (
            true,
            Front::start(|head| {
                if written(head)?.ends_with("-absent") {
                    *head = head.replace("if-match:", "ignored:");
                }
                None
            })
            .await,
        ),
    ] {
        let log = log(&node(&front).await);
        assert_eq!(log.contains("If-Match create an object"), creates, "{log}");
        assert_eq!(cloud(&front).list("probes").await.unwrap(), []);
    }
}

#[tokio::test]
async fn a_node_warns_once_of_a_bucket_that_keeps_old_versions() {
    for (version, warnings) in [("null", 0), ("3sL4kqtJ", 1)] {
        let headers = format!("etag: \"1\"\r\nx-amz-version-id: {version}\r\n");
        let versioned = move |head: &mut String| {
            answer(200, &headers, "")
                .filter(|_| head.starts_with("PUT") && head.contains("/complete "))
        };
        let log = log(&node(&*Front::start(versioned).await).await);
        assert_eq!(log.matches("lifecycle rule").count(), warnings, "{log}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_404_from_a_proxy_is_an_outage_and_not_a_deleted_cluster() {
    let (has_no_route, lost) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicU64::new(0)));
    let front = Front::start({
        let (has_no_route, lost) = (has_no_route.clone(), lost.clone());
        move |head| {
            let is_lost = has_no_route.load(SeqCst);
            lost.fetch_add((is_lost && head.contains("/placement")).into(), SeqCst);
            answer(404, "", "no route\n").filter(|_| is_lost)
        }
    });
    let front = front.await;
    let (node, bucket) = (node(&front).await, cloud(&front));
    let tag = bucket.put("a", "x".into(), Condition::None).await.unwrap();
    has_no_route.store(true, SeqCst);
    for outcome in [
        bucket.get("a", None).await.map(drop),
        bucket.get_range("a", 0..1).await.map(drop),
        bucket.put("a", "y".into(), Condition::Is(&tag)).await.map(drop),
        bucket.list("a").await.map(drop),
        bucket.delete(&["a".into()]).await,
    ] {
        assert!(
            matches!(&outcome, Err(Error::Unavailable(why)) if why.contains("no route")),
            "{outcome:?}"
        );
    }
    eventually("the outage is logged", async || log(&node).contains("storage is failing")).await;
    eventually("the placement is asked for", async || lost.load(SeqCst) > 10).await;
    has_no_route.store(false, SeqCst);
    eventually("its end is logged", async || log(&node).contains("answers again")).await;
    assert_eq!(bucket.get("absent", None).await, Err(Error::NotFound));
    assert!(
        !log(&node).contains("reset-placement") && !log(&node).contains("revoked"),
        "{}",
        log(&node)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_keeps_to_the_limit_of_a_server_that_takes_one_write_a_second() {
    let (taken, refused) = (Arc::new(AtomicU64::new(0)), Arc::new(AtomicU64::new(0)));
    let front = Front::start({
        let (taken, refused, last) = (taken.clone(), refused.clone(), Mutex::new(HashMap::new()));
        move |head| {
            let (path, mut last) = (written(head)?, last.lock().unwrap());
            if last.get(path).is_some_and(|at: &Instant| at.elapsed() < Duration::from_secs(1)) {
                // The probe's writers race on purpose.
                refused.fetch_add(u64::from(!path.contains("probe")), SeqCst);
                return refusal(429, "SlowDown");
            }
            taken.fetch_add(u64::from(path.contains("/leases/")), SeqCst);
            last.insert(path.to_owned(), Instant::now());
            None
        }
    });
    let front = front.await;
    let mut spec = front.node(0, &front.url(), "");
    // It would be renewed every 750 ms.
    spec.args.extend(["--lease", "3s"].map(String::from));
    let node = Process::start(spec).await.unwrap();
    let (address, log) = (node.address().to_string(), front.cluster.logs[0].address().to_string());
    let end = crate::job::write(&address, &log, 0..1000).await;
    crate::job::check(&address, end, 1000).await;
    eventually("the lease is renewed", async || taken.load(SeqCst) >= 10).await;
    // Without spacing each renewal is refused several times. With it, only the first is, and one that a busy machine delays.
    assert!(refused.load(SeqCst) < 5, "{refused:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_request_succeeds_although_all_idle_connections_have_gone_silent() {
    for latency in ["200ms", "1500ms"] {
        let front = Front::start(|_| None).await;
        let (storage, control) =
            (Storage::new(Env::system(), cloud(&front)), front.cluster.control());
        let slow = Faults { latency: latency.parse().unwrap(), ..Faults::default() };
        control.set_faults(&slow).await.unwrap();
        join_all((0..200).map(|_| storage.get("a"))).await;
        control.set_faults(&Faults::default()).await.unwrap();
        assert!(front.connections.load(SeqCst) > 50);
        front.forget_connections();
        storage.put("a", "x".into()).await.expect(latency);
        assert!(join_all((0..20).map(|_| storage.get("a"))).await.iter().all(Result::is_ok));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn storage_that_is_only_slow_keeps_its_connections() {
    let front = Front::start(|_| None).await;
    let (bucket, slow) = (cloud(&front), r#"{"latency": "1200ms"}"#.parse().unwrap());
    front.cluster.control().set_faults(&slow).await.unwrap();
    for _ in 0..4 {
        join_all((0..40).map(|_| bucket.get("a", None))).await;
    }
    // Each round would open 40 of its own.
    assert!(front.connections.load(SeqCst) < 120, "{:?}", front.connections);
}
