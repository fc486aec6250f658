use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use tidemark_env::{Backoff, Env, Instant, Spawned};
use tidemark_protocol::PartitionId;
use tokio::sync::{Notify, mpsc};

use super::{Shared, Urgency};
use crate::Error;
use crate::home::{Home, partition_of};

/// How long a write that had no answer is taken to be able to land all the same.
pub const LATE_PUT_WINDOW: Duration = Duration::from_secs(45);
/// As many as S3 deletes in one request.
const BATCH_FILES: usize = 1000;
/// Beyond this many, in the queue or waiting for a retry, files are left for a sweep to find.
const QUEUE_FILES: usize = 1 << 18;
/// A retry is split into this many requests or more. A failed request does not say which of its
/// files failed, so this narrows them down from one retry to the next.
const RETRY_BATCHES: usize = 4;
/// How many manifests are read at once, before a delete.
const MANIFESTS_AT_ONCE: usize = 32;
/// Failures get a line in the log this often, for as long as they last.
const WARN_EVERY: Duration = Duration::from_secs(300);

/// Deletes dead files from object storage once their grace period is over. Deletes that fail are
/// retried apart from the queue, so that they hold up no other.
pub struct Reaper {
    env: Env,
    grace: Duration,
    queue: mpsc::Sender<(Instant, String)>,
    retries: Arc<Retries>,
    _tasks: [Spawned<()>; 2],
}

/// The files whose delete has failed.
#[derive(Default)]
struct Retries {
    state: Mutex<RetryState>,
    added: Notify,
}

#[derive(Default)]
struct RetryState {
    paths: BTreeSet<String>,
    /// Since when `paths` has not been empty.
    since: Option<Instant>,
}

impl Reaper {
    pub fn new(env: Env, forest: Weak<Shared>, grace: Duration) -> Self {
        let ((queue, doomed), retries) = (mpsc::channel(QUEUE_FILES), Arc::<Retries>::default());
        let _tasks = [
            env.spawn(reap(env.clone(), forest.clone(), doomed, grace / 8, retries.clone())),
            env.spawn(retry(env.clone(), forest, retries.clone())),
        ];
        Self { env, grace, queue, retries, _tasks }
    }

    /// The caller knows that no manifest will ever name `path` again.
    pub fn doom(&self, path: String) {
        let _ = self.queue.try_send((self.env.now() + self.grace, path));
    }

    /// As [`Reaper::doom`], and once more later, since the DELETE may overtake a PUT that had no
    /// answer.
    pub fn doom_twice(&self, path: String) {
        self.doom(path.clone());
        let (env, queue) = (self.env.clone(), self.queue.clone());
        self.env.detach(async move {
            env.sleep(LATE_PUT_WINDOW).await;
            let _ = queue.try_send((env.now(), path));
        });
    }

    /// How many files wait for a retry.
    pub fn undeleted_files(&self) -> u64 {
        self.retries.state.lock().paths.len() as u64
    }

    /// For how long any have.
    pub fn failing_for(&self) -> Duration {
        self.retries.state.lock().since.map_or(Duration::ZERO, |since| self.env.now() - since)
    }
}

impl Retries {
    fn add(&self, paths: Vec<String>, now: Instant) {
        let mut state = self.state.lock();
        let room = QUEUE_FILES - state.paths.len();
        state.paths.extend(paths.into_iter().take(room));
        state.since.get_or_insert(now);
        self.added.notify_one();
    }

    fn remove<'a>(&self, paths: impl IntoIterator<Item = &'a String>) {
        let mut state = self.state.lock();
        paths.into_iter().for_each(|path| _ = state.paths.remove(path));
        if state.paths.is_empty() {
            state.since = None;
        }
    }
}

/// Lingers beyond the first file's time, so that more share its request.
async fn reap(
    env: Env,
    forest: Weak<Shared>,
    mut doomed: mpsc::Receiver<(Instant, String)>,
    linger: Duration,
    retries: Arc<Retries>,
) {
    let mut next = doomed.recv().await;
    while let Some((due, _)) = next {
        env.sleep_until(due + linger).await;
        let (mut paths, now) = (Vec::new(), env.now());
        while let Some((_, path)) =
            next.take_if(|(due, _)| *due <= now && paths.len() < BATCH_FILES)
        {
            paths.push(path);
            next = doomed.try_recv().ok();
        }
        if let Err((failed, _)) = delete(&forest, &paths).await {
            retries.add(failed, env.now());
        }
        if next.is_none() {
            next = doomed.recv().await;
        }
    }
}

async fn retry(env: Env, forest: Weak<Shared>, retries: Arc<Retries>) {
    loop {
        retries.added.notified().await;
        let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(10));
        let mut warned_at = None;
        while retries.state.lock().since.is_some() {
            backoff.wait(&env).await;
            let paths = Vec::from_iter(retries.state.lock().paths.iter().cloned());
            for batch in paths.chunks(paths.len().div_ceil(RETRY_BATCHES).clamp(1, BATCH_FILES)) {
                let Err((failed, error)) = delete(&forest, batch).await else {
                    retries.remove(batch);
                    continue;
                };
                retries.remove(batch.iter().filter(|path| !failed.contains(path)));
                if warned_at.is_none_or(|at| env.now() - at >= WARN_EVERY) {
                    warned_at = Some(env.now());
                    let (files, example) = (paths.len(), &failed[0]);
                    tracing::warn!(error, files, example, "cannot delete dead files; retrying");
                }
            }
        }
        if warned_at.is_some() {
            tracing::info!("deletes succeed again");
        }
    }
}

/// Deletes those of `paths` that their manifests do not name. Gives those to try again, and why.
///
/// No manifest that a node writes names a dead file, but one that an operator restores may. For the
/// same reason a partition keeps all its files while its manifest is corrupt.
async fn delete(forest: &Weak<Shared>, paths: &[String]) -> Result<(), (Vec<String>, String)> {
    let Some(forest) = forest.upgrade() else { return Ok(()) };
    let mut by_partition: BTreeMap<PartitionId, Vec<String>> = BTreeMap::new();
    for path in paths {
        let partition = partition_of(path).expect("a file is in its partition's folder");
        by_partition.entry(partition).or_default().push(path.clone());
    }
    let look = |(partition, paths)| {
        let home = Home::new(forest.clone(), partition);
        async move { (named_files(&home).await, paths) }
    };
    let mut looks = futures::stream::iter(by_partition).map(look).buffered(MANIFESTS_AT_ONCE);
    let (mut dead, mut failed, mut problem) = (Vec::new(), Vec::new(), None);
    while let Some((named, paths)) = looks.next().await {
        match named {
            Ok(named) => dead.extend(paths.into_iter().filter(|path| !named.contains(path))),
            Err(error) => {
                failed.extend(paths);
                problem = Some(error.to_string());
            }
        }
    }
    if !dead.is_empty()
        && let Err(error) = forest.storage.delete_once(&dead).await
    {
        failed.extend(dead);
        problem = Some(error.to_string());
    }
    problem.map_or(Ok(()), |problem| Err((failed, problem)))
}

async fn named_files(home: &Home) -> Result<BTreeSet<String>, Error> {
    let Some(object) = home.fetch_manifest_as(Urgency::Background).await? else {
        return Ok(BTreeSet::new());
    };
    Ok(home.parse_manifest(&object.bytes)?.files().map(|it| home.file_path(it.id())).collect())
}
