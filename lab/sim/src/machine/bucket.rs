//! Object storage with S3's semantics.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_bundle::{BundleId, FOLDERS, SEALS};
use tidemark_env::Pool;
use tidemark_storage::{Bucket, Condition, Error, Listed, Object, Tag};
use xxhash_rust::xxh3::xxh3_64;

use crate::failpoints::Failpoint;
use crate::machine::{Host, Outage, Process, Requests, remote_call};
use crate::new_cluster::FOLDER as CLUSTER;
use crate::oracle::{bundles, manifests, placements, snapshots};
use crate::world::World;

/// What the bucket holds. As a [`Bucket`] it answers at once and never fails.
#[derive(Default)]
pub(crate) struct Objects {
    stored: Mutex<BTreeMap<String, Object>>,
    /// The pieces of bundles, each under its own name. Only the oracle sees them.
    pub(crate) unpacked: Mutex<BTreeMap<String, Bytes>>,
}

impl Objects {
    /// As the oracle sees it.
    pub(crate) fn object(&self, path: &str) -> Option<Object> {
        let unpacked = || self.unpacked.lock().get(path).cloned();
        self.stored(path).or_else(|| Some(Object { bytes: unpacked()?, tag: Tag::default() }))
    }

    /// As a node sees it.
    pub(crate) fn stored(&self, path: &str) -> Option<Object> {
        self.stored.lock().get(path).cloned()
    }

    /// Sets or removes an object directly, as an operator or a fault would.
    pub(crate) fn tamper(&self, path: &str, object: Option<Object>) {
        match object {
            Some(object) => self.stored.lock().insert(path.to_owned(), object),
            None => self.stored.lock().remove(path),
        };
    }

    /// As the oracle sees them.
    pub(crate) fn paths(&self) -> Vec<String> {
        self.stored_paths().into_iter().chain(self.unpacked.lock().keys().cloned()).collect()
    }

    pub(crate) fn stored_paths(&self) -> Vec<String> {
        self.stored.lock().keys().cloned().collect()
    }

    fn read(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        let object = self.stored(path).ok_or(Error::NotFound)?;
        if unless == Some(&object.tag) { Err(Error::ConditionFailed) } else { Ok(object) }
    }

    fn read_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        let bytes = self.read(path, None)?.bytes;
        let end = bytes.len().min(range.end as usize);
        Ok(bytes.slice(end.min(range.start as usize)..end))
    }

    fn write(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        match (condition, self.object(path)) {
            (Condition::Absent, Some(_)) => return Err(Error::ConditionFailed),
            (Condition::Is(_), None) => return Err(Error::NotFound),
            (Condition::Is(tag), Some(old)) if *tag != old.tag => {
                return Err(Error::ConditionFailed);
            }
            _ => {}
        }
        // As on S3, the same bytes have the same ETag, so an old one can become good again.
        let tag = Tag { etag: Some(format!("{:016x}", xxh3_64(&bytes))), version: None };
        self.tamper(path, Some(Object { bytes, tag: tag.clone() }));
        Ok(tag)
    }

    fn listing(&self, prefix: &str) -> Vec<Listed> {
        let folder = format!("{}/", prefix.trim_end_matches('/'));
        let objects = self.stored.lock();
        let inside =
            objects.iter().filter(|(path, _)| prefix.is_empty() || path.starts_with(&folder));
        let line = |(path, Object { bytes, tag }): (&String, &Object)| Listed {
            path: path.clone(),
            size_bytes: bytes.len() as u64,
            etag: tag.etag.clone(),
        };
        inside.map(line).collect()
    }
}

#[async_trait]
impl Bucket for Objects {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        self.read(path, unless)
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.read_range(path, range)
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        self.write(path, bytes, condition)
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        Ok(self.listing(prefix))
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        paths.iter().for_each(|path| self.tamper(path, None));
        Ok(())
    }
}

/// The bucket as one node reaches it.
pub(crate) struct BucketClient {
    pub(crate) world: Arc<World>,
    pub(crate) node: Process,
}

impl BucketClient {
    async fn call<T: Send + 'static>(
        &self,
        verb: &'static str,
        path: &str,
        request: impl FnOnce(&World, &str) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (node, path) = (self.node.clone(), path.to_owned());
        if tidemark_tree::partition_of(&path).is_some() {
            self.world.trace.count("partition request");
        } else if BundleId::of_path(&path).is_some() {
            self.world.trace.count("bundle request");
        }
        let (host, outages) = (node.host, &self.world.outages);
        let kind = match verb {
            "LIST" => Requests::Listings,
            "PUT" if path.starts_with("files/") || BundleId::of_path(&path).is_some() => {
                Requests::Uploads
            }
            _ if verb.starts_with("GET") => Requests::Gets,
            _ => Requests::All,
        };
        let folder = [CLUSTER, FOLDERS[0], FOLDERS[1]].into_iter().find(|it| path.starts_with(it));
        let is_barred = folder.is_some_and(|it| outages.has(Outage::Barred(host, &verb[..3], it)));
        if is_barred || outages.has(Outage::Refused(host, kind)) {
            node.sleep(self.world.plan.bucket_latency).await;
            return Err(Error::Unavailable("refused".into()));
        }
        let delay = outages.delay(|outage| match outage {
            Outage::Delayed(of, which, delay) if of == host => {
                [Requests::All, kind].contains(&which).then_some(delay)
            }
            _ => None,
        });
        let noted = move |world: &World| {
            let result = request(world, &path);
            world.note(format_args!("{node:?} {verb} {path}: {:?}", result.as_ref().map(drop)));
            result
        };
        let answer = remote_call::call(&self.world, &self.node, Host::Bucket, noted).await;
        if let Some(delay) = delay {
            self.node.sleep(delay).await;
        }
        answer.unwrap_or_else(|| Err(Error::Unavailable("no good answer".into())))
    }

    /// Lets a failpoint pause the node just before its request leaves.
    async fn reach(&self, point: Failpoint, path: &str) {
        // A bundle is of every task.
        let mut tasks = match tidemark_tree::partition_of(path) {
            Some(partition) => partition.task.index as usize..partition.task.index as usize + 1,
            None if point == Failpoint::LookingForSeal => 0..self.world.plan.tasks,
            None => {
                0..BundleId::of_path(path)
                    .filter(|(id, _)| id.number > 0)
                    .map_or(0, |_| self.world.plan.tasks)
            }
        };
        // A bundle's twin may have left already, or wait with it.
        let waits_too = || !self.node.is_running() && self.world.rng.one_in(2);
        if tasks.any(|task| self.world.failpoints.trigger(point, &self.node, task)) || waits_too() {
            tidemark_env::yield_now().await;
        }
    }
}

#[async_trait]
impl Bucket for BucketClient {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        if path.starts_with(SEALS) {
            self.reach(Failpoint::LookingForSeal, path).await;
        }
        let (unless, node) = (unless.cloned(), self.node.clone());
        let read = move |world: &World, path: &str| {
            let read = world.objects.read(path, unless.as_ref());
            if read.is_err() && path.starts_with(SEALS) {
                placements::found_no_seal(world, &node, path);
            }
            read
        };
        self.call("GET", path, read).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        manifests::reading(&self.world, path);
        self.call("GET part of", path, |world, path| world.objects.read_range(path, range)).await
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        let (create, expected) = match condition {
            Condition::None => (false, None),
            Condition::Absent => (true, None),
            Condition::Is(tag) => (false, Some(tag.clone())),
        };
        if BundleId::of_path(path).is_some() {
            self.reach(Failpoint::WritingManifest, path).await;
        } else if self.world.executor.running_on() == Some(Pool::Compaction) {
            self.reach(Failpoint::Compacting, path).await;
        }
        let node = self.node.clone();
        let sent_ms = node.env().wall_clock_ms();
        let write = move |world: &World, path: &str| {
            let otherwise = if create { Condition::Absent } else { Condition::None };
            let condition = expected.as_ref().map_or(otherwise, Condition::Is);
            // S3 reports a conflict with a rival write, even one that goes on to fail.
            let is_flaky = world.outages.has(Outage::Flaky(Host::Bucket));
            if is_flaky && !matches!(condition, Condition::None) && world.rng.one_in(4) {
                return Err(Error::ConditionFailed);
            }
            let tag = world.objects.write(path, bytes, condition)?;
            world.trace.absorb(tag.etag.as_deref().unwrap_or_default().as_bytes());
            bundles::written(world, &node, sent_ms, path);
            placements::written(world, &node, path);
            Ok(tag)
        };
        self.world.uploads.note_sent(path);
        let answer = self.call("PUT", path, write).await;
        answer.inspect(|_| self.world.uploads.note_answer(path))
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        self.call("LIST", prefix, |world, prefix| Ok(world.objects.listing(prefix))).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        let Some(first) = paths.first() else { return Ok(()) };
        self.reach(Failpoint::Deleting, first).await;
        let (paths, node) = (paths.to_vec(), self.node.clone());
        let delete = move |world: &World, _: &str| {
            for path in &paths {
                let object = world.objects.stored(path);
                world.objects.tamper(path, None);
                if object.is_none() && world.uploads.take_doubt(path) {
                    world.trace.count("second delete");
                }
                manifests::deleted(world, &node, path);
                snapshots::deleted(world, path);
            }
            bundles::deleted(world, &node, paths.iter());
            Ok(())
        };
        self.call("DELETE from", first, delete).await
    }
}
