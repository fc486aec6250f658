//! A bucket that takes only so many requests a second, in virtual time.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tidemark_storage::{Bucket, Cloud, Condition, Error, Listed, Object, Storage, Striped, Tag};

const SECOND: Duration = Duration::from_secs(1);

/// Refuses writes at once, and takes a tenth of a second for the others.
struct Throttling {
    env: Env,
    objects: Cloud,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    writes_per_s: Option<u32>,
    /// It refuses this many in a hundred at any rate.
    refused_percent: u64,
    second_began: Instant,
    in_this_second: u32,
    accepted: u32,
    refused: u32,
}

impl Throttling {
    fn new(env: &Env) -> Arc<Self> {
        let objects = Cloud::in_memory(env.clone());
        Arc::new(Self { env: env.clone(), objects, state: Mutex::default() })
    }

    fn admit(&self) -> bool {
        let (now, mut state) = (self.env.now(), self.state.lock());
        if now - state.second_began >= SECOND {
            (state.second_began, state.in_this_second) = (now, 0);
        }
        state.in_this_second += 1;
        let is_admitted = state.writes_per_s.is_none_or(|limit| state.in_this_second <= limit)
            && self.env.random() % 100 >= state.refused_percent;
        *if is_admitted { &mut state.accepted } else { &mut state.refused } += 1;
        is_admitted
    }

    /// The writes a second that it accepts, and that it refuses, in the next `seconds`.
    async fn rates(&self, seconds: u32) -> (u32, u32) {
        let counts = || {
            let state = self.state.lock();
            (state.accepted, state.refused)
        };
        let before = counts();
        self.env.sleep(seconds * SECOND).await;
        ((counts().0 - before.0) / seconds, (counts().1 - before.1) / seconds)
    }
}

#[async_trait]
impl Bucket for Throttling {
    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        if !self.admit() {
            return Err(Error::Throttled("SlowDown".into()));
        }
        self.env.sleep(SECOND / 10).await;
        self.objects.put(path, bytes, condition).await
    }

    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        self.objects.get(path, unless).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.objects.get_range(path, range).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        self.objects.list(prefix).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.objects.delete(paths).await
    }
}

/// 200 writers that never stop, which makes 2,000 writes a second at most.
fn flood(env: &Env, storage: &Storage, path: &str) -> impl Sized + use<> {
    let (storage, path) = (storage.with_limiter(), path.to_owned());
    env.spawn(async move {
        let write = |_| async {
            loop {
                _ = storage.put(&path, Bytes::new()).await;
            }
        };
        let _: Vec<()> = join_all((0..200).map(write)).await;
    })
}

fn one_node() -> (Env, Arc<Throttling>, Storage) {
    let env = Env::seeded(1);
    let bucket = Throttling::new(&env);
    (env.clone(), bucket.clone(), Storage::new(env, bucket))
}

#[tokio::test(start_paused = true)]
async fn nodes_use_what_a_bucket_allows_and_their_leases_get_through() {
    let (env, bucket, storage) = one_node();
    let nodes = [storage, Storage::new(env.clone(), bucket.clone())];
    let _floods = nodes.each_ref().map(|node| flood(&env, node, "file"));
    bucket.state.lock().writes_per_s = Some(100);
    let renew = async {
        for _ in 0..50 {
            let began = env.now();
            while nodes[0].put("lease", Bytes::new()).await.is_err() {}
            assert!(env.now() - began < 2 * SECOND, "{:?}", env.now() - began);
            env.sleep(env.jitter(SECOND)).await;
        }
    };
    let ((accepted, refused), ()) = tokio::join!(bucket.rates(60), renew);
    assert!(accepted >= 90 && refused < 50, "{accepted} accepted, {refused} refused");
}

#[tokio::test(start_paused = true)]
async fn the_limit_follows_the_buckets_and_is_lifted_soon_after_that() {
    let (env, bucket, storage) = one_node();
    let _flood = flood(&env, &storage, "file");
    for (limit, expected) in [(Some(500), 500), (Some(20), 20), (Some(0), 0), (None, 1900)] {
        bucket.state.lock().writes_per_s = limit;
        env.sleep(3 * SECOND).await;
        let (accepted, refused) = bucket.rates(10).await;
        assert!(accepted >= expected * 9 / 10, "{accepted} of {limit:?}");
        assert!(refused <= accepted / 3 + 5, "{refused} beyond {limit:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn refusals_that_come_at_any_rate_do_not_choke_it() {
    for (percent, after_s) in [(1, 0), (5, 0), (15, 3)] {
        let (env, bucket, storage) = one_node();
        let _flood = flood(&env, &storage, "file");
        env.sleep(after_s * SECOND).await;
        bucket.state.lock().refused_percent = percent;
        let (accepted, _) = bucket.rates(20).await;
        assert!(accepted > 1600, "{accepted} with {percent}% refused");
    }
}

#[tokio::test(start_paused = true)]
async fn throttled_writes_delay_no_read_and_no_other_stripe() {
    let env = Env::seeded(1);
    let buckets = [(); 2].map(|()| Throttling::new(&env));
    let stripes = buckets.iter().map(|it| it.clone() as Arc<dyn Bucket>).collect();
    let storage = Storage::new(env.clone(), Arc::new(Striped::join(&env, stripes).await.unwrap()));
    let paths = [0, 1].map(|stripe| storage.path_in_stripe("file", stripe));
    let _floods = paths.each_ref().map(|path| flood(&env, &storage, path));
    buckets[0].state.lock().writes_per_s = Some(10);
    assert!(buckets[1].rates(10).await.0 > 1900);
    let (limited, began) = (storage.with_limiter(), env.now());
    for _ in 0..100 {
        limited.get(&paths[0]).await.unwrap();
    }
    assert_eq!(env.now(), began);
}
