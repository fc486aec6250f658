use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::{Backoff, Env, Instant, Spawned};
use tokio::sync::{Notify, mpsc};

use crate::constants::{
    DELETE_BACKOFF, DELETE_BATCH_FILES, DELETE_LINGER_PART, DELETE_RETRY_BATCHES,
    DELETE_WARNING_INTERVAL, DELETION_QUEUE_FILES, SLOW_DELETE,
};
use crate::format::partition_of;
use crate::manifest::are_live;
use crate::resources::{Deletion, Resources};

/// Without a disk cache, the checks before deletes take about this part of the GET budget.
const DELETE_CHECK_GETS_PART: u32 = 16;
/// But no round of deletes is stretched to more than this.
const MAX_DELETE_ROUND: Duration = Duration::from_secs(60);
/// A round that is stretched sends a request this often.
const DELETE_STEP: Duration = Duration::from_secs(1);
/// The most files of one round.
const DELETE_ROUND_FILES: usize = 64 * DELETE_BATCH_FILES;

/// Deletes obsolete files from object storage once their grace period is over. Failed deletes are
/// retried separately, so that they delay no others.
pub struct DeletionQueue {
    env: Env,
    retries: Mutex<Retries>,
    added: Notify,
}

/// The files whose delete has failed.
#[derive(Default)]
struct Retries {
    paths: BTreeSet<String>,
    /// Since when `paths` has not been empty.
    since: Option<Instant>,
}

impl DeletionQueue {
    pub fn new(env: Env) -> Arc<Self> {
        Arc::new(Self { env, retries: Mutex::default(), added: Notify::new() })
    }

    /// Starts to delete what comes out of `queued`, until the tasks are dropped.
    pub fn start(
        self: &Arc<Self>,
        resources: &Arc<Resources>,
        queued: mpsc::Receiver<Deletion>,
    ) -> [Spawned<()>; 2] {
        let linger = resources.config.delete_grace / DELETE_LINGER_PART;
        let check_interval = match resources.disk {
            Some(_) => Duration::ZERO,
            None => resources.gets.interval() * DELETE_CHECK_GETS_PART,
        };
        let (resources, times) = (Arc::downgrade(resources), (linger, check_interval));
        [
            self.env.spawn(delete_loop(self.clone(), resources.clone(), queued, times)),
            self.env.spawn(retry_loop(self.clone(), resources)),
        ]
    }

    /// How many files wait for a retry.
    pub fn undeleted_files(&self) -> u64 {
        self.retries.lock().paths.len() as u64
    }

    /// For how long there have been any.
    pub fn failing_for(&self) -> Duration {
        self.retries.lock().since.map_or(Duration::ZERO, |since| self.env.now() - since)
    }

    fn add_retries(&self, paths: Vec<String>) {
        let mut state = self.retries.lock();
        let room = DELETION_QUEUE_FILES - state.paths.len();
        state.paths.extend(paths.into_iter().take(room));
        state.since.get_or_insert(self.env.now());
        self.added.notify_one();
    }

    fn remove_retries<'a>(&self, paths: impl IntoIterator<Item = &'a String>) {
        let mut state = self.retries.lock();
        paths.into_iter().for_each(|path| _ = state.paths.remove(path));
        if state.paths.is_empty() {
            state.since = None;
        }
    }
}

/// Waits for `linger` after the first file is due, so that more files share its request.
async fn delete_loop(
    queue: Arc<DeletionQueue>,
    resources: Weak<Resources>,
    mut queued: mpsc::Receiver<Deletion>,
    (linger, check_interval): (Duration, Duration),
) {
    let env = &queue.env;
    let mut next = queued.recv().await;
    while let Some((due, _)) = next {
        env.sleep_until(due + linger).await;
        let (mut paths, now) = (Vec::new(), env.now());
        while let Some((_, path)) =
            next.take_if(|(due, _)| *due <= now && paths.len() < DELETE_ROUND_FILES)
        {
            paths.push(path);
            next = queued.try_recv().ok();
        }
        delete_round(&queue, &resources, paths, check_interval).await;
        if next.is_none() {
            next = queued.recv().await;
        }
    }
}

/// It costs a GET for each partition, however many of its files are due. So it takes a `check_interval` for
/// each, and the files that come due meanwhile share the next round's. It never pauses between a check and its delete.
async fn delete_round(
    queue: &DeletionQueue,
    resources: &Weak<Resources>,
    mut paths: Vec<String>,
    check_interval: Duration,
) {
    paths.sort_unstable();
    let partitions = Vec::from_iter(paths.chunk_by(|a, b| partition_of(a) == partition_of(b)));
    let interval = check_interval.min(MAX_DELETE_ROUND / partitions.len().max(1) as u32);
    let at_once = DELETE_STEP.div_duration_f64(interval).max(1.0) as usize;
    for some in partitions.chunks(at_once) {
        let next_step = queue.env.now() + interval * some.len() as u32;
        for batch in some.concat().chunks(DELETE_BATCH_FILES) {
            if let Err((failed, _)) = delete(resources, batch).await {
                queue.add_retries(failed);
            }
        }
        queue.env.sleep_until(next_step).await;
    }
}

async fn retry_loop(queue: Arc<DeletionQueue>, resources: Weak<Resources>) {
    let env = &queue.env;
    loop {
        queue.added.notified().await;
        let mut backoff = Backoff::new(DELETE_BACKOFF[0], DELETE_BACKOFF[1]);
        let (mut warned_at, mut most_files) = (None, DELETE_BATCH_FILES);
        while queue.retries.lock().since.is_some() {
            backoff.wait(env).await;
            let paths = Vec::from_iter(queue.retries.lock().paths.iter().cloned());
            let (mut rest, batch_files) = (&paths[..], paths.len().div_ceil(DELETE_RETRY_BATCHES));
            while !rest.is_empty() {
                let (batch, later) = rest.split_at(rest.len().min(batch_files).min(most_files));
                let began = env.now();
                rest = later;
                let deleted = delete(&resources, batch).await;
                // Without bulk deletes each file takes its time, and a large batch always times out.
                most_files = match (env.now() - began < SLOW_DELETE, &deleted) {
                    (true, _) => (2 * most_files).min(DELETE_BATCH_FILES),
                    (false, Ok(())) => most_files,
                    (false, Err(_)) => batch.len().div_ceil(2),
                };
                let Err((failed, error)) = deleted else {
                    queue.remove_retries(batch);
                    continue;
                };
                queue.remove_retries(batch.iter().filter(|path| !failed.contains(path)));
                if warned_at.is_none_or(|at| env.now() - at >= DELETE_WARNING_INTERVAL) {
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

/// Deletes those of `paths` that no stored manifest needs. Returns those to retry, and why.
///
/// No file is deleted anywhere else. A partition keeps all its files while its manifest is corrupt.
async fn delete(
    resources: &Weak<Resources>,
    paths: &[String],
) -> Result<(), (Vec<String>, String)> {
    let Some(resources) = resources.upgrade() else { return Ok(()) };
    let (mut unnamed, mut failed, mut problem) = (Vec::new(), Vec::new(), None);
    for (path, is_live) in are_live(&resources, paths).await {
        match is_live {
            Ok(true) => {}
            Ok(false) => unnamed.push(path),
            Err(error) => {
                failed.push(path);
                problem = Some(error.to_string());
            }
        }
    }
    if !unnamed.is_empty()
        && let Err(error) = resources.storage.delete_once(&unnamed).await
    {
        failed.extend(unnamed);
        problem = Some(error.to_string());
    }
    problem.map_or(Ok(()), |problem| Err((failed, problem)))
}
