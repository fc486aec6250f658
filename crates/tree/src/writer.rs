use std::sync::Arc;
use std::time::Duration;

use tidemark_env::{Pool, Spawned};
use tidemark_protocol::{Generation, Records, SnapshotId, Timestamp};
use tokio::sync::watch;

use crate::compaction::{CompactionScheduler, write_stall};
use crate::constants::MAX_BATCH_RECORDS;
use crate::error::Error;
use crate::flush;
use crate::format::{MAX_RUNS, PartitionMeta, SnapshotChanges};
use crate::gc::{OrphanScanner, scan_for_orphans};
use crate::manifest::{Claimed, ManifestUpdate, ManifestWriter};
use crate::read::View;
use crate::resources::Purpose;
use crate::snapshot_copy::SnapshotCopier;
use crate::tree_inner::TreeInner;
use crate::version::{Contents, MemoryBatch, UnflushedBatch};
use crate::warm::{HeatReporter, ImageUploader, Role};

/// The primary's right to change a tree. Compactions and the deletion of obsolete files run while
/// it lives.
pub struct Writer {
    manifest: Arc<ManifestWriter>,
    compactions: Arc<CompactionScheduler>,
    orphans: OrphanScanner,
    hot_set: Arc<ImageUploader>,
    copier: SnapshotCopier,
    tree: Arc<TreeInner>,
}

impl Writer {
    pub(crate) fn start(tree: &Arc<TreeInner>, claimed: Claimed) -> Self {
        let warmer = tree.warmer.clone();
        let on_commit = Box::new(move || warmer.after_commit());
        let manifest = ManifestWriter::new(&tree.versions, claimed, on_commit);
        let orphans = OrphanScanner::start(&manifest);
        tree.warmer.promote(Role::Serving);
        let hot_set = ImageUploader::start(&manifest);
        let compactions = CompactionScheduler::start(&manifest);
        let copier = SnapshotCopier::new(&manifest);
        Self { manifest, compactions, orphans, hot_set, copier, tree: tree.clone() }
    }

    /// For backups, restores and clones.
    pub fn copier(&self) -> &SnapshotCopier {
        &self.copier
    }

    /// This primary's generation.
    pub fn generation(&self) -> Generation {
        self.manifest.generation
    }

    /// The last manifest that this writer claimed or committed. `None` before the very first.
    pub fn view(&self) -> Option<View> {
        self.tree.view_of(self.manifest.version())
    }

    /// As [`Tree::at_snapshot`](crate::Tree::at_snapshot).
    pub fn at_snapshot(&self, view: &View, id: SnapshotId) -> Option<View> {
        self.tree.at_snapshot(view, id)
    }

    /// Wraps records that follow stream time `before`, and charges them to the memory budget.
    pub fn batch(&self, records: Records, before: Timestamp) -> UnflushedBatch {
        let size_bytes = MemoryBatch::most_bytes(&records);
        let io = &self.manifest.io;
        let of_job = io.stats.counters.unflushed_bytes().add(size_bytes);
        let charges = (io.resources.memory.charge(Purpose::Unflushed, size_bytes), of_job);
        UnflushedBatch(Arc::new(Contents::InMemory(MemoryBatch::new(records, before, charges))))
    }

    /// The memory of such batches: those of this tree's job, and all.
    pub fn unflushed_bytes_of_job_and_node(&self) -> (u64, u64) {
        let io = &self.manifest.io;
        (
            io.stats.counters.unflushed_bytes().value(),
            io.resources.memory.used_bytes(Purpose::Unflushed),
        )
    }

    /// As [`Writer::batch`], cut into batches that each take little memory to sort.
    pub fn batches(&self, records: &Records, mut before: Timestamp) -> Vec<UnflushedBatch> {
        let wrap = |records: Records| {
            let after = before.max(records.latest());
            self.batch(records, std::mem::replace(&mut before, after))
        };
        records.chunks(MAX_BATCH_RECORDS).map(wrap).collect()
    }

    /// Moves consecutive batches, oldest first, out of memory into files that no manifest names
    /// yet, so that a segment or a flush may be larger than memory. If the result is dropped
    /// unpublished, its files are deleted. They go to the disk cache alone if it has room, and
    /// whatever reads them may then fail with [`Error::SpillLost`].
    pub fn spill(&self, batches: Vec<UnflushedBatch>) -> Spawned<Result<UnflushedBatch, Error>> {
        let spill = flush::spill(self.manifest.clone(), batches);
        self.manifest.io.spawn_on(Pool::Flush, spill)
    }

    /// Whether a [`Writer::spill`] of `size_bytes` would go to the disk cache, and so be quick.
    pub fn can_spill_to_disk(&self, size_bytes: u64) -> bool {
        self.manifest.io.can_spill_to_disk(size_bytes)
    }

    /// Starts to write the run of a later [`Writer::publish`], which then has only to commit it.
    /// The partition's settings and incarnation must not change in between.
    pub fn start_pipelined_flush(
        &self,
        batches: Vec<UnflushedBatch>,
    ) -> Spawned<Result<UnflushedBatch, Error>> {
        self.manifest
            .io
            .spawn_on(Pool::Flush, flush::write_pipelined(self.manifest.clone(), batches))
    }

    /// Makes the reports of hot chunks for one follower.
    pub fn heat_reporter(&self) -> HeatReporter {
        HeatReporter::new(self.tree.versions.clone())
    }

    /// How much a move target may [lack](crate::Tree::lacking_bytes), and miss no more than this replica.
    pub fn dispensable_bytes(&self) -> u64 {
        self.tree.warmer.dispensable_bytes()
    }

    /// Whether reads have needed the disk cache or object storage since the last call.
    pub fn take_was_read(&self) -> bool {
        self.manifest.io.stats.demand.take_was_read()
    }

    /// Whether two more runs would leave it below its cap, where a flush is merged into the last
    /// run.
    pub fn has_spare_run_slots(&self) -> bool {
        self.manifest.version().runs.len() + 2 < MAX_RUNS
    }

    /// Writes `batches`, oldest first, and commits a manifest with them and `meta`. A partition
    /// that is dropped, or of a new incarnation, starts from no files, unless it
    /// [is put back](PartitionMeta::is_put_back) or opened at a snapshot. Outlasts any storage outage, so it never returns `Unavailable`.
    /// One at a time; if it fails or is dropped, drop the writer.
    pub async fn publish(
        &self,
        batches: Vec<UnflushedBatch>,
        meta: PartitionMeta,
    ) -> Result<(), Error> {
        self.publish_with(batches, meta, &SnapshotChanges::default()).await
    }

    /// As [`Writer::publish`], and the same manifest has the `changes` to the snapshots. Without them all
    /// snapshots stay, through a drop too.
    ///
    /// # Panics
    /// If `meta` begins an incarnation [at a snapshot](PartitionMeta::opened_at_snapshot) that does not exist.
    pub async fn publish_with(
        &self,
        batches: Vec<UnflushedBatch>,
        meta: PartitionMeta,
        changes: &SnapshotChanges,
    ) -> Result<(), Error> {
        flush::publish(&self.manifest, &self.compactions, batches, meta, changes).await?;
        self.compactions.schedule();
        self.orphans.scan_if_due();
        Ok(())
    }

    /// Says that the owner is waiting for the next [`Writer::publish`], which is then worth more requests.
    pub fn hurry(&self) {
        self.manifest.io.resources.bundles.hurry();
    }

    /// The same for an open, whose task stands still. It does not wait out a pause between bundles that has begun.
    pub fn hurry_at_once(&self) {
        self.manifest.io.resources.bundles.hurry_at_once();
    }

    /// Queues the files that no manifest names, or ever will, for deletion after the grace period.
    pub async fn scan_for_orphans(&self) -> Result<(), Error> {
        let has_no_manifest = self.manifest.version().number == 0;
        (has_no_manifest || scan_for_orphans(&self.manifest).await)
            .then_some(())
            .ok_or(Error::Superseded)
    }

    /// Reads both copies of the bundles that have the partition. The node replaces a damaged one within seconds.
    pub async fn scrub(&self) -> Result<(), Error> {
        let io = &self.manifest.io;
        Ok(io.resources.bundles.scrub(&io.paths.partition).await?)
    }

    /// Whether it is still looking for files that earlier primaries have left behind.
    pub fn is_scanning_for_orphans(&self) -> bool {
        self.orphans.is_busy()
    }

    /// Reads the manifest in storage. `Superseded` if this writer did not write it.
    pub async fn check_manifest(&self) -> Result<(), Error> {
        self.tree.refresh().await?;
        // In this order, since a commit moves the replica on first.
        let (own, stored) = (self.manifest.version(), self.tree.versions.current());
        let is_own =
            stored.is_none_or(|it| it.generation == own.generation && it.descends_from(&own));
        is_own.then_some(()).ok_or(Error::Superseded)
    }

    /// `Corrupt` while one of its SSTs is known to be missing from storage. Until that is put back, or the
    /// partition is dropped, no [`Writer::publish`] raises the durable offset.
    pub async fn check_files(&self) -> Result<(), Error> {
        self.manifest.check_files().await
    }

    /// Reads the file at `path`, if the manifest names it. While the manifest says that one with present rows is
    /// corrupt, nothing gives an offset to trim to. This sets that mark, or clears it.
    pub async fn check_file(&self, path: &str) -> Result<(), Error> {
        match self.manifest.check_file(path).await {
            Err(error) => Err(self.manifest.explain(error).await),
            sound => sound,
        }
    }

    /// The paths of the files with present rows that are marked as corrupt.
    pub fn corrupt_files(&self) -> Vec<String> {
        let version = self.manifest.version();
        let marked = version.files().filter(|it| version.corrupt_files.contains(&it.meta.nonce));
        marked.map(|file| file.path.clone()).collect()
    }

    /// Before a planned move. Without a disk cache, the move target will be only as warm as the hot
    /// set.
    pub async fn save_hot_set(&self) {
        self.hot_set.upload_for_move_target().await;
    }

    /// Changes with each commit, and each file of a long compaction.
    pub fn manifest_update(&self) -> watch::Receiver<ManifestUpdate> {
        self.manifest.updates.subscribe()
    }

    /// Takes a follower's [`Forest::disk_percent`](crate::Forest::disk_percent). Dead rows fill its
    /// disk too.
    pub fn note_followers_disk(&self, percent: u32) {
        self.compactions.note_followers_disk(percent);
    }

    /// The write stall for this partition's next segment of `size_bytes`, because of compaction
    /// debt.
    pub fn delay(&self, size_bytes: u64) -> Duration {
        let version = self.manifest.version();
        let at_cap = version.runs.get(MAX_RUNS - 1);
        at_cap.map_or(Duration::ZERO, |run| write_stall(run.shape.bytes, size_bytes))
    }

    /// Ends all background work, as dropping it does.
    pub fn stop(&self) {
        self.compactions.stop();
        self.orphans.stop();
        self.hot_set.stop();
        self.copier.stop();
    }

    /// Completes if a compaction finds that another primary has claimed the tree, or if the replica
    /// meets a manifest of another history.
    pub async fn superseded(&self) {
        self.manifest.superseded().await;
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.stop();
    }
}
