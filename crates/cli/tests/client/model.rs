//! Random operations must agree with a map, through flushes, compactions, retention and restarts.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use futures::TryStreamExt;
use tidemark_client::{
    Answer, Client, Config, Direction, Error, Query, Range, Row, Store, StoreSpec, Task, Timestamp,
};

use crate::{World, partition, reader};

const STEPS: u32 = 12_000;
/// The name, the retention and the prefix length of each store.
const STORES: [(&str, Option<u64>, u32); 3] =
    [("plain", None, 0), ("prefixed", None, 1), ("expiring", Some(1500), 1)];
/// Where a run has a family, all stores but the first are its members.
const FAMILY: &str = "family";
const NODE_ARGS: &str = "--flush-size 16KiB --flush-age 200ms --delete-grace 1s --lease 2s";

#[derive(Clone, Default)]
struct Map {
    /// Each value, and the stream time at which it was written.
    rows: BTreeMap<Bytes, (Bytes, u64)>,
    time_ms: u64,
    retention_ms: Option<u64>,
}

impl Map {
    fn write(&mut self, key: Bytes, value: Option<Bytes>, timestamp_ms: u64) {
        self.time_ms = self.time_ms.max(timestamp_ms);
        match value {
            Some(value) => self.rows.insert(key, (value, self.time_ms)),
            None => self.rows.remove(&key),
        };
    }

    fn get(&self, key: &[u8]) -> Option<Bytes> {
        let (value, written_ms) = self.rows.get(key)?;
        self.retention_ms.is_none_or(|ms| self.time_ms < written_ms + ms).then(|| value.clone())
    }

    fn range(&self, range: &Range) -> Vec<Row> {
        let keys = self.rows.keys().filter(|key| range.keys.contains(key));
        let mut rows: Vec<_> =
            keys.filter_map(|key| Some(Row { key: key.clone(), value: self.get(key)? })).collect();
        if range.direction == Direction::Reverse {
            rows.reverse();
        }
        rows.truncate(range.limit);
        rows
    }
}

struct Run {
    world: World,
    client: Client,
    task: Task,
    rng: Rng,
    committed: [Map; 3],
    now: [Map; 3],
    position: Option<u64>,
    prefetched: Vec<Query>,
    has_family: bool,
}

fn specs(has_family: bool) -> Vec<StoreSpec> {
    let mut specs = Vec::from(STORES.map(|(name, retention_ms, prefix_bytes)| {
        let spec = StoreSpec::new(name).prefix_bytes(prefix_bytes);
        retention_ms.map(Duration::from_millis).into_iter().fold(spec, StoreSpec::retention)
    }));
    if has_family {
        let members = specs.split_off(1);
        specs.push(StoreSpec::new(FAMILY).prefix_bytes(1).members(members));
    }
    specs
}

impl Run {
    async fn start(world: World, config: Config, seed: u64, has_family: bool) -> Self {
        let client = Client::new(config);
        let task = world.open(&client, &specs(has_family)).await;
        let now = STORES.map(|(_, retention_ms, _)| Map { retention_ms, ..Map::default() });
        let (rng, committed, prefetched) = (Rng::with_seed(seed), now.clone(), Vec::new());
        Self { world, client, task, rng, committed, now, position: None, prefetched, has_family }
    }

    fn is_member(&self, store: usize) -> bool {
        self.has_family && store > 0
    }

    /// A member's key needs a prefix.
    fn key(&mut self) -> Bytes {
        let key = self.bound();
        if key.is_empty() && self.has_family { self.key() } else { key }
    }

    fn bound(&mut self) -> Bytes {
        let len = self.rng.choice([0, 1, 2, 2, 2, 3, 3, 3]).unwrap();
        (0..len).map(|_| self.rng.choice([0, 1, 2, 3, 100, 101, 254, 255]).unwrap()).collect()
    }

    fn range(&mut self) -> Range {
        let (key, other) = (self.bound(), self.bound());
        let range = match self.rng.u8(..10) {
            0 => Range::all(),
            1 => Range::between(&key, &other),
            2 => Range::prefix(&key),
            _ => Range::prefix(&key[..key.len().min(1)]),
        };
        let range = range.limit(self.rng.choice([0, 1, 5, 5, 5, 200, usize::MAX]).unwrap());
        if self.rng.bool() { range.reverse() } else { range }
    }

    fn queries(&mut self) -> Vec<Query> {
        let count = self.rng.usize(..8);
        let query = |_| match (Store(self.rng.usize(..3)), self.rng.bool()) {
            (store, true) => Query::Get(store, self.key()),
            (store, false) => Query::Range(store, self.range()),
        };
        (0..count).map(query).collect()
    }

    fn write(&mut self) -> Result<(), Error> {
        let (store, key) = (self.rng.usize(..3), self.key());
        // Some records are late.
        let at_ms = (self.now[store].time_ms + self.rng.u64(..12)).saturating_sub(4);
        let value = (self.rng.u8(..5) > 0).then(|| {
            let len = self.rng.choice([0, 8, 200, 3000]).unwrap();
            self.rng.u64(..).to_be_bytes().into_iter().cycle().take(len).collect::<Bytes>()
        });
        match &value {
            Some(value) => self.task.put(Store(store), &key, value, Timestamp(at_ms))?,
            None => self.task.delete(Store(store), &key, Timestamp(at_ms))?,
        }
        self.now[store].write(key, value, at_ms);
        if self.is_member(store) {
            let time_ms = self.now[store].time_ms;
            self.now[1..].iter_mut().for_each(|member| member.time_ms = time_ms);
        }
        Ok(())
    }

    async fn read(&mut self, queries: Vec<Query>) -> Result<(), Error> {
        let answers = self.task.read(&queries).await?;
        assert_eq!(answers.len(), queries.len());
        for (query, answer) in queries.iter().zip(answers) {
            let expected = match query {
                Query::Get(store, key) => Answer::Get(self.now[store.0].get(key)),
                Query::Range(store, range) => Answer::Range(self.now[store.0].range(range).into()),
            };
            assert!(answer == expected, "a wrong answer to {query:?}");
        }
        Ok(())
    }

    async fn scan(&mut self) -> Result<(), Error> {
        let (store, range) = (self.rng.usize(..3), self.range());
        // A scan makes its rows known, so the one that is prefetched is of another store.
        for (store, is_prefetched) in [(store, false), ((store + 1) % 3, true)] {
            if is_prefetched {
                self.task.prefetch(&[Query::Range(Store(store), range.clone())]);
            }
            let rows: Vec<_> = self.task.scan(Store(store), range.clone()).try_collect().await?;
            assert!(rows == self.now[store].range(&range), "a wrong scan of {range:?}");
        }
        Ok(())
    }

    async fn commit(&mut self, wait: bool) -> Result<(), Error> {
        let position = self.position.unwrap_or(0) + 1;
        let pending = self.task.start_commit(position).await?;
        (self.committed, self.position) = (self.now.clone(), Some(position));
        if wait { pending.await } else { Ok(()) }
    }

    async fn read_from_outside(&mut self) -> Result<(), Error> {
        self.commit(true).await?;
        let (store, range) = (self.rng.usize(..3), self.range());
        let offset = self.task.offsets(Store(store)).committed;
        let reader = match self.is_member(store) {
            true => {
                reader(&self.client, FAMILY, offset).member(&specs(true)[1], STORES[store].0)?
            }
            false => reader(&self.client, STORES[store].0, offset),
        };
        let keys: Vec<_> = (0..20).map(|_| self.key()).collect();
        let (values, scan) = (reader.multi_get(&keys).await?, reader.scan(range.clone()).await?);
        assert_eq!((values.offset, scan.offset), (offset, offset));
        let map = &self.committed[store];
        assert!(values.value.into_iter().eq(keys.iter().map(|key| map.get(key))));
        assert!(scan.value.try_collect::<Vec<_>>().await? == map.range(&range));
        Ok(())
    }

    /// The old owner is still there, with a transaction open, when the new one opens.
    async fn reopen(&mut self) -> Result<(), Error> {
        self.commit(true).await?;
        (0..5).try_for_each(|_| self.write())?;
        let new = self.world.open(&self.client, &specs(self.has_family)).await;
        let mut old = std::mem::replace(&mut self.task, new);
        assert!(matches!(old.commit(u64::MAX).await, Err(Error::Fenced(_))));
        assert_eq!(self.task.position(), self.position);
        self.now = self.committed.clone();
        Ok(())
    }

    async fn restart_primary(&mut self) -> Result<(), Error> {
        let primary = self.client.locate(&crate::task_id()).await?.primary;
        for node in
            self.world.cluster.nodes.iter().filter(|node| node.address().to_string() == primary)
        {
            node.kill().await;
            node.restart().await.unwrap();
        }
        Ok(())
    }

    async fn step(&mut self) -> Result<(), Error> {
        match self.rng.u32(..1000) {
            ..600 => self.write(),
            600..850 => {
                let queries = self.queries();
                self.read(queries).await
            }
            850..880 => {
                let queries = self.queries();
                self.task.prefetch(&queries);
                let earlier = std::mem::replace(&mut self.prefetched, queries);
                self.read(earlier).await
            }
            880..900 => self.scan().await,
            900..940 => self.commit(true).await,
            940..970 => self.commit(false).await,
            970..985 => {
                self.now = self.committed.clone();
                self.task.abort().await
            }
            985..993 => self.read_from_outside().await,
            993..998 => self.task.flush().await,
            _ => self.reopen().await,
        }
    }

    async fn finish(mut self) -> Result<(), Error> {
        for step in 1..=STEPS {
            self.step().await?;
            if step % (STEPS * 2 / 5) == 0 {
                self.restart_primary().await?;
            }
        }
        self.commit(true).await?;
        self.task.flush().await?;
        let mut partitions = BTreeMap::<_, usize>::new();
        for (store, map) in self.committed.iter().enumerate() {
            let name = if self.is_member(store) { FAMILY } else { STORES[store].0 };
            *partitions.entry(name).or_default() += map.range(&Range::all()).len();
        }
        for (name, rows) in partitions {
            // With room for few keys, so that it takes several passes.
            let verified = self.client.verify(&partition(name), &self.world.log, 16 << 10).await?;
            assert_eq!((verified.rows as usize, verified.compared), (rows, true));
        }
        Ok(())
    }
}

#[tokio::test]
async fn random_operations_agree_with_a_map_on_two_nodes() {
    let world = World::start(2, NODE_ARGS).await;
    let config = Config { send_bytes: 2000, ..world.config() };
    Run::start(world, config, 1, false).await.finish().await.unwrap();
}

#[tokio::test]
async fn random_operations_agree_with_a_map_with_little_memory_and_no_log_epochs() {
    let mut world = World::start(1, NODE_ARGS).await;
    world.log = world.log.without_epochs();
    let config = Config { cache_bytes: 20_000, tail_bytes: 50_000, ..world.config() };
    Run::start(world, config, 2, false).await.finish().await.unwrap();
}

#[tokio::test]
async fn random_operations_on_the_members_of_a_family_agree_with_a_map() {
    let world = World::start(2, NODE_ARGS).await;
    let config = Config { cache_bytes: 200_000, send_bytes: 2000, ..world.config() };
    Run::start(world, config, 3, true).await.finish().await.unwrap();
}
