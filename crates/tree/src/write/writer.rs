use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_env::{Pool, Spawned};
use tidemark_protocol::{Generation, Incarnation, Offset, Records, Timestamp};
use tokio::sync::watch;

use super::primary::ManifestWriter;
use super::{flush, policy};
use crate::batch::{Contents, Held};
use crate::forest::Purpose;
use crate::format::MAX_RUNS;
use crate::version::Version;
use crate::{Error, PartitionMeta, Tree, UnflushedBatch, View};

/// What a standby needs to keep up.
#[derive(Clone, Debug, Default)]
pub struct ManifestUpdate {
    /// The incarnation of the manifest in it.
    pub incarnation: Incarnation,
    /// The durable offset of that manifest.
    pub offset: Offset,
    /// For [`Tree::follow`](crate::Tree::follow). Empty while there is no manifest.
    pub bytes: Bytes,
}

/// The primary's right to change a tree. Compactions and the deletion of dead files run while it lives.
pub struct Writer(Arc<ManifestWriter>);

impl Writer {
    pub(super) fn start(primary: Arc<ManifestWriter>) -> Self {
        primary.plan_compactions();
        let watch = primary.home.forest.env.spawn(primary.clone().watch_waste());
        primary.upkeep.lock().waste_watch = Some(watch);
        Self(primary)
    }

    /// This primary's generation.
    pub fn generation(&self) -> Generation {
        self.0.generation
    }

    /// The last manifest that this writer claimed or swapped in. `None` before the very first.
    pub fn view(&self) -> Option<View> {
        View::of(self.0.version())
    }

    /// Wraps records that follow stream time `before`, and charges them to the memory budget.
    pub fn batch(&self, records: Records, before: Timestamp) -> UnflushedBatch {
        let size_bytes = (size_of::<Contents>() + records.bytes().len()) as u64;
        let charge = self.0.home.forest.memory.charge(Purpose::Unflushed, size_bytes);
        UnflushedBatch(Arc::new(Contents::Held(Held::new(records, before, charge))))
    }

    /// Moves consecutive batches, oldest first, out of memory into files that no manifest names
    /// yet, so that a segment may be larger than memory. If the result is dropped unpublished, its
    /// files are deleted.
    pub async fn spill(&self, batches: Vec<UnflushedBatch>) -> Result<UnflushedBatch, Error> {
        let spill = flush::spill(self.0.clone(), batches, false);
        self.0.home.forest.env.spawn_on(Pool::Flush, spill).await
    }

    /// Starts to write the run of a later [`Writer::publish`], which then has only to swap it in.
    /// The head's settings and incarnation must not change in between.
    pub fn start_pipelined_flush(
        &self,
        batches: Vec<UnflushedBatch>,
    ) -> Spawned<Result<UnflushedBatch, Error>> {
        self.0.home.forest.env.spawn_on(Pool::Flush, flush::spill(self.0.clone(), batches, true))
    }

    /// Whether two more runs would leave it short of its cap, where a flush is compacted into the last.
    pub fn has_spare_run_slots(&self) -> bool {
        self.0.version().runs.len() + 2 < MAX_RUNS
    }

    /// Writes `batches`, oldest first, and swaps in a manifest with them and `head`. A head that is
    /// dropped, or of a new incarnation, starts from no files. Outlasts any storage outage, so it
    /// never returns `Unavailable`. One at a time; if it fails or is dropped, drop the writer.
    pub async fn publish(
        &self,
        batches: Vec<UnflushedBatch>,
        head: PartitionMeta,
    ) -> Result<(), Error> {
        flush::publish(&self.0, batches, head).await?;
        self.0.plan_compactions();
        self.0.sweep_if_due();
        Ok(())
    }

    /// Queues the files that no manifest names, or ever will, for deletion after the grace period.
    pub async fn scan_for_orphans(&self) -> Result<(), Error> {
        let has_no_manifest = self.0.version().number == 0;
        (has_no_manifest || self.0.sweep().await).then_some(()).ok_or(Error::Superseded)
    }

    /// Reads the manifest in storage. `Superseded` if this writer did not write it, as after a restore.
    pub async fn check_manifest(&self) -> Result<(), Error> {
        Tree::of(&self.0.version()).refresh().await?;
        // In this order, since a swap moves the tree on first.
        let (own, stored) = (self.0.version(), self.0.tree.version());
        let is_own = |it: Arc<Version>| it.generation == own.generation && it.descends_from(&own);
        stored.is_none_or(is_own).then_some(()).ok_or(Error::Superseded)
    }

    /// Before a planned move. Without a disk cache, the move target will be only as warm as the hot set.
    pub async fn save_hot_set(&self) {
        self.0.save_for_move_target().await;
    }

    /// Changes with each swap, and each file of a long compaction.
    pub fn manifest_update(&self) -> watch::Receiver<ManifestUpdate> {
        self.0.manifest_update.subscribe()
    }

    /// Takes a follower's [`Forest::disk_percent`](crate::Forest::disk_percent). Dead rows fill its
    /// disk too.
    pub fn note_followers_disk(&self, percent: u32) {
        self.0.upkeep.lock().followers_disk_percent = percent;
    }

    /// How long to hold back this partition's next segment of `size_bytes`, because of its debt.
    pub fn delay(&self, size_bytes: u64) -> Duration {
        let version = self.0.version();
        let at_cap = version.runs.get(MAX_RUNS - 1);
        at_cap.map_or(Duration::ZERO, |run| policy::delay(run.shape.bytes, size_bytes))
    }

    /// Ends compactions and sweeps, as dropping it does.
    pub fn stop(&self) {
        self.0.upkeep.lock().stop();
    }

    /// Completes if a compaction finds that another primary has claimed the tree, or if the copy meets a
    /// manifest of another history.
    pub async fn superseded(&self) {
        let (mut lost, mut rows) = (self.0.superseded.subscribe(), self.0.home.rows.subscribe());
        let own = self.0.version().rows.clone();
        tokio::select! {
            biased;
            _ = lost.wait_for(|&superseded| superseded) => {}
            _ = rows.wait_for(|rows| !Arc::ptr_eq(rows, &own)) => {}
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.stop();
    }
}
