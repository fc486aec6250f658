//! A timestamp ceiling does not pass to a log that is made anew, whenever a node dies.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tidemark_env::Env;
use tidemark_node::{Config, Node};
use tidemark_protocol::wire::{self, reply, request};
use tidemark_rpc::Service;
use tidemark_storage::{Bucket, Cloud, Condition, Error, Listed, Object, Storage, Tag};

use crate::{NoNetwork, partition};

/// While the flag is set, no manifest can be written.
struct StuckManifests(AtomicBool, Cloud);

#[async_trait::async_trait]
impl Bucket for StuckManifests {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        self.1.get(path, unless).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.1.get_range(path, range).await
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        if self.0.load(Relaxed) && path.starts_with("bundles") {
            return Err(Error::Unavailable("stuck".into()));
        }
        self.1.put(path, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        self.1.list(prefix).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.1.delete(paths).await
    }
}

async fn open(
    env: &Env,
    node: &Node,
    log: &'static str,
    ceiling: Option<wire::Ceiling>,
) -> wire::Description {
    let open = wire::Open {
        partition: partition(),
        changelog_id: log.into(),
        log_end: 100,
        proof: Some(wire::open::Proof::LogEpoch(1)),
        ceiling,
        ..Default::default()
    };
    loop {
        match node.session().answer(request::Body::Open(open.clone())).await {
            Ok(reply::Body::Description(opened)) => return *opened,
            _ => env.sleep(Duration::from_millis(100)).await,
        }
    }
}

async fn the_new_log_has_no_ceiling(dies_in_the_open: bool) {
    let env = Env::seeded(1);
    let bucket = Arc::new(StuckManifests(false.into(), Cloud::in_memory(env.clone())));
    let start = async || {
        let (storage, config) =
            (Storage::new(env.clone(), bucket.clone()), Config::new("node".into()));
        Node::start(env.clone(), storage, None, Arc::new(NoNetwork), config).await.unwrap()
    };
    let node = start().await;
    let ceiling = Some(wire::Ceiling { max_timestamp_ms: 1000, end: 100 });
    let incarnation = open(&env, &node, "old", ceiling).await.incarnation;
    let drop_store = wire::DropStore { partition: partition(), incarnation, ..Default::default() };
    node.session().answer(request::Body::DropStore(drop_store)).await.unwrap();

    if dies_in_the_open {
        bucket.0.store(true, Relaxed);
        let opening = open(&env, &node, "new", None);
        assert!(env.timeout(Duration::from_secs(1), opening).await.is_err());
    }
    drop(node);
    env.sleep(Duration::from_secs(1)).await;
    bucket.0.store(false, Relaxed);
    assert_eq!(open(&env, &start().await, "new", None).await.ceiling, None);
}

#[tokio::test(start_paused = true)]
async fn a_ceiling_stays_with_its_log_if_the_node_dies_before_an_open() {
    the_new_log_has_no_ceiling(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_ceiling_stays_with_its_log_if_the_node_dies_between_the_fence_and_the_manifest() {
    the_new_log_has_no_ceiling(true).await;
}
