//! Routes the requests of a partition's owner to its primary: open, append, watch, describe, drop, and
//! the marks and releases of snapshots.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_env::Env;
use tidemark_protocol::{
    ChangelogId, Epoch, Format, Generation, Incarnation, Offset, PartitionId, Reason, Refusal, wire,
};
use tidemark_tree::{Replay, Tree};

use crate::constants::CLAIM_TIMEOUT;
use crate::constants::REPEATED_REFUSAL_DELAY;
use crate::corruption_log::CorruptionLog;
use crate::counters::Counters;
use crate::primary::{
    CheckedAppend, CheckedDrop, CheckedOpen, CheckedUpdate, Ingest, PrimaryPartition, open_and_drop,
};
use crate::refusals::{refusal, with_storage_timeout};
use crate::registry::{Claimer, IfCorrupt, Registry, Replica};
use crate::report::StoreLister;

pub(crate) struct OwnerRequests {
    pub env: Env,
    pub registry: Arc<Registry>,
    pub claimer: Arc<Claimer>,
    pub ingest: Ingest,
    pub lister: StoreLister,
    pub corruption: Arc<CorruptionLog>,
    pub counters: Arc<Counters>,
}

impl OwnerRequests {
    pub async fn open(&self, request: wire::Open) -> Result<wire::Description, Refusal> {
        let open = CheckedOpen::from_wire(&request)?;
        let primary = self.primary(request.partition.as_ref()).await?;
        // Without a log the files that matter are those of the snapshot, which the open brings in.
        if open.start.is_none() {
            self.check_files(&primary).await?;
        }
        let description = open_and_drop::open(&primary, &self.counters, &open).await?;
        // With a log too, since a predecessor may have been put back meanwhile.
        self.check_files(&primary).await.map_err(Refusal::in_doubt)?;
        Ok(description)
    }

    pub async fn update_snapshots(&self, request: wire::UpdateSnapshots) -> Result<(), Refusal> {
        let update = CheckedUpdate::from_wire(&request)?;
        update.carry_out(&*self.primary(request.partition.as_ref()).await?).await
    }

    pub async fn append(&self, request: wire::Append) -> Result<wire::Progress, Refusal> {
        let append = CheckedAppend::from_wire(&request)?;
        let replica = self.claimer.replica_to_serve(request.partition.as_ref())?;
        let (end, backlog, record_count) = (request.end, request.backlog, append.records.len());
        drop(request);
        // After a takeover all tails come at once, and their claims may wait seconds for GETs.
        if replica.tree.would_buffers_evict_rows() && replica.primary().is_none() {
            drop(append);
            self.claimer.primary(&replica, IfCorrupt::Refuse).await?;
            let why = "the node had no memory to keep the segment while it claimed the partition";
            return Err(Refusal::new(Reason::Busy, why));
        }
        let primary = self.claimer.primary(&replica, IfCorrupt::Refuse).await?;
        self.check_files(&primary).await?;
        let progress = match self.registry.admit_segment(&replica, &append.records) {
            Ok(()) => self.ingest.append(&primary, append).await,
            Err(refusal) => Err(refusal),
        };
        replica.health.note_owner(&self.env, end, backlog, &progress);
        match progress.as_ref().map_err(Refusal::reason) {
            Ok(_) => {
                replica.health.records.add(record_count);
                self.registry.add_work(&replica, record_count);
            }
            Err(Reason::Fenced) => _ = self.counters.fenced_segments.add(1),
            Err(Reason::Busy) => _ = self.counters.rejected_segments.add(1),
            Err(_) => {}
        }
        if progress.as_ref().is_err_and(|refusal| refusal.reason() == Reason::Busy) {
            let now = self.env.now();
            let last = replica.last_refused.lock().replace(now);
            if last.is_some_and(|last| now - last < 2 * REPEATED_REFUSAL_DELAY) {
                drop((primary, replica));
                self.env.sleep(REPEATED_REFUSAL_DELAY).await;
            }
        }
        progress
    }

    pub async fn watch(&self, request: wire::Watch) -> Result<wire::Progress, Refusal> {
        let replica = self.claimer.replica_to_serve(request.partition.as_ref())?;
        let primary = self.claimer.primary(&replica, IfCorrupt::Refuse).await?;
        let health = replica.health.clone();
        // A watch lasts long, and the replica could not be evicted while it had a reference.
        drop(replica);
        let progress = primary.watch(&request).await;
        health.note_owner(&self.env, request.applied, request.backlog, &progress);
        progress
    }

    pub async fn watch_readers(&self, watch: wire::WatchReaders) -> Result<wire::Readers, Refusal> {
        let primary = self.primary(watch.partition.as_ref()).await?;
        primary.watch_readers(&watch).await
    }

    pub async fn describe(&self, request: wire::Describe) -> Result<wire::Description, Refusal> {
        let PartitionId { task, store } = PartitionId::from_wire(request.partition.as_ref())?;
        let finding = self.registry.find_for_reader(task.job.as_str(), store.as_str(), task.index);
        let Some(replica) = with_storage_timeout(&self.env, CLAIM_TIMEOUT, finding).await? else {
            return Ok(wire::Description {
                settings: Some(Default::default()),
                format: Format::NEWEST.number(),
                ..Default::default()
            });
        };
        let primary = match request.from_memory && !request.refresh {
            true => self.claimer.primary(&replica, IfCorrupt::Refuse).await,
            false => Box::pin(self.claimer.confirmed_primary(&replica)).await,
        };
        match primary {
            Err(refusal) if request.refresh && refusal.reason() == Reason::Busy => {
                Box::pin(self.describe_unloaded(&replica)).await
            }
            Ok(primary) if !request.refresh && !request.from_memory => {
                self.check_files(&primary).await?;
                Box::pin(self.check_reported_file(&primary)).await?;
                open_and_drop::describe_for_trim(&primary)
            }
            primary => open_and_drop::describe(&*primary?),
        }
    }

    async fn describe_unloaded(&self, replica: &Replica) -> Result<wire::Description, Refusal> {
        let (stored, _) = self.lister.read(replica.id.clone(), false).await?;
        Ok(wire::Description { is_unloaded: true, ..stored })
    }

    pub async fn drop_store(&self, request: wire::DropStore) -> Result<(), Refusal> {
        let wire::DropStore {
            partition,
            incarnation,
            unless_owned,
            ceiling,
            owner_epoch,
            log_start,
            changelog_id,
            generation,
            releases_snapshots,
        } = request;
        let log_start = log_start.map(Offset);
        if let Some(epoch) = owner_epoch {
            let primary = self.primary(partition.as_ref()).await?;
            return open_and_drop::drop_as_owner(&primary, Epoch(epoch), log_start).await;
        }
        let replica = self.registry.named(partition.as_ref())?;
        if incarnation == 0 && !changelog_id.is_empty() {
            self.check_changelog(&replica.tree, &changelog_id).await?;
        }
        let fenced = match generation {
            Some(_) if incarnation == 0 => Some(self.fetch_lost(&replica.tree).await?.0.0),
            _ => None,
        };
        // A corrupt manifest cannot show that the partition has no owner, or which incarnation it is.
        let if_corrupt = match !unless_owned && incarnation == 0 && generation == fenced {
            true => IfCorrupt::Drop(log_start.map(Replay::to_log_end)),
            false => IfCorrupt::Refuse,
        };
        let (incarnation, ceiling) = (Incarnation(incarnation), ceiling.map(Into::into));
        let generation = generation.map(Generation);
        let named = CheckedDrop { incarnation, generation, ceiling, releases_snapshots };
        let drop = (log_start.is_none() && !unless_owned).then_some(&named);
        // The claim itself drops a manifest that is corrupt, or too large to load.
        let primary =
            self.claimer.primary_for_drop(&replica, if_corrupt, drop).await.map_err(|refusal| {
                let may_have_begun = !unless_owned && refusal.reason() == Reason::Unavailable;
                let refusal = Refusal { generation: fenced.unwrap_or(0), ..refusal };
                if may_have_begun { refusal.in_doubt() } else { refusal }
            })?;
        open_and_drop::drop_store(&primary, named, unless_owned, log_start).await?;
        self.corruption.forget(&replica.id);
        Ok(())
    }

    async fn fetch_lost(&self, tree: &Tree) -> Result<(Generation, ChangelogId), Refusal> {
        let fetch = async { tree.fetch_lost().await.map_err(refusal) };
        with_storage_timeout(&self.env, CLAIM_TIMEOUT, fetch).await
    }

    /// A partition whose manifest is lost must be rebuilt from its own log.
    async fn check_changelog(&self, tree: &Tree, changelog_id: &[u8]) -> Result<(), Refusal> {
        let (_, own) = self.fetch_lost(tree).await?;
        if !own.bytes().is_empty() && own.bytes() != changelog_id {
            let why = "it was built from another log than this; to start over, drop the store";
            return Err(Refusal::new(Reason::Mismatch, why));
        }
        Ok(())
    }

    /// An owner's log may be trimmed up to the durable offset that it is told. So it is told none while
    /// a file is missing.
    async fn check_files(&self, primary: &PrimaryPartition) -> Result<(), Refusal> {
        primary.writer.check_files().await.map_err(|error| self.corruption.refuse(error))
    }

    /// Fails if a read or a `verify` has found one of the present files corrupt or missing, and it still is.
    async fn check_reported_file(&self, primary: &PrimaryPartition) -> Result<(), Refusal> {
        let Some(view) = primary.writer.view() else { return Ok(()) };
        let mut reported = BTreeSet::from_iter(self.corruption.objects_of(&primary.id));
        reported.retain(|path| view.files().any(|it| it == path));
        reported.extend(primary.writer.corrupt_files());
        for path in reported {
            let check = async {
                primary.writer.check_file(&path).await.map_err(|it| self.corruption.refuse(it))
            };
            with_storage_timeout(&self.env, CLAIM_TIMEOUT, check).await?;
            self.corruption.forget_object(&path);
        }
        Ok(())
    }

    async fn primary(
        &self,
        partition: Option<&wire::Partition>,
    ) -> Result<Arc<PrimaryPartition>, Refusal> {
        self.claimer.primary(&self.claimer.replica_to_serve(partition)?, IfCorrupt::Refuse).await
    }
}
