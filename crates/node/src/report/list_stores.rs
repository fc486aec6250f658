//! Lists the stores in object storage and describes their manifests, without loading any replica.

use std::sync::Arc;

use futures::TryFutureExt;
use tidemark_env::Env;
use tidemark_protocol::{Invalid, Name, PartitionId, Refusal, SnapshotId, wire};
use tidemark_tree::{Forest, StoredPartition};
use tokio::sync::{Mutex, Semaphore};

use crate::constants::{FOLDERS_LISTED_AT_ONCE, LIST_TIMEOUT};
use crate::corruption_log::CorruptionLog;
use crate::refusals::{refusal, with_storage_timeout};

pub(crate) struct StoreLister {
    env: Env,
    forest: Forest,
    corruption: Arc<CorruptionLog>,
    /// One listing runs at a time, since the limit on the rate of GETs does not cover them.
    listing: Mutex<()>,
    /// Peeks share their reads of bundles, but each lists its own partition's files, if it has any.
    folders: Semaphore,
}

impl StoreLister {
    pub fn new(env: Env, forest: Forest, corruption: Arc<CorruptionLog>) -> Self {
        let folders = Semaphore::new(FOLDERS_LISTED_AT_ONCE);
        Self { env, forest, corruption, listing: Mutex::default(), folders }
    }

    pub async fn list(&self, list: wire::List) -> Result<wire::Listing, Refusal> {
        let job = (!list.job.is_empty()).then(|| Name::new(&list.job)).transpose()?;
        let listed = async {
            let _one_at_a_time = self.listing.lock().await;
            self.forest.all_partitions(job.as_ref()).await.map_err(refusal)
        };
        let list = with_storage_timeout(&self.env, LIST_TIMEOUT, listed).await?;
        if list.next.is_some() {
            let message = "there are too many stores for this node's memory; name one job, or ask a larger node";
            return Err(Invalid::new(message).into());
        }
        let stores = list.stores.into_iter().map(|((job, store), tasks)| wire::ListedStore {
            job: job.as_str().into(),
            store: store.as_str().into(),
            tasks: Vec::from_iter(tasks),
        });
        Ok(wire::Listing { stores: stores.collect() })
    }

    pub async fn peek(
        &self,
        partition: PartitionId,
        with_snapshots: bool,
    ) -> Result<wire::Description, Refusal> {
        let (mut description, stored) = self.read(partition.clone(), with_snapshots).await?;
        let reported = self.corruption.objects_of(&partition);
        let finding = async {
            let _turn = self.folders.acquire().await;
            Box::pin(self.forest.find_damaged_file(partition, stored, reported))
                .await
                .map_err(refusal)
        };
        // The log may be trimmed up to this offset, and has the only copy of a damaged file's rows.
        if description.durable > 0
            && let Some(path) = with_storage_timeout(&self.env, LIST_TIMEOUT, finding).await?
        {
            (description.durable, description.damaged_file) = (0, path);
        }
        Ok(description)
    }

    /// What the manifest says, whether or not its files are there.
    pub async fn read(
        &self,
        partition: PartitionId,
        with_snapshots: bool,
    ) -> Result<(wire::Description, StoredPartition), Refusal> {
        let reading = self.forest.describe(partition, with_snapshots);
        let reading = reading.map_err(|error| self.corruption.refuse(error));
        let mut stored = with_storage_timeout(&self.env, LIST_TIMEOUT, reading).await?;
        let meta = &stored.meta;
        let description = wire::Description {
            format: 0,
            newest_format: 0,
            exists: meta.exists(),
            epoch: meta.epoch.0,
            incarnation: meta.incarnation.0,
            store_id: meta.store_id,
            applied: meta.offset.0,
            durable: stored.trim_limit.0,
            stream_time_ms: meta.stream_time.0,
            settings: Some(meta.wire_settings()),
            changelog_id: meta.changelog.bytes().clone(),
            generation: stored.generation.0,
            runs: stored.runs as u32,
            stored_bytes: stored.stored_bytes,
            owned: meta.exists() && meta.owned,
            ceiling: meta.ceiling.map(Into::into),
            has_predecessor: meta.replay.is_some(),
            can_be_put_back: false,
            is_unloaded: false,
            last_snapshot: SnapshotId::number_or_zero(meta.last_snapshot),
            opened_at_snapshot: SnapshotId::number_or_zero(meta.opened_at_snapshot),
            snapshot_count: stored.snapshot_count as u32,
            snapshots: std::mem::take(&mut stored.snapshots),
            is_put_back: meta.is_put_back,
            compacted_until: meta.compacted_until.0,
            has_streams_rows: meta.has_streams_rows,
            topology: Default::default(),
            expects_marker: meta.expects_marker == Some(true),
            expects_no_marker: meta.expects_marker == Some(false),
            damaged_file: String::new(),
            shortens_retention: false,
        };
        Ok((description, stored))
    }
}
