//! What all copies share: the bounds on memory, the check of each file, and the count of what is done.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_client::Error;
use tidemark_env::{Env, Pool};
use tidemark_limits::ByteSemaphore;
use tidemark_protocol::PartitionId;
use tidemark_tree::ImageFile;

use crate::constants::{
    FILES_IN_FLIGHT_BYTES, MAX_FILES_PER_PARTITION, MAX_PARTITION_WEIGHT_BYTES,
    PARTITIONS_IN_FLIGHT_BYTES,
};
use crate::job_snapshot::{JobSnapshot, for_all};
use crate::source::{OpenSnapshot, size_bytes};

/// Makes one copy of a snapshot. After an error, another takes up the work.
pub struct Copier {
    /// It may be read while the copy runs.
    pub progress: CopyProgress,
    pub(crate) from: OpenSnapshot,
    env: Env,
    files: ByteSemaphore,
    partitions: ByteSemaphore,
}

/// How far a copy is.
#[derive(Debug, Default)]
pub struct CopyProgress {
    /// Of the files that are in place, whether or not they had to be copied.
    pub done_bytes: AtomicU64,
    /// The files that were copied.
    pub copied_files: AtomicU64,
    /// Their size.
    pub copied_bytes: AtomicU64,
}

impl Copier {
    /// It has yet to do anything.
    pub fn new(env: &Env, from: OpenSnapshot) -> Self {
        let [files, partitions] = [FILES_IN_FLIGHT_BYTES, PARTITIONS_IN_FLIGHT_BYTES]
            .map(|(capacity_bytes, unit_bytes)| ByteSemaphore::new(capacity_bytes, unit_bytes));
        Self { progress: CopyProgress::default(), from, env: env.clone(), files, partitions }
    }

    /// What it copies.
    pub fn snapshot(&self) -> &JobSnapshot {
        &self.from.snapshot
    }

    /// For another copy, which counts its progress anew.
    pub fn into_source(self) -> OpenSnapshot {
        self.from
    }

    pub(crate) async fn for_each_partition<F: Future<Output = Result<(), Error>>>(
        &self,
        copy: impl Fn(PartitionId) -> F,
    ) -> Result<(), Error> {
        let in_turn = async |partition: PartitionId| {
            let size_bytes = size_bytes(&self.from.images[&partition].files());
            let _turn =
                self.partitions.acquire(size_bytes.clamp(1, MAX_PARTITION_WEIGHT_BYTES)).await;
            Box::pin(copy(partition)).await
        };
        for_all(self.from.images.keys().cloned().map(in_turn).collect()).await.map(drop)
    }

    pub(crate) async fn for_each_file<F: Future<Output = Result<(), Error>>>(
        &self,
        files: Vec<ImageFile>,
        copy: impl Fn(ImageFile) -> F,
    ) -> Result<(), Error> {
        let in_turn = async |file: ImageFile| {
            let size_bytes = file.size_bytes();
            let _turn = self.files.acquire(size_bytes).await;
            copy(file).await.map(|()| _ = self.progress.done_bytes.fetch_add(size_bytes, Relaxed))
        };
        stream::iter(files)
            .map(in_turn)
            .buffer_unordered(MAX_FILES_PER_PARTITION)
            .try_collect()
            .await
    }

    /// Reads a file that is to be copied, and checks it.
    pub(crate) async fn read(
        &self,
        partition: &PartitionId,
        file: &ImageFile,
    ) -> Result<Bytes, Error> {
        let bytes = self.read_checked(partition, file).await?;
        self.progress.copied_files.fetch_add(1, Relaxed);
        self.progress.copied_bytes.fetch_add(file.size_bytes(), Relaxed);
        Ok(bytes)
    }

    pub(crate) async fn read_checked(
        &self,
        partition: &PartitionId,
        file: &ImageFile,
    ) -> Result<Bytes, Error> {
        let bytes = self.from.read(partition, file).await?;
        match self.verify(file, &bytes).await {
            Ok(()) => Ok(bytes),
            Err(problem) => Err(self.from.corrupt(partition, file, problem).await),
        }
    }

    pub(crate) async fn verify(&self, file: &ImageFile, bytes: &Bytes) -> Result<(), &'static str> {
        let (file, bytes) = (file.clone(), bytes.clone());
        self.env.spawn_on(Pool::Flush, async move { file.verify(&bytes) }).await
    }
}
