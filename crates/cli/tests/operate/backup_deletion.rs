//! `tidemark snapshot delete --from`, alone and beside a backup that is being made.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tidemark_backup::{BackupBucket, Copier, OpenSnapshot};
use tidemark_client::Error;
use tidemark_env::Env;
use tidemark_storage::{self as storage, Bucket, Cloud, Condition, Listed, Object, Tag};
use tokio::sync::watch;

use crate::World;

#[tokio::test]
async fn a_deleted_backup_takes_only_its_own_files_along_and_frees_its_name() {
    let (world, empty) = tokio::join!(World::start(1, ""), World::start(1, ""));
    let (url, storage) = (world.backup_url(), world.cluster.storage());
    let back_up = async |name| world.run(&format!("backup pay {name} --to {url}")).await;
    let delete = async |args| world.run(&format!("snapshot delete {args} --from {url}")).await;
    let restore = async |name| empty.run(&format!("restore pay {name} --yes --from {url}")).await;
    for (position, name) in [(1, "first"), (2, "second")] {
        world.pay(position, name).await;
        world.create(&format!("pay {name}")).await.expect(0, "took");
        back_up(name).await.expect(0, "copied 2 files");
    }
    // As an earlier release leaves it.
    let lists = storage.list("backups/pay/needs/first").await.unwrap();
    storage.delete(&[lists[0].path.clone()]).await.unwrap();

    delete("pay second").await.expect(1, "nothing was changed");
    delete("pay second third --yes").await.expect(3, "no backup third");
    delete("pay/cards second --yes").await.expect(2, "name only its job");
    delete("pay second --yes").await.expect(0, "deleted 1 backup of pay, with 2 files");
    restore("second").await.expect(3, "It has first");
    restore("first").await.expect(0, "restored 2 partitions");
    back_up("second").await.expect(0, "copied 2 files");

    let image = &storage.list("backups/pay/images").await.unwrap()[0].path;
    let sound = storage.get(image).await.unwrap().bytes;
    storage.put(image, "rotten".into()).await.unwrap();
    world.create("pay third").await.expect(0, "took");
    back_up("third").await.expect(0, "backed up");
    delete("pay third --yes").await.expect(5, "may need any file");
    storage.put(image, sound).await.unwrap();
    delete("pay first third --yes").await.expect(0, "deleted 2 backups");
    restore("second").await.expect(0, "restored 2 partitions");
    empty.run("get pay/seen/0 second").await.expect(0, "paid");

    delete("pay second --yes").await.expect(0, "deleted 1 backup");
    let left = storage.list("backups/pay").await.unwrap();
    assert!(left.iter().all(|it| it.path.starts_with("backups/pay/snapshots/")), "{left:?}");
}

/// One command's way to a bucket. It stops before a chosen request.
struct Gate {
    bucket: Arc<Cloud>,
    requests: AtomicUsize,
    stops_at: usize,
    /// Whether it has stopped there or ended, and whether it may go on.
    state: watch::Sender<(bool, bool)>,
    /// If set, it keeps its first DELETE here, and says that it has failed.
    late: Option<Mutex<Vec<String>>>,
}

impl Gate {
    fn new(bucket: &Arc<Cloud>, stops_at: usize) -> Self {
        let (requests, state, late) = Default::default();
        Self { bucket: bucket.clone(), requests, stops_at, state, late }
    }

    async fn pass(&self) -> &Cloud {
        if self.requests.fetch_add(1, SeqCst) >= self.stops_at {
            self.state.send_modify(|state| state.0 = true);
            _ = self.state.subscribe().wait_for(|state| state.1).await;
        }
        &self.bucket
    }

    /// Starts `command`, and waits until it has stopped. The result lets it finish.
    async fn start<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        self,
        command: impl FnOnce(BackupBucket) -> F,
    ) -> impl Future<Output = (T, bool)> {
        let gate = Arc::new(self);
        let command = command(BackupBucket::new(&Env::system(), gate.clone()));
        let mut running = tokio::spawn(command);
        let mut state = gate.state.subscribe();
        let ended = tokio::select! {
            ended = &mut running => Some(ended.unwrap()),
            _ = state.wait_for(|state| state.0) => None,
        };
        async move {
            gate.state.send_modify(|state| state.1 = true);
            match ended {
                Some(outcome) => (outcome, false),
                None => (running.await.unwrap(), true),
            }
        }
    }
}

#[async_trait::async_trait]
impl Bucket for Gate {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, storage::Error> {
        self.pass().await.get(path, unless).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, storage::Error> {
        self.pass().await.get_range(path, range).await
    }

    async fn put(
        &self,
        path: &str,
        bytes: Bytes,
        it: Condition<'_>,
    ) -> Result<Tag, storage::Error> {
        self.pass().await.put(path, bytes, it).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, storage::Error> {
        self.pass().await.list(prefix).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), storage::Error> {
        if let Some(mut late) = self.late.as_ref().map(|it| it.lock().unwrap())
            && late.is_empty()
        {
            late.extend_from_slice(paths);
            return Err(storage::Error::Unavailable("it has timed out".into()));
        }
        self.pass().await.delete(paths).await
    }
}

fn in_memory() -> (Arc<Cloud>, BackupBucket) {
    let cloud = Arc::new(Cloud::in_memory(Env::system()));
    (cloud.clone(), BackupBucket::new(&Env::system(), cloud))
}

/// Copies a backup of `pay`, if there is one. That reads and checks all of it.
async fn copy(from: BackupBucket, name: &'static str, to: BackupBucket) -> Result<bool, Error> {
    let (target, name) = ("pay".parse().unwrap(), name.parse().unwrap());
    let Some(found) = OpenSnapshot::in_backup(&from, &target, &name).await? else {
        return Ok(false);
    };
    Copier::new(&Env::system(), found).back_up(&to).await.map(|()| true)
}

async fn delete_first(bucket: BackupBucket) {
    let (job, names) = ("pay".parse().unwrap(), ["first".parse().unwrap()]);
    bucket.delete(&Env::system(), &job, &names).await.unwrap();
}

/// The backups `first` and `same`, which share their one file.
async fn two_backups() -> BackupBucket {
    let (world, source) = (World::start(1, "").await, in_memory().1);
    let client = tidemark_client::Client::new(world.config());
    let mut task = world.open(&client, "pay", 0, &["cards"]).await;
    task.put(tidemark_client::Store(0), b"key", b"paid", Default::default()).unwrap();
    task.commit(1).await.unwrap();
    task.flush().await.unwrap();
    for name in ["first", "same"] {
        world.create(&format!("pay {name}")).await.expect(0, "took");
        let job = "pay".parse().unwrap();
        let census = tidemark_backup::Census::take(&client, &job).await.unwrap();
        let found = census.snapshot(&"pay".parse().unwrap(), &name.parse().unwrap()).unwrap();
        let found = OpenSnapshot::in_cluster(&client, found.unwrap()).await.unwrap();
        Copier::new(&Env::system(), found).back_up(&source).await.unwrap();
    }
    source
}

/// One of the two stops at some request, the other runs up to one of its own, and then they finish in turn.
#[tokio::test]
async fn a_deletion_harms_no_backup_wherever_either_pauses() {
    let source = two_backups().await;
    let (mut confirmed, mut refused) = (0, 0);
    for (name, backup_leads) in [("same", true), ("same", false), ("first", true), ("first", false)]
    {
        for backup_stop in 0.. {
            let mut was_backup_stopped = false;
            for deletion_stop in 0.. {
                let (cloud, bucket) = in_memory();
                copy(source.clone(), "first", bucket.clone()).await.unwrap();
                let backup =
                    Gate::new(&cloud, backup_stop).start(|to| copy(source.clone(), name, to));
                let deletion = Gate::new(&cloud, deletion_stop).start(delete_first);
                let ((made, was_stopped), ((), was_deletion_stopped)) = if backup_leads {
                    let (backup, deletion) = (backup.await, deletion.await);
                    (backup.await, deletion.await)
                } else {
                    let (deletion, backup) = (deletion.await, backup.await);
                    let deleted = deletion.await;
                    (backup.await, deleted)
                };
                let case =
                    format!("{name}, {backup_leads}, {backup_stop}, {deletion_stop}: {made:?}");
                let exists = copy(bucket.clone(), name, in_memory().1).await.expect(&case);
                assert!(name == "first" || exists == made.is_ok(), "{case}");
                *if made.is_ok() { &mut confirmed } else { &mut refused } += 1;
                copy(source.clone(), name, bucket).await.expect(&case);
                was_backup_stopped |= was_stopped;
                if !was_deletion_stopped {
                    break;
                }
            }
            if !was_backup_stopped {
                break;
            }
        }
    }
    assert!(confirmed > 0 && refused > 0);
}

#[tokio::test]
async fn nor_does_a_delete_that_lands_after_its_command_has_ended() {
    let (source, (cloud, bucket)) = (two_backups().await, in_memory());
    copy(source.clone(), "first", bucket.clone()).await.unwrap();
    let gate = Arc::new(Gate { late: Some(Mutex::default()), ..Gate::new(&cloud, usize::MAX) });
    delete_first(BackupBucket::new(&Env::system(), gate.clone())).await;
    copy(source, "same", bucket.clone()).await.unwrap();
    let late = gate.late.as_ref().unwrap().lock().unwrap().clone();
    cloud.delete(&late).await.unwrap();
    assert_eq!(copy(bucket, "same", in_memory().1).await, Ok(true));
}

#[tokio::test]
async fn nor_does_a_slow_deletion_that_another_overtakes() {
    let source = two_backups().await;
    for (slow_stop, backup_stop) in (0..4).flat_map(|it| (0..24).map(move |stop| (it, stop))) {
        let (cloud, bucket) = in_memory();
        let slow = Gate::new(&cloud, slow_stop).start(delete_first).await;
        let backup = Gate::new(&cloud, backup_stop).start(|to| copy(source.clone(), "first", to));
        let backup = backup.await;
        delete_first(bucket.clone()).await;
        slow.await;
        let (made, _) = backup.await;
        let found = copy(bucket, "first", in_memory().1).await;
        assert!(found.is_ok(), "{slow_stop}, {backup_stop}: {made:?}, {found:?}");
    }
}

/// Each failed request, of whichever deletion, lands after each later backup.
#[tokio::test]
async fn a_backup_can_follow_a_deletion_that_had_a_failed_request() {
    let (source, (cloud, bucket), mut late) = (two_backups().await, in_memory(), Vec::new());
    for _ in 0..3 {
        copy(source.clone(), "first", bucket.clone()).await.unwrap();
        cloud.delete(&late).await.unwrap();
        assert_eq!(copy(bucket.clone(), "first", in_memory().1).await, Ok(true));
        let gate = Arc::new(Gate { late: Some(Mutex::default()), ..Gate::new(&cloud, usize::MAX) });
        delete_first(BackupBucket::new(&Env::system(), gate.clone())).await;
        late.append(&mut gate.late.as_ref().unwrap().lock().unwrap());
        assert!(cloud.list("backups/pay/files").await.unwrap().is_empty());
    }
    for name in ["first", "same", "same"] {
        copy(source.clone(), name, bucket.clone()).await.unwrap();
    }
    assert_eq!(cloud.list("backups/pay/files").await.unwrap().len(), 1, "they share it");
    delete_first(bucket.clone()).await;
    cloud.delete(&late).await.unwrap();
    assert_eq!(copy(bucket, "same", in_memory().1).await, Ok(true));
}

/// It may also have been only paused, and go on after the backup.
#[tokio::test]
async fn or_one_that_was_killed_at_any_step() {
    let source = two_backups().await;
    for stop in 0.. {
        let (cloud, bucket) = in_memory();
        copy(source.clone(), "first", bucket.clone()).await.unwrap();
        let deletion = Gate::new(&cloud, stop).start(delete_first).await;
        copy(source.clone(), "same", bucket.clone()).await.unwrap();
        let ((), was_stopped) = deletion.await;
        assert_eq!(copy(bucket, "same", in_memory().1).await, Ok(true), "{stop}");
        if !was_stopped {
            break;
        }
    }
}
