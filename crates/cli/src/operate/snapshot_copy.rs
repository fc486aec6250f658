//! What `backup`, `restore` and `clone` share: finding the snapshot, and showing how far its copy is.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use serde_json::{Value, json};
use tidemark_backup::{BackupBucket, Census, Copier, JobSnapshot, OpenSnapshot, Target};
use tidemark_client::{Client, Error};
use tidemark_env::Env;
use tidemark_protocol::Name;
use tidemark_storage::Cloud;

use crate::console_io::{byte_progress, size, some};
use crate::constants::COPY_PROGRESS_INTERVAL;
use crate::exit_code::{Exit, log_work_error};

pub fn open_bucket(url: &str) -> Result<BackupBucket> {
    let env = Env::system();
    let cloud = Cloud::open_within(url, env.clone(), u64::MAX)
        .map_err(|it| Exit::Usage.because(it.to_string()))?;
    Ok(BackupBucket::new(&env, Arc::new(cloud)))
}

/// What the operator knows of a snapshot that has no label.
#[derive(clap::Args, Clone, Copy, Default)]
pub struct TakenIn {
    /// For a snapshot in the cluster that is named by its id: how many partitions of the job took it
    /// [default: all that may have]
    #[arg(long, value_name = "N")]
    partitions: Option<usize>,
}

impl TakenIn {
    pub async fn census(self, client: &Client, job: &Name) -> Result<Census> {
        let mut census = Census::take(client, job).await.map_err(log_work_error)?;
        census.taken_in = self.partitions;
        Ok(census)
    }
}

pub async fn find(
    client: &Client,
    target: &Target,
    name: &Name,
    taken_in: TakenIn,
) -> Result<JobSnapshot> {
    find_in(&taken_in.census(client, target.job()).await?, target, name)
}

pub fn find_in(census: &Census, target: &Target, name: &Name) -> Result<JobSnapshot> {
    let found = census.snapshot(target, name).map_err(log_work_error)?;
    found.ok_or_else(|| Exit::Absent.because(format!("{target} has no snapshot {name}")))
}

/// In the backup's bucket at `url`, or else in the cluster.
pub async fn open(
    client: &Client,
    url: Option<&str>,
    target: &Target,
    name: &Name,
    taken_in: TakenIn,
) -> Result<OpenSnapshot> {
    let Some(url) = url else {
        return OpenSnapshot::in_cluster(client, find(client, target, name, taken_in).await?)
            .await
            .map_err(log_work_error);
    };
    let bucket = open_bucket(url)?;
    if let Some(found) =
        OpenSnapshot::in_backup(&bucket, target, name).await.map_err(log_work_error)?
    {
        return Ok(found);
    }
    let others = match bucket.names(target.job()).await?.join(", ") {
        names if names.is_empty() => names,
        names => format!(". It has {names}"),
    };
    Err(Exit::Absent
        .because(format!("the bucket has no finished backup {name} of {target}{others}")))
}

/// Says so if the copy can be taken up.
pub fn copy_error(error: Error) -> anyhow::Error {
    match error {
        Error::Retry(_) => {
            log_work_error(error).context("stopped; run the same command again to go on")
        }
        error => log_work_error(error),
    }
}

/// What a copy has done.
pub struct Copied {
    files: u64,
    copied_bytes: u64,
    size_bytes: u64,
}

/// Runs `work` with a progress bar.
pub async fn copy(
    from: OpenSnapshot,
    work: impl AsyncFnOnce(&Copier) -> Result<(), Error>,
) -> Result<Copied> {
    let size_bytes = from.size_bytes();
    let (bar, copier) = (byte_progress("copying", size_bytes), Copier::new(&Env::system(), from));
    let show = async {
        loop {
            tokio::time::sleep(COPY_PROGRESS_INTERVAL).await;
            bar.set_position(copier.progress.done_bytes.load(Relaxed));
        }
    };
    let outcome = tokio::select! {
        outcome = work(&copier) => outcome,
        never = show => never,
    };
    outcome.map_err(copy_error)?;
    let progress = &copier.progress;
    Ok(Copied {
        files: progress.copied_files.load(Relaxed),
        copied_bytes: progress.copied_bytes.load(Relaxed),
        size_bytes,
    })
}

impl Copied {
    pub fn facts(&self) -> Value {
        json!({"copied_files": self.files, "copied_bytes": self.copied_bytes, "stored_bytes": self.size_bytes})
    }

    pub fn text(&self) -> String {
        format!(
            "copied {}, {} of its {}",
            some(self.files, "file"),
            size(self.copied_bytes),
            size(self.size_bytes)
        )
    }
}
