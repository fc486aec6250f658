//! Members with one slot between them, on a bucket in which chosen PUTs hang.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_bundle::{
    Assignment, Author, BundleId, Bundles, Claim, Error, Roster, Source, register,
};
use tidemark_env::{Env, Spawned};
use tidemark_protocol::PartitionId;
use tidemark_storage::{Bucket, Condition, Error as StorageError, Listed, Object, Storage, Tag};

const LATENCY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Objects {
    pub stored: BTreeMap<String, Bytes>,
    /// PUTs of paths that start so wait until that is taken back.
    pub hanging: Option<String>,
    /// So many of the next PUTs are never answered.
    pub lost_puts: u32,
    pub requests: u32,
}

#[derive(Clone)]
pub struct World {
    pub env: Env,
    pub objects: Arc<Mutex<Objects>>,
}

pub fn author(number: u64) -> Author {
    Author { born: 0, random: number }
}

pub fn partition(task: u32) -> PartitionId {
    PartitionId::new("job", "store", task).unwrap()
}

/// The slot is that member's in this `term`. Each source comes with its floor.
pub fn roster(primary: u64, term: u64, sources: &[(u64, u64)]) -> Roster {
    let source = |&(number, floor)| {
        let mut source = Source::new(author(number));
        source.add(0);
        source.floor = floor;
        source
    };
    let slots = vec![Assignment { primary: author(primary), term, is_releasing: false }];
    Roster { slots, sources: sources.iter().map(source).collect(), is_migrated: false }
}

/// The manifest that a claim of the first partition finds.
pub async fn claimed(member: &Bundles) -> Result<Option<Bytes>, Error> {
    Ok(member.claim(&partition(0)).await?.1.map(|entry| entry.manifest.clone()))
}

/// The `manifest` is also the bytes of its one piece.
pub async fn commit(member: &Bundles, claim: &Claim, manifest: &str) -> Result<(), Error> {
    let piece =
        member.stage(&partition(0).task, manifest.as_bytes(), ()).ok_or(Error::Superseded)?;
    let file = (1, manifest.bytes().map(u64::from).sum());
    claim
        .commit(manifest.to_owned().into(), [file].into(), [(file, piece)].into())?
        .confirmed()
        .await
}

impl World {
    pub fn new() -> Self {
        Self { env: Env::seeded(1), objects: Arc::default() }
    }

    pub fn storage(&self) -> Storage {
        Storage::new(self.env.clone(), Arc::new(self.clone()))
    }

    pub async fn member(&self, number: u64, roster: Roster) -> Bundles {
        let bundles = Bundles::new(self.env.clone(), &self.storage());
        register(&self.storage(), author(number)).await.unwrap();
        bundles.start(author(number));
        bundles.follow(roster);
        bundles
    }

    /// Member 1, which has committed "first" for the first partition, in its bundle 2.
    pub async fn first_primary(&self) -> (Bundles, Arc<Claim>) {
        let member = self.member(1, roster(1, 1, &[])).await;
        self.wait(1).await;
        let claim = member.claim(&partition(0)).await.unwrap().0;
        commit(&member, &claim, "first").await.unwrap();
        assert_eq!(member.report().confirmed, 2);
        (member, claim.into())
    }

    /// Starts to commit "second", while PUTs under `folder` hang.
    pub async fn stuck_commit(
        &self,
        member: &Bundles,
        claim: &Arc<Claim>,
        folder: &str,
    ) -> Spawned<Result<(), Error>> {
        self.objects.lock().hanging = Some(folder.into());
        let (member, claim) = (member.clone(), claim.clone());
        let mut stuck = self.env.spawn(async move { commit(&member, &claim, "second").await });
        self.wait(2).await;
        assert!(stuck.is_running(), "it was confirmed while a PUT hung");
        stuck
    }

    /// The manifest that a peek at the first partition finds, and how many requests it takes in a row. The member's
    /// read of the placement takes one, and finds nothing new.
    pub async fn peek(&self, member: &Bundles) -> (Option<Bytes>, u128) {
        let (world, began) = (self.clone(), self.env.now());
        member.connect(Box::new(move || {
            let world = world.clone();
            Box::pin(async move { world.request(|_| true).await })
        }));
        let manifest = member.peek(&partition(0)).await.map(|entry| entry.manifest.clone());
        (manifest, (self.env.now() - began).as_millis() / LATENCY.as_millis())
    }

    pub fn path(&self, member: u64, number: u64, copy: usize) -> String {
        BundleId { author: author(member), number }.path(&self.storage(), copy)
    }

    /// Those of which the member has a first copy.
    pub fn numbers(&self, member: u64) -> Vec<u64> {
        let objects = self.objects.lock();
        let ids = objects.stored.keys().filter_map(|path| BundleId::of_path(path));
        ids.filter(|&(id, copy)| id.author == author(member) && copy == 0)
            .map(|(id, _)| id.number)
            .collect()
    }

    pub async fn wait(&self, seconds: u64) {
        self.env.sleep(Duration::from_secs(seconds)).await;
    }

    async fn request<T>(&self, apply: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T) -> T {
        self.objects.lock().requests += 1;
        self.env.sleep(LATENCY).await;
        apply(&mut self.objects.lock().stored)
    }
}

#[async_trait]
impl Bucket for World {
    async fn get(&self, path: &str, _: Option<&Tag>) -> Result<Object, StorageError> {
        let bytes = self.request(|stored| stored.get(path).cloned()).await;
        Ok(Object { bytes: bytes.ok_or(StorageError::NotFound)?, tag: Tag::default() })
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, StorageError> {
        let bytes = self.get(path, None).await?.bytes;
        let within = |at: u64| bytes.len().min(at as usize);
        Ok(bytes.slice(within(range.start)..within(range.end)))
    }

    async fn put(&self, path: &str, bytes: Bytes, _: Condition<'_>) -> Result<Tag, StorageError> {
        let lost_puts = self.objects.lock().lost_puts;
        if lost_puts > 0 {
            self.objects.lock().lost_puts -= 1;
            std::future::pending::<()>().await;
        }
        while self.objects.lock().hanging.as_ref().is_some_and(|it| path.starts_with(it)) {
            self.env.sleep(LATENCY).await;
        }
        self.request(|stored| stored.insert(path.into(), bytes)).await;
        Ok(Tag::default())
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, StorageError> {
        let line = |(path, bytes): (&String, &Bytes)| {
            let listed = Listed { path: path.clone(), size_bytes: bytes.len() as u64, etag: None };
            path.starts_with(&format!("{prefix}/")).then_some(listed)
        };
        Ok(self.request(|stored| stored.iter().filter_map(line).collect()).await)
    }

    async fn delete(&self, paths: &[String]) -> Result<(), StorageError> {
        self.request(|stored| stored.retain(|path, _| !paths.contains(path))).await;
        Ok(())
    }
}
